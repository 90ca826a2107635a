//! The short form of the history checker. `docs/guarantees.md` has the commands of the long forms.

use std::path::Path;
use std::time::Duration;

use branchline_history_checker::FaultKind::{self, *};
use branchline_history_checker::{Faults, Nodes, RunOptions, SwapStep, check_history, read_history, record_history};
use branchline_runtime::install_postgres;

use crate::harness::{PROGRAM, TIMEOUT, TestCluster};

const SEED: u64 = 1;
const FAULT_KINDS: &[FaultKind] = &[
    KillPostmaster,
    PauseHost,
    PauseAgent,
    StallCommits,
    RollBackLogServer,
    CorruptJournal,
    LoseUnreplicatedWrites,
    EraseAllPageServers,
    PauseGateway,
    KillControlPlane,
    PauseObjectStore,
    InterruptSwap,
    InterruptSwap,
];

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn guarantees_hold_while_nodes_fail() {
    check_guarantees("history.jsonl", &[], FAULT_KINDS).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn guarantees_hold_while_servers_change_over_delayed_links() {
    let kinds = [SwapServer, InterruptSwap, EraseHost, CorruptHostDisk, CorruptHostWal];
    check_guarantees("delayed-history.jsonl", &["--link-delay=4ms"], &kinds).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn guarantees_hold_on_a_corrupt_compute_disk() {
    let kinds = [CorruptHostDisk, CorruptHostDisk, SwapServer, CorruptHostDisk];
    check_guarantees("corrupt-disk-history.jsonl", &[], &kinds).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn guarantees_hold_while_standbys_fail() {
    check_guarantees("standby-history.jsonl", &[], &[KillHost, PauseStandby, RollBackStandbyHost]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_replica_read_is_stale() {
    let kinds = [PauseAllReplay, SwapServer, PauseAgent, KillReplica, PauseReplicaAgent];
    check_guarantees("replica-history.jsonl", &[], &kinds).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_output_reveals_a_lost_update_of_a_hot_row() {
    let kinds = [LoseLogTail, LoseLogTail, LoseLogTail, LoseUnreplicatedWrites];
    check_guarantees("hot-row-history.jsonl", &["--link-delay=4ms"], &kinds).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn guarantees_hold_across_forced_swaps() {
    check_guarantees("forced-swap-history.jsonl", &[], &[ForceSwap, ForceSwap]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn overload_ends_no_connection() {
    check_guarantees("overload-history.jsonl", &[], &[OverloadHost, SwapServer, OverloadHost]).await;
}

async fn check_guarantees(history_name: &str, cluster_flags: &[&str], kinds: &[FaultKind]) {
    let arguments = ["--log-servers=4", "--compute-agents=3", "--gateways=2", "--controllers=2", "--etcd-nodes=3"];
    let cluster = TestCluster::start_with_arguments(&[&arguments, cluster_flags].concat()).await;
    let nodes = Nodes::open_cluster(Path::new(PROGRAM), cluster.get_directory()).await.unwrap();
    // The file stays if the test fails.
    let history_path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(history_name);
    let has_hot_rows = kinds.contains(&LoseLogTail);
    let has_replicas = kinds.iter().any(|kind| kind.needs_replicas());
    let options = RunOptions {
        command_line: nodes.get_command_line(),
        history_path: history_path.clone(),
        gateway_ca_file: None,
        stream_consumer_program: Some(install_postgres().unwrap().get_program_path("pg_recvlogical")),
        continuous_writer_count: 0,
        data_megabytes: 1,
        cache_megabytes: 32,
        hot_writer_count: if has_hot_rows { 8 } else { 0 },
        has_local_gateway: has_hot_rows,
        has_slots: !has_hot_rows,
        has_standby: kinds.iter().any(|kind| kind.needs_standby()),
        replica_count: if has_replicas { 2 } else { 0 },
        seed: SEED,
        duration: Duration::ZERO,
        recovery_timeout: TIMEOUT,
    };
    record_history(
        options,
        Faults::Injected { nodes: Box::new(nodes), kinds: kinds.to_vec(), swap_steps: SwapStep::list_all() },
    )
    .await
    .unwrap();
    let report = check_history(&read_history(&history_path).unwrap(), Duration::ZERO);
    assert!(report.violations.is_empty(), "seed {SEED}, history {}:\n{report}", history_path.display());
    assert_eq!(report.event_counts.contains_key("reads, Replica"), has_replicas, "{report}");
    std::fs::remove_file(history_path).unwrap();
}
