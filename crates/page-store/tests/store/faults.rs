//! Outages, fences and splits.

use branchline_page_store::ValueKind::{Delta, Image};
use branchline_page_store::{CleanupEffort, Config};
use branchline_types::{BranchId, ErrorKind, HashRange, Lsn, PAGE_SIZE, ShardFilter, ShardId};
use futures::FutureExt;

use crate::link::Operation;
use crate::support::*;

#[tokio::test]
async fn a_failed_flush_does_not_advance_the_durable_lsn() {
    for operation in [Operation::Write, Operation::Publish] {
        let cluster = Cluster::default();
        let config = Config::default();
        let (node, root) = cluster.start_root(&config).await;
        let durable_lsn = flush_blocks(&root, 0..10, Image, 100).await;
        node.link.update_faults(|faults| faults.failing_operations = vec![operation]);
        for failure_count in [2, 4] {
            write_blocks(&root, 0..10, Delta, 10);
            assert!(root.flush_changes().now_or_never().is_none());
            let failures = &node.store.get_metrics().background_failures;
            wait_until("the flush fails", async || failures.get() >= failure_count).await;
        }
        assert_eq!(root.get_durable_lsn(), durable_lsn);

        let (_successor, successor_root) = cluster.start_root(&config).await;
        assert_eq!(successor_root.get_last_lsn(), durable_lsn);
        write_blocks(&successor_root, 0..10, Delta, 10);
        let lsn = write_blocks(&successor_root, 0..10, Delta, 10);
        assert_eq!(read_blocks(&successor_root, 0..10, lsn).await, read_blocks(&root, 0..10, lsn).await);
    }
}

#[tokio::test]
async fn a_stale_owner_deletes_nothing_that_its_successor_needs() {
    let cluster = Cluster::default();
    let config = Config::default();
    let (stale_node, stale_root) = cluster.start_root(&config).await;
    flush_blocks(&stale_root, 0..10, Image, 100).await;
    let lsn = flush_blocks(&stale_root, 0..10, Delta, 10).await;
    let expected = read_blocks(&stale_root, 0..10, lsn).await;
    stale_node.link.update_faults(|faults| faults.paused_operations = vec![Operation::Publish]);
    let (cleanup, (_node, root)) = tokio::join!(stale_root.clean_history(lsn, &[], CleanupEffort::Full), async {
        wait_until("the merge is complete", async || stale_root.get_statistics().run_count == 1).await;
        let successor = cluster.start_root(&config).await;
        flush_blocks(&successor.1, 10..20, Image, 100).await;
        stale_node.link.update_faults(|faults| faults.paused_operations.clear());
        successor
    });
    assert_eq!(cleanup.unwrap_err().kind, ErrorKind::Fenced);
    assert_eq!(stale_root.wait_for_capacity().await.unwrap_err().kind, ErrorKind::Fenced);
    drop(stale_root.remove_orphans().await);

    assert!(root.remove_orphans().await.unwrap() > 0);
    assert_eq!(cluster.count_layer_bytes(ROOT).await, root.get_statistics().stored_bytes);
    let (_node, root) = cluster.start_root(&config).await;
    assert_eq!(read_blocks(&root, 0..10, lsn).await, expected);
    assert!(list_damages(&root).await.is_empty());
}

#[tokio::test]
async fn ingest_and_compaction_continue_while_the_registry_is_down() {
    let mut config = Config::default();
    config.tuning.memory_layer_bytes = 1;
    let cluster = Cluster::default();
    let (node, root) = cluster.start_root(&config).await;
    node.link.update_faults(|faults| faults.failing_operations = vec![Operation::Publish]);
    for _ in 0..64 {
        root.wait_for_capacity().await.unwrap();
        write_blocks(&root, 0..10, Delta, 10);
    }
    wait_until("two tiers are compacted", async || node.store.get_metrics().merges.get() == 9).await;
    assert_eq!((root.get_durable_lsn(), node.store.get_metrics().object_deletions.get()), (Lsn::ZERO, 0));

    node.link.update_faults(|faults| faults.failing_operations.clear());
    root.flush_changes().await.unwrap();
    assert_eq!(root.get_durable_lsn(), root.get_last_lsn());
    let stored_bytes = root.get_statistics().stored_bytes;
    wait_until("replaced layers are deleted", async || cluster.count_layer_bytes(ROOT).await == stored_bytes).await;
}

#[tokio::test]
async fn a_failing_object_store_fails_only_uncached_reads_and_only_while_it_lasts() {
    let cluster = Cluster::default();
    let config = Config::default();
    let (_node, root) = cluster.start_root(&config).await;
    let lsn = flush_blocks(&root, 0..100, Image, PAGE_SIZE).await;
    let expected = read_blocks(&root, 0..100, lsn).await.unwrap();
    let (node, root) = cluster.start_root(&config).await;
    read_blocks(&root, 0..1, lsn).await.unwrap();

    node.link.update_faults(|faults| faults.failing_operations = vec![Operation::Read]);
    assert_eq!(read_blocks(&root, 0..1, lsn).await.unwrap(), expected[..1]);
    let error = read_blocks(&root, 90..100, lsn).await.unwrap_err();
    assert!(error.is_retryable() && error.message.contains("object store"), "{error}");
    node.link.update_faults(|faults| faults.failing_operations.clear());
    assert_eq!(read_blocks(&root, 0..100, lsn).await.unwrap(), expected);
}

#[tokio::test]
async fn an_object_store_outage_throttles_only_the_branch_that_fills_memory() {
    let (node, root) = Cluster::default().start_root(&Config { memory_layer_limit_mb: 4, ..Config::default() }).await;
    let fork = build_fork_point(ROOT, flush_blocks(&root, 0..1, Image, 10).await);
    let child = node.shard.open_branch(BranchId::new(DATABASE, 1), &[fork]).await.unwrap();
    node.link.update_faults(|faults| faults.paused_operations = vec![Operation::Write]);
    while child.wait_for_capacity().now_or_never().is_some() {
        write_blocks(&child, 0..10, Image, PAGE_SIZE);
        assert!(child.get_statistics().memory_bytes < 5 << 20);
    }
    write_blocks(&root, 0..10, Image, PAGE_SIZE);
    assert_eq!(root.wait_for_capacity().now_or_never(), Some(Ok(())));
    node.link.update_faults(|faults| faults.paused_operations.clear());
    child.wait_for_capacity().await.unwrap();
}

#[tokio::test]
async fn layers_from_before_a_split_are_deleted_once_both_halves_have_replaced_them() {
    let cluster = Cluster::default();
    let config = Config { disk_cache_mb: 0, ..Config::default() };
    let (_node, root) = cluster.start_root(&config).await;
    let lsn = flush_blocks(&root, 0..2000, Image, 100).await;
    let unsplit_bytes = cluster.count_layer_bytes(ROOT).await;
    let expected = read_blocks(&root, 0..2000, lsn).await.unwrap();
    let ids = [ShardId(1), ShardId(2)];
    cluster.registry.split_shard(ShardId(0), ids);
    let mut stored_bytes = 0;
    for (id, range) in ids.into_iter().zip(HashRange::FULL.split_evenly(2)) {
        let filter = ShardFilter { range, ..ShardFilter::ALL };
        let node = cluster.start_node(&config, id, filter, 0);
        let half = node.shard.open_branch(ROOT, &[]).await.unwrap();
        half.clean_history(lsn, &[], CleanupEffort::Full).await.unwrap();
        assert_eq!(half.remove_orphans().await.unwrap() > 0, id == ids[1]);
        stored_bytes += half.get_statistics().stored_bytes;
        for (key, expected) in (0..).map(|block| build_key(1, block)).zip(&expected) {
            let expected = if filter.contains_page(&key) { Ok(expected.clone()) } else { Err(ErrorKind::Fenced) };
            assert_eq!(half.read_value(&key, lsn).await.map_err(|error| error.kind), expected);
        }
    }
    assert_eq!(cluster.count_layer_bytes(ROOT).await, stored_bytes);
    assert!(stored_bytes < unsplit_bytes * 11 / 10, "stored_bytes={stored_bytes}, unsplit_bytes={unsplit_bytes}");
}
