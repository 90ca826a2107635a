//! Shortens a server's lock queues before a pause. It performs no I/O.
//!
//! Queues empty at different times, and the server is partly idle from the end of the first to the end of the longest. So
//! gateways first limit the number of open transactions, and the limit falls for as long as that costs little throughput.

use std::ops::RangeInclusive;
use std::time::Duration;

use branchline_rpc::calls::gateway::SwapReport;

/// The limit falls while it costs less than a fraction of the rate, and otherwise rises. Emptying the queues costs about one
/// mean duration, so that fraction is the mean duration's part of a second, within this range.
const RATE_LOSS_RANGE: RangeInclusive<f64> = 0.04..=0.12;
/// The limit's change for each transaction above the target. Higher values oscillate.
const CONTROL_GAIN: f64 = 3.0;
/// Shorter queues cost less than the noise of the rate's measurement.
pub const MIN_OPEN_COUNT: usize = 8;
const MIN_MEAN_DURATION: Duration = Duration::from_millis(10);
/// The rate is known after either of these times with as many transactions.
const SUFFICIENT_MEASUREMENTS: [(Duration, u64); 2] = [(Duration::from_millis(100), 400), (Duration::from_secs(1), 25)];
/// A queue that completes too few transactions in this time waits for long ones, which need predictions instead.
const MAX_MEASUREMENT_TIME: Duration = Duration::from_secs(5);
/// The queues' lengths vary at random, and the ages of the open transactions show the longest. A pause waits until those ages
/// are below a value that starts at `MIN_MEAN_DURATION`, and doubles with this interval, or 10 times in the timeout.
const TOLERANCE_DOUBLING_TIME: Duration = Duration::from_secs(4);
/// The limit is removed while the drain waits for an older transaction.
const MAX_LIMITED_WAIT: Duration = Duration::from_secs(3);
/// A running transaction that exceeds the mean duration by more is long by itself.
const MAX_WAIT_RATIO: u32 = 10;

#[derive(Clone, Copy)]
struct Sample {
    time: Duration,
    completed_count: u64,
}

struct Limit {
    /// Transactions per second without a limit.
    rate: f64,
    initial_count: f64,
    open_count: f64,
    start_time: Duration,
}

impl Limit {
    /// By Little's law.
    fn compute_mean_duration(&self, open_count: f64) -> Duration {
        Duration::from_secs_f64(open_count / self.rate)
    }

    fn get_min_count(&self) -> f64 {
        (self.rate * MIN_MEAN_DURATION.as_secs_f64()).max(MIN_OPEN_COUNT as f64)
    }
}

pub struct QueueControl {
    /// The start of the measurement, or with a limit the last report.
    sample: Sample,
    /// `None` while the rate is measured.
    limit: Option<Limit>,
    /// The mean duration of a transaction without a limit, once it is measured.
    mean_duration: Option<Duration>,
    tolerance_doubling_time: Duration,
}

impl QueueControl {
    pub fn start(report: &SwapReport, drain_timeout: Duration, now: Duration) -> Self {
        Self {
            sample: Sample { time: now, completed_count: report.completed_count },
            limit: None,
            mean_duration: None,
            tolerance_doubling_time: TOLERANCE_DOUBLING_TIME.min(drain_timeout / 10),
        }
    }

    pub fn is_measuring(&self) -> bool {
        self.limit.is_none()
    }

    pub fn has_failed_measurement(&self, now: Duration) -> bool {
        self.is_measuring() && now > self.sample.time + MAX_MEASUREMENT_TIME
    }

    /// Returns how long the transactions since the last report would have taken at the full rate.
    pub fn handle_report(&mut self, report: &SwapReport, running_age: Duration, now: Duration) -> Duration {
        let elapsed_time = now - self.sample.time;
        // A gateway whose hold has expired counts from zero again.
        let completed_count = report.completed_count.saturating_sub(self.sample.completed_count);
        let is_sufficient = |&(min_time, min_count)| elapsed_time >= min_time && completed_count >= min_count;
        if self.is_measuring() && !SUFFICIENT_MEASUREMENTS.iter().any(is_sufficient) {
            return Duration::ZERO;
        }
        self.sample = Sample { time: now, completed_count: report.completed_count };
        let Some(limit) = &mut self.limit else {
            let open_count = report.blocker_count.max(1) as f64;
            let rate = completed_count as f64 / elapsed_time.as_secs_f64();
            let limit = Limit { rate, initial_count: open_count, open_count, start_time: now };
            self.mean_duration = Some(limit.compute_mean_duration(open_count));
            self.limit = Some(limit).filter(|_| !self.has_long_transaction(running_age));
            return Duration::ZERO;
        };
        let rate_loss = (limit.open_count / limit.rate).clamp(*RATE_LOSS_RANGE.start(), *RATE_LOSS_RANGE.end());
        let surplus_count = completed_count as f64 - limit.rate * (1.0 - rate_loss) * elapsed_time.as_secs_f64();
        limit.open_count =
            (limit.open_count - surplus_count * CONTROL_GAIN).min(limit.initial_count).max(limit.get_min_count());
        let busy_time = limit.compute_mean_duration(completed_count as f64);
        if self.has_long_transaction(running_age) {
            self.limit = None;
        }
        busy_time
    }

    /// Tells whether the pause is so far away that a limit would cost throughput for nothing.
    fn has_long_transaction(&self, running_age: Duration) -> bool {
        running_age > self.get_max_wait().max(MAX_LIMITED_WAIT)
    }

    /// Returns the duration up to which a prediction says more about the queues than about its transaction.
    pub fn get_max_wait(&self) -> Duration {
        self.mean_duration.map_or(Duration::MAX, |duration| duration * MAX_WAIT_RATIO)
    }

    pub fn get_open_fraction(&self) -> Option<f64> {
        self.limit.as_ref().map(|limit| limit.open_count / limit.initial_count).filter(|fraction| *fraction < 1.0)
    }

    /// Returns the current mean duration if the queues are short enough, and no open transaction is both long by
    /// itself and older than `max_short_duration`.
    pub fn find_pause_opportunity(
        &self,
        report: &SwapReport,
        running_age: Duration,
        max_short_duration: Duration,
        now: Duration,
    ) -> Option<Duration> {
        let limit = self.limit.as_ref()?;
        let mean_duration = limit.compute_mean_duration(limit.open_count);
        let doubling_count = (now - limit.start_time).div_duration_f64(self.tolerance_doubling_time);
        let has_short_queues = report.blocker_count as f64 <= limit.get_min_count() * 1.5
            || report.upper_quartile_age.div_duration_f64(MIN_MEAN_DURATION) <= doubling_count.exp2();
        let is_short = running_age <= max_short_duration.max(mean_duration * MAX_WAIT_RATIO);
        (has_short_queues && is_short).then_some(mean_duration)
    }
}
