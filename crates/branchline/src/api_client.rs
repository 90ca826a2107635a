//! Finds a cluster's controllers and calls their HTTP API.
//!
//! Every attempt of a request carries the same idempotency key, so the client can repeat a request whose outcome is
//! unknown, on any controller, and it still acts only once.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use branchline_controller::api::{ErrorBody, IDEMPOTENCY_KEY_HEADER};
use branchline_local_cluster::{LocalCluster, ProcessState, Role, get_default_directory};
use branchline_runtime::generate_secret;
use branchline_types::{Error, Result, Secret};
use branchline_wire::load_client_config;
use reqwest::{Client, ClientBuilder, Method, RequestBuilder, Url};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::values::is_plaintext_off_loopback;

/// Counted from a request's first failure.
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Applies when another controller could take the request.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(next_help_heading = "Global options")]
pub struct ClusterLocation {
    /// Directory of a local cluster [env: BRANCHLINE_CLUSTER_DIR]
    #[arg(long, global = true, value_name = "DIRECTORY")]
    cluster_dir: Option<PathBuf>,
    /// URLs of a remote cluster's controllers, separated by commas [env: BRANCHLINE_API]
    #[arg(long, global = true, value_name = "URL", conflicts_with = "cluster_dir")]
    api: Option<String>,
    /// File that holds the API token [env: BRANCHLINE_TOKEN holds the token itself]
    #[arg(long, global = true, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Certificate of a remote cluster's authority, instead of the system's [env: BRANCHLINE_CA_FILE]
    #[arg(long, global = true, value_name = "FILE")]
    ca_file: Option<PathBuf>,
}

fn read_variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

impl ClusterLocation {
    pub fn get_cluster_directory(&self) -> Result<PathBuf> {
        let directory = self.cluster_dir.clone().or_else(|| read_variable("BRANCHLINE_CLUSTER_DIR").map(PathBuf::from));
        directory.map_or_else(get_default_directory, Ok)
    }

    pub fn get_ca_file(&self) -> Option<PathBuf> {
        self.ca_file.clone().or_else(|| read_variable("BRANCHLINE_CA_FILE").map(PathBuf::from))
    }

    fn read_token_file(&self) -> Result<Option<Secret>> {
        let Some(path) = &self.token_file else { return Ok(None) };
        let build_error = |error| Error::invalid_input(format!("cannot read --token-file {}: {error}", path.display()));
        Ok(Some(Secret::new(std::fs::read_to_string(path).map_err(build_error)?.trim())))
    }

    pub fn read_remote_token(&self) -> Result<Secret> {
        (self.read_token_file()?)
            .or_else(|| read_variable("BRANCHLINE_TOKEN").map(|token| Secret::new(token.trim())))
            .ok_or_else(|| Error::invalid_input("a remote cluster needs --token-file or BRANCHLINE_TOKEN"))
    }

    /// A flag takes precedence over any variable, and `BRANCHLINE_API` over `BRANCHLINE_CLUSTER_DIR`.
    pub fn create_api_client(&self) -> Result<ApiClient> {
        let api = self.api.clone().or_else(|| read_variable("BRANCHLINE_API").filter(|_| self.cluster_dir.is_none()));
        let Some(api) = api else {
            let client =
                ApiClient::connect_to_local_cluster(&LocalCluster::open_directory(&self.get_cluster_directory()?)?)?;
            return Ok(ApiClient { token: self.read_token_file()?.unwrap_or(client.token), ..client });
        };
        ApiClient::new(Client::builder(), api.split(',').map(str::trim), self.read_remote_token()?, self.get_ca_file())
    }
}

pub struct ApiClient {
    http: Client,
    controllers: Vec<Url>,
    /// Advances when that controller fails.
    controller_index: AtomicUsize,
    token: Secret,
}

impl ApiClient {
    pub fn connect_to_local_cluster(cluster: &LocalCluster) -> Result<Self> {
        let mut controllers = cluster.list_node_statuses();
        controllers.retain(|node| node.role == Role::Controller);
        controllers.sort_by_key(|node| node.state != ProcessState::Running);
        if controllers.iter().all(|node| node.state == ProcessState::Stopped) {
            return Err(Error::unavailable(format!(
                "no controller of the cluster in {} is running; run `branchline cluster up`",
                cluster.get_directory().display()
            )));
        }
        let urls = controllers.iter().map(|node| node.url.as_str());
        Self::new(Client::builder().no_proxy(), urls, cluster.get_api_token().clone(), cluster.get_ca_file())
    }

    fn new<'a>(
        builder: ClientBuilder,
        urls: impl Iterator<Item = &'a str>,
        token: Secret,
        ca_file: Option<PathBuf>,
    ) -> Result<Self> {
        let parse_url = |text: &str| {
            Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https")).ok_or_else(|| {
                Error::invalid_input(format!("API address {text:?} is not a URL such as https://control-1:7400"))
            })
        };
        let controllers: Vec<Url> = urls.map(parse_url).collect::<Result<_>>()?;
        if let Some(url) = controllers.iter().find(|url| is_plaintext_off_loopback(url)) {
            return Err(Error::invalid_input(format!(
                "API address {url} would send the token in plaintext: use https"
            )));
        }
        let builder = match &ca_file {
            Some(path) => builder.tls_backend_preconfigured(load_client_config(path)?.as_ref().clone()),
            None if controllers.iter().any(|url| url.scheme() == "https") => builder,
            // Loading the system's root certificates takes longer than most requests.
            None => builder.tls_certs_only([]),
        };
        let http = builder.connect_timeout(CONNECT_TIMEOUT).build().map_err(convert_http_error)?;
        Ok(Self { http, controllers, controller_index: AtomicUsize::new(0), token })
    }

    /// `path` has the segments that follow `/v1`.
    pub async fn get_resource<R: DeserializeOwned>(&self, path: &[&str]) -> Result<R> {
        self.send_request(Method::GET, path, |request| request).await
    }

    pub async fn delete_resource<R: DeserializeOwned>(&self, path: &[&str]) -> Result<R> {
        self.send_request(Method::DELETE, path, |request| request).await
    }

    /// Sends a POST request without a body.
    pub async fn run_action<R: DeserializeOwned>(&self, path: &[&str]) -> Result<R> {
        self.send_request(Method::POST, path, |request| request).await
    }

    pub async fn send_body<R: DeserializeOwned>(
        &self,
        method: Method,
        path: &[&str],
        body: &impl Serialize,
    ) -> Result<R> {
        self.send_request(method, path, |request| request.json(body)).await
    }

    pub async fn send_request<R: DeserializeOwned>(
        &self,
        method: Method,
        path: &[&str],
        add_parameters: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<R> {
        let idempotency_key = generate_secret();
        let mut deadline = None;
        // A dead controller's error must not hide the cause that a live one gave.
        let mut last_messages = BTreeMap::new();
        loop {
            let index = self.controller_index.load(Ordering::Relaxed);
            let controller = &self.controllers[index];
            let request = self.http.request(method.clone(), append_path(controller, &[&["v1"], path].concat()));
            let request = request.bearer_auth(self.token.expose_value());
            let request = add_parameters(request.header(IDEMPOTENCY_KEY_HEADER, idempotency_key.expose_value()));
            let error = tokio::select! {
                result = receive_response(request) => match result {
                    Err(error) if error.is_retryable() => error,
                    result => return result,
                },
                error = self.wait_for_controller_failure(controller) => error,
            };
            last_messages.insert(index, error.message);
            if Instant::now() > *deadline.get_or_insert_with(|| Instant::now() + RETRY_TIMEOUT) {
                let mut messages: Vec<String> = last_messages.into_values().collect();
                messages.dedup();
                return Err(Error::unavailable(messages.join("; ")));
            }
            self.controller_index.store((index + 1) % self.controllers.len(), Ordering::Relaxed);
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    /// A request may take any time, so health checks tell a slow operation from a hung controller.
    async fn wait_for_controller_failure(&self, controller: &Url) -> Error {
        let timeout = if self.controllers.len() > 1 { FAILOVER_TIMEOUT } else { RETRY_TIMEOUT };
        loop {
            tokio::time::sleep(HEALTH_CHECK_INTERVAL).await;
            if let Err(error) = self.http.get(append_path(controller, &["health"])).timeout(timeout).send().await {
                return convert_http_error(error);
            }
        }
    }
}

fn append_path(base: &Url, segments: &[&str]) -> Url {
    let mut url = base.clone();
    url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().extend(segments);
    url
}

async fn receive_response<R: DeserializeOwned>(request: RequestBuilder) -> Result<R> {
    let response = request.send().await.map_err(convert_http_error)?;
    let status = response.status();
    let url = response.url().clone();
    let body = response.bytes().await.map_err(convert_http_error)?;
    if status.is_success() {
        return serde_json::from_slice(&body)
            .map_err(|error| Error::internal(format!("unexpected response from {url}: {error}")));
    }
    Err(serde_json::from_slice::<ErrorBody>(&body).map(|body| body.error).unwrap_or_else(|_| {
        // A proxy in front of the controllers answers in its own format.
        let message = format!("{url} answered with HTTP status {status}");
        if status.is_server_error() { Error::unavailable(message) } else { Error::internal(message) }
    }))
}

fn convert_http_error(error: reqwest::Error) -> Error {
    let is_malformed = error.is_builder();
    let cause = format!("{:#}", anyhow::Error::from(error));
    if is_malformed {
        Error::invalid_input(cause)
    } else if cause.contains("invalid peer certificate") {
        Error::unauthorized(format!("{cause}; pass the cluster's ca.crt as --ca-file or BRANCHLINE_CA_FILE"))
    } else {
        Error::unavailable(format!("the controller did not answer: {cause}"))
    }
}
