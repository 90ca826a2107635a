//! Fills the page tables, which `fork` does not copy for program text and shared memory, and allocates the private
//! memory that a first transaction uses.

use std::ffi::{c_int, c_void};
use std::hint::black_box;
use std::ops::Range;
use std::{ptr, slice};

use super::steps::StepRunner;
use crate::huge_pages;
use crate::postgres::borrow_text;

const MEMORY_PAGE_BYTES: usize = 4096;
/// An executor's state, and the buffers and the decompressor for a first page server's reply.
const HEAP_BYTES: usize = 768 << 10;
/// Below the size from which `malloc` gives a block its own mapping.
const HEAP_BLOCK_BYTES: usize = 32 << 10;
const STACK_BYTES: usize = 96 << 10;
/// The libraries that most transactions run. Others, such as LLVM and ICU's data, are large and sparsely used.
const LIBRARY_NAMES: [&[u8]; 4] = [b"/libbranchline_shim.so", b"/plpgsql.so", b"/libc.so.6", b"/libm.so.6"];

fn populate_range(addresses: Range<usize>, advice: c_int) {
    let start = addresses.start - addresses.start % MEMORY_PAGE_BYTES;
    // SAFETY: populating changes no contents. After a failure, the pages are mapped at their first use.
    unsafe { libc::madvise(ptr::with_exposed_provenance_mut(start), addresses.end - start, advice) };
}

unsafe extern "C" fn populate_object(info: *mut libc::dl_phdr_info, _: usize, _: *mut c_void) -> c_int {
    // SAFETY: the dynamic linker passes an object's description, with `dlpi_phnum` program headers.
    let (info, path, headers) = unsafe {
        (&*info, borrow_text((*info).dlpi_name), slice::from_raw_parts((*info).dlpi_phdr, (*info).dlpi_phnum.into()))
    };
    // The executable has no path.
    if path.is_empty() || LIBRARY_NAMES.iter().any(|name| path.ends_with(name)) {
        for header in headers.iter().filter(|header| header.p_type == libc::PT_LOAD) {
            let start = (info.dlpi_addr + header.p_vaddr) as usize;
            populate_range(start..start + header.p_filesz as usize, libc::MADV_POPULATE_READ);
        }
    }
    0
}

/// On a virtual machine, faults on new pages took a third of the first transactions' CPU time (journal/swap-stalls.md).
#[inline(never)]
fn populate_private_memory() {
    black_box(&mut [1u8; STACK_BYTES]);
    let allocate_block = |_| black_box(vec![1u8; HEAP_BLOCK_BYTES]);
    let blocks: Vec<_> = (0..HEAP_BYTES / HEAP_BLOCK_BYTES).map(allocate_block).collect();
    // `free` returns the top of the heap to the kernel, so the highest block stays allocated.
    std::mem::forget(blocks.into_iter().max_by_key(|block| block.as_ptr()));
}

pub fn populate_page_tables(runner: &StepRunner) {
    populate_private_memory();
    // SAFETY: the callback needs no argument.
    unsafe { libc::dl_iterate_phdr(Some(populate_object), ptr::null_mut()) };
    let mut has_huge_pages = false;
    runner.run_step(|| has_huge_pages = huge_pages::has_huge_pages());
    // With small pages, this would take time and memory in proportion to connections times buffers.
    if has_huge_pages {
        huge_pages::iterate_addresses()
            .for_each(|address| populate_range(address..address + 1, libc::MADV_POPULATE_READ));
    }
}
