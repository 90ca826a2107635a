//! Databases and their endpoints. Controllers write these records.

use std::collections::BTreeMap;
use std::time::Duration;

use branchline_types::{BranchId, ComputeId, DatabaseId, Error, Lsn, Secret, Timestamp};
use serde::{Deserialize, Serialize};

use crate::define_record;

/// The only major version that this release runs.
pub const POSTGRES_MAJOR_VERSION: u32 = 18;
/// The table of the controllers' operations, which a restore of the metadata omits.
pub const OPERATIONS_TABLE: &str = "operations";
/// How long a deletion or a shortening of the retention can be undone.
pub const UNDO_WINDOW: Duration = Duration::from_secs(86_400);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseRecord {
    pub id: DatabaseId,
    pub name: String,
    pub created_at: Timestamp,
    /// False until the root branch holds a complete PostgreSQL cluster. Users cannot see such a database.
    pub is_ready: bool,
    pub retention_seconds: u64,
    #[serde(default)]
    pub previous_retention: Option<PreviousRetention>,
    /// No earlier time is restorable: the first state's time, or the start of what cleanup kept when the retention last
    /// changed.
    pub history_start: Timestamp,
    /// Bound on the sum of a compute's shared buffers and local page cache.
    pub cache_bytes: u64,
    /// Standing standbys of the branch that takes the writes. With one, a restore or a failover needs no bulk transfer.
    /// The default is 0, because it costs a second host. Set it where the hot set cannot cross a link within 60 s. See
    /// journal/standing-standby.md.
    #[serde(default)]
    pub standby_count: u32,
    /// PostgreSQL settings of every compute.
    pub settings: BTreeMap<String, String>,
    /// Which logins gateways accept, in the format of `pg_hba.conf`. `None` accepts all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub access_rules: Option<String>,
    pub wal_segment_bytes: u32,
    /// The format of the pages and the WAL of all its branches.
    pub postgres_major_version: u32,
    /// The bootstrap superuser.
    pub superuser: String,
    pub superuser_password: Secret,
    #[serde(default)]
    pub password_rotation: Option<PasswordRotation>,
    /// A deleted database has no name record and no server.
    #[serde(default)]
    pub deleted_at: Option<Timestamp>,
}
define_record!(DatabaseRecord, "databases", DatabaseId, |database| database.id);

/// The retention before it was shortened. Cleanup keeps its window until `expires_at`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PreviousRetention {
    pub seconds: u64,
    pub expires_at: Timestamp,
}

impl DatabaseRecord {
    pub fn check_major_version(&self) -> Result<(), Error> {
        match self.postgres_major_version {
            POSTGRES_MAJOR_VERSION => Ok(()),
            other => Err(Error::refused(format!(
                "database {} has PostgreSQL {other}, and this release runs only {POSTGRES_MAJOR_VERSION}",
                self.name
            ))),
        }
    }

    pub fn get_rotation_number(&self) -> u64 {
        self.password_rotation.as_ref().map_or(0, |rotation| rotation.number)
    }

    /// Returns the length of the history that cleanup must keep at `now`.
    pub fn get_cleanup_retention(&self, now: Timestamp) -> Duration {
        let previous = self.previous_retention.filter(|previous| now <= previous.expires_at);
        Duration::from_secs(self.retention_seconds.max(previous.map_or(0, |previous| previous.seconds)))
    }

    /// Returns the last time at which a deletion of the database or of one of its branches can be undone.
    pub fn get_undelete_deadline(&self, deleted_at: Timestamp) -> Timestamp {
        let get_deadline = |seconds| deleted_at + UNDO_WINDOW.min(Duration::from_secs(seconds));
        let previous = self.previous_retention.map(|previous| get_deadline(previous.seconds).min(previous.expires_at));
        get_deadline(self.retention_seconds).max(previous.unwrap_or(deleted_at))
    }
}

/// The latest rotation of `superuser_password`. Branches share one verifier, because a gateway can move a
/// connection only between servers that have the same salt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PasswordRotation {
    pub verifier: Secret,
    /// Counts the rotations.
    pub number: u64,
    /// Random, because a branch's data can include another database's rotation with the same number. Earlier releases had none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<u64>,
}

/// Reserves a database's name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DatabaseNameRecord {
    pub name: String,
    pub id: DatabaseId,
}
define_record!(DatabaseNameRecord, "database-names", String, |record| record.name.clone());

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndpointRecord {
    pub name: String,
    /// The branch whose server accepts `version`. During a pending transfer, clients do not reach it yet.
    pub branch: BranchId,
    pub is_read_only: bool,
    /// Increases with every change of `branch`.
    pub version: u64,
    /// The version of the latest move that has served clients. Any later one belongs to a pending or reverted move.
    #[serde(default)]
    pub last_move_version: u64,
    /// Previous targets whose servers may still accept an older version.
    pub unfenced_branches: Vec<BranchId>,
    /// Previous targets of a read-write endpoint. They refuse every client's writes until the endpoint returns.
    pub read_only_branches: Vec<BranchId>,
    /// Until this time, transactions that were open on `unfenced_branches` can still commit there.
    pub commit_deadline: Option<Timestamp>,
    /// `None` once the latest move has carried over the logins and sequences, and for a read-only endpoint.
    #[serde(default)]
    pub transfer: Option<Transfer>,
    /// `branch` could run no server at the move, or has lost commits. Its subscriptions must not run before a controller
    /// has disabled them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub must_disable_subscriptions: bool,
}
define_record!(EndpointRecord, "endpoints", (DatabaseId, String), |endpoint| (
    endpoint.branch.get_database(),
    endpoint.name.clone()
));

impl EndpointRecord {
    pub fn new(name: &str, branch: BranchId, is_read_only: bool) -> Self {
        Self {
            name: name.into(),
            branch,
            is_read_only,
            version: 1,
            last_move_version: 0,
            unfenced_branches: Vec::new(),
            read_only_branches: Vec::new(),
            commit_deadline: None,
            transfer: None,
            must_disable_subscriptions: false,
        }
    }

    pub fn set_branch(&mut self, branch: BranchId) {
        if self.branch != branch {
            self.unfenced_branches.push(self.branch);
            self.unfenced_branches.retain(|unfenced| *unfenced != branch);
            self.branch = branch;
            self.version += 1;
        }
    }

    /// Returns the branch that the endpoint points to for users. It changes only when a move completes.
    pub fn get_settled_branch(&self) -> BranchId {
        self.get_pending_transfer().map_or(self.branch, |transfer| transfer.source)
    }

    pub fn get_pending_transfer(&self) -> Option<&PendingTransfer> {
        if let Some(Transfer::Pending(transfer)) = &self.transfer { Some(transfer) } else { None }
    }
}

/// The replicas that a read-only endpoint should have. It is apart from the `EndpointRecord`, whose revision is the
/// precondition of a move's steps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSetRecord {
    pub database: DatabaseId,
    pub endpoint: String,
    pub replica_count: usize,
    /// Of each replica. `None` means the size of the primary's cache.
    pub cache_bytes: Option<u64>,
    /// The replicas that the latest `swap --all` replaces.
    pub outdated_replicas: Vec<ComputeId>,
}
define_record!(ReplicaSetRecord, "replica-sets", (DatabaseId, String), |set| (set.database, set.endpoint.clone()));

/// The last route of a deleted endpoint. Servers fence routes by name, so a new endpoint of that name continues its versions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeletedEndpointRecord {
    pub name: String,
    pub branch: BranchId,
    pub version: u64,
}
define_record!(DeletedEndpointRecord, "deleted-endpoints", (DatabaseId, String), |endpoint| (
    endpoint.branch.get_database(),
    endpoint.name.clone()
));

/// The state of carrying logins and sequences over to a read-write endpoint's new branch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Transfer {
    /// Gateways hold the endpoint's requests. The state ends without a change of the route version.
    Pending(PendingTransfer),
    /// The endpoint has returned to the source, for this reason.
    Reverted(Error),
    /// The endpoint has moved.
    #[serde(alias = "forced")]
    Completed(TransferReport),
}

/// What a completed move has not carried over.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct TransferReport {
    /// Why the endpoint would have returned if the move had not been forced.
    pub warning: Option<String>,
    /// The size of a record in etcd limits this list.
    pub unmatched_sequences: Vec<UnmatchedSequence>,
    pub unmatched_sequence_count: usize,
}

/// A sequence of a move's source that has been used, and has no counterpart on the target.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnmatchedSequence {
    pub database: String,
    /// `None` if the sequence was dropped, because the log has only the name's hash.
    pub name: Option<String>,
    pub oid: u32,
    pub last_value: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingTransfer {
    pub source: BranchId,
    pub copies_logins: bool,
    pub is_forced: bool,
    pub previous_read_only_branches: Vec<BranchId>,
    /// The source's commits up to this LSN were searched for removed sequences before the route changed.
    #[serde(default)]
    pub searched_lsn: Option<Lsn>,
    /// What the move could not carry over before the route changed.
    #[serde(default)]
    pub warning: Option<String>,
}
