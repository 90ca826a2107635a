//! The replicas of read-only endpoints (journal/replica-routing.md). `reconcile::replicas` assigns them.

pub mod plan;

use std::time::Duration;

use branchline_metadata::Transaction;
use branchline_metadata::records::{ComputeRecord, ComputeState, EndpointRecord, Replica, ReplicaSetRecord};
use branchline_rpc::calls::agent::{GetReplicaStatus, ReplicaStatus};
use branchline_types::{BranchId, DatabaseId, Error, Result, Timestamp};
use futures::future::join_all;
use tokio::time::Instant;

use crate::controller::{Controller, RETRY_DELAY};
use crate::request::RequestId;
use crate::{api, placement};

/// For all endpoints of one branch together.
pub const MAX_REPLICA_COUNT: usize = 15;
const STATUS_TIMEOUT: Duration = GetReplicaStatus::WAIT_TIMEOUT.saturating_mul(2);
/// For each replica that a command waits for.
const START_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns `None` unless the replica accepts clients.
pub fn find_start_time(controller: &Controller, branch: BranchId, replica: &Replica) -> Option<Timestamp> {
    match controller.compute_statuses.get_record(&(branch, replica.spec.id))?.state {
        ComputeState::Replica { started_at, .. } if controller.is_reachable(&replica.spec.node) => Some(started_at),
        _ => None,
    }
}

pub fn find_failure(controller: &Controller, branch: BranchId, replica: &Replica) -> Option<String> {
    let status = controller.compute_statuses.get_record(&(branch, replica.spec.id))?;
    status.state.get_failure().map(str::to_owned).or_else(|| status.storage_fault.clone())
}

/// Returns why the records require another replica in place of this one.
pub fn find_replacement_cause(
    controller: &Controller,
    compute: &ComputeRecord,
    set: &ReplicaSetRecord,
    replica: &Replica,
) -> Option<&'static str> {
    let node = controller.nodes.get_record(&replica.spec.node);
    if !controller.is_reachable(&replica.spec.node) {
        Some("its host was unreachable")
    } else if node.is_some_and(|node| node.is_draining || !node.pool.accepts_server(false)) {
        Some("its host was drained")
    } else if set.outdated_replicas.contains(&replica.spec.id)
        || replica.spec.postgres_directory != compute.get_primary().postgres_directory
    {
        Some("the command `swap`")
    } else {
        (replica.cache_bytes != set.cache_bytes).then_some("its endpoint's cache size changed")
    }
}

pub async fn fetch_status(controller: &Controller, replica: &Replica) -> Result<ReplicaStatus> {
    controller.call_node(&replica.spec.node, &GetReplicaStatus { compute: replica.spec.id }, STATUS_TIMEOUT).await
}

pub async fn describe_replicas(controller: &Controller, endpoint: &EndpointRecord) -> Vec<api::Replica> {
    let compute = controller.computes.get_record(&endpoint.branch);
    let replicas = compute.iter().flat_map(|compute| compute.iterate_replicas());
    let replicas: Vec<_> = replicas.filter(|replica| replica.endpoint == endpoint.name).collect();
    join_all(replicas.into_iter().map(|replica| describe_replica(controller, endpoint.branch, replica))).await
}

async fn describe_replica(controller: &Controller, branch: BranchId, replica: &Replica) -> api::Replica {
    let is_serving = find_start_time(controller, branch, replica).is_some();
    let status = if is_serving { fetch_status(controller, replica).await.ok() } else { None };
    let has_failed =
        !controller.is_reachable(&replica.spec.node) || find_failure(controller, branch, replica).is_some();
    api::Replica {
        node: replica.spec.node.to_string(),
        state: match replica.retirement_deadline {
            Some(_) => api::ReplicaState::Retiring,
            None if is_serving => api::ReplicaState::Serving,
            None if has_failed => api::ReplicaState::Failed,
            None => api::ReplicaState::Starting,
        },
        lag_bytes: status.map(|status| status.lag_bytes),
        wait_micros: status.map(get_wait_micros),
        connection_count: status.map(|status| status.client_count),
    }
}

pub fn get_wait_micros(status: ReplicaStatus) -> u64 {
    status.wait.unwrap_or(GetReplicaStatus::WAIT_TIMEOUT).as_micros() as u64
}

/// Returns once the endpoint has exactly its requested replicas, and all of them are current and serve.
pub async fn wait_for_replicas(controller: &Controller, key: &(DatabaseId, String)) -> Result<()> {
    let metadata = &controller.metadata;
    let (mut max_ready_count, mut deadline) = (0, Instant::now() + START_TIMEOUT);
    loop {
        let (set, endpoint) =
            tokio::try_join!(metadata.get_record::<ReplicaSetRecord>(key), metadata.get_record::<EndpointRecord>(key))?;
        let endpoint = endpoint.ok_or_else(|| Error::not_found("the endpoint was deleted meanwhile"))?;
        let Some(set) = set else { return Ok(()) };
        let mut failure = None;
        if let Some(compute) = controller.computes.get_record(&endpoint.branch) {
            let replicas = compute.list_active_replicas(&set.endpoint);
            let is_ready = |replica: &Replica| {
                find_start_time(controller, compute.branch, replica).is_some()
                    && find_replacement_cause(controller, &compute, &set, replica).is_none()
            };
            let ready_count = replicas.iter().filter(|replica| is_ready(replica)).count();
            if ready_count == set.replica_count && ready_count == replicas.len() {
                return Ok(());
            }
            if ready_count > max_ready_count {
                (max_ready_count, deadline) = (ready_count, Instant::now() + START_TIMEOUT);
            }
            failure = replicas.iter().find_map(|replica| find_failure(controller, compute.branch, replica));
            failure =
                failure.or_else(|| Some(placement::rank_replica_hosts(controller, &compute, &set).err()?.message));
        }
        if Instant::now() >= deadline {
            return Err(Error::internal(format!(
                "only {max_ready_count} of the {} replicas of {} were ready after {START_TIMEOUT:?}, and the others keep \
                 trying: {}",
                set.replica_count,
                set.endpoint,
                failure.as_deref().unwrap_or("see `branchline node list`")
            )));
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Marks the endpoint's replicas as outdated, apart from those that have begun to serve since `started_before`.
pub async fn request_replacement(
    controller: &Controller,
    request: &RequestId,
    endpoint: &EndpointRecord,
    started_before: Option<Timestamp>,
) -> Result<()> {
    let key = (endpoint.branch.get_database(), endpoint.name.clone());
    let build_transaction = || async {
        let (Some(set), Some(compute)) = tokio::try_join!(
            controller.metadata.get_record::<ReplicaSetRecord>(&key),
            controller.metadata.get_record::<ComputeRecord>(&endpoint.branch)
        )?
        else {
            return Ok((Transaction::new(), ()));
        };
        let mut replicas = compute.list_active_replicas(&endpoint.name);
        replicas.retain(|replica| {
            let times = find_start_time(controller, compute.branch, replica).zip(started_before);
            times.is_none_or(|(time, limit)| time < limit) || set.outdated_replicas.contains(&replica.spec.id)
        });
        let outdated_replicas = replicas.iter().map(|replica| replica.spec.id).collect();
        let record = ReplicaSetRecord { outdated_replicas, ..set.value.clone() };
        Ok((Transaction::new().require_unchanged(&set).put_record(&record), ()))
    };
    request.commit_once(controller, "replace-replicas", build_transaction).await
}
