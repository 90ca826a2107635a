//! Logs that this server has continued as a primary after its `END_OF_RECOVERY`. An agent writes that record too, to begin a
//! timeline before an ordinary start, which treats an unfinished `DROP DATABASE` differently.

#![allow(unsafe_code)]

use std::ffi::c_int;
use std::sync::Once;

use branchline_postgres_format::PROMOTION_MARK;

use crate::postgres::{insert_noop_record, is_in_recovery, read_global, sys};

/// Runs at each WAL flush. The startup process flushes only during a promotion, and exits right after it.
pub fn observe_flush() {
    extern "C" fn log_mark(_: c_int, _: sys::Datum) {
        if !is_in_recovery() {
            insert_noop_record(PROMOTION_MARK);
        }
    }

    static REGISTRATION: Once = Once::new();
    if read_global!(MyBackendType) == sys::B_STARTUP {
        // SAFETY: the callback ignores its arguments, and runs while the process can still take locks.
        REGISTRATION.call_once(|| unsafe { sys::before_shmem_exit(Some(log_mark), 0) });
    }
}
