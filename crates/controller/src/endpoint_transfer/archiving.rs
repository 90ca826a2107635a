//! Runs and awaits the swaps that let the new branch of `writes` archive.

use std::time::Duration;

use branchline_metadata::records::ArchivingCursorRecord;
use branchline_rpc::calls::archiving::{ArchiverState, CheckArchiveTimeline, GetArchiverState};
use branchline_types::{BranchId, Result, ResultExt};
use tokio::sync::broadcast::error::TryRecvError;
use tokio::sync::{broadcast, watch};

use super::reader::call_server;
use crate::api::{SwapCompute, SwapSummary};
use crate::controller::{Controller, RETRY_DELAY, TimelineSwap};
use crate::request::RequestId;
use crate::swap::swap_compute;

/// The swap continues after this time. The database's next route change must not wait for a long one.
const SWAP_WAIT_TIMEOUT: Duration = Duration::from_secs(30);

pub async fn run_timeline_swap(controller: &Controller, branch: BranchId) -> Result<()> {
    run_swap(controller, branch, &SwapCompute::default(), "the WAL archive needed a new timeline").await
}

async fn run_swap(controller: &Controller, branch: BranchId, options: &SwapCompute, cause: &str) -> Result<()> {
    tracing::info!(%branch, cause, "swapping a server");
    let (sender, summary) = watch::channel(None);
    controller.timeline_swaps.send(TimelineSwap { branch, summary }).ok();
    let summary = swap_compute(controller, &RequestId::generate(), branch, options, cause).await?;
    tracing::info!(%branch, ?summary, "swapped a server to a new timeline");
    sender.send_replace(summary);
    Ok(())
}

/// Swaps the server of `target` if `source` archives, and only a new server would continue that. Returns a warning if the
/// archive ends with the move. Call it before the route changes, because no later server archives the WAL of this one.
pub async fn prepare_archiver(
    controller: &Controller,
    source: BranchId,
    target: BranchId,
    is_forced: bool,
) -> Result<Option<String>> {
    if controller.metadata.get_record::<ArchivingCursorRecord>(&source).await?.is_none() {
        return Ok(None);
    }
    let preparation = async {
        let state = call_server(controller, target, &GetArchiverState { branch: target }).await?;
        if let ArchiverState::NeedsSwap = state {
            let options = SwapCompute { force: is_forced, ..SwapCompute::default() };
            run_swap(controller, target, &options, "the WAL archive needed a server with archive_mode").await.add_context(
                || "the target's server started without archive_mode, and its swap failed (--force moves the endpoint anyway)",
            )?;
        }
        Ok(state)
    };
    match preparation.await {
        // `ALTER SYSTEM` is part of a branch's history, and must not prevent a restore.
        Ok(ArchiverState::Disabled) => Ok(Some(
            "the WAL archive ends here, because archive_mode is off on the new branch; to continue it, set archive_mode, \
             swap the branch and take a new base backup"
                .to_owned(),
        )),
        Ok(ArchiverState::Running | ArchiverState::NeedsSwap) => Ok(None),
        Err(error) if is_forced => Ok(Some(format!("the WAL archive may end here: {error}"))),
        Err(error) => Err(error),
    }
}

/// A swap that the caller requests next would be refused while the automatic one runs. Returns the summary of the
/// branch's swap among `swaps`.
pub async fn wait_for_archive_timeline(
    controller: &Controller,
    branch: BranchId,
    mut swaps: broadcast::Receiver<TimelineSwap>,
) -> Option<SwapSummary> {
    let wait_for_swap = async {
        while call_server(controller, branch, &CheckArchiveTimeline { branch }).await != Ok(false) {
            tokio::time::sleep(RETRY_DELAY).await;
        }
        loop {
            match swaps.try_recv() {
                Ok(mut swap) if swap.branch == branch => {
                    if let Ok(summary) = swap.summary.wait_for(Option::is_some).await {
                        return summary.clone();
                    }
                }
                Ok(_) | Err(TryRecvError::Lagged(_)) => {}
                Err(_) => return None,
            }
        }
    };
    tokio::time::timeout(SWAP_WAIT_TIMEOUT, wait_for_swap).await.unwrap_or_else(|_| {
        tracing::warn!(%branch, "the new branch of writes archives nothing until its swap ends");
        None
    })
}
