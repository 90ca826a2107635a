//! Storing a data directory as a root branch's first state.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;
use std::time::Duration;

use branchline_postgres_format::{BLOCKS_PER_SEGMENT_FILE, CONTROL_FILE_PATH, RelationPath};
use branchline_types::{BranchId, Error, HashRange, Key, Lsn, PAGE_SIZE, RelationFork, Result, ResultExt};
use branchline_wire::Credential;
use branchline_wire::blocking::Connection;

use crate::messages::ByteString;
use crate::slru::parse_slru_path;
use crate::{
    ImportId, ImportItem, MAX_BATCH_PAGES, MAX_PENDING_REQUESTS, MAX_SMALL_FILE_BYTES, Request, ShardRoutes,
    ShardTarget,
};

/// A reply can wait for the upload of a layer.
const REPLY_TIMEOUT: Duration = Duration::from_secs(300);

struct ShardImport {
    connection: Connection,
    pending_count: usize,
}

impl ShardImport {
    fn send_request(&mut self, request: &Request) -> Result<()> {
        self.receive_replies(MAX_PENDING_REQUESTS - 1)?;
        self.pending_count += 1;
        self.connection.writer.send_message(request)
    }

    fn receive_replies(&mut self, max_pending_count: usize) -> Result<()> {
        while self.pending_count > max_pending_count {
            self.pending_count -= 1;
            self.connection.reader.receive_message::<Result<()>>()??;
        }
        Ok(())
    }
}

/// Streams files to their shards. A shard's part is invisible until it is complete and durable.
pub struct Importer {
    routes: ShardRoutes,
    shards: Vec<ShardImport>,
    buffer: Vec<u8>,
}

/// Tells whether storage keeps a file that is not a relation. The others are disposable, or the compute agent generates them.
pub fn is_stored_file(path: &str) -> bool {
    let (directory, name) = path.rsplit_once('/').unwrap_or(("", path));
    matches!(
        path,
        CONTROL_FILE_PATH | "postgresql.auto.conf" | "pg_stat/pgstat.stat" | "pg_logical/replorigin_checkpoint"
    ) || matches!(name, "PG_VERSION" | "pg_filenode.map")
        || directory == "pg_twophase"
        || parse_slru_path(path).is_some()
        || path == crate::TIMELINE_HISTORY_PATH
}

impl Importer {
    /// `lsn` is where the branch's log will start. `credential` has the scope of a node.
    pub fn begin_import(
        routes: &ShardRoutes,
        credential: &Credential,
        branch: BranchId,
        lsn: Lsn,
        id: ImportId,
    ) -> Result<Self> {
        Self::connect(routes, credential, |range| Request::BeginImport(ShardTarget { branch, range, lsn }, id))
    }

    /// Begins one [part](Request::BeginImportPart) of the import that `begin_import` completes with the same arguments.
    pub fn begin_part(
        routes: &ShardRoutes,
        credential: &Credential,
        branch: BranchId,
        lsn: Lsn,
        id: ImportId,
    ) -> Result<Self> {
        Self::connect(routes, credential, |range| Request::BeginImportPart(ShardTarget { branch, range, lsn }, id))
    }

    fn connect(
        routes: &ShardRoutes,
        credential: &Credential,
        build_request: impl Fn(HashRange) -> Request<'static>,
    ) -> Result<Self> {
        let mut shards = Vec::new();
        for route in &routes.shards {
            let mut shard =
                ShardImport { connection: Connection::connect(&route.address, credential)?, pending_count: 0 };
            shard.connection.get_socket().set_read_timeout(Some(REPLY_TIMEOUT))?;
            shard.send_request(&build_request(route.range))?;
            shards.push(shard);
        }
        shards.iter_mut().try_for_each(|shard| shard.receive_replies(0))?;
        Ok(Self { routes: routes.clone(), shards, buffer: Vec::new() })
    }

    /// `path` is relative to the data directory. `contents` stays unread for a file that storage does not keep.
    pub fn add_file(&mut self, path: &str, contents: impl Read) -> Result<()> {
        let result = match RelationPath::parse(path.as_bytes()) {
            Some(RelationPath { file, segment }) => self.add_pages(file, segment * BLOCKS_PER_SEGMENT_FILE, contents),
            None => self.add_other_file(path, contents),
        };
        result.add_context(|| format!("importing {path}"))
    }

    fn add_other_file(&mut self, path: &str, mut reader: impl Read) -> Result<()> {
        if !is_stored_file(path) {
            return Ok(());
        }
        // The server refuses a file over the limit.
        self.fill_buffer(&mut reader, MAX_SMALL_FILE_BYTES + 1)?;
        let contents = ByteString(&self.buffer);
        let item = match parse_slru_path(path) {
            Some((slru, number)) => ImportItem::SlruSegment { slru, number, contents },
            None => ImportItem::File { path, contents },
        };
        self.shards[0].send_request(&Request::AddImportItem(item))
    }

    /// Adds consecutive pages of a fork, and extends the fork to their end.
    pub fn add_pages(&mut self, file: RelationFork, start_block: u32, mut reader: impl Read) -> Result<()> {
        let build_range_error =
            || Error::invalid_input(format!("the pages from start_block={start_block} exceed the largest relation"));
        let stripe_blocks = self.routes.stripe_size.0.get();
        let mut first_block = start_block;
        loop {
            let max_page_count = MAX_BATCH_PAGES.min((stripe_blocks - first_block % stripe_blocks) as usize);
            self.fill_buffer(&mut reader, max_page_count * PAGE_SIZE)?;
            // A base backup can end a file inside a page that is being extended. Its WAL rewrites that page.
            let page_count = self.buffer.len() / PAGE_SIZE;
            if page_count == 0 {
                break;
            }
            let item =
                ImportItem::Pages { file, first_block, contents: ByteString(&self.buffer[..page_count * PAGE_SIZE]) };
            let shard_index = self.routes.find_shard(&Key::for_page(file, first_block));
            self.shards[shard_index].send_request(&Request::AddImportItem(item))?;
            first_block = first_block.checked_add(page_count as u32).ok_or_else(build_range_error)?;
        }
        // PostgreSQL leaves empty segment files behind after a truncation.
        if start_block > 0 && first_block == start_block {
            return Ok(());
        }
        self.broadcast_request(&Request::AddImportItem(ImportItem::ForkSize { file, block_count: first_block }))
    }

    fn fill_buffer(&mut self, reader: &mut impl Read, max_length: usize) -> Result<()> {
        self.buffer.clear();
        reader.take(max_length as u64).read_to_end(&mut self.buffer)?;
        Ok(())
    }

    fn broadcast_request(&mut self, request: &Request) -> Result<()> {
        self.shards.iter_mut().try_for_each(|shard| shard.send_request(request))
    }

    /// Returns once every shard has published its layers.
    pub fn finish_import(mut self) -> Result<()> {
        self.broadcast_request(&Request::FinishImport)?;
        self.shards.iter_mut().try_for_each(|shard| shard.receive_replies(0))
    }

    fn add_directory(&mut self, directory: &Path, prefix: &str) -> Result<()> {
        for entry in fs::read_dir(directory).add_context(|| format!("listing {}", directory.display()))? {
            let entry = entry?;
            let path = format!("{prefix}{}", entry.file_name().to_string_lossy());
            if entry.path().is_dir() {
                self.add_directory(&entry.path(), &format!("{path}/"))?;
            } else {
                self.add_file(&path, File::open(entry.path()).add_context(|| format!("opening {path}"))?)?;
            }
        }
        Ok(())
    }
}

/// Imports a cleanly shut down data directory. `lsn` is the end of its shutdown checkpoint record.
///
/// Calls with one `id` are idempotent, also if they overlap.
pub fn import_data_directory(
    routes: &ShardRoutes,
    credential: &Credential,
    branch: BranchId,
    lsn: Lsn,
    id: ImportId,
    directory: &Path,
) -> Result<()> {
    let mut importer = Importer::begin_import(routes, credential, branch, lsn, id)?;
    importer.add_directory(directory, "")?;
    importer.finish_import()
}
