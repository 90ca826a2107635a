//! Cases that a stock server does not produce, or produces only in very large tables.

use std::collections::BTreeMap;

use branchline_postgres_format::{HEAP_BLOCKS_PER_MAP_PAGE, PAGE_HEADER_SIZE, Packed, Page, PageHeader};
use branchline_postgres_format::{Record, RecordBuilder, ResourceManager};
use branchline_types::{Fork, HashRange, Key, Lsn, PAGE_SIZE, RelationFork, RelationId, Result, ShardFilter};

use crate::page_edit::initialize_page;
use crate::{RecordSplitter, Route, apply_delta, route_record};

const HEAP: RelationFork =
    RelationFork { relation: RelationId { tablespace: 1663, database: 5, number: 16384 }, fork: Fork::Main };
const MAP: RelationFork = RelationFork { fork: Fork::VisibilityMap, ..HEAP };
const END_LSN: Lsn = Lsn(0x200);

fn split_bytes(bytes: &[u8]) -> Result<BTreeMap<Key, Vec<u8>>> {
    let mut changes = BTreeMap::new();
    RecordSplitter::default().split_record(
        &Record::parse(bytes, Lsn::ZERO, END_LSN)?,
        |_| true,
        |change| {
            assert!(changes.insert(change.key, change.bytes.to_vec()).is_none(), "{:?} changes twice", change.key);
            Ok(())
        },
    )?;
    Ok(changes)
}

/// Applies the record to map pages whose bits are all set, and returns each changed page's number, LSN and first bytes.
fn apply_to_full_map(bytes: &[u8]) -> Vec<(u32, Lsn, [u8; 2])> {
    let changes = split_bytes(bytes).unwrap().into_iter().filter(|(key, _)| key.get_relation_fork() == Some(MAP));
    let apply_change = |(key, delta): (Key, Vec<u8>)| {
        let mut page: Page = [0; PAGE_SIZE];
        initialize_page(&mut page, 0);
        page[PAGE_HEADER_SIZE..].fill(0xFF);
        apply_delta(&mut page, &key, END_LSN, &delta).unwrap();
        (key.block, page.get_lsn(), [page[PAGE_HEADER_SIZE], page[PAGE_HEADER_SIZE + 1]])
    };
    changes.map(apply_change).collect()
}

/// Returns an update that clears the map bits of both its pages.
fn build_update(new_block: u32, old_block: u32, referenced_map_blocks: &[u32]) -> Vec<u8> {
    let builder = RecordBuilder::new(ResourceManager::HEAP, 0x20, 750).add_block(HEAP, new_block, false, &[0; 6]);
    let builder = builder.add_block(HEAP, old_block, false, &[]);
    let builder =
        referenced_map_blocks.iter().fold(builder, |builder, &block| builder.add_block(MAP, block, false, &[]));
    builder.build(&[0, 0, 0, 0, 1, 0, 0, 0x3, 0, 0, 0, 0, 1, 0])
}

#[test]
fn update_clears_both_heap_pages_in_one_map_change() {
    assert_eq!(apply_to_full_map(&build_update(1, 4, &[])), [(0, Lsn::ZERO, [0xF3, 0xFC])]);
    assert_eq!(apply_to_full_map(&build_update(1, 4, &[0])), [(0, END_LSN, [0xF3, 0xFC])]);
}

#[test]
fn update_clears_heap_pages_in_different_map_pages() {
    let far_block = 3 * HEAP_BLOCKS_PER_MAP_PAGE + 1;
    for (references, old_lsn, new_lsn) in
        [(&[][..], Lsn::ZERO, Lsn::ZERO), (&[3], Lsn::ZERO, END_LSN), (&[3, 0], END_LSN, END_LSN)]
    {
        let expected = [(0, old_lsn, [0xFF, 0xFC]), (3, new_lsn, [0xF3, 0xFF])];
        assert_eq!(apply_to_full_map(&build_update(far_block, 4, references)), expected);
    }
}

#[test]
fn row_locks_clear_only_the_frozen_bit() {
    for manager in [ResourceManager::HEAP, ResourceManager::HEAP2] {
        let lock =
            RecordBuilder::new(manager, 0x60, 750).add_block(HEAP, 0, false, &[]).build(&[0, 0, 0, 0, 1, 0, 0, 0x1]);
        assert_eq!(apply_to_full_map(&lock), [(0, Lsn::ZERO, [0xFD, 0xFF])]);
    }
}

#[test]
fn truncation_clears_the_tail_of_a_partly_used_map_page() {
    let build_truncation = |heap_block_count: u32| {
        let mut main_data = heap_block_count.to_le_bytes().to_vec();
        HEAP.relation.append_to(&mut main_data);
        0x7u32.append_to(&mut main_data);
        RecordBuilder::new(ResourceManager::STORAGE, 0x20, 0).build(&main_data)
    };
    assert_eq!(apply_to_full_map(&build_truncation(HEAP_BLOCKS_PER_MAP_PAGE + 3)), [(1, Lsn::ZERO, [0x3F, 0])]);
    assert_eq!(apply_to_full_map(&build_truncation(HEAP_BLOCKS_PER_MAP_PAGE)), []);
}

#[test]
fn unknown_records_reach_every_shard_and_fail_there() {
    let custom_manager = ResourceManager(130);
    for (manager, info) in [
        (custom_manager, 0),
        (ResourceManager::BTREE, 0xF0),
        (ResourceManager::XLOG, 0xC0),
        (ResourceManager::XACT, 0x70),
    ] {
        let builder = RecordBuilder::new(manager, info, 0);
        for bytes in [builder.clone().build(&[0; 16]), builder.add_block(HEAP, 0, false, &[]).build(&[0; 16])] {
            let record = Record::parse(&bytes, Lsn::ZERO, END_LSN).unwrap();
            for range in HashRange::FULL.split_evenly(4) {
                assert_eq!(route_record(&record, &ShardFilter { range, ..ShardFilter::ALL }), Route::Whole, "{record}");
            }
            let error = RecordSplitter::default().split_record(&record, |_| false, |_| Ok(())).unwrap_err();
            assert!(error.message.contains(&format!("{record} is unsupported")), "{error}");
        }
    }
}

#[test]
fn unknown_block_reference_is_an_error() {
    let builder = RecordBuilder::new(ResourceManager::BTREE, 0, 0).add_block(HEAP, 1, false, &[0; 8]);
    let error = split_bytes(&builder.add_image(HEAP, 2, &[0; PAGE_SIZE]).build(&[1, 0])).unwrap_err();
    assert!(error.message.starts_with("block ID 1 of Btree record"), "{error}");
}

#[test]
fn delta_needs_an_earlier_version_and_applies_once() {
    let insertion = RecordBuilder::new(ResourceManager::BTREE, 0, 0).add_block(HEAP, 1, false, &[0; 8]).build(&[1, 0]);
    let (key, delta) = split_bytes(&insertion).unwrap().pop_first().unwrap();
    let mut page = [0; PAGE_SIZE];
    let error = apply_delta(&mut page, &key, END_LSN, &delta).unwrap_err();
    assert!(error.message.contains("Btree/INSERT_LEAF") && error.message.contains("no earlier version"), "{error}");
    initialize_page(&mut page, 16);
    for _ in 0..2 {
        apply_delta(&mut page, &key, END_LSN, &delta).unwrap();
        assert_eq!(page.get_item_count(), 1);
    }
}

/// Layers store deltas, so these bytes must stay readable.
#[test]
fn delta_format_is_stable() {
    let changes = split_bytes(&build_update(1, 4, &[0])).unwrap();
    let old_page_delta =
        [10, 0x21, 1, 1, 14, 0, 0xEE, 2, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 3, 0, 0, 0, 0, 1, 0];
    assert_eq!(changes[&Key::for_page(HEAP, 4)], old_page_delta);
    assert_eq!(changes[&Key::for_page(MAP, 0)], [0x81, 3, 1, 0, 4, 0]);
}

#[test]
fn legacy_gin_leaf_is_compressed_before_its_first_edit() {
    const SPECIAL_OFFSET: usize = PAGE_SIZE - 8;
    let mut page = [0; PAGE_SIZE];
    initialize_page(&mut page, 8);
    // The heap pointers (0,1) and (0,5), in a posting tree leaf without the compression flag.
    page[32..44].copy_from_slice(&[0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 5, 0]);
    page[SPECIAL_OFFSET + 4..].copy_from_slice(&[2, 0, 0x03, 0]);
    let add_pointer = [1, 0, 0, 4, 1, 0, 0, 0, 1, 0, 5, 0];
    let insertion =
        RecordBuilder::new(ResourceManager::GIN, 0x20, 0).add_block(HEAP, 1, false, &add_pointer).build(&[3, 0]);
    let (key, delta) = split_bytes(&insertion).unwrap().pop_first().unwrap();
    apply_delta(&mut page, &key, END_LSN, &delta).unwrap();
    assert_eq!(page[32..page.get_lower()], [0, 0, 0, 0, 1, 0, 3, 0, 4, 0x80, 0x10, 0]);
    assert_eq!(page[SPECIAL_OFFSET + 4..], [0, 0, 0x83, 0]);
}
