//! Lets PostgreSQL's main shared memory segment have huge pages on a host that reserves none.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::ptr;
use std::sync::OnceLock;

use branchline_compute_shared::{Backend, HUGE_PAGE_BYTES, collapse_huge_page, map_aligned};

use crate::postgres::{CurrentProcess, sys};
use crate::startup::{find_server, get_server};

/// Collapsing memory that is in use blocks its users while the kernel unmaps it from each process. A server with more
/// backends than this keeps the small pages that it has.
const MAX_INTERRUPTED_BACKEND_COUNT: c_int = 32;
/// A page that another process keeps busy can stay small, and a few of them are not worth a warning.
const TOLERATED_FAILURE_COUNT: usize = 4;

/// Unset if PostgreSQL got reserved huge pages.
static SEGMENT_ADDRESSES: OnceLock<Range<usize>> = OnceLock::new();

/// The main segment is the first anonymous shared mapping after the shim has attached. It only gets an aligned address.
#[unsafe(no_mangle)]
unsafe extern "C" fn mmap(
    address: *mut c_void,
    byte_count: usize,
    protection: c_int,
    flags: c_int,
    descriptor: c_int,
    offset: libc::off_t,
) -> *mut c_void {
    if address.is_null()
        && (protection, flags) == (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_SHARED | libc::MAP_ANONYMOUS)
        && find_server().is_some()
        && SEGMENT_ADDRESSES.get().is_none()
        && let Ok(start) = map_aligned(byte_count, None)
    {
        SEGMENT_ADDRESSES.get_or_init(|| start..start + byte_count);
        return ptr::with_exposed_provenance_mut(start);
    }
    // SAFETY: the arguments are the caller's.
    let result = unsafe { libc::syscall(libc::SYS_mmap, address, byte_count, protection, flags, descriptor, offset) };
    ptr::with_exposed_provenance_mut(result as usize)
}

fn is_allocated(address: usize) -> bool {
    let mut flags = 0;
    // SAFETY: the kernel writes one byte for the one page.
    unsafe { libc::mincore(ptr::with_exposed_provenance_mut(address), 1, &mut flags) == 0 && flags & 1 != 0 }
}

/// Allocates all of the server's shared memory.
pub fn collapse_shared_memory() -> Result<(), String> {
    // SAFETY: the caller is a backend, and zero selects all databases.
    let is_busy = unsafe { sys::CountDBBackends(0) } > MAX_INTERRUPTED_BACKEND_COUNT;
    let mappings = SEGMENT_ADDRESSES.get().cloned().into_iter().chain([get_server().get_addresses()]);
    let errors: Vec<_> = mappings
        .flat_map(|range| (range.start..range.end - range.len() % HUGE_PAGE_BYTES).step_by(HUGE_PAGE_BYTES))
        .take_while(|_| !CurrentProcess.is_cancelled())
        .filter(|address| !(is_busy && is_allocated(*address)))
        .filter_map(|address| collapse_huge_page(address).err())
        .collect();
    errors
        .get(TOLERATED_FAILURE_COUNT)
        .map_or(Ok(()), |error| Err(format!("the kernel refused {} huge pages: {error}", errors.len())))
}
