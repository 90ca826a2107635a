//! The writer of a branch's log.
//!
//! A writer changes its log servers without a pause. It proposes an epoch that starts at its committed position, and
//! sends every chunk to both epochs. While the proposal is undecided, a commit or a lease needs a quorum of each, so
//! it survives whichever epoch a recoverer finds open in etcd.

mod handover;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use branchline_metadata::records::{Epoch, LogCursor, LogServerIdentity};
use branchline_postgres_format::SegmentSize;
use branchline_types::{BranchId, Error, ErrorKind, Lsn, NodeName, Result};

pub use self::handover::EpochHandover;
use super::QUORUM_SIZE;
use super::clock_guard::ClockGuard;
use super::messages::{Append, AppendReply, Chunk, LeaseRequest};
use super::replication::{Outbox, Replication};
pub use super::replication::{Progress, ReplicaState};
use crate::clock::{BootTime, WallClock};
use crate::payload::Payload;
use crate::scan::WalScanner;

pub const MAX_CHUNK_BYTES: usize = 256 << 10;
/// Bounds the committed bytes that the writer keeps for a replica that lags. Beyond it, that replica has failed.
pub const MAX_LAG_BYTES: u64 = 64 << 20;
/// How long a commit's announcement to readers waits for an append that can carry it.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(1);

/// What the writer has promised to PostgreSQL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommitState {
    pub durable_lsn: Lsn,
    /// The last whole record below `durable_lsn`.
    pub commit: LogCursor,
    /// Zero once the writer has stopped.
    pub lease_expiry: BootTime,
}

pub struct WriterState {
    branch: BranchId,
    scanner: WalScanner,
    /// Contiguous up to `end_lsn`, from the committed position or the slowest replica that has not failed. Up to
    /// `MAX_LAG_BYTES`, it also has the unarchived WAL that is on only two disks, which can then be resent if both are lost.
    chunks: VecDeque<Chunk>,
    /// A lower bound of the archive's end.
    archived_lsn: Lsn,
    end_lsn: Lsn,
    clock_guard: ClockGuard,
    third_clock: Option<WallClock>,
    /// The last epoch that is known to be recorded in etcd. It is absent until the first proposal is recorded.
    current: Option<Replication>,
    proposed: Option<Replication>,
    /// True once the proposal's etcd transaction may have been sent.
    is_submitted: bool,
    commit_state: CommitState,
    /// While it is set, the lease is renewed but the committed position does not advance.
    are_commits_suspended: bool,
    /// The committed position does not advance beyond this chunk boundary.
    commit_limit: Lsn,
    /// The uncommitted ends of the WAL that became sendable at each time.
    send_times: VecDeque<(Lsn, BootTime)>,
    announcement_deadline: Option<BootTime>,
    failure: Option<Error>,
    /// Implies `failure`.
    has_handed_over: bool,
}

impl WriterState {
    pub fn new(branch: BranchId, start: LogCursor, segment_size: SegmentSize) -> Self {
        let start_lsn = start.get_lsn();
        Self {
            branch,
            scanner: WalScanner::new(start, segment_size),
            chunks: VecDeque::new(),
            archived_lsn: Lsn::ZERO,
            end_lsn: start_lsn,
            clock_guard: ClockGuard::new(start_lsn),
            third_clock: None,
            current: None,
            proposed: None,
            is_submitted: false,
            commit_state: CommitState { durable_lsn: start_lsn, commit: start, lease_expiry: BootTime::ZERO },
            are_commits_suspended: false,
            commit_limit: Lsn::MAX,
            send_times: VecDeque::new(),
            announcement_deadline: None,
            failure: None,
            has_handed_over: false,
        }
    }

    pub fn get_commit_state(&self) -> CommitState {
        self.commit_state
    }

    pub fn get_failure(&self) -> Option<&Error> {
        self.failure.as_ref()
    }

    pub fn get_end_lsn(&self) -> Lsn {
        self.end_lsn
    }

    pub fn get_uncommitted_bytes(&self) -> u64 {
        self.end_lsn - self.commit_state.durable_lsn
    }

    /// Returns the cursor after the last whole record that was appended.
    pub fn get_appended_cursor(&self) -> LogCursor {
        self.scanner.get_cursor()
    }

    /// Returns the chunks with committed WAL that the writer still has.
    pub fn list_committed_chunks(&self) -> Vec<Chunk> {
        let commit_lsn = self.commit_state.commit.get_lsn();
        self.chunks.iter().take_while(|chunk| chunk.start_lsn < commit_lsn).cloned().collect()
    }

    pub fn set_archived_lsn(&mut self, archived_lsn: Lsn) {
        self.archived_lsn = archived_lsn;
    }

    /// Returns the replicas of the recorded epoch.
    pub fn get_replicas(&self) -> &[Progress] {
        self.current.as_ref().map_or(&[], |current| &current.replicas)
    }

    pub fn has_healthy_quorum(&self, now: BootTime) -> bool {
        self.get_replicas().iter().filter(|replica| replica.is_healthy(now)).count() >= QUORUM_SIZE
    }

    pub fn set_commits_suspended(&mut self, is_suspended: bool, now: BootTime) {
        self.are_commits_suspended = is_suspended;
        self.advance_commit_state(now);
    }

    pub fn set_commit_limit(&mut self, lsn: Lsn, now: BootTime) {
        self.commit_limit = lsn;
        self.advance_commit_state(now);
    }

    /// True if `node` has a replica, recorded or proposed, that has not failed.
    pub fn has_replica_on(&self, node: &NodeName) -> bool {
        let mut replicas = self.iterate_epochs().flat_map(|epoch| &epoch.replicas);
        replicas.any(|replica| replica.node == *node && replica.state != ReplicaState::Failed)
    }

    /// Returns the servers whose replicas, recorded or proposed, can continue after a reconnection.
    pub fn list_disconnected_nodes(&self) -> BTreeSet<NodeName> {
        let replicas = self.iterate_epochs().flat_map(|epoch| &epoch.replicas);
        let disconnected = replicas.filter(|replica| replica.state == ReplicaState::Disconnected);
        disconnected.map(|replica| replica.node.clone()).collect()
    }

    fn iterate_epochs(&self) -> impl Iterator<Item = &Replication> {
        self.current.iter().chain(&self.proposed)
    }

    fn iterate_replicas(&mut self) -> impl Iterator<Item = &mut Progress> {
        self.current.iter_mut().chain(&mut self.proposed).flat_map(|epoch| &mut epoch.replicas)
    }

    /// Stops for good: no later commit, and no lease.
    pub fn record_failure(&mut self, error: Error) {
        self.commit_state.lease_expiry = BootTime::ZERO;
        self.failure.get_or_insert(error);
    }

    /// Appends 1 to `MAX_CHUNK_BYTES` bytes. `clock` is the wall clock that stamped the commits in them.
    pub fn append_chunk(&mut self, lsn: Lsn, bytes: Payload, clock: WallClock) -> Result<()> {
        self.failure.clone().map_or(Ok(()), Err)?;
        if lsn != self.end_lsn {
            return Err(Error::invalid_input(format!("append at lsn={lsn}, but the log ends at {}", self.end_lsn)));
        }
        let before = self.scanner.get_cursor();
        if let Err(error) = self.scanner.scan_bytes(&bytes, |_, _, _| Ok(())) {
            self.record_failure(error.clone());
            return Err(error);
        }
        let cursor = self.scanner.get_cursor();
        self.clock_guard.record_chunk(lsn, &before, &cursor, clock);
        self.end_lsn += bytes.len() as u64;
        self.chunks.push_back(Chunk { start_lsn: lsn, cursor, bytes });
        Ok(())
    }

    /// Starts to replicate to `epoch`, whose start is the committed position and whose servers are connected.
    pub fn propose_epoch(&mut self, epoch: &Epoch, now: BootTime) {
        assert!(self.proposed.is_none(), "branch {} already has a proposed epoch", self.branch);
        assert_eq!(epoch.start, self.commit_state.commit);
        self.proposed = Some(Replication::new(self.branch, epoch, now));
    }

    /// Returns true if the caller may record the proposed epoch in etcd. It must then learn the outcome.
    ///
    /// A replacement first needs a lease from its own quorum. That lease outlasts every lease that rests on the
    /// current epoch alone, which a recoverer of the replacement would not wait for.
    pub fn submit_proposal(&mut self) -> bool {
        let proposed = self.proposed.as_ref().expect("an epoch is proposed");
        self.is_submitted = self.failure.is_none() && proposed.get_lease_expiry() >= self.commit_state.lease_expiry;
        self.is_submitted
    }

    /// Ends the proposal, unless a server's reply has done so. `is_recorded` is false only if the proposal was never
    /// submitted.
    pub fn decide_proposal(&mut self, is_recorded: bool, now: BootTime) {
        if let Some(proposed) = self.proposed.take().filter(|_| is_recorded) {
            assert!(self.is_submitted, "branch {} recorded an epoch before submitting it", self.branch);
            self.current = Some(proposed);
        }
        self.is_submitted = false;
        self.advance_commit_state(now);
    }

    /// Reports a new connection to `node`, or with `None` a broken one.
    pub fn handle_connection(&mut self, node: &NodeName, identity: Option<LogServerIdentity>) {
        for replica in self.iterate_replicas().filter(|replica| replica.node == *node) {
            replica.set_state(match identity {
                None => ReplicaState::Disconnected,
                Some(identity) if identity.process == replica.address.process => ReplicaState::Connected,
                Some(_) => ReplicaState::Failed,
            });
        }
    }

    pub fn handle_reply(&mut self, node: &NodeName, reply: AppendReply, now: BootTime) {
        let end_lsn = self.end_lsn;
        let is_sender = |replica: &&mut Progress| replica.address.epoch == reply.epoch && replica.node == *node;
        let Some(replica) = self.iterate_replicas().find(is_sender) else { return };
        match reply.result {
            Ok(acknowledgement) => {
                replica.record_acknowledgement(acknowledgement, end_lsn, now);
                if acknowledgement.is_recorded && self.proposed.as_ref().is_some_and(|epoch| epoch.key == reply.epoch) {
                    self.decide_proposal(true, now);
                }
            }
            Err(error) => {
                replica.set_state(ReplicaState::Failed);
                replica.has_refused = true;
                // Servers seal an epoch that etcd shows as closed, which this writer's own proposal may have caused.
                let is_current = self.current.as_ref().is_some_and(|current| current.key == reply.epoch);
                if error.kind == ErrorKind::Fenced && !(is_current && self.is_submitted) {
                    self.record_failure(error);
                }
            }
        }
        self.advance_commit_state(now);
    }

    fn advance_commit_state(&mut self, now: BootTime) {
        if self.current.is_none() || self.failure.is_some() {
            return;
        }
        let lease_expiry = self.iterate_epochs().map(Replication::get_lease_expiry).min();
        self.commit_state.lease_expiry = self.commit_state.lease_expiry.max(lease_expiry.unwrap_or_default());
        let durable_lsn = self.iterate_epochs().map(Replication::get_durable_lsn).min().unwrap_or_default();
        let durable_lsn = durable_lsn.min(self.commit_limit);
        if durable_lsn > self.commit_state.durable_lsn && !self.are_commits_suspended {
            self.commit_state.durable_lsn = durable_lsn;
            let durable_count = self.chunks.partition_point(|chunk| chunk.get_end_lsn() <= durable_lsn);
            if let Some(last_index) = durable_count.checked_sub(1) {
                self.commit_state.commit = self.chunks[last_index].cursor;
            }
            self.announcement_deadline.get_or_insert(now + ANNOUNCEMENT_DELAY);
        }
        self.release_chunks();
    }

    fn release_chunks(&mut self) {
        let commit_lsn = self.commit_state.commit.get_lsn();
        let replicated_lsn = self.current.as_ref().map_or(commit_lsn, Replication::get_fully_replicated_lsn);
        let oldest_lsn = Lsn(commit_lsn.0.saturating_sub(MAX_LAG_BYTES));
        let mut needed_lsn = replicated_lsn.max(self.archived_lsn).clamp(oldest_lsn, commit_lsn);
        for replica in self.iterate_replicas().filter(|replica| replica.state != ReplicaState::Failed) {
            if replica.acknowledged_lsn + MAX_LAG_BYTES < commit_lsn {
                replica.set_state(ReplicaState::Failed);
            } else {
                needed_lsn = needed_lsn.min(replica.acknowledged_lsn);
            }
        }
        self.chunks.drain(..self.chunks.partition_point(|chunk| chunk.get_end_lsn() <= needed_lsn));
    }

    /// Returns the wall clock of a quorum of log servers, once one has answered.
    pub fn get_quorum_clock(&self) -> Option<WallClock> {
        self.iterate_epochs().find_map(|epoch| epoch.get_quorum_clock(self.third_clock))
    }

    /// Returns the two servers between whose clocks another node's must decide before a commit is sent.
    pub fn find_disputed_clocks(&self) -> Option<[NodeName; 2]> {
        self.iterate_epochs()
            .find_map(Replication::find_disputed_clocks)
            .map(|clocks| clocks.map(|(node, _)| node.clone()))
    }

    pub fn set_third_clock(&mut self, clock: Option<WallClock>) {
        self.third_clock = clock;
    }

    /// Emits what is due. Call it after every other input, and at `get_next_deadline`.
    pub fn emit_messages(&mut self, now: BootTime, mut send: impl FnMut(&NodeName, Append)) {
        // Without a lease, the readings of the quorum's clocks are too old to blame the local clock.
        let has_lease = now < self.commit_state.lease_expiry;
        if let Err(error) = self.clock_guard.admit_chunks(self.end_lsn, self.get_quorum_clock(), has_lease, now) {
            self.record_failure(error);
        }
        if self.failure.is_some() {
            return;
        }
        let sendable_lsn = self.clock_guard.get_sendable_lsn();
        let durable_lsn = self.commit_state.durable_lsn;
        self.send_times.drain(..self.send_times.partition_point(|(lsn, _)| *lsn <= durable_lsn));
        if sendable_lsn > self.send_times.back().map_or(durable_lsn, |(lsn, _)| *lsn) {
            self.send_times.push_back((sendable_lsn, now));
        }
        let outbox = Outbox {
            chunks: &self.chunks,
            sendable_lsn,
            waiting_since: self.send_times.front().map(|(_, time)| *time),
            commit_lsn: self.commit_state.commit.get_lsn(),
            is_announcement_due: self.announcement_deadline.take_if(|deadline| now >= *deadline).is_some(),
        };
        for epoch in self.current.iter_mut().chain(&mut self.proposed) {
            epoch.emit_messages(&outbox, now, &mut send);
        }
    }

    pub fn get_next_deadline(&self) -> Option<BootTime> {
        let deadlines = self.iterate_epochs().filter_map(Replication::get_next_deadline);
        deadlines.chain(self.announcement_deadline).min().filter(|_| self.failure.is_none())
    }

    /// Emits the final announcement. The writer must have stopped, and PostgreSQL must know that its lease is revoked.
    pub fn emit_release(&mut self, mut send: impl FnMut(&NodeName, Append)) {
        assert!(self.failure.is_some(), "branch {} released its lease before stopping", self.branch);
        let commit_lsn = self.commit_state.commit.get_lsn();
        // A release would seal the epoch under the successor.
        let lease = if self.has_handed_over { LeaseRequest::Keep } else { LeaseRequest::Release };
        for replica in self.current.iter_mut().flat_map(|current| &mut current.replicas) {
            replica.emit_release(&self.chunks, commit_lsn, lease, &mut send);
        }
    }
}
