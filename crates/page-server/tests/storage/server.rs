//! Stock PostgreSQL on local files, as the writer of a branch.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use branchline_page_protocol::{
    ImportId, SLRU_SEGMENT_PAGES, SlruSegment, StartState, get_slru_key, import_data_directory,
};
use branchline_postgres_format::*;
use branchline_runtime::{StockServer, install_postgres};
use branchline_types::*;

use crate::harness::{ROOT, Storage, Writer};

const SETTINGS: &[(&str, &str)] = &[
    ("fsync", "off"),
    ("full_page_writes", "off"),
    ("autovacuum", "off"),
    ("shared_buffers", "16MB"),
    ("max_connections", "10"),
    ("max_prepared_transactions", "5"),
    ("track_commit_timestamp", "on"),
    ("allow_in_place_tablespaces", "on"),
    ("wal_keep_size", "4GB"),
];
const EMPTY_DIRECTORIES: &str = "pg_commit_ts pg_dynshmem pg_logical/mappings pg_logical/snapshots pg_notify pg_replslot \
    pg_serial pg_snapshots pg_stat pg_stat_tmp pg_subtrans pg_tblspc pg_twophase pg_wal";

pub struct LoggedRecord {
    pub position: LogPosition,
    pub resource_manager: ResourceManager,
    pub is_commit: bool,
}

pub struct Server {
    pub postgres: StockServer,
    pub branch: BranchId,
    pub writer: Writer,
    /// What `writer` has committed since a test last took it.
    pub logged_wal: Vec<u8>,
    timeline: u32,
}

pub fn initialize_postgres() -> StockServer {
    let postgres = StockServer::create(install_postgres().unwrap()).unwrap();
    postgres.run_initdb(&["--no-data-checksums"]).unwrap();
    postgres
}

fn read_wal(postgres: &StockServer, timeline: u32, start_lsn: Lsn, end_lsn: Lsn) -> Vec<u8> {
    let mut wal = Vec::new();
    let segment_size = SegmentSize::DEFAULT;
    let first_lsn = segment_size.get_segment_start(start_lsn);
    while first_lsn + (wal.len() as u64) < end_lsn {
        let name = segment_size.format_file_name(timeline, first_lsn + wal.len() as u64);
        wal.extend(fs::read(postgres.get_data_directory().join("pg_wal").join(name)).unwrap());
    }
    wal[(start_lsn - first_lsn) as usize..(end_lsn - first_lsn) as usize].to_vec()
}

/// Imports a stopped server as the root branch.
pub fn import_postgres(storage: &Storage, postgres: &StockServer) -> LogPosition {
    let position = try_import(storage, postgres, ImportId(1)).unwrap();
    storage.create_log(ROOT, position);
    position
}

pub fn try_import(storage: &Storage, postgres: &StockServer, id: ImportId) -> Result<LogPosition> {
    let directory = postgres.get_data_directory();
    let control = ControlFile::parse(&fs::read(directory.join(CONTROL_FILE_PATH)).unwrap()).unwrap();
    let mut decoder = WalDecoder::new(control.checkpoint_lsn, control.segment_size);
    let wal = read_wal(postgres, 1, control.checkpoint_lsn, control.checkpoint_lsn + 200);
    decoder.decode_record(&mut &wal[..]).unwrap().unwrap();
    let position = decoder.get_position();
    let credential = storage.context.issue_node_credential();
    import_data_directory(&storage.get_routes(), &credential, ROOT, position.lsn, id, &directory).map(|()| position)
}

fn create_file(directory: &Path, path: &str) -> File {
    let path = directory.join(path);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    File::create(path).unwrap()
}

pub fn list_segment_keys(segment: &SlruSegment) -> Vec<Key> {
    (0..segment.page_count)
        .map(|index| get_slru_key(segment.slru, segment.number * SLRU_SEGMENT_PAGES + index))
        .collect()
}

/// Returns each paged file's path and keys.
pub fn list_paged_files(state: &StartState) -> Vec<(String, Vec<Key>)> {
    let mut files: Vec<_> =
        state.cluster.slru_segments.iter().map(|segment| (segment.format_path(), list_segment_keys(segment))).collect();
    for listing in &state.directories {
        let DatabaseDirectory { tablespace, database } = listing.directory;
        for size in &listing.forks {
            let file =
                RelationFork { relation: RelationId { tablespace, database, number: size.relation }, fork: size.fork };
            let keys: Vec<_> = (0..size.block_count).map(|block| Key::for_page(file, block)).collect();
            files.push((RelationPath { file, segment: 0 }.to_string(), keys.clone()));
            // An unlogged relation starts as a copy of its initialization fork.
            if size.fork == Fork::Init {
                files.push((
                    RelationPath { file: RelationFork { fork: Fork::Main, ..file }, segment: 0 }.to_string(),
                    keys,
                ));
            }
        }
    }
    files
}

/// Starts a server from `state`, the pages at `page_lsn` and the files of a start recipe.
pub fn start_postgres(
    storage: &Storage,
    branch: BranchId,
    state: &StartState,
    page_lsn: Lsn,
    recipe_files: &[SparseFile],
) -> StockServer {
    let postgres = StockServer::create(install_postgres().unwrap()).unwrap();
    let directory = postgres.get_data_directory();
    for path in
        EMPTY_DIRECTORIES.split_whitespace().chain(state.cluster.tablespace_directories.iter().map(String::as_str))
    {
        fs::create_dir_all(directory.join(path)).unwrap();
    }
    fs::write(directory.join("postgresql.conf"), "").unwrap();
    fs::write(directory.join("pg_hba.conf"), "local all all trust").unwrap();
    for file in &state.cluster.files {
        create_file(&directory, &file.path).write_all_at(&file.contents, 0).unwrap();
    }
    let paged_files = list_paged_files(state);
    let keys: Vec<_> = paged_files.iter().flat_map(|(_, keys)| keys.clone()).collect();
    let pages = storage.read_pages(branch, page_lsn, &keys).unwrap();
    for (path, keys) in paged_files {
        let contents: Vec<_> = keys.iter().map(|key| pages[key].as_slice()).collect();
        create_file(&directory, &path).write_all_at(&contents.concat(), 0).unwrap();
    }
    for recipe_file in recipe_files {
        let file = create_file(&directory, &recipe_file.path);
        file.set_len(recipe_file.length).unwrap();
        recipe_file.extents.iter().for_each(|(offset, bytes)| file.write_all_at(bytes, *offset).unwrap());
    }
    postgres.start_server(SETTINGS).unwrap();
    postgres
}

impl Server {
    /// Imports `postgres`, which is stopped, and starts it as the root branch's writer.
    pub fn start_root(storage: &Storage, postgres: StockServer) -> Self {
        import_postgres(storage, &postgres);
        postgres.start_server(SETTINGS).unwrap();
        Self { postgres, branch: ROOT, writer: storage.open_writer(ROOT), logged_wal: Vec::new(), timeline: 1 }
    }

    /// Creates a child at `position`, and starts a server from what storage holds.
    pub fn start_child(&self, storage: &Storage, position: LogPosition) -> Self {
        let branch = storage.create_branch(self.branch, position);
        let state = storage.fetch_state(branch, position.lsn).unwrap();
        let start = build_primary_start(&state.cluster.control, position).unwrap();
        let mut writer = storage.open_writer(branch);
        writer.commit_wal(&start.wal);
        let page_lsn = if state.has_interrupted_drop { start.end.lsn } else { position.lsn };
        let postgres = start_postgres(storage, branch, &state, page_lsn, &start.files);
        Self { postgres, branch, writer, logged_wal: start.wal, timeline: state.cluster.control.checkpoint.timeline }
    }

    pub fn run_sql(&self, sql: &str) -> String {
        self.postgres
            .run_sql(sql)
            .unwrap_or_else(|error| panic!("{error}\n{sql}\n{}", self.postgres.read_log().unwrap()))
    }

    /// Runs `sql`, commits all WAL to the log, and returns the records that were new.
    pub fn log_sql(&mut self, sql: &str) -> Vec<LoggedRecord> {
        self.run_sql(sql);
        let end_lsn = self.run_sql("SELECT pg_logical_emit_message(false, 'test', '', true)").parse().unwrap();
        let wal = read_wal(&self.postgres, self.timeline, self.writer.position.lsn, end_lsn);
        let mut decoder = WalDecoder::resume_at(self.writer.position, SegmentSize::DEFAULT);
        self.writer.commit_wal(&wal);
        self.logged_wal.extend(&wal);
        let mut input = &wal[..];
        let mut records = Vec::new();
        while let Some(record) = decoder.decode_record(&mut input).unwrap() {
            let is_commit =
                matches!(record.decode_event().unwrap(), Event::Completion(completion) if completion.is_commit);
            let resource_manager = record.header.resource_manager;
            records.push(LoggedRecord { position: decoder.get_position(), resource_manager, is_commit });
        }
        records
    }

    pub fn start_child_at_head(&self, storage: &Storage) -> Self {
        self.start_child(storage, self.writer.position)
    }
}
