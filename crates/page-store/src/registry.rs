//! The linearizable store of manifest pointers, which fences stale shard owners.

use async_trait::async_trait;
use branchline_types::{BranchId, Error, Lsn, Result, ShardId};

use crate::format::manifest::Snapshot;
use crate::format::object_name::ObjectName;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ManifestPointer {
    /// The manifest's path in the object store.
    pub object: String,
    /// The manifest's layers hold every change up to this record boundary.
    pub durable_lsn: Lsn,
}

/// The registry as one generation of one shard sees it. All reads must be linearizable.
#[async_trait]
pub trait ManifestRegistry: Send + Sync + 'static {
    /// After a split, a half that has published nothing gets the retired shard's last pointer.
    async fn load_manifest(&self, branch: BranchId) -> Result<Option<ManifestPointer>>;

    /// Replaces `previous` with `next`, and also succeeds if the pointer already is `next`.
    ///
    /// It fails with `Fenced` if the generation is stale or the pointer has another value, and with `NotFound` if the
    /// branch no longer exists. Either stops the branch. Any other error is retried with the same arguments.
    async fn publish_manifest(
        &self,
        branch: BranchId,
        previous: Option<&ManifestPointer>,
        next: &ManifestPointer,
    ) -> Result<()>;

    /// Returns every shard of one current shard map, with the pointer that `load_manifest` would return to it.
    async fn list_manifests(&self, branch: BranchId) -> Result<Vec<(ShardId, Option<ManifestPointer>)>>;

    /// Returns once a recovery of the registry can no longer bring back a pointer that was replaced before the call.
    async fn wait_for_backup(&self) -> Result<()>;
}

impl ManifestPointer {
    /// Returns both copies of the manifest, and of its `snapshot`.
    pub(crate) fn list_objects(&self, snapshot: Option<&Snapshot>) -> Result<Vec<ObjectName>> {
        let names = snapshot.map(|snapshot| snapshot.name).into_iter().chain([self.parse_object_name()?]);
        Ok(names.flat_map(ObjectName::list_copies).collect())
    }

    pub(crate) fn parse_object_name(&self) -> Result<ObjectName> {
        ObjectName::parse_path(&self.object)
            .ok_or_else(|| Error::corruption(format!("{:?} is not the path of a manifest", self.object)))
    }
}
