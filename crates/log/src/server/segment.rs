//! The files of a log server's journal.
//!
//! A segment holds the chunks of many branches in arrival order. Integers are little-endian.
//!
//! |Part|Layout|
//! |---|---|
//! |Header|`MAGIC` (8 bytes, ending with the format version), salt (`u32`)|
//! |Entry|payload length (`u32`), CRC-32C of the payload XOR the salt (`u32`), payload|
//! |Payload|`postcard` of `(EpochKey, start LSN, LogCursor)`, then the chunk's bytes|
//!
//! The first entry that fails its checksum ends the segment. Reuse writes a new salt, which invalidates all old
//! entries. Segments have no order: each entry names its own place in the log.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use branchline_metadata::records::LogCursor;
use branchline_postgres_format::compute_crc32c;
use branchline_types::{Error, Lsn, Result, ResultExt};
use bytes::{Buf, Bytes};

use crate::protocol::messages::{Chunk, EpochKey};
use crate::protocol::replica::StoredChunk;

pub const SEGMENT_BYTES: u64 = 8 << 20;
pub const SEGMENT_HEADER_BYTES: u64 = 12;
const MAGIC_PREFIX: &[u8; 7] = b"BLJRNL\0";
const FORMAT_VERSION: u8 = 1;
const ENTRY_HEADER_BYTES: usize = 8;
/// A larger write gives the file large page cache folios, and every later fdatasync would walk a whole folio. See
/// journal/log-commit-path.md.
const PREALLOCATION_WRITE_BYTES: usize = 4096;
/// Bounds the zeros that a commit's fdatasync can find ahead of it in the disk's queue.
const PREALLOCATION_SYNC_BYTES: u64 = 512 << 10;

/// A segment is free once no `Location` refers to it.
#[derive(Debug)]
pub struct Segment {
    path: PathBuf,
    file: File,
    salt: u32,
    /// Only a segment that this process preallocated is worth reusing.
    pub is_preallocated: bool,
    /// After a failed write or fsync, entries that follow would be unreachable or not durable.
    has_failed: AtomicBool,
}

#[derive(Clone, Debug)]
pub struct Location {
    pub segment: Arc<Segment>,
    pub offset: u32,
    pub length: u32,
}

/// An encoded entry whose checksum is not yet salted.
pub struct Entry(Vec<u8>);

impl Entry {
    pub fn encode_chunk(epoch: &EpochKey, chunk: &Chunk) -> Self {
        let mut bytes = Vec::with_capacity(chunk.bytes.len() + 128);
        bytes.extend([0; ENTRY_HEADER_BYTES]);
        postcard::to_io(&(epoch, chunk.start_lsn, &chunk.cursor), &mut bytes).expect("a header serializes into memory");
        bytes.extend_from_slice(&chunk.bytes);
        let (header, payload) = bytes.split_at_mut(ENTRY_HEADER_BYTES);
        header[..4].copy_from_slice(&(payload.len() as u32).to_le_bytes());
        header[4..].copy_from_slice(&compute_crc32c(payload).to_le_bytes());
        Self(bytes)
    }

    pub fn get_length(&self) -> u32 {
        self.0.len() as u32
    }

    /// Appends the entry to `buffer`, which will be written to `segment`.
    pub fn append_salted(&self, segment: &Segment, buffer: &mut Vec<u8>) {
        let checksum_offset = buffer.len() + 4;
        buffer.extend_from_slice(&self.0);
        buffer[checksum_offset..].iter_mut().zip(segment.salt.to_le_bytes()).for_each(|(byte, salt)| *byte ^= salt);
    }
}

pub fn sync_directory(directory: &Path) -> Result<()> {
    File::open(directory).and_then(|file| file.sync_all()).add_context(|| format!("syncing {}", directory.display()))
}

impl Segment {
    /// With `is_preallocated`, writes zeros first, so that a later fdatasync changes no file system metadata.
    pub fn create(directory: &Path, is_preallocated: bool) -> Result<Self> {
        let path = directory.join(format!("{:016x}.segment", rand::random::<u64>()));
        let file = File::create_new(&path).add_context(|| format!("creating {}", path.display()))?;
        let mut segment = Self { path, file, salt: 0, is_preallocated, has_failed: AtomicBool::new(false) };
        match segment.write_zeros().and_then(|()| segment.reset_contents()).and_then(|()| sync_directory(directory)) {
            Ok(()) => Ok(segment),
            Err(error) => segment.delete_file().and(Err(error)),
        }
    }

    fn write_zeros(&self) -> Result<()> {
        let length = if self.is_preallocated { SEGMENT_BYTES } else { 0 };
        let write_block = |offset: u64| {
            self.file.write_all_at(&[0; PREALLOCATION_WRITE_BYTES], offset)?;
            if offset.is_multiple_of(PREALLOCATION_SYNC_BYTES) { self.file.sync_data() } else { Ok(()) }
        };
        let mut offsets = (0..length).step_by(PREALLOCATION_WRITE_BYTES);
        offsets.try_for_each(write_block).add_context(|| format!("preallocating {}", self.path.display()))
    }

    /// Opens a segment of an earlier process, and passes its entries to `visit` once they are durable.
    pub fn replay_file(path: PathBuf, mut visit: impl FnMut(EpochKey, StoredChunk<Location>)) -> Result<Arc<Self>> {
        let file = File::options().read(true).write(true).open(&path)?;
        // A killed process leaves bytes in the page cache that the disk lacks.
        file.sync_data()?;
        let contents = Bytes::from(std::fs::read(&path)?);
        let (salt, mut rest) = match contents.strip_prefix(MAGIC_PREFIX) {
            Some([FORMAT_VERSION, tail @ ..]) if tail.len() >= 4 => {
                ({ tail }.get_u32_le(), contents.slice(SEGMENT_HEADER_BYTES as usize..))
            }
            Some([version, ..]) if *version != FORMAT_VERSION => {
                return Err(Error::refused(format!("format version {version} is not {FORMAT_VERSION}")));
            }
            _ => (0, Bytes::new()),
        };
        let segment = Arc::new(Self { path, file, salt, is_preallocated: false, has_failed: AtomicBool::new(false) });
        loop {
            let offset = contents.len() - rest.len();
            let Some((epoch, chunk)) = segment.decode_entry(&mut rest) else { return Ok(segment) };
            let length = contents.len() - rest.len() - offset;
            let location = Location { segment: segment.clone(), offset: offset as u32, length: length as u32 };
            visit(epoch, describe_chunk(&chunk, location));
        }
    }

    /// Makes the segment empty.
    pub fn reset_contents(&mut self) -> Result<()> {
        self.salt = self.salt.wrapping_add(rand::random_range(1..=u32::MAX));
        self.write_durably(0, &[&MAGIC_PREFIX[..], &[FORMAT_VERSION], &self.salt.to_le_bytes()].concat())
    }

    pub fn delete_file(self) -> Result<()> {
        std::fs::remove_file(&self.path).add_context(|| format!("deleting {}", self.path.display()))
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Ordering::Relaxed)
    }

    pub fn write_durably(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let result = match self.has_failed() {
            true => Err(std::io::Error::other("an earlier write failed")),
            false => self.file.write_all_at(bytes, offset).and_then(|()| self.file.sync_data()),
        };
        if result.is_err() {
            self.has_failed.store(true, Ordering::Relaxed);
            // After a failed fsync, the page cache shows bytes that the disk lacks. A restart must not replay them.
            rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed).ok();
        }
        result.add_context(|| format!("writing {} at offset {offset}", self.path.display()))
    }

    /// Removes the first entry from `input`, if it is valid.
    fn decode_entry(&self, input: &mut Bytes) -> Option<(EpochKey, Chunk)> {
        let mut header = input.get(..ENTRY_HEADER_BYTES)?;
        let length = header.get_u32_le() as usize;
        let checksum = header.get_u32_le();
        let payload = input.get(ENTRY_HEADER_BYTES..ENTRY_HEADER_BYTES + length)?;
        if compute_crc32c(payload) ^ self.salt != checksum {
            return None;
        }
        let ((epoch, start_lsn, cursor), bytes) =
            postcard::take_from_bytes::<(EpochKey, Lsn, LogCursor)>(payload).ok()?;
        let chunk = Chunk { start_lsn, cursor, bytes: input.slice_ref(bytes).into() };
        input.advance(ENTRY_HEADER_BYTES + length);
        Some((epoch, chunk))
    }
}

pub fn describe_chunk(chunk: &Chunk, location: Location) -> StoredChunk<Location> {
    StoredChunk { range: chunk.start_lsn..chunk.get_end_lsn(), cursor: chunk.cursor, location }
}

/// Appends the chunks at `locations` to `chunks`, up to the first that is unreadable. It reads each run of adjacent
/// entries with one system call.
pub fn read_chunks(locations: &[Location], chunks: &mut Vec<Chunk>) -> Result<()> {
    let are_adjacent = |left: &Location, right: &Location| {
        Arc::ptr_eq(&left.segment, &right.segment) && left.offset + left.length == right.offset
    };
    for run in locations.chunk_by(are_adjacent) {
        let Location { segment, offset, .. } = &run[0];
        let mut buffer = vec![0; run.iter().map(|location| location.length as usize).sum()];
        let describe_read = |offset: u32| format!("reading {} at offset {offset}", segment.path.display());
        segment.file.read_exact_at(&mut buffer, u64::from(*offset)).add_context(|| describe_read(*offset))?;
        let mut input = Bytes::from(buffer);
        for location in run {
            let entry =
                segment.decode_entry(&mut input).ok_or_else(|| Error::corruption("the checksum does not match"));
            chunks.push(entry.add_context(|| describe_read(location.offset))?.1);
        }
    }
    Ok(())
}

#[cfg(test)]
impl Segment {
    /// Makes the next write fail, as a failed fsync of an earlier one does.
    pub fn simulate_failure(&self) {
        self.has_failed.store(true, Ordering::Relaxed);
    }
}
