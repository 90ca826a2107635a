//! Pruning, vacuuming and freezing of a heap page.
//!
//! The block data has up to four counted arrays, as the flags say: freeze plans, redirections, dead items and unused
//! items. The offset numbers of each plan's tuples follow them.

use branchline_postgres_format::{ByteReader, LinePointer, LinePointerState, Packed, PackedArray, Page, PageHeader};
use branchline_postgres_format::{LINE_POINTER_SIZE, PAGE_HEADER_SIZE, Xid, define_layout, ensure_valid};
use branchline_types::Result;

use super::assign_page_flags;
use super::tuple::update_tuple_header;
use crate::delta::Delta;
use crate::field::read_at;
use crate::page_edit::{UNUSED_LINE_POINTER, compact_items, get_boundaries, truncate_line_pointers};

pub const MAIN_LENGTH: usize = 2;
const FLAGS_OFFSET: usize = 1;

/// The primary held a cleanup lock, so it could move tuples.
const COMPACTS_PAGE: u8 = 0x04;
const HAS_FREEZE_PLANS: u8 = 0x10;
const HAS_REDIRECTIONS: u8 = 0x20;
const HAS_DEAD_ITEMS: u8 = 0x40;
const HAS_UNUSED_ITEMS: u8 = 0x80;

// The command ID field of a tuple that VACUUM FULL moved before PostgreSQL 9.0 holds an XID.
const PLAN_FREEZES_MOVER: u8 = 0x02;
const PLAN_INVALIDATES_MOVER: u8 = 0x04;
const FROZEN_XID: Xid = 2;

const PAGE_HAS_UNUSED_LINE_POINTERS: u16 = 0x1;

struct FreezePlan {
    xmax: Xid,
    infomask2: u16,
    infomask: u16,
    flags: u8,
    tuple_count: u16,
}
define_layout!(FreezePlan, size = 12, { xmax @ 0, infomask2 @ 4, infomask @ 6, flags @ 8, tuple_count @ 10 });

struct Redirection {
    source: u16,
    target: u16,
}
define_layout!(Redirection, size = 4, { source @ 0, target @ 2 });

fn read_section<'a, T: Packed>(
    reader: &mut ByteReader<'a>,
    is_present: bool,
    padding: usize,
) -> Result<PackedArray<'a, T>> {
    if !is_present {
        return Ok(PackedArray::default());
    }
    let item_count: u16 = reader.read_value()?;
    reader.skip_bytes(padding)?;
    reader.read_array(item_count.into())
}

pub fn prune_page(page: &mut Page, delta: &Delta) -> Result<()> {
    let flags: u8 = read_at(delta.main_data, FLAGS_OFFSET)?;
    let mut reader = ByteReader::new(delta.block_data);
    let plans = read_section::<FreezePlan>(&mut reader, flags & HAS_FREEZE_PLANS != 0, 2)?;
    for Redirection { source, target } in read_section(&mut reader, flags & HAS_REDIRECTIONS != 0, 0)? {
        page.set_line_pointer(source, LinePointer { offset: target, state: LinePointerState::Redirect, length: 0 })?;
    }
    for (flag, state) in [(HAS_DEAD_ITEMS, LinePointerState::Dead), (HAS_UNUSED_ITEMS, LinePointerState::Unused)] {
        for offset_number in read_section(&mut reader, flags & flag != 0, 0)? {
            page.set_line_pointer(offset_number, LinePointer { state, ..UNUSED_LINE_POINTER })?;
        }
    }
    if flags & (HAS_REDIRECTIONS | HAS_DEAD_ITEMS | HAS_UNUSED_ITEMS) != 0 {
        reclaim_space(page, flags & COMPACTS_PAGE != 0)?;
    }
    for plan in plans {
        for offset_number in reader.read_array(plan.tuple_count.into())? {
            freeze_tuple(page, offset_number, &plan)?;
        }
    }
    ensure_valid!(reader.is_empty(), "block data continues after the sections that flags={flags:#X} announce");
    Ok(())
}

/// Drops trailing unused line pointers. Without compaction, the first line pointer always stays.
fn reclaim_space(page: &mut Page, compacts_page: bool) -> Result<()> {
    let (lower, _, _) = get_boundaries(page)?;
    let is_unused = |slot: &[u8]| LinePointer::unpack(slot).state == LinePointerState::Unused;
    let slots = page[PAGE_HEADER_SIZE..lower].chunks_exact(LINE_POINTER_SIZE);
    let min_count = if compacts_page { 0 } else { 1 };
    let item_count = slots.clone().rposition(|slot| !is_unused(slot)).map_or(min_count, |index| index + 1);
    let has_unused = slots.take(item_count).any(is_unused);
    truncate_line_pointers(page, item_count as u16);
    assign_page_flags(page, PAGE_HAS_UNUSED_LINE_POINTERS, has_unused);
    if compacts_page { compact_items(page) } else { Ok(()) }
}

fn freeze_tuple(page: &mut Page, offset_number: u16, plan: &FreezePlan) -> Result<()> {
    update_tuple_header(page, offset_number, |tuple| {
        (tuple.xmax, tuple.infomask, tuple.infomask2) = (plan.xmax, plan.infomask, plan.infomask2);
        if plan.flags & PLAN_INVALIDATES_MOVER != 0 {
            tuple.command_id = 0;
        } else if plan.flags & PLAN_FREEZES_MOVER != 0 {
            tuple.command_id = FROZEN_XID;
        }
    })
}
