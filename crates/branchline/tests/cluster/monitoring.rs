//! What on-call can see: labelled metrics, a branch's log, client addresses, and the reasons of errors and waits.

use std::process::Stdio;

use branchline_local_cluster::Role;
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::net::TcpSocket;
use tokio::process::{Child, ChildStdout};
use tokio_postgres::{Config, NoTls};

use crate::harness::{TIMEOUT, TestCluster, connect_to_uri, wait_until};

struct RunningCommand {
    child: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl RunningCommand {
    fn start(cluster: &TestCluster, arguments: &[&str]) -> Self {
        let mut child = cluster.build_command(arguments).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        Self { lines: BufReader::new(child.stdout.take().unwrap()).lines(), child }
    }

    async fn find_next_line(&mut self, pattern: &str) -> String {
        loop {
            let line =
                tokio::time::timeout(TIMEOUT, self.lines.next_line()).await.expect(pattern).unwrap().expect(pattern);
            if line.contains(pattern) {
                return line;
            }
        }
    }
}

#[tokio::test]
async fn logs_has_one_branch_and_follows_a_swap() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_json(&["branch", "create", "shop/test"]).await;
    let log_marker = async |branch, text: &str| {
        cluster.run_sql(branch, &format!("DO $$ BEGIN RAISE LOG 'marker%', E' {text}'; END $$")).await
    };
    log_marker("shop", "before").await;
    log_marker("shop/test", r"on test \x1b").await;
    let mut follower = RunningCommand::start(&cluster, &["logs", "shop", "--follow"]);
    assert!(follower.find_next_line("LOG:  marker").await.ends_with("marker before"));
    cluster.run_json(&["swap", "shop"]).await;
    log_marker("shop", "after").await;
    assert!(follower.find_next_line("LOG:  marker").await.ends_with("marker after"));
    assert_eq!(cluster.run_command(&["logs", "shop"]).await.stdout.matches("LOG:  marker").count(), 2);
    assert!(cluster.run_command(&["logs", "shop/test"]).await.stdout.contains("LOG:  marker on test ?"));

    let node = cluster.get_compute("shop").await.unwrap().node;
    let agent_log = std::fs::read_to_string(cluster.get_directory().join(format!("logs/{node}.log"))).unwrap();
    assert!(agent_log.lines().any(|line| line.contains("name=shop/main") && line.ends_with("marker after")));

    let flood = "DO $$ BEGIN FOR index IN 1..200 LOOP RAISE LOG '%', repeat('x', 10000); END LOOP; END $$";
    cluster.run_sql("shop/test", flood).await;
    let text = cluster.run_command(&["logs", "shop/test"]).await.stdout;
    assert!(text.len() < 1_200_000 && text.lines().next().unwrap().contains("lines are missing"));

    cluster.kill_nodes(&[&node]).await;
    assert_eq!(cluster.run_json(&["logs", "shop"]).await["unreachable_nodes"][0], node);
}

#[tokio::test]
async fn metrics_name_only_branches_with_an_endpoint() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_json(&["branch", "create", "shop/test"]).await;
    let _branch_client = cluster.connect_to_branch("shop/test").await;
    let client = connect_to_uri(&cluster.get_endpoint_uri("shop", "writes").await).await.unwrap();
    for endpoint in ["writes", ""] {
        let series = format!(r#"branchline_gateway_route_connections{{database="shop",endpoint="{endpoint}"}}"#);
        assert_eq!(cluster.read_metric(Role::Gateway, &series).await, 1.0);
    }
    let read_wal_bytes = async |branch: &str| {
        let series = format!(r#"branchline_branch_wal_bytes_total{{database="shop",branch="{branch}"}}"#);
        cluster.read_samples(Role::ComputeAgent, &series).await.pop()
    };
    let initial_bytes = read_wal_bytes("main").await.unwrap();
    client.batch_execute("CREATE TABLE items AS SELECT generate_series(1, 10000)").await.unwrap();
    assert!(read_wal_bytes("main").await.unwrap() > initial_bytes + 100_000.0);
    assert_eq!(read_wal_bytes("test").await, None);

    let commit_count = r#"branchline_branch_commit_seconds_bucket{le="+Inf",database="shop",branch="main"}"#;
    let initial_count = cluster.read_samples(Role::ComputeAgent, commit_count).await[0];
    for statement in
        ["INSERT INTO items VALUES (0)", "SELECT 1", "BEGIN; INSERT INTO items VALUES (0); ROLLBACK"].repeat(50)
    {
        client.batch_execute(statement).await.unwrap();
    }
    // Autovacuum and the agent add a few commits.
    let added_count = cluster.read_samples(Role::ComputeAgent, commit_count).await[0] - initial_count;
    assert!((50.0..100.0).contains(&added_count), "added_count={added_count}");

    let availability = r#"branchline_endpoint_available{database="shop",endpoint="reads",branch="test"}"#;
    let wait_for_availability = async |expected: &[f64]| {
        wait_until(availability, async || cluster.read_samples(Role::Controller, availability).await == expected).await
    };
    cluster.run_json(&["endpoint", "set", "shop", "reads", "--branch=test"]).await;
    wait_for_availability(&[1.0]).await;
    wait_until("the branch has a series", async || read_wal_bytes("test").await.is_some()).await;
    cluster.run_json(&["endpoint", "set", "shop", "reads", "--branch=main"]).await;
    wait_for_availability(&[]).await;
    wait_until("the branch has no series", async || read_wal_bytes("test").await.is_none()).await;
}

#[tokio::test]
async fn server_shows_the_address_of_the_client() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--set=log_line_prefix=%r:"]).await;
    let config: Config = cluster.get_uri("shop").await.parse().unwrap();
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.9:0".parse().unwrap()).unwrap();
    let port = socket.local_addr().unwrap().port();
    let stream = socket.connect(([127, 0, 0, 1], config.get_ports()[0]).into()).await.unwrap();
    let (client, connection) = config.connect_raw(stream, NoTls).await.unwrap();
    tokio::spawn(connection);
    let query = "SELECT concat_ws(' ', client_addr, client_port, inet_client_addr(), inet_client_port())
        FROM pg_stat_activity WHERE pid = pg_backend_pid()";
    let expected = format!("127.0.0.9 {port} 127.0.0.9 {port}");
    assert_eq!(client.query_one(query, &[]).await.unwrap().get::<_, &str>(0), expected);
    client.batch_execute("RESET ALL; SET debug_parallel_query = on; SELECT count(*) FROM pg_class").await.unwrap();
    cluster.run_json(&["swap", "shop"]).await;
    assert_eq!(client.query_one(query, &[]).await.unwrap().get::<_, &str>(0), expected);
    client.batch_execute("SELECT 1 / 0").await.unwrap_err();
    let line = format!("127.0.0.9({port}):ERROR:  division by zero");
    wait_until(&line, async || cluster.run_command(&["logs", "shop"]).await.stdout.contains(&line)).await;

    let direct_uri = cluster.get_compute("shop").await.unwrap().direct_uri;
    let client = connect_to_uri(&format!("{direct_uri}%20-cbranchline.client_address%3D127.0.0.9:1")).await.unwrap();
    assert!(client.query_one(query, &[]).await.unwrap().get::<_, &str>(0).starts_with("127.0.0.1 "));
}

#[tokio::test]
async fn read_error_names_the_relation() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--set=autovacuum=off"]).await;
    let client = cluster.connect_to_branch("shop").await;
    let setup = "CREATE EXTENSION pg_buffercache; CREATE UNLOGGED TABLE orders (id int PRIMARY KEY, note text STORAGE EXTERNAL);
        INSERT INTO orders VALUES (1, repeat('x', 10000))";
    client.batch_execute(setup).await.unwrap();
    client.batch_execute("VACUUM FULL orders").await.unwrap();
    let pid = cluster.get_compute("shop").await.unwrap().pid;
    for (relation, statement, expected) in [
        ("reltoastrelid", "SELECT md5(note) FROM orders", "in the TOAST data of table \"orders\""),
        ("'orders_pkey'::regclass", "INSERT INTO orders VALUES (2)", "in index \"orders_pkey\""),
        ("oid", "TABLE orders", "in table \"orders\""),
    ] {
        client.batch_execute("SELECT pg_buffercache_evict_all()").await.unwrap();
        let query = format!("SELECT pg_relation_filepath({relation}) FROM pg_class WHERE relname = 'orders'");
        let path = format!("/proc/{pid}/cwd/{}", cluster.run_sql("shop", &query).await);
        let contents = std::fs::read(&path).unwrap();
        std::fs::write(&path, vec![1; contents.len()]).unwrap();
        let error = client.batch_execute(statement).await.unwrap_err();
        assert!(error.as_db_error().unwrap().message().contains(expected), "{error:?}");
        std::fs::write(&path, contents).unwrap();
    }
}

#[tokio::test]
async fn drain_says_what_it_waits_for() {
    let cluster = TestCluster::start_with_arguments(&["--gateways=2"]).await;
    cluster.create_database("shop", &[]).await;
    let client = cluster.connect_to_branch("shop").await;
    let agent = cluster.get_compute("shop").await.unwrap().node;
    for (node, expected) in
        [(&*agent, "Waiting for the swap of shop/main"), ("gateway-1", "Waiting for the connection with pid")]
    {
        client.batch_execute("BEGIN; CREATE TABLE items ()").await.unwrap();
        let mut drain = RunningCommand::start(&cluster, &["node", "drain", node]);
        println!("{}", drain.find_next_line(expected).await);
        client.batch_execute("ROLLBACK").await.unwrap();
        assert!(drain.child.wait().await.unwrap().success());
    }
}
