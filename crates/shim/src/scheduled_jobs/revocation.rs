//! This process's admission, which it publishes while a pause must end it. The agent then sends SIGTERM.

use std::cell::Cell;
use std::ffi::c_int;
use std::mem;
use std::sync::Once;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use branchline_compute_shared::JobAdmission;
use rustix::process::getpid;

use super::find_extension_worker;
use super::launcher::find_launcher;
use crate::errors::{ADMIN_SHUTDOWN, raise_error};
use crate::postgres::sys;
use crate::server::get_server;

/// The version of `ScheduledJobs` at this process's last admission. It is zero before the first.
static ADMITTED_VERSION: AtomicU64 = AtomicU64::new(0);
/// The process waits for its admission.
pub static IS_WAITING: AtomicBool = AtomicBool::new(false);
static EXTENSION_HANDLER: AtomicUsize = AtomicUsize::new(libc::SIG_DFL);

thread_local!(static SLOT_INDEX: Cell<Option<usize>> = const { Cell::new(None) });

pub fn is_published() -> bool {
    SLOT_INDEX.get().is_some()
}

pub fn is_revoked() -> bool {
    get_server().is_job_admission_revoked(ADMITTED_VERSION.load(Relaxed))
}

pub fn renew_admission(version: u64) {
    if ADMITTED_VERSION.swap(version, Relaxed) != version {
        remove_admission();
    }
    publish_admission();
}

pub fn publish_admission() {
    extern "C" fn handle_exit(_: c_int, _: sys::Datum) {
        remove_admission();
    }

    static EXIT_CALLBACK: Once = Once::new();
    if is_published() {
        return;
    }
    // SAFETY: the callback ignores its arguments.
    EXIT_CALLBACK.call_once(|| unsafe { sys::on_proc_exit(Some(handle_exit), 0) });
    if find_extension_worker().is_some() {
        wrap_termination_handler();
    }
    let session_pid =
        find_launcher().filter(|launcher| launcher.is_client).map_or(0, |launcher| launcher.pid.as_raw_pid());
    let admission = JobAdmission { pid: getpid().as_raw_pid(), session_pid, version: ADMITTED_VERSION.load(Relaxed) };
    SLOT_INDEX.set(get_server().publish_job_admission(admission));
    if !is_published() {
        raise_error(sys::FATAL, ADMIN_SHUTDOWN, "too many processes of scheduled jobs are running".to_owned());
    }
}

pub fn remove_admission() {
    if let Some(index) = SLOT_INDEX.take() {
        get_server().remove_job_admission(index);
    }
}

/// An extension's handler may only set a flag for its own loop, which then exits with 0 and so prevents a restart.
pub fn wrap_termination_handler() {
    extern "C" fn handle_termination(signal: c_int) {
        // SAFETY: both functions are handlers of this signal.
        unsafe {
            match EXTENSION_HANDLER.load(Relaxed) {
                handler if handler == libc::SIG_DFL || IS_WAITING.load(Relaxed) || is_revoked() => sys::die(signal),
                libc::SIG_IGN => {}
                handler => mem::transmute::<usize, extern "C" fn(c_int)>(handler)(signal),
            }
        }
    }

    let wrapper = handle_termination as *const () as usize;
    // SAFETY: the structure consists of integers, and outlives the calls.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(libc::SIGTERM, std::ptr::null(), &mut action);
        if action.sa_sigaction != wrapper {
            EXTENSION_HANDLER.store(mem::replace(&mut action.sa_sigaction, wrapper), Relaxed);
            libc::sigaction(libc::SIGTERM, &action, std::ptr::null_mut());
        }
    }
}
