//! How a standby reports its promotion, and how requests wait for it.

#![allow(unsafe_code)]

use std::ffi::c_int;
use std::sync::Once;
use std::time::{Duration, Instant};

use crate::errors::{ADMIN_SHUTDOWN, raise_error};
use crate::postgres::{is_in_recovery, read_global, sys};
use crate::server::get_server;

/// After the error, the gateway knows that no request has run, and tries again. It must come before the old server can
/// have restarted, because the gateway then stops waiting for this one.
const PROMOTION_WAIT_TIMEOUT: Duration = Duration::from_secs(1);
/// It includes a margin for the commit path. journal/epoch-handover.md has the measurements.
const FIRST_TRANSACTION_CPU_TIME: Duration = Duration::from_micros(1500);
const MAX_ADMISSION_DELAY: Duration = Duration::from_millis(100);
/// A promotion starts a checkpoint and three processes, which would take one of eight cores from the held
/// transactions (journal/swap-stalls.md).
const BACKGROUND_WORK_DELAY: Duration = MAX_ADMISSION_DELAY.saturating_mul(2);

/// Returns false if the server is still a standby after `PROMOTION_WAIT_TIMEOUT`.
pub fn try_wait_for_promotion() -> bool {
    let deadline = Instant::now() + PROMOTION_WAIT_TIMEOUT;
    let is_cancelled = || read_global!(ProcDiePending) != 0 || Instant::now() >= deadline;
    !is_in_recovery() || get_server().wait_for_end_of_recovery(is_cancelled).is_ok()
}

pub fn wait_for_promotion() {
    if is_in_recovery() {
        let waiter_index = get_server().register_promotion_waiter();
        let core_count = rustix::thread::sched_getaffinity(None).map_or(1, |cores| cores.count());
        if !try_wait_for_promotion() {
            raise_error(sys::ERROR, ADMIN_SHUTDOWN, "this standby was not promoted".to_owned());
        }
        // Linux would otherwise run every held transaction before it resumes the first committer.
        std::thread::sleep(MAX_ADMISSION_DELAY.min(FIRST_TRANSACTION_CPU_TIME * (waiter_index / core_count)));
    }
}

/// Delays the calling process once, if requests have waited for this server's promotion. It may hold no lock.
pub fn yield_to_held_transactions() {
    static DELAY: Once = Once::new();
    if !is_in_recovery() && get_server().has_promotion_waiters() {
        DELAY.call_once(|| std::thread::sleep(BACKGROUND_WORK_DELAY));
    }
}

/// Runs at each WAL flush. The startup process flushes only during a promotion, and exits right after it.
pub fn observe_flush() {
    extern "C" fn announce_promotion(_: c_int, _: sys::Datum) {
        if !is_in_recovery() {
            get_server().announce_end_of_recovery();
            // The postmaster starts a primary's background processes when this one exits.
            yield_to_held_transactions();
        }
    }

    static REGISTRATION: Once = Once::new();
    if read_global!(MyBackendType) == sys::B_STARTUP {
        // SAFETY: the callback ignores its arguments.
        REGISTRATION.call_once(|| unsafe { sys::on_proc_exit(Some(announce_promotion), 0) });
    }
}
