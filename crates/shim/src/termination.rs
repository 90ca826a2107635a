//! Tells the termination of one backend, which ends its session, from the stop of a server, whose sessions move.

#![allow(unsafe_code)]

use std::ffi::c_int;

use crate::errors::{find_field, has_field};
use crate::postgres::{read_global, sys};
use crate::server::find_server;

/// Only the postmaster's signals stop the server. A negative `pid` names a backend's process group.
#[unsafe(no_mangle)]
extern "C" fn kill(pid: libc::pid_t, signal: c_int) -> c_int {
    if signal == libc::SIGTERM
        && read_global!(MyBackendType) != sys::B_INVALID
        && let Some(server) = find_server()
    {
        server.record_termination(pid.unsigned_abs());
    }
    // SAFETY: the arguments are integers.
    unsafe { libc::syscall(libc::SYS_kill, pid, signal) as c_int }
}

/// `body` is that of an `ErrorResponse`.
///
/// A signal from outside the server is not recorded. A shutdown sends the same one, but first writes its state to the last
/// line of the lock file. The agent of a replaced server also terminates its backends, and their sessions must move.
pub fn is_termination(body: &[u8]) -> bool {
    let is_running = |text: String| matches!(text.split_whitespace().next_back(), Some("ready" | "standby"));
    let is_serving = || {
        find_server().is_none_or(|server| server.is_replica() || server.has_lease())
            && std::fs::read_to_string("postmaster.pid").is_ok_and(is_running)
    };
    has_field(body, b"C57P01")
        && find_field(body, b"R") == b"ProcessInterrupts"
        && (find_server().is_some_and(|server| server.was_terminated(std::process::id())) || is_serving())
}

/// Makes this backend end only with its connection. A signal that it has already handled fails its next statement.
pub fn ignore_signals() {
    for signal in [libc::SIGTERM, libc::SIGINT] {
        // SAFETY: no handler is installed.
        unsafe { libc::signal(signal, libc::SIG_IGN) };
    }
}
