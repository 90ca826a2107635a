//! Every listener bounds size, connections and time, and refuses malformed input.

use std::time::Duration;

use branchline_metadata::records::{NodeRecord, NodeRole};
use branchline_types::{BranchId, DatabaseId, Secret};
use branchline_wire::asynchronous::Connection;
use branchline_wire::{Credential, Scope};
use futures::future::join_all;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::harness::{TIMEOUT, TestCluster, wait_until};

const MAX_CONTROL_CONNECTIONS: usize = 4096;

async fn list_node_records(cluster: &TestCluster) -> Vec<NodeRecord> {
    let records = cluster.open_metadata().list_records::<NodeRecord>(&()).await.unwrap();
    records.into_iter().map(|record| record.value).collect()
}

fn has_data_listener(node: &NodeRecord) -> bool {
    matches!(node.role, NodeRole::LogServer | NodeRole::PageServer | NodeRole::Gateway)
}

/// Sends `request`, and returns what the server sends before it closes the connection.
async fn exchange_bytes(address: &str, request: &[u8]) -> String {
    let mut socket = TcpStream::connect(address).await.unwrap();
    let mut response = Vec::new();
    // A server that refuses early resets the connection.
    socket.write_all(request).await.ok();
    let reading = timeout(TIMEOUT, socket.read_to_end(&mut response)).await;
    reading.unwrap_or_else(|_| panic!("{address} kept the connection open")).ok();
    String::from_utf8_lossy(&response).into_owned()
}

async fn assert_response(address: &str, request: &[u8], expected_text: &str) {
    let response = exchange_bytes(address, request).await;
    assert!(response.contains(expected_text), "{address} answered {response:?}");
}

#[tokio::test]
async fn malformed_and_oversized_requests_are_refused_with_a_reason() {
    let cluster = TestCluster::start_with_exact_arguments(&[]).await;
    cluster.create_database("shop", &[]).await;
    let secret: Secret = cluster.read_config_section("cluster_secret");
    for node in list_node_records(&cluster).await {
        let control = &node.control_address;
        let data = &node.data_address;
        assert_response(control, b"\xff\xff\xff\xff\r\n\r\n", "400 Bad Request").await;
        let long_header = format!("GET /metrics HTTP/1.1\r\nx: {}\r\n\r\n", "x".repeat(1 << 17));
        assert_response(control, long_header.as_bytes(), "431 Request Header Fields Too Large").await;
        let call = b"POST /rpc/ProbeNode HTTP/1.1\r\nconnection: close\r\ncontent-length: 999999999999\r\n\r\n";
        assert_response(control, call, "unauthorized").await;
        match node.role {
            NodeRole::Gateway => assert_response(data, b"\xff\xff\xff\xff", "speaks the PostgreSQL protocol").await,
            NodeRole::LogServer | NodeRole::PageServer => {
                assert_response(data, b"GET / HTTP/1.1\r\n\r\n", "exceeds the limit of 512 bytes").await;
                assert_response(data, b"\x01\0\0\0\xff", "malformed message").await;
                for (scope, frame_bytes) in
                    [(Scope::Node, 9), (Scope::Branch(BranchId::new(DatabaseId(1), 1)), 2 << 20)]
                {
                    let mut connection = Connection::connect(data, &Credential::issue(&secret, scope)).await.unwrap();
                    connection.writer.queue_frame(|frame| frame.extend(vec![0xff; frame_bytes]));
                    connection.writer.flush_frames().await.ok();
                    let drain_frames = async { while connection.reader.receive_frame().await.is_ok() {} };
                    timeout(TIMEOUT, drain_frames).await.unwrap();
                }
            }
            NodeRole::Controller => {
                let body = "x".repeat((2 << 20) + 1);
                let token = cluster.read_api_token();
                let length = body.len();
                let headers = format!("authorization: Bearer {token}\r\nconnection: close\r\ncontent-length: {length}");
                let request = format!("POST /v1/databases HTTP/1.1\r\n{headers}\r\n\r\n{body}");
                assert_response(control, request.as_bytes(), "length limit exceeded").await;
            }
            NodeRole::ComputeAgent => {}
        }
    }

    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let gateway = cluster.get_node("gateway-1");
    let mut sockets = Vec::new();
    while sockets.len() <= MAX_CONTROL_CONNECTIONS {
        sockets.push(TcpStream::connect(gateway.url.trim_start_matches("http://")).await.unwrap());
    }
    let is_reported = async || std::fs::read_to_string(&gateway.log_file).unwrap().contains("because 4096 are open");
    wait_until("the gateway closes a control connection", is_reported).await;
    drop(sockets);
    assert_eq!(cluster.run_sql("shop", "SELECT 1").await, "1");
}

#[tokio::test]
async fn silent_and_slow_clients_are_disconnected() {
    let cluster = TestCluster::start_with_arguments(&["--tls", "--set=gateway.login_timeout_seconds=5"]).await;
    let nodes = list_node_records(&cluster).await;
    for node in &nodes {
        assert_response(&node.control_address, b"GET /health HTTP/1.1\r\n\r\n", "use https").await;
    }
    let data_addresses = nodes.iter().filter(|node| has_data_listener(node)).map(|node| &node.data_address);
    let check_listener = async |address: &String| {
        let send_slowly = async {
            let mut socket = TcpStream::connect(address).await.unwrap();
            // A TLS handshake record of 16 KB, which takes longer than `TIMEOUT` at this rate.
            socket.write_all(b"\x16\x03\x01\x40\x00").await.unwrap();
            while socket.write_all(&[0]).await.is_ok() {
                sleep(Duration::from_millis(100)).await;
            }
        };
        let (_, slow_result) = tokio::join!(exchange_bytes(address, b""), timeout(TIMEOUT, send_slowly));
        assert!(slow_result.is_ok(), "{address} kept a slow connection open");
    };
    join_all(nodes.iter().map(|node| &node.control_address).chain(data_addresses).map(check_listener)).await;
    cluster.create_database("shop", &[]).await;
}
