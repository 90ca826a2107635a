//! Wakes only the processes whose LSN is committed.
//!
//! Waiters sleep in groups, one for each batch of WAL. Any choice of group is correct; a poor one costs a spurious
//! wake-up.

use std::num::NonZeroU32;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use branchline_types::Lsn;
use rustix::thread::futex::{self, Flags, Timespec};
use zerocopy::FromBytes;

use crate::sync::{AtomicLsn, read_monotonic_clock};

/// One for each bit of a futex mask.
const GROUP_COUNT: usize = u32::BITS as usize;

#[derive(FromBytes)]
#[repr(align(64))]
pub(super) struct CommitWaiters {
    pub committed_lsn: AtomicLsn,
    /// The futex. It changes after a group's LSN is cleared, so a waiter whose LSN was cleared does not sleep.
    sequence: AtomicU32,
    /// The least LSN that each group awaits.
    min_lsns: [AtomicU64; GROUP_COUNT],
}

impl CommitWaiters {
    pub fn publish_commit(&self, lsn: Lsn) {
        self.committed_lsn.advance_to(lsn);
        self.wake_groups(lsn);
    }

    /// Wakes the groups that await an LSN up to `lsn`.
    pub fn wake_groups(&self, lsn: Lsn) {
        let mut mask = 0;
        for (index, min_lsn) in self.min_lsns.iter().enumerate() {
            if min_lsn.load(SeqCst) <= lsn.0 {
                min_lsn.store(u64::MAX, SeqCst);
                mask |= 1 << index;
            }
        }
        self.wake_masked_groups(mask);
    }

    /// Makes the waiters of one batch evaluate `is_abandoned` again.
    pub fn wake_batch(&self, batch_number: u32) {
        self.wake_masked_groups(1 << (batch_number as usize % GROUP_COUNT));
    }

    fn wake_masked_groups(&self, mask: u32) {
        if let Some(mask) = NonZeroU32::new(mask) {
            self.sequence.fetch_add(1, SeqCst);
            futex::wake_bitset(&self.sequence, Flags::empty(), i32::MAX as u32, mask).expect("the futex is mapped");
        }
    }

    /// Returns false once `is_abandoned`. Without a `poll_interval`, whoever causes that must wake every group.
    pub fn wait_for_commit(
        &self,
        lsn: Lsn,
        get_batch_number: impl Fn() -> u32,
        poll_interval: Option<Duration>,
        is_abandoned: impl Fn() -> bool,
    ) -> bool {
        while self.committed_lsn.get_lsn() < lsn {
            let (sequence, index) = (self.sequence.load(SeqCst), get_batch_number() as usize % GROUP_COUNT);
            self.min_lsns[index].fetch_min(lsn.0, SeqCst);
            if self.committed_lsn.get_lsn() < lsn {
                if is_abandoned() {
                    return false;
                }
                let mask = NonZeroU32::new(1 << index).expect("one bit is set");
                let deadline = poll_interval.map(|interval| read_monotonic_clock() + interval);
                let deadline = deadline.map(|time| Timespec::try_from(time).expect("the uptime fits a timespec"));
                // A changed sequence, a signal and the deadline all mean that the loop checks again.
                let _ = futex::wait_bitset(&self.sequence, Flags::empty(), sequence, deadline.as_ref(), mask);
            }
        }
        true
    }
}
