//! Reads the source's files over one connection, and verifies them.

use std::sync::Arc;
use std::time::Duration;

use branchline_postgres_format::{
    BLOCKS_PER_SEGMENT_FILE, CONTROL_FILE_PATH, ControlFile, Page, PageHeader, Prepare, RelationPath, compute_crc32c,
};
use branchline_types::{Error, ErrorKind, Fork, Lsn, PAGE_SIZE, RelationFork, Result};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::Mutex;

use super::listing::CHUNK_BLOCKS;
use crate::checksum::has_valid_checksum;
use crate::connection::{SourceConnection, parse_column};

const WAL_POSITION_QUERY: &str = "SELECT pg_catalog.pg_current_wal_insert_lsn()";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(300);
/// A read can overlap a write of the same bytes, so only contents that are still invalid after these delays are damaged.
const REREAD_DELAYS: [Duration; 3] = [Duration::from_millis(1), Duration::from_millis(100), Duration::from_secs(1)];

/// Clones share the connection. A request that fails or is dropped closes it, so no later request gets its reply.
#[derive(Clone)]
pub struct FileReader(Arc<Mutex<Option<SourceConnection>>>);

impl FileReader {
    pub fn new(connection: Option<SourceConnection>) -> Self {
        Self(Arc::new(Mutex::new(connection)))
    }

    pub async fn is_connected(&self) -> bool {
        self.0.lock().await.is_some()
    }

    pub async fn run_request<T>(
        &self,
        send_request: impl FnOnce(&mut SourceConnection) -> BoxFuture<'_, Result<T>>,
    ) -> Result<T> {
        let mut slot = self.0.lock().await;
        let mut connection = slot.take().ok_or_else(|| Error::unavailable("a connection to the source has failed"))?;
        let result = tokio::time::timeout(REQUEST_TIMEOUT, send_request(&mut connection)).await;
        let value = result
            .map_err(|_| Error::unavailable(format!("the source did not answer within {REQUEST_TIMEOUT:?}")))??;
        *slot = Some(connection);
        Ok(value)
    }

    /// glibc keeps freed memory in proportion to the largest block that it has freed. Without such a block, the backend
    /// faults in its buffers again for each chunk, which costs most of the source's CPU time (journal/import.md).
    pub async fn enlarge_backend_heap(&self) -> Result<()> {
        self.run_request(|connection| connection.read_file_range("PG_VERSION", 0, 16 << 20).boxed()).await.map(drop)
    }

    /// Reads the whole file, or the chunk at `offset`. `find_damage` names the part whose checksum is wrong.
    async fn read_verified(
        &self,
        path: &str,
        offset: Option<u64>,
        find_damage: impl Fn(&[u8]) -> Option<String>,
    ) -> Result<Option<Bytes>> {
        let mut delays = REREAD_DELAYS.into_iter();
        loop {
            let request_path = path.to_owned();
            let read = self.run_request(|connection| {
                async move {
                    match offset {
                        Some(offset) => {
                            connection.read_file_range(&request_path, offset, CHUNK_BLOCKS as usize * PAGE_SIZE).await
                        }
                        None => connection.read_file(&request_path).await,
                    }
                }
                .boxed()
            });
            let contents = read.await?;
            let Some(damage) = contents.as_deref().and_then(&find_damage) else { return Ok(contents) };
            let build_error = || Error::corruption(format!("the source has a wrong checksum in {damage}"));
            tokio::time::sleep(delays.next().ok_or_else(build_error)?).await;
        }
    }

    /// Returns `None` if the source has deleted the file, which is not a relation.
    pub async fn read_file(&self, path: &str) -> Result<Option<Bytes>> {
        let is_valid = |contents: &[u8]| match path {
            CONTROL_FILE_PATH => {
                ControlFile::parse(contents).err().is_none_or(|error| error.kind != ErrorKind::Corruption)
            }
            _ if path.starts_with(Prepare::PATH_PREFIX) => {
                contents.split_last_chunk().is_some_and(|(state, crc)| compute_crc32c(state).to_le_bytes() == *crc)
            }
            _ => true,
        };
        self.read_verified(path, None, |contents| (!is_valid(contents)).then(|| path.to_owned())).await
    }

    /// Verifies every page, because a damaged one can have any LSN. The WAL replaces those that have changed since `start_lsn`.
    pub async fn read_chunk(
        &self,
        file: RelationFork,
        first_block: u32,
        start_lsn: Lsn,
        has_checksums: bool,
    ) -> Result<Option<Bytes>> {
        let path = RelationPath { file, segment: first_block / BLOCKS_PER_SEGMENT_FILE }.to_string();
        let is_damaged = |&(page, block): &(&Page, u32)| has_checksums && !has_valid_checksum(page, block);
        let find_damage = |contents: &[u8]| {
            let (_, block) = iterate_used_pages(contents, first_block).find(is_damaged)?;
            Some(format!("block {block} of {path}"))
        };
        let offset = u64::from(first_block % BLOCKS_PER_SEGMENT_FILE) * PAGE_SIZE as u64;
        let contents = self.read_verified(&path, Some(offset), find_damage).await?;
        let pages = iterate_used_pages(contents.as_deref().unwrap_or_default(), first_block);
        // Redo ignores the LSN of a free-space map.
        if let Some((page_lsn, block)) = pages.map(|(page, block)| (page.get_lsn(), block)).max()
            && page_lsn > start_lsn
            && file.fork != Fork::FreeSpaceMap
        {
            self.check_page_lsn(page_lsn, &format!("block {block} of {path}")).await?;
            return Ok(contents.map(|contents| limit_page_lsns(contents, start_lsn)));
        }
        Ok(contents)
    }

    pub async fn fetch_wal_position(&self) -> Result<Lsn> {
        let rows = self.run_request(|connection| connection.run_command(WAL_POSITION_QUERY).boxed()).await?;
        parse_column(rows.first(), 0)
    }

    /// The source logs no image of a page whose LSN is beyond its WAL, and redo would skip every later change of that page.
    async fn check_page_lsn(&self, page_lsn: Lsn, page_name: &str) -> Result<()> {
        match self.fetch_wal_position().await? {
            wal_lsn if page_lsn <= wal_lsn => Ok(()),
            wal_lsn => Err(Error::corruption(format!(
                "{page_name} on the source has the LSN {page_lsn}, which is beyond its WAL at {wal_lsn}; the page is \
                damaged, or the source has run pg_resetwal and needs a dump and restore"
            ))),
        }
    }
}

/// The changes of all-visible flags and bits can lack an image, so redo must not skip them for a wrong LSN. They can be
/// repeated, and `verify_page_images` requires an image before any other change. An index keeps its LSNs, which GiST compares.
fn limit_page_lsns(contents: Bytes, start_lsn: Lsn) -> Bytes {
    let mut contents = Vec::from(contents);
    for page in contents.as_chunks_mut::<PAGE_SIZE>().0 {
        if page.get_lsn() > start_lsn && page.get_special() == PAGE_SIZE {
            page.set_lsn(start_lsn);
        }
    }
    contents.into()
}

fn iterate_used_pages(contents: &[u8], first_block: u32) -> impl Iterator<Item = (&Page, u32)> {
    contents.as_chunks().0.iter().zip(first_block..=u32::MAX).filter(|(page, _): &(&Page, u32)| !page.is_new())
}
