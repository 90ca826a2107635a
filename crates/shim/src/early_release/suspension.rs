//! Stops early release on the whole server while this process can read or write past the shim's hooks.

use std::cell::Cell;
use std::ffi::c_int;

use super::{dependencies, sys};
use crate::postgres::get_library_name;
use crate::startup::get_server;

/// These libraries read rows only through the executor, and write them only to the client and the server log.
const CONTAINED_LIBRARIES: &str = include_str!("contained_libraries.txt");

thread_local! {
    static HAS_UNCONTAINED_LIBRARY: Cell<bool> = const { Cell::new(false) };
    static IS_SUSPENDED_FOR_SCOPES: Cell<bool> = const { Cell::new(false) };
}

pub fn has_uncontained_library() -> bool {
    HAS_UNCONTAINED_LIBRARY.get()
}

/// Runs before PostgreSQL loads the library at `path`.
pub fn observe_library(path: &str) {
    extern "C" fn resume_early_release(_: c_int, _: sys::Datum) {
        get_server().resume_early_release();
    }

    let name = get_library_name(path);
    let is_encoding_conversion = name.starts_with("utf8_and_");
    let is_contained = is_encoding_conversion || CONTAINED_LIBRARIES.split_whitespace().any(|listed| listed == name);
    // After a preloaded library, the postmaster does not enable early release.
    if !is_contained && !HAS_UNCONTAINED_LIBRARY.replace(true) && super::IS_ENABLED.get() {
        // SAFETY: the callback ignores its arguments.
        unsafe { sys::on_proc_exit(Some(resume_early_release), 0) };
        dependencies::wait_until_durable(get_server().suspend_early_release());
    }
}

/// The caller has an open scope, and must then wait for its dependencies.
pub fn suspend_for_scopes() {
    if !IS_SUSPENDED_FOR_SCOPES.replace(true) {
        get_server().suspend_early_release();
    }
}

pub fn resume_after_scopes() {
    if IS_SUSPENDED_FOR_SCOPES.replace(false) {
        get_server().resume_early_release();
    }
}
