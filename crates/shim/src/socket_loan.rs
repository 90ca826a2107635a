//! Lets this backend use its client's socket while a gateway on the same host lends it.
//!
//! PostgreSQL keeps reading, writing and waiting for its socket to the gateway. The replacements of `recv` and `send`
//! redirect those calls beneath the checks of the lease and of output, which therefore apply to a borrowed socket too.

#![allow(unsafe_code)]

use std::ffi::c_int;
use std::os::fd::BorrowedFd;
use std::sync::{Mutex, OnceLock};

use branchline_socket_loan::{Announcement, Borrower, WaitSet};

use crate::postgres::{read_global, sys};
use crate::server::find_server;

static BORROWER: OnceLock<Option<Mutex<Borrower<'static>>>> = OnceLock::new();
static WAIT_SET: OnceLock<WaitSet<'static>> = OnceLock::new();

fn find_gateway_socket() -> Option<c_int> {
    let port = read_global!(MyProcPort);
    // SAFETY: the port lives as long as the process.
    (!port.is_null()).then(|| unsafe { sys::Port::sock.read_value(port) })
}

/// Returns the announcement for the gateway on the first call, unless this backend cannot take loans.
pub fn open_borrower() -> Option<Announcement> {
    let mut announcement = None;
    BORROWER.get_or_init(|| {
        let _permit = find_server().map(|server| server.acquire_socket_permit());
        // SAFETY: PostgreSQL never closes the socket.
        let (mut borrower, opened) = Borrower::open(unsafe { BorrowedFd::borrow_raw(find_gateway_socket()?) }).ok()?;
        WAIT_SET.get().map_or(Ok(()), |wait_set| borrower.attach_wait_set(*wait_set)).ok()?;
        announcement = Some(opened);
        Some(Mutex::new(borrower))
    });
    announcement
}

/// Returns `None` if the caller must make the system call itself. That includes a signal handler that has interrupted
/// `operation`: its last message goes to the gateway.
pub fn use_borrower<T>(socket: c_int, operation: impl FnOnce(&mut Borrower<'static>) -> T) -> Option<T> {
    let borrower = BORROWER.get()?.as_ref().filter(|_| find_gateway_socket() == Some(socket))?;
    Some(operation(&mut *borrower.try_lock().ok()?))
}

/// Runs for each `EPOLL_CTL_MOD`. Only `FeBeWaitSet` modifies the client connection's entry, and it does so before the
/// first wait for input.
pub fn observe_wait_set(epoll: c_int, socket: c_int, event_data: u64) -> rustix::io::Result<()> {
    if find_gateway_socket() != Some(socket) {
        return Ok(());
    }
    // SAFETY: PostgreSQL never frees `FeBeWaitSet`.
    let wait_set = *WAIT_SET.get_or_init(|| WaitSet { epoll: unsafe { BorrowedFd::borrow_raw(epoll) }, event_data });
    use_borrower(socket, |borrower| borrower.attach_wait_set(wait_set)).unwrap_or(Ok(()))
}
