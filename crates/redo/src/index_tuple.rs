//! The tuple header that B-tree, hash, GIN and GiST indexes share.

use branchline_postgres_format::{ByteReader, Packed, align_to_eight, define_layout, ensure_valid};
use branchline_types::Result;

use crate::field::{ItemPointer, read_at, update_at};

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

pub fn set_downlink(tuple: &mut [u8], child_block: u32) -> Result<()> {
    update_at(tuple, 0, |pointer: &mut ItemPointer| pointer.block = child_block)
}
