//! The pipelined commit, with several WAL flushes in flight.
//!
//! PostgreSQL holds `WALWriteLock` during a flush, so a commit normally waits for the flush in progress and then for
//! its own. In this mode `fdatasync` returns at once, and each commit waits for the quorum in PostgreSQL's wait for a
//! synchronous standby, which comes before the transaction becomes visible or releases its locks. Only
//! [`early_release`](crate::early_release) moves the wait after them.
//!
//! PostgreSQL's flush position is then ahead of the quorum, and nothing may rely on it:
//!
//! - A cancel or a termination would end that wait early, so both are deferred until the commit is over.
//! - WAL senders and logical decoding read up to the flush position, so flushes wait again while any process that has
//!   read WAL is alive.
//! - `pg_prepared_xacts` shows a transaction before that wait, so flushes also wait during two-phase commands.
//! - A subscription's worker finishes prepared transactions without any hook, so flushes wait while one is alive.
//! - A user's synchronous standby needs the real wait, so flushes also wait during each commit that has one.
//! - The archiver bypasses these guards, so it excludes this mode.

#![allow(unsafe_code)]

mod standby_names;

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::{mem, ptr};

use branchline_compute_shared::{Backend, Duty, PIPELINED_COMMIT_SETTING};
use branchline_types::{Lsn, Result};

use crate::backend::CurrentProcess;
use crate::errors::raise_storage_error;
use crate::postgres::{get_setting, read_global, sys};
use crate::server::get_server;

static IS_ENABLED: AtomicBool = AtomicBool::new(false);
static IS_SUSPENDED_FOR_PROCESS: AtomicBool = AtomicBool::new(false);
static IS_SUSPENDED_FOR_TRANSACTION: AtomicBool = AtomicBool::new(false);

/// What [`begin_commit`] changed.
#[derive(Clone, Copy)]
struct SavedState {
    signal_mask: libc::sigset_t,
    synchronous_commit: c_int,
    query_cancel_pending: c_int,
    process_die_pending: c_int,
}

thread_local!(static SAVED_STATE: Cell<Option<SavedState>> = const { Cell::new(None) });

pub fn is_enabled() -> bool {
    IS_ENABLED.load(Relaxed)
}

pub fn configure_mode() {
    let is_possible = get_setting("synchronous_standby_names").is_empty()
        && get_setting("max_wal_senders") != "0"
        && get_setting("archive_mode") == "off";
    if !is_possible || get_setting(PIPELINED_COMMIT_SETTING) == "off" {
        return;
    }
    standby_names::install_hooks();
    IS_ENABLED.store(true, Relaxed);
}

/// Implements `fdatasync` of a WAL segment.
pub fn finish_flush() -> Result<()> {
    crate::promotion::observe_flush();
    crate::promotion_mark::observe_flush();
    // The agent continues the log after the shutdown checkpoint, during which this variable is set.
    let is_shutting_down = read_global!(ExitOnAnyError);
    if is_enabled() && !is_shutting_down && !get_server().is_pipelining_suspended() {
        Ok(())
    } else {
        get_server().wait_for_quorum()
    }
}

/// Makes the flush position trustworthy for the rest of the life of this process.
pub fn suspend_for_process() {
    extern "C" fn resume_pipelining(_: c_int, _: sys::Datum) {
        get_server().resume_pipelining();
    }

    // The checkpointer reads only the records of prepared transactions, into local files. The startup process reads
    // only committed WAL, and a wait at each of its flushes would add round trips to a promotion.
    if is_enabled()
        && ![sys::B_CHECKPOINTER, sys::B_STARTUP].contains(&read_global!(MyBackendType))
        && !IS_SUSPENDED_FOR_PROCESS.swap(true, Relaxed)
    {
        // SAFETY: the callback ignores its arguments.
        unsafe { sys::on_proc_exit(Some(resume_pipelining), 0) };
        get_server().suspend_pipelining();
        // This covers the flushes that did not see the suspension.
        if let Err(error) = get_server().wait_for_quorum() {
            raise_storage_error(sys::FATAL, &error);
        }
    }
}

/// Makes the flush of a two-phase record wait for the quorum.
pub fn suspend_for_transaction() {
    if is_enabled() && !IS_SUSPENDED_FOR_TRANSACTION.swap(true, Relaxed) {
        get_server().suspend_pipelining();
    }
}

unsafe fn set_synchronous_commit(level: c_int) {
    // SAFETY: this is how PostgreSQL assigns the setting.
    unsafe {
        sys::synchronous_commit = level;
        sys::assign_synchronous_commit(level, ptr::null_mut());
    }
}

/// Makes the transaction's commit record wait for a standby, without interruption.
pub fn begin_commit() {
    if !is_enabled() {
        return;
    }
    if has_user_standbys() {
        return suspend_for_transaction();
    }
    // SAFETY: the sets are initialized before use. The flags are taken after their signal handlers are blocked.
    unsafe {
        let mut blocked_signals = mem::zeroed();
        let mut signal_mask = mem::zeroed();
        libc::sigemptyset(&mut blocked_signals);
        libc::sigaddset(&mut blocked_signals, libc::SIGINT);
        libc::sigaddset(&mut blocked_signals, libc::SIGTERM);
        libc::sigprocmask(libc::SIG_BLOCK, &blocked_signals, &mut signal_mask);
        SAVED_STATE.set(Some(SavedState {
            signal_mask,
            synchronous_commit: sys::synchronous_commit,
            query_cancel_pending: (&raw mut sys::QueryCancelPending).replace(0),
            process_die_pending: (&raw mut sys::ProcDiePending).replace(0),
        }));
        set_synchronous_commit(sys::SYNCHRONOUS_COMMIT_REMOTE_FLUSH);
    }
}

/// Tells whether `begin_commit` has run in the current transaction.
pub fn is_committing() -> bool {
    SAVED_STATE.get().is_some()
}

pub fn finish_transaction() {
    if IS_SUSPENDED_FOR_TRANSACTION.swap(false, Relaxed) {
        get_server().resume_pipelining();
    }
    let Some(state) = SAVED_STATE.take() else { return };
    // SAFETY: it restores what `begin_commit` saved, while the signals are still blocked.
    unsafe {
        set_synchronous_commit(state.synchronous_commit);
        sys::QueryCancelPending |= state.query_cancel_pending;
        sys::ProcDiePending |= state.process_die_pending;
        sys::InterruptPending |= state.query_cancel_pending | state.process_die_pending;
        libc::sigprocmask(libc::SIG_SETMASK, &state.signal_mask, ptr::null_mut());
    }
}

/// Every branch has the database's `synchronous_standby_names`, but those replicas follow only the branch of `writes`. An
/// endpoint's session can arrive before the duty, and can still commit after it.
fn has_user_standbys() -> bool {
    let may_serve_writes = || {
        get_server().get_routing().ok().is_none_or(|routing| routing.has_had_duty(Duty::ReplicateExternally))
            || !get_setting("branchline.endpoint").is_empty()
    };
    (!is_enabled() || get_server().has_user_standbys()) && may_serve_writes()
}

/// Runs before the process sleeps. If it is waiting for a standby that it does not have, waits for the quorum instead and returns true.
/// `try_early_commit` gets the commit's LSN, and tells whether that wait may come later.
pub fn replace_standby_wait(try_early_commit: fn(Lsn) -> bool) -> bool {
    let process = read_global!(MyProc);
    // SAFETY: `MyProc` is null or this process's entry. Leaving the queue first keeps WAL senders from changing it.
    unsafe {
        if process.is_null()
            || sys::PGPROC::syncRepState.read_value(process) != sys::SYNC_REP_WAITING
            || (!is_committing() && has_user_standbys())
        {
            return false;
        }
        let lsn = Lsn(sys::PGPROC::waitLSN.read_value(process));
        sys::SyncRepCleanupAtProcExit();
        if !try_early_commit(lsn) {
            CurrentProcess.flush_wal(lsn);
        }
        sys::PGPROC::syncRepState.write_value(process, sys::SYNC_REP_WAIT_COMPLETE);
    }
    true
}
