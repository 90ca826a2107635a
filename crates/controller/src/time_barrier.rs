//! Closes a time in one branch's own log, so that no commit at or before it can still arrive.
//!
//! A writer that holds its lease is never fenced here: it appends a barrier. If it cannot, its agent restarts it or the
//! reconciler replaces it, and the next epoch closes the time.

use std::time::Duration;

use branchline_rpc::calls::agent::WriteTimeBarrier;
use branchline_types::{BranchId, Error, LogPosition, Result, Timestamp};

use crate::computes;
use crate::controller::{Controller, retry_until_timeout};

/// The interval at which the lease of a silent writer is checked. The agent completes a call after its timeout too.
const BARRIER_CALL_TIMEOUT: Duration = Duration::from_secs(1);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);

pub async fn close_and_resolve_time(controller: &Controller, branch: BranchId, time: Timestamp) -> Result<LogPosition> {
    resolve_closed_time(controller, branch, time, true).await
}

/// Without `may_fence`, it fails if the branch has a server that writes no barrier, also once its lease has expired.
pub async fn resolve_closed_time(
    controller: &Controller,
    branch: BranchId,
    time: Timestamp,
    may_fence: bool,
) -> Result<LogPosition> {
    let attempt = || async {
        if let Some(position) = controller.log.resolve_time(branch, time).await? {
            return Ok(position);
        }
        let barrier = WriteTimeBarrier { branch, time };
        let closure = match computes::call_agent(controller, branch, &barrier, BARRIER_CALL_TIMEOUT).await {
            Ok(Some(())) => Ok(()),
            Ok(None) => controller.log.close_time(branch, time).await,
            Err(barrier_error) if !may_fence => return Err(barrier_error),
            Err(barrier_error) => controller
                .log
                .close_time(branch, time)
                .await
                .map_err(|error| error.add_context(format!("the server wrote no time barrier ({barrier_error})"))),
        };
        if let Err(error) = closure {
            // The server may be saving or loading its unlogged relations.
            let position = if may_fence { controller.log.resolve_quiescent_time(branch, time).await } else { Ok(None) };
            return position.ok().flatten().ok_or(error);
        }
        let position = controller.log.resolve_time(branch, time).await?;
        position.ok_or_else(|| Error::unavailable(format!("the log can still receive commits at or before {time}")))
    };
    retry_until_timeout(CLOSE_TIMEOUT, attempt).await
}
