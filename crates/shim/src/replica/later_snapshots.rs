//! Renews the read index before the later snapshots of one request.
//!
//! PostgreSQL has no hook before a snapshot, so each of its callers has the last hook that precedes it:
//!
//! |Snapshot of|Waits at|
//! |---|---|
//! |A later statement of a query string or a pipeline|The previous `CommandComplete` or `ReadyForQuery`|
//! |A query or an expression in a procedural language or in C|The library's call of SPI or `GetTransactionSnapshot`|
//! |A statement in a volatile SQL function|The function's call, and the end of its previous statement|

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::c_char;
use std::ptr::with_exposed_provenance;
use std::sync::OnceLock;

use branchline_types::Result;

use super::admission::{
    admit_buffered_request, expire_read_index, needs_read_index, record_statement_end, renew_read_index,
};
use crate::interception::builtins::intercept_builtins;
use crate::interception::{Call, Interception, define_checks};
use crate::postgres::sys::{self, Oid, PlannedStmt};
use crate::postgres::{borrow_text, has_fixed_snapshot, read_global};
use crate::protocol_messages::{COMMAND_COMPLETE, READY_FOR_QUERY};
use crate::server::get_server;

const BIND_COMPLETE: u8 = b'2';
const PORTAL_SUSPENDED: u8 = b's';
const SYNC: u8 = b'S';
const TERMINATE: u8 = b'X';
const SYNC_MESSAGE_BYTES: i64 = 5;

static BUILTINS: &[Interception] =
    define_checks!(observe_clock => [clock_timestamp, timeofday, uuidv7, uuidv7_interval]);

/// `snapshot_calls` has `GetTransactionSnapshot`.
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
    /// The current request uses the extended protocol.
    static HAS_BOUND_PORTAL: Cell<bool> = const { Cell::new(false) };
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

/// Tells whether a statement that can read follows `plan` in `text`. A wait before a transaction's end would only keep its locks
/// from replay.
///
/// # Safety
/// `plan` is live, and `text` is null or a C string.
unsafe fn has_later_text(plan: *mut PlannedStmt, text: *const c_char) -> bool {
    // SAFETY: the caller guarantees it.
    unsafe {
        // A length of zero stands for the rest.
        let (location @ 0.., length @ 1..) =
            (PlannedStmt::stmt_location.read_value(plan), PlannedStmt::stmt_len.read_value(plan))
        else {
            return false;
        };
        let later_text = borrow_text(text).get(location as usize + length as usize..).unwrap_or_default();
        let Some(start) = later_text.iter().position(|byte| *byte != b';' && !byte.is_ascii_whitespace()) else {
            return false;
        };
        let is_next = |keyword: &[u8]| {
            later_text[start..].get(..keyword.len()).is_some_and(|text| text.eq_ignore_ascii_case(keyword))
        };
        !(is_next(b"COMMIT") || is_next(b"END") || is_next(b"ROLLBACK"))
    }
}

/// Runs after each statement. An SQL function discards the results of all its statements but the last, and SPI runs all
/// statements of a string in one call.
///
/// # Safety
/// `plan` is live, and `text` is null or a C string.
pub unsafe fn finish_nested_statement(
    plan: *mut PlannedStmt,
    text: *const c_char,
    destination: *mut sys::DestReceiver,
) {
    let is_in_function = !read_global!(error_context_stack).is_null() && text != read_global!(debug_query_string);
    // SAFETY: the caller guarantees it.
    let has_successor = || destination == read_global!(None_Receiver) || unsafe { has_later_text(plan, text) };
    if is_in_function && needs_read_index() && has_successor() {
        prepare_snapshot();
    }
}

/// Runs before each statement. The first one with the query string's address is the top-level statement.
///
/// # Safety
/// `plan` is live, and `text` is its source.
pub unsafe fn record_statement(plan: *mut PlannedStmt, text: *const c_char) {
    let is_recorded = HAS_LATER_TEXT.get().is_some_and(|(recorded_text, _)| recorded_text == text);
    if get_server().is_replica() && text == read_global!(debug_query_string) && !is_recorded {
        // SAFETY: the caller guarantees it.
        HAS_LATER_TEXT.set(Some((text, unsafe { has_later_text(plan, text) })));
    }
}

/// Returns the type of the next message, if PostgreSQL has received it. One that is still in the socket waits in `recv`.
fn peek_message() -> Option<u8> {
    // SAFETY: with buffered data, both functions only read variables.
    unsafe { (sys::pq_buffer_remaining_data() > 0).then(|| sys::pq_peekbyte() as u8) }
}

/// Runs after each message to the client.
pub fn observe_reply(tag: u8, body: &[u8]) {
    match tag {
        BIND_COMPLETE => HAS_BOUND_PORTAL.set(true),
        COMMAND_COMPLETE | PORTAL_SUSPENDED => finish_statement(body),
        READY_FOR_QUERY => finish_request(body),
        _ => {}
    }
}

fn finish_statement(body: &[u8]) {
    let has_later_text = HAS_LATER_TEXT.take().map(|(_, has_later_text)| has_later_text);
    // Drivers send these with a transaction's first query, and they read no table.
    if !matches!(body, b"BEGIN\0" | b"START TRANSACTION\0" | b"SET\0") {
        record_statement_end();
    }
    if !needs_read_index() {
        return;
    }
    // SAFETY: both functions only read variables.
    let (is_in_block, buffered_count) = unsafe { (sys::IsTransactionBlock(), sys::pq_buffer_remaining_data()) };
    let is_query_message = has_later_text.is_some() && !HAS_BOUND_PORTAL.get();
    let ends_request = !is_in_block && (is_query_message || peek_message() == Some(SYNC));
    let has_later_statement = has_later_text == Some(true) || (buffered_count > SYNC_MESSAGE_BYTES && !ends_request);
    if has_later_statement && !(is_in_block && has_fixed_snapshot()) {
        renew_read_index();
    }
}

/// A pipelined request outside a transaction waits only now, so that it can still go to another server. A failed transaction
/// takes no snapshot before its next `CommandComplete`.
fn finish_request(status: &[u8]) {
    HAS_LATER_TEXT.set(None);
    HAS_BOUND_PORTAL.set(false);
    if status == b"I" && needs_read_index() && peek_message().is_some_and(|tag| tag != TERMINATE) {
        crate::session_state::flush_messages();
        admit_buffered_request();
    }
}
