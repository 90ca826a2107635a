//! Observes the commands of WAL senders, and keeps a read-only endpoint's away from persistent slots.

#![allow(unsafe_code)]

use std::ffi::{CStr, c_int};
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use crate::errors::{READ_ONLY_SQL_TRANSACTION, SLOT_REFUSAL, raise_error};
use crate::postgres::{read_global, sys};
use crate::route::is_read_only_endpoint;
use crate::slots::{get_statement_time, observe_replication_command};
use crate::wal_sender::command::get_command;
use crate::wal_sender::timeline_claims;

fn is_read_only_wal_sender() -> bool {
    read_global!(MyBackendType) == sys::B_WAL_SENDER && is_read_only_endpoint()
}

pub fn is_sending_timeline_history() -> bool {
    get_command().is_some_and(|command| command.starts_with("TIMELINE_HISTORY"))
}

/// Replication commands pass no hook, but log a message at their start, and between acquiring a slot and using it. The
/// first transaction is the login's.
pub fn enable_slot_messages(event: sys::XactEvent) {
    if event == sys::XACT_EVENT_PRE_COMMIT && read_global!(MyBackendType) == sys::B_WAL_SENDER {
        // SAFETY: both settings exist, and the function copies the values.
        unsafe {
            let set_value = |name: &CStr, value: &CStr| {
                sys::SetConfigOption(name.as_ptr(), value.as_ptr(), sys::PGC_SUSET, sys::PGC_S_OVERRIDE)
            };
            set_value(c"log_replication_commands", c"on");
            if sys::log_min_messages > sys::ERROR {
                set_value(c"log_min_messages", c"log");
            }
        }
    }
}

/// # Safety
/// `report` is PostgreSQL's current report.
pub unsafe fn observe_log_message(report: *mut sys::ErrorData) {
    // SAFETY: PostgreSQL passes its current report, and can handle an error that is raised meanwhile.
    unsafe {
        if sys::ErrorData::elevel.read_value(report) == sys::LOG && !read_global!(proc_exit_inprogress) {
            refuse_acquired_slot(sys::ERROR);
            observe_command();
        }
    }
}

/// A replication command logs its first message before it takes any lock.
fn observe_command() {
    static COMMAND_TIME: AtomicI64 = AtomicI64::new(i64::MIN);
    if let Some(command) = get_command()
        && COMMAND_TIME.swap(get_statement_time(), Relaxed) != get_statement_time()
    {
        timeline_claims::check_command(&command);
        observe_replication_command(&command);
    }
}

/// Runs before a WAL sender handles input, which could advance its slot. A superuser can turn the log messages off.
pub fn check_acquired_slot() {
    refuse_acquired_slot(sys::FATAL);
}

fn refuse_acquired_slot(level: c_int) {
    let slot = read_global!(MyReplicationSlot);
    if !is_read_only_wal_sender() || slot.is_null() {
        return;
    }
    // SAFETY: this process owns the slot.
    let persistency = unsafe {
        sys::ReplicationSlotPersistentData::persistency.read_value(slot.byte_add(sys::SLOT_DATA_OFFSET).cast())
    };
    if persistency == sys::RS_PERSISTENT {
        raise_error(level, READ_ONLY_SQL_TRANSACTION, SLOT_REFUSAL.to_owned());
    }
}
