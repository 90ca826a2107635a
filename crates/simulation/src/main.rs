//! Deterministic simulation of branches and cleanup, on the production controllers, log servers and page servers.
//!
//! Only PostgreSQL, etcd and the object store are stand-ins. Clients create, write, read, delete and undelete branches
//! of a database whose retention is a few seconds, while nodes lose power, pause and are cut off, requests are delayed
//! and lost, and clocks step. An oracle checks that:
//!
//! - A branch forks exactly at its target, and a target within retention is never refused.
//! - Every page that is read is right, and every retained or pinned LSN is readable.
//! - No acknowledged commit is lost, no branch is deleted or purged early, and no deleted branch returns.
//! - Once the faults heal, commits, reads and cleanup succeed, and the objects of purged branches are gone.
//!
//! ```text
//! cargo run --bin simulation -- --seeds 0..1000 --jobs 8
//! cargo run --bin simulation -- --seeds 17..18 --print-trace
//! ```

mod clients;
mod cluster;
mod compute;
mod etcd;
mod faults;
mod network;
mod objects;
mod oracle;
mod partitions;
mod system;
mod trace;
mod wal;

use std::ops::Range;
use std::process::{ExitCode, Stdio};
use std::time::Duration;

use branchline_types::{Error, Result};
use clap::Parser;
use futures::StreamExt;
use rustix::process::{Resource, Rlimit};
use tokio::time::Instant;

use crate::clients::{Clients, StorageFault};
use crate::cluster::Cluster;
use crate::etcd::Defect;
use crate::partitions::{Partition, check_partition};

/// In virtual time.
const FAULT_DURATION: Duration = Duration::from_secs(40);
/// In real time. A run exceeds it only if a thread blocks or spins where the scheduler cannot see it.
const RUN_TIMEOUT: Duration = Duration::from_secs(600);

/// Runs simulated clusters under faults, and prints one line for each seed
#[derive(Parser)]
struct Arguments {
    /// The seeds to run, as FIRST..END
    #[arg(long, default_value = "0..8", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Seeds to run at once
    #[arg(long, default_value_t = 1)]
    jobs: usize,
    /// Break the protocol on purpose
    #[arg(long)]
    defect: Option<Defect>,
    /// Apply this one fault instead of random ones
    #[arg(long)]
    partition: Option<Partition>,
    /// Crash at each step of a branch's deletion, instead of random faults
    #[arg(long, conflicts_with = "partition")]
    interrupt_deletions: bool,
    /// Apply faults of etcd or the object store that cause repairs or restores
    #[arg(long, conflicts_with_all = ["partition", "interrupt_deletions"])]
    storage_fault: Option<StorageFault>,
    /// Print every event to standard error
    #[arg(long)]
    print_trace: bool,
    /// Run the remaining seeds after a violation
    #[arg(long)]
    keep_going: bool,
    /// Makes this process the run of one seed, with its files in the working directory.
    #[arg(long, hide = true)]
    run_seed: Option<u64>,
}

fn parse_seeds(text: &str) -> Result<Range<u64>> {
    let parse_range = || text.split_once("..").and_then(|(first, end)| Some(first.parse().ok()?..end.parse().ok()?));
    parse_range().ok_or_else(|| Error::invalid_input(format!("seeds={text} is not FIRST..END")))
}

async fn simulate_cluster(seed: u64, arguments: &Arguments) -> Result<String> {
    let cluster = Cluster::start(arguments.defect).await?;
    let clients = Clients::new(cluster.clone());
    let database = clients.create_database().await?;
    let deadline = Instant::now() + FAULT_DURATION;
    let summary = match arguments.partition {
        Some(partition) => check_partition(&cluster, database, partition).await?,
        None if arguments.interrupt_deletions => format!("crashes={}", clients.interrupt_deletions().await?),
        None if let Some(fault) = arguments.storage_fault => clients.run_storage_fault(fault, database).await?,
        None => {
            let schedule = faults::Schedule::generate(seed);
            let workload = clients.run_workload(schedule.max_cleanup_pause_millis, deadline);
            tokio::join!(faults::inject_faults(&cluster, database, schedule, deadline), workload);
            format!("seconds={}", system::get_elapsed_time().as_secs())
        }
    };
    Ok(format!("{summary} {}", clients.check_final_state().await))
}

/// Each run has its own process, because it never cleans up after a killed node.
async fn run_child_process(seed: u64) -> Result<(bool, String)> {
    let directory = tempfile::tempdir()?;
    let mut command = tokio::process::Command::new(std::env::current_exe()?);
    command.args(std::env::args_os().skip(1)).arg(format!("--run-seed={seed}")).current_dir(directory.path());
    let child = command.stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
    let build_error = |_| Error::internal(format!("seed={seed} did not end within {RUN_TIMEOUT:?}"));
    let output = tokio::time::timeout(RUN_TIMEOUT, child.wait_with_output()).await.map_err(build_error)??;
    let summary = String::from_utf8_lossy(&output.stdout);
    let summary = if summary.is_empty() { output.status.to_string() } else { summary.trim_end().to_owned() };
    Ok((output.status.success(), format!("seed={seed} {summary}")))
}

async fn run_seeds(arguments: &Arguments) -> Result<ExitCode> {
    let mut runs =
        futures::stream::iter(arguments.seeds.clone()).map(run_child_process).buffered(arguments.jobs.max(1));
    let mut exit_code = ExitCode::SUCCESS;
    while let Some((has_passed, line)) = runs.next().await.transpose()? {
        println!("{line}");
        if !has_passed {
            exit_code = ExitCode::FAILURE;
            if !arguments.keep_going {
                break;
            }
        }
    }
    Ok(exit_code)
}

fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    let create_runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
    let Some(seed) = arguments.run_seed else {
        return create_runtime()?.block_on(run_seeds(&arguments));
    };
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).map_err(Error::internal)?;
    system::start_scheduler(seed);
    trace::start_trace(arguments.print_trace);
    let runtime = create_runtime()?;
    match runtime.block_on(simulate_cluster(seed, &arguments)) {
        Ok(summary) => trace::finish_run(summary),
        Err(error) => trace::report_violation(error),
    }
}
