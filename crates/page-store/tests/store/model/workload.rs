//! Random configurations and log records.

use std::collections::BTreeSet;
use std::time::Duration;

use branchline_page_store::{Config, Tuning, ValueKind};
use branchline_types::Key;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::reference::LogRecord;
use crate::support::build_key;

const RELATION_COUNT: u32 = 4;
const BLOCK_COUNT: u32 = 40;
/// Keys lie on both sides of a boundary between index groups.
const FIRST_BLOCK: u32 = (1 << 16) - BLOCK_COUNT / 2;

pub fn generate_config(random: &mut SmallRng) -> Config {
    let mut choose = |values: &[usize]| *values.choose(random).unwrap();
    Config {
        scrub_period_seconds: Config::default().scrub_period_seconds,
        memory_layer_limit_mb: 1,
        memory_cache_mb: choose(&[0, 1, 64]) as u64,
        disk_cache_mb: choose(&[0, 1, 64]) as u64,
        spool_mb: None,
        upload_mb_per_second: choose(&[0, 32]) as u32,
        compact_with_zstd: choose(&[0, 1]) == 1,
        tuning: Tuning {
            memory_layer_bytes: choose(&[1, 1000, 4000, 30_000]),
            memory_layer_age: Duration::from_millis(choose(&[1, 60_000]) as u64),
            layer_bytes: choose(&[1, 500, 4000, 1 << 20]),
            block_bytes: choose(&[1, 200, 16_384]),
            image_threshold_bytes: choose(&[1, 100, 400, 8192]),
            fan_in: choose(&[2, 3, 8]),
            job_bytes: choose(&[1000, 4000, 16_000, 1 << 30]),
            job_count: Some(choose(&[1, 3])),
            manifest_change_count: choose(&[0, 128]),
        },
    }
}

pub fn list_keys() -> Vec<Key> {
    (0..RELATION_COUNT * BLOCK_COUNT)
        .map(|index| build_key(index / BLOCK_COUNT, FIRST_BLOCK + index % BLOCK_COUNT))
        .collect()
}

/// A few keys get most changes, and the last relation gets almost none, so that merges can reuse its layers.
fn generate_key(random: &mut SmallRng) -> Key {
    let keys = list_keys();
    keys[(random.random::<f64>().powi(8) * keys.len() as f64) as usize]
}

fn generate_bytes(random: &mut SmallRng, max_length: usize) -> Vec<u8> {
    (0..random.random_range(0..=max_length)).map(|_| random.random()).collect()
}

pub fn generate_record(random: &mut SmallRng, is_bulk_load: bool) -> LogRecord {
    let mut record = LogRecord { is_bulk_load, ..LogRecord::default() };
    if random.random_bool(0.04) {
        let bounds = BTreeSet::from([generate_key(random), generate_key(random)]);
        record.deleted_range = Some(*bounds.first().unwrap()..=*bounds.last().unwrap());
    }
    if is_bulk_load {
        let mut keys = list_keys();
        let first_index = random.random_range(0..keys.len());
        let shuffled_count = random.random_range(0..keys.len());
        keys[..shuffled_count].shuffle(random);
        let images =
            keys[first_index..].iter().map(|&key| (key, Some((ValueKind::Image, generate_bytes(random, 200)))));
        record.changes.extend(images);
        return record;
    }
    for _ in 0..random.random_range(0..6) {
        let change = match random.random_range(0..40) {
            0 => None,
            1 => Some((ValueKind::InitializingDelta, generate_bytes(random, 30))),
            2 | 3 => Some((ValueKind::Image, generate_bytes(random, 1200))),
            _ => Some((ValueKind::Delta, generate_bytes(random, 30))),
        };
        record.changes.push((generate_key(random), change));
    }
    record
}
