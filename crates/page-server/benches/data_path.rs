//! Ingest rate and cost of cached reads for one shard, on WAL from stock PostgreSQL.
//!
//! Run `cargo bench -p branchline-page-server`. The log servers and the page server share this process, and CPU time is
//! that of the page server's threads. Objects are in memory.

#[allow(dead_code)]
#[path = "../tests/storage/harness.rs"]
mod harness;
#[allow(dead_code)]
#[path = "../tests/storage/server.rs"]
mod server;

use std::fs;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use branchline_page_protocol::{MAX_BATCH_PAGES, PageConnection, ReadRequest};
use branchline_postgres_format::{DEFAULT_TABLESPACE, ResourceManager, WalEncoder};
use branchline_rpc::calls::page_server::FlushDatabase;
use branchline_runtime::run_command;
use branchline_types::{Key, LogPosition, Lsn, PAGE_SIZE};

use crate::harness::{DATABASE, ROOT, Storage};
use crate::server::{Server, initialize_postgres, list_paged_files};

const PAGE_SERVER: &str = "pages-0";
const TRUNCATE_OPCODE: u8 = 0x20;
const REPETITION_COUNT: usize = 2;
const TRANSACTION_COUNT: usize = 200_000;
const READ_DURATION: Duration = Duration::from_secs(1);

/// Sums over the live threads with this name.
fn get_cpu_time(thread_name: &str) -> Duration {
    let threads = fs::read_dir("/proc/self/task").unwrap().map(|entry| entry.unwrap().path());
    let read_nanos = |thread: std::path::PathBuf| {
        fs::read_to_string(thread.join("comm")).ok().filter(|name| name.trim() == thread_name)?;
        fs::read_to_string(thread.join("schedstat")).ok()?.split(' ').next()?.parse::<u64>().ok()
    };
    Duration::from_nanos(threads.filter_map(read_nanos).sum())
}

/// Logs a workload while the page server is down, then times how long a new server takes to ingest and flush it.
fn measure_ingest(storage: &Storage, server: &mut Server, name: &str, pgbench_arguments: &[&str]) {
    storage.stop_node(PAGE_SERVER);
    let start_lsn = server.writer.position.lsn;
    run_command(server.postgres.build_client_command("pgbench").args(pgbench_arguments)).unwrap();
    let record_count = server.log_sql("").len();
    let end_lsn = server.writer.position.lsn;
    let start_time = Instant::now();
    storage.start_page_server(PAGE_SERVER);
    storage.fetch_state(ROOT, end_lsn).unwrap();
    let readable_seconds = start_time.elapsed().as_secs_f64();
    storage.broadcast_call(&FlushDatabase { database: DATABASE });
    let durable_seconds = start_time.elapsed().as_secs_f64();
    let megabytes = (end_lsn - start_lsn) as f64 / 1e6;
    println!(
        "ingest {name}: {megabytes:.0} MB, {record_count} records; readable at {:.0} MB/s, flushed at {:.0} MB/s; {:.2} s of CPU",
        megabytes / readable_seconds,
        megabytes / durable_seconds,
        get_cpu_time(PAGE_SERVER).as_secs_f64()
    );
}

/// One client reads batches of `keys` at LSNs spread over `lsns`, and waits for each reply.
fn measure_reads(
    storage: &Storage,
    name: &str,
    keys: &[Key],
    lsns: RangeInclusive<Lsn>,
    batch_size: usize,
    is_compressed: bool,
) {
    let mut connection =
        PageConnection::connect(&storage.get_routes().shards[0].address, &storage.issue_credential(ROOT)).unwrap();
    let mut request_count = 0;
    let mut read_batch = |keys: &[Key]| {
        request_count += 1;
        let lsn = *lsns.start() + request_count * 0x9E37_79B9 % (*lsns.end() - *lsns.start() + 1);
        // Only warming uses the largest batches.
        let is_background = batch_size == MAX_BATCH_PAGES;
        connection
            .send_read(ReadRequest {
                branch: ROOT,
                lsn,
                not_modified_since: lsn,
                keys: keys.to_vec(),
                is_compressed,
                is_background,
                has_low_priority: false,
            })
            .unwrap();
        connection.receive_pages(|_| ()).unwrap();
    };
    keys.chunks(MAX_BATCH_PAGES).for_each(&mut read_batch);
    let start_cpu_time = get_cpu_time("page-reads");
    let start_time = Instant::now();
    let mut latencies = Vec::new();
    while start_time.elapsed() < READ_DURATION {
        // A large prime stride visits the keys in a cache-unfriendly order.
        let first_index = latencies.len() * 7919 % (keys.len() - batch_size + 1);
        let request_time = Instant::now();
        read_batch(&keys[first_index..first_index + batch_size]);
        latencies.push(request_time.elapsed());
    }
    let cpu_time = get_cpu_time("page-reads").saturating_sub(start_cpu_time) / (latencies.len() * batch_size) as u32;
    let codec = if is_compressed { ", zstd" } else { "" };
    latencies.sort();
    let [median, p99] = [50, 99].map(|percentile| latencies[latencies.len() * percentile / 100]);
    println!(
        "read {name}, {batch_size} per request{codec}: {cpu_time:.1?} of CPU per page; request p50 {median:.1?}, p99 {p99:.1?}"
    );
    drop(connection);
    harness::wait_until("the connection's thread has ended", || get_cpu_time("page-reads").is_zero().then_some(()));
}

/// Times the first read of `key` on each of many new branches, whose start states have been fetched as by a server.
fn measure_first_reads(storage: &Storage, key: Key, lsns: RangeInclusive<Lsn>) {
    const BRANCH_COUNT: u64 = 100;
    let time_first_read = |index| {
        let lsn = *lsns.start() + (*lsns.end() - *lsns.start()) * (index * 37 % BRANCH_COUNT + 1) / BRANCH_COUNT;
        let branch = storage.create_branch(ROOT, LogPosition { lsn, ..LogPosition::default() });
        storage.fetch_state(branch, lsn).unwrap();
        let address = &storage.get_routes().shards[0].address;
        let mut connection = PageConnection::connect(address, &storage.issue_credential(branch)).unwrap();
        let keys = vec![key];
        let is_compressed = false;
        let is_background = false;
        let start_time = Instant::now();
        connection
            .send_read(ReadRequest {
                branch,
                lsn,
                not_modified_since: lsn,
                keys,
                is_compressed,
                is_background,
                has_low_priority: false,
            })
            .unwrap();
        connection.receive_pages(|_| ()).unwrap();
        start_time.elapsed()
    };
    let mut durations = Vec::from_iter((0..BRANCH_COUNT).map(time_first_read));
    durations.sort();
    let [median, max] = [durations.len() / 2, durations.len() - 1].map(|index| durations[index]);
    println!("first read of the hottest page on a new branch: p50 {median:.1?}, max {max:.1?}");
}

/// Adds relations whose recorded sizes total 40 TB, and times the start state's three look-ups and their transfer.
fn measure_start_state(storage: &Storage, server: &mut Server) {
    let identity = storage.fetch_state(ROOT, server.writer.position.lsn).unwrap().cluster.control.get_wal_identity();
    let mut encoder = WalEncoder::new(identity, server.writer.position);
    for relation_count in [0, 1000, 100_000] {
        for index in 0..relation_count {
            // A truncation record sets the main fork's size: block count, relation, and the flag of that fork.
            let block_count = ((40 << 40) / PAGE_SIZE / relation_count) as u32;
            let main_data = [block_count, DEFAULT_TABLESPACE, 5, 1_000_000 + index as u32, 1].map(u32::to_le_bytes);
            encoder.append_record(ResourceManager::STORAGE, TRUNCATE_OPCODE, 0, main_data.as_flattened());
        }
        if relation_count > 0 {
            server.writer.commit_wal(&encoder.take_bytes());
        }
        let mut durations = [(); 21].map(|()| {
            let start_time = Instant::now();
            storage.fetch_state(ROOT, server.writer.position.lsn).unwrap();
            start_time.elapsed()
        });
        durations.sort();
        println!("start state with {relation_count} more relations: p50 {:.1?}", durations[durations.len() / 2]);
    }
}

fn main() {
    let storage = Storage::start_with_config(1, Default::default());
    let mut server = Server::start_root(&storage, initialize_postgres());
    let transactions_per_client = (TRANSACTION_COUNT / 8).to_string();
    for _ in 0..REPETITION_COUNT {
        measure_ingest(&storage, &mut server, "bulk load", &["--initialize", "--scale=20", "--quiet"]);
        let start_lsn = server.writer.position.lsn;
        measure_ingest(
            &storage,
            &mut server,
            "tpcb-like",
            &["-c8", "-j4", "-Mprepared", "-t", &transactions_per_client],
        );
        let files = list_paged_files(&storage.fetch_state(ROOT, server.writer.position.lsn).unwrap());
        let list_keys = |table: &str| {
            let path = server.run_sql(&format!("SELECT pg_relation_filepath('{table}')"));
            &files.iter().find(|(file_path, _)| *file_path == path).unwrap().1
        };
        let accounts = list_keys("pgbench_accounts");
        let end_lsn = server.writer.position.lsn;
        for (batch_size, is_compressed) in [(1, false), (1, true), (MAX_BATCH_PAGES, false), (MAX_BATCH_PAGES, true)] {
            measure_reads(&storage, "latest", accounts, end_lsn..=end_lsn, batch_size, is_compressed);
        }
        // An account page has about 6 updates, and the first branch page up to one per transaction.
        measure_reads(&storage, "past, few updates", accounts, start_lsn..=end_lsn, 1, false);
        measure_reads(
            &storage,
            "past, hottest page",
            &list_keys("pgbench_branches")[..1],
            start_lsn..=end_lsn,
            1,
            false,
        );
        measure_first_reads(&storage, list_keys("pgbench_branches")[0], start_lsn..=end_lsn);
    }
    measure_start_state(&storage, &mut server);
}
