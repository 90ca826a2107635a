//! One node's connection to the object store and the registry, with injected faults.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use branchline_page_store::{ManifestPointer, ManifestRegistry};
use branchline_types::{BranchId, Error, Result, ShardId};
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore, ObjectStoreExt,
    PutMultipartOptions, PutOptions, PutPayload, PutResult,
};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::watch;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Read,
    Write,
    Delete,
    List,
    Publish,
}

#[derive(Clone, Debug, Default)]
pub struct Faults {
    /// The probability that an operation fails before it takes effect, and again after.
    pub failure_probability: f64,
    pub failing_operations: Vec<Operation>,
    pub paused_operations: Vec<Operation>,
    /// The node crashes after this many steps; an operation has two. Every later operation fails.
    pub steps_until_crash: Option<u32>,
}

#[derive(Debug)]
pub struct Link {
    faults: watch::Sender<Faults>,
    random: Mutex<SmallRng>,
}

impl Link {
    pub fn new(seed: u64) -> Arc<Self> {
        Arc::new(Self { faults: watch::Sender::default(), random: Mutex::new(SmallRng::seed_from_u64(seed)) })
    }

    pub fn update_faults(&self, update: impl FnOnce(&mut Faults)) {
        self.faults.send_modify(update);
    }

    pub fn has_crashed(&self) -> bool {
        self.faults.borrow().steps_until_crash == Some(0)
    }

    pub async fn wait_for_crash(&self) {
        self.faults.subscribe().wait_for(|faults| faults.steps_until_crash == Some(0)).await.unwrap();
    }

    async fn pass_step(&self, operation: Operation) -> Result<()> {
        self.faults.subscribe().wait_for(|faults| !faults.paused_operations.contains(&operation)).await.unwrap();
        let mut is_failing = false;
        self.faults.send_if_modified(|faults| {
            faults.steps_until_crash = faults.steps_until_crash.map(|count| count.saturating_sub(1));
            is_failing = faults.steps_until_crash == Some(0)
                || faults.failing_operations.contains(&operation)
                || self.random.lock().random_bool(faults.failure_probability);
            is_failing
        });
        if is_failing { Err(Error::unavailable(format!("injected failure of {operation:?}"))) } else { Ok(()) }
    }

    async fn run_operation<T>(&self, operation: Operation, effect: impl Future<Output = T>) -> Result<T> {
        self.pass_step(operation).await?;
        let result = effect.await;
        self.pass_step(operation).await.map(|()| result)
    }

    async fn run_object_operation<T>(
        &self,
        operation: Operation,
        effect: impl Future<Output = object_store::Result<T>>,
    ) -> object_store::Result<T> {
        let result = self.run_operation(operation, effect).await;
        result.map_err(|error| object_store::Error::Generic { store: "link", source: error.into() })?
    }
}

#[derive(Clone, Debug)]
pub struct LinkedObjects(pub Arc<Link>, pub Arc<dyn ObjectStore>);

impl fmt::Display for LinkedObjects {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.1.fmt(formatter)
    }
}

#[async_trait]
impl ObjectStore for LinkedObjects {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> object_store::Result<PutResult> {
        self.0.run_object_operation(Operation::Write, self.1.put_opts(path, payload, options)).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        _: PutMultipartOptions,
    ) -> object_store::Result<Box<dyn MultipartUpload>> {
        panic!("unexpected multipart upload of {path}")
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> object_store::Result<GetResult> {
        self.0.run_object_operation(Operation::Read, self.1.get_opts(path, options)).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, object_store::Result<Path>>,
    ) -> BoxStream<'static, object_store::Result<Path>> {
        let objects = self.clone();
        let delete = move |path: object_store::Result<Path>| {
            let Self(link, objects) = objects.clone();
            async move {
                let path = path?;
                link.run_object_operation(Operation::Delete, objects.delete(&path)).await.map(|()| path)
            }
        };
        paths.then(delete).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, object_store::Result<ObjectMeta>> {
        let (Self(link, objects), prefix) = (self.clone(), prefix.cloned());
        let list = async move {
            link.run_object_operation(Operation::List, async { Ok(objects.list(prefix.as_ref())) }).await
        };
        list.try_flatten_stream().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> object_store::Result<ListResult> {
        self.0.run_object_operation(Operation::List, self.1.list_with_delimiter(prefix)).await
    }

    async fn copy_opts(&self, from: &Path, _: &Path, _: CopyOptions) -> object_store::Result<()> {
        panic!("unexpected copy of {from}")
    }
}

pub struct LinkedRegistry(pub Arc<Link>, pub Arc<dyn ManifestRegistry>);

#[async_trait]
impl ManifestRegistry for LinkedRegistry {
    async fn load_manifest(&self, branch: BranchId) -> Result<Option<ManifestPointer>> {
        self.0.run_operation(Operation::Read, self.1.load_manifest(branch)).await?
    }

    async fn publish_manifest(
        &self,
        branch: BranchId,
        previous: Option<&ManifestPointer>,
        next: &ManifestPointer,
    ) -> Result<()> {
        self.0.run_operation(Operation::Publish, self.1.publish_manifest(branch, previous, next)).await?
    }

    async fn wait_for_backup(&self) -> Result<()> {
        self.1.wait_for_backup().await
    }

    async fn list_manifests(&self, branch: BranchId) -> Result<Vec<(ShardId, Option<ManifestPointer>)>> {
        self.0.run_operation(Operation::List, self.1.list_manifests(branch)).await?
    }
}
