//! Requests on a log server's data port.
//!
//! Each is one `postcard` frame of `(NodeName, Request)`, and its reply is a `Result` of the named type. The name keeps
//! a server that took over another's address from counting as that server too.

use std::ops::Range;
use std::time::Duration;

use branchline_metadata::records::LogCursor;
use branchline_postgres_format::{SegmentSize, Xid};
use branchline_types::{BranchId, Lsn, ShardFilter};
use serde::{Deserialize, Serialize};

use crate::batch::RecordBatch;
use crate::payload::Payload;
use crate::protocol::messages::{Chunk, ReplicaAddress};
use crate::scan::Target;

/// How long a request waits for WAL before it returns none.
pub const POLL_TIMEOUT: Duration = Duration::from_secs(2);
/// A server closes a connection that has carried no request or heartbeat for this long.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Returns `LogServerIdentity`. Every later frame of the connection is an `Append` or an `AppendReply`.
    StartAppends,
    /// Returns `Timestamp`.
    GetTime,
    Replica(ReplicaAddress, ReplicaRequest),
    /// Returns `Inventory`.
    ListEpochs(BranchId),
    /// Asks the server to archive the branch up to this LSN without the usual delay. Returns `()` at once.
    ArchiveWal(BranchId, Lsn),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReplicaRequest {
    /// Returns `ReplicaStatus`.
    GetStatus { should_seal: bool },
    /// Returns `Vec<Chunk>`, committed or not. Only a recoverer may use them.
    ReadChunks { from: Lsn },
    /// Returns `ReplicaStatus` after the fsync.
    WriteChunks(Vec<Chunk>),
    /// Returns true once committed WAL after `lsn` is readable, or false after a timeout.
    WaitForWal { lsn: Lsn },
    /// Returns `Fetched`.
    Fetch(Fetch),
    /// Returns the last `LogCursor` that is not past the target, or `None` if no committed record is past it.
    FindCursor(Scan, Target),
    /// Returns `Vec<CommitLocation>`.
    FindCommits(Scan, Xid),
}

/// Reads committed WAL from a record boundary. In an open epoch, it waits a while for some to arrive.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fetch {
    pub from: Lsn,
    /// The epoch's end in etcd, if it is closed.
    pub end: Option<Lsn>,
    pub segment_size: SegmentSize,
    /// Selects `Fetched::Records`, unless the next record is too long for one reply.
    pub filter: Option<ShardFilter>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Fetched {
    /// The next bytes, possibly none. They end inside a record only if that record is too long for one reply.
    Wal {
        bytes: Payload,
        ends_at_boundary: bool,
    },
    Records(RecordBatch),
}

/// The part of an epoch that a search covers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Scan {
    pub start: LogCursor,
    /// A committed record boundary that the replica must reach. `None` selects what it knows to be committed.
    pub end: Option<Lsn>,
    pub segment_size: SegmentSize,
}

/// Returns the part of `bytes`, which begin at `start_lsn`, that lies in `range`.
pub fn clip_bytes<'a>(start_lsn: Lsn, bytes: &'a [u8], range: &Range<Lsn>) -> &'a [u8] {
    let get_offset = |lsn: Lsn| (lsn.0.saturating_sub(start_lsn.0) as usize).min(bytes.len());
    &bytes[get_offset(range.start)..get_offset(range.end.max(range.start))]
}
