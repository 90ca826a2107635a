//! Moves a server to another compute agent when its own host is at fault, and leaves it when every host is.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use branchline_metadata::records::{ComputeRecord, ComputeSpec, ComputeState, ComputeStatusRecord, LogRecord};
use branchline_metadata::{Transaction, Versioned};
use branchline_rpc::calls::agent::FindStorageFault;
use branchline_types::{BranchId, ComputeId, Error, NodeName, Result};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::controller::Controller;
use crate::placement::{self, Priority};
use crate::resources::CacheDemand;
use crate::standbys::find_usable_standby;
use crate::swap::build_abandonment;

/// A server that cannot start for this long moves, because its host's disk may be full or faulty.
const START_FAILURE_TIMEOUT: Duration = Duration::from_secs(1);
/// It is longer, because such a server still has its connections and its cache, and the log servers may be at fault.
const LEASE_LOSS_TIMEOUT: Duration = Duration::from_secs(10);
/// Both timeouts double with each move that does not help.
const MAX_TIMEOUT_DOUBLINGS: u32 = 8;
const PRODUCTION_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// It is longer, because hundreds of moves would overload the next host too.
const TEST_BRANCH_GRACE_PERIOD: Duration = Duration::from_secs(10);
/// A live writer renews its lease long before only this much is left.
const MIN_RENEWED_LEASE: Duration = branchline_log::LEASE_DURATION.checked_div(2).unwrap();
const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(200);
const STORAGE_CHECK_TIMEOUT: Duration = Duration::from_secs(2);
/// The least loaded host can share the fault, all the more once its own servers have left.
pub const MAX_COMPARED_HOSTS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Controllers cannot reach the agent.
    LostHost,
    /// The agent is about to exit, and has stopped the server or will never start it.
    StoppingAgent,
    /// The server is starting on a host whose disk, or link to the object store, keeps failing.
    FaultyHost,
    /// The agent reports that it cannot reach storage nodes.
    UnreachableStorage,
    /// The server cannot start, or has no lease.
    FailingServer,
}

struct Failure {
    compute: ComputeId,
    first_failed_at: Instant,
    /// The branch's earlier servers that failed too, since it last ran.
    predecessor_count: u32,
}

/// The branches whose servers have failed since they last ran.
#[derive(Default)]
pub struct ServerFailures(HashMap<BranchId, Failure>);

impl ServerFailures {
    pub fn retain_branches(&mut self, is_assigned: impl Fn(&BranchId) -> bool) {
        self.0.retain(|branch, _| is_assigned(branch));
    }

    /// Records the status of a branch's current server, and returns its fault.
    pub fn find_fault(&mut self, status: &ComputeStatusRecord, now: Instant) -> Option<Fault> {
        if status.storage_fault.is_some() || matches!(status.state, ComputeState::Running { .. }) {
            self.0.remove(&status.branch);
            return status.storage_fault.as_ref().map(|_| Fault::UnreachableStorage);
        }
        let previous = self.0.get(&status.branch);
        if status.state.get_failure().is_some() && previous.is_none_or(|previous| previous.compute != status.id) {
            let predecessor_count = previous.map_or(0, |previous| previous.predecessor_count + 1);
            self.0.insert(status.branch, Failure { compute: status.id, first_failed_at: now, predecessor_count });
        }
        let failure = self.0.get(&status.branch).filter(|failure| failure.compute == status.id)?;
        let timeout = match status.state {
            ComputeState::Failed { .. } => START_FAILURE_TIMEOUT,
            _ => LEASE_LOSS_TIMEOUT,
        };
        let factor = 1 << failure.predecessor_count.min(MAX_TIMEOUT_DOUBLINGS);
        (now - failure.first_failed_at > timeout * factor).then_some(Fault::FailingServer)
    }
}

/// Returns which of the storage nodes of `branch` the agent `node` cannot reach.
pub async fn find_storage_fault(controller: &Controller, branch: BranchId, node: &NodeName) -> Result<Option<String>> {
    controller.call_node(node, &build_storage_check(controller, branch), STORAGE_CHECK_TIMEOUT).await
}

fn build_storage_check(controller: &Controller, branch: BranchId) -> FindStorageFault {
    let map = controller.shard_maps.get_record(&branch.get_database());
    FindStorageFault { page_servers: map.iter().flat_map(|map| &map.shards).map(|shard| shard.node.clone()).collect() }
}

/// Returns the hosts to which a move would help. They must reach the same storage nodes both before and after the
/// current host fails to, so that a storage node's own failure or recovery in between moves nothing.
async fn list_better_hosts(controller: &Controller, current: &ComputeRecord, fault: Fault) -> Result<Vec<NodeName>> {
    let request = &build_storage_check(controller, current.branch);
    let old_node = &current.get_primary().node;
    let check_host = |node: NodeName| async move {
        match controller.call_node(&node, request, STORAGE_CHECK_TIMEOUT).await? {
            Some(fault) => Err(Error::unavailable(format!("the server stays; on {node} too, {fault}"))),
            None => Ok(node),
        }
    };
    // It fails only if every host does.
    let select_healthy_hosts = |hosts: Vec<NodeName>| async move {
        let results = join_all(hosts.into_iter().map(check_host)).await;
        let has_healthy_host = results.iter().any(Result::is_ok);
        results.into_iter().filter(|result| result.is_ok() == has_healthy_host).collect::<Result<Vec<_>>>()
    };
    // Most comparisons move nothing, so they reserve no capacity.
    let demand = CacheDemand::from_branch(controller, current.branch, current.get_primary().is_test_branch);
    let mut hosts = placement::rank_agents(controller, Priority::Production, demand, Some(old_node), &[])?;
    if hosts.len() > 1 {
        hosts.retain(|node| node != old_node);
    }
    if fault == Fault::FaultyHost {
        hosts.retain(|node| !placement::has_host_fault(controller, node));
    }
    hosts.sort_by_key(|node| current.get_standby().is_none_or(|standby| standby.node != *node));
    hosts.truncate(MAX_COMPARED_HOSTS);
    let hosts = select_healthy_hosts(hosts).await?;
    if fault != Fault::UnreachableStorage {
        return Ok(hosts);
    }
    match controller.call_node(old_node, request, STORAGE_CHECK_TIMEOUT).await? {
        Some(_) => select_healthy_hosts(hosts).await,
        None => Ok(Vec::new()),
    }
}

/// A host that misses probes while its writer renews its lease is busy, or cut off from the controllers. Returns false
/// if it answers again within the grace period. A successor must wait for the lease anyway, so a dead host loses no time.
pub async fn confirm_lost_host(controller: &Controller, current: &ComputeRecord) -> bool {
    let grace_period =
        if current.get_primary().is_test_branch { TEST_BRANCH_GRACE_PERIOD } else { PRODUCTION_GRACE_PERIOD };
    let is_lost = || !controller.is_reachable(&current.get_primary().node);
    let wait_for_last_renewal = async {
        let log = controller.metadata.get_required::<LogRecord>(&current.branch).await?;
        while is_lost() && controller.log.get_remaining_lease(&log).await? > MIN_RENEWED_LEASE {
            sleep(LEASE_POLL_INTERVAL).await;
        }
        Ok::<(), Error>(())
    };
    timeout(grace_period, wait_for_last_renewal).await.ok();
    is_lost()
}

/// Abandons a swap whose replacement's host is unreachable, if no server renews the lease. The old server has then handed
/// over its log, and restarts when it sees the new record.
pub async fn abandon_lost_successor(controller: &Controller, current: &Versioned<ComputeRecord>) -> Result<()> {
    let log = controller.metadata.get_required::<LogRecord>(&current.branch).await?;
    if controller.log.get_remaining_lease(&log).await? <= MIN_RENEWED_LEASE {
        tracing::warn!(branch = %current.branch, "abandoning a swap whose new host is lost");
        controller.metadata.commit_transaction(build_abandonment(current)).await?;
    }
    Ok(())
}

/// The new server fences the old one when it starts.
pub async fn replace_compute(controller: &Controller, current: &Versioned<ComputeRecord>, fault: Fault) -> Result<()> {
    let branch = current.branch;
    let old_node = &current.get_primary().node;
    let hosts = match fault {
        Fault::LostHost if !confirm_lost_host(controller, current).await => return Ok(()),
        Fault::LostHost | Fault::StoppingAgent => None,
        _ => Some(list_better_hosts(controller, current, fault).await?),
    };
    if hosts.as_ref().is_some_and(Vec::is_empty) {
        return Ok(());
    }
    let hosts = hosts.as_deref();
    let primary = match find_usable_standby(controller, current) {
        Some(standby) if hosts.is_none_or(|hosts| hosts.contains(&standby.node)) => standby.clone(),
        _ => {
            let node =
                placement::reserve_compute_agent(controller, branch, Priority::Production, Some(old_node), hosts)?;
            ComputeSpec { id: ComputeId(rand::random()), node, ..current.get_primary().clone() }
        }
    };
    tracing::warn!(%branch, %old_node, node = %primary.node, ?fault, "replacing a server");
    let record = current.with_primary(primary);
    controller.metadata.commit_transaction(Transaction::new().require_unchanged(current).put_record(&record)).await?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use branchline_types::DatabaseId;

    use super::*;

    #[test]
    fn server_that_fails_on_every_host_moves_less_and_less_often() {
        let mut failures = ServerFailures::default();
        let start = Instant::now();
        let mut status = ComputeStatusRecord {
            branch: BranchId::new(DatabaseId(1), 1),
            id: ComputeId(0),
            node: "agent".into(),
            state: ComputeState::Failed { message: String::new() },
            is_queued: false,
            idle_since: None,
            backpressure: None,
            storage_fault: None,
            cache: Default::default(),
        };
        let is_moved = |second: &u64| {
            let fault = failures.find_fault(&status, start + Duration::from_secs(*second));
            fault.inspect(|_| status.id.0 += 1).is_some()
        };
        assert_eq!((0..60).filter(is_moved).collect::<Vec<_>>(), [2, 6, 12, 22, 40]);
    }
}
