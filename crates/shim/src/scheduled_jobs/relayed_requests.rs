//! The requests that wait for another connection, which can commit what a job has sent through a proxy.
//!
//! Only its client's disconnection shows that a request was a paused job's, and a waiting backend does not notice that. So it
//! looks for it during the wait. Its exit then closes the other connection, whose backend refuses to commit.

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::Once;
use std::time::{Duration, Instant};

use branchline_compute_shared::JobAdmission;
use rustix::process::getpid;

use super::gateway_connections::{get_input_version, is_request_abandoned};
use super::is_extension_process;
use crate::postgres::{find_client_socket, read_global, sys};
use crate::server::{find_server, get_server};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

thread_local!(static SLOT_INDEX: Cell<Option<usize>> = const { Cell::new(None) });

/// Runs before each `epoll_wait`. It can wait for `epoll` itself, and returns what remains of `timeout_millis`.
pub fn watch_client(epoll: c_int, timeout_millis: c_int) -> c_int {
    if timeout_millis == 0
        || read_global!(ActivePortal).is_null()
        || !crate::outbound_sockets::has_created_socket()
        || find_server().and(find_client_socket()).is_none()
        || is_extension_process()
        || rustix::thread::gettid() != getpid()
    {
        return timeout_millis;
    }
    publish_request();
    let deadline = u64::try_from(timeout_millis).ok().map(|millis| Instant::now() + Duration::from_millis(millis));
    let get_remaining_time = || deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
    while get_remaining_time().is_none_or(|time| time > POLL_INTERVAL) && read_global!(ProcDiePending) == 0 {
        let mut descriptor = libc::pollfd { fd: epoll, events: libc::POLLIN, revents: 0 };
        // SAFETY: the structure outlives the call, and `die` only sets flags and the latch during a statement.
        unsafe {
            if is_request_abandoned() {
                sys::die(libc::SIGTERM);
            } else if libc::poll(&mut descriptor, 1, POLL_INTERVAL.as_millis() as c_int) > 0 {
                break;
            }
        }
    }
    get_remaining_time().map_or(timeout_millis, |time| time.as_millis() as c_int)
}

/// The process is its own session, so the agent only waits for it after a pause.
fn publish_request() {
    extern "C" fn handle_exit(_: c_int, _: sys::Datum) {
        remove_request();
    }

    static EXIT_CALLBACK: Once = Once::new();
    if SLOT_INDEX.get().is_none() && !read_global!(proc_exit_inprogress) {
        // SAFETY: the callback ignores its arguments.
        EXIT_CALLBACK.call_once(|| unsafe { sys::on_proc_exit(Some(handle_exit), 0) });
        let pid = getpid().as_raw_pid();
        let admission = JobAdmission { pid, session_pid: pid, version: get_input_version() };
        SLOT_INDEX.set(get_server().publish_job_admission(admission));
    }
}

pub fn remove_request() {
    if let Some(index) = SLOT_INDEX.take() {
        get_server().remove_job_admission(index);
    }
}
