//! Ends a connection whose peer's machine is lost while a reply is unacknowledged, when Linux sends no keepalives.
//!
//! `tcp_user_timeout` would also end a healthy client that does not read its result.

#![allow(unsafe_code)]

use std::ffi::c_int;

/// Since Linux 6.15. The `libc` crate lacks it.
const TCP_RTO_MAX_MS: c_int = 44;
/// The kernel's default of 15 retransmissions then takes 72 s, about as long as the keepalives.
const MAX_INTERVAL_MILLIS: c_int = 6_000;

/// It has no effect on a Unix socket or an older kernel.
pub fn limit_retransmission_interval(socket: c_int) {
    let value = std::ptr::from_ref(&MAX_INTERVAL_MILLIS).cast();
    // SAFETY: `value` points to a static `c_int`.
    unsafe { libc::setsockopt(socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, value, size_of::<c_int>() as _) };
}
