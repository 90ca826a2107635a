//! What writers, recoverers and replicas exchange.

use std::ops::Range;
use std::time::Duration;

use branchline_metadata::records::{Epoch, LogCursor, LogServerIdentity};
use branchline_types::{BranchId, EpochNumber, Lsn, Result, Timestamp};
use serde::{Deserialize, Serialize};

use crate::clock::BootTime;
use crate::payload::Payload;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EpochKey {
    pub branch: BranchId,
    pub number: EpochNumber,
    pub nonce: u64,
}

impl EpochKey {
    pub fn new(branch: BranchId, epoch: &Epoch) -> Self {
        Self { branch, number: epoch.number, nonce: epoch.nonce }
    }
}

/// Names one server's copy of an epoch. Every request has one, so a server needs no set-up message.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReplicaAddress {
    pub epoch: EpochKey,
    /// The replica need not hold bytes below this LSN: they are archived, or belong to earlier epochs.
    pub base_lsn: Lsn,
    /// The server's process identity when the epoch began.
    pub process: u64,
}

impl ReplicaAddress {
    pub fn new(branch: BranchId, epoch: &Epoch, replica_index: usize) -> Self {
        let process = epoch.replicas[replica_index].identity.process;
        Self { epoch: EpochKey::new(branch, epoch), base_lsn: epoch.start.get_lsn(), process }
    }
}

/// The unit of replication and storage. It can begin and end inside a record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Chunk {
    pub start_lsn: Lsn,
    /// After the last record that ends in this chunk or before it.
    pub cursor: LogCursor,
    pub bytes: Payload,
}

impl Chunk {
    pub fn get_end_lsn(&self) -> Lsn {
        self.start_lsn + self.bytes.len() as u64
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum LeaseRequest {
    /// Asks for no reply.
    Keep,
    /// Carries the writer's clock, which the acknowledgement repeats.
    Renew(BootTime),
    /// The writer has stopped for good. It asks for no reply.
    Release,
}

/// The writer's only message. Loss, duplication and reordering are harmless.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub address: ReplicaAddress,
    pub chunk: Option<Chunk>,
    /// A record boundary up to which readers may read.
    pub commit_lsn: Lsn,
    pub lease: LeaseRequest,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Acknowledgement {
    pub durable_lsn: Lsn,
    pub lease_start: BootTime,
    pub server_time: Timestamp,
    /// The server has seen the epoch in etcd. A writer that cannot reach etcd learns the fate of its proposal from it.
    pub is_recorded: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppendReply {
    pub epoch: EpochKey,
    /// `Fenced` if the epoch is sealed. After any error, the replica acknowledges nothing more in this epoch.
    pub result: Result<Acknowledgement>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub identity: LogServerIdentity,
    /// A read of this copy failed, so it may lack bytes that it acknowledged.
    pub has_lost_chunks: bool,
    /// Every byte of the epoch below this LSN is archived or fsynced here.
    pub durable_lsn: Lsn,
    /// After the last whole record below `durable_lsn`. Its LSN is zero if the replica knows of none.
    pub cursor: LogCursor,
    /// The greatest LSN that the writer announced as committed since the server started.
    pub commit_lsn: Lsn,
    /// An upper bound of the time that is left of any lease that the server granted.
    pub remaining_lease: Duration,
    pub uptime: Duration,
}

/// The epochs and proposals of one branch of which a server holds chunks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    pub identity: LogServerIdentity,
    /// Each with the range from the start of its first chunk to the end of its last.
    pub epochs: Vec<(EpochKey, Range<Lsn>)>,
}
