//! Workloads under which a swap must finish without `--force`, and without an error for any client.

use std::process::Stdio;

use branchline_runtime::install_postgres;
use serde_json::json;
use tokio::process::{Child, Command};

use crate::cold_branch::run_client_program;
use crate::harness::*;

const SCHEMA: &str =
    "CREATE TABLE events (id bigserial, pid int DEFAULT pg_backend_pid(), time timestamptz DEFAULT now())";
const SHORT_SCRIPT: &str = "INSERT INTO events DEFAULT VALUES;";

fn build_long_script(min_duration_ms: u32, max_duration_ms: u32) -> String {
    format!(
        "\\set duration random({min_duration_ms}, {max_duration_ms})\nBEGIN;\n{SHORT_SCRIPT}\n\\sleep :duration ms\nCOMMIT;"
    )
}

/// Closed-loop clients that each repeat a script, which adds a row to `events`.
struct Pgbench {
    process: Child,
    _script_file: tempfile::NamedTempFile,
}

impl Pgbench {
    fn start(uri: &str, client_count: usize, script: &str) -> Self {
        let script_file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&script_file, script).unwrap();
        let mut command = Command::new(install_postgres().unwrap().get_program_path("pgbench"));
        command.args([
            "--no-vacuum",
            "--time=3600",
            "--jobs=2",
            "--protocol=extended",
            "--exit-on-abort",
            "--verbose-errors",
        ]);
        command.arg(format!("--client={client_count}")).arg("--file").arg(script_file.path()).arg(uri);
        let process = command.stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        Self { process, _script_file: script_file }
    }

    async fn stop_without_errors(mut self) {
        self.process.start_kill().ok();
        assert_eq!(String::from_utf8_lossy(&self.process.wait_with_output().await.unwrap().stderr), "");
    }
}

async fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--cache-size=256MB"]).await;
    cluster.run_sql("shop", SCHEMA).await;
    cluster
}

/// `workloads` are client counts with their scripts.
async fn swap_under_load(cluster: &TestCluster, workloads: &[(usize, &str)]) {
    let uri = cluster.get_endpoint_uri("shop", "writes").await;
    let client_count: usize = workloads.iter().map(|(client_count, _)| client_count).sum();
    let mut runs: Vec<_> = workloads.iter().map(|&(count, script)| Pgbench::start(&uri, count, script)).collect();
    let observer = connect_to_uri(&uri).await.unwrap();
    let mut wait_for_every_client = async || {
        let now: std::time::SystemTime = observer.query_one("SELECT now()", &[]).await.unwrap().get(0);
        wait_until("every client has committed", async || {
            let row =
                observer.query_one("SELECT count(DISTINCT pid) FROM events WHERE time > $1", &[&now]).await.unwrap();
            row.get::<_, i64>(0) >= client_count as i64
                || runs.iter_mut().any(|run| run.process.try_wait().unwrap().is_some())
        })
        .await;
    };
    wait_for_every_client().await;
    let result = cluster.run_json(&["swap", "shop", "--timeout=4m"]).await;
    assert_eq!(result["swap"]["ended_connections"], json!([]), "{result}");
    wait_for_every_client().await;
    for run in runs {
        run.stop_without_errors().await;
    }
}

#[tokio::test]
async fn swap_finishes_under_saturated_hot_rows() {
    let cluster = start_cluster().await;
    run_client_program("pgbench", &["--initialize", &cluster.get_uri("shop").await]).await;
    cluster.run_sql("shop", "INSERT INTO pgbench_branches SELECT generate_series(2, 10), 0").await;
    for (hot_row_count, client_count) in [(1, 64), (10, 200)] {
        let script = format!(
            "\\set aid random(1, 100000)\n\\set bid random(1, {hot_row_count})\nBEGIN;
            UPDATE pgbench_accounts SET abalance = abalance + 1 WHERE aid = :aid;
            UPDATE pgbench_branches SET bbalance = bbalance + 1 WHERE bid = :bid;
            {SHORT_SCRIPT}\nCOMMIT;"
        );
        swap_under_load(&cluster, &[(client_count, &script)]).await;
    }
    let check = "SELECT sum(bbalance) = (SELECT count(*) FROM events) FROM pgbench_branches";
    assert_eq!(cluster.run_sql("shop", check).await, "t");
}

#[tokio::test]
async fn swap_finishes_while_every_transaction_changes_the_session_state() {
    let script = "\\set name random(1, 1000000)\nSELECT set_config('application_name', :name, false);
        INSERT INTO events DEFAULT VALUES RETURNING id \\gset
        SELECT 1 / (current_setting('application_name') = :name AND lastval() = :id)::int;\n\\sleep 50 ms";
    swap_under_load(&start_cluster().await, &[(380, script)]).await;
}

#[tokio::test]
async fn swap_finishes_under_overlapping_long_transactions() {
    swap_under_load(&start_cluster().await, &[(10, &build_long_script(1000, 10_000)), (4, &build_long_script(5, 5))])
        .await;
}

#[tokio::test]
async fn swap_finishes_under_long_and_medium_transactions() {
    let workloads = [(10, &*build_long_script(1000, 10_000)), (100, &build_long_script(1000, 2000))];
    swap_under_load(&start_cluster().await, &workloads).await;
}

#[tokio::test]
async fn swap_finishes_under_pools_with_unpredictable_transactions() {
    let duration = "\\set duration CASE WHEN random(1, 30) = 1 THEN random(600, 1500) ELSE 5 END";
    let same_start = format!("{duration}\nBEGIN;\n{SHORT_SCRIPT}\n\\sleep :duration ms\nCOMMIT;");
    let one_statement = format!("{duration}\nINSERT INTO events SELECT FROM pg_sleep(:duration / 1000.0);");
    let workloads = [(30, &*same_start), (30, &one_statement), (4, &build_long_script(5, 5))];
    swap_under_load(&start_cluster().await, &workloads).await;
}

#[tokio::test]
async fn swap_waits_for_short_lived_session_objects() {
    let scripts = [
        ("SELECT pg_advisory_lock(:client_id)", "SELECT 1 / pg_advisory_unlock(:client_id)::int"),
        ("DECLARE held CURSOR WITH HOLD FOR SELECT 1", "CLOSE held"),
        ("CREATE TEMP TABLE scratch ()", "DROP TABLE scratch"),
    ];
    let scripts = scripts.map(|(create, release)| format!("{create};\n{SHORT_SCRIPT}\n\\sleep 5 ms\n{release};"));
    swap_under_load(&start_cluster().await, &scripts.each_ref().map(|script| (8, script.as_str()))).await;
}

#[tokio::test]
async fn session_state_is_restored_on_a_standby() {
    let cluster = start_cluster().await;
    let client = cluster.connect_to_branch("shop").await;
    let state = "SET transaction_context.tenant_id = 7; SET default_transaction_isolation = serializable";
    client.batch_execute(&format!("{SHORT_SCRIPT} {state}; PREPARE all_columns AS TABLE events")).await.unwrap();
    cluster.run_sql("shop", "ALTER ROLE postgres SET work_mem = '9MB'; ALTER TABLE events ADD note text").await;
    let read_state = "SELECT concat_ws(' ', lastval(), currval('events_id_seq'), current_setting('work_mem') <> '9MB',
        current_setting('transaction_context.tenant_id'), current_setting('transaction_isolation'))";
    for _ in 0..2 {
        cluster.run_json(&["swap", "shop"]).await;
        assert_eq!(client.query_one(read_state, &[]).await.unwrap().get::<_, &str>(0), "1 1 t 7 serializable");
        assert_eq!(client.batch_execute("EXECUTE all_columns").await.unwrap_err().code().unwrap().code(), "0A000");
    }
}
