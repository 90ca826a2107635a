//! Chooses nodes for computes and shards.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use branchline_metadata::Transaction;
use branchline_metadata::records::{ComputeRecord, ComputeState, NodeRecord, NodeRole, Pool, ReplicaSetRecord, Shard};
use branchline_rpc::Call;
use branchline_types::{BranchId, Error, ErrorKind, NodeName, Result};
use rand::seq::SliceRandom;

use crate::controller::Controller;
use crate::host_ranking::{HostState, sort_hosts};
use crate::purpose::{Purpose, get_purpose};
use crate::recent_faults::is_host_faulty;
use crate::reservations::CacheDemand;
use crate::resources::HostDemands;

/// Percentage of each agent's capacity that test branches may use. The rest is reserved for restores and failovers.
const TEST_BRANCH_CAPACITY_PERCENT: usize = 90;
/// A placement that is not recorded within this time has failed.
const RESERVATION_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    Production,
    TestBranch,
    /// A test branch's server that already runs, and so may use the reserved capacity of its own host.
    MovingTestBranch,
}

impl Priority {
    pub fn for_move(is_test_branch: bool) -> Self {
        if is_test_branch { Self::MovingTestBranch } else { Self::Production }
    }

    /// For a move of the primary of `compute`.
    pub fn from_record(controller: &Controller, compute: &ComputeRecord) -> Self {
        Self::for_move(get_purpose(controller, compute) != Purpose::Production)
    }

    pub fn fits_pool(self, node: &NodeRecord) -> bool {
        node.pool.accepts_server(self != Self::Production)
    }

    pub fn build_pool_error(self) -> Error {
        let pool = if self == Self::Production { Pool::Production } else { Pool::Test };
        Error::unavailable(format!(
            "no compute agent with --pool {pool} or any accepts the server; see `branchline node list`"
        ))
    }
}

fn count_occurrences<'a>(nodes: impl Iterator<Item = &'a NodeName>) -> HashMap<NodeName, usize> {
    let mut counts = HashMap::<_, usize>::new();
    nodes.for_each(|node| *counts.entry(node).or_default() += 1);
    counts.into_iter().map(|(node, count)| (node.clone(), count)).collect()
}

/// Returns the number of computes, shards or log replicas on each node that has any.
pub fn count_assignments(controller: &Controller, role: NodeRole) -> HashMap<NodeName, usize> {
    match role {
        NodeRole::ComputeAgent => {
            let computes = controller.computes.list_records(&());
            let specs =
                computes.iter().flat_map(|compute| std::iter::once(compute.get_primary()).chain(compute.get_standby()));
            let replicas = computes.iter().flat_map(|compute| compute.iterate_replicas());
            count_occurrences(specs.chain(replicas.map(|replica| &replica.spec)).map(|spec| &spec.node))
        }
        NodeRole::PageServer => {
            let maps = controller.shard_maps.list_records(&());
            count_occurrences(maps.iter().flat_map(|map| &map.shards).map(|shard| &shard.node))
        }
        NodeRole::LogServer => controller.log.count_branches_by_server(),
        NodeRole::Controller | NodeRole::Gateway => HashMap::new(),
    }
}

/// The nodes of one role that accept new work, with their assignment counts.
pub struct Candidates(pub Vec<(NodeName, usize)>);

impl Candidates {
    pub fn load(controller: &Controller, role: NodeRole) -> Self {
        let counts = count_assignments(controller, role);
        let nodes = controller.nodes.list_records(&());
        let eligible_nodes = nodes.iter().filter(|node| node.is_eligible_for(role));
        let mut candidates: Vec<_> =
            eligible_nodes.map(|node| (node.name.clone(), counts.get(&node.name).copied().unwrap_or(0))).collect();
        // Concurrent requests see the same counts, so ties are broken at random.
        candidates.shuffle(&mut rand::rng());
        Self(candidates)
    }

    /// Prefers the node with the fewest of the database's `sibling_shards`, then the least loaded one.
    pub fn choose_page_server(&mut self, sibling_shards: &[Shard]) -> Result<NodeName> {
        let count_siblings = |node: &NodeName| sibling_shards.iter().filter(|shard| shard.node == *node).count();
        let (node, shard_count) = self
            .0
            .iter_mut()
            .min_by_key(|(node, shard_count)| (count_siblings(node), *shard_count))
            .ok_or_else(|| Error::unavailable("no page server is reachable; see `branchline node list`"))?;
        *shard_count += 1;
        Ok(node.clone())
    }
}

/// Tells whether the agent's probes show a fault that makes starts fail or hang.
pub fn has_host_fault(controller: &Controller, name: &NodeName) -> bool {
    controller.nodes.get_record(name).is_some_and(|node| is_host_faulty(&node))
}

/// Tells whether the agent has a lasting fault that another agent lacks.
pub fn has_healthier_peer(controller: &Controller, name: &NodeName) -> bool {
    let is_healthy = |node: &NodeRecord| node.is_eligible_for(NodeRole::ComputeAgent) && !is_host_faulty(node);
    controller.recent_faults.has_lasting_fault(name)
        && controller.nodes.list_records(&()).iter().any(|node| is_healthy(node))
}

/// Calls an agent that `choose_compute_agent` returned. After a failure, the client's retry prefers another one.
pub async fn call_chosen_agent<C: Call>(
    controller: &Controller,
    node: &NodeName,
    call: &C,
    timeout: Duration,
) -> Result<C::Response> {
    let result = controller.call_node(node, call, timeout).await;
    if result.as_ref().is_err_and(|error| !matches!(error.kind, ErrorKind::InvalidInput | ErrorKind::Refused)) {
        controller.recent_faults.record_failure(node);
    }
    result
}

/// Like `choose_compute_agent`, for a server of `branch` that the caller is about to record. If there are
/// `permitted_nodes`, it chooses among them.
pub fn reserve_compute_agent(
    controller: &Controller,
    branch: BranchId,
    priority: Priority,
    avoided_node: Option<&NodeName>,
    permitted_nodes: Option<&[NodeName]>,
) -> Result<NodeName> {
    let mut reservations = controller.reservations.0.lock();
    reservations.retain(|other, (.., reserved_at)| *other != branch && reserved_at.elapsed() < RESERVATION_LIFETIME);
    let demand = CacheDemand::from_branch(controller, branch, priority != Priority::Production);
    let reserved: Vec<_> = reservations.values().map(|(node, demand, _)| (node.clone(), *demand)).collect();
    let mut agents = rank_agents(controller, priority, demand, avoided_node, &reserved)?;
    let is_matching = crate::dependencies::build_host_filter(controller, branch);
    agents.sort_by_cached_key(|node| !is_matching(node));
    let node = agents.into_iter().find(|node| permitted_nodes.is_none_or(|permitted| permitted.contains(node)));
    let node = node.ok_or_else(|| Error::unavailable(format!("none of {permitted_nodes:?} accepts a server")))?;
    reservations.insert(branch, (node.clone(), demand, Instant::now()));
    Ok(node)
}

/// Returns the first agent in the order of `sort_hosts`.
pub fn choose_compute_agent(
    controller: &Controller,
    priority: Priority,
    avoided_node: Option<&NodeName>,
) -> Result<NodeName> {
    Ok(rank_agents(controller, priority, CacheDemand::default(), avoided_node, &[])?.swap_remove(0))
}

/// Returns the agents that have capacity, in the order of `choose_compute_agent`. There is at least one. Those that
/// lack the memory for `demand` follow the others, and those that lack the disk space are left out.
pub fn rank_agents(
    controller: &Controller,
    priority: Priority,
    demand: CacheDemand,
    avoided_node: Option<&NodeName>,
    reservations: &[(NodeName, CacheDemand)],
) -> Result<Vec<NodeName>> {
    rank_agents_beside(controller, priority, demand, avoided_node, reservations, &[])
}

/// Like `rank_agents`, for a further server of the branch of `compute`, which should not fail together with its primary.
pub fn rank_standby_hosts(controller: &Controller, compute: &ComputeRecord) -> Result<Vec<NodeName>> {
    let demand = CacheDemand::from_branch(controller, compute.branch, false);
    rank_agents_beside(controller, Priority::Production, demand, None, &[], &[&compute.get_primary().node])
}

/// Like `rank_agents`, for a further replica of `set`, which should fail neither with the others nor with the primary.
/// `compute` may have replicas that are not recorded yet.
pub fn rank_replica_hosts(
    controller: &Controller,
    compute: &ComputeRecord,
    set: &ReplicaSetRecord,
) -> Result<Vec<NodeName>> {
    let get_demand = |cache_bytes| CacheDemand::from_replica(controller, compute.branch, cache_bytes);
    let recorded = controller.computes.get_record(&compute.branch);
    let is_recorded = |id| recorded.iter().flat_map(|record| record.iterate_specs()).any(|spec| spec.id == id);
    let unrecorded = compute.iterate_replicas().filter(|replica| !is_recorded(replica.spec.id));
    let reserved: Vec<_> =
        unrecorded.map(|replica| (replica.spec.node.clone(), get_demand(replica.cache_bytes))).collect();
    let replicas = compute.list_active_replicas(&set.endpoint);
    let peers: Vec<_> =
        replicas.iter().map(|replica| &replica.spec.node).chain([&compute.get_primary().node]).collect();
    let demand = get_demand(set.cache_bytes);
    let mut hosts = rank_agents_beside(controller, Priority::Production, demand, None, &reserved, &peers)?;
    let is_matching = crate::dependencies::build_host_filter(controller, compute.branch);
    hosts.sort_by_cached_key(|host| !is_matching(host));
    Ok(hosts)
}

pub fn get_domain(controller: &Controller, node: &NodeName) -> String {
    controller.nodes.get_record(node).map_or_else(|| node.to_string(), |node| node.failure_domain.clone())
}

fn rank_agents_beside(
    controller: &Controller,
    priority: Priority,
    demand: CacheDemand,
    avoided_node: Option<&NodeName>,
    reservations: &[(NodeName, CacheDemand)],
    peers: &[&NodeName],
) -> Result<Vec<NodeName>> {
    let full_capacity = controller.config.max_computes_per_agent;
    let capacity = if priority == Priority::Production {
        full_capacity
    } else {
        full_capacity * TEST_BRANCH_CAPACITY_PERCENT / 100
    };
    let Candidates(mut agents) = Candidates::load(controller, NodeRole::ComputeAgent);
    if agents.is_empty() {
        return Err(Error::unavailable("no compute agent is reachable; see `branchline node list`"));
    }
    agents.retain(|(node, _)| controller.nodes.get_record(node).is_some_and(|node| priority.fits_pool(&node)));
    if agents.is_empty() {
        return Err(priority.build_pool_error());
    }
    let reserved_counts = count_occurrences(reservations.iter().map(|(node, _)| node));
    agents.iter_mut().for_each(|(node, compute_count)| *compute_count += reserved_counts.get(node).unwrap_or(&0));
    let computes = controller.computes.list_records(&());
    let arrival_counts = count_occurrences(computes.iter().filter_map(|compute| {
        Some(&compute.get_replacement()?.spec.node).filter(|node| **node != compute.get_primary().node)
    }));
    agents.retain(|(node, compute_count)| match priority {
        Priority::Production => *compute_count < capacity,
        Priority::MovingTestBranch if avoided_node == Some(node) => *compute_count < full_capacity,
        _ => compute_count + arrival_counts.get(node).unwrap_or(&0) < capacity,
    });
    if agents.is_empty() {
        return Err(Error::refused(format!(
            "every compute agent runs its limit of {capacity} servers; delete branches or add an agent"
        )));
    }
    let demands = HostDemands::load(controller, reservations);
    agents.retain(|(node, _)| demand.fits_disk(demands.get_free_resources(controller, node)));
    if agents.is_empty() {
        return Err(Error::refused(
            "no compute agent has disk space for the branch's cache; lower --cache-size, delete branches or add an agent",
        ));
    }
    let lacks_memory = |node: &NodeName| !demand.fits_memory(demands.get_free_resources(controller, node));
    let statuses = controller.compute_statuses.list_records(&());
    let failed_statuses = statuses.iter().filter(|status| status.is_faulty());
    let failing_nodes: HashSet<_> = failed_statuses.map(|status| &status.node).collect();
    let is_faulty = |node: &NodeName| {
        failing_nodes.contains(node)
            || controller.recent_faults.has_recent_failure(node)
            || has_host_fault(controller, node)
    };
    let is_running = |compute: &ComputeRecord| {
        let status = controller.compute_statuses.get_record(&(compute.branch, compute.get_primary().id));
        status.is_some_and(|status| matches!(status.state, ComputeState::Running { .. }))
    };
    let starting_nodes =
        computes.iter().filter(|compute| !is_running(compute)).map(|compute| &compute.get_primary().node);
    let start_counts = count_occurrences(starting_nodes.chain(reservations.iter().map(|(node, _)| node)));
    let describe_host = |(node, server_count)| {
        let state = HostState {
            failure_domain: get_domain(controller, &node),
            server_count,
            peer_count: peers.iter().filter(|peer| ***peer == node).count(),
            start_count: start_counts.get(&node).copied().unwrap_or(0),
            has_lasting_fault: controller.recent_faults.has_lasting_fault(&node),
            is_avoided: avoided_node == Some(&node),
            has_recent_fault: is_faulty(&node),
            lacks_memory: lacks_memory(&node),
        };
        (node, state)
    };
    let mut hosts: Vec<_> = agents.into_iter().map(describe_host).collect();
    let peer_domains: Vec<_> = peers.iter().map(|peer| get_domain(controller, peer)).collect();
    sort_hosts(&mut hosts, &peer_domains);
    Ok(hosts.into_iter().map(|(node, _)| node).collect())
}

/// For work that was placed long before `transaction` commits. A drain either sees that work, or prevents it.
pub async fn require_undrained(
    controller: &Controller,
    transaction: Transaction,
    name: &NodeName,
) -> Result<Transaction> {
    match controller.metadata.get_record::<NodeRecord>(name).await? {
        Some(node) if !node.is_draining => Ok(transaction.require_unchanged(&node)),
        _ => Err(Error::unavailable(format!("node {name} was drained meanwhile"))),
    }
}
