//! Throughput and latency of a window of a history.

use std::fmt::{self, Display};
use std::ops::Range;
use std::time::Duration;

use branchline_types::Timestamp;
use serde::Serialize;

use crate::{Outcome, ReadRecord, TrafficHistory};

const SECOND: Duration = Duration::from_secs(1);
/// How long reads must stay at full speed.
pub const FULL_SPEED_DURATION: Duration = Duration::from_secs(10);
const FULL_SPEED_RATE_SHARE: f64 = 0.9;
const FULL_SPEED_P99_FACTOR: f64 = 2.0;
const FULL_SPEED_RESOLUTION: Duration = Duration::from_millis(1);

/// Describes the commits or the reads that completed in a window.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Summary {
    pub count: u64,
    /// Per second.
    pub rate: f64,
    /// The least count in any sliding second.
    pub worst_second_count: u64,
    /// Relative to the offered rate, or to `rate` in a closed loop.
    pub worst_second_ratio: f64,
    /// The longest time without a completion.
    pub longest_pause_ms: f64,
    /// From sending `COMMIT` or the query until its answer. A pipelined transaction is sent with its `COMMIT`.
    pub p50_ms: f64,
    pub p99_ms: f64,
    /// From the scheduled start until the answer, so it includes the wait for a free connection.
    pub scheduled_p99_ms: f64,
}

impl Summary {
    pub(crate) fn format_throughput(&self) -> String {
        let Self { rate, longest_pause_ms, .. } = self;
        let worst_percent = 100.0 * self.worst_second_ratio;
        format!("{rate:.0}/s, worst second {worst_percent:.1}%, longest pause {longest_pause_ms:.1} ms")
    }
}

impl Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50_ms, p99_ms, scheduled_p99_ms, .. } = self;
        let throughput = self.format_throughput();
        write!(
            formatter,
            "{throughput}, p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms ({scheduled_p99_ms:.2} ms with queueing)"
        )
    }
}

fn measure_milliseconds(start: Timestamp, end: Timestamp) -> f64 {
    end.get_duration_since(start).as_secs_f64() * 1000.0
}

fn select_percentile(values: impl Iterator<Item = f64>, percent: usize) -> f64 {
    let mut values: Vec<f64> = values.collect();
    match (values.len() * percent).div_ceil(100).checked_sub(1) {
        Some(index) => *values.select_nth_unstable_by(index, f64::total_cmp).1,
        None => 0.0,
    }
}

/// `samples` are in order of completion.
pub(crate) fn find_indexes(samples: &[ReadRecord], window: &Range<Timestamp>) -> Range<usize> {
    let count_before = |time| samples.partition_point(|sample| sample.finished_at < time);
    count_before(window.start)..count_before(window.end.max(window.start))
}

/// Returns the seconds of `window` that can have the fewest completions: a sliding count falls only just after one.
pub(crate) fn list_sliding_seconds(
    samples: &[ReadRecord],
    window: Range<Timestamp>,
) -> impl Iterator<Item = Range<Timestamp>> {
    let samples = &samples[find_indexes(samples, &window)];
    let starts =
        [window.start].into_iter().chain(samples.iter().map(|sample| sample.finished_at + Duration::from_micros(1)));
    starts.map(|start| start..start + SECOND).take_while(move |second| second.end <= window.end)
}

pub(crate) fn summarize_samples(samples: &[ReadRecord], window: Range<Timestamp>, offered_rate: u32) -> Summary {
    let samples = &samples[find_indexes(samples, &window)];
    let times = || samples.iter().map(|sample| sample.finished_at);
    let rate = 1000.0 * samples.len() as f64 / measure_milliseconds(window.start, window.end).max(f64::MIN_POSITIVE);
    let seconds = list_sliding_seconds(samples, window.clone());
    let worst_second_count = seconds.map(|second| find_indexes(samples, &second).len()).min().unwrap_or(rate as usize);
    let pauses = [window.start].into_iter().chain(times()).zip(times().chain([window.end]));
    let latencies = || samples.iter().map(|sample| measure_milliseconds(sample.sent_at, sample.finished_at));
    let scheduled_latencies =
        samples.iter().map(|sample| measure_milliseconds(sample.scheduled_at, sample.finished_at));
    Summary {
        count: samples.len() as u64,
        rate,
        worst_second_count: worst_second_count as u64,
        worst_second_ratio: worst_second_count as f64
            / if offered_rate > 0 { offered_rate.into() } else { rate.max(1.0) },
        longest_pause_ms: pauses.map(|(start, end)| measure_milliseconds(start, end)).fold(0.0, f64::max),
        p50_ms: select_percentile(latencies(), 50),
        p99_ms: select_percentile(latencies(), 99),
        scheduled_p99_ms: select_percentile(scheduled_latencies, 99),
    }
}

/// Summarizes each whole second of `window`.
pub(crate) fn summarize_seconds(samples: &[ReadRecord], window: Range<Timestamp>) -> Vec<Summary> {
    let starts = std::iter::successors(Some(window.start), |start| Some(*start + SECOND));
    let seconds = starts.map(|start| start..start + SECOND).take_while(|second| second.end <= window.end);
    seconds.map(|second| summarize_samples(samples, second, 0)).collect()
}

pub(crate) fn format_seconds(seconds: &[Summary]) -> String {
    let cells: Vec<_> = seconds.iter().map(|second| format!("{}/{:.0}", second.count, second.p99_ms)).collect();
    format!("each second, count/p99 in ms: {}", cells.join(" "))
}

pub(crate) fn format_full_speed(seconds: Option<f64>) -> String {
    match seconds {
        Some(seconds) => format!("were at full speed {seconds:.2} s after its start"),
        None => format!("did not hold full speed for {FULL_SPEED_DURATION:?}"),
    }
}

/// Returns the first instant of `window` from which `samples` hold full speed for `FULL_SPEED_DURATION` inside it. Every
/// sliding second of that period has 90% of the rate of `baseline`. Both its first second and the whole period have at
/// most twice the p99 of `baseline`.
pub(crate) fn find_full_speed(
    samples: &[ReadRecord],
    baseline: &Summary,
    window: Range<Timestamp>,
) -> Option<Timestamp> {
    let mut slow_counts = vec![0];
    for sample in samples {
        let is_slow =
            measure_milliseconds(sample.sent_at, sample.finished_at) > FULL_SPEED_P99_FACTOR * baseline.p99_ms;
        slow_counts.push(slow_counts[slow_counts.len() - 1] + usize::from(is_slow));
    }
    let has_low_latency = |window: Range<Timestamp>| {
        let indexes = find_indexes(samples, &window);
        (slow_counts[indexes.end] - slow_counts[indexes.start]) * 100 <= indexes.len()
    };
    let mut start = window.start;
    // Every second that begins from `start` until before this time has the full rate.
    let mut unchecked_time = start;
    while baseline.count > 0 && start + FULL_SPEED_DURATION <= window.end {
        if unchecked_time + SECOND <= start + FULL_SPEED_DURATION {
            let count = find_indexes(samples, &(unchecked_time..unchecked_time + SECOND)).len();
            unchecked_time = unchecked_time + FULL_SPEED_RESOLUTION;
            if (count as f64) < FULL_SPEED_RATE_SHARE * baseline.rate {
                start = unchecked_time;
            }
        } else if has_low_latency(start..start + SECOND) && has_low_latency(start..start + FULL_SPEED_DURATION) {
            return Some(start);
        } else {
            start = start + FULL_SPEED_RESOLUTION;
        }
    }
    None
}

impl TrafficHistory {
    pub(crate) fn list_commits(&self) -> Vec<ReadRecord> {
        let commits = self.writes.iter().filter(|write| write.outcome == Outcome::Committed);
        let samples = commits.map(|write| ReadRecord {
            scheduled_at: write.scheduled_at,
            sent_at: write.commit_sent_at,
            finished_at: write.finished_at,
        });
        samples.collect()
    }

    /// Summarizes the acknowledged commits. A window without an event is the control for one with it.
    pub fn summarize_writes(&self, window: Range<Timestamp>) -> Summary {
        summarize_samples(&self.list_commits(), window, self.config.write_rate)
    }

    pub fn summarize_reads(&self, window: Range<Timestamp>) -> Summary {
        summarize_samples(&self.reads, window, self.config.read_rate)
    }

    /// Returns the time from `event.start` to the first instant from `event.end` on from which reads hold full speed, as
    /// `find_full_speed` defines it, or `None` if they never do.
    pub fn measure_time_to_full_speed(&self, baseline: Range<Timestamp>, event: Range<Timestamp>) -> Option<Duration> {
        self.measure_time_with_allowance(baseline, event, Duration::ZERO)
    }

    /// Like `measure_time_to_full_speed`, with a limit on the p99 that is higher by `allowance`.
    pub(crate) fn measure_time_with_allowance(
        &self,
        baseline: Range<Timestamp>,
        event: Range<Timestamp>,
        allowance: Duration,
    ) -> Option<Duration> {
        let mut baseline = self.summarize_reads(baseline);
        baseline.p99_ms += allowance.as_secs_f64() * 1000.0 / FULL_SPEED_P99_FACTOR;
        let time = find_full_speed(&self.reads, &baseline, event.end..self.stopped_at)?;
        Some(time.get_duration_since(event.start))
    }

    /// Like `measure_time_to_full_speed`, for writes and without a limit on their latency.
    pub(crate) fn measure_time_to_full_write_rate(
        &self,
        baseline: Range<Timestamp>,
        event: Range<Timestamp>,
    ) -> Option<Duration> {
        let baseline = Summary { p99_ms: f64::INFINITY, ..self.summarize_writes(baseline) };
        let time = find_full_speed(&self.list_commits(), &baseline, event.end..self.stopped_at)?;
        Some(time.get_duration_since(event.start))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TrafficConfig;

    fn build_window(milliseconds: Range<i64>) -> Range<Timestamp> {
        Timestamp(milliseconds.start * 1000)..Timestamp(milliseconds.end * 1000)
    }

    /// One read ends in each millisecond of 20 s for which `get_latency` returns microseconds.
    fn build_history(get_latency: impl Fn(i64) -> Option<i64>) -> TrafficHistory {
        let build_read = |millisecond: i64| {
            let sent_at = Timestamp(millisecond * 1000 - get_latency(millisecond)?);
            Some(ReadRecord { scheduled_at: sent_at, sent_at, finished_at: Timestamp(millisecond * 1000) })
        };
        TrafficHistory {
            config: TrafficConfig { read_rate: 1000, ..Default::default() },
            order_ids: 0..0,
            started_at: Timestamp(0),
            stopped_at: Timestamp(20_000_000),
            writes: Vec::new(),
            reads: (0..20_000).filter_map(build_read).collect(),
            failures: Vec::new(),
            counters: Default::default(),
        }
    }

    #[test]
    fn worst_second_includes_a_pause_that_spans_two_calendar_seconds() {
        let history = build_history(|millisecond| (!(4_960..5_040).contains(&millisecond)).then_some(500));
        let [control, event] = [0..4_000, 4_000..8_000].map(|window| history.summarize_reads(build_window(window)));
        assert_eq!((control.worst_second_ratio, control.longest_pause_ms, control.p99_ms), (1.0, 1.0, 0.5));
        assert_eq!((event.worst_second_ratio, event.longest_pause_ms), (0.92, 81.0));
        assert_eq!(history.summarize_reads(build_window(19_500..22_000)).worst_second_count, 0);
    }

    #[test]
    fn full_speed_needs_both_the_rate_and_the_latency() {
        let measure_time = |history: TrafficHistory| {
            history
                .measure_time_to_full_speed(build_window(0..2_000), build_window(3_000..3_500))
                .map(|d| d.as_millis())
        };
        assert_eq!(measure_time(build_history(|_| Some(500))), Some(500));
        assert_eq!(measure_time(build_history(|time| (!(3_000..5_000).contains(&time)).then_some(500))), Some(1_900));
        let slow_window = 3_000..6_000;
        assert_eq!(
            measure_time(build_history(|time| Some(500 + 600 * slow_window.contains(&time) as i64))),
            Some(2_990)
        );
        assert_eq!(measure_time(build_history(|time| (time < 3_000).then_some(500))), None);
    }

    #[test]
    fn allowance_is_added_to_twice_the_p99() {
        let history = build_history(|time| Some(500 + 600 * (3_000..6_000).contains(&time) as i64));
        for (allowance_micros, expected_millis) in [(90, 2_990), (110, 500)] {
            let allowance = Duration::from_micros(allowance_micros);
            let time =
                history.measure_time_with_allowance(build_window(0..2_000), build_window(3_000..3_500), allowance);
            assert_eq!(time, Some(Duration::from_millis(expected_millis)));
        }
    }

    #[test]
    fn full_speed_must_last_ten_seconds() {
        let measure_time = |pause: Range<i64>, slow_window: Range<i64>| {
            build_history(|time| (!pause.contains(&time)).then_some(500 + 600 * slow_window.contains(&time) as i64))
                .measure_time_to_full_speed(build_window(0..2_000), build_window(3_000..3_500))
                .map(|time| time.as_millis())
        };
        assert_eq!(measure_time(7_000..8_000, 0..0), Some(4_900));
        assert_eq!(measure_time(0..0, 7_000..8_000), Some(4_990));
        assert_eq!(measure_time(11_000..12_000, 0..0), None);
    }
}
