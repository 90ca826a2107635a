//! Every target inside the retention window resolves exactly, and every other target is refused.

use std::time::Duration;

use branchline_local_cluster::Role;
use branchline_types::Timestamp;

use crate::harness::{Signal, TestCluster, get_text, wait_until};

const REFUSED: i32 = 3;
const MICROSECOND: Duration = Duration::from_micros(1);

/// Commits `id`, and returns its commit time. With one client, that is PostgreSQL's own stamp.
async fn commit_item(cluster: &TestCluster, branch: &str, id: u32) -> Timestamp {
    let stamp = format!("SELECT to_json(pg_xact_commit_timestamp(xmin)) FROM items WHERE id = {id}");
    cluster
        .run_sql(branch, &format!("INSERT INTO items VALUES ({id}); {stamp}"))
        .await
        .trim_matches('"')
        .parse()
        .unwrap()
}

async fn create_items(cluster: &TestCluster, retention: &str) {
    cluster.create_database("shop", &["--retention", retention, "--set", "track_commit_timestamp=on"]).await;
    cluster.run_sql("shop", "CREATE TABLE items (id int)").await;
}

async fn read_items_at(cluster: &TestCluster, source: &str, target: &[&str]) -> String {
    cluster.run_json(&[&["branch", "create", "shop/probe", "--from", source], target].concat()).await;
    let items = cluster.run_sql("shop/probe", "SELECT string_agg(id::text, ',' ORDER BY id) FROM items").await;
    cluster.run_json(&["branch", "delete", "shop/probe"]).await;
    items
}

async fn read_items_at_time(cluster: &TestCluster, source: &str, time: Timestamp) -> String {
    read_items_at(cluster, source, &["--at", &time.to_string()]).await
}

async fn get_oldest_time(cluster: &TestCluster) -> Timestamp {
    get_text(&cluster.run_json(&["database", "show", "shop"]).await["oldest_restorable_time"]).parse().unwrap()
}

#[tokio::test]
async fn commit_times_and_fork_times_resolve_on_nested_and_idle_branches() {
    let cluster = TestCluster::start().await;
    create_items(&cluster, "1h").await;
    let first = commit_item(&cluster, "shop", 1).await;
    let second = commit_item(&cluster, "shop", 2).await;
    let excluded = commit_item(&cluster, "shop", 3).await;
    cluster.run_json(&["branch", "create", "shop/child", "--at", &second.to_string()]).await;
    let third = commit_item(&cluster, "shop/child", 4).await;
    let creation = cluster.run_json(&["branch", "create", "shop/idle", "--from", "child"]).await;
    let created_at: Timestamp = get_text(&creation["created_at"]).parse().unwrap();
    let later = commit_item(&cluster, "shop/child", 5).await;

    for (time, before, after) in [
        (first, "", "1"),
        (second, "1", "1,2"),
        (excluded, "1,2", "1,2"),
        (third, "1,2", "1,2,4"),
        (created_at, "1,2,4", "1,2,4"),
        (later, "1,2,4", "1,2,4"),
    ] {
        for (target, expected) in [(time - MICROSECOND, before), (time, after), (time + MICROSECOND, after)] {
            assert_eq!(read_items_at_time(&cluster, "idle", target).await, expected, "at {target}");
        }
    }
    assert_eq!(read_items_at_time(&cluster, "main", Timestamp::now()).await, "1,2,3");
    let xid = cluster.run_sql("shop/idle", "SELECT xmin FROM items WHERE id = 2").await;
    assert_eq!(read_items_at(&cluster, "idle", &["--before-xid", &xid]).await, "1");

    let oldest = get_oldest_time(&cluster).await;
    cluster.run_json(&["branch", "create", "shop/oldest", "--from", "idle", "--at", &oldest.to_string()]).await;
    assert_eq!(cluster.run_sql("shop/oldest", "SELECT to_regclass('items') IS NULL").await, "t");
    for target in [oldest - MICROSECOND, Timestamp::now() + Duration::from_secs(3600)] {
        let message =
            cluster.expect_failure(REFUSED, &["branch", "create", "shop/x", "--at", &target.to_string()]).await;
        assert!(message.contains(&oldest.to_string()), "{message}");
    }
    for lsn in ["0/8", "FFFF/0"] {
        cluster.expect_failure(REFUSED, &["branch", "create", "shop/x", "--at-lsn", lsn]).await;
    }
}

#[tokio::test]
async fn time_during_an_outage_resolves_and_keeps_its_answer() {
    let cluster = TestCluster::start().await;
    create_items(&cluster, "1h").await;
    commit_item(&cluster, "shop", 1).await;
    let agents = cluster.list_node_names(Role::ComputeAgent);
    agents.iter().for_each(|agent| drop(cluster.signal_node(agent, Signal::STOP)));
    let outage_time = Timestamp::now();
    cluster.run_json(&["branch", "create", "shop/outage", "--at", &outage_time.to_string()]).await;
    agents.iter().for_each(|agent| drop(cluster.signal_node(agent, Signal::CONT)));

    cluster.run_json(&["swap", "shop"]).await;
    commit_item(&cluster, "shop", 2).await;
    assert_eq!(cluster.run_sql("shop/outage", "SELECT id FROM items").await, "1");
    assert_eq!(read_items_at_time(&cluster, "main", outage_time).await, "1");
}

#[tokio::test]
async fn head_branch_includes_commits_that_page_servers_have_not_ingested() {
    let cluster = TestCluster::start().await;
    create_items(&cluster, "1h").await;
    let client = cluster.connect_to_branch("shop").await;
    client.batch_execute("INSERT INTO items VALUES (1)").await.unwrap();
    let page_servers = cluster.list_node_names(Role::PageServer);
    page_servers.iter().for_each(|node| drop(cluster.signal_node(node, Signal::STOP)));
    client.batch_execute("INSERT INTO items VALUES (2)").await.unwrap();
    cluster.run_json(&["branch", "create", "shop/head"]).await;
    page_servers.iter().for_each(|node| drop(cluster.signal_node(node, Signal::CONT)));
    assert_eq!(cluster.run_sql("shop/head", "SELECT sum(id) FROM items").await, "3");
}

#[tokio::test]
async fn expired_history_is_refused_also_after_lengthening_retention() {
    let cluster = TestCluster::start().await;
    create_items(&cluster, "2s").await;
    let expired = commit_item(&cluster, "shop", 1).await;
    let expired_lsn = cluster.run_sql("shop", "SELECT pg_current_wal_flush_lsn()").await;
    let last = commit_item(&cluster, "shop", 2).await;
    wait_until("both commits have left the window", async || get_oldest_time(&cluster).await > last).await;
    cluster.expect_failure(REFUSED, &["branch", "create", "shop/x", "--at", &expired.to_string()]).await;
    cluster.expect_failure(REFUSED, &["branch", "create", "shop/x", "--at-lsn", &expired_lsn]).await;

    wait_until("the slack has passed", async || Timestamp::now() > last + Duration::from_secs(4)).await;
    cluster.run_json(&["gc", "shop"]).await;
    cluster.run_json(&["database", "update", "shop", "--retention", "1d"]).await;
    cluster.expect_failure(REFUSED, &["branch", "create", "shop/x", "--at", &expired.to_string()]).await;
    // The branch has been idle since before the window began.
    assert_eq!(read_items_at_time(&cluster, "main", get_oldest_time(&cluster).await).await, "1,2");
}
