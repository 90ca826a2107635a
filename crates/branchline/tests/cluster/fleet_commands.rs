//! The commands that inspect, patch and recover many databases.

use std::process::Stdio;

use branchline_local_cluster::Role;
use branchline_runtime::install_postgres;
use branchline_types::Timestamp;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::harness::*;
use crate::server_events::ServerEvent;

/// Returns the `fields` of each element of the command's result, separated by spaces.
async fn list_rows(cluster: &TestCluster, arguments: &[&str], fields: &[&str]) -> Vec<String> {
    let format_row = |row: &Value| fields.iter().map(|field| get_text(&row[field])).collect::<Vec<_>>().join(" ");
    cluster.run_json(arguments).await.as_array().unwrap().iter().map(format_row).collect()
}

#[tokio::test]
async fn dry_run_names_what_a_swap_waits_for_and_ends() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let server = cluster.get_compute("shop").await.unwrap();
    let uri = cluster.get_uri("shop").await;
    let mut clients = Vec::new();
    for (uri, name, statement) in [
        (&uri, "writer", "BEGIN; CREATE TABLE items ()"),
        (&uri, "reader", "BEGIN; SELECT 1"),
        (&uri, "migration", "SELECT pg_advisory_lock(1)"),
        (&server.direct_uri, "direct", "SELECT 1"),
    ] {
        let client = connect_to_uri(&format!("{uri}&application_name={name}")).await.unwrap();
        client.batch_execute(statement).await.unwrap();
        clients.push(client);
    }
    let preview = cluster.run_json(&["swap", "--all", "--dry-run", "--force"]).await["swaps"][0].take();
    for (field, name) in [("blockers", "writer"), ("ended_connections", "migration"), ("ended_processes", "direct")] {
        assert!(preview[field].to_string().contains(name), "{field} lacks {name}: {preview}");
    }
    assert!(!preview.to_string().contains("reader"), "{preview}");
    for client in &clients {
        client.batch_execute("COMMIT").await.unwrap();
    }
    cluster.run_sql("shop", "TABLE items").await;
    assert!(cluster.run_json(&["swap", "shop", "--dry-run", "--to=gateway-1"]).await["refusal"].is_string());
    assert_eq!(cluster.run_json(&["server", "list", "shop"]).await[0]["pid"], server.pid);
}

#[tokio::test]
async fn pattern_limits_swaps_and_the_new_installation() {
    let cluster = TestCluster::start().await;
    tokio::join!(cluster.create_database("eu-shop", &[]), cluster.create_database("us-shop", &[]));
    for branch in ["eu-shop/test", "us-shop/test"] {
        cluster.run_json(&["branch", "create", branch]).await;
    }
    cluster.expect_failure(1, &["swap", "--all", "--match=shop"]).await;
    cluster.expect_failure(2, &["swap", "--all", "--match=[eu"]).await;
    let directory = install_postgres().unwrap().get_prefix().display().to_string();
    let swap = ["swap", "--all", "--match=e[a-z]-*", "--postgres", &directory];
    assert_eq!(list_rows(&cluster, &swap, &["database", "name"]).await, ["eu-shop main"]);
    tokio::join!(cluster.run_sql("eu-shop/test", "SELECT"), cluster.run_sql("us-shop/test", "SELECT"));
    let servers = cluster.run_json(&["server", "list"]).await;
    let describe_server =
        |server: &Value| json!([server["database"], server["branch"], server["role"], server["postgres_directory"]]);
    let expected = [
        json!(["eu-shop", "main", "primary", directory]),
        json!(["eu-shop", "test", "primary", directory]),
        json!(["us-shop", "main", "primary", null]),
        json!(["us-shop", "test", "primary", null]),
    ];
    assert_eq!(servers.as_array().unwrap().iter().map(describe_server).collect::<Vec<_>>(), expected);
}

#[tokio::test]
async fn events_name_each_new_server_with_its_cause() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let mut follower =
        cluster.build_command(&["events", "--follow"]).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    for (event, kind, cause) in [
        (ServerEvent::Swap, "swap", "the command `swap`"),
        (ServerEvent::BackendCrash, "restart", "PostgreSQL"),
        (ServerEvent::CleanStop, "", "its compute agent"),
    ] {
        event.replace_server(&cluster, "shop").await;
        let is_recorded = async || cluster.run_json(&["events", "shop"]).await.to_string().contains(cause);
        wait_until(&format!("an event has the cause {cause:?}"), is_recorded).await;
        let line = lines.next_line().await.unwrap().unwrap();
        assert!([kind, "shop/main", cause].iter().all(|part| line.contains(part)), "{event:?}: {line}");
    }
}

#[tokio::test]
async fn restore_has_events_and_its_endpoint_is_behind() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let target = Timestamp::now();
    cluster.run_json(&["restore", "shop", "--at", &target.to_string(), "--name=old", "--route=reads"]).await;
    let read_gauge = async || cluster.read_metric(Role::Controller, "branchline_endpoint_behind_seconds").await;
    wait_until("the gauge shows the lag", async || read_gauge().await > 0.0).await;
    let endpoints = cluster.run_json(&["endpoint", "list", "shop"]).await;
    assert_eq!(endpoints[0]["behind_since"], target.to_string());
    assert!(endpoints[1]["behind_since"].is_null(), "{endpoints}");

    let since = format!("--since={}", Timestamp::now());
    assert!(cluster.run_json(&["endpoint", "set", "shop", "reads", "--branch=main"]).await["behind_since"].is_null());
    let expected = [
        format!("restore old from shop at {target} the command `restore`"),
        "move old reads from shop/main the command `restore`".into(),
        "move main reads from shop/old the command `endpoint set`".into(),
    ];
    let fields = ["kind", "branch", "description", "cause"];
    assert_eq!(list_rows(&cluster, &["events"], &fields).await, expected);
    assert_eq!(list_rows(&cluster, &["events", &since], &fields).await, expected[2..]);
}

#[tokio::test]
async fn branches_without_a_safe_quorum_are_recovered_together() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", "CREATE TABLE items AS SELECT 7").await;
    for branch in ["shop/running", "shop/stopped"] {
        cluster.run_json(&["branch", "create", branch]).await;
    }
    cluster.run_sql("shop/running", "TABLE items").await;
    cluster.run_json(&["gc", "shop"]).await;
    cluster.kill_all_nodes().await;
    let failure_time = Timestamp::now();
    cluster.erase_node("log-server-1").await;
    cluster.erase_node("log-server-2").await;
    cluster.start_all_nodes().await;
    let count_marked =
        async || cluster.run_command(&["branch", "list", "shop"]).await.stdout.matches("needs recovery").count();
    wait_until("both running branches need recovery", async || count_marked().await == 2).await;

    assert!(cluster.expect_failure(3, &["branch", "recover", "--all"]).await.contains("shop/running"));
    let recovery = ["branch", "recover", "--all", "--accept-data-loss"];
    let branches = cluster.run_json(&recovery).await;
    for (index, name) in ["main", "running"].into_iter().enumerate() {
        assert_eq!(branches[index]["name"], name);
        assert!(get_text(&branches[index]["recovered_end"]["time"]).parse::<Timestamp>().unwrap() < failure_time);
        assert_eq!(cluster.run_sql(&format!("shop/{name}"), "TABLE items").await, "7");
    }
    assert_eq!(cluster.run_json(&recovery).await, json!([]));
}

#[tokio::test]
async fn recovery_of_all_branches_names_the_disabled_subscriptions() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let subscription =
        "CREATE SUBSCRIPTION feed CONNECTION 'host=/nonexistent' PUBLICATION prices WITH (connect = false)";
    cluster.run_sql("shop", subscription).await;
    cluster.run_json(&["gc", "shop"]).await;
    cluster.kill_all_nodes().await;
    cluster.erase_node("log-server-1").await;
    cluster.erase_node("log-server-2").await;
    cluster.start_all_nodes().await;
    let is_marked = async || cluster.run_json(&["branch", "show", "shop/main"]).await["needs_recovery"] == true;
    wait_until("the branch needs recovery", is_marked).await;
    let output = cluster.run_command(&["branch", "recover", "--all", "--accept-data-loss"]).await.stdout;
    assert!(output.contains("Subscription postgres.feed is disabled"), "{output}");
}
