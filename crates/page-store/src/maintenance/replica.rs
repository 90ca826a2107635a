//! Keeps a replica's runs equal to those that the shard's owner has published.
//!
//! A replica writes and deletes no object. It ingests into memory layers, and drops each once the owner's runs hold all
//! of its changes. Until then the two overlap, and reads skip the memory layers' changes up to `View::adopted_lsn`.

use std::sync::Arc;

use branchline_types::{Error, Result};

use crate::Branch;
use crate::format::manifest::Manifest;
use crate::run::visit_runs;
use crate::run_set::RunSet;

impl Branch {
    pub fn is_replica(&self) -> bool {
        self.state.shard.is_replica
    }

    /// Replaces a replica's runs with those of the published manifest. Calls must not overlap.
    ///
    /// If that manifest is ahead, the last LSN advances to it, and `write_batch` refuses the changes that were skipped.
    /// `Fenced` means that the registry has returned to an earlier manifest, and the replica must be opened again.
    pub async fn adopt_manifest(&self) -> Result<()> {
        let branch = &self.state;
        let shard = &self.state.shard;
        assert!(shard.is_replica, "the owner of shard {} adopts no manifest", shard.id);
        let pointer = shard.registry.load_manifest(branch.id).await?;
        let Some(pointer) = pointer.filter(|pointer| branch.ledger.lock().get_pointer() != Some(pointer)) else {
            return Ok(());
        };
        let known_snapshot = branch.ledger.lock().snapshot.clone();
        let Manifest { durable_lsn, retention, levels, runs, snapshot } =
            branch.get_storage().read_manifest(branch.id, &pointer, known_snapshot).await?;
        let old_view = branch.view.load_full();
        if durable_lsn < old_view.adopted_lsn {
            let id = branch.id;
            let adopted_lsn = old_view.adopted_lsn;
            return Err(Error::fenced(format!("branch {id} went back from LSN {adopted_lsn} to {durable_lsn}")));
        }
        let runs = RunSet::open_runs(branch.id, runs, &old_view.runs);
        visit_runs(&runs, |run| run.load_directory(branch.get_storage())).await?;
        {
            let _writer = branch.writer_lock.lock();
            branch.update_view(|view, ledger| {
                let next_layer = branch.create_memory_layer(view.get_last_lsn().max(durable_lsn));
                view.frozen_layers.push(std::mem::replace(&mut view.active_layer, next_layer));
                view.frozen_layers.retain(|layer| layer.get_end_lsn() > durable_lsn.max(layer.start_lsn));
                (view.runs, view.levels) = (Arc::new(runs), levels);
                view.retention = Arc::new(retention);
                view.adopted_lsn = durable_lsn;
                (ledger.pointer, ledger.snapshot) = (Some(pointer), snapshot);
                assert!(view.get_flushed_lsn() <= durable_lsn, "no source holds the changes after LSN {durable_lsn}");
            });
        }
        branch.lsn_advanced.notify_waiters();
        // Freeing a layer takes tens of milliseconds.
        branch.get_storage().runtime.spawn_blocking(move || drop(old_view));
        Ok(())
    }
}
