//! Read access to the state of PostgreSQL's B-tree scan. Nothing here changes it.

use branchline_compute_shared::ScanStep;
use branchline_types::{Fork, RelationFork, RelationId};

use crate::postgres::sys::{self, BTScanOpaqueData, BTScanPosData, IndexScanDescData, RelFileLocator, RelationData};

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ScanDescriptor(*mut IndexScanDescData);

/// # Safety
/// `id` is live.
unsafe fn read_block_id(id: *const sys::BlockIdData) -> u32 {
    // SAFETY: the caller guarantees it.
    unsafe {
        u32::from(sys::BlockIdData::bi_hi.read_value(id)) << 16 | u32::from(sys::BlockIdData::bi_lo.read_value(id))
    }
}

/// # Safety
/// `relation` is open.
pub unsafe fn get_main_fork(relation: *mut RelationData) -> RelationFork {
    // SAFETY: the caller guarantees it.
    let relation = unsafe {
        let locator = relation.byte_add(sys::RELATION_LOCATOR_OFFSET).cast();
        RelationId {
            tablespace: RelFileLocator::spcOid.read_value(locator),
            database: RelFileLocator::dbOid.read_value(locator),
            number: RelFileLocator::relNumber.read_value(locator),
        }
    };
    RelationFork { relation, fork: Fork::Main }
}

/// The scan may never reach the entries that the lookahead compares, so `function` must not fail or have a side effect.
pub fn is_safe_comparison(function: sys::Oid) -> bool {
    // SAFETY: a scan runs in a transaction, and a built-in function exists.
    (1..sys::FirstGenbkiObjectId).contains(&function) && unsafe { sys::get_func_leakproof(function) }
}

impl ScanDescriptor {
    /// # Safety
    /// Methods are called only while PostgreSQL is in `amgettuple` of the B-tree scan `pointer`.
    pub unsafe fn new(pointer: *mut IndexScanDescData) -> Self {
        Self(pointer)
    }

    pub fn get_pointer(self) -> *mut IndexScanDescData {
        self.0
    }

    pub fn read_field<T: Copy>(self, field: sys::Field<IndexScanDescData, T>) -> T {
        // SAFETY: the scan is live.
        unsafe { field.read_value(self.0) }
    }

    pub fn read_btree_field<T: Copy>(self, field: sys::Field<BTScanOpaqueData, T>) -> T {
        // SAFETY: the scan is a B-tree's.
        unsafe { field.read_value(self.read_field(IndexScanDescData::opaque).cast()) }
    }

    fn locate_position(self) -> *const BTScanPosData {
        self.read_field(IndexScanDescData::opaque).wrapping_byte_add(sys::CURRENT_POSITION_OFFSET).cast()
    }

    fn read_position_field<T: Copy>(self, field: sys::Field<BTScanPosData, T>) -> T {
        // SAFETY: the position is part of the scan.
        unsafe { field.read_value(self.locate_position()) }
    }

    pub fn get_table(self) -> *mut RelationData {
        self.read_field(IndexScanDescData::heapRelation)
    }

    pub fn get_index(self) -> *mut RelationData {
        self.read_field(IndexScanDescData::indexRelation)
    }

    pub fn get_table_file(self) -> RelationFork {
        // SAFETY: the scan keeps the table open.
        unsafe { get_main_fork(self.get_table()) }
    }

    pub fn get_index_file(self) -> RelationFork {
        // SAFETY: the scan keeps the index open.
        unsafe { get_main_fork(self.get_index()) }
    }

    pub fn read_index_field<T: Copy>(self, field: sys::Field<sys::FormData_pg_index, T>) -> T {
        // SAFETY: an open index has its `pg_index` row.
        unsafe { field.read_value(*sys::borrow_field(self.get_index(), sys::INDEX_FORM_OFFSET)) }
    }

    /// Returns `pg_class.relpages`.
    pub fn estimate_table_pages(self) -> u32 {
        // SAFETY: an open table has its `pg_class` row.
        unsafe { *sys::borrow_field(RelationData::rd_rel.read_value(self.get_table()), sys::TABLE_PAGE_COUNT_OFFSET) }
    }

    /// False for catalogs and TOAST tables, whose scans can run inside catalog look-ups, and for local relations.
    pub fn is_on_logged_user_table(self) -> bool {
        // SAFETY: an open table has its `pg_class` row.
        unsafe {
            let row = RelationData::rd_rel.read_value(self.get_table());
            sys::FormData_pg_class::oid.read_value(row) >= sys::FirstNormalObjectId
                && sys::FormData_pg_class::relpersistence.read_value(row) as u8 == b'p'
                && sys::FormData_pg_class::relkind.read_value(row) as u8 != b't'
        }
    }

    /// False before the first entry, also after a rescan. The methods below require true.
    pub fn has_position(self) -> bool {
        self.read_position_field(BTScanPosData::currPage) != sys::InvalidBlockNumber
    }

    /// Returns the direction in which the scan entered its current leaf.
    pub fn get_direction(self) -> sys::ScanDirection {
        self.read_position_field(BTScanPosData::dir)
    }

    pub fn is_forward(self) -> bool {
        self.get_direction() == sys::ForwardScanDirection
    }

    pub fn get_returned_block(self) -> u32 {
        // SAFETY: the scan has returned an entry.
        unsafe { read_block_id(self.0.byte_add(sys::RETURNED_HEAP_BLOCK_OFFSET).cast()) }
    }

    pub fn get_step(self) -> ScanStep {
        let (start_item, has_more, sibling) = match self.is_forward() {
            true => (BTScanPosData::firstItem, BTScanPosData::moreRight, BTScanPosData::nextPage),
            false => (BTScanPosData::lastItem, BTScanPosData::moreLeft, BTScanPosData::prevPage),
        };
        let is_serial = self.read_field(IndexScanDescData::parallel_scan).is_null();
        let sibling = self.read_position_field(sibling);
        let item_index = self.read_position_field(BTScanPosData::itemIndex);
        ScanStep {
            leaf: self.read_position_field(BTScanPosData::currPage),
            entry_index: item_index.abs_diff(self.read_position_field(start_item)) as usize,
            next_leaf: (is_serial && self.read_position_field(has_more) && sibling != sys::P_NONE).then_some(sibling),
        }
    }

    /// Yields the heap block of each match in the current leaf, in scan order.
    pub fn iterate_heap_blocks(self) -> impl ExactSizeIterator<Item = u32> {
        let first_item = self.read_position_field(BTScanPosData::firstItem) as usize;
        let last_item = self.read_position_field(BTScanPosData::lastItem) as usize;
        let is_forward = self.is_forward();
        let position = self.locate_position();
        (0..last_item + 1 - first_item).map(move |index| {
            let item_index = if is_forward { first_item + index } else { last_item - index };
            let offset = sys::FIRST_HEAP_BLOCK_OFFSET + item_index * sys::POSITION_ITEM_SIZE;
            // SAFETY: the items from `first_item` to `last_item` are valid.
            unsafe { read_block_id(position.byte_add(offset).cast()) }
        })
    }
}
