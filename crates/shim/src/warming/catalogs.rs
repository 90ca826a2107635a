//! Lists and loads the entries of PostgreSQL's catalog caches, including those that record a row's absence.

use std::ffi::{CStr, c_int};
use std::ptr;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::Relaxed;

use branchline_session_protocol::{CatalogEntry, CatalogKey};

use super::steps::StepRunner;
use crate::postgres::sys::{self, CatCList, CatCTup, CatCache, Datum, borrow_field, iterate_linked_list};

/// Bounds a profile's size, which is about 8 bytes for each entry.
const MAX_ENTRIES_PER_CACHE: usize = 512;
const ENTRIES_PER_STEP: usize = 32;
const MAX_KEY_COUNT: usize = 4;

/// Each cache links to the one with the next lower identifier. Only the caches of user mappings follow `TYPEOID`.
static TYPE_CACHE: AtomicPtr<CatCache> = AtomicPtr::new(ptr::null_mut());

/// Runs during the login, because only a cached row leads to the caches, and a report must not read a catalog.
pub fn locate_catalog_caches() {
    // SAFETY: the type exists, and a cached row is a field of its `CatCTup`.
    unsafe {
        if sys::IsTransactionState() {
            let row = sys::SearchSysCache1(sys::TYPEOID, sys::INT4OID as Datum);
            TYPE_CACHE.store(CatCTup::my_cache.read_value(row.byte_sub(sys::CACHE_ROW_TUPLE_OFFSET).cast()), Relaxed);
            sys::ReleaseSysCache(row);
        }
    }
}

/// # Safety
/// `buckets` is an array of `bucket_count` lists.
unsafe fn iterate_buckets<T>(
    buckets: *mut sys::dlist_head,
    bucket_count: c_int,
    link_offset: usize,
) -> impl Iterator<Item = *mut T> {
    // SAFETY: the caller guarantees it.
    (0..bucket_count as usize).flat_map(move |index| unsafe {
        iterate_linked_list(buckets.byte_add(index * sys::LIST_HEAD_SIZE).cast(), link_offset)
    })
}

/// Returns `None` for a key of variable length, which only DDL searches for.
///
/// # Safety
/// `values` are the first keys of a live entry of `cache`.
unsafe fn read_entry(cache: *mut CatCache, values: &[Datum], is_list: bool) -> Option<CatalogEntry> {
    // SAFETY: a cache that has an entry has a row description.
    unsafe {
        let columns: &[c_int; MAX_KEY_COUNT] = borrow_field(cache, sys::CACHE_KEY_COLUMNS_OFFSET);
        let read_key = |(&value, &column)| match sys::SPI_gettypeid(CatCache::cc_tupdesc.read_value(cache), column) {
            sys::NAMEOID => Some(CatalogKey::Name(CStr::from_ptr(ptr::with_exposed_provenance(value)).into())),
            sys::TEXTOID | sys::OIDVECTOROID => None,
            _ => Some(CatalogKey::Integer(value as u32)),
        };
        let keys = values.iter().zip(columns).map(read_key).collect::<Option<_>>()?;
        Some(CatalogEntry { cache_id: CatCache::id.read_value(cache) as u8, is_list, keys })
    }
}

pub fn list_entries() -> Vec<CatalogEntry> {
    let mut entries = Vec::new();
    let mut cache = TYPE_CACHE.load(Relaxed);
    while !cache.is_null() {
        // SAFETY: the caches live as long as the process, and nothing here changes them.
        unsafe {
            let buckets = CatCache::cc_bucket.read_value(cache);
            let count = CatCache::cc_nbuckets.read_value(cache);
            let rows = iterate_buckets::<CatCTup>(buckets, count, sys::CACHE_ROW_LINK_OFFSET);
            // Loading a list also loads its members.
            let rows = rows.filter(|&row| CatCTup::c_list.read_value(row).is_null()).map(|row| {
                let keys: &[Datum; MAX_KEY_COUNT] = borrow_field(row, sys::CACHE_ROW_KEYS_OFFSET);
                read_entry(cache, &keys[..CatCache::cc_nkeys.read_value(cache) as usize], false)
            });
            let buckets = CatCache::cc_lbucket.read_value(cache);
            let count = CatCache::cc_nlbuckets.read_value(cache);
            let lists = iterate_buckets::<CatCList>(buckets, count, sys::CACHE_LIST_LINK_OFFSET).map(|list| {
                let keys: &[Datum; MAX_KEY_COUNT] = borrow_field(list, sys::CACHE_LIST_KEYS_OFFSET);
                read_entry(cache, &keys[..CatCList::nkeys.read_value(list) as usize], true)
            });
            entries.extend(lists.chain(rows).take(MAX_ENTRIES_PER_CACHE).flatten());
            let link: *mut CatCache = *borrow_field(cache, sys::CACHE_LINK_OFFSET);
            cache = if link.is_null() { link } else { link.byte_sub(sys::CACHE_LINK_OFFSET) };
        }
    }
    // Each search reorders a bucket, which must not make the profile differ.
    entries.sort_unstable();
    entries
}

fn load_entry(entry: &CatalogEntry) {
    let [first, second, third, fourth] = std::array::from_fn(|index| match entry.keys.get(index) {
        Some(CatalogKey::Integer(value)) => *value as Datum,
        Some(CatalogKey::Name(name)) => name.as_ptr().expose_provenance(),
        None => 0,
    });
    let cache_id = entry.cache_id.into();
    // SAFETY: the entry is from `list_entries` in a server of the same major version. A name can be a C string.
    unsafe {
        if entry.is_list {
            sys::ReleaseCatCacheList(sys::SearchSysCacheList(
                cache_id,
                entry.keys.len() as c_int,
                first,
                second,
                third,
            ));
        } else if let Some(row) = sys::SearchSysCache(cache_id, first, second, third, fourth).as_mut() {
            sys::ReleaseSysCache(row);
        }
    }
}

pub fn load_entries(runner: &StepRunner, entries: &[CatalogEntry]) {
    for batch in entries.chunks(ENTRIES_PER_STEP) {
        runner.run_step(|| batch.iter().for_each(load_entry));
    }
}
