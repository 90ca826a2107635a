//! Adds Branchline's causes to the reports that PostgreSQL raises.

#![allow(unsafe_code)]

use branchline_types::ErrorKind;

use crate::admission;
use crate::errors::{
    OBJECT_NOT_IN_PREREQUISITE_STATE, QUERY_CANCELED, READ_ONLY_SQL_TRANSACTION, ROUTINE_NAME, STALE_ROUTE,
    UNABLE_TO_CONNECT, describe_storage_error, take_io_error,
};
use crate::postgres::sys::{self, ErrorData};
use crate::postgres::{allocate_text, borrow_text};

/// Runs before a report goes to the log and to the client.
///
/// # Safety
/// `report` is PostgreSQL's current report.
pub unsafe fn amend_report(report: *mut sys::ErrorData) {
    // SAFETY: PostgreSQL passes its current report, and has switched to the memory context of the report's strings.
    unsafe {
        let level = ErrorData::elevel.read_value(report);
        if level >= sys::ERROR
            && let Some(cause) = take_io_error()
            && cause.is_cause_of(level, ErrorData::sqlerrcode.read_value(report))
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
    }
}
