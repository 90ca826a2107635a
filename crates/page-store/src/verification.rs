//! Checks that the objects of published manifests exist, without opening a shard.

use std::collections::HashMap;

use branchline_objects::ReadPriority;
use branchline_types::{BranchId, Error, ErrorKind, Result, ResultExt};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStore;
use object_store::path::Path;

use crate::ManifestPointer;
use crate::format::directory::Directory;
use crate::format::manifest::RunDescriptor;
use crate::format::object_name::get_layer_prefix;
use crate::manifest_reader::read_manifest;
use crate::run::MAX_CONCURRENT_REQUESTS;
use crate::storage::Storage;

async fn read_object(objects: &dyn ObjectStore, path: Path) -> Result<Bytes> {
    branchline_objects::read_object(objects, &path, None, ReadPriority::Foreground).await
}

/// Reads each manifest and run directory, and compares each layer's size with a listing. It reads no layer.
pub async fn verify_manifests(objects: &dyn ObjectStore, branch: BranchId, pointers: &[ManifestPointer]) -> Result<()> {
    let listing = objects.list(Some(&get_layer_prefix(branch))).map_ok(|object| (object.location, object.size));
    let sizes: HashMap<_, _> = listing.try_collect().await.map_err(Error::unavailable)?;
    for pointer in pointers {
        let sizes = &sizes;
        let verify_run = |run: RunDescriptor| async move {
            let read_copy =
                async |path| Storage::decode_record_object(branch, run.directory, &read_object(objects, path).await?);
            let directory: Directory =
                match (read_copy(run.directory.get_path(branch)).await, run.directory.get_copy_path(branch)) {
                    (Err(error), Some(path)) if error.kind == ErrorKind::Corruption => {
                        read_copy(path).await.add_context(|| &error)?
                    }
                    (result, _) => result?,
                };
            directory.validate_partitions()?;
            for layer_index in directory.find_layer_ranges(run.keys).into_keys() {
                let layer = directory.layers[layer_index as usize];
                let path = layer.name.get_path(branch);
                if sizes.get(&path) != Some(&layer.byte_count.into()) {
                    return Err(Error::corruption(format!(
                        "object {path} is missing or is not {} bytes long",
                        layer.byte_count
                    )));
                }
            }
            Ok(())
        };
        let runs = read_manifest(branch, pointer, None, |path| read_object(objects, path)).await?.runs;
        stream::iter(runs).map(Ok).try_for_each_concurrent(MAX_CONCURRENT_REQUESTS, verify_run).await?;
    }
    Ok(())
}
