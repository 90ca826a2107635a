//! Stops early release on the whole server while this process has output that must not or cannot wait.

use std::cell::Cell;
use std::ffi::c_int;

use branchline_types::Result;

use super::output::wait_until_durable;
use crate::interception::builtins::intercept_builtins;
use crate::interception::{Call, Interception, define_interceptions};
use crate::postgres::sys::{self, CopyStmt};
use crate::postgres::{get_library_name, read_global};
use crate::server::get_server;

/// These libraries write rows only to the database, the client and the server log.
const CONTAINED_LIBRARIES: &str = include_str!("contained_libraries.txt");

thread_local! {
    static HAS_UNCONTAINED_LIBRARY: Cell<bool> = const { Cell::new(false) };
    static IS_SUSPENDED_FOR_REQUEST: Cell<bool> = const { Cell::new(false) };
}

static BUILTINS: &[Interception] = define_interceptions!(observe_export => [be_lo_export]);

pub fn install_hooks() -> Result<()> {
    intercept_builtins(BUILTINS)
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
    // A WAL receiver reads no rows, and its exit can follow the promotion by any time.
    let is_contained = is_contained || read_global!(MyBackendType) == sys::B_WAL_RECEIVER;
    // After a preloaded library, the postmaster does not enable early release.
    if !is_contained && !HAS_UNCONTAINED_LIBRARY.replace(true) && super::IS_ENABLED.get() {
        // SAFETY: the callback ignores its arguments.
        unsafe { sys::on_proc_exit(Some(resume_early_release), 0) };
        get_server().suspend_early_release();
        wait_until_durable(get_server().get_visible_lsn());
    }
}

/// # Safety
/// `statement` is the parse tree of a utility statement that is about to run.
pub unsafe fn observe_utility_statement(statement: *mut sys::Node) {
    // SAFETY: a node starts with its tag, which tells its type.
    let has_external_output = unsafe {
        let copy: *mut CopyStmt = statement.cast();
        // The command line of a program that provides the input is output too.
        statement.cast::<sys::NodeTag>().read() == sys::T_CopyStmt
            && !CopyStmt::filename.read_value(copy).is_null()
            && (CopyStmt::is_program.read_value(copy) || !CopyStmt::is_from.read_value(copy))
    };
    if super::IS_ENABLED.get() && has_external_output {
        prepare_external_output();
    }
}

fn observe_export(call: Call) -> usize {
    prepare_external_output();
    call.run_original()
}

fn prepare_external_output() {
    suspend_for_request();
    wait_until_durable(get_server().get_visible_lsn());
}

/// The suspension lasts until the transaction ends or the process waits for its client.
pub fn suspend_for_request() {
    if !IS_SUSPENDED_FOR_REQUEST.replace(true) {
        get_server().suspend_early_release();
    }
}

pub fn resume_after_request() {
    if IS_SUSPENDED_FOR_REQUEST.replace(false) {
        get_server().resume_early_release();
    }
}
