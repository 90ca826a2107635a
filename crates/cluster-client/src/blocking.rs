//! Blocking work on behalf of asynchronous tasks.

use branchline_types::{Error, Result};

pub async fn run_blocking<T: Send + 'static>(task: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(task).await.map_err(Error::internal)?
}
