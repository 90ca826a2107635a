//! Gives each endpoint its requested replicas on its branch, and retires every other replica.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_metadata::records::{
    ComputeRecord, ComputeSpec, ComputeState, EventKind, EventRecord, NodeFault, Replica, ReplicaSetRecord,
};
use branchline_metadata::{Record, Transaction, Versioned};
use branchline_types::{BranchId, ComputeId, NodeName, Result};

use super::StepRunner;
use super::replica_statuses::ReplicaStatuses;
use crate::controller::Controller;
use crate::observer::is_server_unreachable;
use crate::placement::rank_replica_hosts;
use crate::replicas::plan::{ReplicaChange, ReplicaState, choose_change};
use crate::replicas::{MAX_REPLICA_COUNT, find_replacement_cause, find_start_time};

/// How long the open transactions of a retiring replica can continue.
const RETIREMENT_TIMEOUT: Duration = Duration::from_secs(3600);
/// A gateway can still send a login this long after a retirement has begun.
const MIN_RETIREMENT_DURATION: Duration = Duration::from_millis(500);
/// An agent restarts a failed replica itself, which keeps its host.
const FAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// For a replica that neither serves nor reports a fault.
const START_TIMEOUT: Duration = Duration::from_secs(120);
/// Only such a pass finds the replicas of a database whose last replica set was deleted.
const FULL_PASS_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_CHANGES: usize = 8;

pub struct ReplicaReconciler {
    controller: Arc<Controller>,
    changes: StepRunner<BranchId>,
    statuses: ReplicaStatuses,
    fault_start_times: HashMap<ComputeId, Instant>,
    last_full_pass_at: Instant,
}

/// A branch's next record, and the text of its event.
struct RecordChange {
    record: ComputeRecord,
    descriptions: Vec<String>,
    causes: BTreeSet<&'static str>,
}

impl RecordChange {
    fn describe_step(&mut self, verb: &str, replica: &Replica, cause: &'static str) {
        self.descriptions.push(format!("{verb} one of {} on {}", replica.endpoint, replica.spec.node));
        self.causes.insert(cause);
    }

    /// Adds `replica`, in place of any with its ID.
    fn put_replica(&mut self, replica: Replica) {
        let id = replica.spec.id;
        let others = self.record.iterate_replicas().filter(|other| other.spec.id != id).cloned();
        self.record = self.record.with_replicas(others.chain([replica]));
    }
}

impl ReplicaReconciler {
    pub fn new(controller: Arc<Controller>) -> Self {
        Self {
            changes: StepRunner::new(&controller, "assigning replicas", MAX_CONCURRENT_CHANGES),
            statuses: ReplicaStatuses::register(&controller),
            fault_start_times: HashMap::new(),
            last_full_pass_at: Instant::now(),
            controller,
        }
    }

    pub fn start_steps(&mut self) {
        let controller = self.controller.clone();
        let databases: BTreeSet<_> = controller.replica_sets.list_records(&()).iter().map(|set| set.database).collect();
        let computes = if self.last_full_pass_at.elapsed() >= FULL_PASS_INTERVAL {
            self.last_full_pass_at = Instant::now();
            let mut computes = controller.computes.list_records(&());
            computes.retain(|compute| {
                databases.contains(&compute.branch.get_database()) || compute.iterate_replicas().next().is_some()
            });
            self.statuses.start_polls(&computes);
            computes
        } else {
            databases.iter().flat_map(|database| controller.computes.list_records(database)).collect()
        };
        let earlier_faults = std::mem::take(&mut self.fault_start_times);
        for compute in computes {
            let has_fault = |replica: &&Replica| has_own_fault(&controller, &self.statuses, &compute, replica);
            for replica in compute.iterate_replicas().filter(has_fault) {
                let id = replica.spec.id;
                self.fault_start_times.insert(id, earlier_faults.get(&id).copied().unwrap_or_else(Instant::now));
            }
            let change = self.plan_change(&compute);
            if !change.record.iterate_replicas().eq(compute.iterate_replicas()) {
                self.changes.start_step(compute.branch, |controller| async move {
                    commit_change(&controller, &compute, change).await
                });
            }
        }
    }

    fn plan_change(&self, compute: &ComputeRecord) -> RecordChange {
        let (controller, branch) = (&*self.controller, compute.branch);
        let remaining = compute.iterate_replicas().filter(|replica| !self.has_retired(branch, replica));
        let record = compute.with_replicas(remaining.cloned());
        let mut change = RecordChange { record, descriptions: Vec::new(), causes: BTreeSet::new() };
        let mut sets = controller.replica_sets.list_records(&branch.get_database());
        sets.retain(|set| controller.endpoints.get_record(&set.get_key()).is_some_and(|found| found.branch == branch));
        for replica in compute.iterate_replicas().filter(|replica| replica.retirement_deadline.is_none()) {
            if !sets.iter().any(|set| set.endpoint == replica.endpoint)
                && super::has_complete_endpoints(controller, branch)
            {
                self.retire_replica(&mut change, replica, "its endpoint left the branch");
            }
        }
        // Moves can bring endpoints with more replicas together, and must not be refused for that.
        let mut free_count = MAX_REPLICA_COUNT;
        for set in sets {
            let requested_count = set.replica_count.min(free_count);
            free_count -= requested_count;
            while self.add_step(&mut change, &set, requested_count).is_some() {}
        }
        change
    }

    fn has_retired(&self, branch: BranchId, replica: &Replica) -> bool {
        let Some(deadline) = replica.retirement_deadline else { return false };
        let (controller, node) = (&*self.controller, &replica.spec.node);
        let remaining_time = deadline.get_duration_since(controller.clock.get_time());
        let idle_limit = RETIREMENT_TIMEOUT.saturating_sub(remaining_time + MIN_RETIREMENT_DURATION);
        remaining_time.is_zero()
            || (controller.get_liveness(node).is_lost() && !self.statuses.has_answered_gateway(replica.spec.id))
            || (controller.is_reachable(node) && find_start_time(controller, branch, replica).is_none())
            || self.statuses.was_idle_within(replica.spec.id, idle_limit)
    }

    fn has_lasting_fault(&self, branch: BranchId, replica: &Replica) -> bool {
        let status = self.controller.compute_statuses.get_record(&(branch, replica.spec.id));
        let has_started =
            status.is_some_and(|status| status.is_faulty() || matches!(status.state, ComputeState::Replica { .. }));
        let timeout = if has_started { FAULT_TIMEOUT } else { START_TIMEOUT };
        self.fault_start_times.get(&replica.spec.id).is_some_and(|time| time.elapsed() > timeout)
    }

    /// Returns `None` if the endpoint's replicas need no further change now, or no host accepts another.
    fn add_step(&self, change: &mut RecordChange, set: &ReplicaSetRecord, requested_count: usize) -> Option<()> {
        let (controller, compute) = (&*self.controller, change.record.clone());
        let replicas = compute.list_active_replicas(&set.endpoint);
        let has_failed = |replica: &Replica| self.has_lasting_fault(compute.branch, replica);
        let find_cause = |replica: &&Replica| {
            find_replacement_cause(controller, &compute, set, replica).or(has_failed(replica).then_some("it failed"))
        };
        let describe_state = |replica: &&Replica| ReplicaState {
            is_serving: find_start_time(controller, compute.branch, replica).is_some() && !has_failed(replica),
            is_outdated: find_cause(replica).is_some(),
        };
        let states: Vec<_> = replicas.iter().map(describe_state).collect();
        match choose_change(&states, requested_count)? {
            ReplicaChange::Retire { index } => {
                let cause = find_cause(&replicas[index]).unwrap_or("its endpoint needed fewer replicas");
                self.retire_replica(change, replicas[index], cause);
            }
            ReplicaChange::Add => {
                // The replicas that will leave must not keep the new one out of their domains.
                let is_leaving = |replica: &&Replica| replicas.contains(replica) && find_cause(replica).is_some();
                let remaining =
                    compute.with_replicas(compute.iterate_replicas().filter(|old| !is_leaving(old)).cloned());
                let mut hosts = rank_replica_hosts(controller, &remaining, set).ok()?;
                let has_failure =
                    |host: &NodeName| replicas.iter().any(|old| old.spec.node == *host && has_failed(old));
                hosts.sort_by_key(has_failure);
                let (id, node) = (ComputeId(rand::random()), hosts.swap_remove(0));
                let replica = Replica {
                    spec: ComputeSpec { id, node, is_test_branch: false, ..compute.get_primary().clone() },
                    endpoint: set.endpoint.clone(),
                    cache_bytes: set.cache_bytes,
                    retirement_deadline: None,
                };
                let cause = replicas.iter().find_map(find_cause).unwrap_or("its endpoint needed more replicas");
                change.describe_step("added", &replica, cause);
                change.put_replica(replica);
            }
        }
        Some(())
    }

    fn retire_replica(&self, change: &mut RecordChange, replica: &Replica, cause: &'static str) {
        let retirement_deadline = Some(self.controller.clock.get_time() + RETIREMENT_TIMEOUT);
        change.describe_step("retired", replica, cause);
        change.put_replica(Replica { retirement_deadline, ..replica.clone() });
    }
}

/// No other host would do better while the primary is down, or has a fault too.
fn has_own_fault(
    controller: &Controller,
    statuses: &ReplicaStatuses,
    compute: &ComputeRecord,
    replica: &Replica,
) -> bool {
    let get_status = |spec: &ComputeSpec| controller.compute_statuses.get_record(&(compute.branch, spec.id));
    let has_no_gateway = |spec: &ComputeSpec| {
        let node = controller.nodes.get_record(&spec.node);
        node.is_some_and(|node| node.faults.contains(&NodeFault::UnreachableFromGateways))
            || get_status(spec).is_some_and(|status| is_server_unreachable(controller, &status))
    };
    let primary = compute.get_primary();
    let is_cut_off = || {
        (has_no_gateway(&replica.spec) || statuses.lacks_read_index(replica.spec.id))
            && controller.is_reachable(&primary.node)
            && !has_no_gateway(primary)
    };
    get_status(primary)
        .is_some_and(|status| matches!(status.state, ComputeState::Running { .. }) && !status.is_faulty())
        && get_status(&replica.spec).is_none_or(|status| {
            !matches!(status.state, ComputeState::Replica { .. }) || status.is_faulty() || is_cut_off()
        })
}

async fn commit_change(
    controller: &Controller,
    current: &Versioned<ComputeRecord>,
    change: RecordChange,
) -> Result<()> {
    let mut transaction = Transaction::new().require_unchanged(current).put_record(&change.record);
    let is_new = |spec: &&ComputeSpec| current.iterate_specs().all(|old| old.id != spec.id);
    let new_hosts: BTreeSet<_> = change.record.iterate_specs().filter(is_new).map(|spec| spec.node.clone()).collect();
    for host in new_hosts {
        transaction = crate::placement::require_undrained(controller, transaction, &host).await?;
    }
    if !change.descriptions.is_empty() {
        let (description, cause) = (change.descriptions.join(", "), Vec::from_iter(change.causes).join("; "));
        let event = EventRecord::new(&controller.branches, current.branch, EventKind::Replica, description, cause);
        transaction = transaction.put_record(&event);
    }
    controller.metadata.commit_transaction(transaction).await.map(drop)
}
