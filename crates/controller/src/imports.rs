//! Starts, cuts over and cancels imports. A compute agent copies and follows the source; see `ImportRecord`.

use std::time::Duration;

use branchline_gateway::AccessRules;
use branchline_metadata::records::*;
use branchline_metadata::{Transaction, Versioned};
use branchline_rpc::calls::import::*;
use branchline_types::dependencies::{Dependency, Requirement, check_host};
use branchline_types::{BranchId, Error, Lsn, NodeName, Result};
use futures::future::try_join_all;

use crate::api::{CreateDatabase, CutOver, Import, ImportStage, StartImport};
use crate::controller::{Controller, retry_until_timeout};
use crate::databases::{self, PendingDatabase};
use crate::limits::check_range;
use crate::placement::{self, Priority};
use crate::records::CreationRecord;
use crate::request::RequestId;
use crate::time_barrier::close_and_resolve_time;
use crate::{computes, names, passwords};

const MAX_JOB_COUNT: u64 = 64;
const CALL_TIMEOUT: Duration = Duration::from_secs(60);
/// A repair can rebuild indexes.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(3600);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(60);
const FAILED_START_TIMEOUT: Duration = Duration::from_secs(5);
/// Only a cutover or a cancellation ends an import, so its creation never expires in practice.
const MAX_IMPORT_DURATION: Duration = Duration::from_secs(100 * 365 * 86_400);

pub async fn find_import(controller: &Controller, name: &String) -> Result<Versioned<ImportRecord>> {
    names::validate_name("database", name)?;
    let import = controller.metadata.get_record(name).await?;
    import.ok_or_else(|| {
        Error::not_found(format!("no import of {name} is in progress; see `branchline database list-imports`"))
    })
}

pub fn describe_import(controller: &Controller, import: &ImportRecord) -> Import {
    let state = match &import.state {
        ImportState::Finished { .. } => ImportStage::CuttingOver,
        ImportState::Failed { message } => ImportStage::Failed { message: message.clone() },
        _ if controller.get_liveness(&import.node).is_lost() => ImportStage::Failed {
            message: format!("{} is unreachable; start it again, or repeat the import", import.node),
        },
        ImportState::Pending => ImportStage::Copying { copied_bytes: 0, total_bytes: 0, connection_error: None },
        &ImportState::Copying { copied_bytes, total_bytes } => {
            ImportStage::Copying { copied_bytes, total_bytes, connection_error: None }
        }
        ImportState::Following(state) if state.consistent_lsn.is_none() => {
            let CopyProgress { copied_bytes, total_bytes, error } = state.copy_progress.clone();
            ImportStage::Copying {
                copied_bytes,
                total_bytes,
                connection_error: state.connection_error.clone().or(error),
            }
        }
        ImportState::Following(state) => {
            let lag_bytes = state.source_lsn.0.saturating_sub(state.imported_lsn.0);
            let connection_error = state.connection_error.clone();
            match state.is_consistent_at(state.imported_lsn) {
                false => ImportStage::CatchingUp { lag_bytes, connection_error },
                true => ImportStage::Following { lag_bytes, connection_error },
            }
        }
    };
    let unlogged_relation_count = import.unlogged_relation_count;
    Import { name: import.name.clone(), node: import.node.to_string(), state, unlogged_relation_count }
}

pub async fn start_import(controller: &Controller, request: &RequestId, options: &StartImport) -> Result<()> {
    let name = &options.database.name;
    names::validate_name("database", name)?;
    if let Some(job_count) = options.job_count {
        check_range("job_count", job_count.into(), 1..=MAX_JOB_COUNT)?;
    }
    let build_transaction = || async {
        let previous = controller.metadata.get_record::<ImportRecord>(name).await?;
        // A failed import stays until the transaction that replaces it, because its agent may return.
        let mut transaction = Transaction::new();
        if let Some(import) = &previous {
            if matches!(describe_import(controller, import).state, ImportStage::Failed { .. }) {
                transaction = databases::build_deletion(import.branch.get_database(), controller.clock.get_time());
            } else if import.source_uri == options.source_uri {
                check_options_are_stored(controller, import, options).await?;
                return Ok((Transaction::new(), ()));
            } else {
                return Err(Error::refused(format!(
                    "{name} is being imported from another source; see `branchline database cancel-import`"
                )));
            }
        }
        let node = placement::choose_compute_agent(controller, Priority::Production, None)?;
        let inspection = InspectSource { uri: options.source_uri.clone() };
        let source = controller.call_node(&node, &inspection, CALL_TIMEOUT).await?;
        // Only its lost agent lets such an import get here.
        if let Some(import) = previous.as_ref().filter(|import| matches!(import.state, ImportState::Following(_)))
            && import.source_uri == options.source_uri
            && list_changed_options(controller, import, options).await?.is_empty()
        {
            let transaction = placement::require_undrained(controller, Transaction::new(), &node).await?;
            return Ok((
                transaction.require_unchanged(import).put_record(&ImportRecord { node, ..import.value.clone() }),
                (),
            ));
        }
        let mut database = databases::build_database_record(controller, &options.database);
        database.wal_segment_bytes = source.wal_segment_bytes;
        add_wal_size_defaults(&mut database);
        placement::call_chosen_agent(controller, &node, &databases::build_validation(&database), CALL_TIMEOUT).await?;
        database.superuser = source.superuser;
        database.superuser_password = source.password.unwrap_or(database.superuser_password);
        database.access_rules = Some(load_access_rules(controller, &node, options).await?);
        let list_call =
            ListDependencies { uri: options.source_uri.clone(), includes_collations: !options.accept_collation_change };
        check_dependencies(controller, &database, controller.call_node(&node, &list_call, CALL_TIMEOUT).await?).await?;
        let transaction = placement::require_undrained(controller, transaction, &node).await?;
        let pending = PendingDatabase::create(controller, database, &options.database).await?;
        let import = ImportRecord {
            name: name.clone(),
            branch: pending.root,
            node,
            source_uri: options.source_uri.clone(),
            state: ImportState::Pending,
            unlogged_relation_count: 0,
            cutover: None,
            repairs: Default::default(),
            copied_templates: Default::default(),
            has_all_repairs: true,
            job_count: options.job_count,
            copy: CopyCheckpoint::default(),
        };
        let creation = CreationRecord {
            database: pending.database.id,
            deadline: pending.database.created_at + MAX_IMPORT_DURATION,
        };
        let transaction =
            transaction.require_current(name, previous.as_ref()).require_present::<CreationRecord>(&creation.database);
        Ok((transaction.put_record(&import).put_record(&creation), ()))
    };
    request.commit_once(controller, "import", build_transaction).await
}

async fn list_changed_options(
    controller: &Controller,
    import: &ImportRecord,
    options: &StartImport,
) -> Result<Vec<&'static str>> {
    let id = import.branch.get_database();
    let database = controller.metadata.get_required::<DatabaseRecord>(&id).await?;
    let shard_map = controller.metadata.get_required::<ShardMapRecord>(&id).await?;
    let CreateDatabase { name: _, retention_seconds, shard_count, stripe_blocks, cache_bytes, standby_count, settings } =
        &options.database;
    let comparisons = [
        ("retention", retention_seconds.is_some_and(|seconds| seconds != database.retention_seconds)),
        ("shard count", shard_count.is_some_and(|count| count as usize != shard_map.shards.len())),
        ("stripe size", stripe_blocks.is_some_and(|count| count != shard_map.stripe_size.0.get())),
        ("cache size", cache_bytes.is_some_and(|bytes| bytes != database.cache_bytes)),
        ("standby count", standby_count.is_some_and(|count| count != database.standby_count)),
        ("settings", settings.iter().any(|(name, value)| database.settings.get(name) != Some(value))),
        ("access rules", options.access_rules.is_some() && options.access_rules != database.access_rules),
        ("job count", options.job_count.is_some() && options.job_count != import.job_count),
    ];
    Ok(comparisons.into_iter().filter_map(|(option, differs)| differs.then_some(option)).collect())
}

/// A repeated request attaches to `import`, so each option that it has must be in effect already.
async fn check_options_are_stored(controller: &Controller, import: &ImportRecord, options: &StartImport) -> Result<()> {
    let (name, differences) = (&import.name, list_changed_options(controller, import, options).await?);
    if differences.is_empty() {
        return Ok(());
    }
    Err(Error::refused(format!(
        "{name} is being imported with other options ({}); repeat the first command, or start over after `branchline \
         database cancel-import {name}`",
        differences.join(", ")
    )))
}

/// PostgreSQL does not start if either setting is below two WAL segments, which its defaults can be.
fn add_wal_size_defaults(database: &mut DatabaseRecord) {
    let min_megabytes = 2 * (database.wal_segment_bytes >> 20);
    for (name, default_megabytes) in [("min_wal_size", 80), ("max_wal_size", 1024)] {
        if default_megabytes < min_megabytes && !database.settings.keys().any(|key| key.eq_ignore_ascii_case(name)) {
            database.settings.insert(name.to_owned(), format!("{min_megabytes}MB"));
        }
    }
}

async fn load_access_rules(controller: &Controller, node: &NodeName, options: &StartImport) -> Result<String> {
    if let Some(rules) = &options.access_rules {
        return rules.parse::<AccessRules>().map(|_| rules.clone());
    }
    let rules = controller.call_node(node, &ReadAccessRules { uri: options.source_uri.clone() }, CALL_TIMEOUT).await?;
    rules.parse::<AccessRules>().map_err(|error| {
        Error::refused(format!(
            "gateways cannot enforce the source's pg_hba.conf; change it, or pass --access-rules FILE:\n{}",
            error.message
        ))
    })?;
    Ok(rules)
}

/// Asks every compute agent that could be assigned a server of `database`.
async fn check_dependencies(
    controller: &Controller,
    database: &DatabaseRecord,
    mut requirements: Vec<Requirement>,
) -> Result<()> {
    let library_path = database.settings.iter().find(|(name, _)| name.eq_ignore_ascii_case("dynamic_library_path"));
    for requirement in &mut requirements {
        if let (Dependency::Library { search_path, .. }, Some((_, path))) = (&mut requirement.dependency, library_path)
        {
            search_path.clone_from(path);
        }
    }
    let directory = crate::swap::get_default_installation(controller).await?;
    let mut agents = controller.nodes.list_records(&());
    agents.retain(|node| node.is_eligible_for(NodeRole::ComputeAgent));
    // The check needs a directory on the agent's disk. Such an agent is the last choice for a server.
    if agents.iter().any(|agent| !agent.faults.contains(&NodeFault::DiskUnwritable)) {
        agents.retain(|agent| !agent.faults.contains(&NodeFault::DiskUnwritable));
    }
    let checks = agents.iter().map(|agent| async {
        let host =
            crate::dependency_checks::probe_host(controller, &agent.name, directory.as_deref(), &requirements).await?;
        check_host(&agent.name, &host, &requirements, false)
    });
    try_join_all(checks).await.map(drop)
}

pub async fn cancel_import(controller: &Controller, request: &RequestId, name: &String) -> Result<()> {
    let build_transaction = || async {
        let import = find_import(controller, name).await?;
        let deletion = databases::build_deletion(import.branch.get_database(), controller.clock.get_time());
        Ok((deletion.require_unchanged(&import).delete_record::<ImportRecord>(name), ()))
    };
    request.commit_once(controller, "cancel", build_transaction).await
}

/// Returns a warning about the superuser's login.
pub async fn cut_over(
    controller: &Controller,
    request: &RequestId,
    name: &String,
    options: &CutOver,
) -> Result<Option<String>> {
    let report_stop = |error: Error| error.report_change(format!("{name} has stopped following its source"));
    let build_transaction = || async {
        let import = find_import(controller, name).await?;
        let is_repeated = import.cutover.as_ref().is_some_and(|cutover| cutover.request_id == request.id);
        let lsn = check_cutover(controller, request, &import, options).await;
        let lsn = lsn.map_err(|error| if is_repeated { report_stop(error) } else { error })?;
        let complete_cutover = async {
            if !options.settings.is_empty() {
                let extend_settings = |database: &mut DatabaseRecord| {
                    databases::assign_settings(&mut database.settings, &options.settings)
                };
                controller.metadata.update_record(&import.branch.get_database(), extend_settings).await?;
            }
            let import = match lsn {
                Some(lsn) => stop_following(controller, request, &import, lsn, options.force).await?,
                None => import,
            };
            // Only a request that follows a failed cutover, whose error gave the consequence, may leave objects unrepaired.
            build_publication(controller, &import, options.force && lsn.is_none() && !is_repeated).await
        };
        complete_cutover.await.map_err(report_stop)
    };
    request.commit_once(controller, "cutover", build_transaction).await
}

/// The database gets its name only after its server has started and committed a transaction. History starts there.
async fn build_publication(
    controller: &Controller,
    import: &Versioned<ImportRecord>,
    skips_locked_objects: bool,
) -> Result<(Transaction, Option<String>)> {
    let branch = import.branch;
    let database = controller.metadata.get_required::<DatabaseRecord>(&branch.get_database()).await?.value;
    computes::assign_compute(controller, branch, Priority::Production).await?;
    // The source's writers are stopped, so a failed start is reported after a few attempts.
    let wait_for_server = || computes::wait_for_state(controller, branch, FAILED_START_TIMEOUT, |_| true);
    let node = retry_until_timeout(CATCH_UP_TIMEOUT, wait_for_server).await?.node;
    let repair = RepairImport { name: import.name.clone(), skips_locked_objects };
    controller.call_node(&node, &repair, REPAIR_TIMEOUT).await?;
    let (database, warning) = prepare_superuser(controller, &node, branch, database).await?;

    let head = controller.log.get_head(branch).await?;
    let history_start = head.commit_time;
    let first_position = close_and_resolve_time(controller, branch, history_start).await?;
    // A forced recovery can end the log at the archive's end, and only the import's record would tell that repairs are missing.
    controller.log.archive_wal_up_to(branch, head.lsn.max(first_position.lsn)).await?;
    let horizon = HorizonRecord { branch, lsn: first_position.lsn, time: history_start };
    let pending = PendingDatabase { database: DatabaseRecord { history_start, ..database }, root: branch };
    let publication = pending.build_publication(controller, head).await?;
    Ok((
        publication.require_unchanged(import).delete_record::<ImportRecord>(&import.name).put_record(&horizon),
        warning,
    ))
}

/// The source can have revoked the password with which the import began, so that one is installed only if the role still has it.
/// Returns the current record, and a warning.
async fn prepare_superuser(
    controller: &Controller,
    node: &NodeName,
    branch: BranchId,
    mut database: DatabaseRecord,
) -> Result<(DatabaseRecord, Option<String>)> {
    let (name, role) = (database.name.clone(), database.superuser.clone());
    let check = CheckRolePassword { branch, role: role.clone(), password: database.superuser_password.clone() };
    let state = controller.call_node(node, &check, CALL_TIMEOUT).await?;
    if state == PasswordState::Changed {
        let warning = format!(
            "The role {role} keeps its password, which is not that of the import's URI. `uri` and `psql` work once \
             `branchline database rotate-password {name}` has replaced it."
        );
        return Ok((database, Some(warning)));
    }
    // It is stored first, so that a repetition finds it current.
    if state != PasswordState::Current {
        let replace_password = |database: &mut DatabaseRecord| {
            database.superuser_password = passwords::generate_password();
            Ok(())
        };
        database = controller.metadata.update_record(&branch.get_database(), replace_password).await?.value;
    }
    let creates_role = state == PasswordState::RoleIsAbsent;
    let warning = creates_role.then(|| {
        format!("The source no longer has the role {role}. It was created again as a superuser with a new password, which `uri` prints.")
    });
    let call = SetRolePassword { branch, role, password: database.superuser_password.clone(), creates_role };
    controller.call_node(node, &call, CALL_TIMEOUT).await?;
    Ok((database, warning))
}

/// Refuses to finish another request's cutover unnoticed: after that one failed, the source may have taken writes.
fn check_cutover_is_current(import: &ImportRecord, request: &RequestId, is_forced: bool) -> Result<()> {
    let ImportState::Finished { end_lsn } = import.state else { return Ok(()) };
    if is_forced
        || import.cutover.as_ref().is_some_and(|cutover| cutover.request_id == request.id && cutover.lsn <= end_lsn)
    {
        return Ok(());
    }
    Err(Error::refused(format!(
        "an earlier cutover stopped following the source at {end_lsn}; pass --force to finish it without any later \
         commit, or run `branchline database cancel-import {}`",
        import.name
    )))
}

/// Changes nothing. Returns the LSN that covers the source's acknowledged commits, or `None` if the log is closed.
async fn check_cutover(
    controller: &Controller,
    request: &RequestId,
    import: &ImportRecord,
    options: &CutOver,
) -> Result<Option<Lsn>> {
    let name = &import.name;
    databases::check_name_is_free(controller, name).await?;
    let mut database = controller.metadata.get_required::<DatabaseRecord>(&import.branch.get_database()).await?.value;
    databases::assign_settings(&mut database.settings, &options.settings)?;
    if !options.settings.is_empty() {
        controller.call_node(&import.node, &databases::build_validation(&database), CALL_TIMEOUT).await?;
    }
    if !import.has_all_repairs && !options.force {
        return Err(Error::refused(format!(
            "an earlier release began this import, so sequences and databases that the source has rewritten or copied \
             since can be wrong; run `branchline database cancel-import {name}` and import again, or pass --force"
        )));
    }
    check_cutover_is_current(import, request, options.force)?;
    match describe_import(controller, import).state {
        ImportStage::CuttingOver => return Ok(None),
        ImportStage::Following { .. } => {}
        ImportStage::Failed { message } => {
            return Err(Error::refused(format!("the import of {name} failed: {message}")));
        }
        ImportStage::Copying { .. } | ImportStage::CatchingUp { .. } => {
            return Err(Error::refused(format!(
                "the copy of {name} is not complete; see `branchline database list-imports`"
            )));
        }
    }
    // The source can have gained an extension since the start. `FindCutoverLsn` handles a source that is unreachable.
    let list_call = ListDependencies { uri: import.source_uri.clone(), includes_collations: false };
    if let Ok(dependencies) = controller.call_node(&import.node, &list_call, CALL_TIMEOUT).await {
        check_dependencies(controller, &database, dependencies).await?;
    }
    let call = FindCutoverLsn { name: name.clone(), is_forced: options.force };
    controller.call_node(&import.node, &call, CALL_TIMEOUT).await.map(Some)
}

/// Returns once the branch's log is closed at or after `lsn`.
async fn stop_following(
    controller: &Controller,
    request: &RequestId,
    import: &ImportRecord,
    lsn: Lsn,
    is_forced: bool,
) -> Result<Versioned<ImportRecord>> {
    let name = &import.name;
    let check_identity = |current: &ImportRecord| match current.branch == import.branch {
        true => Ok(()),
        false => Err(Error::not_found(format!("the import of {name} was canceled"))),
    };
    let set_cutover_lsn = |current: &mut ImportRecord| {
        current.cutover = Some(Cutover { lsn, request_id: request.id.clone() });
        check_identity(current)
    };
    controller.metadata.update_record(name, set_cutover_lsn).await?;
    let get_finished_import = || async {
        let current = find_import(controller, name).await?;
        check_identity(&current)?;
        match &current.state {
            ImportState::Finished { .. } => check_cutover_is_current(&current, request, is_forced).map(|()| current),
            ImportState::Failed { message } => Err(Error::internal(format!("the import of {name} failed: {message}"))),
            _ => Err(Error::unavailable(format!("the import of {name} has not reached {lsn} yet; repeat the cutover"))),
        }
    };
    retry_until_timeout(CATCH_UP_TIMEOUT, get_finished_import).await
}
