//! Runs the commands of docs/incident-runbook.md.

use std::path::Path;

use branchline_runtime::install_postgres;
use tokio::process::Command;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::harness::{PROGRAM, TestCluster, capture_output, connect_to_uri, wait_until};

const RUNBOOK: &str = include_str!("../../../../docs/incident-runbook.md");

const SCHEMA: &str = "
    CREATE TABLE customers (id int PRIMARY KEY);
    CREATE TABLE orders (id serial PRIMARY KEY, customer int REFERENCES customers, total int) PARTITION BY HASH (id);
    CREATE TABLE even_orders PARTITION OF orders FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE odd_orders PARTITION OF orders FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    CREATE TABLE items (order_id int REFERENCES orders ON DELETE CASCADE);
    INSERT INTO customers VALUES (1);
    INSERT INTO orders (customer, total) SELECT 1, generate_series(1, 50000);
    INSERT INTO items SELECT generate_series(1, 100)";

/// Returns the `sh` blocks of the section whose heading starts with `heading`.
fn read_commands(heading: &str) -> String {
    let section = RUNBOOK.split("## ").find(|section| section.starts_with(heading)).unwrap();
    section.split("```").filter_map(|block| block.strip_prefix("sh\n")).collect()
}

/// Returns the output of the section's commands.
async fn run_section(cluster: &TestCluster, heading: &str, xid: &str) -> String {
    let script = read_commands(heading);
    let program_directory = Path::new(PROGRAM).parent().unwrap().display();
    let path = format!("{program_directory}:{}:/usr/bin", install_postgres().unwrap().get_program_path("").display());
    let mut command = Command::new("/bin/sh");
    command.args(["-ec", &script]).current_dir(cluster.get_directory()).env_clear().env("PATH", path).env("XID", xid);
    command.env("BRANCHLINE_CLUSTER_DIR", cluster.get_directory());
    command.env("BRANCHLINE_RUNTIME_DIR", install_postgres().unwrap().get_prefix().parent().unwrap());
    let output = capture_output(&mut command).await;
    assert_eq!(output.exit_code, Some(0), "{script}\n{output:?}");
    output.stdout
}

/// Finds the latest transaction with `action`, sends the reads to the state before it, and returns its XID.
async fn restore_reads(cluster: &TestCluster, action: &str, expected_row_count: i64) -> String {
    let history = run_section(cluster, "1.", "").await;
    let mistake = history.lines().find(|line| line.contains(action)).unwrap_or_else(|| panic!("{history}"));
    let xid = mistake.split_whitespace().nth(1).unwrap();
    let output = run_section(cluster, "2.", xid).await;
    assert!(output.lines().any(|line| line.trim() == expected_row_count.to_string()), "{output}");
    xid.to_owned()
}

async fn connect_to_sales(uri: &str) -> Client {
    let (prefix, query) = uri.rsplit_once("/postgres").unwrap();
    connect_to_uri(&format!("{prefix}/sales{query}")).await.unwrap()
}

/// Returns open connections of `writes` and `reads` to the PostgreSQL database `sales`.
async fn start_shop() -> (TestCluster, Client, Client) {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--set=autovacuum=off"]).await;
    cluster.run_sql("shop", "CREATE DATABASE sales; CREATE TABLE orders AS SELECT 1 AS id").await;
    let writer = connect_to_sales(&cluster.get_endpoint_uri("shop", "writes").await).await;
    let reader = connect_to_sales(&cluster.get_endpoint_uri("shop", "reads").await).await;
    (cluster, writer, reader)
}

async fn count_rows(client: &Client, table: &str) -> i64 {
    client.query_typed_one(&format!("SELECT count(*) FROM {table}"), &[]).await.unwrap().get(0)
}

/// Returns with the reads restored, and adds the mistake's XID to the result of `start_shop`. `main` has three commits more.
async fn restore_after_mistake() -> (TestCluster, Client, Client, String) {
    let (cluster, writer, reader) = start_shop().await;
    for statement in [
        "CREATE TABLE orders AS SELECT generate_series(1, 4999) AS id; CREATE TABLE visits ()",
        "INSERT INTO orders VALUES (5000)",
        "DROP TABLE orders",
        "INSERT INTO visits DEFAULT VALUES",
        "BEGIN; INSERT INTO visits DEFAULT VALUES; ROLLBACK",
        "BEGIN; SAVEPOINT s; INSERT INTO visits DEFAULT VALUES; COMMIT",
    ] {
        writer.batch_execute(statement).await.unwrap();
    }
    let xid = restore_reads(&cluster, "DROP TABLE", 5000).await;
    assert_eq!((count_rows(&reader, "orders").await, count_rows(&reader, "visits").await), (5000, 0));
    (cluster, writer, reader, xid)
}

#[tokio::test]
async fn copying_the_rows_back_keeps_later_commits() {
    let (cluster, writer, reader, xid) = restore_after_mistake().await;
    run_section(&cluster, "After a drop", &xid).await;
    run_section(&cluster, "Move the reads back", &xid).await;
    for client in [&writer, &reader] {
        assert_eq!((count_rows(client, "orders").await, count_rows(client, "visits").await), (5000, 2));
    }
}

#[tokio::test]
async fn moving_the_writes_fences_the_old_branch_and_counts_what_stays_behind() {
    let (cluster, writer, reader, xid) = restore_after_mistake().await;
    writer.batch_execute("BEGIN; INSERT INTO visits DEFAULT VALUES").await.unwrap();
    let branch_writer = connect_to_sales(&cluster.get_uri("shop/main").await).await;
    branch_writer.batch_execute("BEGIN; INSERT INTO visits DEFAULT VALUES").await.unwrap();
    let report = run_section(&cluster, "Ending B", &xid).await;
    assert!(report.contains("stay behind there: 3."), "{report}");
    for client in [&writer, &branch_writer] {
        assert_eq!(
            client.batch_execute("COMMIT").await.unwrap_err().code(),
            Some(&SqlState::T_R_SERIALIZATION_FAILURE)
        );
    }
    assert_eq!(count_rows(&branch_writer, "visits").await, 2);

    writer.batch_execute("INSERT INTO orders VALUES (5001)").await.unwrap();
    assert_eq!(count_rows(&reader, "orders").await, 5001);
    let sibling = cluster.run_json(&["restore", "shop/main", "--at=now", "--route=writes"]).await;
    assert_eq!(sibling["left_behind"], serde_json::json!({"branch": format!("before-{xid}"), "commit_count": 1}));
}

#[tokio::test]
async fn branch_refuses_every_clients_writes_until_the_endpoint_returns() {
    const INSERT: &str = "INSERT INTO visits DEFAULT VALUES";
    let (cluster, writer, _, xid) = restore_after_mistake().await;
    let branch_writer = connect_to_sales(&cluster.get_uri("shop/main").await).await;
    run_section(&cluster, "Ending B", &xid).await;
    let check_refusals = async || {
        let direct_writer = connect_to_sales(&cluster.get_compute("shop/main").await.unwrap().direct_uri).await;
        for client in [&branch_writer, &direct_writer] {
            let error = client.batch_execute(INSERT).await.unwrap_err();
            assert_eq!(error.code(), Some(&SqlState::READ_ONLY_SQL_TRANSACTION));
            assert!(error.as_db_error().unwrap().detail().unwrap().contains("has left it"), "{error:?}");
            assert_eq!(count_rows(client, "visits").await, 2);
        }
    };
    check_refusals().await;
    cluster.run_json(&["swap", "shop/main"]).await;
    check_refusals().await;

    // A fenced branch can still close a time, and its children are writable.
    cluster.run_json(&["branch", "create", "shop/copy", "--from=main", "--at=now"]).await;
    connect_to_sales(&cluster.get_uri("shop/copy").await).await.batch_execute(INSERT).await.unwrap();

    cluster.run_json(&["endpoint", "set", "shop", "writes", "--branch=main"]).await;
    for client in [&writer, &branch_writer] {
        client.batch_execute(INSERT).await.unwrap();
    }
    assert_eq!(count_rows(&branch_writer, "visits").await, 4);
    cluster.kill_all_nodes().await;
    cluster.start_all_nodes().await;
    connect_to_sales(&cluster.get_uri("shop/main").await).await.batch_execute(INSERT).await.unwrap();
    let error = connect_to_sales(&cluster.get_uri(&format!("shop/before-{xid}")).await)
        .await
        .batch_execute(INSERT)
        .await
        .unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::READ_ONLY_SQL_TRANSACTION));
}

#[tokio::test]
async fn moving_the_writes_waits_for_a_commit_that_the_log_delays() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--set=autovacuum=off"]).await;
    cluster.run_sql("shop", "CREATE TABLE visits ()").await;
    cluster.run_json(&["branch", "create", "shop/other"]).await;
    let writer = connect_to_uri(&cluster.get_endpoint_uri("shop", "writes").await).await.unwrap();
    let observer = cluster.connect_to_branch("shop").await;
    // `commit_delay` sleeps between the commit record and its flush, as a slow log would. Other sessions do not flush.
    let settings = "SET commit_delay = 100000; SET commit_siblings = 0";
    writer.batch_execute(settings).await.unwrap();
    let insert_rows =
        writer.batch_execute("DO $$ BEGIN LOOP INSERT INTO visits DEFAULT VALUES; COMMIT; END LOOP; END $$");
    let move_writes = async {
        wait_until("a row is committed", async || count_rows(&observer, "visits").await > 0).await;
        cluster.run_json(&["endpoint", "set", "shop", "writes", "--branch=other", "--timeout=0s"]).await;
        count_rows(&observer, "visits").await
    };
    let (result, row_count) = tokio::join!(insert_rows, move_writes);
    let error = result.unwrap_err();
    let error = error.as_db_error().unwrap();
    assert_eq!((error.severity(), error.code()), ("ERROR", &SqlState::TRANSACTION_RESOLUTION_UNKNOWN));
    assert!(error.message().contains("has moved"), "{error}");
    assert_eq!(count_rows(&observer, "visits").await, row_count);
}

#[tokio::test]
async fn each_ending_repairs_a_partitioned_table_with_foreign_keys_in_consecutive_incidents() {
    const DROP: [&str; 3] = ["DROP TABLE orders CASCADE", "DROP TABLE", "After a drop"];
    const UPDATE: [&str; 3] = ["UPDATE orders SET total = 0", "UPDATE", "After a bad update"];
    let (cluster, writer, reader) = start_shop().await;
    writer.batch_execute(SCHEMA).await.unwrap();
    let describe_orders = async |client: &Client| {
        let query = "SELECT (count(*), sum(hashtext(orders::text)), \
            (SELECT count(*) FROM pg_constraint WHERE contype = 'f'))::text FROM orders";
        client.query_typed_one(query, &[]).await.unwrap().get::<_, String>(0)
    };
    for moves_writes in [false, true, false] {
        for [mistake, action, repair_heading] in [DROP, UPDATE] {
            writer.batch_execute("INSERT INTO orders (customer, total) VALUES (1, 7)").await.unwrap();
            let expected = describe_orders(&writer).await;
            let row_count = count_rows(&writer, "orders").await;
            writer.batch_execute(mistake).await.unwrap();
            let xid = restore_reads(&cluster, action, row_count).await;
            assert_eq!(describe_orders(&reader).await, expected);
            let headings: &[&str] = if moves_writes { &["Ending B"] } else { &[repair_heading, "Move the reads back"] };
            for heading in headings {
                run_section(&cluster, heading, &xid).await;
            }
            for client in [&writer, &reader] {
                assert_eq!(describe_orders(client).await, expected, "{mistake} with {headings:?}");
            }
        }
    }
    assert_eq!(cluster.run_sql("shop", "SELECT * FROM orders").await, "1");
}
