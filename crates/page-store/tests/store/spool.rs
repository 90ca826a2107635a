//! Flushes while the object store accepts no upload.

use std::path::PathBuf;

use branchline_page_store::ValueKind::{Delta, Image};
use branchline_page_store::{Branch, Config};
use branchline_types::{Lsn, PAGE_SIZE};
use futures::FutureExt;

use crate::link::{Faults, Operation};
use crate::support::*;

/// Each batch is flushed.
fn build_config() -> Config {
    let mut config = Config { disk_cache_mb: 0, memory_cache_mb: 0, ..Config::default() };
    config.tuning.memory_layer_bytes = 1;
    config
}

pub fn list_spool_files(node: &Node) -> Vec<PathBuf> {
    std::fs::read_dir(node.directory.path().join("spool")).unwrap().map(|entry| entry.unwrap().path()).collect()
}

async fn wait_for_flushes(branch: &Branch) {
    wait_until("the memory layers are flushed", async || branch.get_statistics().memory_bytes == 0).await;
}

/// The deltas are due for images, whose earlier values are only in the object store.
async fn write_deltas(branch: &Branch) -> Lsn {
    for _ in 0..20 {
        branch.wait_for_capacity().await.unwrap();
        write_blocks(branch, 0..20, Delta, 5000);
    }
    branch.get_last_lsn()
}

#[tokio::test]
async fn ingest_continues_while_the_object_store_fails_or_hangs() {
    let operations = vec![Operation::Read, Operation::Write];
    let (_node, reference) = Cluster::default().start_root(&Config::default()).await;
    write_blocks(&reference, 0..10, Image, 100);
    let expected = read_blocks(&reference, 0..20, write_deltas(&reference).await).await.unwrap();
    for outage in [
        Faults { failing_operations: operations.clone(), ..Faults::default() },
        Faults { paused_operations: operations, ..Faults::default() },
    ] {
        let (cluster, config) = (Cluster::default(), build_config());
        let (_node, root) = cluster.start_root(&config).await;
        let durable_lsn = flush_blocks(&root, 0..10, Image, 100).await;
        let (node, root) = cluster.start_root(&config).await;
        read_blocks(&root, 0..1, durable_lsn).await.unwrap();
        node.link.update_faults(|faults| *faults = outage);
        let lsn = tokio::time::timeout(std::time::Duration::from_secs(120), write_deltas(&root)).await.unwrap();
        wait_for_flushes(&root).await;
        assert_eq!(read_blocks(&root, 10..20, lsn).await.unwrap(), expected[10..]);
        assert_eq!(root.get_durable_lsn(), durable_lsn);

        node.link.update_faults(|faults| *faults = Faults::default());
        root.flush_changes().await.unwrap();
        assert_eq!(root.get_durable_lsn(), lsn);
        wait_until("the spool is empty", async || list_spool_files(&node).is_empty()).await;
        let (_node, root) = cluster.start_root(&config).await;
        assert_eq!(read_blocks(&root, 0..20, lsn).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn a_full_spool_makes_flushes_wait_for_the_object_store() {
    let (node, root) = Cluster::default().start_root(&Config { spool_mb: Some(1), ..build_config() }).await;
    node.link.update_faults(|faults| faults.failing_operations = vec![Operation::Write]);
    write_blocks(&root, 0..100, Image, PAGE_SIZE);
    wait_for_flushes(&root).await;
    while root.wait_for_capacity().now_or_never().is_some() {
        write_blocks(&root, 0..100, Image, PAGE_SIZE);
    }
    wait_until("each flush has failed", async || node.store.get_metrics().background_failures.get() > 15).await;
    assert_eq!(root.get_statistics().run_count, 1);
    assert_eq!(root.wait_for_capacity().now_or_never(), None);
    node.link.update_faults(|faults| faults.failing_operations.clear());
    root.flush_changes().await.unwrap();
    assert!(list_damages(&root).await.is_empty());
}

#[tokio::test]
async fn a_damaged_spool_file_is_never_uploaded_and_its_run_is_rebuilt() {
    let (cluster, config) = (Cluster::default(), build_config());
    let (node, root) = cluster.start_root(&config).await;
    let durable_lsn = flush_blocks(&root, 0..10, Image, 100).await;
    node.link.update_faults(|faults| faults.failing_operations = vec![Operation::Write]);
    write_blocks(&root, 0..10, Delta, 100);
    wait_for_flushes(&root).await;
    let damaged_paths = list_spool_files(&node);
    let lsn = write_blocks(&root, 0..10, Delta, 100);
    let expected = read_blocks(&root, 0..10, lsn).await;
    damaged_paths.iter().for_each(|path| std::fs::write(path, "damaged").unwrap());
    assert_eq!(node.shard.receive_damage_report().await, ROOT);
    node.link.update_faults(|faults| faults.failing_operations.clear());

    let damage = root.find_damage().await.unwrap().remove(0);
    assert_eq!((root.restore_from_copies(&damage).await, root.get_durable_lsn()), (Ok(false), durable_lsn));
    let rebuild = root.begin_rebuild(&damage).unwrap();
    write_blocks(rebuild.get_branch(), 0..10, Delta, 100);
    assert_eq!(rebuild.finish_rebuild().await, Ok(true));
    root.flush_changes().await.unwrap();
    let (_node, root) = cluster.start_root(&config).await;
    assert_eq!(read_blocks(&root, 0..10, lsn).await, expected);
}
