//! The shared mapping. It lends only atomics, and bytes are copied without a reference to them.
//!
//! The memory is a sealed `memfd`. A mapped disk file would make commits wait for writeback and the file system's
//! journal. The agent and the shim come from one binary, so the layout needs no version.

#![allow(unsafe_code)]

use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::AtomicU8;
use std::{io, ptr, slice};

use rustix::fs::{self, MemfdFlags, SealFlags};
use rustix::mm;
use zerocopy::FromBytes;

use crate::map_aligned;

/// Zero-initialized memory that costs nothing until it is touched.
pub(crate) struct SharedMemory {
    descriptor: OwnedFd,
    address: usize,
    byte_count: usize,
}

impl SharedMemory {
    pub fn create(name: &str, byte_count: usize) -> io::Result<Self> {
        let descriptor = fs::memfd_create(name, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        fs::ftruncate(&descriptor, byte_count as u64)?;
        fs::fcntl_add_seals(&descriptor, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Self::map_descriptor(descriptor)
    }

    pub fn map_descriptor(descriptor: OwnedFd) -> io::Result<Self> {
        let byte_count = fs::fstat(&descriptor)?.st_size as usize;
        let address = map_aligned(byte_count, Some(descriptor.as_fd()))?;
        // SAFETY: the advice changes no contents. A core dump would allocate every page of the mapping.
        unsafe { mm::madvise(ptr::with_exposed_provenance_mut(address), byte_count, mm::Advice::LinuxDontDump).ok() };
        Ok(Self { descriptor, address, byte_count })
    }

    pub fn get_addresses(&self) -> Range<usize> {
        self.address..self.address + self.byte_count
    }

    pub fn get_descriptor(&self) -> BorrowedFd<'_> {
        self.descriptor.as_fd()
    }

    fn locate_bytes(&self, offset: usize, byte_count: usize) -> *mut u8 {
        self.get_slice::<AtomicU8>(offset, byte_count).as_ptr().cast_mut().cast()
    }

    /// The caller excludes writers of the range, or else verifies `bytes`.
    pub fn read_bytes(&self, offset: usize, bytes: &mut [u8]) {
        // SAFETY: the range is mapped, and `bytes` is outside the mapping, which lends no plain bytes.
        unsafe { ptr::copy_nonoverlapping(self.locate_bytes(offset, bytes.len()), bytes.as_mut_ptr(), bytes.len()) }
    }

    /// The caller excludes other users of the range.
    pub fn write_bytes(&self, offset: usize, bytes: &[u8]) {
        // SAFETY: as in `read_bytes`, and the mapping is writable.
        unsafe { ptr::copy_nonoverlapping(bytes.as_ptr(), self.locate_bytes(offset, bytes.len()), bytes.len()) }
    }

    /// Returns `count` values at byte `offset`. Every field of `T` must be atomic.
    pub fn get_slice<T: FromBytes + Sync>(&self, offset: usize, count: usize) -> &[T] {
        let is_in_bounds = offset <= self.byte_count && count <= (self.byte_count - offset) / size_of::<T>();
        assert!(is_in_bounds && offset.is_multiple_of(align_of::<T>()), "invalid offset={offset} or count={count}");
        // SAFETY: the range is mapped while `self` lives, and is aligned. `T` accepts any bytes and concurrent writes.
        unsafe { slice::from_raw_parts(ptr::with_exposed_provenance(self.address + offset), count) }
    }
}

impl Drop for SharedMemory {
    fn drop(&mut self) {
        // SAFETY: this is the whole mapping, and no borrow of it outlives `self`.
        unsafe { mm::munmap(ptr::with_exposed_provenance_mut(self.address), self.byte_count) }
            .expect("the range is a mapping");
    }
}
