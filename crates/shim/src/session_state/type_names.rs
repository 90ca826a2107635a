//! Finds a prepared statement's types on another branch by their names, as its next analysis finds its tables.

use std::collections::BTreeMap;
use std::ffi::{CStr, CString, c_int};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use branchline_session_protocol::PreparedStatement;

use crate::warming::sys::{self, Oid};

static MAY_HAVE_CHANGED: AtomicBool = AtomicBool::new(false);

pub fn install_callback() {
    extern "C" fn record_change(_: sys::Datum, _: c_int, _: u32) {
        MAY_HAVE_CHANGED.store(true, Relaxed);
    }
    for cache in [sys::TYPEOID, sys::NAMESPACENAME] {
        // SAFETY: the callback ignores its arguments.
        unsafe { sys::CacheRegisterSyscacheCallback(cache, Some(record_change), 0) };
    }
}

/// Tells whether a type or a schema can have been renamed since the last call.
pub fn take_change() -> bool {
    MAY_HAVE_CHANGED.swap(false, Relaxed)
}

/// Returns `statement` with the new names of its types, if any has one. A transaction is open.
pub fn add_current_names(statement: &PreparedStatement) -> Option<PreparedStatement> {
    let mut new_names = read_type_names(statement.type_names.keys().copied());
    new_names.retain(|type_id, names| statement.type_names[type_id].last() != names.last());
    if new_names.is_empty() || statement.branch != super::find_branch() {
        return None;
    }
    let mut statement = statement.clone();
    for (type_id, current_names) in new_names {
        let names = statement.type_names.entry(type_id).or_default();
        names.retain(|name| !current_names.contains(name));
        names.extend(current_names);
    }
    Some(statement)
}

/// Omits the built-in types, and those that do not exist.
pub fn read_type_names(types: impl Iterator<Item = Oid>) -> BTreeMap<Oid, Vec<(CString, CString)>> {
    // SAFETY: a transaction is open. The names are copied before the row is released.
    let read_name = |type_id: Oid| unsafe {
        let row = sys::SearchSysCache1(sys::TYPEOID, type_id as sys::Datum).as_mut()?;
        let [name, schema] = [sys::Anum_pg_type_typname, sys::Anum_pg_type_typnamespace]
            .map(|column| sys::SysCacheGetAttrNotNull(sys::TYPEOID, row, column));
        let schema = sys::get_namespace_name(schema as Oid).as_ref();
        let names = schema.map(|schema| (CStr::from_ptr(schema).into(), CStr::from_ptr(name as _).into()));
        sys::ReleaseSysCache(row);
        Some((type_id, vec![names?]))
    };
    // SAFETY: it only reads a variable. A failed transaction can prepare its `ROLLBACK`.
    let may_read_catalog = unsafe { sys::IsTransactionState() };
    types.filter(|&type_id| may_read_catalog && type_id >= sys::FirstNormalObjectId).filter_map(read_name).collect()
}

/// Returns `None` for an absent type. A transaction is open.
pub fn read_type_definition(type_id: Oid) -> Option<[u32; 3]> {
    // SAFETY: the columns are passed by value, and are read before the row is released.
    unsafe {
        let row = sys::SearchSysCache1(sys::TYPEOID, type_id as sys::Datum).as_mut()?;
        let columns = [sys::Anum_pg_type_typtype, sys::Anum_pg_type_typbasetype, sys::Anum_pg_type_typtypmod];
        let definition = columns.map(|column| sys::SysCacheGetAttrNotNull(sys::TYPEOID, row, column) as u32);
        sys::ReleaseSysCache(row);
        Some(definition)
    }
}

/// Returns the OID that `statement`'s type `type_id` has here. Zero, for an absent type, makes the statement's use fail.
pub fn translate_type(statement: &PreparedStatement, type_id: Oid) -> Oid {
    if type_id < sys::FirstNormalObjectId || statement.branch == super::find_branch() {
        return type_id;
    }
    // SAFETY: a transaction is open, and the cache accepts a C string as a name.
    let find_type = |(schema, name): &(CString, CString)| unsafe {
        let schema = sys::get_namespace_oid(schema.as_ptr(), true) as sys::Datum;
        sys::GetSysCacheOid(sys::TYPENAMENSP, sys::Anum_pg_type_oid, name.as_ptr() as sys::Datum, schema, 0, 0)
    };
    let names = statement.type_names.get(&type_id).map_or(&[][..], Vec::as_slice);
    // The fork can precede a renaming.
    if names.iter().any(|name| find_type(name) == type_id) {
        return type_id;
    }
    // The type may have a name that the connection never learned, and another type its former name.
    let may_be_renamed = read_type_definition(type_id).as_ref() == statement.type_definitions.get(&type_id);
    if may_be_renamed { 0 } else { names.last().map_or(0, find_type) }
}
