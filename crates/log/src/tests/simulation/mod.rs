//! Seeded, deterministic simulation of the production writer, replica and recoverer.
//!
//! Time is virtual. Messages are delayed, reordered, duplicated and lost. Servers are cut off, lose power with their
//! unsynced writes, and come back with old, erased or corrupt disks. Writers pause and crash, clocks step, and etcd's
//! replies come late. `BRANCHLINE_SIMULATION_SEEDS=FIRST..END` selects the seeds of a longer run or of a replay.

mod checker;
mod faults;
mod readers;
mod server;
mod world;
mod writer;

use std::ops::Range;
use std::time::Duration;

use self::world::Simulation;

const DEFAULT_SEEDS: Range<u64> = 0..200;
const FAULT_DURATION: Duration = Duration::from_secs(40);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_SEEDS_PER_DEFECT: u64 = 2000;

/// A protocol violation that the simulated environment commits on purpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    AcknowledgeOnOneReplica,
    AcknowledgeBeforeFsync,
    IgnoreSeal,
    KeepIdentityAfterRestart,
    SkipLeaseWait,
    SkipRecoveryCopy,
    UseEpochBeforeItIsRecorded,
    ReadUncommittedWal,
    ResolveOpenTime,
    IgnoreQuorumClocks,
    CloseAfterHandover,
    ReuseHandover,
}

/// Returns a summary of the run, or its first violation.
fn run_simulation(seed: u64, defect: Option<Defect>) -> Result<checker::Summary, String> {
    run_variant(seed, defect, false)
}

/// With `has_handovers`, writers often pass their open epoch to another process.
fn run_variant(seed: u64, defect: Option<Defect>, has_handovers: bool) -> Result<checker::Summary, String> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    runtime.block_on(async {
        let simulation = Simulation::new(seed, defect);
        tokio::spawn(readers::run_archiver(simulation.clone()));
        tokio::spawn(readers::run_reader(simulation.clone()));
        tokio::spawn(readers::run_resolver(simulation.clone()));
        tokio::spawn(writer::supervise_writers(simulation.clone(), has_handovers));
        tokio::time::timeout(FAULT_DURATION, faults::inject_faults(&simulation)).await.ok();

        // Once the faults stop, the log must accept commits again, and every commit must reach the archive.
        let target_lsn = faults::heal_faults(&mut simulation.lock_world());
        let wait_for_archive = async {
            while simulation.lock_world().archived.get_lsn() <= target_lsn {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        let has_recovered = tokio::time::timeout(RECOVERY_TIMEOUT, wait_for_archive).await.is_ok();
        let mut world = simulation.lock_world();
        world.checker.require(has_recovered, || format!("the archive never passed {target_lsn}"));
        world.checker.finish_run()
    })
}

fn parse_seeds(text: String) -> Range<u64> {
    let (first, end) = text.split_once("..").expect("BRANCHLINE_SIMULATION_SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn no_fault_schedule_breaks_a_guarantee() {
    let seeds = std::env::var("BRANCHLINE_SIMULATION_SEEDS").map_or(DEFAULT_SEEDS, parse_seeds);
    let mut commit_count = 0;
    let mut epoch_count = 0;
    for seed in seeds.clone() {
        let summary = run_simulation(seed, None).unwrap_or_else(|violation| panic!("seed={seed}: {violation}"));
        commit_count += summary.commit_count;
        epoch_count += summary.epoch_count;
    }
    println!("seeds={seeds:?} commit_count={commit_count} epoch_count={epoch_count}");
}

#[test]
fn a_seed_determines_its_run() {
    assert_eq!(run_simulation(7, None), run_simulation(7, None));
    assert_ne!(run_simulation(7, None), run_simulation(8, None));
}

#[test]
fn the_simulation_catches_each_seeded_defect() {
    for defect in [
        Defect::AcknowledgeOnOneReplica,
        Defect::AcknowledgeBeforeFsync,
        Defect::IgnoreSeal,
        Defect::KeepIdentityAfterRestart,
        Defect::SkipLeaseWait,
        Defect::SkipRecoveryCopy,
        Defect::UseEpochBeforeItIsRecorded,
        Defect::ReadUncommittedWal,
        Defect::ResolveOpenTime,
        Defect::IgnoreQuorumClocks,
    ] {
        let caught = (0..MAX_SEEDS_PER_DEFECT).find_map(|seed| Some((seed, run_simulation(seed, Some(defect)).err()?)));
        let (seed, violation) = caught.unwrap_or_else(|| panic!("no seed catches {defect:?}"));
        println!("{defect:?}: seed={seed}: {violation}");
    }
}

#[test]
fn handovers_keep_the_guarantees_and_their_seeded_defects_are_caught() {
    for seed in std::env::var("BRANCHLINE_SIMULATION_SEEDS").map_or(DEFAULT_SEEDS, parse_seeds) {
        run_variant(seed, None, true).unwrap_or_else(|violation| panic!("seed={seed}: {violation}"));
    }
    for defect in [Defect::CloseAfterHandover, Defect::ReuseHandover] {
        let is_caught = (0..MAX_SEEDS_PER_DEFECT).any(|seed| run_variant(seed, Some(defect), true).is_err());
        assert!(is_caught, "no seed catches {defect:?}");
    }
}
