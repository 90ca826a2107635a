//! Checks that each slot's consumer received all entries of `main`, in order, and no others. Repetitions are valid.

use std::collections::HashMap;

use super::{CORRUPTION_CODES, CommitOrder, Guarantee, LOST_STATEMENT_CODE, Report};
use crate::history::{ConsumerFailure, Event, WalCorruption, format_time};

/// A directory, and the SQLSTATE and part of the message that decoding reports for a corrupt file in it.
const DECODING_ERRORS: [(&str, &str, &str); 3] = [
    ("pg_wal", "XX000", "could not find record "),
    ("pg_wal", "XX000", " in history file"),
    ("pg_logical", "XX001", "snapbuild state file"),
];

pub(super) fn check_slots(events: &[Event], order: &CommitOrder, report: &mut Report) {
    // By slot and counter index.
    let mut max_values: HashMap<(&str, usize), usize> = HashMap::new();
    for event in events {
        match event {
            Event::DecodedEntries { slot, entries, time } => {
                for &(index, value, id) in entries {
                    let max_value = max_values.entry((slot, index)).or_default();
                    let previous_value = std::mem::replace(max_value, value.max(*max_value));
                    let problem = if order.get_transaction(index, value) != Some(id) {
                        format!("from transaction {id}, which main lacks")
                    } else if value > previous_value + 1 {
                        format!("after value {previous_value}")
                    } else {
                        continue;
                    };
                    let time = format_time(*time);
                    let message = format!("at {time} slot {slot} sent value {value} of counter {index} {problem}");
                    report.add_violation(Guarantee::ReplicationSlots, message);
                }
            }
            Event::SlotDrained { slot } => {
                for (index, final_value) in order.list_final_values().enumerate() {
                    let value = max_values.get(&(slot.as_str(), index)).copied().unwrap_or(0);
                    if value < final_value {
                        let message = format!("slot {slot} ends counter {index} at {value}, expected {final_value}");
                        report.add_violation(Guarantee::ReplicationSlots, message);
                    }
                }
            }
            _ => {}
        }
    }
}

/// A consumer's error may report corruption only in a file that the checker corrupted.
pub(super) fn check_consumer_failures(events: &[Event], report: &mut Report) {
    let corruptions: Vec<&WalCorruption> = events
        .iter()
        .filter_map(|event| if let Event::CorruptWal(corruption) = event { Some(corruption) } else { None })
        .collect();
    for event in events {
        let Event::ConsumerFailure(failure @ ConsumerFailure { slot, error, interval, .. }) = event else { continue };
        let reports_corruption = CORRUPTION_CODES.contains(&error.code.as_str())
            || DECODING_ERRORS.iter().any(|(_, _, text)| error.message.contains(text));
        let guarantee = if error.code == LOST_STATEMENT_CODE {
            Guarantee::Sessions
        } else if reports_corruption && !corruptions.iter().any(|corruption| explains_failure(corruption, failure)) {
            Guarantee::Durability
        } else {
            continue;
        };
        let message = format!("consumer of slot {slot} at {}: {}", format_time(interval.end), error.message);
        report.add_violation(guarantee, message);
    }
}

fn explains_failure(corruption: &WalCorruption, failure: &ConsumerFailure) -> bool {
    let ConsumerFailure { server_pid, interval, error, .. } = failure;
    // `pg_recvlogical` prints neither a SQLSTATE nor its server. Its connection never moves to another server.
    let is_stream = error.code == "pg_recvlogical";
    let is_expected_error = DECODING_ERRORS.iter().any(|&(directory, code, text)| {
        directory == corruption.directory && (is_stream || error.code == code) && error.message.contains(text)
    });
    is_expected_error
        && (is_stream || *server_pid == Some(corruption.server_pid))
        && interval.start <= corruption.interval.end
        && corruption.interval.start <= interval.end
}
