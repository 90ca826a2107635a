//! Counts and delays HTTP requests. At this layer each retry, listing page and upload part is one request, as in a
//! provider's bill.

use std::time::Duration;

use async_trait::async_trait;
use http::{Method, StatusCode};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;

use crate::LatencyProfile;
use crate::hedging::{HedgingService, SharedHedgingService};
use crate::listing::ListingCheck;

#[derive(Clone, Debug, Default)]
pub(crate) struct InstrumentedConnector {
    latency: LatencyProfile,
    requests: Family<[(&'static str, String); 1], Counter>,
    failures: Counter,
    hedges: Counter,
    written_bytes: Counter,
    read_bytes: Counter,
}

impl InstrumentedConnector {
    pub fn new(latency: LatencyProfile, metrics: &mut Registry) -> Self {
        let connector = Self { latency, ..Self::default() };
        let metrics = metrics.sub_registry_with_prefix("object_store");
        metrics.register("requests", "HTTP requests to the object store", connector.requests.clone());
        metrics.register("failures", "Requests with no response or status 403, 429 or 5xx", connector.failures.clone());
        metrics.register("hedged_requests", "Reads sent again while unanswered", connector.hedges.clone());
        metrics.register("written_bytes", "Bytes in request bodies", connector.written_bytes.clone());
        metrics.register("read_bytes", "Bytes in response bodies", connector.read_bytes.clone());
        connector
    }
}

impl HttpConnector for InstrumentedConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        let client = HttpClient::new(InstrumentedService { client, connector: self.clone() });
        let added_latency = if let LatencyProfile::Fixed(delay) = self.latency { delay } else { Duration::ZERO };
        let client = HedgingService::new(client, added_latency, self.hedges.clone(), self.failures.clone());
        Ok(HttpClient::new(ListingCheck(HttpClient::new(SharedHedgingService(client.into())))))
    }
}

#[derive(Debug)]
struct InstrumentedService {
    client: HttpClient,
    connector: InstrumentedConnector,
}

#[async_trait]
impl HttpService for InstrumentedService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let InstrumentedConnector { latency, requests, failures, written_bytes, read_bytes, .. } = &self.connector;
        let has_response_body = request.method() != Method::HEAD;
        let request_bytes = request.body().content_length() as u64;
        requests.get_or_create(&[("method", request.method().to_string())]).inc();
        written_bytes.inc_by(request_bytes);
        let first_byte_delay = latency.sample_first_byte_delay(&mut rand::rng());
        add_delay(first_byte_delay + latency.compute_transfer_delay(request_bytes)).await;

        let response = self.client.execute(request).await.inspect_err(|_| _ = failures.inc())?;
        let status = response.status();
        if status.is_server_error() || matches!(status, StatusCode::FORBIDDEN | StatusCode::TOO_MANY_REQUESTS) {
            failures.inc();
        }
        let response_bytes = if has_response_body { get_content_length(&response) } else { 0 };
        read_bytes.inc_by(response_bytes);
        add_delay(latency.compute_transfer_delay(response_bytes)).await;
        Ok(response)
    }
}

/// Returns 0 if the response does not state it.
pub(crate) fn get_content_length(response: &HttpResponse) -> u64 {
    response
        .headers()
        .get(http::header::CONTENT_LENGTH)
        .and_then(|value| value.to_str().ok()?.parse().ok())
        .unwrap_or(0)
}

/// Tokio rounds every sleep up to a millisecond, so a much shorter one is omitted.
async fn add_delay(delay: Duration) {
    if delay >= Duration::from_micros(250) {
        tokio::time::sleep(delay).await;
    }
}
