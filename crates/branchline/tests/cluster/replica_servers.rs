//! The servers of read replicas. The tests connect to them directly, so that no gateway can hide a failure by falling back to
//! the primary.

use std::sync::atomic::{AtomicBool, Ordering};

use branchline_metadata::records::{ComputeState, ComputeStatusRecord, ReaderPinRecord};
use branchline_types::{ComputeId, Lsn};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::process::{Pid, kill_process};
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::access_rules::is_login_allowed;
use crate::harness::*;
use crate::swap::{Writers, create_accounts};

const COUNT_WRONG_BALANCES: &str = "SELECT count(*) FILTER (WHERE balance <> coalesce(entry_count, 0)) FROM accounts
    LEFT JOIN (SELECT account id, count(*) entry_count FROM entries GROUP BY 1) USING (id)";

struct ReplicaServer {
    id: ComputeId,
    node: String,
    pid: u32,
    address: String,
    uri: String,
}

impl ReplicaServer {
    async fn create(cluster: &TestCluster, endpoint: &str, earlier_pids: &[u32]) -> Self {
        cluster.run_json(&["endpoint", "create", "shop", endpoint, "--replicas=1"]).await;
        Self::find_new(cluster, earlier_pids).await
    }

    async fn find_new(cluster: &TestCluster, earlier_pids: &[u32]) -> Self {
        let (metadata, uri) = (cluster.open_metadata(), cluster.get_uri("shop").await);
        let mut found = None;
        wait_until("a new replica serves", async || {
            for status in metadata.list_records::<ComputeStatusRecord>(&()).await.unwrap() {
                if let ComputeState::Replica { address, pid, .. } = status.state.clone()
                    && !earlier_pids.contains(&pid)
                {
                    let uri = format!("{}@{address}/postgres", uri.split_once('@').unwrap().0);
                    found = Some(Self { id: status.id, node: status.node.to_string(), pid, address, uri });
                }
            }
            found.is_some()
        })
        .await;
        found.unwrap()
    }

    async fn open_session(&self) -> Client {
        let mut session = None;
        wait_until("the replica accepts a login", async || {
            match connect_to_uri(&self.uri).await {
                Ok(client) => session = Some(client),
                Err(error) => assert_eq!(get_sql_state(&error), "BL001", "{error:?}"),
            }
            session.is_some()
        })
        .await;
        session.unwrap()
    }
}

fn get_sql_state(error: &tokio_postgres::Error) -> &str {
    error.code().map_or("", |state| state.code())
}

/// Returns the first column of the last row.
async fn try_query(client: &Client, sql: &str) -> Result<String, tokio_postgres::Error> {
    let get_value = |message| match message {
        SimpleQueryMessage::Row(row) => Some(row.get(0).unwrap_or_default().to_owned()),
        _ => None,
    };
    Ok(client.simple_query(sql).await?.into_iter().rev().find_map(get_value).unwrap_or_default())
}

async fn query_value(client: &Client, sql: &str) -> String {
    try_query(client, sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"))
}

/// Reads each commit on `reader` right after its acknowledgement, until `operation` ends.
async fn check_reads_during(cluster: &TestCluster, reader: &Client, operation: impl Future<Output = ()>) {
    let (writer, is_finished) = (cluster.connect_to_branch("shop").await, AtomicBool::new(false));
    let check_reads = async {
        let mut read_count = 0;
        while read_count < 200 || !is_finished.load(Ordering::Relaxed) {
            let value = query_value(&writer, "UPDATE counter SET value = value + 1 RETURNING value").await;
            assert_eq!(query_value(reader, "SELECT value FROM counter").await, value);
            read_count += 1;
        }
    };
    tokio::join!(check_reads, async {
        operation.await;
        is_finished.store(true, Ordering::Relaxed);
    });
}

/// Requests of random lengths arrive on `reader` while earlier ones wait, or are partly received.
async fn check_pipelined_reads(cluster: &TestCluster, reader: &Client) {
    let check_reads = async |seed| {
        let (writer, mut random) = (cluster.connect_to_branch("shop").await, StdRng::seed_from_u64(seed));
        for _ in 0..200 {
            let value = query_value(&writer, "UPDATE counter SET value = value + 1 RETURNING value").await;
            let padding = " ".repeat(random.random_range(0..30_000) >> random.random_range(0..8));
            let query = format!("SELECT value >= {value} FROM counter{padding}");
            assert_eq!(query_value(reader, &query).await, "t", "seed={seed} value={value}");
        }
    };
    futures::future::join_all((0..4).map(check_reads)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_session_reads_every_commit_through_swaps_and_a_crash() {
    let cluster = TestCluster::start().await;
    create_accounts(&cluster, "16MB").await;
    cluster.run_sql("shop", "CREATE TABLE counter WITH (vacuum_truncate = off) AS SELECT 0 AS value").await;
    let mut writers = Writers::start(&cluster, true).await;
    let replica = ReplicaServer::create(&cluster, "reports", &[]).await;
    let list_pins = async || cluster.open_metadata().list_records::<ReaderPinRecord>(&()).await.unwrap();
    assert!(list_pins().await.iter().any(|pin| pin.holder == replica.id));
    let (reader, report) = (replica.open_session().await, replica.open_session().await);
    check_pipelined_reads(&cluster, &reader).await;
    check_reads_during(&cluster, &reader, async {
        for _ in 0..3 {
            cluster.run_json(&["swap", "shop"]).await;
            writers.wait_for_commits().await;
            // The table exceeds the cache, so the scan fetches pages while replay changes them.
            assert_eq!(query_value(&report, COUNT_WRONG_BALANCES).await, "0");
        }
    })
    .await;

    let open_writer = cluster.connect_to_branch("shop").await;
    open_writer.batch_execute("BEGIN; UPDATE counter SET value = -1").await.unwrap();
    let primary_pid = cluster.get_compute("shop").await.unwrap().pid;
    signal_process_tree(primary_pid as i32, Signal::KILL);
    let has_restarted = async || cluster.get_compute("shop").await.is_some_and(|compute| compute.pid != primary_pid);
    wait_until("the primary has restarted", has_restarted).await;
    assert_eq!(query_value(&reader, "SELECT value > 0 FROM counter").await, "t");
    check_reads_during(&cluster, &reader, writers.wait_for_commits()).await;
    assert_eq!(query_value(&report, COUNT_WRONG_BALANCES).await, "0");
    let lsn: Lsn = query_value(&reader, "SELECT pg_last_wal_replay_lsn()").await.parse().unwrap();
    writers.stop_and_verify(&cluster).await;
    query_value(&report, "SELECT bt_index_check('accounts_pkey', true), bt_index_check('entries_pkey', true)").await;
    let has_advanced = async || list_pins().await.iter().any(|pin| pin.holder == replica.id && pin.lsn >= lsn);
    wait_until("the replica's pin has advanced", has_advanced).await;

    // Stock PostgreSQL would pause its replay here.
    cluster.run_json(&["database", "update", "shop", "--set=max_connections=450"]).await;
    cluster.run_json(&["swap", "shop"]).await;
    let reader = ReplicaServer::find_new(&cluster, &[replica.pid]).await.open_session().await;
    assert_eq!(query_value(&reader, "SHOW max_connections").await, "450");
}

#[tokio::test]
async fn replica_refuses_what_it_cannot_answer_exactly() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let setup = "CREATE TABLE items (id serial); CREATE UNLOGGED TABLE scratch AS SELECT 1 AS id;
        CREATE ROLE analyst LOGIN PASSWORD '0';
        CREATE PROCEDURE insert_items() LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..100 LOOP
            BEGIN INSERT INTO items DEFAULT VALUES; EXCEPTION WHEN OTHERS THEN END;
        END LOOP; END $$;
        BEGIN; CALL insert_items(); PREPARE TRANSACTION 'prepared';";
    cluster.run_sql("shop", setup).await;
    // Both transactions have more subtransactions than a list of running transactions holds.
    let writer = cluster.connect_to_branch("shop").await;
    writer.batch_execute("BEGIN; CALL insert_items(); SELECT pg_switch_wal()").await.unwrap();
    let replica = ReplicaServer::create(&cluster, "reports", &[]).await;
    let reader = replica.open_session().await;
    for (statement, expected_count) in [("", "0"), ("COMMIT", "100"), ("COMMIT PREPARED 'prepared'", "200")] {
        writer.batch_execute(statement).await.unwrap();
        assert_eq!(query_value(&reader, "SELECT count(*) FROM items").await, expected_count);
    }

    for statement in [
        "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; SELECT 1",
        "SELECT * FROM scratch",
        "COPY scratch TO '/dev/null'",
        "SELECT pg_advisory_lock(1)",
        "SELECT pg_try_advisory_xact_lock_shared(1, 2)",
        "LISTEN changes",
        "SELECT last_value FROM items_id_seq",
        "SELECT last_value FROM pg_sequences",
        "SELECT pg_current_wal_lsn()",
    ] {
        let error = try_query(&reader, statement).await.expect_err(statement);
        assert!(error.as_db_error().unwrap().message().contains("read replica"), "{statement}: {error:?}");
    }

    for number in 1..20 {
        let change = format!("ALTER ROLE analyst PASSWORD '{number}'; CREATE TABLE new_{number} AS SELECT {number}");
        writer.batch_execute(&change).await.unwrap();
        let old_uri = format!("postgresql://analyst:{}@{}/postgres", number - 1, replica.address);
        let query = format!("TABLE new_{number}");
        let (login, value) = tokio::join!(connect_to_uri(&old_uri), query_value(&reader, &query));
        assert!(["28P01", "BL001"].contains(&get_sql_state(&login.unwrap_err())));
        assert_eq!(value, number.to_string());
    }

    let startup_pid = query_value(&reader, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'startup'").await;
    let startup_pid = Pid::from_raw(startup_pid.parse().unwrap()).unwrap();
    kill_process(startup_pid, Signal::STOP).unwrap();
    writer.batch_execute("DELETE FROM items").await.unwrap();
    let (row_count, ()) = tokio::join!(query_value(&reader, "SELECT count(*) FROM items"), async {
        assert_eq!(get_sql_state(&connect_to_uri(&replica.uri).await.unwrap_err()), "BL001");
        kill_process(startup_pid, Signal::CONT).unwrap();
    });
    assert_eq!(row_count, "0");

    // The primary still runs and the replica has all of its WAL, but nothing proves that no successor exists.
    cluster.kill_nodes(&["log-server-1", "log-server-2"]).await;
    let is_refused = async || connect_to_uri(&replica.uri).await.is_err_and(|error| get_sql_state(&error) == "BL001");
    wait_until("the primary's lease has expired", is_refused).await;
    assert_eq!(get_sql_state(&try_query(&reader, "SELECT 1").await.unwrap_err()), "57P01");
}

#[tokio::test]
async fn report_keeps_its_rows_through_a_swap_and_delays_no_other_endpoint() {
    const COUNT_DEAD_ROWS: &str = "VACUUM (TRUNCATE off) items; SELECT dead_tuple_count FROM pgstattuple('items')";
    let cluster = TestCluster::start_with_arguments(&["--compute-agents=3"]).await;
    cluster.create_database("shop", &["--set=archive_mode=on", "--set=archive_command=true"]).await;
    let setup = "CREATE TABLE items AS SELECT 1 AS value FROM generate_series(1, 1000); CREATE EXTENSION pgstattuple";
    cluster.run_sql("shop", setup).await;
    let replica = ReplicaServer::create(&cluster, "reports", &[]).await;
    let reader = ReplicaServer::create(&cluster, "lookups", &[replica.pid]).await.open_session().await;
    let report = replica.open_session().await;
    let begin_report = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sum(value) FROM items";
    assert_eq!(query_value(&report, begin_report).await, "1000");
    assert_eq!(cluster.run_sql("shop", &format!("UPDATE items SET value = 2; {COUNT_DEAD_ROWS}")).await, "1000");
    // With an archiver, this branch takes a timeline's number, which the swap then skips.
    cluster.run_json(&["branch", "create", "shop/other"]).await;
    cluster.run_sql("shop/other", "SELECT").await;
    cluster.run_json(&["swap", "shop"]).await;
    assert_eq!(cluster.run_sql("shop", COUNT_DEAD_ROWS).await, "1000");
    assert_eq!(query_value(&report, "SELECT sum(value) FROM items").await, "1000");
    report.batch_execute("COMMIT").await.unwrap();
    let has_no_dead_rows = async || cluster.run_sql("shop", COUNT_DEAD_ROWS).await == "0";
    wait_until("vacuum has removed the rows of the report", has_no_dead_rows).await;

    // The report's next request waits for replay, which waits for the report's lock.
    assert_eq!(query_value(&report, begin_report).await, "2000");
    let writer = cluster.connect_to_branch("shop").await;
    writer.batch_execute("ALTER TABLE items ADD added int DEFAULT 3").await.unwrap();
    let (result, sum) =
        tokio::join!(try_query(&report, "SELECT 1"), query_value(&reader, "SELECT sum(added) FROM items"));
    let error = result.unwrap_err();
    assert!(error.is_closed() || get_sql_state(&error) == "40001", "{error:?}");
    assert_eq!(sum, "3000");

    let report = replica.open_session().await;
    assert_eq!(query_value(&report, begin_report).await, "2000");
    assert_eq!(cluster.run_sql("shop", &format!("UPDATE items SET value = 3; {COUNT_DEAD_ROWS}")).await, "1000");
    cluster.kill_nodes(&[&replica.node]).await;
    wait_until("the feedback of the lost replica has expired", has_no_dead_rows).await;
}

#[tokio::test]
async fn replica_outlasts_a_clean_stop_and_becomes_the_primary() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--set=autovacuum_naptime=1"]).await;
    cluster.run_sql("shop", "CREATE TABLE counter AS SELECT 0 AS value").await;
    let replica = ReplicaServer::create(&cluster, "reports", &[]).await;
    let reader = replica.open_session().await;
    cluster.run_sql("shop", "ALTER SYSTEM SET work_mem = '5MB'").await;
    wait_until("the replica has the setting", async || query_value(&reader, "SHOW work_mem").await == "5MB").await;

    // Replay cancels this request for its lock, and the gateway repeats it.
    let client = connect_to_uri(&cluster.get_endpoint_uri("shop", "reports").await).await.unwrap();
    let is_on_replica = async || query_value(&client, "SELECT pg_is_in_recovery()").await == "t";
    wait_until("the gateway uses the replica", is_on_replica).await;
    let report = "SELECT value FROM counter, pg_sleep(CASE value WHEN 0 THEN 600 END)";
    let (value, ()) = tokio::join!(query_value(&client, report), async {
        let count_sleepers = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
        wait_until("the report runs", async || query_value(&reader, count_sleepers).await == "1").await;
        cluster.run_sql("shop", "BEGIN; LOCK counter; UPDATE counter SET value = 1; COMMIT").await;
    });
    assert_eq!(value, "1");

    let setup = "CREATE TABLE emptied AS SELECT generate_series(1, 10000); DELETE FROM emptied;
        CREATE ROLE analyst LOGIN PASSWORD 'secret'";
    cluster.run_sql("shop", setup).await;
    let is_vacuumed =
        "SELECT autovacuum_count > 0 AND n_dead_tup = 0 FROM pg_stat_user_tables WHERE relname = 'emptied'";
    wait_until("autovacuum has emptied the table", async || cluster.run_sql("shop", is_vacuumed).await == "t").await;
    assert_eq!(query_value(&reader, "SELECT pg_relation_size('emptied') > 0").await, "t");

    let rules_path = cluster.get_directory().join("rules.conf");
    std::fs::write(&rules_path, "host all all 127.0.0.1/32 scram-sha-256").unwrap();
    cluster.run_json(&["database", "access-rules", "shop", "--file", rules_path.to_str().unwrap()]).await;
    let is_refused = async || !is_login_allowed(&replica.uri, "analyst", "postgres", "127.0.0.2").await;
    wait_until("the replica refuses direct logins from other hosts", is_refused).await;

    let primary_node = cluster.get_compute("shop").await.unwrap().node;
    cluster.run_json(&["swap", "shop", "--to", &primary_node]).await;
    // A fast shutdown must also end the process that holds the replica's xmin.
    let primary_pid = cluster.get_compute("shop").await.unwrap().pid;
    kill_process(Pid::from_raw(primary_pid as i32).unwrap(), Signal::INT).unwrap();
    let has_restarted = async || cluster.get_compute("shop").await.is_some_and(|compute| compute.pid != primary_pid);
    wait_until("the primary has restarted", has_restarted).await;
    check_reads_during(&cluster, &reader, async {}).await;

    let expected_value = query_value(&reader, "SELECT value + 1 FROM counter").await;
    cluster.kill_nodes(&[&primary_node]).await;
    let is_promoted = async || cluster.get_compute("shop").await.is_some_and(|compute| compute.node == replica.node);
    wait_until("the branch has failed over", is_promoted).await;
    assert_eq!(cluster.get_compute("shop").await.unwrap().pid, replica.pid);
    assert_eq!(cluster.run_sql("shop", "UPDATE counter SET value = value + 1 RETURNING value").await, expected_value);
    assert_eq!(cluster.run_sql("shop", "SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)").await, "00000003");
}
