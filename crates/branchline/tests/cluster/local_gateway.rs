//! A gateway on the application's host, with only a token and the authority's certificate.

use std::cell::Cell;
use std::net::TcpListener;

use branchline_local_cluster::Role;
use futures::future::join_all;
use tokio::process::{Child, Command};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::harness::{Signal, TestCluster, capture_output, connect_to_uri, get_text, signal_process_tree, wait_until};

const SCHEMA: &str = "
    CREATE ROLE app LOGIN PASSWORD 'secret'; ALTER ROLE app SET log_statement = 'ddl';
    CREATE TABLE items (id serial); GRANT ALL ON items, items_id_seq TO app";

struct LocalGateway {
    process: Child,
    port: u16,
}

pub async fn create_token(cluster: &TestCluster, name: &str, scope: &str) -> String {
    let token = cluster.run_json(&["token", "create", name, "--scope", scope, "--database", "shop"]).await;
    let path = cluster.get_directory().join(format!("{name}.token"));
    std::fs::write(&path, get_text(&token["token"])).unwrap();
    format!("--token-file={}", path.display())
}

async fn build_serve_command(cluster: &TestCluster, token_argument: &str, port: u16) -> Command {
    let uri = cluster.get_uri("shop").await;
    let gateways = uri.split(['@', '/']).nth(3).unwrap();
    let mut command = cluster.build_command(&["serve", "local-gateway", token_argument, "--gateways", gateways]);
    command.arg(format!("--port={port}")).arg("--socket-directory").arg(cluster.get_directory());
    command.env_clear().args(cluster.load_tls().map(|tls| format!("--ca-file={}", tls.get_files().ca_file.display())));
    command
}

impl LocalGateway {
    async fn start(cluster: &TestCluster, token_argument: &str) -> Self {
        let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
        let mut process = build_serve_command(cluster, token_argument, port).await.kill_on_drop(true).spawn().unwrap();
        wait_until("the local gateway listens", async || {
            assert_eq!(process.try_wait().unwrap(), None);
            // The file exists before the socket listens.
            std::os::unix::net::UnixStream::connect(cluster.get_directory().join(format!(".s.PGSQL.{port}"))).is_ok()
        })
        .await;
        Self { process, port }
    }

    /// `parameters` override those of a login as `app` to the endpoint `shop/writes`.
    async fn connect_client(&self, host: &str, parameters: &str) -> Result<Client, tokio_postgres::Error> {
        connect_to_uri(&format!(
            "host={host} port={} dbname=postgres user=app@shop password=secret {parameters}",
            self.port
        ))
        .await
    }

    async fn expect_refusal(&self, parameters: &str) -> String {
        let error = self.connect_client("127.0.0.1", parameters).await.unwrap_err();
        error.as_db_error().unwrap().message().to_owned()
    }

    fn send_signal(&self, signal: Signal) {
        signal_process_tree(self.process.id().unwrap() as i32, signal);
    }
}

async fn start_cluster(arguments: &[&str]) -> (TestCluster, String) {
    let cluster = TestCluster::start_with_arguments(arguments).await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", SCHEMA).await;
    let token_argument = create_token(&cluster, "web", "gateway").await;
    (cluster, token_argument)
}

async fn query_text(client: &Client, sql: &str) -> String {
    client.query_typed_one(sql, &[]).await.unwrap().get(0)
}

#[tokio::test]
async fn connections_follow_swaps_a_failover_and_a_restore() {
    let (cluster, token_argument) = start_cluster(&["--tls", "--gateways=2"]).await;
    let gateway = LocalGateway::start(&cluster, &token_argument).await;
    let client = gateway.connect_client(cluster.get_directory().to_str().unwrap(), "").await.unwrap();
    client.batch_execute("SET work_mem = '7MB'").await.unwrap();
    let statement =
        client.prepare("SELECT current_setting('work_mem') || current_setting('log_statement')").await.unwrap();
    let check_state = async || assert_eq!(client.query_one(&statement, &[]).await.unwrap().get::<_, &str>(0), "7MBddl");
    cluster.run_sql("shop", "ALTER ROLE app RESET ALL").await;

    let commit_count = Cell::new(0);
    let is_running = Cell::new(true);
    let run_writer = async |_| {
        let writer = gateway.connect_client("127.0.0.1", "").await.unwrap();
        while is_running.get() {
            for sql in ["BEGIN", "INSERT INTO items DEFAULT VALUES", "COMMIT", "SELECT lastval()"] {
                writer.batch_execute(sql).await.unwrap();
            }
            commit_count.set(commit_count.get() + 1);
        }
    };
    let swap_servers = async {
        // Whichever gateway it is attached to, the local gateway loses it once.
        for name in cluster.list_node_names(Role::Gateway) {
            let min_count = commit_count.get() + 200;
            wait_until("the writers commit", async || commit_count.get() >= min_count).await;
            cluster.kill_nodes(&[&name]).await;
            cluster.start_node(&name).await;
            gateway.connect_client("127.0.0.1", "").await.unwrap();
            cluster.run_json(&["swap", "shop", "--timeout=4m"]).await;
            check_state().await;
        }
        is_running.set(false);
    };
    tokio::join!(join_all((0..4).map(run_writer)), swap_servers);

    let pid = cluster.get_compute("shop").await.unwrap().pid;
    signal_process_tree(pid as i32, Signal::KILL);
    wait_until("the server has restarted", async || {
        cluster.get_compute("shop").await.is_some_and(|found| found.pid != pid)
    })
    .await;
    check_state().await;

    cluster.run_json(&["restore", "shop", "--at=now", "--name=restored", "--route=writes"]).await;
    check_state().await;
    assert_eq!(query_text(&client, "SELECT count(*)::text FROM items").await, commit_count.get().to_string());
    client.batch_execute("TRUNCATE items").await.unwrap();
    assert_eq!(cluster.run_sql("shop/restored", "SELECT count(*) FROM items").await, "0");

    // The local gateway's host can also reach the server's own port.
    let direct_uri = cluster.get_compute("shop/main").await.unwrap().direct_uri;
    let options = "options=-cbranchline.endpoint%3Dwrites%20-cbranchline.route_version%3D99";
    for fenced_client in [
        gateway.connect_client("127.0.0.1", "user=app@shop/main").await.unwrap(),
        gateway.connect_client("127.0.0.1", "user=app@shop+reads").await.unwrap(),
        connect_to_uri(&format!("{}?{options}", direct_uri.split('?').next().unwrap())).await.unwrap(),
    ] {
        let error = fenced_client.batch_execute("BEGIN READ WRITE; DELETE FROM items; COMMIT").await.unwrap_err();
        assert_eq!(error.code(), Some(&SqlState::READ_ONLY_SQL_TRANSACTION));
    }
}

#[tokio::test]
async fn swap_proceeds_without_a_stopped_or_killed_local_gateway() {
    let (cluster, token_argument) = start_cluster(&[]).await;
    let stopped = LocalGateway::start(&cluster, &token_argument).await;
    let killed = LocalGateway::start(&cluster, &token_argument).await;
    let mut writers = Vec::new();
    for gateway in [&stopped, &killed] {
        let writer = gateway.connect_client("127.0.0.1", "").await.unwrap();
        writer.batch_execute("BEGIN; INSERT INTO items DEFAULT VALUES").await.unwrap();
        writers.push(writer);
    }
    let idle_client = stopped.connect_client("127.0.0.1", "").await.unwrap();
    idle_client.batch_execute("SET application_name = 'idle'").await.unwrap();
    stopped.send_signal(Signal::STOP);
    killed.send_signal(Signal::KILL);
    cluster.run_json(&["swap", "shop", "--timeout=4m"]).await;
    stopped.send_signal(Signal::CONT);

    for writer in writers {
        writer.batch_execute("COMMIT").await.unwrap_err();
    }
    let count_sql = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'idle'";
    wait_until("the idle connection has moved", async || cluster.run_sql("shop", count_sql).await == "1").await;
    assert_eq!(query_text(&idle_client, "SELECT count(*)::text FROM items").await, "0");
}

#[tokio::test]
async fn logins_need_the_token_the_password_and_the_access_rules() {
    let (cluster, token_argument) = start_cluster(&[]).await;
    cluster.create_database("other", &[]).await;
    assert!(cluster.expect_failure(3, &[&token_argument, "database", "list"]).await.contains("scope"));
    let wrong_scope = create_token(&cluster, "ci", "restore").await;
    let output = capture_output(&mut build_serve_command(&cluster, &wrong_scope, 6432).await).await;
    assert!(output.exit_code == Some(1) && output.stderr.contains("--scope gateway"), "{}", output.stderr);

    let gateway = LocalGateway::start(&cluster, &token_argument).await;
    cluster.run_json(&["branch", "create", "shop/test"]).await;
    gateway.connect_client("127.0.0.1", "user=app@shop/test").await.unwrap();
    let path = cluster.get_directory().join("rules.conf");
    std::fs::write(&path, "host postgres all 127.0.0.1/32 scram-sha-256").unwrap();
    cluster.run_json(&["database", "access-rules", "shop", "--file", path.to_str().unwrap()]).await;
    for (parameters, expected) in [
        ("password=wrong", "password authentication failed"),
        ("user=absent@shop", "password authentication failed"),
        ("user=app@other", "does not reach"),
        ("user=app@shop/absent", "does not exist"),
        ("dbname=template1", "access rules"),
    ] {
        let message = gateway.expect_refusal(parameters).await;
        assert!(message.contains(expected), "{parameters}: {message}");
    }
    gateway.connect_client("127.0.0.1", "").await.unwrap();

    cluster.run_json(&["token", "delete", "web"]).await;
    let is_detached = async || cluster.read_metric(Role::Gateway, "branchline_gateway_local_gateways").await == 0.0;
    wait_until("the local gateway is detached", is_detached).await;
    assert!(gateway.expect_refusal("").await.contains("deleted"));
}
