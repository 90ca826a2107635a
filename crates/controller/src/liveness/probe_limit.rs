//! Bounds the concurrency and the rate of probes that many servers ask for at once (journal/control-plane.md).
//!
//! One lost page server gives hundreds of servers a storage fault. Their comparisons would congest the network, which causes
//! further faults.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until};

const MAX_CONCURRENT_PROBES: usize = 16;
/// A probe that finds a fault takes longer, so only those of healthy hosts are paced.
const MIN_PERMIT_DURATION: Duration = Duration::from_millis(400);

#[derive(Clone)]
pub struct ProbeLimit(Arc<Semaphore>);

/// Dropping it without a probe admits the next one at once.
pub struct ProbePermit(OwnedSemaphorePermit);

impl Default for ProbeLimit {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_CONCURRENT_PROBES)))
    }
}

impl ProbeLimit {
    pub async fn acquire_permit(self) -> ProbePermit {
        ProbePermit(self.0.acquire_owned().await.expect("the semaphore is never closed"))
    }
}

impl ProbePermit {
    pub async fn run_probe<T>(self, probe: impl Future<Output = T>) -> T {
        let release_time = Instant::now() + MIN_PERMIT_DURATION;
        let result = probe.await;
        tokio::spawn(async move {
            sleep_until(release_time).await;
            drop(self.0);
        });
        result
    }
}

#[tokio::test(start_paused = true)]
async fn probes_are_paced_but_their_results_and_skipped_probes_are_not() {
    for (probe_millis, expected_millis) in [(None, 0), (Some(10), 3 * 400 + 10), (Some(1000), 4 * 1000)] {
        let (limit, start_time) = (ProbeLimit::default(), Instant::now());
        let run_probe = async |_| {
            let permit = limit.clone().acquire_permit().await;
            if let Some(millis) = probe_millis {
                permit.run_probe(tokio::time::sleep(Duration::from_millis(millis))).await;
            }
        };
        futures::future::join_all((0..64).map(run_probe)).await;
        assert_eq!(start_time.elapsed().as_millis(), expected_millis, "probe_millis={probe_millis:?}");
    }
}
