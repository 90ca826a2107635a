//! What cleanup keeps, and what it reclaims.

use branchline_page_store::CleanupEffort::{Economical, Full};
use branchline_page_store::ValueKind::{Delta, Image};
use branchline_page_store::{Config, WriteBatch};
use branchline_types::{BranchId, ErrorKind, Lsn, PAGE_SIZE};

use crate::link::Operation;
use crate::support::*;

#[tokio::test]
async fn a_horizon_between_two_images_keeps_every_later_version() {
    let cluster = Cluster::default();
    let config = Config::default();
    let (_node, root) = cluster.start_root(&config).await;
    let mut expected = Vec::new();
    for kind in [Image, Delta, Delta, Delta, Delta, Image, Delta] {
        let lsn = flush_blocks(&root, 0..1, kind, 100).await;
        expected.push((lsn, read_blocks(&root, 0..1, lsn).await));
    }
    for horizon_index in 1..expected.len() {
        let (_node, root) = cluster.start_root(&config).await;
        root.clean_history(expected[horizon_index].0, &[], Full).await.unwrap();
        let (_node, root) = cluster.start_root(&config).await;
        assert_eq!(read_blocks(&root, 0..1, expected[horizon_index - 1].0).await.unwrap_err().kind, ErrorKind::Refused);
        for (lsn, values) in &expected[horizon_index..] {
            assert_eq!(&read_blocks(&root, 0..1, *lsn).await, values);
        }
    }
}

#[tokio::test]
async fn a_pin_holds_while_its_branch_is_closed_and_its_release_reclaims_space() {
    let cluster = Cluster::default();
    let config = Config::default();
    let (node, root) = cluster.start_root(&config).await;
    let child_id = BranchId::new(DATABASE, 1);
    let grandchild_id = BranchId::new(DATABASE, 2);
    let pin = write_blocks(&root, 0..100, Image, 2000);
    let child = node.shard.open_branch(child_id, &[build_fork_point(ROOT, pin)]).await.unwrap();
    let lsn = flush_blocks(&child, 0..50, Delta, 10).await;
    let ancestry = [build_fork_point(child_id, lsn), build_fork_point(ROOT, pin)];
    let expected = read_blocks(&node.shard.open_branch(grandchild_id, &ancestry).await.unwrap(), 0..100, lsn).await;
    node.shard.close_branch(child_id).await;

    write_blocks(&root, 0..100, Image, 1000);
    let horizon = write_blocks(&root, 0..100, Image, 1000);
    root.clean_history(horizon, &[pin], Full).await.unwrap();
    // A delayed call from before the pin existed does not release it.
    root.clean_history(Lsn(1), &[], Full).await.unwrap();
    assert!((300_000..330_000).contains(&cluster.count_layer_bytes(ROOT).await));
    let (node, root) = cluster.start_root(&config).await;
    assert_eq!(
        read_blocks(&node.shard.open_branch(grandchild_id, &ancestry).await.unwrap(), 0..100, lsn).await,
        expected
    );

    root.clean_history(horizon, &[], Economical).await.unwrap();
    assert!(root.get_statistics().stored_bytes < 110_000);
}

#[tokio::test]
async fn history_folds_into_the_base_only_when_that_pays() {
    let (node, root) = Cluster::default().start_root(&Config::default()).await;
    flush_blocks(&root, 0..100, Image, PAGE_SIZE).await;
    for expected_merge_count in [0, 0, 1, 1] {
        let horizon = flush_blocks(&root, 0..40, Image, PAGE_SIZE).await;
        root.clean_history(horizon, &[], Economical).await.unwrap();
        assert_eq!(node.store.get_metrics().merges.get(), expected_merge_count);
    }
}

#[tokio::test]
async fn a_dropped_relation_is_reclaimed_without_further_writes() {
    let (_node, root) = Cluster::default().start_root(&Config::default()).await;
    let lsn = flush_blocks(&root, 0..100, Image, PAGE_SIZE).await + 1;
    let mut batch = WriteBatch::default();
    batch.delete_range(build_key(1, 0)..=build_key(1, u32::MAX), lsn);
    root.write_batch(&batch, lsn).unwrap();
    root.flush_changes().await.unwrap();
    root.clean_history(lsn, &[], Economical).await.unwrap();
    assert_eq!(root.get_statistics().stored_bytes, 0);
    assert_eq!(read_blocks(&root, 0..1, lsn).await, Ok(vec![None]));
}

#[tokio::test]
async fn a_replaced_layer_is_deleted_only_after_its_last_reader() {
    let cluster = Cluster::default();
    let config = Config::default();
    let (_node, root) = cluster.start_root(&config).await;
    flush_blocks(&root, 0..10, Image, 100).await;
    let lsn = flush_blocks(&root, 0..10, Delta, 10).await;
    let old_bytes = cluster.count_layer_bytes(ROOT).await;
    let expected = read_blocks(&root, 0..10, lsn).await;

    let (node, root) = cluster.start_root(&config).await;
    root.remove_orphans().await.unwrap();
    node.link.update_faults(|faults| faults.paused_operations = vec![Operation::Read]);
    let mut read = Box::pin(read_blocks(&root, 0..10, lsn));
    assert!(futures::poll!(&mut read).is_pending());
    node.link.update_faults(|faults| faults.paused_operations.clear());
    let (cleanup, ()) = tokio::join!(root.clean_history(lsn, &[], Full), async {
        wait_until("the merge is complete", async || root.get_statistics().run_count == 1).await;
        root.flush_changes().await.unwrap();
        root.remove_orphans().await.unwrap();
        assert_eq!(cluster.count_layer_bytes(ROOT).await, old_bytes + root.get_statistics().stored_bytes);
        assert_eq!(read.await, expected);
    });
    cleanup.unwrap();
    assert_eq!(cluster.count_layer_bytes(ROOT).await, root.get_statistics().stored_bytes);
}
