//! The agent's logins for the cases in which users have made an ordinary login fail or wait.

#![allow(unsafe_code)]

use std::ffi::{CString, c_int, c_void};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use branchline_compute_shared::Backend;
use branchline_postgres_format::TIME_BARRIER_NAME;
use branchline_types::{AGENT_BARRIER_USER, AGENT_HORIZON_USER, AGENT_LOCKS_USER, AGENT_OVERRIDE_USER, Lsn};

use crate::backend::CurrentProcess;
use crate::errors::{UNABLE_TO_CONNECT, raise_error};
use crate::postgres::{borrow_text, is_in_recovery, read_global, sys};

static HAS_BEGUN_LOGIN: AtomicBool = AtomicBool::new(false);

#[unsafe(no_mangle)]
unsafe extern "C" fn sigprocmask(mode: c_int, mask: *const libc::sigset_t, old_mask: *mut libc::sigset_t) -> c_int {
    crate::agent_slots::select_backend_type();
    begin_login(mask);
    // SAFETY: the arguments are the caller's. The two functions differ only in how they return an error.
    unsafe {
        let error_number = libc::pthread_sigmask(mode, mask, old_mask);
        if error_number == 0 {
            return 0;
        }
        *libc::__errno_location() = error_number;
    }
    -1
}

/// Runs before each change of the signal mask to `mask`. A backend unblocks signals just before `InitPostgres`, when it can
/// write WAL and has not touched a catalog.
fn begin_login(mask: *const libc::sigset_t) {
    let port = read_global!(MyProcPort);
    if mask.cast() != &raw const sys::UnBlockSig
        || port.is_null()
        || read_global!(MyProc).is_null()
        || HAS_BEGUN_LOGIN.swap(true, Relaxed)
    {
        return;
    }
    crate::session_state::clear_announcement_flag();
    // SAFETY: the port lives as long as the process, and both fields are null or C strings.
    let [host, user] =
        [sys::Port::remote_host, sys::Port::user_name].map(|field| unsafe { borrow_text(field.read_value(port)) });
    if host == b"[local]" && user == AGENT_OVERRIDE_USER.as_bytes() {
        // SAFETY: the process has one thread. It replaces the hooks of users' libraries, which could refuse the login.
        unsafe { sys::ClientAuthentication_hook = Some(override_login) };
    } else if host == b"[local]" && user == AGENT_BARRIER_USER.as_bytes() && !is_in_recovery() {
        write_time_barrier();
        raise_error(sys::FATAL, UNABLE_TO_CONNECT, "the agent's login ends after its time barrier".to_owned());
    } else if host == b"[local]" && user == AGENT_LOCKS_USER.as_bytes() {
        raise_error(sys::FATAL, UNABLE_TO_CONNECT, format_exclusive_locks());
    } else if host == b"[local]" && user == AGENT_HORIZON_USER.as_bytes() {
        crate::replica_horizon::hold_horizon();
    } else if host != b"[local]" {
        crate::replica::admission::begin_login();
    }
}

fn format_exclusive_locks() -> String {
    let mut count = 0;
    // SAFETY: it reads only shared memory, and needs no transaction.
    let locks = unsafe { sys::GetRunningTransactionLocks(&mut count) };
    // SAFETY: the array has `count` elements.
    let format_lock = |index| unsafe {
        let lock = locks.byte_add(index * sys::STANDBY_LOCK_SIZE);
        let pid = sys::BackendXidGetPid(sys::xl_standby_lock::xid.read_value(lock));
        format!("{pid}:{} ", sys::xl_standby_lock::relOid.read_value(lock))
    };
    (0..count as usize).map(format_lock).collect()
}

fn write_time_barrier() {
    let name = CString::new(TIME_BARRIER_NAME).expect("the name has no NUL").into_raw();
    // SAFETY: neither function needs a transaction or a database. The first logs the next XID, and the second the time.
    CurrentProcess.flush_wal(Lsn(unsafe {
        sys::LogStandbySnapshot();
        sys::XLogRestorePoint(name)
    }));
}

/// In single-user mode PostgreSQL ignores `rolcanlogin`, `datallowconn` and the settings of roles and databases. So the rest
/// of the login's transaction runs with that mode's flag.
unsafe extern "C" fn override_login(port: *mut sys::Port, _: c_int) {
    // SAFETY: the login's transaction is open. `InitPostgres` reads the user name from the port's buffer, which has room for
    // any name.
    unsafe {
        let name = borrow_text(sys::GetUserNameFromId(sys::BOOTSTRAP_SUPERUSERID, false));
        let buffer = sys::Port::user_name.read_value(port);
        buffer.copy_from_nonoverlapping(name.as_ptr().cast(), name.len() + 1);
        sys::RegisterXactCallback(Some(end_override), std::ptr::null_mut());
        sys::IsUnderPostmaster = false;
    }
}

extern "C" fn end_override(_: sys::XactEvent, _: *mut c_void) {
    // SAFETY: the process has one thread.
    unsafe { sys::IsUnderPostmaster = true };
}
