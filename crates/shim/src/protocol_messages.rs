//! The tags of a backend's protocol messages, and the method that sends them.

#![allow(unsafe_code)]

use crate::postgres::sys::{self, PQcommMethods};

pub const ERROR_RESPONSE: u8 = b'E';
pub const READY_FOR_QUERY: u8 = b'Z';
pub const NOTICE_RESPONSE: u8 = b'N';
pub const COMMAND_COMPLETE: u8 = b'C';
pub const DATA_ROW: u8 = b'D';
pub const COPY_BOTH_RESPONSE: u8 = b'W';
pub const COPY_DONE: u8 = b'c';

/// As in PostgreSQL, the next read notices a lost connection.
pub fn put_message(tag: u8, body: &[u8]) {
    // SAFETY: the methods live as long as the process, and this one copies `body`.
    unsafe {
        if let Some(method) = PQcommMethods::putmessage.read_value(sys::PqCommMethods) {
            method(tag as _, body.as_ptr().cast(), body.len());
        }
    }
}

/// Makes `method` send this process's protocol messages, and returns the previous one.
pub fn replace_put_message(method: sys::PutMessageMethod) -> sys::PutMessageMethod {
    type Methods = [usize; sys::PROTOCOL_METHODS_SIZE / size_of::<usize>()];
    // SAFETY: the structure consists of function pointers, and its copy lives as long as the process.
    unsafe {
        let methods = Box::into_raw(Box::new(sys::PqCommMethods.cast::<Methods>().read())).cast();
        let previous_method = PQcommMethods::putmessage.read_value(methods);
        PQcommMethods::putmessage.write_value(methods, method);
        sys::PqCommMethods = methods;
        previous_method
    }
}
