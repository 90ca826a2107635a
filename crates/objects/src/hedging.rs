//! Bounds the time that a request waits for an unresponsive server or connection.
//!
//! A read that makes no progress is sent again while the first attempt continues, and the first complete response wins.
//! A read that receives bytes is never repeated, so a saturated link gets no more load. The client library retries a
//! request that times out.

mod upload_window;

use std::time::Duration;

use async_trait::async_trait;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use http::{Method, StatusCode};
use object_store::client::{HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService};
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::{sleep, timeout};

use self::upload_window::UploadWindow;
use crate::transport::get_content_length;

/// Above the p99 of S3's time to first byte, so that few healthy reads are repeated. It doubles with each attempt.
const HEDGE_DELAY: Duration = Duration::from_millis(250);
const HEDGE_BYTES_PER_SECOND: f64 = 50e6;
const MAX_ATTEMPTS: u32 = 4;
/// Bounds the added load when the whole store is slow.
const MAX_CONCURRENT_HEDGES: usize = 64;
const BASE_TIMEOUT: Duration = Duration::from_secs(10);
/// Concurrent uploads share the link.
const MIN_UPLOAD_BYTES_PER_SECOND: f64 = 250e3;
/// A deletion's body names its objects, so this allows about 50 ms for each.
const MIN_DELETION_BYTES_PER_SECOND: f64 = 2e3;
/// The body of a larger object is streamed to the caller, under the client's timeout for the whole request.
const MAX_BUFFERED_BYTES: u64 = 64 << 20;

#[derive(Debug)]
pub(crate) struct HedgingService {
    client: HttpClient,
    /// The configured delay of every request, which is not a sign of a fault.
    added_latency: Duration,
    hedge_permits: Semaphore,
    uploads: UploadWindow,
    hedges: Counter,
    failures: Counter,
}

fn get_range_length(request: &HttpRequest) -> Option<u64> {
    let range = request.headers().get(http::header::RANGE)?.to_str().ok()?;
    let (first, last) = range.strip_prefix("bytes=")?.split_once('-')?;
    Some(last.parse::<u64>().ok()?.checked_sub(first.parse().ok()?)?.saturating_add(1))
}

/// A service that throttles answers promptly, so its status must count like a timeout.
fn indicates_congestion(result: &Result<HttpResponse, HttpError>) -> bool {
    match result {
        Ok(response) => matches!(response.status(), StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE),
        Err(error) => error.kind() == HttpErrorKind::Timeout,
    }
}

impl HedgingService {
    pub fn new(client: HttpClient, added_latency: Duration, hedges: Counter, failures: Counter) -> Self {
        let hedge_permits = Semaphore::new(MAX_CONCURRENT_HEDGES);
        Self { client, added_latency, hedge_permits, uploads: UploadWindow::default(), hedges, failures }
    }

    fn record_timeout(&self, duration: Duration) -> HttpError {
        self.failures.inc();
        HttpError::new_boxed(HttpErrorKind::Timeout, format!("no response within {duration:?}").into())
    }

    async fn run_attempt(
        &self,
        request: HttpRequest,
        progress: &Notify,
        _permit: Option<SemaphorePermit<'_>>,
    ) -> Result<HttpResponse, HttpError> {
        let response = self.client.execute(request).await?;
        let length = get_content_length(&response);
        if length > MAX_BUFFERED_BYTES && response.status() != StatusCode::PARTIAL_CONTENT {
            return Ok(response);
        }
        let (parts, body) = response.into_parts();
        let chunks: Vec<_> = body.bytes_stream().inspect(|_| progress.notify_one()).try_collect().await?;
        Ok(HttpResponse::from_parts(parts, chunks.concat().into()))
    }

    fn compute_timeout(&self, request: &HttpRequest, min_bytes_per_second: f64) -> Duration {
        let transfer_time = Duration::from_secs_f64(request.body().content_length() as f64 / min_bytes_per_second);
        self.added_latency + BASE_TIMEOUT + transfer_time
    }

    async fn send_with_timeout(&self, request: HttpRequest, duration: Duration) -> Result<HttpResponse, HttpError> {
        timeout(duration, self.client.execute(request)).await.unwrap_or_else(|_| Err(self.record_timeout(duration)))
    }

    async fn send_write(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let duration = self.compute_timeout(&request, MIN_UPLOAD_BYTES_PER_SECOND);
        let permit = self.uploads.acquire_permit(request.uri().path(), request.body().content_length() as u64).await;
        let result = self.send_with_timeout(request, duration).await;
        if let Some(permit) = permit {
            permit.report_outcome(indicates_congestion(&result), duration);
        }
        result
    }

    async fn send_read(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let transfer_time =
            Duration::from_secs_f64(get_range_length(&request).unwrap_or(0) as f64 / HEDGE_BYTES_PER_SECOND);
        // Only a listing has a query. Some servers scan a whole prefix before they answer it.
        let base_timeout = if request.uri().query().is_some() { crate::REQUEST_TIMEOUT } else { BASE_TIMEOUT };
        let idle_timeout = self.added_latency + transfer_time + base_timeout;
        let progress = Notify::new();
        let mut attempts = FuturesUnordered::from_iter([self.run_attempt(request.clone(), &progress, None)]);
        loop {
            let attempt_count = attempts.len() as u32;
            let wait_for_hedge = async {
                sleep(self.added_latency + transfer_time + HEDGE_DELAY * (1 << (attempt_count - 1))).await;
                self.hedge_permits.acquire().await.expect("the semaphore is never closed")
            };
            tokio::select! {
                biased;
                result = attempts.select_next_some() => return result,
                () = progress.notified() => {}
                permit = wait_for_hedge, if attempt_count < MAX_ATTEMPTS => {
                    self.hedges.inc();
                    attempts.push(self.run_attempt(request.clone(), &progress, Some(permit)));
                }
                () = sleep(idle_timeout) => return Err(self.record_timeout(idle_timeout)),
            }
        }
    }
}

#[async_trait]
impl HttpService for HedgingService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        match *request.method() {
            Method::GET | Method::HEAD => self.send_read(request).await,
            Method::POST if request.uri().query().is_some_and(|query| query.starts_with("delete")) => {
                let duration = self.compute_timeout(&request, MIN_DELETION_BYTES_PER_SECOND);
                self.send_with_timeout(request, duration).await
            }
            // The time of completing a multipart upload does not follow from the request's size.
            Method::POST => self.client.execute(request).await,
            _ => self.send_write(request).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn throttling_indicates_congestion() {
        let build_response = |status| http::Response::builder().status(status).body(Vec::new().into()).unwrap();
        let outcomes = [200, 403, 429, 500, 503].map(|status: u16| indicates_congestion(&Ok(build_response(status))));
        assert_eq!(outcomes, [false, false, true, false, true]);
    }
}
