//! Makes the kernel delete the postmaster's System V segment when its last process exits, however it exits.
//!
//! Stock PostgreSQL deletes a killed postmaster's segment at the next start in the same data directory. Here no
//! directory is used twice, so the segments would accumulate up to `kernel.shmmni`, at which no server can start.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::ptr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::server::find_server;

static HAS_MAIN_SEGMENT: AtomicBool = AtomicBool::new(false);

/// The main segment is the first one after the shim has attached. Children inherit it, so none looks up its key.
#[unsafe(no_mangle)]
unsafe extern "C" fn shmat(segment_id: c_int, address: *const c_void, flags: c_int) -> *mut c_void {
    // SAFETY: the arguments are the caller's.
    let result = unsafe { libc::syscall(libc::SYS_shmat, segment_id, address, flags) };
    if result != -1 && find_server().is_some() && !HAS_MAIN_SEGMENT.swap(true, Relaxed) {
        // SAFETY: neither call changes an existing mapping. The second attachment keeps `segment_id` valid for
        // PostgreSQL's own deletion, which follows its detachment.
        unsafe {
            libc::syscall(libc::SYS_shmat, segment_id, ptr::null::<c_void>(), libc::SHM_RDONLY);
            libc::shmctl(segment_id, libc::IPC_RMID, ptr::null_mut());
        }
    }
    ptr::with_exposed_provenance_mut(result as usize)
}
