//! The write path: changes go to the active memory layer, without waiting for the object store.

use std::sync::Arc;

use branchline_types::{Key, Lsn, Result};

use crate::format::history::{Change, ChangeKind, HistoryBuffer};
use crate::read::{Access, ReadClass};
use crate::state::BranchState;
use crate::view::View;
use crate::{Branch, CachedRead, ValueKind, WriteBatch};

/// Ingest waits while this many of the branch's memory layers wait for their flush.
const MAX_FROZEN_LAYERS: usize = 4;

impl Branch {
    /// Applies backpressure: it waits only for this branch's own flushes. Call it before each `write_batch`.
    pub async fn wait_for_capacity(&self) -> Result<()> {
        let state = &self.state;
        let is_within_budget = |view: &View| !state.shard.get_memory_budget().should_wait(view.get_memory_bytes());
        let has_capacity = |view: &View| match view.frozen_layers.len() {
            _ if state.shard.is_replica => is_within_budget(view),
            0 => true,
            count => count < MAX_FROZEN_LAYERS && is_within_budget(view),
        };
        if !has_capacity(&state.view.load()) {
            state.get_storage().metrics.backpressure_waits.inc();
            state.wait_for_view(has_capacity).await?;
        }
        state.check_running()
    }

    /// Adds every change in `(get_last_lsn(), complete_lsn]` atomically. `complete_lsn` must be a record boundary.
    pub fn write_batch(&self, batch: &WriteBatch, complete_lsn: Lsn) -> Result<()> {
        let state = &self.state;
        state.check_running()?;
        let _writer = state.writer_lock.lock();
        let layer = state.view.load().active_layer.clone();
        let last_lsn = layer.get_end_lsn();
        batch.validate_changes(last_lsn, complete_lsn)?;

        let mut writer = layer.begin_batch(state.get_tuning().image_threshold_bytes);
        batch.get_deletions().iter().for_each(|&deletion| writer.insert_deletion(deletion));
        let mut image = Vec::new();
        let mut byte_count = 0;
        let is_stored = |key| state.rebuild_scope.as_ref().is_none_or(|scope| scope.contains_key(key));
        for (key, mut change) in batch.iterate_changes().filter(|(key, _)| is_stored(key)) {
            byte_count += change.bytes.len() as u64;
            if !writer.try_insert_change(key, change) {
                if build_image(state, key, change, &mut image) {
                    change = Change::for_image(change.lsn, &image);
                }
                assert!(writer.try_insert_change(key, change), "{key:?} is due for two images at LSN {}", change.lsn);
            }
        }
        writer.complete_batch(complete_lsn);
        state.lsn_advanced.notify_waiters();
        state.get_storage().metrics.ingested_bytes.inc_by(byte_count);

        let layer_bytes = layer.get_byte_count();
        let is_full = layer_bytes >= state.get_tuning().memory_layer_bytes
            || state.shard.get_memory_budget().should_flush_early(layer_bytes);
        if is_full && !state.shard.is_replica {
            state.freeze_active_layer();
        } else if last_lsn == layer.start_lsn {
            state.state_changed.notify_waiters();
        }
        Ok(())
    }

    /// Appends the value that `key` has after `batch`, so that later reads of it need no earlier run. `lsn` is at or after
    /// the batch's changes. Returns the value's length, or `None` if it cannot be computed from cached data.
    pub fn append_copy(&self, batch: &mut WriteBatch, key: Key, lsn: Lsn) -> Option<usize> {
        let mut value = Vec::new();
        let read = self.state.read_cached_value(&key, self.get_last_lsn(), Access::Client, &mut value).ok()?;
        let has_range_deletion = batch.get_deletions().iter().any(|deletion| deletion.get_keys().contains_key(&key));
        if read == CachedRead::NotCached || has_range_deletion {
            return None;
        }
        let mut history = HistoryBuffer::default();
        let mut is_absent = read == CachedRead::Absent;
        for (_, change) in batch.iterate_changes().filter(|(changed_key, _)| **changed_key == key) {
            history.push_change(change);
            is_absent = change.kind == ChangeKind::Deletion;
        }
        history.get_history().apply_changes(&*self.state.shard.materializer, &key, &mut value).ok()?;
        match is_absent {
            true => batch.delete_key(key, lsn),
            false => batch.put_value(key, lsn, ValueKind::Image, &value),
        }
        Some(value.len())
    }

    /// Returns once every change that was written before the call is in a published manifest.
    pub async fn flush_changes(&self) -> Result<()> {
        self.state.flush_memory_layers().await?;
        self.state.wait_for_publication().await
    }
}

/// Computes the value after `delta` from cached data. Returns false if it cannot; the flush then adds the image.
fn build_image(state: &Arc<BranchState>, key: &Key, delta: Change<'_>, image: &mut Vec<u8>) -> bool {
    match state.read_cached_value(key, delta.lsn, Access::Internal, image) {
        Ok(CachedRead::Found(_) | CachedRead::Absent) => {
            let is_built = state.shard.materializer.apply_delta(key, delta.lsn, delta.bytes, image).is_ok();
            state.get_storage().metrics.created_images.inc_by(is_built.into());
            is_built
        }
        Ok(CachedRead::NotCached) => {
            if state.shard.materializer.is_value_bounded(key)
                && let Ok(permit) = state.shard.node.prefetch_permits.clone().try_acquire_owned()
            {
                let reader = state.clone();
                let key = *key;
                let lsn = state.view.load().get_last_lsn();
                state.spawn_task(async move {
                    drop((reader.read_values(&[key], lsn, Access::Client, ReadClass::Demand).await, permit))
                });
            }
            false
        }
        // Reads of the key report the error. It must not stop the ingest of other keys.
        Err(_) => false,
    }
}
