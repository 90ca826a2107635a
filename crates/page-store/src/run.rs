//! An immutable run, whose directory is loaded on first use.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use branchline_types::{BranchId, Result, ResultExt};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::format::directory::{Directory, Partition};
use crate::format::manifest::RunDescriptor;
use crate::storage::{Extent, SpooledObject, Storage, StoredObject};

/// A run's objects are not deleted while an `Arc` of it exists in the process that replaced it.
pub(crate) struct Run {
    pub branch: BranchId,
    pub descriptor: RunDescriptor,
    directory: OnceCell<Directory>,
    /// The objects that the object store still lacks.
    pub spooled_objects: Mutex<Vec<Arc<SpooledObject>>>,
    is_uploaded: AtomicBool,
}

impl Run {
    pub fn new(branch: BranchId, descriptor: RunDescriptor, directory: Option<Directory>) -> Arc<Self> {
        Self::with_spooled_objects(branch, descriptor, directory, Vec::new())
    }

    pub fn with_spooled_objects(
        branch: BranchId,
        descriptor: RunDescriptor,
        directory: Option<Directory>,
        objects: Vec<Arc<SpooledObject>>,
    ) -> Arc<Self> {
        let (is_uploaded, spooled_objects) = (objects.is_empty().into(), objects.into());
        Arc::new(Self { branch, descriptor, directory: OnceCell::new_with(directory), spooled_objects, is_uploaded })
    }

    pub fn is_uploaded(&self) -> bool {
        self.is_uploaded.load(Ordering::Acquire)
    }

    /// Call it in the `update_view` that requests the next manifest.
    pub fn mark_uploaded(&self) {
        assert!(self.spooled_objects.lock().is_empty(), "{:?} has spooled objects", self.descriptor);
        self.is_uploaded.store(true, Ordering::Release);
    }

    pub fn get_cached_directory(&self) -> Option<&Directory> {
        self.directory.get()
    }

    pub async fn load_directory(&self, storage: &Storage) -> Result<&Directory> {
        self.directory.get_or_try_init(|| self.read_stored_directory(storage)).await
    }

    pub async fn read_stored_directory(&self, storage: &Storage) -> Result<Directory> {
        let name = self.descriptor.directory;
        let validate_directory = |directory: Directory| {
            directory.validate_partitions().add_context(|| name.get_path(self.branch)).map(|()| directory)
        };
        let result = storage.read_record(self.branch, name).await.and_then(validate_directory);
        result.inspect_err(|error| storage.record_damage(name, error))
    }

    /// `range` is in the layer of `partition`.
    pub fn get_extent(&self, directory: &Directory, partition: &Partition, range: Range<u32>) -> Extent {
        Extent { branch: self.branch, object: directory.get_layer(partition).name, range }
    }

    pub fn get_index_extent(&self, directory: &Directory, partition: &Partition) -> Extent {
        self.get_extent(directory, partition, partition.index_range.clone())
    }

    /// Returns the layers and the directory object.
    pub async fn list_objects(&self, storage: &Storage) -> Result<Vec<StoredObject>> {
        let layers = self.load_directory(storage).await?.layers.iter();
        let layers = layers.map(|layer| StoredObject { name: layer.name, cacheable_bytes: layer.byte_count });
        Ok(layers.chain([StoredObject { name: self.descriptor.directory, cacheable_bytes: 0 }]).collect())
    }
}
