//! Distinguishes a lost object from a store, or a proxy in front of it, that answers 404 by mistake.

use branchline_types::Error;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, future};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, Result};

use crate::probe::is_probe_path;

const MAX_LISTED_NAMES: usize = 500;
const MAX_WITNESS_READS: usize = 8;

/// Returns the error for a read of `path` that was answered with "not found", although a record names the object.
///
/// It is `Corruption` only if a listing lacks the object, another object is readable, and `path` is then still not
/// found. Otherwise it is `Unavailable`, so the caller retries.
pub async fn classify_not_found(objects: &dyn ObjectStore, path: &Path) -> Error {
    let cause = match is_absence_confirmed(objects, path).await {
        Ok(true) => return Error::corruption(format!("object {path} is missing")),
        Ok(false) => "its other replies do not confirm that".to_owned(),
        Err(error) => format!("other requests fail too: {error}"),
    };
    Error::unavailable(format!("the object store did not find {path}, but {cause}"))
}

/// Returns the first names of a listing.
async fn list_witnesses(listing: BoxStream<'static, Result<ObjectMeta>>) -> Result<Vec<Path>> {
    // Nodes write their probes also to a store that has lost its volume.
    let paths = listing.map_ok(|object| object.location).try_filter(|path| future::ready(!is_probe_path(path)));
    paths.take(MAX_LISTED_NAMES).try_collect().await
}

async fn is_absence_confirmed(objects: &dyn ObjectStore, path: &Path) -> Result<bool> {
    let mut prefix = path.parent();
    // A directory can have millions of objects, so the listing starts just before `path`.
    let mut offset = path.to_string();
    offset.pop();
    let mut witnesses = list_witnesses(objects.list_with_offset(prefix.as_ref(), &offset.into())).await?;
    // A store that shows no object at all has lost its volume or its bucket, which can return.
    loop {
        witnesses.extend(list_witnesses(objects.list(prefix.as_ref())).await?);
        match &prefix {
            Some(directory) if witnesses.is_empty() => prefix = directory.parent(),
            _ => break,
        }
    }
    if witnesses.is_empty() || witnesses.contains(path) {
        return Ok(false);
    }
    // Cleanup may have deleted some of them since the listing.
    let sample = witnesses.iter().step_by(witnesses.len().div_ceil(MAX_WITNESS_READS));
    future::select_ok(Vec::from_iter(sample.map(|witness| objects.head(witness).boxed()))).await?;
    match objects.head(path).await {
        Err(object_store::Error::NotFound { .. }) => Ok(true),
        result => result.map(|_| false),
    }
}

#[cfg(test)]
mod tests {
    use branchline_types::ErrorKind;
    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test]
    async fn only_a_store_that_serves_other_objects_proves_a_loss() {
        let objects = InMemory::new();
        let path = Path::from("branch/layers/1");
        objects.put(&crate::build_probe_path(&"node-1".into()), "".into()).await.unwrap();
        assert_eq!(classify_not_found(&objects, &path).await.kind, ErrorKind::Unavailable);
        objects.put(&"metadata/1".into(), "backup".into()).await.unwrap();
        assert_eq!(classify_not_found(&objects, &path).await.kind, ErrorKind::Corruption);
        objects.put(&path, "layer".into()).await.unwrap();
        assert_eq!(classify_not_found(&objects, &path).await.kind, ErrorKind::Unavailable);
    }
}
