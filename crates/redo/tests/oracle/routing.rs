//! Checks that sharding loses no page change.

use branchline_postgres_format::{Event, Record, ResourceManager};
use branchline_redo::{RecordSplitter, Route, route_record};
use branchline_runtime::install_previous_postgres;
use branchline_types::{HashRange, Result, ShardFilter, StripeSize};

use crate::recording::{Recording, run_workload};

const SHARD_COUNT: u32 = 5;

fn changes_files(record: &Record) -> Result<bool> {
    Ok(match record.decode_event()? {
        Event::Completion(completion) => !completion.dropped_relations.is_empty(),
        Event::CreateFork(_) | Event::TruncateRelation(_) => true,
        Event::CreateDatabase { .. } | Event::DropDatabase { .. } | Event::DropTablespace(_) => true,
        _ => false,
    })
}

/// In this release's WAL, a visibility map page can change without a reference to it.
#[test]
fn each_shard_receives_the_records_that_concern_it() -> Result<()> {
    let recording = Recording::create(install_previous_postgres()?, &[], &[], run_workload)?;
    let stripe_size = StripeSize(1.try_into().unwrap());
    let mut splitter = RecordSplitter::default();
    recording.visit_records(|record| {
        for filter in HashRange::FULL.split_evenly(SHARD_COUNT).map(|range| ShardFilter { stripe_size, range }) {
            let mut changes_page = false;
            splitter.split_record(
                record,
                |key| filter.contains_page(key),
                |change| {
                    changes_page = true;
                    assert!(filter.contains_page(&change.key), "{record} emits {:?} for {filter:?}", change.key);
                    Ok(())
                },
            )?;
            let has_event = !matches!(record.decode_event()?, Event::None);
            let route = route_record(record, &filter);
            if changes_page || changes_files(record)? || has_event && filter.is_first_shard() {
                assert_eq!(route, Route::Whole, "{record} for {filter:?}");
            } else if filter.is_first_shard() && record.header.xid != 0 {
                assert_ne!(route, Route::Skip, "{record} for {filter:?}");
            } else if record.header.resource_manager == ResourceManager::BTREE {
                assert_eq!(route, Route::Skip, "{record} for {filter:?}");
            }
        }
        Ok(())
    })
}
