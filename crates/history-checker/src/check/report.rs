//! The result of a check.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use crate::history::{ConnectionPath, Event};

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
                    *report.event_counts.entry(format!("decoded entries, {slot}")).or_default() += entries.len();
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
                Event::Swap { .. } => "swaps".to_owned(),
                Event::Fault { .. } => "faults".to_owned(),
                Event::Failure { error, .. } => format!("errors, {}", error.code),
                Event::AppendedRows(_)
                | Event::QuorumOutage(_)
                | Event::CorruptWal(_)
                | Event::Setup { .. }
                | Event::Marker { .. }
                | Event::FinalEntries(_)
                | Event::Hang { .. } => continue,
            };
            *report.event_counts.entry(label).or_default() += 1;
        }
        report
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
