//! The tuples and pages of SP-GiST indexes.
//!
//! Links name tuples by offset number, so a removed tuple leaves a stub: a redirection for concurrent scans, the dead
//! head of a leaf chain, or a reusable placeholder. The two lowest bits of every tuple give this state.

use branchline_postgres_format::{ByteReader, Packed, Page, PageHeader, Xid, define_layout, ensure_valid};
use branchline_types::Result;

use crate::delta::Delta;
use crate::field::{ItemPointer, read_at, update_at, write_at};
use crate::index_tuple::read_index_tuple;
use crate::page_edit::{delete_item, delete_items, initialize_with_special, insert_item, update_special};

const PAGE_ID: u16 = 0xFF82;
const IS_LEAF: u16 = 0x4;
const STORES_NULLS: u16 = 0x8;

const STATE_BITS: u32 = 2;
const STATE_MASK: u8 = 0x3;
const REDIRECTION_STATE: u8 = 1;
const DEAD_STATE: u8 = 2;
const PLACEHOLDER_STATE: u8 = 3;

/// In a leaf tuple: the next offset number of the chain, below two flag bits.
const NEXT_LEAF_OFFSET: usize = 4;
const NEXT_LEAF_MASK: u16 = 0x3FFF;
const STUB_TARGET_OFFSET: usize = 6;

/// `SpGistPageOpaqueData`.
struct Special {
    flags: u16,
    redirection_count: u16,
    placeholder_count: u16,
    page_id: u16,
}
define_layout!(Special, size = 8, { flags @ 0, redirection_count @ 2, placeholder_count @ 4, page_id @ 6 });

/// The prefix and the nodes, which are index tuples, follow.
struct InnerHeader {
    /// The node count is above the state and one flag.
    state_and_node_count: u16,
    prefix_size: u16,
    size: u16,
}
define_layout!(InnerHeader, size = 8, { state_and_node_count @ 0, prefix_size @ 2, size @ 4 });

struct StubTuple {
    state_and_size: u32,
    target: ItemPointer,
    xid: Xid,
}
define_layout!(StubTuple, size = 16, { state_and_size @ 0, target @ STUB_TARGET_OFFSET, xid @ 12 });

#[derive(Clone, Copy)]
pub enum Stub {
    Redirection { target: ItemPointer, xid: Xid },
    Dead,
    Placeholder,
}

/// One node of an inner tuple.
#[derive(Clone, Copy)]
pub struct Downlink {
    offset_number: u16,
    node_index: u16,
}
define_layout!(Downlink, size = 4, { offset_number @ 0, node_index @ 2 });

impl Downlink {
    pub fn set_target(self, page: &mut Page, target: ItemPointer) -> Result<()> {
        let tuple = page.get_item_mut(self.offset_number)?;
        let mut reader = ByteReader::new(tuple);
        let header: InnerHeader = reader.read_value()?;
        let node_index = self.node_index;
        let node_count = header.state_and_node_count >> (STATE_BITS + 1);
        ensure_valid!(node_index < node_count, "no node_index={node_index} in node_count={node_count}");
        reader.skip_bytes(header.prefix_size.into())?;
        for _ in 0..node_index {
            read_index_tuple(&mut reader)?;
        }
        let node_offset = tuple.len() - reader.get_remaining().len();
        write_at(tuple, node_offset, target)
    }
}

pub fn read_leaf_tuple<'a>(reader: &mut ByteReader<'a>) -> Result<&'a [u8]> {
    reader.read_bytes((read_at::<u32>(reader.get_remaining(), 0)? >> STATE_BITS) as usize)
}

pub fn read_inner_tuple<'a>(reader: &mut ByteReader<'a>) -> Result<&'a [u8]> {
    reader.read_bytes(read_at::<InnerHeader>(reader.get_remaining(), 0)?.size.into())
}

/// Initializes the page if the record says so.
pub fn prepare_page(page: &mut Page, delta: &Delta, is_leaf: bool, stores_nulls: bool) {
    if delta.will_initialize {
        let flags = if is_leaf { IS_LEAF } else { 0 } | if stores_nulls { STORES_NULLS } else { 0 };
        initialize_with_special(page, Special { flags, redirection_count: 0, placeholder_count: 0, page_id: PAGE_ID });
    }
}

pub fn adjust_stub_counts(page: &mut Page, redirection_change: i16, placeholder_change: i16) -> Result<()> {
    update_special(page, |special: &mut Special| {
        special.redirection_count = special.redirection_count.wrapping_add_signed(redirection_change);
        special.placeholder_count = special.placeholder_count.wrapping_add_signed(placeholder_change);
    })
}

fn check_state(page: &Page, offset_number: u16, expected_state: u8) -> Result<()> {
    let state = read_at::<u8>(page.get_item(offset_number)?, 0)? & STATE_MASK;
    ensure_valid!(
        state == expected_state,
        "offset_number={offset_number} has state={state}, expected {expected_state}"
    );
    Ok(())
}

pub fn replace_tuple(page: &mut Page, offset_number: u16, tuple: &[u8]) -> Result<()> {
    delete_item(page, offset_number)?;
    insert_item(page, offset_number, tuple)
}

/// Adds a tuple after the last one, or instead of a placeholder.
pub fn add_tuple(page: &mut Page, offset_number: u16, tuple: &[u8]) -> Result<()> {
    if offset_number > page.get_item_count() {
        return insert_item(page, offset_number, tuple);
    }
    check_state(page, offset_number, PLACEHOLDER_STATE)?;
    adjust_stub_counts(page, 0, -1)?;
    replace_tuple(page, offset_number, tuple)
}

pub fn set_next_leaf(page: &mut Page, offset_number: u16, next_offset_number: u16) -> Result<()> {
    update_at(page.get_item_mut(offset_number)?, NEXT_LEAF_OFFSET, |field: &mut u16| {
        *field = *field & !NEXT_LEAF_MASK | next_offset_number & NEXT_LEAF_MASK;
    })
}

/// Replaces the first of the tuples by `first_stub`, and the others by `other_stub`.
pub fn replace_with_stubs(
    page: &mut Page,
    offset_numbers: impl IntoIterator<Item = u16>,
    first_stub: Stub,
    other_stub: Stub,
) -> Result<()> {
    let stubs = [first_stub].into_iter().chain(std::iter::repeat(other_stub));
    let mut replacements: Vec<_> = offset_numbers.into_iter().zip(stubs).collect();
    replacements.sort_unstable_by_key(|&(offset_number, _)| offset_number);
    delete_items(page, replacements.iter().map(|&(offset_number, _)| offset_number))?;
    for (offset_number, stub) in replacements {
        let (state, target, xid) = match stub {
            Stub::Redirection { target, xid } => (REDIRECTION_STATE, target, xid),
            Stub::Dead => (DEAD_STATE, ItemPointer::INVALID, 0),
            Stub::Placeholder => (PLACEHOLDER_STATE, ItemPointer::INVALID, 0),
        };
        let mut tuple = [0; StubTuple::SIZE];
        StubTuple { state_and_size: u32::from(state) | (StubTuple::SIZE as u32) << STATE_BITS, target, xid }
            .pack(&mut tuple);
        insert_item(page, offset_number, &tuple)?;
        adjust_stub_counts(page, (state == REDIRECTION_STATE).into(), (state == PLACEHOLDER_STATE).into())?;
    }
    Ok(())
}

/// Turns a redirection into a placeholder.
pub fn expire_redirection(page: &mut Page, offset_number: u16) -> Result<()> {
    check_state(page, offset_number, REDIRECTION_STATE)?;
    let tuple = page.get_item_mut(offset_number)?;
    update_at(tuple, 0, |byte: &mut u8| *byte |= PLACEHOLDER_STATE)?;
    write_at(tuple, STUB_TARGET_OFFSET, ItemPointer::INVALID)?;
    adjust_stub_counts(page, -1, 1)
}
