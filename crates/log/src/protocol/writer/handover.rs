//! Passes an open epoch from one writer process to another, without etcd or a seal.
//!
//! The predecessor stops when everything that it sent is committed, and the successor appends from there. So the
//! epoch's replicas still hold parts of one byte string, and log servers, readers and recoverers see one writer.

use branchline_metadata::records::{Epoch, LogCursor};
use branchline_postgres_format::SegmentSize;
use branchline_types::{BranchId, Error, Lsn};
use serde::{Deserialize, Serialize};

use super::{ReplicaState, WriterState};
use crate::clock::BootTime;
use crate::protocol::messages::Chunk;
use crate::protocol::replication::Replication;

/// The handover travels inside a swap's pause. A replica that lacks more than this is replaced afterwards instead.
const MAX_CARRIED_BYTES: u64 = 64 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EpochHandover {
    pub end: LogCursor,
    /// In the order of the epoch's replicas. `None` marks a replica that cannot continue.
    acknowledged_lsns: Vec<Option<Lsn>>,
    /// What the slowest of the others lacks. Chunks are immutable, so the successor resends exactly these.
    chunks: Vec<Chunk>,
}

impl WriterState {
    /// Stops for good and revokes the lease. Returns `None`, and changes nothing, if the writer has failed, a proposal
    /// is undecided, or the appended bytes do not end with a committed record.
    ///
    /// PostgreSQL must know of the revocation before the result leaves this process. It may reach only one successor.
    pub fn hand_over_epoch(&mut self) -> Option<EpochHandover> {
        let end = self.commit_state.commit;
        // A successor would commit until its own first check of the earlier WAL.
        if self.are_commits_suspended {
            return None;
        }
        if self.failure.is_some() || self.proposed.is_some() || self.end_lsn != end.get_lsn() {
            return None;
        }
        let acknowledged_lsns: Vec<_> = (self.current.as_ref()?.replicas.iter())
            .map(|replica| Some(replica.acknowledged_lsn).filter(|_| replica.state != ReplicaState::Failed))
            .map(|lsn| lsn.filter(|lsn| *lsn + MAX_CARRIED_BYTES >= self.end_lsn))
            .collect();
        let needed_lsn = acknowledged_lsns.iter().flatten().copied().fold(self.end_lsn, Lsn::min);
        let chunks = self.chunks.iter().filter(|chunk| chunk.get_end_lsn() > needed_lsn).cloned().collect();
        self.has_handed_over = true;
        self.record_failure(Error::fenced("the log writer has handed over its epoch"));
        Some(EpochHandover { end, acknowledged_lsns, chunks })
    }

    /// Such a writer must never record its epoch's end, which would discard the successor's commits.
    pub fn has_handed_over(&self) -> bool {
        self.has_handed_over
    }

    /// Returns the successor. It has no lease yet, and each replica begins as disconnected.
    pub fn resume_epoch(
        branch: BranchId,
        epoch: &Epoch,
        handover: EpochHandover,
        segment_size: SegmentSize,
        now: BootTime,
    ) -> Self {
        assert_eq!(epoch.replicas.len(), handover.acknowledged_lsns.len(), "the handover is of another epoch");
        let mut current = Replication::new(branch, epoch, now);
        for (replica, lsn) in current.replicas.iter_mut().zip(handover.acknowledged_lsns) {
            replica.acknowledged_lsn = lsn.unwrap_or(replica.acknowledged_lsn);
            replica.set_state(if lsn.is_some() { ReplicaState::Disconnected } else { ReplicaState::Failed });
        }
        Self { chunks: handover.chunks.into(), current: Some(current), ..Self::new(branch, handover.end, segment_size) }
    }
}
