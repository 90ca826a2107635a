//! The ring that carries WAL from PostgreSQL to the agent.
//!
//! ```text
//! committed <= published <= written
//! | on a quorum | final, visible to the agent | possibly half-copied |
//! ```
//!
//! The byte at an LSN is stored at that LSN modulo the ring's size. The producer is whichever process holds
//! PostgreSQL's `WALWriteLock`, and the consumer is one thread of the agent.

mod capture;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};

use branchline_types::{LogPosition, Lsn, Result};
use zerocopy::FromBytes;

use crate::SharedServer;
use crate::sync::{AtomicLsn, Notifier, load_words, store_words};

/// Bounds the WAL that is written and not yet committed.
const RING_BYTES: u64 = 8 << 20;
/// Bounds one call of the agent's `append`.
const MAX_FORWARD_BYTES: u64 = 1 << 20;

/// An LSN that one side advances and the other awaits.
#[derive(FromBytes)]
#[repr(align(64))]
struct Progress {
    lsn: AtomicLsn,
    change: Notifier,
}

impl Progress {
    fn publish_lsn(&self, lsn: Lsn) {
        self.lsn.advance_to(lsn);
        self.change.notify_all();
    }
}

#[derive(FromBytes)]
pub(crate) struct WalRing {
    /// Zero while the server is a standby.
    start_lsn: AtomicLsn,
    /// While it is nonzero, flushes wait for the quorum even if commits are pipelined.
    suspension_count: AtomicU32,
    published: Progress,
    committed: Progress,
    capture: capture::CaptureState,
    words: [AtomicU64; RING_BYTES as usize / 8],
}

impl WalRing {
    /// Returns the words of `range`, whose bounds are multiples of eight, in two parts because it can wrap.
    fn locate_words(&self, range: Range<Lsn>) -> [&[AtomicU64]; 2] {
        let word_count = (range.end - range.start) as usize / 8;
        let tail = &self.words[(range.start.0 % RING_BYTES) as usize / 8..];
        let tail_count = word_count.min(tail.len());
        [&tail[..tail_count], &self.words[..word_count - tail_count]]
    }

    fn store_bytes(&self, lsn: Lsn, bytes: &[u8]) {
        let [first, second] = self.locate_words(lsn..lsn + bytes.len() as u64);
        let (first_bytes, second_bytes) = bytes.split_at(size_of_val(first));
        store_words(first, first_bytes);
        store_words(second, second_bytes);
    }

    fn load_bytes(&self, range: Range<Lsn>, output: &mut Vec<u8>) {
        self.locate_words(range).into_iter().for_each(|words| load_words(words, output));
    }

    pub fn notify_waiters(&self) {
        self.published.change.notify_all();
        self.committed.change.notify_all();
    }
}

impl SharedServer {
    /// Makes the server a primary whose log is committed up to `position` and continues there. PostgreSQL's first WAL
    /// write waits for this call.
    pub fn begin_writing(&self, position: LogPosition) {
        let ring = &self.get_header().wal;
        assert!(!self.is_primary(), "writing began at {} already", ring.start_lsn.get_lsn());
        ring.capture.boundary.advance_to(position.lsn);
        ring.capture.written_lsn.advance_to(position.lsn);
        ring.published.lsn.advance_to(position.lsn);
        ring.committed.lsn.advance_to(position.lsn);
        ring.start_lsn.advance_to(position.lsn);
        ring.notify_waiters();
    }

    pub fn is_primary(&self) -> bool {
        self.get_header().wal.start_lsn.get_lsn() != Lsn::ZERO
    }

    /// Passes all WAL to `append`, in order and without repetition, until `append` fails or the server is closed.
    /// The bytes of a call end at a record boundary, except within a long record or a long backlog.
    pub fn forward_wal(&self, mut append: impl FnMut(Lsn, &[u8]) -> Result<()>) -> Result<()> {
        let header = self.get_header();
        let Progress { lsn: published_lsn, change } = &header.wal.published;
        if change.wait_until(&header.closed, || self.is_primary()).is_err() {
            return Ok(());
        }
        let mut lsn = header.wal.start_lsn.get_lsn();
        let mut bytes = Vec::new();
        while change.wait_until(&header.closed, || published_lsn.get_lsn() > lsn).is_ok() {
            let end_lsn = published_lsn.get_lsn().min(lsn + MAX_FORWARD_BYTES);
            bytes.clear();
            header.wal.load_bytes(lsn..end_lsn, &mut bytes);
            append(lsn, &bytes)?;
            lsn = end_lsn;
        }
        Ok(())
    }

    /// Announces that a quorum has fsynced every byte below `durable_lsn`. It never blocks.
    pub fn set_committed_lsn(&self, durable_lsn: Lsn) {
        self.get_header().wal.committed.publish_lsn(durable_lsn);
    }

    pub fn get_committed_lsn(&self) -> Lsn {
        self.get_header().wal.committed.lsn.get_lsn()
    }

    /// Returns once every flush that did not see the suspension is committed.
    pub fn suspend_pipelining(&self) -> Result<()> {
        self.get_header().wal.suspension_count.fetch_add(1, SeqCst);
        self.wait_for_quorum()
    }

    pub fn resume_pipelining(&self) {
        self.get_header().wal.suspension_count.fetch_sub(1, SeqCst);
    }

    pub fn is_pipelining_suspended(&self) -> bool {
        self.get_header().wal.suspension_count.load(SeqCst) > 0
    }

    /// Returns once every whole record passed to [`Self::append_wal`] is on a quorum. No signal interrupts it.
    pub fn wait_for_quorum(&self) -> Result<()> {
        self.wait_for_commit(self.get_header().wal.capture.boundary.get_lsn())
    }

    pub fn wait_for_commit(&self, lsn: Lsn) -> Result<()> {
        let header = self.get_header();
        header.wal.committed.change.wait_until(&header.closed, || self.get_committed_lsn() >= lsn)
    }
}
