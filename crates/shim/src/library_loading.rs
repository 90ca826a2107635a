//! Observes each library that PostgreSQL loads, before its `_PG_init` runs. PostgreSQL has no hook for that.

#![allow(unsafe_code)]

use std::arch::naked_asm;
use std::ffi::{c_char, c_int, c_void};
use std::mem;

use crate::errors::{FEATURE_NOT_SUPPORTED, raise_error};
use crate::hooks::LIBRARY_IMPORTS;
use crate::interception::libraries::list_loaded_objects;
use crate::postgres::{borrow_text, sys};
use crate::snapshot_calls::PLPGSQL_IMPORTS;

type OpenFunction = unsafe extern "C" fn(*const c_char, c_int) -> *mut c_void;

/// libc takes the search path from the object that holds the return address, so this function jumps to its
/// implementation instead of calling it.
#[unsafe(naked)]
#[unsafe(no_mangle)]
unsafe extern "C" fn dlopen(path: *const c_char, flags: c_int) -> *mut c_void {
    naked_asm!(
        "push rdi",
        "push rsi",
        "mov rdi, [rsp + 16]",
        // The stack must be 16-byte aligned at a call.
        "sub rsp, 8",
        "call {select_implementation}",
        "add rsp, 8",
        "pop rsi",
        "pop rdi",
        "jmp rax",
        select_implementation = sym select_implementation,
    )
}

extern "C" fn select_implementation(return_address: *const c_void) -> OpenFunction {
    let is_from_postgres = find_object_base(return_address) == find_object_base(sys::load_file as *const c_void);
    if is_from_postgres { open_server_library } else { find_libc_implementation() }
}

fn find_object_base(address: *const c_void) -> *mut c_void {
    // SAFETY: the structure consists of pointers, which stay null if no object holds `address`.
    unsafe {
        let mut info: libc::Dl_info = mem::zeroed();
        libc::dladdr(address, &mut info);
        info.dli_fbase
    }
}

fn find_libc_implementation() -> OpenFunction {
    // SAFETY: the next definition is libc's, which has this type.
    let function = unsafe {
        mem::transmute::<*mut c_void, Option<OpenFunction>>(libc::dlsym(libc::RTLD_NEXT, c"dlopen".as_ptr()))
    };
    function.expect("libc defines dlopen")
}

unsafe extern "C" fn open_server_library(path: *const c_char, flags: c_int) -> *mut c_void {
    // SAFETY: PostgreSQL passes a C string.
    let path_text = unsafe { borrow_text(path) };
    crate::early_release::observe_library(&String::from_utf8_lossy(path_text));
    let previous_addresses: Vec<_> = list_loaded_objects().iter().map(|object| object.base_address).collect();
    // SAFETY: the arguments are PostgreSQL's.
    let handle = unsafe { find_libc_implementation()(path, flags) };
    let own_imports = if path_text.ends_with(b"/plpgsql.so") { PLPGSQL_IMPORTS } else { &[] };
    // The new objects are the library and its dependencies.
    let result = (list_loaded_objects().into_iter())
        .filter(move |object| !previous_addresses.contains(&object.base_address))
        .try_for_each(|object| {
            [own_imports].iter().chain(&LIBRARY_IMPORTS).try_for_each(|imports| object.intercept_imports(imports, &[]))
        });
    if let Err(error) = result {
        raise_error(sys::FATAL, FEATURE_NOT_SUPPORTED, format!("cannot intercept a library's imports: {error}"));
    }
    handle
}
