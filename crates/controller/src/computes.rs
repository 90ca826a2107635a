//! Assigns PostgreSQL servers to agents, and waits for them.

use std::path::PathBuf;
use std::time::Duration;

use branchline_metadata::records::{BranchRecord, ComputeRecord, ComputeSpec, ComputeState, EndpointRecord};
use branchline_metadata::{RecordKey, Transaction, Versioned};
use branchline_rpc::Call;
use branchline_rpc::calls::agent::StopIdleCompute;
use branchline_types::{BranchId, ComputeId, Error, NodeName, Result, Timestamp};

use crate::controller::{Controller, retry_until_timeout};
use crate::dependencies;
use crate::names;
use crate::placement::{self, Priority};
use crate::standbys::find_restore_standby;

const START_TIMEOUT: Duration = Duration::from_secs(60);
const IDLE_STOP_TIMEOUT: Duration = Duration::from_secs(15);
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

pub struct RunningCompute {
    pub id: ComputeId,
    pub node: NodeName,
    pub address: String,
    pub pid: u32,
    pub is_warm: bool,
    pub started_at: Timestamp,
    pub postgres_version: String,
    pub ignored_settings: Vec<String>,
    pub missing_settings: Vec<String>,
    pub emptied_unlogged_relation_count: usize,
}

impl RunningCompute {
    pub fn from_state(spec: &ComputeSpec, state: &ComputeState) -> Option<Self> {
        let ComputeState::Running {
            address,
            pid,
            is_warm,
            started_at,
            postgres_version,
            ignored_settings,
            missing_settings,
            emptied_unlogged_relation_count,
        } = state.clone()
        else {
            return None;
        };
        Some(Self {
            id: spec.id,
            node: spec.node.clone(),
            address,
            pid,
            is_warm,
            started_at,
            postgres_version,
            ignored_settings,
            missing_settings,
            emptied_unlogged_relation_count,
        })
    }
}

pub fn build_record(
    branch: BranchId,
    node: NodeName,
    postgres_directory: Option<PathBuf>,
    priority: Priority,
) -> ComputeRecord {
    let is_test_branch = priority == Priority::TestBranch;
    let primary = ComputeSpec { id: ComputeId(rand::random()), node, postgres_directory, is_test_branch };
    ComputeRecord::new(branch, primary)
}

/// Places a server for a branch that has none.
pub fn build_assignment(
    controller: &Controller,
    branch: BranchId,
    postgres_directory: Option<PathBuf>,
    priority: Priority,
    avoided_node: Option<&NodeName>,
) -> Result<ComputeRecord> {
    let node = placement::reserve_compute_agent(controller, branch, priority, avoided_node, None)?;
    Ok(build_record(branch, node, postgres_directory, priority))
}

/// Places the server of a restore from `source` on the host of its standby, which has the hot pages.
pub fn build_restore_assignment(
    controller: &Controller,
    branch: BranchId,
    source: BranchRecord,
) -> Result<ComputeRecord> {
    let compute = controller.computes.get_record(&source.id);
    // Warming would compete with the source's traffic for that host's cores and network.
    let source_node = compute.as_ref().map(|compute| &compute.get_primary().node);
    let reserve_among = |nodes: Option<&[NodeName]>| {
        placement::reserve_compute_agent(controller, branch, Priority::Production, source_node, nodes)
    };
    let standby = compute.as_ref().and_then(|compute| find_restore_standby(controller, compute));
    let standby = standby.filter(|standby| !placement::has_healthier_peer(controller, &standby.node));
    let mut matching_hosts = dependencies::list_agents(controller);
    matching_hosts.retain(dependencies::build_host_filter(controller, source.id));
    let node = reserve_among(Some(standby.map_or(&matching_hosts[..], |standby| std::slice::from_ref(&standby.node))))
        .or_else(|_| reserve_among(Some(&matching_hosts)))
        .or_else(|_| reserve_among(None))?;
    Ok(build_record(branch, node, source.postgres_directory, Priority::Production))
}

/// Does nothing if the branch has a server, unless `priority` lets a new one bypass the start queue.
pub async fn assign_compute(controller: &Controller, branch: BranchId, priority: Priority) -> Result<()> {
    let priority = if controller.has_endpoint(branch) { Priority::Production } else { priority };
    let is_superseded = |spec: &ComputeSpec| {
        let status = controller.compute_statuses.get_record(&(branch, spec.id));
        priority == Priority::Production && spec.is_test_branch && status.is_some_and(|status| status.is_queued)
    };
    if priority == Priority::TestBranch {
        controller.test_assignment_pacer.lock().await.tick().await;
    }
    loop {
        let current = controller.metadata.get_record::<ComputeRecord>(&branch).await?;
        if current.as_ref().is_some_and(|current| !is_superseded(current.get_primary())) {
            return Ok(());
        }
        let record = names::get_live_branch(controller, branch).await?;
        if record.original_id.is_some() {
            // A reset takes the name first, and its request can end before it has released the previous server.
            Box::pin(crate::release::release_branch_name(controller, branch, &record.name)).await?;
        }
        let transaction = Transaction::new()
            .require_unchanged(&record)
            .require_current(&branch, current.as_ref())
            .put_record(&build_assignment(controller, branch, record.postgres_directory.clone(), priority, None)?);
        controller.metadata.commit_transaction(transaction).await?;
    }
}

/// Returns the latest record if only its replicas differ from `record`, and otherwise `record`, on which a transaction then
/// conflicts. Call it after slow checks of the primary, because replicas can change more often than those complete.
pub async fn reload_replicas(
    controller: &Controller,
    record: &Versioned<ComputeRecord>,
) -> Result<Versioned<ComputeRecord>> {
    let latest = controller.metadata.get_record::<ComputeRecord>(&record.branch).await?;
    Ok(latest.filter(|latest| latest.with_replicas([]) == record.with_replicas([])).unwrap_or_else(|| record.clone()))
}

/// Waits until the branch's current server, or one that replaces it, is running and satisfies `is_ready`.
pub async fn wait_for_state(
    controller: &Controller,
    branch: BranchId,
    timeout: Duration,
    is_ready: impl Fn(&RunningCompute) -> bool,
) -> Result<RunningCompute> {
    let mut last_failure = None;
    let wait_for_ready = async {
        loop {
            let compute = controller.metadata.get_record::<ComputeRecord>(&branch).await?;
            let compute = compute.ok_or_else(|| Error::unavailable("the server was stopped while it was starting"))?;
            let became_ready = controller.compute_statuses.wait_until(|statuses| {
                let status = statuses.get_record(&(branch, compute.get_primary().id))?;
                if let Some(message) = status.state.get_failure() {
                    last_failure = Some(message.to_owned());
                }
                RunningCompute::from_state(compute.get_primary(), &status.state).filter(&is_ready)
            });
            let was_replaced = controller.computes.wait_until(|computes| {
                computes.get_record(&branch).filter(|cached| cached.revision > compute.revision)
            });
            // A deletion is not distinguishable from a stale cache, so an absent record is reread every second.
            let is_absent = async {
                loop {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                    if controller.computes.get_record(&branch).is_none() {
                        break;
                    }
                }
            };
            tokio::select! {
                running = became_ready => return Ok(running),
                _ = was_replaced => {}
                () = is_absent => {}
            }
        }
    };
    tokio::time::timeout(timeout, wait_for_ready).await.unwrap_or_else(|_| match last_failure {
        Some(message) => Err(Error::internal(format!("the server cannot start: {message}"))),
        None => {
            Err(Error::unavailable(format!("the server did not start within {timeout:?}; see `branchline node list`")))
        }
    })
}

pub async fn wait_for_compute(controller: &Controller, branch: BranchId) -> Result<RunningCompute> {
    wait_for_state(controller, branch, START_TIMEOUT, |_| true).await
}

/// Returns the branch's running server, which it starts if necessary. The caches usually answer, so the server may have
/// just stopped.
pub async fn ensure_production_server(controller: &Controller, branch: BranchId) -> Result<RunningCompute> {
    ensure_server(controller, branch, Priority::Production).await
}

/// Like `ensure_production_server`. A new server has `priority`, unless the branch has an endpoint.
pub async fn ensure_server(controller: &Controller, branch: BranchId, priority: Priority) -> Result<RunningCompute> {
    if let Some(compute) = controller.computes.get_record(&branch)
        && let Some(status) = controller.compute_statuses.get_record(&(branch, compute.get_primary().id))
        && let Some(running) = RunningCompute::from_state(compute.get_primary(), &status.state)
    {
        return Ok(running);
    }
    assign_compute(controller, branch, priority).await?;
    wait_for_compute(controller, branch).await
}

/// Gives agents time to stop the unassigned servers under `prefix`. An unreachable agent stops its own later.
pub async fn wait_for_stop(controller: &Controller, prefix: &impl RecordKey) {
    let is_reachable = |node: &NodeName| controller.nodes.get_record(node).is_some_and(|node| node.is_reachable);
    let stopped = controller.compute_statuses.wait_until(|statuses| {
        statuses.list_records(prefix).iter().all(|status| !is_reachable(&status.node)).then_some(())
    });
    if tokio::time::timeout(STOP_TIMEOUT, stopped).await.is_err() {
        tracing::warn!(prefix = prefix.format_path(), "a server did not confirm its stop");
    }
}

/// Calls the agent of the branch's server. Returns `None` if the branch has no server.
pub async fn call_agent<C: Call>(
    controller: &Controller,
    branch: BranchId,
    request: &C,
    timeout: Duration,
) -> Result<Option<C::Response>> {
    match controller.metadata.get_record::<ComputeRecord>(&branch).await? {
        Some(compute) => controller.call_node(&compute.get_primary().node, request, timeout).await.map(Some),
        None => Ok(None),
    }
}

/// Like `call_agent`, but it starts a server if the branch has none, and retries. `timeout` includes the start.
pub async fn call_started_server<C: Call>(
    controller: &Controller,
    branch: BranchId,
    request: &C,
    timeout: Duration,
) -> Result<C::Response> {
    /// Long enough for a failover.
    const RETRY_TIMEOUT: Duration = Duration::from_secs(15);
    let send_request = || async {
        let node = ensure_production_server(controller, branch).await?.node;
        tokio::select! {
            result = controller.call_node(&node, request, timeout) => result,
            () = controller.nodes.wait_until(|_| (!controller.is_reachable(&node)).then_some(())) => {
                Err(Error::unavailable(format!("{node} is unreachable")))
            }
        }
    };
    let result = tokio::time::timeout(timeout, retry_until_timeout(RETRY_TIMEOUT, send_request)).await;
    result.map_err(|_| Error::unavailable(format!("the server did not answer within {timeout:?}")))?
}

/// Only the agent can exclude a login between the last check and the stop.
pub async fn stop_idle_compute(controller: &Controller, compute: &ComputeRecord) -> Result<()> {
    let branch = compute.branch;
    let branch_revision = controller.metadata.get_required::<BranchRecord>(&branch).await?.revision;
    let endpoints = controller.metadata.list_records::<EndpointRecord>(&branch.get_database()).await?;
    // A route change seals the log of a previous branch without an assigned server, which would interrupt a clean stop.
    let is_target =
        endpoints.iter().any(|record| record.branch == branch || record.unfenced_branches.contains(&branch));
    // A retiring replica can have open transactions, which end with the assignment.
    if (is_target || compute.iterate_replicas().next().is_some()) && !is_database_deleted(controller, branch) {
        return Ok(());
    }
    tracing::info!(%branch, "stopping an idle server");
    let call = StopIdleCompute { branch, compute: compute.get_primary().id, branch_revision };
    controller.call_node(&compute.get_primary().node, &call, IDLE_STOP_TIMEOUT).await
}

pub fn is_database_deleted(controller: &Controller, branch: BranchId) -> bool {
    controller.databases.get_record(&branch.get_database()).is_some_and(|record| record.deleted_at.is_some())
}
