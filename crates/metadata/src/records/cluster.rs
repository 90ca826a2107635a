//! Records of the cluster as a whole.

use branchline_types::NodeName;
use serde::{Deserialize, Serialize};

use crate::{Revision, define_record};

/// Proves that etcd holds the cluster's metadata, so that a missing record was deleted and not lost.
///
/// The first controller of a new cluster writes it, and a restore from a backup writes it last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterRecord {
    /// Revisions start again after each restore.
    pub restore_count: u32,
}
define_record!(ClusterRecord, "cluster", (), |_cluster| ());

/// The leading controller rewrites this record regularly. Another takes it once its revision stops changing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeaderRecord {
    pub controller: NodeName,
}
define_record!(LeaderRecord, "leader", (), |_leader| ());

/// Any node rewrites it to ask for a backup of the resulting revision. See [`crate::Metadata::wait_for_backup`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupRequestRecord {}
define_record!(BackupRequestRecord, "backup-request", (), |_request| ());

/// Written by the node that uploaded a requested backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupConfirmationRecord {
    /// The latest backup in the object store includes every transaction up to this revision.
    pub included_revision: Revision,
}
define_record!(BackupConfirmationRecord, "backup-confirmation", (), |_confirmation| ());
