//! Finds out whether a host or its storage is at fault, by repeating its probes from other hosts.

use std::collections::BTreeSet;
use std::time::Duration;

use branchline_metadata::TableCache;
use branchline_metadata::records::{ComputeRecord, NodeRecord, NodeRole, ShardMapRecord};
use branchline_rpc::RpcClient;
use branchline_rpc::calls::agent::{FindStorageFault, StorageFault};
use branchline_rpc::calls::gateway::RelayStorageProbe;
use branchline_types::{BranchId, Error, NodeName, Result, ResultExt};
use futures::future::{join_all, select_ok};
use tokio::time::{Instant, sleep, timeout_at};

use super::{OVERLAP, OVERLAPPING_PROBE_COUNT, list_reachable_nodes};
use crate::controller::Controller;
use crate::liveness::{Comparison, ComparisonKey, OwnStorageFault};
use crate::placement::{self, Priority};
use crate::reservations::CacheDemand;

const STORAGE_CHECK_TIMEOUT: Duration = Duration::from_secs(2);
/// The least loaded hosts can share the fault, and a whole host's servers need several destinations.
const MAX_COMPARED_HOSTS: usize = 8;
/// An agent's probe fails after 450 ms. If its reply takes no longer than this, its requests were open throughout `OVERLAP`.
const MAX_FAILED_PROBE_DURATION: Duration = Duration::from_millis(600);

struct SuspectHost {
    node: NodeRecord,
    /// The gateways that send its probes. It is empty if the host answers the controllers.
    relays: Vec<NodeRecord>,
}

impl SuspectHost {
    async fn probe_storage(&self, rpc: &RpcClient, probe: &FindStorageFault) -> Result<Option<StorageFault>> {
        if self.relays.is_empty() {
            return probe_storage(rpc, probe, &self.node).await;
        }
        let call = RelayStorageProbe { node: self.node.name.clone(), probe: probe.clone() };
        let mut calls = Vec::new();
        for relay in &self.relays {
            calls.push(Box::pin(rpc.send_call(&relay.control_address, &call, STORAGE_CHECK_TIMEOUT)));
        }
        Ok(select_ok(calls).await?.0)
    }
}

fn list_page_servers(shard_maps: &TableCache<ShardMapRecord>, branch: BranchId) -> BTreeSet<NodeName> {
    let map = shard_maps.get_record(&branch.get_database());
    map.iter().flat_map(|map| &map.shards).map(|shard| shard.node.clone()).collect()
}

/// Returns which of the storage nodes of `branch` the agent `node` cannot reach.
pub async fn find_storage_fault(
    controller: &Controller,
    branch: BranchId,
    node: &NodeName,
) -> Result<Option<StorageFault>> {
    let call = FindStorageFault { page_servers: list_page_servers(&controller.shard_maps, branch) };
    controller.call_node(node, &call, STORAGE_CHECK_TIMEOUT).await
}

/// Probes the storage of `current` from the hosts that its primary would move to, and fails if none reaches it. With
/// `probes_own_host`, it also probes it from the primary's host.
pub async fn compare_hosts(
    controller: &Controller,
    current: &ComputeRecord,
    probes_own_host: bool,
) -> Result<Comparison> {
    let primary = current.get_primary();
    // Most comparisons move nothing, so they reserve no capacity.
    let demand = CacheDemand::from_branch(controller, current.branch, primary.is_test_branch);
    let mut hosts = placement::rank_agents(
        controller,
        Priority::from_record(controller, current),
        demand,
        Some(&primary.node),
        &[],
    )?;
    if hosts.len() > 1 {
        hosts.retain(|node| *node != primary.node);
    }
    hosts.sort_by_key(|node| current.get_standby().is_none_or(|standby| standby.node != *node));
    hosts.sort_by_cached_key(|node| crate::dependencies::get_mismatch(controller, current.branch, node));
    let key = ComparisonKey {
        suspect_host: probes_own_host.then(|| primary.node.clone()),
        other_hosts: hosts.into_iter().take(MAX_COMPARED_HOSTS).collect(),
        page_servers: list_page_servers(&controller.shard_maps, current.branch),
    };
    let find_node = |name: &NodeName| Some(controller.nodes.get_record(name)?.value.clone());
    let build_probe = || {
        let call = FindStorageFault { page_servers: key.page_servers.clone() };
        let other_hosts = key.other_hosts.iter().filter_map(find_node).collect();
        let suspect_host = key.suspect_host.as_ref().and_then(find_node).map(|node| SuspectHost {
            relays: if node.is_reachable { Vec::new() } else { list_reachable_nodes(controller, NodeRole::Gateway) },
            node,
        });
        let is_obsolete = build_obsolescence_check(controller, current.branch, &key);
        let (rpc, admission) = (controller.context.rpc.clone(), controller.observations.comparison_limit.clone());
        async move {
            let permit = admission.acquire_permit().await;
            if is_obsolete() {
                return Err(Error::unavailable("the server stays; its fault has ended, or its shards have moved"));
            }
            permit.run_probe(run_comparison(rpc, call, suspect_host, other_hosts)).await
        }
    };
    controller.observations.comparisons.start_probe(key.clone(), build_probe).await
}

/// The result tells whether a comparison that has waited for its permit lacks its reason.
fn build_obsolescence_check(
    controller: &Controller,
    branch: BranchId,
    key: &ComparisonKey,
) -> impl Fn() -> bool + use<> {
    let (maps, statuses) = (controller.shard_maps.clone(), controller.compute_statuses.clone());
    // The statuses of a silent host can be stale.
    let reporting_host = key.suspect_host.clone().filter(|host| controller.is_reachable(host));
    let page_servers = key.page_servers.clone();
    move || {
        let has_fault = |host: &NodeName| {
            statuses.list_records(&()).iter().any(|status| status.node == *host && status.storage_fault.is_some())
        };
        reporting_host.as_ref().is_some_and(|host| !has_fault(host) || list_page_servers(&maps, branch) != page_servers)
    }
}

/// The other hosts must reach the same storage nodes both before and after `suspect_host` fails to, so that a storage
/// node's own failure or recovery in between moves nothing.
async fn run_comparison(
    rpc: RpcClient,
    call: FindStorageFault,
    suspect_host: Option<SuspectHost>,
    other_hosts: Vec<NodeRecord>,
) -> Result<Comparison> {
    let (rpc, call) = (&rpc, &call);
    let check_host = |host: NodeRecord| async move {
        match probe_storage(rpc, call, &host).await? {
            Some(fault) => {
                Err(Error::unavailable(format!("the server stays; on {} too, {}", host.name, fault.description)))
            }
            None => Ok(host),
        }
    };
    // It fails only if every host does.
    let select_healthy_hosts = |hosts: Vec<NodeRecord>| async move {
        let results = join_all(hosts.into_iter().map(check_host)).await;
        let has_healthy_host = results.iter().any(Result::is_ok);
        results.into_iter().filter(|result| result.is_ok() == has_healthy_host).collect::<Result<Vec<_>>>()
    };
    let mut hosts = select_healthy_hosts(other_hosts).await?;
    let own_fault = match suspect_host.as_ref().zip(hosts.first()) {
        Some((suspect_host, healthy_host)) => classify_fault(rpc, call, suspect_host, healthy_host).await?,
        None => None,
    };
    if own_fault.is_some() {
        hosts = select_healthy_hosts(hosts).await?;
    }
    Ok(Comparison { healthy_hosts: hosts.into_iter().map(|host| host.name).collect(), own_fault })
}

async fn classify_fault(
    rpc: &RpcClient,
    call: &FindStorageFault,
    suspect_host: &SuspectHost,
    healthy_host: &NodeRecord,
) -> Result<Option<OwnStorageFault>> {
    for _ in 0..OVERLAPPING_PROBE_COUNT {
        let start_time = Instant::now();
        let probe_healthy_host = async {
            sleep(OVERLAP.start).await;
            timeout_at(start_time + OVERLAP.end, probe_storage(rpc, call, healthy_host)).await == Ok(Ok(None))
        };
        let (fault, has_other_answer) = tokio::join!(suspect_host.probe_storage(rpc, call), probe_healthy_host);
        let Some(fault) = fault? else { return Ok(None) };
        if fault.is_cut_off {
            return Ok(Some(OwnStorageFault::CutOff));
        }
        if !(fault.is_host_responsive && has_other_answer && start_time.elapsed() <= MAX_FAILED_PROBE_DURATION) {
            return Ok(Some(OwnStorageFault::Silent));
        }
    }
    Ok(Some(OwnStorageFault::Ignored))
}

async fn probe_storage(rpc: &RpcClient, call: &FindStorageFault, host: &NodeRecord) -> Result<Option<StorageFault>> {
    rpc.send_call(&host.control_address, call, STORAGE_CHECK_TIMEOUT).await.add_context(|| &host.name)
}
