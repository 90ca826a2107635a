//! Lets PostgreSQL's main shared memory segment have huge pages on a host that reserves none.

#![allow(unsafe_code)]

use std::ffi::c_int;
use std::ops::Range;
use std::ptr;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use branchline_compute_shared::{Backend, HUGE_PAGE_BYTES, collapse_huge_page, map_aligned};

use crate::backend::CurrentProcess;
use crate::postgres::sys;
use crate::server::{find_server, get_server};

/// Collapsing memory that is in use blocks its users while the kernel unmaps it from each process. A server with more
/// backends than this keeps the small pages that it has.
const MAX_INTERRUPTED_BACKEND_COUNT: c_int = 32;
/// Most failures concern the buffers that are being filled at that moment.
const RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_ATTEMPT_COUNT: usize = 8;
/// `has_huge_pages` tolerates the refusal of one page in this many.
const REFUSAL_DIVISOR: usize = 32;

/// Unset if PostgreSQL got reserved huge pages.
static SEGMENT_ADDRESSES: OnceLock<Range<usize>> = OnceLock::new();

/// Returns the result of an `mmap` without an address, if it maps the main segment. That is the first anonymous shared mapping
/// after the shim has attached, and it only gets an aligned address.
pub fn map_main_segment(byte_count: usize, protection: c_int, flags: c_int) -> Option<usize> {
    let is_main_segment = (protection, flags)
        == (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_SHARED | libc::MAP_ANONYMOUS)
        && find_server().is_some()
        && SEGMENT_ADDRESSES.get().is_none();
    let start = is_main_segment.then(|| map_aligned(byte_count, None))?.ok()?;
    Some(SEGMENT_ADDRESSES.get_or_init(|| start..start + byte_count).start)
}

fn is_allocated(address: usize) -> bool {
    let mut flags = 0;
    // SAFETY: the kernel writes one byte for the one page.
    unsafe { libc::mincore(ptr::with_exposed_provenance_mut(address), 1, &mut flags) == 0 && flags & 1 != 0 }
}

/// Yields the start of each huge page that the shared memory can have.
pub fn iterate_addresses() -> impl Iterator<Item = usize> {
    let mappings = SEGMENT_ADDRESSES.get().cloned().into_iter().chain([get_server().get_addresses()]);
    mappings.flat_map(|range| (range.start..range.end - range.len() % HUGE_PAGE_BYTES).step_by(HUGE_PAGE_BYTES))
}

fn get_collapse_flag() -> &'static AtomicBool {
    // SAFETY: the first call allocates the byte from the zeroed reserve of PostgreSQL's shared memory.
    unsafe { &*sys::ShmemInitStruct(c"Branchline Huge Pages".as_ptr(), 1, &mut false).cast() }
}

/// Tells whether `collapse_shared_memory` has succeeded for nearly all pages.
pub fn has_huge_pages() -> bool {
    get_collapse_flag().load(Relaxed)
}

/// Allocates all of the server's shared memory.
pub fn collapse_shared_memory() -> Result<(), String> {
    // SAFETY: the caller is a backend, and zero selects all databases.
    let is_busy = unsafe { sys::CountDBBackends(0) } > MAX_INTERRUPTED_BACKEND_COUNT;
    let mut addresses: Vec<_> = iterate_addresses().collect();
    let max_refusal_count = addresses.len() / REFUSAL_DIVISOR;
    let mut last_error = String::new();
    for _ in 0..MAX_ATTEMPT_COUNT {
        addresses.retain(|&address| {
            let is_skipped = CurrentProcess.is_cancelled() || is_busy && is_allocated(address);
            !is_skipped && collapse_huge_page(address).map_err(|error| last_error = error.to_string()).is_err()
        });
        get_collapse_flag().fetch_or(!is_busy && addresses.len() <= max_refusal_count, Relaxed);
        if addresses.is_empty() {
            return Ok(());
        }
        std::thread::sleep(RETRY_DELAY);
    }
    Err(format!("the kernel refused {} huge pages: {last_error}", addresses.len()))
}
