//! Tells whether a snapshot that PL/pgSQL takes for a simple expression can be used.
//!
//! A volatile function takes one for each expression that is not immutable, such as a call of `to_char`. Each transaction
//! initializes an expression before its first snapshot for it, and that names the expression's functions.
//!
//! Only built-in functions of built-in types are known not to read. Any other type can run a cast or a domain's check.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::c_void;

use crate::direct_reads::may_read_database;
use crate::postgres::borrow_text;
use crate::postgres::sys::{self, Oid};
use crate::server::find_server;

const PLAIN_NODES: &[sys::NodeTag] = &[
    sys::T_ArrayExpr,
    sys::T_BoolExpr,
    sys::T_BooleanTest,
    sys::T_CaseExpr,
    sys::T_CaseTestExpr,
    sys::T_CoalesceExpr,
    sys::T_CoerceViaIO,
    sys::T_Const,
    sys::T_DistinctExpr,
    sys::T_FuncExpr,
    sys::T_MinMaxExpr,
    sys::T_NullIfExpr,
    sys::T_NullTest,
    sys::T_OpExpr,
    sys::T_Param,
    sys::T_RelabelType,
    sys::T_SQLValueFunction,
    sys::T_ScalarArrayOpExpr,
];

thread_local! {
    /// An error leaves it set until the transaction ends, which only records more functions.
    static IS_INITIALIZING: Cell<bool> = const { Cell::new(false) };
    static HAS_READING_EXPRESSION: Cell<bool> = const { Cell::new(false) };
}

/// # Safety
/// `expression` is null or a planned expression.
pub unsafe fn run_initialization<T>(expression: *mut sys::Node, initialize: impl FnOnce() -> T) -> T {
    let is_replica = find_server().is_some_and(|server| server.is_replica());
    // SAFETY: the caller guarantees it.
    if is_replica && !HAS_READING_EXPRESSION.get() && unsafe { may_call_implicitly(expression, std::ptr::null_mut()) } {
        HAS_READING_EXPRESSION.set(true);
    }
    let was_initializing = IS_INITIALIZING.replace(is_replica);
    let result = initialize();
    IS_INITIALIZING.set(was_initializing);
    result
}

/// Tells whether `node` can run a function that its initialization does not name.
unsafe extern "C" fn may_call_implicitly(node: *mut sys::Node, context: *mut c_void) -> bool {
    // SAFETY: a node starts with its tag, and each of `PLAIN_NODES` has a type.
    unsafe {
        let Some(tag) = node.cast::<sys::NodeTag>().as_ref() else { return false };
        let has_builtin_type =
            || !matches!(sys::exprType(node), sys::RECORDOID | sys::RECORDARRAYOID | sys::FirstGenbkiObjectId..);
        let is_plain = *tag == sys::T_List || (PLAIN_NODES.contains(tag) && has_builtin_type());
        !is_plain || sys::expression_tree_walker_impl(node, Some(may_call_implicitly), context)
    }
}

/// Runs when any expression with `function` is initialized.
pub fn record_function(function: Oid) {
    if IS_INITIALIZING.get() && !HAS_READING_EXPRESSION.get() {
        HAS_READING_EXPRESSION.set(may_use_caller_snapshot(function));
    }
}

fn may_use_caller_snapshot(function: Oid) -> bool {
    // SAFETY: PostgreSQL has just checked the function's privileges, so a transaction is open. The name is null or a C string.
    unsafe {
        if function >= sys::FirstGenbkiObjectId || may_read_database(function) {
            return true;
        }
        if sys::func_volatile(function) as u8 != b's' {
            return false;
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
