//! PostgreSQL gets no client byte until replay has passed a read index that was requested after that byte arrived.
//!
//! The wait is in `recv`, because the snapshot and parse analysis precede every statement hook. Replay sends its cache
//! invalidations before it advances, so the same wait covers catalogs and cached plans.
//!
//! A later snapshot of the request needs a new read index once anything can have revealed that time has passed: the end of
//! a transaction, a sleep, a lock wait, another server or the clock. Until then, the execution equals one that took no time.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::c_int;
use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use crate::backend::get_replay_lsn;
use crate::errors::{ADMIN_SHUTDOWN, FEATURE_NOT_SUPPORTED, STALE_ROUTE, raise_error};
use crate::late_cancellation::keep_cancellation_during;
use crate::postgres::{
    find_client_socket, get_wait_class, get_wait_event, is_replay_waiting_for_lock, process_interrupts, read_global,
    sys,
};
use crate::server::{IS_REPLICA_SESSION, find_server, get_server};

/// A session that can move then goes to another server. Each move costs a login, so a brief overload must cause none.
const MOVE_TIMEOUT: Duration = Duration::from_secs(1);
/// Long enough for a failover.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(10);
/// A round trip for each row's call of a volatile function would multiply a report's duration.
const MAX_READ_INDEX_AGE: Duration = Duration::from_millis(10);
/// The `max_standby_streaming_delay`, after which replay cancels a reader that blocks it.
const MAX_POSTPONED_AGE: Duration = Duration::from_millis(100);
const CONFLICT_POLL_INTERVAL: Duration = Duration::from_millis(1);

thread_local! {
    /// This many of the client socket's unread bytes had arrived before the last admitted round was joined.
    static ADMITTED_BYTE_COUNT: Cell<u64> = const { Cell::new(0) };
    /// The end of the last wait, unless its read index has expired.
    static ADMISSION_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
    /// A top-level statement has ended since the last wait.
    static HAS_FINISHED_STATEMENT: Cell<bool> = const { Cell::new(false) };
    /// The read index is too old for the next `Bind`, unless that continues the statement with this text.
    pub static BINDABLE_TEXT_HASH: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Runs after a client's startup packet, before any catalog is read. Cancel requests and probes have ended by then.
pub fn begin_login() {
    if !find_server().is_some_and(|server| server.is_replica()) {
        return;
    }
    if read_global!(MyBackendType) == sys::B_WAL_SENDER {
        raise_error(sys::FATAL, FEATURE_NOT_SUPPORTED, "a read replica accepts no replication connection".to_owned());
    }
    IS_REPLICA_SESSION.set(true);
    hold_back_input();
}

/// Runs after `byte_count` bytes were received for `socket`. With `has_loan`, they can come from another socket.
///
/// One wait also admits the bytes that are still in the socket, because OpenSSL reads a record's header and body separately.
pub fn admit_input(socket: c_int, byte_count: u64, has_loan: bool) {
    if !IS_REPLICA_SESSION.get() || find_client_socket() != Some(socket) {
        return;
    }
    super::indexes::request_invalidations();
    let admitted_count = ADMITTED_BYTE_COUNT.take();
    if BINDABLE_TEXT_HASH.get().is_some() {
        // This is the rest of a `Bind` that could not wait. Any further messages wait as received input.
        expire_read_index();
    } else if has_loan {
        hold_back_input();
    } else if byte_count <= admitted_count && !needs_read_index() {
        ADMITTED_BYTE_COUNT.set(admitted_count - byte_count);
    } else {
        // SAFETY: PostgreSQL never closes the socket.
        let unread_count = rustix::io::ioctl_fionread(unsafe { BorrowedFd::borrow_raw(socket) }).unwrap_or(0);
        hold_back_input();
        ADMITTED_BYTE_COUNT.set(unread_count);
    }
}

fn hold_back_input() {
    keep_cancellation_during(|| wait_for_read_index(None));
}

/// Runs after `ReadyForQuery`, outside a transaction. The client expects no error before its next request, so a cancel request
/// must wait for that, as it does in `recv`.
pub fn admit_buffered_request() {
    // SAFETY: it is a plain variable of this process, and the wait raises only `FATAL` errors meanwhile.
    unsafe {
        sys::QueryCancelHoldoffCount += 1;
        hold_back_input();
        sys::QueryCancelHoldoffCount -= 1;
    }
}

pub fn record_statement_end() {
    HAS_FINISHED_STATEMENT.set(true);
}

pub fn expire_read_index() {
    ADMISSION_TIME.set(None);
}

/// Runs before the process sleeps. Waits for pages, for parallel workers and for space in the client's socket are part of a scan.
pub fn observe_sleep() {
    if !matches!(get_wait_class(), sys::PG_WAIT_IO | sys::PG_WAIT_IPC)
        && get_wait_event() != sys::WAIT_EVENT_CLIENT_WRITE
    {
        expire_read_index();
    }
}

fn serves_replica_client() -> bool {
    (IS_REPLICA_SESSION.get() || read_global!(ParallelWorkerNumber) >= 0)
        && find_server().is_some_and(|server| server.is_replica())
        && !read_global!(proc_exit_inprogress)
}

/// Tells whether a new snapshot must follow `renew_read_index`.
pub fn needs_read_index() -> bool {
    serves_replica_client()
        && (has_expired_read_index() || ADMISSION_TIME.get().is_some_and(|time| time.elapsed() >= MAX_READ_INDEX_AGE))
}

/// Tells whether more than the read index's age requires a new one.
pub fn has_expired_read_index() -> bool {
    HAS_FINISHED_STATEMENT.get() || ADMISSION_TIME.get().is_none()
}

/// Waits inside a request. The caller can raise an error, and take a lock.
pub fn renew_read_index() {
    wait_for_read_index(ADMISSION_TIME.get().map(|time| time + MAX_POSTPONED_AGE));
    accept_invalidations();
}

/// Like `renew_read_index`, but it waits neither for replay that waits for a lock, nor for longer than `MOVE_TIMEOUT`. Returns
/// whether a snapshot can follow.
pub fn try_renew_read_index() -> bool {
    let previous_time = ADMISSION_TIME.get();
    wait_with_timeout(Some(Instant::now() + ADMISSION_TIMEOUT), Some(MOVE_TIMEOUT));
    accept_invalidations();
    ADMISSION_TIME.get() != previous_time
        || previous_time.is_some_and(|time| time.elapsed() < MAX_POSTPONED_AGE)
        || !serves_replica_client()
}

fn accept_invalidations() {
    // SAFETY: a lock's acquisition does the same. A transaction that has its locks would otherwise keep its cached plans.
    unsafe {
        if sys::IsTransactionState() {
            sys::AcceptInvalidationMessages();
        }
    }
}

/// Runs before a transaction's route is checked, because the routes arrive with a read index. It covers any transaction
/// that `later_snapshots` has not preceded.
pub fn renew_routes() {
    if serves_replica_client() && read_global!(ParallelWorkerNumber) < 0 && ADMISSION_TIME.get().is_none() {
        wait_for_read_index(None);
    }
}

/// After a promotion it returns at once, and the writer's lease takes the place of the read index.
///
/// Before `postponement_deadline`, it also returns without a read index while replay waits for a lock or for this process's pin.
/// The two would otherwise wait for each other, until replay cancels a transaction that was about to end.
fn wait_for_read_index(postponement_deadline: Option<Instant>) {
    wait_with_timeout(postponement_deadline, None);
}

/// After `timeout`, it returns without a read index.
fn wait_with_timeout(postponement_deadline: Option<Instant>, timeout: Option<Duration>) {
    let must_postpone = || {
        postponement_deadline.is_some_and(|deadline| Instant::now() < deadline)
            // SAFETY: the function only reads this process's pins.
            && (unsafe { sys::HoldingBufferPinThatDelaysRecovery() } || is_replay_waiting_for_lock())
    };
    if must_postpone() {
        return;
    }
    let server = get_server();
    let (round, start_time) = (server.get_read_rounds().join_round(), Instant::now());
    let check_wait = || {
        // Replay can be waiting for this transaction's lock or snapshot, and ends the session with a signal.
        process_interrupts();
        let duration = start_time.elapsed();
        let format_message = || format!("the read replica has not caught up with the primary in {duration:.1?}");
        if timeout.is_some_and(|timeout| duration >= timeout) {
            return true;
        } else if duration >= MOVE_TIMEOUT && can_repeat_request() {
            raise_error(sys::FATAL, STALE_ROUTE, format_message());
        } else if duration >= ADMISSION_TIMEOUT {
            raise_error(sys::FATAL, ADMIN_SHUTDOWN, format_message());
        }
        !server.is_replica() || must_postpone()
    };
    let poll_interval = postponement_deadline.map(|_| CONFLICT_POLL_INTERVAL);
    if server.get_read_rounds().wait_for_admission_with_interval(round, poll_interval, check_wait) {
        ADMISSION_TIME.set(Some(Instant::now()));
        HAS_FINISHED_STATEMENT.set(false);
    }
}

/// Tells whether a gateway can send everything since the last `ReadyForQuery` to another server.
fn can_repeat_request() -> bool {
    // SAFETY: it only reads a variable.
    let is_idle = !unsafe { sys::IsTransactionOrTransactionBlock() } && !crate::outcome::has_executed();
    read_global!(ClientAuthInProgress) || (is_idle && crate::outcome::began_movable())
}

/// Runs before the process reads a file or sleeps. For the startup process that is each WAL page, and the end of the WAL.
pub fn publish_replay_progress() {
    let is_walreceiver = read_global!(MyBackendType) == sys::B_WAL_RECEIVER;
    if (is_walreceiver || read_global!(MyBackendType) == sys::B_STARTUP)
        && let Some(server) = find_server().filter(|server| server.is_replica())
    {
        server.set_replay_pid(is_walreceiver, read_global!(MyProcPid) as u32);
        if !is_walreceiver {
            server.publish_replay_lsn(get_replay_lsn());
        }
    }
}
