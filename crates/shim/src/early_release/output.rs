//! Delays messages until the quorum has every visible commit.
//!
//! A client can send `UPDATE` and `COMMIT` at once, each with its own `Sync`. Waiting to send the first reply would keep
//! the row locked for a round trip, so that reply is held until the process sends again, sleeps or has run for `MAX_HOLD_TIME`.

use std::cell::Cell;
use std::ffi::c_int;
use std::time::{Duration, Instant};

use branchline_types::Lsn;
use rustix::io::{Errno, Result};

use super::suspension;
use crate::backend::wait_for_commit;
use crate::postgres::{read_global, sys};
use crate::server::get_server;

const MAX_HELD_BYTES: usize = 8192;
const MAX_HOLD_TIME: Duration = Duration::from_millis(100);
const FULL_SOCKET_POLL_INTERVAL: Duration = Duration::from_millis(1);

pub type SendFunction = fn(c_int, &[u8]) -> Result<usize>;

struct HeldReplies {
    socket: c_int,
    bytes: Vec<u8>,
    send_bytes: SendFunction,
    start_time: Instant,
    /// The session's `client_connection_check_interval`.
    check_interval_ms: c_int,
}

thread_local! {
    static HELD_REPLIES: Cell<Option<HeldReplies>> = const { Cell::new(None) };
    /// The previous output was part of an unfinished result, and had to wait.
    static HAS_DELAYED_RESULT: Cell<bool> = const { Cell::new(false) };
    /// The last transaction has a durable commit record, and nothing was sent since.
    static HAS_UNREPORTED_COMMIT: Cell<bool> = const { Cell::new(false) };
}

pub fn finish_transaction(has_commit_record: bool) {
    HAS_UNREPORTED_COMMIT.set(has_commit_record);
    if read_global!(proc_exit_inprogress) {
        send_held_replies().ok();
    }
}

fn may_reveal_early_commit() -> bool {
    // Every commit that the process has seen precedes its own in the log, unless it has begun another transaction.
    // SAFETY: it only reads a variable.
    let is_covered_by_own_commit = HAS_UNREPORTED_COMMIT.get() && !unsafe { sys::IsTransactionOrTransactionBlock() };
    !is_covered_by_own_commit && get_server().get_visible_lsn() > get_server().get_committed_lsn()
}

fn run_with_wait_event<T>(wait: impl FnOnce() -> T) -> T {
    // SAFETY: the pointer leads to a static variable or to this process's entry in shared memory.
    let replace_event = |event| unsafe { read_global!(my_wait_event_info).replace(event) };
    let previous_event = replace_event(sys::WAIT_EVENT_SYNC_REP);
    let result = wait();
    replace_event(previous_event);
    result
}

/// Stops the server if it loses its log.
pub fn wait_until_durable(lsn: Lsn) {
    run_with_wait_event(|| wait_for_commit(lsn));
}

/// Fails if the server has lost its log, and the pending output must be discarded.
fn wait_for_visible_commits() -> Result<()> {
    if !may_reveal_early_commit() {
        return Ok(());
    }
    run_with_wait_event(|| get_server().wait_for_commit(get_server().get_visible_lsn())).map_err(|_| Errno::PIPE)
}

/// # Safety
/// `report` is PostgreSQL's current report.
pub unsafe fn delay_log_message(report: *mut sys::ErrorData) {
    // SAFETY: PostgreSQL passes its current report.
    unsafe {
        // A process without a database, such as the postmaster, reads no rows. A PANIC must stop the server at once.
        let may_wait = read_global!(MyDatabaseId) != 0 && sys::ErrorData::elevel.read_value(report) != sys::PANIC;
        if super::IS_ENABLED.get() && may_wait && wait_for_visible_commits().is_err() {
            sys::ErrorData::output_to_server.write_value(report, false);
        }
    }
}

/// Implements `send` for the client's socket. Any other leads to a page server, or needs a suspension.
pub fn send_when_durable(socket: c_int, bytes: &[u8], send_bytes: SendFunction) -> Result<usize> {
    // A process that has not yet attached to shared memory answers health probes, which must work without a quorum.
    if !super::IS_ENABLED.get() || read_global!(MyProc).is_null() {
        return send_bytes(socket, bytes);
    }
    let must_wait = may_reveal_early_commit();
    let is_delayed_result = must_wait && !read_global!(ActivePortal).is_null();
    if HAS_DELAYED_RESULT.replace(is_delayed_result) && is_delayed_result {
        // A long result would otherwise get one buffer through in each round trip to the log servers.
        suspension::suspend_for_request();
    }
    // SAFETY: it only reads a variable.
    let is_in_transaction = unsafe { sys::IsTransactionBlock() };
    if must_wait && !is_delayed_result && is_in_transaction && try_hold_reply(socket, bytes, send_bytes) {
        return Ok(bytes.len());
    }
    send_held_replies()?;
    wait_for_visible_commits()?;
    HAS_UNREPORTED_COMMIT.set(false);
    send_bytes(socket, bytes)
}

/// The next statement can wait, without sleeping, for what its client does after a held reply. PostgreSQL's periodic check
/// of the connection polls the socket outside any signal handler, which counts as a sleep. Returns the check's previous
/// interval.
fn start_hold_timer() -> c_int {
    let interval_ms = MAX_HOLD_TIME.as_millis() as c_int;
    // SAFETY: every backend has registered the timeout, whose handler only sets a flag.
    unsafe {
        sys::enable_timeout_after(sys::CLIENT_CONNECTION_CHECK_TIMEOUT, interval_ms);
        (&raw mut sys::client_connection_check_interval).replace(interval_ms)
    }
}

fn stop_hold_timer(previous_interval_ms: c_int) {
    // SAFETY: the variable is this process's. A different value is that of a `SET` since the timer's start.
    unsafe {
        if sys::client_connection_check_interval == MAX_HOLD_TIME.as_millis() as c_int {
            sys::client_connection_check_interval = previous_interval_ms;
        }
    }
}

fn try_hold_reply(socket: c_int, bytes: &[u8], send_bytes: SendFunction) -> bool {
    let mut replies = HELD_REPLIES.take().unwrap_or_else(|| HeldReplies {
        socket,
        bytes: Vec::new(),
        send_bytes,
        start_time: Instant::now(),
        check_interval_ms: start_hold_timer(),
    });
    let has_capacity = replies.bytes.len() + bytes.len() <= MAX_HELD_BYTES;
    replies.bytes.extend(if has_capacity { bytes } else { &[] });
    HELD_REPLIES.set(Some(replies));
    has_capacity
}

/// Returns how much longer a lock wait may keep the replies held. Sending them would stall the lock's queue.
pub fn get_remaining_hold_time() -> Option<Duration> {
    let replies = HELD_REPLIES.take()?;
    let remaining_time = MAX_HOLD_TIME.checked_sub(replies.start_time.elapsed());
    HELD_REPLIES.set(Some(replies));
    remaining_time
}

/// After an error the unsent bytes stay held, so no later output overtakes them.
pub fn send_held_replies() -> Result<()> {
    let Some(mut replies) = HELD_REPLIES.take() else { return Ok(()) };
    stop_hold_timer(replies.check_interval_ms);
    let is_exiting = || read_global!(ProcDiePending) != 0 || read_global!(proc_exit_inprogress);
    let mut result = wait_for_visible_commits();
    while result.is_ok() && !replies.bytes.is_empty() {
        match (replies.send_bytes)(replies.socket, &replies.bytes) {
            Ok(byte_count) => drop(replies.bytes.drain(..byte_count)),
            Err(Errno::AGAIN | Errno::INTR) if is_exiting() => result = Err(Errno::PIPE),
            Err(Errno::AGAIN | Errno::INTR) => std::thread::sleep(FULL_SOCKET_POLL_INTERVAL),
            Err(error) => result = Err(error),
        }
    }
    HELD_REPLIES.set(result.is_err().then_some(replies));
    result
}
