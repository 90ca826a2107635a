//! Compares each redo result with the primary's page, from `wal_consistency_checking=all`.

use std::fs::File;
use std::os::unix::fs::FileExt;

use branchline_redo::{ConsistencyChecker, SELF_TEST_SQL, check_self_test_wal};
use branchline_runtime::{PostgresInstallation, StockServer, StopMode, install_postgres, install_previous_postgres};
use branchline_types::Result;

use crate::recording::{Recording, Settings, load_relations, run_workload};

const CHECK_SETTINGS: Settings = &[
    ("wal_consistency_checking", "all"),
    ("wal_compression", "lz4"),
    ("full_page_writes", "off"),
    ("wal_level", "logical"),
];

pub fn record_with_images(
    installation: PostgresInstallation,
    run: impl FnOnce(&StockServer) -> Result<()>,
) -> Result<Recording> {
    Recording::create(installation, &["--no-data-checksums"], CHECK_SETTINGS, run)
}

pub fn check_images(recording: &Recording) -> Result<ConsistencyChecker> {
    let mut checker = ConsistencyChecker::new(load_relations(&recording.get_initial_directory())?);
    recording.visit_records(|record| checker.check_record(record))?;
    println!("compared {} pages in WAL up to {}", checker.get_comparison_count(), recording.checkpoint_lsn);
    Ok(checker)
}

/// Reaches what needs other settings than the main workload, or 256 MB of hash overflow pages.
fn record_special_cases() -> Result<Recording> {
    const BITMAP_SIZE_AND_SHIFT_OFFSET: u64 = 44;
    let server = StockServer::create(install_postgres()?)?;
    server.run_initdb(&["--no-data-checksums"])?;
    server.start_server(&[])?;
    let index_path = server.run_sql(
        "CREATE TABLE hashed (key int); CREATE INDEX small_bitmaps ON hashed USING hash (key);
         SELECT pg_relation_filepath('small_bitmaps');",
    )?;
    server.stop_server(StopMode::Fast)?;
    // With four bytes in each bitmap, the 33rd overflow page needs a second bitmap page.
    let index_file = File::options().write(true).open(server.get_data_directory().join(index_path))?;
    index_file.write_all_at(&[4, 0, 5, 0], BITMAP_SIZE_AND_SHIFT_OFFSET)?;
    let settings =
        [("wal_level", "minimal"), ("max_wal_senders", "0"), ("wal_log_hints", "on"), ("full_page_writes", "on")];
    Recording::create_from_server(server, &[CHECK_SETTINGS, &settings].concat(), |server| {
        server.run_sql(include_str!("workload/special_cases.sql")).map(drop)
    })
}

#[test]
fn every_record_type_reproduces_the_primary() -> Result<()> {
    let mut unchecked_paths =
        check_images(&record_with_images(install_postgres()?, run_workload)?)?.list_unchecked_paths();
    let unchecked_by_special_cases = check_images(&record_special_cases()?)?.list_unchecked_paths();
    let is_unchecked = |path: &str| unchecked_by_special_cases.iter().any(|other| path == other);
    unchecked_paths
        .retain(|path| is_unchecked(path) || path.split_once(':').is_some_and(|(name, _)| is_unchecked(name)));
    let unreachable_paths = [
        // A page with a tuple version that is being followed is not all-frozen.
        "Heap2/LOCK_UPDATED:1",
        // A HOT update has one heap page, whose map page is block ID 3.
        "Heap/HOT_UPDATE:1",
        "Heap/HOT_UPDATE:2",
        // The fast root changes only when a level's leftmost page is unlinked.
        "Btree/UNLINK_PAGE_META:1",
        // The freed page is always the last of its chain.
        "Hash/SQUEEZE_PAGE:4",
    ];
    assert_eq!(unchecked_paths, unreachable_paths);
    Ok(())
}

#[test]
fn redo_reproduces_the_primary_of_an_earlier_minor_release() -> Result<()> {
    check_images(&record_with_images(install_previous_postgres()?, run_workload)?).map(drop)
}

fn check_self_test(recording: &Recording) -> Result<()> {
    let wal: Vec<u8> = recording.iterate_wal().flatten().collect();
    let control = &recording.initial_control;
    check_self_test_wal(&wal, control.checkpoint_lsn, recording.checkpoint_lsn, control.segment_size)
}

#[test]
fn self_test_accepts_stock_builds() -> Result<()> {
    for installation in [install_postgres()?, install_previous_postgres()?] {
        check_self_test(&record_with_images(installation, |server| server.run_sql(SELF_TEST_SQL).map(drop))?)?;
    }
    Ok(())
}

#[test]
fn self_test_rejects_wal_without_check_images() -> Result<()> {
    let recording = Recording::create(install_postgres()?, &[], &[], |server| server.run_sql(SELF_TEST_SQL).map(drop))?;
    let error = check_self_test(&recording).unwrap_err();
    assert!(error.message.contains("no Heap record with a check image"), "{error}");
    Ok(())
}
