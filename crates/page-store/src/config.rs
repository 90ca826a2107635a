//! Node-wide settings.

use std::num::NonZeroU32;
use std::time::Duration;

use branchline_types::PAGE_SIZE;
use serde::Deserialize;

pub(crate) const MEGABYTE: u64 = 1 << 20;

#[derive(Clone, Debug, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
#[group(id = "page-store")]
pub struct Config {
    /// Memory for changes that are not yet flushed, in MB. Ingest waits above it. Replicas get as much again.
    #[arg(long, default_value_t = Self::default().memory_layer_limit_mb)]
    pub memory_layer_limit_mb: u64,
    /// Memory for cached indexes, blocks and pages, in MB.
    #[arg(long, default_value_t = Self::default().memory_cache_mb)]
    pub memory_cache_mb: u64,
    /// Disk space for cached layers, in MB. 0 disables the disk cache.
    #[arg(long, default_value_t = Self::default().disk_cache_mb)]
    pub disk_cache_mb: u64,
    /// Disk space for layers that wait for the object store, in MB [default: a quarter of the file system]
    #[arg(long)]
    pub spool_mb: Option<u64>,
    /// Upload rate of flushes, and that of merges, in MB/s. A branch whose ingest needs more exceeds it. 0 is no limit.
    #[arg(long, default_value_t = Self::default().upload_mb_per_second)]
    pub upload_mb_per_second: u32,
    /// Time in which the scrub reads all stored layers and archived WAL once, in seconds.
    #[arg(long, default_value_t = Self::default().scrub_period_seconds)]
    pub scrub_period_seconds: NonZeroU32,
    /// Compress compacted layers with zstd instead of LZ4.
    // It stores about 14% fewer bytes. It is off because zstd costs more CPU for each read: with all layers in zstd and
    // 16 kB blocks, a read took 38.4 µs instead of 26.6 µs. This option alone has no comparable measurement.
    // Turn it on where storage costs more than page-server CPU. See journal/layer-format.md.
    #[arg(long)]
    pub compact_with_zstd: bool,
    #[arg(skip)]
    #[serde(skip)]
    pub tuning: Tuning,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            memory_layer_limit_mb: 1024,
            memory_cache_mb: 1024,
            disk_cache_mb: 8192,
            spool_mb: None,
            upload_mb_per_second: 32,
            scrub_period_seconds: const { NonZeroU32::new(14 * 86_400).unwrap() },
            compact_with_zstd: false,
            tuning: Tuning::default(),
        }
    }
}

/// Parameters that only tests and benchmarks vary. Any values give the same results, and layers written under one set
/// are readable under another.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// A branch's memory layer is flushed at this size.
    pub memory_layer_bytes: usize,
    /// A memory layer is also flushed at this age, which bounds the WAL that a restart ingests again.
    pub memory_layer_age: Duration,
    /// Compressed size of the layer objects of a large run.
    pub layer_bytes: usize,
    /// Uncompressed size at which a block is closed.
    pub block_bytes: usize,
    /// Replay cost of a key's deltas at which an image is stored. A larger value uses its own length instead.
    pub image_threshold_bytes: usize,
    /// Number of levels of one tier that are compacted into one level of the next.
    pub fan_in: usize,
    /// Size of the layers that one job of a merge replaces.
    pub job_bytes: usize,
    /// Parallel jobs of short merges, and of long merges. `None` is one for every four cores.
    pub job_count: Option<usize>,
    /// A manifest may differ from its snapshot by this many runs, or by twice the square root of the run count.
    pub manifest_change_count: usize,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            memory_layer_bytes: 128 << 20,
            memory_layer_age: Duration::from_secs(60),
            layer_bytes: 64 << 20,
            block_bytes: PAGE_SIZE,
            image_threshold_bytes: PAGE_SIZE,
            fan_in: 8,
            job_bytes: 1 << 30,
            job_count: None,
            manifest_change_count: 128,
        }
    }
}
