//! A bounded cache of layer bytes in one file of fixed-size slots, with CLOCK eviction. It survives restarts.
//!
//! It is never synced and never trusted, and any failure is a miss. A chunk that an earlier process wrote is used only if
//! it matches the checksum in its [`SlotLabel`], and callers verify every section that they read. Objects are immutable
//! and have random identifiers, so an old disk, or another cluster's, can only hold chunks that nobody reads.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use branchline_types::{Result, ResultExt};
use foldhash::HashMap;
use parking_lot::Mutex;

use super::slot_labels::{LabelFile, SlotLabel};

/// The unit of ranged reads and of the disk cache. It adds under 1 ms to an object read at 90 MB/s.
pub(crate) const CHUNK_BYTES: u32 = 64 << 10;
/// A shard's move preloads layers before and after it, and each preload can cause two sweeps.
const RETAINED_SWEEP_COUNT: u8 = 4;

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

#[derive(Clone, Copy, Default)]
struct Slot {
    /// `None` while the slot is free or being written.
    chunk: Option<ChunkKey>,
    /// Increases before each write, so that a reader can detect a write that overlapped its read.
    write_count: u32,
    /// How many sweeps the chunk survives without a read.
    sweep_count: u8,
    /// An earlier process wrote the chunk, and its checksum has not been compared yet.
    is_unverified: bool,
}

#[derive(Default)]
struct SlotTable {
    slots: Vec<Slot>,
    slot_indexes: HashMap<ChunkKey, usize>,
    free_slots: Vec<usize>,
    clock_hand: usize,
}

impl SlotTable {
    fn from_labels(labels: impl Iterator<Item = Option<SlotLabel>>) -> Self {
        let mut table = Self::default();
        for (slot_index, label) in labels.enumerate() {
            let chunk = label.map(|label| label.chunk).filter(|chunk| !table.slot_indexes.contains_key(chunk));
            table.slot_indexes.extend(chunk.map(|chunk| (chunk, slot_index)));
            table.free_slots.extend(chunk.is_none().then_some(slot_index));
            table.slots.push(Slot { chunk, is_unverified: true, ..Slot::default() });
        }
        table
    }

    fn allocate_slot(&mut self, max_slot_count: usize) -> Option<usize> {
        if let Some(slot_index) = self.free_slots.pop() {
            return Some(slot_index);
        }
        if self.slots.len() < max_slot_count {
            self.slots.push(Slot::default());
            return Some(self.slots.len() - 1);
        }
        for _ in 0..usize::from(RETAINED_SWEEP_COUNT + 1) * self.slots.len() {
            self.clock_hand = (self.clock_hand + 1) % self.slots.len();
            let slot = &mut self.slots[self.clock_hand];
            if slot.sweep_count > 0 {
                slot.sweep_count -= 1;
            } else if let Some(chunk) = slot.chunk.take() {
                self.slot_indexes.remove(&chunk);
                return Some(self.clock_hand);
            }
        }
        None
    }
}

pub(crate) struct DiskCache {
    file: File,
    labels: LabelFile,
    max_slot_count: usize,
    table: Mutex<SlotTable>,
}

impl DiskCache {
    pub fn open_cache(directory: &Path, capacity_bytes: u64) -> Result<Self> {
        let max_slot_count = (capacity_bytes / u64::from(CHUNK_BYTES)) as usize;
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600);
        let open_files = || -> std::io::Result<_> {
            std::fs::create_dir_all(directory)?;
            let file = options.open(directory.join("chunks"))?;
            let file_bytes = file.metadata()?.len().min(get_slot_offset(max_slot_count));
            file.set_len(file_bytes)?;
            Ok((file, file_bytes.div_ceil(CHUNK_BYTES.into()), LabelFile(options.open(directory.join("labels"))?)))
        };
        let (file, slot_count, labels) =
            open_files().add_context(|| format!("cannot open the layer cache in {}", directory.display()))?;
        let table = SlotTable::from_labels(labels.iterate_labels().take(slot_count as usize));
        Ok(Self { file, labels, max_slot_count, table: Mutex::new(table) })
    }

    pub fn get_capacity_bytes(&self) -> u64 {
        get_slot_offset(self.max_slot_count)
    }

    pub fn has_range(&self, object_id: u128, range: &Range<u32>) -> bool {
        let table = self.table.lock();
        get_chunk_indexes(range).all(|chunk_index| table.slot_indexes.contains_key(&(object_id, chunk_index)))
    }

    /// Like `has_range` for one chunk, which then survives `RETAINED_SWEEP_COUNT` sweeps.
    pub fn retain_chunk(&self, chunk: ChunkKey) -> bool {
        let table = &mut *self.table.lock();
        table
            .slot_indexes
            .get(&chunk)
            .inspect(|&&slot_index| table.slots[slot_index].sweep_count = RETAINED_SWEEP_COUNT)
            .is_some()
    }

    fn matches_label(&self, slot_index: usize, chunk: ChunkKey) -> bool {
        self.labels.read_label(slot_index).is_some_and(|label| {
            let mut contents = vec![0; label.byte_count.min(CHUNK_BYTES) as usize];
            self.file.read_exact_at(&mut contents, get_slot_offset(slot_index)).is_ok()
                && label == SlotLabel::new(chunk, &contents)
        })
    }

    /// Returns `None` unless the whole range is cached.
    pub fn read_range(&self, object_id: u128, range: &Range<u32>) -> Option<Vec<u8>> {
        let locations: Vec<_> = {
            let table = &mut *self.table.lock();
            let locate_chunk = |chunk_index| {
                let slot_index = *table.slot_indexes.get(&(object_id, chunk_index))?;
                table.slots[slot_index].sweep_count = table.slots[slot_index].sweep_count.max(1);
                Some((chunk_index, slot_index, table.slots[slot_index]))
            };
            get_chunk_indexes(range).map(locate_chunk).collect::<Option<_>>()?
        };
        let mut bytes = vec![0; range.len()];
        let mut remainder = bytes.as_mut_slice();
        for &(chunk_index, slot_index, slot) in &locations {
            let part = intersect_chunk(range, chunk_index);
            let offset = get_slot_offset(slot_index) + part.start as u64;
            if slot.is_unverified && !self.matches_label(slot_index, (object_id, chunk_index))
                || self.file.read_exact_at(remainder.split_off_mut(..part.len())?, offset).is_err()
            {
                self.evict_range(object_id, range);
                return None;
            }
        }
        let mut table = self.table.lock();
        for (_, slot_index, earlier_slot) in locations {
            let slot =
                Some(&mut table.slots[slot_index]).filter(|slot| slot.write_count == earlier_slot.write_count)?;
            slot.is_unverified = false;
        }
        Some(bytes)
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
            let write_count = table.slots[slot_index].write_count.wrapping_add(1);
            table.slots[slot_index] = Slot { write_count, ..Slot::default() };
            drop(table);
            let result = (self.file.write_all_at(contents, get_slot_offset(slot_index)))
                .and_then(|()| self.labels.write_label(slot_index, Some(SlotLabel::new(chunk, contents))));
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
        for chunk_index in get_chunk_indexes(range) {
            let mut table = self.table.lock();
            let Some(slot_index) = table.slot_indexes.remove(&(object_id, chunk_index)) else { continue };
            table.slots[slot_index].chunk = None;
            drop(table);
            // After a failure, the chunk occupies its slot again after a restart, until a sweep.
            self.labels.write_label(slot_index, None).ok();
            self.table.lock().free_slots.push(slot_index);
        }
    }
}

fn get_slot_offset(slot_index: usize) -> u64 {
    slot_index as u64 * u64::from(CHUNK_BYTES)
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    const OBJECT_COUNT: u128 = 12;
    const CAPACITY_BYTES: u64 = 16 * CHUNK_BYTES as u64;

    fn generate_object(object_id: u128) -> Vec<u8> {
        let mut bytes = vec![0; 1000 + object_id as usize * 15_000];
        StdRng::seed_from_u64(object_id as u64).fill_bytes(&mut bytes);
        bytes
    }

    #[test]
    fn restart_keeps_the_chunks_that_were_not_evicted() {
        let directory = tempfile::tempdir().unwrap();
        let cache = DiskCache::open_cache(directory.path(), CAPACITY_BYTES).unwrap();
        [7, 8].into_iter().for_each(|id| cache.write_chunks(id, 0, &generate_object(id)).unwrap());
        cache.evict_range(7, &(0..1));
        let cache = DiskCache::open_cache(directory.path(), CAPACITY_BYTES).unwrap();
        let expected = generate_object(8);
        assert!(cache.read_range(8, &(0..expected.len() as u32)) == Some(expected));
        assert!(!cache.has_range(7, &(0..1)));
    }

    #[test]
    fn restart_with_old_truncated_or_corrupt_files_returns_no_wrong_byte() {
        let objects: Vec<_> = (0..OBJECT_COUNT).map(generate_object).collect();
        let directory = tempfile::tempdir().unwrap();
        let mut random = StdRng::seed_from_u64(1);
        let mut files = ["chunks", "labels"].map(|name| (directory.path().join(name), Vec::new()));
        let mut hit_count = 0;
        for restart_index in 0..150 {
            let capacity_bytes = CAPACITY_BYTES / random.random_range(1..=2);
            let cache = DiskCache::open_cache(directory.path(), capacity_bytes).unwrap();
            for _ in 0..8 {
                let id = random.random_range(0..OBJECT_COUNT);
                let object = &objects[id as usize];
                let start = random.random_range(0..object.len());
                match cache.read_range(id, &(start as u32..object.len() as u32)) {
                    Some(bytes) if bytes == object[start..] => hit_count += 1,
                    Some(_) => panic!("object {id} has wrong bytes at restart_index={restart_index}"),
                    None => cache.write_chunks(id, 0, object).unwrap(),
                }
            }
            let (path, old_contents) = files.choose_mut(&mut random).unwrap();
            let mut contents = std::fs::read(&path).unwrap();
            assert!(contents.len() as u64 <= capacity_bytes);
            let offset = random.random_range(0..contents.len());
            match random.random_range(0..3) {
                0 => std::mem::swap(&mut contents, old_contents),
                1 => contents.truncate(offset),
                _ => contents[offset] ^= 1,
            }
            std::fs::remove_file(&path).and_then(|()| std::fs::write(path, contents)).unwrap();
        }
        assert!(hit_count > 150, "hit_count={hit_count}");
    }
}
