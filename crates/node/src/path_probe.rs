//! Tells a slow node from one that is gone or cut off. A host's kernel completes a TCP handshake even while none of its
//! processes gets a core, so overload on either side does not fail this probe.

use std::time::Duration;

use branchline_rpc::define_call;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::net::{TcpStream, lookup_host};
use tokio::time::timeout;

/// The kernel resends a lost SYN only after 1 s, so each attempt has its own connection. Earlier ones stay open.
const ATTEMPT_COUNT: u32 = 3;
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(100);

/// Served by every node. Returns the result of `probe_path`.
#[derive(Debug, Serialize, Deserialize)]
pub struct ProbePath {
    pub address: String,
}
define_call!(ProbePath => Option<bool>);

/// Tells whether `address` (`HOST:PORT`) accepts a connection. Returns `None` if this host could not try, because the
/// name does not resolve or it has no free descriptor or port.
pub async fn probe_path(address: &str) -> Option<bool> {
    use std::io::ErrorKind::{ConnectionRefused, HostUnreachable, NetworkUnreachable};
    let addresses: Vec<_> = lookup_host(address).await.ok()?.collect();
    let mut connections = FuturesUnordered::new();
    for _ in 0..ATTEMPT_COUNT {
        connections.extend(addresses.iter().copied().map(TcpStream::connect));
        while let Ok(Some(result)) = timeout(ATTEMPT_INTERVAL, connections.next()).await {
            match result.map_err(|error| error.kind()) {
                Ok(_) => return Some(true),
                Err(ConnectionRefused | HostUnreachable | NetworkUnreachable) => {}
                Err(_) => return None,
            }
        }
    }
    Some(false)
}

#[tokio::test]
async fn path_exists_while_a_listener_does_even_if_it_never_accepts() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    assert_eq!(probe_path(&listener.local_addr().unwrap().to_string()).await, Some(true));
    let closed_socket = tokio::net::TcpSocket::new_v4().unwrap();
    closed_socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    assert_eq!(probe_path(&closed_socket.local_addr().unwrap().to_string()).await, Some(false));
}
