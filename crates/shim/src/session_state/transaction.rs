//! Classifies an open transaction by what a swap can do with it, and restarts one that has moved here.

use std::cell::RefCell;
use std::ffi::c_int;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use branchline_session_protocol::{OpenTransaction, RestartableTransaction, SessionState, Setting};

use super::{blocking, cursors, libraries, lock_summary, locks, settings, statements};
use crate::admission::{admit_moved_transaction, is_admitted};
use crate::errors::{ADMIN_SHUTDOWN, raise_error};
use crate::postgres::sys::{self, TransactionStmt};
use crate::postgres::{borrow_text, has_fixed_snapshot, has_transaction_id};
use crate::route::is_read_only_endpoint;
use crate::utility_commands::may_have_effects;

/// A gateway can hold a request that may write for as long as a drain takes.
const MIN_TIMEOUT_MS: c_int = 60_000;

/// The transaction has run a command or a function whose effect `classify_transaction` cannot see, such as `NOTIFY`.
static MAY_HAVE_EFFECTS: AtomicBool = AtomicBool::new(false);
static HAS_EXPORTED_SNAPSHOT: AtomicBool = AtomicBool::new(false);
static HAS_RUN_SET: AtomicBool = AtomicBool::new(false);
/// A transaction has committed since the session's settings were last reported. After `COMMIT AND CHAIN`, or `COMMIT`
/// and `BEGIN` in one request, no report sees the session between the two transactions.
static HAS_UNREPORTED_COMMIT: AtomicBool = AtomicBool::new(false);
thread_local!(static SAVEPOINTS: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) });

pub fn handle_transaction_event(event: sys::XactEvent) {
    if event == sys::XACT_EVENT_PRE_COMMIT {
        statements::update_type_names();
    }
    if matches!(event, sys::XACT_EVENT_COMMIT | sys::XACT_EVENT_ABORT | sys::XACT_EVENT_PREPARE) {
        for flag in [&MAY_HAVE_EFFECTS, &HAS_EXPORTED_SNAPSHOT, &HAS_RUN_SET] {
            flag.store(false, Relaxed);
        }
        HAS_UNREPORTED_COMMIT.fetch_or(event != sys::XACT_EVENT_ABORT, Relaxed);
        SAVEPOINTS.take();
    }
}

pub fn record_complete_report() {
    HAS_UNREPORTED_COMMIT.store(false, Relaxed);
}

/// Returns the settings with which the open transaction began, if they are unreported and it has hidden none of them.
pub fn take_committed_settings(status: &[u8]) -> Option<Vec<Setting>> {
    let is_due = status == b"T" && HAS_UNREPORTED_COMMIT.load(Relaxed);
    is_due.then(settings::list_committed_settings)?.inspect(|_| record_complete_report())
}

pub fn record_command(command: &[u8]) {
    // SAFETY: it is a plain variable of this process.
    if may_have_effects(command) || (matches!(command, b"CALL" | b"DO") && !unsafe { sys::XactReadOnly }) {
        MAY_HAVE_EFFECTS.store(true, Relaxed);
    }
    HAS_RUN_SET.fetch_or(matches!(command, b"SET" | b"RESET"), Relaxed);
}

/// # Safety
/// `statement` is a `TransactionStmt` that has succeeded.
pub unsafe fn record_savepoint_command(statement: *mut TransactionStmt) {
    // SAFETY: the name is null, or lives as long as the statement.
    let (kind, name) = unsafe {
        (
            TransactionStmt::kind.read_value(statement),
            borrow_text(TransactionStmt::savepoint_name.read_value(statement)),
        )
    };
    SAVEPOINTS.with_borrow_mut(|names| match (kind, names.iter().rposition(|found| found == name)) {
        (sys::TRANS_STMT_SAVEPOINT, _) => names.push(name.to_vec()),
        (sys::TRANS_STMT_RELEASE | sys::TRANS_STMT_ROLLBACK_TO, Some(index)) => {
            names.truncate(index + usize::from(kind == sys::TRANS_STMT_ROLLBACK_TO));
            lock_summary::record_savepoint_end(index);
        }
        _ => {}
    });
}

fn has_savepoints() -> bool {
    SAVEPOINTS.with_borrow(|names| !names.is_empty())
}

/// Returns `None` if a name depends on the client's encoding.
fn list_savepoints() -> Option<Vec<String>> {
    let convert_name = |name: &Vec<u8>| String::from_utf8(name.clone()).ok().filter(|name| name.is_ascii());
    SAVEPOINTS.with_borrow(|names| names.iter().map(convert_name).collect())
}

pub fn record_function_call(function: sys::Oid) {
    crate::direct_reads::record_function_call(function);
    // A local value can hide a session value that the commit would reveal.
    HAS_RUN_SET.fetch_or(function == sys::F_SET_CONFIG, Relaxed);
    HAS_EXPORTED_SNAPSHOT.fetch_or(function == sys::F_PG_EXPORT_SNAPSHOT, Relaxed);
    // This includes a call outside a transaction block, which a pipelined `BEGIN` makes part of one.
    // SAFETY: PostgreSQL has just checked the function's privileges, so a transaction is open.
    let may_write =
        || unsafe { !sys::XactReadOnly && !has_transaction_id() && sys::func_volatile(function) as u8 == b'v' };
    if matches!(function, sys::F_LO_OPEN | sys::F_PG_EXPORT_SNAPSHOT | sys::F_PG_NOTIFY) || may_write() {
        MAY_HAVE_EFFECTS.store(true, Relaxed);
    }
}

/// `status` is the body of `ReadyForQuery`. `last_state` has the settings from before the transaction.
pub fn classify_transaction(status: &[u8], last_state: &SessionState) -> Option<OpenTransaction> {
    let is_unlocked_reader = || is_read_only_endpoint() && !lock_summary::has_advisory_locks();
    match status {
        b"I" => None,
        // After `ROLLBACK TO`, it would need a new snapshot.
        b"E" => (is_unlocked_reader() && !has_savepoints()).then_some(OpenTransaction::Failed),
        _ if has_transaction_id() => None,
        // Other connections import a snapshot from the current server, and a held cursor outlasts its transaction.
        _ if HAS_EXPORTED_SNAPSHOT.load(Relaxed) || cursors::has_held_cursors() => None,
        _ if has_fixed_snapshot() => {
            let may_write_later =
                || settings::has_nested_access_mode() && !crate::release::is_released_snapshot_reader();
            let has_no_effects =
                || !MAY_HAVE_EFFECTS.load(Relaxed) && !may_write_later() && lock_summary::list_share_locks().is_some();
            // SAFETY: it is a plain variable of this process.
            (unsafe { sys::XactReadOnly } && (is_unlocked_reader() || has_no_effects()))
                .then_some(OpenTransaction::FixedSnapshot)
        }
        _ => describe_restart(last_state).map(OpenTransaction::Restartable),
    }
}

fn describe_restart(last_state: &SessionState) -> Option<RestartableTransaction> {
    // SAFETY: these are plain variables of this process.
    let timeouts_ms = unsafe { [sys::IdleInTransactionSessionTimeout, sys::TransactionTimeout] };
    let may_time_out =
        !is_read_only_endpoint() && timeouts_ms.iter().any(|timeout_ms| (1..MIN_TIMEOUT_MS).contains(timeout_ms));
    if MAY_HAVE_EFFECTS.load(Relaxed)
        || may_time_out
        || cursors::has_cursors()
        || libraries::may_have_remote_transaction()
        || HAS_UNREPORTED_COMMIT.load(Relaxed)
        || blocking::prevents_restart(last_state.blocking_reason.as_ref())
    {
        return None;
    }
    let has_changed_settings = HAS_RUN_SET.load(Relaxed) || settings::list_session_settings() != last_state.settings;
    // SAFETY: these read only this process's variables.
    Some(unsafe {
        RestartableTransaction {
            start_time: sys::GetCurrentTransactionStartTimestamp(),
            isolation_level: sys::XactIsoLevel,
            is_read_only: sys::XactReadOnly,
            is_deferrable: sys::XactDeferrable,
            has_run_query: sys::FirstSnapshotSet,
            is_admitted: is_admitted(),
            assigned_modes: settings::list_assigned_modes(),
            timeout_time: sys::get_timeout_active(sys::TRANSACTION_TIMEOUT)
                .then(|| sys::get_timeout_finish_time(sys::TRANSACTION_TIMEOUT)),
            locks: lock_summary::list_share_locks()?,
            settings: if has_changed_settings { settings::list_uncommitted_settings()? } else { Vec::new() },
            savepoints: list_savepoints()?,
        }
    })
}

/// The gateway has sent `BEGIN`. If the transaction has savepoints, it sends those next, and then `transaction` again.
pub fn restore_transaction(transaction: &RestartableTransaction) {
    // SAFETY: it only reads a variable.
    let savepoint_count = unsafe { sys::GetCurrentTransactionNestLevel() } as usize - 1;
    if savepoint_count == 0 {
        restore_outermost_level(transaction);
    }
    if savepoint_count == transaction.savepoints.len() {
        locks::restore_transaction_locks(&transaction.locks);
    }
}

fn restore_outermost_level(transaction: &RestartableTransaction) {
    // SAFETY: it only reads variables.
    if unsafe { !sys::IsTransactionBlock() || sys::FirstSnapshotSet } {
        raise_error(sys::ERROR, ADMIN_SHUTDOWN, "the connection's transaction could not be restarted".to_owned());
    }
    if transaction.is_admitted {
        admit_moved_transaction(transaction.is_read_only);
    }
    settings::save_modes(&transaction.assigned_modes);
    // SAFETY: `SET TRANSACTION` assigns the same variables before the first snapshot. The function sets the two that `now()`
    // and `statement_timestamp()` read.
    unsafe {
        sys::XactIsoLevel = transaction.isolation_level;
        sys::XactReadOnly = transaction.is_read_only;
        sys::XactDeferrable = transaction.is_deferrable;
        sys::SetParallelStartTimestamps(transaction.start_time, transaction.start_time);
    }
    settings::restore_uncommitted_settings(&transaction.settings);
    // SAFETY: only a `READ COMMITTED` transaction moves after a query, and it takes a snapshot for each statement anyway.
    // The timeout has a handler in every backend.
    unsafe {
        sys::FirstSnapshotSet |= transaction.has_run_query;
        transaction.timeout_time.inspect(|&time| sys::enable_timeout_at(sys::TRANSACTION_TIMEOUT, time));
    }
}
