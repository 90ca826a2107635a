//! Bounds the time that a request waits for an unresponsive server or connection.
//!
//! A read that makes no progress is sent again while the first attempt continues, and the first complete response wins.
//! A read that receives bytes is never repeated, so a saturated link gets no more load. The client library retries a
//! request that times out.

mod request_window;
mod upload_window;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use http::{Method, StatusCode};
use object_store::client::{HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService};
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use self::request_window::{QueueKey, RequestPermit, RequestWindow};
use self::upload_window::UploadWindow;
use crate::reading::{ReadContext, ReadPriority};
use crate::transport::get_content_length;

/// Above the p99 of S3's time to first byte, so that few healthy reads are repeated. It doubles with each attempt.
const HEDGE_DELAY: Duration = Duration::from_millis(250);
const HEDGE_BYTES_PER_SECOND: f64 = 50e6;
const MAX_ATTEMPTS: u32 = 4;
/// Bounds the added load when the whole store is slow.
const MAX_CONCURRENT_HEDGES: usize = 64;
/// A response that is within this multiple of the recent latency is more likely queued in the store than lost.
const HEDGE_LATENCY_FACTOR: u32 = 3;
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// A store refuses a request promptly, so the request keeps its permit for this long afterwards.
const THROTTLING_PAUSE: Duration = Duration::from_millis(100);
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
    reads: RequestWindow,
    /// For the uploads that `uploads` does not limit.
    small_uploads: RequestWindow,
    uploads: UploadWindow,
    hedges: Counter,
    failures: Counter,
}

struct ReadOutcome {
    result: Result<HttpResponse, HttpError>,
    /// When the header of a response arrived.
    response_time: Option<Instant>,
}

/// Returns an empty string for an object that belongs to no database.
fn parse_database(path: &str) -> &str {
    path.split('/').skip_while(|part| *part != "databases").nth(1).unwrap_or_default()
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

/// `latency` is `None` if there was no response.
fn report_outcome<'a>(
    permit: RequestPermit<'a>,
    result: &Result<HttpResponse, HttpError>,
    latency: Option<Duration>,
) -> impl Future<Output = ()> + use<'a> {
    let is_congested = indicates_congestion(result);
    async move {
        if is_congested {
            permit.report_congestion();
            sleep(THROTTLING_PAUSE).await;
        } else if let Some(latency) = latency {
            permit.report_latency(latency);
        }
    }
}

impl HedgingService {
    pub fn new(client: HttpClient, added_latency: Duration, hedges: Counter, failures: Counter) -> Self {
        let hedge_permits = Semaphore::new(MAX_CONCURRENT_HEDGES);
        let (reads, small_uploads, uploads) = Default::default();
        Self { client, added_latency, hedge_permits, reads, small_uploads, uploads, hedges, failures }
    }

    async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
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

    fn record_timeout(&self, duration: Duration) -> HttpError {
        self.failures.inc();
        HttpError::new_boxed(HttpErrorKind::Timeout, format!("no response within {duration:?}").into())
    }

    async fn run_attempt(
        &self,
        request: HttpRequest,
        progress: &Notify,
        _permit: Option<SemaphorePermit<'_>>,
    ) -> ReadOutcome {
        match self.client.execute(request).await {
            Ok(response) => ReadOutcome {
                response_time: Some(Instant::now()),
                result: Self::receive_body(response, progress).await,
            },
            result => ReadOutcome { result, response_time: None },
        }
    }

    async fn receive_body(response: HttpResponse, progress: &Notify) -> Result<HttpResponse, HttpError> {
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
        let Some(permit) = permit else { return self.send_small_write(request, duration).await };
        let result = self.send_with_timeout(request, duration).await;
        permit.report_outcome(indicates_congestion(&result), duration);
        result
    }

    /// An object that belongs to no database, such as a probe, never waits for the window.
    async fn send_small_write(&self, request: HttpRequest, duration: Duration) -> Result<HttpResponse, HttpError> {
        let key = match parse_database(request.uri().path()) {
            "" => return self.send_with_timeout(request, duration).await,
            database => QueueKey::Database(database.to_owned()),
        };
        let (permit, start_time) = (self.wait_for_permit(&self.small_uploads, key).await?, Instant::now());
        let result = self.send_with_timeout(request, duration).await;
        report_outcome(permit, &result, result.is_ok().then(|| start_time.elapsed())).await;
        result
    }

    async fn wait_for_permit<'a>(
        &self,
        window: &'a RequestWindow,
        key: QueueKey,
    ) -> Result<RequestPermit<'a>, HttpError> {
        let permit = timeout(crate::REQUEST_TIMEOUT, window.acquire_permit(key)).await;
        permit.map_err(|_| self.record_timeout(crate::REQUEST_TIMEOUT))
    }

    /// Probes, markers and listings have no database in their path, and never wait for the window.
    async fn send_read(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let context = request.extensions().get::<ReadContext>().cloned().unwrap_or_default();
        context.has_server_error.store(false, Ordering::Relaxed);
        let key = match (parse_database(request.uri().path()), context.priority) {
            ("", _) => return self.send_hedged_read(request).await.result,
            (database, ReadPriority::Foreground) => QueueKey::Database(database.to_owned()),
            (_, ReadPriority::Background) => QueueKey::Background,
        };
        let (permit, start_time) = (self.wait_for_permit(&self.reads, key).await?, Instant::now());
        let ReadOutcome { result, response_time } = self.send_hedged_read(request).await;
        report_outcome(permit, &result, response_time.map(|time| time - start_time)).await;
        let has_server_error = match &result {
            Ok(response) => response.status().is_server_error(),
            Err(error) => response_time.is_some() && error.kind() != HttpErrorKind::Timeout,
        };
        context.has_server_error.store(has_server_error, Ordering::Relaxed);
        if has_server_error && context.is_single_attempt {
            return Err(HttpError::new_boxed(HttpErrorKind::Unknown, "the only attempt got a server error".into()));
        }
        result
    }

    async fn send_hedged_read(&self, request: HttpRequest) -> ReadOutcome {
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
                let latency = self.reads.get_recent_latency().saturating_sub(self.added_latency);
                let delay = (latency * HEDGE_LATENCY_FACTOR).clamp(HEDGE_DELAY, MAX_HEDGE_DELAY);
                sleep(self.added_latency + transfer_time + delay * (1 << (attempt_count - 1))).await;
                self.hedge_permits.acquire().await.expect("the semaphore is never closed")
            };
            tokio::select! {
                biased;
                outcome = attempts.select_next_some() => return outcome,
                () = progress.notified() => {}
                permit = wait_for_hedge, if attempt_count < MAX_ATTEMPTS => {
                    self.hedges.inc();
                    attempts.push(self.run_attempt(request.clone(), &progress, Some(permit)));
                }
                () = sleep(idle_timeout) => {
                    return ReadOutcome { result: Err(self.record_timeout(idle_timeout)), response_time: None };
                }
            }
        }
    }
}

#[derive(Debug)]
pub(crate) struct SharedHedgingService(pub Arc<HedgingService>);

#[async_trait]
impl HttpService for SharedHedgingService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        // In a task of its own, a request returns its permit also while its caller does not poll it.
        let service = self.0.clone();
        let task = AbortOnDropHandle::new(tokio::spawn(async move { service.send_request(request).await }));
        task.await.unwrap_or_else(|error| Err(HttpError::new(HttpErrorKind::Unknown, error)))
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
