//! The background workers of extensions write only on a branch whose scheduled jobs are on.

use std::path::Path;

use branchline_local_cluster::Role;
use branchline_runtime::create_postgres_temp_directory;
use rand::prelude::*;
use tempfile::TempDir;

use crate::harness::*;
use crate::local_gateway::create_token;
use crate::server_library::compile_server_library;

const MODES: [&str; 3] = ["spi", "libpq", "dynamic"];
const INSERT_RUN: &str = "INSERT INTO runs DEFAULT VALUES";
const HAS_LOCK_WAITER: &str = "SELECT count(*) = 1 FROM pg_locks WHERE NOT granted";
/// Returns once the transaction that waits for the advisory lock 1 has ended.
const FINISH_LOCK_WAITER: &str = "SELECT pg_advisory_unlock(1); SELECT pg_advisory_lock(1)";

/// Starts the database `shop`, whose job inserts a row into `runs` every 20 ms.
async fn start_with_job() -> (TestCluster, TempDir) {
    let cluster = TestCluster::start().await;
    let directory = create_postgres_temp_directory().unwrap();
    let source_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/extensions/job_worker.c");
    let library = compile_server_library(&source_path, directory.path()).display().to_string();
    let preload = format!("--set=shared_preload_libraries={library}");
    cluster.create_database("shop", &[&preload, "--set=job_worker.interval=20", "--set=autovacuum_naptime=1"]).await;
    let schema = format!(
        "CREATE TABLE runs (label text); CREATE FUNCTION run_in_worker(text) RETURNS void LANGUAGE c AS '{library}'"
    );
    cluster.run_sql("shop", &schema).await;
    set_job_setting(&cluster, "statement", INSERT_RUN).await;
    wait_for_runs(&cluster, "shop/main", 1).await;
    (cluster, directory)
}

async fn set_job_setting(cluster: &TestCluster, name: &str, value: &str) {
    cluster.run_json(&["database", "update", "shop", &format!("--set=job_worker.{name}={value}")]).await;
}

async fn set_jobs(cluster: &TestCluster, branch: &str, state: &str) {
    let result = cluster.run_json(&["branch", "update", branch, "--scheduled-jobs", state]).await;
    assert_eq!(result["scheduled_jobs_paused"], state == "off");
}

async fn count_runs(cluster: &TestCluster, branch: &str) -> u64 {
    cluster.run_sql(branch, "SELECT count(*) FROM runs").await.parse().unwrap()
}

async fn wait_for_sql(cluster: &TestCluster, branch: &str, query: &str) {
    wait_until(&format!("{query} on {branch}"), async || cluster.run_sql(branch, query).await == "t").await;
}

async fn wait_for_runs(cluster: &TestCluster, branch: &str, run_count: u64) {
    let min_count = count_runs(cluster, branch).await + run_count;
    wait_for_sql(cluster, branch, &format!("SELECT count(*) >= {min_count} FROM runs")).await;
}

async fn list_worker_log_lines(cluster: &TestCluster, branch: &str) -> Vec<String> {
    let log = cluster.run_command(&["logs", branch]).await.stdout;
    log.lines().filter(|line| line.contains("job_worker")).map(str::to_owned).collect()
}

#[tokio::test]
async fn restored_branch_runs_no_job_until_it_is_resumed() {
    let (cluster, _directory) = start_with_job().await;
    let xid = cluster.run_sql("shop", "DELETE FROM runs RETURNING pg_current_xact_id()").await;
    let target = format!("--before-xid={}", xid.lines().next().unwrap());
    let branch = cluster.run_json(&["restore", "shop", &target, "--name=restored", "--route=reads"]).await;
    assert_eq!(branch["scheduled_jobs_paused"], true);
    let run_count = count_runs(&cluster, "shop/restored").await;
    wait_for_runs(&cluster, "shop/main", 10).await;

    let move_writes = ["endpoint", "set", "shop", "writes", "--branch", "restored"];
    let output = cluster.run_command(&move_writes).await.stdout;
    assert!(output.contains("branchline branch update shop/restored --scheduled-jobs on"), "{output}");
    assert_eq!(cluster.run_json(&move_writes).await["scheduled_jobs_paused"], true);
    let read_gauge = async || cluster.read_metric(Role::Controller, "branchline_scheduled_jobs_paused").await;
    wait_until("the gauge is 1", async || read_gauge().await == 1.0).await;
    assert_eq!(count_runs(&cluster, "shop/restored").await, run_count);
    let lines = list_worker_log_lines(&cluster, "shop/restored").await;
    assert!(matches!(&lines[..], [line] if line.contains("scheduled jobs are paused")), "{lines:?}");

    set_jobs(&cluster, "shop", "on").await;
    wait_for_runs(&cluster, "shop/restored", 1).await;
    wait_until("the gauge is 0", async || read_gauge().await == 0.0).await;
    let message = cluster.expect_failure(3, &["branch", "update", "shop/main", "--scheduled-jobs=on"]).await;
    assert!(message.contains("read-only"), "{message}");
}

/// The model has each branch's row count at its pause. The jobs of a third branch measure the time in which none may appear.
#[tokio::test]
async fn jobs_follow_model_through_random_operations() {
    let (cluster, _directory) = start_with_job().await;
    let mut random = StdRng::seed_from_u64(1);
    for branch in ["shop/other", "shop/clock"] {
        cluster.run_json(&["branch", "create", branch, "--allow-outbound"]).await;
    }
    set_jobs(&cluster, "shop/clock", "on").await;
    let branches = ["shop/main", "shop/other"];
    let mut paused_counts = [None, Some(count_runs(&cluster, branches[1]).await)];
    let mut writes_index = 0;
    for mode in MODES {
        set_job_setting(&cluster, "mode", mode).await;
        let mut operations = ["on", "swap", "crash", "move"];
        operations.shuffle(&mut random);
        for operation in ["on", "off"].into_iter().chain(operations) {
            let (index, branch) = (writes_index, branches[writes_index]);
            match operation {
                "swap" => drop(cluster.run_json(&["swap", branch]).await),
                "crash" => {
                    let pid = cluster.get_compute(branch).await.unwrap().pid;
                    signal_process_tree(pid as i32, Signal::KILL);
                    let has_restarted = async || cluster.get_compute(branch).await.is_some_and(|new| new.pid != pid);
                    wait_until("the server has restarted", has_restarted).await;
                }
                "move" => {
                    writes_index = 1 - index;
                    cluster.run_json(&["endpoint", "set", "shop", "writes", "--branch", branches[writes_index]]).await;
                }
                state => set_jobs(&cluster, branch, state).await,
            }
            match operation {
                "on" => paused_counts[index] = None,
                "off" | "move" => {
                    paused_counts[index] = paused_counts[index].or(Some(count_runs(&cluster, branch).await))
                }
                _ => {}
            }
            wait_for_runs(&cluster, "shop/clock", 5).await;
            for (branch, paused_count) in branches.into_iter().zip(paused_counts) {
                match paused_count {
                    Some(expected) => {
                        assert_eq!(count_runs(&cluster, branch).await, expected, "{branch} {mode} {operation}")
                    }
                    None => wait_for_runs(&cluster, branch, 1).await,
                }
            }
        }
    }
}

#[tokio::test]
async fn transaction_that_was_open_during_pause_does_not_commit() {
    let (cluster, _directory) = start_with_job().await;
    let direct_uri = cluster.get_compute("shop").await.unwrap().direct_uri;
    let configure_job = async |mode: &str, connection: &str, statement: &str| {
        let settings = [("mode", mode), ("connection", connection), ("statement", statement)]
            .map(|(name, value)| format!("ALTER SYSTEM SET job_worker.{name} = $${value}$$;\n"));
        cluster.run_sql("shop", &format!("{} SELECT pg_reload_conf()", settings.concat())).await;
    };
    let lock_holder = cluster.connect_to_branch("shop").await;
    for (mode, connection) in MODES.map(|mode| (mode, "dbname=postgres")).into_iter().chain([("libpq", &*direct_uri)]) {
        lock_holder.batch_execute("SELECT pg_advisory_lock(1)").await.unwrap();
        configure_job(mode, connection, "INSERT INTO runs VALUES ('mistake'); SELECT pg_advisory_xact_lock(1)").await;
        wait_for_sql(&cluster, "shop", HAS_LOCK_WAITER).await;
        set_jobs(&cluster, "shop", "off").await;
        configure_job(mode, connection, INSERT_RUN).await;
        set_jobs(&cluster, "shop", "on").await;
        lock_holder.batch_execute("SELECT pg_advisory_unlock(1)").await.unwrap();
        wait_for_runs(&cluster, "shop", 2).await;
        assert_eq!(cluster.run_sql("shop", "SELECT count(label) FROM runs").await, "0", "{mode} {connection}");
    }
}

#[tokio::test]
async fn transaction_that_was_open_during_pause_does_not_set_sequence() {
    let (cluster, _directory) = start_with_job().await;
    let lock_holder = cluster.connect_to_branch("shop").await;
    lock_holder.batch_execute("CREATE SEQUENCE numbers START 100; SELECT pg_advisory_lock(1)").await.unwrap();
    set_job_setting(&cluster, "statement", "SELECT pg_advisory_xact_lock(1); SELECT setval('numbers', 1)").await;
    wait_for_sql(&cluster, "shop", HAS_LOCK_WAITER).await;
    set_jobs(&cluster, "shop", "off").await;
    lock_holder.batch_execute(FINISH_LOCK_WAITER).await.unwrap();
    assert_eq!(cluster.run_sql("shop", "SELECT nextval('numbers')").await, "100");
}

#[tokio::test]
async fn worker_that_outlasts_its_session_and_a_pause_does_not_commit() {
    let (cluster, _directory) = start_with_job().await;
    let (lock_holder, launcher) = (cluster.connect_to_branch("shop").await, cluster.connect_to_branch("shop").await);
    lock_holder.batch_execute("SELECT pg_advisory_lock(1)").await.unwrap();
    let launcher_pid: i32 = launcher.query_one("SELECT pg_backend_pid()", &[]).await.unwrap().get(0);
    let launch_worker =
        "SELECT run_in_worker($$SELECT pg_advisory_xact_lock(1); INSERT INTO runs VALUES ('mistake')$$)";
    let end_launcher = async {
        wait_for_sql(&cluster, "shop", HAS_LOCK_WAITER).await;
        cluster.run_sql("shop", &format!("SELECT pg_terminate_backend({launcher_pid}, 60000)")).await
    };
    assert_eq!(tokio::join!(launcher.batch_execute(launch_worker), end_launcher).1, "t");
    set_jobs(&cluster, "shop", "off").await;
    set_jobs(&cluster, "shop", "on").await;
    lock_holder.batch_execute(FINISH_LOCK_WAITER).await.unwrap();
    assert_eq!(cluster.run_sql("shop", "SELECT count(label) FROM runs").await, "0");
}

#[tokio::test]
async fn workers_of_postgres_and_of_clients_run_on_paused_branch() {
    let (cluster, _directory) = start_with_job().await;
    set_jobs(&cluster, "shop", "off").await;
    let launch_worker = "SELECT run_in_worker('INSERT INTO runs VALUES (''client'')')";
    let reader = connect_to_uri(&cluster.get_endpoint_uri("shop", "reads").await).await.unwrap();
    reader.batch_execute(launch_worker).await.unwrap();
    cluster.run_sql("shop", launch_worker).await;
    let parallel_count = "SET debug_parallel_query = on; SELECT count(label) FROM runs";
    assert_eq!(cluster.run_sql("shop", parallel_count).await, "1");

    // `DROP DATABASE` waits for every process that is connected to a database.
    let script = "CREATE UNLOGGED TABLE carts AS SELECT generate_series(1, 1000); CREATE DATABASE a; DROP DATABASE a";
    cluster.run_sql("shop", script).await;
    wait_for_sql(&cluster, "shop", "SELECT reltuples = 1000 FROM pg_class WHERE relname = 'carts'").await;

    // Unlogged rows survive only a clean shutdown, for which the waiting worker must exit.
    let is_waiting = async || list_worker_log_lines(&cluster, "shop").await.concat().contains("waits because");
    wait_until("the worker waits", is_waiting).await;
    cluster.run_json(&["cluster", "down"]).await;
    cluster.start_all_nodes().await;
    assert_eq!(cluster.run_sql("shop", "SELECT count(*) FROM carts").await, "1000");
}

#[tokio::test]
async fn token_changes_only_jobs_of_its_own_branch() {
    let (cluster, _directory) = start_with_job().await;
    cluster.run_sql("shop", "GRANT ALL ON runs TO PUBLIC; ALTER TABLE runs ALTER label SET DEFAULT current_user").await;
    let token = create_token(&cluster, "ci", "branches").await;
    cluster.expect_failure(3, &[&token, "branch", "update", "shop", "--scheduled-jobs=off"]).await;
    cluster.run_json(&[&token, "branch", "create", "shop/test"]).await;
    cluster.run_json(&[&token, "uri", "shop/test"]).await;
    cluster.run_sql("shop/test", "TRUNCATE runs").await;
    cluster.run_json(&[&token, "branch", "update", "shop/test", "--scheduled-jobs=on"]).await;
    wait_for_runs(&cluster, "shop/test", 1).await;
    assert_eq!(cluster.run_sql("shop/test", "SELECT DISTINCT label FROM runs").await, "branch_owner");
}
