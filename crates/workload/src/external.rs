//! Summaries of other load generators' runs, with the same definitions as the order workload's.

use std::path::Path;

use branchline_types::{Error, Result, ResultExt, Timestamp};

use crate::statistics::summarize_samples;
use crate::{ReadRecord, Summary};

/// Only differences between these times matter, so their epoch is arbitrary.
fn parse_seconds(text: &str) -> Result<Timestamp> {
    let seconds = text.trim().parse::<f64>().ok().filter(|seconds| (0.0..1e11).contains(seconds));
    let seconds = seconds.ok_or_else(|| Error::invalid_input(format!("{text:?} is not a time in seconds")))?;
    Ok(Timestamp((seconds * 1e6).round() as i64))
}

fn parse_lines<T>(path: &Path, parse_line: impl Fn(&str) -> Result<T>) -> Result<Vec<T>> {
    let text = std::fs::read_to_string(path).add_context(|| path.display())?;
    let lines = text.lines().filter(|line| !line.trim().is_empty());
    lines.map(parse_line).collect::<Result<_>>().add_context(|| path.display())
}

pub fn summarize_windows(times_file: &Path, windows_file: &Path, offered_rate: u32) -> Result<Vec<(String, Summary)>> {
    let mut samples = parse_lines(times_file, |line| {
        parse_seconds(line).map(|time| ReadRecord { scheduled_at: time, sent_at: time, finished_at: time })
    })?;
    samples.sort_unstable_by_key(|sample| sample.finished_at);
    parse_lines(windows_file, |line| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [name, start, end] => {
            Ok((name.to_owned(), summarize_samples(&samples, parse_seconds(start)?..parse_seconds(end)?, offered_rate)))
        }
        _ => Err(Error::invalid_input(format!("{line:?} is not NAME START END"))),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unordered_times_give_each_windows_worst_second() {
        let directory = tempfile::tempdir().unwrap();
        let [times_file, windows_file] = ["times", "windows"].map(|name| directory.path().join(name));
        let times = (0..6000).rev().filter(|millisecond| !(4000..4050).contains(millisecond));
        let lines: Vec<_> = times.map(|millisecond| (f64::from(millisecond) / 1000.0).to_string()).collect();
        std::fs::write(&times_file, lines.join("\n")).unwrap();
        std::fs::write(&windows_file, "control 0 3\nevent 3 6\n").unwrap();
        let summaries = summarize_windows(&times_file, &windows_file, 1000).unwrap();
        assert_eq!(summaries.iter().map(|(_, summary)| summary.worst_second_ratio).collect::<Vec<_>>(), [1.0, 0.95]);
    }
}
