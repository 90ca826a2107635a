//! Ends a connection whose peer's machine is lost while a reply is unacknowledged, when Linux sends no keepalives.
//!
//! `tcp_user_timeout` would also end a healthy client that does not read its result.

#![allow(unsafe_code)]

use std::ffi::c_int;

use crate::postgres::sys;

/// Since Linux 6.15. The `libc` crate lacks it.
const TCP_RTO_MAX_MS: c_int = 44;
/// The kernel's default of 15 retransmissions then takes 72 s, about as long as the keepalives.
const MAX_INTERVAL_MILLIS: c_int = 6_000;
const KERNEL_MAX_INTERVAL_MILLIS: c_int = 120_000;

/// It has no effect on an older kernel.
pub fn limit_retransmission_interval(socket: c_int) {
    /// The kernel discards a closed socket's unread output once its interval reaches the limit.
    extern "C" fn remove_limit(_: c_int, socket: sys::Datum) {
        set_max_interval(socket as c_int, KERNEL_MAX_INTERVAL_MILLIS);
    }

    set_max_interval(socket, MAX_INTERVAL_MILLIS);
    // SAFETY: PostgreSQL never closes the socket.
    unsafe { sys::on_proc_exit(Some(remove_limit), socket as sys::Datum) };
}

fn set_max_interval(socket: c_int, millis: c_int) {
    let value = std::ptr::from_ref(&millis).cast();
    // SAFETY: `value` points to a `c_int`.
    unsafe { libc::setsockopt(socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, value, size_of::<c_int>() as _) };
}
