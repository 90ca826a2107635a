//! The stream between a read replica's agent and the agent of a server that is its branch's writer, or can become it.
//!
//! A replica has one to the primary, to a swap's replacement and to the standby. So a successor holds the replica's `xmin`
//! before its promotion, and answers right after it.

use std::time::Duration;

use branchline_compute_shared::RouteState;
use branchline_metadata::records::Incarnation;
use branchline_types::{ComputeId, Lsn};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Each side sends a message at least this often.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

/// The replica's first message.
#[derive(Serialize, Deserialize)]
pub struct StreamRequest {
    pub replica: ComputeId,
    pub server: ComputeId,
}

#[derive(Serialize, Deserialize)]
pub enum ReplicaMessage {
    /// An answer also covers all earlier rounds.
    GetReadIndex { round: u64 },
    /// The oldest 64-bit XID that a current or future snapshot of the replica treats as running.
    Feedback { xmin: u64 },
}

#[derive(Serialize, Deserialize)]
pub enum ServerMessage {
    Heartbeat,
    /// The server is a primary. The messages below follow only after this one.
    Writing(Incarnation),
    /// Committed whole records. `bytes` is empty if the replica must read them from the log servers.
    Wal {
        start_lsn: Lsn,
        bytes: Bytes,
    },
    /// It applies to the read indexes that follow.
    Routes(RouteState),
    ReadIndex {
        round: u64,
        lsn: Lsn,
    },
}
