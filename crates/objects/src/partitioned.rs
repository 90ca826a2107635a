//! Spreads objects over several stores, for data that no single S3 server can hold.

use std::fmt::{self, Display};
use std::pin::Pin;
use std::sync::Arc;

use async_trait::async_trait;
use futures::future::{BoxFuture, join_all, try_join_all};
use futures::stream::{self, BoxStream, Peekable};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{
    CopyMode, CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore, ObjectStoreExt,
    PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

use crate::probe::is_probe_path;

const MAX_CONCURRENT_DELETES: usize = 32;

/// An object's store is the first 8 bytes of the BLAKE3 hash of its name, little-endian, modulo the store count. This
/// mapping is part of the stored format.
pub(crate) fn compute_store_index(location: &Path, store_count: usize) -> usize {
    let hash = blake3::hash(location.as_ref().as_bytes());
    let hash = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
    (hash % store_count as u64) as usize
}

/// The result is sorted and lazy like S3's, so that callers see no difference from a single store.
fn merge_listings(
    listings: impl Iterator<Item = BoxStream<'static, Result<ObjectMeta>>>,
) -> BoxStream<'static, Result<ObjectMeta>> {
    let listings: Vec<_> = listings.map(StreamExt::peekable).collect();
    let take_next = |mut listings: Vec<Peekable<BoxStream<'static, Result<ObjectMeta>>>>| async move {
        let heads = join_all(listings.iter_mut().map(|listing| Pin::new(listing).peek())).await;
        // An error has no location, so it sorts first.
        let locations = heads.into_iter().map(|head| Some(head?.as_ref().ok().map(|object| &object.location)));
        let (_, index) = locations.enumerate().filter_map(|(index, location)| Some((location?, index))).min()?;
        Some((listings[index].next().await?, listings))
    };
    stream::unfold(listings, take_next).boxed()
}

pub(crate) fn combine_stores(mut stores: Vec<Arc<dyn ObjectStore>>) -> Arc<dyn ObjectStore> {
    if stores.len() == 1 { stores.remove(0) } else { Arc::new(PartitionedStore::new(stores)) }
}

#[derive(Clone, Debug)]
struct PartitionedStore {
    stores: Arc<[Arc<dyn ObjectStore>]>,
}

impl PartitionedStore {
    fn new(stores: Vec<Arc<dyn ObjectStore>>) -> Self {
        Self { stores: stores.into() }
    }

    fn select_store(&self, location: &Path) -> &dyn ObjectStore {
        &*self.stores[compute_store_index(location, self.stores.len())]
    }

    /// Sends a request to every store, because a node needs them all. It returns the most severe outcome.
    async fn probe_stores<'a, T>(
        &'a self,
        send_request: impl Fn(&'a dyn ObjectStore) -> BoxFuture<'a, Result<T>>,
    ) -> Result<T> {
        let results = join_all(self.stores.iter().map(|store| send_request(&**store))).await;
        let get_severity = |result: &Result<T>| match result {
            Ok(_) => 0,
            Err(object_store::Error::NotFound { .. }) => 1,
            Err(_) => 2,
        };
        results.into_iter().max_by_key(get_severity).expect("there are several stores")
    }
}

impl Display for PartitionedStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} partitioned object stores", self.stores.len())
    }
}

#[async_trait]
impl ObjectStore for PartitionedStore {
    async fn put_opts(&self, location: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        if is_probe_path(location) {
            return self.probe_stores(|store| store.put_opts(location, payload.clone(), options.clone())).await;
        }
        self.select_store(location).put_opts(location, payload, options).await
    }

    async fn put_multipart_opts(
        &self,
        location: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.select_store(location).put_multipart_opts(location, options).await
    }

    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        if is_probe_path(location) {
            return self.probe_stores(|store| store.get_opts(location, options.clone())).await;
        }
        self.select_store(location).get_opts(location, options).await
    }

    fn delete_stream(&self, locations: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let store = self.clone();
        let delete_object = move |location: Path| {
            let store = store.clone();
            async move { store.select_store(&location).delete(&location).await.map(|()| location) }
        };
        locations.map_ok(delete_object).try_buffered(MAX_CONCURRENT_DELETES).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        merge_listings(self.stores.iter().map(|store| store.list(prefix)))
    }

    fn list_with_offset(&self, prefix: Option<&Path>, offset: &Path) -> BoxStream<'static, Result<ObjectMeta>> {
        merge_listings(self.stores.iter().map(|store| store.list_with_offset(prefix, offset)))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let listings = try_join_all(self.stores.iter().map(|store| store.list_with_delimiter(prefix))).await?;
        let mut common_prefixes: Vec<_> = listings.iter().flat_map(|listing| listing.common_prefixes.clone()).collect();
        common_prefixes.sort();
        common_prefixes.dedup();
        let mut objects: Vec<_> = listings.into_iter().flat_map(|listing| listing.objects).collect();
        objects.sort_by(|left, right| left.location.cmp(&right.location));
        Ok(ListResult { common_prefixes, objects, extensions: Default::default() })
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        let mode = match options.mode {
            CopyMode::Overwrite => PutMode::Overwrite,
            CopyMode::Create => PutMode::Create,
        };
        self.put_opts(to, self.get(from).await?.bytes().await?.into(), mode.into()).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;

    use super::*;

    async fn list_names(store: &dyn ObjectStore) -> Vec<Path> {
        store.list(None).map_ok(|object| object.location).try_collect().await.unwrap()
    }

    #[tokio::test]
    async fn several_stores_behave_as_one() {
        let members: Vec<Arc<dyn ObjectStore>> = (0..3).map(|_| Arc::new(InMemory::new()) as _).collect();
        let store = PartitionedStore::new(members.clone());
        let names: Vec<Path> = (0..60).map(|index| format!("{}/{index:02}", index / 30).into()).collect();
        for name in &names {
            store.put(name, name.to_string().into()).await.unwrap();
        }
        for member in &members {
            assert!((10..30).contains(&list_names(&**member).await.len()));
        }
        assert_eq!(list_names(&store).await, names);
        assert_eq!(store.list_with_delimiter(None).await.unwrap().common_prefixes, ["0".into(), "1".into()]);
        store.copy(&names[7], &names[8]).await.unwrap();
        assert_eq!(store.get_range(&names[8], 2..4).await.unwrap(), "07");
        let deleted = store.delete_stream(stream::iter(names.clone()).map(Ok).boxed());
        assert_eq!(deleted.try_collect::<Vec<_>>().await.unwrap(), names);
        assert_eq!(list_names(&store).await, []);
    }
}
