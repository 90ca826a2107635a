//! The record of a loan's messages. Each entry is an [`EntryHeader`] and then its bytes, without padding.

use std::io;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::memory::{CAPACITY_BYTES, LoanMemory, LoanState, MAX_TRANSCRIPT_BYTES};

pub const ENTRY_HEADER_BYTES: usize = size_of::<EntryHeader>();

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Request,
    Response,
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
pub struct EntryHeader {
    monotonic_nanoseconds: u64,
    byte_count: u32,
    delivered_bytes: u32,
    direction: u8,
}

impl EntryHeader {
    pub fn new(direction: Direction, byte_count: usize, delivered_bytes: usize) -> Self {
        Self {
            monotonic_nanoseconds: read_monotonic_nanoseconds(),
            byte_count: byte_count as u32,
            delivered_bytes: delivered_bytes as u32,
            direction: direction as u8,
        }
    }
}

fn read_monotonic_nanoseconds() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// The next bytes of the client's or the backend's stream, without delivered rows that follow another row.
pub struct Entry<'a> {
    pub direction: Direction,
    pub bytes: &'a [u8],
    /// How many more bytes of that stream its destination has received. Session reports do not count.
    pub delivered_bytes: usize,
    /// How long before the transcript was read the entry was written.
    pub age: Duration,
}

/// A private copy, so that a backend cannot change an entry while the gateway parses it.
pub struct Transcript {
    bytes: Vec<u8>,
    state: LoanState,
    /// The result of `state.transfer`.
    transferred_bytes: usize,
    read_nanoseconds: u64,
}

fn build_malformed_error() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the backend's transcript of a socket loan is malformed")
}

impl Transcript {
    pub(crate) fn copy_from(memory: &LoanMemory, state: LoanState, transferred_bytes: usize) -> io::Result<Self> {
        let unpublished_range = match state.transfer {
            None => 0..0,
            Some(Direction::Request) => state.entry_bytes..state.entry_bytes + ENTRY_HEADER_BYTES + transferred_bytes,
            Some(Direction::Response) => MAX_TRANSCRIPT_BYTES..CAPACITY_BYTES,
        };
        if state.entry_bytes > MAX_TRANSCRIPT_BYTES || unpublished_range.end > CAPACITY_BYTES {
            return Err(build_malformed_error());
        }
        let mut bytes = vec![0; state.entry_bytes + unpublished_range.len()];
        let (published, unpublished) = bytes.split_at_mut(state.entry_bytes);
        memory.read_bytes(0, published);
        memory.read_bytes(unpublished_range.start, unpublished);
        Ok(Self { bytes, state, transferred_bytes, read_nanoseconds: read_monotonic_nanoseconds() })
    }

    fn take_entry<'a>(&self, input: &mut &'a [u8]) -> io::Result<Entry<'a>> {
        let (header, rest) = EntryHeader::read_from_prefix(input).map_err(|_| build_malformed_error())?;
        let (bytes, rest) = rest.split_at_checked(header.byte_count as usize).ok_or_else(build_malformed_error)?;
        *input = rest;
        let is_request = header.direction == Direction::Request as u8;
        Ok(Entry {
            direction: if is_request { Direction::Request } else { Direction::Response },
            bytes,
            delivered_bytes: header.delivered_bytes as usize,
            age: Duration::from_nanos(self.read_nanoseconds.saturating_sub(header.monotonic_nanoseconds)),
        })
    }

    pub fn list_entries(&self) -> io::Result<Vec<Entry<'_>>> {
        let (mut published, mut unpublished) = self.bytes.split_at(self.state.entry_bytes);
        let mut entries = Vec::new();
        while !published.is_empty() {
            entries.push(self.take_entry(&mut published)?);
        }
        match self.state.transfer {
            None => {}
            // The backend has not passed these bytes to PostgreSQL, because it could not publish them.
            Some(direction @ Direction::Request) => {
                let bytes = &unpublished[ENTRY_HEADER_BYTES..];
                entries.push(Entry { direction, bytes, delivered_bytes: 0, age: Duration::ZERO });
            }
            Some(Direction::Response) => {
                entries.push(Entry { delivered_bytes: self.transferred_bytes, ..self.take_entry(&mut unpublished)? })
            }
        }
        Ok(entries)
    }
}
