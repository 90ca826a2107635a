//! Makes the triggers of foreign keys prepare their queries, which they keep in a private table.
//!
//! Each trigger is called for a row that does not exist, and is stopped when it has saved its query and starts to plan it.

use std::ffi::{c_char, c_int, c_void};

use super::relations::TableTrigger;
use super::steps::{StepRunner, abort_step};
use crate::postgres::sys::{self, FunctionCallInfoBaseData, Oid, TriggerData, TupleTableSlot, borrow_field};

extern "C" fn refuse_planning(
    _: *mut sys::Query,
    _: *const c_char,
    _: c_int,
    _: *mut sys::ParamListInfoData,
) -> *mut sys::PlannedStmt {
    abort_step()
}

extern "C" fn report_visible_row(_: *mut sys::RelationData, _: *mut TupleTableSlot, _: *mut sys::SnapshotData) -> bool {
    true
}

/// # Safety
/// `original` has `byte_count` bytes.
unsafe fn copy_structure(original: *mut c_void, byte_count: usize) -> *mut c_void {
    // SAFETY: both allocations have that size.
    unsafe {
        let copy = sys::palloc0(byte_count);
        copy.copy_from_nonoverlapping(original, byte_count);
        copy
    }
}

/// # Safety
/// `function` is a trigger function, and `context` describes its call.
unsafe fn call_trigger_function(function: Oid, context: *mut TriggerData) {
    // SAFETY: a trigger function has no arguments, and zero is valid for the other fields.
    unsafe {
        let info = sys::palloc0(sys::FUNCTION_INFO_SIZE).cast();
        sys::fmgr_info(function, info);
        let call: *mut FunctionCallInfoBaseData = sys::palloc0(sys::FUNCTION_CALL_SIZE).cast();
        FunctionCallInfoBaseData::flinfo.write_value(call, info);
        FunctionCallInfoBaseData::context.write_value(call, context.cast());
        sys::FmgrInfo::fn_addr.read_value(info).expect("fmgr_info sets the address")(call);
    }
}

fn prepare_check(trigger: TableTrigger) {
    let context = trigger.build_context();
    // SAFETY: only the planner and the executor would read the row's values, and the step refuses both. The trigger only
    // reads the copy of the table's entry. The table's lock keeps that valid, except for the `pg_class` row, which an
    // invalidation updates in place.
    unsafe {
        let table = TriggerData::tg_relation.read_value(context);
        let row = sys::ExecStoreAllNullTuple(sys::table_slot_create(table, std::ptr::null_mut()));
        // The trigger skips a row that has a null key, or that is not visible.
        TupleTableSlot::tts_isnull.read_value(row).write_bytes(0, TupleTableSlot::tts_nvalid.read_value(row) as usize);
        let table_copy = copy_structure(table.cast(), sys::RELATION_SIZE);
        let methods: &mut *mut c_void = borrow_field(table_copy, sys::RELATION_ACCESS_METHOD_OFFSET);
        *methods = copy_structure(*methods, sys::ACCESS_METHOD_SIZE);
        *borrow_field(*methods, sys::VISIBILITY_METHOD_OFFSET) = report_visible_row as *const c_void;
        TriggerData::tg_relation.write_value(context, table_copy.cast());
        TriggerData::tg_event.write_value(context, sys::TRIGGER_EVENT_ROW);
        TriggerData::tg_trigslot.write_value(context, row);
        sys::planner_hook = Some(refuse_planning);
        call_trigger_function(trigger.function, context);
    }
}

pub fn prepare_checks(runner: &StepRunner, triggers: &[TableTrigger]) {
    for &trigger in triggers.iter().filter(|trigger| trigger.function == sys::F_RI_FKEY_CHECK_INS) {
        runner.run_step(|| {
            // SAFETY: a step has a transaction. A partitioned table's triggers run only on its partitions.
            if unsafe { sys::get_rel_relkind(trigger.table) } as u8 == b'r' {
                prepare_check(trigger);
            }
        });
    }
}
