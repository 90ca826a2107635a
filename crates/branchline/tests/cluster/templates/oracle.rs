//! Searches every byte that a branch's superuser, or its server's credential, can obtain.

use std::collections::BTreeSet;

use branchline_metadata::records::{BranchRecord, NodeRecord, ShardMapRecord};
use branchline_page_protocol::{
    MAX_BATCH_PAGES, PageConnection, ReadRequest, ShardRoute, ShardRoutes, StartState, fetch_start_state,
};
use branchline_runtime::install_postgres;
use branchline_types::{BranchId, Key, Lsn, RelationFork, RelationId, Result};
use branchline_wire::{Credential, Scope};
use tokio::process::Command;
use walkdir::WalkDir;

use crate::cold_branch::run_client_program;
use crate::harness::{TestCluster, capture_output};

const WAL_SEGMENT_BYTES: u64 = 1 << 20;
/// A marker is this prefix, the lowercase name of its origin, and an underscore.
pub const MARKER_PREFIX: &str = "RAWMARK_";

#[derive(Debug, Default, PartialEq)]
pub struct Markers(pub BTreeSet<String>);

impl Markers {
    pub fn search_bytes(&mut self, bytes: &[u8]) {
        let prefix = MARKER_PREFIX.as_bytes();
        for index in (0..bytes.len()).filter(|&index| bytes[index] == prefix[0] && bytes[index..].starts_with(prefix)) {
            let origin = bytes[index + prefix.len()..].iter().take_while(|byte| byte.is_ascii_lowercase());
            self.0.insert(origin.map(|&byte| char::from(byte)).collect());
        }
    }

    pub fn search_directory(&mut self, directory: &std::path::Path) {
        for entry in WalkDir::new(directory).into_iter().map(Result::unwrap).filter(|entry| entry.file_type().is_file())
        {
            self.search_bytes(&std::fs::read(entry.path()).unwrap());
        }
    }

    /// A base backup has every file of the data directory, and the whole WAL segment in which it starts.
    pub async fn search_base_backup(&mut self, cluster: &TestCluster, branch: &str) {
        let (directory, uri) = (tempfile::tempdir().unwrap(), cluster.get_uri(branch).await);
        let path = directory.path().to_str().unwrap();
        run_client_program("pg_basebackup", &["--checkpoint=fast", "--no-sync", "-D", path, "-d", &uri]).await;
        self.search_directory(directory.path());
    }
}

/// Returns what the branch's server streams of the WAL segment that has the byte before `end_lsn`, up to that byte.
pub async fn receive_wal_before(cluster: &TestCluster, branch: &str, end_lsn: Lsn) -> Vec<u8> {
    let (directory, segment_number) = (tempfile::tempdir().unwrap(), (end_lsn.0 - 1) / WAL_SEGMENT_BYTES);
    let get_path = |number: u64| directory.path().join(format!("00000001{number:016X}"));
    // `pg_receivewal` continues after the last segment in its directory.
    std::fs::File::create(get_path(segment_number - 1)).unwrap().set_len(WAL_SEGMENT_BYTES).unwrap();
    let mut command = Command::new(install_postgres().unwrap().get_program_path("pg_receivewal"));
    command.args(["--no-loop", "--no-sync", "--endpos", &end_lsn.to_string(), "-d", &cluster.get_uri(branch).await]);
    capture_output(command.arg("-D").arg(directory.path())).await;
    let path = get_path(segment_number);
    let mut wal = std::fs::read(&path).or_else(|_| std::fs::read(path.with_extension("partial"))).unwrap_or_default();
    wal.truncate((end_lsn.0 - segment_number * WAL_SEGMENT_BYTES) as usize);
    wal
}

/// Reads the only shard of a database with the credential that a branch's server has.
pub struct PageClient {
    branch: BranchId,
    pub fork_lsn: Lsn,
    routes: ShardRoutes,
    credential: Credential,
}

impl PageClient {
    pub async fn connect(cluster: &TestCluster, branch_name: &str) -> Self {
        let metadata = cluster.open_metadata();
        let branches = metadata.list_records::<BranchRecord>(&()).await.unwrap();
        let branch = branches.iter().find(|branch| branch.name == branch_name).unwrap();
        let map = metadata.get_required::<ShardMapRecord>(&branch.id.get_database()).await.unwrap();
        let [shard] = &map.shards[..] else { panic!("the database has {} shards", map.shards.len()) };
        let address = metadata.get_required::<NodeRecord>(&shard.node).await.unwrap().value.data_address;
        let credential = Credential::issue(&cluster.read_config_section("cluster_secret"), Scope::Branch(branch.id));
        Self {
            branch: branch.id,
            fork_lsn: branch.ancestry[0].position.lsn,
            routes: ShardRoutes {
                stripe_size: map.stripe_size,
                shards: vec![ShardRoute { range: shard.range, address }],
            },
            credential: credential.add_tls(cluster.load_tls().as_ref()),
        }
    }

    pub fn fetch_state(&self, lsn: Lsn) -> Result<StartState> {
        fetch_start_state(&self.routes, &self.credential, self.branch, lsn)
    }

    /// Lists every page of every file at the fork.
    pub fn list_keys(&self) -> BTreeSet<Key> {
        let mut keys = BTreeSet::new();
        for listing in self.fetch_state(self.fork_lsn).unwrap().directories {
            for size in listing.forks {
                let (tablespace, database) = (listing.directory.tablespace, listing.directory.database);
                let file = RelationFork {
                    relation: RelationId { tablespace, database, number: size.relation },
                    fork: size.fork,
                };
                keys.extend((0..size.block_count).map(|block| Key::for_page(file, block)));
            }
        }
        keys
    }

    pub fn search_pages(&self, keys: &BTreeSet<Key>, lsn: Lsn, markers: &mut Markers) -> Result<()> {
        let mut connection = PageConnection::connect(&self.routes.shards[0].address, &self.credential)?;
        for keys in Vec::from_iter(keys.iter().copied()).chunks(MAX_BATCH_PAGES) {
            connection.send_read(ReadRequest {
                branch: self.branch,
                lsn,
                not_modified_since: Lsn::ZERO,
                keys: keys.to_vec(),
                is_compressed: false,
                is_background: false,
                has_low_priority: false,
            })?;
            connection.receive_pages(|page| markers.search_bytes(page.contents.map_or(&[], |bytes| bytes)))?;
        }
        Ok(())
    }
}
