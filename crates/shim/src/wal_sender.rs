//! Keeps WAL senders from sending WAL that a takeover of the log would discard.
//!
//! PostgreSQL's flush position can be a page boundary inside a record. Its own crash recovery keeps such a fragment,
//! whereas the next epoch starts after the last whole record and writes other bytes at the same LSNs.

#![allow(unsafe_code)]

pub mod command;
pub mod skipped_timelines;
pub mod timeline_claims;

use std::ffi::c_int;
use std::ptr;

use branchline_compute_shared::Backend;
use branchline_types::PAGE_SIZE;

use crate::backend::CurrentProcess;
use crate::postgres::{is_in_recovery, read_global, sys};
use crate::server::find_server;

/// Runs before any output to `socket`. In a WAL sender, it returns once the record at the flush position is committed.
pub fn commit_partial_record(socket: c_int) {
    let port = read_global!(MyProcPort);
    if read_global!(MyBackendType) != sys::B_WAL_SENDER
        || find_server().is_none()
        || read_global!(MyProc).is_null()
        || read_global!(CritSectionCount) > 0
    {
        return;
    }
    // SAFETY: a WAL sender has a port, and the timeline is optional.
    let may_split_record = unsafe {
        sys::Port::sock.read_value(port) == socket
            && !is_in_recovery()
            && sys::GetFlushRecPtr(ptr::null_mut()).is_multiple_of(PAGE_SIZE as u64)
    };
    if may_split_record {
        CurrentProcess.flush_wal(CurrentProcess.get_wal_position());
    }
}
