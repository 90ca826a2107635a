//! Keeps the last free space of the host's disk for WAL and transaction status.
//!
//! A failed write of those stops a server, and all servers of a host share the disk. Without space for any other file,
//! only a statement, a swap or a start fails, so those files stop growing first.

use std::os::fd::BorrowedFd;

const RESERVE_DIVISOR: u64 = 10;
/// The default `max_wal_size`.
const MAX_RESERVED_BYTES: u64 = 1 << 30;
const MAX_PROMOTION_BYTES: u64 = 64 << 20;

/// How much of the reserve a write must leave free.
#[derive(Clone, Copy)]
pub enum DiskReserve {
    Whole,
    /// For what must still work after another server's tables have reached the reserve.
    Half,
    /// What a new primary needs for its first WAL segments and its checkpoint.
    Promotion,
}

impl DiskReserve {
    /// Tells whether the disk of `file` has `byte_count` free bytes besides this reserve.
    pub fn has_space(self, file: BorrowedFd, byte_count: u64) -> rustix::io::Result<bool> {
        let disk = rustix::fs::fstatvfs(file)?;
        let reserved_bytes = MAX_RESERVED_BYTES.min(disk.f_blocks * disk.f_frsize / RESERVE_DIVISOR);
        let reserved_bytes = match self {
            Self::Whole => reserved_bytes,
            Self::Half => reserved_bytes / 2,
            Self::Promotion => MAX_PROMOTION_BYTES.min(reserved_bytes / 4),
        };
        // A file system without a size reports no free blocks either.
        Ok(disk.f_blocks == 0 || disk.f_bavail * disk.f_frsize >= reserved_bytes.saturating_add(byte_count))
    }
}
