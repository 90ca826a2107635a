//! Shared mappings with 2 MB pages, on hosts that reserve none and leave `shmem_enabled` at its default.
//!
//! Every process has its own page tables. With 4 kB pages, each new backend takes thousands of faults on memory that the
//! others have long used, and must unmap as many pages at its exit (journal/swap-dips.md).

#![allow(unsafe_code)]

use std::ffi::c_void;
use std::os::fd::BorrowedFd;
use std::{io, ptr};

use rustix::mm::{self, Advice, MapFlags, ProtFlags};

pub const HUGE_PAGE_BYTES: usize = 2 << 20;
const SMALL_PAGE_BYTES: usize = 4 << 10;

fn convert_to_pointer(address: usize) -> *mut c_void {
    ptr::with_exposed_provenance_mut(address)
}

/// Maps `file`, or anonymous shared memory, for reading and writing at a multiple of `HUGE_PAGE_BYTES`.
pub fn map_aligned(byte_count: usize, file: Option<BorrowedFd>) -> io::Result<usize> {
    let protection = ProtFlags::READ | ProtFlags::WRITE;
    let flags = MapFlags::SHARED | MapFlags::FIXED;
    let reserved_bytes = byte_count.next_multiple_of(SMALL_PAGE_BYTES) + HUGE_PAGE_BYTES;
    // SAFETY: the kernel chooses an unused range, and the other calls affect only that range.
    unsafe {
        let start = mm::mmap_anonymous(ptr::null_mut(), reserved_bytes, ProtFlags::empty(), MapFlags::PRIVATE)?;
        let start = start.expose_provenance();
        let address = start.next_multiple_of(HUGE_PAGE_BYTES);
        let result = match file {
            Some(file) => mm::mmap(convert_to_pointer(address), byte_count, protection, flags, file, 0),
            None => mm::mmap_anonymous(convert_to_pointer(address), byte_count, protection, flags),
        };
        let end = if result.is_ok() { address + byte_count.next_multiple_of(SMALL_PAGE_BYTES) } else { address };
        for unused in [start..address, end..start + reserved_bytes].into_iter().filter(|range| !range.is_empty()) {
            mm::munmap(convert_to_pointer(unused.start), unused.len())?;
        }
        Ok(result?.expose_provenance())
    }
}

/// Allocates the huge page at `address`, in a mapping from [`map_aligned`], for every process that shares it. Contents
/// do not change. It fails before Linux 6.1, if another process holds one of the small pages at that moment, and if the
/// kernel cannot free a contiguous block.
pub fn collapse_huge_page(address: usize) -> io::Result<()> {
    // The kernel does not collapse a range without any page.
    // SAFETY: the advice changes no contents.
    unsafe { mm::madvise(convert_to_pointer(address), SMALL_PAGE_BYTES, Advice::LinuxPopulateRead)? };
    // SAFETY: the advice changes no contents.
    let result = unsafe { libc::madvise(convert_to_pointer(address), HUGE_PAGE_BYTES, libc::MADV_COLLAPSE) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
