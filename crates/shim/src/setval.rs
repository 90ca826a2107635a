//! Logs the position from which `setval` moves a sequence backwards, so that a move of `writes` can continue after it.

#![allow(unsafe_code)]

use std::ffi::c_int;
use std::ptr;

use branchline_page_protocol::encode_sequence_rewind;
use branchline_types::{Result, SequenceRewind};

use crate::interception::builtins::intercept_builtins;
use crate::interception::{Call, Interception, define_interceptions};
use crate::postgres::{borrow_text, insert_noop_record, read_global, sys};
use crate::session_state::BuiltinCall;

static BUILTINS: &[Interception] = define_interceptions! { observe_setval => [setval_oid, setval3_oid] };

pub fn install_hooks() -> Result<()> {
    intercept_builtins(BUILTINS)
}

fn observe_setval(call: Call) -> usize {
    // SAFETY: the functions are strict. Their arguments are a relation's OID, the new value and optionally `is_called`.
    let read_argument = |index| unsafe { *call.locate_sql_argument(index) };
    let sequence = read_argument(0) as sys::Oid;
    let is_called = call.function_name == "setval_oid" || read_argument(2) != 0;
    // The record precedes the sequence's own, so no crash keeps the change without it.
    if let Some(rewind) = read_position(sequence).filter(|rewind| rewind.is_past(read_argument(1) as i64, is_called)) {
        let SequenceRewind { last_value, is_ascending, .. } = rewind;
        insert_noop_record(&encode_sequence_rewind(&rewind));
        drop(rewind);
        crate::history::record_sequence_rewind(sequence, last_value, is_ascending);
    }
    call.run_original()
}

/// Returns `None` if `sequence` is temporary, or `setval` is going to refuse it.
fn read_position(sequence: sys::Oid) -> Option<SequenceRewind> {
    // SAFETY: a transaction is open, and its abort restores the role. The lock, which `setval` takes too, keeps the
    // catalog rows in place.
    unsafe {
        if read_global!(XactReadOnly) {
            return None;
        }
        sys::LockRelationOid(sequence, sys::RowExclusiveLock);
        let mut role = 0;
        let mut security_flags = 0;
        sys::GetUserIdAndSecContext(&mut role, &mut security_flags);
        if sys::get_rel_relkind(sequence) as u8 != b'S'
            || sys::get_rel_persistence(sequence) as u8 == b't'
            || sys::pg_class_aclcheck(sequence, role, sys::ACL_UPDATE) != sys::ACLCHECK_OK
        {
            return None;
        }
        // Reading the position needs a privilege that `setval` does not.
        sys::SetUserIdAndSecContext(sys::ROLE_PG_READ_ALL_DATA, security_flags);
        let position = BuiltinCall::new(sys::F_PG_GET_SEQUENCE_DATA, Some(sequence as sys::Datum)).invoke_function();
        sys::SetUserIdAndSecContext(role, security_flags);
        let [last_value, is_called] =
            [1, 2].map(|column| sys::GetAttributeByNum(ptr::with_exposed_provenance_mut(position), column, &mut false));
        let row = sys::SearchSysCache1(sys::SEQRELID, sequence as sys::Datum);
        let increment = sys::SysCacheGetAttr(sys::SEQRELID, row, sys::Anum_pg_sequence_seqincrement, &mut false) as i64;
        sys::ReleaseSysCache(row);
        let schema = sys::get_namespace_name(sys::get_rel_namespace(sequence));
        let name = borrow_text(sys::quote_qualified_identifier(schema, sys::get_rel_name(sequence)));
        let database_name = borrow_text(sys::get_database_name(read_global!(MyDatabaseId)));
        Some(SequenceRewind {
            database_oid: read_global!(MyDatabaseId),
            database_name: String::from_utf8_lossy(database_name).into_owned(),
            sequence_oid: sequence,
            name_hash: sys::hash_bytes_extended(name.as_ptr(), name.len() as c_int, 0) as i64,
            last_value: last_value as i64,
            is_called: is_called != 0,
            is_ascending: increment > 0,
        })
    }
}
