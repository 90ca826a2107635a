//! A gateway repeats a replica's unanswered request on another server, unless the backend has told it of an external effect.

use std::ffi::c_int;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use branchline_session_protocol::EXTERNAL_EFFECT_PARAMETER;
use branchline_types::Result;

use super::output;
use crate::errors::has_field;
use crate::postgres::sys::{self, PQcommMethods};
use crate::postgres::{find_client_socket, read_global};
use crate::protocol_messages::NOTICE_RESPONSE;

const DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A parallel worker asks its leader for the announcement with this field of a notice. No setting filters the level `INFO`.
const WORKER_REQUEST_FIELD: &[u8] = b"Mbranchline: a parallel worker has an external effect";

/// By `ProcNumber`, whether a gateway can still repeat that backend's requests. All processes of a replica share it.
static NEEDS_ANNOUNCEMENT: OnceLock<&[AtomicBool]> = OnceLock::new();

/// Runs in a replica's postmaster.
pub fn map_announcement_flags() -> Result<()> {
    let (protection, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_SHARED | libc::MAP_ANONYMOUS);
    // SAFETY: the new mapping is zeroed, and lives as long as the process.
    unsafe {
        let address = libc::mmap(std::ptr::null_mut(), sys::MAX_BACKENDS, protection, flags, -1, 0);
        if address == libc::MAP_FAILED {
            return Err(std::io::Error::last_os_error().into());
        }
        NEEDS_ANNOUNCEMENT.get_or_init(|| std::slice::from_raw_parts(address.cast(), sys::MAX_BACKENDS));
    }
    Ok(())
}

fn find_flag(process_number: c_int) -> Option<&'static AtomicBool> {
    NEEDS_ANNOUNCEMENT.get()?.get(usize::try_from(process_number).ok()?)
}

fn set_own_flag(needs_announcement: bool) {
    find_flag(read_global!(MyProcNumber)).inspect(|flag| flag.store(needs_announcement, SeqCst));
}

/// Runs at a login, which can get the number of an earlier backend.
pub fn clear_announcement_flag() {
    set_own_flag(false);
}

/// Runs once the client is known to be a gateway. For that gateway, a replica's backend stays one after a promotion.
pub fn require_announcement() {
    set_own_flag(crate::server::IS_REPLICA_SESSION.get());
}

fn count_unacknowledged_bytes(socket: c_int) -> Option<c_int> {
    let mut byte_count: c_int = 0;
    // SAFETY: the request writes one integer.
    (unsafe { libc::ioctl(socket, libc::TIOCOUTQ, &raw mut byte_count) } == 0).then_some(byte_count)
}

fn wait_for_delivery(is_delivered: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + DELIVERY_TIMEOUT;
    while !is_delivered() {
        if Instant::now() >= deadline {
            return false;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    true
}

/// Must precede an effect outside the server, which must not happen if it returns false. A thread's creation counts as one.
///
/// It waits until the gateway's host has the message, because the effect can take a link that outlasts the gateway's.
pub fn announce_external_effect() -> bool {
    let is_worker = read_global!(ParallelWorkerNumber) >= 0;
    let flag = find_flag(if is_worker { read_global!(ParallelLeaderProcNumber) } else { read_global!(MyProcNumber) });
    let is_main_thread = || rustix::thread::gettid() == rustix::process::getpid();
    let Some(flag) = flag.filter(|flag| flag.load(SeqCst) && is_main_thread()) else {
        return true;
    };
    if is_worker {
        send_worker_request();
        return wait_for_delivery(|| !flag.load(SeqCst));
    }
    let Some(socket) = find_client_socket().filter(|_| output::is_intercepted()) else { return true };
    output::send_parameter(EXTERNAL_EFFECT_PARAMETER, "on");
    output::flush_messages();
    let is_delivered = wait_for_delivery(|| count_unacknowledged_bytes(socket) == Some(0));
    flag.store(!is_delivered, SeqCst);
    is_delivered
}

fn send_worker_request() {
    let body = [b"SINFO\0VINFO\0C00000\0", WORKER_REQUEST_FIELD, b"\0\0"].concat();
    // SAFETY: a worker's messages go to its leader, and the length is the buffer's. The caller can be a library that expects no
    // error, so interrupts wait.
    unsafe {
        let put_message = PQcommMethods::putmessage.read_value(sys::PqCommMethods).expect("a worker can send");
        sys::InterruptHoldoffCount += 1;
        put_message(NOTICE_RESPONSE as _, body.as_ptr().cast(), body.len());
        sys::InterruptHoldoffCount -= 1;
    }
}

/// Returns false if the notice with `body` is not a worker's request, and so belongs to the client.
pub fn serve_worker_request(body: &[u8]) -> bool {
    let is_request = has_field(body, WORKER_REQUEST_FIELD);
    if is_request && announce_external_effect() {
        clear_announcement_flag();
    }
    is_request
}
