//! Marks the time of the changes that no commit record follows.
//!
//! A time target resolves to the last commit, abort or barrier before it. Without a barrier, a branch would lack a
//! `PREPARE TRANSACTION`, an `ALTER SYSTEM`, a replication origin's progress or the end of a base backup until the next
//! commit.

#![allow(unsafe_code)]

use std::cell::Cell;

use branchline_compute_shared::Backend;
use branchline_postgres_format::{Packed, TIME_BARRIER_NAME};
use branchline_types::{Lsn, Result, Timestamp};

use crate::backend::CurrentProcess;
use crate::interception::builtins::intercept_builtins;
use crate::interception::{Call, Interception, define_interceptions};
use crate::postgres::{has_transaction_id, is_in_recovery, read_global, sys};

const XLOG_RESTORE_POINT: u8 = 0x70;
const RESTORE_POINT_NAME_BYTES: usize = 64;

thread_local!(static PREPARE_TIME: Cell<Timestamp> = const { Cell::new(Timestamp(0)) });

static BUILTINS: &[Interception] = define_interceptions! { advance_origin => [pg_replication_origin_advance] };

pub fn install_hooks() -> Result<()> {
    intercept_builtins(BUILTINS)
}

fn advance_origin(call: Call) -> usize {
    let result = call.run_original();
    if !has_transaction_id() {
        log_time_barrier(Timestamp::now());
    }
    result
}

/// Returns once the barrier and all earlier WAL are committed. An abort record cannot serve here, because it would
/// name the current transaction.
pub fn log_time_barrier(time: Timestamp) {
    let mut main_data = [0; Timestamp::SIZE + RESTORE_POINT_NAME_BYTES];
    time.pack(&mut main_data);
    main_data[Timestamp::SIZE..][..TIME_BARRIER_NAME.len()].copy_from_slice(TIME_BARRIER_NAME.as_bytes());
    // SAFETY: the server is a primary, and `main_data` outlives the insertion.
    let lsn = unsafe {
        sys::XLogBeginInsert();
        sys::XLogSetRecordFlags(sys::XLOG_MARK_UNIMPORTANT);
        sys::XLogRegisterData(main_data.as_ptr().cast(), main_data.len() as u32);
        sys::XLogInsert(sys::RM_XLOG_ID, XLOG_RESTORE_POINT)
    };
    CurrentProcess.flush_wal(Lsn(lsn));
}

pub fn handle_transaction_event(event: sys::XactEvent) {
    match event {
        // The earliest valid stamp is the least likely to raise the commit time of a concurrent transaction.
        sys::XACT_EVENT_PRE_PREPARE => PREPARE_TIME.set(Timestamp::now()),
        sys::XACT_EVENT_PREPARE => {
            log_time_barrier(PREPARE_TIME.get());
            // SAFETY: only this process uses it. PostgreSQL has already reset it for the next transaction.
            unsafe { sys::XactLastRecEnd = 0 };
        }
        _ => {}
    }
}

/// Call it when `pg_wal` is listed, which a base backup does after its last record. Another listing at worst adds a
/// barrier.
pub fn mark_backup_end() {
    let is_session = matches!(read_global!(MyBackendType), sys::B_BACKEND | sys::B_WAL_SENDER);
    if is_session && read_global!(XactLastRecEnd) != 0 && !has_transaction_id() && !is_in_recovery() {
        log_time_barrier(Timestamp::now());
    }
}
