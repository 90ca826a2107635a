//! Refuses advisory locks on a released server and on a replica, where they would not exclude the sessions of the primary.

#![allow(unsafe_code)]

use std::cell::Cell;

use branchline_session_protocol::REPLACEMENT_MESSAGE;
use branchline_types::Result;

use crate::errors::{SERIALIZATION_FAILURE, raise_error};
use crate::interception::builtins::intercept_builtins;
use crate::interception::{Call, Interception, define_interceptions};
use crate::postgres::sys;
use crate::server::get_server;

static BUILTINS: &[Interception] = define_interceptions! {
    acquire_lock => [
        pg_advisory_lock_int4, pg_advisory_lock_int8, pg_advisory_lock_shared_int4, pg_advisory_lock_shared_int8,
        pg_advisory_xact_lock_int4, pg_advisory_xact_lock_int8, pg_advisory_xact_lock_shared_int4,
        pg_advisory_xact_lock_shared_int8, pg_try_advisory_lock_int4, pg_try_advisory_lock_int8,
        pg_try_advisory_lock_shared_int4, pg_try_advisory_lock_shared_int8, pg_try_advisory_xact_lock_int4,
        pg_try_advisory_xact_lock_int8, pg_try_advisory_xact_lock_shared_int4, pg_try_advisory_xact_lock_shared_int8,
    ],
};

thread_local! {
    /// The current transaction has called one of `BUILTINS`.
    static HAS_REQUESTED_LOCK: Cell<bool> = const { Cell::new(false) };
}

pub fn install_hooks() -> Result<()> {
    intercept_builtins(BUILTINS)
}

fn check_not_released() {
    if get_server().is_released() {
        raise_error(sys::ERROR, SERIALIZATION_FAILURE, REPLACEMENT_MESSAGE.to_owned());
    }
}

fn acquire_lock(call: Call) -> usize {
    crate::replica::restrictions::refuse_action("acquire an advisory lock");
    check_not_released();
    HAS_REQUESTED_LOCK.set(true);
    let result = call.run_original();
    // The call can have waited for a holder that the swap has ended.
    check_not_released();
    result
}

/// A swap does not see the locks of a running statement, which must not succeed after it has lost their protection.
pub fn handle_transaction_event(event: sys::XactEvent) {
    if HAS_REQUESTED_LOCK.take() && event == sys::XACT_EVENT_PRE_COMMIT {
        check_not_released();
    }
}
