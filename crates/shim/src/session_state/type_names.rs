//! Finds a prepared statement's types on the branch of this backend.
//!
//! A [`TypeDescription`] says where a type was last seen. On that branch its OID identifies it. On another, the OID and
//! the name can each belong to an unrelated type, even both together. So they only select the candidates, and a candidate
//! must convert values as the type did when the connection left its branch: see `find_type`.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ffi::{CStr, CString, c_int};
use std::ptr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use branchline_session_protocol::{TypeDescription, encode_error};

use super::find_branch;
use crate::errors::has_field;
use crate::postgres::borrow_text;
use crate::postgres::sys::{self, AttrNumber, Datum, HeapTupleData, Oid};

const MAX_LISTED_TYPES: usize = 8;

static MAY_HAVE_CHANGED: AtomicBool = AtomicBool::new(false);
thread_local!(static MISSING_PARAMETER_TYPES: RefCell<BTreeSet<String>> = const { RefCell::new(BTreeSet::new()) });

pub fn install_callback() {
    extern "C" fn record_change(_: Datum, _: c_int, _: u32) {
        MAY_HAVE_CHANGED.store(true, Relaxed);
    }
    for cache in [sys::TYPEOID, sys::NAMESPACENAME, sys::ATTNUM, sys::CONSTROID, sys::ENUMOID] {
        // SAFETY: the callback ignores its arguments.
        unsafe { sys::CacheRegisterSyscacheCallback(cache, Some(record_change), 0) };
    }
}

/// Tells whether a type's description can have changed since the last call.
pub fn take_change() -> bool {
    MAY_HAVE_CHANGED.swap(false, Relaxed)
}

/// Returns the schema and the name, or `None` for an absent type. A transaction is open.
fn read_type_name(type_id: Oid) -> Option<(CString, CString)> {
    // SAFETY: the names are copied before the row is released.
    unsafe {
        let row = sys::SearchSysCache1(sys::TYPEOID, type_id as Datum).as_mut()?;
        let [name, schema] = [sys::Anum_pg_type_typname, sys::Anum_pg_type_typnamespace]
            .map(|column| sys::SysCacheGetAttrNotNull(sys::TYPEOID, row, column));
        let schema = sys::get_namespace_name(schema as Oid).as_ref();
        let names = schema.map(|schema| (CStr::from_ptr(schema).into(), CStr::from_ptr(name as _).into()));
        sys::ReleaseSysCache(row);
        names
    }
}

/// Calls `visit_row` for the rows of `catalog` whose `column`, the first of `index`, is `value`. A transaction is open.
fn scan_catalog(
    catalog: Oid,
    index: Oid,
    column: AttrNumber,
    value: Oid,
    mut visit_row: impl FnMut(&mut HeapTupleData),
) {
    let mut key = [0_u64; sys::SCAN_KEY_SIZE / size_of::<u64>()];
    // SAFETY: the key has the size of `ScanKeyData`, and a row is live until the next one is read.
    unsafe {
        sys::ScanKeyInit(key.as_mut_ptr().cast(), column, sys::BTEqualStrategyNumber, sys::F_OIDEQ, value as Datum);
        let table = sys::table_open(catalog, sys::AccessShareLock);
        let scan = sys::systable_beginscan(table, index, true, ptr::null_mut(), 1, key.as_mut_ptr().cast());
        while let Some(row) = sys::systable_getnext(scan).as_mut() {
            visit_row(row);
        }
        sys::systable_endscan(scan);
        sys::table_close(table, sys::AccessShareLock);
    }
}

fn extend_hash(hash: &mut u64, bytes: &[u8]) {
    // SAFETY: the length is the buffer's.
    *hash = unsafe { sys::hash_bytes_extended(bytes.as_ptr(), bytes.len() as c_int, *hash) };
}

/// Extends `description` with `type_id` and the types that it is made of. A transaction is open.
fn hash_type(type_id: Oid, modifier: u32, description: &mut TypeDescription) {
    extend_hash(&mut description.conversion_hash, &modifier.to_le_bytes());
    if type_id < sys::FirstNormalObjectId {
        return extend_hash(&mut description.conversion_hash, &type_id.to_le_bytes());
    }
    // SAFETY: each column is read with the cache of its catalog, and a name is hashed while its row is live.
    unsafe {
        let Some(row) = sys::SearchSysCache1(sys::TYPEOID, type_id as Datum).as_mut() else { return };
        let [input_function, base_type, base_modifier, element_type, relation] = [
            sys::Anum_pg_type_typinput,
            sys::Anum_pg_type_typbasetype,
            sys::Anum_pg_type_typtypmod,
            sys::Anum_pg_type_typelem,
            sys::Anum_pg_type_typrelid,
        ]
        .map(|column| sys::SysCacheGetAttrNotNull(sys::TYPEOID, row, column) as u32);
        sys::ReleaseSysCache(row);
        // It tells the kind of type, or which extension's type this is.
        extend_hash(&mut description.conversion_hash, borrow_text(sys::get_func_name(input_function)));
        hash_type(base_type, base_modifier, description);
        for inner_type in [element_type, sys::get_range_subtype(type_id), sys::get_multirange_range(type_id)] {
            hash_type(inner_type, 0, description);
        }
        if relation != 0 {
            let (column, mut field_count) = (sys::Anum_pg_attribute_attrelid, 0);
            scan_catalog(sys::AttributeRelationId, sys::AttributeRelidNumIndexId, column, relation, |row| {
                let [name, field_type, field_modifier] =
                    [sys::Anum_pg_attribute_attname, sys::Anum_pg_attribute_atttypid, sys::Anum_pg_attribute_atttypmod]
                        .map(|column| sys::SysCacheGetAttrNotNull(sys::ATTNUM, row, column));
                // A dropped field has no type.
                if field_type != 0 {
                    extend_hash(&mut description.conversion_hash, borrow_text(name as _));
                    hash_type(field_type as Oid, field_modifier as u32, description);
                    field_count += 1;
                }
            });
            description.field_count = Some(field_count);
        }
        let mut hash_name = |cache, row: &mut HeapTupleData, column| {
            extend_hash(&mut description.member_hash, borrow_text(sys::SysCacheGetAttrNotNull(cache, row, column) as _))
        };
        scan_catalog(
            sys::EnumRelationId,
            sys::EnumTypIdSortOrderIndexId,
            sys::Anum_pg_enum_enumtypid,
            type_id,
            |row| hash_name(sys::ENUMOID, row, sys::Anum_pg_enum_enumlabel),
        );
        let column = sys::Anum_pg_constraint_contypid;
        scan_catalog(sys::ConstraintRelationId, sys::ConstraintTypidIndexId, column, type_id, |row| {
            hash_name(sys::CONSTROID, row, sys::Anum_pg_constraint_conname)
        });
    }
}

/// Returns `None` for a type that is built in or absent, and in a failed transaction, which can prepare its `ROLLBACK`.
pub fn describe_type(type_id: Oid) -> Option<TypeDescription> {
    // SAFETY: it only reads a variable.
    if type_id < sys::FirstNormalObjectId || !unsafe { sys::IsTransactionState() } {
        return None;
    }
    let name = read_type_name(type_id)?;
    let mut description = TypeDescription {
        branch: find_branch(),
        type_id,
        name,
        conversion_hash: 0,
        member_hash: 0,
        field_count: None,
        is_final: false,
    };
    hash_type(type_id, 0, &mut description);
    Some(description)
}

/// Tells whether `found` can replace `known`, which is from another branch, without changing any parameter's value.
fn is_compatible(known: &TypeDescription, found: &TypeDescription) -> bool {
    let has_same_id = known.type_id == found.type_id;
    if known.conversion_hash == found.conversion_hash {
        // An unnoticed change of a field can have made a separately created type differ.
        return known.is_final || known.field_count.is_none() || has_same_id;
    }
    // It rejects each value of `known`. So a statement survives the restore of a table's dropped column.
    let has_other_field_count = known.field_count.zip(found.field_count).is_some_and(|(old, new)| old != new);
    has_same_id && known.name == found.name && has_other_field_count
}

/// Returns the type of this branch that corresponds to `known`, which is from another. A transaction is open.
///
/// It has the same name, as after a repeated migration, or the same OID and members, as after a renaming. The more similar
/// of two counts.
fn find_type(known: &TypeDescription) -> Option<TypeDescription> {
    // SAFETY: the cache accepts a C string as a name.
    let named_type = unsafe {
        let schema = sys::get_namespace_oid(known.name.0.as_ptr(), true) as Datum;
        sys::GetSysCacheOid(sys::TYPENAMENSP, sys::Anum_pg_type_oid, known.name.1.as_ptr() as Datum, schema, 0, 0)
    };
    let find_compatible = |type_id| describe_type(type_id).filter(|found| is_compatible(known, found));
    let has_same_members = |found: &TypeDescription| found.member_hash == known.member_hash;
    match find_compatible(named_type) {
        Some(found) if has_same_members(&found) => Some(found),
        found => find_compatible(known.type_id).filter(has_same_members).or(found),
    }
}

/// Returns what must replace `known` in a restoration. A transaction is open.
pub fn describe_moved_type(known: &TypeDescription) -> Option<TypeDescription> {
    let found = (known.branch != find_branch()).then(|| find_type(known)).flatten();
    // The type can change before the next move.
    found.or_else(|| known.is_final.then(|| TypeDescription { is_final: false, ..known.clone() }))
}

/// Returns what must replace `known`, if it is a type of this branch and its description differs. A transaction is open.
pub fn describe_changed_type(known: &TypeDescription, is_final: bool) -> Option<TypeDescription> {
    let current = (known.branch == find_branch()).then(|| describe_type(known.type_id))??;
    Some(TypeDescription { is_final: is_final || known.is_final, ..current }).filter(|current| current != known)
}

pub fn record_missing_parameter_type(known: &TypeDescription) {
    let name = format!("{}.{}", known.name.0.to_bytes().escape_ascii(), known.name.1.to_bytes().escape_ascii());
    MISSING_PARAMETER_TYPES.with_borrow_mut(|names| names.insert(name));
}

/// Returns the error that replaces the one with `body`, if a parameter without a type has caused that.
pub fn explain_missing_type(body: &[u8]) -> Option<Vec<u8>> {
    let names: Vec<_> =
        MISSING_PARAMETER_TYPES.with_borrow(|names| names.iter().take(MAX_LISTED_TYPES).cloned().collect());
    // The first is from the conversion of a value, and the second from the statement's analysis.
    let symptoms: [&[u8]; 2] = [b"Mcache lookup failed for type 0", b"Rfixed_paramref_hook"];
    let is_caused =
        !names.is_empty() && has_field(body, b"VERROR") && symptoms.iter().any(|field| has_field(body, field));
    is_caused.then(|| {
        let message = format!(
            "the statement was prepared on another branch, and its parameter's type {} is absent or different on this \
            one; prepare it again",
            names.join(" or ")
        );
        encode_error("ERROR", "42704", &message)
    })
}
