//! The shared state of early commits, which release their locks before the quorum has them.
//!
//! Invariant: a commit's LSN is in `visible_lsn` before any other process can see the commit.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use branchline_postgres_format::Xid;
use branchline_types::Lsn;
use zerocopy::FromBytes;

use crate::SharedServer;
use crate::sync::AtomicLsn;

/// A collision only loses a request.
const REQUEST_SLOT_COUNT: usize = 4096;

#[derive(FromBytes)]
struct RequestSlot {
    requested_xid: AtomicU32,
    /// The transaction that sleeps in the group of `batch_number`.
    committing_xid: AtomicU32,
    batch_number: AtomicU32,
}

#[derive(FromBytes)]
#[repr(C, align(64))]
pub(super) struct EarlyReleaseState {
    visible_lsn: AtomicLsn,
    /// While it is nonzero, no commit becomes visible early.
    suspension_count: AtomicU32,
    requests: [RequestSlot; REQUEST_SLOT_COUNT],
}

impl EarlyReleaseState {
    fn get_request_slot(&self, xid: Xid) -> &RequestSlot {
        &self.requests[xid as usize % REQUEST_SLOT_COUNT]
    }
}

impl SharedServer {
    /// Tells the transaction `xid`, which need not be committing yet, that the caller waits for its locks.
    pub fn request_early_release(&self, xid: Xid) {
        let ring = &self.get_header().wal;
        let slot = ring.early_release.get_request_slot(xid);
        if slot.requested_xid.swap(xid, SeqCst) != xid && slot.committing_xid.load(SeqCst) == xid {
            ring.waiters.wake_batch(slot.batch_number.load(SeqCst));
        }
    }

    /// Returns true once there is a request for `xid`. Returns false once a wait for `commit_lsn` would end.
    pub fn wait_for_release_request(&self, xid: Xid, commit_lsn: Lsn) -> bool {
        let ring = &self.get_header().wal;
        let slot = ring.early_release.get_request_slot(xid);
        // The check of `is_requested` follows this registration, so a requester either is seen or sees it.
        let register_batch = || {
            let batch_number = ring.consumer.get_batch_number(commit_lsn);
            slot.batch_number.store(batch_number, SeqCst);
            slot.committing_xid.store(xid, SeqCst);
            batch_number
        };
        let is_requested = || slot.requested_xid.load(SeqCst) == xid;
        let is_committed = ring
            .waiters
            .wait_for_commit(commit_lsn, register_batch, None, || is_requested() || self.is_log_abandoned());
        !is_committed && !self.is_log_abandoned()
    }

    /// Returns true if the commit at `commit_lsn` may now become visible.
    pub fn publish_early_commit(&self, commit_lsn: Lsn) -> bool {
        let state = &self.get_header().wal.early_release;
        let boundary = self.get_record_boundary();
        // Processes wait for `commit_lsn` while they hold any lock, so it must need no further WAL write.
        assert!(commit_lsn <= boundary, "commit_lsn={commit_lsn} is after the written WAL, which ends at {boundary}");
        if state.suspension_count.load(SeqCst) > 0 {
            return false;
        }
        state.visible_lsn.advance_to(commit_lsn);
        // A concurrent `suspend_early_release` either is seen here, or sees `commit_lsn`.
        state.suspension_count.load(SeqCst) == 0
    }

    /// Returns the end of the latest early commit, or zero.
    pub fn get_visible_lsn(&self) -> Lsn {
        self.get_header().wal.early_release.visible_lsn.get_lsn()
    }

    /// Until `resume_early_release`, no commit after the next result of `get_visible_lsn` becomes visible early.
    pub fn suspend_early_release(&self) {
        self.get_header().wal.early_release.suspension_count.fetch_add(1, SeqCst);
    }

    pub fn resume_early_release(&self) {
        let previous_count = self.get_header().wal.early_release.suspension_count.fetch_sub(1, SeqCst);
        assert!(previous_count > 0, "early release is not suspended");
    }
}
