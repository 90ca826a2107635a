//! The commands that tokens may run on their branches: create, replace, reset, change the TTL, and undelete.
//!
//! A reset rewinds no log. One transaction deletes the branch and gives its name to a new fork, so the name always means
//! exactly one whole branch. See journal/branch-reset.md.

use std::collections::HashSet;
use std::time::Duration;

use branchline_gateway::WRITES_ENDPOINT;
use branchline_metadata::records::{BranchNameRecord, BranchRecord, DatabaseRecord, EndpointRecord};
use branchline_metadata::{Transaction, Versioned};
use branchline_rpc::calls::gateway::SyncBranchName;
use branchline_types::{BranchId, Error, ErrorKind, Result};

use crate::api::CreateBranch;
use crate::controller::Controller;
use crate::endpoints::call_gateways;
use crate::release::wait_for_release;
use crate::request::RequestId;
use crate::sources::{self, ResolvedSource};
use crate::token_limits::{self, LimitedChange};
use crate::tokens::{Caller, TokenRecord};
use crate::{branches, names, reassigned_names};

const GATEWAY_TIMEOUT: Duration = Duration::from_secs(1);
const BACKUP_TIMEOUT: Duration = Duration::from_secs(20);

/// Refuses a branch that serves or has served production. A route change rewrites the branch's record, so the result holds
/// while that is unchanged.
async fn check_test_branch(controller: &Controller, database: &DatabaseRecord, branch: &BranchRecord) -> Result<()> {
    let endpoints = controller.metadata.list_records::<EndpointRecord>(&database.id).await?;
    let has_had_writes = |endpoint: &Versioned<EndpointRecord>| endpoint.read_only_branches.contains(&branch.id);
    let reason = match endpoints.iter().rfind(|endpoint| endpoint.branch == branch.id) {
        Some(endpoint) => format!("endpoint {} points to it", endpoint.name),
        None if branch.ancestry.is_empty() || endpoints.iter().any(has_had_writes) => {
            format!("it has had the endpoint {WRITES_ENDPOINT}")
        }
        None if branch.is_protected => "it is protected".to_owned(),
        None => return Ok(()),
    };
    Err(Error::refused(format!(
        "branch {}/{} cannot be reset, replaced or given a TTL: {reason}",
        database.name, branch.name
    )))
}

/// Tells whether the resets of `branch` and of its live parents lead to `ancestor`, which may be deleted.
async fn is_descendant(
    controller: &Controller,
    database: &DatabaseRecord,
    branch: &BranchRecord,
    ancestor: &BranchRecord,
) -> Result<bool> {
    let (mut parent, mut visited_ids) = (branch.parent, HashSet::new());
    while let Some(id) = parent.filter(|id| visited_ids.insert(*id)) {
        parent = match names::find_live_successor(controller, database, id).await {
            _ if id == ancestor.id => return Ok(true),
            Ok(live) if live.id == ancestor.id => return Ok(true),
            Ok(live) => live.parent,
            Err(error) if error.kind == ErrorKind::NotFound => {
                // The undeletion makes `ancestor` the successor of its earlier branches.
                let record = controller.metadata.get_record::<BranchRecord>(&id).await?;
                return Ok(record.is_some_and(|record| record.get_original_id() == ancestor.get_original_id()));
            }
            Err(error) => return Err(error),
        };
    }
    Ok(false)
}

/// Returns the transaction that gives the name of `previous` to a new branch, and the record that the caller must add.
async fn build_replacement(
    controller: &Controller,
    database: &DatabaseRecord,
    previous: &Versioned<BranchRecord>,
    options: &CreateBranch,
    owner: Option<String>,
    source: impl Future<Output = Result<ResolvedSource>>,
) -> Result<(Transaction, BranchRecord)> {
    check_test_branch(controller, database, previous).await?;
    controller.require_verified_clock().await?;
    branches::validate_creation(options, owner.is_some())?;
    let build_tombstone = async {
        let tombstone = branches::build_tombstone(controller, database, previous).await?;
        controller.clock.require_agreement().map(|()| tombstone)
    };
    let (deletion, source) = tokio::try_join!(build_tombstone, source)?;
    // Each of the two would reset from the other.
    if options.replace
        && source.branch.id != previous.id
        && is_descendant(controller, database, &source.branch, previous).await?
    {
        return Err(Error::refused(format!(
            "branch {}/{} cannot be replaced from its descendant {}; delete it, and create it again",
            database.name, previous.name, source.branch.name
        )));
    }
    let id = BranchId::new(database.id, rand::random());
    let name = BranchNameRecord { name: previous.name.clone(), id, has_owner: owner.is_some() };
    let (transaction, mut branch) =
        branches::add_fork(controller, database, deletion.put_record(&name), id, options, owner, source).await?;
    if branch.parent == Some(previous.id) {
        (branch.parent, branch.masking) = (previous.parent, previous.masking.clone());
    }
    branch.original_id = Some(previous.get_original_id());
    if branch.owner == previous.owner {
        branch.password_suffix = previous.password_suffix.clone().or(branch.password_suffix);
        branch.token_logins = match &previous.token_logins {
            None => crate::tokens::build_unrecorded_logins(controller, previous).await?,
            logins => logins.clone(),
        };
    }
    Ok((transaction, branch))
}

/// Returns once no client can use `previous_branch`, and the loss of etcd cannot bring it back.
async fn finish_replacement(controller: &Controller, name: &str, previous_branch: BranchId) -> Result<()> {
    let sync_gateways = async {
        // A gateway that misses the call refuses logins until its cache is current.
        let call = SyncBranchName { name: name.to_owned(), previous_branch };
        for error in call_gateways(controller, &call, GATEWAY_TIMEOUT).await {
            tracing::warn!(%error, name, "a gateway did not confirm a branch's replacement");
        }
        Ok(())
    };
    let wait_for_backup = async {
        let key = (previous_branch.get_database(), name.to_owned());
        let Some(record) = controller.metadata.get_record::<BranchNameRecord>(&key).await? else { return Ok(()) };
        controller.backup_progress.wait_for_revision(record.revision, BACKUP_TIMEOUT).await
    };
    let result = tokio::try_join!(wait_for_release(controller, previous_branch), sync_gateways, wait_for_backup);
    result.map(drop).map_err(|error| error.report_change(format!("replaced branch {name}")))
}

pub async fn create_branch(
    controller: &Controller,
    request: &RequestId,
    caller: &Caller,
    database: &DatabaseRecord,
    options: &CreateBranch,
) -> Result<BranchId> {
    let options =
        &CreateBranch { ttl_seconds: token_limits::limit_ttl(caller, options.ttl_seconds)?, ..options.clone() };
    names::validate_name("branch", &options.name)?;
    if options.ttl_seconds.is_some() {
        controller.require_verified_clock().await?;
    }
    let build_transaction = || async {
        let previous = match options.replace {
            true => match names::find_branch(controller, database, &options.name).await {
                Err(error) if error.kind == ErrorKind::NotFound => None,
                result => Some(result?),
            },
            false => None,
        };
        let owner = caller.get_owner_name();
        let source = Box::pin(branches::resolve_allowed_source(controller, caller, database, options));
        let (transaction, id) = match &previous {
            None => branches::build_creation_from_source(controller, database, options, owner, source).await?,
            Some(previous) => {
                caller.check_owner(previous)?;
                let (transaction, branch) =
                    build_replacement(controller, database, previous, options, owner, source).await?;
                (transaction.put_record(&branch), branch.id)
            }
        };
        if options.ttl_seconds.is_some() {
            controller.clock.require_agreement()?;
        }
        let change = LimitedChange { added: id, removed: previous.map(|previous| previous.id) };
        Ok((token_limits::add_limits(controller, caller, transaction, change).await?, change))
    };
    let build_with_retry = || async {
        match build_transaction().await {
            // A concurrent request can have taken the name between two reads.
            Err(Error { kind: ErrorKind::Refused, .. }) if options.replace => build_transaction().await,
            result => result,
        }
    };
    let change = Box::pin(request.commit_once(controller, "create-or-replace", build_with_retry)).await?;
    if let Some(previous) = change.removed {
        finish_replacement(controller, &options.name, previous).await?;
    }
    Ok(change.added)
}

/// Replaces the branch by a fork of its parent's latest commit.
pub async fn reset_branch(
    controller: &Controller,
    request: &RequestId,
    caller: &Caller,
    database: &DatabaseRecord,
    name: &str,
) -> Result<BranchId> {
    let build_transaction = || async {
        let previous = names::find_branch(controller, database, name).await?;
        caller.check_owner(&previous)?;
        let options = CreateBranch {
            name: previous.name.clone(),
            cache_bytes: previous.cache_bytes,
            allow_outbound: previous.allows_outbound,
            ..CreateBranch::default()
        };
        let source = Box::pin(async {
            let source = sources::resolve_parent(controller, database, &previous).await?;
            caller.check_source(&source.branch).map(|()| source)
        });
        let (transaction, branch) =
            build_replacement(controller, database, &previous, &options, previous.owner.clone(), source).await?;
        // The owner's logins stay, so whoever resets the branch must not give them data that the owner could not read.
        let get_template = |branch: &BranchRecord| branch.get_masked_origin().map(|origin| origin.template.clone());
        if let Some(template) =
            get_template(&previous).filter(|template| get_template(&branch).as_ref() != Some(template))
        {
            return Err(Error::refused(format!(
                "the parent of branch {name} no longer descends from template {template}"
            )));
        }
        let change = LimitedChange { added: branch.id, removed: Some(previous.id) };
        let transaction = transaction.put_record(&BranchRecord { expires_at: previous.expires_at, ..branch });
        Ok((token_limits::add_limits(controller, caller, transaction, change).await?, (change.added, previous.id)))
    };
    let (branch, previous) = Box::pin(request.commit_once(controller, "reset", build_transaction)).await?;
    finish_replacement(controller, names::remove_branch_id(name), previous).await.map(|()| branch)
}

/// Makes the branch expire `ttl_seconds` from now, or never.
pub async fn set_ttl(
    controller: &Controller,
    request: &RequestId,
    caller: &Caller,
    database: &DatabaseRecord,
    name: &str,
    ttl_seconds: Option<u64>,
) -> Result<BranchId> {
    branches::validate_ttl(ttl_seconds)?;
    if let (None, Some(max_ttl)) = (ttl_seconds, token_limits::limit_ttl(caller, ttl_seconds)?) {
        return Err(Error::refused(format!("the token requires a TTL of at most {max_ttl} s")));
    }
    let build_transaction = || async {
        let mut branch = names::find_branch(controller, database, name).await?;
        caller.check_owner(&branch)?;
        if ttl_seconds.is_some() {
            check_test_branch(controller, database, &branch).await?;
            controller.require_verified_clock().await?;
        }
        branch.value.expires_at = ttl_seconds.map(|ttl| controller.clock.get_time() + Duration::from_secs(ttl));
        Ok((Transaction::new().require_unchanged(&branch).put_record(&branch.value), branch.id))
    };
    request.commit_once(controller, "ttl", build_transaction).await
}

/// Restores the caller's most recently deleted branch `name`. An expired TTL is replaced by its owner's default, if any.
pub async fn undelete_branch(
    controller: &Controller,
    request: &RequestId,
    caller: &Caller,
    database: &DatabaseRecord,
    name: &str,
    new_name: &str,
) -> Result<BranchId> {
    names::validate_name("branch", name)?;
    let build_transaction = || async {
        let mut branches = controller.metadata.list_records::<BranchRecord>(&database.id).await?;
        branches.retain(|branch| branch.name == name);
        if name == new_name && branches.iter().any(|branch| branch.deleted_at.is_none()) {
            return Err(Error::refused(format!("branch {}/{name} already exists; pass --as NAME", database.name)));
        }
        let now = controller.clock.get_time();
        let is_undeletable =
            |branch: &&Versioned<_>| branches::get_undelete_deadline(database, branch).is_some_and(|end| now <= end);
        let latest = branches
            .iter()
            .filter(is_undeletable)
            .max_by_key(|branch| (caller.check_owner(branch).is_ok(), branch.deleted_at));
        let branch = latest.ok_or_else(|| {
            Error::refused(format!(
                "no branch {}/{name} was deleted within the shorter of 24 hours and the retention",
                database.name
            ))
        })?;
        caller.check_owner(branch)?;
        let has_owner = branch.owner.is_some();
        branches::validate_creation(&CreateBranch { name: new_name.into(), ..CreateBranch::default() }, has_owner)?;
        let transaction = branches::reserve_name(controller, database, new_name, branch.id, has_owner).await?;
        if name != new_name {
            // Afterwards, no record tells that its server has served `name`.
            wait_for_release(controller, branch.id).await?;
            reassigned_names::reparent_children(controller, branch, &branches).await?;
        }
        let mut expires_at = branch.expires_at.filter(|expires_at| *expires_at > now);
        if let (None, Some(owner)) = (expires_at, &branch.owner) {
            let record = controller.metadata.get_record::<TokenRecord>(owner).await?;
            if let Some(ttl_seconds) = record.and_then(|record| record.token.max_branch_ttl_seconds) {
                controller.require_verified_clock().await?;
                expires_at = Some(controller.clock.get_time() + Duration::from_secs(ttl_seconds));
            }
        }
        let mut restored = BranchRecord { name: new_name.into(), deleted_at: None, expires_at, ..branch.value.clone() };
        // Meanwhile, its parent was replaced from one of its descendants.
        if is_descendant(controller, database, &restored, &restored).await? {
            restored.parent = None;
        }
        let transaction = transaction.require_unchanged(branch).put_record(&restored);
        let change = LimitedChange { added: branch.id, removed: None };
        Ok((token_limits::add_limits(controller, caller, transaction, change).await?, branch.id))
    };
    request.commit_once(controller, "undelete", build_transaction).await
}
