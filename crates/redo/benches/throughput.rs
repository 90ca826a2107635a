//! Measures each step from WAL bytes to pages, on one core: `cargo bench -p branchline-redo`.

#[path = "../tests/oracle/recording.rs"]
mod recording;

use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::{Duration, Instant};

use branchline_postgres_format::{Page, Record, WalDecoder};
use branchline_redo::{ChangeKind, RecordSplitter, apply_delta, route_record};
use branchline_runtime::{StockServer, install_postgres, run_command};
use branchline_types::{HashRange, Key, Lsn, PAGE_SIZE, Result, ShardFilter};
use recording::{Recording, load_relations, run_workload};

const REPEAT_COUNT: usize = 7;

/// Prints the best and the worst of several runs.
fn measure_step(name: &str, item_count: usize, byte_count: usize, mut run: impl FnMut() -> Result<()>) -> Result<()> {
    let mut time_run = |_| {
        let start = Instant::now();
        run().map(|()| start.elapsed())
    };
    let durations = (0..REPEAT_COUNT).map(&mut time_run).collect::<Result<Vec<_>>>()?;
    let best = durations.iter().min().unwrap();
    let worst = durations.iter().max().unwrap();
    let get_nanos = |duration: &Duration| duration.as_nanos() as f64 / item_count as f64;
    let megabytes_per_second = byte_count as f64 / best.as_secs_f64() / 1e6;
    println!("  {name:<22}{:7.1} ns (worst {:7.1}) {megabytes_per_second:7.0} MB/s", get_nanos(best), get_nanos(worst));
    Ok(())
}

/// A page's initial version, and the deltas that follow it.
#[derive(Clone)]
struct PageHistory {
    base: Box<Page>,
    deltas: Vec<(Lsn, Vec<u8>)>,
}

fn collect_histories(recording: &Recording) -> Result<BTreeMap<Key, PageHistory>> {
    let initial_relations = load_relations(&recording.get_initial_directory())?;
    let mut relations = initial_relations;
    let mut splitter = RecordSplitter::default();
    let mut histories = BTreeMap::new();
    recording.visit_records(|record| {
        splitter.split_record(
            record,
            |_| true,
            |change| {
                if change.kind == ChangeKind::Image {
                    histories.remove(&change.key);
                    return Ok(());
                }
                let get_base = || Box::new(relations.get_page(&change.key).copied().unwrap_or([0; PAGE_SIZE]));
                let history =
                    histories.entry(change.key).or_insert_with(|| PageHistory { base: get_base(), deltas: Vec::new() });
                history.deltas.push((record.end_lsn, change.bytes.to_vec()));
                Ok(())
            },
        )?;
        relations.apply_record(record)
    })?;
    // Cloning allocates each page's deltas next to each other, as a page read finds them.
    Ok(histories.clone())
}

fn measure_workload(name: &str, run: impl FnOnce(&StockServer) -> Result<()>) -> Result<()> {
    let recording =
        Recording::create(install_postgres()?, &["--no-data-checksums"], &[("full_page_writes", "off")], run)?;
    let start_lsn = recording.initial_control.checkpoint_lsn;
    let segment_size = recording.initial_control.segment_size;
    let wal: Vec<u8> =
        recording.iterate_wal().flatten().take((recording.checkpoint_lsn - start_lsn) as usize).collect();
    let mut packed_records = Vec::new();
    let mut extents = Vec::new();
    recording.visit_records(|record| {
        extents.push((packed_records.len()..packed_records.len() + record.bytes.len(), record.end_lsn));
        packed_records.extend_from_slice(record.bytes);
        Ok(())
    })?;
    let histories = collect_histories(&recording)?;
    let deltas = || histories.values().flat_map(|history| &history.deltas);
    let delta_bytes = deltas().map(|(_, delta)| delta.len()).sum();
    println!(
        "{name}: {} records in {} bytes, {} deltas in {delta_bytes} bytes",
        extents.len(),
        wal.len(),
        deltas().count()
    );

    let decode_all = |visit: fn(&Record, &ShardFilter)| {
        let filter = ShardFilter { range: HashRange::FULL.split_evenly(8).last().unwrap(), ..ShardFilter::ALL };
        let mut decoder = WalDecoder::new(start_lsn, segment_size);
        let mut input = wal.as_slice();
        while let Some(record) = decoder.decode_record(&mut input)? {
            visit(&record, &filter);
        }
        Ok(())
    };
    measure_step("decode", extents.len(), wal.len(), || decode_all(|record, _| _ = black_box(record)))?;
    measure_step("decode and route", extents.len(), wal.len(), || {
        decode_all(|record, filter| _ = black_box(route_record(record, filter)))
    })?;
    let mut splitter = RecordSplitter::default();
    measure_step("parse and split", extents.len(), wal.len(), || {
        extents.iter().try_for_each(|(range, end_lsn)| {
            let record = Record::parse(&packed_records[range.clone()], Lsn::ZERO, *end_lsn)?;
            splitter.split_record(&record, |_| true, |change| black_box(Ok(change)).map(drop))
        })
    })?;
    measure_step("apply a delta", deltas().count(), delta_bytes, || {
        histories.iter().try_for_each(|(key, history)| {
            let mut page = *history.base;
            history
                .deltas
                .iter()
                .try_for_each(|(end_lsn, delta)| apply_delta(black_box(&mut page), key, *end_lsn, delta))
        })
    })
}

fn main() -> Result<()> {
    measure_workload("pgbench", |server| {
        run_command(server.build_client_command("pgbench").args(["--initialize", "--scale=2"]))?;
        let arguments = ["--protocol=prepared", "--client=2", "--transactions=75000"];
        run_command(server.build_client_command("pgbench").args(arguments)).map(drop)
    })?;
    measure_workload("bulk load", |server| {
        let sql = "CREATE TABLE loaded (id int PRIMARY KEY, body text);
                   INSERT INTO loaded SELECT i, repeat(md5(i::text), 3) FROM generate_series(1, 500000) AS i;";
        server.run_sql(sql).map(drop)
    })?;
    measure_workload("all record types", run_workload)
}
