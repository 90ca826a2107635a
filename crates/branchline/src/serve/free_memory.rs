//! Returns freed memory to the kernel (journal/control-plane.md).
//!
//! The allocator does that only during large allocations, and only for whole huge pages. A node would otherwise keep the peak
//! of its last burst of starts or flushes.

use std::time::Duration;

const PURGE_INTERVAL: Duration = Duration::from_secs(5);
const MIN_PURGE_KILOBYTES: std::ffi::c_long = 64;

/// It has its own thread, because a purge of gigabytes would delay the tasks of a runtime's worker.
pub fn start_purging() -> std::io::Result<()> {
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, MIN_PURGE_KILOBYTES);
    let purge_periodically = || {
        // `collect` does nothing in a thread that has never allocated.
        drop(std::hint::black_box(Box::new(0_u8)));
        loop {
            std::thread::sleep(PURGE_INTERVAL);
            mimalloc::collect(true);
        }
    };
    std::thread::Builder::new().name("memory-purge".into()).spawn(purge_periodically).map(drop)
}
