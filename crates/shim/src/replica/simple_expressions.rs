//! Tells whether a snapshot that PL/pgSQL takes for a simple expression can be used.
//!
//! A volatile function takes one for each expression that is not immutable, such as a call of `to_char`. Each transaction
//! initializes an expression before its first snapshot for it, and that names the expression's functions.

#![allow(unsafe_code)]

use std::cell::Cell;

use crate::direct_reads::may_read_database;
use crate::postgres::borrow_text;
use crate::postgres::sys::{self, Oid};
use crate::server::find_server;

thread_local! {
    /// An error leaves it set until the transaction ends, which only records more functions.
    static IS_INITIALIZING: Cell<bool> = const { Cell::new(false) };
    static HAS_READING_EXPRESSION: Cell<bool> = const { Cell::new(false) };
}

pub fn run_initialization<T>(initialize: impl FnOnce() -> T) -> T {
    let was_initializing = IS_INITIALIZING.replace(find_server().is_some_and(|server| server.is_replica()));
    let result = initialize();
    IS_INITIALIZING.set(was_initializing);
    result
}

/// Runs when any expression with `function` is initialized.
pub fn record_function(function: Oid) {
    if IS_INITIALIZING.get() && !HAS_READING_EXPRESSION.get() {
        HAS_READING_EXPRESSION.set(may_use_caller_snapshot(function));
    }
}

/// A volatile function in a procedural language or in SQL takes its own snapshots.
fn may_use_caller_snapshot(function: Oid) -> bool {
    // SAFETY: PostgreSQL has just checked the function's privileges, so a transaction is open. The name is null or a C string.
    unsafe {
        if may_read_database(function) {
            return true;
        }
        let is_stable = sys::func_volatile(function) as u8 == b's';
        if !is_stable || function >= sys::FirstGenbkiObjectId {
            return is_stable;
        }
        // Every other stable built-in function uses only its arguments, the settings and the catalog caches.
        let name = String::from_utf8_lossy(borrow_text(sys::get_func_name(function)));
        name.starts_with("pg_")
            || name.starts_with("txid_")
            || name.contains("_to_xml")
            || name.ends_with("description")
    }
}

/// Tells whether any simple expression of this transaction can read a table with its snapshot.
pub fn has_reading_expression() -> bool {
    HAS_READING_EXPRESSION.get()
}

pub fn handle_transaction_event(event: sys::XactEvent) {
    if matches!(event, sys::XACT_EVENT_COMMIT | sys::XACT_EVENT_ABORT) {
        IS_INITIALIZING.set(false);
        HAS_READING_EXPRESSION.set(false);
    }
}
