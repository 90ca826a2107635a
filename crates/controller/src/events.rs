//! Lists the recorded events, and bounds their number.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;

use branchline_metadata::records::EventRecord;
use branchline_metadata::{Record, Transaction, Versioned};
use branchline_types::Result;

use crate::api::{Event, EventQuery};
use crate::controller::Controller;
use crate::names::{DatabaseNames, get_branch_name};

/// A few megabytes in etcd and in each metadata backup.
const MAX_EVENT_COUNT: usize = 10_000;

pub async fn list_events(controller: &Controller, databases: &DatabaseNames, query: &EventQuery) -> Result<Vec<Event>> {
    let records = match query.after {
        // A poll finds what the cache still lacks the next time.
        Some(_) => controller.events.list_records(&()),
        None => controller.metadata.list_known_records(&()).await?.into_iter().map(Arc::new).collect(),
    };
    let is_selected =
        |record: &&Arc<Versioned<EventRecord>>| Some(record.revision) > query.after && Some(record.time) >= query.since;
    let build_event = |record: &Arc<Versioned<EventRecord>>| {
        Some(Event {
            sequence_number: record.revision,
            time: record.time,
            database: databases.get(&record.branch.get_database())?.clone(),
            branch: record.branch_name.clone().unwrap_or_else(|| get_branch_name(controller, record.branch)),
            kind: record.kind,
            description: record.description.clone(),
            cause: record.cause.clone(),
        })
    };
    let mut events: Vec<_> = records.iter().filter(is_selected).filter_map(build_event).collect();
    events.sort_by_key(|event| event.time);
    Ok(events)
}

/// Returns all but `max_count` events. It takes the oldest of the databases that have the most, so that a crash loop does
/// not erase the history of other databases.
fn select_excess<T, D: Eq + Hash>(
    mut events: Vec<T>,
    max_count: usize,
    get_position: impl Fn(&T) -> (D, i64),
) -> Vec<T> {
    if events.len() <= max_count {
        return Vec::new();
    }
    events.sort_by_key(|event| Reverse(get_position(event).1));
    let mut counts = HashMap::new();
    let rank_event =
        |event| (*counts.entry(get_position(&event).0).and_modify(|count| *count += 1).or_insert(0), event);
    let mut ranked: Vec<(usize, T)> = events.into_iter().map(rank_event).collect();
    ranked.sort_by_key(|(newer_count, _)| *newer_count);
    ranked.into_iter().skip(max_count).map(|(_, event)| event).collect()
}

pub async fn delete_excess_events(controller: &Controller) -> Result<()> {
    let events = controller.events.list_records(&());
    let excess = select_excess(events, MAX_EVENT_COUNT, |event| (event.branch.get_database(), event.time.0));
    for batch in excess.chunks(Transaction::MAX_OPERATION_COUNT) {
        let keys = batch.iter().map(|event| event.get_key());
        let transaction =
            keys.fold(Transaction::new(), |transaction, key| transaction.delete_record::<EventRecord>(&key));
        controller.metadata.commit_transaction(transaction).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn excess_equals_repeated_removal_from_the_largest_database() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut events: Vec<(u32, i64)> =
                (0..40).map(|time| (random.random_range(1..32u32).ilog2(), time)).collect();
            events.shuffle(&mut random);
            let max_count = random.random_range(0..50);
            let excess = select_excess(events.clone(), max_count, |event| *event);
            let mut expected = Vec::new();
            while events.len() > max_count {
                let count_events = |database| events.iter().filter(|event| event.0 == database).count();
                let oldest = *events.iter().max_by_key(|event| (count_events(event.0), -event.1)).unwrap();
                events.retain(|event| *event != oldest);
                expected.insert(0, oldest);
            }
            assert_eq!(excess, expected, "seed={seed}");
        }
    }
}
