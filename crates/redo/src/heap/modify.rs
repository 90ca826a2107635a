//! Updates, deletions and locks of existing heap tuples.

use branchline_postgres_format::{ByteReader, Packed, Page, PageHeader, Xid};
use branchline_postgres_format::{define_layout, ensure_valid, is_before_wrapping};
use branchline_types::Result;

use super::insert::{NewTuple, prepare_page};
use super::tuple::{TupleHeader, update_tuple_header};
use super::{CLEARS_MAP_BITS, CLEARS_NEW_PAGE_MAP_BITS, HOT_UPDATE, PAGE_IS_ALL_VISIBLE, assign_page_flags};
use crate::delta::Delta;
use crate::field::{INVALID_BLOCK, ItemPointer, read_at, write_bytes_at};
use crate::page_edit::PRUNE_XID_OFFSET;

const DELETE_ABORTS_SPECULATIVE_INSERTION: u8 = 0x08;
const DELETE_MOVES_PARTITION: u8 = 0x10;
const UPDATE_HAS_PREFIX: u8 = 0x20;
const UPDATE_HAS_SUFFIX: u8 = 0x40;

const MOVED_TO_OTHER_PARTITION: ItemPointer = ItemPointer { block: INVALID_BLOCK, offset_number: 0xFFFD };

/// The main data of deletions and locks.
pub struct XmaxChange {
    xmax: Xid,
    offset_number: u16,
    lock_mode: u8,
    pub flags: u8,
}
define_layout!(XmaxChange, size = 8, { xmax @ 0, offset_number @ 4, lock_mode @ 6, flags @ 7 });

pub struct Update {
    /// Its flags describe the whole update.
    pub old_tuple: XmaxChange,
    new_xmax: Xid,
    new_offset_number: u16,
}
define_layout!(Update, size = 14, { old_tuple @ 0, new_xmax @ 8, new_offset_number @ 12 });

/// Records in the page header that the transaction `xid` has made a tuple obsolete.
#[inline]
fn mark_page_prunable(page: &mut Page, xid: Xid, flags: u8) {
    let prune_xid = Xid::unpack(&page[PRUNE_XID_OFFSET..]);
    if prune_xid == 0 || is_before_wrapping(xid, prune_xid) {
        xid.pack(&mut page[PRUNE_XID_OFFSET..]);
    }
    if flags & CLEARS_MAP_BITS != 0 {
        assign_page_flags(page, PAGE_IS_ALL_VISIBLE, false);
    }
}

pub fn delete_tuple(page: &mut Page, delta: &Delta) -> Result<()> {
    let XmaxChange { xmax, offset_number, lock_mode, flags } = delta.read_main()?;
    mark_page_prunable(page, delta.xid, flags);
    update_tuple_header(page, offset_number, |tuple| {
        tuple.set_lock_mode(lock_mode);
        tuple.reset_command_id();
        if flags & DELETE_ABORTS_SPECULATIVE_INSERTION != 0 {
            tuple.xmin = 0;
        } else {
            tuple.xmax = xmax;
        }
        let pointer = ItemPointer { block: delta.block, offset_number };
        tuple
            .set_successor(if flags & DELETE_MOVES_PARTITION != 0 { MOVED_TO_OTHER_PARTITION } else { pointer }, false);
    })
}

/// Block ID 0 gets the new version. The old version is in block ID 1 if that exists, and otherwise in the same page.
pub fn update_tuple(page: &mut Page, delta: &Delta) -> Result<()> {
    let Update { old_tuple, new_xmax, new_offset_number } = delta.read_main()?;
    let flags = old_tuple.flags;
    let has_old_version = delta.block_id == 1 || delta.find_block(1).is_none();
    if has_old_version {
        let successor = ItemPointer { block: delta.get_block(0)?, offset_number: new_offset_number };
        mark_page_prunable(page, delta.xid, flags);
        update_tuple_header(page, old_tuple.offset_number, |tuple| {
            tuple.set_lock_mode(old_tuple.lock_mode);
            tuple.reset_command_id();
            tuple.xmax = old_tuple.xmax;
            tuple.set_successor(successor, delta.opcode == HOT_UPDATE);
        })?;
    }
    if delta.block_id == 1 {
        return Ok(());
    }
    prepare_page(page, delta, flags & CLEARS_NEW_PAGE_MAP_BITS != 0);
    let mut reader = ByteReader::new(delta.block_data);
    let mut read_length = |flag| if flags & flag != 0 { reader.read_value::<u16>().map(usize::from) } else { Ok(0) };
    let prefix_length = read_length(UPDATE_HAS_PREFIX)?;
    let suffix_length = read_length(UPDATE_HAS_SUFFIX)?;
    let mut tuple = NewTuple::new(new_offset_number, reader.read_value()?, reader.get_remaining());
    tuple.xmax = new_xmax;
    if prefix_length + suffix_length > 0 {
        ensure_valid!(has_old_version, "the update shares attributes with a tuple on another page");
        let old_range = page.get_item_range(old_tuple.offset_number)?;
        let data_start = old_range.start + usize::from(read_at::<TupleHeader>(page, old_range.start)?.data_offset);
        ensure_valid!(
            data_start + prefix_length.max(suffix_length) <= old_range.end,
            "prefix_length={prefix_length} or suffix_length={suffix_length} exceeds the old tuple"
        );
        tuple.prefix = data_start..data_start + prefix_length;
        tuple.suffix = old_range.end - suffix_length..old_range.end;
    }
    tuple.add_to_page(page, delta)
}

pub fn lock_tuple(page: &mut Page, delta: &Delta) -> Result<()> {
    let XmaxChange { xmax, offset_number, lock_mode, .. } = delta.read_main()?;
    update_tuple_header(page, offset_number, |tuple| {
        tuple.set_lock_mode(lock_mode);
        tuple.reset_command_id();
        tuple.xmax = xmax;
        // Any earlier update of the tuple has aborted.
        if tuple.is_only_locked() {
            tuple.set_successor(ItemPointer { block: delta.block, offset_number }, false);
        }
    })
}

/// Extends a row lock to a later version of the row.
pub fn lock_updated_tuple(page: &mut Page, delta: &Delta) -> Result<()> {
    let XmaxChange { xmax, offset_number, lock_mode, .. } = delta.read_main()?;
    update_tuple_header(page, offset_number, |tuple| {
        tuple.set_lock_mode(lock_mode);
        tuple.xmax = xmax;
    })
}

pub fn confirm_speculative_tuple(page: &mut Page, delta: &Delta) -> Result<()> {
    let offset_number = delta.read_main()?;
    update_tuple_header(page, offset_number, |tuple| {
        tuple.successor = ItemPointer { block: delta.block, offset_number }
    })
}

/// Replaces a catalog tuple's attributes without creating a version.
pub fn overwrite_tuple(page: &mut Page, delta: &Delta) -> Result<()> {
    let tuple = page.get_item_mut(delta.read_main()?)?;
    let data_offset = usize::from(read_at::<TupleHeader>(tuple, 0)?.data_offset);
    let new_length = data_offset + delta.block_data.len();
    ensure_valid!(new_length == tuple.len(), "in-place update changes length={} to {new_length}", tuple.len());
    write_bytes_at(tuple, data_offset, delta.block_data)
}
