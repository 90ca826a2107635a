//! Gives every shard of a local cluster's database the manifest and run directories of a large, old database.
//!
//! The synthetic runs precede the real ones, and name layers that do not exist, in a key range that nothing reads.
//! **The database is then fit only for `benchmarks/large-database.sh`.** Restart the cluster afterwards.

#![allow(dead_code)]

#[path = "../src/deletions.rs"]
mod deletions;
#[path = "../src/format"]
mod format {
    pub mod directory;
    pub mod manifest;
    pub mod object_name;
    pub mod section;
}
#[path = "../src/key_range.rs"]
mod key_range;
#[path = "../src/retention.rs"]
mod retention;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use branchline_metadata::records::{DatabaseNameRecord, ManifestRecord};
use branchline_metadata::{EtcdConfig, Metadata, Transaction, Versioned};
use branchline_objects::{ObjectStoreConfig, open_object_store};
use branchline_types::{BranchId, Key, KeyKind, Lsn};
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStore, ObjectStoreExt};
use serde::{Deserialize, Serialize};

use crate::format::directory::{Directory, Layer, Partition};
use crate::format::manifest::{Level, RunDescriptor, Snapshot, StoredManifest};
use crate::format::object_name::{ObjectKind, ObjectName};
use crate::format::section::{StoredRecord, append_record};
use crate::key_range::KeyRange;

const FAN_IN: u64 = 8;
const MAX_TIER: u8 = 4;
/// One each minute for 30 days.
const FLUSH_COUNT: u64 = 30 * 24 * 60;
const RUN_BYTES: u32 = 1 << 30;
const MAX_CONCURRENT_SHARDS: usize = 16;

#[derive(Parser)]
struct Arguments {
    /// The local cluster's `branchline.toml`
    config: PathBuf,
    database: String,
    /// Layer bytes of the state at the horizon, in TB; 30 is the order workload at 40 TB
    #[arg(long, default_value_t = 30)]
    base_tb: u64,
    /// Layer bytes of the retained history, in TB; 29 is 30 days at 12,000 TPS
    #[arg(long, default_value_t = 29)]
    history_tb: u64,
    /// Mean size of a layer. Merges write 64 MB, but keep the 4 MB layers of append-only tables
    #[arg(long, default_value_t = 16)]
    layer_mb: u32,
}

#[derive(Deserialize)]
struct ClusterConfig {
    etcd: EtcdConfig,
    object_store: ObjectStoreConfig,
}

/// Returns the tier and size of one shard's levels, oldest first, at a moment when every tier is about to be merged.
fn plan_levels(base_bytes: u64, history_bytes: u64) -> Vec<(u8, u64)> {
    let mut levels = vec![(MAX_TIER, base_bytes)];
    for tier in (0..=MAX_TIER).rev() {
        let flush_count = FAN_IN.pow(tier.into());
        let run_count = if tier == MAX_TIER { FLUSH_COUNT / flush_count } else { FAN_IN - 1 };
        levels.extend((0..run_count).map(|_| (tier, history_bytes / FLUSH_COUNT * flush_count)));
    }
    levels
}

fn build_key(block: u32) -> Key {
    Key { kind: KeyKind::RELATION_PAGE, tablespace: 1, database: 1, relation: 1, fork: 0, block }
}

fn build_directory(template: ObjectName, first_lsn: Lsn, layer_numbers: Range<u32>, layer_bytes: u32) -> Directory {
    let mut directory = Directory::default();
    for (layer_index, layer_number) in (0..).zip(layer_numbers) {
        let name = ObjectName { id: rand::random(), kind: ObjectKind::Layer, ..template };
        let byte_count = layer_bytes + rand::random_range(0..8192);
        directory.layers.push(Layer { name, byte_count, superseded_bytes: rand::random_range(0..byte_count) });
        let block = layer_number * 8192 + rand::random_range(0..4096);
        let first_key = build_key(block);
        let last_key = Key { block: block + 4095, ..first_key };
        let index_range = layer_bytes - 8192..byte_count;
        directory.partitions.push(Partition { first_key, first_lsn, last_key, layer_index, offset: 0, index_range });
    }
    directory
}

/// Stores the record under each name, and returns its size.
async fn write_record(
    objects: &dyn ObjectStore,
    branch: BranchId,
    names: &[ObjectName],
    record: &impl Serialize,
) -> Result<usize> {
    let mut bytes = Vec::new();
    append_record(&mut bytes, names[0].id, record)?;
    for name in names {
        objects.put(&name.get_path(branch), bytes.clone().into()).await?;
    }
    Ok(bytes.len())
}

/// Returns the shard's layer count, and the bytes of its directories, of its manifest and of its record in etcd.
async fn extend_manifest(
    metadata: &Metadata,
    objects: &dyn ObjectStore,
    record: &Versioned<ManifestRecord>,
    levels: &[(u8, u64)],
    layer_bytes: u32,
) -> Result<[usize; 4]> {
    let branch = record.branch;
    let name = ObjectName::parse_path(&record.object).context("not a manifest's path")?;
    let bytes = objects.get(&name.get_path(branch)).await?.bytes().await?;
    let stored = StoredManifest::decode_object(name.id, &bytes)?;
    anyhow::ensure!(stored.snapshot.is_none(), "the database is already large");
    let mut manifest = stored.add_snapshot(None);
    let first_lsn = Lsn(levels.len() as u64);
    manifest.levels[0].start_lsn = first_lsn;
    manifest.runs.iter_mut().for_each(|run| run.start_lsn = run.start_lsn.max(first_lsn));
    let mut layer_total = 0;
    let mut directory_bytes = 0;
    for (index, &(tier, byte_count)) in levels.iter().enumerate() {
        let start_lsn = Lsn(index as u64);
        let end_lsn = Lsn(index as u64 + 1);
        let layer_count = byte_count.div_ceil(layer_bytes.into()) as u32;
        let run_layer_count = RUN_BYTES / layer_bytes;
        let first_numbers = (0..layer_count).step_by(run_layer_count as usize);
        let ranges = KeyRange::ALL.split_range(first_numbers.clone().skip(1).map(|number| build_key(number * 8192)));
        for (number, keys) in first_numbers.zip(ranges) {
            let directory = ObjectName { id: rand::random(), kind: ObjectKind::Directory, ..name };
            let contents =
                build_directory(name, end_lsn, number..layer_count.min(number + run_layer_count), layer_bytes);
            directory_bytes += write_record(objects, branch, &[directory], &contents).await?;
            let byte_count = contents.layers.len() as u64 * u64::from(layer_bytes);
            manifest.runs.push(RunDescriptor {
                directory,
                keys,
                start_lsn,
                end_lsn,
                cleaned_lsn: Lsn::ZERO,
                byte_count,
                superseded_bytes: byte_count / 4,
                cleaned_pin_count: None,
            });
        }
        layer_total += layer_count as usize;
        manifest.levels.insert(index, Level { start_lsn, end_lsn, tier, unmerged_ranges: Vec::new() });
    }
    let snapshot_name = ObjectName { id: rand::random(), kind: ObjectKind::Snapshot, ..name };
    let snapshot = Snapshot { name: snapshot_name, runs: manifest.runs.clone() };
    let mut manifest_bytes = write_record(objects, branch, &snapshot_name.list_copies(), &snapshot).await?;
    manifest.snapshot = Some(Arc::new(snapshot));
    let name = ObjectName { id: rand::random(), ..name };
    manifest_bytes += write_record(objects, branch, &name.list_copies(), &manifest.subtract_snapshot()).await?;
    let new_record = ManifestRecord { object: name.get_path(branch).into(), ..record.value.clone() };
    let transaction = Transaction::new().require_unchanged(record).put_record(&new_record);
    metadata.commit_transaction(transaction).await?.context("a page server published a manifest meanwhile")?;
    Ok([layer_total, directory_bytes, manifest_bytes, serde_json::to_vec(&new_record)?.len()])
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let config: ClusterConfig = toml::from_str(&std::fs::read_to_string(&arguments.config)?)?;
    let metadata = Metadata::connect_to_etcd(config.etcd, None)?;
    let objects = open_object_store(&config.object_store, &mut Default::default())?;
    let database = metadata.get_required::<DatabaseNameRecord>(&arguments.database).await?.id;
    let records = metadata.list_records::<ManifestRecord>(&database).await?;
    let shard_count = records.len();
    anyhow::ensure!(records.iter().all(|record| record.branch == records[0].branch), "the database has branches");
    let [base_bytes, history_bytes] =
        [arguments.base_tb, arguments.history_tb].map(|terabytes| terabytes * 10u64.pow(12) / shard_count as u64);
    let levels = plan_levels(base_bytes, history_bytes);
    let extend_shard = |record| extend_manifest(&metadata, &*objects, record, &levels, arguments.layer_mb << 20);
    let sizes: Vec<_> = stream::iter(&records).map(extend_shard).buffered(MAX_CONCURRENT_SHARDS).try_collect().await?;
    let [layer_count, directory_bytes, manifest_bytes, record_bytes] = sizes[0];
    println!(
        "{shard_count} shards, each with {} more levels and {layer_count} layers: directories {directory_bytes} bytes, \
        manifest and snapshot {manifest_bytes} bytes, record in etcd {record_bytes} bytes",
        levels.len()
    );
    Ok(())
}
