//! The dispatcher: one function for each of PostgreSQL's hooks, which lists the shim's modules in the order in which they run.
//!
//! A hook that only some processes need is installed where they begin to need it: by `agent_login`, by `session_state` for a
//! gateway's backend, by `warming` during a step, and by `commit` ahead of an extension's callback. A server without an agent,
//! which the gateway's tests use, runs only `session_state`.

#![allow(unsafe_code)]

use std::ffi::{c_char, c_int, c_void};
use std::ptr;
use std::sync::OnceLock;

use branchline_types::{Lsn, Result};

use crate::interception::{Interception, builtins};
use crate::postgres::{borrow_text, sys};
use crate::release::{self, catalog_changes, large_objects};
use crate::server::find_server;
use crate::{
    advisory_locks, allowed_extensions, bulk_writes, commit, commit_exposure, database_copy, dependency_changes,
    early_release, error_reports, explicit_flush, exported_snapshots, history, index_prefetch, init_forks,
    login_origin, outcome, pipeline, read_only, replica, replication_commands, replies, reply_filter,
    restore_confinement, restrictions, reversal_markers, route, scheduled_jobs, sequences, session_state, setval,
    slots, snapshot_calls, statement_start, tasks, time_barrier, token_confinement, worker_admission,
};

/// The hooks of the preloaded libraries.
struct NextHooks {
    start_executor: sys::ExecutorStart_hook_type,
    end_executor: sys::ExecutorEnd_hook_type,
    process_utility: sys::ProcessUtility_hook_type,
    observe_access: sys::object_access_hook_type,
    observe_function: sys::fmgr_hook_type,
    emit_report: sys::emit_log_hook_type,
}

static NEXT_HOOKS: OnceLock<NextHooks> = OnceLock::new();

/// They are installed in each library when it is loaded.
pub static LIBRARY_IMPORTS: [&[Interception]; 7] = [
    replica::later_snapshots::IMPORTS,
    explicit_flush::IMPORTS,
    commit::IMPORTS,
    scheduled_jobs::IMPORTS,
    read_only::IMPORTS,
    snapshot_calls::IMPORTS,
    crate::statement_statistics::IMPORTS,
];

fn get_next_hooks() -> &'static NextHooks {
    NEXT_HOOKS.get().expect("the hooks are installed")
}

fn has_agent() -> bool {
    find_server().is_some()
}

/// Runs in the postmaster.
pub fn install_hooks() -> Result<()> {
    if has_agent() {
        // Of two wrappers of one built-in function, the later runs first. This one replaces its functions.
        setval::install_hooks()?;
        time_barrier::install_hooks()?;
        slots::install_hooks()?;
        advisory_locks::install_hooks()?;
        read_only::install_hooks()?;
        replica::restrictions::install_hooks()?;
        large_objects::install_hooks()?;
        commit_exposure::install_hooks()?;
        explicit_flush::install_hooks()?;
        exported_snapshots::install_hooks()?;
        reversal_markers::install_hooks()?;
        index_prefetch::install_hooks()?;
        bulk_writes::install_hooks()?;
        crate::rewrite_conflicts::install_hooks()?;
        crate::branch_password::install_hooks()?;
        crate::unlogged::install_hooks()?;
        pipeline::configure_mode();
        early_release::install_hooks()?;
        token_confinement::read_owner_role();
        allowed_extensions::define_allowed_extensions();
        route::define_settings();
    }
    login_origin::take_session_keys();
    reply_filter::install_hook();
    session_state::define_settings();
    if has_agent() {
        tasks::define_task_setting();
    }
    // SAFETY: the postmaster has one thread, and the callbacks ignore their argument.
    unsafe {
        NEXT_HOOKS.get_or_init(|| NextHooks {
            start_executor: (&raw mut sys::ExecutorStart_hook).replace(Some(start_executor)),
            end_executor: (&raw mut sys::ExecutorEnd_hook).replace(Some(end_executor)),
            process_utility: (&raw mut sys::ProcessUtility_hook).replace(Some(process_utility)),
            observe_access: (&raw mut sys::object_access_hook).replace(Some(observe_access)),
            observe_function: (&raw mut sys::fmgr_hook).replace(Some(observe_function)),
            emit_report: (&raw mut sys::emit_log_hook).replace(Some(emit_report)),
        });
        sys::RegisterXactCallback(Some(ignore_transaction_event), ptr::null_mut());
        sys::RegisterXactCallback(Some(handle_transaction_event), ptr::null_mut());
        sys::RegisterSubXactCallback(Some(handle_subtransaction_event), ptr::null_mut());
        sys::RegisterResourceReleaseCallback(Some(handle_resource_release), ptr::null_mut());
    }
    Ok(())
}

unsafe extern "C" fn start_executor(query: *mut sys::QueryDesc, flags: c_int) {
    // SAFETY: the arguments are PostgreSQL's.
    unsafe {
        if has_agent() {
            statement_start::admit_statement(|| session_state::has_shared_snapshot(query));
            let plan = sys::QueryDesc::plannedstmt.read_value(query);
            replica::later_snapshots::record_statement(plan, sys::QueryDesc::sourceText.read_value(query));
            builtins::record_plan(plan);
            token_confinement::replace_superuser();
        }
        let next_hook = get_next_hooks().start_executor.unwrap_or(sys::standard_ExecutorStart);
        replica::indexes::run_step(replica::indexes::Step::StartingExecutor, || next_hook(query, flags));
        if has_agent() {
            replica::restrictions::check_query(query);
        }
    }
}

unsafe extern "C" fn end_executor(query: *mut sys::QueryDesc) {
    // SAFETY: the argument is PostgreSQL's.
    unsafe {
        if has_agent() {
            history::record_query(query);
        }
        get_next_hooks().end_executor.unwrap_or(sys::standard_ExecutorEnd)(query);
        let (plan, text) =
            (sys::QueryDesc::plannedstmt.read_value(query), sys::QueryDesc::sourceText.read_value(query));
        replica::later_snapshots::finish_nested_statement(plan, text, sys::QueryDesc::dest.read_value(query));
    }
}

unsafe extern "C" fn process_utility(
    plan: *mut sys::PlannedStmt,
    text: *const c_char,
    is_tree_read_only: bool,
    context: sys::ProcessUtilityContext,
    parameters: *mut sys::ParamListInfoData,
    environment: *mut sys::QueryEnvironment,
    destination: *mut sys::DestReceiver,
    completion: *mut sys::QueryCompletion,
) {
    let next_hook = get_next_hooks().process_utility.unwrap_or(sys::standard_ProcessUtility);
    // SAFETY: the arguments are PostgreSQL's, and a command's name is static.
    unsafe {
        let plan = if has_agent() { exported_snapshots::resolve_imported_name(plan) } else { plan };
        let run_next_hook =
            || next_hook(plan, text, is_tree_read_only, context, parameters, environment, destination, completion);
        let statement = sys::PlannedStmt::utilityStmt.read_value(plan);
        let tag = sys::CreateCommandTag(statement);
        let command = borrow_text(sys::GetCommandTagName(tag));
        session_state::wrap_utility_statement(statement, command, || {
            if !has_agent() {
                return run_next_hook();
            }
            statement_start::admit_statement(|| release::needs_no_new_snapshot(statement));
            replica::later_snapshots::record_statement(plan, text);
            restrictions::check_utility_statement(statement);
            replica::restrictions::check_utility_statement(statement);
            dependency_changes::record_statement(plan, text);
            history::record_statement(statement, context);
            catalog_changes::record_command(command, context == sys::PROCESS_UTILITY_SUBCOMMAND);
            if command.ends_with(b" PREPARED") {
                outcome::record_commit();
                replies::record_commit_start();
            }
            early_release::observe_utility_statement(statement);
            token_confinement::replace_superuser();
            token_confinement::disable_event_triggers_in_script();
            exported_snapshots::wrap_utility_statement(plan, || {
                restore_confinement::wrap_utility_statement(command, run_next_hook)
            });
            if command == b"SET" {
                index_prefetch::prefetch_announced_pages();
            }
            if tag == sys::CMDTAG_CHECKPOINT {
                explicit_flush::wait_for_written_wal(Lsn::MAX);
            }
            replica::later_snapshots::finish_nested_statement(plan, text, destination);
        });
    }
}

unsafe extern "C" fn observe_access(
    access: sys::ObjectAccessType,
    class: sys::Oid,
    object: sys::Oid,
    column: c_int,
    argument: *mut c_void,
) {
    let is_function_call = access == sys::OAT_FUNCTION_EXECUTE && has_agent();
    if is_function_call {
        statement_start::admit_function_call();
        replica::simple_expressions::record_function(object);
    }
    session_state::observe_access(access, object);
    catalog_changes::record_access(access, class, object);
    if is_function_call {
        token_confinement::check_function(class, object);
    }
    // SAFETY: the arguments are PostgreSQL's.
    unsafe {
        if let Some(next_hook) = get_next_hooks().observe_access {
            next_hook(access, class, object, column, argument);
        }
        if has_agent() {
            read_only::observe_access(access, object);
            history::observe_access(access, class, object, column, argument);
            sequences::observe_access(access, class, object);
            database_copy::observe_access(access, class, object);
        }
    }
}

/// Runs for each call of a `SECURITY DEFINER` function, whose expressions can be cached and then pass no other hook.
unsafe extern "C" fn observe_function(
    event: sys::FmgrHookEventType,
    function: *mut sys::FmgrInfo,
    argument: *mut sys::Datum,
) {
    // SAFETY: the argument is PostgreSQL's.
    let function_oid = unsafe { sys::FmgrInfo::fn_oid.read_value(function) };
    if event == sys::FHET_START {
        replica::later_snapshots::begin_function(function_oid);
        token_confinement::replace_superuser();
    }
    restore_confinement::observe_function(event, function_oid);
    if let Some(next_hook) = get_next_hooks().observe_function {
        // SAFETY: the arguments are PostgreSQL's.
        unsafe { next_hook(event, function, argument) }
    }
}

unsafe extern "C" fn emit_report(report: *mut sys::ErrorData) {
    // SAFETY: the argument is PostgreSQL's.
    unsafe {
        if has_agent() {
            error_reports::amend_report(report);
            replica::restrictions::amend_report(report);
            replica::indexes::amend_report(report);
            early_release::delay_log_message(report);
            replication_commands::observe_log_message(report);
        }
        if let Some(next_hook) = get_next_hooks().emit_report {
            next_hook(report);
        }
    }
}

extern "C" fn handle_transaction_event(event: sys::XactEvent, _: *mut c_void) {
    if !has_agent() {
        // On any other server, `commit` makes this call after the check that can refuse the commit.
        outcome::observe_commit(event);
        return session_state::handle_transaction_event(event);
    }
    worker_admission::handle_transaction_event(event);
    session_state::handle_transaction_event(event);
    init_forks::handle_transaction_event(event);
    database_copy::handle_transaction_event(event);
    sequences::handle_transaction_event(event);
    history::handle_transaction_event(event);
    // Its wait must precede the commit's first step.
    catalog_changes::handle_transaction_event(event);
    commit::handle_transaction_event(event);
    bulk_writes::handle_transaction_event(event);
    index_prefetch::handle_transaction_event(event);
    replication_commands::enable_slot_messages(event);
    advisory_locks::handle_transaction_event(event);
    replica::indexes::handle_transaction_event(event);
    replica::simple_expressions::handle_transaction_event(event);
    replica::restrictions::limit_autovacuum();
    replica::admission::expire_read_index();
}

/// PostgreSQL reads the pointer to the next callback before it runs one. So the entry that follows the dispatcher's must not be
/// the one that `commit` frees and registers again whenever a library adds a callback.
extern "C" fn ignore_transaction_event(_: sys::XactEvent, _: *mut c_void) {}

extern "C" fn handle_subtransaction_event(
    event: sys::SubXactEvent,
    subtransaction: sys::SubTransactionId,
    _: sys::SubTransactionId,
    _: *mut c_void,
) {
    session_state::check_seed();
    if event == sys::SUBXACT_EVENT_ABORT_SUB {
        replica::indexes::abandon_step();
    }
    history::handle_subtransaction_event(event, subtransaction);
}

extern "C" fn handle_resource_release(phase: sys::ResourceReleasePhase, _: bool, _: bool, _: *mut c_void) {
    if phase == sys::RESOURCE_RELEASE_AFTER_LOCKS && early_release::wait_for_early_commit() {
        commit::finish_transaction(true);
    }
}
