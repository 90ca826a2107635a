//! The last step of every protocol message that a backend sends, on gateway and direct connections. A log hook would miss
//! the errors and notices that are not logged.

#![allow(unsafe_code)]

use std::ffi::{c_char, c_int};
use std::sync::OnceLock;

use branchline_session_protocol::ErrorMark;

use crate::errors::{amend_unlogged_io_error, has_field, is_raised_by_shim};
use crate::postgres::sys;
use crate::protocol_messages::{DATA_ROW, ERROR_RESPONSE, NOTICE_RESPONSE, READY_FOR_QUERY, replace_put_message};
use crate::replica::later_snapshots;
use crate::{exported_snapshots, partial_requests, replies};

/// `DataRow`, `CopyData`, `CommandComplete`, `PortalSuspended`, `FunctionCallResponse`, `RowDescription`,
/// `ParameterDescription` and `NoData`.
const RESULT_TAGS: &[u8] = b"DdCsVTtn";

static NEXT_METHOD: OnceLock<sys::PutMessageMethod> = OnceLock::new();

/// Runs in the postmaster.
pub fn install_hook() {
    NEXT_METHOD.get_or_init(|| replace_put_message(Some(put_message)));
}

fn send_message(tag: c_char, body: &[u8]) -> c_int {
    let next_method = NEXT_METHOD.get().copied().flatten().expect("the hook is installed");
    // SAFETY: the length is the buffer's.
    unsafe { next_method(tag, body.as_ptr().cast(), body.len()) }
}

unsafe extern "C" fn put_message(tag: c_char, body: *const c_char, length: usize) -> c_int {
    // SAFETY: PostgreSQL passes a null pointer only for an empty body.
    let body = if length == 0 { &[] } else { unsafe { std::slice::from_raw_parts(body.cast(), length) } };
    match tag as u8 {
        READY_FOR_QUERY => partial_requests::finish_request(),
        // Every other mark states the batch's outcome.
        ERROR_RESPONSE if matches!(ErrorMark::split_from(body).0, None | Some(ErrorMark::Terminated)) => {
            return send_message(tag, amend_error(ErrorMark::split_from(body).1).as_deref().unwrap_or(body));
        }
        // A signal handler sends the warning of an immediate shutdown.
        NOTICE_RESPONSE if !has_field(body, b"Rquickdie") && !replies::may_send_notice() => return 0,
        // With `AND CHAIN`, the next transaction is already open when these two are sent.
        tag if RESULT_TAGS.contains(&tag) && !matches!(body, b"COMMIT\0" | b"ROLLBACK\0") => replies::check_result(),
        _ => {}
    }
    let slot_row = if tag as u8 == DATA_ROW { exported_snapshots::amend_slot_row(body) } else { None };
    let result = send_message(tag, slot_row.as_deref().unwrap_or(body));
    later_snapshots::observe_reply(tag as u8, body);
    result
}

/// Returns what the client must get in place of the `ErrorResponse` with `body`.
fn amend_error(body: &[u8]) -> Option<Vec<u8>> {
    let may_depend_on_catalogs = has_field(body, b"VERROR") && !has_field(body, b"C57014") && !is_raised_by_shim(body);
    let replacement = amend_unlogged_io_error(body).or_else(|| may_depend_on_catalogs.then(replies::replace_error)?);
    partial_requests::amend_error(replacement.as_deref().unwrap_or(body)).or(replacement)
}
