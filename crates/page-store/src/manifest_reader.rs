//! Reads a manifest and its snapshot, each from whichever of its two copies is intact.

use std::sync::Arc;

use branchline_types::{BranchId, ErrorKind, Result, ResultExt};
use bytes::Bytes;
use object_store::path::Path;

use crate::ManifestPointer;
use crate::format::manifest::{Manifest, Snapshot, StoredManifest};
use crate::format::object_name::ObjectName;
use crate::format::section::StoredRecord;
use crate::storage::Storage;

async fn read_intact_copy<T: StoredRecord, F: Future<Output = Result<Bytes>>>(
    branch: BranchId,
    name: ObjectName,
    read_object: &impl Fn(Path) -> F,
) -> Result<T> {
    let read_record = |name: ObjectName| async move {
        Storage::decode_record_object::<T>(branch, name, &read_object(name.get_path(branch)).await?)
    };
    let [name, copy_name] = name.list_copies();
    match read_record(name).await {
        Err(error) if error.kind == ErrorKind::Corruption => {
            let record = read_record(copy_name).await.add_context(|| &error)?;
            tracing::warn!(%branch, %error, "using the object's second copy");
            Ok(record)
        }
        result => result,
    }
}

/// It does not read `known_snapshot` again.
pub(crate) async fn read_manifest<F: Future<Output = Result<Bytes>>>(
    branch: BranchId,
    pointer: &ManifestPointer,
    known_snapshot: Option<Arc<Snapshot>>,
    read_object: impl Fn(Path) -> F,
) -> Result<Manifest> {
    let stored: StoredManifest = read_intact_copy(branch, pointer.parse_object_name()?, &read_object).await?;
    let snapshot = match stored.snapshot {
        None => None,
        Some(name) if known_snapshot.as_ref().is_some_and(|snapshot| snapshot.name == name) => known_snapshot,
        Some(name) => Some(Arc::new(read_intact_copy(branch, name, &read_object).await?)),
    };
    Ok(stored.add_snapshot(snapshot))
}
