//! Damaged objects and deltas.

use std::collections::BTreeMap;
use std::os::fd::{FromRawFd, OwnedFd, RawFd};
use std::path::PathBuf;

use branchline_page_store::ValueKind::{Delta, Image};
use branchline_page_store::{Branch, CleanupEffort, Config, Materializer, Rebuild, WriteBatch};
use branchline_types::{BranchId, ErrorKind, Lsn, PAGE_SIZE, ShardFilter};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::support::*;

#[derive(Clone, Copy, Debug)]
enum Damage {
    FlippedBit,
    Truncation,
    Deletion,
    /// The object holds the intact contents of another.
    Misdirection,
}

const DAMAGES: [Damage; 4] = [Damage::FlippedBit, Damage::Truncation, Damage::Deletion, Damage::Misdirection];

async fn damage_object(cluster: &Cluster, path: &Path, other_path: &Path, damage: Damage) {
    let source = if matches!(damage, Damage::Misdirection) { other_path } else { path };
    let mut bytes = cluster.objects.get(source).await.unwrap().bytes().await.unwrap().to_vec();
    let middle = bytes.len() / 2;
    match damage {
        Damage::FlippedBit => bytes[middle] ^= 1,
        Damage::Truncation => bytes.truncate(middle),
        Damage::Deletion => return cluster.objects.delete(path).await.unwrap(),
        Damage::Misdirection => {}
    }
    cluster.objects.put(path, bytes.into()).await.unwrap();
}

async fn begin_only_rebuild(branch: &Branch) -> Rebuild {
    let damages = list_damages(branch).await;
    assert_eq!(damages.len(), 1);
    branch.begin_rebuild(&damages[0]).unwrap()
}

#[tokio::test]
async fn a_cold_read_needs_no_damaged_object_below_its_image() {
    for extension in ["layer", "run"] {
        let (cluster, config) = (Cluster::default(), Config::default());
        let (_node, root) = cluster.start_root(&config).await;
        flush_blocks(&root, 0..200, Image, 100).await;
        let object = cluster.list_objects(ROOT, extension).await.remove(0);
        flush_blocks(&root, 50..60, Image, 100).await;
        let lsn = flush_blocks(&root, 0..200, Delta, 10).await;
        let expected = read_blocks(&root, 50..60, lsn).await;
        cluster.objects.delete(&object.location).await.unwrap();
        cluster.delete_directory_copy(&object.location).await;
        let (node, root) = cluster.start_root(&config).await;
        assert_eq!(read_blocks(&root, 50..60, lsn).await, expected);
        assert_eq!(node.shard.receive_damage_report().await, ROOT);
        assert_eq!(root.find_damage().await.unwrap().len(), 1);
        assert_eq!(read_blocks(&root, 60..61, lsn).await.unwrap_err().kind, ErrorKind::Corruption);
    }
}

#[tokio::test]
async fn last_versions_of_duplicated_keys_survive_the_loss_of_all_layers() {
    for seed in 0..16 {
        let (cluster, mut config, mut random) = (Cluster::default(), Config::default(), SmallRng::seed_from_u64(seed));
        config.tuning.layer_bytes = 64 << 10;
        let (_node, root) = cluster.start_root(&config).await;
        let mut expected = BTreeMap::<_, Vec<u8>>::new();
        for _ in 0..random.random_range(1..4) {
            let (mut batch, mut lsn) = (WriteBatch::default(), write_blocks(&root, 0..20, Image, PAGE_SIZE));
            for _ in 0..random.random_range(1..300) {
                lsn += 1;
                let key = build_key(DUPLICATED_RELATION, random.random_range(0..30));
                let mut bytes = vec![0; random.random_range(1..3000)];
                random.fill(&mut bytes[..]);
                let kind = if random.random_bool(0.3) { Image } else { Delta };
                batch.put_value(key, lsn, kind, &bytes);
                let value = expected.entry(key).or_default();
                match kind {
                    Image => *value = bytes,
                    _ => HashingMaterializer(ShardFilter::ALL).apply_delta(&key, lsn, &bytes, value).unwrap(),
                }
            }
            root.write_batch(&batch, lsn).unwrap();
            root.flush_changes().await.unwrap();
        }
        let lsn = root.get_last_lsn();
        if seed % 2 == 0 {
            root.clean_history(Lsn(random.random_range(1..=lsn.0)), &[], CleanupEffort::Full).await.unwrap();
        }
        if seed % 4 < 2 {
            for object in cluster.list_objects(ROOT, "indexes").await {
                cluster.objects.delete(&object.location).await.unwrap();
            }
            root.verify_layers().await.unwrap();
        }
        assert!(root.scrub_copies(0..=u128::MAX).await.unwrap().is_empty(), "seed={seed}");
        for object in cluster.list_objects(ROOT, "layer").await {
            cluster.objects.delete(&object.location).await.unwrap();
        }
        let (node, root) = cluster.start_root(&config).await;
        for (key, value) in expected {
            let actual = root.read_value(&key, lsn).await.map(|value| value.unwrap().bytes);
            assert_eq!(actual, Ok(value), "seed={seed}, key={key:?}");
        }
        assert_eq!(node.shard.receive_damage_report().await, ROOT);
        assert_eq!(read_blocks(&root, 0..1, lsn).await.unwrap_err().kind, ErrorKind::Corruption);
    }
}

#[tokio::test]
async fn lost_objects_are_restored_from_the_caches_only_if_those_are_intact() {
    for is_cache_intact in [true, false] {
        let (cluster, config) = (Cluster::default(), Config::default());
        let (node, root) = cluster.start_root(&config).await;
        let lsn = flush_blocks(&root, 0..200, Image, 1000).await;
        let expected = read_blocks(&root, 0..200, lsn).await;
        for extension in ["layer", "run"] {
            cluster.objects.delete(&cluster.list_objects(ROOT, extension).await[0].location).await.unwrap();
        }
        if !is_cache_intact {
            let cache_file = std::fs::File::options().write(true).open(find_cache_file(&node)).unwrap();
            std::os::unix::fs::FileExt::write_all_at(&cache_file, &[0xAB; 16], 100_000).unwrap();
        }
        assert_eq!(root.restore_from_copies(&list_damages(&root).await[0]).await, Ok(is_cache_intact));
        assert_eq!(cluster.list_objects(ROOT, "layer").await.len(), usize::from(is_cache_intact));
        let (_node, root) = cluster.start_root(&config).await;
        assert_eq!(read_blocks(&root, 0..200, lsn).await == expected, is_cache_intact);
    }
}

#[tokio::test]
async fn a_damaged_run_is_never_served_and_is_rebuilt_from_the_last_good_state() {
    for (extension, damage) in
        ["layer", "run"].into_iter().flat_map(|extension| DAMAGES.map(|damage| (extension, damage)))
    {
        let cluster = Cluster::default();
        let config = Config::default();
        let (_node, root) = cluster.start_root(&config).await;
        let good_lsn = flush_blocks(&root, 0..200, Image, 1000).await;
        let good_object = cluster.list_objects(ROOT, extension).await.remove(0);
        flush_blocks(&root, 0..200, Delta, 1000).await;
        let object =
            cluster.list_objects(ROOT, extension).await.into_iter().find(|object| *object != good_object).unwrap();
        let lsn = flush_blocks(&root, 0..200, Delta, 10).await;
        let expected = read_blocks(&root, 0..200, lsn).await;
        damage_object(&cluster, &object.location, &good_object.location, damage).await;
        cluster.delete_directory_copy(&object.location).await;

        let (node, root) = cluster.start_root(&config).await;
        let error = read_blocks(&root, 0..200, lsn).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Corruption, "{damage:?} of a {extension}: {error}");
        assert!(error.message.contains(object.location.as_ref()), "{error}");
        assert_eq!(root.clean_history(lsn, &[], CleanupEffort::Full).await.unwrap_err().kind, ErrorKind::Corruption);

        let child = node.shard.open_branch(BranchId::new(DATABASE, 1), &[build_fork_point(ROOT, lsn)]).await.unwrap();
        let incomplete_rebuild = begin_only_rebuild(&root).await;
        flush_blocks(incomplete_rebuild.get_branch(), 0..100, Delta, 1000).await;
        assert_eq!(incomplete_rebuild.finish_rebuild().await.unwrap_err().kind, ErrorKind::InvalidInput);

        let rebuild = begin_only_rebuild(&root).await;
        assert_eq!(rebuild.get_branch().get_last_lsn(), good_lsn);
        flush_blocks(rebuild.get_branch(), 0..100, Delta, 1000).await;
        assert!(child.has_reached_lsn(lsn));
        assert_eq!((root.get_last_lsn(), root.get_durable_lsn()), (lsn, lsn));
        let later_lsn = flush_blocks(&root, 200..210, Image, 10).await;
        read_blocks(&root, 200..210, later_lsn).await.unwrap();
        assert_eq!(root.remove_orphans().await, Ok(0));
        write_blocks(rebuild.get_branch(), 100..200, Delta, 1000);
        assert_eq!(rebuild.finish_rebuild().await, Ok(true));
        assert_eq!(read_blocks(&child, 0..200, lsn).await, expected);
        wait_until("only current layers remain", async || {
            root.remove_orphans().await.unwrap();
            cluster.count_layer_bytes(ROOT).await == root.get_statistics().stored_bytes
        })
        .await;
        let (_node, root) = cluster.start_root(&config).await;
        assert_eq!(read_blocks(&root, 0..200, lsn).await, expected);
    }
}

#[tokio::test]
async fn a_compaction_reports_damage_and_blocks_no_cleanup() {
    let cluster = Cluster::default();
    let mut config = Config::default();
    config.tuning.fan_in = 3;
    let (_node, root) = cluster.start_root(&config).await;
    flush_blocks(&root, 0..200, Image, 1000).await;
    let good_object = cluster.list_objects(ROOT, "layer").await.remove(0);
    flush_blocks(&root, 0..200, Image, 1000).await;
    let object = cluster.list_objects(ROOT, "layer").await.into_iter().find(|object| *object != good_object).unwrap();
    damage_object(&cluster, &object.location, &good_object.location, Damage::FlippedBit).await;

    let (node, root) = cluster.start_root(&config).await;
    let lsn = flush_blocks(&root, 0..200, Image, 1000).await;
    let repair = async {
        assert_eq!(node.shard.receive_damage_report().await, ROOT);
        assert_eq!(root.clean_history(lsn, &[], CleanupEffort::Full).await.unwrap_err().kind, ErrorKind::Corruption);
        let rebuild = begin_only_rebuild(&root).await;
        write_blocks(rebuild.get_branch(), 0..200, Image, 1000);
        assert_eq!(rebuild.finish_rebuild().await, Ok(true));
        let lsn = flush_blocks(&root, 0..200, Image, 1000).await;
        root.clean_history(lsn, &[], CleanupEffort::Full).await.unwrap();
    };
    tokio::time::timeout(std::time::Duration::from_secs(120), repair).await.unwrap();
}

#[tokio::test]
async fn a_malformed_delta_fails_only_the_reads_that_need_it() {
    let (_node, root) = Cluster::default().start_root(&Config::default()).await;
    let mut batch = WriteBatch::default();
    batch.put_value(build_key(1, 0), Lsn(1), Delta, MALFORMED_DELTA);
    root.write_batch(&batch, Lsn(1)).unwrap();
    let lsn = (0..40).map(|_| write_blocks(&root, 0..2, Delta, 1000)).max().unwrap();
    root.clean_history(lsn, &[], CleanupEffort::Full).await.unwrap();
    assert_eq!(read_blocks(&root, 0..1, lsn).await.unwrap_err().kind, ErrorKind::Corruption);
    read_blocks(&root, 1..2, lsn).await.unwrap();
    let lsn = flush_blocks(&root, 0..1, Image, PAGE_SIZE).await;
    read_blocks(&root, 0..2, lsn).await.unwrap();
}

#[tokio::test]
async fn values_that_were_cached_before_a_rebuild_do_not_affect_it() {
    let cluster = Cluster::default();
    let mut config = Config::default();
    config.tuning.image_threshold_bytes = 3000;
    let (_node, root) = cluster.start_root(&config).await;
    flush_blocks(&root, 0..1, Image, 10).await;
    let good_object = cluster.list_objects(ROOT, "layer").await.remove(0);
    // The second delta is due for an image, which ingest builds from a read at that delta's LSN. The short deltas make
    // a read cache its value.
    let write_deltas = |branch: &Branch| {
        let lengths = [2000, 2000].into_iter().chain([10; 20]);
        lengths.map(|length| write_blocks(branch, 0..1, Delta, length)).max().unwrap()
    };
    let lsn = write_deltas(&root);
    let expected = read_blocks(&root, 0..1, lsn).await;
    root.flush_changes().await.unwrap();
    for object in cluster.list_objects(ROOT, "layer").await.into_iter().filter(|object| *object != good_object) {
        cluster.objects.delete(&object.location).await.unwrap();
    }
    let rebuild = begin_only_rebuild(&root).await;
    write_deltas(rebuild.get_branch());
    assert_eq!(rebuild.finish_rebuild().await, Ok(true));
    let (_node, root) = cluster.start_root(&config).await;
    assert_eq!(read_blocks(&root, 0..1, lsn).await, expected);
}

#[tokio::test]
async fn a_damaged_manifest_is_replaced_by_its_copy() {
    for damage in DAMAGES {
        let cluster = Cluster::default();
        let config = Config::default();
        let (_node, root) = cluster.start_root(&config).await;
        let lsn = flush_blocks(&root, 0..10, Image, 100).await;
        root.remove_orphans().await.unwrap();
        let manifest = cluster.list_objects(ROOT, "manifest").await.remove(0).location;
        damage_object(&cluster, &manifest, &cluster.list_objects(ROOT, "run").await[0].location, damage).await;
        let (_node, reopened_root) = cluster.start_root(&config).await;
        assert_eq!(read_blocks(&reopened_root, 0..10, lsn).await, read_blocks(&root, 0..10, lsn).await);
    }
}

#[tokio::test]
async fn a_damaged_directory_is_replaced_by_its_copy_and_both_are_restored() {
    for damage in DAMAGES {
        let (cluster, config) = (Cluster::default(), Config::default());
        let (_node, root) = cluster.start_root(&config).await;
        let lsn = flush_blocks(&root, 0..10, Image, 100).await;
        let expected = read_blocks(&root, 0..10, lsn).await;
        let path = cluster.list_objects(ROOT, "run").await.remove(0).location;
        // An earlier release wrote no copy.
        cluster.delete_directory_copy(&path).await;
        assert!(root.scrub_copies(0..=u128::MAX).await.unwrap().is_empty());
        damage_object(&cluster, &path, &cluster.list_objects(ROOT, "layer").await[0].location, damage).await;
        let (_node, root) = cluster.start_root(&config).await;
        assert_eq!(read_blocks(&root, 0..10, lsn).await, expected);
        assert_eq!(root.restore_from_copies(&list_damages(&root).await[0]).await, Ok(true));
        assert!(list_damages(&root).await.is_empty());
    }
}

/// Returns the path of the file's descriptor.
fn find_cache_file(node: &Node) -> PathBuf {
    let mut descriptors = std::fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().path());
    descriptors
        .find(|path| path.read_link().is_ok_and(|target| target == node.directory.path().join("chunks")))
        .unwrap()
}

#[tokio::test]
async fn a_merge_reads_the_object_store_where_the_disk_cache_is_damaged() {
    // The first damage spares the indexes, which end each layer.
    for damaged_bytes in [100_000, 2 << 20] {
        let (node, root) = Cluster::default().start_root(&Config::default()).await;
        flush_blocks(&root, 0..100, Image, PAGE_SIZE).await;
        let lsn = flush_blocks(&root, 0..100, Delta, 10).await;
        let expected = read_blocks(&root, 0..100, lsn).await;
        let cache_file = std::fs::File::options().write(true).open(find_cache_file(&node)).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&cache_file, &vec![0xAB; damaged_bytes], 0).unwrap();
        root.clean_history(lsn, &[], branchline_page_store::CleanupEffort::Full).await.unwrap();
        assert_eq!(root.get_statistics().run_count, 1);
        assert_eq!(read_blocks(&root, 0..100, lsn).await, expected);
    }
}

#[tokio::test]
async fn a_disk_cache_that_refuses_writes_costs_only_object_reads() {
    let (node, root) = Cluster::default().start_root(&Config { memory_cache_mb: 0, ..Config::default() }).await;
    // Every write to this device fails with `ENOSPC`.
    let descriptor = find_cache_file(&node).file_name().unwrap().to_str().unwrap().parse().unwrap();
    replace_descriptor(descriptor, "/dev/full");
    let lsn = write_blocks(&root, 0..100, Image, PAGE_SIZE);
    let expected = read_blocks(&root, 0..100, lsn).await;
    root.flush_changes().await.unwrap();
    assert_eq!(read_blocks(&root, 0..100, lsn).await, expected);
    let metrics = node.store.get_metrics();
    assert!(metrics.disk_cache_failures.get() > 0 && metrics.object_reads.get() > 0);
}

#[allow(unsafe_code)]
fn replace_descriptor(descriptor: RawFd, path: &str) {
    let file = std::fs::File::options().read(true).write(true).open(path).unwrap();
    // SAFETY: the descriptor stays open, and its owner is idle. `ManuallyDrop` leaves the closing to that owner.
    let mut target = std::mem::ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(descriptor) });
    rustix::io::dup2(file, &mut target).unwrap();
}

#[tokio::test]
async fn a_damaged_disk_cache_costs_only_object_reads() {
    let cluster = Cluster::default();
    let (node, root) = cluster.start_root(&Config { memory_cache_mb: 0, ..Config::default() }).await;
    let lsn = flush_blocks(&root, 0..100, Image, PAGE_SIZE).await;
    let expected = read_blocks(&root, 0..100, lsn).await;
    let cache_file = find_cache_file(&node);
    let is_cached = |block| is_block_cached(&root, block, lsn);
    for contents in [vec![0xAB; 1 << 20], Vec::new()] {
        std::fs::write(&cache_file, contents).unwrap();
        assert!(!is_cached(0));
        assert_eq!(read_blocks(&root, 0..100, lsn).await, expected);
        wait_until("the cache is filled again", async || {
            read_blocks(&root, 0..100, lsn).await == expected && (0..100).all(is_cached)
        })
        .await;
    }
}
