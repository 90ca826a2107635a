//! A replaced writer can neither commit nor answer a read.

use std::fs::File;
use std::path::Path;

use branchline_compute_shared::{DESCRIPTORS_VARIABLE, SHARED_DIRECTORY_NAME, SharedServer};
use branchline_runtime::create_postgres_temp_directory;
use futures::FutureExt;
use tokio_postgres::Client;
use tokio_postgres::error::{DbError, SqlState};

use crate::harness::{Signal, TestCluster, connect_to_uri, signal_process_tree, wait_until};

/// Pauses the server and its agent, replaces the server, and resumes it with or without its agent.
async fn check_replaced_writer(resumes_agent: bool) {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", "CREATE TABLE items (name text); INSERT INTO items VALUES ('before')").await;
    let old = cluster.get_compute("shop").await.unwrap();
    let connect = async || connect_to_uri(&old.direct_uri).await.unwrap();
    let (reader, writer, open_transaction) = tokio::join!(connect(), connect(), connect());
    let prepared_read = reader.prepare("SELECT name FROM items").await.unwrap();
    assert_eq!(reader.query(&prepared_read, &[]).await.unwrap().len(), 1);
    open_transaction.batch_execute("BEGIN; INSERT INTO items VALUES ('stale transaction')").await.unwrap();

    cluster.signal_node(&old.node, Signal::STOP);
    assert_ne!(cluster.run_json(&["swap", "shop"]).await["compute"]["node"], old.node.as_str());
    cluster.run_sql("shop", "INSERT INTO items VALUES ('after')").await;

    // The requests are already in the sockets when the server resumes, before anything can tell it to stop.
    let mut requests = Box::pin(async {
        tokio::join!(
            reader.query(&prepared_read, &[]),
            writer.batch_execute("INSERT INTO items VALUES ('stale statement')"),
            open_transaction.batch_execute("COMMIT"),
        )
    });
    assert!((&mut requests).now_or_never().is_none());
    tokio::task::yield_now().await;
    match resumes_agent {
        true => cluster.signal_node(&old.node, Signal::CONT),
        false => signal_process_tree(old.pid as i32, Signal::CONT),
    };
    let (read, statement, commit) = requests.await;
    assert!(read.is_err(), "the replaced server answered a read");
    assert!(statement.is_err() && commit.is_err(), "the replaced server acknowledged a commit");

    cluster.signal_node(&old.node, Signal::CONT);
    cluster.run_json(&["branch", "create", "shop/saved"]).await;
    for branch in ["shop", "shop/saved"] {
        assert_eq!(cluster.run_sql(branch, "SELECT name FROM items ORDER BY name").await, "after\nbefore");
    }
}

#[tokio::test]
async fn resumed_host_neither_commits_nor_reads() {
    check_replaced_writer(true).await;
}

#[tokio::test]
async fn resumed_server_without_its_agent_neither_commits_nor_reads() {
    check_replaced_writer(false).await;
}

/// Maps the shared memory of the postmaster `pid`.
pub async fn open_shared_server(client: &Client, pid: u32) -> SharedServer {
    // PostgreSQL overwrites the memory that /proc shows as its environment.
    let output_directory = create_postgres_temp_directory().unwrap();
    let path = output_directory.path().join("descriptors");
    let program = format!("echo ${DESCRIPTORS_VARIABLE} > {0} && chmod a+r {0}", path.display());
    client.batch_execute(&format!("COPY (SELECT WHERE false) TO PROGRAM '{program}'")).await.unwrap();
    let numbers = std::fs::read_to_string(path).unwrap();
    // The WAL event cannot be reopened, and only the agent waits for it.
    let reopen_descriptor = |number| {
        let file = File::options().read(true).write(true).open(format!("/proc/{pid}/fd/{number}"));
        file.or_else(|_| tempfile::tempfile()).unwrap().into()
    };
    let directory = Path::new(&format!("/proc/{pid}/cwd/..")).join(SHARED_DIRECTORY_NAME);
    SharedServer::open(&directory, numbers.trim().split(',').map(reopen_descriptor).collect()).unwrap()
}

/// An agent closes a fenced server just before it ends its processes. In between, `statement` gets the advisory lock
/// for which it waits, on a new branch. It has its snapshot by then, because a closed server starts no statement.
/// It returns `None` if a background process fails first, which ends the connection without an error message.
async fn run_on_closed_server(cluster: &TestCluster, branch: &str, statement: &str, is_read: bool) -> Option<DbError> {
    cluster.run_json(&["branch", "create", branch]).await;
    cluster.run_sql(branch, "SELECT").await;
    let compute = cluster.get_compute(branch).await.unwrap();
    let client = connect_to_uri(&compute.direct_uri).await.unwrap();
    let lock_holder = connect_to_uri(&compute.direct_uri).await.unwrap();
    let server = open_shared_server(&client, compute.pid).await;
    if !is_read {
        // A slow read of an uncached page would fail before the commit.
        client
            .batch_execute("BEGIN; INSERT INTO items VALUES (3); SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK")
            .await
            .unwrap();
    }
    lock_holder.batch_execute("SELECT pg_advisory_lock(1)").await.unwrap();
    let request = statement.to_owned();
    let result = tokio::spawn(async move { client.batch_execute(&request).await });
    let list_waiters = "SELECT FROM pg_locks WHERE NOT granted";
    wait_until("the client waits", async || !lock_holder.query(list_waiters, &[]).await.unwrap().is_empty()).await;
    lock_holder.batch_execute("CHECKPOINT").await.unwrap();
    // A read or a commit fails only if it has to wait.
    let role = if is_read { "page-server" } else { "log-server" };
    let signal_storage = |signal| {
        for node in cluster.list_nodes().iter().filter(|node| node.name.starts_with(role)) {
            cluster.signal_node(&node.name, signal);
        }
    };
    signal_storage(Signal::STOP);
    server.close();
    drop(lock_holder);
    let error = result.await.unwrap().unwrap_err();
    signal_storage(Signal::CONT);
    error.as_db_error().cloned()
}

#[tokio::test]
async fn fenced_server_names_the_cause_of_failed_reads_and_commits() {
    const MAX_ATTEMPT_COUNT: usize = 5;
    let cluster = TestCluster::start_with_arguments(&["--page-servers", "1"]).await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", "CREATE TABLE items AS SELECT 1 AS id").await;
    // A closed server completes no earlier statement, so `PREPARE TRANSACTION` itself must wait for the lock.
    let create_trigger = "CREATE FUNCTION wait_for_lock() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NEW; END';
        CREATE CONSTRAINT TRIGGER delay_commit AFTER INSERT ON items INITIALLY DEFERRED
            FOR EACH ROW WHEN (NEW.id = 3) EXECUTE FUNCTION wait_for_lock()";
    cluster.run_sql("shop", create_trigger).await;
    let mut branches = (0..).map(|number| format!("shop/attempt-{number}"));
    for (statement, code) in [
        ("SELECT (TABLE items) FROM pg_advisory_lock(1)", SqlState::ADMIN_SHUTDOWN),
        ("INSERT INTO items SELECT 2 FROM pg_advisory_lock(1)", SqlState::TRANSACTION_RESOLUTION_UNKNOWN),
        ("BEGIN; INSERT INTO items VALUES (3); PREPARE TRANSACTION 'order'", SqlState::TRANSACTION_RESOLUTION_UNKNOWN),
    ] {
        let mut error = None;
        for branch in branches.by_ref().take(MAX_ATTEMPT_COUNT) {
            error = run_on_closed_server(&cluster, &branch, statement, code == SqlState::ADMIN_SHUTDOWN).await;
            if error.is_some() {
                break;
            }
        }
        let error = error.unwrap_or_else(|| panic!("{statement} got no error message"));
        assert_eq!(error.code(), &code, "{error}");
        assert!(error.message().starts_with("this server was stopped or replaced"), "{error}");
        assert!(!error.to_string().contains("Input/output"), "{error}");
    }
}
