//! The tags of a backend's protocol messages, and the method that sends them.

#![allow(unsafe_code)]

use crate::postgres::sys::{self, PQcommMethods};

pub const ERROR_RESPONSE: u8 = b'E';
pub const READY_FOR_QUERY: u8 = b'Z';
pub const NOTICE_RESPONSE: u8 = b'N';
pub const COMMAND_COMPLETE: u8 = b'C';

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
