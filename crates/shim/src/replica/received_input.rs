//! The client's bytes that have passed `recv`, and that PostgreSQL has yet to process. They will not wait in `recv` again.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::sync::LazyLock;

use crate::postgres::{read_global, sys};

type CountFunction = unsafe extern "C" fn(*const sys::SSL) -> c_int;

static SSL_PENDING: LazyLock<CountFunction> = LazyLock::new(|| {
    // SAFETY: OpenSSL's function has this type.
    let function = unsafe {
        std::mem::transmute::<*mut c_void, Option<CountFunction>>(libc::dlsym(
            libc::RTLD_DEFAULT,
            c"SSL_pending".as_ptr(),
        ))
    };
    function.expect("a server with a TLS connection has loaded OpenSSL")
});

/// A TLS record can be twice as large as PostgreSQL's receive buffer, and OpenSSL keeps the rest.
pub fn count_received_bytes() -> i64 {
    // SAFETY: the port and its TLS state live as long as the process, and both functions only read variables.
    unsafe {
        let port = read_global!(MyProcPort);
        let tls = if port.is_null() { std::ptr::null_mut() } else { sys::Port::ssl.read_value(port) };
        sys::pq_buffer_remaining_data() + if tls.is_null() { 0 } else { (*SSL_PENDING)(tls).into() }
    }
}

/// Returns the type of the next message. Call it only between two messages.
pub fn peek_message() -> Option<u8> {
    // SAFETY: with a received byte, the function neither blocks nor uses the socket.
    (count_received_bytes() > 0).then(|| unsafe { sys::pq_peekbyte() } as u8)
}
