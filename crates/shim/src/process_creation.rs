//! Replaces the functions that start a program or a thread, whose effects outside the server the shim cannot see.

#![allow(unsafe_code)]

use std::ffi::{CStr, c_void};

use crate::errors::{ADMIN_SHUTDOWN, raise_error};
use crate::interception::parse_symbol;
use crate::postgres::sys;

/// Returns libc's implementation of `symbol`.
fn announce_call(symbol: &CStr) -> *mut c_void {
    if !crate::session_state::announce_external_effect() {
        raise_error(sys::FATAL, ADMIN_SHUTDOWN, format!("cannot call {symbol:?} while the gateway is unreachable"));
    }
    // SAFETY: the name is a C string.
    unsafe { libc::dlsym(libc::RTLD_NEXT, symbol.as_ptr()) }
}

/// Each export jumps to libc's function, because `vfork` returns twice on one stack.
macro_rules! export_announced_functions {
    ($($name:ident),+) => {$(const _: () = {
        extern "C" fn prepare_call() -> *mut c_void {
            announce_call(parse_symbol(concat!(stringify!($name), "\0")))
        }
        #[unsafe(naked)]
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name() {
            std::arch::naked_asm!(
                // With the seventh word, the stack is 16-byte aligned at the call.
                "push r9; push r8; push rcx; push rdx; push rsi; push rdi; push rdi",
                "call {prepare_call}",
                "pop rdi; pop rdi; pop rsi; pop rdx; pop rcx; pop r8; pop r9",
                "jmp rax",
                prepare_call = sym prepare_call,
            )
        }
    };)+};
}

export_announced_functions!(fork, popen, posix_spawn, posix_spawnp, pthread_create, system, vfork);
