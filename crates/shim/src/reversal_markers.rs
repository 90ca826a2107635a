//! Lets only a superuser log the message that makes `revert` count rows as already reverted.

#![allow(unsafe_code)]

use branchline_compute_shared::REVERSAL_MARKER_PREFIX;
use branchline_types::Result;

use crate::errors::{INSUFFICIENT_PRIVILEGE, raise_error};
use crate::interception::builtins::intercept_builtins;
use crate::interception::{Call, Interception, define_interceptions};
use crate::postgres::{borrow_text, sys};

static BUILTINS: &[Interception] = define_interceptions! {
    check_prefix => [pg_logical_emit_message_bytea, pg_logical_emit_message_text],
};

pub fn install_hooks() -> Result<()> {
    intercept_builtins(BUILTINS)
}

fn check_prefix(call: Call) -> usize {
    // SAFETY: the function is strict, its second argument is text, and a transaction is open.
    let is_forged = unsafe {
        let prefix = sys::text_to_cstring(std::ptr::with_exposed_provenance(*call.locate_sql_argument(1)));
        borrow_text(prefix) == REVERSAL_MARKER_PREFIX.as_bytes() && !sys::superuser()
    };
    if is_forged {
        let message = format!("only a superuser can log a message with prefix={REVERSAL_MARKER_PREFIX}");
        raise_error(sys::ERROR, INSUFFICIENT_PRIVILEGE, message);
    }
    call.run_original()
}
