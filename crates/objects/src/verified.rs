//! Sends an endpoint no request until it has shown the cluster's marker. So a node can start while the store is down.

use std::fmt::{self, Display};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use branchline_types::Error;
use futures::future::{BoxFuture, WeakShared};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryFutureExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore, PutMultipartOptions,
    PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::marker::Marker;
use crate::probe::is_probe_path;

/// Runs before each upload, which its error prevents.
#[async_trait]
pub trait UploadCheck: Send + Sync {
    async fn check_upload(&self, path: &Path) -> branchline_types::Result<()>;
}

impl fmt::Debug for dyn UploadCheck {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("UploadCheck")
    }
}

pub(crate) fn convert_error(error: Error) -> object_store::Error {
    object_store::Error::Generic { store: "S3", source: error.into() }
}

/// When the latest successful requests began, other than probes.
#[derive(Clone, Copy, Debug, Default)]
pub struct SuccessTimes {
    pub request: Option<Instant>,
    pub write: Option<Instant>,
}

type Verification = WeakShared<BoxFuture<'static, branchline_types::Result<()>>>;

/// Clones share the result of the verification.
#[derive(Clone, Debug)]
pub(crate) struct VerifiedStore {
    store: Arc<dyn ObjectStore>,
    expected_marker: Marker,
    is_verified: Arc<AtomicBool>,
    verification: Arc<Mutex<Option<Verification>>>,
    /// Every request fails with it, whatever the marker says.
    refusal: Arc<Mutex<Option<Error>>>,
    upload_check: Arc<OnceLock<Arc<dyn UploadCheck>>>,
    pub success_times: Arc<Mutex<SuccessTimes>>,
}

impl VerifiedStore {
    pub fn new(store: Arc<dyn ObjectStore>, expected_marker: Marker) -> Self {
        Self {
            store,
            expected_marker,
            is_verified: Arc::default(),
            verification: Arc::default(),
            refusal: Arc::default(),
            upload_check: Arc::default(),
            success_times: Arc::default(),
        }
    }

    pub fn set_upload_check(&self, check: Arc<dyn UploadCheck>) {
        self.upload_check.set(check).expect("a store has one upload check");
    }

    pub fn is_refused(&self) -> bool {
        self.refusal.lock().is_some()
    }

    pub fn set_refusal(&self, refusal: Option<Error>) {
        *self.refusal.lock() = refusal;
    }

    /// A failed request leaves the previous result in effect.
    pub async fn verify_marker(&self) -> branchline_types::Result<()> {
        let result = self.expected_marker.check_stored(Marker::read_object(&*self.store).await?);
        self.is_verified.store(result.is_ok(), Ordering::Relaxed);
        result
    }

    /// All requests of a starting node wait for the marker, so they share one read of it.
    async fn join_verification(&self) -> branchline_types::Result<()> {
        let verification = {
            let mut current = self.verification.lock();
            current.as_ref().and_then(WeakShared::upgrade).unwrap_or_else(|| {
                let store = self.clone();
                let verification = async move { store.verify_marker().await }.boxed().shared();
                *current = verification.downgrade();
                verification
            })
        };
        let result = verification.clone().await;
        self.verification
            .lock()
            .take_if(|current| current.upgrade().is_some_and(|current| current.ptr_eq(&verification)));
        result
    }

    async fn get_verified_store(&self) -> Result<&dyn ObjectStore> {
        if !self.is_verified.load(Ordering::Relaxed) {
            self.join_verification().await.map_err(convert_error)?;
        }
        self.refusal.lock().clone().map_or(Ok(&*self.store), |error| Err(convert_error(error)))
    }

    fn record_success(&self, location: &Path, start_time: Instant, is_write: bool) {
        if !is_probe_path(location) {
            let mut times = self.success_times.lock();
            times.request = times.request.max(Some(start_time));
            times.write = times.write.max(is_write.then_some(start_time));
        }
    }

    fn open_verified_stream<T: 'static>(
        &self,
        open_stream: impl FnOnce(&dyn ObjectStore) -> BoxStream<'static, Result<T>> + Send + 'static,
    ) -> BoxStream<'static, Result<T>> {
        let store = self.clone();
        async move { store.get_verified_store().await.map(open_stream) }.try_flatten_stream().boxed()
    }
}

impl Display for VerifiedStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.store.fmt(formatter)
    }
}

#[async_trait]
impl ObjectStore for VerifiedStore {
    async fn put_opts(&self, location: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        let store = self.get_verified_store().await?;
        if let Some(check) = self.upload_check.get() {
            check.check_upload(location).await.map_err(convert_error)?;
        }
        let start_time = Instant::now();
        store.put_opts(location, payload, options).await.inspect(|_| self.record_success(location, start_time, true))
    }

    async fn put_multipart_opts(
        &self,
        location: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.get_verified_store().await?.put_multipart_opts(location, options).await
    }

    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        let (store, start_time) = (self.get_verified_store().await?, Instant::now());
        store.get_opts(location, options).await.inspect(|_| self.record_success(location, start_time, false))
    }

    fn delete_stream(&self, locations: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.open_verified_stream(|store| store.delete_stream(locations))
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let prefix = prefix.cloned();
        self.open_verified_stream(move |store| store.list(prefix.as_ref()))
    }

    fn list_with_offset(&self, prefix: Option<&Path>, offset: &Path) -> BoxStream<'static, Result<ObjectMeta>> {
        let (prefix, offset) = (prefix.cloned(), offset.clone());
        self.open_verified_stream(move |store| store.list_with_offset(prefix.as_ref(), &offset))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.get_verified_store().await?.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.get_verified_store().await?.copy_opts(from, to, options).await
    }
}
