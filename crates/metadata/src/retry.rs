//! Lets a starting node wait for etcd instead of exiting, because nothing may restart it.

use std::ops::Range;
use std::time::Duration;

use branchline_types::Result;

/// Random, so that nodes which have failed together do not retry together.
const RETRY_DELAY: Range<Duration> = Duration::from_millis(100)..Duration::from_millis(300);

pub async fn wait_before_retry() {
    tokio::time::sleep(rand::random_range(RETRY_DELAY)).await;
}

/// Repeats `operation` after each retryable error. A failed attempt can have committed its writes.
pub async fn retry_while_unavailable<T, F: Future<Output = Result<T>>>(operation: impl Fn() -> F) -> Result<T> {
    let mut reported_error = None;
    loop {
        match operation().await {
            Err(error) if error.is_retryable() => {
                if reported_error.replace(error.clone()).as_ref() != Some(&error) {
                    tracing::warn!(%error, "waiting for etcd or the object store; new ones need `branchline deployment initialize`");
                }
            }
            result => return result,
        }
        wait_before_retry().await;
    }
}
