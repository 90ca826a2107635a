//! Replaces `socket`, to mark PostgreSQL's own sockets for the agent, and to announce and record the others.

#![allow(unsafe_code)]

use std::ffi::c_int;

use crate::postgres::{read_global, sys};
use crate::server::find_server;

/// The postmaster creates the listening sockets, and a standby's WAL receiver connects to the agent.
#[unsafe(no_mangle)]
extern "C" fn socket(family: c_int, kind: c_int, protocol: c_int) -> c_int {
    let is_internal = [sys::B_INVALID, sys::B_WAL_RECEIVER].contains(&read_global!(MyBackendType));
    let _permit = find_server().filter(|_| is_internal).map(|server| server.acquire_socket_permit());
    let thread_id = rustix::thread::gettid().as_raw_pid().unsigned_abs();
    let is_outbound = find_server().is_some_and(|server| !server.has_socket_permit(thread_id));
    if is_outbound && !crate::session_state::announce_external_effect() {
        // SAFETY: the address is this thread's `errno`.
        unsafe { *libc::__errno_location() = libc::ETIMEDOUT };
        return -1;
    }
    // SAFETY: the arguments are integers.
    let descriptor = unsafe { libc::syscall(libc::SYS_socket, family, kind, protocol) as c_int };
    if descriptor >= 0 && is_outbound {
        crate::outbound::record_socket(descriptor);
    }
    descriptor
}
