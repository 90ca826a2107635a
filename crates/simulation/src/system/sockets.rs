//! Unix sockets that pass for TCP sockets, and waiting for descriptors. No connection leaves the process.

use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::sync::OnceLock;
use std::time::Duration;

use libc::{c_int, c_short, c_void, epoll_event, nfds_t, pollfd, sockaddr_in, socklen_t, timespec};
use tokio::sync::mpsc;

use super::fail_with_errno;
use super::scheduler::{self, ProcessId, Wait};
use super::threads::convert_timespec;

/// The far end of a socket that `source` connected to `port`.
pub struct OutgoingConnection {
    pub source: ProcessId,
    pub port: u16,
    pub socket: UnixStream,
}

static CONNECTIONS: OnceLock<mpsc::UnboundedSender<OutgoingConnection>> = OnceLock::new();

/// Call it once, before any process connects.
pub fn receive_connections() -> mpsc::UnboundedReceiver<OutgoingConnection> {
    let (sender, receiver) = mpsc::unbounded_channel();
    assert!(CONNECTIONS.set(sender).is_ok(), "the connections have a receiver already");
    receiver
}

/// Repeats `attempt`, which does not block, until it returns a value or `timeout` passes.
fn wait_for_result<T>(
    descriptors: &[pollfd],
    timeout: Option<Duration>,
    mut attempt: impl FnMut() -> Option<T>,
) -> Option<T> {
    let deadline = timeout.map(|timeout| scheduler::get_elapsed_time() + timeout);
    let mut has_timed_out = timeout == Some(Duration::ZERO);
    loop {
        let result = attempt();
        if result.is_some() || has_timed_out {
            return result;
        }
        has_timed_out =
            scheduler::block_thread(Wait { descriptors: descriptors.to_vec(), deadline, futex_address: None });
    }
}

fn convert_millis(timeout_millis: c_int) -> Option<Duration> {
    u64::try_from(timeout_millis).ok().map(Duration::from_millis)
}

fn is_nonblocking(socket: c_int) -> bool {
    // SAFETY: `F_GETFL` takes no pointer.
    unsafe { libc::fcntl(socket, libc::F_GETFL) & libc::O_NONBLOCK != 0 }
}

/// Gives `transfer`, which does not block, the blocking mode and the timeout of `socket`.
fn transfer_bytes(socket: c_int, flags: c_int, events: c_short, mut transfer: impl FnMut() -> isize) -> isize {
    let would_block = || std::io::Error::last_os_error().raw_os_error() == Some(libc::EAGAIN);
    let mut attempt = || Some(transfer()).filter(|&length| length >= 0 || !would_block());
    let result = attempt().or_else(|| {
        if flags & libc::MSG_DONTWAIT != 0 || is_nonblocking(socket) {
            return None;
        }
        let option = if events == libc::POLLIN { libc::SO_RCVTIMEO } else { libc::SO_SNDTIMEO };
        let mut time = libc::timeval { tv_sec: 0, tv_usec: 0 };
        let mut length = size_of::<libc::timeval>() as socklen_t;
        // SAFETY: The pointer and the length describe `time`.
        unsafe { libc::getsockopt(socket, libc::SOL_SOCKET, option, (&raw mut time).cast(), &mut length) };
        let timeout = Duration::new(time.tv_sec as u64, time.tv_usec as u32 * 1000);
        wait_for_result(&[pollfd { fd: socket, events, revents: 0 }], (!timeout.is_zero()).then_some(timeout), attempt)
    });
    result.unwrap_or_else(|| fail_with_errno(libc::EAGAIN))
}

/// # Safety
///
/// `address` is null, or it and `length` can be written.
unsafe fn write_loopback_address(address: *mut sockaddr_in, length: *mut socklen_t) -> c_int {
    if !address.is_null() {
        let sin_addr = libc::in_addr { s_addr: Ipv4Addr::LOCALHOST.to_bits().to_be() };
        // SAFETY: See above.
        unsafe {
            address.write(sockaddr_in { sin_family: libc::AF_INET as u16, sin_port: 1, sin_addr, sin_zero: [0; 8] });
            length.write(size_of::<sockaddr_in>() as socklen_t);
        }
    }
    0
}

replace_functions! {
    fn connect(socket: c_int, address: *const sockaddr_in, length: socklen_t) -> c_int = |original| {
        if c_int::from((*address).sin_family) == libc::AF_UNIX {
            return original(socket, address, length);
        }
        let (near_end, far_end) = UnixStream::pair().expect("descriptors are available");
        near_end.set_nonblocking(is_nonblocking(socket)).expect("the socket is open");
        libc::dup2(near_end.as_raw_fd(), socket);
let source = scheduler::get_process();
let port = u16::from_be((*address).sin_port);
        let sender = CONNECTIONS.get().expect("the network was started");
        sender.send(OutgoingConnection { source, port, socket: far_end }).map_or(-1, |()| 0)
    };

    fn accept4(listener: c_int, address: *mut sockaddr_in, length: *mut socklen_t, flags: c_int) -> c_int = |accept| {
        if !is_nonblocking(listener) {
            poll(&mut pollfd { fd: listener, events: libc::POLLIN, revents: 0 }, 1, -1);
        }
        write_loopback_address(address, length);
        accept(listener, std::ptr::null_mut(), std::ptr::null_mut(), flags)
    };

    fn getsockname(socket: c_int, address: *mut sockaddr_in, length: *mut socklen_t) -> c_int = |_original| {
        write_loopback_address(address, length)
    };

    fn getpeername(socket: c_int, address: *mut sockaddr_in, length: *mut socklen_t) -> c_int = |_original| {
        write_loopback_address(address, length)
    };

    fn setsockopt(socket: c_int, level: c_int, name: c_int, value: *const c_void, length: socklen_t) -> c_int = |set_option| {
        if level == libc::SOL_SOCKET { set_option(socket, level, name, value, length) } else { 0 }
    };

    fn recv(socket: c_int, buffer: *mut c_void, length: usize, flags: c_int) -> isize = |receive| {
        transfer_bytes(socket, flags, libc::POLLIN, || receive(socket, buffer, length, flags | libc::MSG_DONTWAIT))
    };

    fn send(socket: c_int, buffer: *const c_void, length: usize, flags: c_int) -> isize = |send| {
        transfer_bytes(socket, flags, libc::POLLOUT, || send(socket, buffer, length, flags | libc::MSG_DONTWAIT))
    };

    fn epoll_wait(epoll: c_int, events: *mut epoll_event, capacity: c_int, timeout_millis: c_int) -> c_int = |wait| {
        let descriptors = [pollfd { fd: epoll, events: libc::POLLIN, revents: 0 }];
        let attempt = || Some(wait(epoll, events, capacity, 0)).filter(|&count| count != 0);
        wait_for_result(&descriptors, convert_millis(timeout_millis), attempt).unwrap_or(0)
    };

    fn poll(descriptors: *mut pollfd, count: nfds_t, timeout_millis: c_int) -> c_int = |poll| {
        let copies = std::slice::from_raw_parts(descriptors, count as usize).to_vec();
        let attempt = || Some(poll(descriptors, count, 0)).filter(|&count| count != 0);
        wait_for_result(&copies, convert_millis(timeout_millis), attempt).unwrap_or(0)
    };

    fn ppoll(descriptors: *mut pollfd, count: nfds_t, timeout: *const timespec, signals: *const c_void) -> c_int = |_original| {
        let timeout_micros = timeout.as_ref().map(|timeout| convert_timespec(timeout).as_micros());
        poll(descriptors, count, timeout_micros.map_or(-1, |micros| micros.div_ceil(1000).try_into().unwrap_or(-1)))
    };
}
