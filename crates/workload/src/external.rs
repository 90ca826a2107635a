//! Summaries of other load generators' runs, with the same definitions as the order workload's.

use std::fmt::{self, Display};
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use branchline_types::{Error, Result, ResultExt, Timestamp};
use serde::Serialize;

use crate::statistics::{
    find_full_speed, find_indexes, format_full_speed, format_seconds, list_sliding_seconds, summarize_samples,
    summarize_seconds,
};
use crate::{ReadRecord, Summary};

/// Only differences between these times matter, so their epoch is arbitrary.
fn parse_seconds(text: &str) -> Result<Timestamp> {
    let seconds = text.trim().parse::<f64>().ok().filter(|seconds| (0.0..1e11).contains(seconds));
    let seconds = seconds.ok_or_else(|| Error::invalid_input(format!("{text:?} is not a time in seconds")))?;
    Ok(Timestamp((seconds * 1e6).round() as i64))
}

fn parse_lines<T>(path: &Path, parse_line: impl FnMut(&str) -> Result<T>) -> Result<Vec<T>> {
    let text = std::fs::read_to_string(path).add_context(|| path.display())?;
    let lines = text.lines().filter(|line| !line.trim().is_empty());
    lines.map(parse_line).collect::<Result<_>>().add_context(|| path.display())
}

#[derive(Serialize)]
struct Recovery {
    control_p99_ms: f64,
    time_to_full_speed_seconds: Option<f64>,
    seconds: Vec<Summary>,
}

impl Recovery {
    fn measure(samples: &[ReadRecord], control: &Summary, window: Range<Timestamp>, event_end: Timestamp) -> Self {
        // These limits bound the work for a window that is far longer than the run.
        let first_time = samples.first().map_or(window.end, |sample| sample.finished_at);
        let last_time = samples.last().map_or(window.start, |sample| sample.finished_at).min(window.end);
        let full_speed_time = find_full_speed(samples, control, event_end.max(first_time)..last_time);
        Self {
            control_p99_ms: control.p99_ms,
            time_to_full_speed_seconds: full_speed_time.map(|time| time.get_duration_since(window.start).as_secs_f64()),
            seconds: summarize_seconds(samples, window.start.max(first_time)..last_time),
        }
    }
}

#[derive(Serialize)]
pub struct ExternalSummary {
    #[serde(flatten)]
    summary: Summary,
    /// The worst second relative to the transactions that were due in it, if their scheduled times are known. With random
    /// arrivals, `worst_second_ratio` mostly measures the load generator: at 600 a second it is near 90% without any event.
    worst_arrival_ratio: Option<f64>,
    /// Present if the window has the end of an event.
    #[serde(flatten)]
    recovery: Option<Recovery>,
}

impl Display for ExternalSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.summary.format_throughput())?;
        let write_ratio = |ratio| write!(formatter, ", worst second {:.1}% of its arrivals", 100.0 * ratio);
        self.worst_arrival_ratio.iter().try_for_each(write_ratio)?;
        self.recovery.iter().try_for_each(|Recovery { control_p99_ms, time_to_full_speed_seconds, seconds }| {
            let seconds = format_seconds(seconds);
            let full_speed = format_full_speed(*time_to_full_speed_seconds);
            write!(formatter, "\n  {seconds}\n  the clients {full_speed}; the control's p99 is {control_p99_ms:.2} ms")
        })
    }
}

/// A transaction is due one `usual_latency` after its scheduled time. Both lists are sorted.
fn measure_worst_arrival_ratio(
    samples: &[ReadRecord],
    scheduled_times: &[Timestamp],
    usual_latency: Duration,
    window: Range<Timestamp>,
) -> Option<f64> {
    let count_due_before = |time| scheduled_times.partition_point(|scheduled| *scheduled + usual_latency < time);
    let compute_ratio = |second: Range<Timestamp>| {
        let due_count = count_due_before(second.end) - count_due_before(second.start);
        (due_count > 0).then(|| find_indexes(samples, &second).len() as f64 / due_count as f64)
    };
    list_sliding_seconds(samples, window).filter_map(compute_ratio).min_by(f64::total_cmp)
}

pub fn summarize_windows(
    times_file: &Path,
    windows_file: &Path,
    offered_rate: u32,
) -> Result<Vec<(String, ExternalSummary)>> {
    let times = parse_lines(times_file, |line| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [commit] => Ok((parse_seconds(commit)?, None, None)),
        [commit, scheduled] => Ok((parse_seconds(commit)?, Some(parse_seconds(scheduled)?), None)),
        [commit, scheduled, sent] => {
            Ok((parse_seconds(commit)?, Some(parse_seconds(scheduled)?), Some(parse_seconds(sent)?)))
        }
        _ => Err(Error::invalid_input(format!("{line:?} is not COMMIT_TIME [SCHEDULED_TIME [SEND_TIME]]"))),
    })?;
    let build_sample = |&(time, _, sent_at): &(_, _, Option<_>)| {
        let sent_at = sent_at.unwrap_or(time);
        ReadRecord { scheduled_at: sent_at, sent_at, finished_at: time }
    };
    let mut samples: Vec<_> = times.iter().map(build_sample).collect();
    samples.sort_unstable_by_key(|sample| sample.finished_at);
    let (mut scheduled_times, mut latencies): (Vec<_>, Vec<_>) = times
        .iter()
        .filter_map(|(commit, scheduled, _)| {
            scheduled.map(|scheduled| (scheduled, commit.get_duration_since(scheduled)))
        })
        .unzip();
    scheduled_times.sort_unstable();
    latencies.sort_unstable();
    let median_latency = latencies.get(latencies.len() / 2).copied().unwrap_or_default();
    let mut previous_summary = None;
    parse_lines(windows_file, |line| {
        let (name, start, end, event) = match (&line.split_whitespace().collect::<Vec<_>>()[..], previous_summary) {
            (&[name, start, end], _) => (name, start, end, None),
            (&[name, start, end, event_end], Some(control)) => {
                (name, start, end, Some((control, parse_seconds(event_end)?)))
            }
            _ => {
                return Err(Error::invalid_input(format!(
                    "{line:?} is neither NAME START END, nor NAME START END EVENT_END after another window"
                )));
            }
        };
        let window = parse_seconds(start)?..parse_seconds(end)?;
        let summary = *previous_summary.insert(summarize_samples(&samples, window.clone(), offered_rate));
        let recovery =
            event.map(|(control, event_end)| Recovery::measure(&samples, &control, window.clone(), event_end));
        let worst_arrival_ratio = measure_worst_arrival_ratio(&samples, &scheduled_times, median_latency, window);
        Ok((name.to_owned(), ExternalSummary { summary, worst_arrival_ratio, recovery }))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the summaries of seconds 0 to 3 and 3 to 6.
    fn summarize_lines(lines: impl Iterator<Item = String>) -> [ExternalSummary; 2] {
        let directory = tempfile::tempdir().unwrap();
        let [times_file, windows_file] = ["times", "windows"].map(|name| directory.path().join(name));
        std::fs::write(&times_file, lines.collect::<Vec<_>>().join("\n")).unwrap();
        std::fs::write(&windows_file, "control 0 3\nevent 3 6\n").unwrap();
        let mut summaries = summarize_windows(&times_file, &windows_file, 1000).unwrap();
        [summaries.remove(0).1, summaries.remove(0).1]
    }

    #[test]
    fn unordered_times_give_each_windows_worst_second() {
        let times = (0..6000).rev().filter(|millisecond| !(4000..4050).contains(millisecond));
        let summaries = summarize_lines(times.map(|millisecond| format!("{millisecond}e-3")));
        let ratios = summaries.map(|window| (window.summary.worst_second_ratio, window.worst_arrival_ratio));
        assert_eq!(ratios, [(1.0, None), (0.95, None)]);
    }

    #[test]
    fn arrival_ratio_counts_a_stall_of_the_server_but_not_a_gap_in_the_arrivals() {
        let arrivals = (0..6000).filter(|millisecond| !(1000..1100).contains(millisecond));
        let summaries = summarize_lines(arrivals.map(|scheduled| {
            let commit = if (4000..4050).contains(&scheduled) { 4070 } else { scheduled + 20 };
            format!("{commit}e-3 {scheduled}e-3")
        }));
        let ratios = summaries.map(|window| (window.summary.worst_second_ratio, window.worst_arrival_ratio));
        assert_eq!(ratios, [(0.9, Some(1.0)), (0.95, Some(0.95))]);
    }

    #[test]
    fn send_times_give_the_time_to_full_speed_after_an_event() {
        let directory = tempfile::tempdir().unwrap();
        let [times_file, windows_file] = ["times", "windows"].map(|name| directory.path().join(name));
        let format_line = |end: i32| {
            let start = end - if (3000..6000).contains(&end) { 11 } else { 5 };
            format!("{end}e-3 {start}e-3 {start}e-3\n")
        };
        std::fs::write(&times_file, (5..20_000).map(format_line).collect::<String>()).unwrap();
        std::fs::write(&windows_file, "control 0 3\nevent 3 20 3.5\n").unwrap();
        let (_, event) = summarize_windows(&times_file, &windows_file, 1000).unwrap().remove(1);
        assert_eq!(event.recovery.unwrap().time_to_full_speed_seconds, Some(2.99));
        std::fs::write(&windows_file, "event 3 20 3.5\n").unwrap();
        assert!(summarize_windows(&times_file, &windows_file, 1000).is_err());
    }
}
