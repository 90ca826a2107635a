//! Compares whole relations with those of a stock standby that replayed the same WAL.

use std::collections::BTreeMap;
use std::fs;

use branchline_postgres_format::{Page, PageHeader, align_to_eight};
use branchline_redo::{RelationSet, compare_pages};
use branchline_runtime::{StockServer, StopMode, install_postgres, install_previous_postgres};
use branchline_types::{Fork, Key, Lsn, PAGE_SIZE, RelationFork, Result, ResultExt};

use crate::recording::{COMMON_SETTINGS, Recording, copy_directory, load_relations, run_workload};

const CUT_COUNT: u64 = 4;

/// Returns the relations of a standby that stopped after the record at `record_lsn`.
fn replay_on_standby(recording: &Recording, record_lsn: Lsn) -> Result<RelationSet> {
    let standby = StockServer::create(recording.server.get_installation().clone())?;
    let data_directory = standby.get_data_directory();
    copy_directory(&recording.get_initial_directory(), &data_directory)?;
    fs::write(data_directory.join("standby.signal"), "")?;
    let restore_command = format!("cp '{}/pg_wal/%f' %p", recording.server.get_data_directory().display());
    // No session ever connects, because reading a catalog would set hint bits. Promotion makes shutdown write all pages.
    let settings = [
        ("hot_standby", "off"),
        ("max_logical_replication_workers", "0"),
        ("restore_command", &restore_command),
        ("recovery_target_lsn", &record_lsn.to_string()),
        ("recovery_target_action", "promote"),
    ];
    standby.start_server(&[COMMON_SETTINGS, &settings].concat())?;
    standby.stop_server(StopMode::Fast)?;
    load_relations(&data_directory)
}

/// Omits the free space map, which redo does not maintain, and unlogged relations' data, which promotion resets.
fn list_logged_forks(relations: &RelationSet) -> BTreeMap<RelationFork, u32> {
    let is_unlogged =
        |relation| relations.get_page(&Key::for_page(RelationFork { relation, fork: Fork::Init }, 0)).is_some();
    let is_logged =
        |file: &RelationFork| file.fork == Fork::Init || file.fork != Fork::FreeSpaceMap && !is_unlogged(file.relation);
    relations.iterate_forks().filter(|(file, _)| is_logged(file)).collect()
}

/// Hides unused bytes and the effects of data checksums.
fn mask_page(page: &Page, fork: Fork, has_checksums: bool) -> Page {
    const CHECKSUM: std::ops::Range<usize> = 8..10;
    const ALL_VISIBLE_FLAG: u16 = 0x4;
    const BRIN_RANGE_MAP_PAGE_ID: [u8; 2] = [0x92, 0xF0];
    let mut page = *page;
    if has_checksums {
        page[CHECKSUM].fill(0);
        if page.get_flags() & ALL_VISIBLE_FLAG != 0 {
            page.set_lsn(Lsn::ZERO);
        }
    }
    let lower = page.get_lower();
    let upper = page.get_upper();
    let is_heap = page.get_special() == PAGE_SIZE;
    if fork == Fork::VisibilityMap || !is_heap && page.ends_with(&BRIN_RANGE_MAP_PAGE_ID) {
        return page;
    }
    page[lower..upper].fill(0);
    if is_heap {
        for offset_number in 1..=page.get_item_count() {
            let end = page.get_item_range(offset_number).map_or(0, |item| item.end);
            page[end..align_to_eight(end)].fill(0);
        }
    }
    page
}

/// Returns the number of compared pages.
fn compare_relations(actual: &RelationSet, expected: &RelationSet, has_checksums: bool) -> Result<u32> {
    let actual_forks = list_logged_forks(actual);
    let expected_forks = list_logged_forks(expected);
    for file in actual_forks.keys().chain(expected_forks.keys()) {
        assert_eq!(actual_forks.get(file), expected_forks.get(file), "block count of {file:?}");
    }
    for (&file, &block_count) in &expected_forks {
        for key in (0..block_count).map(|block| Key::for_page(file, block)) {
            let get_page =
                |relations: &RelationSet| mask_page(relations.get_page(&key).unwrap(), file.fork, has_checksums);
            compare_pages(&get_page(actual), &get_page(expected)).add_context(|| format!("{key:?}"))?;
        }
    }
    Ok(expected_forks.values().sum())
}

/// Compares at evenly spaced LSNs, the last of which is the end of the WAL.
pub fn check_against_standby(recording: &Recording, cut_count: u64) -> Result<()> {
    let mut relations = load_relations(&recording.get_initial_directory())?;
    let start_lsn = recording.initial_control.checkpoint_lsn;
    let mut cuts =
        (1..=cut_count).map(|index| start_lsn + (recording.checkpoint_lsn - start_lsn) * index / cut_count).peekable();
    recording.visit_records(|record| {
        relations.apply_record(record)?;
        if cuts.next_if(|&cut| record.start_lsn >= cut).is_some() {
            let expected = replay_on_standby(recording, record.start_lsn)?;
            let has_checksums = recording.initial_control.data_checksum_version != 0;
            let page_count =
                compare_relations(&relations, &expected, has_checksums).add_context(|| format!("after {record}"))?;
            println!("compared {page_count} pages at {}", record.end_lsn);
        }
        Ok(())
    })
}

#[test]
fn relations_equal_those_of_a_standby() -> Result<()> {
    check_against_standby(
        &Recording::create(
            install_postgres()?,
            &["--no-data-checksums"],
            &[("full_page_writes", "off")],
            run_workload,
        )?,
        CUT_COUNT,
    )
}

/// Releases before 18.6 clear visibility map bits without referencing the map.
#[test]
fn relations_equal_those_of_a_standby_of_an_earlier_minor_release() -> Result<()> {
    let settings = [("full_page_writes", "off")];
    check_against_standby(
        &Recording::create(install_previous_postgres()?, &["--no-data-checksums"], &settings, run_workload)?,
        CUT_COUNT,
    )
}

/// An imported server can have these settings. Frequent checkpoints replace many deltas by images.
#[test]
fn relations_equal_those_of_a_standby_with_checksums_and_compressed_images() -> Result<()> {
    for method in ["pglz", "zstd"] {
        let settings = [("wal_compression", method)];
        let recording = Recording::create(install_postgres()?, &["--data-checksums"], &settings, run_with_checkpoints)?;
        check_against_standby(&recording, 1)?;
    }
    Ok(())
}

fn run_with_checkpoints(server: &StockServer) -> Result<()> {
    std::thread::scope(|scope| {
        let workload = scope.spawn(|| run_workload(server));
        while !workload.is_finished() {
            server.run_sql(&"CHECKPOINT;".repeat(20))?;
        }
        workload.join().expect("the workload does not panic")
    })
}
