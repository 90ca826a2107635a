//! Logs the position from which `setval` moves a sequence backwards, so that a move of `writes` can continue after it.
//!
//! Other sessions can take values until the change, so both steps need one hold of the buffer lock. PostgreSQL's function
//! has no hook inside that lock, so the shim makes the change itself.

#![allow(unsafe_code)]

use branchline_types::Result;

use crate::agent_slots::is_agent_session;
use crate::interception::builtins::intercept_builtins;
use crate::interception::{Call, Interception, define_interceptions};
use crate::postgres::{read_global, sys};
use crate::sequences::{SequenceBuffer, SequenceName, log_rewind};
use crate::session_state::record_setval;

static BUILTINS: &[Interception] = define_interceptions! { run_setval => [setval_oid, setval3_oid] };

pub fn install_hooks() -> Result<()> {
    intercept_builtins(BUILTINS)
}

fn run_setval(call: Call) -> usize {
    // SAFETY: the functions are strict. Their arguments are a relation's OID, the new value and optionally `is_called`.
    let read_argument = |index| unsafe { *call.locate_sql_argument(index) };
    let (sequence, value) = (read_argument(0) as sys::Oid, read_argument(1) as i64);
    let is_called = call.function_name == "setval_oid" || read_argument(2) != 0;
    // The agent lowers a position only to follow a sequence that has cycled.
    let Some(is_ascending) = check_setval(sequence, value).filter(|_| !is_agent_session()) else {
        return call.run_original();
    };
    crate::admission::check_write_fence("execute setval()");
    // SAFETY: the transaction has locked the sequence, which is not temporary.
    unsafe {
        let schema = sys::get_namespace_name(sys::get_rel_namespace(sequence));
        let name = SequenceName::new(sequence, &[schema, sys::get_rel_name(sequence)]);
        // Only a transaction with an XID waits for its WAL.
        if sys::get_rel_persistence(sequence) as u8 == b'p' {
            sys::GetTopTransactionId();
        }
        let mut buffer = SequenceBuffer::lock_sequence(sequence);
        let Some(previous) = buffer.read_tuple() else {
            buffer.release_buffer();
            return call.run_original();
        };
        let rewind = name.build_rewind(previous.last_value, previous.is_called, is_ascending);
        let is_rewind = rewind.is_past(value, is_called);
        // The record precedes the page's, so no crash keeps the change without it.
        if is_rewind {
            log_rewind(&rewind, None, false);
        }
        drop(rewind);
        buffer.write_position(value, is_called);
        buffer.release_buffer();
        record_setval(sequence, value, is_called);
        if is_rewind {
            crate::history::record_sequence_rewind(sequence, previous.last_value, is_ascending);
        }
    }
    value as usize
}

/// Locks `sequence`, and tells whether it ascends. Returns `None` if it is temporary, or PostgreSQL refuses the call.
fn check_setval(sequence: sys::Oid, value: i64) -> Option<bool> {
    // SAFETY: a transaction is open. The lock, which `setval` takes too, keeps the catalog rows in place.
    unsafe {
        if read_global!(XactReadOnly) || sys::IsInParallelMode() {
            return None;
        }
        sys::LockRelationOid(sequence, sys::RowExclusiveLock);
        let mut role = 0;
        sys::GetUserIdAndSecContext(&mut role, &mut 0);
        if sys::get_rel_relkind(sequence) as u8 != b'S'
            || sys::get_rel_persistence(sequence) as u8 == b't'
            || sys::pg_class_aclcheck(sequence, role, sys::ACL_UPDATE) != sys::ACLCHECK_OK
        {
            return None;
        }
        let row = sys::SearchSysCache1(sys::SEQRELID, sequence as sys::Datum);
        if row.is_null() {
            return None;
        }
        let [increment, min_value, max_value] =
            [sys::Anum_pg_sequence_seqincrement, sys::Anum_pg_sequence_seqmin, sys::Anum_pg_sequence_seqmax]
                .map(|column| sys::SysCacheGetAttr(sys::SEQRELID, row, column, &mut false) as i64);
        sys::ReleaseSysCache(row);
        (min_value..=max_value).contains(&value).then_some(increment > 0)
    }
}
