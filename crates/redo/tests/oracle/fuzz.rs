//! Mutates real records, deltas, pages and WAL segments. Any result is acceptable except a panic or a hang.
//!
//! `BRANCHLINE_FUZZ_SEED` and `BRANCHLINE_FUZZ_ITERATIONS` select other or longer runs. A seed fixes the mutations.
//! The WAL that they apply to comes from a live server, and differs slightly between runs.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use branchline_postgres_format::{ControlFile, Event, Page, Record, WalDecoder};
use branchline_redo::{ChangeKind, RecordSplitter, RelationSet, apply_delta, route_record};
use branchline_runtime::install_postgres;
use branchline_types::{HashRange, Key, Lsn, PAGE_SIZE, Result, ShardFilter};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::recording::{Recording, load_relations, run_workload};

const DEFAULT_ITERATION_COUNT: u64 = 1_000_000;
const MAX_SAMPLES_PER_SHAPE: usize = 24;
const MAX_STREAM_LENGTH: usize = 3 * PAGE_SIZE;

/// A record, and the pages that it changes as they were before it.
struct Sample {
    bytes: Vec<u8>,
    end_lsn: Lsn,
    pages: BTreeMap<Key, Page>,
}

/// Groups samples by record type and referenced blocks, so that rare records are mutated as often as common ones.
fn collect_samples(recording: &Recording, random: &mut StdRng) -> Result<Vec<Vec<Sample>>> {
    let mut relations: RelationSet = load_relations(&recording.get_initial_directory())?;
    let mut reservoirs: BTreeMap<_, (usize, Vec<Sample>)> = BTreeMap::new();
    let mut splitter = RecordSplitter::default();
    recording.visit_records(|record| {
        let blocks: Vec<_> = record
            .iterate_blocks()
            .take(8)
            .map(|block| (block.id, block.image.map(|image| image.compression.map(|method| method as u8))))
            .collect();
        let (seen_count, samples) =
            reservoirs.entry((record.header.resource_manager, record.header.info, blocks)).or_default();
        *seen_count += 1;
        let index = random.random_range(0..*seen_count);
        if index < MAX_SAMPLES_PER_SHAPE {
            let mut pages = BTreeMap::new();
            splitter.split_record(
                record,
                |_| true,
                |change| {
                    pages.extend(relations.get_page(&change.key).map(|page| (change.key, *page)));
                    Ok(())
                },
            )?;
            samples.insert(index, Sample { bytes: record.bytes.to_vec(), end_lsn: record.end_lsn, pages });
            samples.truncate(MAX_SAMPLES_PER_SHAPE);
        }
        relations.apply_record(record)
    })?;
    Ok(reservoirs.into_values().map(|(_, samples)| samples).collect())
}

/// Prefers the two ends, where headers, counts and special spaces are, and values at the limits of fields.
fn mutate_bytes(bytes: &mut [u8], random: &mut StdRng) {
    const BOUNDARY_VALUES: [u16; 12] = [0, 1, 2, 8, 23, 24, 291, 0x1FFF, 0x2000, 0x7FFF, 0x8000, 0xFFFF];
    for _ in 0..random.random_range(1..=4) {
        let span = bytes.len().min([32, 128, usize::MAX][random.random_range(0..3)]);
        if span == 0 {
            return;
        }
        let distance = random.random_range(0..span);
        let offset = if random.random() { distance } else { bytes.len() - 1 - distance };
        match random.random_range(0..4) {
            0 => bytes[offset] ^= 1 << random.random_range(0..8),
            1 => bytes[offset] = random.random(),
            2 => bytes[offset] = bytes[offset].wrapping_add_signed(random.random_range(-8..=8)),
            _ => {
                let value = BOUNDARY_VALUES[random.random_range(0..BOUNDARY_VALUES.len())].to_le_bytes();
                let repeat_count = random.random_range(1..=2);
                bytes[offset..].iter_mut().zip(value.repeat(repeat_count)).for_each(|(byte, value)| *byte = value);
            }
        }
    }
}

/// Runs one sample through every step, after mutating its record, its deltas or its pages.
fn fuzz_record(sample: &Sample, splitter: &mut RecordSplitter, random: &mut StdRng) -> Result<()> {
    let [mutates_record, mutates_delta, mutates_page] =
        [[true, false, false], [false, true, false], [false, false, true], [false, true, true]]
            [random.random_range(0..4)];
    let mut bytes = sample.bytes.clone();
    if mutates_record {
        // The length field would end nearly every run at the first check.
        mutate_bytes(&mut bytes[4..], random);
    }
    let record = Record::parse(&bytes, Lsn::ZERO, sample.end_lsn)?;
    HashRange::FULL
        .split_evenly(2)
        .for_each(|range| _ = route_record(&record, &ShardFilter { range, ..ShardFilter::ALL }));
    if let Ok(Event::TruncateRelation(truncation)) = record.decode_event() {
        _ = branchline_types::Fork::ALL.map(|fork| truncation.get_block_limit(fork));
    }
    let mut first_error = Ok(());
    splitter.split_record(
        &record,
        |_| true,
        |change| {
            if change.kind == ChangeKind::Image {
                assert_eq!(change.bytes.len(), PAGE_SIZE);
                return Ok(());
            }
            let mut page = sample.pages.get(&change.key).copied().unwrap_or([0; PAGE_SIZE]);
            let mut delta = change.bytes.to_vec();
            if mutates_delta && random.random_ratio(1, 8) {
                delta.resize(random.random_range(0..delta.len() + 16), 0);
            } else if mutates_delta {
                mutate_bytes(&mut delta, random);
            }
            if mutates_page {
                // A larger LSN would only skip the delta.
                mutate_bytes(&mut page[8..], random);
            }
            let result = apply_delta(&mut page, &change.key, sample.end_lsn, &delta);
            first_error = std::mem::replace(&mut first_error, Ok(())).and(result);
            Ok(())
        },
    )?;
    first_error
}

/// Decodes a mutated piece of the stream in random chunks. Unlike redo, the decoder must notice every change to a record.
fn fuzz_stream(wal: &[u8], control: &ControlFile, boundaries: &[Lsn], random: &mut StdRng) -> Result<()> {
    let start_lsn = boundaries[random.random_range(0..boundaries.len())];
    let original = &wal[(start_lsn - control.checkpoint_lsn) as usize..];
    let mut stream = original[..original.len().min(MAX_STREAM_LENGTH)].to_vec();
    mutate_bytes(&mut stream, random);
    let mut decoder = WalDecoder::new(start_lsn, control.segment_size);
    let mut reference_decoder = WalDecoder::new(start_lsn, control.segment_size);
    let mut reference_input = original;
    for mut chunk in stream.chunks(random.random_range(1..MAX_STREAM_LENGTH)) {
        while let Some(record) = decoder.decode_record(&mut chunk)? {
            let expected = reference_decoder.decode_record(&mut reference_input).unwrap().unwrap();
            assert_eq!((record.bytes, record.end_lsn), (expected.bytes, expected.end_lsn));
        }
    }
    Ok(())
}

fn read_variable(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap_or_else(|_| panic!("{name}={text} is not a number")))
}

#[test]
fn malformed_input_never_panics() -> Result<()> {
    let seed = read_variable("BRANCHLINE_FUZZ_SEED", 1);
    let iteration_count = read_variable("BRANCHLINE_FUZZ_ITERATIONS", DEFAULT_ITERATION_COUNT);
    let settings = [("full_page_writes", "off"), ("wal_level", "logical")];
    let recording = Recording::create(install_postgres()?, &[], &settings, |server| {
        run_workload(server)?;
        let build_index = |method| format!("SET wal_compression = {method}; CREATE INDEX ON accounts (owner);");
        server.run_sql(&["pglz", "lz4", "zstd"].map(build_index).concat()).map(drop)
    })?;
    let mut random = StdRng::seed_from_u64(seed);
    let shapes = collect_samples(&recording, &mut random)?;
    let (wal, mut boundaries): (Vec<u8>, _) = (recording.iterate_wal().flatten().collect(), Vec::new());
    recording.visit_records(|record| {
        boundaries.push(record.start_lsn);
        Ok(())
    })?;

    let mut splitter = RecordSplitter::default();
    let mut rejected_count = 0;
    for iteration in 0..iteration_count {
        let result = catch_unwind(AssertUnwindSafe(|| {
            if iteration % 16 == 0 {
                return fuzz_stream(&wal, &recording.initial_control, &boundaries, &mut random);
            }
            let samples = &shapes[random.random_range(0..shapes.len())];
            fuzz_record(&samples[random.random_range(0..samples.len())], &mut splitter, &mut random)
        }));
        rejected_count +=
            u64::from(result.unwrap_or_else(|_| panic!("seed={seed} panics at iteration={iteration}")).is_err());
    }
    println!("seed={seed}: {} record shapes, {rejected_count} of {iteration_count} inputs rejected", shapes.len());
    Ok(())
}
