//! Tests a history against the guarantees. It does no I/O.

mod appends;
mod branches;
mod commit_order;
mod hot_rows;
mod report;
mod routes;
mod sequences;
mod slots;
#[cfg(test)]
mod tests;

use std::collections::HashSet;
use std::time::Duration;

use self::branches::Branches;
use self::commit_order::CommitOrder;
pub use self::report::{Guarantee, Report, Violation};
use crate::history::{ConnectionPath, Event, Interval, Micros, Outcome, Read, Snapshot, TransactionId, format_time};

/// PostgreSQL's `data_corrupted`, `index_corrupted` and `unique_violation`, and the command line's code. The workload
/// causes none of them on correct storage.
const CORRUPTION_CODES: [&str; 4] = ["XX001", "XX002", "23505", "corruption"];
/// `invalid_sql_statement_name`. No client uses a statement that it has not prepared.
const LOST_STATEMENT_CODE: &str = "26000";
/// A failover that a fault has caused can come this long after the fault's repair.
const HEALING_MICROS: Micros = 15_000_000;

/// `clock_skew` is the largest difference between the recorder's clock and the cluster's. It widens only the checks of
/// time targets; all others compare times of the recorder with each other.
pub fn check_history(events: &[Event], clock_skew: Duration) -> Report {
    let mut report = Report::summarize_history(events);
    for event in events {
        match event {
            Event::Hang { operation, time } => {
                report.add_violation(Guarantee::Recovery, format!("at {}: {operation}", format_time(*time)));
            }
            Event::Failure { operation, error, time } if CORRUPTION_CODES.contains(&error.code.as_str()) => {
                let message = format!("{operation} at {}: {}", format_time(*time), error.message);
                report.add_violation(Guarantee::Durability, message);
            }
            Event::Failure { operation, error, time } if error.code == LOST_STATEMENT_CODE => {
                let message = format!("{operation} at {}: {}", format_time(*time), error.message);
                report.add_violation(Guarantee::Sessions, message);
            }
            Event::SessionCheck(check) if check.actual != check.expected => {
                let time = format_time(check.time);
                let actual = check.actual;
                let expected = check.expected;
                report.add_violation(Guarantee::Sessions, format!("at {time}: {actual:?}, expected {expected:?}"));
            }
            Event::NodeCrash { node, line } => report.add_violation(Guarantee::Recovery, format!("{node}: {line}")),
            Event::QuorumOutage(outage) => check_quorum_outage(events, *outage, &mut report),
            _ => {}
        }
    }
    check_rejections(events, &mut report);
    check_connection_ends(events, &mut report);
    slots::check_consumer_failures(events, &mut report);
    hot_rows::check_hot_rows(events, &mut report);
    sequences::check_sequences(events, &mut report);
    let Some(order) = CommitOrder::build_from_history(events, &mut report) else {
        report.add_violation(Guarantee::Recovery, "the history has no final read of main".to_owned());
        return report;
    };
    let branches = Branches::collect_from_history(events, &order, clock_skew.as_micros() as Micros);
    branches.check_requests_and_snapshots(&mut report);
    appends::check_appends(events, &mut report);
    routes::check_endpoint_reads(events, &order, &branches, &mut report);
    slots::check_slots(events, &order, &mut report);
    for event in events {
        if let Event::RepeatableRead { first_read, snapshot } = event
            && let Err(problem) = check_repeatable_read(&order, first_read, snapshot)
        {
            let time = format_time(snapshot.interval.start);
            report.add_violation(Guarantee::RepeatableReads, format!("the second read at {time}: {problem}"));
        }
        let Event::Read(read) = event else { continue };
        let describe_read =
            |problem| format!("{:?} read at {}: {problem}", read.path, format_time(read.interval.start));
        if let Err((guarantee, problem)) = order.check_consistency(&read.counters) {
            report.add_violation(guarantee, describe_read(problem));
        } else if matches!(read.path, ConnectionPath::Gateway | ConnectionPath::Replica | ConnectionPath::Direct { .. })
            && let Err(problem) = order.check_time_bounds(&read.counters, read.interval)
        {
            report.add_violation(Guarantee::FreshReads, describe_read(problem));
        }
    }
    report
}

fn check_repeatable_read(order: &CommitOrder, first_read: &Read, snapshot: &Snapshot) -> Result<(), String> {
    if first_read.counters != snapshot.counters {
        return Err("its counters differ from those of the transaction's first read".to_owned());
    }
    order.check_snapshot(snapshot).map_err(|(_, problem)| problem)
}

fn check_rejections(events: &[Event], report: &mut Report) {
    let mut saved_ids = HashSet::<TransactionId>::new();
    for event in events {
        match event {
            Event::FinalEntries(entries) => saved_ids.extend(entries.iter().flatten()),
            Event::FinalHotRows(rows) => saved_ids.extend(rows.iter().flat_map(|row| &row.entries)),
            Event::AppendedRows(rows) => saved_ids.extend(&rows.ids),
            _ => {}
        }
    }
    for event in events {
        if let Event::Rejection { id, error } = event
            && saved_ids.contains(id)
        {
            let message = format!("transaction {id} is saved after the error {}: {}", error.code, error.message);
            report.add_violation(Guarantee::AtMostOnce, message);
        }
    }
}

fn check_connection_ends(events: &[Event], report: &mut Report) {
    let disruptions: Vec<_> = events
        .iter()
        .filter_map(|event| if let Event::Disruption(interval) = event { Some(interval) } else { None })
        .collect();
    for event in events {
        if let Event::ConnectionEnd { interval, error } = event
            && !disruptions
                .iter()
                .any(|fault| fault.start <= interval.end && interval.start <= fault.end + HEALING_MICROS)
        {
            let time = format_time(interval.end);
            let message = format!("a connection ended at {time} without a cause: {} {}", error.code, error.message);
            report.add_violation(Guarantee::Sessions, message);
        }
    }
}

fn check_quorum_outage(events: &[Event], outage: Interval, report: &mut Report) {
    for event in events {
        let (id, interval) = match event {
            Event::Commit(commit) if commit.is_acknowledged => (commit.id, commit.interval),
            Event::HotUpdate(update) if update.is_acknowledged => (update.id, update.interval),
            Event::Append(append) if append.outcome == Outcome::Succeeded => (append.id, append.interval),
            _ => continue,
        };
        if outage.start < interval.start && interval.end < outage.end {
            let message =
                format!("transaction {id} was acknowledged at {} without two fsyncs", format_time(interval.end));
            report.add_violation(Guarantee::Durability, message);
        }
    }
}
