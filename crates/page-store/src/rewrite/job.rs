//! Runs CPU-heavy work on a thread of low priority, so that it delays neither reads nor ingest.

use std::sync::Arc;
use std::time::Duration;

use branchline_types::{Error, Result};
use tokio::sync::oneshot;
use tokio::task::JoinError;
use tokio_util::sync::CancellationToken;

use crate::lower_thread_priority;
use crate::maintenance::NewObjects;
use crate::state::BranchState;

const REQUEST_RETRY_DELAYS: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(200)];
/// How long a flush waits for the object store. The frozen layers hold the changes that arrive meanwhile.
pub(super) const MAX_FLUSH_STALL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum JobKind {
    Flush,
    Merge,
    /// A bulk load or a repair. The database waits for it, so it is not paced.
    Foreground,
    /// Like `Foreground`, but it uses the spool as a flush does.
    SortedLoad,
}

impl JobKind {
    pub fn uses_spool(self) -> bool {
        matches!(self, Self::Flush | Self::SortedLoad)
    }
}

pub(crate) struct Job {
    pub kind: JobKind,
    pub branch: Arc<BranchState>,
    pub objects: Arc<NewObjects>,
    cancellation: CancellationToken,
}

impl Job {
    /// Returns once a flush should do without a reply of the object store. For other jobs it never returns.
    pub async fn wait_for_stall(&self) {
        if self.kind != JobKind::Flush {
            return std::future::pending().await;
        }
        self.branch.wait_for_backlog().await;
        tokio::time::sleep(MAX_FLUSH_STALL).await;
    }

    /// Fails if the branch stops or the job's caller is dropped.
    pub fn block_on<T>(&self, future: impl Future<Output = Result<T>>) -> Result<T> {
        let result = self.branch.get_storage().runtime.block_on(self.cancellation.run_until_cancelled(future));
        result.unwrap_or_else(|| Err(self.branch.build_stopped_error()))
    }
}

/// Repeats one request of a job, so that a transient failure does not discard hours of work.
pub(crate) async fn retry_request<T, F: Future<Output = Result<T>>>(mut request: impl FnMut() -> F) -> Result<T> {
    for delay in REQUEST_RETRY_DELAYS {
        match request().await {
            Err(error) if error.is_retryable() => tokio::time::sleep(delay).await,
            result => return result,
        }
    }
    request().await
}

pub(super) fn convert_join_error(error: JoinError) -> Error {
    if error.is_panic() { Error::internal(error) } else { Error::unavailable("the node is stopping") }
}

/// `objects` records what the job uploads.
pub(crate) async fn run_job<T: Send + 'static>(
    kind: JobKind,
    objects: &Arc<NewObjects>,
    work: impl FnOnce(&Job) -> Result<T> + Send + 'static,
) -> Result<T> {
    let branch = &objects.branch;
    let job =
        Job { kind, branch: branch.clone(), objects: objects.clone(), cancellation: branch.cancellation.child_token() };
    let _cancel_on_drop = job.cancellation.clone().drop_guard();
    // The runtime's threads are reused, and so must keep their priority.
    let (sender, receiver) = oneshot::channel();
    std::thread::Builder::new().name("page-jobs".to_owned()).spawn(move || {
        lower_thread_priority();
        let result = work(&job);
        drop(job);
        drop(sender.send(result));
    })?;
    receiver.await.map_err(|_| Error::internal("the job's thread panicked"))?
}
