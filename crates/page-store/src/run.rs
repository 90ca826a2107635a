//! An immutable run, whose directory is loaded on first use.

use std::ops::Range;
use std::sync::Arc;

use branchline_types::{BranchId, Result, ResultExt};
use tokio::sync::OnceCell;

use crate::format::directory::{Directory, Partition};
use crate::format::manifest::RunDescriptor;
use crate::storage::{Extent, Storage, StoredObject};

/// A run's objects are not deleted while an `Arc` of it exists in the process that replaced it.
pub(crate) struct Run {
    pub branch: BranchId,
    pub descriptor: RunDescriptor,
    directory: OnceCell<Directory>,
}

impl Run {
    pub fn new(branch: BranchId, descriptor: RunDescriptor, directory: Option<Directory>) -> Arc<Self> {
        Arc::new(Self { branch, descriptor, directory: OnceCell::new_with(directory) })
    }

    pub fn get_cached_directory(&self) -> Option<&Directory> {
        self.directory.get()
    }

    pub async fn load_directory(&self, storage: &Storage) -> Result<&Directory> {
        self.directory.get_or_try_init(|| self.read_stored_directory(storage)).await
    }

    pub async fn read_stored_directory(&self, storage: &Storage) -> Result<Directory> {
        let name = self.descriptor.directory;
        let directory: Directory = storage.read_record(self.branch, name).await?;
        directory.validate_partitions().add_context(|| name.get_path(self.branch))?;
        Ok(directory)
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
