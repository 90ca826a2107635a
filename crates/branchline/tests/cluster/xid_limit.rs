//! A server that refuses new XIDs to avoid a wraparound.

use branchline_types::Timestamp;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::harness::*;

/// Makes the database `aged` look 50 XIDs younger than the limit. The prepared transaction keeps autovacuum out of it.
const APPROACH_XID_LIMIT: &str = "
    CREATE DATABASE aged;
    UPDATE pg_database
        SET datfrozenxid = (pg_current_xact_id()::text::bigint + (1::bigint << 31) + 3000050)::text::xid
        WHERE datname = 'aged';
    BEGIN;
    ALTER DATABASE aged RENAME TO locked;
    PREPARE TRANSACTION 'lock';
    VACUUM FREEZE";

async fn use_remaining_xids(client: &Client) {
    let statement = "DO $$ BEGIN FOR step IN 1..100 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END $$";
    let error = client.batch_execute(statement).await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::PROGRAM_LIMIT_EXCEEDED), "{error:?}");
}

#[tokio::test]
async fn server_without_xids_is_restored_after_its_last_commit_and_swapped() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--set=max_prepared_transactions=1", "--set=autovacuum=off"]).await;
    cluster.run_sql("shop", "CREATE TABLE items AS SELECT 1; CREATE UNLOGGED TABLE sessions AS SELECT 2").await;
    cluster.run_sql("shop", APPROACH_XID_LIMIT).await;
    let client = cluster.connect_to_branch("shop").await;
    use_remaining_xids(&client).await;
    let pid = cluster.get_compute("shop").await.unwrap().pid;

    let target = Timestamp::now().to_string();
    cluster.run_json(&["restore", "shop", "--at", &target, "--name", "first"]).await;
    assert_eq!(cluster.get_compute("shop").await.unwrap().pid, pid);

    use_remaining_xids(&client).await;
    cluster.run_json(&["swap", "shop"]).await;
    assert_eq!(cluster.run_sql("shop", "TABLE sessions").await, "2");
    cluster.run_sql("shop", "ROLLBACK PREPARED 'lock';\n\\c aged\nVACUUM FREEZE").await;
    client.batch_execute("INSERT INTO items VALUES (3)").await.unwrap();

    cluster.run_json(&["gc", "shop"]).await;
    cluster.run_json(&["restore", "shop", "--at", &target, "--name", "second"]).await;
    for branch in ["shop/first", "shop/second"] {
        assert_eq!(cluster.run_sql(branch, "TABLE items").await, "1");
    }
    assert_eq!(cluster.run_sql("shop/second", "SELECT gid FROM pg_prepared_xacts").await, "lock");
}

#[tokio::test]
async fn writes_moves_to_a_server_without_xids() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--set=max_prepared_transactions=1", "--set=autovacuum=off"]).await;
    cluster.run_sql("shop", "CREATE ROLE clerk").await;
    cluster.run_json(&["branch", "create", "shop/aged"]).await;
    // A move logs in to each database, which a prepared rename would block.
    cluster.run_sql("shop/aged", &APPROACH_XID_LIMIT.replace("RENAME TO locked", "CONNECTION LIMIT 50")).await;
    use_remaining_xids(&cluster.connect_to_branch("shop/aged").await).await;
    cluster.run_json(&["endpoint", "set", "shop", "writes", "--branch=aged"]).await;
}
