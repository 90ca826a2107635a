//! The cost of reads, counted in applied deltas and object reads, and the handling of bad input.

use branchline_page_store::ValueKind::{Delta, Image};
use branchline_page_store::{Branch, Config, ReadClass, WriteBatch};
use branchline_types::{BranchId, ErrorKind, Lsn, PAGE_SIZE, ShardId};

use crate::link::Operation;
use crate::support::*;

/// Twice the default image threshold, in deltas of 32 bytes.
const MAX_APPLIED_DELTAS: usize = 2 * PAGE_SIZE / 64;

async fn assert_short_chains(branch: &Branch, block: u32) {
    for lsn in (1..=branch.get_last_lsn().0).rev().step_by(97).map(Lsn) {
        APPLIED_DELTA_COUNT.set(0);
        branch.read_value(&build_key(1, block), lsn).await.unwrap();
        assert!(APPLIED_DELTA_COUNT.get() <= MAX_APPLIED_DELTAS, "{} deltas at LSN {lsn}", APPLIED_DELTA_COUNT.get());
    }
}

#[tokio::test]
async fn a_page_with_100000_updates_has_short_chains_at_every_lsn() {
    let cluster = Cluster::default();
    let config = Config::default();
    let (_node, root) = cluster.start_root(&config).await;
    flush_blocks(&root, 0..1, Image, PAGE_SIZE).await;
    for update_index in 0..100_000 {
        write_blocks(&root, 0..1, Delta, 32);
        if update_index % 9000 == 0 {
            root.flush_changes().await.unwrap();
        }
    }
    assert_short_chains(&root, 0).await;
    root.flush_changes().await.unwrap();
    let (_node, root) = cluster.start_root(&config).await;
    assert_short_chains(&root, 0).await;
}

#[tokio::test]
async fn a_page_with_few_updates_per_flush_gets_images_without_compaction() {
    let mut config = Config::default();
    config.tuning.fan_in = 1000;
    let (_node, root) = Cluster::default().start_root(&config).await;
    for _ in 0..100 {
        (0..10).for_each(|_| _ = write_blocks(&root, 0..2, Delta, 32));
        root.flush_changes().await.unwrap();
    }
    assert_short_chains(&root, 1).await;
}

#[tokio::test]
async fn an_image_after_a_range_deletion_holds_nothing_from_before_it() {
    let (_node, root) = Cluster::default().start_root(&Config::default()).await;
    let deletion_lsn = flush_blocks(&root, 0..1, Delta, 7000).await + 1;
    let mut batch = WriteBatch::default();
    batch.delete_range(build_key(1, 0)..=build_key(1, 9), deletion_lsn);
    root.write_batch(&batch, deletion_lsn).unwrap();
    // Together with the delta before the deletion, this one exceeds the image threshold.
    let lsn = write_blocks(&root, 0..1, Delta, 7000);
    let expected = read_blocks(&root, 0..1, lsn).await;
    root.flush_changes().await.unwrap();
    assert_eq!(read_blocks(&root, 0..1, lsn).await, expected);
}

#[tokio::test]
async fn cold_reads_take_one_round_once_indexes_are_cached() {
    let cluster = Cluster::default();
    let config = Config { disk_cache_mb: 0, ..Config::default() };
    let (_node, root) = cluster.start_root(&config).await;
    flush_blocks(&root, 0..400, Image, PAGE_SIZE).await;
    flush_blocks(&root, 0..400, Image, PAGE_SIZE).await;
    for _ in 0..4 {
        flush_blocks(&root, 0..400, Delta, 1000).await;
    }
    let lsn = flush_blocks(&root, 1000..1001, Delta, 1000).await;

    let (node, root) = cluster.start_root(&config).await;
    let metrics = node.store.get_metrics();
    let get_counts = || (metrics.fetch_rounds.get(), metrics.object_reads.get());
    assert_eq!(get_counts(), (0, 1), "opening reads only the manifest");
    assert!(!is_block_cached(&root, 0, lsn));
    read_blocks(&root, 0..1, lsn).await.unwrap();
    let (round_count, read_count) = get_counts();
    assert_eq!(round_count, 3, "directories, indexes, blocks");

    read_blocks(&root, 300..301, lsn).await.unwrap();
    assert_eq!(get_counts(), (round_count + 1, read_count + 5), "four runs of deltas and the newer image");
    read_blocks(&root, 0..200, lsn).await.unwrap();
    assert_eq!(get_counts(), (round_count + 2, read_count + 10), "one coalesced read per run");
}

#[tokio::test]
async fn cold_reads_take_one_round_after_a_preload_that_has_room_only_for_the_indexes() {
    let cluster = Cluster::default();
    let mut config = Config { memory_cache_mb: 0, ..Config::default() };
    config.tuning.layer_bytes = 4 << 20;
    let (_node, root) = cluster.start_root(&config).await;
    flush_blocks(&root, 0..600, Image, PAGE_SIZE).await;
    let lsn = flush_blocks(&root, 0..600, Delta, 1000).await;
    let expected = read_blocks(&root, 0..600, lsn).await.unwrap();
    let index_bytes = cluster.list_objects(ROOT, "indexes").await.iter().map(|object| object.size).sum();
    let pointer = cluster.registry.assign_shard(ShardId(0)).1.load_manifest(ROOT).await.unwrap().unwrap();

    let (node, root) = cluster.start_root(&config).await;
    assert_eq!(node.store.preload_layers(ROOT, &pointer, index_bytes).await, Ok(index_bytes));
    for block in (0..600).step_by(60) {
        assert_eq!(read_blocks(&root, block..block + 1, lsn).await.unwrap()[0], expected[block as usize]);
    }
    assert_eq!(node.store.get_metrics().fetch_rounds.get(), 11, "the directories, and the blocks of each read");
}

#[tokio::test]
async fn preloads_of_many_shards_read_few_manifests_at_a_time() {
    let (cluster, config) = (Cluster::default(), Config::default());
    let (_node, root) = cluster.start_root(&config).await;
    flush_blocks(&root, 0..10, Image, 100).await;
    let pointer = cluster.registry.assign_shard(ShardId(0)).1.load_manifest(ROOT).await.unwrap().unwrap();
    let (node, _root) = cluster.start_root(&config).await;
    node.link.update_faults(|faults| faults.paused_operations = vec![Operation::Read]);
    let earlier_read_count = node.store.get_metrics().object_reads.get();
    let preloads = futures::future::try_join_all((0..25).map(|_| node.store.preload_layers(ROOT, &pointer, 1 << 20)));
    let mut preloads = std::pin::pin!(tokio::task::unconstrained(preloads));
    assert!(futures::FutureExt::now_or_never(&mut preloads).is_none());
    assert_eq!(node.store.get_metrics().object_reads.get() - earlier_read_count, 8);
    node.link.update_faults(|faults| faults.paused_operations.clear());
    preloads.await.unwrap();
}

#[tokio::test]
async fn a_cold_scan_is_read_ahead_in_proportion_to_its_length_and_without_superseded_versions() {
    let (cluster, config) = (Cluster::default(), Config::default());
    let (_node, root) = cluster.start_root(&config).await;
    flush_blocks(&root, 0..1000, Image, PAGE_SIZE).await;
    flush_blocks(&root, 0..1000, Image, PAGE_SIZE).await;
    let lsn = flush_blocks(&root, 0..1000, Delta, 100).await;
    let expected = read_blocks(&root, 0..500, lsn).await.unwrap();

    let (node, _root) = cluster.start_root(&config).await;
    let child = node.shard.open_branch(BranchId::new(DATABASE, 1), &[build_fork_point(ROOT, lsn)]).await.unwrap();
    let keys = Vec::from_iter((0..100).map(|block| build_key(1, block)));
    assert_eq!(child.read_values(&keys, lsn, ReadClass::Scan).await.unwrap(), expected[..100]);
    wait_until("the next pages are cached", async || (0..500).all(|block| is_block_cached(&child, block, lsn))).await;
    assert_eq!(read_blocks(&child, 0..500, lsn).await.unwrap(), expected);
    let read_bytes = node.store.get_metrics().object_read_bytes.get();
    assert!(read_bytes < 650 * PAGE_SIZE as u64, "read_bytes={read_bytes}");
}

#[tokio::test]
async fn bulk_reads_decode_each_block_once_and_leave_the_memory_caches_alone() {
    let (node, root) = Cluster::default().start_root(&Config::default()).await;
    flush_blocks(&root, 0..100, Image, PAGE_SIZE).await;
    let lsn = flush_blocks(&root, 0..100, Delta, 10).await;
    let keys = Vec::from_iter((0..100).map(|block| build_key(1, block)));
    let disk_reads = &node.store.get_metrics().disk_cache_reads;
    let mut results = Vec::new();
    for class in [ReadClass::Background, ReadClass::Scan, ReadClass::Demand] {
        let read_count = disk_reads.get();
        results.push(root.read_values(&keys, lsn, class).await.unwrap());
        assert_eq!(disk_reads.get() - read_count, 101, "100 images and one block of deltas, as {class:?}");
    }
    assert!(results[0] == results[2] && results[1] == results[2]);
}

#[tokio::test]
async fn a_demand_read_does_not_queue_behind_background_reads() {
    let cluster = Cluster::default();
    let config = Config::default();
    let lsn = flush_blocks(&cluster.start_root(&config).await.1, 0..6000, Image, PAGE_SIZE).await;
    let (node, root) = cluster.start_root(&config).await;
    let keys = Vec::from_iter((0..6000).map(|block| build_key(1, block)));
    // This loads the indexes.
    root.read_values(&Vec::from_iter(keys.iter().copied().step_by(100)), lsn, ReadClass::Demand).await.unwrap();
    node.link.update_faults(|faults| faults.paused_operations = vec![Operation::Read]);
    let metrics = node.store.get_metrics();
    let first_count = metrics.object_reads.get();
    let mut background_read = Box::pin(root.read_values(&keys, lsn, ReadClass::Background));
    assert!(futures::poll!(&mut background_read).is_pending());
    wait_until("the background's requests have started", async || metrics.object_reads.get() > first_count).await;

    let background_count = metrics.object_reads.get();
    let mut demand_read = Box::pin(read_blocks(&root, 5950..5951, lsn));
    assert!(futures::poll!(&mut demand_read).is_pending());
    wait_until("the demand read has its own request", async || metrics.object_reads.get() > background_count).await;
    node.link.update_faults(|faults| faults.paused_operations.clear());
    assert_eq!(demand_read.await.unwrap()[0], background_read.await.unwrap()[5950]);
}

#[tokio::test]
async fn flushed_layers_are_read_from_the_disk_cache() {
    let (node, root) = Cluster::default().start_root(&Config { memory_cache_mb: 0, ..Config::default() }).await;
    let lsn = write_blocks(&root, 0..100, Image, PAGE_SIZE);
    let expected = read_blocks(&root, 0..100, lsn).await;
    root.flush_changes().await.unwrap();
    assert_eq!(read_blocks(&root, 0..100, lsn).await, expected);
    assert_eq!(node.store.get_metrics().object_reads.get(), 0);
}

#[tokio::test]
async fn a_branch_waits_for_its_ancestors_to_reach_the_fork_point() {
    let (node, root) = Cluster::default().start_root(&Config::default()).await;
    let child = node.shard.open_branch(BranchId::new(DATABASE, 1), &[build_fork_point(ROOT, Lsn(10))]).await.unwrap();
    let lsn = write_blocks(&child, 0..1, Delta, 1);
    write_blocks(&root, 0..9, Image, 1);
    assert!(child.has_reached_lsn(Lsn(9)) && !child.has_reached_lsn(lsn));
    assert_eq!(read_blocks(&child, 9..10, lsn).await.unwrap_err().kind, ErrorKind::Unavailable);
    let (waited, _) = tokio::join!(child.wait_for_lsn(lsn), async { write_blocks(&root, 9..11, Image, 1) });
    waited.unwrap();
    let values = read_blocks(&child, 9..11, lsn).await.unwrap();
    assert!(values[0].is_some() && values[1].is_none());
}

#[tokio::test]
async fn an_invalid_batch_changes_nothing() {
    let (_node, root) = Cluster::default().start_root(&Config::default()).await;
    root.write_batch(&WriteBatch::default(), Lsn(10)).unwrap();
    for (lsns, complete_lsn) in [(vec![], 9), (vec![10], 20), (vec![11, 21], 20), (vec![12, 11], 20)] {
        let mut batch = WriteBatch::default();
        lsns.iter().for_each(|&lsn| batch.put_value(build_key(1, 0), Lsn(lsn), Image, b"a"));
        assert_eq!(root.write_batch(&batch, Lsn(complete_lsn)).unwrap_err().kind, ErrorKind::InvalidInput);
    }
    root.write_batch(&WriteBatch::default(), Lsn(30)).unwrap();
    assert_eq!(read_blocks(&root, 0..1, Lsn(30)).await, Ok(vec![None]));
}

#[tokio::test]
async fn a_bulk_load_is_invisible_unless_every_writer_finishes() {
    let mut config = Config::default();
    (config.tuning.memory_layer_bytes, config.tuning.layer_bytes) = (50_000, 10_000);
    let cluster = Cluster::default();
    let (node, root) = cluster.start_root(&config).await;
    for is_complete in [false, true] {
        let load = root.begin_bulk_load(Lsn(100));
        for relation in [2, 1] {
            let mut writer = load.create_writer();
            for block in 0..2000 {
                writer.put_image(build_key(relation, block), &rand::random::<[u8; 200]>()).await.unwrap();
            }
            if is_complete || relation == 2 {
                writer.finish_writing().await.unwrap();
            }
        }
        assert_eq!(load.commit_load().await.is_ok(), is_complete);
        assert_eq!(root.get_durable_lsn(), if is_complete { Lsn(100) } else { Lsn::ZERO });
        let stored_bytes = root.get_statistics().stored_bytes;
        wait_until("temporary layers are deleted", async || cluster.count_layer_bytes(ROOT).await == stored_bytes)
            .await;
    }
    assert!(read_blocks(&root, 0..2000, Lsn(100)).await.unwrap().iter().all(Option::is_some));
    assert!(node.store.get_metrics().reused_layer_bytes.get() > root.get_statistics().stored_bytes / 2);
}

#[tokio::test]
async fn a_lineage_of_twice_the_controllers_limit_opens_and_closes() {
    const DEPTH: u64 = 2000;
    let cluster = Cluster::default();
    let (node, root) = cluster.start_root(&Config::default()).await;
    let lsn = flush_blocks(&root, 0..10, Image, 100).await;
    let expected = read_blocks(&root, 0..10, lsn).await;
    let ancestors = (1..DEPTH).rev().map(|number| BranchId::new(DATABASE, 1000 + number)).chain([ROOT]);
    let ancestry: Vec<_> = ancestors.map(|id| build_fork_point(id, lsn)).collect();
    let branch = node.shard.open_branch(BranchId::new(DATABASE, 1000 + DEPTH), &ancestry).await.unwrap();
    assert_eq!(read_blocks(&branch, 0..10, lsn).await, expected);
    node.shard.close_branch(ROOT).await;
    // This releases the whole lineage.
    drop(branch);
}
