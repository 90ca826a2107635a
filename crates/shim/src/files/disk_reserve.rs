//! Keeps the last free space of the host's disk for WAL and transaction status.
//!
//! A failed write of those stops a server, and all servers of a host share the disk. A statement that cannot extend a
//! temporary or unlogged file only fails, so such files stop growing first.

use std::os::fd::BorrowedFd;

use rustix::fs;
use rustix::io::Errno;

use super::CallResult;
use crate::postgres::{read_global, sys};

const RESERVE_DIVISOR: u64 = 10;
/// The default `max_wal_size`.
const MAX_RESERVED_BYTES: u64 = 1 << 30;

/// Recognizes the files of sorts, hashes and logical decoding. `path` is relative to the data directory.
pub fn is_temporary_file(path: &str) -> bool {
    path.contains("/pgsql_tmp/") || (path.starts_with("pg_replslot/") && path.ends_with(".spill"))
}

/// Fails with `ENOSPC` if writing `byte_count` bytes at `offset` would extend `file` into the reserve.
pub fn check_growth(file: BorrowedFd, offset: u64, byte_count: u64) -> CallResult<()> {
    let disk = fs::fstatvfs(file)?;
    let reserved_bytes = MAX_RESERVED_BYTES.min(disk.f_blocks * disk.f_frsize / RESERVE_DIVISOR);
    // A start and a promotion copy the first pages of unlogged relations.
    let is_allowed = reserved_bytes == 0
        || disk.f_bavail * disk.f_frsize >= reserved_bytes + byte_count
        || read_global!(MyBackendType) == sys::B_STARTUP
        || offset.saturating_add(byte_count) <= fs::fstat(file)?.st_size as u64;
    if is_allowed { Ok(()) } else { Err(Errno::NOSPC.into()) }
}
