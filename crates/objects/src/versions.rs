//! Reads the versions that a versioned bucket keeps of a deleted or overwritten object.
//!
//! `object_store` can read a version but cannot list them. The request for one passes through the other wrappers as an
//! extension of `GetOptions`, so it reaches the object's endpoint, and only if that is the cluster's.

use std::fmt::{self, Display};

use async_trait::async_trait;
use branchline_types::Error;
use bytes::Bytes;
use futures::stream::BoxStream;
use object_store::aws::{AmazonS3, AwsAuthorizer};
use object_store::client::{HttpConnector, HttpRequestBody};
use object_store::path::Path;
use object_store::{
    ClientOptions, CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;

use crate::transport::InstrumentedConnector;
use crate::verified::convert_error;

#[derive(Clone, Copy)]
struct VersionIndex(usize);

/// Index 0 is the newest version. Returns `None` if the bucket has no version with that index, or keeps no versions.
pub async fn read_object_version(
    objects: &dyn ObjectStore,
    path: &Path,
    version_index: usize,
) -> branchline_types::Result<Option<Bytes>> {
    let mut options = GetOptions::new();
    options.extensions.insert(VersionIndex(version_index));
    match objects.get_opts(path, options).await {
        Ok(response) if response.meta.version.is_some() => response.bytes().await.map(Some),
        Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(None),
        Err(error) => Err(error),
    }
    .map_err(Error::unavailable)
}

#[derive(Deserialize)]
struct ListVersionsResult {
    #[serde(default, rename = "Version")]
    versions: Vec<Version>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Version {
    key: String,
    version_id: String,
}

#[derive(Debug)]
pub(crate) struct VersionedStore {
    pub store: AmazonS3,
    /// A client is built for each listing, because those are rare and a client loads the system's certificates.
    pub connector: InstrumentedConnector,
    pub client_options: ClientOptions,
    pub bucket_url: String,
    pub region: String,
}

impl VersionedStore {
    /// Newest first, without deletion markers.
    async fn list_version_ids(&self, path: &Path) -> branchline_types::Result<Vec<String>> {
        let url =
            format!("{}?versions=&prefix={}", self.bucket_url, utf8_percent_encode(path.as_ref(), NON_ALPHANUMERIC));
        let mut request = http::Request::get(url).body(HttpRequestBody::empty()).map_err(Error::invalid_input)?;
        let credential = self.store.credentials().get_credential().await.map_err(Error::unavailable)?;
        let authorizer = AwsAuthorizer::new(&credential, "s3", &self.region);
        authorizer.try_authorize(&mut request, None).map_err(Error::invalid_input)?;
        let client = self.connector.connect(&self.client_options).map_err(Error::internal)?;
        let response = client.execute(request).await.map_err(Error::unavailable)?;
        let status = response.status();
        if !status.is_success() {
            return Err(Error::unavailable(format!("listing the versions of {path} failed with HTTP status {status}")));
        }
        let body = response.into_body().bytes().await.map_err(Error::unavailable)?;
        let listing: ListVersionsResult = quick_xml::de::from_reader(&body[..]).map_err(Error::unavailable)?;
        let versions = listing.versions.into_iter().filter(|version| version.key == path.as_ref());
        Ok(versions.map(|version| version.version_id).collect())
    }
}

impl Display for VersionedStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.store.fmt(formatter)
    }
}

#[async_trait]
impl ObjectStore for VersionedStore {
    async fn get_opts(&self, location: &Path, mut options: GetOptions) -> Result<GetResult> {
        if let Some(VersionIndex(version_index)) = options.extensions.remove() {
            let version_ids = self.list_version_ids(location).await.map_err(convert_error)?;
            let Some(version_id) = version_ids.into_iter().nth(version_index) else {
                let source = format!("no version has index {version_index}").into();
                return Err(object_store::Error::NotFound { path: location.to_string(), source });
            };
            options.version = Some(version_id.clone());
            let mut response = self.store.get_opts(location, options).await?;
            // Some servers omit the header for the version `null`, which an object from before versioning has.
            response.meta.version = Some(version_id);
            return Ok(response);
        }
        self.store.get_opts(location, options).await
    }

    async fn put_opts(&self, location: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.store.put_opts(location, payload, options).await
    }

    async fn put_multipart_opts(
        &self,
        location: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.store.put_multipart_opts(location, options).await
    }

    fn delete_stream(&self, locations: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.store.delete_stream(locations)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.store.list(prefix)
    }

    fn list_with_offset(&self, prefix: Option<&Path>, offset: &Path) -> BoxStream<'static, Result<ObjectMeta>> {
        self.store.list_with_offset(prefix, offset)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.store.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.store.copy_opts(from, to, options).await
    }
}
