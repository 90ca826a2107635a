//! Checks that each slot's consumer received all entries of `main`, in order, and no others. Repetitions are valid.

use std::collections::HashMap;

use super::{CommitOrder, Guarantee, Report};
use crate::history::{Event, format_time};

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
