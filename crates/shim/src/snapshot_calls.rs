//! Intercepts the calls with which a library takes a snapshot or evaluates a simple expression.

#![allow(unsafe_code)]

use crate::direct_reads::{check_new_snapshot, enter_expression, leave_expression};
use crate::interception::{Call, Interception, define_interceptions};
use crate::lease::check_snapshot_lease;
use crate::server::find_server;

pub static IMPORTS: &[Interception] = define_interceptions! {
    take_snapshot => [GetTransactionSnapshot],
    pop_snapshot => [PopActiveSnapshot],
    initialize_simple_expression => [ExecInitExprWithParams],
};

fn take_snapshot(call: Call) -> usize {
    crate::replica::later_snapshots::prepare_snapshot();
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
    let result = call.run_original();
    leave_expression();
    result
}
