//! Lets a starting node wait for etcd instead of exiting, because nothing may restart it.

use std::time::Duration;

use branchline_types::Result;
use tokio::time::Instant;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// Clients skip a closed port at once, but wait for one that a starting node has opened.
const LISTENING_NODE_TIMEOUT: Duration = Duration::from_secs(10);

/// For a node that has opened its ports.
pub async fn retry_while_unavailable<T, F: Future<Output = Result<T>>>(operation: impl Fn() -> F) -> Result<T> {
    retry_with_timeout(LISTENING_NODE_TIMEOUT, operation).await
}

/// Repeats `operation` after each retryable error. A failed attempt can have committed its writes.
pub async fn retry_with_timeout<T, F: Future<Output = Result<T>>>(
    timeout: Duration,
    operation: impl Fn() -> F,
) -> Result<T> {
    let start_time = Instant::now();
    let mut is_reported = false;
    loop {
        match operation().await {
            Err(error) if error.is_retryable() && start_time.elapsed() < timeout => {
                if !std::mem::replace(&mut is_reported, true) {
                    tracing::warn!(%error, "waiting for etcd; a new one needs `branchline deployment initialize`");
                }
            }
            result => return result,
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}
