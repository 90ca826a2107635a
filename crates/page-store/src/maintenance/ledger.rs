//! Tracks the objects of a branch that are not in its view: those before their first use, and those after their last.

use std::collections::{HashSet, VecDeque};
use std::sync::{Arc, Weak};

use branchline_types::{Lsn, Result};
use bytes::Bytes;
use parking_lot::Mutex;

use crate::ManifestPointer;
use crate::format::manifest::{Level, Snapshot};
use crate::format::object_name::ObjectName;
use crate::run::Run;
use crate::state::BranchState;
use crate::storage::StoredObject;

/// Objects that can be deleted once `manifest_number` is published and backed up, and `runs` have no readers.
#[derive(Clone)]
pub(super) struct ObsoleteObjects {
    pub manifest_number: u64,
    pub runs: Vec<Weak<Run>>,
    pub objects: Vec<StoredObject>,
}

#[derive(Default)]
pub(crate) struct ObjectLedger {
    /// The last manifest that is known to be published, and the `View::manifest_number` that it was built from.
    pub(super) pointer: Option<ManifestPointer>,
    pub(super) published_manifest_number: u64,
    /// The snapshot that this manifest names.
    pub(super) snapshot: Option<Arc<Snapshot>>,
    /// Objects that are being uploaded or wait for the end of their job.
    pub(super) new_objects: HashSet<ObjectName>,
    /// Deleted in order, because a reader of an earlier entry's run can use a layer that a later entry deletes.
    pub(super) obsolete_objects: VecDeque<ObsoleteObjects>,
    /// The start LSNs of the levels that have a `ReservedMerge`.
    pub(super) reserved_levels: HashSet<Lsn>,
    /// This ledger does not list the objects of a `Rebuild`.
    pub(super) is_rebuilding: bool,
}

impl ObjectLedger {
    pub fn new(pointer: Option<ManifestPointer>, snapshot: Option<Arc<Snapshot>>) -> Self {
        Self { pointer, snapshot, ..Self::default() }
    }

    pub fn get_pointer(&self) -> Option<&ManifestPointer> {
        self.pointer.as_ref()
    }

    /// Takes objects from their `NewObjects`. Call it in the step that makes them reachable.
    pub fn adopt_objects(&mut self, objects: &[StoredObject]) {
        for object in objects {
            self.new_objects.remove(&object.name);
        }
    }

    /// Tells whether a new merge may take `level` as an input.
    pub(super) fn is_free(&self, level: &Level) -> bool {
        !level.is_merging() && !self.reserved_levels.contains(&level.start_lsn)
    }

    pub(super) fn list_published_objects(&self) -> Result<Vec<ObjectName>> {
        self.pointer.as_ref().map_or(Ok(Vec::new()), |pointer| pointer.list_objects(self.snapshot.as_deref()))
    }
}

/// The uploads of one job. When the job and its uploads have ended, the objects that were not adopted are deleted.
pub(crate) struct NewObjects {
    pub branch: Arc<BranchState>,
    objects: Mutex<Vec<StoredObject>>,
}

impl NewObjects {
    pub fn new(branch: &Arc<BranchState>) -> Arc<Self> {
        Arc::new(Self { branch: branch.clone(), objects: Mutex::default() })
    }

    pub async fn upload_object(&self, object: StoredObject, bytes: Bytes) -> Result<()> {
        self.objects.lock().push(object);
        self.branch.ledger.lock().new_objects.insert(object.name);
        self.branch.get_storage().write_object(self.branch.id, object.name, bytes).await
    }
}

impl Drop for NewObjects {
    fn drop(&mut self) {
        let mut objects = std::mem::take(self.objects.get_mut());
        let mut ledger = self.branch.ledger.lock();
        objects.retain(|object| ledger.new_objects.remove(&object.name));
        drop(ledger);
        if !objects.is_empty() {
            // No manifest has ever named them, so even a fenced owner may delete them. A failure leaves orphans.
            let branch = self.branch.clone();
            self.branch.get_storage().runtime.spawn(async move { branch.delete_objects(&objects).await });
        }
    }
}

impl BranchState {
    /// Leaves objects from before a split to `remove_orphans`, because the other half may use them.
    pub(super) async fn delete_objects(&self, objects: &[StoredObject]) -> Result<()> {
        objects.iter().for_each(|object| self.get_storage().evict_object(object));
        let names = objects.iter().map(|object| object.name).filter(|name| name.shard == self.shard.id);
        self.get_storage().delete_objects(self.id, names.collect()).await
    }
}
