//! The life cycle of a branch's objects.
//!
//! ```text
//! uploaded --(in the view)--> in use --(replaced, manifest published and backed up, last reader done)--> deleted
//!     \--(job failed)--> deleted            anything that a crash leaves behind: `orphans`
//! ```
//!
//! Runs enter the view before they are published, so ingest and compaction continue while the registry is down. A
//! flushed run can even enter it before its upload, so ingest continues while the object store is down.

mod cleanup;
mod compaction;
mod damage;
mod flush;
mod ledger;
mod orphans;
mod publish;
mod range_job;
mod rebuild;
mod replacement;
mod replica;
mod restoration;
mod scrub;
mod spooled_runs;

use std::sync::Arc;
use std::time::Duration;

use branchline_types::{ErrorKind, Result};

pub use self::cleanup::CleanupEffort;
pub(crate) use self::compaction::MAX_TIER;
pub use self::damage::Damage;
pub(crate) use self::ledger::{NewObjects, ObjectLedger};
pub use self::rebuild::Rebuild;
pub(crate) use self::rebuild::RebuildScope;
pub use self::restoration::{DamagedCopy, DamagedObjects};
pub use self::scrub::ScrubStep;
use crate::state::BranchState;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// A job that fails on damaged data is costly to repeat, and likely to fail again until the data is repaired.
const MAX_PERSISTENT_RETRY_DELAY: Duration = Duration::from_secs(300);

pub(crate) fn start_tasks(branch: &Arc<BranchState>) {
    start_task(branch, flush::run_flush_timer(branch.clone()));
    start_task(branch, spooled_runs::run_uploads(branch.clone()));
    start_task(branch, compaction::run_compactions(branch.clone()));
    start_task(branch, publish::run_publications(branch.clone()));
    start_task(branch, publish::run_deletions(branch.clone()));
}

/// A failure of `task` stops the branch.
fn start_task(branch: &Arc<BranchState>, task: impl Future<Output = Result<()>> + Send + 'static) {
    // Each async block that awaits a captured future stores it twice, and every open branch of every shard has these tasks.
    let (state, task) = (branch.clone(), Box::pin(task));
    branch.spawn_task(async move {
        if let Err(error) = task.await
            && state.check_running().is_ok()
        {
            tracing::info!(branch = %state.id, shard = %state.shard.id, %error, "stopping the branch");
            state.stop_branch(error);
        }
    });
}

/// Repeats `attempt` with exponential backoff until it succeeds, or fails because the branch is fenced or gone.
async fn retry_operation<T, F: Future<Output = Result<T>>>(
    branch: &BranchState,
    operation: &str,
    mut attempt: impl FnMut() -> F,
) -> Result<T> {
    let mut delay = MIN_RETRY_DELAY;
    loop {
        // Boxing keeps the future of an idle task small.
        let error = match Box::pin(attempt()).await {
            Err(error) if !matches!(error.kind, ErrorKind::Fenced | ErrorKind::NotFound) => error,
            result => return result,
        };
        branch.get_storage().metrics.background_failures.inc();
        tracing::warn!(branch = %branch.id, shard = %branch.shard.id, %error, "{operation} failed; retrying in {delay:?}");
        tokio::time::sleep(delay).await;
        delay = (delay * 2).min(if error.is_retryable() { MAX_RETRY_DELAY } else { MAX_PERSISTENT_RETRY_DELAY });
    }
}
