//! Checks that each append is saved once, on a branch that its endpoint pointed to, or not at all.

use std::collections::{BTreeMap, HashMap};

use super::{Guarantee, Report};
use crate::history::{Append, AppendedRows, Event, Micros, Outcome, RouteChange, TransactionId, format_time};

pub(super) fn check_appends(events: &[Event], report: &mut Report) {
    let mut appends: HashMap<TransactionId, &Append> = HashMap::new();
    let mut reads: BTreeMap<&str, Vec<&AppendedRows>> = BTreeMap::new();
    let mut moves = Vec::new();
    for event in events {
        match event {
            Event::Append(append) => _ = appends.insert(append.id, append),
            Event::AppendedRows(rows) => reads.entry(&rows.branch).or_default().push(rows),
            Event::WriterMove(change) => moves.push(change),
            _ => {}
        }
    }
    let mut saved_branches = HashMap::new();
    for (branch, reads) in reads {
        let fence_time = find_fence_time(&moves, branch);
        let [first_read, last_read] = [reads[0], reads[reads.len() - 1]];
        if first_read.interval.start > fence_time && first_read.ids != last_read.ids {
            let message = format!("{branch} changed after `writes` left it at {}", format_time(fence_time));
            report.add_violation(Guarantee::Routes, message);
        }
        for &id in &last_read.ids {
            if let Some(other) = saved_branches.insert(id, branch) {
                report
                    .add_violation(Guarantee::AtMostOnce, format!("append {id} ran on {other} and again on {branch}"));
            }
            match appends.get(&id).filter(|append| append.outcome != Outcome::Refused) {
                None => {
                    let message = format!("{branch} has append {id}, which was rolled back or never committed");
                    report.add_violation(Guarantee::Atomicity, message);
                }
                Some(append) if append.path.is_read_only() || append.interval.start > fence_time => {
                    report.add_violation(Guarantee::Routes, format!("{branch} has {}", describe_append(append)));
                }
                Some(_) => {}
            }
        }
    }
    for append in appends.values().filter(|append| append.outcome == Outcome::Succeeded) {
        if append.path.is_read_only() {
            report.add_violation(Guarantee::Routes, format!("{} was acknowledged", describe_append(append)));
        } else if !saved_branches.contains_key(&append.id) {
            let message = format!("no branch has the acknowledged {}", describe_append(append));
            report.add_violation(Guarantee::Durability, message);
        }
    }
}

/// Returns when the move away from `branch` completed, or `Micros::MAX` if the endpoint can still point to it.
fn find_fence_time(moves: &[&RouteChange], branch: &str) -> Micros {
    if moves.iter().any(|change| change.branch == branch && change.outcome == Outcome::Unknown) {
        return Micros::MAX;
    }
    let mut later_moves = moves.iter().skip_while(|change| change.branch != branch);
    let next_move = later_moves.find(|change| change.branch != branch && change.outcome == Outcome::Succeeded);
    next_move.map_or(Micros::MAX, |change| change.interval.end)
}

fn describe_append(append: &Append) -> String {
    format!("append {} (through {:?}, sent at {})", append.id, append.path, format_time(append.interval.start))
}
