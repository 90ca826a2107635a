//! The ring that carries WAL from PostgreSQL to the agent.
//!
//! ```text
//! committed <= published <= written
//! | on a quorum | final, visible to the agent | possibly half-copied |
//! ```
//!
//! The byte at an LSN is stored at that LSN modulo the ring's size. The producer is whichever process holds
//! PostgreSQL's `WALWriteLock`, and the consumer is one thread of the agent.

mod bulk_writes;
mod capture;
mod commit_waiters;
mod early_release;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};

use branchline_types::{LogPosition, Lsn, Result};
use zerocopy::FromBytes;

pub use self::bulk_writes::WalBatches;
use self::commit_waiters::CommitWaiters;
use crate::SharedServer;
use crate::server::Header;
use crate::sync::{AtomicLsn, Notifier, load_words, store_words};

/// Bounds the WAL that is written and not yet committed.
const RING_BYTES: u64 = 8 << 20;

/// How far the agent has taken the published WAL.
#[derive(FromBytes)]
#[repr(align(64))]
struct Consumer {
    taken_lsn: AtomicLsn,
    batch_count: AtomicU32,
    /// Nonzero if the next publication must signal the agent's event descriptor.
    is_waiting: AtomicU32,
}

impl Consumer {
    /// Estimates the batch that holds the WAL just before `lsn`.
    fn get_batch_number(&self, lsn: Lsn) -> u32 {
        self.batch_count.load(SeqCst).wrapping_add((lsn > self.taken_lsn.get_lsn()).into())
    }
}

#[derive(FromBytes)]
pub(crate) struct WalRing {
    /// Zero while the server is a standby.
    start_lsn: AtomicLsn,
    promotion: Notifier,
    /// While it is nonzero, flushes wait for the quorum even if commits are pipelined.
    suspension_count: AtomicU32,
    /// Nonzero while a reload has given a pipelined server a user's `synchronous_standby_names`.
    has_user_standbys: AtomicU32,
    consumer: Consumer,
    waiters: CommitWaiters,
    contention: bulk_writes::WalContention,
    early_release: early_release::EarlyReleaseState,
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
}

impl SharedServer {
    /// Makes the server a primary whose log is committed up to `position` and continues there. PostgreSQL's first WAL
    /// write waits for this call.
    pub fn begin_writing(&self, position: LogPosition) {
        let ring = &self.get_header().wal;
        assert!(!self.is_primary(), "writing began at {} already", ring.start_lsn.get_lsn());
        ring.capture.boundary.advance_to(position.lsn);
        ring.capture.written_lsn.advance_to(position.lsn);
        ring.capture.published_lsn.advance_to(position.lsn);
        ring.consumer.taken_lsn.advance_to(position.lsn);
        ring.waiters.publish_commit(position.lsn);
        ring.start_lsn.advance_to(position.lsn);
        ring.promotion.notify_all();
    }

    /// Lets every waiter see that the server is closed.
    pub(crate) fn wake_wal_waiters(&self) {
        let ring = &self.get_header().wal;
        ring.promotion.notify_all();
        ring.waiters.wake_groups(Lsn::MAX);
        self.signal_wal_event();
    }

    /// Makes the agent poll for WAL.
    pub fn signal_wal_event(&self) {
        rustix::io::write(&self.wal_event, &1u64.to_ne_bytes()).expect("an eventfd accepts writes");
    }

    fn publish_wal(&self, lsn: Lsn) {
        let ring = &self.get_header().wal;
        ring.capture.published_lsn.advance_to(lsn);
        if ring.consumer.is_waiting.load(SeqCst) != 0 && ring.consumer.is_waiting.swap(0, SeqCst) != 0 {
            self.signal_wal_event();
        }
    }

    pub fn is_primary(&self) -> bool {
        self.get_header().wal.start_lsn.get_lsn() != Lsn::ZERO
    }

    /// Returns the next WAL and its start LSN, without blocking. It ends at a record boundary, except within a long
    /// record or after `max_bytes`, which is a multiple of eight.
    ///
    /// After `None`, [`Self::get_wal_event`] becomes readable when there is more. Returns `Fenced` once the server is
    /// closed and all of its WAL was taken.
    pub fn take_wal(&self, max_bytes: usize) -> Result<Option<(Lsn, Vec<u8>)>> {
        let Header { closed, wal: ring, .. } = self.get_header();
        let lsn = ring.consumer.taken_lsn.get_lsn();
        if ring.capture.published_lsn.get_lsn() == lsn {
            // It fails only if the event is not signalled.
            rustix::io::read(&self.wal_event, &mut [0; 8]).ok();
            ring.consumer.is_waiting.store(1, SeqCst);
            let status = closed.check_open();
            if ring.capture.published_lsn.get_lsn() == lsn {
                return status.map(|()| None);
            }
        }
        let end_lsn = ring.capture.published_lsn.get_lsn().min(lsn + max_bytes as u64);
        ring.consumer.taken_lsn.advance_to(end_lsn);
        ring.consumer.batch_count.fetch_add(1, SeqCst);
        let mut bytes = Vec::with_capacity((end_lsn - lsn) as usize);
        ring.load_bytes(lsn..end_lsn, &mut bytes);
        Ok(Some((lsn, bytes)))
    }

    /// Returns the end of the last whole record that PostgreSQL has written.
    pub fn get_record_boundary(&self) -> Lsn {
        self.get_header().wal.capture.boundary.get_lsn()
    }

    pub fn get_wal_event(&self) -> BorrowedFd<'_> {
        self.wal_event.as_fd()
    }

    /// Announces that a quorum has fsynced every byte below `durable_lsn`. It never blocks.
    pub fn set_committed_lsn(&self, durable_lsn: Lsn) {
        self.get_header().wal.waiters.publish_commit(durable_lsn);
    }

    pub fn get_committed_lsn(&self) -> Lsn {
        self.get_header().wal.waiters.committed_lsn.get_lsn()
    }

    /// Makes the flush of every record that is inserted from now on wait for the quorum.
    pub fn suspend_pipelining(&self) {
        self.get_header().wal.suspension_count.fetch_add(1, SeqCst);
    }

    pub fn resume_pipelining(&self) {
        self.get_header().wal.suspension_count.fetch_sub(1, SeqCst);
    }

    pub fn set_has_user_standbys(&self, has_user_standbys: bool) {
        self.get_header().wal.has_user_standbys.store(has_user_standbys.into(), SeqCst);
    }

    pub fn has_user_standbys(&self) -> bool {
        self.get_header().wal.has_user_standbys.load(SeqCst) != 0
    }

    pub fn is_pipelining_suspended(&self) -> bool {
        self.get_header().wal.suspension_count.load(SeqCst) > 0
    }

    /// Returns once every whole record passed to [`Self::append_wal`] is on a quorum. No signal interrupts it.
    pub fn wait_for_quorum(&self) -> Result<()> {
        self.wait_for_commit(self.get_record_boundary())
    }

    pub fn wait_for_commit(&self, lsn: Lsn) -> Result<()> {
        let Header { closed, wal: WalRing { consumer, waiters, .. }, .. } = self.get_header();
        let is_committed =
            waiters.wait_for_commit(lsn, || consumer.get_batch_number(lsn), None, || self.is_log_abandoned());
        if is_committed { Ok(()) } else { closed.check_open() }
    }

    /// Like `wait_for_commit`, for a caller that commits nothing.
    pub fn wait_for_commit_unless(&self, lsn: Lsn, is_cancelled: impl Fn() -> bool) -> Result<()> {
        let Header { closed, wal: WalRing { consumer, waiters, .. }, .. } = self.get_header();
        let is_abandoned = || self.is_log_abandoned() || is_cancelled();
        match waiters.wait_for_commit(
            lsn,
            || consumer.get_batch_number(lsn),
            Some(crate::sync::POLL_INTERVAL),
            is_abandoned,
        ) {
            true => Ok(()),
            false if self.is_log_abandoned() => closed.check_open(),
            false => {
                Err(branchline_types::Error::unavailable("the read was cancelled while it waited for the log servers"))
            }
        }
    }

    fn is_log_abandoned(&self) -> bool {
        self.is_detached() || self.get_header().closed.check_open().is_err()
    }
}
