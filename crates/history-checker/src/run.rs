//! One run: creates a database, runs the clients during faults, and reads everything back.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::task::JoinSet;

use crate::clients::Clients;
use crate::clients::branches::BranchCommand;
use crate::clients::command_line::CommandLine;
use crate::clients::traffic::Workload;
use crate::faults::{FaultKind, Injector, Nodes};
use crate::history::{ConnectionPath, Event, MAIN_BRANCH, Micros, Recorder, Target};

/// Short, so that cleanup passes fork points and targets within a run.
const RETENTION: Duration = Duration::from_secs(20);

pub struct RunOptions {
    pub command_line: CommandLine,
    pub history_path: PathBuf,
    /// Determines the faults and the clients' choices, but not their timing.
    pub seed: u64,
    pub duration: Duration,
    /// An operation that must succeed is a hang if it takes longer.
    pub recovery_timeout: Duration,
}

pub enum Faults {
    /// Something else injects faults, and ends them before the run's duration is over.
    External,
    /// Each kind is injected at least once, even if that takes longer than the run's duration.
    Injected { nodes: Nodes, kinds: Vec<FaultKind> },
}

/// Records a history in `options.history_path`. It leaves its database in the cluster, for inspection.
pub async fn record_history(options: RunOptions, faults: Faults) -> Result<()> {
    let recorder = Recorder::create_file(&options.history_path)?;
    let clients = Arc::new(Clients {
        command_line: options.command_line,
        database: format!("history-{}", recorder.get_time()),
        recorder,
        retention_micros: RETENTION.as_micros() as Micros,
        recovery_timeout: options.recovery_timeout,
        setup_time: 0.into(),
        next_id: 1.into(),
        last_commit: Default::default(),
        target_times: Default::default(),
        stop: Default::default(),
        has_hung: false.into(),
    });
    create_database(&clients).await?;
    let mut random = StdRng::seed_from_u64(options.seed);
    let mut tasks = spawn_traffic(&clients, &mut random).await?;
    let mut fork_random = || StdRng::from_rng(&mut random);
    tasks.spawn(clients.clone().run_direct_clients(fork_random()));

    let fault_random = fork_random();
    let inject_faults = async {
        let _stop_guard = clients.stop.drop_guard_ref();
        clients.wait_for_new_commit("before the first fault").await;
        match faults {
            Faults::External => _ = tokio::time::timeout(options.duration, clients.run_swap_client(fault_random)).await,
            Faults::Injected { ref nodes, ref kinds } => {
                Injector { clients: &clients, nodes, random: fault_random, awaits_healing: true }
                    .run_schedule(kinds, options.duration)
                    .await?
            }
        }
        clients.wait_for_new_commit("after the last fault").await;
        clients.retry_until_success("swap after the last fault", || clients.swap_server(&[])).await;
        anyhow::Ok(())
    };
    let (fault_result, kept_branches, ..) = tokio::join!(
        inject_faults,
        clients.run_branch_client(fork_random()),
        clients.run_recent_time_client(fork_random()),
        clients.run_restore_client(fork_random()),
        clients.run_cleanup_client(fork_random()),
    );
    tasks.join_all().await;
    fault_result?;
    record_final_state(&clients, &kept_branches).await.ok();
    Ok(())
}

async fn create_database(clients: &Clients) -> Result<()> {
    let retention_flag = format!("--retention={}s", RETENTION.as_secs());
    // A transaction that a paused or partitioned gateway left open would otherwise keep its row locks.
    let timeout_flag = "--set=idle_in_transaction_session_timeout=5s";
    let arguments = ["database", "create", &clients.database, &retention_flag, "--cache-size=32MB", timeout_flag];
    let result = clients.command_line.run_json(&arguments).await;
    result.map_err(|error| anyhow!("creating the database: {}", error.message))?;
    let create_schema = || async { clients.connect_to_branch(MAIN_BRANCH).await?.create_schema().await };
    clients.retry_until_success("schema creation", create_schema).await.context("creating the schema")?;
    // The margin covers the skew of the clock that stamped the schema's commit.
    tokio::time::sleep(Duration::from_secs(1)).await;
    clients.setup_time.store(clients.recorder.get_time(), Ordering::Relaxed);
    clients.recorder.record_event(Event::Setup { retention_micros: clients.retention_micros });
    Ok(())
}

async fn spawn_traffic(clients: &Arc<Clients>, random: &mut StdRng) -> Result<JoinSet<()>> {
    let database = clients.database.as_str();
    let (main_reads, endpoint_reads) =
        [ConnectionPath::Gateway, ConnectionPath::ReadsEndpoint].map(Workload::Reads).into();
    let workloads_by_uri: [(&[&str], &[Workload]); 3] = [
        (
            &[database],
            &[Workload::Writes, Workload::AsynchronousWrites, Workload::SlowWrites, Workload::clone(&main_reads)],
        ),
        (&[database, "--endpoint=writes"], &[Workload::Writes, Workload::Writes, Workload::Writes, main_reads]),
        (
            &[database, "--endpoint=reads"],
            &[Workload::clone(&endpoint_reads), Workload::clone(&endpoint_reads), endpoint_reads],
        ),
    ];
    let mut tasks = JoinSet::new();
    for (arguments, workloads) in workloads_by_uri {
        let uri = clients.retry_until_success("uri", || clients.command_line.fetch_uri(arguments)).await;
        let uri = uri.context("fetching a URI")?;
        for workload in workloads.iter().cloned() {
            let (clients, uri, random) = (clients.clone(), uri.clone(), StdRng::from_rng(random));
            tasks.spawn(async move { clients.run_gateway_client(&uri, workload, random).await });
        }
    }
    Ok(tasks)
}

/// Stops at the first hang, which the history then holds.
async fn record_final_state(clients: &Clients, kept_branches: &[String]) -> Result<(), ()> {
    let read_entries = || async { clients.connect_to_branch(MAIN_BRANCH).await?.read_entries().await };
    let entries = clients.retry_until_success("final read", read_entries).await.ok_or(())?;
    clients.recorder.record_event(Event::FinalEntries(entries));
    clients.record_snapshot(MAIN_BRANCH).await;
    clients.retry_until_success("final gc", || clients.run_cleanup()).await.ok_or(())?;
    // New branches have new servers, which read the state from storage instead of a cache.
    for parent in kept_branches.iter().map(String::as_str).chain([MAIN_BRANCH]) {
        let target = Target::Time(clients.recorder.get_time());
        let name = clients.create_branch(BranchCommand::Create, parent, &target).await.ok_or(())?;
        clients.record_snapshot(&name).await;
    }
    Ok(())
}
