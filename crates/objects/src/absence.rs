//! Distinguishes a lost object from a store, or a proxy in front of it, that answers 404 by mistake.

use branchline_types::Error;
use futures::{TryStreamExt, future};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, Result};

use crate::probe::is_probe_path;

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

async fn is_absence_confirmed(objects: &dyn ObjectStore, path: &Path) -> Result<bool> {
    let mut prefix = path.parent();
    let mut other_path = None;
    let is_listed = objects.list(prefix.as_ref()).try_any(|object| {
        let is_match = object.location == *path;
        other_path = Some(object.location);
        future::ready(is_match)
    });
    if is_listed.await? {
        return Ok(false);
    }
    // A store that shows no object at all has lost its volume or its bucket, which can return.
    while other_path.is_none() && prefix.is_some() {
        prefix = prefix.and_then(|prefix| prefix.parent());
        let paths = objects.list(prefix.as_ref()).map_ok(|object| object.location);
        // Nodes write their probes also to a store that has lost its volume.
        other_path = paths.try_filter(|path| future::ready(!is_probe_path(path))).try_next().await?;
    }
    let Some(other_path) = other_path else { return Ok(false) };
    objects.head(&other_path).await?;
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
