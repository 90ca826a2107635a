//! Lists and loads the type cache. Finding a type's default operator class scans `pg_opclass`, which no other cache holds.

use super::steps::StepRunner;
use crate::postgres::HashTable;
use crate::postgres::sys::{self, Oid, TypeCacheEntry};

const MAX_TYPE_COUNT: usize = 256;

static TYPES: HashTable = HashTable::new(c"Type information cache");

/// Returns each type with the flags for `lookup_type_cache`. None of them loads a function.
pub fn list_types() -> Vec<(Oid, i32)> {
    let read_entry = |entry: *mut TypeCacheEntry| {
        let fields = [TypeCacheEntry::type_id, TypeCacheEntry::btree_opf, TypeCacheEntry::hash_opf];
        // SAFETY: entries live as long as the process.
        let [type_id, btree_family, hash_family] = fields.map(|field| unsafe { field.read_value(entry) });
        let btree_flags = if btree_family == 0 { 0 } else { sys::TYPECACHE_BTREE_OPFAMILY };
        (type_id, btree_flags | if hash_family == 0 { 0 } else { sys::TYPECACHE_HASH_OPFAMILY })
    };
    TYPES.list_entries().into_iter().take(MAX_TYPE_COUNT).map(read_entry).collect()
}

pub fn load_types(runner: &StepRunner, types: &[(Oid, i32)]) {
    for &(type_id, flags) in types {
        // SAFETY: a step has a transaction.
        runner.run_step(|| _ = unsafe { sys::lookup_type_cache(type_id, flags) });
    }
}
