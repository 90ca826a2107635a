//! A gateway repeats a replica's unanswered request on another server, unless the backend has told it of an external effect.

use std::cell::Cell;
use std::ffi::c_int;
use std::time::{Duration, Instant};

use branchline_session_protocol::EXTERNAL_EFFECT_PARAMETER;

use super::output;
use crate::postgres::find_client_socket;
use crate::server::find_server;

const DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

thread_local!(static IS_ANNOUNCED: Cell<bool> = const { Cell::new(false) });

fn count_unacknowledged_bytes(socket: c_int) -> Option<c_int> {
    let mut byte_count: c_int = 0;
    // SAFETY: the request writes one integer.
    (unsafe { libc::ioctl(socket, libc::TIOCOUTQ, &raw mut byte_count) } == 0).then_some(byte_count)
}

/// Must precede an effect outside the server, which must not happen if it returns false.
///
/// It waits until the gateway's host has the message, because the effect can take a link that outlasts the gateway's.
pub fn announce_external_effect() -> bool {
    let is_main_thread = rustix::thread::gettid() == rustix::process::getpid();
    let may_be_repeated = output::is_intercepted() && find_server().is_some_and(|server| server.is_replica());
    let Some(socket) = find_client_socket().filter(|_| may_be_repeated && is_main_thread && !IS_ANNOUNCED.get()) else {
        return true;
    };
    output::send_parameter(EXTERNAL_EFFECT_PARAMETER, "on");
    output::flush_messages();
    let deadline = Instant::now() + DELIVERY_TIMEOUT;
    while count_unacknowledged_bytes(socket) != Some(0) {
        if Instant::now() >= deadline {
            return false;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    IS_ANNOUNCED.set(true);
    true
}
