//! Refuses advisory locks on a released server, where they would not exclude the sessions of its successor.

use branchline_session_protocol::REPLACEMENT_MESSAGE;
use branchline_types::Result;

use crate::errors::{SERIALIZATION_FAILURE, raise_error};
use crate::interception::builtins::intercept_builtins;
use crate::interception::{Call, Interception, define_interceptions};
use crate::postgres::sys;
use crate::startup::get_server;

static BUILTINS: &[Interception] = define_interceptions! {
    acquire_lock => [
        pg_advisory_lock_int4, pg_advisory_lock_int8, pg_advisory_lock_shared_int4, pg_advisory_lock_shared_int8,
        pg_advisory_xact_lock_int4, pg_advisory_xact_lock_int8, pg_advisory_xact_lock_shared_int4,
        pg_advisory_xact_lock_shared_int8, pg_try_advisory_lock_int4, pg_try_advisory_lock_int8,
        pg_try_advisory_lock_shared_int4, pg_try_advisory_lock_shared_int8, pg_try_advisory_xact_lock_int4,
        pg_try_advisory_xact_lock_int8, pg_try_advisory_xact_lock_shared_int4, pg_try_advisory_xact_lock_shared_int8,
    ],
};

pub fn install_hooks() -> Result<()> {
    intercept_builtins(BUILTINS)
}

fn check_not_released() {
    if get_server().is_released() {
        raise_error(sys::ERROR, SERIALIZATION_FAILURE, REPLACEMENT_MESSAGE.to_owned());
    }
}

fn acquire_lock(call: Call) -> usize {
    check_not_released();
    let result = call.run_original();
    // The call can have waited for a holder that the swap has ended.
    check_not_released();
    result
}
