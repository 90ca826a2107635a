//! Records the WAL of the order workload on stock PostgreSQL.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::path::Path;
use std::time::Duration;

use branchline_postgres_format::SegmentSize;
use branchline_runtime::StockServer;
use branchline_types::{Error, Lsn, Result};
use branchline_workload::{Traffic, TrafficConfig, load_orders};
use serde::{Deserialize, Serialize};

const HEADER_FILE: &str = "header";
const WAL_FILE: &str = "wal";

/// The WAL holds the load, the traffic, and then the updates of two single-row tables.
#[derive(Serialize, Deserialize)]
pub struct Recording {
    pub start_lsn: Lsn,
    pub load_end_lsn: Lsn,
    pub traffic_end_lsn: Lsn,
    /// For each single-row table: its update count, its file number, and the LSNs before and after its updates.
    pub updated_tables: Vec<(u32, u32, Lsn, Lsn)>,
}

pub async fn record_workload(directory: &Path, database_bytes: u64, wal_bytes: u64) -> Result<()> {
    let settings = [
        ("full_page_writes", "off"),
        ("fsync", "off"),
        ("wal_keep_size", "100GB"),
        ("max_wal_size", "100GB"),
        ("shared_buffers", "4GB"),
    ];
    let server = StockServer::create(branchline_runtime::install_postgres()?)?;
    server.run_initdb(&["--no-data-checksums"])?;
    server.start_server(&settings)?;
    let uri = server.get_uri();
    let get_lsn = || server.run_sql("SELECT pg_current_wal_lsn()")?.parse::<Lsn>();
    let start_lsn = get_lsn()?;
    load_orders(&uri, database_bytes, |_| {}).await?;
    let load_end_lsn = get_lsn()?;
    let traffic =
        Traffic::start(&uri, &uri, &TrafficConfig { write_rate: 0, writer_count: 12, ..Default::default() }).await?;
    while get_lsn()? < load_end_lsn + wal_bytes {
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    println!(
        "{} bytes of WAL per transaction",
        (get_lsn()? - load_end_lsn) / traffic.stop().await.counters.commit_count
    );
    println!("database grew to {}", server.run_sql("SELECT pg_size_pretty(pg_database_size('postgres'))")?);
    let mut recording = Recording { start_lsn, load_end_lsn, traffic_end_lsn: get_lsn()?, updated_tables: Vec::new() };
    for count in [10, 100_000] {
        let create = format!("CREATE TABLE t{count} AS SELECT 0 AS n; SELECT pg_relation_filenode('t{count}')");
        let output = server.run_sql(&create)?;
        let relation = output.lines().last().unwrap_or_default().parse().map_err(Error::internal)?;
        let first_lsn = get_lsn()?;
        server.run_sql(&format!(
            "DO $$ BEGIN FOR i IN 1..{count} LOOP UPDATE t{count} SET n = i; COMMIT; END LOOP; END $$"
        ))?;
        recording.updated_tables.push((count, relation, first_lsn, get_lsn()?));
    }

    fs::create_dir_all(directory)?;
    let mut output = File::create(directory.join(WAL_FILE))?;
    let mut lsn = start_lsn;
    let end_lsn = get_lsn()?;
    while lsn < end_lsn {
        let name = SegmentSize::DEFAULT.format_file_name(1, lsn);
        let mut segment = File::open(server.get_data_directory().join("pg_wal").join(name))?;
        segment.seek(SeekFrom::Start(lsn - SegmentSize::DEFAULT.get_segment_start(lsn)))?;
        lsn += std::io::copy(&mut segment.take(end_lsn - lsn), &mut output)?;
    }
    Ok(fs::write(directory.join(HEADER_FILE), postcard::to_stdvec(&recording).map_err(Error::internal)?)?)
}

pub fn open_recording(directory: &Path) -> Result<(Recording, File)> {
    let recording = postcard::from_bytes(&fs::read(directory.join(HEADER_FILE))?).map_err(Error::invalid_input)?;
    Ok((recording, File::open(directory.join(WAL_FILE))?))
}
