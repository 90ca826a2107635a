//! Carries the catalog lease from a promoted server to the one that it has replaced, for that server's running readers.

use std::sync::Weak;
use std::time::Duration;

use branchline_rpc::calls::swap_timeouts::CALL_TIMEOUT;
use branchline_rpc::{RpcClient, define_call};
use branchline_types::ComputeId;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::primary::Primary;

const REQUEST_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Returns a bit mask of the parts of the catalogs that `compute` may have changed since its promotion. It briefly delays
/// changes of the other parts.
#[derive(Debug, Serialize, Deserialize)]
pub struct GrantCatalogLease {
    pub compute: ComputeId,
}
define_call!(GrantCatalogLease => u8);

pub fn grant_lease(primary: &Primary) -> u8 {
    let shared = &primary.server.shared;
    // A restarted server has forgotten its changes, and a replaced one does not know its successor's.
    let knows_all_changes = primary.switch_report.is_some() && !shared.is_released();
    if knows_all_changes { shared.get_granted_catalog_lease().grant_lease() } else { u8::MAX }
}

/// Returns when the replaced server has ended. `address` is the agent of its successor.
pub async fn renew_lease(rpc: RpcClient, primary: Weak<Primary>, address: String, call: GrantCatalogLease) {
    while let Some(shared) = primary.upgrade().map(|primary| primary.server.shared.clone()) {
        let request = rpc.send_call(&address, &call, CALL_TIMEOUT);
        if let Err(error) = shared.get_held_catalog_lease().renew_if_requested(request).await {
            tracing::debug!(%error, "renewing the catalog lease of a replaced server failed");
        }
        sleep(REQUEST_POLL_INTERVAL).await;
    }
}
