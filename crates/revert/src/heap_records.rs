//! The row versions that a heap record creates and ends.

use branchline_postgres_format::{ByteReader, Record, ResourceManager};
use branchline_types::{Error, RelationId, Result};

const INSERT: u8 = 0x00;
const DELETE: u8 = 0x10;
const UPDATE: u8 = 0x20;
const HOT_UPDATE: u8 = 0x40;
const MULTI_INSERT: u8 = 0x50;
const INITIALIZES_PAGE: u8 = 0x80;
const DELETE_ABORTS_SPECULATIVE_INSERTION: u8 = 0x08;
const DELETE_MOVES_PARTITION: u8 = 0x10;

/// A block and an offset number.
pub type Tid = (u32, u16);

#[derive(Clone, Copy, Debug)]
pub enum HeapChange {
    Insert(Tid),
    Update {
        old: Tid,
        new: Tid,
    },
    Delete(Tid),
    /// The transaction's next insertion, apart from TOAST, continues the row in another partition.
    MoveOut(Tid),
    /// `ON CONFLICT` has withdrawn an insertion. Its TID is reusable before the transaction ends.
    AbortInsert(Tid),
}

pub fn visit_heap_changes(record: &Record, mut visit: impl FnMut(RelationId, HeapChange) -> Result<()>) -> Result<()> {
    let opcode = record.header.get_opcode();
    if !matches!(
        (record.header.resource_manager, opcode),
        (ResourceManager::HEAP, INSERT | DELETE | UPDATE | HOT_UPDATE) | (ResourceManager::HEAP2, MULTI_INSERT)
    ) {
        return Ok(());
    }
    let mut blocks = record.iterate_blocks();
    let first = blocks.next().ok_or_else(|| Error::corruption(format!("{record} has no block")))?;
    let (file, block) = (first.file.relation, first.block);
    let mut reader = ByteReader::new(record.main_data);
    if opcode == INSERT {
        return visit(file, HeapChange::Insert((block, reader.read_value()?)));
    }
    if opcode == MULTI_INSERT {
        reader.skip_bytes(2)?;
        for position in 1..=reader.read_value::<u16>()? {
            let offset = if record.header.info & INITIALIZES_PAGE != 0 { position } else { reader.read_value()? };
            visit(file, HeapChange::Insert((block, offset)))?;
        }
        return Ok(());
    }
    let (_xmax, offset, _lock_mode, flags): (u32, u16, u8, u8) =
        (reader.read_value()?, reader.read_value()?, reader.read_value()?, reader.read_value()?);
    let change = match opcode {
        DELETE if flags & DELETE_ABORTS_SPECULATIVE_INSERTION != 0 => HeapChange::AbortInsert((block, offset)),
        DELETE if flags & DELETE_MOVES_PARTITION != 0 => HeapChange::MoveOut((block, offset)),
        DELETE => HeapChange::Delete((block, offset)),
        _ => {
            let (_new_xmax, new_offset): (u32, u16) = (reader.read_value()?, reader.read_value()?);
            let old_block = blocks.find(|reference| reference.id == 1).map_or(block, |reference| reference.block);
            HeapChange::Update { old: (old_block, offset), new: (block, new_offset) }
        }
    };
    visit(file, change)
}
