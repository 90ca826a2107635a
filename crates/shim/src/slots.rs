//! Saves a primary's replication slots to the log, and gives them to the standby that replaces it.
//!
//! PostgreSQL reads slot files only at its start, and its own synchronization needs a connection to a live primary.

#![allow(unsafe_code)]

use std::ffi::c_int;
use std::sync::Once;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};

use branchline_compute_shared::Backend;
use branchline_types::Result;

use crate::backend::CurrentProcess;
use crate::interception::builtins::intercept_builtins;
use crate::interception::{Call, Interception, define_interceptions};
use crate::postgres::{get_setting, insert_noop_record, is_in_recovery, read_global, sys};
use crate::route::is_read_only_endpoint;
use crate::server::get_server;

/// The start time of the last statement that called [`save_slots`]. Unlike a flag, it needs no reset after an error.
static SAVE_STATEMENT_TIME: AtomicI64 = AtomicI64::new(i64::MIN);

static BUILTINS: &[Interception] =
    define_interceptions! { create_physical_slot => [pg_create_physical_replication_slot] };

pub fn install_hooks() -> Result<()> {
    intercept_builtins(BUILTINS)
}

/// A physical slot reserves WAL from the last checkpoint, which can be older than the WAL that the log retains.
fn prepare_wal_reservation() {
    if !is_in_recovery() {
        // SAFETY: the caller holds no lock that the checkpointer needs.
        unsafe { sys::RequestCheckpoint(sys::CHECKPOINT_IMMEDIATE | sys::CHECKPOINT_FORCE | sys::CHECKPOINT_WAIT) };
    }
}

fn create_physical_slot(call: Call) -> usize {
    // SAFETY: the function is strict, and its second argument is `immediately_reserve`.
    let reserves_wal = unsafe {
        let mut role = 0;
        sys::GetUserIdAndSecContext(&mut role, &mut 0);
        *call.locate_sql_argument(1) != 0 && sys::has_rolreplication(role)
    };
    if reserves_wal {
        prepare_wal_reservation();
    }
    call.run_original()
}

/// Runs before any output. A physical slot that reserved no WAL gets its first position from its consumer, in memory, and
/// cleanup keeps only the WAL of saved positions. So a WAL sender then asks for a checkpoint, which saves the slot.
pub fn save_first_position() {
    /// This process has held a persistent slot without a position.
    static HAD_NO_POSITION: AtomicBool = AtomicBool::new(false);
    static REGISTRATION: Once = Once::new();
    extern "C" fn save_at_exit(_: c_int, _: sys::Datum) {
        save_first_position();
    }

    let slot = read_global!(MyReplicationSlot);
    if read_global!(MyBackendType) != sys::B_WAL_SENDER || slot.is_null() {
        return;
    }
    // SAFETY: this process owns the slot. A request without `CHECKPOINT_WAIT` takes only a spinlock, and the callback runs
    // before the earlier one that releases the slot.
    unsafe {
        let data = slot.byte_add(sys::SLOT_DATA_OFFSET).cast::<sys::ReplicationSlotPersistentData>();
        if sys::ReplicationSlotPersistentData::restart_lsn.read_value(data) != 0 {
            if HAD_NO_POSITION.swap(false, Relaxed) {
                sys::RequestCheckpoint(sys::CHECKPOINT_IMMEDIATE | sys::CHECKPOINT_FORCE);
            }
        } else if sys::ReplicationSlotPersistentData::persistency.read_value(data) == sys::RS_PERSISTENT {
            HAD_NO_POSITION.store(true, Relaxed);
            REGISTRATION.call_once(|| sys::before_shmem_exit(Some(save_at_exit), 0));
        }
    }
}

/// Call it before `command` takes any lock.
pub fn observe_replication_command(command: &str) {
    if reserves_wal_persistently(command) && !is_read_only_endpoint() {
        prepare_wal_reservation();
    }
}

/// A temporary slot ends with its server, whose local segments suffice. Keywords are case-sensitive, and options are not.
fn reserves_wal_persistently(command: &str) -> bool {
    command.starts_with("CREATE_REPLICATION_SLOT")
        && command.split_ascii_whitespace().all(|word| word != "TEMPORARY")
        && command.to_ascii_lowercase().contains("reserve_wal")
}

pub fn get_statement_time() -> i64 {
    // SAFETY: it only reads a variable.
    unsafe { sys::GetCurrentStatementStartTimestamp() }
}

/// Logs each slot's latest positions, with one wait for the log in all.
pub fn save_slots() {
    SAVE_STATEMENT_TIME.store(get_statement_time(), Relaxed);
    // SAFETY: it takes its own locks.
    unsafe { sys::CheckPointReplicationSlots(true) };
    CurrentProcess.flush_wal(CurrentProcess.get_wal_position());
}

/// Inserts `XLOG_NOOP` records with this main data. Outside [`save_slots`], it returns once they are committed.
pub fn log_slot_records(records: Vec<Vec<u8>>) {
    let end_lsn = records.into_iter().map(|main_data| insert_noop_record(&main_data)).max();
    if let Some(end_lsn) = end_lsn.filter(|_| SAVE_STATEMENT_TIME.load(Relaxed) != get_statement_time()) {
        CurrentProcess.flush_wal(end_lsn);
    }
}

/// In a standby's startup process, reserves all XIDs as a slot would, until the end of the promotion. The caller holds
/// no lightweight lock.
///
/// A backend never lowers the horizon below which it prunes rows. Without this, one that has read before the standby got
/// its slots would later prune what they need. Repeated calls keep the reserved XID from wrapping around.
pub fn hold_xid_horizon() {
    extern "C" fn release_horizon(exit_code: c_int, _: sys::Datum) {
        if exit_code == 0 && !is_in_recovery() {
            // SAFETY: it takes its own locks.
            unsafe { sys::ReplicationSlotsComputeRequiredXmin(false) };
        }
    }

    static REGISTRATION: Once = Once::new();
    if read_global!(MyBackendType) != sys::B_STARTUP || get_server().is_primary() {
        return;
    }
    // SAFETY: only this process changes `oldestXid` during recovery, and the callback ignores its argument.
    unsafe {
        REGISTRATION.call_once(|| sys::before_shmem_exit(Some(release_horizon), 0));
        let oldest_xid = sys::TransamVariablesData::oldestXid.read_value(sys::TransamVariables);
        sys::ProcArraySetReplicationSlotXmin(oldest_xid, oldest_xid, false);
    }
}

/// Creates a slot. `text` is its `ReplicationSlotPersistentData` in hexadecimal.
pub fn restore_slot(text: &[u8]) -> Result<(), String> {
    let mut data = [0; sys::SLOT_DATA_SIZE];
    hex::decode_to_slice(text, &mut data).map_err(|error| format!("the slot's state is malformed: {error}"))?;
    if !data.contains(&0) {
        return Err("the slot's name is not terminated".into());
    }
    // The slot can be newer than this server's settings. An ordinary start raises them.
    let is_logical = data[sys::SLOT_DATABASE_OFFSET..][..size_of::<sys::Oid>()].iter().any(|byte| *byte != 0);
    if is_logical && get_setting("wal_level") != "logical" {
        return Err("a logical slot needs wal_level=logical".into());
    }
    // SAFETY: the data starts with the name. This process owns the slot until it releases it, and an error releases it
    // too. `hold_xid_horizon` protects the slot's XIDs until the promotion has ended.
    unsafe {
        sys::ReplicationSlotCreate(data.as_ptr().cast(), false, sys::RS_PERSISTENT, false, false, false);
        let slot = read_global!(MyReplicationSlot);
        let slot_data = slot.byte_add(sys::SLOT_DATA_OFFSET).cast::<sys::ReplicationSlotPersistentData>();
        slot_data.cast::<u8>().copy_from_nonoverlapping(data.as_ptr(), data.len());
        let xmin = sys::ReplicationSlotPersistentData::xmin.read_value(slot_data);
        let catalog_xmin = sys::ReplicationSlotPersistentData::catalog_xmin.read_value(slot_data);
        sys::ReplicationSlot::effective_xmin.write_value(slot, xmin);
        sys::ReplicationSlot::effective_catalog_xmin.write_value(slot, catalog_xmin);
        sys::ReplicationSlotMarkDirty();
        sys::ReplicationSlotSave();
        sys::ReplicationSlotsComputeRequiredLSN();
        sys::ReplicationSlotRelease();
    }
    Ok(())
}
