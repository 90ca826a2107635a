//! The checksum of every block of every local file, in a chained hash table in shared memory.
//!
//! Checksums in memory also reveal a lost write and a shortened file, which a checksum inside the block would not.
//! The table's memory is allocated on first use: 8 bytes for each block, in chunks. An absent block has checksum zero.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use branchline_types::Result;
use zerocopy::FromBytes;

use super::sizes::VerifiedSizes;
use crate::SharedServer;
use crate::sync::{ClosedFlag, Lock, LockGuard};

const BLOCKS_PER_CHUNK: u32 = 64;
const BUCKET_COUNT: usize = 1 << 18;
/// Covers 8 TB of files.
pub(crate) const MAX_CHUNK_COUNT: u32 = 1 << 24;
const REMOVAL_LOCK_COUNT: usize = 256;
/// A link is a chunk's index plus one.
const NO_CHUNK: u32 = 0;

#[derive(FromBytes)]
struct Chunk {
    file_id: AtomicU64,
    first_block: AtomicU32,
    /// The next chunk of the bucket, or of the free list.
    next_link: AtomicU32,
    /// All zero in a free chunk, and never all zero in a bucket.
    checksums: [AtomicU64; BLOCKS_PER_CHUNK as usize],
}

/// `lock` protects the list and its chunks.
#[derive(FromBytes)]
struct ChunkList {
    lock: Lock,
    first_link: AtomicU32,
}

#[derive(FromBytes)]
pub(crate) struct ChecksumTable {
    free_list: ChunkList,
    /// Chunks from this index on were never used. The free list's lock protects both counts.
    touched_chunk_count: AtomicU32,
    used_chunk_count: AtomicU32,
    removal_locks: [Lock; REMOVAL_LOCK_COUNT],
    pub(super) verified_sizes: VerifiedSizes,
    buckets: [ChunkList; BUCKET_COUNT],
    chunks: [Chunk; MAX_CHUNK_COUNT as usize],
}

impl ChecksumTable {
    fn follow_link(&self, link: &AtomicU32) -> Option<&Chunk> {
        self.chunks.get(link.load(Relaxed).checked_sub(1)? as usize)
    }
}

/// Exclusive access to the checksums of one chunk, and by convention to its blocks on disk.
pub(crate) struct LockedChecksums<'a> {
    table: &'a ChecksumTable,
    closed: &'a ClosedFlag,
    file_id: u64,
    first_block: u32,
    /// Leads to the chunk, or is the end of its bucket.
    link: &'a AtomicU32,
    _guard: LockGuard<'a>,
}

impl LockedChecksums<'_> {
    pub fn get_checksum(&self, block: u32) -> u64 {
        let index = (block - self.first_block) as usize;
        self.table.follow_link(self.link).map_or(0, |chunk| chunk.checksums[index].load(Relaxed))
    }

    /// Returns false if that needs a new chunk, and `max_chunk_count` are in use.
    pub fn set_checksums(&self, blocks: Range<u32>, checksum: u64, max_chunk_count: u32) -> Result<bool> {
        if checksum != 0 && self.link.load(Relaxed) == NO_CHUNK {
            self.allocate_chunk(max_chunk_count)?;
        }
        let Some(chunk) = self.table.follow_link(self.link) else { return Ok(checksum == 0) };
        blocks.for_each(|block| chunk.checksums[(block - self.first_block) as usize].store(checksum, Relaxed));
        if checksum == 0 && chunk.checksums.iter().all(|other| other.load(Relaxed) == 0) {
            let free_list = &self.table.free_list;
            let _guard = free_list.lock.acquire_guard(self.closed)?;
            let own_link = self.link.swap(chunk.next_link.load(Relaxed), Relaxed);
            chunk.next_link.store(free_list.first_link.swap(own_link, Relaxed), Relaxed);
            self.table.used_chunk_count.fetch_sub(1, Relaxed);
        }
        Ok(true)
    }

    fn allocate_chunk(&self, max_chunk_count: u32) -> Result<()> {
        let ChecksumTable { free_list, touched_chunk_count, used_chunk_count, .. } = self.table;
        let _guard = free_list.lock.acquire_guard(self.closed)?;
        if used_chunk_count.load(Relaxed) >= max_chunk_count {
            return Ok(());
        }
        used_chunk_count.fetch_add(1, Relaxed);
        let new_link = match self.table.follow_link(&free_list.first_link) {
            Some(chunk) => free_list.first_link.swap(chunk.next_link.load(Relaxed), Relaxed),
            None => touched_chunk_count.fetch_add(1, Relaxed).wrapping_add(1),
        };
        self.link.store(new_link, Relaxed);
        if let Some(chunk) = self.table.follow_link(self.link) {
            chunk.file_id.store(self.file_id, Relaxed);
            chunk.first_block.store(self.first_block, Relaxed);
            chunk.next_link.store(NO_CHUNK, Relaxed);
        }
        Ok(())
    }
}

fn split_by_chunk(blocks: Range<u32>) -> impl Iterator<Item = Range<u32>> {
    (blocks.start / BLOCKS_PER_CHUNK..blocks.end.div_ceil(BLOCKS_PER_CHUNK))
        .map(move |index| blocks.start.max(index * BLOCKS_PER_CHUNK)..blocks.end.min((index + 1) * BLOCKS_PER_CHUNK))
}

impl SharedServer {
    pub(crate) fn lock_checksums(&self, file_id: u64, block: u32) -> Result<LockedChecksums<'_>> {
        let table = self.get_checksum_table();
        let closed = &self.get_header().closed;
        let first_block = block - block % BLOCKS_PER_CHUNK;
        let bucket = &table.buckets[file_id.wrapping_add((block / BLOCKS_PER_CHUNK).into()) as usize % BUCKET_COUNT];
        let guard = bucket.lock.acquire_guard(closed)?;
        let is_match =
            |chunk: &Chunk| (chunk.file_id.load(Relaxed), chunk.first_block.load(Relaxed)) == (file_id, first_block);
        let mut link = &bucket.first_link;
        while let Some(chunk) = table.follow_link(link).filter(|chunk| !is_match(chunk)) {
            // Users' code can overwrite the links with a cycle, which must not occupy the agent for ever.
            closed.check_open()?;
            link = &chunk.next_link;
        }
        Ok(LockedChecksums { table, closed, file_id, first_block, link, _guard: guard })
    }

    /// A file's blocks and their checksums are removed in two steps, under this lock. Base backups and prefetches hold
    /// no relation lock, so a mismatch proves corruption only under it. Take it before `lock_checksums`.
    pub(crate) fn lock_removals(&self, file_id: u64) -> Result<LockGuard<'_>> {
        let locks = &self.get_checksum_table().removal_locks;
        locks[file_id as usize % REMOVAL_LOCK_COUNT].acquire_guard(&self.get_header().closed)
    }

    pub(crate) fn list_checksums(&self, file_id: u64, blocks: Range<u32>) -> Result<Vec<u64>> {
        let mut checksums = Vec::with_capacity(blocks.len());
        for blocks in split_by_chunk(blocks) {
            let chunk = self.lock_checksums(file_id, blocks.start)?;
            checksums.extend(blocks.map(|block| chunk.get_checksum(block)));
        }
        Ok(checksums)
    }

    pub(crate) fn clear_checksums(&self, file_id: u64, blocks: Range<u32>) -> Result<()> {
        split_by_chunk(blocks)
            .try_for_each(|blocks| self.lock_checksums(file_id, blocks.start)?.set_checksums(blocks, 0, 0).map(drop))
    }
}
