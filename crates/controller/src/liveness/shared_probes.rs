//! Lets the servers of one host share a probe, so that a slow host gets one call instead of one for each server.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;

type SharedResult<T> = Shared<BoxFuture<'static, T>>;

pub struct SharedProbes<K, T>(Arc<Mutex<HashMap<K, SharedResult<T>>>>);

impl<K, T> Default for SharedProbes<K, T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<K: Clone + Eq + Hash + Send + 'static, T: Clone + Send + Sync + 'static> SharedProbes<K, T> {
    /// Starts the probe in the background, unless one with `key` is running. Results are not cached.
    pub fn start_probe<F>(&self, key: K, build_probe: impl FnOnce() -> F) -> SharedResult<T>
    where
        F: Future<Output = T> + Send + 'static,
    {
        let spawn_probe = |key: &K| {
            let (probes, key, probe) = (self.0.clone(), key.clone(), build_probe());
            let task = tokio::spawn(probe.inspect(move |_| drop(probes.lock().remove(&key))));
            async {
                match task.await {
                    Ok(result) => result,
                    // The runtime is shutting down.
                    Err(_) => std::future::pending().await,
                }
            }
            .boxed()
            .shared()
        };
        self.0.lock().entry(key).or_insert_with_key(spawn_probe).clone()
    }
}
