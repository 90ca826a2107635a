//! The connections that scheduled jobs open to their own server, through its Unix socket or TCP.

use std::ffi::{CStr, c_int};
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::sync::OnceLock;

use branchline_compute_shared::ConnectionKey;
use rustix::net::{AddressFamily, SocketAddrAny, getpeername, getsockname};
use rustix::process::getpid;

use super::gateway_connections::{is_gateway_job_connection, mark_socket, record_input, reserve_port};
use super::{admit_transaction, exit_process, is_between_transactions, is_scheduled_job, wait_while_paused};
use crate::postgres::{find_client_socket, read_global};
use crate::server::get_server;

/// Unset until the connection's first read.
static IS_JOB_CONNECTION: OnceLock<bool> = OnceLock::new();

pub fn is_job_connection() -> bool {
    IS_JOB_CONNECTION.get() == Some(&true) || is_gateway_job_connection()
}

fn convert_address(address: SocketAddrAny) -> Option<SocketAddr> {
    let address = SocketAddr::try_from(address).ok()?;
    Some(SocketAddr::new(address.ip().to_canonical(), address.port()))
}

fn has_server_port(address: &SocketAddrAny) -> bool {
    let port = read_global!(PostPortNumber);
    if address.address_family() != AddressFamily::UNIX {
        return convert_address(address.clone()).is_some_and(|address| c_int::from(address.port()) == port);
    }
    // SAFETY: that many bytes are initialized.
    let bytes = unsafe { std::slice::from_raw_parts(address.as_ptr().cast::<u8>(), address.addr_len() as usize) };
    // rustix refuses a path with padding, which libpq passes.
    let path = CStr::from_bytes_until_nul(&bytes[size_of::<libc::sa_family_t>()..]).map_or(bytes, CStr::to_bytes);
    path.ends_with(format!(".s.PGSQL.{port}").as_bytes())
}

fn build_client_key(socket: BorrowedFd, destination: SocketAddrAny) -> Option<ConnectionKey> {
    let Some(mut server_address) = convert_address(destination) else {
        return Some(ConnectionKey::Unix { client_pid: getpid().as_raw_pid() });
    };
    let client_address = convert_address(getsockname(socket).ok()?)?;
    if server_address.ip().is_unspecified() {
        server_address.set_ip(client_address.ip());
    }
    Some(ConnectionKey::Tcp { client_address, server_address })
}

fn build_server_key(socket: c_int) -> Option<ConnectionKey> {
    let mut peer = libc::ucred { pid: 0, uid: 0, gid: 0 };
    let mut length = size_of_val(&peer) as libc::socklen_t;
    // SAFETY: PostgreSQL never closes the socket, and `length` is that of `peer`.
    unsafe {
        let descriptor = BorrowedFd::borrow_raw(socket);
        if let Some(server_address) = convert_address(getsockname(descriptor).ok()?) {
            return Some(ConnectionKey::Tcp {
                client_address: convert_address(getpeername(descriptor).ok()??)?,
                server_address,
            });
        }
        // rustix cannot represent the ID 0, which a peer in another PID namespace has.
        libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERCRED, (&raw mut peer).cast(), &mut length);
    }
    Some(ConnectionKey::Unix { client_pid: peer.pid })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn connect(socket: c_int, address: *const libc::sockaddr, length: libc::socklen_t) -> c_int {
    let is_valid = (size_of::<libc::sa_family_t>()..=size_of::<libc::sockaddr_storage>()).contains(&(length as usize));
    // SAFETY: the caller follows libc's contract, and the location of `errno` belongs to this thread.
    unsafe {
        let destination = (is_valid && is_scheduled_job()).then(|| SocketAddrAny::read(address.cast(), length));
        let inet_destination = destination.clone().and_then(|address| SocketAddr::try_from(address).ok());
        let inet_socket = inet_destination.filter(|_| socket >= 0).map(|address| {
            reserve_port(BorrowedFd::borrow_raw(socket), address);
            BorrowedFd::borrow_raw(socket)
        });
        let destination = destination.filter(has_server_port);
        if destination.is_some() {
            wait_while_paused();
        }
        let result = libc::syscall(libc::SYS_connect, socket, address, length) as c_int;
        if result != 0 && *libc::__errno_location() != libc::EINPROGRESS {
            return result;
        }
        if let Some(socket) = inet_socket
            && let Some(address) = getsockname(socket).ok().and_then(convert_address)
        {
            mark_socket(socket, address);
        }
        if let Some(key) = destination.and_then(|address| build_client_key(BorrowedFd::borrow_raw(socket), address)) {
            get_server().mark_job_connection(&key);
        }
        result
    }
}

/// Runs after bytes or the end of the stream were received on `socket`. A request that waited for the end of a pause could
/// be one that the user has corrected meanwhile, so the connection ends instead.
pub fn check_input(socket: c_int) {
    let take_mark = || build_server_key(socket).is_some_and(|key| get_server().take_job_connection(&key));
    if find_client_socket() != Some(socket) {
        return;
    }
    record_input();
    if (*IS_JOB_CONNECTION.get_or_init(take_mark) || is_gateway_job_connection())
        && is_between_transactions()
        && !admit_transaction()
    {
        exit_process();
    }
}
