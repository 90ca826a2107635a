//! Deletion, protection, expiry, idle stops and retried requests.

use branchline_local_cluster::Role;

use crate::harness::{TestCluster, wait_until};

const REFUSED: i32 = 3;
const FAILURE: i32 = 1;

async fn list_branch_names(cluster: &TestCluster, database: &str) -> Vec<String> {
    let branches: Vec<branchline_controller::api::Branch> =
        serde_json::from_value(cluster.run_json(&["branch", "list", database]).await).unwrap();
    branches.into_iter().map(|branch| branch.name).collect()
}

#[tokio::test]
async fn deletion_respects_protection_and_endpoints_and_can_be_undone() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.expect_failure(REFUSED, &["database", "create", "shop"]).await;
    cluster.run_json(&["branch", "create", "shop/work"]).await;
    cluster.expect_failure(REFUSED, &["branch", "create", "shop/work"]).await;
    cluster.run_sql("shop/work", "CREATE TABLE items AS SELECT 7 AS id").await;

    assert!(cluster.expect_failure(REFUSED, &["branch", "delete", "shop/main"]).await.contains("endpoint"));
    cluster.run_json(&["branch", "protect", "shop/work"]).await;
    assert!(cluster.expect_failure(REFUSED, &["branch", "delete", "shop/work"]).await.contains("protected"));
    assert!(cluster.expect_failure(REFUSED, &["database", "delete", "shop"]).await.contains("protected"));
    cluster.run_json(&["branch", "unprotect", "shop/work"]).await;
    cluster.run_json(&["branch", "delete", "shop/work"]).await;
    cluster.expect_failure(FAILURE, &["uri", "shop/work"]).await;

    cluster.run_json(&["gc", "shop"]).await;
    cluster.run_json(&["branch", "undelete", "shop/work"]).await;
    assert_eq!(cluster.run_sql("shop/work", "SELECT id FROM items").await, "7");

    cluster.run_json(&["database", "delete", "shop"]).await;
    cluster.create_database("shop", &[]).await;
    assert_eq!(list_branch_names(&cluster, "shop").await, ["main"]);
}

#[tokio::test]
async fn acknowledged_deletion_holds_after_crash_and_empty_disks() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--retention", "1s"]).await;
    cluster.run_json(&["branch", "create", "shop/work"]).await;
    cluster.run_sql("shop/work", "CREATE TABLE items AS SELECT generate_series(1, 10000) AS id").await;
    cluster.run_json(&["gc", "shop"]).await;
    assert_eq!(cluster.list_stored_branches().await.len(), 2);
    cluster.run_json(&["branch", "delete", "shop/work"]).await;
    cluster.kill_all_nodes().await;
    for node in [Role::PageServer, Role::ComputeAgent].into_iter().flat_map(|role| cluster.list_node_names(role)) {
        cluster.erase_node(&node).await;
    }
    cluster.start_all_nodes().await;
    assert_eq!(list_branch_names(&cluster, "shop").await, ["main"]);
    wait_until("the branch's objects are deleted", async || cluster.list_stored_branches().await.len() == 1).await;
    cluster.expect_failure(REFUSED, &["branch", "undelete", "shop/work"]).await;

    cluster.run_json(&["database", "delete", "shop"]).await;
    wait_until("the database's objects are deleted", async || cluster.list_stored_branches().await.is_empty()).await;
}

#[tokio::test]
async fn expired_parent_leaves_its_descendants_whole() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--retention", "1s"]).await;
    cluster.run_json(&["branch", "create", "shop/parent", "--ttl", "2s"]).await;
    cluster.run_json(&["branch", "protect", "shop/parent"]).await;
    cluster.run_sql("shop/parent", "CREATE TABLE items AS SELECT generate_series(1, 50000) AS id").await;
    cluster.run_json(&["branch", "create", "shop/child", "--from", "parent"]).await;
    cluster.run_sql("shop/parent", "UPDATE items SET id = 0; VACUUM items").await;
    cluster.run_json(&["branch", "unprotect", "shop/parent"]).await;
    wait_until("the parent has expired", async || list_branch_names(&cluster, "shop").await == ["main", "child"]).await;
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    cluster.run_json(&["gc", "shop"]).await;
    assert_eq!(cluster.run_sql("shop/child", "SELECT sum(id) FROM items").await, "1250025000");
}

#[tokio::test]
async fn idle_test_branch_stops_and_a_connection_starts_it() {
    let cluster = TestCluster::start_with_arguments(&["--set", "controller.idle_timeout_seconds=1"]).await;
    cluster.create_database("shop", &[]).await;
    cluster
        .run_json(&[
            "restore",
            "shop",
            "--at",
            &branchline_types::Timestamp::now().to_string(),
            "--name",
            "routed",
            "--route",
            "reads",
        ])
        .await;
    let production_pids = async || {
        [cluster.get_compute("shop").await.unwrap().pid, cluster.get_compute("shop/routed").await.unwrap().pid]
    };
    let original_pids = production_pids().await;
    cluster.run_json(&["branch", "create", "shop/test"]).await;
    assert!(cluster.get_compute("shop/test").await.is_none());
    cluster.run_sql("shop/test", "CREATE TABLE items AS SELECT 7 AS id").await;
    wait_until("the idle server has stopped", async || cluster.get_compute("shop/test").await.is_none()).await;
    assert_eq!(cluster.run_sql("shop/test", "SELECT id FROM items").await, "7");
    assert_eq!(production_pids().await, original_pids);
}

#[tokio::test]
async fn retried_request_acts_once() {
    let cluster = TestCluster::start_with_arguments(&["--controllers", "2"]).await;
    cluster.create_database("shop", &[]).await;
    let token = cluster.read_api_token();
    let client = branchline_rpc::configure_http_client(cluster.load_tls().as_ref()).build().unwrap();
    let send_request = async |controller: &str, method: reqwest::Method, path: &str, token: &str| {
        let url = format!("{}/v1/databases/shop/{path}", cluster.get_node(controller).url);
        let request = client.request(method, url).bearer_auth(token).header("idempotency-key", "same");
        request.json(&serde_json::json!({"name": "work"})).send().await.unwrap().status().as_u16()
    };
    assert_eq!(send_request("controller-1", reqwest::Method::POST, "branches", "wrong").await, 401);
    let create = async |controller| send_request(controller, reqwest::Method::POST, "branches", &token).await;
    assert_eq!(tokio::join!(create("controller-1"), create("controller-2")), (200, 200));

    let delete = async |controller| send_request(controller, reqwest::Method::DELETE, "branches/work", &token).await;
    assert_eq!(delete("controller-1").await, 200);
    cluster.run_json(&["branch", "create", "shop/work"]).await;
    assert_eq!(delete("controller-2").await, 200);
    assert_eq!(list_branch_names(&cluster, "shop").await, ["main", "work"]);
}
