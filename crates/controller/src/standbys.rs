//! What a branch's standing standby offers to restores, swaps and failovers. `reconcile::standbys` assigns it.

use branchline_metadata::records::{ComputeRecord, ComputeSpec, NodeRole};
use branchline_types::{BranchId, PAGE_SIZE};

use crate::api;
use crate::controller::Controller;
use crate::replicas::{find_failure, find_start_time};

pub const MAX_STANDBY_COUNT: u64 = 1;
/// From a restore's request until its server has connections, apart from warming.
const START_SECONDS: u64 = 2;

/// Returns the standby, if its host can take a new server, and no other matches the branch better.
pub fn find_usable_standby<'a>(controller: &Controller, compute: &'a ComputeRecord) -> Option<&'a ComputeSpec> {
    compute.get_standby().filter(|standby| {
        let status = controller.compute_statuses.get_record(&(compute.branch, standby.id));
        controller.nodes.get_record(&standby.node).is_some_and(|node| node.is_eligible_for(NodeRole::ComputeAgent))
            && !status.is_some_and(|status| status.is_faulty())
            && crate::dependencies::build_host_filter(controller, compute.branch)(&standby.node)
    })
}

/// Returns the servers that a failover can promote, the best first: the standby, and then the replicas that are like the primary.
pub fn list_successors<'a>(controller: &Controller, compute: &'a ComputeRecord) -> Vec<&'a ComputeSpec> {
    let (branch, primary) = (compute.branch, compute.get_primary());
    let is_matching = crate::dependencies::build_host_filter(controller, branch);
    let replicas = compute.iterate_replicas().filter(|replica| {
        let spec = &replica.spec;
        (replica.cache_bytes, replica.retirement_deadline) == (None, None)
            && spec.node != primary.node
            && spec.postgres_directory == primary.postgres_directory
            && controller.nodes.get_record(&spec.node).is_some_and(|node| node.is_eligible_for(NodeRole::ComputeAgent))
            && find_start_time(controller, branch, replica).is_some()
            && find_failure(controller, branch, replica).is_none()
            && is_matching(&spec.node)
    });
    find_usable_standby(controller, compute).into_iter().chain(replicas.map(|replica| &replica.spec)).collect()
}

/// Like `find_usable_standby`, but it ignores a storage fault that the primary's host has too. Such a fault is that of a
/// lost page server, and no other host would do better.
pub fn find_restore_standby<'a>(controller: &Controller, compute: &'a ComputeRecord) -> Option<&'a ComputeSpec> {
    let get_fault =
        |spec: &ComputeSpec| controller.compute_statuses.get_record(&(compute.branch, spec.id))?.storage_fault.clone();
    let has_shared_fault = |standby: &&ComputeSpec| {
        controller.nodes.get_record(&standby.node).is_some_and(|node| node.is_eligible_for(NodeRole::ComputeAgent))
            && get_fault(standby).is_some_and(|fault| get_fault(compute.get_primary()) == Some(fault))
    };
    find_usable_standby(controller, compute).or_else(|| compute.get_standby().filter(has_shared_fault))
}

/// Estimates a restore of `branch` to a recent time, from the part of its hot set that must cross the network.
pub fn estimate_readiness(controller: &Controller, branch: BranchId) -> api::RestoreReadiness {
    let compute = controller.computes.get_record(&branch);
    let get_cache = |spec: &ComputeSpec| Some(controller.compute_statuses.get_record(&(branch, spec.id))?.cache);
    let primary_cache = compute.as_ref().and_then(|compute| get_cache(compute.get_primary())).unwrap_or_default();
    let usable_standby = compute.as_ref().and_then(|compute| find_usable_standby(controller, compute));
    let standby_cache = usable_standby.and_then(get_cache).unwrap_or_default();
    let [hot_set_bytes, local_bytes] =
        [primary_cache, standby_cache].map(|cache| cache.hot_page_count * PAGE_SIZE as u64);
    let remote_megabytes = hot_set_bytes.saturating_sub(local_bytes) >> 20;
    let standby_pid = usable_standby
        .and_then(|spec| controller.compute_statuses.get_record(&(branch, spec.id))?.state.get_ready_standby_pid());
    let standbys = compute.iter().filter_map(|compute| compute.get_standby()).map(|spec| api::Standby {
        node: spec.node.to_string(),
        ready: standby_pid.is_some(),
        pid: standby_pid,
        local_bytes,
    });
    api::RestoreReadiness {
        hot_set_bytes,
        expected_seconds_to_full_speed: START_SECONDS + remote_megabytes / controller.config.warming_mb_per_second,
        standbys: standbys.collect(),
    }
}
