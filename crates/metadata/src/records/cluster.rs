//! Records of the cluster as a whole.

use std::fmt::{self, Display};

use branchline_types::{ClusterId, NodeName};
use serde::{Deserialize, Serialize};

use crate::{Revision, define_record};

/// Proves that etcd holds the cluster's metadata, so that a missing record was deleted and not lost.
///
/// The first node of a new cluster writes it, and a restore from a backup writes it last. Running nodes require its exact
/// bytes, so a release that adds a field must omit its default value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterRecord {
    /// Revisions start again after each restore.
    pub restore_count: u32,
    /// The bucket, each backup and each data directory have it too. Earlier releases had none.
    #[serde(default)]
    pub id: Option<ClusterId>,
    /// A random number that distinguishes two restores of one backup.
    #[serde(default)]
    pub restore_nonce: u64,
    /// The revision of the backup that the last restore used, in the history before that restore.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored_revision: Option<Revision>,
    /// A node knew a later state of etcd. Nodes that do not must refuse this one too, also once its revision has grown.
    #[serde(default)]
    pub is_rolled_back: bool,
}
define_record!(ClusterRecord, "cluster", (), |_cluster| ());

/// The format of all other records. Only [`crate::migrations`] writes it. Its absence means format 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormatRecord {
    /// The count of migrations that have begun.
    pub number: usize,
    /// The first release that knows format `number`.
    pub minimum_release: String,
    /// While the last of those migrations is incomplete, the last key that it has converted.
    pub last_converted_key: Option<String>,
}
define_record!(FormatRecord, "format", (), |_format| ());

/// Exists from the assignment of the cluster's ID until the bucket has that ID.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PendingBucketRecord {
    /// The bucket's name and endpoints in the assigning node's configuration.
    pub location: String,
}
define_record!(PendingBucketRecord, "pending-bucket", (), |_pending| ());

/// The `[object_store]` section of the controller that started last. Other nodes compare theirs with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketLocationRecord {
    pub bucket: String,
    pub endpoints: Vec<String>,
}
define_record!(BucketLocationRecord, "bucket-location", (), |_location| ());

impl Display for BucketLocationRecord {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the bucket {} at {}", self.bucket, self.endpoints.join(", "))
    }
}

/// An empty object that nodes replace when they start and after they upload. A copy of the bucket without it is outdated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BucketTokenRecord {
    pub path: String,
    /// A restored etcd has another `ClusterRecord::restore_count`, and its record can name a deleted token.
    pub restore_count: u32,
}
define_record!(BucketTokenRecord, "first-upload", (), |_token| ());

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

/// Written by the node that uploaded a requested backup, or one with a new name of a branch or database.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupConfirmationRecord {
    /// The latest backup in the object store includes every transaction up to this revision. It never decreases.
    pub included_revision: Revision,
}
define_record!(BackupConfirmationRecord, "backup-confirmation", (), |_confirmation| ());
