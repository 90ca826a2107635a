//! The shim's part in keeping a branch away from what production is connected to.
//!
//! The agent decides each `socket` call. This module shuts down the sockets that are not PostgreSQL's own
//! once the branch has lost its outbound access. It also keeps every branch but one away from publishers.

#![allow(unsafe_code)]

use std::ffi::{c_char, c_int, c_void};

use branchline_compute_shared::Duty;

use crate::errors::{FEATURE_NOT_SUPPORTED, raise_error};
use crate::outbound_sockets::{OUTBOUND_SOCKETS, find_socket_inode, is_outbound_socket};
use crate::postgres::{borrow_text, sys};
use crate::server::get_server;

type ConnectFunction = unsafe extern "C" fn(*const *const c_char, *const *const c_char, c_int) -> *mut c_void;

/// Runs before each statement. The descriptors stay open for their owners, which see a lost connection.
pub fn shut_down_revoked_sockets() {
    // A transaction that an endpoint admitted may finish with its outbound connections.
    if crate::admission::is_admitted() && crate::route::has_endpoint() {
        return;
    }
    let mut sockets = OUTBOUND_SOCKETS.lock().expect("a panic aborts");
    if sockets.is_empty() || get_server().get_routing().is_ok_and(|routing| routing.may_connect_outbound()) {
        return;
    }
    for (descriptor, inode) in std::mem::take(&mut *sockets) {
        if find_socket_inode(descriptor) == Some(inode) {
            // SAFETY: the arguments are integers.
            unsafe { libc::shutdown(descriptor, libc::SHUT_RDWR) };
        }
    }
}

/// Runs before each `send`, because a statement can outlast the branch's outbound access.
pub fn shut_down_if_revoked(descriptor: c_int) {
    if is_outbound_socket(descriptor) {
        shut_down_revoked_sockets();
    }
}

/// `descriptor` was just created without a permit.
pub fn record_socket(descriptor: c_int) {
    if let Some(inode) = find_socket_inode(descriptor) {
        OUTBOUND_SOCKETS.lock().expect("a panic aborts").insert(descriptor, inode);
    }
}

/// Replaces libpq's function, through which subscriptions' workers and commands reach a publisher. A worker would
/// consume the publisher's slot, and `DROP SUBSCRIPTION` would drop it.
#[unsafe(no_mangle)]
unsafe extern "C" fn PQconnectStartParams(
    keywords: *const *const c_char,
    values: *const *const c_char,
    should_expand_name: c_int,
) -> *mut c_void {
    let has_duty = || get_server().get_routing().is_ok_and(|routing| routing.has_duty(Duty::ReplicateExternally));
    // SAFETY: the arrays are parallel, and a null keyword ends them. The caller links to libpq, and PostgreSQL loads
    // libraries with `RTLD_GLOBAL`, so the next definition is libpq's.
    unsafe {
        let mut indexes = (0..).take_while(|index| !(*keywords.add(*index)).is_null());
        let is_logical_replication = indexes.any(|index| {
            borrow_text(*keywords.add(index)) == b"replication" && borrow_text(*values.add(index)) == b"database"
        });
        if is_logical_replication && !has_duty() {
            let message = "only the branch that the endpoint \"writes\" points to connects to a publisher";
            raise_error(sys::ERROR, FEATURE_NOT_SUPPORTED, message.to_owned());
        }
        let address = libc::dlsym(libc::RTLD_NEXT, c"PQconnectStartParams".as_ptr());
        let connect = std::mem::transmute::<*mut c_void, Option<ConnectFunction>>(address);
        connect.expect("the caller links to libpq")(keywords, values, should_expand_name)
    }
}

/// Returns why a connection to another server failed, if the branch may open none.
pub fn explain_refused_connection() -> Option<&'static str> {
    let explanation = "No endpoint points to this branch, so it opens no outbound connection. An administrator can \
                       create a branch with --allow-outbound.";
    get_server().get_routing().is_ok_and(|routing| !routing.may_connect_outbound()).then_some(explanation)
}
