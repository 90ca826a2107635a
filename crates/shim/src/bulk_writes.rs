//! Lets [`WalBatches`] delay a transaction before it changes a row, through wrappers in the heap's table of functions.

#![allow(unsafe_code)]

use std::cell::Cell;

use branchline_compute_shared::{Backend, WalBatches};
use branchline_types::{Lsn, Result};

use crate::agent_slots::is_agent_session;
use crate::backend::CurrentProcess;
use crate::interception::{Call, Interception, define_checks, intercept_method};
use crate::postgres::{has_transaction_id, read_global, sys};
use crate::server::get_server;

static METHODS: &[Interception] = define_checks! {
    delay_write => [tuple_insert, tuple_insert_speculative, multi_insert, tuple_delete, tuple_update, tuple_lock],
};
/// In the order of `METHODS`.
const METHOD_OFFSETS: [usize; 6] = [
    sys::TUPLE_INSERT_METHOD_OFFSET,
    sys::TUPLE_INSERT_SPECULATIVE_METHOD_OFFSET,
    sys::TUPLE_MULTI_INSERT_METHOD_OFFSET,
    sys::TUPLE_DELETE_METHOD_OFFSET,
    sys::TUPLE_UPDATE_METHOD_OFFSET,
    sys::TUPLE_LOCK_METHOD_OFFSET,
];

thread_local!(static BATCHES: Cell<WalBatches> = const { Cell::new(WalBatches::new(0)) });

pub fn install_hooks() -> Result<()> {
    for (interception, offset) in METHODS.iter().zip(METHOD_OFFSETS) {
        // SAFETY: the table is a constant, and has a function at each offset. PostgreSQL recognizes the heap by the
        // table's address, so a copy would not work.
        unsafe { intercept_method(sys::GetHeapamTableAmRoutine().expose_provenance() + offset, interception) }?;
    }
    Ok(())
}

fn get_wal_bytes() -> u64 {
    // SAFETY: it is a plain variable of this process.
    unsafe { sys::WalUsage::wal_bytes.read_value(&raw const sys::pgWalUsage) }
}

/// An interrupt only ends the delay. The statement processes it at its next check.
fn delay_write(_: &Call) {
    // Each LWLock that the process holds counts in `InterruptHoldoffCount`.
    if read_global!(InterruptHoldoffCount) == 0 && read_global!(CritSectionCount) == 0 {
        let mut batches = BATCHES.get();
        batches
            .wait_before_write(get_server(), get_wal_bytes(), wake_wal_writer, || read_global!(InterruptPending) != 0);
        BATCHES.set(batches);
    }
}

/// Returns the end of the inserted WAL. No signal could interrupt a flush by this process.
fn wake_wal_writer() -> Lsn {
    let lsn = CurrentProcess.get_wal_position();
    // SAFETY: `lsn` is the end of a record. This process's copy of the setting only decides whether the call wakes the writer.
    unsafe {
        let flush_after = (&raw mut sys::WalWriterFlushAfter).replace(0);
        sys::XLogSetAsyncXactLSN(lsn.0);
        sys::WalWriterFlushAfter = flush_after;
    }
    lsn
}

pub fn handle_transaction_event(event: sys::XactEvent) {
    if matches!(event, sys::XACT_EVENT_PRE_COMMIT | sys::XACT_EVENT_PRE_PREPARE | sys::XACT_EVENT_COMMIT)
        && has_transaction_id()
        && !is_agent_session()
    {
        BATCHES.get().record_commit(get_server(), get_wal_bytes(), Lsn(read_global!(XactLastRecEnd)));
    }
    if matches!(event, sys::XACT_EVENT_COMMIT | sys::XACT_EVENT_ABORT | sys::XACT_EVENT_PREPARE) {
        BATCHES.set(WalBatches::new(get_wal_bytes()));
    }
}
