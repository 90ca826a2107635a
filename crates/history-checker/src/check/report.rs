//! The result of a check.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use crate::history::{ConnectionPath, ConsumerFailure, Event};

const PRINTED_VIOLATIONS_PER_GUARANTEE: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Guarantee {
    Durability,
    Atomicity,
    ExactBranches,
    OneWriter,
    FreshReads,
    RepeatableReads,
    Sequences,
    ReplicationSlots,
    Routes,
    Sessions,
    AtMostOnce,
    Retention,
    Recovery,
}

#[derive(Clone, Debug)]
pub struct Violation {
    pub guarantee: Guarantee,
    pub message: String,
}

#[derive(Debug, Default)]
pub struct Report {
    pub violations: Vec<Violation>,
    /// Shows how much the history exercised.
    pub event_counts: BTreeMap<String, usize>,
}

impl Report {
    pub(super) fn summarize_history(events: &[Event]) -> Self {
        let mut report = Self::default();
        for event in events {
            let label = match event {
                Event::Commit(commit) if commit.is_acknowledged => "commits, acknowledged".to_owned(),
                Event::Commit(_) => "commits, outcome unknown".to_owned(),
                Event::Read(read) if matches!(read.path, ConnectionPath::Direct { .. }) => "reads, Direct".to_owned(),
                Event::Read(read) if matches!(read.path, ConnectionPath::OpenTransaction(_)) => {
                    "reads, OpenTransaction".to_owned()
                }
                Event::RepeatableRead { .. } => "repeatable reads".to_owned(),
                Event::SequenceValue(value) => format!("sequence values, {:?}", value.database),
                Event::DecodedEntries { slot, entries, .. } => {
                    report.add_count(&format!("decoded entries, {slot}"), entries.len());
                    continue;
                }
                Event::SlotDrained { .. } => "slots drained".to_owned(),
                Event::Read(read) => format!("reads, {:?}", read.path),
                Event::BranchRequest(request) => format!("branch requests, {:?}", request.outcome),
                Event::Snapshot(_) => "branch snapshots".to_owned(),
                Event::RouteChange(change) => format!("route changes, {:?}", change.outcome),
                Event::WriterMove(change) => format!("moves of writes, {:?}", change.outcome),
                Event::CommitTime { .. } => "commit times".to_owned(),
                Event::Append(append) => format!("appends, {:?}, {:?}", append.path, append.outcome),
                Event::SessionCheck(check) if check.has_moved => "session checks after a move".to_owned(),
                Event::SessionCheck(_) => "session checks".to_owned(),
                Event::LocalGatewayLogin => "logins through the local gateway".to_owned(),
                Event::Swap { .. } => "swaps".to_owned(),
                Event::Fault { .. } => "faults".to_owned(),
                Event::HotUpdate(update) if update.is_acknowledged => "hot-row updates, acknowledged".to_owned(),
                Event::HotUpdate(_) => "hot-row updates, outcome unknown".to_owned(),
                Event::HotOutput(output) => format!("hot-row outputs, {:?}", output.kind),
                Event::Failure { error, .. } | Event::ConsumerFailure(ConsumerFailure { error, .. }) => {
                    format!("errors, {}", error.code)
                }
                Event::Rejection { .. } => "commits, definitely failed".to_owned(),
                Event::ConnectionEnd { .. } => "writers' connections that ended".to_owned(),
                Event::AppendedRows(_)
                | Event::Disruption(_)
                | Event::NodeCrash { .. }
                | Event::QuorumOutage(_)
                | Event::CorruptWal(_)
                | Event::Setup { .. }
                | Event::Marker { .. }
                | Event::FinalEntries(_)
                | Event::FinalHotRows(_)
                | Event::Hang { .. } => continue,
            };
            report.add_count(&label, 1);
        }
        report.add_commit_rates(events);
        report
    }

    /// Includes the updates of hot rows. The mean includes the seconds in which a fault stopped all commits.
    fn add_commit_rates(&mut self, events: &[Event]) {
        let mut counts_by_second = BTreeMap::<i64, usize>::new();
        for event in events {
            let interval = match event {
                Event::Commit(commit) if commit.is_acknowledged => commit.interval,
                Event::HotUpdate(update) if update.is_acknowledged => update.interval,
                _ => continue,
            };
            *counts_by_second.entry(interval.end / 1_000_000).or_default() += 1;
        }
        let Some((first, last)) = counts_by_second.keys().min().zip(counts_by_second.keys().max()) else { return };
        let second_count = (last - first + 1) as usize;
        self.add_count("commits a second, mean", counts_by_second.values().sum::<usize>() / second_count);
        self.add_count("commits a second, peak", counts_by_second.into_values().max().unwrap_or(0));
    }

    pub(super) fn add_count(&mut self, label: &str, count: usize) {
        *self.event_counts.entry(label.to_owned()).or_default() += count;
    }

    pub(super) fn add_violation(&mut self, guarantee: Guarantee, message: String) {
        self.violations.push(Violation { guarantee, message });
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (label, count) in &self.event_counts {
            writeln!(formatter, "{count:>9}  {label}")?;
        }
        let mut messages = BTreeMap::<Guarantee, Vec<&str>>::new();
        for violation in &self.violations {
            messages.entry(violation.guarantee).or_default().push(&violation.message);
        }
        for (guarantee, messages) in messages {
            writeln!(formatter, "Violations of {guarantee:?}: {}", messages.len())?;
            for message in messages.iter().take(PRINTED_VIOLATIONS_PER_GUARANTEE) {
                writeln!(formatter, "  {message}")?;
            }
        }
        write!(formatter, "Violations: {}", self.violations.len())
    }
}
