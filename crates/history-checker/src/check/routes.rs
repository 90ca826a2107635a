//! Checks that each read through the endpoint `reads` ran on a branch that the endpoint could point to.

use super::{Branches, CommitOrder, Guarantee, Report};
use crate::history::{ConnectionPath, Event, Interval, MAIN_BRANCH, Outcome, RouteChange, format_time};

pub(super) fn check_endpoint_reads(events: &[Event], order: &CommitOrder, branches: &Branches, report: &mut Report) {
    let changes: Vec<&RouteChange> = events
        .iter()
        .filter_map(|event| if let Event::RouteChange(change) = event { Some(change) } else { None })
        .collect();
    count_reads_across_swaps(events, &changes, report);
    for event in events {
        let Event::Read(read) = event else { continue };
        let transaction_start = match read.path {
            ConnectionPath::ReadsEndpoint => read.interval,
            ConnectionPath::OpenTransaction(interval) => interval,
            ConnectionPath::Gateway | ConnectionPath::Replica | ConnectionPath::Direct { .. } => continue,
        };
        let candidates = list_possible_branches(&changes, transaction_start);
        let explains_read = |&branch: &&str| match branch {
            MAIN_BRANCH => order.check_time_bounds(&read.counters, read.interval).is_ok(),
            _ => branches.check_counters(branch, &read.counters).is_ok(),
        };
        if !candidates.iter().any(explains_read) {
            let time = format_time(read.interval.start);
            report.add_violation(Guarantee::Routes, format!("the read at {time} matches none of {candidates:?}"));
        }
    }
}

/// Counts the REPEATABLE READ transactions on `main` that had a swap return between their two statements.
fn count_reads_across_swaps(events: &[Event], changes: &[&RouteChange], report: &mut Report) {
    let swaps =
        events.iter().filter_map(|event| if let Event::Swap { interval } = event { Some(interval) } else { None });
    let swaps: Vec<&Interval> = swaps.collect();
    let spans_swap = |event: &&Event| {
        let Event::RepeatableRead { first_read, snapshot } = event else { return false };
        list_possible_branches(changes, first_read.interval) == [MAIN_BRANCH]
            && swaps.iter().any(|swap| first_read.interval.end < swap.end && swap.end < snapshot.interval.start)
    };
    report.event_counts.insert("repeatable reads across a swap".to_owned(), events.iter().filter(spans_swap).count());
}

/// Returns the branch of the last change that completed before `read`, and those of the changes that could take effect
/// during it. A change with an unknown outcome can take effect at any later time.
fn list_possible_branches<'a>(changes: &[&'a RouteChange], read: Interval) -> Vec<&'a str> {
    let mut completed_branch = MAIN_BRANCH;
    let mut branches = Vec::new();
    for change in changes.iter().take_while(|change| change.interval.start <= read.end) {
        match change.outcome {
            Outcome::Succeeded if change.interval.end < read.start => completed_branch = &change.branch,
            Outcome::Succeeded | Outcome::Unknown => branches.push(change.branch.as_str()),
            Outcome::Refused => {}
        }
    }
    branches.push(completed_branch);
    branches
}
