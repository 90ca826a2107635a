//! A deletion and a shorter retention can be undone.

use std::time::Duration;

use branchline_types::Timestamp;

use crate::harness::{TestCluster, connect_to_uri, wait_until};

const FAILURE: i32 = 1;
const REFUSED: i32 = 3;

/// Returns the flag of a time at which the table `items` existed.
async fn create_and_drop_items(cluster: &TestCluster) -> String {
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", "CREATE TABLE items AS SELECT generate_series(1, 50000) AS id").await;
    let target = format!("--at={}", Timestamp::now());
    cluster.run_sql("shop", "DROP TABLE items").await;
    target
}

#[tokio::test]
async fn undeleted_database_has_its_history_branches_and_uris() {
    let cluster = TestCluster::start().await;
    let target = create_and_drop_items(&cluster).await;
    cluster.run_json(&["branch", "create", "shop/work"]).await;
    let client = cluster.connect_to_branch("shop/work").await;
    client.batch_execute("CREATE TABLE notes AS SELECT 7 AS id").await.unwrap();
    let uri = cluster.get_endpoint_uri("shop", "writes").await;
    cluster.expect_failure(REFUSED, &["database", "undelete", "shop"]).await;
    cluster.run_json(&["database", "delete", "shop"]).await;
    assert!(client.batch_execute("SELECT 1").await.is_err() && connect_to_uri(&uri).await.is_err());
    assert_eq!(cluster.run_json(&["database", "list"]).await, serde_json::json!([]));
    cluster.expect_failure(FAILURE, &["database", "show", "shop"]).await;
    cluster.kill_all_nodes().await;
    cluster.start_all_nodes().await;

    cluster.run_json(&["database", "undelete", "shop"]).await;
    connect_to_uri(&uri).await.unwrap().batch_execute("CREATE TABLE later ()").await.unwrap();
    cluster.run_json(&["restore", "shop", &target, "--name=past"]).await;
    assert_eq!(cluster.run_sql("shop/past", "SELECT count(*) FROM items").await, "50000");

    cluster.run_json(&["database", "delete", "shop"]).await;
    cluster.create_database("shop", &[]).await;
    assert!(cluster.expect_failure(REFUSED, &["database", "undelete", "shop"]).await.contains("--as"));
    cluster.run_json(&["database", "undelete", "shop", "--as=previous"]).await;
    assert_eq!(cluster.run_sql("previous/work", "SELECT id FROM notes").await, "7");
}

#[tokio::test]
async fn shorter_retention_loses_nothing_unless_the_history_is_discarded() {
    let cluster = TestCluster::start().await;
    let target = create_and_drop_items(&cluster).await;
    cluster.run_json(&["branch", "create", "shop/work"]).await;
    cluster.run_json(&["branch", "delete", "shop/work"]).await;
    let update_database =
        async |flags: &[&str]| cluster.run_json(&[&["database", "update", "shop"], flags].concat()).await;
    update_database(&["--retention=2s"]).await;
    update_database(&["--retention=1s"]).await;
    let deadline = Timestamp::now() + Duration::from_secs(4);
    wait_until("the retention and its slack have passed", async || Timestamp::now() > deadline).await;
    cluster.run_json(&["gc", "shop"]).await;
    cluster.expect_failure(REFUSED, &["restore", "shop", &target]).await;
    update_database(&["--retention=30d"]).await;
    cluster.run_json(&["restore", "shop", &target, "--name=past"]).await;
    assert_eq!(cluster.run_sql("shop/past", "SELECT count(*) FROM items").await, "50000");
    cluster.run_json(&["branch", "undelete", "shop/work"]).await;

    update_database(&["--retention=1s", "--discard-history"]).await;
    update_database(&["--retention=30d"]).await;
    cluster.expect_failure(REFUSED, &["restore", "shop", &target]).await;
}
