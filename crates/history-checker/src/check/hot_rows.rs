//! Checks that `main` finally has every update of a hot row that was acknowledged, or that any output revealed.

use std::collections::HashMap;

use super::{Guarantee, Report};
use crate::history::{Counter, Event, HotOutput, HotRow, HotUpdate, Micros, OutputKind, TransactionId, format_time};

/// The saved updates of one row, including the initial ID 0. Each maps to the earliest acknowledgement of a later one.
type NextAcknowledgements = HashMap<TransactionId, Micros>;

pub(super) fn check_hot_rows(events: &[Event], report: &mut Report) {
    let mut updates = HashMap::new();
    let mut final_rows = None;
    for event in events {
        match event {
            Event::HotUpdate(update) => _ = updates.insert(update.id, update),
            Event::FinalHotRows(rows) => final_rows = Some(rows),
            _ => {}
        }
    }
    let Some(final_rows) = final_rows else {
        if !updates.is_empty() {
            report.add_violation(Guarantee::Recovery, "the history has no final read of the hot rows".to_owned());
        }
        return;
    };
    let rows = final_rows.iter().enumerate().map(|(row_index, row)| check_final_row(row_index, row, &updates, report));
    let rows: Vec<NextAcknowledgements> = rows.collect();
    for event in events {
        match event {
            Event::HotUpdate(update) if !rows.iter().any(|row| row.contains_key(&update.id)) => {
                report.add_count("hot-row updates, not saved", 1);
                if update.is_acknowledged {
                    let time = format_time(update.interval.end);
                    let message = format!("main lacks hot-row update {}, acknowledged at {time}", update.id);
                    report.add_violation(Guarantee::Durability, message);
                }
            }
            Event::HotOutput(output) => check_output(output, &rows, report),
            _ => {}
        }
    }
}

fn check_final_row(
    row_index: usize,
    row: &HotRow,
    updates: &HashMap<TransactionId, &HotUpdate>,
    report: &mut Report,
) -> NextAcknowledgements {
    let expected = Counter { value: row.entries.len(), last_transaction: row.entries.last().copied().unwrap_or(0) };
    if row.counter != expected {
        let message = format!("hot row {row_index} is {:?}, but its entries give {expected:?}", row.counter);
        report.add_violation(Guarantee::Atomicity, message);
    }
    let mut next_acknowledgements = HashMap::new();
    let mut earliest_time = Micros::MAX;
    for &id in row.entries.iter().rev() {
        if next_acknowledgements.insert(id, earliest_time).is_some() {
            report.add_violation(Guarantee::AtMostOnce, format!("hot row {row_index} has update {id} twice"));
        }
        match updates.get(&id).filter(|update| update.row_index == row_index) {
            Some(update) if update.is_acknowledged => earliest_time = earliest_time.min(update.interval.end),
            Some(_) => {}
            None => {
                let message = format!("hot row {row_index} has update {id}, which no COMMIT covers");
                report.add_violation(Guarantee::Atomicity, message);
            }
        }
    }
    next_acknowledgements.insert(0, earliest_time);
    next_acknowledgements
}

fn check_output(output: &HotOutput, rows: &[NextAcknowledgements], report: &mut Report) {
    let HotOutput { kind, interval, ids, committed_count } = output;
    let saved_count = ids.iter().filter(|id| rows.iter().any(|row| row.contains_key(id))).count();
    let is_fresh = |(id, row): (_, &NextAcknowledgements)| row.get(id).is_some_and(|&time| time >= interval.start);
    if saved_count < *committed_count {
        let time = format_time(interval.end);
        let message = format!(
            "{kind:?} at {time} revealed {committed_count} commits among {ids:?}, but main later has {saved_count}"
        );
        report.add_count(&format!("hot-row outputs with a lost commit, {kind:?}"), 1);
        report.add_violation(Guarantee::Durability, message);
    } else if *kind == OutputKind::Read && (ids.len() != rows.len() || !ids.iter().zip(rows).all(is_fresh)) {
        let time = format_time(interval.start);
        let message = format!("the read of the hot rows at {time} returned {ids:?}, and lacks an acknowledged update");
        report.add_violation(Guarantee::FreshReads, message);
    }
}
