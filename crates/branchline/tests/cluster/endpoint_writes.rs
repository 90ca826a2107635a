//! A move of `writes` reissues no sequence value and strands no prepared transaction.

use std::cell::Cell;
use std::collections::HashSet;

use branchline_metadata::records::{BranchRecord, UNDO_WINDOW, WritesPeriodRecord};
use branchline_types::Timestamp;
use futures::future::join_all;
use tokio_postgres::Client;

use crate::harness::{TestCluster, connect_to_uri, get_text, wait_until};

const REFUSED: i32 = 3;
const MOVE_WRITES: [&str; 6] = ["endpoint", "set", "shop", "writes", "--branch=past", "--timeout=1h"];

async fn connect_to_writes(cluster: &TestCluster) -> Client {
    connect_to_uri(&cluster.get_endpoint_uri("shop", "writes").await).await.unwrap()
}

async fn wait_for_pending_move(cluster: &TestCluster, target: &str) {
    let is_pending = async || {
        let endpoints = cluster.run_json(&["endpoint", "list", "shop"]).await;
        endpoints.as_array().unwrap().iter().any(|endpoint| endpoint["pending_branch"] == target)
    };
    wait_until("the move is pending", is_pending).await;
}

/// Runs `statements`, and creates the branch `past` after them.
async fn start_shop(statements: &str) -> TestCluster {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", statements).await;
    cluster.run_json(&["branch", "create", "shop/past"]).await;
    cluster
}

#[tokio::test]
async fn every_kind_of_sequence_continues_after_the_last_issued_value() {
    let cluster = start_shop(
        r#"CREATE DATABASE "other db"; \connect "other db"
        CREATE SEQUENCE descending INCREMENT -1; CREATE SEQUENCE renamed; CREATE SEQUENCE unused;
        CREATE TABLE dropped (id serial); CREATE TABLE truncated (id int GENERATED ALWAYS AS IDENTITY)"#,
    )
    .await;
    let next_values =
        "nextval('descending'), nextval('renamed'), nextval('dropped_id_seq'), nextval('truncated_id_seq')";
    let changes = format!(
        r#"\connect "other db"
        SELECT {next_values} FROM generate_series(1, 100);
        CREATE TABLE unrelated (); DROP TABLE unrelated;
        SELECT {next_values} FROM generate_series(1, 100);
        DROP TABLE dropped; ALTER SEQUENCE renamed RENAME TO other; CREATE SEQUENCE later;
        INSERT INTO truncated SELECT FROM generate_series(1, 100); TRUNCATE truncated RESTART IDENTITY"#
    );
    cluster.run_sql("shop", &changes).await;
    cluster.run_json(&MOVE_WRITES).await;
    let values =
        cluster.run_sql("shop", &format!("\\connect \"other db\"\nSELECT nextval('unused'), {next_values}")).await;
    let values: Vec<i64> = values.split('|').map(|value| value.parse().unwrap()).collect();
    // The WAL has a sequence's position up to 32 values ahead.
    assert!(matches!(values[..], [1, -201, 201, 201..=233, 301..=333]), "{values:?}");
}

#[tokio::test]
async fn no_id_is_issued_twice_while_transactions_finish_and_the_controller_restarts() {
    let cluster = start_shop("CREATE TABLE orders (id bigserial)").await;
    let insert_rows = async |client: &Client, row_count: u32| -> Vec<i64> {
        let statement = format!("INSERT INTO orders SELECT FROM generate_series(1, {row_count}) RETURNING id");
        client.query_typed(&statement, &[]).await.unwrap().iter().map(|row| row.get(0)).collect()
    };
    let has_moved = Cell::new(false);
    let run_writer = async |_| {
        let client = connect_to_writes(&cluster).await;
        let mut ids = Vec::new();
        while !has_moved.get() {
            ids.extend(insert_rows(&client, 1).await);
        }
        [ids, insert_rows(&client, 1).await].concat()
    };
    let slow_writer = connect_to_writes(&cluster).await;
    slow_writer.batch_execute("BEGIN; SELECT 1").await.unwrap();
    let finish_transaction = async {
        wait_for_pending_move(&cluster, "past").await;
        cluster.kill_nodes(&["controller-1"]).await;
        cluster.start_node("controller-1").await;
        let ids = insert_rows(&slow_writer, 100_000).await;
        slow_writer.batch_execute("COMMIT").await.unwrap();
        ids
    };
    let move_writes = async {
        cluster.run_json(&MOVE_WRITES).await;
        has_moved.set(true);
    };
    let (ids, late_ids, ()) = tokio::join!(join_all((0..4).map(run_writer)), finish_transaction, move_writes);
    let ids = [ids.concat(), late_ids].concat();
    assert_eq!(ids.iter().collect::<HashSet<_>>().len(), ids.len());
}

#[tokio::test]
async fn prepared_transactions_are_named_and_refuse_the_move_unless_it_is_forced() {
    let cluster = start_shop("CREATE TABLE orders (id int)").await;
    let writer = connect_to_writes(&cluster).await;
    writer.batch_execute("BEGIN; INSERT INTO orders VALUES (1); PREPARE TRANSACTION 'early'").await.unwrap();
    for command in [&MOVE_WRITES[..], &["restore", "shop", "--at=now", "--route=reads,writes"]] {
        let message = cluster.expect_failure(REFUSED, command).await;
        assert!(message.contains("'early' in database postgres"), "{message}");
    }
    assert_eq!(cluster.run_json(&["branch", "list", "shop"]).await.as_array().unwrap().len(), 2);
    writer.batch_execute("COMMIT PREPARED 'early'").await.unwrap();

    writer.batch_execute("BEGIN; INSERT INTO orders VALUES (2)").await.unwrap();
    let prepare_during_move = async {
        wait_for_pending_move(&cluster, "past").await;
        writer.batch_execute("PREPARE TRANSACTION 'late'").await.unwrap();
    };
    let (message, ()) = tokio::join!(cluster.expect_failure(REFUSED, &MOVE_WRITES), prepare_during_move);
    assert!(message.contains("'late'"), "{message}");
    writer.batch_execute("COMMIT PREPARED 'late'").await.unwrap();
    assert_eq!(cluster.run_sql("shop/main", "INSERT INTO orders VALUES (3); SELECT sum(id) FROM orders").await, "6");
    cluster.run_sql("shop/past", "INSERT INTO orders VALUES (4)").await;

    writer.batch_execute("BEGIN; INSERT INTO orders VALUES (5); PREPARE TRANSACTION 'forced'").await.unwrap();
    let endpoint = cluster.run_json(&[&MOVE_WRITES[..], &["--force"]].concat()).await;
    assert!(get_text(&endpoint["left_behind"]["warning"]).contains("'forced'"), "{endpoint}");
    assert_eq!(cluster.run_sql("shop", "SELECT sum(id) FROM orders").await, "4");
}

#[tokio::test]
async fn previous_production_branch_neither_expires_nor_is_deleted_during_the_move() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    for (name, endpoint) in [("reports", "reads"), ("fix", "writes")] {
        let branch = format!("shop/{name}");
        cluster.run_json(&["branch", "create", &branch, "--ttl=1h"]).await;
        cluster.run_json(&["endpoint", "set", "shop", endpoint, "--branch", name]).await;
        assert_eq!(cluster.run_json(&["branch", "show", &branch]).await["expires_at"].is_null(), endpoint == "writes");
    }
    let blocker = cluster.connect_to_branch("shop/fix").await;
    blocker.batch_execute("BEGIN; CREATE TABLE items ()").await.unwrap();
    let delete_source = async {
        wait_for_pending_move(&cluster, "reports").await;
        assert_eq!(cluster.run_json(&["branch", "show", "shop"]).await["name"], "fix");
        assert!(cluster.expect_failure(3, &["branch", "delete", "shop/fix"]).await.contains("endpoint writes"));
        blocker.batch_execute("COMMIT").await.unwrap();
    };
    tokio::join!(
        cluster.run_json(&["endpoint", "set", "shop", "writes", "--branch=reports", "--timeout=5m"]),
        delete_source
    );
    let output = cluster.run_command(&["endpoint", "set", "shop", "writes", "--branch=main"]).await;
    assert!(output.stdout.contains("reads still points to shop/reports"), "{output:?}");
}

#[tokio::test]
async fn sequence_continues_after_its_position_before_a_mistaken_setval() {
    let cluster =
        start_shop(r#"CREATE SEQUENCE "it's"; CREATE SEQUENCE descending INCREMENT -1; CREATE SEQUENCE other"#).await;
    let next_values = r#"SELECT nextval('"it''s"'), nextval('descending'), nextval('other')"#;
    let changes = format!(
        r#"{next_values} FROM generate_series(1, 500);
        SELECT setval('"it''s"', 100), setval('"it''s"', 1, false), setval('other', 600);
        BEGIN; SAVEPOINT step; SELECT setval('descending', -1); ROLLBACK TO step; COMMIT;
        {next_values}"#
    );
    cluster.run_sql("shop", &changes).await;
    let history = cluster.run_json(&["history", "shop", "--table=it's", "--limit=1"]).await;
    let expected =
        serde_json::json!([{"action": "SETVAL", "table": "public.it's", "row_count": null, "previous_value": 500}]);
    assert_eq!(history["transactions"][0]["changes"], expected);
    cluster.run_json(&MOVE_WRITES).await;
    assert_eq!(cluster.run_sql("shop", next_values).await, "501|-501|602");
}

#[tokio::test]
async fn backward_setval_is_undone_whatever_its_transaction_role_or_sequence() {
    let cluster = start_shop(
        "CREATE SEQUENCE rolled_back; CREATE SEQUENCE unfinished; CREATE UNLOGGED SEQUENCE not_logged;
        CREATE SEQUENCE renamed; CREATE SEQUENCE unreadable; CREATE SEQUENCE not_called;
        CREATE SEQUENCE \"Recreated\"; CREATE SEQUENCE at_zero MINVALUE -499;
        CREATE ROLE updater; GRANT UPDATE ON unreadable TO updater",
    )
    .await;
    let next_values = "SELECT nextval('rolled_back'), nextval('unfinished'), nextval('not_logged'), nextval('renamed'),
        nextval('unreadable'), nextval('not_called'), nextval('at_zero'), nextval('\"Recreated\"')";
    let changes = format!(
        "{next_values} FROM generate_series(1, 500);
        BEGIN; SELECT setval('rolled_back', 1); ROLLBACK;
        SELECT setval('not_logged', 1);
        ALTER SEQUENCE renamed RENAME TO new_name; SELECT setval('new_name', 1);
        SELECT setval('not_called', 501, false), setval('not_called', 1), setval('at_zero', -499);
        DROP SEQUENCE \"Recreated\"; CREATE SEQUENCE \"Recreated\" START 900; SELECT setval('\"Recreated\"', 1);
        SET ROLE updater; SELECT setval('unreadable', 1)"
    );
    cluster.run_sql("shop", &changes).await;
    let open_transaction = cluster.connect_to_branch("shop/main").await;
    open_transaction.batch_execute("BEGIN; SELECT setval('unfinished', 1)").await.unwrap();
    cluster.run_json(&["endpoint", "set", "shop", "writes", "--branch=past", "--timeout=100ms"]).await;
    assert_eq!(cluster.run_sql("shop", next_values).await, "501|501|501|501|501|501|1|900");
}

#[tokio::test]
async fn deleted_production_branch_stays_restorable_after_its_undelete_window() {
    let cluster = start_shop("CREATE TABLE orders (id int)").await;
    cluster.run_json(&["branch", "create", "shop/unused"]).await;
    cluster.run_json(&MOVE_WRITES).await;
    cluster.run_sql("shop", "INSERT INTO orders VALUES (7)").await;
    let time = Timestamp::now();
    cluster.run_json(&["endpoint", "set", "shop", "writes", "--branch=main"]).await;
    for branch in ["shop/past", "shop/unused"] {
        cluster.run_json(&["branch", "delete", branch]).await;
    }
    let metadata = cluster.open_metadata();
    for branch in metadata.list_records::<BranchRecord>(&()).await.unwrap() {
        let deleted_at = branch.deleted_at.map(|time| time - 2 * UNDO_WINDOW);
        metadata.put_record(&BranchRecord { deleted_at, ..branch.value }).await.unwrap();
    }
    cluster.run_json(&["gc", "shop"]).await;
    assert_eq!(metadata.list_records::<BranchRecord>(&()).await.unwrap().len(), 2);
    cluster.expect_failure(REFUSED, &["branch", "undelete", "shop/past"]).await;
    cluster.run_json(&["restore", "shop", "--at", &time.to_string(), "--name=again"]).await;
    assert_eq!(cluster.run_sql("shop/again", "TABLE orders").await, "7");

    cluster.run_json(&["database", "update", "shop", "--retention=1s", "--discard-history"]).await;
    let has_one_period = async || metadata.list_records::<WritesPeriodRecord>(&()).await.unwrap().len() == 1;
    wait_until("only the last period stays", has_one_period).await;
}
