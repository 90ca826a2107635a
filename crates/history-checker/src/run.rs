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
use crate::clients::appends::AppendStyle::{Autocommit, LongTransaction, MultiStatement};
use crate::clients::branches::BranchCommand;
use crate::clients::command_line::CommandLine;
use crate::clients::hot_rows::UpdateStyle;
use crate::clients::local_gateway::{LocalGateway, find_free_port};
use crate::clients::replicas::REPLICA_ENDPOINT;
use crate::clients::slots::SlotConsumer;
use crate::clients::tls::TlsSettings;
use crate::clients::traffic::Workload;
use crate::faults::{FaultKind, Injector, Nodes, SwapFaultQueue, SwapStep};
use crate::history::{
    AppendPath, COUNTERS_PER_GROUP, ConnectionPath, Database, Event, MAIN_BRANCH, Micros, OutputKind, Recorder, Target,
};

/// Short, so that cleanup passes fork points and targets within a run.
const RETENTION: Duration = Duration::from_secs(20);
/// More would spend most of their time waiting for row locks.
const CONTINUOUS_WRITERS_PER_GROUP: usize = 4;
const READERS_PER_REPLICA: usize = 3;

pub struct RunOptions {
    pub command_line: CommandLine,
    /// Requires TLS from the gateways, and verifies their certificates with this PEM file.
    pub gateway_ca_file: Option<PathBuf>,
    /// Sends half of the connections through a local gateway, which is paused or killed about twice a minute.
    pub has_local_gateway: bool,
    /// Logical decoding suspends pipelined commits and early lock release, so only a run without slots checks those.
    pub has_slots: bool,
    /// With this `pg_recvlogical` executable, a second slot is consumed through the replication protocol.
    pub stream_consumer_program: Option<PathBuf>,
    pub history_path: PathBuf,
    /// Writers that do not pause, in addition to the other clients' few hundred commits a second.
    pub continuous_writer_count: usize,
    /// The approximate size of the table that the writers update at random.
    pub data_megabytes: usize,
    pub cache_megabytes: usize,
    /// Writers that update three rows without a pause. If there are any, other clients observe those rows.
    pub hot_writer_count: usize,
    /// Creates the first database with `--standbys 1`.
    pub has_standby: bool,
    /// Gives the first database an endpoint with this many replicas. If there are any, `reads` gets one too.
    pub replica_count: usize,
    /// Determines the faults and the clients' choices, but not their timing.
    pub seed: u64,
    pub duration: Duration,
    /// An operation that must succeed is a hang if it takes longer.
    pub recovery_timeout: Duration,
}

pub enum Faults {
    /// Something else injects faults, and ends them before the run's duration is over.
    External { max_swap_interval: Duration },
    /// Each kind is injected at least once, even if that takes longer than the run's duration.
    Injected { nodes: Box<Nodes>, kinds: Vec<FaultKind>, swap_steps: Vec<SwapStep> },
}

/// Records a history in `options.history_path`. It leaves its database in the cluster, for inspection.
pub async fn record_history(options: RunOptions, faults: Faults) -> Result<()> {
    let recorder = Recorder::create_file(&options.history_path)?;
    let database = format!("history-{}", recorder.get_time());
    let clients = Arc::new(Clients {
        command_line: options.command_line,
        gateway_tls: TlsSettings::build_settings(options.gateway_ca_file.as_deref())?,
        gateway_ca_file: options.gateway_ca_file,
        local_gateway_port: options.has_local_gateway.then(find_free_port).transpose()?,
        direct_tls: TlsSettings::build_settings(None)?,
        move_database: format!("{database}-moves"),
        database,
        group_count: 1 + options.continuous_writer_count / CONTINUOUS_WRITERS_PER_GROUP,
        recorder,
        retention_micros: RETENTION.as_micros() as Micros,
        recovery_timeout: options.recovery_timeout,
        setup_time: 0.into(),
        next_id: 1.into(),
        recent_commits: Default::default(),
        pending_hot_updates: Default::default(),
        target_times: Default::default(),
        reads_route_lock: Default::default(),
        stop: Default::default(),
        has_hung: false.into(),
    });
    create_database(&clients, &clients.move_database, 0, &["--cache-size=32MB"]).await?;
    let cache_flag = format!("--cache-size={}MB", options.cache_megabytes);
    let mut flags = vec![cache_flag.as_str()];
    flags.extend(options.has_slots.then_some("--set=wal_level=logical"));
    flags.extend(options.has_standby.then_some("--standbys=1"));
    create_database(&clients, &clients.database, options.data_megabytes, &flags).await?;
    if options.replica_count > 0 {
        let result = clients.create_replicas(options.replica_count).await;
        result.map_err(|error| anyhow!("creating the replicas: {}", error.message))?;
    }
    let first_move_target = clients.move_writes_to_new_branch().await.context("moving the endpoint `writes`")?;
    let mut local_gateway = match clients.local_gateway_port {
        Some(port) => Some(LocalGateway::start_process(&clients, port).await?),
        None => None,
    };
    record_setup(&clients).await;
    let mut random = StdRng::seed_from_u64(options.seed);
    let consumers = match options.has_slots {
        true => spawn_slot_consumers(&clients, options.stream_consumer_program, options.seed).await?,
        false => JoinSet::new(),
    };
    let mut tasks = spawn_traffic(&clients, options.continuous_writer_count, &mut random).await?;
    let other_tasks = spawn_sequence_clients_and_long_readers(&clients, options.seed).await?;
    let hot_row_tasks = spawn_hot_row_clients(&clients, options.hot_writer_count, options.seed).await?;
    let replica_tasks = spawn_replica_readers(&clients, options.replica_count, options.seed).await?;
    let mut fork_random = || StdRng::from_rng(&mut random);
    tasks.spawn(clients.clone().run_direct_clients(fork_random()));

    let fault_random = fork_random();
    let inject_faults = async {
        let _stop_guard = clients.stop.drop_guard_ref();
        clients.wait_for_new_commit("before the first fault").await;
        match faults {
            Faults::External { max_swap_interval } => {
                let swaps = clients.run_swap_client(options.duration, max_swap_interval, fault_random);
                clients.recorder.record_event(Event::Disruption(clients.recorder.measure_interval(swaps).await.0));
            }
            Faults::Injected { ref nodes, ref kinds, ref swap_steps } => {
                Injector {
                    clients: &clients,
                    nodes,
                    random: fault_random,
                    awaits_healing: true,
                    swap_faults: SwapFaultQueue::new(swap_steps.clone()),
                    has_standby: options.has_standby,
                    has_replicas: options.replica_count > 0,
                }
                .run_schedule(kinds, options.duration)
                .await?
            }
        }
        clients.wait_for_new_commit("after the last fault").await;
        clients.retry_until_success("swap after the last fault", || clients.swap_server(&[])).await;
        anyhow::Ok(())
    };
    let inject_gateway_faults = async {
        let Some(gateway) = &mut local_gateway else { return Ok(()) };
        gateway.inject_faults(&clients, StdRng::seed_from_u64(options.seed)).await
    };
    let (fault_result, gateway_result, kept_branches, move_targets, ..) = tokio::join!(
        inject_faults,
        inject_gateway_faults,
        clients.run_branch_client(fork_random()),
        clients.run_writer_move_client(first_move_target, fork_random()),
        clients.run_commit_time_client(fork_random()),
        clients.run_recent_time_client(fork_random()),
        clients.run_restore_client(fork_random()),
        clients.run_cleanup_client(fork_random()),
    );
    tokio::join!(tasks.join_all(), other_tasks.join_all(), hot_row_tasks.join_all(), replica_tasks.join_all());
    fault_result.and(gateway_result)?;
    clients.record_appended_rows(&clients.database, MAIN_BRANCH).await;
    for branch in move_targets {
        clients.record_appended_rows(&clients.move_database, &branch).await;
    }
    record_final_state(&clients, &kept_branches, consumers).await.ok();
    if let Faults::Injected { nodes, .. } = &faults {
        nodes.record_crashes(&clients.recorder)?;
    }
    Ok(())
}

async fn create_database(clients: &Clients, name: &str, data_megabytes: usize, flags: &[&str]) -> Result<()> {
    let retention_flag = format!("--retention={}s", RETENTION.as_secs());
    // A transaction that a paused or partitioned gateway left open would otherwise keep its row locks.
    let timeout_flag = "--set=idle_in_transaction_session_timeout=5s";
    let arguments = ["database", "create", name, &retention_flag, timeout_flag];
    let result = clients.command_line.run_json(&[&arguments, flags].concat()).await;
    result.map_err(|error| anyhow!("creating the database: {}", error.message))?;
    let counter_count = clients.group_count * COUNTERS_PER_GROUP;
    let slots_per_counter = (data_megabytes * 1000 / counter_count).max(1);
    let create_schema = || async {
        let connection = clients.connect_to_qualified_branch(name).await?;
        connection.create_hot_rows().await?;
        connection.create_schema(counter_count, slots_per_counter).await
    };
    clients.retry_until_success("schema creation", create_schema).await.context("creating the schema")
}

async fn record_setup(clients: &Clients) {
    // The margin covers the skew of the clock that stamped the schema's commit.
    tokio::time::sleep(Duration::from_secs(1)).await;
    clients.setup_time.store(clients.recorder.get_time(), Ordering::Relaxed);
    clients.recorder.record_event(Event::Setup { retention_micros: clients.retention_micros });
}

async fn spawn_slot_consumers(
    clients: &Arc<Clients>,
    stream_program: Option<PathBuf>,
    seed: u64,
) -> Result<JoinSet<()>> {
    let mut tasks = JoinSet::new();
    for consumer in stream_program.map(SlotConsumer::Stream).into_iter().chain([SlotConsumer::SqlFunctions]) {
        clients.create_slot(&consumer).await.context("creating a replication slot")?;
        let clients = clients.clone();
        tasks.spawn(async move { clients.run_slot_consumer(consumer, StdRng::seed_from_u64(seed)).await });
    }
    Ok(tasks)
}

async fn spawn_traffic(
    clients: &Arc<Clients>,
    continuous_writer_count: usize,
    random: &mut StdRng,
) -> Result<JoinSet<()>> {
    use Workload::*;
    let database = clients.database.as_str();
    let (main_reads, endpoint_reads) = [ConnectionPath::Gateway, ConnectionPath::ReadsEndpoint].map(Reads).into();
    let build_appends = |path| [Autocommit, MultiStatement].map(|style| Appends(path, style));
    let moving_appends = [Autocommit, MultiStatement, LongTransaction, LongTransaction]
        .map(|style| Appends(AppendPath::MovingEndpoint, style));
    let workloads_by_uri: [(&[&str], &[Workload]); 7] = [
        (&[database], &[Writes, AsynchronousWrites, SlowWrites, Workload::clone(&main_reads), SessionState]),
        (&[database], &build_appends(AppendPath::Main)),
        (&[database, "--endpoint=writes"], &[Writes, Writes, Writes, main_reads, SessionState]),
        (&[database, "--endpoint=writes"], &vec![ContinuousWrites; continuous_writer_count]),
        (
            &[database, "--endpoint=reads"],
            &[Workload::clone(&endpoint_reads), Workload::clone(&endpoint_reads), endpoint_reads, SessionState],
        ),
        (&[database, "--endpoint=reads"], &build_appends(AppendPath::ReadsEndpoint)),
        (&[&clients.move_database, "--endpoint=writes"], &moving_appends),
    ];
    spawn_workloads(clients, &workloads_by_uri, random).await
}

async fn spawn_sequence_clients_and_long_readers(clients: &Arc<Clients>, seed: u64) -> Result<JoinSet<()>> {
    use Workload::*;
    let workloads_by_uri: [(&[&str], &[Workload]); 3] = [
        (&[&clients.database, "--endpoint=writes"], &vec![SequenceValues(Database::Main); 2]),
        (&[&clients.move_database, "--endpoint=writes"], &vec![SequenceValues(Database::Moving); 2]),
        (&[&clients.database, "--endpoint=reads"], &[RepeatableReads, RepeatableReads, CommittedReads]),
    ];
    spawn_workloads(clients, &workloads_by_uri, &mut StdRng::seed_from_u64(seed)).await
}

async fn spawn_replica_readers(clients: &Arc<Clients>, replica_count: usize, seed: u64) -> Result<JoinSet<()>> {
    if replica_count == 0 {
        return Ok(JoinSet::new());
    }
    let workloads = vec![Workload::ReplicaReads; READERS_PER_REPLICA * replica_count];
    let uri_arguments = [&clients.database, "--endpoint", REPLICA_ENDPOINT];
    spawn_workloads(clients, &[(&uri_arguments, &workloads)], &mut StdRng::seed_from_u64(seed)).await
}

async fn spawn_hot_row_clients(clients: &Arc<Clients>, writer_count: usize, seed: u64) -> Result<JoinSet<()>> {
    use OutputKind::*;
    if writer_count == 0 {
        return Ok(JoinSet::new());
    }
    let styles = [UpdateStyle::Autocommit, UpdateStyle::Pipelined].into_iter().cycle().take(writer_count);
    let updates = styles.chain([UpdateStyle::FollowedByRead; 2]).map(Workload::HotUpdates);
    let outputs = [
        Read,
        Read,
        LockingRead,
        ReturningBeforeRollback,
        RowCount,
        UniqueViolation,
        ErrorMessage,
        ReadWithAdvisoryLock,
        AdvisoryLockConflict,
    ];
    let workloads: Vec<_> = updates.chain(outputs.map(Workload::HotOutputs)).collect();
    let uri_arguments = [&clients.database, "--endpoint=writes"];
    spawn_workloads(clients, &[(&uri_arguments, &workloads)], &mut StdRng::seed_from_u64(seed)).await
}

/// Each element of `workloads_by_uri` has the arguments of `uri`, and the workloads that connect to its result.
async fn spawn_workloads(
    clients: &Arc<Clients>,
    workloads_by_uri: &[(&[&str], &[Workload])],
    random: &mut StdRng,
) -> Result<JoinSet<()>> {
    let mut tasks = JoinSet::new();
    for &(arguments, workloads) in workloads_by_uri {
        let uri = clients.retry_until_success("uri", || clients.command_line.fetch_uri(arguments)).await;
        let uri = uri.context("fetching a URI")?;
        for workload in workloads.iter().cloned() {
            let clients = clients.clone();
            let uri = uri.clone();
            let random = StdRng::from_rng(random);
            tasks.spawn(async move { clients.run_gateway_client(&uri, workload, random).await });
        }
    }
    Ok(tasks)
}

/// Stops at the first hang, which the history then holds.
async fn record_final_state(clients: &Clients, kept_branches: &[String], consumers: JoinSet<()>) -> Result<(), ()> {
    let read_entries = || async { clients.connect_to_branch(MAIN_BRANCH).await?.read_entries().await };
    let entries = clients.retry_until_success("final read", read_entries).await.ok_or(())?;
    clients.recorder.record_event(Event::FinalEntries(entries));
    let read_hot_rows = || async { clients.connect_to_branch(MAIN_BRANCH).await?.read_hot_rows().await };
    let hot_rows = clients.retry_until_success("final read of the hot rows", read_hot_rows).await.ok_or(())?;
    clients.recorder.record_event(Event::FinalHotRows(hot_rows));
    clients.record_snapshot(MAIN_BRANCH).await;
    clients.retry_until_success("final gc", || clients.run_cleanup()).await.ok_or(())?;
    clients.emit_end_message().await.ok_or(())?;
    if tokio::time::timeout(clients.recovery_timeout, consumers.join_all()).await.is_err() {
        clients.record_hang("a slot's consumer did not receive the end message".to_owned());
    }
    // New branches have new servers, which read the state from storage instead of a cache.
    for parent in kept_branches.iter().map(String::as_str).chain([MAIN_BRANCH]) {
        let target = Target::Time(clients.recorder.get_time());
        let name = clients.create_branch(BranchCommand::Create, parent, &target).await.ok_or(())?;
        clients.record_snapshot(&name).await;
    }
    Ok(())
}
