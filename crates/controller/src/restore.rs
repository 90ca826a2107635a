//! The main job: branch at a target, start and warm a server, and move traffic to it.

use std::time::Duration;

use branchline_metadata::Transaction;
use branchline_metadata::records::{BranchRecord, DatabaseRecord, EventKind, EventRecord, LogRecord};
use branchline_rpc::calls::endpoint_state::RollBackPrepared;
use branchline_rpc::calls::history::{DescribeFork, FindPreparedXid, LoggedXid};
use branchline_types::{BranchId, Error, ErrorKind, Result};
use futures::FutureExt;
use futures::future::try_join_all;

use crate::api::{
    CreateBranch, DivergedCommits, RecoverBranch, RecoveredEnd, RestoreBranch, RestoredState, SetEndpoint, Target,
    WRITES_BRANCH,
};
use crate::controller::Controller;
use crate::endpoint_transfer::{self, LoginPolicy};
use crate::placement::Priority;
use crate::request::RequestId;
use crate::{branches, computes, dependency_checks, endpoints, first_shard, names, sources};

const MAX_WARMING_WAIT: Duration = Duration::from_secs(60);
/// How long a completed restore waits for its `RestoredState`.
const DESCRIPTION_TIMEOUT: Duration = Duration::from_secs(3);
const ROLLBACK_TIMEOUT: Duration = Duration::from_secs(60);

/// By default, correct answers from a cold server are better than wrong ones from a warm server.
fn get_warming_wait(options: &RestoreBranch) -> Duration {
    Duration::from_millis(options.max_warming_wait_millis.unwrap_or(0))
}

pub async fn restore_branch(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    source_name: &str,
    options: &RestoreBranch,
    is_admin: bool,
) -> Result<(BranchId, Option<DivergedCommits>, Option<RestoredState>)> {
    let warming_wait = get_warming_wait(options);
    if warming_wait > MAX_WARMING_WAIT {
        return Err(Error::invalid_input(format!("the warming wait of {warming_wait:?} exceeds {MAX_WARMING_WAIT:?}")));
    }
    let mut has_read_only_endpoint = false;
    let mut writes_source = None;
    if !options.endpoints.is_empty() {
        let (records, writes) = tokio::join!(
            try_join_all(options.endpoints.iter().map(|name| names::find_endpoint(controller, database, name))),
            endpoints::find_settled_endpoint(controller, database, endpoints::WRITES_ENDPOINT)
        );
        let (records, writes) = (records?, writes?);
        has_read_only_endpoint = records.iter().any(|endpoint| endpoint.is_read_only);
        writes_source = records.iter().any(|endpoint| !endpoint.is_read_only).then_some(writes.branch);
    }
    let build_transaction = || async {
        if let Some(source) = writes_source.filter(|_| !options.force) {
            endpoint_transfer::check_source(controller, database, source).await?;
        }
        let name = options.name.clone().unwrap_or_else(|| generate_name(controller));
        let creation =
            CreateBranch { name, parent: Some(source_name.into()), target: options.target, ..CreateBranch::default() };
        build_started_branch(controller, database, &creation, is_admin).await
    };
    let branch = request.commit_once(controller, "create", build_transaction).await?;
    let routing =
        route_to_branch(controller, request, database, branch, options, has_read_only_endpoint).boxed().shared();
    let description = async {
        tokio::select! {
            state = describe_restored_state(controller, branch) => state,
            () = routing.clone().then(|_| tokio::time::sleep(DESCRIPTION_TIMEOUT)) => {
                Err(Error::unavailable("the first shard's owner did not answer"))
            }
        }
    };
    let (result, state) = tokio::join!(routing.clone(), description);
    let state = state.inspect_err(|error| tracing::warn!(%error, %branch, "cannot describe a restored state")).ok();
    let report_creation =
        |error: Error| error.report_change(format!("created branch {}", names::get_branch_name(controller, branch)));
    Ok((branch, result.map_err(report_creation)?, state))
}

/// The server's start needs the same shard at the same LSN, so this adds no wait.
async fn describe_restored_state(controller: &Controller, branch: BranchId) -> Result<RestoredState> {
    let lsn = controller.metadata.get_required::<BranchRecord>(&branch).await?.ancestry[0].position.lsn;
    let fork = first_shard::call_first_shard(controller, branch.get_database(), &DescribeFork { branch, lsn }).await?;
    Ok(RestoredState { last_commit_second: fork.last_commit_second, needs_base_backup: fork.has_undone_file_removal })
}

async fn route_to_branch(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    branch: BranchId,
    options: &RestoreBranch,
    has_read_only_endpoint: bool,
) -> Result<Option<DivergedCommits>> {
    let login_policy = LoginPolicy::from_flags(options.restore_logins, options.force);
    let prepare_logins = async {
        if has_read_only_endpoint {
            endpoints::prepare_logins(controller, database, branch, login_policy, &request.get_preconditions()).await?;
        }
        Ok(())
    };
    let (rollback_result, start_result, login_result, collation_result, record) = tokio::join!(
        roll_back_excluded_transaction(controller, branch, options.target),
        wait_for_warming(controller, branch, get_warming_wait(options)),
        prepare_logins,
        dependency_checks::check_collations(controller, branch),
        controller.metadata.get_required::<BranchRecord>(&branch)
    );
    start_result.and(rollback_result).and(login_result).and(collation_result)?;
    let route = SetEndpoint {
        branch: record?.value.name,
        timeout_millis: None,
        restore_logins: options.restore_logins,
        force: options.force,
    };
    let mut endpoints = options.endpoints.clone();
    // Moving the writes waits for open transactions, which must not delay the reads.
    endpoints.sort_by_key(|endpoint| endpoint == endpoints::WRITES_ENDPOINT);
    let mut left_behind = None;
    for (index, endpoint) in endpoints.iter().enumerate() {
        // Another operation can have run between a failure of this one and its retry.
        for moved in &endpoints[..index] {
            if names::find_endpoint(controller, database, moved).await?.branch != branch
                && !endpoints::has_changed_route(controller, request, endpoint).await?
            {
                return Err(Error::internal(format!(
                    "created branch {}, but {endpoint} did not move, because a later command has moved {moved}",
                    route.branch
                )));
            }
        }
        match endpoints::move_endpoint(
            controller,
            request,
            database,
            endpoint,
            &route,
            Some(branch),
            LoginPolicy::Prepared,
        )
        .await
        {
            // A refusal promises that nothing has changed.
            Err(error) if error.kind == ErrorKind::Refused => {
                return Err(Error::internal(format!(
                    "created branch {}, but {endpoint} did not move: {error}",
                    route.branch
                )));
            }
            result => left_behind = result?.or(left_behind),
        }
    }
    Ok(left_behind)
}

/// Returns the transaction that creates a branch and assigns its server.
async fn build_started_branch(
    controller: &Controller,
    database: &DatabaseRecord,
    creation: &CreateBranch,
    is_admin: bool,
) -> Result<(Transaction, BranchId)> {
    let name = creation.parent.as_deref().unwrap_or(WRITES_BRANCH);
    let resolve_source = Box::pin(async {
        let source = sources::resolve_source(controller, database, name, creation.target).await?;
        // A copy of a token's branch could serve an endpoint, and so put that token's writes into production.
        if !is_admin && source.branch.owner.is_some() {
            return Err(Error::refused(format!("only an admin token can restore {name}, which belongs to a token")));
        }
        Ok(source)
    });
    let (built, source) = tokio::join!(
        branches::build_creation_from_source(controller, database, creation, None, resolve_source),
        sources::find_branch_with_history(controller, database, name)
    );
    let (transaction, branch) = built?;
    let source = source?.value;
    let origin = creation.parent.as_ref().filter(|name| *name != WRITES_BRANCH).map(|name| format!("/{name}"));
    let description = format!("from {}{} {}", database.name, origin.unwrap_or_default(), creation.target);
    let mut event =
        EventRecord::new(&controller.branches, branch, EventKind::Restore, description, "the command `restore`");
    event.branch_name = Some(creation.name.clone());
    let assignment = computes::build_restore_assignment(controller, branch, source)?;
    Ok((transaction.put_record(&assignment).put_record(&event), branch))
}

/// A branch from before a two-phase transaction's commit can start after its `PREPARE`. The transaction would keep its locks
/// there, and its coordinator could commit it again.
pub async fn roll_back_excluded_transaction(controller: &Controller, branch: BranchId, target: Target) -> Result<()> {
    let Target::BeforeXid(xid) = target else { return Ok(()) };
    let record = names::get_live_branch(controller, branch).await?;
    let Some(fork) = record.ancestry.first() else { return Ok(()) };
    let request = FindPreparedXid(LoggedXid { branch: fork.branch, lsn: fork.position.lsn, xid: xid as u32 });
    let Some(xid) = first_shard::call_first_shard(controller, branch.get_database(), &request).await? else {
        return Ok(());
    };
    computes::assign_compute(controller, branch, Priority::TestBranch).await?;
    computes::wait_for_compute(controller, branch).await?;
    computes::call_started_server(controller, branch, &RollBackPrepared { branch, xid }, ROLLBACK_TIMEOUT).await
}

async fn wait_for_warming(controller: &Controller, branch: BranchId, timeout: Duration) -> Result<()> {
    computes::wait_for_compute(controller, branch).await?;
    if !timeout.is_zero()
        && computes::wait_for_state(controller, branch, timeout, |compute| compute.is_warm).await.is_err()
    {
        tracing::info!(%branch, "completing a restore while its server is still warming");
    }
    Ok(())
}

/// Makes a branch writable again after more log disks were lost than a takeover tolerates. Returns the names of its
/// disabled subscriptions.
pub async fn recover_log(
    controller: &Controller,
    request: &RequestId,
    branch: BranchId,
    options: &RecoverBranch,
) -> Result<(Option<RecoveredEnd>, Vec<String>)> {
    if !options.accept_data_loss {
        return Err(Error::refused("a forced recovery can lose acknowledged commits; pass --accept-data-loss"));
    }
    let record = controller.metadata.get_required::<BranchRecord>(&branch).await?;
    let database = controller.metadata.get_required::<DatabaseRecord>(&branch.get_database()).await?;
    // Its parent's recovery has discarded its fork point, so it is purged.
    if record.has_lost_history() {
        return Ok((None, Vec::new()));
    }
    crate::needed_recoveries::delete_temporary_copies(controller, &database, &record).await?;
    let force_recovery = || async {
        let end = controller.log.force_recovery(branch).await?;
        if !controller.metadata.get_required::<LogRecord>(&branch).await?.incarnation.starts_at(end.lsn) {
            return Ok((Transaction::new(), None));
        }
        let description = format!("the data ends at {}, LSN {}", end.commit_time, end.lsn);
        let event = EventRecord::new(
            &controller.branches,
            branch,
            EventKind::Recovery,
            description,
            "the command `branch recover`",
        );
        let transaction = Transaction::new().put_record(&event);
        let transaction = endpoint_transfer::add_login_invalidation(controller, transaction, branch, end.lsn).await?;
        Ok((transaction, Some(RecoveredEnd { lsn: end.lsn, time: end.commit_time })))
    };
    let end = request.commit_once(controller, "recover", force_recovery).await?;
    if !crate::needed_recoveries::can_have_clients(&database, &record) {
        return Ok((end, Vec::new()));
    }
    let assignment = computes::assign_compute(controller, branch, Priority::TestBranch);
    assignment.await.map_err(|error| error.report_change("recovered the log"))?;
    computes::wait_for_compute(controller, branch).await?;
    Ok((end, crate::subscriptions::disable_after_recovery(controller, branch).await?))
}

/// Returns a name such as `restore-20270106-140307-123`, which ends with milliseconds.
fn generate_name(controller: &Controller) -> String {
    let digits: String = controller.clock.get_time().to_string().chars().filter(char::is_ascii_digit).collect();
    format!("restore-{}-{}-{}", &digits[..8], &digits[8..14], &digits[14..17])
}
