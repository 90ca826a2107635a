//! Chooses the switch time of a drain. It performs no I/O, and its times count from the drain's start.
//!
//! The switch time is the predicted end of the open transactions, and gateways admit only transactions that are predicted
//! to end before it. So the time approaches, while shorter and shorter transactions keep running until it.
//!
//! ```text
//! Waiting --> Switching --> Action::Switch
//!   |  ^---------'  (a transaction outlasts the pause's budget)
//!   '--> RollingBack --> Action::Switch, or without force Action::GiveUp, at the timeout
//! ```

use std::time::Duration;

use branchline_rpc::calls::gateway::{HoldLimits, SwapReport};

const ROLLBACK_TIMEOUT: Duration = Duration::from_secs(2);
/// Separates abandoned pauses, so that no second contains two.
const PAUSE_INTERVAL: Duration = Duration::from_secs(1);
const READINESS_INTERVAL: Duration = Duration::from_millis(500);
/// After this many abandoned pauses the predictions count as useless, and a pause's switch time no longer moves.
const MAX_PREDICTED_PAUSE_COUNT: u32 = 2;
/// Limits the one hold of all transactions that long, unpredictable ones make necessary.
const MAX_LONG_PAUSE: Duration = Duration::from_secs(20);
/// That hold follows after this time, after half the timeout, or after ten generations, whichever is first.
const MAX_LONG_PAUSE_DELAY: Duration = Duration::from_secs(30);
const MIN_GENERATION_COUNT: u32 = 2;
/// Most drains end sooner, and gateways need this time to measure the rate.
const PACING_DELAY: Duration = Duration::from_secs(2);
/// In a queue, the longest wait is a small multiple of the mean. A transaction that is longer still is long by itself.
const MAX_QUEUE_WAIT_RATIO: f64 = 20.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Call `HoldConnections`, and then `handle_report`.
    Hold {
        limits: HoldLimits,
        timeout: Duration,
    },
    /// Check that the replacement can take over, and then call `handle_readiness`.
    CheckReadiness,
    Switch,
    GiveUp,
}

#[derive(Clone, Copy)]
enum Phase {
    /// Long transactions are open, or the last pause is recent. Short transactions are never held.
    Waiting {
        earliest_pause_time: Duration,
    },
    Switching {
        deadline: Duration,
        fixed_switch_time: Option<Duration>,
    },
    RollingBack,
}

/// Detects long transactions that keep starting because nothing distinguishes them from short ones, as in a shared pool.
/// A generation ends when all transactions that were open at its start have ended.
#[derive(Default)]
struct Generations {
    start_time: Duration,
    completed_count: u32,
    max_duration: Duration,
    has_caused_pause: bool,
}

impl Generations {
    /// Returns the limit for a pause that lasts a whole generation, if that is due. It is due at most once.
    fn take_long_pause(
        &mut self,
        oldest_age: Duration,
        has_queues: bool,
        deadline: Duration,
        now: Duration,
    ) -> Option<Duration> {
        let duration = now - self.start_time;
        if oldest_age >= duration || self.has_caused_pause {
            return None;
        }
        self.start_time = now;
        self.completed_count += 1;
        self.max_duration = self.max_duration.max(duration);
        self.has_caused_pause = self.completed_count >= MIN_GENERATION_COUNT
            && now >= MAX_LONG_PAUSE_DELAY.min(deadline / 2).min(self.max_duration * 10)
            // Without new arrivals, a queue empties much sooner than its longest wait.
 && (has_queues || self.max_duration * 3 / 2 <= MAX_LONG_PAUSE);
        self.has_caused_pause.then_some(MAX_LONG_PAUSE.min(self.max_duration * 3))
    }
}

pub struct DrainPolicy {
    deadline: Duration,
    is_forced: bool,
    phase: Phase,
    /// The shortest so far, to the slowest gateway.
    round_trip: Duration,
    /// When the last call would time out if it took no time in transit.
    call_end_time: Duration,
    readiness_time: Duration,
    /// The predicted end of the blockers in the last report.
    predicted_end_time: Duration,
    abandoned_pause_count: u32,
    generations: Generations,
    is_paced: bool,
}

impl DrainPolicy {
    /// The replacement has just been found ready. The first call holds nothing, and measures the round trip.
    pub fn start(timeout: Duration, is_forced: bool) -> (Self, Action) {
        let policy = Self {
            deadline: timeout,
            is_forced,
            phase: Phase::Waiting { earliest_pause_time: Duration::ZERO },
            round_trip: Duration::from_millis(100),
            call_end_time: Duration::ZERO,
            readiness_time: Duration::ZERO,
            predicted_end_time: Duration::ZERO,
            abandoned_pause_count: 0,
            generations: Generations::default(),
            is_paced: false,
        };
        let limits = HoldLimits { min_held_duration: Duration::MAX, ..Default::default() };
        (policy, Action::Hold { limits, timeout: Duration::ZERO })
    }

    pub fn get_abandoned_pause_count(&self) -> u32 {
        self.abandoned_pause_count
    }

    /// Returns how long after its timeout a call may still be answered. Meanwhile the other gateways can hold everything.
    pub fn get_reply_margin(&self) -> Duration {
        let is_waiting = matches!(self.phase, Phase::Waiting { .. });
        self.get_max_short_duration() * if is_waiting { 8 } else { 1 }
    }

    /// A short transaction can have a round trip for each of several dozen statements.
    fn get_max_short_duration(&self) -> Duration {
        Duration::from_millis(250).max(self.round_trip * 64)
    }

    fn get_poll_interval(&self) -> Duration {
        Duration::from_millis(10).max(self.round_trip * 2)
    }

    /// Returns by how much the open transactions may exceed their prediction before the pause is abandoned.
    fn compute_pause_budget(&self, remaining_time: Duration) -> Duration {
        let budget = self.get_poll_interval() * (3 << self.abandoned_pause_count.min(8));
        remaining_time + budget.min(self.get_max_short_duration() * 2)
    }

    pub fn handle_readiness(&mut self, now: Duration) -> Action {
        self.readiness_time = now;
        self.build_hold(now)
    }

    pub fn handle_report(&mut self, report: &SwapReport, now: Duration) -> Action {
        if report.is_drained() {
            return Action::Switch;
        }
        self.round_trip = self.round_trip.min(now.saturating_sub(self.call_end_time));
        self.predicted_end_time = now + report.remaining_time;
        // By Little's law, the mean duration is `blocker_count / transaction_rate`.
        let wait_ratio = report.remaining_time.as_secs_f64() * report.transaction_rate / report.blocker_count as f64;
        // One waiter that starves must not end the pacing, because the queues would fill again at once.
        let max_wait_ratio = MAX_QUEUE_WAIT_RATIO * if self.is_paced { 4.0 } else { 1.0 };
        self.is_paced = now >= PACING_DELAY && wait_ratio <= max_wait_ratio;
        let has_long_transaction = report.remaining_time > self.get_max_short_duration();
        match self.phase {
            Phase::RollingBack => return Action::Switch,
            Phase::Switching { deadline, fixed_switch_time } => {
                // The factor keeps a transaction whose duration is near the limit from abandoning the pause.
                let is_far_from_end = report.remaining_time > self.get_max_short_duration() * 2;
                if now >= deadline || (is_far_from_end && fixed_switch_time.is_none()) {
                    self.abandoned_pause_count += 1;
                    self.phase = Phase::Waiting { earliest_pause_time: now + PAUSE_INTERVAL };
                }
            }
            Phase::Waiting { earliest_pause_time } if !has_long_transaction && now >= earliest_pause_time => {
                let is_predictable = self.abandoned_pause_count < MAX_PREDICTED_PAUSE_COUNT;
                self.phase = Phase::Switching {
                    deadline: self.predicted_end_time + self.compute_pause_budget(report.remaining_time),
                    fixed_switch_time: (!is_predictable).then_some(self.predicted_end_time),
                };
            }
            Phase::Waiting { .. } if now >= self.deadline && self.is_forced => self.phase = Phase::RollingBack,
            Phase::Waiting { .. } if now >= self.deadline => return Action::GiveUp,
            Phase::Waiting { .. } if now >= self.readiness_time + READINESS_INTERVAL => return Action::CheckReadiness,
            Phase::Waiting { .. } => {
                if has_long_transaction
                    && let Some(limit) =
                        self.generations.take_long_pause(report.oldest_age, self.is_paced, self.deadline, now)
                {
                    self.phase =
                        Phase::Switching { deadline: self.deadline.min(now + limit), fixed_switch_time: Some(now) };
                }
            }
        }
        self.build_hold(now)
    }

    fn build_hold(&mut self, now: Duration) -> Action {
        let poll_interval = self.get_poll_interval();
        // The report and this call each spend half a round trip in transit.
        let compute_delay = |switch_time: Duration| switch_time.saturating_sub(now + self.round_trip);
        let mut limits = HoldLimits { is_paced: self.is_paced, ..Default::default() };
        let mut timeout = poll_interval;
        match self.phase {
            Phase::Waiting { earliest_pause_time } => {
                limits.switch_delay = compute_delay(self.predicted_end_time.max(earliest_pause_time));
                limits.min_held_duration = self.get_max_short_duration();
            }
            Phase::Switching { fixed_switch_time, .. } => {
                limits.switch_delay = compute_delay(fixed_switch_time.unwrap_or(self.predicted_end_time));
                // A call that timed out just before the last transaction's end would add a round trip to the pause.
                if limits.switch_delay <= poll_interval * 2 {
                    timeout += limits.switch_delay;
                }
            }
            Phase::RollingBack => {
                limits.must_roll_back = true;
                timeout = ROLLBACK_TIMEOUT;
            }
        }
        self.call_end_time = now + timeout;
        Action::Hold { limits, timeout }
    }
}
