//! Checks that the objects of published manifests exist, without opening a shard.

use std::collections::HashMap;

use branchline_types::{BranchId, Error, Result};
use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use serde::de::DeserializeOwned;

use crate::ManifestPointer;
use crate::format::directory::Directory;
use crate::format::manifest::Manifest;
use crate::format::object_name::{ObjectName, get_layer_prefix};
use crate::storage::Storage;

async fn read_record<T: DeserializeOwned>(objects: &dyn ObjectStore, branch: BranchId, name: ObjectName) -> Result<T> {
    let path = name.get_path(branch);
    match async { objects.get(&path).await?.bytes().await }.await {
        Ok(bytes) => Storage::decode_record_object(branch, name, &bytes),
        Err(object_store::Error::NotFound { .. }) => Err(branchline_objects::classify_not_found(objects, &path).await),
        Err(error) => Err(Error::unavailable(error)),
    }
}

/// Reads each manifest and run directory, and compares each layer's size with a listing. It reads no layer.
pub async fn verify_manifests(objects: &dyn ObjectStore, branch: BranchId, pointers: &[ManifestPointer]) -> Result<()> {
    let listing = objects.list(Some(&get_layer_prefix(branch))).map_ok(|object| (object.location, object.size));
    let sizes: HashMap<_, _> = listing.try_collect().await.map_err(Error::unavailable)?;
    for pointer in pointers {
        let [name, copy_name] = pointer.parse_object_name()?.list_manifest_objects();
        let manifest: Manifest = match read_record(objects, branch, name).await {
            Err(error) if !error.is_retryable() => read_record(objects, branch, copy_name).await?,
            result => result?,
        };
        for run in manifest.runs {
            for layer in read_record::<Directory>(objects, branch, run.directory).await?.layers {
                let path = layer.name.get_path(branch);
                if sizes.get(&path) != Some(&layer.byte_count.into()) {
                    return Err(Error::corruption(format!(
                        "object {path} is missing or is not {} bytes long",
                        layer.byte_count
                    )));
                }
            }
        }
    }
    Ok(())
}
