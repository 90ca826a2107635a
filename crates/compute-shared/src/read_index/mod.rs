//! A read replica's admission of requests (journal/read-replicas.md).
//!
//! A *read index* is the committed LSN of a writer with a valid lease. Requests share one through numbered *rounds*: a
//! request joins the first round that has not started, and the agent starts a round before it asks the writer. A round is
//! admitted once replay has passed its read index, or that of a later round.

#[cfg(test)]
mod tests;

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use branchline_types::Lsn;
use zerocopy::FromBytes;

use crate::SharedServer;
use crate::sync::{AtomicLsn, Notifier, POLL_INTERVAL};

/// Further read indexes merge with the latest one, which only delays its round.
const MAX_PENDING_INDEXES: usize = 32;
/// Rounds wait separately, so that an admission wakes no backend in vain.
const ADMISSION_NOTIFIER_COUNT: usize = 16;

/// Both fields only grow, and `lsn` grows first. So an `lsn` that is read after `round` is at least that round's index.
#[derive(FromBytes)]
struct PendingIndex {
    round: AtomicU64,
    lsn: AtomicLsn,
}

#[derive(FromBytes)]
#[repr(align(64))]
pub struct ReadRounds {
    is_enabled: AtomicU32,
    /// At most `started_round + 1`.
    requested_round: AtomicU64,
    started_round: AtomicU64,
    request: Notifier,
    answered_round: AtomicU64,
    /// Announces the end of `has_backlog`.
    backlog_end: Notifier,
    /// The startup process and the walreceiver.
    replay_pids: [AtomicU32; 2],
    replay_lsn: AtomicLsn,
    pending_indexes: [PendingIndex; MAX_PENDING_INDEXES],
    admitted_round: AtomicU64,
    admissions: [Notifier; ADMISSION_NOTIFIER_COUNT],
}

impl ReadRounds {
    /// Returns the round that a request must wait for. Call it after the request has arrived.
    pub fn join_round(&self) -> u64 {
        let round = self.started_round.load(SeqCst) + 1;
        if self.requested_round.fetch_max(round, SeqCst) < round {
            self.request.notify_all();
        }
        round
    }

    pub fn is_admitted(&self, round: u64) -> bool {
        self.admitted_round.load(SeqCst) >= round
    }

    /// Returns false once `is_cancelled`, which it evaluates after each signal and at least every 100 ms.
    pub fn wait_for_admission(&self, round: u64, is_cancelled: impl Fn() -> bool) -> bool {
        self.wait_for_admission_with_interval(round, None, is_cancelled)
    }

    /// `poll_interval` replaces those 100 ms.
    pub fn wait_for_admission_with_interval(
        &self,
        round: u64,
        poll_interval: Option<Duration>,
        is_cancelled: impl Fn() -> bool,
    ) -> bool {
        let poll = || if self.is_admitted(round) { Some(true) } else { is_cancelled().then_some(false) };
        let is_admitted =
            self.get_admission_notifier(round).wait_with_interval(|| poll_interval.unwrap_or(POLL_INTERVAL), poll);
        if self.backlog_end.has_waiters() && !self.has_backlog() {
            self.backlog_end.notify_all();
        }
        is_admitted
    }

    /// Tells whether requests that have their read index still wait, for replay or for a CPU.
    fn has_backlog(&self) -> bool {
        let admitted_round = self.admitted_round.load(SeqCst);
        // The notifiers of earlier rounds are in use by pending ones.
        let first_round = (self.requested_round.load(SeqCst) + 1).saturating_sub(ADMISSION_NOTIFIER_COUNT as u64);
        self.answered_round.load(SeqCst) > admitted_round
            || (first_round..=admitted_round).any(|round| self.get_admission_notifier(round).has_waiters())
    }

    /// A new round would only take CPU time from the backlog, and a later one serves more requests.
    pub fn wait_for_backlog(&self, deadline: Instant) {
        self.backlog_end.wait_with_deadline(deadline, || !self.has_backlog());
    }

    /// Waits for a request of a round after `previous_round`, and returns that round.
    pub fn wait_for_request(&self, previous_round: u64, is_cancelled: impl Fn() -> bool) -> Option<u64> {
        self.request.wait_for(|| match self.requested_round.load(SeqCst) {
            round if round > previous_round => Some(Some(round)),
            _ => is_cancelled().then_some(None),
        })
    }

    /// Later requests join the next round. The caller then asks for the index of `round`.
    pub fn start_round(&self, round: u64) {
        self.started_round.fetch_max(round, SeqCst);
    }

    /// `lsn` was requested after `start_round(round)`.
    pub fn publish_read_index(&self, round: u64, lsn: Lsn) {
        let get_round = |index: &&PendingIndex| index.round.load(SeqCst);
        let free_index = self.pending_indexes.iter().find(|index| self.is_admitted(get_round(index)));
        let index = free_index.or_else(|| self.pending_indexes.iter().max_by_key(get_round));
        let index = index.expect("the array is not empty");
        index.lsn.advance_to(lsn);
        index.round.fetch_max(round, SeqCst);
        self.answered_round.fetch_max(round, SeqCst);
        self.admit_rounds();
    }

    fn publish_replay_lsn(&self, lsn: Lsn) {
        if lsn > self.replay_lsn.get_lsn() {
            self.replay_lsn.advance_to(lsn);
            self.admit_rounds();
        }
    }

    fn admit_rounds(&self) {
        let replay_lsn = self.replay_lsn.get_lsn();
        let indexes = self.pending_indexes.iter().map(|index| (index.round.load(SeqCst), index.lsn.get_lsn()));
        let round = indexes.filter(|(_, lsn)| *lsn <= replay_lsn).map(|(round, _)| round).max().unwrap_or(0);
        let previous_round = self.admitted_round.fetch_max(round, SeqCst);
        for earlier_round in (previous_round..round).take(ADMISSION_NOTIFIER_COUNT) {
            self.get_admission_notifier(earlier_round + 1).notify_all();
        }
    }

    fn get_admission_notifier(&self, round: u64) -> &Notifier {
        &self.admissions[round as usize % ADMISSION_NOTIFIER_COUNT]
    }
}

impl SharedServer {
    /// Call it before PostgreSQL starts as a standby at `start_lsn`.
    pub fn enable_read_rounds(&self, start_lsn: Lsn) {
        self.get_read_rounds().is_enabled.store(1, SeqCst);
        self.publish_replay_lsn(start_lsn);
    }

    /// A promotion ends the role.
    pub fn is_replica(&self) -> bool {
        self.has_started_as_replica() && !self.is_primary()
    }

    pub fn has_started_as_replica(&self) -> bool {
        self.get_read_rounds().is_enabled.load(SeqCst) != 0
    }

    pub fn get_read_rounds(&self) -> &ReadRounds {
        &self.get_header().read_rounds
    }

    /// Announces that a replica has applied every record below `lsn`. Its pages are then read at that LSN.
    pub fn publish_replay_lsn(&self, lsn: Lsn) {
        self.set_committed_lsn(lsn);
        self.get_read_rounds().publish_replay_lsn(lsn);
    }

    pub fn set_replay_pid(&self, is_walreceiver: bool, pid: u32) {
        let own_pid = &self.get_read_rounds().replay_pids[usize::from(is_walreceiver)];
        if own_pid.load(SeqCst) != pid {
            own_pid.store(pid, SeqCst);
        }
    }

    /// Tells whether every request of a replica waits for the process `pid`.
    pub fn is_replay_process(&self, pid: u32) -> bool {
        self.is_replica() && self.get_read_rounds().replay_pids.iter().any(|known_pid| known_pid.load(SeqCst) == pid)
    }

    pub fn set_has_replicas(&self, has_replicas: bool) {
        self.get_header().has_replicas.store(has_replicas.into(), SeqCst);
    }

    /// Call it once a process holds the replicas' `xmin`.
    pub fn record_held_horizon(&self) {
        self.get_header().has_held_horizon.store(1, SeqCst);
    }

    pub fn has_held_horizon(&self) -> bool {
        self.get_header().has_held_horizon.load(SeqCst) != 0
    }

    pub fn has_replicas(&self) -> bool {
        self.get_header().has_replicas.load(SeqCst) != 0
    }
}
