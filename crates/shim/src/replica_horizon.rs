//! The process that keeps vacuum from removing the rows that read replicas need.
//!
//! Like a WAL sender with feedback, it has an `xmin` but no database and no transaction. So it blocks no DDL, conflicts
//! with no replay, and lasts through a promotion. Unlike a WAL sender, it leaves commits pipelined.

#![allow(unsafe_code)]

use crate::errors::{UNABLE_TO_CONNECT, raise_error};
use crate::postgres::{read_global, sys};

/// Reads little-endian XIDs from the agent's connection until it closes, and holds the latest one.
pub fn hold_horizon() -> ! {
    // SAFETY: the process has a `PGPROC` that is not in the array yet. Its fields change under `ProcArrayLock`.
    unsafe {
        sys::InitProcessPhase2();
        // The caller was about to do this, and a shutdown waits until SIGTERM has ended the process.
        libc::pthread_sigmask(libc::SIG_SETMASK, (&raw const sys::UnBlockSig).cast(), std::ptr::null_mut());
        let process = read_global!(MyProc);
        let lock = read_global!(MainLWLockArray).byte_add(sys::PROC_ARRAY_LOCK_INDEX * sys::LWLOCK_PADDED_SIZE).cast();
        let mut xid = [0; 4];
        sys::pq_startmsgread();
        while sys::pq_getbytes(xid.as_mut_ptr().cast(), xid.len()) == 0 {
            sys::LWLockAcquire(lock, sys::LW_EXCLUSIVE);
            let index = sys::PGPROC::pgxactoff.read_value(process) as usize;
            *sys::PROC_HDR::statusFlags.read_value(sys::ProcGlobal).add(index) = sys::PROC_AFFECTS_ALL_HORIZONS;
            sys::PGPROC::statusFlags.write_value(process, sys::PROC_AFFECTS_ALL_HORIZONS);
            sys::PGPROC::xmin.write_value(process, u32::from_le_bytes(xid));
            sys::LWLockRelease(lock);
            crate::server::get_server().record_held_horizon();
        }
    }
    raise_error(sys::FATAL, UNABLE_TO_CONNECT, "the agent's login ends, because no read replica is left".to_owned())
}
