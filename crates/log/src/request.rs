//! Messages on a log server's data port, each of which is one `postcard` frame.
//!
//! A client first sends `(NodeName, ConnectionKind)`, and the server's first frame is a `Result<LogServerIdentity>`. The
//! name keeps a server that took over another's address from counting as that server too.

use std::ops::Range;
use std::time::Duration;

use branchline_metadata::records::LogCursor;
use branchline_postgres_format::{SegmentSize, Xid};
use branchline_types::{BranchId, Lsn};
use serde::{Deserialize, Serialize};

use crate::payload::Payload;
use crate::protocol::messages::{Append, AppendReply, Chunk, ReplicaAddress};
use crate::routing::{RoutedRecords, ShardCursor};
use crate::scan::Target;

/// A server closes a connection that has carried no request or heartbeat for this long.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ConnectionKind {
    /// Every later frame is an `AppendFrame` or an `AppendReplyFrame`.
    Appends,
    /// The client sends `CallFrame`s. Replies come in any order: a little-endian `CallId`, then a `Result`.
    Calls(CallClass),
}

/// Identifies a writer within its process.
pub type WriterId = u64;
/// An empty frame is a ping, which an empty frame answers.
pub type AppendFrame = Vec<(WriterId, Append)>;
pub type AppendReplyFrame = Vec<(WriterId, AppendReply)>;

/// Each class has its own connection and its own queue on the server, so no call waits behind those of a later class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CallClass {
    /// Short messages that need no disk, such as seals.
    Status,
    /// Copies of chunks between replicas.
    Recovery,
    Production,
    TestBranch,
}

/// Identifies a call within its connection.
pub type CallId = u64;

#[derive(Debug, Serialize, Deserialize)]
pub enum CallFrame {
    Start(CallId, Box<Request>),
    /// The call may still take effect, and its reply may be in transit.
    Cancel(CallId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Returns `Timestamp`.
    GetTime,
    Replica(ReplicaAddress, ReplicaRequest),
    /// Returns `Inventory`.
    ListEpochs(BranchId),
    /// Asks the server to archive the branch up to this LSN without the usual delay. Returns `()` at once.
    ArchiveWal(BranchId, Lsn),
}

impl Request {
    pub fn get_class(&self) -> CallClass {
        use ReplicaRequest::*;
        match self {
            Self::GetTime | Self::ListEpochs(_) | Self::ArchiveWal(..) => CallClass::Status,
            Self::Replica(_, GetStatus { .. } | WaitForWal { .. }) => CallClass::Status,
            Self::Replica(_, ReadChunks { .. } | WriteChunks(_)) => CallClass::Recovery,
            Self::Replica(..) => CallClass::Production,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReplicaRequest {
    /// Returns `ReplicaStatus`.
    GetStatus { should_seal: bool },
    /// Returns `Vec<Chunk>`, committed or not. Only a recoverer may use them.
    ReadChunks { from: Lsn },
    /// Returns `ReplicaStatus` after the fsync.
    WriteChunks(Vec<Chunk>),
    /// Returns `()` once committed WAL after `lsn` is readable. `end` is the epoch's end in etcd, if it is closed.
    WaitForWal { lsn: Lsn, end: Option<Lsn> },
    /// Returns `Fetched`.
    Fetch(Fetch),
    /// Returns the last `LogCursor` that is not past the target, or `None` if no committed record is past it.
    FindCursor(Scan, Target),
    /// Returns `Vec<CommitLocation>`.
    FindCommits(Scan, Xid),
}

/// Reads committed WAL from a record boundary. In an open epoch, it waits until some arrives.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetch {
    pub from: Lsn,
    /// The epoch's end in etcd, if it is closed.
    pub end: Option<Lsn>,
    pub segment_size: SegmentSize,
    /// If there are any, the reply is `Fetched::Records`, unless that would be too long. None is before `from`.
    pub shards: Vec<ShardCursor>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Fetched {
    /// The next bytes, possibly none. They end inside a record only if that record is too long for one reply.
    Wal {
        bytes: Payload,
        ends_at_boundary: bool,
    },
    Records(RoutedRecords),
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
