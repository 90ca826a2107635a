//! The hooks that record what each statement can see.

use std::ffi::c_int;
use std::sync::OnceLock;

use branchline_types::Result;

use super::dependencies::{
    add_dependency, close_scope, get_dependency_lsn, open_scope, wait_for_dependencies, wait_until_durable,
};
use super::sys::{self, CopyStmt, RangeTblEntry};
use super::{ANY_PARTITION, suspension};
use crate::interception::builtins::intercept_builtins;
use crate::interception::{Call, Interception, define_interceptions};
use crate::startup::get_server;

static BUILTINS: &[Interception] = define_interceptions! {
    run_in_scope => [
        // These read rows without the executor.
        currtid_byrelname, unique_key_recheck, brin_summarize_new_values, brin_summarize_range,
        // These show the state of other transactions and sessions.
        pg_current_snapshot, pg_export_snapshot, pg_get_multixact_members, pg_last_committed_xact, pg_lock_status,
        pg_stat_get_activity, pg_stat_get_backend_activity, pg_xact_commit_timestamp, pg_xact_commit_timestamp_origin,
        pg_xact_status,
    ],
    // Their arguments reach other sessions or a file without a commit.
    wait_before_call => [be_lo_export, pg_cancel_backend, pg_terminate_backend, setval_oid, setval3_oid],
};

/// These read tables only through the executor.
const DELEGATING_STATEMENTS: &[sys::NodeTag] = &[
    sys::T_CallStmt,
    sys::T_ClosePortalStmt,
    sys::T_DeallocateStmt,
    sys::T_DeclareCursorStmt,
    sys::T_DiscardStmt,
    sys::T_DoStmt,
    sys::T_ExecuteStmt,
    sys::T_FetchStmt,
    sys::T_PrepareStmt,
    sys::T_TransactionStmt,
    sys::T_VariableSetStmt,
    sys::T_VariableShowStmt,
];

struct NextHooks {
    start_executor: sys::ExecutorStart_hook_type,
    end_executor: sys::ExecutorEnd_hook_type,
    emit_log: sys::emit_log_hook_type,
}

static NEXT_HOOKS: OnceLock<NextHooks> = OnceLock::new();

fn get_next_hooks() -> &'static NextHooks {
    NEXT_HOOKS.get().expect("the hooks are installed")
}

pub fn install_hooks() -> Result<()> {
    // SAFETY: the postmaster has one thread.
    NEXT_HOOKS.get_or_init(|| unsafe {
        NextHooks {
            start_executor: (&raw mut sys::ExecutorStart_hook).replace(Some(start_executor)),
            end_executor: (&raw mut sys::ExecutorEnd_hook).replace(Some(end_executor)),
            emit_log: (&raw mut sys::emit_log_hook).replace(Some(delay_log_message)),
        }
    });
    intercept_builtins(BUILTINS)
}

enum TableAccess {
    Snapshot(sys::Oid),
    /// The query writes or locks rows.
    LatestRows(sys::Oid),
}

/// # Safety
/// `query` and its plan outlive the iteration.
unsafe fn iterate_accesses(query: *mut sys::QueryDesc) -> impl Iterator<Item = TableAccess> {
    // SAFETY: the caller guarantees it. The range table includes those of all subqueries.
    unsafe {
        let range_table = *sys::borrow_field(sys::QueryDesc::plannedstmt.read_value(query), sys::RANGE_TABLE_OFFSET);
        sys::iterate_list::<*mut RangeTblEntry>(range_table).filter_map(|entry| {
            match RangeTblEntry::relid.read_value(entry) {
                0 => None,
                oid if RangeTblEntry::rellockmode.read_value(entry) < sys::RowShareLock => {
                    Some(TableAccess::Snapshot(oid))
                }
                _ if RangeTblEntry::relkind.read_value(entry) as u8 == b'p' => {
                    Some(TableAccess::LatestRows(ANY_PARTITION))
                }
                oid => Some(TableAccess::LatestRows(oid)),
            }
        })
    }
}

/// The query already has its snapshot.
unsafe extern "C" fn start_executor(query: *mut sys::QueryDesc, flags: c_int) {
    // SAFETY: the arguments are PostgreSQL's.
    unsafe {
        for access in iterate_accesses(query) {
            match access {
                TableAccess::Snapshot(oid) => add_dependency(get_server().get_table_visible_lsn(oid)),
                TableAccess::LatestRows(oid) => open_scope(Some(oid)),
            }
        }
        get_next_hooks().start_executor.unwrap_or(sys::standard_ExecutorStart)(query, flags);
    }
}

unsafe extern "C" fn end_executor(query: *mut sys::QueryDesc) {
    // SAFETY: the argument is PostgreSQL's.
    unsafe {
        let scope_count = iterate_accesses(query).filter(|access| matches!(access, TableAccess::LatestRows(_))).count();
        get_next_hooks().end_executor.unwrap_or(sys::standard_ExecutorEnd)(query);
        (0..scope_count).for_each(|_| close_scope());
    }
}

/// # Safety
/// `statement` is the parse tree of the utility statement that `run_statement` runs.
pub unsafe fn observe_utility_statement(statement: *mut sys::Node, run_statement: impl FnOnce()) {
    // SAFETY: a node starts with its tag, which tells its type.
    let tag = unsafe { statement.cast::<sys::NodeTag>().read() };
    if !super::IS_ENABLED.get() || DELEGATING_STATEMENTS.contains(&tag) {
        return run_statement();
    }
    // SAFETY: as above.
    let copy_output = (tag == sys::T_CopyStmt).then(|| unsafe { find_copy_output(statement.cast()) }).flatten();
    if copy_output == Some(CopyOutput::Client) {
        // The statement already has its snapshot.
        add_dependency(get_server().get_visible_lsn());
        return run_statement();
    }
    open_scope(None);
    if copy_output == Some(CopyOutput::FileOrProgram) {
        suspension::suspend_for_scopes();
        wait_until_durable(get_dependency_lsn());
    }
    run_statement();
    close_scope();
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CopyOutput {
    Client,
    /// It includes the command line of a program that provides the input.
    FileOrProgram,
}

unsafe fn find_copy_output(statement: *mut CopyStmt) -> Option<CopyOutput> {
    // SAFETY: the caller passes a live node.
    unsafe {
        if CopyStmt::is_from.read_value(statement) && !CopyStmt::is_program.read_value(statement) {
            None
        } else if CopyStmt::filename.read_value(statement).is_null() {
            Some(CopyOutput::Client)
        } else {
            Some(CopyOutput::FileOrProgram)
        }
    }
}

fn run_in_scope(call: Call) -> usize {
    open_scope(None);
    let result = call.run_original();
    close_scope();
    result
}

fn wait_before_call(call: Call) -> usize {
    wait_until_durable(get_dependency_lsn());
    call.run_original()
}

unsafe extern "C" fn delay_log_message(report: *mut sys::ErrorData) {
    // SAFETY: PostgreSQL passes its current report.
    unsafe {
        // A PANIC must stop the server at once.
        let is_panic = sys::ErrorData::elevel.read_value(report) == sys::PANIC;
        if !is_panic && !wait_for_dependencies() {
            sys::ErrorData::output_to_server.write_value(report, false);
        }
        if let Some(next_hook) = get_next_hooks().emit_log {
            next_hook(report);
        }
    }
}
