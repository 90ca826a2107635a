//! The pages of a GIN posting tree.
//!
//! They have no line pointers. After the header and the page's upper key bound, their contents extend to `lower`. An
//! inner page has an array of downlinks. A leaf has segments, each of which is a sorted list of heap pointers:
//!
//! ```text
//! first pointer (6 bytes) | u16 length | LEB128 differences between consecutive pointers | padding to an even length
//! ```

use branchline_postgres_format::{ByteReader, PAGE_HEADER_SIZE, Packed, Page, PageHeader};
use branchline_postgres_format::{build_corruption_error, define_layout, ensure_valid};
use branchline_types::Result;

use super::{IS_COMPRESSED, IS_LEAF, IS_POSTING_TREE, Special, initialize_gin_page};
use crate::delta::Delta;
use crate::field::{BlockId, ItemPointer, get_bytes_at, read_at, write_at, write_bytes_at};
use crate::page_edit::{get_boundaries, read_special, update_special};

const CONTENTS_OFFSET: usize = PAGE_HEADER_SIZE + 8;
/// A child's block number and its upper key bound.
const DOWNLINK_SIZE: usize = BlockId::SIZE + ItemPointer::SIZE;
/// A pointer's integer form has the offset number in this many low bits.
const OFFSET_NUMBER_BITS: u32 = 11;
const MAX_DIFFERENCE_BITS: u32 = 49;

// Edits of a leaf's segments.
const DELETE_SEGMENT: u8 = 1;
const INSERT_SEGMENT: u8 = 2;
const REPLACE_SEGMENT: u8 = 3;
const ADD_POINTERS: u8 = 4;

struct SegmentHeader {
    first_pointer: ItemPointer,
    length: u16,
}
define_layout!(SegmentHeader, size = 8, { first_pointer @ 0, length @ 6 });

fn replace_contents(page: &mut Page, contents: &[u8]) -> Result<()> {
    let (lower, upper, _) = get_boundaries(page)?;
    write_bytes_at(&mut page[..upper], CONTENTS_OFFSET, contents)?;
    let new_lower = CONTENTS_OFFSET + contents.len();
    page[new_lower..lower.max(new_lower)].fill(0);
    page.set_lower(new_lower);
    Ok(())
}

pub fn build_root(page: &mut Page, delta: &Delta) -> Result<()> {
    let length: u32 = delta.read_main()?;
    initialize_gin_page(page, IS_POSTING_TREE | IS_LEAF | IS_COMPRESSED);
    replace_contents(page, get_bytes_at(delta.main_data, u32::SIZE, length as usize)?)
}

/// Calls `edit` with the downlinks and the byte offset of the existing downlink `downlink_number`, which starts at one.
fn edit_downlinks(page: &mut Page, downlink_number: u16, edit: impl FnOnce(&mut Vec<u8>, usize)) -> Result<()> {
    let entry_count = read_special::<Special>(page)?.entry_count;
    ensure_valid!(
        (1..=entry_count).contains(&downlink_number),
        "no downlink_number={downlink_number} in {entry_count}"
    );
    let mut downlinks = get_bytes_at(page, CONTENTS_OFFSET, usize::from(entry_count) * DOWNLINK_SIZE)?.to_vec();
    edit(&mut downlinks, usize::from(downlink_number - 1) * DOWNLINK_SIZE);
    replace_contents(page, &downlinks)?;
    update_special(page, |special: &mut Special| special.entry_count = (downlinks.len() / DOWNLINK_SIZE) as u16)
}

pub fn insert_downlink(page: &mut Page, right_child: BlockId, block_data: &[u8]) -> Result<()> {
    let new_downlink = get_bytes_at(block_data, u16::SIZE, DOWNLINK_SIZE)?;
    edit_downlinks(page, read_at(block_data, 0)?, |downlinks, offset| {
        right_child.pack(&mut downlinks[offset..]);
        downlinks.splice(offset..offset, new_downlink.iter().copied());
    })
}

pub fn delete_downlink(page: &mut Page, downlink_number: u16) -> Result<()> {
    edit_downlinks(page, downlink_number, |downlinks, offset| drop(downlinks.drain(offset..offset + DOWNLINK_SIZE)))
}

fn read_segment<'a>(reader: &mut ByteReader<'a>) -> Result<&'a [u8]> {
    let header: SegmentHeader = read_at(reader.get_remaining(), 0)?;
    reader.read_bytes(SegmentHeader::SIZE + usize::from(header.length).next_multiple_of(2))
}

fn convert_to_integer(pointer: ItemPointer) -> u64 {
    u64::from(pointer.block) << OFFSET_NUMBER_BITS | u64::from(pointer.offset_number)
}

fn decode_segment(segment: &[u8]) -> Result<Vec<u64>> {
    let header: SegmentHeader = read_at(segment, 0)?;
    let mut pointer = convert_to_integer(header.first_pointer);
    let mut pointers = vec![pointer];
    let mut shift = 0;
    for byte in get_bytes_at(segment, SegmentHeader::SIZE, header.length.into())? {
        ensure_valid!(shift < MAX_DIFFERENCE_BITS, "posting list has a difference of over {shift} bits");
        pointer = pointer.wrapping_add(u64::from(byte & 0x7F) << shift);
        shift = if byte & 0x80 == 0 { 0 } else { shift + 7 };
        if shift == 0 {
            pointers.push(pointer);
        }
    }
    ensure_valid!(shift == 0, "posting list ends inside a difference");
    Ok(pointers)
}

/// Appends one segment with the distinct `pointers`, or nothing if there are none.
fn encode_segment(mut pointers: Vec<u64>, output: &mut Vec<u8>) -> Result<()> {
    pointers.sort();
    pointers.dedup();
    let Some(&first) = pointers.first() else { return Ok(()) };
    let start = output.len();
    output.extend([0; SegmentHeader::SIZE]);
    for pair in pointers.windows(2) {
        let mut difference = pair[1] - pair[0];
        while difference > 0x7F {
            output.push(difference as u8 | 0x80);
            difference >>= 7;
        }
        output.push(difference as u8);
    }
    let length = output.len() - start - SegmentHeader::SIZE;
    output.resize(output.len() + length % 2, 0);
    let offset_number = (first % (1 << OFFSET_NUMBER_BITS)) as u16;
    let first_pointer = ItemPointer { block: (first >> OFFSET_NUMBER_BITS) as u32, offset_number };
    write_at(output, start, SegmentHeader { first_pointer, length: length as u16 })
}

/// Leaves from before PostgreSQL 9.4 have a plain array of pointers, which counts as one segment.
fn compress_legacy_leaf(page: &mut Page) -> Result<()> {
    let special: Special = read_special(page)?;
    if special.flags & IS_COMPRESSED != 0 {
        return Ok(());
    }
    let pointers = ByteReader::new(&page[CONTENTS_OFFSET..]).read_array(special.entry_count.into())?;
    let mut contents = Vec::new();
    encode_segment(pointers.iter().map(convert_to_integer).collect(), &mut contents)?;
    replace_contents(page, &contents)?;
    update_special(page, |special: &mut Special| {
        (special.entry_count, special.flags) = (0, special.flags | IS_COMPRESSED)
    })
}

/// The block data is a counted list of edits, in ascending order of the index of the old segment that they apply to.
pub fn edit_leaf_segments(page: &mut Page, delta: &Delta) -> Result<()> {
    compress_legacy_leaf(page)?;
    let (lower, _, _) = get_boundaries(page)?;
    let mut old_segments = ByteReader::new(&page[..lower]);
    old_segments.skip_bytes(CONTENTS_OFFSET)?;
    let mut edits = ByteReader::new(delta.block_data);
    let mut contents = Vec::with_capacity(page.len());
    let mut next_index = 0;
    for _ in 0..edits.read_value::<u16>()? {
        let index = usize::from(edits.read_value::<u8>()?);
        let action = edits.read_value()?;
        ensure_valid!(next_index <= index, "edit of segment index={index} follows that of a later segment");
        for _ in next_index..index {
            contents.extend_from_slice(read_segment(&mut old_segments)?);
        }
        let old_segment = if action == INSERT_SEGMENT { &[] } else { read_segment(&mut old_segments)? };
        next_index = index + usize::from(action != INSERT_SEGMENT);
        match action {
            DELETE_SEGMENT => {}
            INSERT_SEGMENT | REPLACE_SEGMENT => contents.extend_from_slice(read_segment(&mut edits)?),
            ADD_POINTERS => {
                let pointer_count: u16 = edits.read_value()?;
                let mut pointers = decode_segment(old_segment)?;
                pointers.extend(edits.read_array(pointer_count.into())?.iter().map(convert_to_integer));
                encode_segment(pointers, &mut contents)?;
            }
            _ => return Err(build_corruption_error(format_args!("unknown segment action={action}"))),
        }
    }
    contents.extend_from_slice(old_segments.get_remaining());
    replace_contents(page, &contents)
}
