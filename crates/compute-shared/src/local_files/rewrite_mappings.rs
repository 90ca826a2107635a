//! Checksums of the files in `pg_logical/mappings`, and their number.
//!
//! The checksums come from the rewriting backend's writes or from the log, and never from the disk. A standby's replay writes
//! the same bytes as its agent stages, so it records nothing. A file that only replay has written stays unregistered: its rewrite
//! has not committed, or precedes every slot of the branch.

use std::os::fd::BorrowedFd;

use branchline_types::{Error, PAGE_SIZE, Result};
use rustix::fs::{self, Mode, OFlags};
use rustix::io::Errno;

use super::byte_files::locate_bytes;
use super::{FileError, LocalFile, compute_page_checksum, get_offset};
use crate::SharedServer;
use crate::sync::LockGuard;

pub const MAPPING_DIRECTORY: &str = "pg_logical/mappings";

#[derive(Clone, Copy)]
pub struct MappingFile(pub LocalFile);

impl MappingFile {
    /// `path` is relative to the data directory.
    pub fn parse(path: &str) -> Option<Self> {
        path.strip_prefix(MAPPING_DIRECTORY)?.starts_with('/').then(|| Self(LocalFile::for_byte_file(path)))
    }
}

/// Its first checksum is the number of registered files.
fn get_directory_entry() -> LocalFile {
    LocalFile::for_byte_file(MAPPING_DIRECTORY)
}

/// Yields the block, the offset in it and the checksum of each part of `bytes`, which start at `offset`.
fn iterate_checksums(mut offset: u64, mut bytes: &[u8]) -> impl Iterator<Item = (u32, usize, u64)> {
    std::iter::from_fn(move || {
        let (block, range) = locate_bytes(offset, bytes.len());
        let part = bytes.split_off(..range.len()).filter(|part| !part.is_empty())?;
        let mut page = [0; PAGE_SIZE];
        page[range.clone()].copy_from_slice(part);
        offset += part.len() as u64;
        Some((block, range.start, compute_page_checksum(&page)))
    })
}

impl SharedServer {
    /// Excludes removals and registrations.
    fn lock_mappings(&self) -> Result<LockGuard<'_>> {
        self.lock_removals(get_directory_entry().id)
    }

    pub fn is_mapping_registered(&self, MappingFile(file): MappingFile) -> Result<bool> {
        Ok(self.get_min_file_size(file.size_key)? > 0)
    }

    /// Registers the file, and records that it has `bytes` at `offset`. Calls go in the order of their offsets, and one can be
    /// repeated if it starts at a block.
    pub fn record_mapping_bytes(
        &self,
        mapping @ MappingFile(file): MappingFile,
        descriptor: BorrowedFd,
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), FileError> {
        let _guard = self.lock_mappings()?;
        if !self.is_mapping_registered(mapping)? {
            // After the drop of the last slot, a checkpoint removes even a file that is being written.
            if fs::fstat(descriptor)?.st_nlink == 0 {
                return Ok(());
            }
            self.update_checksum(get_directory_entry(), 0, |file_count| file_count + 1)?;
        }
        let size = (offset + bytes.len() as u64).max(1).next_multiple_of(PAGE_SIZE as u64);
        self.raise_min_file_size(file.size_key, size, false)?;
        iterate_checksums(offset, bytes).try_for_each(|(block, start, checksum)| {
            self.update_checksum(file, block, |previous| if start == 0 { checksum } else { previous ^ checksum })
        })
    }

    /// `unlink` removes the file from the disk.
    pub fn remove_mapping(
        &self,
        mapping @ MappingFile(file): MappingFile,
        unlink: impl FnOnce() -> Result<(), Errno>,
    ) -> Result<(), FileError> {
        let _guard = self.lock_mappings()?;
        unlink()?;
        if self.is_mapping_registered(mapping)? {
            let block_count = self.get_min_file_size(file.size_key)? / PAGE_SIZE as u64;
            self.clear_checksums(file.id, 0..block_count as u32)?;
            self.lower_min_file_size(file.size_key, 0)?;
            self.update_checksum(get_directory_entry(), 0, |file_count| file_count.saturating_sub(1))?;
        }
        Ok(())
    }

    /// Returns whether the file is registered, or `Corruption` if it is and has other contents than `contents`.
    pub fn verify_mapping(&self, MappingFile(file): MappingFile, contents: &[u8]) -> Result<bool> {
        let _guard = self.lock_mappings()?;
        let size = self.get_min_file_size(file.size_key)?;
        let checksums: Vec<_> = iterate_checksums(0, contents).map(|(_, _, checksum)| checksum).collect();
        let block_count = checksums.len() as u32;
        if size > 0 && (size != get_offset(block_count) || checksums != self.list_checksums(file.id, 0..block_count)?) {
            return Err(Error::corruption("a rewrite mapping on the compute's disk fails its checksum"));
        }
        Ok(size > 0)
    }

    /// Fails if a registered file is missing, which decoding would not notice. The working directory is the data directory.
    pub fn verify_mapping_directory(&self) -> Result<(), FileError> {
        let _guard = self.lock_mappings()?;
        let expected_count = self.lock_checksums(get_directory_entry().id, 0)?.get_checksum(0);
        let mut file_count = 0;
        for entry in fs::Dir::new(fs::open(MAPPING_DIRECTORY, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)? {
            let path = format!("{MAPPING_DIRECTORY}/{}", entry?.file_name().to_string_lossy());
            file_count += u64::from(self.is_mapping_registered(MappingFile(LocalFile::for_byte_file(&path)))?);
        }
        if file_count < expected_count {
            let message =
                format!("{MAPPING_DIRECTORY} has {file_count} of its {expected_count} files; swap the server");
            return Err(Error::corruption(message).into());
        }
        Ok(())
    }
}
