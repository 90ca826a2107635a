//! A run's writes over time: around each of several events, and by the millisecond.

use std::fmt::{self, Display, Write};
use std::ops::Range;
use std::time::Duration;

use branchline_types::Timestamp;
use serde::Serialize;

use crate::{Outcome, Summary, TrafficHistory};

/// A command ends shortly after it has taken effect, and the transactions in between are the slowest.
const REPORTING_DELAY: Duration = Duration::from_millis(250);
/// The window of an event's worst second overlaps the next one's by this much, so that every second is in one.
const SECOND: Duration = Duration::from_secs(1);

#[derive(Serialize)]
pub struct RepetitionReport {
    started_at: Timestamp,
    duration_seconds: f64,
    /// From this event's start until the next one's, or the end of the run.
    writes: Summary,
    /// As long as the gap between events, from `REPORTING_DELAY` before this event's end.
    writes_after: Summary,
}

impl Display for RepetitionReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { duration_seconds, writes, writes_after, .. } = self;
        write!(
            formatter,
            "{duration_seconds:.2} s, worst second {:.1}%, longest pause {:.1} ms, p99 {:.2} ms, afterwards {:.2} ms",
            100.0 * writes.worst_second_ratio,
            writes.longest_pause_ms,
            writes.p99_ms,
            writes_after.p99_ms
        )
    }
}

/// Returns nothing for a single event.
pub fn build_repetition_reports(
    history: &TrafficHistory,
    events: &[Range<Timestamp>],
    gap: Duration,
) -> Vec<RepetitionReport> {
    let ends = events.iter().skip(1).map(|next| next.start + SECOND).chain([history.stopped_at]);
    let build_report = |(event, end): (&Range<Timestamp>, Timestamp)| {
        let effect_time = event.end - REPORTING_DELAY;
        RepetitionReport {
            started_at: event.start,
            duration_seconds: event.end.get_duration_since(event.start).as_secs_f64(),
            writes: history.summarize_writes(event.start..end.min(history.stopped_at)),
            writes_after: history.summarize_writes(effect_time..(effect_time + gap).min(history.stopped_at)),
        }
    };
    events.iter().zip(ends).filter(|_| events.len() > 1).map(build_report).collect()
}

/// Returns CSV with a row for each millisecond in which a commit was acknowledged.
pub fn format_timeline(history: &TrafficHistory) -> String {
    let commits: Vec<_> = history.writes.iter().filter(|write| write.outcome == Outcome::Committed).collect();
    let mut text = String::from("time,commit_count,mean_latency_micros,max_latency_micros\n");
    for group in commits.chunk_by(|left, right| left.finished_at.0 / 1000 == right.finished_at.0 / 1000) {
        let latencies = group.iter().map(|write| write.finished_at.0 - write.commit_sent_at.0);
        let time = Timestamp(group[0].finished_at.0 / 1000 * 1000);
        let count = group.len() as i64;
        let mean = latencies.clone().sum::<i64>() / count;
        let max = latencies.max().expect("a chunk is not empty");
        writeln!(text, "{time},{count},{mean},{max}").expect("a string accepts any text");
    }
    text
}
