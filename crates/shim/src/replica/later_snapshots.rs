//! Renews the read index before the later snapshots of one request.
//!
//! PostgreSQL has no hook before a snapshot, so each of its callers has the last hook that precedes it:
//!
//! |Snapshot of|Waits at|
//! |---|---|
//! |A later statement of a query string or a pipeline|The previous statement's or message's last reply, or `ReadyForQuery`|
//! |A query or an expression in a procedural language or in C|The library's call of SPI or `GetTransactionSnapshot`|
//! |A statement in a volatile SQL function|The function's call, and the end of its previous statement|

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::c_char;
use std::hash::{DefaultHasher, Hasher};
use std::ptr::with_exposed_provenance;
use std::sync::OnceLock;

use branchline_types::Result;

use super::admission::{
    BINDABLE_TEXT_HASH, admit_buffered_request, expire_read_index, has_expired_read_index, needs_read_index,
    record_statement_end, renew_read_index, try_renew_read_index,
};
use super::received_input::{count_received_bytes, peek_message};
use super::simple_expressions::has_reading_expression;
use crate::errors::{LAG_CONFLICT, SERIALIZATION_FAILURE, raise_error};
use crate::interception::builtins::intercept_builtins;
use crate::interception::{Call, Interception, define_checks};
use crate::postgres::sys::{self, Oid, PlannedStmt};
use crate::postgres::{borrow_text, has_fixed_snapshot, read_global};
use crate::protocol_messages::{COMMAND_COMPLETE, READY_FOR_QUERY};
use crate::server::get_server;

const PARSE_COMPLETE: u8 = b'1';
const BIND_COMPLETE: u8 = b'2';
const EMPTY_QUERY_RESPONSE: u8 = b'I';
const FUNCTION_CALL_RESPONSE: u8 = b'V';
const NO_DATA: u8 = b'n';
const PORTAL_SUSPENDED: u8 = b's';
const ROW_DESCRIPTION: u8 = b'T';
const BIND: u8 = b'B';
const DESCRIBE: u8 = b'D';
const EXECUTE: u8 = b'E';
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

/// A report that only formats its values must not depend on replay.
pub fn prepare_expression_snapshot() {
    if has_reading_expression() || has_expired_read_index() {
        prepare_snapshot();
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

/// Runs after each message to the client. The last reply to any message that can take time precedes the next one's snapshot.
pub fn observe_reply(tag: u8, body: &[u8]) {
    match tag {
        PARSE_COMPLETE if needs_read_index() && peek_message() == Some(BIND) => prepare_binding(),
        BIND_COMPLETE => finish_binding(),
        PARSE_COMPLETE | EMPTY_QUERY_RESPONSE => finish_preparation(),
        // A simple query also sends a description, before its rows.
        ROW_DESCRIPTION | NO_DATA if read_global!(debug_query_string).is_null() => finish_preparation(),
        COMMAND_COMPLETE | PORTAL_SUSPENDED => finish_statement(body),
        FUNCTION_CALL_RESPONSE => {
            record_statement_end();
            prepare_next_message(true);
        }
        READY_FOR_QUERY => finish_request(body),
        _ => {}
    }
}

fn hash_statement_text() -> u64 {
    let mut hasher = DefaultHasher::new();
    // SAFETY: the text lives as long as the message.
    hasher.write(unsafe { borrow_text(read_global!(debug_query_string)) });
    hasher.finish()
}

/// The `Bind` is usually for the statement that has just been parsed, which needs no new read index. Its locks must therefore not
/// deadlock with replay, as after a wait for the first of two commands on its table.
fn prepare_binding() {
    if !has_fixed_snapshot() && !try_renew_read_index() {
        BINDABLE_TEXT_HASH.set(Some(hash_statement_text()));
    }
}

fn finish_binding() {
    HAS_BOUND_PORTAL.set(true);
    if BINDABLE_TEXT_HASH.take().is_some_and(|hash| hash != hash_statement_text()) {
        raise_error(sys::ERROR, SERIALIZATION_FAILURE, LAG_CONFLICT.to_owned());
    }
    finish_preparation();
}

/// `Describe` takes no snapshot, and the statement of an `Execute` has begun with its `Bind`. Both have replies of their own.
fn finish_preparation() {
    if needs_read_index() && !matches!(peek_message(), Some(DESCRIBE | EXECUTE)) {
        prepare_next_message(false);
    }
}

fn finish_statement(body: &[u8]) {
    let has_later_text = HAS_LATER_TEXT.take().map(|(_, has_later_text)| has_later_text);
    // Drivers send these with a transaction's first query, and they read no table.
    if !matches!(body, b"BEGIN\0" | b"START TRANSACTION\0" | b"SET\0") {
        record_statement_end();
    }
    match has_later_text {
        Some(true) => prepare_next_statement(),
        _ => prepare_next_message(has_later_text.is_some() && !HAS_BOUND_PORTAL.get()),
    }
}

fn is_in_transaction_block() -> bool {
    // SAFETY: it only reads a variable.
    unsafe { sys::IsTransactionBlock() }
}

/// Waits unless `recv` or `finish_request` will. With `is_whole_request`, `ReadyForQuery` follows without a `Sync`.
fn prepare_next_message(is_whole_request: bool) {
    let ends_request = || !is_in_transaction_block() && (is_whole_request || peek_message() == Some(SYNC));
    if needs_read_index() && count_received_bytes() > SYNC_MESSAGE_BYTES && !ends_request() {
        prepare_next_statement();
    }
}

fn prepare_next_statement() {
    if needs_read_index() && !(is_in_transaction_block() && has_fixed_snapshot()) {
        renew_read_index();
    }
}

/// A pipelined request outside a transaction waits only now, so that it can still go to another server. A failed transaction
/// takes no snapshot before its next `CommandComplete`.
fn finish_request(status: &[u8]) {
    HAS_LATER_TEXT.set(None);
    HAS_BOUND_PORTAL.set(false);
    BINDABLE_TEXT_HASH.set(None);
    if status == b"I" && needs_read_index() && peek_message().is_some_and(|tag| tag != TERMINATE) {
        crate::session_state::flush_messages();
        admit_buffered_request();
    }
}
