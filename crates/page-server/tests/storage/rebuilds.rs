//! Seeded real WAL in shards that split, move and rebuild their layers gives the keys and sizes of one undamaged shard.

use std::collections::{BTreeMap, BTreeSet};

use branchline_metadata::records::ShardMapRecord;
use branchline_page_protocol::StartState;
use branchline_page_server::Config;
use branchline_rpc::calls::page_server::FlushDatabase;
use branchline_rpc::calls::scrub::ScrubLayers;
use branchline_types::{BranchId, ErrorKind, Key, Lsn, NodeName};
use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::harness::{DATABASE, ROOT, Storage, Writer, wait_until};
use crate::server::{Server, import_postgres, initialize_postgres, list_paged_files};

/// A range such as `0..100`.
const SEEDS_VARIABLE: &str = "BRANCHLINE_REBUILD_SEEDS";
const ROUND_COUNT: usize = 6;
const STATEMENTS_PER_STEP: usize = 6;
const TABLE_COUNT: usize = 4;
const NODES: [&str; 2] = ["pages-0", "pages-1"];

/// The branch of both storages that receives the WAL.
struct Head {
    server: Server,
    reference_branch: BranchId,
    reference_writer: Writer,
}

struct Model {
    random: StdRng,
    storage: Storage,
    /// It has one shard, and no faults.
    reference: Storage,
    head: Head,
    /// A branch of `storage`, its equal in `reference`, and an LSN.
    versions: Vec<(BranchId, BranchId, Lsn)>,
    /// Every page that has been inside a file at one of `versions`, so that deletions are compared too.
    keys: BTreeSet<Key>,
    /// No WAL can rebuild these.
    first_layers: BTreeSet<Path>,
    is_in_tablespace: bool,
    rebuild_count: usize,
}

fn list_layers(storage: &Storage) -> BTreeSet<Path> {
    let paths = storage.context.objects.list(None).map_ok(|object| object.location);
    let paths: Vec<_> = storage.runtime.block_on(paths.try_collect()).unwrap();
    paths.into_iter().filter(|path| path.extension() == Some("layer")).collect()
}

fn list_file_sizes(state: &StartState) -> BTreeMap<String, usize> {
    list_paged_files(state).into_iter().map(|(path, keys)| (path, keys.len())).collect()
}

/// A merge that was running at a loss can publish a lost layer afterwards. The read's failure then starts a repair.
fn wait_for_repair<T>(mut read: impl FnMut() -> branchline_types::Result<T>) -> T {
    wait_until("a read meets no damage", || match read() {
        Err(error) if error.kind == ErrorKind::Corruption => None,
        result => Some(result.unwrap()),
    })
}

fn generate_table_statement(random: &mut StdRng) -> String {
    let (table, row_count) = (format!("table_{}", random.random_range(0..TABLE_COUNT)), random.random_range(1..700));
    let rows = format!("SELECT id, repeat('x', 900) AS payload FROM generate_series(1, {row_count}) AS id");
    match random.random_range(0..10) {
        // This leaves unused blocks, of which the next insertion writes the last.
        0 | 1 => format!("DROP TABLE {table}; CREATE TABLE {table} AS {rows}; INSERT INTO {table} VALUES (0, '');"),
        2 | 3 => format!("VACUUM (TRUNCATE false) {table}; INSERT INTO {table} {rows};"),
        4 => format!("DELETE FROM {table} WHERE id > {}; VACUUM (FREEZE) {table};", row_count / 4),
        5 => format!("UPDATE {table} SET id = id + 1 WHERE id % {row_count} < 20;"),
        6 => format!("TRUNCATE {table};"),
        7 => format!("CREATE INDEX ON {table} USING {} (id);", ["btree", "hash", "brin"].choose(random).unwrap()),
        8 => format!("BEGIN; INSERT INTO {table} {rows}; CREATE TABLE aborted AS {rows}; ROLLBACK;"),
        _ => format!("VACUUM FULL {table};"),
    }
}

impl Model {
    fn start_model(seed: u64) -> Self {
        // Without a disk cache, only a rebuild repairs a layer.
        let mut config = Config { memory_cache_mb: 64, disk_cache_mb: 0, upload_mb_per_second: 0, ..Config::default() };
        let reference = Storage::start_with_config(1, config.clone());
        (config.tuning.memory_layer_bytes, config.tuning.layer_bytes, config.tuning.fan_in) = (2 << 20, 8 << 20, 4);
        let (storage, postgres) = (Storage::start_with_config(1, config), initialize_postgres());
        storage.start_page_server(NODES[1]);
        import_postgres(&reference, &postgres);
        let server = Server::start_root(&storage, postgres);
        let head = Head { server, reference_branch: ROOT, reference_writer: reference.open_writer(ROOT) };
        let (random, first_layers) = (StdRng::seed_from_u64(seed), list_layers(&storage));
        let (versions, keys, is_in_tablespace, rebuild_count) = Default::default();
        let mut model =
            Self { random, storage, reference, head, versions, keys, first_layers, is_in_tablespace, rebuild_count };
        let tables = (0..TABLE_COUNT).map(|index| format!("CREATE TABLE table_{index} (id int, payload text);"));
        model.log_sql(&format!("CREATE TABLESPACE archive LOCATION ''; {}", String::from_iter(tables)));
        model
    }

    fn log_sql(&mut self, sql: &str) {
        let Head { server, reference_branch, reference_writer } = &mut self.head;
        server.log_sql(sql);
        let lsn = reference_writer.commit_wal(&std::mem::take(&mut server.logged_wal)).lsn;
        assert_eq!(lsn, server.writer.position.lsn);
        self.versions.push((server.branch, *reference_branch, lsn));
        let state = self.reference.fetch_state(*reference_branch, lsn).unwrap();
        self.keys.extend(list_paged_files(&state).into_iter().flat_map(|(_, keys)| keys));
    }

    fn change_tables(&mut self) {
        let statements = (0..STATEMENTS_PER_STEP).map(|_| generate_table_statement(&mut self.random));
        let sql = String::from_iter(statements);
        self.log_sql(&sql);
    }

    fn copy_database(&mut self) {
        if self.random.random() {
            self.is_in_tablespace = !self.is_in_tablespace;
            let tablespace = if self.is_in_tablespace { "archive" } else { "pg_default" };
            self.log_sql(&format!("\\c template1\nALTER DATABASE postgres SET TABLESPACE {tablespace};"));
        } else {
            // The copy reuses its predecessor's keys.
            self.log_sql(
                "\\c template1\nDROP DATABASE IF EXISTS clone;
                CREATE DATABASE clone TEMPLATE postgres STRATEGY file_copy OID 90000;",
            );
        }
    }

    fn fork_head(&mut self) {
        let position = self.head.server.writer.position;
        let reference_branch = self.reference.create_branch(self.head.reference_branch, position);
        let server = self.head.server.start_child_at_head(&self.storage);
        let reference_writer = self.reference.open_writer(reference_branch);
        let parent = std::mem::replace(&mut self.head, Head { server, reference_branch, reference_writer });
        parent.server.writer.close_log();
    }

    /// Nothing is flushed first, so the halves can ingest WAL from before the split.
    fn split_shard(&mut self) {
        let (number, node) = (self.random.random::<u32>() as usize, *NODES.choose(&mut self.random).unwrap());
        self.storage.update_shard_map(|map| map.split_shard(number % map.shards.len(), NodeName::from(node)));
    }

    /// Returns the number of damages, which it tries to repair.
    fn repair_layers(&mut self) -> usize {
        let mut damage_count = 0;
        let branches = BTreeSet::from_iter(self.versions.iter().map(|(branch, ..)| *branch));
        for branch in branches {
            for shard in self.storage.get_record::<ShardMapRecord>(&DATABASE).shards {
                let mut next_cursor = Some(0);
                while let Some(cursor) = next_cursor {
                    let call = ScrubLayers { branch, shard: shard.id, cursor, should_repair: true };
                    let report = self.storage.send_call(&shard.node.0, &call).unwrap();
                    for damage in report.damages {
                        (!damage.is_repaired).then(|| eprintln!("{}", damage.message));
                        self.rebuild_count += usize::from(damage.is_repaired);
                        damage_count += 1;
                    }
                    next_cursor = report.cursor;
                }
            }
        }
        damage_count
    }

    /// Returns the layers that can be rebuilt, in a random order.
    fn flush_layers(&mut self) -> Vec<Path> {
        self.storage.broadcast_call(&FlushDatabase { database: DATABASE });
        let mut layers = Vec::from_iter(list_layers(&self.storage).difference(&self.first_layers).cloned());
        // Names are random, so the seed determines the faults but not which layers they affect.
        layers.shuffle(&mut rand::rng());
        layers
    }

    fn rebuild_layers(&mut self, layers: &[Path]) {
        for path in layers {
            self.storage.runtime.block_on(self.storage.context.objects.delete(path)).unwrap();
        }
        wait_until("all layers are repaired", || (self.repair_layers() == 0).then_some(()));
        NODES.iter().for_each(|name| self.storage.start_page_server(name));
    }

    fn compare_version(&self, (branch, reference_branch, lsn): (BranchId, BranchId, Lsn)) {
        let actual = wait_for_repair(|| self.storage.fetch_state(branch, lsn));
        let expected = self.reference.fetch_state(reference_branch, lsn).unwrap();
        let [actual_sizes, expected_sizes] =
            [&actual, &expected].map(|state| BTreeSet::from_iter(list_file_sizes(state)));
        let differences = Vec::from_iter(actual_sizes.symmetric_difference(&expected_sizes));
        assert!(differences.is_empty(), "block counts of {branch} at {lsn}: {differences:?}");
        assert!(format!("{:?}", actual.cluster) == format!("{:?}", expected.cluster), "state of {branch} at {lsn}");
        let keys = Vec::from_iter(self.keys.iter().copied());
        let actual = wait_for_repair(|| self.storage.read_pages(branch, lsn, &keys));
        let expected = self.reference.read_pages(reference_branch, lsn, &keys).unwrap();
        let wrong_keys = Vec::from_iter(keys.iter().filter(|key| actual[key] != expected[key]));
        assert!(wrong_keys.is_empty(), "pages of {branch} at {lsn}: {wrong_keys:?}");
    }

    fn run_round(&mut self) {
        self.change_tables();
        if self.random.random() {
            self.flush_layers();
        }
        if self.random.random_ratio(1, 4) {
            self.fork_head();
        }
        if self.random.random_ratio(2, 3) {
            self.split_shard();
        }
        self.change_tables();
        let layers = self.flush_layers();
        self.rebuild_layers(&layers[..layers.len() / 3]);
        self.copy_database();
        self.compare_version(*self.versions.last().unwrap());
    }
}

#[test]
fn split_and_rebuilt_shards_equal_one_undamaged_shard() {
    let seeds = std::env::var(SEEDS_VARIABLE).unwrap_or("0..1".to_owned());
    let (first_seed, end_seed) = seeds.split_once("..").expect("the seeds are a range");
    for seed in first_seed.parse().unwrap()..end_seed.parse().unwrap() {
        eprintln!("seed={seed}");
        let mut model = Model::start_model(seed);
        (0..ROUND_COUNT).for_each(|_| model.run_round());
        let layers = model.flush_layers();
        layers.chunks(layers.len().div_ceil(2)).for_each(|layers| model.rebuild_layers(layers));
        model.versions.iter().for_each(|version| model.compare_version(*version));
        eprintln!("rebuild_count={} key_count={}", model.rebuild_count, model.keys.len());
        assert!(model.rebuild_count >= ROUND_COUNT, "rebuild_count={}", model.rebuild_count);
    }
}
