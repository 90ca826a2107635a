//! Keeps PostgreSQL's dynamic shared memory in one sparse `memfd`, in place of the files of `pg_dynshmem`.
//!
//! No checksum can protect a mapped disk file, and segments in `/dev/shm` would outlast a crash. The `memfd` ends with the
//! server's last process. It starts with a table of sizes, and each segment has the range that its handle selects. If that range
//! is in use, the creation fails with `EEXIST`, on which PostgreSQL draws another handle.

#![allow(unsafe_code)]

use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use rustix::fs::{self, FallocateFlags, MemfdFlags, OFlags};
use rustix::io::{Errno, Result, retry_on_intr};
use rustix::mm::{self, MapFlags, ProtFlags};

use crate::postgres::read_global;

const PATH_PREFIX: &str = "pg_dynshmem/mmap.";
/// PostgreSQL has at most about five segments for each backend.
const RANGE_COUNT: usize = 1 << 17;
const RANGE_BYTES: u64 = 1 << 42;
/// An entry of the table is zero, or this flag with the segment's size.
const IS_USED: u64 = 1 << 63;

type SizeTable = [AtomicU64; RANGE_COUNT];

struct Memory {
    descriptor: OwnedFd,
    sizes: &'static SizeTable,
}

static MEMORY: OnceLock<Memory> = OnceLock::new();

fn create_sparse_file(size: u64) -> Result<OwnedFd> {
    let descriptor = fs::memfd_create("branchline-dynamic-memory", MemfdFlags::CLOEXEC)?;
    fs::ftruncate(&descriptor, size).map(|()| descriptor)
}

/// The postmaster creates the control segment before it forks, so every process inherits the same memory.
fn get_memory() -> Result<&'static Memory> {
    if let Some(memory) = MEMORY.get() {
        return Ok(memory);
    }
    let descriptor = create_sparse_file((RANGE_COUNT as u64 + 1) * RANGE_BYTES)?;
    let protection = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the mapping is new and never removed, and zeros are valid atomics.
    let sizes = unsafe {
        &*mm::mmap(std::ptr::null_mut(), size_of::<SizeTable>(), protection, MapFlags::SHARED, &descriptor, 0)?.cast()
    };
    Ok(MEMORY.get_or_init(|| Memory { descriptor, sizes }))
}

#[derive(Clone, Copy)]
pub struct DynamicSegment {
    index: usize,
}

impl DynamicSegment {
    /// `path` is relative to the data directory.
    pub fn parse(path: &str) -> Option<Self> {
        let handle: usize = path.strip_prefix(PATH_PREFIX)?.parse().ok()?;
        // Handles are even.
        Some(Self { index: handle / 2 % RANGE_COUNT })
    }

    fn get_offset(self) -> u64 {
        (self.index as u64 + 1) * RANGE_BYTES
    }

    fn get_entry(self) -> Result<&'static AtomicU64> {
        Ok(&get_memory()?.sizes[self.index])
    }

    fn get_size(self) -> Result<u64> {
        self.get_entry()?.load(SeqCst).checked_sub(IS_USED).ok_or(Errno::NOENT)
    }

    /// Returns a placeholder with the segment's size.
    pub fn open_placeholder(self, flags: OFlags) -> Result<OwnedFd> {
        if !flags.contains(OFlags::CREATE) {
            return create_sparse_file(self.get_size()?);
        }
        let placeholder = create_sparse_file(0)?;
        self.get_entry()?.compare_exchange(0, IS_USED, SeqCst, SeqCst).map_err(|_| Errno::EXIST)?;
        Ok(placeholder)
    }

    /// Implements `write`, with which the creator allocates the segment.
    pub fn append_zeros(self, byte_count: usize) -> Result<usize> {
        let (size, added_size) = (self.get_size()?, byte_count as u64);
        if size + added_size > RANGE_BYTES {
            return Err(Errno::FBIG);
        }
        let descriptor = &get_memory()?.descriptor;
        retry_on_intr(|| fs::fallocate(descriptor, FallocateFlags::empty(), self.get_offset() + size, added_size))?;
        self.get_entry()?.fetch_add(added_size, SeqCst);
        Ok(byte_count)
    }

    /// Returns the descriptor and the offset that `mmap` must use.
    pub fn locate_contents(self) -> Result<(RawFd, libc::off_t)> {
        Ok((get_memory()?.descriptor.as_raw_fd(), self.get_offset() as libc::off_t))
    }

    /// Implements `unlink`. A backend removes only a segment that no process has mapped.
    pub fn remove_contents(self) -> Result<()> {
        self.get_size()?;
        // An exiting postmaster removes all segments, although its children can still be reading them.
        if read_global!(IsUnderPostmaster) {
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            fs::fallocate(&get_memory()?.descriptor, flags, self.get_offset(), RANGE_BYTES)?;
            self.get_entry()?.store(0, SeqCst);
        }
        Ok(())
    }
}
