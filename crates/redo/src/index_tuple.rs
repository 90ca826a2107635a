//! The tuple header that B-tree, hash, GIN and GiST indexes share.

use branchline_postgres_format::{ByteReader, Packed, Page, align_to_eight, define_layout, ensure_valid};
use branchline_types::Result;

use crate::delta::Delta;
use crate::field::{BlockId, ItemPointer, read_at, write_at};
use crate::page_edit::{append_item, delete_items, insert_item};

pub const SIZE_MASK: u16 = 0x1FFF;

/// `IndexTupleData`.
#[derive(Clone, Copy)]
pub struct IndexTupleHeader {
    /// The heap tuple, or in an inner page the child page.
    pub pointer: ItemPointer,
    /// The tuple's size and flags.
    pub info: u16,
}
define_layout!(IndexTupleHeader, size = 8, { pointer @ 0, info @ 6 });

pub struct DeadTuples {
    pub tuple_count: u16,
}
define_layout!(DeadTuples, size = 8, { tuple_count @ 4 });

/// Reads a tuple, whose header gives its size. Sizes include alignment padding.
pub fn read_index_tuple<'a>(reader: &mut ByteReader<'a>) -> Result<&'a [u8]> {
    let size = usize::from(read_at::<IndexTupleHeader>(reader.get_remaining(), 0)?.info & SIZE_MASK);
    ensure_valid!(
        size >= IndexTupleHeader::SIZE && size == align_to_eight(size),
        "index tuple has invalid size={size}"
    );
    reader.read_bytes(size)
}

/// Yields the concatenated tuples in `bytes`, and stops after an error.
pub fn iterate_index_tuples(bytes: &[u8]) -> impl Iterator<Item = Result<&[u8]>> {
    let mut reader = ByteReader::new(bytes);
    std::iter::from_fn(move || {
        (!reader.is_empty()).then(|| read_index_tuple(&mut reader).inspect_err(|_| reader = ByteReader::new(&[])))
    })
}

/// Appends the concatenated tuples in `bytes` to the page.
pub fn append_index_tuples(page: &mut Page, bytes: &[u8]) -> Result<()> {
    iterate_index_tuples(bytes).try_for_each(|tuple| append_item(page, tuple?))
}

/// The redo of a record whose main data is an offset number and whose block data is the tuple to insert there.
pub fn insert_logged_tuple(page: &mut Page, delta: &Delta) -> Result<()> {
    insert_item(page, delta.read_main()?, delta.block_data)
}

/// Deletes the tuples that a hash or GiST insertion found dead. The main data has a conflict horizon, a count, a flag
/// and the offset numbers.
pub fn delete_logged_dead_tuples(page: &mut Page, delta: &Delta) -> Result<()> {
    let mut reader = ByteReader::new(delta.main_data);
    let DeadTuples { tuple_count } = reader.read_value()?;
    delete_items(page, reader.read_array(tuple_count.into())?)
}

pub fn set_downlink(tuple: &mut [u8], child_block: u32) -> Result<()> {
    write_at(tuple, 0, BlockId(child_block))
}
