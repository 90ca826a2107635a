//! Reads the source's files over one connection, and verifies them.

use std::sync::Arc;
use std::time::Duration;

use branchline_postgres_format::{
    BLOCKS_PER_SEGMENT_FILE, CONTROL_FILE_PATH, ControlFile, Page, PageHeader, Prepare, RelationPath, compute_crc32c,
};
use branchline_types::{Error, ErrorKind, Lsn, PAGE_SIZE, RelationFork, Result};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::Mutex;

use super::listing::CHUNK_BLOCKS;
use crate::checksum::has_valid_checksum;
use crate::connection::SourceConnection;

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

    /// Verifies the pages whose LSN is below `checksum_limit`. WAL replaces the pages that have changed since the copy
    /// began, which can be torn.
    pub async fn read_chunk(&self, file: RelationFork, first_block: u32, checksum_limit: Lsn) -> Result<Option<Bytes>> {
        let path = RelationPath { file, segment: first_block / BLOCKS_PER_SEGMENT_FILE }.to_string();
        let is_damaged = |&(page, block): &(&Page, u32)| {
            !page.is_new() && page.get_lsn() < checksum_limit && !has_valid_checksum(page, block)
        };
        let find_damage = |contents: &[u8]| {
            let (_, block) = contents.as_chunks().0.iter().zip(first_block..=u32::MAX).find(is_damaged)?;
            Some(format!("block {block} of {path}"))
        };
        let offset = u64::from(first_block % BLOCKS_PER_SEGMENT_FILE) * PAGE_SIZE as u64;
        self.read_verified(&path, Some(offset), find_damage).await
    }
}
