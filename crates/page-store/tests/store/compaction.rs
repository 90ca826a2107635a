//! Merges by key range: what a crash discards, what a publication costs, and what a lost layer affects.

use branchline_page_store::CleanupEffort::{Economical, Full};
use branchline_page_store::ValueKind::{Delta, Image};
use branchline_page_store::{Branch, Config, verify_manifests};
use branchline_types::{ErrorKind, HashRange, Lsn, PAGE_SIZE, ShardFilter, ShardId};
use object_store::ObjectStoreExt;

use crate::link::Operation;
use crate::support::*;

const JOB_BYTES: usize = 256 << 10;

fn build_config() -> Config {
    let mut config = Config { disk_cache_mb: 0, upload_mb_per_second: 0, ..Config::default() };
    let tuning = &mut config.tuning;
    (tuning.layer_bytes, tuning.job_bytes, tuning.job_count) = (JOB_BYTES / 8, JOB_BYTES, Some(2));
    config
}

async fn wait_for_levels(branch: &Branch, level_count: usize) {
    wait_until("the merges end", async || {
        let statistics = branch.get_statistics();
        (statistics.level_count, statistics.merging_run_count) == (level_count, 0)
    })
    .await;
}

#[tokio::test]
async fn a_crash_discards_only_the_running_jobs_of_a_fold() {
    let (cluster, config) = (Cluster::default(), build_config());
    let (node, root) = cluster.start_root(&config).await;
    let pin = flush_blocks(&root, 0..1000, Image, PAGE_SIZE).await;
    let horizon = flush_blocks(&root, 0..1000, Delta, 100).await;
    let expected = [read_blocks(&root, 0..1000, pin).await, read_blocks(&root, 0..1000, horizon).await];
    let total_bytes = root.get_statistics().stored_bytes;
    let earlier_bytes = node.store.get_metrics().object_written_bytes.get();
    // The fold starts no more jobs once it is no longer polled.
    let mut fold = std::pin::pin!(root.clean_history(horizon, std::slice::from_ref(&pin), Full));
    tokio::select! {
        biased;
        () = std::future::poll_fn(|_| match node.store.get_metrics().merge_jobs.get() {
            0..16 => std::task::Poll::Pending,
            _ => std::task::Poll::Ready(()),
        }) => {}
        result = &mut fold => panic!("the fold ended with {result:?}"),
    }
    root.flush_changes().await.unwrap();
    node.link.update_faults(|faults| faults.steps_until_crash = Some(0));

    let (successor, root) = cluster.start_root(&config).await;
    wait_for_levels(&root, 1).await;
    let written_bytes = [&node, &successor].map(|node| node.store.get_metrics().object_written_bytes.get());
    let fold_bytes = written_bytes[0] - earlier_bytes + written_bytes[1];
    assert!(written_bytes[1] > 0 && fold_bytes < total_bytes + 4 * JOB_BYTES as u64, "fold_bytes={fold_bytes}");
    assert_eq!([read_blocks(&root, 0..1000, pin).await, read_blocks(&root, 0..1000, horizon).await], expected);
}

#[tokio::test]
async fn a_long_fold_yields_to_newer_merges_and_deletes_its_inputs_as_it_proceeds() {
    let (cluster, mut config) = (Cluster::default(), build_config());
    let (_node, root) = cluster.start_root(&config).await;
    flush_blocks(&root, 0..12_000, Image, PAGE_SIZE).await;
    let horizon = flush_blocks(&root, 0..12_000, Delta, 10).await;
    let inputs = cluster.list_objects(ROOT, "layer").await;
    // At this rate the fold takes over 90 s.
    (config.upload_mb_per_second, config.tuning.job_count) = (1, Some(1));
    let (_node, root) = cluster.start_root(&config).await;
    tokio::select! {
        result = root.clean_history(horizon, &[], Full) => panic!("the fold ended with {result:?}"),
        () = wait_until("a job has ended", async || root.get_statistics().run_count > 2) => {}
    }
    root.flush_changes().await.unwrap();

    config.tuning.fan_in = 2;
    let (node, root) = cluster.start_root(&config).await;
    for _ in 0..16 {
        flush_blocks(&root, 0..10, Delta, 10).await;
    }
    wait_until("the last tier is merged", async || node.store.get_metrics().merges.get() == 15).await;
    wait_until("an input is deleted", async || {
        let layers = cluster.list_objects(ROOT, "layer").await;
        inputs.iter().any(|input| layers.binary_search_by(|layer| layer.location.cmp(&input.location)).is_err())
    })
    .await;
    assert!(root.get_statistics().merging_run_count > 0);
}

#[tokio::test]
async fn the_jobs_of_one_fold_run_in_parallel() {
    let (node, root) = Cluster::default().start_root(&build_config()).await;
    flush_blocks(&root, 0..200, Image, PAGE_SIZE).await;
    let horizon = flush_blocks(&root, 0..200, Delta, 10).await;
    let reads = &node.store.get_metrics().object_reads;
    let earlier_count = reads.get();
    node.link.update_faults(|faults| faults.paused_operations = vec![Operation::Read]);
    let (result, ()) = tokio::join!(root.clean_history(horizon, &[], Full), async {
        wait_until("more than one job's four index reads are pending", async || reads.get() - earlier_count > 4).await;
        node.link.update_faults(|faults| faults.paused_operations.clear());
    });
    result.unwrap();
}

#[tokio::test]
async fn a_publication_does_not_list_all_runs_and_survives_the_loss_of_one_snapshot() {
    let (cluster, mut config) = (Cluster::default(), build_config());
    (config.tuning.block_bytes, config.tuning.layer_bytes, config.tuning.job_bytes) = (1, 1, 1);
    config.tuning.manifest_change_count = 0;
    let (_node, root) = cluster.start_root(&config).await;
    flush_blocks(&root, 0..900, Image, 100).await;
    let horizon = flush_blocks(&root, 0..900, Delta, 10).await;
    root.clean_history(horizon, &[], Full).await.unwrap();
    let lsn = flush_blocks(&root, 0..1, Delta, 10).await;
    let expected = read_blocks(&root, 0..900, lsn).await;
    assert!(root.get_statistics().run_count > 900);
    let [snapshot] = &cluster.list_objects(ROOT, "snapshot").await[..] else { panic!("expected one snapshot") };
    for manifest in cluster.list_objects(ROOT, "manifest").await {
        assert!(manifest.size * 8 < snapshot.size, "{manifest:?} is too large for {snapshot:?}");
    }

    root.remove_orphans().await.unwrap();
    cluster.objects.delete(&snapshot.location).await.unwrap();
    let pointer = cluster.registry.assign_shard(ShardId(0)).1.load_manifest(ROOT).await.unwrap();
    verify_manifests(&*cluster.objects, ROOT, pointer.as_slice()).await.unwrap();
    let (_node, root) = cluster.start_root(&config).await;
    assert_eq!(read_blocks(&root, 0..900, lsn).await, expected);
}

/// Writes deltas of the even blocks in `100..110`.
fn write_sparse_deltas(branch: &Branch) -> Lsn {
    (100..110).step_by(2).map(|block| write_blocks(branch, block..block + 1, Delta, 10)).max().unwrap()
}

/// Stores 200 images, and then sparse deltas whose only layer is deleted.
async fn lose_sparse_layer(cluster: &Cluster, branch: &Branch) -> Lsn {
    flush_blocks(branch, 0..200, Image, PAGE_SIZE).await;
    let intact_layers = cluster.list_objects(ROOT, "layer").await;
    let lsn = write_sparse_deltas(branch);
    branch.flush_changes().await.unwrap();
    read_blocks(branch, 0..200, lsn).await.unwrap();
    for layer in cluster.list_objects(ROOT, "layer").await.iter().filter(|layer| !intact_layers.contains(layer)) {
        cluster.objects.delete(&layer.location).await.unwrap();
    }
    lsn
}

async fn list_unreadable_blocks(branch: &Branch, lsn: Lsn) -> Vec<u32> {
    let mut blocks = Vec::new();
    for block in 0..200 {
        if let Err(error) = read_blocks(branch, block..block + 1, lsn).await {
            assert_eq!(error.kind, ErrorKind::Corruption, "{error}");
            blocks.push(block);
        }
    }
    blocks
}

#[tokio::test]
async fn a_lost_layer_fails_only_its_own_keys_and_stops_no_merge_or_cleanup() {
    let (cluster, mut config) = (Cluster::default(), build_config());
    config.tuning.fan_in = 4;
    let (_node, root) = cluster.start_root(&config).await;
    let mut lsn = lose_sparse_layer(&cluster, &root).await;
    let (node, root) = cluster.start_root(&config).await;
    assert_eq!(list_unreadable_blocks(&root, lsn).await, [100, 102, 104, 106, 108]);
    for _ in 2..16 {
        lsn = flush_blocks(&root, 0..200, Delta, 1000).await;
    }
    wait_for_levels(&root, 1).await;
    assert_eq!(root.clean_history(lsn, &[], Full).await.unwrap_err().kind, ErrorKind::Corruption);
    wait_until("one image of each block remains", async || {
        cluster.count_layer_bytes(ROOT).await < 220 * PAGE_SIZE as u64
    })
    .await;
    let merge_count = node.store.get_metrics().merges.get();
    root.clean_history(lsn, &[], Economical).await.unwrap();
    assert_eq!(node.store.get_metrics().merges.get(), merge_count);

    let (_node, root) = cluster.start_root(&config).await;
    let lsn = flush_blocks(&root, 100..105, Image, 10).await;
    assert_eq!(list_unreadable_blocks(&root, lsn).await, [106, 108]);
}

#[tokio::test]
async fn a_verification_restores_a_lost_or_truncated_index_copy() {
    for is_lost in [true, false] {
        let cluster = Cluster::default();
        let (_node, root) = cluster.start_root(&build_config()).await;
        flush_blocks(&root, 0..20, Image, PAGE_SIZE).await;
        let path = cluster.list_objects(ROOT, "indexes").await.remove(0).location;
        let read_copy = async || cluster.objects.get(&path).await.unwrap().bytes().await.unwrap();
        let expected = read_copy().await;
        match is_lost {
            true => cluster.objects.delete(&path).await.unwrap(),
            false => drop(cluster.objects.put(&path, expected.slice(..expected.len() / 2).into()).await.unwrap()),
        }
        root.verify_layers().await.unwrap();
        assert_eq!(read_copy().await, expected);
    }
}

#[tokio::test]
async fn a_rebuild_after_a_merge_reads_its_inputs_at_its_own_lsn_and_writes_only_the_damaged_keys() {
    let (cluster, mut config) = (Cluster::default(), build_config());
    config.tuning.fan_in = 3;
    let (_node, root) = cluster.start_root(&config).await;
    let damaged_lsn = lose_sparse_layer(&cluster, &root).await;
    let expected = read_blocks(&root, 0..200, damaged_lsn).await.unwrap();
    let (node, root) = cluster.start_root(&config).await;
    let lsn = flush_blocks(&root, 0..200, Delta, 10).await;
    wait_for_levels(&root, 1).await;
    let damage = list_damages(&root).await.remove(0);
    {
        let rebuild = root.begin_rebuild_with_inputs(&damage, |key| key.block < 10).unwrap();
        write_sparse_deltas(rebuild.get_branch());
        assert_eq!(read_blocks(rebuild.get_branch(), 0..10, damaged_lsn).await.unwrap(), expected[..10]);
        assert_eq!(read_blocks(rebuild.get_branch(), 10..11, damaged_lsn).await.unwrap_err().kind, ErrorKind::Refused);
    }
    drop(damage);
    root.clean_history(lsn, &[damaged_lsn], Full).await.unwrap_err();
    let written_bytes = &node.store.get_metrics().object_written_bytes;
    let earlier_bytes = written_bytes.get();
    let rebuild = root.begin_rebuild_with_inputs(&list_damages(&root).await[0], |_| true).unwrap();
    write_sparse_deltas(rebuild.get_branch());
    // The fold has dropped the other keys' values at the start of the rebuild.
    assert_eq!(read_blocks(rebuild.get_branch(), 0..1, damaged_lsn).await.unwrap_err().kind, ErrorKind::Refused);
    assert_eq!(rebuild.finish_rebuild().await, Ok(true));
    assert!(written_bytes.get() - earlier_bytes < PAGE_SIZE as u64);
    let (_node, root) = cluster.start_root(&config).await;
    assert_eq!(read_blocks(&root, 0..200, damaged_lsn).await.unwrap(), expected);
}

#[tokio::test]
async fn an_orphan_scan_that_skips_other_shards_finds_the_orphans_between_them() {
    let cluster = Cluster::default();
    let (_node, root) = cluster.start_root(&Config::default()).await;
    flush_blocks(&root, 0..1, Image, 10).await;
    cluster.registry.split_shard(ShardId(0), [ShardId(1), ShardId(10)]);
    for (shard, object_count) in [(1, 2500), (10, 3), (2, 4)] {
        for id in 0..object_count {
            let path = format!("{}/layers/{shard}-0-{id:032x}.indexes", ROOT.get_object_prefix());
            cluster.objects.put(&path.into(), "".into()).await.unwrap();
        }
    }
    let filter = ShardFilter { range: HashRange::FULL.split_evenly(2).last().unwrap(), ..ShardFilter::ALL };
    let node = cluster.start_node(&Config::default(), ShardId(10), filter, 0);
    assert_eq!(node.shard.open_branch(ROOT, &[]).await.unwrap().remove_orphans().await, Ok(7));
}
