//! One node loses its link to etcd or to the object store, and keeps all others.

use std::fs;
use std::net::Ipv4Addr;
use std::time::Instant;

use branchline_controller::api::Node;
use branchline_local_cluster::Role;
use branchline_metadata::records::ShardMapRecord;
use branchline_types::Timestamp;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::harness::*;

/// A proxy for a link to etcd or to the object store.
struct LinkProxy {
    service_url: String,
    proxy_url: String,
    is_blocked: watch::Sender<bool>,
}

impl LinkProxy {
    async fn start(cluster: &TestCluster, config_section: &str) -> Self {
        let section: toml::Table = cluster.read_config_section(config_section);
        let service_url = section["endpoints"][0].as_str().unwrap();
        let (url_prefix, service_port) = service_url.rsplit_once(':').unwrap();
        let service_address = (Ipv4Addr::LOCALHOST, service_port.parse::<u16>().unwrap());
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let proxy_url = format!("{url_prefix}:{}", listener.local_addr().unwrap().port());
        let (sender, is_blocked) = watch::channel(false);
        tokio::spawn(async move {
            while let Ok((mut incoming, _)) = listener.accept().await {
                let mut is_blocked = is_blocked.clone();
                tokio::spawn(async move {
                    let mut outgoing = TcpStream::connect(service_address).await.ok()?;
                    incoming.set_nodelay(true).and_then(|()| outgoing.set_nodelay(true)).ok()?;
                    tokio::select! {
                        biased;
                        _ = is_blocked.wait_for(|is_blocked| *is_blocked) => {}
                        _ = tokio::io::copy_bidirectional(&mut incoming, &mut outgoing) => return None,
                    }
                    is_blocked.wait_for(|is_blocked| !is_blocked).await.ok().map(drop)
                });
            }
        });
        Self { service_url: service_url.into(), proxy_url, is_blocked: sender }
    }

    /// A blocked proxy forwards nothing and closes nothing.
    fn set_blocked(&self, is_blocked: bool) {
        self.is_blocked.send_replace(is_blocked);
    }

    /// Only `node` uses the proxy afterward.
    async fn restart_node(&self, cluster: &TestCluster, node: &str) {
        let config_path = cluster.get_directory().join("branchline.toml");
        let config = fs::read_to_string(&config_path).unwrap();
        cluster.stop_node(node).await;
        fs::write(&config_path, config.replace(&self.service_url, &self.proxy_url)).unwrap();
        cluster.start_node(node).await;
        fs::write(&config_path, config).unwrap();
    }
}

pub async fn wait_for_faults(cluster: &TestCluster, name: &str, expected_faults: &[&str]) {
    let has_faults = async || {
        let nodes: Vec<Node> = serde_json::from_value(cluster.run_json(&["node", "list"]).await).unwrap();
        nodes.iter().any(|node| node.name == name && node.faults == expected_faults)
    };
    wait_until(&format!("{name} has the faults {expected_faults:?}"), has_faults).await;
}

/// Cuts the link and kills a page server. Then it restores a dropped table and kills the server of `main`.
async fn check_link_fault(node: &str, config_section: &str, expected_faults: &[&str]) {
    let cluster = TestCluster::start_with_arguments(&["--compute-agents", "1"]).await;
    let proxy = LinkProxy::start(&cluster, config_section).await;
    proxy.restart_node(&cluster, node).await;
    cluster.create_database("shop", &["--shards", "6"]).await;
    cluster
        .run_sql("shop", "CREATE TABLE items AS SELECT id, repeat('x', 500) FROM generate_series(1, 40000) id")
        .await;
    cluster.run_json(&["gc", "shop"]).await;
    let target = Timestamp::now().to_string();
    cluster.run_sql("shop", "DROP TABLE items").await;
    let reader = connect_to_uri(&cluster.get_endpoint_uri("shop", "reads").await).await.unwrap();

    proxy.set_blocked(true);
    let start_time = Instant::now();
    // Each other page server gets one of its shards, with empty caches.
    cluster.kill_nodes(&["page-server-2"]).await;
    cluster.run_json(&["restore", "shop", "--at", &target, "--route", "reads"]).await;
    let row_count: i64 = reader.query_one("SELECT count(*) FROM items", &[]).await.unwrap().get(0);
    assert_eq!(row_count, 40000);
    println!("{node} without {config_section}: restored and read after {:?}", start_time.elapsed());
    wait_for_faults(&cluster, node, expected_faults).await;
    assert!(cluster.run_command(&["node", "list"]).await.stdout.contains(expected_faults[0]));

    signal_process_tree(cluster.get_compute("shop").await.unwrap().pid as i32, Signal::KILL);
    assert_eq!(cluster.run_sql("shop", "CREATE TABLE later AS SELECT 7; TABLE later").await, "7");

    proxy.set_blocked(false);
    wait_for_faults(&cluster, node, &[]).await;
    cluster.run_json(&["branch", "create", "shop/copy"]).await;
    assert_eq!(cluster.run_sql("shop/copy", "TABLE later").await, "7");
}

#[tokio::test]
async fn gateway_works_without_its_link_to_etcd() {
    check_link_fault("gateway-1", "etcd", &["cannot reach etcd"]).await;
}

#[tokio::test]
async fn agent_works_without_its_link_to_etcd() {
    check_link_fault("compute-agent-1", "etcd", &["cannot reach etcd"]).await;
}

#[tokio::test]
async fn page_server_works_without_its_link_to_etcd() {
    check_link_fault("page-server-1", "etcd", &["cannot reach etcd"]).await;
}

#[tokio::test]
async fn nodes_restart_without_their_links_to_etcd() {
    let cluster = TestCluster::start_with_arguments(&["--compute-agents", "1"]).await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", "CREATE TABLE restarts (node text)").await;
    let nodes = ["compute-agent-1", "gateway-1", "log-server-1", "page-server-1"];
    let mut proxies = Vec::new();
    for node in nodes {
        let proxy = LinkProxy::start(&cluster, "etcd").await;
        proxy.set_blocked(true);
        proxy.restart_node(&cluster, node).await;
        proxies.push(proxy);
        wait_for_faults(&cluster, node, &["cannot reach etcd"]).await;
        cluster.run_sql("shop", &format!("INSERT INTO restarts VALUES ('{node}')")).await;
    }
    cluster.run_json(&["branch", "create", "shop/copy"]).await;
    assert_eq!(cluster.run_sql("shop/copy", "TABLE restarts ORDER BY 1").await, nodes.join("\n"));
}

#[tokio::test]
async fn shards_leave_a_page_server_without_its_link_to_the_object_store() {
    check_link_fault("page-server-1", "object_store", &["cannot reach the object store", "serves no shards"]).await;
}

#[tokio::test]
async fn object_store_outage_moves_no_shard() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let metadata = cluster.open_metadata();
    let read_revision = async || metadata.list_records::<ShardMapRecord>(&()).await.unwrap()[0].revision;
    let expected_revision = read_revision().await;
    for (signal, expected_faults) in [(Signal::STOP, &["cannot reach the object store"][..]), (Signal::CONT, &[])] {
        cluster.signal_node("object-store-1", signal);
        for name in cluster.list_node_names(Role::PageServer) {
            wait_for_faults(&cluster, &name, expected_faults).await;
        }
    }
    assert_eq!(read_revision().await, expected_revision);
}
