//! Creates, updates and deletes read-only endpoints. Each is an operation, so none overlaps a move.

use branchline_metadata::records::{
    BranchRecord, DatabaseRecord, DeletedEndpointRecord, EndpointRecord, ReplicaSetRecord,
};
use branchline_metadata::{Record, Transaction};
use branchline_rpc::calls::agent::FenceRoute;
use branchline_types::{Error, Result};

use crate::api::{CreateEndpoint, UpdateEndpoint, WRITES_BRANCH};
use crate::controller::Controller;
use crate::endpoint_transfer::LoginPolicy;
use crate::endpoints::{self, WRITES_ENDPOINT};
use crate::following_endpoints::is_created;
use crate::limits::{check_range, validate_cache_bytes};
use crate::records::ReplacedLoginsRecord;
use crate::replicas::MAX_REPLICA_COUNT;
use crate::request::RequestId;
use crate::route_fence::AGENT_TIMEOUT;
use crate::{computes, dependency_checks, names};

/// With `writes` and `reads`. One transaction can move all of them.
const MAX_ENDPOINT_COUNT: usize = 32;

pub async fn create_endpoint(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    options: &CreateEndpoint,
) -> Result<()> {
    names::validate_name("endpoint", &options.name)?;
    request.commit_once(controller, "create", || build_creation(controller, request, database, options)).await?;
    let endpoint = names::find_endpoint(controller, database, &options.name).await?;
    let result = endpoints::complete_route_change(controller, &endpoint).await;
    result.map_err(|error| error.report_change(format!("created endpoint {}", options.name)))
}

async fn build_creation(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    options: &CreateEndpoint,
) -> Result<(Transaction, ())> {
    let (metadata, name) = (&controller.metadata, &options.name);
    let writes = endpoints::find_settled_endpoint(controller, database, WRITES_ENDPOINT).await?;
    let existing = metadata.list_records::<EndpointRecord>(&database.id).await?;
    if existing.iter().any(|endpoint| endpoint.name == *name) {
        return Err(Error::refused(format!("database {} already has an endpoint {name}", database.name)));
    }
    if existing.len() >= MAX_ENDPOINT_COUNT {
        return Err(Error::refused(format!(
            "database {} has its limit of {MAX_ENDPOINT_COUNT} endpoints",
            database.name
        )));
    }
    let branch = names::find_branch(controller, database, options.branch.as_deref().unwrap_or(WRITES_BRANCH)).await?;
    crate::tokens::check_routable(database, &branch)?;
    let mut endpoint = EndpointRecord::new(name, branch.id, true);
    let key = endpoint.get_key();
    let changes = UpdateEndpoint { replica_count: Some(options.replica_count), cache_bytes: options.cache_bytes };
    let mut transaction = build_replica_change(controller, &endpoint, &changes).await?;
    if branch.id != writes.branch {
        computes::ensure_production_server(controller, branch.id).await?;
        dependency_checks::check_collations(controller, branch.id).await?;
        // Another endpoint's clients depend on the logins that `--restore-logins` has kept.
        let logins = metadata.get_record::<ReplacedLoginsRecord>(&branch.id).await?;
        let keeps_logins = logins.is_some_and(|logins| logins.source_digest.is_none())
            && existing.iter().any(|endpoint| endpoint.branch == branch.id);
        let policy = LoginPolicy::from_flags(keeps_logins, false);
        endpoints::prepare_logins(controller, database, branch.id, policy, &request.get_preconditions()).await?;
    }
    // For a gateway that has missed the deletion, this is a move.
    if let Some(deleted) = metadata.get_record::<DeletedEndpointRecord>(&key).await? {
        (endpoint.version, endpoint.last_move_version) = (deleted.version + 1, deleted.version + 1);
        let previous = metadata.get_record::<BranchRecord>(&deleted.branch).await?;
        if let Some(previous) = previous.filter(|previous| previous.id != branch.id && previous.deleted_at.is_none()) {
            endpoint.unfenced_branches.push(previous.id);
            transaction = transaction.require_unchanged(&previous);
        }
        transaction = transaction.delete_record::<DeletedEndpointRecord>(&key);
    }
    // The rewrite conflicts with a concurrent deletion of the branch.
    let transaction = transaction.require_unchanged(&branch).put_record(&branch.value).require_unchanged(&writes);
    Ok((transaction.require_absent::<EndpointRecord>(&key).put_record(&endpoint), ()))
}

async fn build_replica_change(
    controller: &Controller,
    endpoint: &EndpointRecord,
    changes: &UpdateEndpoint,
) -> Result<Transaction> {
    check_range("replica_count", changes.replica_count.unwrap_or(0) as u64, 0..=MAX_REPLICA_COUNT as u64)?;
    changes.cache_bytes.map(validate_cache_bytes).transpose()?;
    let database = endpoint.branch.get_database();
    let (sets, mut neighbors) = tokio::try_join!(
        controller.metadata.list_records::<ReplicaSetRecord>(&database),
        controller.metadata.list_records::<EndpointRecord>(&database)
    )?;
    let current = sets.iter().find(|set| set.endpoint == endpoint.name);
    let set = ReplicaSetRecord {
        database,
        endpoint: endpoint.name.clone(),
        replica_count: changes.replica_count.or(current.map(|set| set.replica_count)).unwrap_or(0),
        cache_bytes: changes.cache_bytes.or(current.and_then(|set| set.cache_bytes)),
        outdated_replicas: current.map(|set| set.outdated_replicas.clone()).unwrap_or_default(),
    };
    neighbors.retain(|other| other.branch == endpoint.branch && other.name != endpoint.name);
    let other_sets = sets.iter().filter(|set| neighbors.iter().any(|other| other.name == set.endpoint));
    let other_count: usize = other_sets.map(|set| set.replica_count).sum();
    let is_increase = set.replica_count > current.map_or(0, |set| set.replica_count);
    if is_increase && other_count + set.replica_count > MAX_REPLICA_COUNT {
        return Err(Error::refused(format!(
            "replica_count={} exceeds the limit of {MAX_REPLICA_COUNT} for a branch, whose other endpoints have {other_count}",
            set.replica_count
        )));
    }
    Ok(Transaction::new().require_current(&set.get_key(), current).put_record(&set))
}

pub async fn update_endpoint(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    name: &str,
    changes: &UpdateEndpoint,
) -> Result<()> {
    let build_transaction = || async {
        let endpoint = names::find_endpoint(controller, database, name).await?;
        if !endpoint.is_read_only {
            return Err(Error::refused(format!("endpoint {name} accepts writes, so it cannot have replicas")));
        }
        Ok((build_replica_change(controller, &endpoint, changes).await?.require_unchanged(&endpoint), ()))
    };
    request.commit_once(controller, "update", build_transaction).await
}

pub async fn delete_endpoint(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    name: &str,
) -> Result<()> {
    let build_transaction = || async {
        let endpoint = names::find_endpoint(controller, database, name).await?;
        if !is_created(&endpoint) {
            return Err(Error::refused(format!("endpoint {name} is part of every database, and cannot be deleted")));
        }
        // This changes the record if a move was interrupted, and the transaction is then built again.
        endpoints::complete_route_change(controller, &endpoint).await?;
        let deleted = DeletedEndpointRecord { name: name.into(), branch: endpoint.branch, version: endpoint.version };
        let transaction = Transaction::new()
            .require_unchanged(&endpoint)
            .delete_record::<EndpointRecord>(&endpoint.get_key())
            .delete_record::<ReplicaSetRecord>(&endpoint.get_key())
            .put_record(&deleted);
        Ok((transaction, deleted))
    };
    let deleted = request.commit_once(controller, "delete", build_transaction).await?;
    // Only a gateway that is cut off from etcd needs the fence, which does not justify a restart of production's server.
    let fence = FenceRoute { branch: deleted.branch, endpoint: deleted.name, min_version: deleted.version + 1 };
    if let Err(error) = computes::call_agent(controller, deleted.branch, &fence, AGENT_TIMEOUT).await {
        tracing::warn!(%error, endpoint = name, "a server did not confirm an endpoint's deletion");
    }
    Ok(())
}
