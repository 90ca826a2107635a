//! The list of a scan with `= ANY` on the index's first column, and searches for its keys.

use std::ops::Range;

use branchline_redo::{BtreePage, BtreeTuple};

use super::descriptor::{ScanDescriptor, is_safe_comparison};
use crate::postgres::sys::{self, BTArrayKeyInfo, BTScanOpaqueData, IndexScanDescData};

/// Keys are indexed in scan order.
#[derive(Clone, Copy)]
pub struct KeyList {
    scan: ScanDescriptor,
    array: *mut BTArrayKeyInfo,
    key_count: usize,
}

impl KeyList {
    /// Returns `None` unless `scan` will leave its current leaf by a descent for a key of such a list.
    pub fn find(scan: ScanDescriptor) -> Option<Self> {
        if !scan.read_btree_field(BTScanOpaqueData::needPrimScan)
            || scan.read_btree_field(BTScanOpaqueData::numArrayKeys) == 0
            || !scan.read_field(IndexScanDescData::parallel_scan).is_null()
        {
            return None;
        }
        let array = scan.read_btree_field(BTScanOpaqueData::arrayKeys);
        // SAFETY: a scan with an array has keys, and an ordering function for each equality key.
        unsafe {
            // A skip scan's array has -1 elements.
            let key_count = usize::try_from(BTArrayKeyInfo::num_elems.read_value(array)).ok()?;
            let first_key = scan.read_btree_field(BTScanOpaqueData::keyData);
            let is_usable = BTArrayKeyInfo::scan_key.read_value(array) == 0
                && *sys::borrow_field::<sys::AttrNumber>(first_key, sys::SCAN_KEY_COLUMN_OFFSET) == 1
                && is_safe_comparison(
                    sys::FmgrInfo::fn_oid.read_value(scan.read_btree_field(BTScanOpaqueData::orderProcs).cast_const()),
                );
            is_usable.then_some(Self { scan, array, key_count })
        }
    }

    /// Converts between scan order and the array's order.
    fn convert_index(self, index: usize) -> usize {
        assert!(index < self.key_count, "index={index}, key_count={}", self.key_count);
        if self.scan.is_forward() { index } else { self.key_count - 1 - index }
    }

    pub fn get_remaining_keys(self) -> Range<usize> {
        // SAFETY: the array is part of the scan.
        self.convert_index(unsafe { BTArrayKeyInfo::cur_elem.read_value(self.array) } as usize)..self.key_count
    }

    /// Returns the last tuple of `page` that is less than the key, and the tuples that equal it.
    pub fn search_page<'a>(
        self,
        key_index: usize,
        page: BtreePage<'a>,
    ) -> (Option<BtreeTuple<'a>>, impl Iterator<Item = BtreeTuple<'a>>) {
        let index = self.scan.get_index();
        // SAFETY: this builds a search key for the first column, as `_bt_first` does. `page` is a live page of `index`.
        let equal_range = unsafe {
            let key = sys::_bt_mkscankey(index, std::ptr::null_mut());
            sys::BTScanInsertData::keysz.write_value(key, 1);
            let column = key.byte_add(sys::FIRST_SEARCH_COLUMN_OFFSET);
            let values = BTArrayKeyInfo::elem_values.read_value(self.array);
            *sys::borrow_field(column, sys::SCAN_KEY_ARGUMENT_OFFSET) =
                values.add(self.convert_index(key_index)).read();
            *sys::borrow_field::<i32>(column, sys::SCAN_KEY_FLAGS_OFFSET) &= !sys::SK_ISNULL;
            let function = self.scan.read_btree_field(BTScanOpaqueData::orderProcs);
            sys::fmgr_info_copy(
                column.byte_add(sys::SCAN_KEY_FUNCTION_INFO_OFFSET).cast(),
                function,
                sys::CurrentMemoryContext,
            );
            let contents = page.get_contents().as_ptr().cast_mut().cast();
            let equal_range =
                page.find_equal_range(|offset_number| sys::_bt_compare(index, key, contents, offset_number));
            sys::pfree(key.cast());
            equal_range
        };
        (
            page.get_tuple(equal_range.start - 1),
            equal_range.filter_map(move |offset_number| page.get_tuple(offset_number)),
        )
    }
}
