//! Everything but pages that a PostgreSQL server needs to start at a record boundary.

use std::collections::BTreeMap;
use std::ops::Range;
use std::thread;
use std::time::Duration;

use branchline_postgres_format::{ControlFile, DatabaseDirectory, RunningXid, StandbyLock, WalEncoder, Xid};
use branchline_types::{BranchId, Error, Fork, HashRange, Key, LogPosition, Lsn, Result, ResultExt};
use branchline_wire::blocking::Connection;
use branchline_wire::{Credential, MAX_FRAME_BYTES, decode_message};
use serde::{Deserialize, Serialize};

use crate::{MAX_PENDING_REQUESTS, READ_TIMEOUT, Request, ShardRoutes, ShardTarget, SlruSegment, SmallFile};

const MAX_LISTED_XIDS: u64 = 1 << 24;
/// A range takes at most 14 bytes, so these fit in one frame.
const MAX_XID_RANGES: usize = MAX_FRAME_BYTES / 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkSize {
    pub relation: u32,
    pub fork: Fork,
    pub block_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryListing {
    pub directory: DatabaseDirectory,
    /// Sorted by relation and fork.
    pub forks: Vec<ForkSize>,
}

/// The state outside relations, which the first shard holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterState {
    /// `checkpoint` and `parameters` hold the values at the requested LSN. The start recipes set the other fields.
    pub control: ControlFile,
    /// Every unfinished 64-bit XID below the next XID, ascending: subtransactions, prepared transactions and XIDs that
    /// are absent from the WAL too.
    pub running_xids: Vec<Range<u64>>,
    pub standby_locks: Vec<StandbyLock>,
    /// The number of replication origins with progress.
    pub origin_count: usize,
    /// Their pages are read on demand.
    pub slru_segments: Vec<SlruSegment>,
    /// `PG_VERSION` files, relation maps, two-phase state, replication origins, timeline history and versioned files.
    pub files: Vec<SmallFile>,
    /// Directories to create even if they hold nothing, relative to the data directory.
    pub tablespace_directories: Vec<String>,
}

/// The 64-bit XIDs of subtransactions, finished or not, by unfinished top-level XID.
pub type SubtransactionRanges = BTreeMap<u64, Vec<Range<u64>>>;

/// One shard's part of a [`StartState`].
#[derive(Debug, Serialize, Deserialize)]
pub struct ShardStartState {
    /// Each size is a lower bound, and at least one shard has the exact size.
    pub directories: Vec<DirectoryListing>,
    pub cluster: Option<ClusterState>,
    pub has_interrupted_drop: bool,
    pub restored_pages: Vec<(Key, Vec<u8>)>,
    pub move_targets: Vec<DatabaseDirectory>,
    pub subtransactions: SubtransactionRanges,
}

impl ShardStartState {
    /// Replaces more than `MAX_XID_RANGES` ranges with one that `list_running_xids` refuses. A read-write start does
    /// not use them, so it still succeeds.
    pub fn limit_xid_ranges(mut self) -> Self {
        if let Some(cluster) = &mut self.cluster
            && cluster.running_xids.len() + self.subtransactions.values().map(Vec::len).sum::<usize>() > MAX_XID_RANGES
        {
            cluster.running_xids = std::iter::once(0..u64::MAX).collect();
            self.subtransactions.clear();
        }
        self
    }
}

#[derive(Clone, Debug)]
pub struct StartState {
    /// Every database directory, `global` included.
    pub directories: Vec<DirectoryListing>,
    pub cluster: ClusterState,
    /// A `DROP DATABASE` had not committed. Storage makes that database valid again when it ingests the next shutdown
    /// checkpoint, so a read-write server's lowest `not_modified_since` must be the end of its start checkpoint.
    pub has_interrupted_drop: bool,
    /// The pages of `pg_database` in which that happens, for the databases whose files the WAL has not removed.
    restored_pages: Vec<(Key, Vec<u8>)>,
    /// The copies of each `ALTER DATABASE SET TABLESPACE` that had not committed.
    move_targets: Vec<DatabaseDirectory>,
    subtransactions: SubtransactionRanges,
}

impl StartState {
    /// Returns the WAL that makes such databases valid on stock PostgreSQL too, and the position after it. A read-write start
    /// appends it at `position`, before its checkpoint.
    pub fn encode_restored_pages(&self, position: LogPosition) -> Result<(Vec<u8>, LogPosition)> {
        let mut encoder = WalEncoder::new(self.cluster.control.get_wal_identity(), position);
        for (key, page) in &self.restored_pages {
            let image = key.get_relation_fork().zip(page.as_array());
            let (file, page) = image.ok_or_else(|| Error::corruption(format!("{key:?} is not a relation's page")))?;
            encoder.append_page_image(file, key.block, page);
        }
        Ok((encoder.take_bytes(), encoder.get_position()))
    }

    /// A read-write start aborts every unfinished move, and storage then removes its copy.
    pub fn remove_move_targets(&mut self) {
        for target in std::mem::take(&mut self.move_targets) {
            self.directories.retain(|listing| listing.directory != target);
            let prefix = format!("{target}/");
            self.cluster.files.retain(|file| !file.path.starts_with(&prefix));
        }
    }

    /// Returns the list that a standby's start needs.
    pub fn list_running_xids(&self) -> Result<Vec<RunningXid>> {
        let ranges = &self.cluster.running_xids;
        if ranges.iter().map(|range| range.end - range.start).sum::<u64>() > MAX_LISTED_XIDS {
            return Err(Error::unavailable(format!(
                "a standby cannot start while over {MAX_LISTED_XIDS} XIDs or {MAX_XID_RANGES} ranges of XIDs are unfinished"
            )));
        }
        let full_xids: Vec<u64> = ranges.iter().cloned().flatten().collect();
        let mut xids: Vec<_> =
            full_xids.iter().map(|&xid| RunningXid { xid: xid as Xid, top_level_xid: None }).collect();
        let find_index = |bound| full_xids.partition_point(|&xid| xid < bound);
        for (&top_level_xid, ranges) in &self.subtransactions {
            for index in ranges.iter().flat_map(|range| find_index(range.start)..find_index(range.end)) {
                xids[index].top_level_xid = Some(top_level_xid as Xid);
            }
        }
        Ok(xids)
    }
}

/// Queries all shards concurrently. Each waits until it has ingested `lsn`, which is a record boundary.
pub fn fetch_start_state(
    routes: &ShardRoutes,
    credential: &Credential,
    branch: BranchId,
    lsn: Lsn,
) -> Result<StartState> {
    fetch_start_state_within(routes, credential, branch, lsn, READ_TIMEOUT)
}

/// Like `fetch_start_state`. It fails if a server is silent for `timeout`.
pub fn fetch_start_state_within(
    routes: &ShardRoutes,
    credential: &Credential,
    branch: BranchId,
    lsn: Lsn,
    timeout: Duration,
) -> Result<StartState> {
    let mut ranges_by_address = BTreeMap::<_, Vec<_>>::new();
    routes.shards.iter().for_each(|shard| ranges_by_address.entry(&shard.address).or_default().push(shard.range));
    let fetch_parts = |address: &str, ranges: &[HashRange]| -> Result<Vec<ShardStartState>> {
        let mut connection = Connection::connect(address, credential)?;
        connection.get_socket().set_read_timeout(Some(timeout))?;
        let mut parts = Vec::new();
        for ranges in ranges.chunks(MAX_PENDING_REQUESTS) {
            for &range in ranges {
                connection.writer.queue_message(&Request::GetStartState(ShardTarget { branch, range, lsn }));
            }
            connection.writer.flush_frames()?;
            for _ in ranges {
                let reply = receive_part(&mut connection, timeout);
                parts.push(
                    reply.add_context(|| format!("reading the state of branch {branch} at {lsn} from {address}"))?,
                );
            }
        }
        Ok(parts)
    };
    // Connecting takes several round trips, so each server has a thread.
    thread::scope(|scope| {
        let mut fetches = Vec::new();
        for (address, ranges) in &ranges_by_address {
            fetches.push(thread::Builder::new().spawn_scoped(scope, || fetch_parts(address, ranges))?);
        }
        let mut parts = Vec::new();
        for fetch in fetches {
            parts.extend(fetch.join().expect("a fetch does not panic")?);
        }
        merge_start_states(parts)
    })
}

fn receive_part(connection: &mut Connection, timeout: Duration) -> Result<ShardStartState> {
    let mut reply = Vec::new();
    loop {
        if !connection.reader.wait_for_frame()? {
            return Err(Error::unavailable(format!(
                "no reply within {timeout:?}; the page server may be waiting for the object store or the log"
            )));
        }
        let frame = connection.reader.receive_frame()?;
        reply.extend_from_slice(frame);
        if frame.len() < MAX_FRAME_BYTES {
            return decode_message::<Result<ShardStartState>>(&reply)?;
        }
    }
}

fn merge_start_states(parts: Vec<ShardStartState>) -> Result<StartState> {
    let has_interrupted_drop = parts.iter().any(|part| part.has_interrupted_drop);
    let move_targets = parts.first().map(|part| part.move_targets.clone()).unwrap_or_default();
    let mut cluster = None;
    let mut restored_pages = Vec::new();
    let mut subtransactions = SubtransactionRanges::new();
    let mut forks_by_directory = BTreeMap::<_, Vec<_>>::new();
    for part in parts {
        cluster = cluster.or(part.cluster);
        restored_pages.extend(part.restored_pages);
        subtransactions.extend(part.subtransactions);
        for listing in part.directories {
            forks_by_directory.entry(listing.directory).or_default().extend(listing.forks);
        }
    }
    let directories = forks_by_directory.into_iter().map(|(directory, mut forks)| {
        forks.sort_by_key(|size| (size.relation, size.fork, std::cmp::Reverse(size.block_count)));
        forks.dedup_by_key(|size| (size.relation, size.fork));
        DirectoryListing { directory, forks }
    });
    let cluster = cluster.ok_or_else(|| Error::invalid_input("the shard routes do not include the first shard"))?;
    Ok(StartState {
        directories: directories.collect(),
        cluster,
        has_interrupted_drop,
        restored_pages,
        move_targets,
        subtransactions,
    })
}
