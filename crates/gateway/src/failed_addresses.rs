//! The servers to which this gateway could not connect. The leading controller collects them, and probes only those.

use std::collections::HashSet;

use parking_lot::Mutex;

use crate::protocol::SqlResult;

#[derive(Default)]
pub struct FailedAddresses(Mutex<HashSet<String>>);

/// Records its address when it is dropped.
struct PendingAttempt<'a>(&'a FailedAddresses, &'a str);

impl Drop for PendingAttempt<'_> {
    fn drop(&mut self) {
        self.0.0.lock().insert(self.1.to_owned());
    }
}

impl FailedAddresses {
    /// A cancelled `attempt` counts as failed, because the clients' timeout can be shorter than the gateway's.
    pub async fn observe_attempt<T>(&self, address: &str, attempt: impl Future<Output = SqlResult<T>>) -> SqlResult<T> {
        let pending_attempt = PendingAttempt(self, address);
        attempt.await.inspect(|_| std::mem::forget(pending_attempt))
    }

    pub fn take_addresses(&self) -> Vec<String> {
        self.0.lock().drain().collect()
    }
}
