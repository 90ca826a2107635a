//! Gives the agent's sessions process slots that clients cannot occupy, and that do not count in `max_connections`.
//!
//! `InitProcess` selects a free list by `MyBackendType`. The list of autovacuum and the special workers has
//! `autovacuum_worker_slots + 2` entries, of which a primary uses at most `autovacuum_max_workers + 1`. So a session of
//! the agent has a special worker's type during that call, and its slot returns to that list at its exit.
//!
//! No hook runs near `InitProcess`, but PostgreSQL sets the signal mask just before and just after it.

#![allow(unsafe_code)]

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use branchline_compute_shared::AGENT_APPLICATION_NAME;

use crate::postgres::{borrow_text, read_global, sys};

static HAS_CHANGED_BACKEND_TYPE: AtomicBool = AtomicBool::new(false);

pub fn is_agent_session() -> bool {
    let port = read_global!(MyProcPort);
    // SAFETY: the port lives as long as the process, and both fields are null or C strings.
    !port.is_null()
        && unsafe {
            borrow_text(sys::Port::remote_host.read_value(port)) == b"[local]"
                && borrow_text(sys::Port::application_name.read_value(port)) == AGENT_APPLICATION_NAME.as_bytes()
        }
}

/// Runs before each change of the signal mask.
pub fn select_backend_type() {
    let has_slot = !read_global!(MyProc).is_null();
    let backend_type = match (read_global!(MyBackendType), has_slot) {
        (sys::B_BACKEND, false) if is_agent_session() && !HAS_CHANGED_BACKEND_TYPE.swap(true, Relaxed) => {
            sys::B_SLOTSYNC_WORKER
        }
        (sys::B_SLOTSYNC_WORKER, true) if HAS_CHANGED_BACKEND_TYPE.load(Relaxed) => sys::B_BACKEND,
        _ => return,
    };
    // SAFETY: the process has one thread.
    unsafe { sys::MyBackendType = backend_type };
}
