//! Files that hold each page's [`LocalState`]. They are on disk, so a transaction of any size needs bounded memory.
//!
//! A relation's segment file has at most one sparse spill file, which lives no longer than the server:
//!
//! ```text
//! | one 128-byte entry per block | one page per block, for entries of kind WHOLE_PAGE |
//! ```
//!
//! An entry is a `u32` kind and the overlay. A hole reads as kind `NONE`. The caller holds the lock of the page.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};

use branchline_postgres_format::{BLOCKS_PER_SEGMENT_FILE, Page, RelationPath};
use branchline_types::{Error, Key, PAGE_SIZE, Result, ResultExt};
use rustix::fs::FallocateFlags;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::local_state::{CommandOverlay, LocalState};

const NONE: u32 = 0;
const WHOLE_PAGE: u32 = 1;
const TRAILER: u32 = 2;
const COMMAND_IDS: u32 = 3;

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Entry {
    kind: u32,
    payload: [u8; size_of::<CommandOverlay>()],
}

const ENTRY_BYTES: u64 = size_of::<Entry>() as u64;
const PAGES_OFFSET: u64 = BLOCKS_PER_SEGMENT_FILE as u64 * ENTRY_BYTES;

impl Entry {
    fn new(kind: u32, payload: &[u8]) -> Self {
        let mut entry = Self { kind, ..Self::new_zeroed() };
        entry.payload[..payload.len()].copy_from_slice(payload);
        entry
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

pub(crate) struct SpillStore {
    directory: PathBuf,
}

impl SpillStore {
    pub fn new(shared_directory: &Path) -> Self {
        Self { directory: shared_directory.join("spill") }
    }

    pub fn create_directory(&self) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.directory)
    }

    fn get_file_path(&self, key: &Key) -> PathBuf {
        let Key { tablespace, database, relation, fork, block, .. } = key;
        self.directory.join(format!("{tablespace}.{database}.{relation}.{fork}.{}", block / BLOCKS_PER_SEGMENT_FILE))
    }

    /// Returns `None` if the file does not exist and `should_create` is false.
    fn open_file(&self, key: &Key, should_create: bool) -> io::Result<Option<File>> {
        match File::options().read(true).write(true).create(should_create).open(self.get_file_path(key)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound && !should_create => Ok(None),
            result => result.map(Some),
        }
    }

    /// Replaces the state of `key`.
    pub(super) fn save_state(&self, key: &Key, state: &LocalState, page: &Page) -> Result<()> {
        let entry = match state {
            LocalState::None => Entry::new(NONE, &[]),
            LocalState::WholePage => Entry::new(WHOLE_PAGE, &[]),
            LocalState::Trailer(trailer) => Entry::new(TRAILER, trailer.as_bytes()),
            LocalState::CommandIds(overlay) => Entry::new(COMMAND_IDS, overlay.as_bytes()),
        };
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
        write_entry().add_context(|| format!("writing {}", self.get_file_path(key).display()))
    }

    /// Fills `page` if the state is `WholePage`.
    pub(super) fn load_state(&self, key: &Key, page: &mut Page) -> Result<LocalState> {
        let mut read_state = || {
            let Some(file) = self.open_file(key, false)? else { return Ok(LocalState::None) };
            let Entry { kind, payload } = read_entry(&file, key.block)?;
            match kind {
                NONE => Ok(LocalState::None),
                WHOLE_PAGE => {
                    Ok(file.read_exact_at(page, get_page_offset(key.block)).map(|()| LocalState::WholePage)?)
                }
                TRAILER => Ok(LocalState::Trailer(u32::from_ne_bytes(std::array::from_fn(|index| payload[index])))),
                COMMAND_IDS => Ok(LocalState::CommandIds(zerocopy::transmute!(payload))),
                _ => Err(Error::corruption(format!("block {} has kind={kind}", key.block))),
            }
        };
        read_state().add_context(|| format!("reading {}", self.get_file_path(key).display()))
    }

    /// `blocks` are the last blocks of the segment file at `path`.
    pub(super) fn discard_states(&self, path: RelationPath, blocks: Range<u32>) -> Result<()> {
        let key = Key::for_page(path.file, blocks.start);
        let block_count = blocks.len() as u64;
        let discard_entries = || match self.open_file(&key, false)? {
            None => Ok(()),
            Some(_) if blocks.start.is_multiple_of(BLOCKS_PER_SEGMENT_FILE) => {
                fs::remove_file(self.get_file_path(&key))
            }
            Some(file) => {
                punch_hole(&file, get_entry_offset(blocks.start), block_count * ENTRY_BYTES)?;
                punch_hole(&file, get_page_offset(blocks.start), block_count * PAGE_SIZE as u64)
            }
        };
        discard_entries().add_context(|| format!("truncating {}", self.get_file_path(&key).display()))
    }
}
