//! A shard map and manifest registry in memory, for tests and benchmarks.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use branchline_types::{BranchId, Error, Generation, Result, ShardId};
use parking_lot::Mutex;

use crate::{ManifestPointer, ManifestRegistry};

#[derive(Clone, Default)]
struct ShardEntry {
    generation: Generation,
    manifests: BTreeMap<BranchId, ManifestPointer>,
}

/// Clones share their contents.
#[derive(Clone, Default)]
pub struct MemoryRegistry {
    shards: Arc<Mutex<BTreeMap<ShardId, ShardEntry>>>,
}

impl MemoryRegistry {
    /// Creates the shard if necessary, fences its earlier owners, and returns the new owner's view.
    pub fn assign_shard(&self, shard: ShardId) -> (Generation, Arc<dyn ManifestRegistry>) {
        let mut shards = self.shards.lock();
        let entry = shards.entry(shard).or_default();
        entry.generation = entry.generation.get_next();
        (entry.generation, Arc::new(ShardOwner { registry: self.clone(), shard, generation: entry.generation }))
    }

    /// Retires `shard`. Both `halves` start from its manifests.
    pub fn split_shard(&self, shard: ShardId, halves: [ShardId; 2]) {
        let mut shards = self.shards.lock();
        let entry = shards.remove(&shard).unwrap_or_default();
        shards.extend(halves.map(|half| (half, entry.clone())));
    }
}

struct ShardOwner {
    registry: MemoryRegistry,
    shard: ShardId,
    generation: Generation,
}

impl ShardOwner {
    fn access_entry<T>(&self, access: impl FnOnce(&mut ShardEntry) -> Result<T>) -> Result<T> {
        match self.registry.shards.lock().get_mut(&self.shard) {
            Some(entry) if entry.generation == self.generation => access(entry),
            _ => Err(Error::fenced(format!("generation {} of shard {} is stale", self.generation, self.shard))),
        }
    }
}

#[async_trait]
impl ManifestRegistry for ShardOwner {
    async fn load_manifest(&self, branch: BranchId) -> Result<Option<ManifestPointer>> {
        self.access_entry(|entry| Ok(entry.manifests.get(&branch).cloned()))
    }

    async fn publish_manifest(
        &self,
        branch: BranchId,
        previous: Option<&ManifestPointer>,
        next: &ManifestPointer,
    ) -> Result<()> {
        self.access_entry(|entry| {
            let current = entry.manifests.get(&branch);
            if current != previous && current != Some(next) {
                return Err(Error::fenced(format!(
                    "manifest of branch {branch} is {current:?}, expected {previous:?}"
                )));
            }
            entry.manifests.insert(branch, next.clone());
            Ok(())
        })
    }

    async fn wait_for_backup(&self) -> Result<()> {
        Ok(())
    }

    async fn list_manifests(&self, branch: BranchId) -> Result<Vec<(ShardId, Option<ManifestPointer>)>> {
        let shards = self.registry.shards.lock();
        Ok(shards.iter().map(|(&shard, entry)| (shard, entry.manifests.get(&branch).cloned())).collect())
    }
}
