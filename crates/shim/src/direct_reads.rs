//! Refuses the reads on a released server that start no query, and so pass no statement hook.
//!
//! A volatile PL/pgSQL function takes a new snapshot for each simple expression that is not immutable. Most such
//! expressions, such as `now()`, never use it. So a transaction fails only if it has both taken such a snapshot after the
//! release, and a simple expression with a function that can read more than the catalogs, which `replies` covers.

#![allow(unsafe_code)]

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use crate::postgres::read_global;
use crate::postgres::sys::{self, Oid};
use crate::release::{refuse_statement, refuses_new_snapshots};
use crate::route::is_read_only_endpoint;

/// The volatile built-in functions that are known to read no data. Every other one is refused.
const PERMITTED_FUNCTIONS: &[Oid] = &[
    sys::F_CLOCK_TIMESTAMP,
    sys::F_GEN_RANDOM_UUID,
    sys::F_PG_SLEEP,
    sys::F_PG_STAT_FILE_TEXT,
    sys::F_PG_STAT_FILE_TEXT_BOOL,
    sys::F_RANDOM_,
    sys::F_RANDOM_INT4_INT4,
    sys::F_RANDOM_INT8_INT8,
    sys::F_RANDOM_NORMAL,
    sys::F_RANDOM_NUMERIC_NUMERIC,
    sys::F_SET_CONFIG,
    sys::F_TIMEOFDAY,
    sys::F_UUIDV4,
    sys::F_UUIDV7_,
];

thread_local! {
    /// The functions of the transaction's simple expressions, until `HAS_STALE_SNAPSHOT` makes their kind matter.
    static UNCHECKED_FUNCTIONS: RefCell<BTreeSet<Oid>> = const { RefCell::new(BTreeSet::new()) };
    /// The error contexts of the functions that are initializing a simple expression, or evaluating one with its own
    /// snapshot, which can initialize a domain's check. A nested query has another context, and is checked by itself.
    /// So an entry that an error leaves behind does not cover later queries.
    static EXPRESSION_CONTEXTS: RefCell<Vec<usize>> = const { RefCell::new(Vec::new()) };
    static HAS_STALE_SNAPSHOT: Cell<bool> = const { Cell::new(false) };
}

/// A transaction is open.
pub fn may_read_database(function: Oid) -> bool {
    // SAFETY: the second look-up follows only if the function exists.
    let (language, volatility) = unsafe {
        match sys::GetSysCacheOid(sys::PROCOID, sys::Anum_pg_proc_prolang, function as sys::Datum, 0, 0, 0) {
            0 => return false,
            language => (language, sys::func_volatile(function) as u8),
        }
    };
    match function {
        sys::F_PG_CURRENT_SNAPSHOT | sys::F_TXID_CURRENT_SNAPSHOT => true,
        ..sys::FirstGenbkiObjectId => volatility == b'v' && !PERMITTED_FUNCTIONS.contains(&function),
        // The queries and calls of a function in another language are checked by themselves.
        _ => volatility != b'i' && language == sys::ClanguageId,
    }
}

fn check_functions() {
    while let Some(function) = UNCHECKED_FUNCTIONS.with_borrow(|functions| functions.first().copied()) {
        if may_read_database(function) {
            refuse_statement();
        }
        UNCHECKED_FUNCTIONS.with_borrow_mut(BTreeSet::pop_first);
    }
}

fn get_error_context() -> usize {
    read_global!(error_context_stack).addr()
}

fn is_in_expression() -> bool {
    EXPRESSION_CONTEXTS.try_with(|contexts| contexts.borrow().contains(&get_error_context())).unwrap_or(false)
}

pub fn enter_expression() {
    if is_read_only_endpoint() && get_error_context() != 0 && !is_in_expression() {
        _ = EXPRESSION_CONTEXTS.try_with(|contexts| contexts.borrow_mut().push(get_error_context()));
    }
}

pub fn leave_expression() {
    _ = EXPRESSION_CONTEXTS.try_with(|contexts| contexts.borrow_mut().retain(|&found| found != get_error_context()));
}

pub fn check_new_snapshot() {
    if refuses_new_snapshots() {
        HAS_STALE_SNAPSHOT.set(true);
        check_functions();
    }
}

/// Runs when an expression with `function` is initialized, which a transaction may do only once.
pub fn record_function_call(function: Oid) {
    if is_in_expression() {
        UNCHECKED_FUNCTIONS.with_borrow_mut(|functions| functions.insert(function));
        if HAS_STALE_SNAPSHOT.get() {
            check_functions();
        }
    }
}

pub fn finish_transaction() {
    // The set is gone if the transaction ends while the process exits.
    _ = UNCHECKED_FUNCTIONS.try_with(RefCell::take);
    HAS_STALE_SNAPSHOT.set(false);
    _ = EXPRESSION_CONTEXTS.try_with(RefCell::take);
}
