//! Builds API responses from records.

use std::collections::HashMap;
use std::time::Duration;

use branchline_metadata::records::*;
use branchline_metadata::{RecordKey, Versioned};
use branchline_rpc::calls::page_server::{EstimateLogicalSize, GetLogicalSize};
use branchline_types::{BranchId, Error, ErrorKind, Result, ResultExt};

use crate::computes::RunningCompute;
use crate::controller::{Controller, retry_until_timeout};
use crate::placement::{self, Candidates};
use crate::storage_size::{MAX_INLINE_OBJECTS, StorageSize, get_storage_size};
use crate::uris::format_direct_uri;
use crate::{api, names, targets};

const SIZE_TIMEOUT: Duration = Duration::from_secs(30);

/// `prefix` covers all of `databases`. The number of requests to etcd does not depend on how many they are.
pub async fn build_database_summaries(
    controller: &Controller,
    databases: &[&DatabaseRecord],
    prefix: &impl RecordKey,
) -> Result<Vec<api::DatabaseSummary>> {
    let (shard_maps, branch_names) = tokio::try_join!(
        controller.metadata.list_known_records::<ShardMapRecord>(prefix),
        controller.metadata.list_known_records::<BranchNameRecord>(prefix),
    )?;
    let shard_counts: HashMap<_, _> = shard_maps.iter().map(|map| (map.database, map.shards.len() as u32)).collect();
    let mut branch_counts = HashMap::new();
    branch_names.iter().for_each(|name| *branch_counts.entry(name.id.get_database()).or_default() += 1);
    let now = controller.clock.get_time();
    let build_summary = |database: &&DatabaseRecord| api::DatabaseSummary {
        name: database.name.clone(),
        created_at: database.created_at,
        retention_seconds: database.retention_seconds,
        oldest_restorable_time: targets::get_oldest_restorable_time(database, now),
        shard_count: shard_counts.get(&database.id).copied().unwrap_or(0),
        branch_count: branch_counts.get(&database.id).copied().unwrap_or(0),
        cache_bytes: database.cache_bytes,
        standby_count: database.standby_count,
        settings: database.settings.clone(),
    };
    Ok(databases.iter().map(build_summary).collect())
}

pub async fn build_database(controller: &Controller, database: &DatabaseRecord) -> Result<api::Database> {
    let branch =
        names::find_endpoint(controller, database, branchline_gateway::WRITES_ENDPOINT).await?.get_settled_branch();
    let get_logical_size = || async {
        let page_server = Candidates::load(controller, NodeRole::PageServer).choose_page_server(&[])?;
        match controller.call_node(&page_server, &GetLogicalSize { branch }, SIZE_TIMEOUT).await {
            // The log's head is not decided.
            Err(error) if error.kind == ErrorKind::Refused => {
                crate::first_shard::call_first_shard(controller, database.id, &EstimateLogicalSize { branch }).await
            }
            result => result,
        }
    };
    let (logical_bytes, StorageSize { byte_count: storage_bytes, measured_at: storage_measured_at, .. }) =
        tokio::try_join!(
            retry_until_timeout(SIZE_TIMEOUT, get_logical_size),
            get_storage_size(controller, database.id, MAX_INLINE_OBJECTS)
        )
        // Most callers have just changed the database.
        .map_err(|error| error.report_change("the request succeeded"))?;
    // The oldest restorable time is computed last, so that it is as fresh as possible.
    let summary = build_database_summaries(controller, &[database], &database.id).await?.remove(0);
    let readiness = crate::standbys::estimate_readiness(controller, branch);
    Ok(api::Database { summary, logical_bytes, storage_bytes, storage_measured_at, readiness })
}

/// Gateways and servers admit no writer before the metadata backup has the database's name.
pub async fn wait_for_database_backup(controller: &Controller, name: &String, max_wait: Duration) -> Result<()> {
    let record = controller.metadata.get_required::<DatabaseNameRecord>(name).await?;
    let result = controller.backup_progress.wait_for_revision(record.revision, max_wait).await;
    result.add_context(|| format!("database {name} exists"))
}

/// Builds the branches under `prefix` that are not deleted, oldest first.
pub async fn list_branches(
    controller: &Controller,
    database: &DatabaseRecord,
    prefix: &impl RecordKey,
) -> Result<Vec<api::Branch>> {
    let is_listed =
        |branch: &BranchRecord| branch.deleted_at.is_none() && !branch.is_internal() && !branch.is_schema_copy();
    describe_branches(controller, database, prefix, is_listed).await
}

/// Like `build_branch`, and also for a deleted branch.
pub async fn build_recovered_branch(
    controller: &Controller,
    database: &DatabaseRecord,
    branch: BranchId,
) -> Result<api::Branch> {
    let view = describe_branches(controller, database, &branch, |_| true).await?.pop();
    view.ok_or_else(|| Error::not_found("the branch was purged meanwhile"))
}

async fn describe_branches(
    controller: &Controller,
    database: &DatabaseRecord,
    prefix: &impl RecordKey,
    is_listed: fn(&BranchRecord) -> bool,
) -> Result<Vec<api::Branch>> {
    let metadata = &controller.metadata;
    let (mut branches, endpoints, computes, statuses) = tokio::try_join!(
        metadata.list_records::<BranchRecord>(prefix),
        metadata.list_records::<EndpointRecord>(&database.id),
        metadata.list_records::<ComputeRecord>(prefix),
        metadata.list_records::<ComputeStatusRecord>(prefix),
    )?;
    branches.sort_by_key(|branch| branch.created_at);
    let specs: HashMap<_, _> =
        computes.iter().map(|compute| (compute.get_primary().id, compute.get_primary())).collect();
    let primaries: HashMap<_, _> = computes.iter().map(|compute| (compute.branch, compute.get_primary())).collect();
    let replacements: HashMap<_, _> =
        computes.iter().filter_map(|compute| Some((compute.branch, compute.get_replacement()?))).collect();
    let find_running = |status: &Versioned<ComputeStatusRecord>| {
        Some((
            status.branch,
            (RunningCompute::from_state(specs.get(&status.id)?, &status.state)?, status.backpressure.clone()),
        ))
    };
    let running_computes: HashMap<_, _> = statuses.iter().filter_map(find_running).collect();
    let listed_names: HashMap<_, _> =
        branches.iter().map(|branch| (branch.id, branch.get_display_name().to_owned())).collect();
    let mut views = Vec::new();
    for branch in branches.iter().filter(|branch| is_listed(branch)) {
        // A purged parent contributed no WAL, so the nearest ancestor is the true parent.
        let mut parent = None;
        for id in branch.parent.into_iter().chain(branch.ancestry.first().map(|fork| fork.branch)) {
            parent = parent.or_else(|| listed_names.get(&id).cloned());
            if parent.is_none() {
                parent =
                    metadata.get_record::<BranchRecord>(&id).await?.map(|record| record.get_display_name().to_owned());
            }
        }
        let assignment = controller.computes.get_record(&branch.id);
        let servers = assignment.iter().flat_map(|compute| compute.iterate_specs());
        let host_mismatches =
            servers.flat_map(|spec| controller.dependencies.describe_mismatches(branch, &spec.node)).collect();
        let password = crate::passwords::select_uri_password(controller, database, branch, &endpoints).await?;
        views.push(api::Branch {
            name: branch.name.clone(),
            database: database.name.clone(),
            parent,
            parent_lsn: branch.ancestry.first().map(|fork| fork.position.lsn),
            parent_time: branch.parent_time,
            created_at: branch.created_at,
            expires_at: branch.expires_at,
            protected: branch.is_protected,
            allow_outbound: branch.allows_outbound,
            scheduled_jobs_paused: !branch.scheduled_jobs.is_enabled,
            owner: branch.owner.clone(),
            endpoints: endpoints
                .iter()
                .filter(|e| e.get_settled_branch() == branch.id)
                .map(|e| e.name.clone())
                .collect(),
            compute: running_computes.get(&branch.id).map(|(compute, backpressure)| api::Compute {
                node: compute.node.to_string(),
                pid: compute.pid,
                direct_uri: format_direct_uri((&database.superuser, password), &compute.address, branch.id),
                started_at: compute.started_at,
                postgres_version: compute.postgres_version.clone(),
                ignored_settings: compute.ignored_settings.clone(),
                emptied_unlogged_relation_count: compute.emptied_unlogged_relation_count,
                backpressure: backpressure.clone(),
            }),
            assignment: primaries
                .get(&branch.id)
                .map(|primary| api::Assignment { postgres_directory: primary.postgres_directory.clone() }),
            host_mismatches,
            swap_progress: replacements.get(&branch.id).map(|replacement| replacement.progress.clone()),
            needs_recovery: false,
            recovered_end: None,
            swap: None,
            left_behind: None,
            restored_state: None,
            disabled_subscriptions: Vec::new(),
        });
    }
    Ok(views)
}

pub async fn build_branch(controller: &Controller, database: &DatabaseRecord, branch: BranchId) -> Result<api::Branch> {
    let mut id = branch;
    loop {
        if let Some(view) = list_branches(controller, database, &id).await?.pop() {
            return Ok(view);
        }
        let successor =
            names::find_live_successor(controller, database, id).await.ok().filter(|successor| successor.id != id);
        id = successor.ok_or_else(|| Error::not_found("the branch was deleted meanwhile"))?.id;
    }
}

pub async fn build_endpoint(controller: &Controller, endpoint: &EndpointRecord) -> Result<api::Endpoint> {
    let load_branch = async |id| controller.metadata.get_required::<BranchRecord>(&id).await;
    let branch = load_branch(endpoint.get_settled_branch()).await?.value;
    let database = branch.id.get_database();
    let set = controller.metadata.get_record::<ReplicaSetRecord>(&(database, endpoint.name.clone())).await?;
    let behind_since = crate::endpoint_lag::find_divergence_time(controller, endpoint);
    Ok(api::Endpoint {
        name: endpoint.name.clone(),
        branch: branch.name,
        pending_branch: match endpoint.get_pending_transfer() {
            Some(_) => Some(load_branch(endpoint.branch).await?.value.name),
            None => None,
        },
        read_only: endpoint.is_read_only,
        behind_since,
        follows_writes: crate::following_endpoints::is_created(endpoint) && behind_since.is_none(),
        replica_count: set.as_ref().map_or(0, |set| set.replica_count),
        cache_bytes: set.and_then(|set| set.cache_bytes),
        replicas: crate::replicas::describe_replicas(controller, endpoint).await,
        scheduled_jobs_paused: !branch.scheduled_jobs.is_enabled,
        left_behind: None,
    })
}

pub fn build_nodes(controller: &Controller, nodes: &[Versioned<NodeRecord>]) -> Vec<api::Node> {
    let mut counts_by_role = HashMap::new();
    let build_node = |node: &Versioned<NodeRecord>| {
        let counts =
            counts_by_role.entry(node.role).or_insert_with(|| placement::count_assignments(controller, node.role));
        let has_etcd_alarm = node.role == NodeRole::Controller && controller.context.has_etcd_alarm();
        let etcd_fault = has_etcd_alarm.then(|| "etcd refuses writes".to_owned());
        api::Node {
            name: node.name.to_string(),
            role: node.role.to_string(),
            version: node.version.clone(),
            address: node.control_address.clone(),
            failure_domain: node.failure_domain.clone(),
            pool: (node.role == NodeRole::ComputeAgent).then(|| node.pool.to_string()),
            reachable: node.is_reachable,
            draining: node.is_draining,
            faults: node.faults.iter().map(ToString::to_string).chain(etcd_fault).collect(),
            assignment_count: counts.get(&node.name).copied().unwrap_or(0),
        }
    };
    nodes.iter().map(build_node).collect()
}
