//! Tables: the Heap and Heap2 resource managers.

mod insert;
mod modify;
mod prune;
pub mod tuple;

use branchline_postgres_format::{Packed, Page, PageHeader, Record, ResourceManager, build_corruption_error};
use branchline_types::Result;

use self::insert::{Insert, MultiInsert};
use self::modify::{Update, XmaxChange};
use crate::delta::Delta;
use crate::field::{assign_flags, read_at};
use crate::record_type::BlockRole::{Change, ChangeWithoutLsn, VisibilityMap};
use crate::record_type::{BlockRole, RecordType};
use crate::visibility_map::{ALL_BITS, ALL_FROZEN, MapChange, MapOperation};

const INSERT: u8 = 0x00;
const DELETE: u8 = 0x10;
const UPDATE: u8 = 0x20;
const HOT_UPDATE: u8 = 0x40;
const LOCK: u8 = 0x60;

const VISIBLE: u8 = 0x40;
const MULTI_INSERT: u8 = 0x50;
const LOCK_UPDATED: u8 = 0x60;

/// In the flags of insertions, deletions, locks, and for the old page of updates.
const CLEARS_MAP_BITS: u8 = 0x1;
const CLEARS_NEW_PAGE_MAP_BITS: u8 = 0x2;
const VISIBLE_BITS_OFFSET: usize = 4;

const PAGE_IS_ALL_VISIBLE: u16 = 0x4;

/// The new page, the old page if it differs, and their map pages.
const UPDATE_ROLES: &[BlockRole] =
    &[Change(modify::update_tuple), Change(modify::update_tuple), VisibilityMap, VisibilityMap];

// The omitted main data serves logical decoding, cache invalidation and standby conflict detection.
pub const HEAP_RECORD_TYPES: &[RecordType] = &[
    RecordType::new(INSERT, "INSERT", &[Change(insert::insert_tuple), VisibilityMap]),
    RecordType::new(HOT_UPDATE, "HOT_UPDATE", UPDATE_ROLES).limit_main_data(Update::SIZE),
    RecordType::new(UPDATE, "UPDATE", UPDATE_ROLES).limit_main_data(Update::SIZE),
    RecordType::new(DELETE, "DELETE", &[Change(modify::delete_tuple), VisibilityMap]).limit_main_data(XmaxChange::SIZE),
    RecordType::new(LOCK, "LOCK", &[Change(modify::lock_tuple), VisibilityMap]),
    RecordType::new(0x50, "HEAP_CONFIRM", &[Change(modify::confirm_speculative_tuple)]),
    RecordType::new(0x70, "INPLACE", &[Change(modify::overwrite_tuple)]).limit_main_data(u16::SIZE),
    RecordType::new(0x30, "TRUNCATE", &[]),
];

pub const HEAP2_RECORD_TYPES: &[RecordType] = &[
    RecordType::new(0x10, "PRUNE_ON_ACCESS", &[Change(prune::prune_page)]).limit_main_data(prune::MAIN_LENGTH),
    RecordType::new(MULTI_INSERT, "MULTI_INSERT", &[Change(insert::insert_tuples), VisibilityMap]),
    RecordType::new(0x20, "PRUNE_VACUUM_SCAN", &[Change(prune::prune_page)]).limit_main_data(prune::MAIN_LENGTH),
    RecordType::new(0x30, "PRUNE_VACUUM_CLEANUP", &[Change(prune::prune_page)]).limit_main_data(prune::MAIN_LENGTH),
    // The heap page's LSN advances only with data checksums or `wal_log_hints`, which no compute uses.
    RecordType::new(VISIBLE, "VISIBLE", &[VisibilityMap, ChangeWithoutLsn(mark_page_visible)]).limit_main_data(0),
    RecordType::new(LOCK_UPDATED, "LOCK_UPDATED", &[Change(modify::lock_updated_tuple), VisibilityMap]),
    RecordType::new(0x70, "NEW_CID", &[]),
    RecordType::new(0x00, "REWRITE", &[]),
];

#[inline]
fn assign_page_flags(page: &mut Page, mask: u16, is_set: bool) {
    page.set_flags(assign_flags(page.get_flags(), mask, is_set));
}

fn mark_page_visible(page: &mut Page, _: &Delta) -> Result<()> {
    assign_page_flags(page, PAGE_IS_ALL_VISIBLE, true);
    Ok(())
}

/// Returns the record's change to the visibility map, whether or not it references the map's pages.
#[inline]
pub fn find_map_change(record: &Record) -> Result<Option<MapChange>> {
    use ResourceManager as Manager;
    let main_data = record.main_data;
    let (operation, flags) = match (record.header.resource_manager, record.header.get_opcode()) {
        (Manager::HEAP, INSERT) => (MapOperation::Clear(ALL_BITS), read_at::<Insert>(main_data, 0)?.flags),
        (Manager::HEAP2, MULTI_INSERT) => (MapOperation::Clear(ALL_BITS), read_at::<MultiInsert>(main_data, 0)?.flags),
        (Manager::HEAP, DELETE) => (MapOperation::Clear(ALL_BITS), read_at::<XmaxChange>(main_data, 0)?.flags),
        (Manager::HEAP, LOCK) | (Manager::HEAP2, LOCK_UPDATED) => {
            (MapOperation::Clear(ALL_FROZEN), read_at::<XmaxChange>(main_data, 0)?.flags)
        }
        (Manager::HEAP, UPDATE | HOT_UPDATE) => {
            let flags = read_at::<Update>(main_data, 0)?.old_tuple.flags;
            if flags & (CLEARS_MAP_BITS | CLEARS_NEW_PAGE_MAP_BITS) == 0 {
                return Ok(None);
            }
            let mut change = build_map_change(record, 0, MapOperation::Clear(ALL_BITS))?;
            let new_block = change.heap_blocks[0];
            let old_block =
                record.iterate_blocks().find(|reference| reference.id == 1).map(|reference| reference.block);
            change.heap_blocks = [
                new_block.filter(|_| flags & CLEARS_NEW_PAGE_MAP_BITS != 0),
                old_block.or(new_block).filter(|_| flags & CLEARS_MAP_BITS != 0),
            ];
            return Ok(Some(change));
        }
        (Manager::HEAP2, VISIBLE) => {
            let bits = read_at::<u8>(main_data, VISIBLE_BITS_OFFSET)? & ALL_BITS;
            return build_map_change(record, 1, MapOperation::Set(bits)).map(Some);
        }
        _ => return Ok(None),
    };
    (flags & CLEARS_MAP_BITS != 0).then(|| build_map_change(record, 0, operation)).transpose()
}

fn build_map_change(record: &Record, heap_block_id: u8, operation: MapOperation) -> Result<MapChange> {
    let reference = record.iterate_blocks().find(|reference| reference.id == heap_block_id);
    let reference =
        reference.ok_or_else(|| build_corruption_error(format_args!("block ID {heap_block_id} is absent")))?;
    Ok(MapChange { relation: reference.file.relation, operation, heap_blocks: [Some(reference.block), None] })
}
