//! Errors that the shim raises, and the causes of the I/O errors that it returns.

#![allow(unsafe_code)]

pub mod outcome;
pub mod partial_requests;

use std::ffi::{CStr, c_int};
use std::panic::Location;
use std::sync::{Mutex, OnceLock};

use branchline_session_protocol::encode_error;
use branchline_types::{Error, ErrorKind};

use crate::admission;
use crate::postgres::sys::{self, ErrorData};
use crate::postgres::{allocate_text, borrow_text, read_global};

#[derive(Clone, Copy)]
pub struct SqlState(c_int);

impl SqlState {
    const fn new(text: &[u8; 5]) -> Self {
        let mut code = 0;
        let mut index = 0;
        while index < text.len() {
            code |= ((text[index] - b'0') as c_int) << (6 * index);
            index += 1;
        }
        Self(code)
    }

    fn format_code(self) -> String {
        (0..5).map(|index| char::from(b'0' + (self.0 >> (6 * index) & 0x3F) as u8)).collect()
    }
}

pub const ADMIN_SHUTDOWN: SqlState = SqlState::new(b"57P01");
pub const CANNOT_CONNECT_NOW: SqlState = SqlState::new(b"57P03");
pub const CANT_CHANGE_RUNTIME_PARAM: SqlState = SqlState::new(b"55P02");
pub const UNABLE_TO_CONNECT: SqlState = SqlState::new(b"08001");
pub const FEATURE_NOT_SUPPORTED: SqlState = SqlState::new(b"0A000");
const IO_ERROR: SqlState = SqlState::new(b"58030");
pub const INVALID_AUTHORIZATION: SqlState = SqlState::new(b"28000");
const OBJECT_NOT_IN_PREREQUISITE_STATE: SqlState = SqlState::new(b"55000");
pub const QUERY_CANCELED: SqlState = SqlState::new(b"57014");
pub const SERIALIZATION_FAILURE: SqlState = SqlState::new(b"40001");
pub const READ_ONLY_SQL_TRANSACTION: SqlState = SqlState::new(b"25006");
const TRANSACTION_RESOLUTION_UNKNOWN: SqlState = SqlState::new(b"08007");
/// Branchline's own code, for a request that must go to the endpoint's new server.
pub const STALE_ROUTE: SqlState = SqlState::new(b"BL001");

/// The routine field of the errors that Branchline causes.
const ROUTINE_NAME: &CStr = c"branchline";

/// Why the last intercepted call failed. PostgreSQL itself sees only an `errno`.
pub struct IoErrorCause {
    error: Error,
    was_cancelled: bool,
}

impl IoErrorCause {
    /// Returns the code that replaces PostgreSQL's in a report of `level`.
    fn find_state(&self, level: c_int) -> Option<SqlState> {
        if level == sys::ERROR && self.was_cancelled {
            Some(QUERY_CANCELED)
        } else if self.error.message == crate::read_only::SLOT_REFUSAL {
            Some(READ_ONLY_SQL_TRANSACTION)
        } else {
            (self.error.kind == ErrorKind::Fenced).then(|| describe_storage_error(level, &self.error).0)
        }
    }
}

static IO_ERROR_CAUSE: Mutex<Option<IoErrorCause>> = Mutex::new(None);
static NEXT_LOG_HOOK: OnceLock<sys::emit_log_hook_type> = OnceLock::new();

#[track_caller]
pub fn report_message(level: c_int, state: SqlState, message: String) {
    let location = Location::caller();
    // SAFETY: this is the sequence of `ereport`. The message is copied and dropped before `errfinish` can jump.
    unsafe {
        if sys::errstart(level, std::ptr::null()) {
            sys::errcode(state.0);
            sys::errmsg_internal(c"%.*s".as_ptr(), message.len() as c_int, message.as_ptr());
            drop(message);
            sys::errfinish(location.file_as_c_str().as_ptr(), location.line() as c_int, ROUTINE_NAME.as_ptr());
        }
    }
}

/// `level` is `ERROR` or higher.
#[track_caller]
pub fn raise_error(level: c_int, state: SqlState, message: String) -> ! {
    report_message(level, state, message);
    unreachable!("PostgreSQL returned from a report with level={level}")
}

/// Returns the code and the message for a report of `level`. `Fenced` means that the agent has closed the server, and
/// not that a device has failed.
fn describe_storage_error(level: c_int, error: &Error) -> (SqlState, String) {
    match error.kind {
        // Only WAL I/O panics, and the quorum may already have the commit record.
        ErrorKind::Fenced if level == sys::PANIC => {
            (TRANSACTION_RESOLUTION_UNKNOWN, format!("{error}, and the outcome of the last request is unknown"))
        }
        ErrorKind::Fenced => (ADMIN_SHUTDOWN, error.message.clone()),
        _ => (IO_ERROR, error.message.clone()),
    }
}

/// `level` is `FATAL` or `PANIC`, so the caller need not free `error`.
#[track_caller]
pub fn raise_storage_error(level: c_int, error: &Error) -> ! {
    let (state, message) = describe_storage_error(level, error);
    raise_error(level, state, message)
}

/// Logs `error`, and keeps it as the detail of the error that PostgreSQL is about to raise.
pub fn record_io_error(error: &Error) {
    let (state, message) = describe_storage_error(sys::LOG_SERVER_ONLY, error);
    report_message(sys::LOG_SERVER_ONLY, state, format!("storage error: {message}"));
    *IO_ERROR_CAUSE.lock().expect("a panic aborts") =
        Some(IoErrorCause { error: error.clone(), was_cancelled: read_global!(QueryCancelPending) != 0 });
}

pub fn take_io_error() -> Option<IoErrorCause> {
    IO_ERROR_CAUSE.lock().expect("a panic aborts").take()
}

/// `body` is that of an `ErrorResponse`.
pub fn is_raised_by_shim(body: &[u8]) -> bool {
    outcome::find_field(body, b"R") == ROUTINE_NAME.to_bytes()
}

/// Returns what replaces the `ErrorResponse` with `body`, if `log_min_messages` has kept it from `amend_report`.
pub fn amend_unlogged_io_error(body: &[u8]) -> Option<Vec<u8>> {
    let cause = outcome::has_field(body, b"C58030").then(take_io_error)??;
    let (level, severity) =
        if outcome::has_field(body, b"VERROR") { (sys::ERROR, "ERROR") } else { (sys::FATAL, "FATAL") };
    Some(encode_error(severity, &cause.find_state(level)?.format_code(), &cause.error.message))
}

pub fn install_hook() {
    NEXT_LOG_HOOK.get_or_init(|| read_global!(emit_log_hook));
    // SAFETY: the postmaster has one thread.
    unsafe { sys::emit_log_hook = Some(amend_report) };
}

/// Runs before a report goes to the log and to the client.
unsafe extern "C" fn amend_report(report: *mut ErrorData) {
    // SAFETY: PostgreSQL passes its current report, and has switched to the memory context of the report's strings.
    unsafe {
        let level = ErrorData::elevel.read_value(report);
        if level >= sys::ERROR
            && let Some(cause) = take_io_error()
        {
            ErrorData::detail.write_value(report, allocate_text(&cause.error.message));
            let message = borrow_text(ErrorData::message.read_value(report));
            if let Some(message) = crate::relation_names::add_relation_name(message) {
                ErrorData::message.write_value(report, sys::pnstrdup(message.as_ptr().cast(), message.len()));
            }
            if cause.error.kind == ErrorKind::Fenced {
                let (_, message) = describe_storage_error(level, &cause.error);
                ErrorData::funcname.write_value(report, ROUTINE_NAME.as_ptr());
                ErrorData::message.write_value(report, allocate_text(&message));
                ErrorData::detail.write_value(report, std::ptr::null_mut());
            }
            if let Some(state) = cause.find_state(level) {
                ErrorData::sqlerrcode.write_value(report, state.0);
            }
        }
        // This is how a library refuses to write during recovery.
        if ErrorData::sqlerrcode.read_value(report) == OBJECT_NOT_IN_PREREQUISITE_STATE.0
            && crate::read_only::take_simulated_recovery()
        {
            ErrorData::sqlerrcode.write_value(report, READ_ONLY_SQL_TRANSACTION.0);
        }
        // PostgreSQL's own refusal says only that the transaction is read-only.
        if ErrorData::sqlerrcode.read_value(report) == READ_ONLY_SQL_TRANSACTION.0
            && let Some(reason) = admission::explain_read_only()
        {
            ErrorData::detail.write_value(report, allocate_text(reason));
        }
        if ErrorData::sqlerrcode.read_value(report) == UNABLE_TO_CONNECT.0
            && let Some(reason) = crate::outbound::explain_refused_connection()
        {
            ErrorData::detail.write_value(report, allocate_text(reason));
        }
        // As `outcome` does for a gateway, so that the log shows the refusal.
        if level == sys::ERROR
            && (ErrorData::sqlerrcode.read_value(report) != QUERY_CANCELED.0 || crate::release::is_refusing())
            && let Some(message) = admission::explain_stale_route()
        {
            ErrorData::sqlerrcode.write_value(report, STALE_ROUTE.0);
            ErrorData::message.write_value(report, allocate_text(&message));
        }
        if let Some(Some(next_hook)) = NEXT_LOG_HOOK.get() {
            next_hook(report);
        }
    }
}
