//! Runs many simulated processes deterministically inside one real process.
//!
//! This executable defines the C library functions through which Rust programs read clocks and randomness, start
//! threads, block and connect. They let one thread run at a time, so production code runs unchanged, with its own Tokio
//! runtime and threads, and the seed alone decides the interleaving. Time advances only when every thread is blocked.
//! Threads outside the simulation reach the real functions.
#![allow(unsafe_code)]

/// Calls the C library's definition of a function that this module replaces.
///
/// A new thread runs it beside its creator. It takes no lock, because a contended one would call the replaced `syscall`,
/// and recurse until the stack overflows.
macro_rules! call_libc {
    ($name:ident($($argument:expr),*) as $signature:ty) => {{
        use std::sync::atomic::{AtomicUsize, Ordering};
        static ADDRESS: AtomicUsize = AtomicUsize::new(0);
        let name = concat!(stringify!($name), "\0");
        let mut address = ADDRESS.load(Ordering::Relaxed);
        if address == 0 {
            address = libc::dlsym(libc::RTLD_NEXT, name.as_ptr().cast()) as usize;
            ADDRESS.store(address, Ordering::Relaxed);
        }
        std::mem::transmute::<usize, $signature>(address)($($argument),*)
    }};
}

/// Replaces C library functions. Inside the simulation the body runs, and can call the original as `$original`.
macro_rules! replace_functions {
    ($(fn $name:ident($($argument:ident: $kind:ty),*) -> $result:ty = |$original:ident| $body:expr;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $kind),*) -> $result {
            // SAFETY: The declaration matches the C library's, and the caller upholds that function's contract.
            unsafe {
                let $original = |$($argument: $kind),*| {
                    call_libc!($name($($argument),*) as unsafe extern "C" fn($($kind),*) -> $result)
                };
                if $crate::system::scheduler::is_simulated_thread() { $body } else { $original($($argument),*) }
            }
        }
    )*};
}

mod disks;
mod scheduler;
mod sockets;
mod threads;

pub use self::disks::discard_unsynced_writes;
pub use self::scheduler::{
    ProcessId, get_elapsed_time, get_process, kill_process, set_clock_offset, set_paused, spawn_process,
    start_scheduler,
};
pub use self::sockets::{OutgoingConnection, receive_connections};

/// The wall clock of every process at the start, in seconds since 1970.
pub const START_UNIX_SECONDS: u64 = 1_800_000_000;

/// Returns the result of a failed C function.
fn fail_with_errno<T: From<i8>>(errno: libc::c_int) -> T {
    // SAFETY: The C library returns the address of this thread's `errno`.
    unsafe { *libc::__errno_location() = errno };
    T::from(-1)
}
