//! Transactions that have only read continue after a swap with their locks and settings, on one backend at a time.

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};

use futures::future::join_all;
use serde_json::json;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, IsolationLevel, SimpleQueryMessage};

use crate::harness::*;

const COUNT_QUERY: &str = "SELECT count(*) FROM items";

async fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", "CREATE TABLE items AS SELECT generate_series(1, 10) AS id").await;
    cluster
}

async fn connect_to_endpoint(cluster: &TestCluster, endpoint: &str) -> Client {
    connect_to_uri(&cluster.get_endpoint_uri("shop", endpoint).await).await.unwrap()
}

async fn swap_server(cluster: &TestCluster) {
    let result = cluster.run_json(&["swap", "shop", "--timeout=60s"]).await;
    assert_eq!(result["swap"]["ended_connections"], json!([]), "{result}");
}

/// Returns the first column of each row, separated by spaces.
async fn query_text(client: &Client, sql: &str) -> String {
    let messages = client.simple_query(sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"));
    let values = messages.iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => row.get(0),
        _ => None,
    });
    values.collect::<Vec<_>>().join(" ")
}

async fn assert_error(client: &Client, sql: &str, expected: SqlState) {
    let error = client.batch_execute(sql).await.expect_err(sql);
    assert_eq!(error.code(), Some(&expected), "{sql}: {error:?}");
}

async fn assert_table_is_locked(writer: &Client) {
    assert_error(writer, "DO 'BEGIN LOCK items NOWAIT; TRUNCATE items; END'", SqlState::LOCK_NOT_AVAILABLE).await;
}

async fn stop_sleeping_backend(cluster: &TestCluster, pid: i32) {
    let is_sleeping = format!("SELECT wait_event = 'PgSleep' IS TRUE FROM pg_stat_activity WHERE pid = {pid}");
    wait_until("the statement runs", async || cluster.run_sql("shop", &is_sleeping).await == "t").await;
    signal_process_tree(pid, Signal::STOP);
}

/// Attempts to truncate the table are among the first requests on the new server.
async fn swap_while_truncating(cluster: &TestCluster) {
    let is_done = AtomicBool::new(false);
    let attempt_truncations = async |_| {
        let writer = connect_to_endpoint(cluster, "writes").await;
        while !is_done.load(Ordering::Relaxed) {
            assert_table_is_locked(&writer).await;
        }
    };
    let swap = async {
        swap_server(cluster).await;
        is_done.store(true, Ordering::Relaxed);
    };
    tokio::join!(join_all((0..2).map(attempt_truncations)), swap);
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_transaction_moves_with_its_locks_settings_and_savepoints() {
    let cluster = start_cluster().await;
    for (endpoint, expected_count) in [("reads", "11"), ("writes", "12")] {
        let report = connect_to_endpoint(&cluster, endpoint).await;
        let read_settings = "SELECT concat_ws(' ', current_setting('work_mem'), current_setting('lock_timeout'))";
        query_text(&report, "SET work_mem = '5MB'").await;
        let begin = r#"BEGIN; SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SET LOCAL work_mem = '9MB';
            SET lock_timeout = '7min'; SAVEPOINT "first ""step"""; SAVEPOINT second; RELEASE second;
            SELECT now() FROM items LIMIT 1"#;
        let start_time = query_text(&report, begin).await;
        swap_while_truncating(&cluster).await;
        cluster.run_sql("shop", "INSERT INTO items VALUES (0)").await;
        assert_eq!(query_text(&report, COUNT_QUERY).await, expected_count);
        assert_eq!(query_text(&report, "SELECT now()").await, start_time);
        assert_error(&report, "ROLLBACK TO second", SqlState::S_E_INVALID_SPECIFICATION).await;
        query_text(&report, r#"ROLLBACK TO "first ""step""""#).await;
        assert_eq!(query_text(&report, read_settings).await, "9MB 7min");
        query_text(&report, "COMMIT").await;
        assert_eq!(query_text(&report, read_settings).await, "5MB 7min");
        cluster.run_sql("shop", "DO 'BEGIN LOCK items NOWAIT; END'").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn advisory_lock_never_has_a_holder_on_each_server() {
    let cluster = start_cluster().await;
    let begin = format!("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; {COUNT_QUERY}");
    for endpoint in ["reads", "writes"] {
        let report = connect_to_endpoint(&cluster, endpoint).await;
        query_text(&report, &format!("{begin}, pg_advisory_xact_lock(7)")).await;
        cluster.expect_failure(3, &["swap", "shop", "--timeout=3s"]).await;
        query_text(&report, &format!("COMMIT; {begin}; SAVEPOINT attempt")).await;

        swap_server(&cluster).await;
        let holder = connect_to_endpoint(&cluster, "writes").await;
        query_text(&holder, "SELECT pg_advisory_lock(7), pg_advisory_lock(7, 7)").await;
        for call in ["pg_try_advisory_xact_lock(7)", "pg_advisory_lock_shared(7, 7)"] {
            assert_error(&report, &format!("SELECT {call}"), SqlState::T_R_SERIALIZATION_FAILURE).await;
            query_text(&report, "ROLLBACK TO attempt").await;
        }
        query_text(&report, "COMMIT").await;
        assert_eq!(query_text(&report, "SELECT pg_try_advisory_lock(7)").await, "f");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn running_statement_fails_if_a_swap_ends_its_advisory_lock() {
    let cluster = start_cluster().await;
    let report = connect_to_endpoint(&cluster, "reads").await;
    let pid = query_text(&report, "SELECT pg_backend_pid()").await.parse().unwrap();
    let swap = async {
        stop_sleeping_backend(&cluster, pid).await;
        swap_server(&cluster).await;
        signal_process_tree(pid, Signal::CONT);
    };
    let sql = "SELECT pg_advisory_xact_lock(7), pg_sleep(5)";
    tokio::join!(assert_error(&report, sql, SqlState::T_R_SERIALIZATION_FAILURE), swap);
    assert_eq!(query_text(&report, "SELECT pg_try_advisory_lock(7)").await, "t");
}

#[tokio::test(flavor = "multi_thread")]
async fn running_statement_keeps_its_locks_and_the_next_one_sees_new_commits() {
    let cluster = start_cluster().await;
    let report = connect_to_endpoint(&cluster, "reads").await;
    let pid = query_text(&report, "BEGIN; SELECT pg_backend_pid()").await.parse().unwrap();
    let swap = async {
        stop_sleeping_backend(&cluster, pid).await;
        swap_while_truncating(&cluster).await;
        cluster.run_sql("shop", "INSERT INTO items VALUES (0)").await;
        signal_process_tree(pid, Signal::CONT);
    };
    assert_eq!(tokio::join!(query_text(&report, "SELECT count(*) FROM items, pg_sleep(5)"), swap).0, "10");
    assert_table_is_locked(&connect_to_endpoint(&cluster, "writes").await).await;
    assert_eq!(query_text(&report, COUNT_QUERY).await, "11");
    query_text(&report, "COMMIT").await;
    cluster.run_sql("shop", "DO 'BEGIN LOCK items NOWAIT; END'").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn request_that_the_old_server_reads_after_its_release_is_sent_again() {
    let cluster = start_cluster().await;
    let mut clients = Vec::new();
    let mut pids = Vec::new();
    for prefix in ["", "BEGIN;"] {
        let client = connect_to_endpoint(&cluster, "reads").await;
        let pid = query_text(&client, &format!("{prefix} SELECT pg_backend_pid() FROM items LIMIT 1")).await;
        pids.push(pid.parse().unwrap());
        clients.push(client);
    }
    let signal_backends = |signal| pids.iter().for_each(|&pid| drop(signal_process_tree(pid, signal)));
    signal_backends(Signal::STOP);
    let swap = async {
        swap_server(&cluster).await;
        cluster.run_sql("shop", "INSERT INTO items VALUES (0)").await;
        signal_backends(Signal::CONT);
    };
    let (counts, ()) = tokio::join!(join_all(clients.iter().map(|client| query_text(client, COUNT_QUERY))), swap);
    assert_eq!(counts, ["11", "11"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn swap_waits_for_each_cursor_of_a_read_committed_transaction() {
    let cluster = start_cluster().await;
    let mut client = connect_to_endpoint(&cluster, "reads").await;
    let transaction = client.transaction().await.unwrap();
    let report = transaction.client();
    let portal = transaction.bind("SELECT id FROM items", &[]).await.unwrap();
    assert_eq!(transaction.query_portal(&portal, 1).await.unwrap()[0].get::<_, i32>(0), 1);
    cluster.expect_failure(3, &["swap", "shop", "--timeout=3s"]).await;
    cluster.run_sql("shop", "INSERT INTO items VALUES (0)").await;
    assert_eq!(transaction.query_portal(&portal, 0).await.unwrap().len(), 9);
    drop(portal);

    query_text(report, "DECLARE ids CURSOR FOR TABLE items").await;
    cluster.expect_failure(3, &["swap", "shop", "--timeout=3s"]).await;
    cluster.run_sql("shop", "INSERT INTO items VALUES (0)").await;
    assert_eq!(query_text(report, &format!("FETCH ids; {COUNT_QUERY}; CLOSE ids")).await, "1 12");

    swap_while_truncating(&cluster).await;
    cluster.run_sql("shop", "INSERT INTO items VALUES (0)").await;
    assert_eq!(query_text(report, COUNT_QUERY).await, "13");
}

#[tokio::test(flavor = "multi_thread")]
async fn repeatable_read_transaction_keeps_its_cursors_on_the_old_server() {
    let cluster = start_cluster().await;
    let function = "CREATE FUNCTION count_items() RETURNS int STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN (SELECT count(*) FROM items); END'";
    cluster.run_sql("shop", function).await;
    let mut client = connect_to_endpoint(&cluster, "reads").await;
    let transaction = client.build_transaction().isolation_level(IsolationLevel::RepeatableRead).start().await.unwrap();
    let portal = transaction.bind("SELECT id FROM items", &[]).await.unwrap();
    let report = transaction.client();
    for (index, name) in ["first", "\"Second\""].into_iter().enumerate() {
        query_text(
            report,
            &format!("DECLARE {name} CURSOR FOR SELECT id * 100 + count_items() + 0 / (id - 9) FROM items"),
        )
        .await;
        assert_eq!(transaction.query_portal(&portal, 1).await.unwrap()[0].get::<_, i32>(0), index as i32 + 1);
        swap_server(&cluster).await;
        cluster.run_sql("shop", &format!("INSERT INTO items VALUES (0); CREATE TABLE {name} ()")).await;
    }
    // This outlasts a replaced server that has no reader.
    assert_eq!(query_text(report, "SELECT count(*) FROM items, pg_sleep(5)").await, "10");
    assert_eq!(query_text(report, "FETCH 2 FROM first").await, "110 210");
    assert_eq!(query_text(report, "FETCH 2 FROM \"Second\"").await, "110 210");
    let fetch = report.prepare("FETCH first").await.unwrap();
    assert_eq!(report.query_one(&fetch, &[]).await.unwrap().get::<_, i32>(0), 310);
    assert_eq!(transaction.query_portal(&portal, 0).await.unwrap().len(), 8);
    query_text(report, "CLOSE first").await;
    query_text(report, "DECLARE first CURSOR FOR SELECT count_items()").await;
    assert_eq!(report.query_one(&fetch, &[]).await.unwrap().get::<_, i32>(0), 10);
    assert_error(report, "FETCH ALL FROM \"Second\"", SqlState::DIVISION_BY_ZERO).await;
    assert_error(report, COUNT_QUERY, SqlState::IN_FAILED_SQL_TRANSACTION).await;
    swap_server(&cluster).await;
    transaction.rollback().await.unwrap();
    assert_eq!(query_text(&client, COUNT_QUERY).await, "12");
}

#[tokio::test(flavor = "multi_thread")]
async fn cursor_that_a_function_opens_after_the_switch_keeps_its_transaction_on_the_old_server() {
    let cluster = start_cluster().await;
    let function = "CREATE FUNCTION open_items(result refcursor) RETURNS refcursor STABLE LANGUAGE plpgsql
        AS 'BEGIN PERFORM pg_sleep(5); OPEN result FOR TABLE items; RETURN result; END'";
    cluster.run_sql("shop", function).await;
    let report = connect_to_endpoint(&cluster, "reads").await;
    for must_close_cursor in [true, false] {
        let pid = query_text(&report, "BEGIN; SELECT pg_backend_pid()").await.parse().unwrap();
        let swap = async {
            stop_sleeping_backend(&cluster, pid).await;
            swap_server(&cluster).await;
            cluster.run_sql("shop", "INSERT INTO items VALUES (0)").await;
            signal_process_tree(pid, Signal::CONT);
        };
        tokio::join!(query_text(&report, "SELECT open_items('ids')"), swap);
        assert_eq!(query_text(&report, "FETCH 2 FROM ids").await, "1 2");
        if must_close_cursor {
            assert_eq!(query_text(&report, "FETCH ALL FROM ids; CLOSE ids").await, "3 4 5 6 7 8 9 10");
            assert_eq!(query_text(&report, &format!("{COUNT_QUERY}; COMMIT")).await, "11");
        } else {
            assert_error(&report, &format!("FETCH ids; {COUNT_QUERY}"), SqlState::T_R_SERIALIZATION_FAILURE).await;
            query_text(&report, "ROLLBACK").await;
        }
    }
    assert_eq!(query_text(&report, COUNT_QUERY).await, "12");
}

#[tokio::test(flavor = "multi_thread")]
async fn swaps_succeed_beside_overlapping_cursors() {
    let cluster = start_cluster().await;
    let is_done = AtomicBool::new(false);
    let run_reports = async |_| {
        let report = connect_to_endpoint(&cluster, "reads").await;
        while !is_done.load(Ordering::Relaxed) {
            query_text(&report, "BEGIN").await;
            query_text(&report, "DECLARE ids CURSOR FOR TABLE items").await;
            for expected_id in 1..=10 {
                assert_eq!(query_text(&report, "FETCH ids").await, expected_id.to_string());
                assert_eq!(query_text(&report, "SELECT count(*) FROM items, pg_sleep(random() / 20)").await, "10");
            }
            query_text(&report, "COMMIT").await;
        }
    };
    let swap = async {
        for _ in 0..3 {
            swap_server(&cluster).await;
        }
        is_done.store(true, Ordering::Relaxed);
    };
    tokio::join!(join_all((0..4).map(run_reports)), swap);
}

#[tokio::test(flavor = "multi_thread")]
async fn repeatable_read_transactions_on_the_writing_endpoint_outlast_a_swap() {
    let cluster = start_cluster().await;
    let dump = connect_to_endpoint(&cluster, "writes").await;
    let unstarted = connect_to_endpoint(&cluster, "writes").await;
    let begin = "BEGIN; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ";
    query_text(&dump, &format!("{begin}, READ ONLY; SELECT 1; LOCK items IN ACCESS SHARE MODE")).await;
    query_text(&unstarted, begin).await;
    swap_server(&cluster).await;
    for _ in 0..2 {
        cluster.run_sql("shop", "INSERT INTO items VALUES (0)").await;
        assert_eq!(query_text(&dump, COUNT_QUERY).await, "10");
        assert_eq!(query_text(&unstarted, COUNT_QUERY).await, "11");
    }
    assert_error(&dump, "SELECT pg_logical_emit_message(false, 'a', 'b')", SqlState::READ_ONLY_SQL_TRANSACTION).await;
    query_text(&dump, "ROLLBACK").await;
    assert_eq!(query_text(&dump, &format!("INSERT INTO items VALUES (0); {COUNT_QUERY}")).await, "13");
}

#[tokio::test(flavor = "multi_thread")]
async fn report_outlasts_a_swap_of_the_branch_that_its_endpoint_has_left() {
    let cluster = start_cluster().await;
    let report = connect_to_endpoint(&cluster, "reads").await;
    query_text(&report, &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {COUNT_QUERY}")).await;
    cluster.run_json(&["branch", "create", "shop/copy"]).await;
    cluster.run_sql("shop/copy", "DELETE FROM items").await;
    cluster.run_json(&["endpoint", "set", "shop", "reads", "--branch", "copy"]).await;
    swap_server(&cluster).await;
    assert_eq!(query_text(&report, "SELECT count(*) FROM items, pg_sleep(5)").await, "10");
    query_text(&report, "COMMIT").await;
    assert_eq!(query_text(&report, COUNT_QUERY).await, "0");
}

/// Runs `request` in a transaction of `report`, and pauses its `pg_sleep` for a swap and a truncation.
async fn truncate_during_request<T>(cluster: &TestCluster, report: &Client, request: impl Future<Output = T>) -> T {
    let pid = query_text(report, "BEGIN; SELECT pg_backend_pid()").await.parse().unwrap();
    let swap = async {
        stop_sleeping_backend(cluster, pid).await;
        swap_server(cluster).await;
        cluster.run_sql("shop", "TRUNCATE items").await;
        signal_process_tree(pid, Signal::CONT);
    };
    tokio::join!(request, swap).0
}

#[tokio::test(flavor = "multi_thread")]
async fn block_fails_if_it_first_reads_a_truncated_table_after_the_switch() {
    let cluster = start_cluster().await;
    let report = connect_to_endpoint(&cluster, "reads").await;
    let block = "DO 'BEGIN PERFORM pg_sleep(5); PERFORM FROM items; END'";
    truncate_during_request(&cluster, &report, assert_error(&report, block, SqlState::T_R_SERIALIZATION_FAILURE)).await;
    assert_error(&report, COUNT_QUERY, SqlState::IN_FAILED_SQL_TRANSACTION).await;
    query_text(&report, "ROLLBACK").await;
    assert_eq!(query_text(&report, COUNT_QUERY).await, "0");
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_ends_if_a_table_that_it_first_read_after_the_switch_was_truncated() {
    let cluster = start_cluster().await;
    let function = "CREATE FUNCTION count_items_later() RETURNS int STABLE LANGUAGE plpgsql
        AS 'BEGIN PERFORM pg_sleep(5); RETURN (SELECT count(*) FROM items); END'";
    cluster.run_sql("shop", function).await;
    let report = connect_to_endpoint(&cluster, "reads").await;
    let request = query_text(&report, "SELECT count_items_later()");
    assert_eq!(truncate_during_request(&cluster, &report, request).await, "10");
    let error = report.batch_execute(COUNT_QUERY).await.unwrap_err();
    assert!(error.is_closed() || error.code() == Some(&SqlState::ADMIN_SHUTDOWN), "{error:?}");
    wait_until("the connection ends", async || report.is_closed()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn busy_reports_read_no_stale_row_across_swaps() {
    let cluster = start_cluster().await;
    let is_done = AtomicBool::new(false);
    let committed_count = AtomicI64::new(10);
    let insert_rows = async {
        let writer = connect_to_endpoint(&cluster, "writes").await;
        while !is_done.load(Ordering::Relaxed) {
            query_text(&writer, "INSERT INTO items VALUES (0)").await;
            committed_count.fetch_add(1, Ordering::SeqCst);
        }
    };
    let run_report = async |max_seconds: f64| {
        let report = connect_to_endpoint(&cluster, "reads").await;
        query_text(&report, "BEGIN").await;
        while !is_done.load(Ordering::Relaxed) {
            let min_count = committed_count.load(Ordering::SeqCst);
            let row = report.query_one("SELECT count(*) FROM items, pg_sleep(random() * $1)", &[&max_seconds]).await;
            let row_count: i64 = row.unwrap().get(0);
            assert!(row_count >= min_count, "row_count={row_count} is below min_count={min_count}");
        }
        query_text(&report, "COMMIT").await;
    };
    let swap = async {
        for _ in 0..4 {
            swap_server(&cluster).await;
        }
        is_done.store(true, Ordering::Relaxed);
    };
    tokio::join!(insert_rows, join_all([0.0, 0.02, 0.3, 5.0].map(run_report)), swap);
}

#[tokio::test(flavor = "multi_thread")]
async fn moved_transaction_keeps_the_rules_of_rollbacks_and_read_only_mode() {
    let cluster = start_cluster().await;
    let begin = "BEGIN; SET work_mem = '9MB'; SET LOCAL lock_timeout = '7min'; TABLE items";
    let read_settings = "SELECT concat_ws(' ', current_setting('work_mem'), current_setting('lock_timeout'))";
    let cases = [
        ("ROLLBACK", read_settings, "5MB 0"),
        ("COMMIT", read_settings, "9MB 0"),
        ("COMMIT AND CHAIN", "SAVEPOINT step; SHOW work_mem; SHOW lock_timeout", "9MB 0"),
        ("ROLLBACK AND CHAIN", "SAVEPOINT step; SHOW work_mem", "5MB"),
    ];
    let mut reports = Vec::new();
    for _ in &cases {
        let report = connect_to_endpoint(&cluster, "reads").await;
        query_text(&report, "SET work_mem = '5MB'").await;
        query_text(&report, begin).await;
        reports.push(report);
    }
    let reader = connect_to_endpoint(&cluster, "writes").await;
    query_text(&reader, &format!("BEGIN READ ONLY; {COUNT_QUERY}")).await;
    swap_server(&cluster).await;
    assert_error(&reader, "SET TRANSACTION READ WRITE", SqlState::ACTIVE_SQL_TRANSACTION).await;
    drop(reader);
    for (report, (first_sql, second_sql, expected)) in reports.into_iter().zip(cases) {
        query_text(&report, first_sql).await;
        assert_eq!(query_text(&report, second_sql).await, expected, "{first_sql}");
    }

    for (endpoint, sql) in [("reads", "DECLARE ids CURSOR FOR TABLE items"), ("writes", "SET TRANSACTION READ ONLY")] {
        let blocker = connect_to_endpoint(&cluster, endpoint).await;
        query_text(&blocker, &format!("BEGIN; SAVEPOINT step; {sql}")).await;
        cluster.expect_failure(3, &["swap", "shop", "--timeout=3s"]).await;
    }
}
