//! Intercepts the calls with which a library takes a snapshot or evaluates a simple expression.

#![allow(unsafe_code)]

use crate::direct_reads::{check_new_snapshot, enter_expression, leave_expression};
use crate::interception::{Call, Interception, define_interceptions};
use crate::lease::check_snapshot_lease;
use crate::replica::{later_snapshots, simple_expressions};
use crate::server::find_server;

pub static IMPORTS: &[Interception] = define_interceptions! {
    take_snapshot => [GetTransactionSnapshot],
    pop_snapshot => [PopActiveSnapshot],
    initialize_simple_expression => [ExecInitExprWithParams],
};

/// PL/pgSQL gets these before `IMPORTS`. Its only call of the function is for a simple expression.
pub static PLPGSQL_IMPORTS: &[Interception] = define_interceptions! {
    take_expression_snapshot => [GetTransactionSnapshot],
};

fn take_snapshot(call: Call) -> usize {
    later_snapshots::prepare_snapshot();
    take_checked_snapshot(call)
}

fn take_expression_snapshot(call: Call) -> usize {
    later_snapshots::prepare_expression_snapshot();
    take_checked_snapshot(call)
}

fn take_checked_snapshot(call: Call) -> usize {
    let snapshot = call.run_original();
    if find_server().is_some() {
        check_snapshot_lease();
        check_new_snapshot();
    }
    enter_expression();
    snapshot
}

fn pop_snapshot(call: Call) -> usize {
    leave_expression();
    call.run_original()
}

fn initialize_simple_expression(call: Call) -> usize {
    enter_expression();
    let expression = std::ptr::with_exposed_provenance_mut(call.arguments[0]);
    // SAFETY: it is the argument of `ExecInitExprWithParams`.
    let result = unsafe { simple_expressions::run_initialization(expression, || call.run_original()) };
    leave_expression();
    result
}
