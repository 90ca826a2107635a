//! Verifies what the copy relies on: the WAL has an image of each page at its first change after the start LSN.
//!
//! The source logs none for a page whose LSN is wrong and above the start LSN. Redo would skip that page's changes up to its LSN.

use std::collections::HashMap;

use branchline_postgres_format::{Record, RelationPath, ResourceManager};
use branchline_types::{Error, Fork, RelationId, Result};

const XLOG_HEAP2_VISIBLE: u8 = 0x40;
const WORD_COUNT: usize = 16;
const BLOCKS_PER_BITMAP: u32 = WORD_COUNT as u32 * u64::BITS;

/// The pages of main forks that the WAL has replaced so far.
#[derive(Default)]
pub struct ImagedPages(HashMap<(RelationId, u32), [u64; WORD_COUNT]>);

/// These records use `REGBUF_NO_IMAGE`.
fn may_omit_image(record: &Record) -> bool {
    let manager = record.header.resource_manager;
    manager == ResourceManager::HASH
        || (manager == ResourceManager::HEAP2 && record.header.get_opcode() == XLOG_HEAP2_VISIBLE)
}

impl ImagedPages {
    /// Call it for every record from the start LSN on, in order. Records may be repeated.
    pub fn check_record(&mut self, record: &Record) -> Result<()> {
        for block in record.iterate_blocks().filter(|block| block.file.fork == Fork::Main) {
            let bitmap = self.0.entry((block.file.relation, block.block / BLOCKS_PER_BITMAP)).or_default();
            let word = &mut bitmap[(block.block % BLOCKS_PER_BITMAP / u64::BITS) as usize];
            let bit = 1 << (block.block % u64::BITS);
            if block.will_initialize || block.image.is_some_and(|image| image.is_for_redo) {
                *word |= bit;
            } else if *word & bit == 0 && !may_omit_image(record) {
                return Err(Error::corruption(format!(
                    "the source changed block {} of {} at {} without logging its image; it has run with full_page_writes=off, \
                    or the page's LSN is wrong, as after pg_resetwal, and it needs a dump and restore",
                    block.block,
                    RelationPath { file: block.file, segment: 0 },
                    record.start_lsn
                )));
            }
        }
        Ok(())
    }
}
