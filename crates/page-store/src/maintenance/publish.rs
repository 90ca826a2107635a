//! Publishes manifests, and deletes the objects that published manifests have dropped.

use std::sync::Arc;
use std::time::Duration;

use branchline_types::Result;
use futures::future::try_join_all;

use super::ledger::ObsoleteObjects;
use super::retry_operation;
use crate::ManifestPointer;
use crate::format::manifest::{Manifest, Snapshot, StoredManifest};
use crate::format::object_name::ObjectKind;
use crate::state::BranchState;
use crate::storage::{Storage, StoredObject};

/// Readers do not announce their end, because that would add work to every read.
const READER_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(super) async fn run_publications(branch: Arc<BranchState>) -> Result<()> {
    loop {
        branch.wait_for_view(|view| view.manifest_number > branch.ledger.lock().published_manifest_number).await?;
        let view = branch.view.load_full();
        let mut manifest = view.build_manifest();
        let manifest_number = view.manifest_number;
        drop(view);
        if branch.rebuild_scope.is_some() {
            // A rebuild has no manifest that could name its replaced runs.
            branch.update_view(|_, ledger| ledger.published_manifest_number = manifest_number);
            continue;
        }
        let name = branch.shard.generate_object_name(ObjectKind::Manifest);
        let (stored_manifest, new_snapshot) = select_snapshot(&branch, &mut manifest);
        let mut records = vec![(name, Storage::encode_record(name, &stored_manifest)?)];
        if let Some(snapshot) = new_snapshot {
            records.push((snapshot.name, Storage::encode_record(snapshot.name, &*snapshot)?));
        }
        let copies: Vec<_> =
            records.iter().flat_map(|(name, bytes)| name.list_copies().map(|name| (name, bytes.clone()))).collect();
        // If the branch stops, the outcome of the publication is unknown, so the objects must stay.
        branch.ledger.lock().new_objects.extend(copies.iter().map(|(name, _)| *name));
        let write_object = |(name, bytes)| branch.get_storage().write_object(branch.id, name, bytes);
        retry_operation(&branch, "manifest upload", || try_join_all(copies.clone().into_iter().map(write_object)))
            .await?;

        let previous = branch.ledger.lock().pointer.clone();
        let next = ManifestPointer { object: name.get_path(branch.id).into(), durable_lsn: manifest.durable_lsn };
        let publish = || branch.shard.registry.publish_manifest(branch.id, previous.as_ref(), &next);
        retry_operation(&branch, "manifest publication", publish).await?;

        let names = next.list_objects(manifest.snapshot.as_deref())?;
        let mut previous_names = branch.ledger.lock().list_published_objects()?;
        previous_names.retain(|name| !names.contains(name));
        let objects = previous_names.into_iter().map(|name| StoredObject { name, cacheable_bytes: 0 }).collect();
        branch.update_view(|_, ledger| {
            ledger.new_objects.retain(|name| !names.contains(name));
            (ledger.pointer, ledger.snapshot) = (Some(next), manifest.snapshot);
            ledger.published_manifest_number = manifest_number;
            ledger.obsolete_objects.push_back(ObsoleteObjects { manifest_number, runs: Vec::new(), objects });
        });
    }
}

/// Sets the manifest's snapshot. Returns the difference from it, and the snapshot if it is new.
fn select_snapshot(branch: &BranchState, manifest: &mut Manifest) -> (StoredManifest, Option<Arc<Snapshot>>) {
    let max_change_count = branch.get_tuning().manifest_change_count.max(2 * manifest.runs.len().isqrt());
    // A snapshot from before a split would keep the orphan scans reading the other shards' manifests.
    let is_useful =
        |snapshot: &Arc<Snapshot>| manifest.runs.len() > max_change_count && snapshot.name.shard == branch.shard.id;
    manifest.snapshot = branch.ledger.lock().snapshot.clone().filter(is_useful);
    let difference = manifest.subtract_snapshot();
    if difference.count_changes() <= max_change_count {
        return (difference, None);
    }
    let name = branch.shard.generate_object_name(ObjectKind::Snapshot);
    manifest.snapshot = Some(Arc::new(Snapshot { name, runs: manifest.runs.clone() }));
    (manifest.subtract_snapshot(), manifest.snapshot.clone())
}

pub(super) async fn run_deletions(branch: Arc<BranchState>) -> Result<()> {
    // The registry's backup names this manifest or a later one.
    let mut backed_up_number = 0;
    loop {
        let find_published_entry = || {
            let ledger = branch.ledger.lock();
            ledger
                .obsolete_objects
                .front()
                .filter(|entry| entry.manifest_number <= ledger.published_manifest_number)
                .cloned()
        };
        let ObsoleteObjects { manifest_number, runs, objects } =
            branch.wait_for_value(&branch.state_changed, find_published_entry).await?;
        assert!(manifest_number > 0, "the manifest that branch {} was opened with drops no object", branch.id);
        if manifest_number > backed_up_number {
            let published_number = branch.ledger.lock().published_manifest_number;
            retry_operation(&branch, "metadata backup", || branch.shard.registry.wait_for_backup()).await?;
            backed_up_number = published_number;
        }
        while runs.iter().any(|run| run.strong_count() > 0) {
            tokio::time::sleep(READER_POLL_INTERVAL).await;
        }
        retry_operation(&branch, "object deletion", || branch.delete_objects(&objects)).await?;
        branch.update_view(|_, ledger| ledger.obsolete_objects.pop_front());
    }
}

impl BranchState {
    /// Waits until the current view, or a later one, is published.
    pub(crate) async fn wait_for_publication(&self) -> Result<()> {
        // The lock completes an `update_view` whose run the caller has already seen as uploaded.
        let manifest_number = {
            let _ledger = self.ledger.lock();
            self.view.load().manifest_number
        };
        self.wait_for_view(|_| self.ledger.lock().published_manifest_number >= manifest_number).await
    }

    /// Waits until the objects that the current view has dropped are deleted.
    pub(super) async fn wait_for_deletions(&self) -> Result<()> {
        let manifest_number = self.view.load().manifest_number;
        self.wait_for_publication().await?;
        let is_later = |entry: &ObsoleteObjects| entry.manifest_number > manifest_number;
        self.wait_for_view(|_| self.ledger.lock().obsolete_objects.iter().all(is_later)).await
    }
}
