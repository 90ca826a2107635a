//! Classifies an open transaction by what a swap can do with it.

use std::ffi::{c_char, c_int, c_void};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use branchline_session_protocol::{OpenTransaction, SessionState};

use super::blocking::{LOCAL_LOCKS, PORTALS, has_permanent_reason};
use super::{libraries, settings, sys};
use crate::errors::{ADMIN_SHUTDOWN, raise_error};
use crate::postgres::has_transaction_id;

/// The utility commands that leave nothing in their transaction.
const RESTARTABLE_COMMANDS: &[&[u8]] =
    &[b"BEGIN", b"START TRANSACTION", b"COPY", b"DEALLOCATE", b"EXECUTE", b"EXPLAIN", b"PREPARE", b"SHOW"];
/// A gateway can hold a restartable transaction's next request for as long as a drain takes.
const MIN_TIMEOUT_MS: c_int = 60_000;

/// The transaction has run a command or a function whose effect `classify_transaction` cannot see, such as `NOTIFY`.
static MAY_HAVE_EFFECTS: AtomicBool = AtomicBool::new(false);

pub fn install_callback() {
    extern "C" fn clear_effects(event: sys::XactEvent, _: *mut c_void) {
        if matches!(event, sys::XACT_EVENT_COMMIT | sys::XACT_EVENT_ABORT | sys::XACT_EVENT_PREPARE) {
            MAY_HAVE_EFFECTS.store(false, Relaxed);
        }
    }
    // SAFETY: the callback ignores its argument.
    unsafe { sys::RegisterXactCallback(Some(clear_effects), std::ptr::null_mut()) };
}

pub fn record_command(command: &[u8]) {
    if !RESTARTABLE_COMMANDS.contains(&command) {
        MAY_HAVE_EFFECTS.store(true, Relaxed);
    }
}

pub fn record_function_call(function: sys::Oid) {
    // SAFETY: PostgreSQL has just checked the function's privileges, so a transaction is open.
    let may_write = || unsafe {
        !sys::XactReadOnly
            && sys::IsTransactionBlock()
            && !has_transaction_id()
            && sys::func_volatile(function) as u8 == b'v'
    };
    if matches!(function, sys::F_LO_OPEN | sys::F_PG_EXPORT_SNAPSHOT | sys::F_PG_NOTIFY) || may_write() {
        MAY_HAVE_EFFECTS.store(true, Relaxed);
    }
}

/// An entry of `PORTALS`.
#[repr(C)]
struct PortalEntry {
    name: [c_char; sys::NAMEDATALEN],
    portal: *mut sys::PortalData,
}

/// The transaction has not failed. `last_state` has the settings from before it.
pub fn classify_transaction(last_state: &SessionState) -> Option<OpenTransaction> {
    // SAFETY: these read only this process's memory, and the entries are live.
    unsafe {
        if has_transaction_id() {
            return None;
        }
        if sys::XactIsoLevel >= sys::XACT_REPEATABLE_READ {
            return (sys::XactReadOnly && sys::FirstSnapshotSet).then_some(OpenTransaction::FixedSnapshot);
        }
        let is_finished_portal = |entry: *mut PortalEntry| {
            (*entry).name[0] == 0 && (*entry).portal.byte_add(sys::PORTAL_AT_END_OFFSET).cast::<bool>().read()
        };
        let timeouts_ms = [sys::IdleInTransactionSessionTimeout, sys::TransactionTimeout];
        let is_restartable = !MAY_HAVE_EFFECTS.load(Relaxed)
            && !timeouts_ms.iter().any(|timeout_ms| (1..MIN_TIMEOUT_MS).contains(timeout_ms))
            && !libraries::may_have_remote_transaction()
            && !has_permanent_reason()
            && PORTALS.list_entries().into_iter().all(is_finished_portal)
            // On the new server, `TRUNCATE` could run before the transaction had locked its tables again.
            && LOCAL_LOCKS.count_entries() == 0
            && settings::list_session_settings() == last_state.settings;
        is_restartable.then(|| OpenTransaction::Restartable {
            start_time: sys::GetCurrentTransactionStartTimestamp(),
            is_read_only: sys::XactReadOnly,
        })
    }
}

pub fn restore_start_time(start_time: i64) {
    // SAFETY: it only reads a variable.
    if !unsafe { sys::IsTransactionBlock() } {
        raise_error(sys::ERROR, ADMIN_SHUTDOWN, "the connection's transaction could not be restarted".to_owned());
    }
    // SAFETY: it only sets two variables, which `now()` and `statement_timestamp()` read.
    unsafe { sys::SetParallelStartTimestamps(start_time, start_time) };
}
