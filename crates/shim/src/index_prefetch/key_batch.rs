//! Descends a B-tree for many announced keys, with one round of requests for each level.
//!
//! It reads copies of pages, and follows no sibling link. A concurrent split therefore only costs a later cache miss.

use std::ptr::null_mut;

use branchline_compute_shared::{PREFETCH_KEY_SEPARATOR, PREFETCH_VALUE_SEPARATOR};
use branchline_redo::BtreePage;

use super::announcements::{allocate_items, parse_number, request_blocks};
use super::buffers::{copy_page, find_root};
use crate::postgres::sys::{self, BTScanInsertData, FormData_pg_index, RelationData};

/// A key has an entry for each version that is not vacuumed, and a prefix of a key can have any number.
const MAX_AVERAGE_ENTRIES_PER_KEY: usize = 8;

#[derive(Clone, Copy)]
struct Value {
    datum: sys::Datum,
    is_null: bool,
}

#[derive(Clone, Copy)]
struct Search {
    /// The page of the current level, or `InvalidBlockNumber` once the search has failed.
    block: u32,
    key_index: u32,
    /// An `ItemPointerData` whose offset number is 0 if the key has none.
    tid: [u16; 3],
}

struct KeyBatch<'a> {
    index: *mut RelationData,
    scan_key: *mut BTScanInsertData,
    column_count: usize,
    /// `column_count` values for each key.
    values: &'a mut [Value],
    /// Equal keys are ordered by their TIDs. A unique check starts at the first of them.
    uses_tids: bool,
}

/// Returns the column's type, if parsing and comparing its values runs only PostgreSQL's own code.
///
/// # Safety
/// `index` is open, has the OID `oid`, and has the key column `number`.
unsafe fn find_builtin_type(index: *mut RelationData, oid: sys::Oid, number: i16) -> Option<sys::Oid> {
    // SAFETY: the caller guarantees it.
    unsafe {
        let type_oid = sys::getBaseType(sys::get_atttype(oid, number));
        let has_builtin_ordering = sys::index_getprocid(index, number, sys::BTORDER_PROC) < sys::FirstGenbkiObjectId;
        (has_builtin_ordering && (type_oid < sys::FirstGenbkiObjectId || sys::type_is_enum(type_oid)))
            .then_some(type_oid)
    }
}

fn split_fields(key: &[u8]) -> impl Iterator<Item = &[u8]> {
    key.split(|&byte| byte == PREFETCH_VALUE_SEPARATOR as u8)
}

fn parse_tid(text: &[u8]) -> Option<[u16; 3]> {
    let mut numbers = text.split(|&byte| byte == b' ');
    let block: u32 = parse_number(numbers.next()?)?;
    Some([(block >> 16) as u16, block as u16, parse_number(numbers.next()?)?])
}

impl KeyBatch<'_> {
    /// Parses one column of each key. A value that is absent or invalid for `type_oid` becomes null.
    fn parse_column<'a>(&mut self, column: usize, type_oid: sys::Oid, keys: impl Iterator<Item = &'a [u8]>) {
        // SAFETY: the structures have their C sizes. The error context makes an invalid text return false.
        unsafe {
            let (mut function, mut parameter) = (0, 0);
            let info = sys::palloc0(sys::FUNCTION_INFO_SIZE).cast();
            sys::getTypeInputInfo(type_oid, &mut function, &mut parameter);
            sys::fmgr_info(function, info);
            for (value, key) in self.values.iter_mut().skip(column).step_by(self.column_count).zip(keys) {
                let mut error_context = [0_u64; sys::ERROR_SAVE_CONTEXT_SIZE / 8];
                let error_context = error_context.as_mut_ptr().cast::<sys::NodeTag>();
                error_context.write(sys::T_ErrorSaveContext);
                let text = split_fields(key).nth(1 + column).and_then(|field| field.strip_prefix(b"="));
                value.is_null = !text.is_some_and(|text| {
                    let text = sys::pnstrdup(text.as_ptr().cast(), text.len());
                    sys::InputFunctionCallSafe(info, text, parameter, -1, error_context.cast(), &mut value.datum)
                });
            }
        }
    }

    /// Returns the offset numbers of the tuples that equal the key of `search`.
    fn search_page(&self, search: &mut Search, page: BtreePage) -> std::ops::Range<u16> {
        let values = &self.values[search.key_index as usize * self.column_count..][..self.column_count];
        let tid = if self.uses_tids && search.tid[2] != 0 { search.tid.as_mut_ptr().cast() } else { null_mut() };
        // SAFETY: the scan key has at least `column_count` columns, and `page` is a live page of its index.
        unsafe {
            BTScanInsertData::scantid.write_value(self.scan_key, tid);
            for (index, value) in values.iter().enumerate() {
                let column = self.scan_key.byte_add(sys::FIRST_SEARCH_COLUMN_OFFSET + index * sys::SCAN_KEY_SIZE);
                *sys::borrow_field(column, sys::SCAN_KEY_ARGUMENT_OFFSET) = value.datum;
                let flags = sys::borrow_field::<i32>(column, sys::SCAN_KEY_FLAGS_OFFSET);
                *flags = *flags & !sys::SK_ISNULL | if value.is_null { sys::SK_ISNULL } else { 0 };
            }
            let contents = page.get_contents().as_ptr().cast_mut().cast();
            page.find_equal_range(|offset_number| sys::_bt_compare(self.index, self.scan_key, contents, offset_number))
        }
    }

    /// Requests the page of each search, and returns whether any of them was not in shared buffers.
    fn request_pages(&self, searches: &[Search], blocks: &mut [u32]) -> bool {
        blocks.iter_mut().zip(searches).for_each(|(block, search)| *block = search.block);
        // SAFETY: the index is open and permanent.
        unsafe { request_blocks(self.index, blocks) }
    }

    /// Calls `visit` for each search whose page is a live one of `level`, and ends the others.
    fn visit_pages(&self, searches: &mut [Search], level: u32, mut visit: impl FnMut(&mut Search, BtreePage)) {
        searches.sort_unstable_by_key(|search| search.block);
        for group in searches.chunk_by_mut(|left, right| left.block == right.block) {
            if group[0].block == sys::InvalidBlockNumber {
                break;
            }
            // SAFETY: the block came from a link in the index, which never shrinks while it is open.
            let copy = unsafe { copy_page(self.index, group[0].block) };
            match BtreePage::parse(&copy.0, level) {
                Some(page) => group.iter_mut().for_each(|search| visit(search, page)),
                None => group.iter_mut().for_each(|search| search.block = sys::InvalidBlockNumber),
            }
        }
    }
}

/// Requests each key's leaf. For a unique index, it also requests the table pages of the key's entries, which a unique check reads.
///
/// # Safety
/// `index` is an open, permanent index. `text` is the part of `PREFETCH_KEYS_SETTING` after the OID.
pub unsafe fn prefetch_keys(index: *mut RelationData, text: &[u8]) {
    let keys = text.split(|&byte| byte == PREFETCH_KEY_SEPARATOR as u8);
    // SAFETY: an open index has its `pg_index` row, and a B-tree has an ordering function for each key column.
    unsafe {
        let form: *mut FormData_pg_index = *sys::borrow_field(index, sys::INDEX_FORM_OFFSET);
        let oid = FormData_pg_index::indexrelid.read_value(form);
        if sys::get_rel_relam(oid) != sys::BTREE_AM_OID || !FormData_pg_index::indisvalid.read_value(form) {
            return;
        }
        let key_column_count = FormData_pg_index::indnkeyatts.read_value(form);
        let value_count = keys.clone().next().map_or(0, |key| split_fields(key).count() - 1);
        let types = (1..=key_column_count).take(value_count).map_while(|number| find_builtin_type(index, oid, number));
        let (column_count, key_count) = (types.clone().count(), keys.clone().count());
        let Some((root, root_level)) = find_root(index).filter(|&(_, level)| level > 0 && column_count > 0) else {
            return;
        };
        let is_unique = FormData_pg_index::indisunique.read_value(form);
        let mut batch = KeyBatch {
            index,
            scan_key: sys::_bt_mkscankey(index, null_mut()),
            column_count,
            values: allocate_items(key_count * column_count),
            uses_tids: !is_unique && column_count == key_column_count as usize,
        };
        BTScanInsertData::keysz.write_value(batch.scan_key, column_count as i32);
        types.enumerate().for_each(|(column, type_oid)| batch.parse_column(column, type_oid, keys.clone()));
        let (searches, blocks) = (allocate_items(key_count), allocate_items(key_count));
        for ((search, key), key_index) in searches.iter_mut().zip(keys).zip(0..) {
            let tid = split_fields(key).next().and_then(parse_tid).unwrap_or_default();
            *search = Search { block: root, key_index, tid };
        }

        let mut has_missing_leaves = false;
        for level in (1..=root_level).rev() {
            batch.visit_pages(searches, level, |search, page| {
                let downlink = page.get_tuple(batch.search_page(search, page).start - 1);
                search.block = downlink.map_or(sys::InvalidBlockNumber, |tuple| tuple.get_child_block());
            });
            has_missing_leaves = batch.request_pages(searches, blocks);
        }
        // The statement that has read all of these leaves has usually read their table pages too.
        if !is_unique || !has_missing_leaves {
            return;
        }
        let (blocks, mut block_count) = (allocate_items(MAX_AVERAGE_ENTRIES_PER_KEY * key_count), 0);
        batch.visit_pages(searches, 0, |search, page| {
            let tuples = batch.search_page(search, page).filter_map(|offset_number| page.get_tuple(offset_number));
            for tuple in tuples.filter(|tuple| !tuple.is_dead) {
                for block in tuple.iterate_heap_blocks() {
                    let recent_blocks: &[u32] = &blocks[block_count.max(4) - 4..block_count];
                    if block_count < blocks.len() && !recent_blocks.contains(&block) {
                        blocks[block_count] = block;
                        block_count += 1;
                    }
                }
            }
        });
        let table = sys::try_relation_open(FormData_pg_index::indrelid.read_value(form), sys::AccessShareLock);
        if !table.is_null() {
            request_blocks(table, &mut blocks[..block_count]);
            sys::table_close(table, sys::AccessShareLock);
        }
    }
}
