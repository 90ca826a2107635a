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
use crate::ReadClass;

/// Reading this many unneeded chunks costs less than another request.
const MAX_GAP_CHUNKS: u32 = 4;
/// 2 MB take about as long as the time to first byte, so longer ranges are faster as parallel requests.
const MAX_REQUEST_CHUNKS: u32 = 32;
/// The chunks that are in flight or wait for the disk cache: 64 MB and 32 MB. At 60 ms for a large request, the
/// background can read 500 MB/s, and on a slower link its 16 streams still leave a share to each urgent request.
pub(super) const MAX_URGENT_CHUNKS: usize = 1024;
pub(super) const MAX_BACKGROUND_CHUNKS: usize = 512;
/// A smaller request counts as this many chunks, which bounds the connections.
const MIN_CHARGED_CHUNKS: u32 = 3;

/// A request that is in flight, or whose result is not yet in the disk cache.
#[derive(Clone)]
struct Request {
    first_chunk_index: u32,
    response: Shared<BoxFuture<'static, Result<Bytes>>>,
}

/// The requests of one priority. An urgent read never waits for a background request, even for the same chunk.
pub(super) struct ChunkReads {
    requests: Mutex<HashMap<ChunkKey, Request>>,
    chunk_permits: Semaphore,
    class: ReadClass,
}

impl ChunkReads {
    pub fn new(max_chunk_count: usize, class: ReadClass) -> Arc<Self> {
        Arc::new(Self { requests: Mutex::default(), chunk_permits: Semaphore::new(max_chunk_count), class })
    }

    fn forget_requests(&self, extent: &Extent) {
        let mut requests = self.requests.lock();
        for chunk_index in get_chunk_indexes(&extent.range) {
            requests.remove(&(extent.object.id, chunk_index));
        }
    }
}

impl Storage {
    /// Reads sections from the object store in one parallel round, through the disk cache. The result is in input order.
    pub async fn fetch_sections<T: LayerSection>(
        self: &Arc<Self>,
        extents: &[Extent],
        class: ReadClass,
    ) -> Vec<Result<Arc<T>>> {
        let reads = if class == ReadClass::Background { &self.background_reads } else { &self.urgent_reads };
        let requests = match class {
            ReadClass::Scan => self.join_readahead(extents),
            _ => self.start_requests(reads, extents),
        };
        let mut sections = Vec::with_capacity(extents.len());
        for extent in extents {
            let receive_section = async {
                let mut bytes = Vec::with_capacity(extent.range.len());
                for chunk_index in get_chunk_indexes(&extent.range) {
                    let request = &requests[&(extent.object.id, chunk_index)];
                    let response = request.response.clone().await?;
                    let chunk = response.get(((chunk_index - request.first_chunk_index) * CHUNK_BYTES) as usize..);
                    // If the object is truncated, the section stays short and fails its checksum.
                    let part = chunk.and_then(|chunk| chunk.get(intersect_chunk(&extent.range, chunk_index)));
                    bytes.extend_from_slice(part.unwrap_or_default());
                }
                self.decode_extent(extent, &bytes).map(Arc::new).inspect_err(|_| reads.forget_requests(extent))
            };
            sections.push(receive_section.await);
        }
        sections
    }

    /// Returns sections for background work, from the caches or the object store, in no particular order.
    pub async fn load_sections<T: LayerSection>(self: &Arc<Self>, mut extents: Vec<Extent>) -> Result<Vec<Arc<T>>> {
        let mut sections = Vec::new();
        extents.retain(|extent| self.get_cached_section(extent).map(|section| sections.push(section)).is_none());
        for (extent, section) in extents.iter().zip(self.fetch_sections::<T>(&extents, ReadClass::Background).await) {
            let section = section?;
            self.cache_section(extent.get_address(), section.clone());
            sections.push(section);
        }
        Ok(sections)
    }

    /// Copies the extents to the disk cache, without waiting.
    pub fn start_readahead(self: &Arc<Self>, mut extents: Vec<Extent>) {
        extents.retain(|extent| !self.is_extent_on_disk(extent) && !self.spool.has_object(extent.object.id));
        self.start_requests(&self.readahead_reads, &extents);
    }

    /// Like `start_requests` for urgent reads, but it shares the requests of the readahead.
    fn join_readahead(self: &Arc<Self>, extents: &[Extent]) -> HashMap<ChunkKey, Request> {
        let (mut requests, mut other_extents) = (HashMap::default(), Vec::new());
        for extent in extents {
            let pending_requests = self.readahead_reads.requests.lock();
            let chunks = get_chunk_indexes(&extent.range).map(|index| (extent.object.id, index));
            match chunks.map(|chunk| Some((chunk, pending_requests.get(&chunk)?.clone()))).collect::<Option<Vec<_>>>() {
                Some(shared_requests) => requests.extend(shared_requests),
                None => other_extents.push(extent.clone()),
            }
        }
        requests.extend(self.start_requests(&self.urgent_reads, &other_extents));
        requests
    }

    /// Returns the request that covers each chunk of the extents.
    fn start_requests(self: &Arc<Self>, reads: &Arc<ChunkReads>, extents: &[Extent]) -> HashMap<ChunkKey, Request> {
        let chunks: BTreeMap<ChunkKey, &Extent> = (extents.iter())
            .flat_map(|extent| get_chunk_indexes(&extent.range).map(move |index| ((extent.object.id, index), extent)))
            .collect();
        let mut requests = reads.requests.lock();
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
            let request = self.spawn_request(reads.clone(), extent.clone());
            requests.extend(get_chunk_indexes(&extent.range).map(|index| ((extent.object.id, index), request.clone())));
        }
        chunks.into_keys().map(|chunk| (chunk, requests[&chunk].clone())).collect()
    }

    /// The request runs in its own task, so that it completes for other readers if its first reader is cancelled.
    fn spawn_request(self: &Arc<Self>, reads: Arc<ChunkReads>, extent: Extent) -> Request {
        let (sender, receiver) = oneshot::channel();
        let first_chunk_index = extent.range.start / CHUNK_BYTES;
        let storage = self.clone();
        self.runtime.spawn(async move {
            let chunk_count = get_chunk_indexes(&extent.range).len() as u32;
            let _permits = reads.chunk_permits.acquire_many(chunk_count.max(MIN_CHARGED_CHUNKS)).await;
            let result = storage.read_stored_extent(&extent, reads.class).await;
            let Ok(bytes) = result.clone() else {
                reads.forget_requests(&extent);
                return drop(sender.send(result));
            };
            drop(sender.send(result));
            let writer = storage.clone();
            let object_id = extent.object.id;
            drop(
                storage.runtime.spawn_blocking(move || writer.cache_chunks(object_id, first_chunk_index, &bytes)).await,
            );
            reads.forget_requests(&extent);
        });
        let response =
            receiver.map(|result| result.unwrap_or_else(|_| Err(Error::unavailable("the node is stopping"))));
        Request { first_chunk_index, response: response.boxed().shared() }
    }
}
