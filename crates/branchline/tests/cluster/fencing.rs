//! A replaced writer can neither commit nor answer a read.

use futures::FutureExt;

use crate::harness::{Signal, TestCluster, connect_to_uri, signal_process_tree};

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
