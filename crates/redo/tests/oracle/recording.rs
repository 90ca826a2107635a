//! Runs a workload on stock PostgreSQL, and keeps its initial data directory and its WAL.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use branchline_postgres_format::{
    BLOCKS_PER_SEGMENT_FILE, CONTROL_FILE_PATH, ControlFile, Record, RelationPath, WalDecoder,
};
use branchline_redo::RelationSet;
use branchline_runtime::{PostgresInstallation, StockServer, StopMode, run_command};
use branchline_types::{Lsn, PAGE_SIZE, Result};

pub type Settings<'a> = &'a [(&'a str, &'a str)];

/// A standby needs at least the primary's limits. Background work would make the WAL vary between runs.
pub const COMMON_SETTINGS: Settings = &[
    ("fsync", "off"),
    ("autovacuum", "off"),
    ("max_prepared_transactions", "10"),
    ("wal_keep_size", "100GB"),
    ("max_wal_size", "100GB"),
];

/// Each script runs in its own session, and can use the objects of earlier ones.
const WORKLOAD_SCRIPTS: [&str; 9] = [
    include_str!("workload/heap.sql"),
    include_str!("workload/btree.sql"),
    include_str!("workload/hash.sql"),
    include_str!("workload/gin.sql"),
    include_str!("workload/gist.sql"),
    include_str!("workload/spgist.sql"),
    include_str!("workload/brin.sql"),
    include_str!("workload/generic.sql"),
    include_str!("workload/storage.sql"),
];

pub fn run_workload(server: &StockServer) -> Result<()> {
    WORKLOAD_SCRIPTS.into_iter().try_for_each(|script| server.run_sql(script).map(drop))
}

pub struct Recording {
    /// Stopped after the workload.
    pub server: StockServer,
    pub initial_control: ControlFile,
    /// Start of the last record.
    pub checkpoint_lsn: Lsn,
}

impl Recording {
    pub fn create(
        installation: PostgresInstallation,
        initdb_arguments: &[&str],
        settings: Settings,
        run: impl FnOnce(&StockServer) -> Result<()>,
    ) -> Result<Self> {
        let server = StockServer::create(installation)?;
        server.run_initdb(initdb_arguments)?;
        Self::create_from_server(server, settings, run)
    }

    /// `server` must be shut down.
    pub fn create_from_server(
        server: StockServer,
        settings: Settings,
        run: impl FnOnce(&StockServer) -> Result<()>,
    ) -> Result<Self> {
        let read_control = || ControlFile::parse(&fs::read(server.get_data_directory().join(CONTROL_FILE_PATH))?);
        let initial_control = read_control()?;
        copy_directory(&server.get_data_directory(), &server.get_directory().join("initial"))?;
        server.start_server(&[COMMON_SETTINGS, settings].concat())?;
        run(&server)?;
        server.stop_server(StopMode::Fast)?;
        let checkpoint_lsn = read_control()?.checkpoint_lsn;
        Ok(Self { server, initial_control, checkpoint_lsn })
    }

    pub fn get_initial_directory(&self) -> PathBuf {
        self.server.get_directory().join("initial")
    }

    /// Yields the WAL from the initial checkpoint on, one segment at a time.
    pub fn iterate_wal(&self) -> impl Iterator<Item = Vec<u8>> {
        let ControlFile { segment_size, checkpoint_lsn: mut lsn, .. } = self.initial_control;
        let directory = self.server.get_data_directory().join("pg_wal");
        std::iter::from_fn(move || {
            let mut segment = fs::read(directory.join(segment_size.format_file_name(1, lsn))).ok()?;
            segment.drain(..(lsn - segment_size.get_segment_start(lsn)) as usize);
            lsn += segment.len() as u64;
            Some(segment)
        })
    }

    pub fn visit_records(&self, mut visit: impl FnMut(&Record) -> Result<()>) -> Result<()> {
        let mut decoder = WalDecoder::new(self.initial_control.checkpoint_lsn, self.initial_control.segment_size);
        for segment in self.iterate_wal() {
            let mut input = segment.as_slice();
            while let Some(record) = decoder.decode_record(&mut input)? {
                visit(&record)?;
                if record.start_lsn == self.checkpoint_lsn {
                    return Ok(());
                }
            }
        }
        panic!("the WAL ends at {:?}, before checkpoint_lsn={}", decoder.get_position(), self.checkpoint_lsn);
    }
}

/// Copies the contents of `source` into `target`, which may exist.
pub fn copy_directory(source: &Path, target: &Path) -> Result<()> {
    run_command(Command::new("cp").arg("--archive").arg("--no-target-directory").arg(source).arg(target)).map(drop)
}

/// Reads every relation file of a data directory.
pub fn load_relations(data_directory: &Path) -> Result<RelationSet> {
    let mut relations = RelationSet::default();
    let mut directories = vec![data_directory.to_owned()];
    while let Some(directory) = directories.pop() {
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            let relative_path = path.strip_prefix(data_directory).expect("the walk starts at data_directory");
            if let Some(RelationPath { file, segment }) =
                RelationPath::parse(relative_path.as_os_str().as_encoded_bytes())
            {
                relations.load_pages(
                    file,
                    segment * BLOCKS_PER_SEGMENT_FILE,
                    fs::read(&path)?.as_chunks::<PAGE_SIZE>().0,
                );
            } else if path.is_dir() {
                directories.push(path);
            }
        }
    }
    Ok(relations)
}
