//! Calls that page servers serve. Unless noted, a call covers the shards of the called server only.

use branchline_types::{BranchId, DatabaseId, Error, Lsn, ShardId};
use serde::{Deserialize, Serialize};

use crate::define_call;

/// Returns the bytes of all relations at the end of the branch's committed log. Any page server answers for all shards.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetLogicalSize {
    pub branch: BranchId,
}
define_call!(GetLogicalSize => u64);

/// Returns the bytes that relations have gained between two retained positions. A relation that has shrunk or was dropped
/// subtracts nothing. Any page server answers for all shards.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetAddedBytes {
    pub start: (BranchId, Lsn),
    pub end: (BranchId, Lsn),
}
define_call!(GetAddedBytes => u64);

/// Returns a lower bound of `GetLogicalSize` from one local look-up. It is short by at most a few stripes per shard for
/// each relation, and by the ingest lag.
#[derive(Debug, Serialize, Deserialize)]
pub struct EstimateLogicalSize {
    pub branch: BranchId,
}
define_call!(EstimateLogicalSize => u64);

/// Returns once the published manifests hold every commit that was acknowledged before the call, except on a branch whose
/// writer is without a lease and has undecided records.
#[derive(Debug, Serialize, Deserialize)]
pub struct FlushDatabase {
    pub database: DatabaseId,
}
define_call!(FlushDatabase => ());

/// Copies the hot chunks and recent layers of a shard that another server owns to this server's cache, as far as they fit.
#[derive(Debug, Serialize, Deserialize)]
pub struct PreloadShard {
    pub database: DatabaseId,
    pub shard: ShardId,
}
define_call!(PreloadShard => ());

/// Returns the indexes of the chunks that the server reads most, by the path of each layer that one of `shards` wrote.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListHotChunks {
    pub shards: Vec<(DatabaseId, ShardId)>,
    pub max_bytes: u64,
}
define_call!(ListHotChunks => std::collections::BTreeMap<String, Vec<u32>>);

/// Flushes and compacts every branch, and deletes all that the horizons and pins allow.
#[derive(Debug, Serialize, Deserialize)]
pub struct CleanUpDatabase {
    pub database: DatabaseId,
}
define_call!(CleanUpDatabase => ());

/// Returns the highest LSN of the branch in the server's replicas of other servers' shards, or zero.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetReplicaLsn {
    pub branch: BranchId,
}
define_call!(GetReplicaLsn => Lsn);

#[derive(Debug, Serialize, Deserialize)]
pub struct GetIngestStatus {
    pub branch: BranchId,
}
define_call!(GetIngestStatus => Vec<IngestStatus>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IngestStatus {
    pub shard: ShardId,
    /// Reads up to this LSN do not wait.
    pub ingested_lsn: Lsn,
    /// The published manifest holds every change up to this LSN.
    pub durable_lsn: Lsn,
    /// Ingest is paused until earlier changes reach the object store.
    pub is_waiting_for_flush: bool,
    /// The node's last probe of the object store has failed.
    #[serde(default)]
    pub is_object_store_unreachable: bool,
    /// Why ingest has stopped, if it has.
    pub error: Option<Error>,
}
