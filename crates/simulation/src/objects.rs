//! One node's connection to the simulated object store.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore, ObjectStoreExt,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

use crate::network::{Host, Network, OBJECTS_HOST};

const MAX_CONCURRENT_DELETIONS: usize = 16;

#[derive(Clone, Debug)]
pub enum ObjectFault {
    /// Every request is answered with 404.
    MissingBucket,
    /// Every read is answered with 404, while uploads, listings and deletions work.
    FailingReads,
    /// Reads and listings both lack these objects, so until they return, they cannot be told from lost ones.
    HiddenObjects(Vec<Path>),
    /// Uploads of the metadata backup fail.
    FailingBackups,
    /// Uploads of layers and run directories fail, while manifests and WAL can still be stored.
    FailingLayerUploads,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Access {
    Read,
    List,
    Write,
}

#[derive(Clone)]
pub struct ObjectsConnection {
    pub host: Host,
    pub network: Arc<Network>,
    pub objects: Arc<dyn ObjectStore>,
}

impl fmt::Debug for ObjectsConnection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the object store, as {} sees it", self.host)
    }
}

impl fmt::Display for ObjectsConnection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

fn convert_error(error: branchline_types::Error) -> object_store::Error {
    object_store::Error::Generic { store: "simulated", source: error.into() }
}

impl ObjectsConnection {
    fn apply_fault(&self, access: Access, path: &Path) -> Result<()> {
        let is_affected = match &*self.network.object_fault.lock() {
            None => false,
            Some(ObjectFault::MissingBucket) => true,
            Some(ObjectFault::FailingReads) => access == Access::Read,
            Some(ObjectFault::HiddenObjects(paths)) => access != Access::Write && paths.contains(path),
            Some(ObjectFault::FailingBackups) => access == Access::Write && path.prefix_matches(&"metadata".into()),
            Some(ObjectFault::FailingLayerUploads) => {
                access == Access::Write && matches!(path.extension(), Some("layer" | "run"))
            }
        };
        match is_affected {
            true => Err(object_store::Error::NotFound { path: path.to_string(), source: "injected".into() }),
            false => Ok(()),
        }
    }

    async fn send_read<T>(&self, read: impl Future<Output = Result<T>>) -> Result<T> {
        self.network.send_read(self.host, OBJECTS_HOST, read).await.map_err(convert_error)?
    }

    async fn delete_object(self, path: Path) -> Result<Path> {
        self.apply_fault(Access::Write, &path)?;
        let Self { host, network, objects } = self;
        let target = path.to_string();
        let delete = async move {
            tracing::info!(host, %path, "object deletion");
            objects.delete(&path).await.map(|()| path)
        };
        network.send_write(host, OBJECTS_HOST, target, delete).await.map_err(convert_error)?
    }
}

#[async_trait]
impl ObjectStore for ObjectsConnection {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.apply_fault(Access::Write, path)?;
        let (Self { host, network, objects }, path) = (self.clone(), path.clone());
        let target = path.to_string();
        let put = async move {
            tracing::info!(host, %path, byte_count = payload.content_length(), "object upload");
            objects.put_opts(&path, payload, options).await
        };
        network.send_write(host, OBJECTS_HOST, target, put).await.map_err(convert_error)?
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.send_read(async { self.apply_fault(Access::Read, path).and(self.objects.get_opts(path, options).await) })
            .await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let connection = self.clone();
        paths.map_ok(move |path| connection.clone().delete_object(path)).try_buffered(MAX_CONCURRENT_DELETIONS).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let connection = self.clone();
        let prefix = prefix.cloned();
        let list = async move {
            let listing = connection.send_read(async { Ok(connection.objects.list(prefix.as_ref())) }).await?;
            connection.apply_fault(Access::List, &prefix.unwrap_or_default())?;
            let is_visible = move |object: &ObjectMeta| connection.apply_fault(Access::List, &object.location).is_ok();
            Ok::<_, object_store::Error>(listing.try_filter(move |object| std::future::ready(is_visible(object))))
        };
        list.try_flatten_stream().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.send_read(self.objects.list_with_delimiter(prefix)).await
    }

    async fn put_multipart_opts(&self, path: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        panic!("unexpected multipart upload of {path}")
    }

    async fn copy_opts(&self, source: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        panic!("unexpected copy of {source}")
    }
}
