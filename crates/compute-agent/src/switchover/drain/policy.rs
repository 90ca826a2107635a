//! Chooses the switch time of a drain. It performs no I/O, and its times count from the drain's start.
//!
//! The switch time is the predicted end of the open transactions, and gateways admit only transactions that are predicted
//! to end before it. So the time approaches, while shorter and shorter transactions keep running until it. `queues`
//! and `generations` handle the two cases in which predictions fail.
//!
//! ```text
//! Starting
//!   v
//! Waiting --> Switching --> Action::Switch
//!   |  ^---------'  (a transaction outlasts the pause's budget)
//!   '--> RollingBack --> Action::Switch, or without force Action::GiveUp, at the timeout
//! ```

use std::time::Duration;

use branchline_rpc::calls::gateway::{HoldLimits, SwapReport};

use super::generations::Generations;
use super::queues::{MIN_OPEN_COUNT, QueueControl};
use crate::switchover::locks::LockWaits;

const ROLLBACK_TIMEOUT: Duration = Duration::from_secs(2);
/// Separates abandoned pauses, so that no second contains two.
const PAUSE_INTERVAL: Duration = Duration::from_secs(1);
const READINESS_INTERVAL: Duration = Duration::from_millis(500);
/// After this many abandoned pauses the predictions count as useless, and a pause's switch time no longer moves.
const MAX_PREDICTED_PAUSE_COUNT: u32 = 2;
/// The server has lock queues if at least one in this many open transactions waits for a lock.
const MAX_BLOCKERS_PER_WAITER: usize = 3;
/// With at most this many running transactions, the waiters form one queue, which keeps its rate until it is empty.
const MAX_SINGLE_QUEUE_RUNNING_COUNT: usize = 6;
/// Such a queue is emptied in the pause, unless its waits show that other transactions would be held for longer than this.
const MAX_SINGLE_QUEUE_AGE: Duration = Duration::from_millis(150);

#[derive(Clone, Copy, Debug, PartialEq)]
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
    /// The first report has neither ages nor predictions for the connections that have not seen the hold yet.
    Starting,
    /// Long transactions are open, or the last pause is recent. Short transactions are never held.
    Waiting {
        earliest_pause_time: Duration,
    },
    Switching {
        deadline: Duration,
        fixed_switch_time: Option<Duration>,
        has_held_all: bool,
    },
    RollingBack,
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
    /// At the last readiness check.
    lock_waits: LockWaits,
    queues: Option<QueueControl>,
    can_measure_rate: bool,
}

impl DrainPolicy {
    /// The replacement has just been found ready. The first call holds nothing, and measures the round trip.
    pub fn start(timeout: Duration, is_forced: bool, lock_waits: LockWaits) -> (Self, Action) {
        let policy = Self {
            deadline: timeout,
            is_forced,
            phase: Phase::Starting,
            round_trip: Duration::from_millis(100),
            call_end_time: Duration::ZERO,
            readiness_time: Duration::ZERO,
            predicted_end_time: Duration::ZERO,
            abandoned_pause_count: 0,
            generations: Generations::default(),
            lock_waits,
            queues: None,
            can_measure_rate: true,
        };
        let limits = HoldLimits { min_held_duration: Duration::MAX, ..Default::default() };
        (policy, Action::Hold { limits, timeout: Duration::ZERO })
    }

    pub fn get_abandoned_pause_count(&self) -> u32 {
        self.abandoned_pause_count
    }

    /// Returns how long after its timeout a call may still be answered. Meanwhile the other gateways can hold everything.
    pub fn get_reply_margin(&self) -> Duration {
        let is_waiting = matches!(self.phase, Phase::Starting | Phase::Waiting { .. });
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

    pub fn handle_readiness(&mut self, lock_waits: LockWaits, now: Duration) -> Action {
        self.readiness_time = now;
        self.lock_waits = lock_waits;
        self.build_hold(now)
    }

    pub fn handle_report(&mut self, report: &SwapReport, now: Duration) -> Action {
        if report.is_drained() {
            return Action::Switch;
        }
        self.round_trip = self.round_trip.min(now.saturating_sub(self.call_end_time));
        self.predicted_end_time = now + report.remaining_time;
        let busy_time = self.update_queues(report, now);
        self.generations.record_oldest_age(report.oldest_age, self.queues.is_some(), self.deadline, now);
        match self.phase {
            Phase::Starting => self.phase = Phase::Waiting { earliest_pause_time: now },
            Phase::RollingBack => return Action::Switch,
            Phase::Switching { deadline, fixed_switch_time, has_held_all } => {
                // A queue commits at the full rate while it empties, which uses none of the pause's budget.
                let deadline = deadline + busy_time;
                let has_held_all = has_held_all || !report.is_admitting;
                // The factor keeps a transaction whose duration is near the limit from abandoning the pause.
                let is_far_from_end = report.remaining_time > self.get_max_short_duration() * 2;
                self.phase = if now >= deadline || (is_far_from_end && fixed_switch_time.is_none()) {
                    self.abandoned_pause_count += 1;
                    let must_wait = has_held_all || now >= self.deadline;
                    Phase::Waiting { earliest_pause_time: if must_wait { now + PAUSE_INTERVAL } else { now } }
                } else {
                    Phase::Switching { deadline, fixed_switch_time, has_held_all }
                };
            }
            Phase::Waiting { .. }
                if now >= self.readiness_time + READINESS_INTERVAL.max(self.get_poll_interval() * 4)
                    && now < self.deadline =>
            {
                return Action::CheckReadiness;
            }
            Phase::Waiting { earliest_pause_time } => {
                match self.plan_pause(report, now).filter(|_| now >= earliest_pause_time) {
                    Some(phase) => self.phase = phase,
                    None if now >= self.deadline && self.is_forced => self.phase = Phase::RollingBack,
                    None if now >= self.deadline => return Action::GiveUp,
                    None => {}
                }
            }
        }
        self.build_hold(now)
    }

    /// Returns the result of `QueueControl::handle_report`.
    fn update_queues(&mut self, report: &SwapReport, now: Duration) -> Duration {
        if matches!(self.phase, Phase::Starting | Phase::Waiting { .. }) {
            self.can_measure_rate &= !self.queues.as_ref().is_some_and(|queues| queues.has_failed_measurement(now));
            let min_waiter_count = match &self.queues {
                // The limit has removed most waiters.
                Some(queues) if !queues.is_measuring() => MIN_OPEN_COUNT / 4,
                _ if matches!(self.phase, Phase::Starting) => MIN_OPEN_COUNT,
                _ => MIN_OPEN_COUNT.max(report.blocker_count / MAX_BLOCKERS_PER_WAITER),
            };
            self.queues = (self.can_measure_rate && self.lock_waits.waiter_count >= min_waiter_count)
                .then(|| self.queues.take().unwrap_or_else(|| QueueControl::start(report, self.deadline, now)));
        }
        let running_age = self.estimate_running_age(report);
        self.queues.as_mut().map_or(Duration::ZERO, |queues| queues.handle_report(report, running_age, now))
    }

    /// Returns the age of the oldest blocker that will not end with its queue. Row locks are not fair, so a waiter can be
    /// dozens of times older than the mean. An abandoned pause shows that `lock_waits` has missed a blocker.
    fn estimate_running_age(&self, report: &SwapReport) -> Duration {
        match self.abandoned_pause_count {
            0 => report.oldest_age.min(self.lock_waits.oldest_running_age),
            _ => report.oldest_age,
        }
    }

    /// Returns `None` while a pause would last long, or would probably be abandoned.
    fn plan_pause(&self, report: &SwapReport, now: Duration) -> Option<Phase> {
        if report.suspect_count > 0 {
            return None;
        }
        if let Some(queues) = &self.queues {
            let is_single_short_queue = self.abandoned_pause_count == 0
                && self.lock_waits.running_count <= MAX_SINGLE_QUEUE_RUNNING_COUNT
                && report.upper_quartile_age.max(self.estimate_running_age(report)) <= MAX_SINGLE_QUEUE_AGE;
            let mean_duration = if is_single_short_queue {
                report.upper_quartile_age
            } else {
                queues.find_pause_opportunity(
                    report,
                    self.estimate_running_age(report),
                    self.get_max_short_duration(),
                    now,
                )?
            };
            let deadline = now + self.compute_pause_budget(mean_duration * 3);
            return Some(Phase::Switching { deadline, fixed_switch_time: Some(now), has_held_all: false });
        }
        // A fixed switch time holds all transactions for the whole budget if a long one has just started.
        let may_be_long = self.generations.has_long_transactions() && !self.generations.must_hold_suspects();
        let is_fixed = self.abandoned_pause_count >= MAX_PREDICTED_PAUSE_COUNT && !may_be_long;
        (report.remaining_time <= self.get_max_short_duration()).then(|| Phase::Switching {
            deadline: self.predicted_end_time + self.compute_pause_budget(report.remaining_time),
            fixed_switch_time: is_fixed.then_some(self.predicted_end_time),
            has_held_all: false,
        })
    }

    fn build_hold(&mut self, now: Duration) -> Action {
        let poll_interval = self.get_poll_interval();
        // The report and this call each spend half a round trip in transit.
        let compute_delay = |switch_time: Duration| switch_time.saturating_sub(now + self.round_trip);
        let mut limits = HoldLimits {
            open_fraction: self.queues.as_ref().and_then(QueueControl::get_open_fraction),
            must_hold_suspects: self.generations.must_hold_suspects(),
            ..Default::default()
        };
        let mut timeout = poll_interval;
        match self.phase {
            Phase::Waiting { earliest_pause_time } => {
                limits.switch_delay = compute_delay(self.predicted_end_time.max(earliest_pause_time));
                let max_wait = self.queues.as_ref().map_or(Duration::ZERO, QueueControl::get_max_wait);
                limits.min_held_duration = self.get_max_short_duration().max(max_wait);
                limits.is_switch_distant = self.queues.is_none() && limits.switch_delay > limits.min_held_duration;
            }
            Phase::Switching { fixed_switch_time, .. } => {
                limits.switch_delay = compute_delay(fixed_switch_time.unwrap_or(self.predicted_end_time));
                // A call that timed out just before the last transaction's end would add a round trip to the pause.
                if limits.switch_delay <= poll_interval * 2 {
                    timeout += limits.switch_delay;
                }
            }
            Phase::Starting => unreachable!("`start` builds the first hold"),
            Phase::RollingBack => {
                limits.must_roll_back = true;
                timeout = ROLLBACK_TIMEOUT;
            }
        }
        self.call_end_time = now + timeout;
        Action::Hold { limits, timeout }
    }
}
