//! Errors that the shim raises, and the causes of the I/O errors that it returns.

#![allow(unsafe_code)]

use std::ffi::{CStr, c_int, c_void};
use std::panic::Location;
use std::ptr::null_mut;
use std::sync::Mutex;

use branchline_session_protocol::encode_error;
use branchline_types::{Error, ErrorKind};

use crate::postgres::{read_global, sys};

#[derive(Clone, Copy)]
pub struct SqlState(pub c_int);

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
pub const DATA_CORRUPTED: SqlState = SqlState::new(b"XX001");
pub const UNABLE_TO_CONNECT: SqlState = SqlState::new(b"08001");
pub const FEATURE_NOT_SUPPORTED: SqlState = SqlState::new(b"0A000");
pub const INSUFFICIENT_PRIVILEGE: SqlState = SqlState::new(b"42501");
pub const IO_ERROR: SqlState = SqlState::new(b"58030");
pub const INVALID_AUTHORIZATION: SqlState = SqlState::new(b"28000");
pub const INTERNAL_ERROR: SqlState = SqlState::new(b"XX000");
pub const OBJECT_NOT_IN_PREREQUISITE_STATE: SqlState = SqlState::new(b"55000");
pub const QUERY_CANCELED: SqlState = SqlState::new(b"57014");
pub const SERIALIZATION_FAILURE: SqlState = SqlState::new(b"40001");
pub const READ_ONLY_SQL_TRANSACTION: SqlState = SqlState::new(b"25006");
const TRANSACTION_TIMEOUT: SqlState = SqlState::new(b"25P04");
const TRANSACTION_RESOLUTION_UNKNOWN: SqlState = SqlState::new(b"08007");
/// Branchline's own code, for a request that must go to the endpoint's new server.
pub const STALE_ROUTE: SqlState = SqlState::new(b"BL001");

pub const SLOT_REFUSAL: &str = "cannot change a replication slot: the connection's endpoint is read-only";
pub const INDEX_CONFLICT: &str = "conflict with recovery: an index of the plan can lack rows of this snapshot";
pub const LAG_CONFLICT: &str = "the read replica cannot take a fresh snapshot, because its replay lags";
pub const PARTITION_CONFLICT: &str = "conflict with recovery: a table has lost a partition that this snapshot has";
pub const RESTORE_CONFLICT: &str = "conflict with recovery: this snapshot is from during the restore of a table";
pub const TOAST_CONFLICT: &str = "conflict with recovery: a rebuilt TOAST index lacks a value of this snapshot";
pub const REPLAY_CONFLICT: &str = "the page needs a WAL record that the read replica is still replaying";

/// The routine field of the errors that Branchline causes.
pub const ROUTINE_NAME: &CStr = c"branchline";

/// Why the last intercepted call failed. PostgreSQL itself sees only an `errno`.
pub struct IoErrorCause {
    pub error: Error,
    /// The result of `find_pending_interrupt`.
    interrupt: Option<SqlState>,
}

impl IoErrorCause {
    /// A handler can have caught the error that it caused.
    pub fn is_cause_of(&self, level: c_int, code: c_int) -> bool {
        self.error.kind == ErrorKind::Fenced
            || code == IO_ERROR.0
            || self.find_state(level).is_some_and(|state| state.0 == code)
    }

    /// Returns the code that replaces PostgreSQL's in a report of `level`.
    pub fn find_state(&self, level: c_int) -> Option<SqlState> {
        if level == sys::ERROR && self.interrupt.is_some() {
            self.interrupt
        } else if self.error.message == SLOT_REFUSAL {
            Some(READ_ONLY_SQL_TRANSACTION)
        } else if self.error.message == REPLAY_CONFLICT {
            Some(SERIALIZATION_FAILURE)
        } else {
            (self.error.kind == ErrorKind::Fenced).then(|| describe_storage_error(level, &self.error).0)
        }
    }
}

static IO_ERROR_CAUSE: Mutex<Option<IoErrorCause>> = Mutex::new(None);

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
pub fn describe_storage_error(level: c_int, error: &Error) -> (SqlState, String) {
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
    let interrupt = find_pending_interrupt();
    *IO_ERROR_CAUSE.lock().expect("a panic aborts") = Some(IoErrorCause { error: error.clone(), interrupt });
    if interrupt.is_some_and(|state| state.0 == QUERY_CANCELED.0) {
        push_cancellation_callback();
    }
}

/// Returns the code of the interrupt that must end a wait. PostgreSQL processes none during I/O.
pub fn find_pending_interrupt() -> Option<SqlState> {
    if read_global!(ProcDiePending) != 0 {
        Some(ADMIN_SHUTDOWN)
    } else if read_global!(TransactionTimeoutPending) != 0 {
        Some(TRANSACTION_TIMEOUT)
    } else {
        (read_global!(QueryCancelPending) != 0).then_some(QUERY_CANCELED)
    }
}

/// `ErrorContextCallback`.
#[repr(C)]
pub struct ContextCallback {
    pub previous: *mut ContextCallback,
    pub callback: extern "C" fn(*mut c_void),
    pub argument: *mut c_void,
}

/// Makes the coming I/O error the statement's cancellation, before an exception handler sees it. The error's jump, or the end
/// of an enclosing context, removes the callback.
fn push_cancellation_callback() {
    extern "C" fn convert_to_cancellation(_: *mut c_void) {
        let is_cancelled = |cause: &IoErrorCause| cause.interrupt.is_some_and(|state| state.0 == QUERY_CANCELED.0);
        // SAFETY: a report is being built. A failed read is first only logged, in a critical section.
        unsafe {
            if read_global!(CritSectionCount) == 0
                && sys::geterrcode() == IO_ERROR.0
                && IO_ERROR_CAUSE.try_lock().is_ok_and(|cause| cause.as_ref().is_some_and(is_cancelled))
            {
                sys::errcode(QUERY_CANCELED.0);
                sys::QueryCancelPending = 0;
            }
        }
    }

    static mut ENTRY: ContextCallback =
        ContextCallback { previous: null_mut(), callback: convert_to_cancellation, argument: null_mut() };
    // SAFETY: the process has one thread, the stack's entries are alive, and `ENTRY` is added only if it is absent.
    unsafe {
        let top = sys::error_context_stack.cast::<ContextCallback>();
        let mut entries = std::iter::successors(Some(top), |entry| entry.as_ref().map(|entry| entry.previous));
        if entries.all(|entry| entry != &raw mut ENTRY) {
            ENTRY.previous = top;
            sys::error_context_stack = (&raw mut ENTRY).cast();
        }
    }
}

pub fn take_io_error() -> Option<IoErrorCause> {
    IO_ERROR_CAUSE.lock().expect("a panic aborts").take()
}

/// `body` is that of an `ErrorResponse`.
pub fn is_raised_by_shim(body: &[u8]) -> bool {
    find_field(body, b"R") == ROUTINE_NAME.to_bytes()
}

/// Returns what replaces the `ErrorResponse` with `body`, if `log_min_messages` has kept it from `amend_report`.
pub fn amend_unlogged_io_error(body: &[u8]) -> Option<Vec<u8>> {
    let cause = has_field(body, b"C58030").then(take_io_error)??;
    let (level, severity) = if has_field(body, b"VERROR") { (sys::ERROR, "ERROR") } else { (sys::FATAL, "FATAL") };
    Some(encode_error(severity, &cause.find_state(level)?.format_code(), &cause.error.message))
}

pub fn has_field(body: &[u8], expected: &[u8]) -> bool {
    body.split(|&byte| byte == 0).any(|field| field == expected)
}

pub fn find_field<'a>(body: &'a [u8], tag: &[u8]) -> &'a [u8] {
    body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(tag)).unwrap_or_default()
}
