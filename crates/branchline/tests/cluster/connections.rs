//! What a client of the gateway sees on a real cluster. `crates/gateway/tests` covers the protocol's details.

use std::cell::Cell;
use std::future::poll_fn;

use branchline_local_cluster::Role;
use branchline_runtime::{StockServer, install_postgres};
use branchline_workload::{ClientMode, Traffic, TrafficConfig, load_orders};
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_postgres::{AsyncMessage, Client, NoTls};

use crate::cold_branch::run_client_program;
use crate::harness::{Signal, TIMEOUT, TestCluster, connect_to_uri, signal_process_tree, wait_until};
use crate::orders::{start_orders, wait_for_commits};

async fn query_text(client: &Client, sql: &str) -> String {
    client.query_typed_one(sql, &[]).await.unwrap().get(0)
}

fn remove_first_gateway(uri: &str) -> String {
    uri.replace(&uri[uri.find('@').unwrap() + 1..=uri.find(',').unwrap()], "")
}

async fn route_endpoint(cluster: &TestCluster, endpoint: &str, branch: &str) {
    cluster.run_json(&["endpoint", "set", "shop", endpoint, "--branch", branch, "--timeout=5m"]).await;
}

async fn crash_server(cluster: &TestCluster) {
    let pid = cluster.get_compute("shop").await.unwrap().pid;
    signal_process_tree(pid as i32, Signal::KILL);
    let has_restarted = async || cluster.get_compute("shop").await.is_some_and(|compute| compute.pid != pid);
    wait_until("the server has restarted", has_restarted).await;
}

async fn start_with_copy(schema: &str) -> (TestCluster, String) {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", schema).await;
    cluster.run_json(&["branch", "create", "shop/copy"]).await;
    let uri = cluster.get_endpoint_uri("shop", "writes").await;
    (cluster, uri)
}

#[tokio::test]
async fn state_that_functions_set_moves_or_ends_the_connection() {
    let schema = "CREATE EXTENSION pg_trgm; CREATE SEQUENCE numbers; CREATE FUNCTION enter(tenant text) RETURNS void
                  LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.' || 'tenant', tenant, false); END $$";
    let (cluster, uri) = start_with_copy(schema).await;
    let client = connect_to_uri(&uri).await.unwrap();
    let state = "SELECT concat_ws(' ', current_setting('app.tenant', true), show_limit())";
    for (branch, change, expected) in [
        ("copy", "SELECT enter('a')", "a 0.3"),
        ("main", "SELECT set_limit(0.5)", "a 0.5"),
        ("copy", "BEGIN; SELECT enter('b'); ROLLBACK; SELECT set_config('app.tenant', 'c', true)", "a 0.5"),
        ("main", "SELECT set_config('pg_trgm.similarity_threshold', NULL, false), nextval('numbers')", "a 0.3"),
    ] {
        client.batch_execute(change).await.unwrap();
        route_endpoint(&cluster, "writes", branch).await;
        assert_eq!(query_text(&client, state).await, expected, "{change}");
    }
    assert!(client.batch_execute("SELECT currval('numbers')").await.is_err());

    let mut unmovable_clients = Vec::new();
    for sql in
        ["SELECT setseed(0)", "SET seed = 0", "LOAD 'auto_explain'", "DO $$ BEGIN CREATE TEMP TABLE t (); END $$"]
    {
        let client = connect_to_uri(&uri).await.unwrap();
        client.batch_execute(sql).await.unwrap();
        unmovable_clients.push((client, sql));
    }
    client.batch_execute("SELECT pg_try_advisory_lock(1, 2)").await.unwrap();
    unmovable_clients.push((client, "an advisory lock"));
    route_endpoint(&cluster, "writes", "copy").await;
    for (client, sql) in unmovable_clients {
        assert!(client.batch_execute("SELECT").await.is_err(), "the connection moved after {sql}");
    }
}

#[tokio::test]
async fn connection_survives_a_crash_with_the_state_of_its_last_query() {
    let (cluster, uri) = start_with_copy("SELECT").await;
    let client = connect_to_uri(&uri).await.unwrap();
    client.batch_execute("SET app.tenant = 'a'; PREPARE answer AS SELECT '42'").await.unwrap();
    crash_server(&cluster).await;
    assert_eq!(query_text(&client, "EXECUTE answer").await, "42");
    assert_eq!(query_text(&client, "SHOW app.tenant").await, "a");
}

#[tokio::test]
async fn committed_sequence_value_is_not_issued_again_after_a_crash() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--set", "wal_writer_delay=10s", "--set", "autovacuum=off"]).await;
    cluster.run_sql("shop", "CREATE SEQUENCE numbers").await;
    let client = cluster.connect_to_branch("shop").await;
    let other = cluster.connect_to_branch("shop").await;
    // This writes the WAL record that also covers the next value, and does not flush it.
    other.batch_execute("BEGIN; SELECT nextval('numbers')").await.unwrap();
    assert_eq!(query_text(&client, "SELECT nextval('numbers')::text").await, "2");
    crash_server(&cluster).await;
    assert_eq!(query_text(&client, "SELECT concat(lastval(), nextval('numbers') > 2)").await, "2t");
}

#[tokio::test]
async fn requests_pipelined_behind_a_long_transaction_run_once_on_the_new_branch() {
    let (cluster, uri) = start_with_copy("CREATE TABLE items (id int)").await;
    cluster.run_sql("shop/copy", "CREATE TABLE only_on_copy AS SELECT 'found' AS name").await;
    let client = connect_to_uri(&uri).await.unwrap();
    let locker = cluster.connect_to_branch("shop").await;
    locker.batch_execute("BEGIN; LOCK items").await.unwrap();
    let change_route = async {
        let is_waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
        wait_until("the insert waits", async || cluster.run_sql("shop", is_waiting).await == "1").await;
        let release_lock = async {
            // The write fence follows the route's.
            let has_moved = async || cluster.run_sql("shop/main", "SHOW transaction_read_only").await == "on";
            wait_until("the route has changed", has_moved).await;
            locker.batch_execute("COMMIT").await.unwrap();
        };
        tokio::join!(route_endpoint(&cluster, "writes", "copy"), release_lock);
    };
    let (first, second, name, ()) = tokio::join!(
        biased;
        client.batch_execute("BEGIN; INSERT INTO items VALUES (1); SET app.tenant = 'a'; COMMIT"),
        client.batch_execute("BEGIN; INSERT INTO items VALUES (2); COMMIT"),
        query_text(&client, "SELECT name || current_setting('app.tenant') FROM only_on_copy"),
        change_route,
    );
    first.and(second).unwrap();
    assert_eq!(name, "founda");
    assert_eq!(cluster.read_metric(Role::Gateway, "branchline_gateway_resent_batches_total").await, 2.0);
    assert_eq!(cluster.run_sql("shop/main", "TABLE items").await, "1");
    assert_eq!(cluster.run_sql("shop/copy", "TABLE items").await, "2");
}

#[tokio::test]
async fn open_transaction_survives_a_route_change_with_its_savepoints() {
    let (cluster, _) = start_with_copy("SELECT").await;
    let client = connect_to_uri(&cluster.get_endpoint_uri("shop", "reads").await).await.unwrap();
    client.batch_execute("BEGIN; SAVEPOINT step").await.unwrap();
    route_endpoint(&cluster, "reads", "copy").await;
    let get_error_code = async |sql| client.batch_execute(sql).await.unwrap_err().code().unwrap().code().to_owned();
    assert_eq!(get_error_code("SELECT 1 / 0").await, "22012");
    for sql in ["ROLLBACK TO step", "SELECT 1", "COMMIT AND CHAIN"] {
        client.batch_execute(sql).await.unwrap();
    }
    assert_eq!(get_error_code("SELECT 1").await, "40001");
    client.batch_execute("ROLLBACK").await.unwrap();
    assert_eq!(query_text(&client, "SELECT 'moved'").await, "moved");
}

#[tokio::test]
async fn route_changes_give_busy_clients_no_error() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    load_orders(&cluster.get_uri("shop").await, 4 << 20, |_| {}).await.unwrap();
    cluster.run_json(&["branch", "create", "shop/copy"]).await;
    let uri = cluster.get_endpoint_uri("shop", "writes").await;
    for mode in [ClientMode::Pipelined, ClientMode::Statement] {
        let config = TrafficConfig { write_rate: 0, writer_count: 4, reader_count: 2, mode, ..Default::default() };
        let traffic = Traffic::start(&uri, &uri, &config).await.unwrap();
        for branch in ["copy", "main"].repeat(3) {
            route_endpoint(&cluster, "writes", branch).await;
            wait_for_commits(&traffic, 50).await;
        }
        let history = traffic.stop().await;
        assert!(history.failures.is_empty(), "{:?}", history.failures);
        let std::ops::Range { start, end } = history.order_ids;
        let count_orders = format!("SELECT count(*) FROM orders WHERE id >= {start} AND id < {end}");
        let mut order_count = 0;
        for branch in ["shop", "shop/copy"] {
            order_count += cluster.run_sql(branch, &count_orders).await.parse::<u64>().unwrap();
        }
        assert_eq!(order_count, history.counters.commit_count);
    }
}

#[tokio::test]
async fn listener_misses_no_notification_in_swaps_over_tls() {
    let cluster = TestCluster::start_with_arguments(&["--gateways=2", "--tls"]).await;
    cluster.create_database("shop", &[]).await;
    let uri = cluster.get_uri("shop").await;
    let (listener, mut connection) = tokio_postgres::connect(&uri, NoTls).await.unwrap();
    let (count_sender, mut received_count) = watch::channel(0);
    tokio::spawn(async move {
        while let Some(Ok(AsyncMessage::Notification(message))) =
            poll_fn(|context| connection.poll_message(context)).await
        {
            count_sender.send_modify(|count| *count += 1);
            assert_eq!(message.payload(), count_sender.borrow().to_string());
        }
    });
    listener.batch_execute("LISTEN events").await.unwrap();

    let notifier = connect_to_uri(&remove_first_gateway(&uri)).await.unwrap();
    let is_swapping = Cell::new(true);
    let send_notifications = async {
        let mut count = 0;
        while is_swapping.get() {
            count += 1;
            notifier.batch_execute(&format!("NOTIFY events, '{count}'")).await.unwrap();
        }
        count
    };
    let swap_servers = async {
        for _ in 0..3 {
            cluster.run_json(&["swap", "shop"]).await;
        }
        is_swapping.set(false);
    };
    let (sent_count, ()) = tokio::join!(send_notifications, swap_servers);
    timeout(TIMEOUT, received_count.wait_for(|count| *count == sent_count)).await.unwrap().unwrap();
    assert_eq!(query_text(&listener, "SELECT ssl::text FROM pg_stat_ssl WHERE pid = pg_backend_pid()").await, "true");
}

#[tokio::test]
async fn lost_gateway_ends_only_its_own_connections() {
    let cluster = TestCluster::start_with_arguments(&["--gateways=2"]).await;
    let traffic = start_orders(&cluster, "shop", &[]).await;
    let unaffected = connect_to_uri(&remove_first_gateway(&cluster.get_uri("shop").await)).await.unwrap();
    cluster.kill_nodes(&["gateway-1"]).await;
    wait_for_commits(&traffic, 300).await;
    cluster.run_json(&["swap", "shop"]).await;
    assert_eq!(query_text(&unaffected, "SELECT 'served'").await, "served");
    let history = traffic.stop().await;
    assert!(history.counters.disconnect_count > 0 && history.counters.error_count == 0, "{:?}", history.failures);
    branchline_workload::verify_orders(&cluster.get_uri("shop").await, &history, None).await.unwrap();
}

#[tokio::test]
async fn old_and_new_connections_are_served_without_etcd_and_controllers() {
    let cluster = TestCluster::start().await;
    let traffic = start_orders(&cluster, "shop", &[]).await;
    let uris = [cluster.get_uri("shop").await, cluster.get_endpoint_uri("shop", "reads").await];
    cluster
        .kill_nodes(&[cluster.list_node_names(Role::Etcd), cluster.list_node_names(Role::Controller)].concat())
        .await;
    wait_for_commits(&traffic, 1000).await;
    for uri in uris {
        assert_eq!(
            query_text(&connect_to_uri(&uri).await.unwrap(), "SELECT 'served' FROM stock LIMIT 1").await,
            "served"
        );
    }
    assert!(traffic.stop().await.failures.is_empty());
}

#[tokio::test]
async fn parallel_dump_and_restore_copy_a_database() {
    let cluster = TestCluster::start().await;
    let traffic = start_orders(&cluster, "shop", &[]).await;
    cluster.run_sql("shop", "SELECT lo_from_bytea(0, repeat('x', 300000)::bytea)").await;
    cluster.create_database("copy", &[]).await;
    let history = traffic.stop().await;
    let source = cluster.get_endpoint_uri("shop", "reads").await;
    let destination = cluster.get_uri("copy").await;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().to_str().unwrap();
    run_client_program("pg_dump", &["--format=directory", "--jobs=3", "--no-sync", "--file", path, &source]).await;
    run_client_program("pg_restore", &["--jobs=3", "--exit-on-error", "--dbname", &destination, path]).await;
    branchline_workload::verify_orders(&destination, &history, None).await.unwrap();
    assert_eq!(cluster.run_sql("copy", "SELECT length(lo_get(oid)) FROM pg_largeobject_metadata").await, "300000");
}

#[tokio::test]
async fn base_backup_under_load_starts_on_stock_postgres() {
    let cluster = TestCluster::start().await;
    let traffic = start_orders(&cluster, "shop", &["--cache-size", "32MB"]).await;
    let uri = cluster.get_uri("shop").await;
    let stock = StockServer::create(install_postgres().unwrap()).unwrap();
    let data_directory = stock.get_data_directory();
    let path = data_directory.to_str().unwrap();
    run_client_program("pg_basebackup", &["--checkpoint=fast", "--no-sync", "--pgdata", path, "--dbname", &uri]).await;
    run_client_program("pg_verifybackup", &[path]).await;
    let history = traffic.stop().await;

    stock.start_server(&[]).unwrap();
    stock.run_sql("CREATE EXTENSION amcheck").unwrap();
    let mut amcheck = stock.build_client_command("pg_amcheck");
    branchline_runtime::run_command(amcheck.args(["--heapallindexed", "postgres"])).unwrap();
    let consistency = "SELECT count(*) >= 300 AND count(*) = (SELECT count(*) FROM shipments WHERE order_id >= $)
                       AND sum(quantity) = (SELECT sum(shipped_quantity) FROM stock)
                       FROM order_lines WHERE order_id >= $ AND line_number = 1";
    assert_eq!(stock.run_sql(&consistency.replace('$', &history.order_ids.start.to_string())).unwrap(), "t");
}

#[tokio::test]
async fn listener_that_is_suspended_until_the_release_misses_no_notification() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let (listener, mut connection) = tokio_postgres::connect(&cluster.get_uri("shop").await, NoTls).await.unwrap();
    let (payload_sender, mut payloads) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Some(Ok(AsyncMessage::Notification(message))) =
            poll_fn(|context| connection.poll_message(context)).await
        {
            payload_sender.send(message.payload().to_owned()).unwrap();
        }
    });
    listener.batch_execute("LISTEN events").await.unwrap();
    let pid = query_text(&listener, "SELECT pg_backend_pid()::text").await.parse().unwrap();
    signal_process_tree(pid, Signal::STOP);
    let direct = connect_to_uri(&cluster.get_compute("shop").await.unwrap().direct_uri).await.unwrap();
    direct.batch_execute("NOTIFY events, 'before'").await.unwrap();
    let resume_listener = async {
        wait_until("the old server is released", async || direct.batch_execute("SELECT").await.is_err()).await;
        signal_process_tree(pid, Signal::CONT);
    };
    tokio::join!(cluster.run_json(&["swap", "shop"]), resume_listener);
    cluster.run_sql("shop", "NOTIFY events, 'after'").await;
    for expected in ["before", "after"] {
        assert_eq!(payloads.recv().await.as_deref(), Some(expected));
    }
}
