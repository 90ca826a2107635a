//! The comparison of a page that a primary has written with the version that storage builds from the WAL.

use branchline_postgres_format::{PAGE_HEADER_SIZE, Page, PageHeader, ResourceManager, SequenceTuple, ensure_valid};
use branchline_types::{Fork, Key, Result};

use super::compare_pages;
use super::mask::mask_unlogged_state;

/// Returns an error if the pages differ in more than the state that WAL may omit. Either page can have hints that the other
/// lacks, because a server may have read and written `stored`.
pub fn compare_written_page(manager: ResourceManager, key: &Key, mut stored: Page, mut written: Page) -> Result<()> {
    if let Some((stored, written)) = SequenceTuple::parse(&stored).zip(SequenceTuple::parse(&written)) {
        // The WAL has the position after the values that the primary may still issue without logging.
        let is_covered = stored.log_count == 0
            && (stored == written || written.log_count > 0 && stored.last_value != written.last_value);
        ensure_valid!(
            is_covered || key.fork == Fork::Init as u8,
            "storage has {stored:?}, expected it to cover {written:?}"
        );
        return Ok(());
    }
    // PostgreSQL initializes a block that it allocates, and logs it at its first use.
    if stored.is_new() && (written.is_new() || written.get_item_count() == 0 && is_free_space_zero(&written)) {
        return Ok(());
    }
    // After its magic number, this metapage has only hints about free space.
    if manager == ResourceManager::SPGIST && key.block == 0 {
        [&mut stored, &mut written].into_iter().for_each(|page| page[PAGE_HEADER_SIZE + 4..].fill(0));
    }
    mask_unlogged_state(manager, key, &mut stored, &mut written)?;
    mask_unlogged_state(manager, key, &mut written, &mut stored)?;
    compare_pages(&stored, &written)
}

fn is_free_space_zero(page: &Page) -> bool {
    page.get(page.get_lower()..page.get_upper()).is_some_and(|bytes| bytes.iter().all(|byte| *byte == 0))
}
