//! Gives the branch that takes a database's writes its standing standby, and removes every other.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_metadata::records::{ComputeRecord, ComputeSpec, NodeRole};
use branchline_metadata::{Transaction, Versioned};
use branchline_types::{BranchId, ComputeId, NodeName, Result};

use super::StepRunner;
use crate::controller::Controller;
use crate::endpoints::WRITES_ENDPOINT;
use crate::observer::find_storage_fault;
use crate::placement::{self, get_domain};
use crate::standbys::find_usable_standby;

/// A new host must load the whole hot set, so a standby outlasts a brief fault of its own.
const FAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// Each placement then sees the previous ones.
const MAX_CONCURRENT_CHANGES: usize = 1;
const MAX_PROBED_HOSTS: usize = 4;

enum StandbyChange {
    Remove,
    /// Assigns a standby to another host, if there is a healthy one.
    Move,
}

pub struct StandbyReconciler {
    controller: Arc<Controller>,
    changes: StepRunner<BranchId>,
    fault_start_times: HashMap<ComputeId, Instant>,
}

impl StandbyReconciler {
    pub fn new(controller: Arc<Controller>) -> Self {
        let changes = StepRunner::new(&controller, "assigning a standby", MAX_CONCURRENT_CHANGES);
        Self { controller, changes, fault_start_times: HashMap::new() }
    }

    pub fn start_steps(&mut self) {
        let earlier_faults = std::mem::take(&mut self.fault_start_times);
        let mut agents = self.controller.nodes.list_records(&());
        agents.retain(|node| node.is_eligible_for(NodeRole::ComputeAgent) && node.pool.accepts_server(false));
        let has_several_domains = agents.iter().any(|agent| agent.failure_domain != agents[0].failure_domain);
        for compute in self.controller.computes.list_records(&()) {
            if let Some(standby) = compute.get_standby()
                && (find_usable_standby(&self.controller, &compute).is_none()
                    || (has_several_domains && shares_domain(&self.controller, &compute, &standby.node)))
            {
                let start_time = earlier_faults.get(&standby.id).copied().unwrap_or_else(Instant::now);
                self.fault_start_times.insert(standby.id, start_time);
            }
            if let Some(change) = self.choose_change(&compute) {
                self.changes.start_step(compute.branch, |controller| async move {
                    apply_change(&controller, &compute, change).await
                });
            }
        }
    }

    fn needs_standby(&self, branch: BranchId) -> bool {
        let database = branch.get_database();
        let get_writes = || self.controller.endpoints.get_record(&(database, WRITES_ENDPOINT.into()));
        self.controller.databases.get_record(&database).is_some_and(|record| record.standby_count > 0)
            && get_writes().is_some_and(|endpoint| endpoint.branch == branch)
    }

    fn choose_change(&self, compute: &ComputeRecord) -> Option<StandbyChange> {
        let is_needed = self.needs_standby(compute.branch);
        let Some(standby) = compute.get_standby() else { return is_needed.then_some(StandbyChange::Move) };
        let is_unneeded = !is_needed && super::has_complete_endpoints(&self.controller, compute.branch);
        if is_unneeded || self.controller.nodes.get_record(&standby.node).is_none_or(|node| node.is_draining) {
            return Some(StandbyChange::Remove);
        }
        (self.fault_start_times.get(&standby.id)?.elapsed() > FAULT_TIMEOUT).then_some(StandbyChange::Move)
    }
}

fn shares_domain(controller: &Controller, compute: &ComputeRecord, node: &NodeName) -> bool {
    get_domain(controller, node) == get_domain(controller, &compute.get_primary().node)
}

/// Returns a host that runs at most replicas of the branch, and reaches its storage. So a storage outage moves no standby.
async fn find_other_host(controller: &Controller, current: &ComputeRecord) -> Option<NodeName> {
    let mut hosts = placement::rank_standby_hosts(controller, current).ok()?;
    if find_usable_standby(controller, current).is_some() {
        // It moves only for its domain, so not to a host with a defect that one of that domain lacks.
        hosts = hosts.into_iter().take_while(|host| !shares_domain(controller, current, host)).collect();
    }
    let occupied = current.with_replicas([]);
    hosts.retain(|host| occupied.iterate_specs().all(|spec| spec.node != *host));
    let is_matching = crate::dependencies::build_host_filter(controller, current.branch);
    // A standby without a matching host would otherwise move from one to the next.
    hosts.retain(|host| is_matching(host) || current.get_standby().is_none_or(|standby| is_matching(&standby.node)));
    hosts.sort_by_cached_key(|host| !is_matching(host));
    for host in hosts.into_iter().take(MAX_PROBED_HOSTS) {
        if find_storage_fault(controller, current.branch, &host).await == Ok(None) {
            return Some(host);
        }
    }
    None
}

async fn apply_change(
    controller: &Controller,
    current: &Versioned<ComputeRecord>,
    change: StandbyChange,
) -> Result<()> {
    let node = match change {
        StandbyChange::Remove => None,
        StandbyChange::Move => match find_other_host(controller, current).await {
            None => return Ok(()),
            node => node,
        },
    };
    tracing::info!(branch = %current.branch, ?node, "changing a standby");
    let id = ComputeId(rand::random());
    let standby = node.map(|node| ComputeSpec { id, node, is_test_branch: false, ..current.get_primary().clone() });
    let record = current.with_standby(standby);
    controller.metadata.commit_transaction(Transaction::new().require_unchanged(current).put_record(&record)).await?;
    Ok(())
}
