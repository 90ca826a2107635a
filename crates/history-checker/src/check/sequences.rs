//! Checks that no sequence value is committed twice, and that a sequence never returns to a committed value.

use std::collections::HashSet;

use super::{Guarantee, Report};
use crate::history::{Database, Event, SequenceValue, format_time};

pub(super) fn check_sequences(events: &[Event], report: &mut Report) {
    for database in [Database::Main, Database::Moving] {
        let values = events.iter().filter_map(|event| match event {
            Event::SequenceValue(value) if value.database == database => Some(value),
            _ => None,
        });
        check_sequence(values.collect(), report);
    }
}

/// The sequence has `CACHE 1`, so each value exceeds all that were committed before its request, on any connection.
/// A value of a transaction that did not commit may be returned again after a crash.
fn check_sequence(mut values: Vec<&SequenceValue>, report: &mut Report) {
    values.sort_by_key(|value| value.interval.start);
    let mut committed_values: Vec<_> = values.iter().filter(|value| value.is_committed).collect();
    committed_values.sort_by_key(|value| value.interval.end);
    let mut committed_values = committed_values.into_iter().peekable();
    let mut max_committed_value = i64::MIN;
    let mut distinct_values = HashSet::new();
    for &&SequenceValue { database, value, interval, is_committed } in &values {
        while let Some(earlier) = committed_values.next_if(|earlier| earlier.interval.end <= interval.start) {
            max_committed_value = max_committed_value.max(earlier.value);
        }
        let problem = if value <= max_committed_value {
            format!("after the commit of {max_committed_value}")
        } else if is_committed && !distinct_values.insert(value) {
            "to a second committed transaction".to_owned()
        } else {
            continue;
        };
        let time = format_time(interval.start);
        let message = format!("at {time} the sequence of database {database:?} returned {value} {problem}");
        report.add_violation(Guarantee::Sequences, message);
    }
}
