//! Verifies what the copy relies on: the WAL has an image of each page at its first change after the start LSN.
//!
//! The source logs none for a page whose LSN is wrong and above the start LSN. Redo would skip that page's changes up to its LSN.

use std::collections::HashMap;
use std::pin::pin;

use branchline_metadata::records::LogRecord;
use branchline_postgres_format::{BlockReference, Record, RelationPath, ResourceManager, SegmentSize, WalDecoder};
use branchline_types::{Error, Fork, Lsn, RelationId, Result};
use futures::TryStreamExt;

use crate::record::Import;

const XLOG_HEAP2_VISIBLE: u8 = 0x40;
/// `XLOG_HASH_MOVE_PAGE_CONTENTS`, `XLOG_HASH_SQUEEZE_PAGE` and `XLOG_HASH_DELETE`, whose block 0 is only locked.
const HASH_CLEANUP_OPCODES: [u8; 3] = [0x70, 0x80, 0x90];
const WORD_COUNT: usize = 16;
const BLOCKS_PER_BITMAP: u32 = WORD_COUNT as u32 * u64::BITS;

/// The pages of main forks that the WAL has replaced so far.
#[derive(Default)]
struct ImagedPages(HashMap<(RelationId, u32), [u64; WORD_COUNT]>);

/// Checks the log's WAL up to `read_end_lsn`, the source's position after the copy's last read. No page of the copy has a
/// higher LSN, so redo skips no later change.
pub async fn verify_page_images(import: &Import, read_end_lsn: Lsn) -> Result<()> {
    let log = import.cluster.context.metadata.get_required::<LogRecord>(&import.branch).await?;
    let mut decoder = WalDecoder::new(log.start.lsn, SegmentSize::new(log.wal_segment_bytes)?);
    let mut batches = pin!(import.cluster.log.stream_wal(import.branch, log.start.lsn..read_end_lsn));
    let mut pages = ImagedPages::default();
    while let Some(batch) = batches.try_next().await? {
        let mut input = &batch.bytes[..];
        while let Some(record) = decoder.decode_record(&mut input)?.filter(|record| record.end_lsn <= read_end_lsn) {
            pages.check_record(&record)?;
        }
        tokio::task::consume_budget().await;
    }
    Ok(())
}

/// These blocks can have `REGBUF_NO_IMAGE`.
fn may_omit_image(record: &Record, block: &BlockReference) -> bool {
    match (record.header.resource_manager, record.header.get_opcode()) {
        (ResourceManager::HASH, opcode) => block.id == 0 && HASH_CLEANUP_OPCODES.contains(&opcode),
        (manager, opcode) => manager == ResourceManager::HEAP2 && opcode == XLOG_HEAP2_VISIBLE,
    }
}

impl ImagedPages {
    /// Call it for every record from the start LSN on, in order.
    fn check_record(&mut self, record: &Record) -> Result<()> {
        for block in record.iterate_blocks().filter(|block| block.file.fork == Fork::Main) {
            let bitmap = self.0.entry((block.file.relation, block.block / BLOCKS_PER_BITMAP)).or_default();
            let word = &mut bitmap[(block.block % BLOCKS_PER_BITMAP / u64::BITS) as usize];
            let bit = 1 << (block.block % u64::BITS);
            if block.will_initialize || block.image.is_some_and(|image| image.is_for_redo) {
                *word |= bit;
            } else if *word & bit == 0 && !may_omit_image(record, &block) {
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
