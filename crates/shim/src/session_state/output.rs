//! Intercepts the messages that a backend sends to its gateway.
//!
//! No hook runs after a transaction's settings are kept or undone, or for a protocol-level `Parse` or `Close`.

use std::cell::Cell;
use std::ffi::{c_char, c_int};
use std::sync::{Once, OnceLock};

use branchline_session_protocol::{
    ErrorMark, FAILED_TRANSACTION_QUERY, FORCED_ROLLBACK_MESSAGE, LOGIN_IDENTITY_PARAMETER, MAX_REPORT_MESSAGE_BYTES,
    REPORT_TAG, RESTORE_QUERY, encode_forced_rollback_error, encode_message,
};

use super::{collect_changes, cursors, external_effects, is_running_query, statements, type_names};
use crate::errors::{ADMIN_SHUTDOWN, SERIALIZATION_FAILURE, has_field, raise_error};
use crate::outcome;
use crate::postgres::read_global;
use crate::postgres::sys::{self, PQcommMethods};
use crate::protocol_messages::{
    COMMAND_COMPLETE, ERROR_RESPONSE, NOTICE_RESPONSE, READY_FOR_QUERY, replace_put_message,
};

const PARSE_COMPLETE: u8 = b'1';
const CLOSE_COMPLETE: u8 = b'3';
const PARAMETER_STATUS: u8 = b'S';

#[derive(Clone, Copy, PartialEq, Eq)]
enum OutputState {
    Normal,
    /// The requests behind the restoration must not run.
    FailedRestoration,
    /// The transaction is that of `FAILED_TRANSACTION_QUERY`, and the client has received no error in it.
    UnreportedRollback,
    ReportedRollback,
}

static NEXT_METHOD: OnceLock<sys::PutMessageMethod> = OnceLock::new();
thread_local!(static STATE: Cell<OutputState> = const { Cell::new(OutputState::Normal) });

pub fn is_intercepted() -> bool {
    NEXT_METHOD.get().is_some()
}

pub fn intercept_messages() {
    NEXT_METHOD.get_or_init(|| replace_put_message(Some(put_message)));
    external_effects::require_announcement();
}

/// [`REPORT_TAG`] says what it means.
pub fn send_empty_report() {
    send_message(REPORT_TAG, &[]);
    flush_messages();
}

pub fn send_parameter(name: &[u8], value: &str) {
    send_message(PARAMETER_STATUS, &[name, b"\0", value.as_bytes(), b"\0"].concat());
}

pub fn flush_messages() {
    // SAFETY: PostgreSQL flushes after each notice too.
    unsafe { PQcommMethods::flush.read_value(sys::PqCommMethods.cast_mut()).expect("a connection can flush")() };
}

pub fn has_unreported_rollback() -> bool {
    STATE.get() == OutputState::UnreportedRollback
}

pub fn raise_forced_rollback() -> ! {
    raise_error(sys::ERROR, SERIALIZATION_FAILURE, FORCED_ROLLBACK_MESSAGE.to_owned())
}

fn send_message(tag: u8, body: &[u8]) -> c_int {
    let next_method = NEXT_METHOD.get().copied().flatten().expect("messages are intercepted");
    // SAFETY: the length is the buffer's.
    unsafe { next_method(tag as c_char, body.as_ptr().cast(), body.len()) }
}

unsafe extern "C" fn put_message(tag: c_char, body: *const c_char, length: usize) -> c_int {
    // SAFETY: PostgreSQL passes a null pointer only for an empty body.
    let body = if length == 0 { &[] } else { unsafe { std::slice::from_raw_parts(body.cast(), length) } };
    match tag as u8 {
        PARSE_COMPLETE | CLOSE_COMPLETE => statements::record_request_end(),
        // The same request can open another transaction.
        COMMAND_COMPLETE if body == b"ROLLBACK\0" && STATE.get() != OutputState::FailedRestoration => {
            STATE.set(OutputState::Normal)
        }
        ERROR_RESPONSE => return send_error(body),
        NOTICE_RESPONSE if external_effects::serve_worker_request(body) => return 0,
        READY_FOR_QUERY => send_report(body),
        _ => {}
    }
    send_message(tag as u8, body)
}

fn send_error(body: &[u8]) -> c_int {
    // SQLSTATE 3B001 says that a savepoint does not exist, which the rollback has caused.
    let is_caused_by_rollback =
        has_unreported_rollback() || (STATE.get() == OutputState::ReportedRollback && has_field(body, b"C3B001"));
    if STATE.get() == OutputState::FailedRestoration {
        // The gateway reports the last error, which must be the cause.
        return 0;
    } else if is_running_query(RESTORE_QUERY) {
        STATE.set(OutputState::FailedRestoration);
        return send_message(ERROR_RESPONSE, &ErrorMark::FailedRestoration.prepend_to(body));
    } else if is_running_query(FAILED_TRANSACTION_QUERY) {
        STATE.set(OutputState::UnreportedRollback);
    } else if is_caused_by_rollback && has_field(body, b"VERROR") {
        STATE.set(OutputState::ReportedRollback);
        return send_message(ERROR_RESPONSE, &encode_forced_rollback_error());
    }
    let amended = outcome::amend_error(body, cursors::has_cursors)
        .or_else(|| crate::lease::mark_refused_input(body))
        .or_else(|| type_names::explain_missing_type(body));
    send_message(ERROR_RESPONSE, amended.as_deref().unwrap_or(body))
}

fn send_report(status: &[u8]) {
    if STATE.get() == OutputState::FailedRestoration {
        raise_error(sys::FATAL, ADMIN_SHUTDOWN, "the session's state could not be restored".to_owned());
    }
    static FIRST_REPORT: Once = Once::new();
    FIRST_REPORT.call_once(|| {
        // SAFETY: the login has finished, so the role is known.
        let role = unsafe { sys::GetAuthenticatedUserId() };
        send_parameter(LOGIN_IDENTITY_PARAMETER, &format!("{}/{role}", read_global!(MyDatabaseId)));
    });
    if status == b"I" {
        STATE.set(OutputState::Normal);
        super::locks::disable_idle_timeout_of_holder();
        crate::warming::run_requested_warming();
    }
    if let Some(announcement) = crate::socket_loan::open_borrower() {
        send_message(branchline_socket_loan::ANNOUNCEMENT_TAG, &encode_message(&announcement));
    }
    statements::record_request_end();
    let changes = collect_changes(status);
    if !changes.is_empty() {
        for chunk in encode_message(&changes).chunks(MAX_REPORT_MESSAGE_BYTES) {
            send_message(REPORT_TAG, chunk);
        }
    }
}
