//! Files whose pages are on the compute's disk: SLRU segments, and unlogged and temporary relations.
//!
//! PostgreSQL has no checksums for the first, and `data_checksums` is off. So every write records the page's checksum
//! in [`checksums`], and every read verifies it. System calls go through `rustix`, which the shim does not intercept.

mod byte_files;
pub(crate) mod checksums;
mod reserve;
mod rewrite_mappings;
mod sizes;
#[cfg(test)]
mod tests;

use std::io::{IoSlice, IoSliceMut};
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;

use branchline_postgres_format::{DatabaseDirectory, Page, RelationPath, Slru};
use branchline_types::{Error, PAGE_SIZE, Result};
use crc_fast::crc64_nvme;
use rustix::io::Errno;

use self::checksums::MAX_CHUNK_COUNT;
pub use self::reserve::DiskReserve;
pub use self::rewrite_mappings::{MAPPING_DIRECTORY, MappingFile};
pub use self::sizes::SizeKey;
use crate::SharedServer;

/// The SLRUs that PostgreSQL empties at every start.
const TRANSIENT_SLRU_DIRECTORIES: [&str; 3] = ["pg_notify", "pg_serial", "pg_subtrans"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum LocalFileKind {
    Slru,
    /// The SLRU whose size a client decides, and whose failed write is only an error.
    NotificationQueue,
    Unlogged,
    Temporary,
}

#[derive(Clone, Copy, Debug)]
pub struct LocalFile {
    /// A hash of the path.
    pub(crate) id: u64,
    kind: LocalFileKind,
    pub size_key: SizeKey,
}

impl LocalFile {
    fn new(path: &str, kind: LocalFileKind) -> Self {
        Self { id: crc64_nvme(path.as_bytes()), kind, size_key: SizeKey::for_path(path) }
    }

    pub fn for_unlogged_relation(path: RelationPath) -> Self {
        Self { size_key: SizeKey::for_relation(path), ..Self::new(&path.to_string(), LocalFileKind::Unlogged) }
    }

    /// For a file whose transfers are not whole pages.
    pub fn for_byte_file(path: &str) -> Self {
        Self::new(path, LocalFileKind::Temporary)
    }

    pub fn is_notification_queue(self) -> bool {
        matches!(self.kind, LocalFileKind::NotificationQueue)
    }

    /// Returns the reserve that the file's growth must leave free.
    pub fn get_disk_reserve(self) -> Option<DiskReserve> {
        match self.kind {
            LocalFileKind::Slru => None,
            LocalFileKind::NotificationQueue => Some(DiskReserve::Half),
            LocalFileKind::Unlogged | LocalFileKind::Temporary => Some(DiskReserve::Whole),
        }
    }

    /// Recognizes an SLRU segment or a file of a temporary relation. `path` is relative to the data directory.
    pub fn parse(path: &str) -> Option<Self> {
        let (directory, name) = path.rsplit_once('/')?;
        let mut slru_directories = Slru::ALL.into_iter().map(Slru::get_directory).chain(TRANSIENT_SLRU_DIRECTORIES);
        if slru_directories.any(|known| known == directory) {
            let kind = if directory == "pg_notify" { LocalFileKind::NotificationQueue } else { LocalFileKind::Slru };
            return u64::from_str_radix(name, 16).is_ok().then(|| Self::new(path, kind));
        }
        name.strip_prefix('t')?.split_once('_')?.0.parse::<u32>().ok()?;
        DatabaseDirectory::parse(directory.as_bytes()).map(|_| Self::new(path, LocalFileKind::Temporary))
    }
}

/// PostgreSQL must see the kernel's error number, for example in order to report a full disk.
#[derive(Debug)]
pub enum FileError {
    System(Errno),
    Storage(Error),
}

impl From<Errno> for FileError {
    fn from(errno: Errno) -> Self {
        Self::System(errno)
    }
}

impl From<Error> for FileError {
    fn from(error: Error) -> Self {
        Self::Storage(error)
    }
}

impl From<FileError> for Error {
    fn from(error: FileError) -> Self {
        match error {
            FileError::System(errno) => std::io::Error::from(errno).into(),
            FileError::Storage(error) => error,
        }
    }
}

/// A page of zeros has checksum zero, so extending a file needs no entry in the table.
pub fn compute_page_checksum(page: &Page) -> u64 {
    static ZERO_PAGE_CRC: LazyLock<u64> = LazyLock::new(|| crc64_nvme(&[0; PAGE_SIZE]));
    crc64_nvme(page) ^ *ZERO_PAGE_CRC
}

fn get_offset(block: u32) -> u64 {
    u64::from(block) * PAGE_SIZE as u64
}

/// Returns the first block of a transfer of whole pages.
fn check_alignment(offset: u64, mut buffer_sizes: impl Iterator<Item = usize>) -> Result<u32> {
    let is_aligned = offset.is_multiple_of(PAGE_SIZE as u64) && buffer_sizes.all(|size| size.is_multiple_of(PAGE_SIZE));
    let block = u32::try_from(offset / PAGE_SIZE as u64).ok().filter(|_| is_aligned);
    block.ok_or_else(|| Error::invalid_input(format!("the transfer at offset={offset} is not of whole pages")))
}

impl SharedServer {
    /// Implements `preadv`.
    pub fn read_local_pages(
        &self,
        file: LocalFile,
        descriptor: BorrowedFd,
        buffers: &mut [IoSliceMut],
        offset: u64,
    ) -> Result<usize, FileError> {
        let first_block = check_alignment(offset, buffers.iter().map(|buffer| buffer.len()))?;
        let byte_count = rustix::io::preadv(descriptor, buffers, offset)?;
        for (index, page) in buffers.iter_mut().flat_map(|buffer| buffer.as_chunks_mut().0).enumerate() {
            let block = first_block + index as u32;
            let checksum = if index < byte_count / PAGE_SIZE { compute_page_checksum(page) } else { 0 };
            let expected_checksum = self.lock_checksums(file.id, block)?.get_checksum(block);
            if checksum != expected_checksum && self.is_page_corrupt(file, descriptor, block, page)? {
                let is_slru = matches!(file.kind, LocalFileKind::Slru | LocalFileKind::NotificationQueue);
                self.needs_restart.fetch_or(is_slru, Relaxed);
                return Err(Error::corruption(format!("block {block} on the compute's disk fails its checksum")).into());
            }
        }
        Ok(byte_count)
    }

    /// Reads `page` again under the locks, because a base backup reads files while they are written and removed.
    fn is_page_corrupt(
        &self,
        file: LocalFile,
        descriptor: BorrowedFd,
        block: u32,
        page: &mut Page,
    ) -> Result<bool, FileError> {
        let _guard = self.lock_removals(file.id)?;
        if self.read_local_page(file, descriptor, block, page)? {
            return Ok(false);
        }
        // An open descriptor keeps the contents of a deleted file, whose checksums are gone.
        let has_checksum = self.lock_checksums(file.id, block)?.get_checksum(block) != 0;
        Ok(has_checksum || rustix::fs::fstat(descriptor)?.st_nlink > 0)
    }

    /// Reads a page that may be written concurrently, and returns whether it is intact. Bytes past the end are zeros.
    pub fn read_local_page(
        &self,
        file: LocalFile,
        descriptor: BorrowedFd,
        block: u32,
        page: &mut Page,
    ) -> Result<bool> {
        let checksums = self.lock_checksums(file.id, block)?;
        let byte_count = rustix::io::pread(descriptor, &mut page[..], get_offset(block)).map_err(FileError::System)?;
        page[byte_count..].fill(0);
        Ok(compute_page_checksum(page) == checksums.get_checksum(block))
    }

    /// Implements `pwritev`, without short writes.
    pub fn write_local_pages(
        &self,
        file: LocalFile,
        descriptor: BorrowedFd,
        buffers: &[IoSlice],
        offset: u64,
    ) -> Result<usize, FileError> {
        let first_block = check_alignment(offset, buffers.iter().map(|buffer| buffer.len()))?;
        for (block, page) in (first_block..).zip(buffers.iter().flat_map(|buffer| buffer.as_chunks().0)) {
            // Another backend can set a hint bit in a buffer that is being written, so the copy must be real.
            let page: Page = std::hint::black_box(*page);
            let checksums = self.lock_checksums(file.id, block)?;
            let set_checksum = |checksum| checksums.set_checksums(block..block + 1, checksum, MAX_CHUNK_COUNT);
            let previous_checksum = checksums.get_checksum(block);
            if !set_checksum(compute_page_checksum(&page))? {
                return Err(Errno::NOSPC.into());
            }
            let result = write_whole_page(descriptor, &page, get_offset(block));
            if result.is_err() {
                set_checksum(previous_checksum)?;
            }
            self.record_change(file);
            result?;
        }
        let byte_count: usize = buffers.iter().map(|buffer| buffer.len()).sum();
        // PostgreSQL does not measure an SLRU segment in order to read it.
        if matches!(file.kind, LocalFileKind::Unlogged | LocalFileKind::Temporary) {
            self.raise_min_file_size(file.size_key, offset + byte_count as u64, false)?;
        }
        Ok(byte_count)
    }

    /// Runs `remove_bytes`, which truncates or deletes `file`, and forgets the checksums of `removed_bytes`.
    pub fn shrink_local_file(
        &self,
        file: LocalFile,
        removed_bytes: Range<u64>,
        remove_bytes: impl FnOnce() -> Result<(), Errno>,
    ) -> Result<(), FileError> {
        let first_block = check_alignment(removed_bytes.start, std::iter::empty())?;
        let _guard = self.lock_removals(file.id)?;
        // A copy that sees the new size must also see a change, and the next copy must see the final checksums.
        self.record_change(file);
        let end_offset = removed_bytes.end.max(self.get_min_file_size(file.size_key)?);
        self.lower_min_file_size(file.size_key, removed_bytes.start)?;
        remove_bytes()?;
        self.clear_checksums(file.id, first_block..end_offset.div_ceil(PAGE_SIZE as u64) as u32)?;
        self.record_change(file);
        Ok(())
    }

    pub fn list_page_checksums(&self, file: LocalFile, blocks: Range<u32>) -> Result<Vec<u64>> {
        self.list_checksums(file.id, blocks)
    }

    /// Tells whether this process has found corruption in a file that a new server would rebuild from storage.
    pub fn needs_restart(&self) -> bool {
        self.needs_restart.load(Relaxed)
    }

    fn record_change(&self, file: LocalFile) {
        if file.kind == LocalFileKind::Unlogged {
            self.get_unlogged_state().record_file_change(file);
        }
    }
}

fn write_whole_page(descriptor: BorrowedFd, page: &Page, offset: u64) -> Result<(), Errno> {
    let mut written_count = 0;
    while written_count < PAGE_SIZE {
        match rustix::io::pwrite(descriptor, &page[written_count..], offset + written_count as u64)? {
            0 => return Err(Errno::NOSPC),
            byte_count => written_count += byte_count,
        }
    }
    Ok(())
}
