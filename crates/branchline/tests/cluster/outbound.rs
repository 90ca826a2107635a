//! A branch copies production's subscriptions and foreign tables, but does not reach their servers.

use branchline_runtime::StockServer;
use serde_json::json;

use crate::harness::{TestCluster, connect_to_uri, wait_until};

const INSERT_EVENTS: &str = "INSERT INTO events SELECT FROM generate_series(1, 10)";
const COUNT_EVENTS: &str = "SELECT count(*) FROM events";

fn start_remote_server() -> StockServer {
    let server = StockServer::start_new(&[("wal_level", "logical")]).unwrap();
    server.run_sql("CREATE TABLE events (id serial PRIMARY KEY); CREATE PUBLICATION feed FOR TABLE events").unwrap();
    server.run_sql(INSERT_EVENTS).unwrap();
    server
}

#[tokio::test]
async fn outbound_connections_need_an_endpoint_or_an_administrators_option() {
    let cluster = TestCluster::start().await;
    let remote = start_remote_server();
    let uri = remote.get_uri();
    let port = remote.get_port();
    let password = uri.split([':', '@']).nth(2).unwrap();
    cluster.create_database("shop", &[]).await;
    let schema = format!(
        "CREATE EXTENSION postgres_fdw; CREATE EXTENSION dblink;
         CREATE SERVER remote FOREIGN DATA WRAPPER postgres_fdw
             OPTIONS (host '127.0.0.1', port '{port}', keep_connections 'off');
         CREATE USER MAPPING FOR PUBLIC SERVER remote OPTIONS (user 'postgres', password '{password}');
         CREATE FOREIGN TABLE events (id int) SERVER remote"
    );
    cluster.run_sql("shop", &schema).await;
    let statements = [
        COUNT_EVENTS.to_owned(),
        format!("SELECT * FROM dblink('{uri}', 'SELECT 1') AS result (value int)"),
        format!("COPY (SELECT WHERE false) TO PROGRAM '/bin/bash -c \": </dev/tcp/127.0.0.1/{port}\"'"),
    ];
    let check_access = async |client: &tokio_postgres::Client, is_allowed: bool| {
        for statement in &statements {
            let result = client.batch_execute(statement).await;
            assert_eq!(result.is_ok(), is_allowed, "{statement}: {result:?}");
        }
        client.batch_execute("SELECT count(*) FROM pg_description").await.unwrap();
    };
    cluster.run_json(&["branch", "create", "shop/staging", "--allow-outbound"]).await;
    cluster.run_json(&["branch", "create", "shop/test", "--from=staging"]).await;
    check_access(&cluster.connect_to_branch("shop/main").await, true).await;
    check_access(&cluster.connect_to_branch("shop/staging").await, true).await;
    let client = cluster.connect_to_branch("shop/test").await;
    check_access(&client, false).await;
    let error = client.batch_execute("DELETE FROM events").await.unwrap_err();
    assert!(error.as_db_error().unwrap().detail().unwrap().contains("--allow-outbound"), "{error:?}");

    cluster.run_json(&["endpoint", "set", "shop", "reads", "--branch=test"]).await;
    wait_until("the agent has seen the route", async || client.batch_execute(COUNT_EVENTS).await.is_ok()).await;
    check_access(&client, true).await;
    cluster.run_json(&["endpoint", "set", "shop", "reads", "--branch=main"]).await;
    check_access(&client, false).await;
    for (branch, is_allowed) in [("shop/main", true), ("shop/staging", true), ("shop/test", false)] {
        cluster.run_json(&["swap", branch, "--force"]).await;
        check_access(&cluster.connect_to_branch(branch).await, is_allowed).await;
    }
    assert_eq!(remote.run_sql(COUNT_EVENTS).unwrap(), "10");
}

#[tokio::test]
async fn subscription_runs_only_on_the_writes_branch_and_never_skips_changes() {
    let cluster = TestCluster::start().await;
    let publisher = start_remote_server();
    cluster.create_database("shop", &["--set=wal_retrieve_retry_interval=100ms"]).await;
    let schema = format!(
        "CREATE TABLE events (id int PRIMARY KEY);
         CREATE SUBSCRIPTION feed CONNECTION '{}' PUBLICATION feed WITH (disable_on_error)",
        publisher.get_uri()
    );
    cluster.run_sql("shop", &schema).await;
    let publish_events = async |branch: &str| {
        publisher.run_sql(INSERT_EVENTS).unwrap();
        let expected_count = publisher.run_sql(COUNT_EVENTS).unwrap();
        wait_until("all events have arrived", async || cluster.run_sql(branch, COUNT_EVENTS).await == expected_count)
            .await;
    };
    let move_writes = async |branch: &str| {
        let endpoint = cluster.run_json(&["endpoint", "set", "shop", "writes", "--branch", branch]).await;
        assert_eq!(endpoint["left_behind"]["disabled_subscriptions"], json!(["postgres.feed"]));
        assert_eq!(cluster.run_sql("shop", "SELECT subenabled FROM pg_subscription").await, "f");
    };
    publish_events("shop/main").await;
    let is_copied = async || cluster.run_sql("shop", "SELECT srsubstate FROM pg_subscription_rel").await == "r";
    wait_until("the initial copy has ended", is_copied).await;

    // Both branches may open other connections, and their workers retry while the swap leaves the slot free.
    cluster.run_json(&["branch", "create", "shop/staging", "--allow-outbound"]).await;
    cluster.run_json(&["restore", "shop/main", "--at=now", "--name=restored", "--route=reads"]).await;
    let error =
        cluster.connect_to_branch("shop/staging").await.batch_execute("DROP SUBSCRIPTION feed").await.unwrap_err();
    assert!(error.as_db_error().unwrap().message().contains("connects to a publisher"), "{error:?}");
    cluster.run_json(&["swap", "shop/main"]).await;
    publish_events("shop/main").await;

    cluster.run_json(&["branch", "create", "shop/current", "--from=main"]).await;
    move_writes("current").await;
    cluster.run_sql("shop", "ALTER SUBSCRIPTION feed ENABLE").await;
    publish_events("shop/current").await;

    // The progress of a previous target is in storage, so it survives the loss of that server.
    let node = cluster.get_compute("shop/current").await.unwrap().node;
    cluster.erase_node(&node).await;
    cluster.start_node(&node).await;
    let output = cluster.run_command(&["endpoint", "set", "shop", "writes", "--branch=restored"]).await;
    assert!(output.stdout.contains("Subscription postgres.feed is disabled"), "{output:?}");
    move_writes("staging").await;
    publisher.run_sql(INSERT_EVENTS).unwrap();
    move_writes("current").await;
    cluster.run_sql("shop", "ALTER SUBSCRIPTION feed ENABLE").await;
    publish_events("shop/current").await;
    for (branch, expected_count) in [("shop/staging", "20"), ("shop/restored", "20"), ("shop/main", "30")] {
        assert_eq!(cluster.run_sql(branch, COUNT_EVENTS).await, expected_count, "{branch}");
    }
}

#[tokio::test]
async fn open_outbound_connections_end_when_the_endpoint_leaves() {
    let cluster = TestCluster::start().await;
    let remote = start_remote_server();
    let uri = remote.get_uri();
    let port = remote.get_port();
    let password = uri.split([':', '@']).nth(2).unwrap();
    cluster.create_database("shop", &[]).await;
    let schema = format!(
        "CREATE EXTENSION postgres_fdw; CREATE EXTENSION dblink;
         CREATE SERVER remote FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '{port}');
         CREATE USER MAPPING FOR PUBLIC SERVER remote OPTIONS (user 'postgres', password '{password}');
         CREATE FOREIGN TABLE events (id int) SERVER remote"
    );
    cluster.run_sql("shop", &schema).await;
    cluster.run_json(&["restore", "shop", "--at=now", "--name=restored", "--route=reads"]).await;
    let reader = connect_to_uri(&cluster.get_endpoint_uri("shop", "reads").await).await.unwrap();
    reader.batch_execute(&format!("BEGIN; {COUNT_EVENTS}")).await.unwrap();
    let client = cluster.connect_to_branch("shop/restored").await;
    client.batch_execute(&format!("{COUNT_EVENTS}; SELECT dblink_connect('{uri}')")).await.unwrap();

    cluster.run_json(&["endpoint", "set", "shop", "reads", "--branch=main"]).await;
    for statement in ["DELETE FROM events", "SELECT dblink_exec('DELETE FROM events')"] {
        assert!(client.batch_execute(statement).await.is_err(), "{statement}");
    }
    client.batch_execute("SELECT count(*) FROM pg_description").await.unwrap();
    // A transaction that the endpoint admitted can finish.
    reader.batch_execute(&format!("{COUNT_EVENTS}; COMMIT")).await.unwrap();
    assert_eq!(remote.run_sql(COUNT_EVENTS).unwrap(), "10");
}
