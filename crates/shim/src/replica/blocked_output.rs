//! Ends the connection of a client that does not read its result, if its query blocks replay.
//!
//! PostgreSQL processes no recovery conflict while it waits for the socket, and sends the error before it releases its locks.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::time::{Duration, Instant};

use rustix::io::Errno;

use crate::backend::is_blocking_replay;
use crate::postgres::{read_global, sys};
use crate::server::find_server;

/// A client that is reading gets the conflict's error in this time.
const BLOCKED_SEND_TIMEOUT: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_millis(5);

thread_local!(static CONFLICT_START_TIME: Cell<Option<Instant>> = const { Cell::new(None) });

/// Returns what PostgreSQL gets as the `result` of a send to its client.
pub fn check_send_result(result: rustix::io::Result<usize>) -> rustix::io::Result<usize> {
    // SAFETY: the function only reads this process's pins.
    let has_awaited_pin =
        || read_global!(InterruptPending) != 0 && unsafe { sys::HoldingBufferPinThatDelaysRecovery() };
    let is_in_conflict = result == Err(Errno::AGAIN)
        && find_server().is_some_and(|server| server.is_replica())
        && (is_blocking_replay() || has_awaited_pin());
    let start_time = is_in_conflict.then(|| CONFLICT_START_TIME.get().unwrap_or_else(Instant::now));
    CONFLICT_START_TIME.set(start_time);
    match start_time {
        Some(time) if time.elapsed() >= BLOCKED_SEND_TIMEOUT => return Err(Errno::CONNRESET),
        // Replay signals only once for a pin, so nothing else would make PostgreSQL repeat the send.
        Some(_) => {
            std::thread::sleep(RETRY_DELAY);
            // SAFETY: every backend has a latch.
            unsafe { sys::SetLatch(read_global!(MyLatch)) };
        }
        None => {}
    }
    result
}
