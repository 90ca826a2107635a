//! Finds the state that no other backend can be given.

use std::cell::Cell;
use std::ptr;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use branchline_session_protocol::{BlockingReason, StateChange};

use super::{cursors, lock_summary};
use crate::postgres::sys::{self, config_generic};

static PERMANENT_REASON: OnceLock<BlockingReason> = OnceLock::new();
static HAS_CHANGED_OBJECTS: AtomicBool = AtomicBool::new(false);
static HAS_TEMPORARY_OBJECTS: AtomicBool = AtomicBool::new(false);
static HAS_CREATED_SLOT: AtomicBool = AtomicBool::new(false);
static HAS_FINISHED_WRITE: AtomicBool = AtomicBool::new(false);

pub fn record_finished_write() {
    HAS_FINISHED_WRITE.store(true, Relaxed);
}

/// `previous_reason` is the `reason` of the last call.
pub fn take_write(previous_reason: Option<&BlockingReason>, reason: Option<&BlockingReason>) -> Option<StateChange> {
    // Creating the first temporary object is a write itself, and shows no work in progress.
    let is_unmovable =
        reason.is_some_and(|reason| previous_reason.is_some() || *reason != BlockingReason::TemporaryObjects);
    (HAS_FINISHED_WRITE.swap(false, Relaxed) && is_unmovable).then_some(StateChange::UnmovableWrite)
}

thread_local!(static SEED_SETTING: Cell<*mut config_generic> = const { Cell::new(std::ptr::null_mut()) });

pub fn locate_seed_setting() {
    // SAFETY: the name is a C string.
    SEED_SETTING.set(unsafe { sys::find_option(c"seed".as_ptr(), false, false, sys::ERROR) });
}

/// A setting has a stack of earlier values if the transaction has set it. A rollback does not undo the seed's effect.
pub fn check_seed() {
    let seed = SEED_SETTING.get();
    // SAFETY: a built-in setting lives as long as the process.
    if !seed.is_null() && !unsafe { config_generic::stack.read_value(seed) }.is_null() {
        record_permanent_reason(BlockingReason::RandomSeed);
    }
}

pub fn record_permanent_reason(reason: BlockingReason) {
    PERMANENT_REASON.get_or_init(|| reason);
}

pub fn record_access(access: sys::ObjectAccessType, object: sys::Oid) {
    const FIRST_COPY_FUNCTION: sys::Oid = sys::F_PG_COPY_PHYSICAL_REPLICATION_SLOT_NAME_NAME_BOOL;
    match (access, object) {
        (sys::OAT_POST_CREATE | sys::OAT_DROP, _) => HAS_CHANGED_OBJECTS.store(true, Relaxed),
        (sys::OAT_FUNCTION_EXECUTE, sys::F_SETSEED) => record_permanent_reason(BlockingReason::RandomSeed),
        (
            sys::OAT_FUNCTION_EXECUTE,
            sys::F_PG_CREATE_PHYSICAL_REPLICATION_SLOT
            | sys::F_PG_CREATE_LOGICAL_REPLICATION_SLOT
            | FIRST_COPY_FUNCTION..=sys::F_PG_COPY_LOGICAL_REPLICATION_SLOT_NAME_NAME,
        ) => HAS_CREATED_SLOT.store(true, Relaxed),
        _ => {}
    }
}

/// No transaction may be open.
pub fn find_reason() -> Option<BlockingReason> {
    let conditions = [
        (has_temporary_objects(), BlockingReason::TemporaryObjects),
        (lock_summary::has_advisory_locks(), BlockingReason::AdvisoryLocks),
        (cursors::has_held_cursors(), BlockingReason::HeldCursors),
    ];
    let transient_reason = conditions.into_iter().find_map(|(is_met, reason)| is_met.then_some(reason));
    PERMANENT_REASON.get().cloned().or(transient_reason).or_else(find_replication_reason)
}

/// Tells whether the session can have state that does not move, and for which its gateway would not end the connection.
/// A transaction is open, and the caller checks its locks and cursors.
pub fn prevents_restart(reported_reason: Option<&BlockingReason>) -> bool {
    let may_have_temporary_objects = || HAS_CHANGED_OBJECTS.load(Relaxed) && get_temporary_schema() != 0;
    PERMANENT_REASON.get().is_some()
        || (reported_reason.is_none() && (may_have_temporary_objects() || find_replication_reason().is_some()))
}

fn find_replication_reason() -> Option<BlockingReason> {
    // SAFETY: these read only this process's memory.
    let conditions = unsafe {
        [
            (sys::replorigin_session_origin != 0, BlockingReason::ReplicationOrigin),
            (HAS_CREATED_SLOT.load(Relaxed) && has_temporary_slot(), BlockingReason::TemporarySlot),
            (sys::get_backup_status() != 0, BlockingReason::RunningBackup),
        ]
    };
    conditions.into_iter().find_map(|(is_met, reason)| is_met.then_some(reason))
}

/// Returns zero if the session has none.
fn get_temporary_schema() -> sys::Oid {
    let mut schema = 0;
    // SAFETY: it only copies two variables.
    unsafe { sys::GetTempNamespaceState(&mut schema, &mut 0) };
    schema
}

/// Only a temporary slot stays active between transactions.
fn has_temporary_slot() -> bool {
    // SAFETY: the array has `max_replication_slots` entries, and only this process stores its own ID in one.
    unsafe {
        let first_pid = sys::ReplicationSlotCtl.wrapping_byte_add(sys::SLOT_ACTIVE_PID_OFFSET).cast::<i32>();
        (0..sys::max_replication_slots as usize)
            .any(|index| first_pid.byte_add(index * sys::SLOT_SIZE).read_volatile() == sys::MyProcPid)
    }
}

fn has_temporary_objects() -> bool {
    if HAS_CHANGED_OBJECTS.swap(false, Relaxed) {
        let schema = get_temporary_schema();
        HAS_TEMPORARY_OBJECTS.store(schema != 0 && has_dependent_objects(schema), Relaxed);
    }
    HAS_TEMPORARY_OBJECTS.load(Relaxed)
}

/// This is a report's only catalog read. It follows a transaction that has created or dropped an object in a session with
/// a temporary schema, and that transaction has used the same index.
fn has_dependent_objects(schema: sys::Oid) -> bool {
    let conditions =
        [(sys::Anum_pg_depend_refclassid, sys::NamespaceRelationId), (sys::Anum_pg_depend_refobjid, schema)];
    // SAFETY: no transaction is open. An error ends the process, because the client would take it for the result of the
    // transaction that has just committed.
    unsafe {
        sys::InterruptHoldoffCount += 1;
        let was_exiting_on_error = (&raw mut sys::ExitOnAnyError).replace(true);
        sys::StartTransactionCommand();
        let keys: *mut sys::ScanKeyData = sys::palloc0(conditions.len() * sys::SCAN_KEY_SIZE).cast();
        for (index, (column, value)) in conditions.into_iter().enumerate() {
            let key = keys.byte_add(index * sys::SCAN_KEY_SIZE);
            sys::ScanKeyInit(key, column, sys::BTEqualStrategyNumber, sys::F_OIDEQ, value as sys::Datum);
        }
        let table = sys::table_open(sys::DependRelationId, sys::AccessShareLock);
        let key_count = conditions.len() as i32;
        let scan = sys::systable_beginscan(table, sys::DependReferenceIndexId, true, ptr::null_mut(), key_count, keys);
        let has_row = !sys::systable_getnext(scan).is_null();
        sys::systable_endscan(scan);
        sys::table_close(table, sys::AccessShareLock);
        sys::CommitTransactionCommand();
        sys::ExitOnAnyError = was_exiting_on_error;
        sys::InterruptHoldoffCount -= 1;
        has_row
    }
}
