//! Applies the [`DiskReserve`] to the files that statements extend.

#![allow(unsafe_code)]

use std::os::fd::BorrowedFd;

use branchline_compute_shared::DiskReserve;
use rustix::fs;
use rustix::io::Errno;

use super::CallResult;
use crate::postgres::{read_global, sys};

/// Recognizes the files of sorts, hashes and logical decoding. `path` is relative to the data directory.
pub fn is_temporary_file(path: &str) -> bool {
    path.contains("/pgsql_tmp/") || (path.starts_with("pg_replslot/") && path.ends_with(".spill"))
}

/// Call it during a write of the notification queue. Only a sender holds `NotifyQueueLock` then.
pub fn is_adding_notifications() -> bool {
    // SAFETY: the lock is in the array, and the function only reads this process's list of locks.
    unsafe {
        let lock = read_global!(MainLWLockArray).byte_add(sys::NOTIFY_QUEUE_LOCK_INDEX * sys::LWLOCK_PADDED_SIZE);
        sys::LWLockHeldByMe(lock.cast())
    }
}

/// Fails with `ENOSPC` if writing `byte_count` bytes at `offset` would extend `file` into the reserve.
pub fn check_growth(file: BorrowedFd, offset: u64, byte_count: u64) -> CallResult<()> {
    check_reserve(DiskReserve::Whole, file, offset, byte_count)
}

pub fn check_reserve(reserve: DiskReserve, file: BorrowedFd, offset: u64, byte_count: u64) -> CallResult<()> {
    // A start and a promotion copy the first pages of unlogged relations.
    let is_allowed = reserve.has_space(file, byte_count)?
        || read_global!(MyBackendType) == sys::B_STARTUP
        || offset.saturating_add(byte_count) <= fs::fstat(file)?.st_size as u64;
    if is_allowed { Ok(()) } else { Err(Errno::NOSPC.into()) }
}
