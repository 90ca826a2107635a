//! The life cycle of a branch. A branch is a few small records, so no operation here depends on its size.

use std::time::Duration;

use branchline_metadata::records::*;
use branchline_metadata::{RecordKey, Transaction, Versioned, pins};
use branchline_types::{BranchId, Error, Result, ScheduledJobs, Timestamp};

use crate::api::{CreateBranch, MAIN_BRANCH, Target, WRITES_BRANCH};
use crate::controller::Controller;
use crate::departing_connections::wait_for_departures;
use crate::limits::{MAX_TTL_SECONDS, validate_cache_bytes};
use crate::records::{BranchSizeRecord, ReplacedLoginsRecord};
use crate::request::RequestId;
use crate::sources::{self, ResolvedSource};
use crate::template_records::TemplateRecord;
use crate::tokens::{self, Caller};
use crate::{computes, names, release, targets};

/// Keeps a branch record far below etcd's limit on the size of a request.
const MAX_ANCESTOR_COUNT: usize = 1000;
/// Lets a temporary copy's server close its log.
const COPY_PURGE_DELAY: Duration = Duration::from_secs(60);

pub async fn reserve_name(
    controller: &Controller,
    database: &DatabaseRecord,
    name: &str,
    id: BranchId,
    has_owner: bool,
) -> Result<Transaction> {
    names::validate_name("branch", name)?;
    let transaction = require_unused_name(controller, database, name).await?;
    release::release_branch_name(controller, id, name).await?;
    Ok(transaction.put_record(&BranchNameRecord { name: name.into(), id, has_owner }))
}

/// Returns the conditions that no branch and no template has `name`.
pub async fn require_unused_name(
    controller: &Controller,
    database: &DatabaseRecord,
    name: &str,
) -> Result<Transaction> {
    let key = (database.id, name.to_owned());
    let (branch, template) = tokio::try_join!(
        controller.metadata.get_record::<BranchNameRecord>(&key),
        controller.metadata.get_record::<TemplateRecord>(&key)
    )?;
    if branch.is_some() {
        return Err(Error::refused(format!("branch {}/{name} already exists", database.name)));
    }
    if template.is_some() {
        return Err(Error::refused(format!("template {}/{name} already exists", database.name)));
    }
    Ok(Transaction::new().require_absent::<BranchNameRecord>(&key).require_absent::<TemplateRecord>(&key))
}

/// Returns the transaction that validates `source` against cleanup and pins it. `source` replaces the parent and the target
/// of `options`.
pub async fn build_creation_from_source(
    controller: &Controller,
    database: &DatabaseRecord,
    options: &CreateBranch,
    owner: Option<String>,
    source: impl Future<Output = Result<ResolvedSource>>,
) -> Result<(Transaction, BranchId)> {
    validate_creation(options, owner.is_some())?;
    let id = BranchId::new(database.id, rand::random());
    let (reservation, source) =
        tokio::join!(reserve_name(controller, database, &options.name, id, owner.is_some()), source);
    let (transaction, branch) = add_fork(controller, database, reservation?, id, options, owner, source?).await?;
    Ok((transaction.put_record(&branch), id))
}

pub fn validate_ttl(ttl_seconds: Option<u64>) -> Result<()> {
    match ttl_seconds {
        None | Some(1..=MAX_TTL_SECONDS) => Ok(()),
        Some(_) => Err(Error::invalid_input(format!("ttl_seconds must be between 1 and {MAX_TTL_SECONDS}"))),
    }
}

pub fn validate_creation(options: &CreateBranch, has_owner: bool) -> Result<()> {
    validate_ttl(options.ttl_seconds)?;
    // After the deletion of `main`, its URIs must not lead to a branch that a token controls.
    if has_owner && options.name == MAIN_BRANCH {
        return Err(Error::refused(format!("only an admin token can create a branch named {MAIN_BRANCH}")));
    }
    if has_owner && options.allow_outbound {
        return Err(Error::refused("only an admin token can create a branch with --allow-outbound"));
    }
    options.cache_bytes.map(validate_cache_bytes).transpose()?;
    Ok(())
}

/// Adds the pin and the log of the new branch `id`. The caller adds the returned record, and its name.
pub async fn add_fork(
    controller: &Controller,
    database: &DatabaseRecord,
    mut transaction: Transaction,
    id: BranchId,
    options: &CreateBranch,
    owner: Option<String>,
    source: ResolvedSource,
) -> Result<(Transaction, BranchRecord)> {
    let ResolvedSource { branch: source, ancestry, target, writes } = source;
    if let Some(writes) = &writes {
        transaction = transaction.require_unchanged(writes);
    }
    if source.deleted_at.is_some() {
        // The rewrite conflicts with a purge that has not seen the new descendant.
        transaction = transaction.put_record(&source.value);
    }
    if ancestry.len() > MAX_ANCESTOR_COUNT {
        return Err(Error::refused(format!("a branch can have at most {MAX_ANCESTOR_COUNT} ancestors")));
    }
    // Such a branch could not start, and a concurrent forced recovery would give its fork's LSN to other WAL.
    if let Some(missing) = controller.log.find_missing_ancestor_wal(&ancestry).await? {
        return Err(if missing.is_proven { Error::refused(missing.error.message) } else { missing.error });
    }
    let fork = ancestry[0];
    targets::check_min_lsn(&source, fork.position.lsn)?;
    if !source.ancestry.contains(&fork) {
        transaction = pins::require_retained(&controller.metadata, transaction, fork.branch, fork.position.lsn).await?;
    }
    let now = controller.clock.get_time();
    let branch = BranchRecord {
        id,
        name: options.name.clone(),
        parent: Some(source.id),
        parent_time: Some(match target {
            Target::Time(time) => time,
            _ => fork.position.commit_time,
        }),
        ancestry,
        created_at: now,
        expires_at: options.ttl_seconds.map(|ttl| now + Duration::from_secs(ttl)),
        is_protected: false,
        token_logins: None,
        original_id: None,
        cache_bytes: options.cache_bytes,
        allows_outbound: options.allow_outbound,
        scheduled_jobs: ScheduledJobs::default(),
        password_suffix: owner.is_some().then(crate::passwords::generate_password),
        owner,
        postgres_directory: source.postgres_directory.clone(),
        deleted_at: None,
        masking: source.derive_child_masking(),
    };
    let log = LogRecord::new(id, fork.position, database.wal_segment_bytes, now);
    Ok((transaction.require_unchanged(&source).put_record(&log), branch))
}

/// The branch keeps its data for the undelete window, and for as long as it has descendants.
pub async fn build_deletion(
    controller: &Controller,
    database: &DatabaseRecord,
    branch: &Versioned<BranchRecord>,
) -> Result<Transaction> {
    let transaction = build_tombstone(controller, database, branch).await?;
    Ok(transaction.delete_record::<BranchNameRecord>(&(database.id, branch.name.clone())))
}

/// Like [`build_deletion`], but the name stays reserved.
pub async fn build_tombstone(
    controller: &Controller,
    database: &DatabaseRecord,
    branch: &Versioned<BranchRecord>,
) -> Result<Transaction> {
    let path = format!("{}/{}", database.name, branch.name);
    if branch.is_protected {
        return Err(Error::refused(format!(
            "branch {path} is protected; run `branchline branch unprotect {path}` first"
        )));
    }
    // Routing to a branch rewrites its record, so this list cannot miss a concurrent route change.
    let endpoints = controller.metadata.list_records::<EndpointRecord>(&database.id).await?;
    // An endpoint returns to the source of a transfer that fails.
    let needs_branch = |endpoint: &EndpointRecord| {
        endpoint.branch == branch.id
            || endpoint.get_pending_transfer().is_some_and(|transfer| transfer.source == branch.id)
    };
    if let Some(endpoint) = endpoints.iter().find(|endpoint| needs_branch(endpoint)) {
        return Err(Error::refused(format!(
            "endpoint {1} points to branch {path}; run `branchline endpoint set {0} {1} --branch NAME` first",
            database.name, endpoint.name
        )));
    }
    wait_for_departures(controller, branch.id, &endpoints).await;
    Ok(Transaction::new()
        .require_unchanged(branch)
        .put_record(&BranchRecord { deleted_at: Some(controller.clock.get_time()), ..branch.value.clone() })
        .delete_record::<ComputeRecord>(&branch.id))
}

pub async fn delete_branch(
    controller: &Controller,
    request: &RequestId,
    caller: &Caller,
    database_name: &str,
    name: &str,
) -> Result<()> {
    let build_transaction = || async {
        let database = names::find_database(controller, database_name).await?;
        let branch = names::find_branch(controller, &database, name).await?;
        caller.check_owner(&branch)?;
        controller.require_verified_clock().await?;
        let deletion = build_deletion(controller, &database, &branch).await?;
        controller.clock.require_agreement()?;
        Ok((deletion, branch.id))
    };
    let branch = request.commit_once(controller, "delete", build_transaction).await?;
    computes::wait_for_stop(controller, &branch).await;
    release::attempt_release(release::wait_for_release(controller, branch)).await;
    Ok(())
}

/// Returns `None` for a branch that is not deleted.
pub fn get_undelete_deadline(database: &DatabaseRecord, branch: &BranchRecord) -> Option<Timestamp> {
    let deleted_at = branch.deleted_at?;
    Some(if branch.is_schema_copy() {
        deleted_at + COPY_PURGE_DELAY
    } else {
        database.get_undelete_deadline(deleted_at)
    })
}

pub async fn set_protection(
    controller: &Controller,
    request: &RequestId,
    database_name: &str,
    name: &str,
    is_protected: bool,
) -> Result<()> {
    let build_transaction = || async {
        let database = names::find_database(controller, database_name).await?;
        let branch = names::find_branch(controller, &database, name).await?;
        if is_protected {
            tokens::check_unowned(&database, &branch)?;
        }
        let transaction = Transaction::new()
            .require_unchanged(&database)
            .put_record(&database.value)
            .require_unchanged(&branch)
            .put_record(&BranchRecord { is_protected, ..branch.value.clone() });
        Ok((transaction, ()))
    };
    request.commit_once(controller, "protect", build_transaction).await
}

/// Deletes every record that is keyed by a branch under `prefix`, except its `SlotPinRecord`.
pub fn delete_branch_records(transaction: Transaction, prefix: &impl RecordKey) -> Transaction {
    transaction
        .delete_records::<BranchRecord>(prefix)
        .delete_records::<BranchSizeRecord>(prefix)
        .delete_records::<ReplacedLoginsRecord>(prefix)
        .delete_records::<LogRecord>(prefix)
        .delete_records::<ArchiveRecord>(prefix)
        .delete_records::<HorizonRecord>(prefix)
        .delete_records::<ReaderPinRecord>(prefix)
        .delete_records::<ArchivingCursorRecord>(prefix)
        .delete_records::<ManifestRecord>(prefix)
        .delete_records::<RepairRecord>(prefix)
        .delete_records::<RequirementsRecord>(prefix)
        .delete_records::<ComputeRecord>(prefix)
}

/// Resolves the parent and the target of `options`. A token's template is its default parent.
pub async fn resolve_allowed_source(
    controller: &Controller,
    caller: &Caller,
    database: &DatabaseRecord,
    options: &CreateBranch,
) -> Result<ResolvedSource> {
    let template = caller.get_template();
    let parent = options.parent.as_deref().or(template).unwrap_or(WRITES_BRANCH);
    if template.is_some_and(|template| template != parent) {
        // Resolving a target can write a time barrier to the parent, and its errors describe the parent's history.
        caller.check_source(&*sources::find_branch_or_template(controller, database, parent, true).await?)?;
    }
    let source = sources::resolve_source(controller, database, parent, options.target).await?;
    caller.check_source(&source.branch)?;
    Ok(source)
}
