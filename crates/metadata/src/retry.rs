//! Lets a starting node wait for etcd instead of exiting, because nothing may restart it.

use std::time::Duration;

use branchline_types::Result;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Repeats `operation` after each retryable error, without a timeout. A failed attempt can have committed its writes.
pub async fn retry_while_unavailable<T, F: Future<Output = Result<T>>>(operation: impl Fn() -> F) -> Result<T> {
    let mut is_reported = false;
    loop {
        match operation().await {
            Err(error) if error.is_retryable() => {
                if !std::mem::replace(&mut is_reported, true) {
                    tracing::warn!(%error, "waiting for etcd; a new one needs `branchline deployment initialize`");
                }
            }
            result => return result,
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}
