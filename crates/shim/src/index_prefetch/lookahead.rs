//! Reads the index ahead of a scan, on copies of its pages. It takes no predicate lock, and marks no entry dead.

use std::collections::VecDeque;
use std::ops::Range;

use branchline_compute_shared::{Access, IndexScan, ScanPage};
use branchline_redo::{BtreePage, BtreeTuple};
use branchline_types::{Key, RelationFork};

use super::buffers::{copy_page, find_root, is_all_visible, retain_buffer};
use super::descriptor::{ScanDescriptor, is_safe_comparison};
use super::key_list::KeyList;
use crate::backend::CurrentProcess;
use crate::files::{misses, use_page_reader};
use crate::postgres::sys::{self, BTScanOpaqueData, FormData_pg_index, IndexScanDescData};

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ScanFiles {
    pub table: RelationFork,
    pub index: RelationFork,
}

impl ScanFiles {
    pub fn get_key(self, page: ScanPage) -> Key {
        match page {
            ScanPage::Heap(block) => Key::for_page(self.table, block),
            ScanPage::Index(block) => Key::for_page(self.index, block),
        }
    }
}

pub struct ScanLookahead<'a> {
    pub scan: ScanDescriptor,
    pub files: ScanFiles,
    /// Decides whether the heap pages enter a full cache.
    pub heap_access: Access,
    /// The cached result of `can_check_keys`.
    pub can_check_keys: &'a mut Option<bool>,
    pub has_predicted_pages: bool,
}

impl ScanLookahead<'_> {
    /// Array keys, which include skip scans, have a state that comparisons advance.
    fn can_check_keys(&mut self) -> bool {
        let scan = self.scan;
        // SAFETY: the scan has `numberOfKeys` preprocessed keys.
        let is_safe = |index: usize| unsafe {
            let key = scan.read_btree_field(BTScanOpaqueData::keyData).byte_add(index * sys::SCAN_KEY_SIZE);
            is_safe_comparison(
                sys::FmgrInfo::fn_oid.read_value(key.byte_add(sys::SCAN_KEY_FUNCTION_INFO_OFFSET).cast()),
            )
        };
        *self.can_check_keys.get_or_insert_with(|| {
            scan.read_btree_field(BTScanOpaqueData::numArrayKeys) == 0
                && (0..scan.read_btree_field(BTScanOpaqueData::numberOfKeys) as usize).all(is_safe)
        })
    }

    /// Returns whether `tuple` matches, or `None` if the scan ends at it.
    fn check_keys(&self, tuple: &BtreeTuple) -> Option<bool> {
        let mut state = [0_u64; sys::READ_STATE_SIZE / 8];
        let state = state.as_mut_ptr().cast();
        let attribute_count = self.scan.read_index_field(FormData_pg_index::indnatts).into();
        let tuple = tuple.bytes.as_ptr().cast_mut().cast();
        // SAFETY: without array keys the function changes only `continuescan`, and a zeroed state checks every key.
        unsafe {
            let is_match = sys::_bt_checkkeys(self.scan.get_pointer(), state, false, tuple, attribute_count);
            sys::BTReadPageState::continuescan.read_value(state).then_some(is_match)
        }
    }

    fn has_builtin_ordering(&self) -> bool {
        (1..=self.scan.read_index_field(FormData_pg_index::indnkeyatts)).all(|column| {
            // SAFETY: `column` is a key column.
            unsafe { sys::index_getprocid(self.scan.get_index(), column, sys::BTORDER_PROC) < sys::FirstGenbkiObjectId }
        })
    }

    /// Returns the parent of the leaf that has `tuple`.
    fn find_parent(&self, tuple: &BtreeTuple) -> Option<u32> {
        let index = self.scan.get_index();
        let mut leaf_buffer = 0;
        // SAFETY: the key points into `tuple`. The search locks `leaf_buffer`, and its stack is null for a root leaf.
        unsafe {
            let key = sys::_bt_mkscankey(index, tuple.bytes.as_ptr().cast_mut().cast());
            let stack = sys::_bt_search(index, std::ptr::null_mut(), key, &mut leaf_buffer, sys::BT_READ);
            if leaf_buffer != 0 {
                sys::UnlockReleaseBuffer(leaf_buffer);
            }
            let parent = (!stack.is_null()).then(|| sys::BTStackData::bts_blkno.read_value(stack));
            sys::_bt_freestack(stack);
            sys::pfree(key.cast());
            parent
        }
    }

    /// Calls `visit` if `block` is a live page of `level`.
    fn visit_index_page<T>(&self, block: u32, level: u32, visit: impl FnOnce(BtreePage) -> Option<T>) -> Option<T> {
        // SAFETY: `block` came from a link in the index, which never shrinks while it is open.
        let copy = unsafe { copy_page(self.scan.get_index(), block) };
        visit(BtreePage::parse(&copy.0, level)?)
    }

    fn iterate_live_tuples<'a>(&self, page: BtreePage<'a>) -> impl Iterator<Item = BtreeTuple<'a>> + use<'a> {
        let skips_dead_tuples = self.scan.read_field(IndexScanDescData::ignore_killed_tuples);
        page.iterate_tuples(self.scan.is_forward()).filter(move |tuple| !(skips_dead_tuples && tuple.is_dead))
    }
}

impl IndexScan for ScanLookahead<'_> {
    fn list_current_blocks(&mut self, first_index: usize, blocks: &mut VecDeque<u32>) {
        blocks.extend(self.scan.iterate_heap_blocks().skip(first_index));
    }

    /// Without comparisons, the next leaves are assumed to match entirely if the current one does.
    fn can_read_leaves(&mut self) -> bool {
        if self.can_check_keys() {
            return true;
        }
        let entry_count = self.visit_index_page(self.scan.get_step().leaf, 0, |page| {
            Some(self.iterate_live_tuples(page).map(|tuple| tuple.iterate_heap_blocks().count()).sum::<usize>())
        });
        entry_count.is_some_and(|entry_count| entry_count <= self.scan.iterate_heap_blocks().len())
    }

    fn read_leaf(&mut self, leaf: u32, blocks: &mut VecDeque<u32>) -> Option<u32> {
        let can_check_keys = self.can_check_keys();
        let is_forward = self.scan.is_forward();
        self.visit_index_page(leaf, 0, |page| {
            for tuple in self.iterate_live_tuples(page) {
                match !can_check_keys || self.check_keys(&tuple)? {
                    true if is_forward => blocks.extend(tuple.iterate_heap_blocks()),
                    true => blocks.extend(tuple.iterate_heap_blocks().rev()),
                    false => {}
                }
            }
            page.get_sibling(is_forward)
        })
    }

    fn list_following_leaves(&mut self, leaf: u32, leaves: &mut VecDeque<u32>) {
        if self.has_builtin_ordering()
            && let Some(parent) =
                self.visit_index_page(leaf, 0, |page| self.find_parent(&page.iterate_tuples(true).next()?))
        {
            self.visit_index_page(parent, 1, |page| {
                let children = page.iterate_tuples(self.scan.is_forward()).map(|tuple| tuple.get_child_block());
                leaves.extend(children.skip_while(|child| *child != leaf).skip(1));
                Some(())
            });
        }
    }

    fn find_remaining_keys(&mut self) -> Option<Range<usize>> {
        KeyList::find(self.scan).map(KeyList::get_remaining_keys)
    }

    fn find_root(&mut self) -> Option<(u32, u32)> {
        // SAFETY: the scan keeps its index open.
        unsafe { find_root(self.scan.get_index()) }
    }

    fn find_child(&mut self, key_index: usize, parent: u32, parent_level: u32) -> Option<u32> {
        let keys = KeyList::find(self.scan)?;
        self.visit_index_page(parent, parent_level, |page| Some(keys.search_page(key_index, page).0?.get_child_block()))
    }

    fn list_key_blocks(&mut self, key_index: usize, leaf: u32, blocks: &mut VecDeque<u32>) {
        // A further condition could reject most entries of the key.
        if self.scan.read_btree_field(BTScanOpaqueData::numberOfKeys) == 1 {
            self.visit_index_page(leaf, 0, |page| {
                let (_, tuples) = KeyList::find(self.scan)?.search_page(key_index, page);
                tuples.filter(|tuple| !tuple.is_dead).for_each(|tuple| blocks.extend(tuple.iterate_heap_blocks()));
                Some(())
            });
        }
    }

    fn send_requests(&mut self) {
        if std::mem::take(&mut self.has_predicted_pages) {
            use_page_reader(|reader| reader.request_predicted_pages(&CurrentProcess));
        }
    }

    fn take_miss(&mut self, page: ScanPage) -> bool {
        misses::take_miss(&self.files.get_key(page))
    }

    fn request_page(&mut self, page: ScanPage) -> bool {
        let table = self.scan.get_table();
        let is_index_only = self.scan.read_field(IndexScanDescData::xs_want_itup);
        // SAFETY: the block came from the index, and the scan's locks prevent a truncation.
        let (is_unneeded, access) = unsafe {
            match page {
                ScanPage::Heap(block) => {
                    ((is_index_only && is_all_visible(table, block)) || retain_buffer(table, block), self.heap_access)
                }
                ScanPage::Index(block) => (retain_buffer(self.scan.get_index(), block), Access::Random),
            }
        };
        let is_predicted =
            !is_unneeded && use_page_reader(|reader| reader.predict_page(self.files.get_key(page), access));
        self.has_predicted_pages |= is_predicted;
        is_predicted
    }

    fn release_page(&mut self, page: ScanPage) {
        use_page_reader(|reader| reader.cancel_prediction(&self.files.get_key(page)));
    }
}
