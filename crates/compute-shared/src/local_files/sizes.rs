//! A second copy, in shared memory, of the size of each relation file and of each status file's placeholder.
//!
//! PostgreSQL takes a relation's length from its files. A file that the disk has shortened would hide rows, and the next
//! extension would initialize their pages again, also in storage. The copy is a lower bound at every moment: it rises after a
//! file has grown, and falls before it shrinks.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use branchline_page_protocol::SlruSegment;
use branchline_postgres_format::RelationPath;
use branchline_types::{Error, RelationFork, Result};
use crc_fast::crc64_nvme;
use rustix::fs::Stat;
use rustix::io::Errno;
use zerocopy::{FromBytes, IntoBytes};

use super::FileError;
use super::checksums::{LockedChecksums, MAX_CHUNK_COUNT};
use crate::SharedServer;

const VERIFIED_SIZE_COUNT: usize = 1 << 14;
/// Sizes are whole pages, so an entry has room for this flag.
const IS_PLACEHOLDER: u64 = 1;

/// The fingerprints of sizes that have passed their check. The planner measures each table, and must not queue for a lock.
#[derive(FromBytes)]
pub(crate) struct VerifiedSizes([AtomicU64; VERIFIED_SIZE_COUNT]);

/// A file's entry in the checksum table. Files with consecutive numbers share a chunk.
#[derive(Clone, Copy, Debug)]
pub struct SizeKey {
    group_id: u64,
    index: u32,
}

impl SizeKey {
    fn new(group: &[u8], number: u32) -> Self {
        // The table's ranges cannot include the greatest index.
        Self { group_id: !crc64_nvme(group) ^ u64::from(number >> 31), index: number & (u32::MAX >> 1) }
    }

    pub fn for_relation(RelationPath { file: RelationFork { relation, fork }, segment }: RelationPath) -> Self {
        Self::new([relation.tablespace, relation.database, fork as u32, segment].as_bytes(), relation.number)
    }

    /// All virtual segments share one placeholder.
    pub fn for_virtual_segment() -> Self {
        Self::new(b"virtual segment", 0)
    }

    pub(crate) fn for_slru_segment(segment: &SlruSegment) -> Self {
        Self::new(segment.slru.get_directory().as_bytes(), segment.number)
    }

    pub(super) fn for_path(path: &str) -> Self {
        Self::new(path.as_bytes(), 0)
    }

    fn compute_fingerprint(self, size: u64) -> u64 {
        crc64_nvme([self.group_id, self.index.into(), size].as_bytes()).max(1)
    }
}

impl SharedServer {
    fn get_verified_size(&self, key: SizeKey) -> &AtomicU64 {
        let index = key.group_id.wrapping_add(key.index.into()) as usize % VERIFIED_SIZE_COUNT;
        &self.get_checksum_table().verified_sizes.0[index]
    }

    fn lock_size(&self, key: SizeKey) -> Result<LockedChecksums<'_>> {
        self.lock_checksums(key.group_id, key.index)
    }

    pub fn get_min_file_size(&self, key: SizeKey) -> Result<u64> {
        Ok(self.lock_size(key)?.get_checksum(key.index) & !IS_PLACEHOLDER)
    }

    /// Call it after the file has got at least `size` bytes.
    pub fn raise_min_file_size(&self, key: SizeKey, size: u64, is_placeholder: bool) -> Result<()> {
        let entry = self.lock_size(key)?;
        let old_value = entry.get_checksum(key.index);
        let new_value = size.max(old_value & !IS_PLACEHOLDER) | u64::from(is_placeholder);
        if size > 0 && new_value != old_value {
            self.get_verified_size(key).store(0, SeqCst);
            if !entry.set_checksums(key.index..key.index + 1, new_value, MAX_CHUNK_COUNT)? {
                return Err(Error::unavailable("the table of the local files' checksums is full"));
            }
        }
        Ok(())
    }

    /// Call it before the file shrinks to `size`, which is 0 for a removal.
    pub fn lower_min_file_size(&self, key: SizeKey, size: u64) -> Result<()> {
        let entry = self.lock_size(key)?;
        let old_value = entry.get_checksum(key.index);
        if size < old_value & !IS_PLACEHOLDER {
            let new_value = if size == 0 { 0 } else { size | old_value & IS_PLACEHOLDER };
            entry.set_checksums(key.index..key.index + 1, new_value, MAX_CHUNK_COUNT)?;
        }
        Ok(())
    }

    /// Returns the result of `read_status`, or `Corruption` if the file is too short or a placeholder is missing.
    pub fn read_verified_status(
        &self,
        key: SizeKey,
        read_status: impl Fn() -> Result<Stat, Errno>,
    ) -> Result<Stat, FileError> {
        if let Ok(status) = read_status()
            && self.is_size_verified(key, status.st_size as u64)
        {
            return Ok(status);
        }
        let entry = self.lock_size(key)?;
        let value = entry.get_checksum(key.index);
        let (min_size, is_placeholder) = (value & !IS_PLACEHOLDER, value & IS_PLACEHOLDER != 0);
        let size = match read_status() {
            Ok(status) if status.st_size as u64 >= min_size => {
                self.get_verified_size(key).store(key.compute_fingerprint(status.st_size as u64), SeqCst);
                return Ok(status);
            }
            // The entry belongs to a later file with the same name.
            Ok(status) if status.st_nlink == 0 => return Ok(status),
            Ok(status) => status.st_size as u64,
            // A standby has the entries of the unlogged files that a swap has staged for it.
            Err(Errno::NOENT) if is_placeholder => 0,
            Err(errno) => return Err(errno.into()),
        };
        // A restart rebuilds a placeholder from storage. For an unlogged relation, it would empty the intact ones too.
        self.needs_restart.fetch_or(is_placeholder, Relaxed);
        Err(Error::corruption(format!("a file on the compute's disk has {size} bytes instead of {min_size}")).into())
    }

    pub fn is_size_verified(&self, key: SizeKey, size: u64) -> bool {
        self.get_verified_size(key).load(SeqCst) == key.compute_fingerprint(size)
    }
}
