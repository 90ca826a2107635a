//! Renews the read index before the later snapshots of one request.
//!
//! PostgreSQL has no hook before a snapshot, so each of its callers has the last hook that precedes it:
//!
//! |Snapshot of|Waits at|
//! |---|---|
//! |A later statement of a query string or a pipeline|The previous `CommandComplete`|
//! |A query or an expression in a procedural language or in C|The library's call of SPI or `GetTransactionSnapshot`|
//! |A statement in a volatile SQL function|The function's call, and the end of its previous statement|

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::c_char;
use std::ptr::with_exposed_provenance;
use std::sync::OnceLock;

use branchline_types::Result;

use super::admission::{expire_read_index, needs_read_index, renew_read_index};
use crate::interception::builtins::intercept_builtins;
use crate::interception::{Call, Interception, define_checks};
use crate::postgres::sys::{self, Oid, PlannedStmt};
use crate::postgres::{has_fixed_snapshot, read_global};
use crate::server::get_server;

const SYNC_MESSAGE_BYTES: i64 = 5;

static BUILTINS: &[Interception] =
    define_checks!(observe_clock => [clock_timestamp, timeofday, uuidv7, uuidv7_interval]);

/// `direct_reads` has `GetTransactionSnapshot`.
pub static IMPORTS: &[Interception] = define_checks! {
    prepare_library_call => [
        GetLatestSnapshot, SPI_cursor_open, SPI_cursor_open_with_args, SPI_cursor_open_with_paramlist,
        SPI_cursor_parse_open, SPI_exec, SPI_execp, SPI_execute, SPI_execute_extended, SPI_execute_plan,
        SPI_execute_plan_extended, SPI_execute_plan_with_paramlist, SPI_execute_with_args, SPI_prepare,
        SPI_prepare_cursor, SPI_prepare_extended, SPI_prepare_params,
    ],
};

static NEXT_NEEDS_HOOK: OnceLock<sys::needs_fmgr_hook_type> = OnceLock::new();

thread_local! {
    /// The address of the running query string, and whether text follows its current top-level statement.
    static HAS_LATER_TEXT: Cell<Option<(*const c_char, bool)>> = const { Cell::new(None) };
}

/// Runs in a replica's postmaster.
pub fn install_hooks() -> Result<()> {
    // SAFETY: the postmaster has one thread.
    NEXT_NEEDS_HOOK.get_or_init(|| unsafe { (&raw mut sys::needs_fmgr_hook).replace(Some(needs_function_hook)) });
    intercept_builtins(BUILTINS)
}

fn observe_clock(_: &Call) {
    expire_read_index();
}

/// Runs before a function takes a snapshot.
pub fn prepare_snapshot() {
    if needs_read_index() && !has_fixed_snapshot() {
        renew_read_index();
    }
}

/// A read-only query uses its caller's snapshot.
fn prepare_library_call(call: &Call) {
    let is_true = |index: usize| call.arguments[index] as u8 != 0;
    // SAFETY: these functions require their options.
    let is_read_only = unsafe {
        match call.function_name {
            "SPI_execute" => is_true(1),
            "SPI_execute_plan_with_paramlist" => is_true(2),
            "SPI_execute_plan" | "SPI_cursor_open_with_paramlist" => is_true(3),
            "SPI_cursor_open" => is_true(4),
            "SPI_execute_with_args" => is_true(5),
            "SPI_execute_extended" | "SPI_execute_plan_extended" => {
                sys::SPIExecuteOptions::read_only.read_value(with_exposed_provenance(call.arguments[1]))
            }
            "SPI_cursor_parse_open" => {
                sys::SPIParseOpenOptions::read_only.read_value(with_exposed_provenance(call.arguments[2]))
            }
            _ => false,
        }
    };
    if !is_read_only {
        prepare_snapshot();
    }
}

fn is_volatile_sql_function(function: Oid) -> bool {
    // SAFETY: PostgreSQL is looking up or calling `function`, so a transaction is open.
    unsafe {
        sys::GetSysCacheOid(sys::PROCOID, sys::Anum_pg_proc_prolang, function as _, 0, 0, 0) == sys::SQLlanguageId
            && sys::func_volatile(function) as u8 == b'v'
    }
}

/// The planner asks only before it inlines a function, which then takes no snapshot.
unsafe extern "C" fn needs_function_hook(function: Oid) -> bool {
    // SAFETY: the argument is PostgreSQL's.
    NEXT_NEEDS_HOOK.get().copied().flatten().is_some_and(|next_hook| unsafe { next_hook(function) })
        || (get_server().is_replica() && !super::indexes::is_planning() && is_volatile_sql_function(function))
}

pub fn begin_function(function: Oid) {
    if needs_read_index() && is_volatile_sql_function(function) {
        prepare_snapshot();
    }
}

/// Runs after each statement. An SQL function discards the results of all its statements but the last.
pub fn finish_nested_statement(destination: *mut sys::DestReceiver) {
    let is_in_function = !read_global!(error_context_stack).is_null();
    if is_in_function && destination == read_global!(None_Receiver) {
        prepare_snapshot();
    }
}

/// Runs before each statement. The first one with the query string's address is the top-level statement.
///
/// # Safety
/// `plan` is live, and `text` is its source.
pub unsafe fn record_statement(plan: *mut PlannedStmt, text: *const c_char) {
    let is_recorded = HAS_LATER_TEXT.get().is_some_and(|(recorded_text, _)| recorded_text == text);
    if !get_server().is_replica() || text != read_global!(debug_query_string) || is_recorded {
        return;
    }
    // SAFETY: the statement lies within `text`. A length of zero stands for the rest.
    let later_text = unsafe {
        match (PlannedStmt::stmt_location.read_value(plan), PlannedStmt::stmt_len.read_value(plan)) {
            (location @ 0.., length @ 1..) if !text.is_null() => text.add((location + length) as usize),
            _ => c"".as_ptr(),
        }
    };
    // SAFETY: it is a C string, whose first byte can be read. Only a statement's separator is scanned.
    let next_byte = (0..).map(|index| unsafe { later_text.add(index).read() } as u8).find(|byte| !is_separator(*byte));
    HAS_LATER_TEXT.set(Some((text, next_byte != Some(0))));
}

fn is_separator(byte: u8) -> bool {
    byte == b';' || byte.is_ascii_whitespace()
}

/// Runs after the `CommandComplete` with `body`, or a `PortalSuspended`. A later message that is still in the socket waits in `recv`.
pub fn finish_statement(body: &[u8]) {
    let has_later_text = HAS_LATER_TEXT.take().is_some_and(|(_, has_later_text)| has_later_text);
    // Drivers send these with a transaction's first query, and they read no table.
    if !matches!(body, b"BEGIN\0" | b"START TRANSACTION\0" | b"SET\0") {
        expire_read_index();
    }
    // SAFETY: both functions only read variables.
    unsafe {
        if needs_read_index()
            && (has_later_text || sys::pq_buffer_remaining_data() > SYNC_MESSAGE_BYTES)
            && !(has_fixed_snapshot() && sys::IsTransactionBlock())
        {
            renew_read_index();
        }
    }
}

/// Runs at each `ReadyForQuery`.
pub fn finish_request() {
    HAS_LATER_TEXT.set(None);
}
