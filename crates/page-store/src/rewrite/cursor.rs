//! Reads a run in key order on a job's thread, with read-ahead.

use std::ops::Range;
use std::sync::Arc;

use branchline_types::{Error, Key, Result};
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};

use super::Job;
use super::job::{convert_join_error, retry_request};
use crate::ReadClass;
use crate::format::block::Block;
use crate::format::history::HistorySegment;
use crate::format::index::Index;
use crate::key_range::KeyRange;
use crate::storage::{Extent, Storage};

const REQUEST_BYTES: u32 = 2 << 20;
const MAX_CONCURRENT_REQUESTS: usize = 4;

#[derive(Clone, Copy)]
pub(crate) enum Source {
    /// The caches, and the object store for what they lack. The caches are not filled.
    Nearest,
    ObjectStore,
}

impl Source {
    /// The read is a task of its own, so that it progresses while the job computes.
    fn spawn_read(self, storage: &Arc<Storage>, extent: &Extent) -> impl Future<Output = Result<Bytes>> + use<> {
        let reader = storage.clone();
        let extent = extent.clone();
        let task = storage.runtime.spawn(async move {
            match self {
                Self::Nearest => retry_request(|| reader.read_transient_extent(&extent)).await,
                Self::ObjectStore => retry_request(|| reader.read_stored_extent(&extent, ReadClass::Background)).await,
            }
        });
        async { task.await.map_err(convert_join_error)? }
    }

    /// Returns the index, and its section.
    pub(super) fn read_index(
        self,
        storage: &Arc<Storage>,
        extent: Extent,
    ) -> impl Future<Output = Result<(Index, Bytes)>> + use<> {
        let (read, storage) = (self.spawn_read(storage, &extent), storage.clone());
        async move {
            let bytes = read.await?;
            if let Ok(index) = storage.decode_extent(&extent, &bytes) {
                return Ok((index, bytes));
            }
            // The bytes may have come from a damaged disk cache.
            let bytes = Self::ObjectStore.spawn_read(&storage, &extent).await?;
            Ok((storage.decode_extent(&extent, &bytes)?, bytes))
        }
    }
}

/// Consecutive blocks of one partition, which one request reads.
struct BlockGroup {
    index: Arc<Index>,
    block_indexes: Range<usize>,
    extent: Extent,
}

fn group_blocks(index: Arc<Index>, index_extent: &Extent, keys: KeyRange) -> Vec<Result<BlockGroup>> {
    let mut groups: Vec<BlockGroup> = Vec::new();
    for block_index in index.find_blocks(keys) {
        let range = index.get_block_range(block_index);
        match groups.last_mut().filter(|group| range.end - group.extent.range.start <= REQUEST_BYTES) {
            Some(group) => (group.block_indexes.end, group.extent.range.end) = (block_index + 1, range.end),
            None => groups.push(BlockGroup {
                index: index.clone(),
                block_indexes: block_index..block_index + 1,
                extent: Extent { range, ..*index_extent },
            }),
        }
    }
    groups.into_iter().map(Ok).collect()
}

struct Position {
    index: Arc<Index>,
    block: Block,
    first_key_index: usize,
    entry_index: usize,
}

pub(crate) struct RunCursor<'a> {
    job: &'a Job,
    groups: BoxStream<'static, Result<(BlockGroup, Bytes)>>,
    /// Its `block_indexes` are the blocks that are not yet decoded.
    group: Option<(BlockGroup, Bytes)>,
    position: Option<Position>,
    key: Option<Key>,
}

impl<'a> RunCursor<'a> {
    /// Covers the blocks that can hold `keys`, in the partitions with the given indexes. Those blocks can hold other keys
    /// too. Call `advance_cursor` to reach the first entry.
    pub fn new(job: &'a Job, index_extents: Vec<Extent>, keys: KeyRange, source: Source) -> Self {
        let index_storage = job.branch.get_storage().clone();
        let block_storage = job.branch.get_storage().clone();
        let read_index = move |extent: Extent| {
            let read = source.read_index(&index_storage, extent.clone());
            async move { Ok(stream::iter(group_blocks(Arc::new(read.await?.0), &extent, keys))) }
        };
        let read_group = move |group: BlockGroup| {
            let read = source.spawn_read(&block_storage, &group.extent);
            async move { Ok((group, read.await?)) }
        };
        let groups = stream::iter(index_extents).map(read_index).buffered(MAX_CONCURRENT_REQUESTS);
        let groups =
            groups.map_err(|error: Error| error).try_flatten().map_ok(read_group).try_buffered(MAX_CONCURRENT_REQUESTS);
        Self { job, groups: groups.boxed(), group: None, position: None, key: None }
    }

    /// Returns `None` at the end of the run.
    pub fn get_key(&self) -> Option<&Key> {
        self.key.as_ref()
    }

    /// A key whose history spans several blocks has one entry for each.
    pub fn get_entry(&self) -> Option<(Key, HistorySegment<'_>)> {
        let position = self.position.as_ref()?;
        self.key.zip(position.block.get_history(position.entry_index))
    }

    pub fn advance_cursor(&mut self) -> Result<()> {
        match &mut self.position {
            Some(position) if position.entry_index + 1 < position.block.get_entry_count() => position.entry_index += 1,
            _ => self.position = self.decode_next_block()?,
        }
        self.key = (self.position.as_ref()).and_then(|at| at.index.get_key(at.first_key_index + at.entry_index));
        Ok(())
    }

    fn decode_next_block(&mut self) -> Result<Option<Position>> {
        if self.group.as_ref().is_none_or(|(group, _)| group.block_indexes.is_empty()) {
            self.group = self.job.block_on(self.groups.try_next())?;
        }
        let Some((group, bytes)) = &mut self.group else { return Ok(None) };
        let block_index = group.block_indexes.next().expect("a group has at least one block");
        let extent = Extent { range: group.index.get_block_range(block_index), ..group.extent };
        let start = (extent.range.start - group.extent.range.start) as usize;
        let section = bytes.get(start..start + extent.range.len()).unwrap_or_default();
        let storage = self.job.branch.get_storage();
        let block: Block = match storage.decode_extent(&extent, section) {
            Ok(block) => block,
            Err(_) => {
                // The group may have come from a damaged disk cache.
                *bytes = self.job.block_on(Source::ObjectStore.spawn_read(storage, &group.extent))?;
                storage.decode_extent(&extent, bytes.get(start..start + extent.range.len()).unwrap_or_default())?
            }
        };
        let first_key_index = group.index.get_first_key_index(block_index);
        let last_key =
            block.get_entry_count().checked_sub(1).and_then(|last| group.index.get_key(first_key_index + last));
        if last_key.is_none() {
            return Err(Error::corruption(format!("the block at {extent:?} does not match its index")));
        }
        Ok(Some(Position { index: group.index.clone(), block, first_key_index, entry_index: 0 }))
    }
}
