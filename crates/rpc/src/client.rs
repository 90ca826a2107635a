//! The calling side.

use std::error::Error as _;
use std::time::Duration;

use branchline_types::{Error, Result, Secret};
use branchline_wire::{Credential, Scope};

use crate::Call;

/// Clones share one connection pool.
#[derive(Clone)]
pub struct RpcClient {
    http: reqwest::Client,
    credential: Credential,
}

impl RpcClient {
    pub fn new(cluster_secret: &Secret) -> Self {
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().expect("static client settings");
        Self { http, credential: Credential::issue(cluster_secret, Scope::Node) }
    }

    /// Sends `request` once to a node's control address. A transport failure or a timeout is `Unavailable`.
    pub async fn send_call<C: Call>(&self, address: &str, request: &C, timeout: Duration) -> Result<C::Response> {
        let exchange = async {
            let url = format!("http://{address}/rpc/{}", C::METHOD);
            let request = self.http.post(url).bearer_auth(self.credential.token.expose_value()).json(request);
            request.timeout(timeout).send().await?.error_for_status()?.json::<Result<C::Response>>().await
        };
        exchange.await.map_err(|error: reqwest::Error| {
            let cause = std::iter::successors(error.source(), |&cause| cause.source()).last().unwrap_or(&error);
            Error::unavailable(format!("{} to {address} failed: {cause}", C::METHOD))
        })?
    }
}
