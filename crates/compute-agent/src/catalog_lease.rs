//! Carries the catalog lease from a branch's primary to a server that a swap has replaced, for its running readers.

use std::sync::{Arc, Weak};
use std::time::Duration;

use branchline_compute_shared::CatalogState;
use branchline_page_protocol::StartState;
use branchline_postgres_format::Prepare;
use branchline_rpc::define_call;
use branchline_types::{BranchId, ComputeId};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::cluster_client::ClusterClient;
use crate::primary::Primary;

const REQUEST_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A waiting reader outlasts several attempts.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns whether the primary `compute` still has `catalog_version`. If so, it briefly delays changes of its catalogs.
#[derive(Debug, Serialize, Deserialize)]
pub struct GrantCatalogLease {
    pub compute: ComputeId,
    pub catalog_version: u64,
}
define_call!(GrantCatalogLease => bool);

/// Returns the state of a server that gets no handover. A standby can replay further prepared transactions.
pub fn create_catalog_state(state: &StartState, is_standby: bool) -> CatalogState {
    let has_prepared_transaction = state.cluster.files.iter().any(|file| file.path.starts_with(Prepare::PATH_PREFIX));
    CatalogState {
        version: rand::random(),
        may_have_prepared_change: is_standby || has_prepared_transaction,
        remaining_lease_time: Duration::ZERO,
    }
}

pub struct LeaseHolder {
    pub cluster: Arc<ClusterClient>,
    pub branch: BranchId,
    pub compute: ComputeId,
    pub catalog_version: u64,
    /// With the address of its agent.
    pub successor: (ComputeId, String),
}

impl LeaseHolder {
    /// Returns `None` until the successor has recorded itself in etcd, which a later swap requires.
    fn find_recorded_primary(&self) -> Option<(ComputeId, String)> {
        let records = &self.cluster.records;
        let record = records.assignments.get_record(&self.branch)?;
        let primary = Some(record.get_primary()).filter(|primary| primary.id != self.compute)?;
        Some((primary.id, records.nodes.get_record(&primary.node)?.control_address.clone()))
    }

    /// Returns when `replaced` has ended.
    pub async fn renew_lease(self, replaced: Weak<Primary>) {
        while let Some(shared) = replaced.upgrade().map(|primary| primary.server.shared.clone()) {
            let request = async {
                let (compute, address) = self.find_recorded_primary().unwrap_or_else(|| self.successor.clone());
                let call = GrantCatalogLease { compute, catalog_version: self.catalog_version };
                self.cluster.context.rpc.send_call(&address, &call, REQUEST_TIMEOUT).await
            };
            if let Err(error) = shared.get_held_catalog_lease().renew_if_requested(request).await {
                tracing::debug!(%error, "renewing the catalog lease of a replaced server failed");
            }
            sleep(REQUEST_POLL_INTERVAL).await;
        }
    }
}
