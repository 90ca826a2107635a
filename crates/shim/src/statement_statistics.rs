//! Makes `pg_stat_statements` write the file that it otherwise writes only at a shutdown, and loads at a start.
//!
//! Its own exit callback writes the file, so the shim depends on none of its private structures.

#![allow(unsafe_code)]

use std::ffi::{CStr, c_int};
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::{mem, ptr};

use crate::interception::{Call, Interception, define_interceptions};
use crate::postgres::{borrow_text, sys};

/// They are installed in each library when it is loaded.
pub static IMPORTS: &[Interception] = define_interceptions!(observe_exit_callback => [on_shmem_exit]);

const LOCK_NAME: &CStr = c"pg_stat_statements";
const QUERY_TEXT_PATH: &[u8] = b"pg_stat_tmp/pgss_query_texts.stat";

type ExitCallback = unsafe extern "C" fn(c_int, sys::Datum);

static EXIT_CALLBACK: OnceLock<ExitCallback> = OnceLock::new();
static HAS_RUN_CALLBACK: AtomicBool = AtomicBool::new(false);

fn observe_exit_callback(call: Call) -> usize {
    let address = ptr::with_exposed_provenance(call.arguments[0]);
    // SAFETY: the structure consists of pointers, and the first argument is an exit callback.
    unsafe {
        let mut info: libc::Dl_info = mem::zeroed();
        libc::dladdr(address, &mut info);
        if borrow_text(info.dli_fname).ends_with(b"/pg_stat_statements.so") {
            EXIT_CALLBACK.get_or_init(|| mem::transmute::<*const libc::c_void, ExitCallback>(address));
        }
    }
    call.run_original()
}

/// The callback ends by removing the query texts, which the running server still needs.
///
/// # Safety
/// `path` is null or a C string.
pub unsafe fn must_keep_file(path: *const libc::c_char) -> bool {
    // SAFETY: the caller guarantees it.
    HAS_RUN_CALLBACK.load(Relaxed) && unsafe { borrow_text(path) } == QUERY_TEXT_PATH
}

/// Does nothing unless the server has preloaded the extension.
pub fn write_file() {
    let Some(callback) = EXIT_CALLBACK.get() else { return };
    HAS_RUN_CALLBACK.store(true, Relaxed);
    // SAFETY: the extension has requested this lock. In the shared mode, entries and texts stay, and statements are counted.
    unsafe {
        let lock = sys::GetNamedLWLockTranche(LOCK_NAME.as_ptr()).cast();
        sys::LWLockAcquire(lock, sys::LW_SHARED);
        callback(0, 0);
        sys::LWLockRelease(lock);
    }
}
