//! Connects to the object store: any S3 service, or several that share the objects.
//!
//! Endpoints come only from [`ObjectStoreConfig`]. If it has a key, no other source of credentials is consulted. Reads
//! are hedged. Every HTTP request is counted and, for local clusters and benchmarks, can be delayed as a public object
//! store would delay it.
//!
//! ```
//! use branchline_objects::{LatencyProfile, ObjectStoreConfig, open_object_store};
//! use branchline_types::Secret;
//!
//! let config = ObjectStoreConfig {
//!     endpoints: vec!["http://127.0.0.1:9000".to_owned()],
//!     bucket: "branchline".to_owned(),
//!     region: "us-east-1".to_owned(),
//!     virtual_hosted_style: false,
//!     access_key_id: Some("branchline".to_owned()),
//!     secret_access_key: Some(Secret::new("example")),
//!     ca_file: None,
//!     kms_key_id: None,
//!     allow_plaintext: false,
//!     added_latency: LatencyProfile::S3,
//! };
//! let objects = open_object_store(&config, &mut Default::default())?;
//! # Ok::<(), branchline_types::Error>(())
//! ```

mod absence;
mod credentials;
mod hedging;
mod latency;
mod listing;
mod marker;
mod partitioned;
mod probe;
mod reading;
#[cfg(test)]
mod tests;
mod transport;
mod verified;
mod versions;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

pub use absence::classify_not_found;
use branchline_types::{Error, Result, ResultExt, Secret};
pub use latency::LatencyProfile;
pub use marker::{Bucket, ClusterBucket};
use object_store::aws::{AmazonS3Builder, AwsAuthorizer};
use object_store::client::{HttpConnector, HttpRequestBody, ReqwestConnector};
use object_store::{Certificate, ClientOptions, ObjectStore};
pub use probe::build_probe_path;
use prometheus_client::registry::Registry;
pub use reading::{ReadPriority, read_object};
use serde::{Deserialize, Serialize};
pub use verified::{SuccessTimes, UploadCheck};
pub use versions::read_object_version;

use crate::credentials::{Environment, add_credentials, read_process_variable};
use crate::transport::InstrumentedConnector;
use crate::versions::VersionedStore;

/// A large transfer on a slow link must be able to finish. `hedging` has shorter timeouts for most requests.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ObjectStoreConfig {
    /// URLs of S3 services. Each object is on one of them, chosen by a hash of its name, so the list and its order
    /// must be the same on every node and must never change.
    pub endpoints: Vec<String>,
    pub bucket: String,
    pub region: String,
    /// Omits the bucket from request paths. It is off because self-hosted services need a DNS name for each bucket to
    /// support it. Turn it on if the host names in `endpoints` include the bucket; see journal/object-requests.md.
    #[serde(default)]
    pub virtual_hosted_style: bool,
    /// Without a key, credentials come from the environment, a web identity, the container or the instance's role.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub access_key_id: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub secret_access_key: Option<Secret>,
    /// PEM certificates of authorities to trust besides the system's.
    pub ca_file: Option<PathBuf>,
    /// The service encrypts each new object with this KMS key. Without it, the bucket's default encryption applies.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kms_key_id: Option<String>,
    /// Lets a node use an `http` endpoint off loopback. It saves CPU, and is off because all data is then readable on
    /// the network. Turn it on in a network that is already encrypted; see journal/node-tls.md.
    #[serde(default)]
    pub allow_plaintext: bool,
    /// Off by default, because a real object store has its own latency. Turn it on to measure against a local S3
    /// server; see journal/local-cluster.md.
    #[serde(default)]
    pub added_latency: LatencyProfile,
}

/// Builds a client without contacting the store, and registers its counters in `metrics`.
pub fn open_bucket(config: &ObjectStoreConfig, metrics: &mut Registry) -> Result<Bucket> {
    open_in_environment(config, metrics, &read_process_variable)
}

/// Like [`open_bucket`], for a caller that belongs to no cluster.
pub fn open_object_store(config: &ObjectStoreConfig, metrics: &mut Registry) -> Result<Arc<dyn ObjectStore>> {
    Ok(open_bucket(config, metrics)?.get_unverified_store())
}

fn configure_client(config: &ObjectStoreConfig, endpoint: &str, environment: Environment) -> Result<AmazonS3Builder> {
    let builder = AmazonS3Builder::new()
        .with_endpoint(endpoint.trim_end_matches('/'))
        .with_virtual_hosted_style_request(config.virtual_hosted_style)
        .with_bucket_name(&config.bucket)
        .with_region(&config.region)
        // The service then refuses an upload that changed in transit, before other copies are deleted. Every S3 service
        // verifies a signed payload, whereas some ignore checksum headers.
        .with_unsigned_payload(false)
        .with_client_options(build_client_options(config, endpoint)?);
    let builder = match &config.kms_key_id {
        // Without a bucket key, each ranged read would also be a request to KMS.
        Some(key_id) => builder.with_sse_kms_encryption(key_id).with_bucket_key(true),
        None => builder,
    };
    add_credentials(builder, config, environment)
}

fn open_in_environment(config: &ObjectStoreConfig, metrics: &mut Registry, environment: Environment) -> Result<Bucket> {
    let connector = InstrumentedConnector::new(config.added_latency, metrics);
    let open_endpoint = |endpoint: &String| -> Result<Arc<dyn ObjectStore>> {
        let builder = configure_client(config, endpoint, environment)?.with_http_connector(connector.clone());
        Ok(Arc::new(VersionedStore {
            store: builder.build().map_err(Error::invalid_input)?,
            connector: connector.clone(),
            client_options: build_client_options(config, endpoint)?,
            bucket_url: format_bucket_url(config, endpoint),
            region: config.region.clone(),
        }))
    };
    if config.endpoints.is_empty() {
        return Err(Error::invalid_input("object_store.endpoints is empty"));
    }
    config.endpoints.iter().map(open_endpoint).collect::<Result<_>>().map(Bucket::new)
}

fn build_client_options(config: &ObjectStoreConfig, endpoint: &str) -> Result<ClientOptions> {
    let is_plaintext = match endpoint.parse::<http::Uri>().ok().as_ref().and_then(http::Uri::scheme_str) {
        Some("http") => true,
        Some("https") => false,
        _ => {
            return Err(Error::invalid_input(format!(
                "object store endpoint {endpoint:?} is not an HTTP or HTTPS URL"
            )));
        }
    };
    let options = ClientOptions::new().with_allow_http(is_plaintext).with_timeout(REQUEST_TIMEOUT);
    let Some(path) = &config.ca_file else { return Ok(options) };
    let bundle = std::fs::read(path).map_err(Error::invalid_input);
    let authorities = bundle.and_then(|bundle| Certificate::from_pem_bundle(&bundle).map_err(Error::invalid_input));
    Ok(authorities.add_context(|| path.display())?.into_iter().fold(options, ClientOptions::with_root_certificate))
}

fn format_bucket_url(config: &ObjectStoreConfig, endpoint: &str) -> String {
    let path = if config.virtual_hosted_style { "" } else { &config.bucket };
    format!("{}/{path}", endpoint.trim_end_matches('/'))
}

/// Amazon requires the region outside us-east-1, and refuses it there.
fn format_bucket_configuration(region: &str) -> String {
    if region == "us-east-1" {
        return String::new();
    }
    let region = region.replace('&', "&amp;").replace('<', "&lt;");
    format!(
        "<CreateBucketConfiguration xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">\
         <LocationConstraint>{region}</LocationConstraint></CreateBucketConfiguration>"
    )
}

/// Creates the bucket at each endpoint that lacks it. An existing bucket can be another account's.
pub async fn create_bucket(config: &ObjectStoreConfig) -> Result<()> {
    for endpoint in &config.endpoints {
        let store =
            configure_client(config, endpoint, &read_process_variable)?.build().map_err(Error::invalid_input)?;
        let credential = store.credentials().get_credential().await.map_err(Error::unavailable)?;
        let url = format_bucket_url(config, endpoint);
        let body = HttpRequestBody::from(format_bucket_configuration(&config.region));
        let mut request = http::Request::put(&url).body(body).map_err(Error::invalid_input)?;
        let authorizer = AwsAuthorizer::new(&credential, "s3", &config.region);
        authorizer.try_authorize(&mut request, None).map_err(Error::invalid_input)?;
        let client =
            ReqwestConnector::default().connect(&build_client_options(config, endpoint)?).map_err(Error::internal)?;
        let status = client.execute(request).await.map_err(Error::unavailable)?.status();
        if !status.is_success() && status != http::StatusCode::CONFLICT {
            return Err(Error::unavailable(format!("creating the bucket {url} failed with HTTP status {status}")));
        }
    }
    Ok(())
}
