//! Adds a `setval` that moves a sequence backwards to the history, from which a move of `writes` gets the lost position.

#![allow(unsafe_code)]

use branchline_types::Result;

use crate::interception::builtins::intercept_builtins;
use crate::interception::{Call, Interception, define_interceptions};
use crate::postgres::sys;
use crate::session_state::BuiltinCall;

static BUILTINS: &[Interception] = define_interceptions! { observe_setval => [setval_oid, setval3_oid] };

pub fn install_hooks() -> Result<()> {
    intercept_builtins(BUILTINS)
}

fn observe_setval(call: Call) -> usize {
    // SAFETY: the functions are strict. Their arguments are a relation's OID, the new value and optionally `is_called`.
    // Once the original has returned, the relation is a locked sequence.
    unsafe {
        let sequence = *call.locate_sql_argument(0);
        // It is zero if the sequence has issued no value.
        let previous_value = BuiltinCall::new(sys::F_PG_SEQUENCE_LAST_VALUE, Some(sequence)).invoke_function() as i64;
        let is_called = call.function_name == "setval_oid" || *call.locate_sql_argument(2) != 0;
        let value = call.run_original() as i64;
        let row = sys::SearchSysCache1(sys::SEQRELID, sequence);
        let increment = sys::SysCacheGetAttr(sys::SEQRELID, row, sys::Anum_pg_sequence_seqincrement, &mut false) as i64;
        sys::ReleaseSysCache(row);
        let is_ascending = increment > 0;
        let is_rewound = if value == previous_value { !is_called } else { (value < previous_value) == is_ascending };
        if is_rewound && previous_value != 0 && sys::get_rel_persistence(sequence as sys::Oid) as u8 != b't' {
            crate::history::record_sequence_rewind(sequence as sys::Oid, previous_value, is_ascending);
        }
        value as usize
    }
}
