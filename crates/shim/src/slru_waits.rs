//! Lets an interrupt end the wait for another process that is loading the same SLRU page from a page server.
//!
//! The loader holds the lightweight lock of the page's buffer, and PostgreSQL's wait for that is not interruptible. The waiter
//! therefore leaves the lock's queue itself, and raises the error that the loader would. Every caller expects an error there.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::sync::LazyLock;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::{Instant, SystemTime};

use branchline_compute_shared::{Backend, CANCEL_DELAY};
use branchline_types::Error;

use crate::backend::CurrentProcess;
use crate::errors::{IO_ERROR, record_io_error};
use crate::postgres::sys::{self, LWLock, PGPROC};
use crate::postgres::{get_wait_event, read_global};
use crate::server::{find_server, get_server};

/// The spinlock of a lock's queue. It is private to `lwlock.c`, so no header can check it.
const LW_FLAG_LOCKED: u32 = 1 << 29;
const BUFFER_TRANCHES: [usize; 4] = [
    sys::XACT_BUFFER_TRANCHE,
    sys::COMMIT_TIMESTAMP_BUFFER_TRANCHE,
    sys::MULTIXACT_OFFSET_BUFFER_TRANCHE,
    sys::MULTIXACT_MEMBER_BUFFER_TRANCHE,
];
const NO_PROCESS: c_int = -1;

type WaitFunction = unsafe extern "C" fn(*mut libc::sem_t) -> c_int;

/// `proclist_node`, with process numbers.
#[repr(C)]
#[derive(Clone, Copy)]
struct QueueLink {
    next: c_int,
    previous: c_int,
}

/// `proclist_head`.
#[repr(C)]
struct Queue {
    head: c_int,
    tail: c_int,
}

/// An error in a critical section, such as a commit's status update, would stop the server.
fn must_end_wait() -> bool {
    read_global!(CritSectionCount) == 0 && CurrentProcess.is_cancelled()
}

/// Runs periodically while this process waits for a segment. Returns whether that wait must end.
pub fn poll_load() -> bool {
    unsafe extern "C" fn publish_lock(lock: *mut LWLock, _: sys::LWLockMode, _: *mut c_void) {
        // SAFETY: the lock is held.
        if BUFFER_TRANCHES.contains(&unsafe { LWLock::tranche.read_value(lock) }.into()) {
            get_server().publish_slru_lock(lock.expose_provenance());
        }
    }
    // SAFETY: it only reads this process's list of locks.
    unsafe { sys::ForEachLWLockHeldByMe(Some(publish_lock), std::ptr::null_mut()) };
    must_end_wait()
}

/// Returns whether this process was in the queue of `lock`. A release accepts an empty queue with its flags still set.
///
/// # Safety
/// `lock` is in shared memory.
unsafe fn leave_queue(lock: *mut LWLock) -> bool {
    // SAFETY: the spinlock protects the queue and the links of its processes, as in `LWLockDequeueSelf`.
    unsafe {
        let processes = sys::PROC_HDR::allProcs.read_value(read_global!(ProcGlobal));
        let get_link = |number: c_int| {
            processes.byte_add(number as usize * sys::PROCESS_SIZE + sys::LWLOCK_LINK_OFFSET).cast::<QueueLink>()
        };
        let state = AtomicU32::from_ptr(lock.byte_add(sys::LWLOCK_STATE_OFFSET).cast());
        if state.fetch_or(LW_FLAG_LOCKED, Acquire) & LW_FLAG_LOCKED != 0 {
            return false;
        }
        let queue = lock.byte_add(sys::LWLOCK_QUEUE_OFFSET).cast::<Queue>();
        let mut number = (*queue).head;
        while number != NO_PROCESS && number != read_global!(MyProcNumber) {
            number = (*get_link(number)).next;
        }
        if number != NO_PROCESS {
            let QueueLink { next, previous } = get_link(number).replace(QueueLink { next: 0, previous: 0 });
            *if previous == NO_PROCESS { &raw mut (*queue).head } else { &raw mut (*get_link(previous)).next } = next;
            *if next == NO_PROCESS { &raw mut (*queue).tail } else { &raw mut (*get_link(next)).previous } = previous;
            PGPROC::lwWaiting.write_value(read_global!(MyProc), sys::LW_WS_NOT_WAITING);
        }
        state.fetch_and(!LW_FLAG_LOCKED, Release);
        number != NO_PROCESS
    }
}

/// The report becomes that of the pending interrupt. It has PostgreSQL's routine, because the client has caused it.
fn raise_read_error() {
    record_io_error(&Error::unavailable("the read was cancelled while another one waited for a page server"));
    // SAFETY: this is the sequence of `ereport`, and no value with a destructor is live.
    unsafe {
        if sys::errstart(sys::ERROR, std::ptr::null()) {
            sys::errcode(IO_ERROR.0);
            sys::errmsg_internal(c"could not access status of transaction".as_ptr());
            sys::errfinish(c"slru.c".as_ptr(), 0, c"SimpleLruWaitIO".as_ptr());
        }
    }
}

/// An extension's thread can wait for another semaphore meanwhile.
fn is_waiting_for_buffer(semaphore: *mut libc::sem_t) -> bool {
    let process = read_global!(MyProc);
    find_server().is_some()
        && !process.is_null()
        // SAFETY: the structure is in shared memory.
        && unsafe { PGPROC::sem.read_value(process) }.cast() == semaphore
        && BUFFER_TRANCHES.iter().any(|&tranche| get_wait_event() == sys::PG_WAIT_LWLOCK | tranche as u32)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sem_wait(semaphore: *mut libc::sem_t) -> c_int {
    // SAFETY: libc's function has this type.
    static NEXT_FUNCTION: LazyLock<Option<WaitFunction>> =
        LazyLock::new(|| unsafe { std::mem::transmute(libc::dlsym(libc::RTLD_NEXT, c"sem_wait".as_ptr())) });
    if !is_waiting_for_buffer(semaphore) {
        // SAFETY: the argument is the caller's.
        return unsafe { NEXT_FUNCTION.expect("libc has sem_wait")(semaphore) };
    }
    let start_time = Instant::now();
    loop {
        let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() + CANCEL_DELAY / 4;
        let deadline = libc::timespec { tv_sec: time.as_secs() as _, tv_nsec: time.subsec_nanos().into() };
        // SAFETY: the semaphore is the caller's, and a lock keeps its address in every process while the server runs.
        unsafe {
            let result = libc::sem_timedwait(semaphore, &deadline);
            if result == 0 || ![libc::ETIMEDOUT, libc::EINTR].contains(&*libc::__errno_location()) {
                return result;
            }
            let has_left_queue = start_time.elapsed() >= CANCEL_DELAY
                && must_end_wait()
                && get_server()
                    .iterate_slru_locks()
                    .any(|lock| leave_queue(std::ptr::with_exposed_provenance_mut(lock)));
            if has_left_queue {
                raise_read_error();
            }
        }
    }
}
