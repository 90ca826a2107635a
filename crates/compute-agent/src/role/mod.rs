//! What a compute may do, as a state machine without I/O. Both sides of a swap run it, and `model.rs` checks the pair.
//!
//! ```text
//! predecessor   Primary --> Releasing --> Replaced --> Superseded
//!                               | handover     ^ reply     ^ etcd
//!                               v              |           |
//! successor     Standby ----> Unrecorded ------+-------> Primary
//! ```
//!
//! The handover makes the successor the writer, and etcd learns of it afterwards. Every uncertain outcome returns one
//! compute to `Primary` without a running server. That compute starts with a takeover of the log, which seals the epoch
//! and finds the commits of both writers.
//!
//! A standing standby or a read replica never receives a handover. etcd makes it `Primary`, and it is promoted after its
//! own takeover.

#[cfg(test)]
mod model;

use branchline_metadata::records::ComputeRecord;
use branchline_types::ComputeId;

/// How a branch's `ComputeRecord` names one compute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Assignment {
    Primary { replacement: Option<ComputeId> },
    Standby,
    Stopped,
    Superseded,
}

impl Assignment {
    pub fn from_record(record: Option<&ComputeRecord>, id: ComputeId) -> Self {
        let Some(record) = record else { return Self::Stopped };
        if record.iterate_replicas().any(|replica| replica.spec.id == id) {
            return Self::Standby;
        }
        let replacement = record.get_replacement().map(|replacement| replacement.spec.id);
        Self::from_ids(record.get_primary().id, replacement, record.get_standby().map(|standby| standby.id), id)
    }

    fn from_ids(primary: ComputeId, replacement: Option<ComputeId>, standby: Option<ComputeId>, id: ComputeId) -> Self {
        if primary == id {
            Self::Primary { replacement }
        } else if [replacement, standby].contains(&Some(id)) {
            Self::Standby
        } else {
            Self::Superseded
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    Standby,
    /// It holds the handover and serves clients, but etcd still names its predecessor.
    Unrecorded,
    /// Only this role starts a server.
    Primary,
    /// Its server has stopped writing for good, and `successor` may or may not have the handover.
    Releasing {
        successor: ComputeId,
    },
    /// `successor` serves clients, but etcd still names this compute.
    Replaced {
        successor: ComputeId,
    },
    /// Final. No successor is waiting, so the server shuts down cleanly.
    Stopped,
    /// Final. Another compute is the primary, so the server releases the log at once. `Stopped` also ends its readers.
    Superseded,
}

#[derive(Clone, Copy, Debug)]
pub enum RoleEvent {
    Assigned(Assignment),
    ReleaseStarted {
        successor: ComputeId,
    },
    PromotionConfirmed,
    /// The handover was not sent, or its reply was an error or was lost.
    SwitchFailed,
    HandoverReceived,
    ServerEnded,
}

impl Role {
    pub fn is_final(self) -> bool {
        matches!(self, Self::Stopped | Self::Superseded)
    }

    /// An event that does not apply to `self` changes nothing.
    #[must_use]
    pub fn apply_event(self, event: RoleEvent) -> Self {
        use RoleEvent::*;
        match (self, event) {
            (_, Assigned(Assignment::Stopped)) => Self::Stopped,
            (Self::Stopped | Self::Superseded, _) => self,
            (_, Assigned(Assignment::Superseded)) => Self::Superseded,
            (
                Self::Releasing { successor } | Self::Replaced { successor },
                Assigned(Assignment::Primary { replacement }),
            ) if replacement == Some(successor) => self,
            (_, Assigned(Assignment::Primary { .. })) | (Self::Releasing { .. }, SwitchFailed) => Self::Primary,
            (Self::Primary, ReleaseStarted { successor }) => Self::Releasing { successor },
            (Self::Releasing { successor }, PromotionConfirmed) => Self::Replaced { successor },
            (Self::Standby, HandoverReceived) => Self::Unrecorded,
            (Self::Unrecorded, ServerEnded) => Self::Standby,
            _ => self,
        }
    }
}
