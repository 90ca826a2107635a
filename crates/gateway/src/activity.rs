//! What a swap must wait for on one connection, and how long that is predicted to take. It performs no I/O.
//!
//! A *unit of work* runs from one point at which the connection can move to the next. That is one request while a
//! transaction is restartable, and then the rest of the transaction. While the connection is using state that cannot move,
//! such as a migration's advisory lock, the unit also includes the following transactions.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use branchline_rpc::calls::gateway::MAX_PREDICTABLE_DURATION;
use tokio::time::Instant;

use crate::client_impact::ImpactRecorder;
use crate::overruns::UnitClass;
use crate::peer::MessageView;
use crate::protocol::request;

/// State that is not released within this time is taken to be permanent, like the advisory lock of a leader election.
const MAX_TRANSIENT_STATE_AGE: Duration = Duration::from_secs(3);
/// A connection that has written while it had state that cannot move has finished its work once it has been idle for this
/// long in total. So a long query does not end a migration, and a pool's health checks do not prolong the wait.
const MAX_WRITER_IDLE_TIME: Duration = Duration::from_secs(10);
/// A younger read-only request may not have reached its server, and is cheaper to wait for than to send again.
pub const MIN_READER_AGE: Duration = Duration::from_millis(10);
const HISTORY_LENGTH: usize = 128;
const MAX_SAMPLE_COUNT: usize = 16;
/// With this many samples the longest is ignored, so that one stall of the server does not mark every connection as slow.
const MIN_RELIABLE_SAMPLE_COUNT: usize = 4;
const SIGNATURE_BYTES: usize = 64;
const SHARED_DURATION_COUNT: usize = 1 << 14;

/// Classifies a unit by its first request: a statement's name, or the start of its text without numbers.
pub fn compute_signature(message: MessageView<'_>) -> u32 {
    let field_index = usize::from(message.tag != request::QUERY);
    let start = &message.body[..message.body.len().min(SIGNATURE_BYTES)];
    let field = start.split(|&byte| byte == 0).nth(field_index).unwrap_or_default();
    let bytes = field.iter().filter(|byte| message.tag == request::BIND || !byte.is_ascii_digit());
    bytes.fold(0, |hash: u32, &byte| hash.wrapping_mul(31).wrapping_add(byte.into()))
}

/// Predicts for a connection that has no history, from the first samples of similar connections. Each slot is in
/// microseconds, and is indexed by a hash of the client class and the signature.
pub struct SharedDurations(Vec<AtomicU32>);

impl Default for SharedDurations {
    fn default() -> Self {
        Self((0..SHARED_DURATION_COUNT).map(|_| AtomicU32::new(0)).collect())
    }
}

/// What an open transaction needs in order to outlast a switch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Continuation {
    /// A swap waits for a younger unit.
    pub min_age: Duration,
    pub needs_old_server: bool,
    pub needs_lock_transfer: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenWork {
    /// It has only read, and can continue after the switch.
    Reader(Continuation),
    Blocker {
        age: Duration,
        predicted_duration: Duration,
    },
}

pub struct Activity {
    shared_durations: Arc<SharedDurations>,
    client_class: u64,
    /// The signatures and microseconds of the latest units, newest first.
    history: VecDeque<(u32, u32)>,
    /// On a read-only endpoint, the latest signatures whose units could not have outlasted a switch, newest first.
    blocking_signatures: VecDeque<u32>,
    /// Of the open unit, or else of the last one.
    signature: u32,
    start_time: Instant,
    is_in_transaction: bool,
    /// Since when the connection has had state that cannot move but can be released.
    transient_state_time: Option<Instant>,
    /// What was left of `MAX_WRITER_IDLE_TIME` at `idle_start_time`, or at the start of the open unit.
    remaining_idle_time: Duration,
    idle_start_time: Instant,
    pub login_time: Instant,
    pub impact: ImpactRecorder,
    /// It is updated only during a hold, and keeps its value from the switch until the connection moves.
    pub continuation: Option<Continuation>,
    /// The last report has counted the connection in `lock_transfer_count`.
    pub is_lock_transfer_awaited: bool,
    pub is_on_read_only_endpoint: bool,
    /// The open unit counts against its hold's concurrency limit.
    pub is_limited: bool,
    /// The backend has the client's socket, so the other fields are out of date.
    pub is_lent: bool,
    /// The units since the last one that outlasted `MAX_PREDICTABLE_DURATION`.
    short_unit_count: u64,
    is_between_units: bool,
}

impl Activity {
    /// Connections with the same `client_class` are expected to behave alike.
    pub fn new(shared_durations: Arc<SharedDurations>, client_class: impl Hash, now: Instant) -> Self {
        let mut hasher = DefaultHasher::new();
        client_class.hash(&mut hasher);
        Self {
            shared_durations,
            client_class: hasher.finish(),
            history: VecDeque::new(),
            blocking_signatures: VecDeque::new(),
            signature: 0,
            start_time: now,
            is_in_transaction: false,
            transient_state_time: None,
            remaining_idle_time: Duration::ZERO,
            idle_start_time: now,
            login_time: now,
            impact: ImpactRecorder::default(),
            continuation: None,
            is_lock_transfer_awaited: false,
            is_on_read_only_endpoint: false,
            is_limited: false,
            is_lent: false,
            short_unit_count: 0,
            is_between_units: true,
        }
    }

    pub fn is_in_transaction(&self) -> bool {
        self.is_in_transaction
    }

    /// While this is true, the connection's transactions must not be held, because one of them releases the state.
    pub fn is_using_state(&self, now: Instant) -> bool {
        self.transient_state_time.is_some_and(|time| now < time + MAX_TRANSIENT_STATE_AGE)
            || !self.get_remaining_idle_time(now).is_zero()
    }

    fn get_remaining_idle_time(&self, now: Instant) -> Duration {
        match self.is_in_transaction || self.remaining_idle_time.is_zero() {
            true => self.remaining_idle_time,
            false => self.remaining_idle_time.saturating_sub(now - self.idle_start_time),
        }
    }

    /// Call it before `end_unit`. `has_written` is the backend's report of a write beside state that cannot move.
    pub fn record_state_use(&mut self, has_unmovable_state: bool, has_written: bool, now: Instant) {
        self.remaining_idle_time = match (has_unmovable_state, has_written) {
            (false, _) => Duration::ZERO,
            (true, true) => MAX_WRITER_IDLE_TIME,
            (true, false) => self.get_remaining_idle_time(now),
        };
        self.idle_start_time = now;
    }

    /// Also for a request that is pipelined behind an open transaction.
    pub fn begin_unit(&mut self, signature: u32, now: Instant) {
        if std::mem::take(&mut self.is_between_units) && !self.is_using_state(now) {
            self.signature = signature;
            self.start_time = now;
        }
        self.remaining_idle_time = self.get_remaining_idle_time(now);
        self.is_in_transaction = true;
        self.continuation = None;
    }

    pub fn end_unit(&mut self, has_transient_state: bool, is_in_transaction: bool, now: Instant) {
        self.transient_state_time = has_transient_state.then(|| self.transient_state_time.unwrap_or(now));
        if self.is_in_transaction && !self.is_using_state(now) {
            self.record_duration(now - self.start_time);
            self.start_time = now;
        }
        self.is_in_transaction = is_in_transaction;
        self.is_between_units = true;
        self.continuation.take_if(|_| !is_in_transaction);
    }

    /// For a transaction that the gateway has ended, whose duration says nothing about the next one.
    pub fn discard_transaction(&mut self) {
        self.is_in_transaction = false;
        self.is_between_units = true;
    }

    fn get_shared_slot(&self, signature: u32) -> &AtomicU32 {
        &self.shared_durations.0[(self.client_class ^ u64::from(signature)) as usize % SHARED_DURATION_COUNT]
    }

    fn iterate_samples(&self, signature: u32) -> impl Iterator<Item = Duration> {
        let samples = self.history.iter().filter(move |sample| sample.0 == signature).take(MAX_SAMPLE_COUNT);
        samples.map(|sample| Duration::from_micros(sample.1.into()))
    }

    fn record_duration(&mut self, duration: Duration) {
        let microseconds = duration.as_micros().try_into().unwrap_or(u32::MAX);
        if self.iterate_samples(self.signature).next().is_none() {
            self.get_shared_slot(self.signature).store(microseconds, Ordering::Relaxed);
        }
        self.short_unit_count = if duration > MAX_PREDICTABLE_DURATION { 0 } else { self.short_unit_count + 1 };
        self.history.truncate(HISTORY_LENGTH - 1);
        self.history.push_front((self.signature, microseconds));
    }

    /// Returns a duration that about nine in ten units with `signature` do not exceed.
    pub fn predict_duration(&self, signature: u32) -> Duration {
        let mut samples: Vec<_> = self.iterate_samples(signature).collect();
        samples.sort_unstable();
        if samples.len() >= MIN_RELIABLE_SAMPLE_COUNT {
            return samples[samples.len() - 2];
        }
        let read_shared_slot = || Duration::from_micros(self.get_shared_slot(signature).load(Ordering::Relaxed).into());
        let longest = samples.pop().unwrap_or_else(read_shared_slot);
        if longest > MAX_PREDICTABLE_DURATION { longest * 2 } else { longest }
    }

    pub fn find_open_work(&self, must_wait_for_state: bool, now: Instant) -> Option<OpenWork> {
        let is_using_state = must_wait_for_state && self.is_using_state(now);
        let age = now - self.start_time;
        if self.is_lent || (!is_using_state && !self.is_in_transaction) {
            return None;
        }
        let predicted_duration = self.predict_duration(self.signature);
        Some(match self.continuation.filter(|_| !is_using_state) {
            Some(continuation) if age >= continuation.min_age => OpenWork::Reader(continuation),
            Some(Continuation { min_age, .. }) => {
                OpenWork::Blocker { age, predicted_duration: predicted_duration.min(min_age) }
            }
            None => OpenWork::Blocker { age, predicted_duration },
        })
    }

    pub fn classify_unit(&self, signature: u32) -> UnitClass {
        UnitClass { signature, is_read_only: self.is_on_read_only_endpoint, short_unit_count: self.short_unit_count }
    }

    pub fn classify_open_unit(&self) -> UnitClass {
        self.classify_unit(self.signature)
    }

    /// A swap would have to wait for the open unit although its endpoint is read-only, as it does for a cursor.
    pub fn record_blocking_reader(&mut self) {
        if !self.blocking_signatures.contains(&self.signature) {
            self.blocking_signatures.truncate(HISTORY_LENGTH - 1);
            self.blocking_signatures.push_front(self.signature);
        }
    }

    /// Predicts for how long a swap would have to wait for a new unit with `signature`.
    pub fn predict_blocking_time(&self, signature: u32) -> Duration {
        let duration = self.predict_duration(signature);
        let can_outlast_switch = self.is_on_read_only_endpoint && !self.blocking_signatures.contains(&signature);
        if can_outlast_switch { duration.min(MIN_READER_AGE) } else { duration }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// `samples` are signatures and durations in milliseconds.
    fn create_activity(shared_durations: &Arc<SharedDurations>, samples: &[(u32, u32)], now: Instant) -> Activity {
        let mut activity = Activity::new(shared_durations.clone(), "app", now);
        for &(signature, duration) in samples {
            activity.begin_unit(signature, now);
            activity.end_unit(false, false, now + duration * MILLISECOND);
        }
        activity
    }

    #[test]
    fn prediction_follows_the_signature_and_ignores_one_stall() {
        let shared_durations = Arc::default();
        let activity = create_activity(&shared_durations, &[(1, 4), (2, 90), (1, 300), (1, 5), (1, 3)], Instant::now());
        assert_eq!([1, 2, 3].map(|signature| activity.predict_duration(signature).as_millis()), [5, 90, 0]);
        assert_eq!(create_activity(&shared_durations, &[], Instant::now()).predict_duration(2), 90 * MILLISECOND);
    }

    #[test]
    fn transient_state_blocks_until_it_is_released_or_old() {
        let now = Instant::now();
        let mut activity = create_activity(&Arc::default(), &[], now);
        let mut is_blocking_after = |has_transient_state, time| {
            activity.begin_unit(1, time);
            activity.end_unit(has_transient_state, false, time);
            activity.find_open_work(true, time).is_some()
        };
        assert!(is_blocking_after(true, now));
        assert!(!is_blocking_after(false, now));
        assert!(is_blocking_after(true, now));
        assert!(!is_blocking_after(true, now + MAX_TRANSIENT_STATE_AGE));
    }

    #[test]
    fn unmovable_writer_blocks_until_its_idle_time_adds_up() {
        use rand::prelude::*;
        for seed in 0..100 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut now = Instant::now();
            let mut activity = create_activity(&Arc::default(), &[], now);
            let mut gaps_since_write: Option<Vec<Duration>> = None;
            for step in 0..100 {
                let (has_state, has_written) = (random.random_bool(0.9), random.random_bool(0.2));
                activity.begin_unit(1, now);
                now += random.random_range(0..20_000) * MILLISECOND;
                activity.record_state_use(has_state, has_written, now);
                activity.end_unit(false, false, now);
                let gap = random.random_range(0..6000) * MILLISECOND;
                now += gap;
                gaps_since_write = has_written.then(Vec::new).or(gaps_since_write).filter(|_| has_state);
                gaps_since_write.iter_mut().for_each(|gaps| gaps.push(gap));
                let idle_time = gaps_since_write.as_ref().map(|gaps| gaps.iter().sum::<Duration>());
                let expected = idle_time.is_some_and(|time| time < MAX_WRITER_IDLE_TIME);
                assert_eq!(activity.find_open_work(true, now).is_some(), expected, "seed={seed} step={step}");
                assert_eq!(activity.find_open_work(false, now), None, "a forced drain waits for no state");
            }
        }
    }
}
