//! Reports a session's state to its gateway, and restores the state of a connection that has moved here.
//!
//! `branchline-session-protocol` defines the messages. A report is read from this process's memory, so it never waits
//! for storage or a lock; `blocking` has the one exception.

#![allow(unsafe_code)]

mod blocking;
mod builtin;
mod channels;
mod cursors;
mod external_effects;
mod libraries;
mod lock_summary;
mod locks;
mod output;
mod sequences;
mod settings;
mod statements;
mod transaction;
mod type_names;

use std::ffi::{c_char, c_int, c_void};
use std::sync::{LazyLock, Mutex};

use branchline_session_protocol::{
    BlockingReason, FAILED_TRANSACTION_QUERY, OpenTransaction, REPORT_TOKEN_SETTING, RESTORE_QUERY, Restoration,
    SessionState, StateChange, decode_message, measure_message,
};
use branchline_types::BranchId;

pub use self::blocking::{check_seed, record_finished_write};
pub use self::channels::finish_notifications;
pub use self::cursors::has_shared_snapshot;
pub use self::external_effects::{announce_external_effect, clear_announcement_flag, map_announcement_flags};
pub use self::output::flush_messages;
pub use self::sequences::{discard_outdated_sequence_caches, record_setval};
use crate::errors::{FEATURE_NOT_SUPPORTED, raise_error};
use crate::login_origin::{find_state_key, get_session_keys, is_report_token};
use crate::postgres::{borrow_text, define_setting, read_global, sys};
use crate::server::find_server;
use crate::warming;

const MAX_RESTORATION_BYTES: c_int = 256 << 20;
/// Bounds the memory that a connection's statements, or any other part of its state, take in its gateway.
const MAX_PART_BYTES: usize = 64 << 20;

pub fn define_settings() {
    let description = c"Makes the backend report its session state to a gateway.";
    let hooks: (_, sys::GucStringAssignHook, sys::GucShowHook) = (None, Some(start_reports), Some(hide_token));
    define_setting(REPORT_TOKEN_SETTING, description, sys::PGC_BACKEND, sys::GUC_NO_SHOW_ALL, hooks);
    crate::client_address::define_address_setting();
    settings::initialize_postmaster();
}

extern "C" fn hide_token() -> *const c_char {
    c"".as_ptr()
}

/// Runs during the login, before the settings of `ALTER ROLE` and `ALTER DATABASE` are applied.
unsafe extern "C" fn start_reports(value: *const c_char, _: *mut c_void) {
    // SAFETY: PostgreSQL passes the new value.
    let is_authentic = is_report_token(unsafe { borrow_text(value) }) || find_state_key().is_some();
    if is_authentic {
        crate::client_address::apply_address_setting();
    }
    if is_authentic && read_global!(MyBackendType) == sys::B_BACKEND && !output::is_intercepted() {
        settings::record_server_settings();
        libraries::install_hooks();
        blocking::locate_seed_setting();
        type_names::install_callback();
        warming::locate_catalog_caches();
        output::intercept_messages();
    }
}

/// Returns what has changed since the last call. `status` is the body of `ReadyForQuery`.
fn collect_changes(status: &[u8]) -> Vec<StateChange> {
    /// It has no statements, because `statements` tracks those.
    static REPORTED_STATE: LazyLock<Mutex<SessionState>> = LazyLock::new(|| {
        // The first report must not be empty, so that the gateway knows that reports arrive.
        let blocking_reason = Some(BlockingReason::UnreportedState);
        Mutex::new(SessionState { blocking_reason, ..Default::default() })
    });
    let mut reported_state = REPORTED_STATE.lock().expect("a panic aborts");
    let mut changes = Vec::new();
    let committed_settings = transaction::take_committed_settings(status).map(StateChange::Settings);
    record_changes(&mut reported_state, committed_settings, &mut changes);
    let open_transaction = transaction::classify_transaction(status, &reported_state);
    crate::release::record_report(status == b"I", open_transaction == Some(OpenTransaction::FixedSnapshot));
    let can_move = status == b"I" || matches!(open_transaction, Some(OpenTransaction::Restartable(_)));
    let mut parts = vec![StateChange::OpenTransaction(open_transaction)];
    parts.extend(channels::read_channels(status == b"I"));
    if can_move {
        parts.extend(libraries::read_libraries());
        // An open transaction's description has its own settings, which a rollback must undo.
        parts.extend(settings::read_settings(status == b"I"));
        parts.push(sequences::read_sequences());
    }
    record_changes(&mut reported_state, parts, &mut changes);
    if status == b"I" {
        let reason = blocking::find_reason();
        let write = blocking::take_write(reported_state.blocking_reason.as_ref(), reason.as_ref());
        let parts =
            [write, Some(StateChange::BlockingReason(reason))].into_iter().flatten().chain(warming::read_profile());
        transaction::record_complete_report();
        record_changes(&mut reported_state, parts, &mut changes);
    }
    crate::outcome::record_report(status == b"I" && reported_state.blocking_reason.is_none());
    if can_move {
        changes.extend(statements::take_changes());
    }
    match find_state_key() {
        Some(key) => changes.into_iter().map(|change| change.seal_values(key)).collect(),
        None => changes,
    }
}

/// Applies `parts` to `state`, and appends those that change it to `changes`.
fn record_changes(
    state: &mut SessionState,
    parts: impl IntoIterator<Item = StateChange>,
    changes: &mut Vec<StateChange>,
) {
    for part in parts {
        // A local gateway needs a seal also for empty defaults.
        if state.contains_change(&part) && !matches!(part, StateChange::Defaults(_)) {
            continue;
        }
        if measure_message(&part) <= MAX_PART_BYTES {
            state.apply_change(part.clone());
            changes.push(part);
            continue;
        }
        // A transaction that is not described cannot move.
        record_changes(state, [StateChange::OpenTransaction(None)], changes);
        if !matches!(part, StateChange::OpenTransaction(_)) {
            blocking::record_permanent_reason(BlockingReason::OversizedStatements);
        }
    }
}

/// Returns `None` on a server with ordinary local files.
fn find_branch() -> Option<BranchId> {
    Some(find_server()?.get_routing().ok()?.branch)
}

fn is_running_query(query: &[u8]) -> bool {
    // SAFETY: the text lives as long as the statement.
    unsafe { borrow_text(read_global!(debug_query_string)) == query }
}

/// Reads the `CopyData` message that follows `RESTORE_QUERY`. Unlike a parameter, it cannot appear in a log.
fn receive_restoration() -> Option<Restoration> {
    // SAFETY: the backend is between two protocol messages, and the buffer lives until the statement ends.
    unsafe {
        let buffer = sys::makeStringInfo();
        sys::pq_startmsgread();
        if sys::pq_getbyte() != c_int::from(b'd') || sys::pq_getmessage(buffer, MAX_RESTORATION_BYTES) != 0 {
            return None;
        }
        let length = sys::StringInfoData::len.read_value(buffer) as usize;
        decode_message(std::slice::from_raw_parts(sys::StringInfoData::data.read_value(buffer).cast(), length)).ok()
    }
}

fn authenticate_restoration(restoration: Restoration) -> Option<Restoration> {
    let Some(state_key) = find_state_key() else {
        return get_session_keys().contains(&restoration.key?).then_some(restoration);
    };
    let changes = restoration.changes.into_iter().map(|change| change.unseal_values(state_key));
    Some(Restoration { changes: changes.collect::<Option<_>>()?, ..restoration })
}

/// After an error `output` ends the process, so a skipped destructor or a partial state has no effect.
fn restore_state() {
    // SAFETY: the timeouts are the session's own, and apply to the client's statements and transactions only.
    unsafe {
        sys::disable_timeout(sys::STATEMENT_TIMEOUT, false);
        if !sys::IsTransactionBlock() {
            sys::disable_timeout(sys::TRANSACTION_TIMEOUT, false);
        }
    }
    let Some(restoration) = receive_restoration().and_then(authenticate_restoration) else {
        raise_error(sys::FATAL, FEATURE_NOT_SUPPORTED, "only a gateway can restore a session's state".to_owned())
    };
    if restoration.must_wait_for_promotion && find_server().is_some_and(|server| !server.is_replica()) {
        crate::promotion::wait_for_promotion();
        // The input arrived while the server was a standby, which needs no lease.
        crate::lease::wait_for_lease();
    }
    for change in &restoration.changes {
        match change {
            StateChange::Libraries(paths) => libraries::restore_libraries(paths),
            StateChange::Defaults(defaults) => settings::restore_defaults(defaults),
            StateChange::Placeholders(names) => settings::restore_placeholders(names),
            StateChange::Settings(settings) => settings::restore_settings(settings),
            StateChange::Statement { name, statement } => statements::restore_statement(name, statement.as_deref()),
            StateChange::Sequences(sequences) => sequences::restore_sequences(sequences),
            StateChange::Channels(channels) => channels::restore_channels(channels),
            StateChange::OpenTransaction(Some(OpenTransaction::Restartable(transaction))) => {
                transaction::restore_transaction(transaction)
            }
            StateChange::TransferredLocks { locks, is_awaited } => locks::replace_transferred_locks(locks, *is_awaited),
            StateChange::RouteVersion(version) => crate::route::adopt_route_version(*version),
            StateChange::BranchDeparture => statements::describe_final_types(),
            StateChange::CacheProfile(profile) => warming::request_warming(profile),
            StateChange::BlockingReason(_) | StateChange::OpenTransaction(_) | StateChange::UnmovableWrite => {}
        }
    }
}

/// Calls `run_statement`, unless the statement only carries a restoration.
///
/// # Safety
/// `statement` is a parse tree with the tag `command`.
pub unsafe fn wrap_utility_statement(statement: *mut sys::Node, command: &[u8], run_statement: impl FnOnce()) {
    locks::wait_for_transfers(command);
    let command = if output::is_intercepted() { command } else { b"" };
    // SAFETY: it only reads a variable.
    if command == b"UNLISTEN" && is_running_query(RESTORE_QUERY) && unsafe { sys::IsTransactionBlock() } {
        // The command would remove the restored registrations when the client's transaction commits.
        return restore_state();
    }
    transaction::record_command(command);
    if matches!(command, b"LISTEN" | b"UNLISTEN" | b"DISCARD ALL") {
        channels::record_change();
    }
    match command {
        b"LOAD" => blocking::record_permanent_reason(BlockingReason::LoadedLibrary),
        b"UNLISTEN" if is_running_query(FAILED_TRANSACTION_QUERY) => output::raise_forced_rollback(),
        _ => {}
    }
    run_statement();
    match command {
        b"UNLISTEN" if is_running_query(RESTORE_QUERY) => restore_state(),
        b"PREPARE" | b"DEALLOCATE" | b"DEALLOCATE ALL" | b"DISCARD ALL" => statements::record_changes(),
        // SAFETY: only a `TransactionStmt` has these names.
        b"SAVEPOINT" | b"RELEASE" | b"ROLLBACK" => unsafe { transaction::record_savepoint_command(statement.cast()) },
        // PostgreSQL would end the failed transaction without an error.
        b"COMMIT" | b"PREPARE TRANSACTION" if output::has_unreported_rollback() => output::raise_forced_rollback(),
        _ => {}
    }
}

pub fn observe_access(access: sys::ObjectAccessType, object: sys::Oid) {
    if access == sys::OAT_FUNCTION_EXECUTE && output::is_intercepted() {
        transaction::record_function_call(object);
    }
    blocking::record_access(access, object);
}

pub fn handle_transaction_event(event: sys::XactEvent) {
    if output::is_intercepted() {
        transaction::handle_transaction_event(event);
        blocking::check_seed();
    }
    channels::observe_commit(event);
    locks::record_changed_relations(event);
}
