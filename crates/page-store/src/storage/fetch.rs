//! Ranged reads on behalf of readers: parallel, coalesced, and shared between readers that miss the same chunk.

use std::collections::BTreeMap;
use std::sync::Arc;

use branchline_types::{Error, Result};
use bytes::Bytes;
use foldhash::HashMap;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use super::disk_cache::{CHUNK_BYTES, ChunkKey, get_chunk_indexes, intersect_chunk};
use super::{Extent, LayerSection, Storage};

/// Reading this many unneeded chunks costs less than another request.
const MAX_GAP_CHUNKS: u32 = 4;
/// 2 MB take about as long as the time to first byte, so longer ranges are faster as parallel requests.
const MAX_REQUEST_CHUNKS: u32 = 32;
const MAX_CONCURRENT_REQUESTS: usize = 256;

/// A request that is in flight, or whose result is not yet in the disk cache.
#[derive(Clone)]
struct Request {
    first_chunk_index: u32,
    response: Shared<BoxFuture<'static, Result<Bytes>>>,
}

pub(super) struct ChunkReads {
    requests: Mutex<HashMap<ChunkKey, Request>>,
    permits: Semaphore,
}

impl Default for ChunkReads {
    fn default() -> Self {
        Self { requests: Mutex::default(), permits: Semaphore::new(MAX_CONCURRENT_REQUESTS) }
    }
}

impl Storage {
    /// Reads sections from the object store in one parallel round and caches them. The result is in input order.
    pub async fn fetch_sections<T: LayerSection>(self: &Arc<Self>, extents: &[Extent]) -> Result<Vec<Arc<T>>> {
        let requests = self.start_requests(extents);
        let mut sections = Vec::with_capacity(extents.len());
        for extent in extents {
            let mut bytes = Vec::with_capacity(extent.range.len());
            for chunk_index in get_chunk_indexes(&extent.range) {
                let request = &requests[&(extent.object.id, chunk_index)];
                let response = request.response.clone().await?;
                let chunk = response.get(((chunk_index - request.first_chunk_index) * CHUNK_BYTES) as usize..);
                // If the object is truncated, the section stays short and fails its checksum.
                let part = chunk.and_then(|chunk| chunk.get(intersect_chunk(&extent.range, chunk_index)));
                bytes.extend_from_slice(part.unwrap_or_default());
            }
            let section = self.decode_extent(extent, &bytes).inspect_err(|_| self.forget_requests(extent))?;
            sections.push(self.cache_section(extent.get_address(), section));
        }
        Ok(sections)
    }

    /// Returns sections from the caches or the object store, in no particular order.
    pub async fn load_sections<T: LayerSection>(self: &Arc<Self>, mut extents: Vec<Extent>) -> Result<Vec<Arc<T>>> {
        let mut sections = Vec::new();
        extents.retain(|extent| self.get_cached_section(extent).map(|section| sections.push(section)).is_none());
        sections.extend(self.fetch_sections(&extents).await?);
        Ok(sections)
    }

    /// Returns the request that covers each chunk of the extents.
    fn start_requests(self: &Arc<Self>, extents: &[Extent]) -> HashMap<ChunkKey, Request> {
        let chunks: BTreeMap<ChunkKey, &Extent> = (extents.iter())
            .flat_map(|extent| get_chunk_indexes(&extent.range).map(move |index| ((extent.object.id, index), extent)))
            .collect();
        let mut requests = self.chunk_reads.requests.lock();
        let mut new_extents: Vec<Extent> = Vec::new();
        for (&(_, chunk_index), &extent) in chunks.iter().filter(|(chunk, _)| !requests.contains_key(chunk)) {
            let range = chunk_index * CHUNK_BYTES..(chunk_index + 1).saturating_mul(CHUNK_BYTES);
            match new_extents.last_mut() {
                Some(last)
                    if last.object == extent.object
                        && range.start - last.range.end <= MAX_GAP_CHUNKS * CHUNK_BYTES
                        && range.end - last.range.start <= MAX_REQUEST_CHUNKS * CHUNK_BYTES =>
                {
                    last.range.end = range.end;
                }
                _ => new_extents.push(Extent { range, ..*extent }),
            }
        }
        for extent in new_extents {
            let request = self.spawn_request(extent.clone());
            requests.extend(get_chunk_indexes(&extent.range).map(|index| ((extent.object.id, index), request.clone())));
        }
        chunks.into_keys().map(|chunk| (chunk, requests[&chunk].clone())).collect()
    }

    /// The request runs in its own task, so that it completes for other readers if its first reader is cancelled.
    fn spawn_request(self: &Arc<Self>, extent: Extent) -> Request {
        let (sender, receiver) = oneshot::channel();
        let first_chunk_index = extent.range.start / CHUNK_BYTES;
        let storage = self.clone();
        self.runtime.spawn(async move {
            let _permit = storage.chunk_reads.permits.acquire().await;
            let result = storage.read_stored_extent(&extent).await;
            let Ok(bytes) = result.clone() else {
                storage.forget_requests(&extent);
                return drop(sender.send(result));
            };
            drop(sender.send(result));
            let (writer, object_id) = (storage.clone(), extent.object.id);
            drop(
                storage.runtime.spawn_blocking(move || writer.cache_chunks(object_id, first_chunk_index, &bytes)).await,
            );
            storage.forget_requests(&extent);
        });
        let response =
            receiver.map(|result| result.unwrap_or_else(|_| Err(Error::unavailable("the node is stopping"))));
        Request { first_chunk_index, response: response.boxed().shared() }
    }

    fn forget_requests(&self, extent: &Extent) {
        let mut requests = self.chunk_reads.requests.lock();
        for chunk_index in get_chunk_indexes(&extent.range) {
            requests.remove(&(extent.object.id, chunk_index));
        }
    }
}
