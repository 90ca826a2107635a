//! Tests of the formats against stock PostgreSQL.

mod events;
mod start;

use std::fs;
use std::time::{Duration, Instant};

use branchline_postgres_format::{CONTROL_FILE_PATH, ControlFile, SegmentSize};
use branchline_runtime::StockServer;
use branchline_types::{Lsn, Result};

const CONDITION_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

fn read_control_file(server: &StockServer) -> Result<ControlFile> {
    ControlFile::parse(&fs::read(server.get_data_directory().join(CONTROL_FILE_PATH))?)
}

/// Returns the WAL from `start_lsn` to the end of the last consecutive segment file of `timeline`.
fn read_wal(server: &StockServer, timeline: u32, start_lsn: Lsn) -> Vec<u8> {
    let segment_size = SegmentSize::DEFAULT;
    let directory = server.get_data_directory().join("pg_wal");
    let first_lsn = segment_size.get_segment_start(start_lsn);
    let mut wal = Vec::new();
    while let Ok(segment) =
        fs::read(directory.join(segment_size.format_file_name(timeline, first_lsn + wal.len() as u64)))
    {
        wal.extend(segment);
    }
    wal.split_off((start_lsn - first_lsn) as usize)
}

fn wait_until_true(server: &StockServer, query: &str) -> Result<()> {
    let deadline = Instant::now() + CONDITION_TIMEOUT;
    while server.run_sql(query)? != "t" {
        assert!(Instant::now() < deadline, "{query} is not true after {CONDITION_TIMEOUT:?}:\n{}", server.read_log()?);
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}
