//! The calling process as the storage layer sees it: its WAL position, its flushes and its transactions.

#![allow(unsafe_code)]

mod running;

use std::ptr;
use std::time::{Duration, Instant};

use branchline_compute_shared::{Backend, CANCEL_DELAY};
use branchline_postgres_format::Xid;
use branchline_types::{Error, Lsn, Result};

use crate::errors::{REPLAY_CONFLICT, find_pending_interrupt, raise_storage_error};
use crate::postgres::{insert_noop_record, is_in_recovery, read_global, sys};
use crate::server::get_server;

/// One record takes this long only if its replay waits for the buffer that the caller is reading.
const RECORD_REPLAY_TIMEOUT: Duration = Duration::from_secs(1);
/// The lease returns with the quorum, and the agent closes a server that has lost the log for good.
const MAX_LEASE_WAIT: Duration = Duration::from_secs(86_400);
const REPLAY_POLL_INTERVAL: Duration = Duration::from_micros(100);

/// Returns the end of the last record that a standby has applied completely.
pub fn get_replay_lsn() -> Lsn {
    // SAFETY: the timeline is optional.
    Lsn(unsafe { sys::GetXLogReplayRecPtr(ptr::null_mut()) })
}

/// Tells whether replay has asked this transaction to end. PostgreSQL does not process that request during a read.
pub fn is_blocking_replay() -> bool {
    let process = read_global!(MyProc);
    // SAFETY: the structure is in shared memory.
    !process.is_null() && unsafe { sys::PGPROC::recoveryConflictPending.read_value(process) }
}

/// Wakes the WAL writer if `wal_writer_flush_after` bytes are waiting. A bulk write would otherwise fill the WAL buffers
/// between the writer's rounds, and then capture and write its own WAL one page at a time.
pub fn request_background_flush() {
    if !is_in_recovery() {
        // SAFETY: the position is the end of a record.
        unsafe { sys::XLogSetAsyncXactLSN(CurrentProcess.get_wal_position().0) };
    }
}

/// Like `insert_noop_record`, but returns once the record is committed.
pub fn log_noop_record(main_data: &[u8]) {
    CurrentProcess.flush_wal(insert_noop_record(main_data));
}

/// Returns once the quorum has the WAL up to `lsn`, which PostgreSQL has written. No signal interrupts it.
pub fn wait_for_commit(lsn: Lsn) {
    if let Err(error) = get_server().wait_for_commit(lsn) {
        raise_storage_error(sys::PANIC, &error);
    }
}

pub struct CurrentProcess;

impl Backend for CurrentProcess {
    fn get_wal_position(&self) -> Lsn {
        if is_in_recovery() {
            // SAFETY: the timeline is optional.
            return Lsn(unsafe { sys::GetCurrentReplayRecPtr(ptr::null_mut()) });
        }
        // SAFETY: shared memory exists.
        let next_record_lsn = Lsn(unsafe { sys::GetXLogInsertRecPtr() });
        // The position after a page header is not the end of a record, and cannot be flushed.
        get_server().get_segment_size().get_boundary_before(next_record_lsn)
    }

    fn flush_wal(&self, lsn: Lsn) {
        // SAFETY: a process that accesses a relation holds no WAL lock.
        unsafe { sys::XLogFlush(lsn.0) };
        // This waits only if commits are pipelined, or if the flush somehow bypassed the shim.
        if !is_in_recovery() {
            wait_for_commit(lsn);
        }
    }

    fn flush_wal_for_read(&self, lsn: Lsn) -> Result<()> {
        let start_time = Instant::now();
        let is_cancelled = || self.is_cancelled() && start_time.elapsed() >= CANCEL_DELAY;
        // Without pipelining, the flush itself would wait for the quorum that has let the lease expire.
        if get_server().wait_for_lease(MAX_LEASE_WAIT, is_cancelled).is_ok() || !is_cancelled() {
            // SAFETY: a process that accesses a relation holds no WAL lock.
            unsafe { sys::XLogFlush(lsn.0) };
        }
        if is_in_recovery() { Ok(()) } else { get_server().wait_for_commit_unless(lsn, is_cancelled) }
    }

    fn wait_for_replay(&self, lsn: Lsn) -> Result<()> {
        let deadline = Instant::now() + RECORD_REPLAY_TIMEOUT;
        while read_global!(MyBackendType) != sys::B_STARTUP && get_replay_lsn() < lsn {
            if self.is_cancelled() || is_blocking_replay() || Instant::now() >= deadline {
                return Err(Error::refused(REPLAY_CONFLICT));
            }
            std::thread::sleep(REPLAY_POLL_INTERVAL);
        }
        Ok(())
    }

    fn is_xid_running(&self, xid: Xid) -> bool {
        // A standby's pages are redo output already.
        !is_in_recovery() && running::is_xid_running(xid)
    }

    fn serves_read_only_endpoint(&self) -> bool {
        crate::route::is_read_only_endpoint()
    }

    fn is_cancelled(&self) -> bool {
        find_pending_interrupt().is_some()
    }
}
