//! Files that hold each page's [`LocalState`]. They are on disk, so a transaction of any size needs bounded memory.
//!
//! A relation's segment file has at most one sparse spill file, which lives no longer than the server:
//!
//! ```text
//! | one 140-byte entry per block | one page per block, for entries of kind WHOLE_PAGE |
//! ```
//!
//! An entry is a `u32` kind, the overlay, the WAL position of the write and a checksum. A hole reads as kind `NONE`. A
//! second copy of the checksum, in memory, reveals a lost write or a shortened file. The caller holds the lock of the page.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex};

use branchline_postgres_format::{BLOCKS_PER_SEGMENT_FILE, Page, RelationPath, compute_crc32c};
use branchline_types::{Error, Key, Lsn, PAGE_SIZE, Result, ResultExt};
use rustix::fs::FallocateFlags;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::cache::{encode_key, hash_words};
use super::local_state::{CommandOverlay, LocalState};
use crate::{DiskReserve, SharedServer};

pub(crate) const SPILL_DIRECTORY_NAME: &str = "spill";
const FILE_COUNTER_COUNT: usize = 4096;
/// Bounds the memory for the second copies at 280 MB, which covers up to 256 GB of relations.
const MAX_CHECKSUM_CHUNK_COUNT: u32 = 1 << 19;

const NONE: u32 = 0;
const WHOLE_PAGE: u32 = 1;
const TRAILER: u32 = 2;
const COMMAND_IDS: u32 = 3;

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Entry {
    kind: u32,
    payload: [u8; size_of::<CommandOverlay>()],
    written_lsn: [u8; 8],
    checksum: u32,
}

const ENTRY_BYTES: u64 = size_of::<Entry>() as u64;
const PAGES_OFFSET: u64 = BLOCKS_PER_SEGMENT_FILE as u64 * ENTRY_BYTES;

impl Entry {
    fn new(kind: u32, payload: &[u8]) -> Self {
        let mut entry = Self { kind, ..Self::new_zeroed() };
        entry.payload[..payload.len()].copy_from_slice(payload);
        entry
    }

    /// It is zero only for a hole. `page` counts if the kind is `WHOLE_PAGE`.
    fn compute_checksum(&self, key: &Key, page: &Page) -> u32 {
        if self.kind == NONE {
            return 0;
        }
        let contents_crc = compute_crc32c(if self.kind == WHOLE_PAGE { page } else { &self.payload });
        let lsn_crc = compute_crc32c(&self.written_lsn);
        compute_crc32c([key.relation, key.block, self.kind, contents_crc, lsn_crc].as_bytes()).max(1)
    }
}

fn get_entry_offset(block: u32) -> u64 {
    u64::from(block % BLOCKS_PER_SEGMENT_FILE) * ENTRY_BYTES
}

fn get_page_offset(block: u32) -> u64 {
    PAGES_OFFSET + u64::from(block % BLOCKS_PER_SEGMENT_FILE) * PAGE_SIZE as u64
}

fn punch_hole(file: &File, offset: u64, byte_count: u64) -> io::Result<()> {
    Ok(rustix::fs::fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, byte_count)?)
}

fn read_entry(file: &File, block: u32) -> io::Result<Entry> {
    let mut entry = Entry::new_zeroed();
    match file.read_exact_at(entry.as_mut_bytes(), get_entry_offset(block)) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(Entry::new_zeroed()),
        result => result.map(|()| entry),
    }
}

fn get_first_key(key: &Key) -> Key {
    Key { block: key.block - key.block % BLOCKS_PER_SEGMENT_FILE, ..*key }
}

pub(super) fn compute_file_id(key: &Key) -> u64 {
    hash_words(&encode_key(&get_first_key(key)))
}

#[derive(FromBytes)]
pub(super) struct SpillState {
    /// Nonzero once a checksum did not fit in memory. An absent checksum then no longer proves that the entry is a hole.
    has_omitted_checksums: AtomicU32,
    /// Increases whenever a file is removed.
    generation: AtomicU64,
    /// At least the number of files whose first key has each hash. Most reads find zero, and make no system call.
    file_counts: [AtomicU32; FILE_COUNTER_COUNT],
}

/// The first key of a file's segment, and the generation when the file was opened.
type FileIdentity = (Key, u64);

/// The file that this process used last.
/// Bulk work uses one file for every page, and opening it costs more than the access.
#[derive(Default)]
pub(crate) struct LastSpillFile(Mutex<Option<(FileIdentity, Arc<File>)>>);

pub(super) struct SpillStore<'a> {
    server: &'a SharedServer,
}

impl SharedServer {
    pub(super) fn get_spill_store(&self) -> SpillStore<'_> {
        SpillStore { server: self }
    }
}

impl SpillStore<'_> {
    fn get_file_path(&self, key: &Key) -> PathBuf {
        let Key { tablespace, database, relation, fork, block, .. } = key;
        let segment = block / BLOCKS_PER_SEGMENT_FILE;
        self.server
            .directory
            .join(format!("{SPILL_DIRECTORY_NAME}/{tablespace}.{database}.{relation}.{fork}.{segment}"))
    }

    fn get_file_count(&self, key: &Key) -> &AtomicU32 {
        &self.server.get_header().pages.spill.file_counts[compute_file_id(key) as usize % FILE_COUNTER_COUNT]
    }

    /// Returns `None` if the file does not exist and `should_create` is false.
    fn open_file(&self, key: &Key, should_create: bool) -> io::Result<Option<Arc<File>>> {
        let file_count = self.get_file_count(key);
        if !should_create && file_count.load(SeqCst) == 0 {
            return Ok(None);
        }
        let identity = (get_first_key(key), self.server.get_header().pages.spill.generation.load(SeqCst));
        let mut last_file = self.server.last_spill_file.0.lock().expect("no holder panics");
        if let Some((_, file)) = last_file.as_ref().filter(|(last_identity, _)| *last_identity == identity) {
            return Ok(Some(file.clone()));
        }
        let path = self.get_file_path(key);
        let file = loop {
            match File::options().read(true).write(true).open(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound && !should_create => return Ok(None),
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => break result?,
            }
            file_count.fetch_add(1, SeqCst);
            if let Err(error) = File::create_new(&path) {
                file_count.fetch_sub(1, SeqCst);
                if error.kind() != io::ErrorKind::AlreadyExists {
                    return Err(error);
                }
            }
        };
        Ok(Some(last_file.insert((identity, Arc::new(file))).1.clone()))
    }

    /// Truncation frees the space even while another process has the file open.
    fn remove_file(&self, key: &Key, file: &File) -> io::Result<()> {
        file.set_len(0)?;
        fs::remove_file(self.get_file_path(key))?;
        self.server.get_header().pages.spill.generation.fetch_add(1, SeqCst);
        self.get_file_count(key).fetch_sub(1, SeqCst);
        Ok(())
    }

    /// Tells whether the whole page of `key` is saved already, or leaves the disk's reserve free.
    pub fn has_space_for_page(&self, key: &Key) -> Result<bool> {
        let file = self.open_file(key, true)?.expect("the call creates the file");
        let has_space = DiskReserve::Whole.has_space(file.as_fd(), PAGE_SIZE as u64).map_err(io::Error::from)?;
        Ok(has_space || read_entry(&file, key.block)?.kind == WHOLE_PAGE)
    }

    /// Replaces the state of `key`, which was written at the WAL position `lsn`.
    pub fn save_state(&self, key: &Key, state: &LocalState, page: &Page, lsn: Lsn) -> Result<()> {
        let mut entry = match state {
            LocalState::None => Entry::new(NONE, &[]),
            LocalState::WholePage => Entry::new(WHOLE_PAGE, &[]),
            LocalState::Trailer(trailer) => Entry::new(TRAILER, trailer.as_bytes()),
            LocalState::CommandIds(overlay) => Entry::new(COMMAND_IDS, overlay.as_bytes()),
        };
        if entry.kind != NONE {
            entry.written_lsn = lsn.0.to_ne_bytes();
        }
        // Another backend can set a hint bit in `page` during the write.
        let page_copy = (entry.kind == WHOLE_PAGE).then(|| std::hint::black_box(*page));
        let page = page_copy.as_ref().unwrap_or(page);
        entry.checksum = entry.compute_checksum(key, page);
        let write_entry = || -> io::Result<()> {
            let Some(file) = self.open_file(key, entry.kind != NONE)? else { return Ok(()) };
            let previous_entry = read_entry(&file, key.block)?;
            if entry.kind == WHOLE_PAGE {
                file.write_all_at(page, get_page_offset(key.block))?;
            }
            if entry.as_bytes() != previous_entry.as_bytes() {
                file.write_all_at(entry.as_bytes(), get_entry_offset(key.block))?;
            }
            if previous_entry.kind == WHOLE_PAGE && entry.kind != WHOLE_PAGE {
                punch_hole(&file, get_page_offset(key.block), PAGE_SIZE as u64)?;
            }
            Ok(())
        };
        write_entry().add_context(|| format!("writing {}", self.get_file_path(key).display()))?;
        let block = key.block % BLOCKS_PER_SEGMENT_FILE;
        let checksums = self.server.lock_checksums(compute_file_id(key), block)?;
        if !checksums.set_checksums(block..block + 1, entry.checksum.into(), MAX_CHECKSUM_CHUNK_COUNT)? {
            self.server.get_header().pages.spill.has_omitted_checksums.store(1, SeqCst);
        }
        Ok(())
    }

    /// Fills `page` if the entry's kind is `WHOLE_PAGE`. Returns `None` if the entry fails its checksum.
    fn try_read_entry(&self, key: &Key, page: &mut Page) -> Result<Option<Entry>> {
        let file = self.open_file(key, false)?;
        let entry = file.as_ref().map_or(Ok(Entry::new_zeroed()), |file| read_entry(file, key.block))?;
        if let Some(file) = file.filter(|_| entry.kind == WHOLE_PAGE) {
            let byte_count = file.read_at(page, get_page_offset(key.block))?;
            page[byte_count..].fill(0);
        }
        let block = key.block % BLOCKS_PER_SEGMENT_FILE;
        let expected_checksum = match self.server.lock_checksums(compute_file_id(key), block)?.get_checksum(block) {
            0 if self.server.get_header().pages.spill.has_omitted_checksums.load(SeqCst) != 0 => entry.checksum,
            checksum => checksum as u32,
        };
        Ok((entry.compute_checksum(key, page) == expected_checksum).then_some(entry))
    }

    fn read_verified_entry(&self, key: &Key, page: &mut Page) -> Result<Entry> {
        if let Some(entry) = self.try_read_entry(key, page)? {
            return Ok(entry);
        }
        let _guard = self.server.lock_removals(compute_file_id(key))?;
        self.try_read_entry(key, page)?.ok_or_else(|| {
            self.server.needs_restart.store(true, Relaxed);
            Error::corruption(format!("block {} on the compute's disk fails its checksum", key.block))
        })
    }

    /// Fills `page` if the state is `WholePage`. Also returns the WAL position of the write, unless the state is `None`.
    pub fn load_state(&self, key: &Key, page: &mut Page) -> Result<(LocalState, Lsn)> {
        let mut read_state = || {
            let Entry { kind, payload, written_lsn, .. } = self.read_verified_entry(key, page)?;
            let state = match kind {
                NONE => Ok(LocalState::None),
                WHOLE_PAGE => Ok(LocalState::WholePage),
                TRAILER => Ok(LocalState::Trailer(u32::from_ne_bytes(std::array::from_fn(|index| payload[index])))),
                COMMAND_IDS => Ok(LocalState::CommandIds(zerocopy::transmute!(payload))),
                _ => Err(Error::corruption(format!("block {} has kind={kind}", key.block))),
            };
            state.map(|state| (state, Lsn(u64::from_ne_bytes(written_lsn))))
        };
        read_state().add_context(|| format!("reading {}", self.get_file_path(key).display()))
    }

    /// `blocks` are the last blocks of the segment file at `path`.
    pub fn discard_states(&self, path: RelationPath, blocks: Range<u32>) -> Result<()> {
        let key = Key::for_page(path.file, blocks.start);
        let block_count = blocks.len() as u64;
        let _guard = self.server.lock_removals(compute_file_id(&key))?;
        let discard_entries = || match self.open_file(&key, false)? {
            None => Ok(()),
            Some(file) if blocks.start.is_multiple_of(BLOCKS_PER_SEGMENT_FILE) => self.remove_file(&key, &file),
            Some(file) => {
                punch_hole(&file, get_entry_offset(blocks.start), block_count * ENTRY_BYTES)?;
                punch_hole(&file, get_page_offset(blocks.start), block_count * PAGE_SIZE as u64)
            }
        };
        discard_entries().add_context(|| format!("truncating {}", self.get_file_path(&key).display()))?;
        let first_block = blocks.start % BLOCKS_PER_SEGMENT_FILE;
        self.server.clear_checksums(compute_file_id(&key), first_block..first_block + block_count as u32)
    }
}
