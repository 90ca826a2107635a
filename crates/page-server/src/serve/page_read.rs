//! Batched page reads.

use std::sync::Arc;
use std::time::Instant;

use branchline_page_protocol::{MAX_BATCH_PAGES, Page, ReadRequest, encode_page_reply};
use branchline_page_store::{CachedRead, ReadClass, Value};
use branchline_types::{Error, HashRange, Key, Lsn, PAGE_SIZE, Result};
use branchline_wire::Scope;
use futures::future::try_join_all;
use tokio::runtime::Handle;

use crate::attachment::Attachments;
use crate::keys::{build_length_error, is_key_in_shard, is_page_key};
use crate::shard::{AttachedShard, OpenBranch, ShardRole};

/// A larger request is part of a scan.
const MAX_DEMAND_PAGES: usize = 7;
/// Background requests that wait for the object store. Each holds a few megabytes.
pub const MAX_DEFERRED_BACKGROUND_READS: usize = 64;

fn classify_request(request: &ReadRequest) -> ReadClass {
    match request.keys.len() {
        _ if request.is_background => ReadClass::Background,
        ..=MAX_DEMAND_PAGES => ReadClass::Demand,
        _ => ReadClass::Scan,
    }
}

pub fn check_request(request: &ReadRequest, scope: Scope) -> Result<()> {
    let ReadRequest { lsn, not_modified_since, keys, .. } = request;
    scope.check_branch(request.branch)?;
    if not_modified_since > lsn {
        return Err(Error::invalid_input(format!("not_modified_since={not_modified_since} is after lsn={lsn}")));
    }
    if !(1..=MAX_BATCH_PAGES).contains(&keys.len()) {
        return Err(Error::invalid_input(format!("a read has {} keys, expected 1 to {MAX_BATCH_PAGES}", keys.len())));
    }
    match keys.iter().find(|key| !is_page_key(key)) {
        Some(key) => Err(Error::invalid_input(format!("{key:?} is not a page"))),
        None => Ok(()),
    }
}

/// Any LSN in the request's range gives the same pages. The latest one is the cheapest, and is never cleaned up.
fn select_read_lsn(request: &ReadRequest, branch: &OpenBranch) -> Lsn {
    branch.store.get_last_lsn().clamp(request.not_modified_since, request.lsn)
}

/// The pages of one reply. A connection reuses its buffers.
#[derive(Default)]
pub struct PageBatch {
    /// The least LSN at which a page was read.
    lsn: Lsn,
    is_compressed: bool,
    /// Each key with its version, or `None` if the page is absent.
    versions: Vec<(Key, Option<Lsn>)>,
    /// At least as long as `versions`. The buffer of a present page has `PAGE_SIZE` bytes.
    buffers: Vec<Vec<u8>>,
}

impl PageBatch {
    fn reset_for(&mut self, request: &ReadRequest) {
        (self.lsn, self.is_compressed) = (Lsn::MAX, request.is_compressed);
        self.versions.clear();
        self.versions.extend(request.keys.iter().map(|&key| (key, None)));
        self.buffers.resize_with(self.buffers.len().max(request.keys.len()), Vec::new);
    }

    /// Reads on the calling thread. Returns false if anything would wait or fail; `read_pages` then gives the answer.
    pub fn read_cached_pages(&mut self, attachments: &Attachments, request: &ReadRequest) -> bool {
        self.reset_for(request);
        let mut page_count = 0;
        let database = request.branch.get_database();
        let shards = attachments.get_shards(database);
        let replicas = attachments.node.replicas.list_shards(database);
        // Each key must be counted once, so of overlapping shards only the first counts.
        let mut ranges = Vec::<HashRange>::new();
        for shard in replicas.iter().chain(shards.iter()) {
            let range = shard.filter.range;
            if ranges.iter().any(|earlier| earlier.first <= range.last && range.first <= earlier.last) {
                continue;
            }
            ranges.extend((shard.role == ShardRole::Replica).then_some(range));
            let pages = self.versions.iter_mut().zip(&mut self.buffers);
            let mut pages = pages.filter(|((key, _), _)| is_key_in_shard(key, &shard.filter)).peekable();
            if pages.peek().is_none() {
                continue;
            }
            let Some(branch) = shard.get_open_branch(request.branch) else { return false };
            let lsn = select_read_lsn(request, &branch);
            if lsn < branch.min_lsn || !branch.store.has_reached_lsn(lsn) {
                return false;
            }
            self.lsn = self.lsn.min(lsn);
            let mut reader = branch.store.create_cached_reader(classify_request(request));
            for ((key, version), buffer) in pages {
                match reader.read_value(key, lsn, buffer) {
                    Ok(CachedRead::Found(found)) if buffer.len() == PAGE_SIZE => *version = Some(found.lsn),
                    Ok(CachedRead::Absent) => {}
                    _ => return false,
                }
                page_count += 1;
            }
        }
        let is_complete = page_count == request.keys.len();
        if is_complete {
            attachments.node.metrics.pages_read.inc_by(page_count as u64);
        }
        is_complete
    }

    pub fn encode_reply(&self, frame: &mut Vec<u8>) {
        let pages = self.versions.iter().zip(&self.buffers).map(|(&(key, version), buffer)| Page {
            key,
            version: version.unwrap_or_default(),
            contents: version.map(|_| buffer.as_slice().try_into().expect("the length was checked at the read")),
        });
        encode_page_reply(frame, self.lsn, &pages.collect::<Vec<_>>(), self.is_compressed);
    }
}

async fn read_shard_pages(
    shard: &Arc<AttachedShard>,
    request: &ReadRequest,
    keys: &[Key],
) -> Result<(Lsn, Vec<Option<Value>>)> {
    let branch = shard.open_branch(request.branch).await?;
    let lsn = select_read_lsn(request, &branch);
    shard.wait_for_lsn(&branch, lsn).await?;
    let _permit = if request.is_background { shard.node.background_read_permits.acquire().await.ok() } else { None };
    // Cleanup can have passed `not_modified_since` during the wait.
    let lsn = select_read_lsn(request, &branch);
    branch.check_read_lsn(lsn)?;
    let values = match classify_request(request) {
        // Redo and reads of the disk cache do not yield. On the runtime's threads, a warming's batches would delay
        // ingest, new connections and every demand read that waits for an LSN or the object store.
        ReadClass::Background => {
            let branch = branch.clone();
            let keys = keys.to_vec();
            let read_values =
                move || Handle::current().block_on(branch.store.read_values(&keys, lsn, ReadClass::Background));
            tokio::task::spawn_blocking(read_values).await.map_err(Error::unavailable)?
        }
        class => branch.store.read_values(keys, lsn, class).await,
    };
    Ok((lsn, values.inspect_err(|error| shard.inspect_error(branch.id, error))?))
}

/// Reads from all involved shards concurrently.
pub async fn read_pages(attachments: &Attachments, request: ReadRequest) -> Result<PageBatch> {
    let start_time = Instant::now();
    let mut groups = Vec::new();
    let mut unassigned_indexes: Vec<_> = (0..request.keys.len()).collect();
    while let Some(&index) = unassigned_indexes.first() {
        let holds_page = |shard: &AttachedShard, index: usize| is_key_in_shard(&request.keys[index], &shard.filter);
        let ReadRequest { branch, not_modified_since, .. } = request;
        let shard =
            attachments.find_readable_shard(branch, not_modified_since, |shard| holds_page(shard, index)).await?;
        let indexes: Vec<_> = unassigned_indexes.extract_if(.., |index| holds_page(&shard, *index)).collect();
        let keys: Vec<_> = indexes.iter().map(|&index| request.keys[index]).collect();
        groups.push((shard, indexes, keys));
    }
    let reads = groups.iter().map(|(shard, _, keys)| shard.run_while_attached(read_shard_pages(shard, &request, keys)));
    let mut batch = PageBatch::default();
    batch.reset_for(&request);
    for ((lsn, values), (_, indexes, _)) in try_join_all(reads).await?.into_iter().zip(&groups) {
        batch.lsn = batch.lsn.min(lsn);
        for (value, &index) in values.into_iter().zip(indexes) {
            let Some(Value { version, bytes }) = value else { continue };
            if bytes.len() != PAGE_SIZE {
                return Err(build_length_error(&request.keys[index], bytes.len()));
            }
            (batch.versions[index].1, batch.buffers[index]) = (Some(version.lsn), bytes);
        }
    }
    let ReadRequest { not_modified_since, lsn, .. } = request;
    assert!(
        (not_modified_since..=lsn).contains(&batch.lsn),
        "read at {}, outside {not_modified_since}..={lsn}",
        batch.lsn
    );
    attachments.node.metrics.pages_read.inc_by(request.keys.len() as u64);
    attachments.node.metrics.deferred_read_seconds.observe(start_time.elapsed().as_secs_f64());
    Ok(batch)
}
