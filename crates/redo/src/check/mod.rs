//! Verification of redo against a stock server.
//!
//! With `wal_consistency_checking=all`, every record also carries the primary's image of each page that it changed.
//! The checker rebuilds relations by redo alone, and compares them with these images.

mod mask;
mod relation_set;
mod written_page;

use std::collections::{BTreeMap, BTreeSet};

use branchline_postgres_format::{BlockReference, Page, PageHeader, Record, ResourceManager, SegmentSize, WalDecoder};
use branchline_types::{Error, Fork, Key, Lsn, PAGE_SIZE, Result, ResultExt};
pub use relation_set::RelationSet;
pub use written_page::compare_written_page;

use crate::record_type::{BlockRole, find_record_type, get_record_types};
use crate::split::RecordSplitter;

/// A workload for [`check_self_test_wal`], with one statement on each line, as `postgres --single` needs.
pub const SELF_TEST_SQL: &str = include_str!("self_test.sql");

/// The resource managers that [`SELF_TEST_SQL`] uses. Generic WAL needs an extension.
const SELF_TEST_MANAGERS: [ResourceManager; 9] = [
    ResourceManager::HEAP,
    ResourceManager::HEAP2,
    ResourceManager::SEQUENCE,
    ResourceManager::BTREE,
    ResourceManager::HASH,
    ResourceManager::GIN,
    ResourceManager::GIST,
    ResourceManager::SPGIST,
    ResourceManager::BRIN,
];

/// Checks that redo reproduces the pages of the PostgreSQL build that wrote `wal`.
///
/// That build must have run [`SELF_TEST_SQL`] with `wal_consistency_checking=all` and then shut down. `wal` starts at
/// `start_lsn`, a record boundary before the workload. It can continue after the shutdown checkpoint at
/// `checkpoint_lsn`, as whole segment files do.
pub fn check_self_test_wal(
    mut wal: &[u8],
    start_lsn: Lsn,
    checkpoint_lsn: Lsn,
    segment_size: SegmentSize,
) -> Result<()> {
    let mut decoder = WalDecoder::new(start_lsn, segment_size);
    let mut checker = ConsistencyChecker::default();
    while decoder.get_position().last_record_lsn < checkpoint_lsn {
        let record = decoder.decode_record(&mut wal)?;
        checker.check_record(&record.ok_or_else(|| Error::corruption(format!("WAL ends before {checkpoint_lsn}")))?)?;
    }
    let is_checked = |manager| checker.counts.keys().any(|key| key.manager == manager && key.block_id.is_some());
    match SELF_TEST_MANAGERS.into_iter().find(|&manager| !is_checked(manager)) {
        Some(manager) => {
            Err(Error::corruption(format!("the self-test's WAL has no {manager} record with a check image")))
        }
        None => Ok(()),
    }
}

/// Returns an error that shows the first difference between the pages.
pub fn compare_pages(actual: &Page, expected: &Page) -> Result<()> {
    const EXCERPT_LENGTH: usize = 32;
    if actual == expected {
        return Ok(());
    }
    let offset = actual.iter().zip(expected).take_while(|(actual, expected)| actual == expected).count();
    let start = offset / 8 * 8;
    let excerpt = start..PAGE_SIZE.min(start + EXCERPT_LENGTH);
    let is_containing =
        |&offset_number: &u16| expected.get_item_range(offset_number).is_ok_and(|item| item.contains(&offset));
    Err(Error::corruption(format!(
        "pages differ at offset={offset} (item {:?}): from offset {start}, redo has {:02X?}, expected {:02X?}",
        (1..=expected.get_item_count()).find(is_containing),
        &actual[excerpt.clone()],
        &expected[excerpt]
    )))
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct CoverageKey {
    manager: ResourceManager,
    name: &'static str,
    /// `None` counts records, and a block ID counts comparisons of that block.
    block_id: Option<u8>,
}

#[derive(Default)]
pub struct ConsistencyChecker {
    relations: RelationSet,
    splitter: RecordSplitter,
    counts: BTreeMap<CoverageKey, u64>,
    /// File numbers whose visibility map was logged as if its bits were free space, as CREATE DATABASE does.
    lossy_maps: BTreeSet<u32>,
}

impl ConsistencyChecker {
    /// Checks the given relations, in addition to those that the records create.
    pub fn new(relations: RelationSet) -> Self {
        Self { relations, ..Self::default() }
    }

    /// Applies the record, and compares each page that it has a check image of.
    pub fn check_record(&mut self, record: &Record) -> Result<()> {
        self.relations.apply_record(record)?;
        let manager = record.header.resource_manager;
        let Some(record_type) = find_record_type(manager, record.header.info) else { return Ok(()) };
        let mut count =
            |block_id| *self.counts.entry(CoverageKey { manager, name: record_type.name, block_id }).or_default() += 1;
        count(None);
        for reference in record.iterate_blocks() {
            let key = Key::for_page(reference.file, reference.block);
            let Some(image) = reference.image else { continue };
            let is_map = reference.file.fork == Fork::VisibilityMap;
            if image.is_for_redo {
                self.lossy_maps.extend((is_map && image.hole_length > 0).then_some(key.relation));
                continue;
            }
            let Some(&(mut actual)) = self.relations.get_page(&key) else { continue };
            let mut expected = *self.splitter.restore_block(record, record_type, &reference, &image)?;
            if is_map && self.lossy_maps.contains(&key.relation) {
                mask::mask_missing_map_bits(&actual, &mut expected);
            }
            mask::mask_unlogged_state(manager, &key, &mut actual, &mut expected)
                .and_then(|()| compare_pages(&actual, &expected))
                .add_context(|| describe_block(record, &reference))?;
            count(Some(reference.id));
        }
        Ok(())
    }

    pub fn get_comparison_count(&self) -> u64 {
        self.counts.iter().filter(|(key, _)| key.block_id.is_some()).map(|(_, count)| count).sum()
    }

    /// Names each record type that never occurred, such as `Btree/DEDUP`, and each block of the other types that was
    /// never compared although redo can change it, such as `Btree/SPLIT_L:3`.
    pub fn list_unchecked_paths(&self) -> Vec<String> {
        let mut paths = Vec::new();
        for manager in (0..=u8::MAX).map(ResourceManager) {
            for record_type in get_record_types(manager) {
                let name = record_type.name;
                let is_unchecked = |block_id| !self.counts.contains_key(&CoverageKey { manager, name, block_id });
                if is_unchecked(None) {
                    paths.push(format!("{manager}/{name}"));
                    continue;
                }
                for (block_id, role) in (0..).zip(record_type.roles) {
                    if !matches!(role, BlockRole::Image | BlockRole::Unchanged) && is_unchecked(Some(block_id)) {
                        paths.push(format!("{manager}/{name}:{block_id}"));
                    }
                }
            }
        }
        paths
    }
}

fn describe_block(record: &Record, reference: &BlockReference) -> String {
    format!("block ID {} ({:?}, block {}) of {record}", reference.id, reference.file, reference.block)
}
