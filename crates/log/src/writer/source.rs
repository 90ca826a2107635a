//! Group commit: the writer's I/O thread takes WAL from its producer in batches.
//!
//! While a batch is in flight, the producer wakes nobody. The next batch leaves with the acknowledgement of the last
//! one, or after `MAX_BATCH_DELAY` if that is sooner. A short round trip therefore has one batch in flight, and a long
//! one has many. journal/log-commit-path.md compares this with sending each flush at once.

use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use branchline_types::Lsn;

use crate::clock::BootTime;
use crate::protocol::writer::MAX_CHUNK_BYTES;

/// About one fsync. A log server could not store more frequent batches separately.
const MAX_BATCH_DELAY: Duration = Duration::from_micros(400);

pub enum SourceEvent {
    /// The bytes that follow the previous ones, from this LSN. They may end inside a record.
    Wal(Lsn, Vec<u8>),
    /// The source's descriptor becomes readable when it has another event.
    Empty,
    /// The source is rate-limited for this long.
    Throttled(Duration),
    /// The writer drops the source.
    Closed,
}

/// A producer of WAL, which bounds its uncommitted bytes.
pub trait WalSource: AsFd + Send + 'static {
    /// Returns up to `max_bytes` of WAL without blocking.
    fn poll_wal(&mut self, max_bytes: usize) -> SourceEvent;
}

enum Trigger {
    Immediate,
    Readable,
    Time(BootTime),
    CommitOrTime(BootTime),
}

/// Decides when to poll a source.
pub struct Batcher {
    /// Absent once it is closed.
    source: Option<Box<dyn WalSource>>,
    trigger: Trigger,
}

impl Batcher {
    pub fn new(source: Option<Box<dyn WalSource>>) -> Self {
        Self { source, trigger: Trigger::Immediate }
    }

    /// Returns the next chunk if one is due. `is_committed` means that no earlier chunk is in flight.
    pub fn take_batch(&mut self, is_committed: bool, now: BootTime) -> Option<(Lsn, Vec<u8>)> {
        let source = self.source.as_mut()?;
        match self.trigger {
            Trigger::Immediate => {}
            Trigger::Time(deadline) | Trigger::CommitOrTime(deadline) if now >= deadline => {}
            Trigger::CommitOrTime(_) if is_committed => {}
            _ => return None,
        }
        match source.poll_wal(MAX_CHUNK_BYTES) {
            SourceEvent::Wal(lsn, bytes) => {
                let is_full = bytes.len() == MAX_CHUNK_BYTES;
                self.trigger = if is_full { Trigger::Immediate } else { Trigger::CommitOrTime(now + MAX_BATCH_DELAY) };
                return Some((lsn, bytes));
            }
            SourceEvent::Empty => self.trigger = Trigger::Readable,
            SourceEvent::Throttled(delay) => self.trigger = Trigger::Time(now + delay),
            SourceEvent::Closed => self.source = None,
        }
        None
    }

    pub fn get_next_deadline(&self) -> Option<BootTime> {
        self.source.as_ref().and(match self.trigger {
            Trigger::Immediate => Some(BootTime::ZERO),
            Trigger::Readable => None,
            Trigger::Time(deadline) | Trigger::CommitOrTime(deadline) => Some(deadline),
        })
    }

    /// Returns the descriptor to poll, if any. Call `handle_readiness` when it is readable.
    pub fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.source.as_ref().filter(|_| matches!(self.trigger, Trigger::Readable)).map(|source| source.as_fd())
    }

    pub fn handle_readiness(&mut self) {
        self.trigger = Trigger::Immediate;
    }
}
