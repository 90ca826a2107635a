//! Checksums of the local files that PostgreSQL does not access in whole pages: the files of sorts, hashes and logical decoding,
//! and the relation cache's.
//!
//! A block that the file does not fill counts as padded with zeros. The checksum is linear, so a write of a part of a block
//! needs only the bytes that it replaces, and an append needs none. No process reads such a file while another writes it.

use std::ops::Range;
use std::os::fd::BorrowedFd;

use branchline_types::{Error, PAGE_SIZE, Result};
use crc_fast::crc64_nvme;
use rustix::io::{Errno, pread, pwrite};

use super::checksums::MAX_CHUNK_COUNT;
use super::{FileError, LocalFile, compute_page_checksum, get_offset};
use crate::SharedServer;

const PAGE_BYTES: u64 = PAGE_SIZE as u64;

/// Returns the block of `offset`, and the range in it of the first of `byte_count` bytes from there.
pub(super) fn locate_bytes(offset: u64, byte_count: usize) -> (u32, Range<usize>) {
    let start = (offset % PAGE_BYTES) as usize;
    ((offset / PAGE_BYTES) as u32, start..PAGE_SIZE.min(start + byte_count))
}

impl SharedServer {
    pub(super) fn update_checksum(
        &self,
        file: LocalFile,
        block: u32,
        update: impl FnOnce(u64) -> u64,
    ) -> Result<(), FileError> {
        let checksums = self.lock_checksums(file.id, block)?;
        let checksum = update(checksums.get_checksum(block));
        if checksums.set_checksums(block..block + 1, checksum, MAX_CHUNK_COUNT)? {
            Ok(())
        } else {
            Err(Errno::NOSPC.into())
        }
    }

    /// Implements `pwrite`, without short writes. Without an `offset` it appends, and `descriptor` can be write-only.
    pub fn write_local_bytes(
        &self,
        file: LocalFile,
        descriptor: BorrowedFd,
        bytes: &[u8],
        offset: Option<u64>,
    ) -> Result<usize, FileError> {
        let first_offset =
            offset.map_or_else(|| rustix::fs::fstat(descriptor).map(|status| status.st_size as u64), Ok)?;
        let mut written_count = 0;
        while written_count < bytes.len() {
            let part_offset = first_offset + written_count as u64;
            let (block, range) = locate_bytes(part_offset, bytes.len() - written_count);
            let part = &bytes[written_count..][..range.len()];
            match part.as_array::<PAGE_SIZE>() {
                Some(page) => {
                    // A failure can leave a part of the page, which then fails its checksum.
                    self.update_checksum(file, block, |_| compute_page_checksum(page))?;
                    super::write_whole_page(descriptor, page, part_offset)?;
                    written_count += PAGE_SIZE;
                }
                None => {
                    let mut difference = [0; PAGE_SIZE];
                    if offset.is_some() {
                        pread(descriptor, &mut difference[range.clone()], part_offset)?;
                    }
                    let byte_count = Some(pwrite(descriptor, part, part_offset)?).filter(|count| *count > 0);
                    let byte_count = byte_count.ok_or(Errno::NOSPC)?;
                    difference[range.start + byte_count..].fill(0);
                    difference[range].iter_mut().zip(&part[..byte_count]).for_each(|(old, new)| *old ^= new);
                    self.update_checksum(file, block, |checksum| checksum ^ compute_page_checksum(&difference))?;
                    written_count += byte_count;
                }
            }
            // A later file with this name must know which checksums to clear.
            self.raise_min_file_size(file.size_key, get_offset(block + 1), false)?;
        }
        Ok(written_count)
    }

    /// Implements `pread`.
    pub fn read_local_bytes(
        &self,
        file: LocalFile,
        descriptor: BorrowedFd,
        buffer: &mut [u8],
        offset: u64,
    ) -> Result<usize, FileError> {
        let mut read_count = 0;
        while read_count < buffer.len() {
            let (block, range) = locate_bytes(offset + read_count as u64, buffer.len() - read_count);
            let mut page = [0; PAGE_SIZE];
            let end = pread(descriptor, &mut page[..], get_offset(block))?;
            let expected_checksum = self.lock_checksums(file.id, block)?.get_checksum(block);
            if compute_page_checksum(&page) != expected_checksum
                && self.is_page_corrupt(file, descriptor, block, &mut page)?
            {
                return Err(Error::corruption(format!("block {block} on the compute's disk fails its checksum")).into());
            }
            let part = &page[range.start.min(end)..range.end.min(end)];
            buffer[read_count..][..part.len()].copy_from_slice(part);
            read_count += part.len();
            if part.len() < range.len() {
                break;
            }
        }
        Ok(read_count)
    }

    /// Implements `ftruncate` to a smaller size.
    pub fn truncate_local_bytes(&self, file: LocalFile, descriptor: BorrowedFd, size: u64) -> Result<(), FileError> {
        let (block, range) = locate_bytes(size, PAGE_SIZE);
        let mut removed_bytes = [0; PAGE_SIZE];
        if range.start > 0 {
            pread(descriptor, &mut removed_bytes[range], size)?;
        }
        let kept_size = size.next_multiple_of(PAGE_BYTES);
        self.shrink_local_file(file, kept_size..kept_size, || rustix::fs::ftruncate(descriptor, size))?;
        self.update_checksum(file, block, |checksum| checksum ^ compute_page_checksum(&removed_bytes))
    }

    /// For a file that PostgreSQL replaces and reads as a whole.
    pub fn record_file_contents(&self, path: &str, contents: &[u8]) -> Result<(), FileError> {
        self.update_checksum(LocalFile::for_byte_file(path), 0, |_| crc64_nvme(contents))
    }

    pub fn has_recorded_contents(&self, path: &str, contents: &[u8]) -> Result<bool> {
        let checksum = crc64_nvme(contents);
        Ok(self.lock_checksums(LocalFile::for_byte_file(path).id, 0)?.get_checksum(0) == checksum)
    }
}
