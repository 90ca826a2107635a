//! A client's request is served only if the writer's lease was valid after the request arrived.

#![allow(unsafe_code)]

use std::ffi::c_int;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use branchline_session_protocol::{ErrorMark, REPLACEMENT_MESSAGE};
use branchline_types::ErrorKind;

use crate::errors::{ADMIN_SHUTDOWN, find_field, has_field, is_raised_by_shim, raise_error};
use crate::postgres::{is_serving_client, read_global, sys};
use crate::server::{find_server, get_server};
use crate::{pipeline, release};

/// Long enough for the writer to replace failed log servers.
const LEASE_TIMEOUT: Duration = Duration::from_secs(10);
const INTERRUPT_POLL_INTERVAL: Duration = Duration::from_millis(10);
static HAS_UNCHECKED_INPUT: AtomicBool = AtomicBool::new(false);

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
        crate::replication_commands::check_acquired_slot();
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

/// Returns the marked error if `body` is that of `raise_lease_error` on a replaced server, and the batch has executed nothing.
pub fn mark_refused_input(body: &[u8]) -> Option<Vec<u8>> {
    let is_refused = has_field(body, b"VFATAL")
        && is_raised_by_shim(body)
        && find_field(body, b"M").ends_with(REPLACEMENT_MESSAGE.as_bytes())
        && !crate::outcome::has_executed()
        && find_server().is_some_and(|server| server.is_released() && !server.was_terminated(std::process::id()));
    is_refused.then(|| ErrorMark::RefusedUnexecuted.prepend_to(body))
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
        crate::postgres::process_interrupts();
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

/// Runs before each statement, and covers one that arrived during the login.
pub fn check_login_input() {
    if HAS_UNCHECKED_INPUT.swap(false, Relaxed) {
        wait_for_lease();
    }
}
