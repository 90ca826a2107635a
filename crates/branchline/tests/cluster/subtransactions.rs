//! Transactions with more subtransactions than a standby can list.

use crate::harness::TestCluster;

/// Commits the subtransactions of the even IDs, and aborts the others.
fn build_loop(count: u32) -> String {
    format!(
        "DO $$ BEGIN FOR id IN 1..{count} LOOP
            BEGIN INSERT INTO items VALUES (id); IF id % 2 = 1 THEN RAISE 'odd'; END IF;
            EXCEPTION WHEN raise_exception THEN END;
        END LOOP; END $$"
    )
}

#[tokio::test]
async fn swap_succeeds_with_40000_subtransactions_open_or_prepared() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let insertions = build_loop(80_000);
    cluster
        .run_sql("shop", &format!("CREATE TABLE items (id int); BEGIN; {insertions}; PREPARE TRANSACTION 'large'"))
        .await;
    let client = cluster.connect_to_branch("shop").await;
    client.batch_execute(&format!("BEGIN; {insertions}")).await.unwrap();
    // This commit also flushes the open transaction's WAL.
    cluster.run_sql("shop", "INSERT INTO items VALUES (0)").await;

    let branch = cluster.run_json(&["swap", "shop", "--force", "--timeout=1s"]).await;
    assert!(branch["swap"]["pause_micros"].is_u64(), "no standby was promoted: {branch}");
    let query = "SELECT count(*) FROM items; COMMIT PREPARED 'large'; SELECT count(*), max(id % 2) FROM items";
    assert_eq!(cluster.run_sql("shop", query).await, "1\n40001|0");
}
