//! The calling side.

use std::error::Error as _;
use std::time::Duration;

use branchline_types::{Error, Result, Secret};
use branchline_wire::{Credential, NodeTls, Scope};

use crate::{Call, IDLE_TIMEOUT};

/// For each node. After a burst of calls, idle connections would otherwise use up that node's limit for all callers.
const MAX_IDLE_CONNECTIONS: usize = 32;

/// Returns the settings of a client that calls nodes, and trusts no authority but the cluster's.
pub fn configure_http_client(tls: Option<&NodeTls>) -> reqwest::ClientBuilder {
    // A request must not be sent on a connection that the server is closing.
    let builder = reqwest::Client::builder().no_proxy().pool_idle_timeout(IDLE_TIMEOUT / 2);
    let builder = builder.pool_max_idle_per_host(MAX_IDLE_CONNECTIONS);
    match tls {
        Some(tls) => builder.tls_backend_preconfigured(tls.get_client_config().as_ref().clone()),
        // An empty set of root certificates avoids loading the system's, which takes tens of milliseconds.
        None => builder.tls_certs_only([]),
    }
}

/// Clones share one connection pool.
#[derive(Clone)]
pub struct RpcClient {
    http: reqwest::Client,
    scheme: &'static str,
    credential: Credential,
}

impl RpcClient {
    pub fn new(cluster_secret: &Secret, tls: Option<&NodeTls>) -> Self {
        let http = configure_http_client(tls).build().expect("static client settings");
        let scheme = if tls.is_some() { "https" } else { "http" };
        Self { http, scheme, credential: Credential::issue(cluster_secret, Scope::Node) }
    }

    /// Sends `request` once to a node's control address. A transport failure or a timeout is `Unavailable`.
    pub async fn send_call<C: Call>(&self, address: &str, request: &C, timeout: Duration) -> Result<C::Response> {
        let exchange = async {
            let url = format!("{}://{address}/rpc/{}", self.scheme, C::METHOD);
            let request = self.http.post(url).bearer_auth(self.credential.token.expose_value()).json(request);
            request.timeout(timeout).send().await?.error_for_status()?.json::<Result<C::Response>>().await
        };
        exchange.await.map_err(|error: reqwest::Error| {
            let cause = std::iter::successors(error.source(), |&cause| cause.source()).last().unwrap_or(&error);
            Error::unavailable(format!("{} to {address} failed: {cause}", C::METHOD))
        })?
    }
}
