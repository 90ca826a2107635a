//! Requests. Each gets one reply, in request order.

use std::time::Duration;

use branchline_postgres_format::Slru;
use branchline_types::{BranchId, HashRange, Key, Lsn, RelationFork};
use serde::{Deserialize, Serialize};

pub const MAX_BATCH_PAGES: usize = 256;
/// A server stops reading a connection that has this many unanswered requests.
pub const MAX_PENDING_REQUESTS: usize = 64;
/// How long a request waits for ingest. The client retries afterwards, and may by then have newer routes.
pub const INGEST_WAIT_TIMEOUT: Duration = Duration::from_secs(10);
/// A server that has not replied to a read in this time hangs.
pub const READ_TIMEOUT: Duration = INGEST_WAIT_TIMEOUT.saturating_add(Duration::from_secs(5));

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRequest {
    pub branch: BranchId,
    /// The reply holds no change after this LSN. A primary may pass `Lsn::MAX`.
    pub lsn: Lsn,
    /// The server waits until it has ingested this LSN, then reads at the lesser of `lsn` and its ingested LSN.
    pub not_modified_since: Lsn,
    /// At most `MAX_BATCH_PAGES` relation or SLRU pages, on any shards of the connected server.
    pub keys: Vec<Key>,
    /// Compression pays on links slower than a few hundred MB/s.
    pub is_compressed: bool,
    /// For warming. The server does not keep the pages in memory, and their object reads never delay those of other
    /// requests. Ascending `keys` are cheapest.
    pub is_background: bool,
    /// The server serves the connection at low CPU priority from then on.
    pub has_low_priority: bool,
}

/// One shard's state of a branch at a record boundary.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShardTarget {
    pub branch: BranchId,
    pub range: HashRange,
    pub lsn: Lsn,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ImportItem<'a> {
    /// Sent to every shard, at least once for each segment file. The largest count applies.
    ForkSize { file: RelationFork, block_count: u32 },
    /// Consecutive pages of one stripe.
    Pages { file: RelationFork, first_block: u32, contents: ByteString<'a> },
    /// Sent to the first shard.
    SlruSegment { slru: Slru, number: u32, contents: ByteString<'a> },
    /// Any other file that storage keeps. Sent to the first shard.
    File { path: &'a str, contents: ByteString<'a> },
}

/// Serializes with one copy, where `&[u8]` serializes byte by byte.
#[derive(Debug, Deserialize)]
pub struct ByteString<'a>(pub &'a [u8]);

impl Serialize for ByteString<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Request<'a> {
    /// The reply's format is in `page_reply.rs`.
    ReadPages(ReadRequest),
    /// The reply is a `Result<ShardStartState>` of any length. It ends with the first frame below `MAX_FRAME_BYTES`.
    GetStartState(ShardTarget),
    /// The connection then carries only `AddImportItem` and `FinishImport`. Each reply is a `Result<()>`.
    BeginImport(ShardTarget, ImportId),
    #[serde(borrow)]
    AddImportItem(ImportItem<'a>),
    FinishImport,
    /// The reply is a `Result<()>`. It needs no work, so its latency is that of the network.
    Ping,
    /// Like `BeginImport`, but `FinishImport` only makes the items durable, and a later `BeginImport` continues from them.
    /// The first part has every file that is not a relation. A part may repeat the items of an earlier one.
    BeginImportPart(ShardTarget, ImportId),
}

/// A random number that all attempts to import the same files share. A shard that has stored one acknowledges the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportId(pub u64);
