//! Replacement of a running server.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::Duration;

use branchline_local_cluster::Role;
use branchline_runtime::install_previous_postgres;
use tokio::task::JoinSet;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::compute::{STATISTICS_QUERY, STATISTICS_SETUP};
use crate::harness::*;

const ACCOUNT_COUNT: i32 = 60_000;
const WRITER_COUNT: i32 = 4;

/// Each transaction adds one to an account and records that in `entries`, so the two tables check each other.
pub async fn create_accounts(cluster: &TestCluster, cache_size: &str) {
    cluster.create_database("shop", &["--cache-size", cache_size, "--shards", "3"]).await;
    let setup = format!(
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int, padding text);
        INSERT INTO accounts SELECT id, 0, repeat('x', 500) FROM generate_series(1, {ACCOUNT_COUNT}) id;
        CREATE TABLE entries (writer int, number bigint, account int, PRIMARY KEY (writer, number));
        CREATE EXTENSION amcheck;"
    );
    cluster.run_sql("shop", &setup).await;
}

pub struct Writers {
    tasks: JoinSet<Vec<(i32, i64)>>,
    commit_count: Arc<AtomicI64>,
    is_stopping: Arc<AtomicBool>,
}

impl Writers {
    /// Unless `may_reconnect`, any error fails the test.
    pub async fn start(cluster: &TestCluster, may_reconnect: bool) -> Self {
        let mut writers = Self { tasks: JoinSet::new(), commit_count: Arc::default(), is_stopping: Arc::default() };
        let uri = cluster.get_endpoint_uri("shop", "writes").await;
        for writer in 0..WRITER_COUNT {
            let uri = uri.clone();
            let commit_count = writers.commit_count.clone();
            let is_stopping = writers.is_stopping.clone();
            writers.tasks.spawn(async move {
                let mut acknowledged = Vec::new();
                let mut number = 0i64;
                let mut write_entries = async || {
                    let client = connect_to_uri(&uri).await?;
                    let statement = "WITH updated AS (UPDATE accounts SET balance = balance + 1 WHERE id = $3)
                        INSERT INTO entries VALUES ($1, $2, $3)";
                    let statement = client.prepare(statement).await?;
                    while !is_stopping.load(Ordering::Relaxed) {
                        number += 1;
                        let account = ((number * 7919 + i64::from(writer) * 13) % i64::from(ACCOUNT_COUNT)) as i32 + 1;
                        client.execute(&statement, &[&writer, &number, &account]).await?;
                        acknowledged.push((writer, number));
                        commit_count.fetch_add(1, Ordering::Relaxed);
                    }
                    Ok::<_, tokio_postgres::Error>(())
                };
                while let Err(error) = write_entries().await {
                    assert!(may_reconnect, "writer {writer} failed: {error:?}");
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
                acknowledged
            });
        }
        writers.wait_for_commits().await;
        writers
    }

    pub async fn wait_for_commits(&mut self) {
        let expected_count = self.commit_count.load(Ordering::Relaxed) + 200;
        wait_until("the writers have committed", async || {
            self.tasks.try_join_next().transpose().unwrap();
            self.commit_count.load(Ordering::Relaxed) >= expected_count
        })
        .await;
    }

    /// Checks the server's pages, and storage's through a new branch.
    pub async fn stop_and_verify(self, cluster: &TestCluster) {
        self.is_stopping.store(true, Ordering::Relaxed);
        let (writers, numbers): (Vec<_>, Vec<_>) = self.tasks.join_all().await.into_iter().flatten().unzip();
        cluster.run_json(&["branch", "create", "shop/copy"]).await;
        for branch in ["shop", "shop/copy"] {
            let lost = "SELECT * FROM unnest($1::int[], $2::bigint[]) EXCEPT SELECT writer, number FROM entries";
            let lost = cluster.connect_to_branch(branch).await.query(lost, &[&writers, &numbers]).await.unwrap();
            assert_eq!(lost.len(), 0, "{branch} lost acknowledged commits");
            let check = "SELECT count(*), count(*) FILTER (WHERE balance <> coalesce(entry_count, 0)) FROM accounts
                    LEFT JOIN (SELECT account id, count(*) entry_count FROM entries GROUP BY 1) USING (id);
                SELECT bt_index_parent_check('accounts_pkey', true), bt_index_parent_check('entries_pkey', true);";
            assert_eq!(cluster.run_sql(branch, check).await, format!("{ACCOUNT_COUNT}|0\n|"), "on {branch}");
        }
    }
}

/// Waits for a swap's hot standby, and connects to it directly.
async fn connect_to_standby(cluster: &TestCluster, primary_uri: &str) -> Client {
    let mut client = None;
    wait_until("a standby accepts connections", async || {
        let agents = cluster.list_nodes().into_iter().filter(|node| node.role == Role::ComputeAgent);
        let servers =
            agents.flat_map(|agent| std::fs::read_dir(agent.data_directory.join("servers")).unwrap().flatten());
        let mut standbys =
            servers.map(|entry| entry.path().join("data")).filter(|data| data.join("standby.signal").exists());
        let lock_file = standbys.next().and_then(|data| std::fs::read_to_string(data.join("postmaster.pid")).ok());
        if let Some(port) = lock_file.as_ref().and_then(|text| text.lines().nth(3)) {
            let prefix = primary_uri.rsplit_once(':').unwrap().0;
            client = connect_to_uri(&format!("{prefix}:{port}/postgres?options=-c%20branchline.accepts_standby%3Don"))
                .await
                .ok();
        }
        client.is_some()
    })
    .await;
    client.unwrap()
}

async fn count_items(client: &Client) -> i64 {
    client.query_one("SELECT count(*) FROM items", &[]).await.unwrap().get(0)
}

#[tokio::test(flavor = "multi_thread")]
async fn swaps_with_a_tiny_cache_lose_no_change_and_no_connection() {
    let cluster = TestCluster::start().await;
    create_accounts(&cluster, "16MB").await;
    let mut writers = Writers::start(&cluster, false).await;
    for _ in 0..3 {
        let old_pid = cluster.get_compute("shop").await.unwrap().pid;
        assert_ne!(cluster.run_json(&["swap", "shop"]).await["compute"]["pid"], old_pid);
        writers.wait_for_commits().await;
    }
    writers.stop_and_verify(&cluster).await;
}

/// Digests what the WAL determines of each page of `relation`: its LSN and, for a table, its tuples without hint bits.
async fn list_page_digests(client: &Client, relation: &str, is_table: bool) -> Vec<String> {
    let sql = "SELECT concat_ws(' ', block, lsn, lower, CASE WHEN $2 THEN
            (SELECT md5(string_agg(concat_ws(' ', lp, lp_flags, t_xmin, t_xmax, t_data), ',')) FROM heap_page_items(page))
        END)
        FROM generate_series(0, pg_relation_size($1::text) / 8192 - 1) block, get_raw_page($1, block) page, page_header(page)
        WHERE lsn > '0/0' ORDER BY block";
    client.query(sql, &[&relation, &is_table]).await.unwrap().iter().map(|row| row.get(0)).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn standby_that_fetches_during_replay_has_the_primarys_pages() {
    let cluster = TestCluster::start().await;
    create_accounts(&cluster, "16MB").await;
    cluster
        .run_sql("shop", "CREATE EXTENSION pageinspect; ALTER SYSTEM SET autovacuum = off; SELECT pg_reload_conf()")
        .await;
    let mut writers = Writers::start(&cluster, false).await;
    let blocker = cluster.connect_to_branch("shop").await;
    let primary_uri = cluster.get_compute("shop").await.unwrap().direct_uri;
    blocker.batch_execute("BEGIN; SELECT pg_current_xact_id()").await.unwrap();
    let compare_pages = async {
        for _ in 0..10 {
            let standby = connect_to_standby(&cluster, &primary_uri).await;
            // Replay may cancel this scan, which only has to fetch and evict pages.
            let scan = standby.batch_execute("SELECT sum(balance) FROM accounts");
            let _ = tokio::join!(scan, writers.wait_for_commits());
        }
        writers.stop_and_verify(&cluster).await;
        let primary = connect_to_uri(&primary_uri).await.unwrap();
        let standby = connect_to_standby(&cluster, &primary_uri).await;
        // This commit follows every change of the compared pages, including the pruning by the reads above.
        primary.batch_execute("CREATE TABLE items AS SELECT 1").await.unwrap();
        wait_until("the standby has replayed it", async || standby.batch_execute("TABLE items").await.is_ok()).await;
        for (relation, is_table) in
            [("accounts", true), ("entries", true), ("accounts_pkey", false), ("entries_pkey", false)]
        {
            let expected = list_page_digests(&primary, relation, is_table).await;
            assert!(!expected.is_empty());
            assert_eq!(list_page_digests(&standby, relation, is_table).await, expected, "{relation}");
        }
        blocker.batch_execute("COMMIT").await.unwrap();
    };
    tokio::join!(cluster.run_json(&["swap", "shop"]), compare_pages);
}

#[tokio::test(flavor = "multi_thread")]
async fn replacement_follows_a_bulk_update() {
    let cluster = TestCluster::start().await;
    create_accounts(&cluster, "16MB").await;
    let client = cluster.connect_to_branch("shop").await;
    let primary_uri = cluster.get_compute("shop").await.unwrap().direct_uri;
    client.batch_execute("BEGIN; SELECT pg_current_xact_id()").await.unwrap();
    let update_during_swap = async {
        connect_to_standby(&cluster, &primary_uri).await;
        let statements = "UPDATE accounts SET padding = repeat('y', 600); CREATE INDEX ON accounts (padding); COMMIT";
        client.batch_execute(statements).await.unwrap();
    };
    tokio::join!(cluster.run_json(&["swap", "shop"]), update_during_swap);
    let updated_count = cluster.run_sql("shop", "SELECT count(*) FROM accounts WHERE padding = repeat('y', 600)").await;
    assert_eq!(updated_count, ACCOUNT_COUNT.to_string());
    Writers::start(&cluster, false).await.stop_and_verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replacement_that_falls_behind_restarts_at_the_head_of_the_log() {
    let cluster = TestCluster::start().await;
    create_accounts(&cluster, "64MB").await;
    let writers = Writers::start(&cluster, false).await;
    let blocker = cluster.connect_to_branch("shop").await;
    let primary_uri = cluster.get_compute("shop").await.unwrap().direct_uri;
    blocker.batch_execute("BEGIN; SELECT pg_current_xact_id()").await.unwrap();
    let pause_replay = async {
        let standby = connect_to_standby(&cluster, &primary_uri).await;
        standby.batch_execute("SELECT pg_wal_replay_pause()").await.unwrap();
        wait_until("the paused standby has ended", async || standby.is_closed()).await;
        blocker.batch_execute("COMMIT").await.unwrap();
    };
    tokio::join!(cluster.run_json(&["swap", "shop"]), pause_replay);
    writers.stop_and_verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn swap_moves_between_minor_releases() {
    let previous_release = install_previous_postgres().unwrap();
    let current_release = branchline_runtime::install_postgres().unwrap();
    let cluster = TestCluster::start().await;
    create_accounts(&cluster, "64MB").await;
    let mut writers = Writers::start(&cluster, false).await;
    let client = cluster.connect_to_branch("shop").await;
    for (release, expected_version) in [(previous_release, "180004"), (current_release, "180006")] {
        cluster.run_json(&["swap", "shop", "--postgres", release.get_prefix().to_str().unwrap()]).await;
        assert_eq!(client.query_one("SHOW server_version_num", &[]).await.unwrap().get::<_, &str>(0), expected_version);
        cluster.run_sql("shop", "VACUUM accounts").await;
        writers.wait_for_commits().await;
    }
    writers.stop_and_verify(&cluster).await;
}

#[tokio::test]
async fn another_major_version_is_refused() {
    use std::os::unix::fs::PermissionsExt;

    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let client = cluster.connect_to_branch("shop").await;
    let prefix = branchline_runtime::create_postgres_temp_directory().unwrap();
    let program = prefix.path().join("bin/postgres");
    std::fs::create_dir(prefix.path().join("bin")).unwrap();
    std::fs::write(&program, "#!/bin/sh\necho 'postgres (PostgreSQL) 17.4'\n").unwrap();
    std::fs::set_permissions(&program, PermissionsExt::from_mode(0o755)).unwrap();
    let message = cluster.expect_failure(3, &["swap", "shop", "--postgres", prefix.path().to_str().unwrap()]).await;
    assert!(message.contains("17.4"), "{message}");
    client.simple_query("SELECT 1").await.unwrap();
}

#[tokio::test]
async fn transaction_that_spans_the_standbys_start_becomes_visible_whole() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", "CREATE TABLE items (id int)").await;
    let client = cluster.connect_to_branch("shop").await;
    let inserts = "SAVEPOINT step; INSERT INTO items VALUES (1); RELEASE step;".repeat(100);
    client
        .batch_execute(&format!("BEGIN; {inserts} SAVEPOINT step; INSERT INTO items VALUES (2); ROLLBACK TO step"))
        .await
        .unwrap();
    let primary_uri = cluster.get_compute("shop").await.unwrap().direct_uri;

    let commit_during_swap = async {
        let old_snapshot = connect_to_standby(&cluster, &primary_uri).await;
        old_snapshot.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").await.unwrap();
        assert_eq!(count_items(&old_snapshot).await, 0);
        cluster.run_sql("shop", "ALTER SYSTEM SET work_mem = '7MB'").await;
        client.batch_execute("COMMIT").await.unwrap();
        old_snapshot
    };
    let (_, old_snapshot) = tokio::join!(cluster.run_json(&["swap", "shop"]), commit_during_swap);
    assert_eq!(count_items(&client).await, 100);
    assert_eq!(count_items(&old_snapshot).await, 0);
    assert_eq!(cluster.run_sql("shop", "SHOW work_mem").await, "7MB");
}

#[tokio::test]
async fn open_transaction_blocks_a_swap_unless_forced() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", "CREATE TABLE items (id int)").await;
    let blocker_uri = cluster.get_uri("shop").await + "&application_name=report";
    let blocker = connect_to_uri(&blocker_uri).await.unwrap();
    let other = cluster.connect_to_branch("shop").await;
    blocker.batch_execute("BEGIN; INSERT INTO items VALUES (1)").await.unwrap();
    let pid = cluster.get_compute("shop").await.unwrap().pid;

    // On a loaded machine a short timeout can expire while the replacement is still starting.
    let names_blocker =
        async || cluster.expect_failure(3, &["swap", "shop", "--timeout", "3s"]).await.contains("report");
    wait_until("a swap names its blocker", names_blocker).await;
    assert_eq!(cluster.get_compute("shop").await.unwrap().pid, pid);
    assert_eq!(count_items(&blocker).await, 1);

    cluster.run_json(&["swap", "shop", "--force"]).await;
    let error = blocker.batch_execute("COMMIT").await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::T_R_SERIALIZATION_FAILURE), "{error:?}");
    assert_eq!(count_items(&blocker).await, 0);
    assert_eq!(count_items(&other).await, 0);
}

#[tokio::test]
async fn swap_keeps_statistics() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", STATISTICS_SETUP).await;
    cluster.run_json(&["swap", "shop"]).await;
    assert_eq!(cluster.run_sql("shop", STATISTICS_QUERY).await, "100|30");
}

#[tokio::test]
async fn prepared_transaction_keeps_its_rows_and_locks_across_swaps() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let setup = "CREATE TABLE items (id int); CREATE TABLE dropped (id int);
        BEGIN; INSERT INTO items VALUES (1); SAVEPOINT step; INSERT INTO items VALUES (2); DROP TABLE dropped;
        PREPARE TRANSACTION 'pending'";
    cluster.run_sql("shop", setup).await;
    let client = cluster.connect_to_branch("shop").await;
    for _ in 0..2 {
        cluster.run_json(&["swap", "shop"]).await;
        assert_eq!(count_items(&client).await, 0);
        let error = client.batch_execute("SELECT 1; LOCK dropped IN ACCESS SHARE MODE NOWAIT").await.unwrap_err();
        assert_eq!(error.code(), Some(&SqlState::LOCK_NOT_AVAILABLE));
    }
    client.batch_execute("COMMIT PREPARED 'pending'").await.unwrap();
    assert_eq!(count_items(&client).await, 2);
}

#[tokio::test]
async fn swap_moves_unlogged_rows_and_applies_a_lowered_limit() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", "CREATE UNLOGGED TABLE items AS SELECT 1").await;
    cluster.run_json(&["swap", "shop"]).await;
    assert_eq!(cluster.run_sql("shop", "TABLE items; ALTER SYSTEM SET max_connections = 50").await, "1");

    cluster.run_json(&["swap", "shop", "--force"]).await;
    let check = "SHOW max_connections; INSERT INTO items VALUES (2); TABLE items";
    assert_eq!(cluster.run_sql("shop", check).await, "50\n1\n2");
}

#[tokio::test]
async fn swap_replaces_a_hung_server() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", "CREATE TABLE items AS SELECT 1").await;
    let pid = cluster.get_compute("shop").await.unwrap().pid;
    signal_process_tree(pid as i32, Signal::STOP);
    assert_ne!(cluster.run_json(&["swap", "shop"]).await["compute"]["pid"], pid);
    assert_eq!(cluster.run_sql("shop", "INSERT INTO items VALUES (2); SELECT count(*) FROM items").await, "2");
}

#[tokio::test(flavor = "multi_thread")]
async fn node_failure_during_a_swap_leaves_one_writer_and_every_commit() {
    let cluster = TestCluster::start_with_arguments(&["--controllers", "2"]).await;
    create_accounts(&cluster, "64MB").await;
    let mut writers = Writers::start(&cluster, true).await;
    for target_index in 0..3 {
        let mut primary = None;
        wait_until("the branch has a server", async || {
            primary = cluster.get_compute("shop").await;
            primary.is_some()
        })
        .await;
        let primary = primary.unwrap();
        let other_agent = cluster.list_node_names(Role::ComputeAgent).into_iter().find(|name| *name != primary.node);
        let target_node = [other_agent.unwrap(), primary.node, "controller-1".to_owned()][target_index].clone();
        // The open transaction keeps the swap from finishing before the fault, and its end races with the fault.
        let blocker = cluster.connect_to_branch("shop").await;
        blocker.batch_execute("BEGIN; SELECT pg_current_xact_id()").await.unwrap();
        let inject_fault = async {
            connect_to_standby(&cluster, &primary.direct_uri).await;
            blocker.batch_execute("COMMIT").await.unwrap();
            cluster.kill_nodes(&[&target_node]).await;
        };
        tokio::join!(cluster.run_command(&["swap", "shop"]), inject_fault);
        cluster.erase_node(&target_node).await;
        cluster.start_node(&target_node).await;
        writers.wait_for_commits().await;
    }
    writers.stop_and_verify(&cluster).await;
}
