//! The writer's view of one epoch's replicas.

use std::collections::VecDeque;
use std::time::Duration;

use branchline_metadata::records::Epoch;
use branchline_types::{BranchId, Lsn, NodeName};

use super::messages::{Acknowledgement, Append, Chunk, EpochKey, LeaseRequest, ReplicaAddress};
use super::{LEASE_DURATION, MAX_CLOCK_SKEW, QUORUM_SIZE, REPLICA_COUNT};
use crate::clock::{BootTime, WallClock};

/// A writer renews its lease at each multiple of this interval, so that those of one machine share a message.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// A replica is unhealthy once the last message that it acknowledged is this old.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(1500);
/// While the first two replicas answer promptly, the last one gets chunks at this interval or in batches of this size,
/// so that it shares one fsync among many of them.
const TRAILING_INTERVAL: Duration = Duration::from_millis(8);
const TRAILING_BATCH_BYTES: u64 = 128 << 10;
/// The last replica gets chunks at once while a commit has waited this long. So it always does on a long round trip.
const HEDGE_DELAY: Duration = Duration::from_millis(1);
/// A replica that is far behind the quorum gets this many bytes in each interval, plus twice the uncommitted bytes. At
/// full speed, it would take the writer's link, or a shared disk, from the commits.
const CATCH_UP_BYTES: u64 = 256 << 10;
const CATCH_UP_INTERVAL: Duration = Duration::from_millis(2);
/// That limit is lifted while a commit has waited this long, because the quorum may need the replica.
const STALL_DELAY: Duration = Duration::from_millis(50);
/// Bounds the bytes that are sent to one replica and not acknowledged.
const MAX_IN_FLIGHT_BYTES: u64 = 8 << 20;
/// Lease renewals queue behind those bytes. So the bound starts here, and grows only while it is used and acknowledgements
/// take less than `TARGET_QUEUE_DELAY`.
const MIN_IN_FLIGHT_BYTES: u64 = 512 << 10;
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicaState {
    Connected,
    Disconnected,
    /// Final: the server restarted, refused an append, or needs chunks that the writer no longer has.
    Failed,
}

#[derive(Clone, Debug)]
pub struct Progress {
    pub node: NodeName,
    pub address: ReplicaAddress,
    pub state: ReplicaState,
    /// True if the server answered with an error. A replica that only lagged may rejoin at once.
    pub has_refused: bool,
    pub acknowledged_lsn: Lsn,
    /// At least `acknowledged_lsn`. It falls back to it when the connection breaks.
    sent_lsn: Lsn,
    in_flight_limit_bytes: u64,
    announced_lsn: Lsn,
    next_heartbeat: BootTime,
    last_chunk_sent_at: BootTime,
    /// Set while chunks are held back to batch or to pace them.
    deferred_until: Option<BootTime>,
    pub healthy_until: BootTime,
    lease_expiry: BootTime,
    /// It lags the server's clock by the delay of the last acknowledgement.
    clock: Option<WallClock>,
}

/// What [`Replication::emit_messages`] may send.
pub struct Outbox<'a> {
    pub chunks: &'a VecDeque<Chunk>,
    /// Chunks from this LSN are held back.
    pub sendable_lsn: Lsn,
    /// When the oldest uncommitted chunk became sendable.
    pub waiting_since: Option<BootTime>,
    pub commit_lsn: Lsn,
    pub is_announcement_due: bool,
}

impl Progress {
    pub fn is_healthy(&self, now: BootTime) -> bool {
        self.state == ReplicaState::Connected && now < self.healthy_until
    }

    pub fn set_state(&mut self, state: ReplicaState) {
        if self.state != ReplicaState::Failed {
            self.state = state;
            (self.sent_lsn, self.announced_lsn) = (self.acknowledged_lsn, Lsn::ZERO);
            self.next_heartbeat = BootTime::ZERO;
        }
    }

    pub fn record_acknowledgement(&mut self, acknowledgement: Acknowledgement, end_lsn: Lsn, now: BootTime) {
        let acknowledged_lsn = self.acknowledged_lsn.max(acknowledgement.durable_lsn.min(end_lsn));
        let (byte_count, limit) = (acknowledged_lsn - self.acknowledged_lsn, self.in_flight_limit_bytes);
        if now > acknowledgement.lease_start + TARGET_QUEUE_DELAY {
            self.in_flight_limit_bytes = limit.saturating_sub(byte_count / 2).max(MIN_IN_FLIGHT_BYTES);
        } else if self.sent_lsn >= self.acknowledged_lsn + limit / 2 {
            self.in_flight_limit_bytes = (limit + byte_count).min(MAX_IN_FLIGHT_BYTES);
        }
        self.acknowledged_lsn = acknowledged_lsn;
        self.sent_lsn = self.sent_lsn.max(self.acknowledged_lsn);
        self.lease_expiry = self.lease_expiry.max(acknowledgement.lease_start + LEASE_DURATION);
        self.healthy_until = self.healthy_until.max(acknowledgement.lease_start + RESPONSE_TIMEOUT);
        self.clock = Some(WallClock::from_reading(acknowledgement.server_time, now));
    }

    fn build_message(&mut self, chunk: Option<Chunk>, commit_lsn: Lsn, lease: LeaseRequest) -> Append {
        self.announced_lsn = commit_lsn;
        if let LeaseRequest::Renew(now) = lease {
            self.next_heartbeat = now.get_next_multiple(HEARTBEAT_INTERVAL);
        }
        Append { address: self.address, chunk, commit_lsn, lease }
    }

    /// Sends a trailing replica the last commits too, because a successor's standby may be waiting for them there.
    pub fn emit_release(
        &mut self,
        chunks: &VecDeque<Chunk>,
        commit_lsn: Lsn,
        last_request: LeaseRequest,
        send: &mut impl FnMut(&NodeName, Append),
    ) {
        let unsent = self.sent_lsn..commit_lsn.min(self.acknowledged_lsn + MAX_IN_FLIGHT_BYTES);
        let chunks = chunks.iter().filter(|chunk| chunk.get_end_lsn() > unsent.start && chunk.start_lsn < unsent.end);
        for (chunk, lease) in
            chunks.map(|chunk| (Some(chunk.clone()), LeaseRequest::Keep)).chain([(None, last_request)])
        {
            let message = self.build_message(chunk, commit_lsn, lease);
            send(&self.node, message);
        }
    }

    /// Returns the time from which the replica may get chunks, and the LSN below which they must start.
    fn plan_chunks(&self, outbox: &Outbox, durable_lsn: Lsn, is_redundant: bool, now: BootTime) -> (BootTime, Lsn) {
        let end_lsn = outbox.sendable_lsn.min(self.acknowledged_lsn + self.in_flight_limit_bytes);
        if self.sent_lsn >= end_lsn {
            return (BootTime::ZERO, end_lsn);
        }
        let get_overdue_time = |delay| outbox.waiting_since.map_or(BootTime::MAX, |since| since + delay);
        let paced_lsn = self.sent_lsn + CATCH_UP_BYTES + 2 * (outbox.sendable_lsn - durable_lsn);
        if self.acknowledged_lsn < durable_lsn && paced_lsn < end_lsn && now < get_overdue_time(STALL_DELAY) {
            (self.last_chunk_sent_at + CATCH_UP_INTERVAL, paced_lsn)
        } else if is_redundant && end_lsn - self.sent_lsn < TRAILING_BATCH_BYTES {
            ((self.last_chunk_sent_at + TRAILING_INTERVAL).min(get_overdue_time(HEDGE_DELAY)), end_lsn)
        } else {
            (BootTime::ZERO, end_lsn)
        }
    }

    fn emit_messages(
        &mut self,
        outbox: &Outbox,
        (send_time, end_lsn): (BootTime, Lsn),
        now: BootTime,
        send: &mut impl FnMut(&NodeName, Append),
    ) {
        let commit_lsn = outbox.commit_lsn;
        let renewal = LeaseRequest::Renew(now);
        let first_index = outbox.chunks.partition_point(|chunk| chunk.get_end_lsn() <= self.sent_lsn);
        self.deferred_until = Some(send_time).filter(|time| now < *time);
        for chunk in
            outbox.chunks.range(first_index..).take_while(|chunk| now >= send_time && chunk.start_lsn < end_lsn)
        {
            (self.sent_lsn, self.last_chunk_sent_at) = (chunk.get_end_lsn(), now);
            let message = self.build_message(Some(chunk.clone()), commit_lsn, renewal);
            send(&self.node, message);
        }
        let is_heartbeat_due = now >= self.next_heartbeat;
        let is_caught_up = self.sent_lsn >= commit_lsn;
        if is_heartbeat_due || (outbox.is_announcement_due && is_caught_up && self.announced_lsn < commit_lsn) {
            let message =
                self.build_message(None, commit_lsn, if is_heartbeat_due { renewal } else { LeaseRequest::Keep });
            send(&self.node, message);
        }
    }
}

#[derive(Clone, Debug)]
pub struct Replication {
    pub key: EpochKey,
    pub replicas: Vec<Progress>,
}

impl Replication {
    /// Every replica begins as connected.
    pub fn new(branch: BranchId, epoch: &Epoch, now: BootTime) -> Self {
        let count = epoch.replicas.len();
        assert!((QUORUM_SIZE..=REPLICA_COUNT).contains(&count), "epoch has replica_count={count}");
        let build_progress = |index: usize| Progress {
            node: epoch.replicas[index].node.clone(),
            address: ReplicaAddress::new(branch, epoch, index),
            state: ReplicaState::Connected,
            has_refused: false,
            acknowledged_lsn: epoch.start.get_lsn(),
            sent_lsn: epoch.start.get_lsn(),
            in_flight_limit_bytes: MIN_IN_FLIGHT_BYTES,
            announced_lsn: Lsn::ZERO,
            next_heartbeat: BootTime::ZERO,
            last_chunk_sent_at: BootTime::ZERO,
            deferred_until: None,
            healthy_until: now + RESPONSE_TIMEOUT,
            lease_expiry: BootTime::ZERO,
            clock: None,
        };
        Self { replicas: (0..count).map(build_progress).collect(), key: EpochKey::new(branch, epoch) }
    }

    /// Returns the greatest value that a quorum of replicas reaches.
    fn get_quorum_value<T: Copy + Default + Ord>(&self, get_value: impl Fn(&Progress) -> T) -> T {
        let mut values: [T; REPLICA_COUNT] =
            std::array::from_fn(|index| self.replicas.get(index).map(&get_value).unwrap_or_default());
        values.sort_unstable();
        values[REPLICA_COUNT - QUORUM_SIZE]
    }

    pub fn get_durable_lsn(&self) -> Lsn {
        self.get_quorum_value(|replica| replica.acknowledged_lsn)
    }

    /// Returns the LSN below which three servers have acknowledged the WAL.
    pub fn get_fully_replicated_lsn(&self) -> Lsn {
        let lsns = self.replicas.iter().map(|replica| replica.acknowledged_lsn);
        lsns.min().filter(|_| self.replicas.len() == REPLICA_COUNT).unwrap_or_default()
    }

    pub fn get_lease_expiry(&self) -> BootTime {
        self.get_quorum_value(|replica| replica.lease_expiry)
    }

    /// Returns the two replicas that have answered, if they are the only ones and their clocks disagree.
    pub fn find_disputed_clocks(&self) -> Option<[(&NodeName, WallClock); 2]> {
        let mut clocks = self.replicas.iter().filter_map(|replica| Some((&replica.node, replica.clock?)));
        let (first, second) = (clocks.next()?, clocks.next()?);
        let difference = first.1.get_lag_behind(second.1).max(second.1.get_lag_behind(first.1));
        (clocks.next().is_none() && difference > MAX_CLOCK_SKEW).then_some([first, second])
    }

    /// Returns the median of three clocks, or the earlier of two that agree. Two that disagree need `third_clock`.
    pub fn get_quorum_clock(&self, third_clock: Option<WallClock>) -> Option<WallClock> {
        match self.find_disputed_clocks() {
            Some([(_, first), (_, second)]) => Some(third_clock?.clamp(first.min(second), first.max(second))),
            None => self.get_quorum_value(|replica| replica.clock),
        }
    }

    pub fn emit_messages(&mut self, outbox: &Outbox, now: BootTime, send: &mut impl FnMut(&NodeName, Append)) {
        let durable_lsn = self.get_durable_lsn();
        let is_first_quorum_current = self.replicas[..QUORUM_SIZE]
            .iter()
            .all(|replica| replica.state == ReplicaState::Connected && replica.acknowledged_lsn >= durable_lsn);
        for (index, replica) in self.replicas.iter_mut().enumerate() {
            if replica.state == ReplicaState::Connected {
                let plan =
                    replica.plan_chunks(outbox, durable_lsn, is_first_quorum_current && index == QUORUM_SIZE, now);
                replica.emit_messages(outbox, plan, now, send);
            }
        }
    }

    pub fn get_next_deadline(&self) -> Option<BootTime> {
        let connected = self.replicas.iter().filter(|replica| replica.state == ReplicaState::Connected);
        connected.map(|replica| replica.deferred_until.unwrap_or(replica.next_heartbeat)).min()
    }
}
