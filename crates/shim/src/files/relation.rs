//! Calls on the descriptor of a placeholder. The placeholder has the file's size, and the pages are elsewhere.

use std::io::{IoSlice, IoSliceMut};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use branchline_compute_shared::{Access, Backend, FileClass, LocalFile, Readahead, SizeKey, resolve_file_class};
use branchline_postgres_format::{BLOCKS_PER_SEGMENT_FILE, Page, PageHeader, RelationPath};
use branchline_types::{Error, Fork, Key, PAGE_SIZE};
use rustix::fs::{self, Mode, OFlags, Stat};

use super::descriptors::{Descriptor, set_descriptor};
use super::{CallResult, misses, use_page_reader};
use crate::backend::{CurrentProcess, request_background_flush};
use crate::postgres::{is_in_recovery, log_page_image};
use crate::server::get_server;

const PAGE_BYTES: u64 = PAGE_SIZE as u64;
const SEGMENT_BYTES: u64 = BLOCKS_PER_SEGMENT_FILE as u64 * PAGE_BYTES;

/// If a PostgreSQL error leaves it set, one hint is lost.
static IGNORES_NEXT_ADVICE: AtomicBool = AtomicBool::new(false);
static HAS_ANNOUNCED_PAGES: AtomicBool = AtomicBool::new(false);

/// For a process that announces its reads of single pages. Readahead would mistake every tenth page of a table for a scan.
pub fn limit_readahead_to_adjacent_pages() {
    HAS_ANNOUNCED_PAGES.store(true, Relaxed);
}

/// `operation` calls `posix_fadvise` at most once.
pub fn ignore_advice_during<T>(operation: impl FnOnce() -> T) -> T {
    IGNORES_NEXT_ADVICE.store(true, Relaxed);
    let result = operation();
    IGNORES_NEXT_ADVICE.store(false, Relaxed);
    result
}

#[derive(Clone, Copy)]
pub struct RelationFile {
    path: RelationPath,
    pub size_key: SizeKey,
    readahead: Readahead,
    /// The file is a placeholder with at least `min_block_count` blocks while the server has `truncation_count`.
    min_block_count: u32,
    truncation_count: u64,
}

/// Returns the blocks of a byte range in a segment file.
fn convert_to_blocks(offset: u64, byte_count: u64) -> CallResult<Range<u32>> {
    let end = offset.saturating_add(byte_count);
    if !offset.is_multiple_of(PAGE_BYTES) || !byte_count.is_multiple_of(PAGE_BYTES) || end > SEGMENT_BYTES {
        let message = format!("offset={offset} and byte_count={byte_count} are not whole pages of a relation segment");
        return Err(Error::invalid_input(message).into());
    }
    Ok((offset / PAGE_BYTES) as u32..(end / PAGE_BYTES) as u32)
}

fn count_blocks(status: &Stat) -> u32 {
    (status.st_size as u64 / PAGE_BYTES) as u32
}

/// An import of a damaged source can have stored a page whose LSN is beyond the WAL. Redo would skip every change of it.
fn check_page_lsn(page: &Page) -> CallResult<()> {
    let (server, page_lsn) = (get_server(), page.get_lsn());
    if page_lsn <= server.get_committed_lsn() || page.is_new() || is_in_recovery() || server.is_released() {
        return Ok(());
    }
    match CurrentProcess.get_wal_position() {
        wal_lsn if page_lsn <= wal_lsn => Ok(()),
        wal_lsn => Err(Error::corruption(format!(
            "a page has the LSN {page_lsn}, which is beyond the WAL at {wal_lsn}, so its changes would be lost; the source of \
            the import was damaged or had run pg_resetwal, and only a read replica reads such a page"
        ))
        .into()),
    }
}

/// Forgets the pages of a file that is about to shrink to `new_size`.
pub fn discard_tail(path: RelationPath, status: &Stat, new_size: u64) -> CallResult<()> {
    let kept_count = convert_to_blocks(0, new_size)?.end;
    if FileClass::from_mode(status.st_mode) == FileClass::Local {
        return Ok(());
    }
    get_server().lower_min_file_size(SizeKey::for_relation(path), new_size)?;
    if kept_count < count_blocks(status) {
        let first_block = path.segment * BLOCKS_PER_SEGMENT_FILE;
        let blocks = first_block + kept_count..first_block.saturating_add(count_blocks(status));
        get_server().discard_pages(path, blocks, &CurrentProcess)?;
    }
    Ok(())
}

impl RelationFile {
    pub fn new(path: RelationPath) -> Self {
        let size_key = SizeKey::for_relation(path);
        Self { path, size_key, readahead: Readahead::default(), min_block_count: 0, truncation_count: 0 }
    }

    pub fn for_virtual_segment(path: RelationPath) -> Self {
        Self { size_key: SizeKey::for_virtual_segment(), ..Self::new(path) }
    }

    fn get_local_file(&self) -> LocalFile {
        LocalFile::for_unlogged_relation(self.path)
    }

    fn get_key(&self, block: u32) -> Key {
        Key::for_page(self.path.file, self.path.segment * BLOCKS_PER_SEGMENT_FILE + block)
    }

    /// Returns the file's block count, or `None` if it has turned out to be an ordinary file. `needs_class` tells
    /// whether the access depends on the difference.
    fn inspect_file(&self, file: BorrowedFd, needs_class: impl FnOnce(u32) -> bool) -> CallResult<Option<u32>> {
        let status = get_server().read_verified_status(self.size_key, || fs::fstat(file))?;
        let class = match FileClass::from_mode(status.st_mode) {
            FileClass::Undecided if needs_class(count_blocks(&status)) => {
                resolve_file_class(self.path.file.relation, &CurrentProcess)?
            }
            class => class,
        };
        Ok((class != FileClass::Local).then(|| count_blocks(&status)))
    }

    /// Like `inspect_file`, but it can return any block count from `needed_count` up to the actual one. That mostly needs
    /// no system call, because a file whose blocks were read as a placeholder's stays a placeholder.
    fn count_readable_blocks(&mut self, file: BorrowedFd, needed_count: u64) -> CallResult<Option<u32>> {
        let truncation_count = get_server().get_truncation_count();
        if truncation_count != self.truncation_count || u64::from(self.min_block_count) < needed_count {
            let Some(block_count) = self.inspect_file(file, |block_count| block_count > 0)? else { return Ok(None) };
            (self.min_block_count, self.truncation_count) = (block_count, truncation_count);
        }
        Ok(Some(self.min_block_count))
    }

    pub fn read_pages(mut self, file: BorrowedFd, buffers: &mut [IoSliceMut], offset: u64) -> CallResult<usize> {
        let end_offset = offset.saturating_add(buffers.iter().map(|buffer| buffer.len() as u64).sum());
        let Some(block_count) = self.count_readable_blocks(file, end_offset.div_ceil(PAGE_BYTES))? else {
            // PostgreSQL's descriptor is write-only, as the file was a placeholder when it was opened.
            let readable_file = fs::open(self.path.to_string(), OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?;
            return get_server().read_local_pages(self.get_local_file(), readable_file.as_fd(), buffers, offset);
        };
        let mut pages: Vec<&mut Page> = Vec::new();
        for buffer in buffers {
            convert_to_blocks(0, buffer.len() as u64)?;
            pages.extend(buffer.as_chunks_mut().0);
        }
        let first_block = convert_to_blocks(offset, 0)?.start;
        pages.truncate(block_count.saturating_sub(first_block) as usize);
        if pages.is_empty() {
            return Ok(0);
        }
        let blocks = first_block..first_block + pages.len() as u32;
        use_page_reader(|reader| {
            let first_key = self.get_key(first_block);
            if reader.is_predicted(&first_key) || pages.len() == 1 && HAS_ANNOUNCED_PAGES.load(Relaxed) {
                self.readahead.end_run_at_gap(&blocks);
            }
            let next_blocks = self.readahead.advance_past(blocks, reader.get_prefetch_limit());
            let access = self.readahead.classify_access();
            let needed_count = if next_blocks.is_empty() { 0 } else { next_blocks.end.into() };
            let block_count = self.count_readable_blocks(file, needed_count)?.unwrap_or(0);
            let next_keys = (next_blocks.start..next_blocks.end.min(block_count)).map(|block| self.get_key(block));
            let earlier_miss_count = reader.get_unpredicted_miss_count();
            reader.read_ahead(first_key, &mut pages, next_keys, access, &CurrentProcess)?;
            // Only whole images of a free-space map are logged, which replace a page whatever its LSN.
            if self.path.file.fork != Fork::FreeSpaceMap {
                pages.iter().try_for_each(|page| check_page_lsn(page))?;
            }
            // Readahead serves a sequential run at a lower cost than a lookahead in the index.
            if reader.get_unpredicted_miss_count() > earlier_miss_count
                && access == Access::Random
                && self.path.file.fork == Fork::Main
            {
                misses::record_miss(&first_key);
            }
            set_descriptor(file.as_raw_fd(), Descriptor::Relation(self));
            Ok(pages.len() * PAGE_SIZE)
        })
    }

    /// For the copy of a database directory. Storage repeats that from its own pages, and its ingest would stop at one that it
    /// cannot read. So the statement fails first, also if the cache has that page.
    pub fn read_copy_source(self, file: BorrowedFd, buffers: &mut [IoSliceMut], offset: u64) -> CallResult<usize> {
        if offset == 0
            && !is_in_recovery()
            && let Some(block_count) = self.inspect_file(file, |block_count| block_count > 0)?
        {
            let keys = (0..block_count).map(|block| self.get_key(block));
            use_page_reader(|reader| reader.check_stored_pages(keys, &CurrentProcess))?;
        }
        self.read_pages(file, buffers, offset)
    }

    pub fn prefetch_pages(self, file: BorrowedFd, offset: u64, byte_count: u64) -> CallResult<()> {
        if IGNORES_NEXT_ADVICE.swap(false, Relaxed) {
            return Ok(());
        }
        let blocks = convert_to_blocks(offset, byte_count)?;
        if let Some(block_count) = self.inspect_file(file, |_| false)? {
            let keys = (blocks.start..blocks.end.min(block_count)).map(|block| self.get_key(block));
            use_page_reader(|reader| reader.prefetch_pages(keys, &CurrentProcess));
        }
        Ok(())
    }

    /// `is_copy` is set for the copy of a database directory, which one record logs as a whole afterwards.
    pub fn write_pages(self, file: BorrowedFd, buffers: &[IoSlice], offset: u64, is_copy: bool) -> CallResult<usize> {
        buffers.iter().try_for_each(|buffer| convert_to_blocks(0, buffer.len() as u64).map(drop))?;
        let pages: Vec<&Page> = buffers.iter().flat_map(|buffer| buffer.as_chunks().0).collect();
        let Some(block_count) = self.inspect_file(file, |_| pages.iter().any(|page| !page.is_new()))? else {
            return super::write_local_file(self.get_local_file(), file, buffers, offset);
        };
        let blocks = convert_to_blocks(offset, pages.len() as u64 * PAGE_BYTES)?;
        for (key, page) in blocks.clone().map(|block| self.get_key(block)).zip(&pages) {
            let logged_page = match self.path.file.fork {
                _ if is_copy || page.is_new() => None,
                // PostgreSQL does not log the free-space map. Without it, the next server would not reuse free space.
                Fork::FreeSpaceMap => {
                    log_page_image(&key, page);
                    None
                }
                _ => crate::database_copy::log_copied_page(&key, page)?,
            };
            get_server().write_page(&key, logged_page.as_deref().unwrap_or(page), &CurrentProcess)?;
        }
        // Only the holder of the relation's extension lock gets here, so the file cannot have grown meanwhile.
        if blocks.end > block_count {
            fs::ftruncate(file, u64::from(blocks.end) * PAGE_BYTES)?;
            get_server().raise_min_file_size(self.size_key, u64::from(blocks.end) * PAGE_BYTES, true)?;
            request_background_flush();
            if self.path.file.fork == Fork::Init {
                crate::init_forks::record_extension(self.path.file.relation);
            }
        }
        Ok(pages.len() * PAGE_SIZE)
    }

    pub fn allocate_pages(self, file: BorrowedFd, offset: u64, byte_count: u64) -> CallResult<()> {
        let Some(block_count) = self.inspect_file(file, |_| false)? else {
            return super::allocate_local_file(self.get_local_file(), file, offset, byte_count);
        };
        let blocks = convert_to_blocks(offset, byte_count)?;
        let first_new_block = blocks.start.max(block_count);
        let zero_pages = vec![IoSlice::new(&[0; PAGE_SIZE]); (first_new_block..blocks.end).len()];
        self.write_pages(file, &zero_pages, u64::from(first_new_block) * PAGE_BYTES, false).map(drop)
    }

    /// Returns the file that must replace PostgreSQL's descriptor, which is no longer that of a virtual segment.
    pub fn truncate_file(self, descriptor: RawFd, new_size: u64) -> CallResult<OwnedFd> {
        // The descriptor may be of a virtual segment. Other backends reopen the relation after a truncation.
        get_server().materialize_fork(self.path.file)?;
        let own_file = fs::open(self.path.to_string(), OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty())?;
        let status = fs::fstat(&own_file)?;
        discard_tail(self.path, &status, new_size)?;
        match FileClass::from_mode(status.st_mode) {
            FileClass::Local => super::truncate_local_file(self.get_local_file(), own_file.as_fd(), new_size)?,
            _ => fs::ftruncate(&own_file, new_size)?,
        }
        get_server().record_truncation();
        set_descriptor(descriptor, Descriptor::Relation(Self::new(self.path)));
        Ok(own_file)
    }
}
