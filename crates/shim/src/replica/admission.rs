//! PostgreSQL gets no client byte until replay has passed a read index that was requested after that byte arrived.
//!
//! The wait is in `recv`, because the snapshot and parse analysis precede every statement hook. Replay sends its cache
//! invalidations before it advances, so the same wait covers catalogs and cached plans.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::c_int;
use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use crate::backend::get_replay_lsn;
use crate::errors::{ADMIN_SHUTDOWN, FEATURE_NOT_SUPPORTED, STALE_ROUTE, raise_error};
use crate::late_cancellation::keep_cancellation_during;
use crate::postgres::{find_client_socket, process_interrupts, read_global, sys};
use crate::server::{find_server, get_server};

/// A session that can move then goes to another server. Each move costs a login, so a brief overload must cause none.
const MOVE_TIMEOUT: Duration = Duration::from_secs(1);
/// Long enough for a failover.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(10);

thread_local! {
    /// This process has a client's startup packet, and began its login on a replica.
    static IS_REPLICA_SESSION: Cell<bool> = const { Cell::new(false) };
    /// This many of the client socket's unread bytes had arrived before the last admitted round was joined.
    static ADMITTED_BYTE_COUNT: Cell<u64> = const { Cell::new(0) };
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
    wait_for_read_index();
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
    if has_loan {
        wait_for_read_index();
    } else if byte_count <= admitted_count {
        ADMITTED_BYTE_COUNT.set(admitted_count - byte_count);
    } else {
        // SAFETY: PostgreSQL never closes the socket.
        let unread_count = rustix::io::ioctl_fionread(unsafe { BorrowedFd::borrow_raw(socket) }).unwrap_or(0);
        wait_for_read_index();
        ADMITTED_BYTE_COUNT.set(unread_count);
    }
}

/// After a promotion it returns at once, and the writer's lease takes the place of the read index.
fn wait_for_read_index() {
    let server = get_server();
    let (round, start_time) = (server.get_read_rounds().join_round(), Instant::now());
    let check_wait = || {
        // Replay can be waiting for this transaction's lock or snapshot, and ends the session with a signal.
        process_interrupts();
        let duration = start_time.elapsed();
        let format_message = || format!("the read replica has not caught up with the primary in {duration:.1?}");
        if duration >= MOVE_TIMEOUT && can_repeat_request() {
            raise_error(sys::FATAL, STALE_ROUTE, format_message());
        } else if duration >= ADMISSION_TIMEOUT {
            raise_error(sys::FATAL, ADMIN_SHUTDOWN, format_message());
        }
        !server.is_replica()
    };
    keep_cancellation_during(|| {
        server.get_read_rounds().wait_for_admission(round, check_wait);
    });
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
