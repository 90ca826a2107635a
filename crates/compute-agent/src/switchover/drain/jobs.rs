//! Makes the old server's jobs, which no gateway holds, part of a drain.

use std::time::Duration;

use branchline_compute_shared::JobGate;
use branchline_rpc::calls::gateway::{HoldLimits, SwapReport};
use tokio::time::Instant;

/// A transaction that follows another this soon probably belongs to the same run, as does a scheduler's record of its result.
const MAX_FOLLOW_UP_DELAY: Duration = Duration::from_millis(250);
/// For a worker that never stops, the gate closes this long after the first gap between two jobs.
const FOLLOW_UP_TIMEOUT: Duration = Duration::from_secs(2);

/// Dropping it lets jobs start again.
pub struct JobHold<'a> {
    gate: &'a JobGate,
    /// At the last `add_to_report`.
    pub running_count: u32,
    gap_count: u32,
    first_gap_time: Option<Instant>,
    last_gap_time: Instant,
    last_activity_time: Option<Instant>,
}

impl<'a> JobHold<'a> {
    pub(super) fn new(gate: &'a JobGate) -> Self {
        let (gap_count, last_gap_time) = (gate.get_gap_count(), Instant::now());
        Self { gate, running_count: 0, gap_count, first_gap_time: None, last_gap_time, last_activity_time: None }
    }

    fn record_activity(&mut self, now: Instant) {
        let has_new_gap = std::mem::replace(&mut self.gap_count, self.gate.get_gap_count()) != self.gap_count;
        if has_new_gap {
            self.first_gap_time.get_or_insert(now);
            self.last_gap_time = now;
        }
        if has_new_gap || self.gate.get_running_count() > 0 {
            self.last_activity_time = Some(now);
        }
    }

    /// Closes or opens the gate, and adds the running jobs to `report`, which is the gateways' response to `limits`.
    pub(super) fn add_to_report(&mut self, limits: &HoldLimits, report: &mut SwapReport) {
        let now = Instant::now();
        self.record_activity(now);
        let awaits_follow_up = self.last_activity_time.is_some_and(|time| now < time + MAX_FOLLOW_UP_DELAY)
            && self.first_gap_time.is_none_or(|time| now < time + FOLLOW_UP_TIMEOUT);
        // A client's long transaction must not suspend the jobs, and can be waiting for one.
        let awaits_client = limits.open_fraction.is_none() && report.remaining_time > limits.min_held_duration;
        let is_switching = limits.min_held_duration.is_zero();
        self.running_count = self.gate.set_closed(is_switching || !(awaits_client || awaits_follow_up));
        (0..self.running_count).for_each(|_| report.add_blocker(now - self.last_gap_time, Duration::ZERO));
        // Nothing predicts a job's duration, so no pause may begin beside one.
        report.suspect_count += usize::from(self.running_count > 0 || awaits_follow_up);
    }

    /// Makes the hold last until the server ends.
    pub fn confirm_release(self) {
        std::mem::forget(self);
    }
}

impl Drop for JobHold<'_> {
    fn drop(&mut self) {
        self.gate.set_closed(false);
    }
}
