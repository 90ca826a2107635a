//! The object that ties the bucket at each endpoint to one cluster, and to one index in the list of endpoints.

use std::sync::Arc;

use branchline_types::{ClusterId, Error, Result, ResultExt};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, future};
use object_store::{ObjectStore, ObjectStoreExt};
use serde::{Deserialize, Serialize};

use crate::partitioned::{combine_stores, compute_store_index};
use crate::probe::is_probe_path;
use crate::verified::{UploadCheck, VerifiedStore};

pub(crate) const MARKER_OBJECT_NAME: &str = "cluster-id";
/// The number of an endpoint's objects that show its index, if it has no marker.
const SAMPLE_OBJECT_COUNT: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Marker {
    pub cluster_id: ClusterId,
    pub endpoint_index: usize,
    pub endpoint_count: usize,
}

#[derive(Serialize, Deserialize)]
struct StoredMarker {
    #[serde(flatten)]
    marker: Marker,
    /// Without it, a damaged marker could look like another cluster's.
    checksum: Option<String>,
}

impl Marker {
    fn compute_checksum(&self) -> String {
        let text = format!("{} {} {}", self.cluster_id, self.endpoint_index, self.endpoint_count);
        blake3::hash(text.as_bytes()).to_hex()[..8].to_owned()
    }

    fn parse_json(bytes: &[u8]) -> Option<Self> {
        let StoredMarker { marker, checksum } = serde_json::from_slice(bytes).ok()?;
        checksum.is_none_or(|checksum| checksum == marker.compute_checksum()).then_some(marker)
    }

    /// A damaged marker counts as absent.
    pub async fn read_object(store: &dyn ObjectStore) -> Result<Option<Self>> {
        match async { store.get(&MARKER_OBJECT_NAME.into()).await?.bytes().await }.await {
            Ok(bytes) => Ok(Self::parse_json(&bytes)),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(Error::unavailable(error)),
        }
        .add_context(|| format!("reading {MARKER_OBJECT_NAME} from the object store"))
    }

    pub fn format_json(&self) -> String {
        let stored = StoredMarker { marker: *self, checksum: Some(self.compute_checksum()) };
        serde_json::to_string(&stored).expect("a marker serializes as JSON")
    }

    /// An absent marker is `Unavailable`, because a store can answer 404 by mistake, and a lost volume can return.
    pub fn check_stored(&self, stored: Option<Self>) -> Result<()> {
        match stored {
            Some(stored) if stored == *self => Ok(()),
            Some(Self { cluster_id, .. }) if cluster_id != self.cluster_id => Err(Error::refused(format!(
                "the bucket in the object store belongs to cluster {cluster_id}, and not to cluster {}; correct the \
                 [object_store] section",
                self.cluster_id
            ))),
            Some(stored) => Err(Error::refused(format!(
                "entry {} of {} in object_store.endpoints is the cluster's entry {} of {}; the list must never change",
                self.endpoint_index + 1,
                self.endpoint_count,
                stored.endpoint_index + 1,
                stored.endpoint_count
            ))),
            None => Err(Error::unavailable(format!(
                "the bucket in the object store lacks a valid object {MARKER_OBJECT_NAME}, so it may not be this cluster's; \
                 correct the [object_store] section or, if only that object is lost, upload it with the text {}",
                self.format_json()
            ))),
        }
    }
}

/// The bucket at each configured endpoint, before it is known to be a cluster's.
pub struct Bucket(Vec<Arc<dyn ObjectStore>>);

impl Bucket {
    pub fn new(endpoints: Vec<Arc<dyn ObjectStore>>) -> Self {
        Self(endpoints)
    }

    pub fn get_unverified_store(&self) -> Arc<dyn ObjectStore> {
        combine_stores(self.0.clone())
    }

    fn build_marker(&self, cluster_id: ClusterId, endpoint_index: usize) -> Marker {
        Marker { cluster_id, endpoint_index, endpoint_count: self.0.len() }
    }

    /// Returns `None` if no endpoint has a marker. It refuses markers that contradict each other or the configuration.
    pub async fn read_cluster_id(&self) -> Result<Option<ClusterId>> {
        let markers = try_join_all(self.0.iter().map(|store| Marker::read_object(&**store))).await?;
        let Some(cluster_id) = markers.iter().flatten().next().map(|marker| marker.cluster_id) else { return Ok(None) };
        for (index, marker) in markers.into_iter().enumerate().filter(|(_, marker)| marker.is_some()) {
            self.build_marker(cluster_id, index).check_stored(marker)?;
        }
        Ok(Some(cluster_id))
    }

    /// Refuses a list of endpoints other than the one with which the objects were stored.
    pub async fn check_object_placement(&self) -> Result<()> {
        for (index, store) in self.0.iter().enumerate() {
            let paths = store.list(None).map_ok(|object| object.location);
            let paths =
                paths.try_filter(|path| future::ready(path.as_ref() != MARKER_OBJECT_NAME && !is_probe_path(path)));
            let paths: Vec<_> = paths.take(SAMPLE_OBJECT_COUNT).try_collect().await.map_err(Error::unavailable)?;
            let misplaced_count = paths.iter().filter(|path| compute_store_index(path, self.0.len()) != index).count();
            // A misconfigured node of an earlier release can have left a few.
            if misplaced_count * 4 > paths.len() {
                return Err(Error::refused(format!(
                    "entry {} of object_store.endpoints holds the objects of other entries; the list must never change",
                    index + 1
                )));
            }
        }
        Ok(())
    }

    pub async fn write_markers(&self, cluster_id: ClusterId) -> Result<()> {
        for (index, store) in self.0.iter().enumerate() {
            let json = self.build_marker(cluster_id, index).format_json();
            let result = store.put(&MARKER_OBJECT_NAME.into(), json.into()).await.map_err(Error::unavailable);
            result.add_context(|| format!("writing {MARKER_OBJECT_NAME} to the object store"))?;
        }
        Ok(())
    }

    pub fn require_cluster(&self, cluster_id: ClusterId) -> ClusterBucket {
        let wrap_store = |(index, store): (usize, &Arc<dyn ObjectStore>)| {
            VerifiedStore::new(store.clone(), self.build_marker(cluster_id, index))
        };
        ClusterBucket(self.0.iter().enumerate().map(wrap_store).collect())
    }
}

/// A bucket whose endpoints get requests only while they have the cluster's markers.
pub struct ClusterBucket(Vec<VerifiedStore>);

impl ClusterBucket {
    /// The function returns the oldest of the endpoints' times, because one endpoint says nothing about another.
    pub fn watch_successes(&self) -> impl Fn() -> crate::SuccessTimes + use<> {
        let stores = self.0.clone();
        move || {
            let times = stores.iter().map(|store| *store.success_times.lock());
            let request = times.clone().map(|times| times.request).min().flatten();
            crate::SuccessTimes { request, write: times.map(|times| times.write).min().flatten() }
        }
    }

    pub fn get_store(&self) -> Arc<dyn ObjectStore> {
        combine_stores(self.0.iter().map(|store| Arc::new(store.clone()) as _).collect())
    }

    /// While `refusal` is set, every request to a store of `get_store` fails with it.
    pub fn set_refusal(&self, refusal: Option<Error>) {
        self.0.iter().for_each(|store| store.set_refusal(refusal.clone()));
    }

    pub fn set_upload_check(&self, check: Arc<dyn UploadCheck>) {
        self.0.iter().for_each(|store| store.set_upload_check(check.clone()));
    }

    pub fn is_refused(&self) -> bool {
        self.0.iter().any(VerifiedStore::is_refused)
    }

    /// Reads every marker again. A mismatch takes precedence over an unavailable endpoint.
    pub async fn verify_markers(&self) -> Result<()> {
        let results = join_all(self.0.iter().map(VerifiedStore::verify_marker)).await;
        results.into_iter().filter_map(Result::err).min_by_key(Error::is_retryable).map_or(Ok(()), Err)
    }
}

#[cfg(test)]
mod tests {
    use branchline_types::ErrorKind;
    use object_store::memory::InMemory;

    use super::*;

    const CLUSTER_ID: ClusterId = ClusterId(1);

    fn create_bucket(endpoint_count: usize) -> Bucket {
        Bucket((0..endpoint_count).map(|_| Arc::new(InMemory::new()) as _).collect())
    }

    async fn assert_unusable(bucket: &ClusterBucket, expected_kind: ErrorKind) {
        assert_eq!(bucket.verify_markers().await.unwrap_err().kind, expected_kind);
        let (store, path) = (bucket.get_store(), "object".into());
        // `NotFound` and an empty listing would tell the caller that objects are lost.
        assert!(matches!(store.get(&path).await, Err(object_store::Error::Generic { .. })));
        store.list(None).try_collect::<Vec<_>>().await.unwrap_err();
        store.put(&path, "contents".into()).await.unwrap_err();
        store.delete(&path).await.unwrap_err();
    }

    #[tokio::test]
    async fn bucket_is_usable_only_while_it_has_the_marker() {
        let bucket = create_bucket(1);
        let cluster_bucket = bucket.require_cluster(CLUSTER_ID);
        assert_unusable(&cluster_bucket, ErrorKind::Unavailable).await;
        bucket.write_markers(CLUSTER_ID).await.unwrap();
        cluster_bucket.get_store().put(&"object".into(), "contents".into()).await.unwrap();
        bucket.write_markers(ClusterId(2)).await.unwrap();
        assert_unusable(&cluster_bucket, ErrorKind::Refused).await;
        bucket.get_unverified_store().head(&"object".into()).await.unwrap();
    }

    #[test]
    fn damaged_marker_is_never_another_marker() {
        let marker = create_bucket(1).build_marker(CLUSTER_ID, 0);
        let json = marker.format_json().into_bytes();
        assert_eq!(Marker::parse_json(&json), Some(marker));
        for bit_index in 0..json.len() * 8 {
            let mut damaged_json = json.clone();
            damaged_json[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(Marker::parse_json(&damaged_json).is_none_or(|parsed| parsed == marker));
        }
    }

    #[tokio::test]
    async fn changed_list_of_endpoints_is_refused() {
        let bucket = create_bucket(2);
        for index in 0..20 {
            bucket.get_unverified_store().put(&index.to_string().into(), "".into()).await.unwrap();
        }
        let reversed_bucket = Bucket(bucket.0.iter().rev().cloned().collect());
        bucket.check_object_placement().await.unwrap();
        assert_eq!(reversed_bucket.check_object_placement().await.unwrap_err().kind, ErrorKind::Refused);
        bucket.write_markers(CLUSTER_ID).await.unwrap();
        assert_eq!(bucket.read_cluster_id().await, Ok(Some(CLUSTER_ID)));
        for changed_bucket in [reversed_bucket, Bucket(bucket.0[..1].into())] {
            assert_eq!(changed_bucket.read_cluster_id().await.unwrap_err().kind, ErrorKind::Refused);
            assert_unusable(&changed_bucket.require_cluster(CLUSTER_ID), ErrorKind::Refused).await;
        }
    }
}
