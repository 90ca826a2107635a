//! Bounds a node's concurrent requests to etcd or its relay. A request's timeout begins after its admission, so a burst costs
//! latency, and causes neither timeouts nor the retries that would prolong it.

use std::time::Duration;

use branchline_types::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

const MAX_CONCURRENT_REQUESTS: usize = 64;
/// A request stops waiting for its admission if no other has succeeded for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Admission {
    permits: Semaphore,
    last_success_time: Mutex<Instant>,
}

impl Default for Admission {
    fn default() -> Self {
        Self { permits: Semaphore::new(MAX_CONCURRENT_REQUESTS), last_success_time: Mutex::new(Instant::now()) }
    }
}

impl Admission {
    /// Requests start in the order of the calls.
    pub async fn run_request<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        let mut acquisition = std::pin::pin!(self.permits.acquire());
        let _permit = loop {
            match timeout(STALL_TIMEOUT, &mut acquisition).await {
                Ok(permit) => break permit,
                Err(_) if self.last_success_time.lock().elapsed() < STALL_TIMEOUT => {}
                Err(_) => {
                    return Err(Error::unavailable(format!("etcd has answered no request for {STALL_TIMEOUT:?}")));
                }
            }
        };
        request.await.inspect(|_| *self.last_success_time.lock() = Instant::now())
    }
}

#[tokio::test(start_paused = true)]
async fn burst_waits_while_requests_succeed_and_fails_during_an_outage() {
    for (request_duration, expected_success_count, expected_seconds) in [(1, 640, 10), (60, 64, 60)] {
        let (admission, start_time) = (Admission::default(), Instant::now());
        let send_request = |_| {
            admission.run_request(async {
                tokio::time::sleep(Duration::from_secs(request_duration)).await;
                Ok(())
            })
        };
        let results = futures::future::join_all((0..10 * MAX_CONCURRENT_REQUESTS).map(send_request)).await;
        let success_count = results.iter().filter(|result| result.is_ok()).count();
        assert_eq!((success_count, start_time.elapsed().as_secs()), (expected_success_count, expected_seconds));
    }
}
