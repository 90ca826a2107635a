//! Makes a WAL flush that a user or an extension requests wait for the quorum.
//!
//! With pipelined commits, `fdatasync` returns at once. The caller may rely on its flush before the transaction ends, and
//! may then roll back or have no XID, so the call itself waits. PostgreSQL's other flushes belong to a commit, or
//! protect local files, which a crash discards.

#![allow(unsafe_code)]

use branchline_types::{Lsn, Result};

use crate::backend::wait_for_commit;
use crate::interception::builtins::intercept_builtins;
use crate::interception::{Call, Interception, define_interceptions};
use crate::server::find_server;

static BUILTINS: &[Interception] = define_interceptions! {
    wait_after_call => [
        pg_backup_start, pg_backup_stop, pg_switch_wal,
        pg_replication_origin_progress, pg_replication_origin_session_progress,
    ],
    wait_for_sql_message => [pg_logical_emit_message_bytea, pg_logical_emit_message_text],
};

/// They are installed in each library when it is loaded.
pub static IMPORTS: &[Interception] = define_interceptions! {
    wait_for_argument_lsn => [XLogFlush],
    wait_for_result_lsn => [GetFlushRecPtr, pg_current_wal_flush_lsn],
    wait_after_call => [
        RequestCheckpoint, RequestXLogSwitch, XLogBackgroundFlush, do_pg_backup_start, do_pg_backup_stop,
        replorigin_get_progress, replorigin_session_get_progress,
        pg_backup_start, pg_backup_stop, pg_switch_wal,
        pg_replication_origin_progress, pg_replication_origin_session_progress,
    ],
    wait_for_message => [LogLogicalMessage],
    wait_for_sql_message => [pg_logical_emit_message_bytea, pg_logical_emit_message_text],
};

pub fn install_hooks() -> Result<()> {
    intercept_builtins(BUILTINS)
}

/// Waits until the quorum has each record up to `max_lsn` that PostgreSQL has written.
pub fn wait_for_written_wal(max_lsn: Lsn) {
    // A preloaded library can run before the postmaster has attached.
    if let Some(server) = find_server() {
        wait_for_commit(server.get_record_boundary().min(max_lsn));
    }
}

fn wait_after_call(call: Call) -> usize {
    let result = call.run_original();
    wait_for_written_wal(Lsn::MAX);
    result
}

fn wait_for_argument_lsn(call: Call) -> usize {
    let result = call.run_original();
    wait_for_written_wal(Lsn(call.arguments[0] as u64));
    result
}

fn wait_for_result_lsn(call: Call) -> usize {
    let lsn = call.run_original();
    wait_for_written_wal(Lsn(lsn as u64));
    lsn
}

fn wait_for_message(call: Call) -> usize {
    let [_, _, _, is_transactional, should_flush, _] = call.arguments.map(|argument| argument as u8 != 0);
    if should_flush && !is_transactional { wait_for_result_lsn(call) } else { call.run_original() }
}

fn wait_for_sql_message(call: Call) -> usize {
    // SAFETY: the function is strict, and its first and fourth arguments are Booleans.
    let [is_transactional, should_flush] = [0, 3].map(|index| unsafe { *call.locate_sql_argument(index) } != 0);
    if should_flush && !is_transactional { wait_for_result_lsn(call) } else { call.run_original() }
}
