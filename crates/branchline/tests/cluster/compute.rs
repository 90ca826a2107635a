//! Supervision of PostgreSQL servers, their settings, and the state that survives their replacement.

use branchline_local_cluster::{ProcessState, Role, list_process_tree};

use crate::harness::*;

pub const STATISTICS_QUERY: &str = "SELECT n_tup_ins, n_tup_del FROM pg_stat_user_tables WHERE relname = 'counted'";
pub const STATISTICS_SETUP: &str =
    "CREATE TABLE counted WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 100) n;
    DELETE FROM counted WHERE n <= 30; SELECT pg_stat_force_next_flush();";

/// Signals all of the server's processes, and waits for another server.
async fn interrupt_server(cluster: &TestCluster, branch: &str, signal: Signal) {
    let pid = cluster.get_compute(branch).await.unwrap().pid;
    signal_process_tree(pid as i32, signal);
    let has_restarted = async || cluster.get_compute(branch).await.is_some_and(|compute| compute.pid != pid);
    wait_until("the server has restarted", has_restarted).await;
}

#[tokio::test]
async fn crashed_server_restarts_with_exactly_its_commits() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let setup = "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1);
        BEGIN; INSERT INTO items VALUES (2); PREPARE TRANSACTION 'pending';
        CREATE UNLOGGED TABLE scratch AS SELECT 1; ALTER SYSTEM SET work_mem = '7MB';";
    cluster.run_sql("shop", setup).await;
    let uncommitted = cluster.connect_to_branch("shop").await;
    uncommitted.batch_execute("BEGIN; INSERT INTO items VALUES (3); CHECKPOINT").await.unwrap();

    interrupt_server(&cluster, "shop", Signal::KILL).await;
    let check = "COMMIT PREPARED 'pending'; SELECT array_agg(id ORDER BY id) FROM items;
        SELECT count(*) FROM scratch; SHOW work_mem;";
    assert_eq!(cluster.run_sql("shop", check).await, "{1,2}\n0\n7MB");
}

#[tokio::test]
async fn hung_postmaster_is_restarted() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", "CREATE TABLE items AS SELECT 1").await;
    interrupt_server(&cluster, "shop", Signal::STOP).await;
    assert_eq!(cluster.run_sql("shop", "TABLE items").await, "1");
}

#[tokio::test]
async fn server_without_a_lease_is_not_reported_as_running() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", "CREATE TABLE items AS SELECT 1").await;
    let log_servers = cluster.list_node_names(Role::LogServer);
    log_servers.iter().for_each(|name| drop(cluster.signal_node(name, Signal::STOP)));
    wait_until("the server has failed", async || cluster.get_compute("shop").await.is_none()).await;
    log_servers.iter().for_each(|name| drop(cluster.signal_node(name, Signal::CONT)));
    wait_until("the server runs again", async || cluster.get_compute("shop").await.is_some()).await;
    assert_eq!(cluster.run_sql("shop", "INSERT INTO items VALUES (2); SELECT count(*) FROM items").await, "2");
}

#[tokio::test]
async fn postgres_exits_with_its_agent() {
    let cluster = TestCluster::start_with_arguments(&["--compute-agents", "1"]).await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", "CREATE TABLE items AS SELECT 1").await;
    let processes = list_process_tree(cluster.get_compute("shop").await.unwrap().pid as i32);
    list_process_tree(cluster.get_node("compute-agent-1").pid.unwrap())[0].send_signal(Signal::KILL);
    let have_exited = async || processes.iter().all(|process| process.get_state() == ProcessState::Stopped);
    wait_until("PostgreSQL has exited", have_exited).await;

    cluster.start_node("compute-agent-1").await;
    assert_eq!(cluster.run_sql("shop", "TABLE items").await, "1");
}

/// A stopped process cannot notice the postmaster's death, like one that waits for a killed process's lock.
#[tokio::test]
async fn unresponsive_processes_die_with_their_postmaster() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let client = cluster.connect_to_branch("shop").await;
    let backend_pid: i32 = client.query_one("SELECT pg_backend_pid()", &[]).await.unwrap().get(0);
    let processes = signal_process_tree(cluster.get_compute("shop").await.unwrap().pid as i32, Signal::STOP);
    assert!(processes.len() > 3 && processes.iter().any(|process| process.pid == backend_pid), "{processes:?}");
    processes[0].send_signal(Signal::KILL);
    let have_exited = async || processes.iter().all(|process| process.get_state() == ProcessState::Stopped);
    wait_until("the backends and the background processes have exited", have_exited).await;
}

#[tokio::test]
async fn idle_stop_keeps_unlogged_rows_and_statistics() {
    let cluster = TestCluster::start_with_arguments(&["--set", "controller.idle_timeout_seconds=1"]).await;
    cluster.create_database("shop", &[]).await;
    cluster.run_json(&["branch", "create", "shop/test"]).await;
    let setup = "CREATE UNLOGGED TABLE scratch (id serial PRIMARY KEY, body text);
        INSERT INTO scratch (body) SELECT repeat('x', 100) FROM generate_series(1, 20000);";
    cluster.run_sql("shop/test", &format!("{setup} {STATISTICS_SETUP}")).await;
    wait_until("the idle server has stopped", async || cluster.get_compute("shop/test").await.is_none()).await;

    let check =
        "INSERT INTO scratch (body) VALUES ('y'); SET enable_seqscan = off; SELECT count(*), max(id) FROM scratch";
    assert_eq!(cluster.run_sql("shop/test", check).await, "20001|20001");
    assert_eq!(cluster.run_sql("shop/test", STATISTICS_QUERY).await, "100|30");

    // The saved rows are older than this server's, so a crash must not bring them back.
    let _activity = cluster.connect_to_branch("shop/test").await;
    interrupt_server(&cluster, "shop/test", Signal::KILL).await;
    assert_eq!(cluster.run_sql("shop/test", "SELECT count(*) FROM scratch").await, "0");
}

#[tokio::test]
async fn settings_are_validated_and_reloaded() {
    let cluster = TestCluster::start().await;
    for setting in ["work_mem=many", "no_such_setting=1", "fsync=off", "shared_buffers=1GB", "include=other.conf"] {
        let output = cluster.run_command(&["database", "create", "bad", "--set", setting]).await;
        let name = setting.split('=').next().unwrap();
        assert!(output.exit_code != Some(0) && output.stderr.contains(name), "{setting}: {output:?}");
    }
    cluster.create_database("shop", &["--set", "custom.note=it's # text"]).await;
    assert_eq!(cluster.run_sql("shop", "SHOW custom.note").await, "it's # text");
    let message = cluster.expect_failure(2, &["database", "update", "shop", "--set", "no_such_setting=1"]).await;
    assert!(message.ends_with(r#"settings: unrecognized configuration parameter "no_such_setting""#), "{message}");
    cluster.run_json(&["database", "update", "shop", "--set", "work_mem=9MB"]).await;
    wait_until("the setting is reloaded", async || cluster.run_sql("shop", "SHOW work_mem").await == "9MB").await;
}

#[tokio::test]
async fn database_setting_repairs_a_fatal_alter_system() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster
        .run_sql("shop", "ALTER SYSTEM SET shared_preload_libraries = absent; ALTER SYSTEM SET work_mem = '7MB'")
        .await;
    cluster.run_json(&["database", "update", "shop", "--set", "shared_preload_libraries="]).await;
    interrupt_server(&cluster, "shop", Signal::KILL).await;
    assert_eq!(cluster.run_sql("shop", "SHOW shared_preload_libraries; SHOW work_mem").await, "7MB");
}

#[tokio::test]
async fn direct_connection_requires_the_password() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", "SELECT 1").await;
    let uri = cluster.get_compute("shop").await.unwrap().direct_uri;
    connect_to_uri(&uri).await.unwrap().simple_query("SELECT 1").await.unwrap();
    let error = connect_to_uri(&uri.replace('@', "x@")).await.unwrap_err();
    assert_eq!(error.code(), Some(&tokio_postgres::error::SqlState::INVALID_PASSWORD));
}

#[tokio::test]
async fn restored_server_loads_its_parents_hot_set() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let setup = "CREATE TABLE items AS SELECT n, repeat('x', 1000) FROM generate_series(1, 20000) n";
    cluster.run_sql("shop", setup).await;
    let read_metric = async |name| cluster.read_metric(Role::ComputeAgent, name).await;
    wait_until("a hot set has the table", async || read_metric("branchline_published_hot_pages_total").await > 2500.0)
        .await;

    cluster.run_json(&["branch", "create", "shop/copy"]).await;
    cluster.run_sql("shop/copy", "SELECT 1").await;
    wait_until("the copy is warm", async || read_metric("branchline_warmed_pages_total").await > 1000.0).await;
    assert_eq!(cluster.run_sql("shop/copy", "SELECT sum(n) FROM items").await, "200010000");
}

#[tokio::test]
async fn restore_avoids_its_sources_host_and_can_route_before_warming() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let lsn = cluster.run_sql("shop", "CREATE TABLE items AS SELECT 1; SELECT pg_current_wal_flush_lsn()").await;
    cluster.run_sql("shop", "DROP TABLE items").await;
    let source_node = cluster.get_compute("shop").await.unwrap().node;
    let restore = ["restore", "shop", "--at-lsn", &lsn, "--route", "reads", "--max-warming-wait"];
    // The third restore finds fewer servers on the source's host than on the other.
    for wait in ["0s", "50ms", "60s"] {
        let branch = cluster.run_json(&[&restore[..], &[wait]].concat()).await;
        assert_ne!(get_text(&branch["compute"]["node"]), source_node);
        let client = connect_to_uri(&cluster.get_endpoint_uri("shop", "reads").await).await.unwrap();
        client.query_one("TABLE items", &[]).await.unwrap();
    }
    let output = cluster.run_command(&[&restore[..], &["2m"]].concat()).await;
    assert!(output.exit_code != Some(0) && output.stderr.contains("exceeds 60s"), "{output:?}");
}
