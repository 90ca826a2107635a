//! Decides whether a client may run a request on this server: the lease, the route version, read-only endpoints
//! and the fence of a branch that the read-write endpoint has left.
//!
//! A gateway describes a connection's route in startup settings, which SQL cannot change. A direct connection has
//! none of them.

#![allow(unsafe_code)]

use std::ffi::{c_char, c_int, c_void};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use branchline_compute_shared::{PageReader, WriteFence};
use branchline_session_protocol::REPLACEMENT_MESSAGE;
use branchline_types::ErrorKind;

use crate::errors::{
    ADMIN_SHUTDOWN, READ_ONLY_SQL_TRANSACTION, SERIALIZATION_FAILURE, STALE_ROUTE, outcome, raise_error, take_io_error,
};
use crate::files::use_page_reader;
use crate::pipeline;
use crate::postgres::{borrow_text, define_setting, finish_setting_check, is_in_recovery, read_global, sys};
use crate::release;
use crate::restrictions;
use crate::startup::get_server;

/// Long enough for the writer to replace failed log servers.
const LEASE_TIMEOUT: Duration = Duration::from_secs(10);
const INTERRUPT_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A gateway can learn of a route before the agent does.
const ROUTE_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);
const ROUTE_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Starts the query with which a gateway reads a session's state in order to move it away from a stale route.
const SESSION_STATE_MARKER: &[u8] = b"/* branchline session state */";

static ENDPOINT: Mutex<String> = Mutex::new(String::new());
static ROUTE_VERSION: AtomicU64 = AtomicU64::new(0);
static IS_READ_ONLY: AtomicBool = AtomicBool::new(false);
/// The current transaction has passed the route check.
static IS_ADMITTED: AtomicBool = AtomicBool::new(false);
/// The current statement, such as CALL, has ended a transaction, and its next one has not passed the route check.
static HAS_COMMITTED_INTERNALLY: AtomicBool = AtomicBool::new(false);
/// The current transaction began after the read-write endpoint had left the branch.
static IS_WRITE_FENCED: AtomicBool = AtomicBool::new(false);
/// The read-write endpoint's version when the current transaction began, or the maximum before its first statement.
static ADMISSION_VERSION: AtomicU64 = AtomicU64::new(u64::MAX);
/// The current transaction counts among the server's pending commits.
static IS_COMMITTING: AtomicBool = AtomicBool::new(false);
static IS_GATEWAY_CONNECTION: AtomicBool = AtomicBool::new(false);
static IS_NEW_GATEWAY_CONNECTION: AtomicBool = AtomicBool::new(false);
static HAS_UNCHECKED_INPUT: AtomicBool = AtomicBool::new(false);
static NEXT_HOOKS: OnceLock<(sys::ExecutorStart_hook_type, sys::ProcessUtility_hook_type)> = OnceLock::new();

/// Defines a startup setting. `$parse` maps its text to `Result<T, String>`, and `$store` receives the `T`.
macro_rules! define_route_setting {
    ($name:literal, $description:literal, $parse:expr, $store:expr) => {{
        unsafe extern "C" fn check_value(value: *mut *mut c_char, _: *mut *mut c_void, _: sys::GucSource) -> bool {
            // SAFETY: PostgreSQL passes a pointer to the new value.
            let text = String::from_utf8_lossy(unsafe { borrow_text(*value) });
            text.is_empty() || finish_setting_check($parse(&*text).map(drop))
        }
        unsafe extern "C" fn assign_value(value: *const c_char, _: *mut c_void) {
            // SAFETY: PostgreSQL passes the new value.
            if let Ok(value) = $parse(&*String::from_utf8_lossy(unsafe { borrow_text(value) })) {
                $store(value);
            }
        }
        define_setting($name, $description, sys::PGC_BACKEND, 0, (Some(check_value), Some(assign_value), None));
    }};
}

fn check_branch_id(text: &str) -> Result<(), String> {
    let branch = get_server().get_routing().map_err(|error| error.message)?.branch;
    if text == branch.to_string() { Ok(()) } else { Err(format!("this server runs branch {branch}, not {text}")) }
}

fn parse_switch(text: &str) -> Result<bool, String> {
    matches!(text, "on" | "off").then_some(text == "on").ok_or_else(|| format!("{text:?} is not \"on\" or \"off\""))
}

pub fn install_hooks() {
    define_route_setting!(c"branchline.branch_id", c"The branch that the gateway expects.", check_branch_id, |()| {
        IS_GATEWAY_CONNECTION.store(true, Relaxed);
        IS_NEW_GATEWAY_CONNECTION.store(true, Relaxed)
    });
    define_route_setting!(
        c"branchline.direct_branch_id",
        c"The branch that a direct client expects.",
        check_branch_id,
        |()| ()
    );
    define_route_setting!(
        c"branchline.endpoint",
        c"The endpoint through which the client connected.",
        |text: &str| Ok::<_, String>(text.to_owned()),
        |name| *ENDPOINT.lock().expect("a panic aborts") = name
    );
    define_route_setting!(
        c"branchline.route_version",
        c"The version of the endpoint's route.",
        |text: &str| text.parse::<u64>().map_err(|_| format!("{text:?} is not a route version")),
        set_route_version
    );
    define_route_setting!(c"branchline.read_only", c"Whether the endpoint refuses writes.", parse_switch, |value| {
        IS_READ_ONLY.store(value, Relaxed)
    });
    NEXT_HOOKS.get_or_init(|| (read_global!(ExecutorStart_hook), read_global!(ProcessUtility_hook)));
    // SAFETY: the postmaster has one thread.
    unsafe {
        sys::ExecutorStart_hook = Some(start_executor);
        sys::ProcessUtility_hook = Some(process_utility);
    }
}

/// Runs after bytes were received on `socket`. A lease that is valid after a request arrives proves that no successor
/// had acknowledged a commit when the request was sent. Checking here, and not in a hook, also covers parse errors and
/// fast-path calls.
pub fn check_lease(socket: c_int) {
    let port = read_global!(MyProcPort);
    // SAFETY: the port lives as long as the process.
    if port.is_null() || unsafe { sys::Port::sock.read_value(port) } != socket {
        return;
    }
    // Health probes and cancel requests must work without a quorum. A query can arrive with the last handshake message.
    HAS_UNCHECKED_INPUT.store(read_global!(ClientAuthInProgress), Relaxed);
    if !read_global!(ClientAuthInProgress) {
        wait_for_lease();
    }
}

pub fn wait_for_lease() {
    if release::accept_input() {
        return;
    }
    if read_global!(MyBackendType) == sys::B_WAL_SENDER {
        crate::read_only::check_acquired_slot();
        // A WAL sender can send straight from the WAL buffers, without opening a segment.
        pipeline::suspend_for_process();
    }
    if let Err(error) = get_server().wait_for_lease(LEASE_TIMEOUT, || read_global!(ProcDiePending) != 0) {
        raise_lease_error(&error);
    }
}

fn raise_lease_error(error: &branchline_types::Error) -> ! {
    raise_error(sys::FATAL, ADMIN_SHUTDOWN, format!("terminating connection because {error}"))
}

/// Waits inside a statement, where a timeout or a cancel request must take effect. Returns false once `is_cancelled`.
pub fn wait_for_lease_or_release(is_cancelled: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + LEASE_TIMEOUT;
    loop {
        match get_server().wait_for_lease(INTERRUPT_POLL_INTERVAL, || false) {
            Ok(()) => return true,
            Err(_) if get_server().is_released() => return true,
            Err(_) if is_cancelled() => return false,
            Err(error) if error.kind == ErrorKind::Unavailable && Instant::now() < deadline => {}
            Err(error) => raise_lease_error(&error),
        }
        release::process_interrupts();
    }
}

/// Runs after a request has taken a new snapshot, which can be long after its arrival and after a failover. A released
/// server has its own rules, and a transaction with a fixed snapshot needs the lease only once.
pub fn check_snapshot_lease() {
    if needs_snapshot_lease() {
        if !get_server().has_lease() {
            wait_for_lease_or_release(|| false);
        }
        release::record_leased_snapshot();
    }
}

pub fn needs_snapshot_lease() -> bool {
    is_serving_client() && !get_server().is_released() && !release::has_leased_snapshot()
}

/// Parallel workers inherit the settings, but their leader has already been admitted.
fn is_serving_client() -> bool {
    [sys::B_BACKEND, sys::B_WAL_SENDER].contains(&read_global!(MyBackendType))
}

/// A failed transaction must be able to roll back, so it passes the checks.
pub fn has_failed_transaction() -> bool {
    // SAFETY: it only reads a variable.
    unsafe { sys::IsAbortedTransactionBlockState() }
}

fn describe_stale_route() -> Option<String> {
    if IS_ADMITTED.load(Relaxed) || !is_serving_client() || has_failed_transaction() {
        return None;
    }
    describe_route_change()
}

fn describe_route_change() -> Option<String> {
    if release::refuses_new_snapshots() {
        return Some(REPLACEMENT_MESSAGE.to_owned());
    }
    let (endpoint, version) = (ENDPOINT.lock().expect("a panic aborts"), ROUTE_VERSION.load(Relaxed));
    let is_current = || get_server().get_routing().is_ok_and(|routing| routing.is_route_current(&endpoint, version));
    (!endpoint.is_empty() && !is_current())
        .then(|| format!("endpoint \"{endpoint}\" has moved since route version {version}"))
}

fn is_reading_session_state() -> bool {
    // SAFETY: the text lives as long as the statement.
    unsafe { borrow_text(read_global!(debug_query_string)) }.starts_with(SESSION_STATE_MARKER)
}

/// Returns the message for a request that must go to another server.
pub fn explain_stale_route() -> Option<String> {
    describe_stale_route().filter(|_| !is_reading_session_state())
}

fn force_read_only() {
    // SAFETY: this is the variable of `transaction_read_only`, which each transaction initializes.
    unsafe { sys::XactReadOnly = true };
}

/// After a swap, a failover or a route change, all moved connections start their work at once. Their handshakes with the
/// page servers would queue behind each other, each while its backend holds buffer locks that the others need.
fn prepare_spare_backend() {
    if IS_NEW_GATEWAY_CONNECTION.load(Relaxed) {
        IS_NEW_GATEWAY_CONNECTION.store(false, Relaxed);
        if is_serving_client() && (is_in_recovery() || is_reading_session_state()) {
            use_page_reader(PageReader::open_connections);
        }
    }
}

/// `has_old_snapshot` tells whether the statement needs no new snapshot, and so may run on a replaced server.
fn admit_statement(has_old_snapshot: impl Fn() -> bool) {
    crate::job_gate::begin_job();
    // A transaction that an endpoint admitted may finish with its outbound connections.
    if !IS_ADMITTED.load(Relaxed) || ENDPOINT.lock().expect("a panic aborts").is_empty() {
        crate::outbound::shut_down_revoked_sockets();
    }
    take_io_error();
    crate::commit::late_cancellation::resume_cancellation();
    if !has_failed_transaction() && (get_server().has_lease() || !has_old_snapshot()) {
        check_snapshot_lease();
    }
    release::begin_statement();
    crate::read_only::take_simulated_recovery();
    prepare_spare_backend();
    crate::session_state::discard_outdated_sequence_caches(get_server().get_sequence_advance_count());
    if HAS_UNCHECKED_INPUT.swap(false, Relaxed) {
        wait_for_lease();
    }
    if release::refuses_new_snapshots() && IS_ADMITTED.load(Relaxed) && !has_failed_transaction() && !has_old_snapshot()
    {
        release::refuse_statement();
    }
    enforce_read_only();
    if HAS_COMMITTED_INTERNALLY.load(Relaxed) {
        // The statement has had effects, so this is not the error that makes a gateway repeat it elsewhere.
        if let Some(message) = describe_route_change() {
            raise_error(sys::ERROR, SERIALIZATION_FAILURE, format!("cannot start another transaction: {message}"));
        }
        HAS_COMMITTED_INTERNALLY.store(false, Relaxed);
    }
    match describe_stale_route() {
        // A transaction with a failed subtransaction stays admitted.
        None if has_failed_transaction() => {}
        None => IS_ADMITTED.store(true, Relaxed),
        Some(_) if is_reading_session_state() => force_read_only(),
        Some(message) => raise_error(sys::ERROR, STALE_ROUTE, message),
    }
    outcome::record_execution();
}

/// Makes the current transaction read-only if its endpoint or the branch's fence requires it.
pub fn enforce_read_only() {
    if !IS_ADMITTED.load(Relaxed) || HAS_COMMITTED_INTERNALLY.load(Relaxed) {
        // This goes first, so that no fence falls between the two reads unnoticed.
        let version = get_server().get_routing().map_or(0, |routing| routing.get_known_version(get_writing_version()));
        if IS_ADMITTED.load(Relaxed) {
            // After an internal commit, simple expressions can take sequence values before the next statement.
            ADMISSION_VERSION.fetch_min(version, Relaxed);
            crate::session_state::discard_outdated_sequence_caches(get_server().get_sequence_advance_count());
        } else {
            ADMISSION_VERSION.store(version, Relaxed);
        }
        IS_WRITE_FENCED.store(get_write_fence() != WriteFence::None, Relaxed);
    }
    // PostgreSQL then refuses writes by itself, also after BEGIN READ WRITE.
    if explain_read_only().is_some() {
        force_read_only();
        crate::errors::partial_requests::record_forced_read_only();
    }
}

/// A fast-path call passes no statement hook. It is the only request that runs a function without a query text.
pub fn admit_function_call() {
    crate::job_gate::begin_job();
    let is_request = read_global!(MyBackendType) == sys::B_BACKEND && !read_global!(proc_exit_inprogress);
    if is_request && read_global!(debug_query_string).is_null() {
        admit_statement(|| false);
    }
}

fn get_write_fence() -> WriteFence {
    // Autovacuum changes no rows, and a fenced branch still needs its statistics.
    if read_global!(MyBackendType) == sys::B_AUTOVAC_WORKER {
        return WriteFence::None;
    }
    let routing = get_server().get_routing();
    routing.map_or(WriteFence::AllTransactions, |routing| routing.get_write_fence(get_writing_version()))
}

/// Returns the connection's route version, if a gateway has routed it through the read-write endpoint.
fn get_writing_version() -> Option<u64> {
    let is_writing_route = !IS_READ_ONLY.load(Relaxed) && !ENDPOINT.lock().expect("a panic aborts").is_empty();
    (is_writing_route && !crate::login_origin::is_direct_client()).then(|| ROUTE_VERSION.load(Relaxed))
}

fn set_route_version(version: u64) {
    ROUTE_VERSION.store(version, Relaxed);
}

/// A later version lifts the write fence, so the agent must confirm one that a local gateway claims.
pub fn adopt_route_version(version: u64) {
    let deadline = Instant::now() + ROUTE_CONFIRMATION_TIMEOUT;
    let is_confirmed = || {
        let routing = crate::startup::find_server().and_then(|server| server.get_routing().ok());
        !is_read_only_endpoint() && routing.is_some_and(|routing| routing.is_writing_route(version))
    };
    while crate::login_origin::find_state_key().is_some() && !is_confirmed() {
        if Instant::now() >= deadline {
            raise_error(sys::ERROR, ADMIN_SHUTDOWN, format!("route version {version} does not point to this branch"));
        }
        std::thread::sleep(ROUTE_POLL_INTERVAL);
    }
    set_route_version(version);
}

pub fn is_admitted() -> bool {
    IS_ADMITTED.load(Relaxed)
}

/// The transaction began on the previous server, so it may finish although its endpoint has left the branch since.
pub fn admit_moved_transaction() {
    IS_ADMITTED.store(true, Relaxed);
}

pub fn is_gateway_connection() -> bool {
    IS_GATEWAY_CONNECTION.load(Relaxed)
}

pub fn is_read_only_endpoint() -> bool {
    IS_READ_ONLY.load(Relaxed)
}

/// Tells whether the session's next transaction will be read-only.
pub fn is_session_read_only() -> bool {
    is_read_only_endpoint() || get_write_fence() != WriteFence::None
}

/// Returns why the current transaction must not write.
pub fn explain_read_only() -> Option<&'static str> {
    if IS_READ_ONLY.load(Relaxed) {
        return Some("the connection's endpoint is read-only");
    }
    if release::is_released_snapshot_reader() {
        return Some(REPLACEMENT_MESSAGE);
    }
    IS_WRITE_FENCED.load(Relaxed).then_some("the branch is read-only, because the endpoint \"writes\" has left it")
}

/// Stops what a read-only transaction can still write, such as statistics.
pub fn check_transaction_may_write() {
    // An exiting backend drops its temporary tables in a transaction.
    if read_global!(proc_exit_inprogress) {
        return;
    }
    if let Some(reason) = explain_read_only() {
        raise_error(sys::ERROR, READ_ONLY_SQL_TRANSACTION, format!("cannot commit a write: {reason}"));
    }
    crate::job_gate::begin_job();
    if !IS_COMMITTING.swap(true, Relaxed) {
        get_server().begin_commit();
    }
    if get_server().is_released() {
        raise_error(sys::ERROR, SERIALIZATION_FAILURE, REPLACEMENT_MESSAGE.to_owned());
    }
    check_write_fence("commit");
    crate::scheduled_jobs::check_worker_commit();
}

/// Refuses `action` if the transaction has outlasted a move of the read-write endpoint.
pub fn check_write_fence(action: &str) {
    // After a return of the endpoint, the transaction can hold sequence values that the other branch has issued too.
    let has_outlasted_move =
        || get_server().get_routing().is_ok_and(|routing| routing.has_closed_since(ADMISSION_VERSION.load(Relaxed)));
    if get_write_fence() == WriteFence::AllTransactions || has_outlasted_move() {
        let message =
            format!("cannot {action}: the endpoint \"writes\" has moved to another branch since the transaction began");
        raise_error(sys::ERROR, SERIALIZATION_FAILURE, message);
    }
}

/// Runs once the transaction is aborted, or durable on the quorum.
pub fn finish_transaction() {
    release::finish_transaction();
    if IS_COMMITTING.swap(false, Relaxed) {
        get_server().finish_commit();
    }
    // A statement that commits internally, such as CALL, has had effects, so it cannot move to another server.
    let is_internal = !read_global!(ActivePortal).is_null();
    HAS_COMMITTED_INTERNALLY.store(is_internal, Relaxed);
    ADMISSION_VERSION.store(u64::MAX, Relaxed);
    if !is_internal {
        crate::job_gate::end_job();
        crate::scheduled_jobs::finish_transaction();
        IS_ADMITTED.store(false, Relaxed);
        IS_WRITE_FENCED.store(false, Relaxed);
    }
}

unsafe extern "C" fn start_executor(query: *mut sys::QueryDesc, flags: c_int) {
    // SAFETY: the query is PostgreSQL's.
    admit_statement(|| unsafe { crate::session_state::has_shared_snapshot(query) });
    let next_hook = NEXT_HOOKS.get().and_then(|hooks| hooks.0).unwrap_or(sys::standard_ExecutorStart);
    // SAFETY: the arguments are PostgreSQL's.
    unsafe {
        crate::interception::builtins::record_plan(sys::QueryDesc::plannedstmt.read_value(query));
        next_hook(query, flags);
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
    // SAFETY: the statement is PostgreSQL's.
    admit_statement(|| unsafe { release::needs_no_new_snapshot(sys::PlannedStmt::utilityStmt.read_value(statement)) });
    let next_hook = NEXT_HOOKS.get().and_then(|hooks| hooks.1).unwrap_or(sys::standard_ProcessUtility);
    // SAFETY: the arguments are PostgreSQL's.
    unsafe {
        restrictions::check_utility_statement(sys::PlannedStmt::utilityStmt.read_value(statement));
        crate::dependency_changes::record_statement(statement, text);
        crate::history::record_statement(sys::PlannedStmt::utilityStmt.read_value(statement), context);
        let tag = sys::CreateCommandTag(sys::PlannedStmt::utilityStmt.read_value(statement));
        let command = borrow_text(sys::GetCommandTagName(tag));
        release::catalog_changes::record_command(command, context == sys::PROCESS_UTILITY_SUBCOMMAND);
        if command.ends_with(b" PREPARED") {
            outcome::record_commit();
            release::replies::record_commit_start();
        }
        crate::early_release::observe_utility_statement(sys::PlannedStmt::utilityStmt.read_value(statement));
        next_hook(statement, text, is_tree_read_only, context, parameters, environment, destination, completion);
        if tag == sys::CMDTAG_CHECKPOINT {
            crate::explicit_flush::wait_for_written_wal(branchline_types::Lsn::MAX);
        }
    }
}
