//! A bounded cache of layer bytes in one unnamed file of fixed-size slots, with CLOCK eviction.
//!
//! It is never synced and never trusted: every section read from it is verified, and any failure is a miss.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use branchline_types::{Result, ResultExt};
use foldhash::HashMap;
use parking_lot::Mutex;

/// The unit of ranged reads and of the disk cache. It adds under 1 ms to an object read at 90 MB/s.
pub(crate) const CHUNK_BYTES: u32 = 64 << 10;

/// An object's identifier and the index of a chunk in it.
pub(crate) type ChunkKey = (u128, u32);

pub(crate) fn get_chunk_indexes(range: &Range<u32>) -> Range<u32> {
    range.start / CHUNK_BYTES..range.end.div_ceil(CHUNK_BYTES)
}

/// Returns the part of `range` that is in a chunk, relative to the start of the chunk.
pub(crate) fn intersect_chunk(range: &Range<u32>, chunk_index: u32) -> Range<usize> {
    let start = chunk_index * CHUNK_BYTES;
    range.start.saturating_sub(start) as usize..(range.end - start).min(CHUNK_BYTES) as usize
}

#[derive(Default)]
struct Slot {
    /// `None` while the slot is free or being written.
    chunk: Option<ChunkKey>,
    /// Increases before each write, so that a reader can detect a write that overlapped its read.
    write_count: u32,
    is_referenced: bool,
}

#[derive(Default)]
struct SlotTable {
    slots: Vec<Slot>,
    slot_indexes: HashMap<ChunkKey, usize>,
    free_slots: Vec<usize>,
    clock_hand: usize,
}

impl SlotTable {
    fn allocate_slot(&mut self, max_slot_count: usize) -> Option<usize> {
        if let Some(slot_index) = self.free_slots.pop() {
            return Some(slot_index);
        }
        if self.slots.len() < max_slot_count {
            self.slots.push(Slot::default());
            return Some(self.slots.len() - 1);
        }
        for _ in 0..2 * self.slots.len() {
            self.clock_hand = (self.clock_hand + 1) % self.slots.len();
            let slot = &mut self.slots[self.clock_hand];
            if !std::mem::take(&mut slot.is_referenced)
                && let Some(chunk) = slot.chunk.take()
            {
                self.slot_indexes.remove(&chunk);
                return Some(self.clock_hand);
            }
        }
        None
    }
}

pub(crate) struct DiskCache {
    file: File,
    max_slot_count: usize,
    table: Mutex<SlotTable>,
}

impl DiskCache {
    pub fn create_cache(directory: &Path, capacity_bytes: u64) -> Result<Self> {
        let file = std::fs::create_dir_all(directory)
            .and_then(|()| tempfile::tempfile_in(directory))
            .add_context(|| format!("cannot create the layer cache in {}", directory.display()))?;
        Ok(Self { file, max_slot_count: (capacity_bytes / u64::from(CHUNK_BYTES)) as usize, table: Mutex::default() })
    }

    pub fn get_capacity_bytes(&self) -> u64 {
        get_slot_offset(self.max_slot_count)
    }

    pub fn has_range(&self, object_id: u128, range: &Range<u32>) -> bool {
        let table = self.table.lock();
        get_chunk_indexes(range).all(|chunk_index| table.slot_indexes.contains_key(&(object_id, chunk_index)))
    }

    /// Returns `None` unless the whole range is cached.
    pub fn read_range(&self, object_id: u128, range: &Range<u32>) -> Option<Vec<u8>> {
        let locations: Vec<_> = {
            let table = &mut *self.table.lock();
            let locate_chunk = |chunk_index| {
                let slot_index = *table.slot_indexes.get(&(object_id, chunk_index))?;
                table.slots[slot_index].is_referenced = true;
                Some((chunk_index, slot_index, table.slots[slot_index].write_count))
            };
            get_chunk_indexes(range).map(locate_chunk).collect::<Option<_>>()?
        };
        let mut bytes = vec![0; range.len()];
        let mut remainder = bytes.as_mut_slice();
        for &(chunk_index, slot_index, _) in &locations {
            let part = intersect_chunk(range, chunk_index);
            let offset = get_slot_offset(slot_index) + part.start as u64;
            if self.file.read_exact_at(remainder.split_off_mut(..part.len())?, offset).is_err() {
                self.evict_range(object_id, range);
                return None;
            }
        }
        let table = self.table.lock();
        locations.iter().all(|&(_, slot_index, count)| table.slots[slot_index].write_count == count).then_some(bytes)
    }

    /// `bytes` starts at a chunk boundary, and ends at one or at the end of the object.
    pub fn write_chunks(&self, object_id: u128, first_chunk_index: u32, bytes: &[u8]) -> std::io::Result<()> {
        for (chunk_index, contents) in (first_chunk_index..).zip(bytes.chunks(CHUNK_BYTES as usize)) {
            let chunk = (object_id, chunk_index);
            let mut table = self.table.lock();
            if table.slot_indexes.contains_key(&chunk) {
                continue;
            }
            let Some(slot_index) = table.allocate_slot(self.max_slot_count) else { break };
            table.slots[slot_index].write_count = table.slots[slot_index].write_count.wrapping_add(1);
            drop(table);
            let result = self.file.write_all_at(contents, get_slot_offset(slot_index));
            let mut table = self.table.lock();
            if result.is_ok() && !table.slot_indexes.contains_key(&chunk) {
                table.slot_indexes.insert(chunk, slot_index);
                table.slots[slot_index].chunk = Some(chunk);
            } else {
                table.free_slots.push(slot_index);
            }
            result?;
        }
        Ok(())
    }

    pub fn evict_range(&self, object_id: u128, range: &Range<u32>) {
        let mut table = self.table.lock();
        for chunk_index in get_chunk_indexes(range) {
            if let Some(slot_index) = table.slot_indexes.remove(&(object_id, chunk_index)) {
                table.slots[slot_index].chunk = None;
                table.free_slots.push(slot_index);
            }
        }
    }
}

fn get_slot_offset(slot_index: usize) -> u64 {
    slot_index as u64 * u64::from(CHUNK_BYTES)
}
