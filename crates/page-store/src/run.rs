//! An immutable run, whose directory is loaded on first use.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use branchline_types::{BranchId, ErrorKind, Result, ResultExt};
use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::format::directory::{Directory, IndexCopy, Layer, Partition};
use crate::format::manifest::RunDescriptor;
use crate::key_range::KeyRange;
use crate::storage::{Extent, SpooledObject, Storage, StoredObject};

/// For the directories of one branch.
pub(crate) const MAX_CONCURRENT_REQUESTS: usize = 64;

/// A run's objects are not deleted while an `Arc` of it exists in the process that replaced it.
pub(crate) struct Run {
    pub branch: BranchId,
    pub descriptor: RunDescriptor,
    directory: Arc<OnceCell<Directory>>,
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
        let directory = Arc::new(OnceCell::new_with(directory));
        Arc::new(Self { branch, descriptor, directory, spooled_objects, is_uploaded })
    }

    /// `descriptor` names this run's directory.
    pub fn share_directory(&self, descriptor: RunDescriptor) -> Arc<Self> {
        assert!(self.is_uploaded(), "{:?} is divided before its upload", self.descriptor);
        let (directory, spooled_objects) = (self.directory.clone(), Mutex::default());
        Arc::new(Self { branch: self.branch, descriptor, directory, spooled_objects, is_uploaded: true.into() })
    }

    /// Returns the runs that hold this run's other keys. If the directory is lost, their size is unknown and counts as 0.
    pub fn remove_keys(&self, removed_keys: KeyRange) -> impl Iterator<Item = Arc<Self>> {
        self.descriptor.keys.subtract_range(removed_keys).map(|keys| {
            let mut descriptor = RunDescriptor { keys, byte_count: 0, superseded_bytes: 0, ..self.descriptor };
            let layers = self.get_cached_directory().into_iter().flat_map(|directory| {
                (0..).zip(&directory.layers).filter(|(layer_index, _)| directory.is_layer_used(*layer_index, keys))
            });
            for (_, layer) in layers {
                descriptor.byte_count += u64::from(layer.byte_count);
                descriptor.superseded_bytes += u64::from(layer.superseded_bytes);
            }
            self.share_directory(descriptor)
        })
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

    /// If only the first copy is damaged, the next scrub or repair restores it from the result.
    pub async fn load_directory(&self, storage: &Storage) -> Result<&Directory> {
        let read_intact_copy = async || match self.read_stored_directory(storage).await {
            Err(error) if error.kind == ErrorKind::Corruption => {
                let directory = self.read_directory_copy(storage).await.add_context(|| &error)?;
                tracing::warn!(branch = %self.branch, %error, "using the object's second copy");
                Ok(directory)
            }
            result => result,
        };
        self.directory.get_or_try_init(read_intact_copy).await
    }

    async fn read_directory(&self, storage: &Storage, path: Path) -> Result<Directory> {
        let directory: Directory = storage.read_record(self.descriptor.directory, &path).await?;
        directory.validate_partitions().add_context(|| &path).map(|()| directory)
    }

    /// Reads only the first copy.
    pub async fn read_stored_directory(&self, storage: &Storage) -> Result<Directory> {
        let name = self.descriptor.directory;
        let result = self.read_directory(storage, name.get_path(self.branch)).await;
        result.inspect_err(|error| storage.record_damage(name, error))
    }

    pub async fn read_directory_copy(&self, storage: &Storage) -> Result<Directory> {
        let path = self.descriptor.directory.get_copy_path(self.branch).expect("the name is a directory's");
        self.read_directory(storage, path).await
    }

    /// `range` is in the layer of `partition`.
    pub fn get_extent(&self, directory: &Directory, partition: &Partition, range: Range<u32>) -> Extent {
        Extent { branch: self.branch, object: directory.get_layer(partition).name, range }
    }

    pub fn get_index_extent(&self, directory: &Directory, partition: &Partition) -> Extent {
        self.get_extent(directory, partition, partition.index_range.clone())
    }

    /// Returns the partitions that overlap both `keys` and the run's own keys.
    pub fn find_partitions<'a>(
        &self,
        directory: &'a Directory,
        keys: KeyRange,
    ) -> impl Iterator<Item = &'a Partition> + use<'a> {
        let keys = self.descriptor.keys.intersect_range(keys);
        keys.into_iter().flat_map(|keys| directory.find_overlapping_partitions(keys))
    }

    /// Returns the layers that the run uses for `keys`, each with the part that it spans. It needs the cached directory.
    pub fn list_cached_layers(&self, keys: KeyRange) -> Vec<(Layer, KeyRange)> {
        let keys = self.descriptor.keys.intersect_range(keys);
        let Some((directory, keys)) = self.get_cached_directory().zip(keys) else { return Vec::new() };
        let ranges = directory.find_layer_ranges(keys).into_iter();
        ranges.map(|(layer_index, range)| (directory.layers[layer_index as usize], range)).collect()
    }

    /// Returns the objects that the run uses. Without the cached directory, that is only the directory object.
    pub fn list_cached_objects(&self) -> Vec<StoredObject> {
        self.list_exclusive_objects(KeyRange::ALL, &[])
    }

    /// Returns the objects that the run uses for `keys`, but for those that runs of its directory with `other_ranges` use.
    pub fn list_exclusive_objects(&self, keys: KeyRange, other_ranges: &[KeyRange]) -> Vec<StoredObject> {
        let mut objects = Vec::new();
        if let Some((directory, keys)) = self.get_cached_directory().zip(self.descriptor.keys.intersect_range(keys)) {
            let is_exclusive =
                |layer_index| !other_ranges.iter().any(|&range| directory.is_layer_used(layer_index, range));
            let mut copies: Vec<&IndexCopy> = Vec::new();
            for layer_index in directory.find_layer_ranges(keys).into_keys().filter(|&index| is_exclusive(index)) {
                let Layer { name, byte_count, .. } = directory.layers[layer_index as usize];
                objects.push(StoredObject { name, cacheable_bytes: byte_count });
                copies.extend(directory.find_index_copy(layer_index));
            }
            copies.dedup_by_key(|copy| copy.name);
            copies.retain(|copy| copy.layer_indexes.clone().all(is_exclusive));
            objects.extend(copies.into_iter().map(StoredObject::from));
        }
        let name = self.descriptor.directory;
        objects.extend(other_ranges.is_empty().then_some(StoredObject { name, cacheable_bytes: 0 }));
        objects
    }

    /// Returns the index copies that the run uses. It needs the cached directory.
    pub fn iterate_index_copies(&self) -> impl Iterator<Item = &IndexCopy> {
        self.get_cached_directory().into_iter().flat_map(|directory| {
            let is_used = |layer_index| directory.is_layer_used(layer_index, self.descriptor.keys);
            directory.index_copies.iter().filter(move |copy| copy.layer_indexes.clone().any(is_used))
        })
    }

    pub fn locate_index_copy(&self, directory: &Directory, partition: &Partition) -> Option<Extent> {
        directory.locate_index_copy(partition).map(|(object, range)| Extent { branch: self.branch, object, range })
    }
}

impl From<&IndexCopy> for StoredObject {
    fn from(copy: &IndexCopy) -> Self {
        Self { name: copy.name, cacheable_bytes: copy.byte_count }
    }
}

pub(crate) fn sum_run_bytes(runs: &[Arc<Run>]) -> u64 {
    runs.iter().map(|run| run.descriptor.byte_count).sum()
}

/// Makes one request for each run, with bounded concurrency, and stops at the first error.
pub(crate) async fn visit_runs<'a, T, F: Future<Output = Result<T>>>(
    runs: &'a [Arc<Run>],
    send_request: impl Fn(&'a Run) -> F,
) -> Result<()> {
    let mut requests = FuturesUnordered::new();
    for run in runs {
        if requests.len() == MAX_CONCURRENT_REQUESTS {
            requests.try_next().await?;
        }
        requests.push(send_request(run));
    }
    while requests.try_next().await?.is_some() {}
    Ok(())
}
