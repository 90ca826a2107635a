//! Utility statements that stock PostgreSQL accepts and that cannot take effect here.

#![allow(unsafe_code)]

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use crate::admission::{check_transaction_may_write, explain_read_only};
use crate::errors::{CANT_CHANGE_RUNTIME_PARAM, FEATURE_NOT_SUPPORTED, READ_ONLY_SQL_TRANSACTION, raise_error};
use crate::postgres::{borrow_text, is_in_recovery, sys};
use crate::route::is_read_only_endpoint;
use crate::{pipeline, without_xid};

/// Commands that write although PostgreSQL allows them in a read-only transaction.
const WRITING_COMMANDS: &[&str] = &[
    "ALTER SYSTEM",
    "ANALYZE",
    "CLUSTER",
    "COMMIT PREPARED",
    "NOTIFY",
    "PREPARE TRANSACTION",
    "REINDEX",
    "ROLLBACK PREPARED",
    "VACUUM",
];

/// Unmanaged settings that stay on the command line of a promoted standby. No primary uses them, but base backups do.
const STANDBY_ONLY_SETTINGS: &[&str] = &[
    "archive_cleanup_command",
    "max_standby_archive_delay",
    "max_standby_streaming_delay",
    "recovery_end_command",
    "recovery_prefetch",
    "wal_receiver_create_temp_slot",
];

/// # Safety
/// `statement` is the parse tree of a utility statement.
pub unsafe fn check_utility_statement(statement: *mut sys::Node) {
    // SAFETY: the command's name is static, and tells the type of the node.
    unsafe {
        let command =
            str::from_utf8(borrow_text(sys::GetCommandTagName(sys::CreateCommandTag(statement)))).unwrap_or("");
        // A hot standby refuses LISTEN too. A session that listened before its branch became read-only must still move.
        let is_refused = WRITING_COMMANDS.contains(&command)
            || command == "LISTEN" && is_read_only_endpoint()
            // `EXPLAIN ANALYZE` runs `CREATE TABLE AS` without the check for a read-only transaction.
            || command == "EXPLAIN" && sys::GetCommandLogLevel(statement) == sys::LOGSTMT_DDL;
        if let Some(reason) = explain_read_only().filter(|_| is_refused) {
            raise_error(sys::ERROR, READ_ONLY_SQL_TRANSACTION, format!("cannot execute {command}: {reason}"));
        }
        without_xid::record_access_mode();
        match command {
            "NOTIFY" => without_xid::record_write(),
            "CREATE TABLESPACE" if sys::superuser() => {
                check_tablespace_location(borrow_text(
                    sys::CreateTableSpaceStmt::location.read_value(statement.cast()),
                ));
            }
            "COMMIT PREPARED" | "ROLLBACK PREPARED" => {
                check_transaction_may_write();
                pipeline::suspend_for_transaction();
            }
            // Storage undoes their first records if the transaction does not commit, so those must name it.
            "DROP DATABASE" | "ALTER DATABASE" if explain_read_only().is_none() && !is_in_recovery() => {
                sys::GetTopTransactionId();
            }
            "LOCK TABLE" => crate::read_only::check_lock_mode(sys::LockStmt::mode.read_value(statement.cast())),
            "ALTER SYSTEM" => check_system_setting(sys::AlterSystemStmt::setstmt.read_value(statement.cast())),
            _ => {}
        }
    }
}

/// PostgreSQL itself refuses a location that is relative or does not exist.
fn check_tablespace_location(location: &[u8]) {
    let location = Path::new(OsStr::from_bytes(location));
    if location.is_absolute() && location.exists() {
        let message = format!(
            "tablespace location \"{}\" is outside Branchline's storage; set allow_in_place_tablespaces and use LOCATION ''",
            location.display()
        );
        raise_error(sys::ERROR, FEATURE_NOT_SUPPORTED, message);
    }
}

/// The command line overrides `postgresql.auto.conf`, so `SET` would succeed and change nothing.
unsafe fn check_system_setting(statement: *mut sys::VariableSetStmt) {
    // SAFETY: the command's name is static. `SET` has a setting's name, which lives as long as the statement.
    unsafe {
        if borrow_text(sys::GetCommandTagName(sys::CreateCommandTag(statement.cast()))) == b"RESET" {
            return;
        }
        let name = sys::VariableSetStmt::name.read_value(statement);
        if STANDBY_ONLY_SETTINGS.iter().any(|setting| borrow_text(name).eq_ignore_ascii_case(setting.as_bytes())) {
            return;
        }
        let setting = sys::find_option(name, false, true, sys::ERROR);
        if !setting.is_null() && sys::config_generic::reset_source.read_value(setting) == sys::PGC_S_ARGV {
            let message = format!("parameter \"{}\" is managed by Branchline", borrow_text(name).escape_ascii());
            raise_error(sys::ERROR, CANT_CHANGE_RUNTIME_PARAM, message);
        }
    }
}
