//! What a primary may still do once it has begun to give its log to a successor.

#![allow(unsafe_code)]

use std::ffi::c_int;

use crate::postgres::{read_global, sys};
use crate::startup::find_server;

/// The agent's sessions use the Unix socket.
fn is_unix_socket(socket: c_int) -> bool {
    let mut family: libc::sa_family_t = 0;
    let mut length = size_of_val(&family) as libc::socklen_t;
    // SAFETY: every address begins with its family, and the kernel truncates it to `length`.
    unsafe { libc::getsockname(socket, (&raw mut family).cast(), &mut length) };
    c_int::from(family) == libc::AF_UNIX
}

/// Returns false for output that could reveal WAL which the successor does not get.
pub fn may_send(socket: c_int) -> bool {
    if find_server().is_none_or(|server| !server.is_released()) {
        return true;
    }
    let port = read_global!(MyProcPort);
    // SAFETY: the port lives as long as the process.
    port.is_null() || unsafe { sys::Port::sock.read_value(port) } != socket || is_unix_socket(socket)
}
