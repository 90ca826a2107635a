//! Runs the simulation. `BRANCHLINE_SIMULATION_SEEDS=FIRST..END` selects the seeds of a longer run.

use std::process::Command;

const DEFAULT_SEEDS: &str = "0..8";
/// A run ends at its first violation, so the range costs time only if a defect has become hard to catch.
const DEFECT_SEEDS: &str = "0..300";

/// Returns whether every seed passed, and the output.
fn run_simulation(arguments: &[&str]) -> (bool, String) {
    let output = Command::new(env!("CARGO_BIN_EXE_simulation")).args(arguments).output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[test]
fn no_fault_schedule_breaks_a_guarantee() {
    let seeds = std::env::var("BRANCHLINE_SIMULATION_SEEDS").unwrap_or(DEFAULT_SEEDS.into());
    let (has_passed, output) = run_simulation(&["--seeds", &seeds, "--jobs", "2"]);
    assert!(has_passed, "{output}");
    let parse_count = |word: &str| word.strip_prefix("deleted_segments=")?.parse::<u64>().ok();
    assert!(output.split_whitespace().filter_map(parse_count).any(|count| count > 0), "no run deleted WAL: {output}");
}

#[test]
fn a_seed_determines_its_trace() {
    let [first, second, other] = ["7..8", "7..8", "8..9"].map(|seeds| {
        let (has_passed, output) = run_simulation(&["--seeds", seeds]);
        assert!(has_passed, "{output}");
        output.split_once("trace=").unwrap().1.to_owned()
    });
    assert_eq!(first, second);
    assert_ne!(first, other);
}

#[test]
fn a_server_moves_only_if_another_host_reaches_its_storage() {
    for partition in ["host-from-log", "host-from-page-servers", "all-hosts-from-log", "all-hosts-from-page-servers"] {
        let (has_passed, output) = run_simulation(&["--partition", partition, "--seeds", "0..2", "--jobs", "2"]);
        assert!(has_passed, "{partition}: {output}");
    }
}

#[test]
fn a_deletion_completes_after_a_crash_at_each_of_its_steps() {
    let (has_passed, output) = run_simulation(&["--interrupt-deletions", "--seeds", "0..1"]);
    let crash_count: usize = output.split(['=', ' ']).nth(3).and_then(|count| count.parse().ok()).unwrap_or(0);
    // The steps are the deletion, the purge, and the deletion of each object.
    assert!(has_passed && crash_count > 3, "{output}");
}

fn expect_no_loss(storage_fault: &str) {
    let (has_passed, output) = run_simulation(&["--storage-fault", storage_fault, "--seeds", "0..4", "--jobs", "2"]);
    assert!(has_passed, "{output}");
}

#[test]
fn false_not_found_reply_loses_no_data() {
    expect_no_loss("not-found");
}

#[test]
fn repair_of_hidden_layers_loses_no_data() {
    expect_no_loss("hidden-layers");
}

#[test]
fn loss_of_spooled_layers_loses_no_data() {
    expect_no_loss("spooled-layers");
}

#[test]
fn metadata_restore_loses_no_data() {
    expect_no_loss("metadata-loss");
}

#[test]
fn defects_of_backup_and_restore_are_caught() {
    for (defect, symptoms) in [
        ("delete-before-backup", &["the backup refers to deleted objects"][..]),
        (
            "ignore-missed-epochs",
            &["is wrong", "is unreadable", "did not succeed", "lost the acknowledged commit", "is within retention"],
        ),
    ] {
        let arguments = ["--storage-fault", "metadata-loss", "--defect", defect, "--seeds", DEFECT_SEEDS];
        let (has_passed, output) = run_simulation(&arguments);
        assert!(!has_passed && symptoms.iter().any(|symptom| output.contains(symptom)), "{defect}: {output}");
    }
}

/// `symptoms` are parts of the violations that the defect can cause.
fn expect_violation(defect: &str, symptoms: &[&str]) {
    // Results are reported in the order of their seeds, so `job_count` does not change which violation is the first.
    let job_count = std::thread::available_parallelism().map_or(2, |cores| (cores.get() / 4).max(2)).to_string();
    let (has_passed, output) = run_simulation(&["--defect", defect, "--seeds", DEFECT_SEEDS, "--jobs", &job_count]);
    let last_line = output.lines().last().unwrap_or_default();
    assert!(!has_passed && symptoms.iter().any(|symptom| last_line.contains(symptom)), "{output}");
}

const LOST_DATA_SYMPTOMS: &[&str] = &["is unreadable", "did not succeed"];

#[test]
fn creation_without_the_horizon_condition_is_caught() {
    expect_violation("create-without-horizon-condition", LOST_DATA_SYMPTOMS);
}

#[test]
fn reading_pins_before_horizons_is_caught() {
    expect_violation("read-pins-before-horizons", LOST_DATA_SYMPTOMS);
}

#[test]
fn ignoring_reader_pins_is_caught() {
    expect_violation("ignore-reader-pins", LOST_DATA_SYMPTOMS);
}

#[test]
fn publication_without_the_generation_is_caught() {
    expect_violation("publish-without-generation", LOST_DATA_SYMPTOMS);
}

#[test]
fn deletion_of_unflushed_wal_is_caught() {
    expect_violation("delete-unflushed-wal", LOST_DATA_SYMPTOMS);
}

#[test]
fn purge_of_an_ancestor_is_caught() {
    expect_violation("purge-ancestors", &["was purged before its descendant", "is unreadable"]);
}

#[test]
fn a_server_that_renews_its_lease_stays_while_its_host_misses_probes() {
    let (has_passed, output) =
        run_simulation(&["--partition", "host-from-controllers", "--seeds", "0..2", "--jobs", "2"]);
    assert!(has_passed, "{output}");
}
