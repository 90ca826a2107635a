//! Finds a prepared statement's types on another branch by their names, as its next analysis finds its tables.

use std::collections::BTreeMap;
use std::ffi::{CStr, CString};

use branchline_session_protocol::PreparedStatement;

use crate::warming::sys::{self, Oid};

/// Omits the built-in types, and those that do not exist.
pub fn read_type_names(types: impl Iterator<Item = Oid>) -> BTreeMap<Oid, (CString, CString)> {
    // SAFETY: a transaction is open. The names are copied before the row is released.
    let read_name = |type_id: Oid| unsafe {
        let row = sys::SearchSysCache1(sys::TYPEOID, type_id as sys::Datum).as_mut()?;
        let [name, schema] = [sys::Anum_pg_type_typname, sys::Anum_pg_type_typnamespace]
            .map(|column| sys::SysCacheGetAttrNotNull(sys::TYPEOID, row, column));
        let schema = sys::get_namespace_name(schema as Oid).as_ref();
        let names = schema.map(|schema| (CStr::from_ptr(schema).into(), CStr::from_ptr(name as _).into()));
        sys::ReleaseSysCache(row);
        Some((type_id, names?))
    };
    // SAFETY: it only reads a variable. A failed transaction can prepare its `ROLLBACK`.
    let may_read_catalog = unsafe { sys::IsTransactionState() };
    types.filter(|&type_id| may_read_catalog && type_id >= sys::FirstNormalObjectId).filter_map(read_name).collect()
}

/// Returns the OID that `statement`'s type `type_id` has here. Zero, for an absent type, makes the statement's use fail.
pub fn translate_type(statement: &PreparedStatement, type_id: Oid) -> Oid {
    if type_id < sys::FirstNormalObjectId || statement.branch == super::find_branch() {
        return type_id;
    }
    // SAFETY: a transaction is open, and the cache accepts a C string as a name.
    statement.type_names.get(&type_id).map_or(0, |(schema, name)| unsafe {
        let schema = sys::get_namespace_oid(schema.as_ptr(), true) as sys::Datum;
        sys::GetSysCacheOid(sys::TYPENAMENSP, sys::Anum_pg_type_oid, name.as_ptr() as sys::Datum, schema, 0, 0)
    })
}
