//! Replaces the gateway's address with its client's in `pg_stat_activity`, `inet_client_addr()` and the log's prefix.
//!
//! PostgreSQL applies startup parameters after authentication, so `pg_hba.conf` still sees the gateway's address.

#![allow(unsafe_code)]

use std::ffi::CString;
use std::net::SocketAddr;
use std::ptr;
use std::sync::atomic::{Ordering, fence};

use branchline_session_protocol::{CLIENT_ADDRESS_SETTING, STANDBY_LOGIN_SETTING};
use rustix::net::SocketAddrAny;

use crate::postgres::sys::{self, PgBackendStatus, Port, SockAddr};
use crate::postgres::{define_setting, get_setting, read_global};

pub fn define_address_setting() {
    let description = c"The address of the gateway's client.";
    define_setting(CLIENT_ADDRESS_SETTING, description, sys::PGC_BACKEND, sys::GUC_NO_SHOW_ALL, (None, None, None));
    // `login_origin` reads it from the startup packet.
    let description = c"Lets the connection log in to a standby, whose data can be out of date.";
    define_setting(STANDBY_LOGIN_SETTING, description, sys::PGC_BACKEND, sys::GUC_NO_SHOW_ALL, (None, None, None));
}

/// # Safety
/// `destination` is valid for writes.
unsafe fn write_address(destination: *mut SockAddr, address: SocketAddr) {
    let address = SocketAddrAny::from(address);
    // SAFETY: a `SockAddr` starts with a `sockaddr_storage`, which holds any address.
    unsafe {
        ptr::copy_nonoverlapping(address.as_ptr().cast::<u8>(), destination.cast(), address.addr_len() as usize);
        SockAddr::salen.write_value(destination, address.addr_len());
    }
}

/// The caller has verified that the startup packet came from a gateway.
pub fn apply_address_setting() {
    let Ok(mut address) = get_setting(&CLIENT_ADDRESS_SETTING.to_string_lossy()).parse::<SocketAddr>() else { return };
    address.set_ip(address.ip().to_canonical());
    let port = read_global!(MyProcPort);
    let status = read_global!(MyBEEntry);
    // A parallel worker inherits the setting, but has no connection.
    if port.is_null() || status.is_null() {
        return;
    }
    if crate::server::find_server().is_some() {
        crate::scheduled_jobs::check_client_address(address);
    }
    let leak_text = |text: String| CString::new(text).expect("an address has no NUL").into_raw();
    // SAFETY: both structures belong to this process. Readers of `status` retry while its change count is odd.
    unsafe {
        write_address(port.byte_add(sys::PORT_CLIENT_ADDRESS_OFFSET).cast(), address);
        Port::remote_host.write_value(port, leak_text(address.ip().to_string()));
        Port::remote_port.write_value(port, leak_text(address.port().to_string()));

        let change_count = PgBackendStatus::st_changecount.read_value(status);
        PgBackendStatus::st_changecount.write_value(status, change_count.wrapping_add(1));
        fence(Ordering::SeqCst);
        write_address(status.byte_add(sys::STATUS_CLIENT_ADDRESS_OFFSET).cast(), address);
        // With `log_hostname`, this is the gateway's name.
        PgBackendStatus::st_clienthostname.read_value(status).write(0);
        fence(Ordering::SeqCst);
        PgBackendStatus::st_changecount.write_value(status, change_count.wrapping_add(2));
    }
}
