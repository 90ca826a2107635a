//! Runs and awaits the swap that lets the new branch of `writes` archive.

use std::time::Duration;

use branchline_rpc::calls::archiving::CheckArchiveTimeline;
use branchline_types::{BranchId, Result};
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
    tracing::info!(%branch, "swapping a server, because the archive has a higher timeline");
    let (sender, summary) = watch::channel(None);
    controller.timeline_swaps.send(TimelineSwap { branch, summary }).ok();
    let summary = swap_compute(
        controller,
        &RequestId::generate(),
        branch,
        &SwapCompute::default(),
        "the WAL archive needed a new timeline",
    )
    .await?;
    tracing::info!(%branch, ?summary, "swapped a server to a new timeline");
    sender.send_replace(summary);
    Ok(())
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
