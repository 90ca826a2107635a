//! Awaits the swap that lets the new branch of `writes` archive.

use std::time::Duration;

use branchline_rpc::calls::archiving::CheckArchiveTimeline;
use branchline_types::BranchId;

use super::reader::call_server;
use crate::controller::{Controller, RETRY_DELAY};

/// The swap continues after this time. The database's next route change must not wait for a long one.
const SWAP_WAIT_TIMEOUT: Duration = Duration::from_secs(30);

/// A swap that the caller requests next would be refused while the automatic one runs.
pub async fn wait_for_archive_timeline(controller: &Controller, branch: BranchId) {
    let wait_for_swap = async {
        while call_server(controller, branch, &CheckArchiveTimeline { branch }).await != Ok(false) {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    };
    if tokio::time::timeout(SWAP_WAIT_TIMEOUT, wait_for_swap).await.is_err() {
        tracing::warn!(%branch, "the new branch of writes archives nothing until its swap ends");
    }
}
