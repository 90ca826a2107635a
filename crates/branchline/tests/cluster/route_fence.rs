//! A branch that `writes` has left refuses writes from the first instant of each new server.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use branchline_local_cluster::Role;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;
use tokio_postgres::error::SqlState;
use walkdir::WalkDir;

use crate::harness::{TestCluster, connect_to_uri, wait_until};

const ETCD_DELAY: Duration = Duration::from_millis(100);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

async fn forward_with_delay(mut client: TcpStream, server_address: String) -> std::io::Result<()> {
    let mut server = TcpStream::connect(server_address).await?;
    let ((mut client_reader, mut client_writer), (mut server_reader, mut server_writer)) =
        (client.split(), server.split());
    let forward_replies = async {
        let mut bytes = Vec::with_capacity(1 << 20);
        while server_reader.read_buf(&mut bytes).await? > 0 {
            sleep(ETCD_DELAY).await;
            client_writer.write_all(&bytes).await?;
            bytes.clear();
        }
        Ok(())
    };
    tokio::select! {
        result = tokio::io::copy(&mut client_reader, &mut server_writer) => result.map(drop),
        result = forward_replies => result,
    }
}

/// Nodes that start after this call reach etcd through a proxy that delays its replies.
pub async fn delay_etcd(cluster: &TestCluster) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let etcd_address = cluster.get_node("etcd-1").url.split_once("://").unwrap().1.to_owned();
    let path = cluster.get_directory().join("branchline.toml");
    let config = fs::read_to_string(&path).unwrap();
    assert!(config.contains(&etcd_address));
    fs::write(path, config.replace(&etcd_address, &listener.local_addr().unwrap().to_string())).unwrap();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(forward_with_delay(client, etcd_address.clone()));
        }
    });
}

/// Returns the ports of the servers that accept connections, before their agent reports them.
pub fn list_ready_ports(cluster: &TestCluster) -> Vec<String> {
    let agents = cluster.list_nodes().into_iter().filter(|node| node.role == Role::ComputeAgent);
    let entries = agents.flat_map(|agent| WalkDir::new(agent.data_directory).max_depth(4)).flatten();
    let pid_files = entries.filter(|entry| entry.file_name() == "postmaster.pid");
    let texts = pid_files.filter_map(|entry| fs::read_to_string(entry.path()).ok());
    texts.filter(|text| text.contains("\nready")).map(|text| text.lines().nth(3).unwrap().to_owned()).collect()
}

#[tokio::test]
async fn fenced_branch_refuses_writes_during_a_start_and_a_promotion_with_slow_etcd() {
    let cluster = TestCluster::start_with_arguments(&["--compute-agents=1"]).await;
    cluster.create_database("shop", &[]).await;
    cluster.run_json(&["branch", "create", "shop/other"]).await;
    cluster.run_sql("shop/main", "CREATE TABLE only_on_main ()").await;
    cluster.run_json(&["endpoint", "set", "shop", "writes", "--branch=other"]).await;
    let direct_uri = cluster.get_compute("shop/main").await.unwrap().direct_uri;
    let login = direct_uri.split_once('@').unwrap().0;
    cluster.stop_node("compute-agent-1").await;
    delay_etcd(&cluster).await;

    let refusing_ports = RefCell::new(BTreeSet::new());
    let write_to_server = async |port: String| {
        while list_ready_ports(&cluster).contains(&port) {
            let Ok(client) = connect_to_uri(&format!("{login}@127.0.0.1:{port}/postgres")).await else { continue };
            while !client.is_closed() {
                let result = client.batch_execute("INSERT INTO only_on_main DEFAULT VALUES").await;
                let error = result.expect_err("the fenced branch accepted a write");
                if error.code() == Some(&SqlState::READ_ONLY_SQL_TRANSACTION) {
                    refusing_ports.borrow_mut().insert(port.clone());
                }
                sleep(POLL_INTERVAL).await;
            }
        }
    };
    let attempt_writes = async {
        let mut known_ports = BTreeSet::new();
        let mut writers = FuturesUnordered::new();
        loop {
            let new_ports = list_ready_ports(&cluster).into_iter().filter(|port| known_ports.insert(port.clone()));
            writers.extend(new_ports.map(&write_to_server));
            tokio::select! {
                Some(()) = writers.next() => {}
                () = sleep(POLL_INTERVAL) => {}
            }
        }
    };
    let replace_servers = async {
        cluster.start_node("compute-agent-1").await;
        cluster.run_sql("shop/main", "SELECT").await;
        wait_until("the started server refuses a write", async || !refusing_ports.borrow().is_empty()).await;
        cluster.run_json(&["swap", "shop/main"]).await;
        wait_until("the promoted server refuses a write", async || refusing_ports.borrow().len() >= 2).await;
    };
    tokio::select! {
        () = attempt_writes => {}
        () = replace_servers => {}
    }
    assert_eq!(cluster.run_sql("shop/main", "SELECT count(*) FROM only_on_main").await, "0");
}
