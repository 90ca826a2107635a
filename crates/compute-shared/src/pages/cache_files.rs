//! The files that hold the cached pages.
//!
//! Pages are copied with `pread` and `pwrite`, which report a full or failing disk as an error where a mapping would
//! raise `SIGBUS`. The exception is an in-memory file's prefix that already has huge pages, and is accessed through a
//! mapping. That cannot fail, and costs each process 4 kB of page tables for each GB, where small pages would cost 2 MB.
//!
//! Each file is ordered by way, and sets fill their ways upward, so a partly filled cache occupies mostly a prefix.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use branchline_postgres_format::Page;
use branchline_types::PAGE_SIZE;

use super::cache::WAY_COUNT;
use crate::memory::SharedMemory;
use crate::{HUGE_PAGE_BYTES, SharedServer, collapse_huge_page};

/// Linux serializes buffered writes to one file.
const FILE_COUNT: usize = 16;

fn compute_way_bytes(set_count: usize) -> usize {
    set_count.div_ceil(FILE_COUNT) * PAGE_SIZE
}

enum CacheFile {
    Disk(OwnedFd),
    Memory(SharedMemory),
}

impl AsFd for CacheFile {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            Self::Disk(descriptor) => descriptor.as_fd(),
            Self::Memory(memory) => memory.get_descriptor(),
        }
    }
}

pub(crate) struct CacheFiles(Vec<CacheFile>);

impl CacheFiles {
    pub fn create_on_disk(directory: &Path) -> io::Result<Self> {
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600);
        let open_file = |index| Ok(CacheFile::Disk(options.open(directory.join(format!("cache.{index}")))?.into()));
        (0..FILE_COUNT).map(open_file).collect::<io::Result<_>>().map(Self)
    }

    pub fn create_in_memory(set_count: usize) -> io::Result<Self> {
        let byte_count = WAY_COUNT * compute_way_bytes(set_count);
        let create_file = |_| SharedMemory::create("branchline-page-cache", byte_count).map(CacheFile::Memory);
        (0..FILE_COUNT).map(create_file).collect::<io::Result<_>>().map(Self)
    }

    /// `descriptors` are those that `iterate_descriptors` yields.
    pub fn from_descriptors(descriptors: Vec<OwnedFd>, is_in_memory: bool) -> io::Result<Self> {
        if descriptors.len() != FILE_COUNT {
            return Err(io::Error::other(format!(
                "{} descriptors were inherited, expected {FILE_COUNT}",
                descriptors.len()
            )));
        }
        let open_file = |descriptor| match is_in_memory {
            true => SharedMemory::map_descriptor(descriptor).map(CacheFile::Memory),
            false => Ok(CacheFile::Disk(descriptor)),
        };
        descriptors.into_iter().map(open_file).collect::<io::Result<_>>().map(Self)
    }

    pub fn iterate_descriptors(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.0.iter().map(CacheFile::as_fd)
    }

    fn iterate_mappings(&self) -> impl Iterator<Item = &SharedMemory> {
        self.0.iter().filter_map(|file| match file {
            CacheFile::Disk(_) => None,
            CacheFile::Memory(memory) => Some(memory),
        })
    }
}

/// The lock of the page's set must be held during each access.
pub(super) enum PageLocation<'a> {
    File(BorrowedFd<'a>, u64),
    Mapping(&'a SharedMemory, usize),
}

fn check_transfer(byte_count: usize) -> io::Result<()> {
    if byte_count == PAGE_SIZE { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
}

impl PageLocation<'_> {
    pub fn read_page(self, page: &mut Page) -> io::Result<()> {
        match self {
            Self::File(file, offset) => check_transfer(rustix::io::pread(file, page, offset)?)?,
            Self::Mapping(memory, offset) => memory.read_bytes(offset, page),
        }
        Ok(())
    }

    pub fn write_page(self, page: &Page) -> io::Result<()> {
        match self {
            Self::File(file, offset) => check_transfer(rustix::io::pwrite(file, page, offset)?)?,
            Self::Mapping(memory, offset) => memory.write_bytes(offset, page),
        }
        Ok(())
    }
}

impl SharedServer {
    pub(super) fn locate_cached_page(&self, set_index: usize, way: usize) -> PageLocation<'_> {
        let offset = way * compute_way_bytes(self.get_cache_sets().len()) + set_index / FILE_COUNT * PAGE_SIZE;
        match &self.cache_files.0[set_index % FILE_COUNT] {
            CacheFile::Memory(memory) if offset < self.get_mapped_file_bytes() => PageLocation::Mapping(memory, offset),
            file => PageLocation::File(file.as_fd(), offset as u64),
        }
    }

    fn get_mapped_file_bytes(&self) -> usize {
        self.get_header().pages.mapped_file_bytes.load(Relaxed) as usize
    }

    /// Tells whether enough pages have entered an in-memory cache to fill the next huge page of each file.
    pub fn can_extend_cache_mapping(&self) -> bool {
        let statistics = self.get_statistics();
        let used_bytes = statistics.admission_count.min(statistics.capacity_pages) as usize * PAGE_SIZE;
        self.cache_files.iterate_mappings().next().is_some()
            && self.get_mapped_file_bytes().saturating_add(HUGE_PAGE_BYTES) <= used_bytes / FILE_COUNT
    }

    /// Gives each file one more huge page if `can_extend_cache_mapping`, and returns whether it did. It takes some
    /// milliseconds, and fails as [`collapse_huge_page`] does.
    pub fn extend_cache_mapping(&self) -> io::Result<bool> {
        let offset = self.get_mapped_file_bytes();
        if !self.can_extend_cache_mapping() {
            return Ok(false);
        }
        // PostgreSQL's processes can write the header, so `offset` must not select memory outside the mapping.
        for memory in self.cache_files.iterate_mappings() {
            collapse_huge_page(memory.get_addresses().nth(offset).ok_or(io::ErrorKind::InvalidData)?)?;
        }
        self.get_header().pages.mapped_file_bytes.store((offset + HUGE_PAGE_BYTES) as u64, Relaxed);
        Ok(true)
    }
}
