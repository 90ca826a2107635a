//! The connections that scheduled jobs open to their own server through a gateway.
//!
//! A job cannot tell a gateway from another peer, so it marks the local address of each TCP socket while that is open. The
//! gateway sends its client's address to the backend, which looks it up.

use std::collections::BTreeMap;
use std::ffi::c_int;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, Once};

use branchline_compute_shared::ConnectionKey;

use super::{admit_transaction, exit_process};
use crate::postgres::{find_client_socket, sys};
use crate::server::get_server;

static IS_JOB_CONNECTION: AtomicBool = AtomicBool::new(false);
/// This process's marks, by descriptor.
static MARKED_SOCKETS: Mutex<BTreeMap<c_int, ConnectionKey>> = Mutex::new(BTreeMap::new());
/// The result of `get_min_job_version` when this backend last received input.
static INPUT_VERSION: AtomicU64 = AtomicU64::new(0);

pub fn is_gateway_job_connection() -> bool {
    IS_JOB_CONNECTION.load(Relaxed)
}

/// Runs before `connect`, which would otherwise choose a port that a connection to another peer can share.
pub fn reserve_port(socket: BorrowedFd, destination: SocketAddr) {
    let address: IpAddr =
        if destination.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    // It fails for a socket that is already bound.
    _ = rustix::net::bind(socket, &SocketAddr::new(address, 0));
}

pub fn mark_socket(socket: BorrowedFd, client_address: SocketAddr) {
    extern "C" fn handle_exit(_: c_int, _: sys::Datum) {
        for key in std::mem::take(&mut *MARKED_SOCKETS.lock().expect("a panic aborts")).values() {
            get_server().take_job_connection(key);
        }
    }

    static EXIT_CALLBACK: Once = Once::new();
    // SAFETY: the callback ignores its arguments.
    EXIT_CALLBACK.call_once(|| unsafe { sys::on_proc_exit(Some(handle_exit), 0) });
    unmark_socket(socket.as_raw_fd());
    let key = ConnectionKey::Gateway { client_address };
    get_server().mark_job_connection(&key);
    MARKED_SOCKETS.lock().expect("a panic aborts").insert(socket.as_raw_fd(), key);
}

/// Runs before each `close`, also in a signal handler.
pub fn unmark_socket(descriptor: c_int) {
    if let Some(key) = MARKED_SOCKETS.try_lock().ok().and_then(|mut sockets| sockets.remove(&descriptor)) {
        get_server().take_job_connection(&key);
    }
}

/// Runs during the login of a gateway's connection. The mark stays, because the gateway can open another backend.
pub fn check_client_address(client_address: SocketAddr) {
    let client_address = SocketAddr::new(client_address.ip(), client_address.port());
    if get_server().has_job_connection(&ConnectionKey::Gateway { client_address }) {
        IS_JOB_CONNECTION.store(true, Relaxed);
        if !admit_transaction() {
            exit_process();
        }
    }
}

pub fn record_input() {
    INPUT_VERSION.store(get_server().get_min_job_version(), Relaxed);
}

pub fn get_input_version() -> u64 {
    INPUT_VERSION.load(Relaxed)
}

/// A proxy can hide a job's address, but the pause has then closed its connection. So a request that has outlasted both a
/// pause and its client must not commit.
pub fn is_request_abandoned() -> bool {
    let has_pause = get_server().has_job_pause_since(get_input_version());
    let Some(socket) = find_client_socket().filter(|_| has_pause) else { return false };
    let mut descriptor = libc::pollfd { fd: socket, events: libc::POLLRDHUP, revents: 0 };
    // SAFETY: the structure outlives the call.
    unsafe { libc::poll(&mut descriptor, 1, 0) > 0 }
}
