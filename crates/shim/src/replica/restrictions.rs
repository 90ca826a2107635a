//! What a replica cannot do exactly fails, with an error that names the replica.

#![allow(unsafe_code)]

use std::ffi::c_void;

use branchline_types::Result;

use super::tables::check_table;
use crate::errors::{FEATURE_NOT_SUPPORTED, OBJECT_NOT_IN_PREREQUISITE_STATE, READ_ONLY_SQL_TRANSACTION, raise_error};
use crate::interception::builtins::intercept_builtins;
use crate::interception::{Call, Interception, define_interceptions};
use crate::postgres::sys::{self, ErrorData};
use crate::postgres::{allocate_text, borrow_text, is_in_recovery, read_global};
use crate::route::get_endpoint;
use crate::server::get_server;

/// The WAL has a sequence's position only in advance, by up to 32 values.
const SEQUENCE_READ: &str = "read the position of a sequence";
const HINT: &str = "Use an endpoint without replicas.";

/// `pg_get_sequence_data` stays allowed. Only `pg_dump` calls it, and needs a position that no committed value exceeds.
static BUILTINS: &[Interception] = define_interceptions! {
    read_sequence => [pg_sequence_last_value],
    control_replay => [pg_promote, pg_wal_replay_pause],
};

pub fn install_hooks() -> Result<()> {
    if !get_server().is_replica() {
        return Ok(());
    }
    // SAFETY: the postmaster has one thread, and the setting is a Boolean.
    unsafe {
        let setting = sys::find_option(c"transaction_read_only".as_ptr(), false, false, sys::FATAL);
        setting.byte_add(sys::BOOLEAN_CHECK_HOOK_OFFSET).cast::<sys::GucBoolCheckHook>().write(Some(check_access_mode));
    }
    super::indexes::install_hooks();
    super::later_snapshots::install_hooks()?;
    super::orphaned_locks::install_hook();
    super::toast::install_hook()?;
    crate::session_state::map_announcement_flags()?;
    intercept_builtins(BUILTINS)?;
    intercept_builtins(super::sizes::BUILTINS)
}

/// A hot standby refuses `READ WRITE` with 0A000. Here the transaction stays read-only instead, so its first write fails with
/// 25006, as it does when the primary serves the endpoint.
unsafe extern "C" fn check_access_mode(
    is_read_only: *mut bool,
    extra: *mut *mut c_void,
    source: sys::GucSource,
) -> bool {
    // SAFETY: a check hook may change the new value. A transaction implies that shared memory exists.
    unsafe {
        let is_mode_mutable =
            sys::IsTransactionState() && sys::GetCurrentTransactionNestLevel() == 1 && !sys::FirstSnapshotSet;
        *is_read_only |= is_mode_mutable && is_in_recovery();
        sys::check_transaction_read_only(is_read_only, extra, source)
    }
}

/// Raises an error on a replica.
pub fn refuse_action(action: &str) {
    if get_server().is_replica() {
        raise_refusal(action);
    }
}

fn raise_refusal(action: &str) -> ! {
    raise_error(sys::ERROR, FEATURE_NOT_SUPPORTED, format!("cannot {action} on {}", describe_replica()))
}

/// Tells whether the primary's commands can have ignored this transaction's snapshots and locks. A promotion does not undo that.
///
/// A parallel worker or an importing transaction can begin after the promotion, with a snapshot from before it.
pub fn needs_snapshot_checks() -> bool {
    // SAFETY: the functions only read this process's variables, and an active snapshot is live.
    let has_replica_snapshot = || unsafe {
        sys::TransactionStartedDuringRecovery()
            || (sys::ActiveSnapshotSet() && sys::SnapshotData::takenDuringRecovery.read_value(sys::GetActiveSnapshot()))
    };
    get_server().is_replica() || (get_server().has_started_as_replica() && has_replica_snapshot())
}

fn describe_replica() -> String {
    format!("a read replica of endpoint \"{}\"", get_endpoint())
}

/// Runs before each plan. The planner keeps an unused volatile column, so every query of `pg_sequences` would be refused.
pub fn make_sequence_read_prunable() {
    // SAFETY: a transaction is open. The row is this process's cached copy, and is pinned until its release.
    unsafe {
        let row = sys::SearchSysCache1(sys::PROCOID, sys::F_PG_SEQUENCE_LAST_VALUE as sys::Datum);
        if !row.is_null() {
            let columns = crate::catalog_scan::locate_columns::<sys::FormData_pg_proc>(row);
            sys::FormData_pg_proc::provolatile.write_value(columns.cast_mut(), b's' as _);
            sys::ReleaseSysCache(row);
        }
    }
}

/// Every session of the replica would wait for replay, until its agent has restarted it.
fn control_replay(call: Call) -> usize {
    refuse_action("end or pause replay");
    call.run_original()
}

fn read_sequence(call: Call) -> usize {
    refuse_action(SEQUENCE_READ);
    call.run_original()
}

/// # Safety
/// The executor has started `query`.
pub unsafe fn check_query(query: *mut sys::QueryDesc) {
    if !needs_snapshot_checks() {
        return;
    }
    // SAFETY: the query is live. Its range table is null, or a list of pointers to its entries.
    unsafe {
        let snapshot = query.byte_add(sys::QUERY_SNAPSHOT_OFFSET).cast::<*mut sys::SnapshotData>().read();
        // A worker's outermost query has the plan and the snapshot that its leader has checked.
        let is_from_leader = read_global!(ParallelWorkerNumber) >= 0 && read_global!(error_context_stack).is_null();
        let is_checked = snapshot.is_null() || is_from_leader;
        if !is_checked {
            super::indexes::check_indexes(query, snapshot);
        }
        let list = sys::PlannedStmt::rtable.read_value(sys::QueryDesc::plannedstmt.read_value(query));
        for index in 0..if list.is_null() { 0 } else { sys::List::length.read_value(list) as usize } {
            let entry = *sys::List::elements.read_value(list).cast::<*mut sys::RangeTblEntry>().add(index);
            match sys::RangeTblEntry::relkind.read_value(entry) as u8 {
                b'S' => refuse_action(SEQUENCE_READ),
                kind if !is_checked => check_table(sys::RangeTblEntry::relid.read_value(entry), kind, snapshot),
                _ => {}
            }
        }
    }
}

/// PostgreSQL refuses an unlogged table only in the planner, which `COPY` of a table bypasses.
///
/// # Safety
/// `statement` is a parse tree.
pub unsafe fn check_utility_statement(statement: *mut sys::Node) {
    // SAFETY: a node starts with its tag. `COPY` runs in a transaction, and takes at least this lock itself.
    unsafe {
        if statement.cast::<sys::NodeTag>().read() != sys::T_CopyStmt {
            return;
        }
        let is_external = !sys::CopyStmt::filename.read_value(statement.cast()).is_null();
        if is_external && !crate::session_state::announce_external_effect() {
            raise_refusal("use a file or a program while the gateway is unreachable,");
        }
        let name = sys::CopyStmt::relation.read_value(statement.cast());
        if name.is_null() || !needs_snapshot_checks() {
            return;
        }
        let table = sys::RangeVarGetRelidExtended(name, sys::AccessShareLock, 0, None, std::ptr::null_mut());
        if sys::get_rel_persistence(table) as u8 == b'u' {
            refuse_action("access an unlogged table");
        }
        if sys::ActiveSnapshotSet() {
            check_table(table, sys::get_rel_relkind(table) as u8, sys::GetActiveSnapshot());
        }
    }
}

/// Names the replica in PostgreSQL's own refusals, such as those of `SERIALIZABLE`, unlogged tables and `LISTEN`.
///
/// # Safety
/// `report` is PostgreSQL's current report.
pub unsafe fn amend_report(report: *mut ErrorData) {
    let states = [FEATURE_NOT_SUPPORTED.0, OBJECT_NOT_IN_PREREQUISITE_STATE.0, READ_ONLY_SQL_TRANSACTION.0];
    // SAFETY: PostgreSQL has switched to the memory context of the report's strings.
    unsafe {
        if !get_server().is_replica() || !states.contains(&ErrorData::sqlerrcode.read_value(report)) {
            return;
        }
        let message = borrow_text(ErrorData::message.read_value(report));
        let endings = ["during recovery", "in a hot standby", "recovery is in progress"];
        if endings.iter().any(|ending| message.ends_with(ending.as_bytes())) {
            let message = [message, b": the server is ", describe_replica().as_bytes()].concat();
            ErrorData::message.write_value(report, sys::pnstrdup(message.as_ptr().cast(), message.len()));
            ErrorData::hint.write_value(report, allocate_text(HINT));
        }
    }
}

/// Runs at each transaction's end. A truncation by autovacuum takes an exclusive lock, whose replay would cancel every
/// report on the table.
pub fn limit_autovacuum() {
    if read_global!(MyBackendType) == sys::B_AUTOVAC_WORKER && get_server().has_replicas() {
        // SAFETY: the process has one thread.
        unsafe { sys::vacuum_truncate = false };
    }
}
