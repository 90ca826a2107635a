//! Objects that an earlier release wrote must stay readable. Add a directory for each new format version, and never
//! change an existing one. `BRANCHLINE_FIXTURE_OUTPUT=DIRECTORY` stores the current format's objects there.

use std::fs;
use std::path::Path;

use branchline_page_store::ValueKind::{Delta, Image, InitializingDelta};
use branchline_page_store::{Branch, CleanupEffort, Config, ManifestPointer, WriteBatch};
use branchline_types::{Lsn, ShardId};
use object_store::ObjectStoreExt;

use crate::support::*;

const PIN: Lsn = Lsn(6);
const HORIZON: Lsn = Lsn(14);

/// Writes every kind of change, with both codecs, a continued history, a pin, a range deletion and a snapshot.
async fn write_history(cluster: &Cluster) -> (Node, Branch) {
    let mut config = Config { compact_with_zstd: true, ..Config::default() };
    let tuning = &mut config.tuning;
    (tuning.block_bytes, tuning.layer_bytes, tuning.job_bytes, tuning.manifest_change_count) = (40, 1, 1, 0);
    let (node, root) = cluster.start_root(&config).await;
    for step in 1..=30_u8 {
        let mut batch = WriteBatch::default();
        let lsn = Lsn(step.into());
        let key = build_key(1, u32::from(step % 4));
        match step {
            11 => batch.delete_range(build_key(1, 2)..=build_key(1, 3), lsn),
            26 => batch.delete_key(key, lsn),
            _ => batch.put_value(
                key,
                lsn,
                [Image, Delta, InitializingDelta, Delta, Delta][usize::from(step % 5)],
                &[step; 30],
            ),
        }
        root.write_batch(&batch, lsn).unwrap();
        if step == 20 {
            root.clean_history(HORIZON, &[PIN], CleanupEffort::Full).await.unwrap();
        }
    }
    root.flush_changes().await.unwrap();
    wait_until("one manifest remains", async || cluster.list_objects(ROOT, "manifest").await.len() == 1).await;
    (node, root)
}

#[tokio::test]
async fn objects_of_every_format_version_are_readable() {
    let current_cluster = Cluster::default();
    let (_node, expected_root) = write_history(&current_cluster).await;
    if let Some(directory) = std::env::var_os("BRANCHLINE_FIXTURE_OUTPUT") {
        for extension in ["layer", "indexes", "run", "snapshot", "manifest"] {
            for object in current_cluster.list_objects(ROOT, extension).await {
                let bytes = current_cluster.objects.get(&object.location).await.unwrap().bytes().await.unwrap();
                fs::write(Path::new(&directory).join(object.location.filename().unwrap()), bytes).unwrap();
            }
        }
    }

    for directory in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures")).unwrap() {
        let cluster = Cluster::default();
        for file in fs::read_dir(directory.unwrap().path()).unwrap().map(Result::unwrap) {
            let path = format!("{}/layers/{}", ROOT.get_object_prefix(), file.file_name().display());
            cluster.objects.put(&path.into(), fs::read(file.path()).unwrap().into()).await.unwrap();
        }
        let object = cluster.list_objects(ROOT, "manifest").await.remove(0).location.into();
        let pointer = ManifestPointer { object, durable_lsn: expected_root.get_last_lsn() };
        cluster.registry.assign_shard(ShardId(0)).1.publish_manifest(ROOT, None, &pointer).await.unwrap();
        let (_node, root) = cluster.start_root(&Config::default()).await;
        for lsn in (0..=pointer.durable_lsn.0).map(Lsn) {
            assert_eq!(read_blocks(&root, 0..4, lsn).await, read_blocks(&expected_root, 0..4, lsn).await);
        }
    }
}
