//! Reports a session's state to its gateway, and restores the state of a connection that has moved here.
//!
//! `branchline-session-protocol` defines the messages. A report is read from this process's memory, so it never waits
//! for storage or a lock; `blocking` has the one exception.

#![allow(unsafe_code)]

mod blocking;
mod builtin;
mod channels;
mod cursors;
pub mod hash_table;
mod libraries;
mod lock_summary;
mod locks;
mod output;
mod sequences;
mod settings;
mod statements;
pub mod sys;
mod transaction;
mod type_names;

use std::env;
use std::ffi::{c_char, c_int, c_void};
use std::sync::{LazyLock, Mutex, OnceLock};

use branchline_session_protocol::{
    BlockingReason, FAILED_TRANSACTION_QUERY, OpenTransaction, REPORT_TOKEN_SETTING, RESTORE_QUERY, Restoration,
    SESSION_KEY_VARIABLE, SessionKey, SessionState, StateChange, decode_message,
};
use branchline_types::BranchId;

pub use self::blocking::record_finished_write;
pub use self::channels::{finish_notifications, has_queued_notifications};
pub use self::cursors::has_shared_snapshot;
pub use self::hash_table::HashTable;
pub use self::locks::list_write_locks;
pub use self::output::{ERROR_RESPONSE, READY_FOR_QUERY, replace_put_message};
pub use self::sequences::{discard_outdated_sequence_caches, record_setval};
pub use self::transaction::may_have_effects;
use crate::errors::{FEATURE_NOT_SUPPORTED, raise_error};
use crate::login_origin::find_state_key;
use crate::postgres::{borrow_text, define_setting, read_global};
use crate::startup::find_server;
use crate::warming;

const MAX_RESTORATION_BYTES: c_int = 256 << 20;

static SESSION_KEYS: OnceLock<Vec<SessionKey>> = OnceLock::new();
static NEXT_HOOKS: OnceLock<(sys::object_access_hook_type, sys::ProcessUtility_hook_type)> = OnceLock::new();

pub fn install_hooks() {
    SESSION_KEYS.get_or_init(|| {
        env::var(SESSION_KEY_VARIABLE).unwrap_or_default().split(',').filter_map(SessionKey::parse_hex).collect()
    });
    let description = c"Makes the backend report its session state to a gateway.";
    let hooks: (_, sys::GucStringAssignHook, sys::GucShowHook) = (None, Some(start_reports), Some(hide_token));
    define_setting(REPORT_TOKEN_SETTING, description, sys::PGC_BACKEND, sys::GUC_NO_SHOW_ALL, hooks);
    crate::client_address::define_address_setting();
    crate::reply_filter::install_hook();
    settings::initialize_postmaster();
    locks::install_callback();
    channels::install_callback();
    NEXT_HOOKS.get_or_init(|| (read_global!(object_access_hook), read_global!(ProcessUtility_hook)));
    // SAFETY: the postmaster has one thread.
    unsafe {
        env::remove_var(SESSION_KEY_VARIABLE);
        sys::object_access_hook = Some(observe_access);
        sys::ProcessUtility_hook = Some(process_utility);
    }
}

pub fn get_session_keys() -> &'static [SessionKey] {
    SESSION_KEYS.wait()
}

pub fn is_report_token(text: &[u8]) -> bool {
    let token = SessionKey::parse_hex(&String::from_utf8_lossy(text));
    get_session_keys().iter().any(|key| token == Some(key.derive_report_token()))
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
        blocking::install_callback();
        transaction::install_callback();
        warming::locate_catalog_caches();
        output::intercept_messages();
    }
}

/// Tells whether the transaction already has the snapshot of all its statements.
pub fn has_fixed_snapshot() -> bool {
    // SAFETY: these are plain variables of this process.
    unsafe { sys::FirstSnapshotSet && sys::XactIsoLevel >= sys::XACT_REPEATABLE_READ }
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
    if status == b"I" {
        let reason = blocking::find_reason();
        parts.extend(blocking::take_write(reported_state.blocking_reason.as_ref(), reason.as_ref()));
        parts.push(StateChange::BlockingReason(reason));
        parts.extend(warming::read_profile());
        transaction::record_complete_report();
    }
    record_changes(&mut reported_state, parts, &mut changes);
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
        if !state.contains_change(&part) || matches!(part, StateChange::Defaults(_)) {
            state.apply_change(part.clone());
            changes.push(part);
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
    // SAFETY: the timeout is the session's own, and applies to the client's statements only.
    unsafe { sys::disable_timeout(sys::STATEMENT_TIMEOUT, false) };
    let Some(restoration) = receive_restoration().and_then(authenticate_restoration) else {
        raise_error(sys::FATAL, FEATURE_NOT_SUPPORTED, "only a gateway can restore a session's state".to_owned())
    };
    if restoration.must_wait_for_promotion && find_server().is_some() {
        crate::release::wait_for_promotion();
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
            StateChange::RouteVersion(version) => crate::admission::adopt_route_version(*version),
            StateChange::BranchDeparture => statements::describe_final_types(),
            StateChange::CacheProfile(profile) => warming::request_warming(profile),
            StateChange::BlockingReason(_) | StateChange::OpenTransaction(_) | StateChange::UnmovableWrite => {}
        }
    }
}

unsafe extern "C" fn process_utility(
    statement: *mut sys::PlannedStmt,
    text: *const c_char,
    is_tree_read_only: bool,
    context: sys::ProcessUtilityContext,
    parameters: *mut sys::ParamListInfoData,
    environment: *mut sys::QueryEnvironment,
    destination: *mut sys::DestReceiver,
    completion: *mut sys::QueryCompletion,
) {
    let next_hook = NEXT_HOOKS.get().and_then(|hooks| hooks.1).unwrap_or(sys::standard_ProcessUtility);
    // SAFETY: the statement is PostgreSQL's, and a command's name is static.
    let command = unsafe {
        let tag = sys::CreateCommandTag(sys::PlannedStmt::utilityStmt.read_value(statement));
        borrow_text(sys::GetCommandTagName(tag))
    };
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
    // SAFETY: the arguments are PostgreSQL's.
    unsafe { next_hook(statement, text, is_tree_read_only, context, parameters, environment, destination, completion) };
    match command {
        b"UNLISTEN" if is_running_query(RESTORE_QUERY) => restore_state(),
        b"PREPARE" | b"DEALLOCATE" | b"DEALLOCATE ALL" | b"DISCARD ALL" => statements::record_changes(),
        // SAFETY: only a `TransactionStmt` has these names.
        b"SAVEPOINT" | b"RELEASE" | b"ROLLBACK" => unsafe {
            transaction::record_savepoint_command(sys::PlannedStmt::utilityStmt.read_value(statement).cast())
        },
        // PostgreSQL would end the failed transaction without an error.
        b"COMMIT" | b"PREPARE TRANSACTION" if output::has_unreported_rollback() => output::raise_forced_rollback(),
        _ => {}
    }
}

unsafe extern "C" fn observe_access(
    access: sys::ObjectAccessType,
    class: sys::Oid,
    object: sys::Oid,
    column: c_int,
    argument: *mut c_void,
) {
    if access == sys::OAT_FUNCTION_EXECUTE && find_server().is_some() {
        crate::admission::admit_function_call();
    }
    if access == sys::OAT_FUNCTION_EXECUTE && output::is_intercepted() {
        transaction::record_function_call(object);
    }
    blocking::record_access(access, object);
    crate::release::catalog_changes::record_access(access, class, object);
    if let Some((Some(next_hook), _)) = NEXT_HOOKS.get() {
        // SAFETY: the arguments are PostgreSQL's.
        unsafe { next_hook(access, class, object, column, argument) }
    }
}
