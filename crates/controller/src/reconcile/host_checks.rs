//! Finds the faults of a compute host that its agent cannot see: its path from the gateways, and its clock.

use std::time::Duration;

use branchline_log::MAX_CLOCK_SKEW;
use branchline_metadata::records::{NodeFault, NodeRecord, NodeRole};
use branchline_node::LINK_TIMEOUT;
use branchline_rpc::calls::ProbeNode;
use branchline_rpc::calls::gateway::{HostPath, ProbeHostPath};
use branchline_types::{NodeName, Result};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};

use super::probes::record_health;
use crate::controller::Controller;

pub const HOST_FAULTS: [NodeFault; 2] = [NodeFault::UnreachableFromGateways, NodeFault::WrongClock];
pub const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A fault is recorded after this many consecutive checks have found it.
const CONFIRMATION_COUNT: usize = 3;

/// Returns `None` if a gateway gives no result and none has a path. Normally the first gateway ends the search.
async fn is_unreachable_from_gateways(controller: &Controller, host: &NodeName) -> Option<bool> {
    let mut gateways = controller.nodes.list_records(&());
    gateways.retain(|node| node.role == NodeRole::Gateway && node.is_reachable);
    gateways.shuffle(&mut rand::rng());
    let mut result = Some(!gateways.is_empty());
    for gateway in gateways {
        match controller.call_node(&gateway.name, &ProbeHostPath { node: host.clone() }, LINK_TIMEOUT).await {
            Ok(HostPath::Disconnected) => {}
            Ok(_) => return Some(false),
            Err(_) => result = None,
        }
    }
    result
}

/// The log servers' time is read before and after the host's, so no delay makes a correct clock seem wrong.
async fn has_wrong_clock(controller: &Controller, host: &NodeName) -> Option<bool> {
    let read_log_time = async || timeout(LINK_TIMEOUT, controller.log.get_cluster_time()).await.ok()?.ok();
    let earliest_time = read_log_time().await?;
    let time = controller.call_node(host, &ProbeNode, LINK_TIMEOUT).await.ok()?.time;
    Some(time + MAX_CLOCK_SKEW < earliest_time || time > read_log_time().await? + MAX_CLOCK_SKEW)
}

/// Returns `None` if the checks have no result, which leaves the recorded state.
async fn confirm_fault<F: Future<Output = Option<bool>>>(check_fault: impl Fn() -> F) -> Option<bool> {
    for _ in 0..CONFIRMATION_COUNT {
        if !check_fault().await? {
            return Some(false);
        }
        sleep(CHECK_INTERVAL / 4).await;
    }
    Some(true)
}

/// Records both faults of `host`, and lasts at least `CHECK_INTERVAL`.
pub async fn check_host(controller: &Controller, host: &NodeName) -> Result<()> {
    let next_check_time = Instant::now() + CHECK_INTERVAL;
    let results = tokio::join!(
        confirm_fault(|| is_unreachable_from_gateways(controller, host)),
        confirm_fault(|| has_wrong_clock(controller, host))
    );
    if let Some(node) = controller.nodes.get_record(host) {
        let mut changed: NodeRecord = node.value.clone();
        for (fault, result) in HOST_FAULTS.into_iter().zip([results.0, results.1]) {
            match result {
                // Release 0.2.0 cannot decode these faults.
                Some(true) if controller.metadata.is_latest_format_in_force().await? => {
                    _ = changed.faults.insert(fault)
                }
                Some(false) => _ = changed.faults.remove(&fault),
                _ => {}
            }
        }
        record_health(controller, &node, changed).await?;
    }
    tokio::time::sleep_until(next_check_time).await;
    Ok(())
}
