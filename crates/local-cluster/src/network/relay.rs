//! The process that accepts connections in the nodes' place.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use branchline_types::{Error, Result, ResultExt};
use parking_lot::{Mutex, RwLock};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;

use super::link::{ConnectionEnd, Direction, Interface};
use super::owners::{find_socket_name, list_file_owners};
use super::{NetworkSpec, SERVER_PORTS};
use crate::layout::Layout;
use crate::process::Process;
use crate::spec::{ClusterSpec, NodeSpec, Role};

/// New settings and nodes take effect, and a new connection counts against its opener's bandwidth, after this time.
const RELOAD_INTERVAL: Duration = Duration::from_millis(50);

struct Relay {
    spec: RwLock<NetworkSpec>,
    new_connections: Mutex<Vec<(PathBuf, ConnectionEnd)>>,
}

/// Returns each address that the relay serves for `node`, with its target.
fn list_forwardings(network: &NetworkSpec, node_index: usize, node: &NodeSpec) -> Vec<(SocketAddr, SocketAddr)> {
    if node.role == Role::ObjectStore {
        return vec![((Ipv4Addr::LOCALHOST, node.control_port).into(), (Ipv4Addr::LOCALHOST, node.data_port).into())];
    }
    let advertised = network.get_advertised_address(node_index);
    let node_addresses =
        [Ipv4Addr::LOCALHOST, advertised].into_iter().flat_map(|ip| [(ip, node.control_port), (ip, node.data_port)]);
    let server_addresses = SERVER_PORTS.filter(|_| node.role == Role::ComputeAgent).map(|port| (advertised, port));
    let add_target = |(ip, port)| ((ip, port).into(), (network.get_listen_address(node_index), port).into());
    node_addresses.chain(server_addresses).map(add_target).collect()
}

/// Runs until the cluster in `directory` is destroyed.
pub async fn run_relay(directory: &Path) -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).map_err(io::Error::from)?;
    let layout = Layout { root: directory.to_owned() };
    let relay = Arc::new(Relay { spec: RwLock::new(NetworkSpec::generate()), new_connections: Mutex::default() });
    let mut interfaces = Vec::<Arc<Interface>>::new();
    while let Some(spec) = ClusterSpec::load(&layout)? {
        let network = spec.network.ok_or_else(|| Error::invalid_input("the cluster has no link settings"))?;
        *relay.spec.write() = network;
        for (index, node) in spec.nodes.iter().enumerate().skip(interfaces.len()) {
            interfaces.push(Arc::default());
            for (address, target) in list_forwardings(&network, index, node) {
                let listener = TcpListener::bind(address).await.add_context(|| format!("listening on {address}"))?;
                // The default backlog is too short for the connections that a swap opens at once.
                rustix::net::listen(&listener, i32::MAX).map_err(io::Error::from)?;
                tokio::spawn(relay.clone().accept_connections(listener, target, interfaces[index].clone()));
            }
        }
        let connections = std::mem::take(&mut *relay.new_connections.lock());
        if !connections.is_empty() && network.bytes_per_second.is_some() {
            let get_pid = |(index, node): (usize, &NodeSpec)| {
                Some((index, Process::load(&layout.get_process_path(&node.name))?.pid))
            };
            let owners = list_file_owners(spec.nodes.iter().enumerate().filter_map(get_pid));
            for (socket_name, end) in connections {
                owners.get(&socket_name).map(|index| end.set(interfaces[*index].clone()));
            }
        }
        tokio::time::sleep(RELOAD_INTERVAL).await;
    }
    Ok(())
}

/// Returns a loopback address that leads to `target` with `round_trip_time`, for as long as this process runs.
pub fn start_delayed_link(target: SocketAddr, round_trip_time: Duration) -> io::Result<SocketAddr> {
    let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let address = listener.local_addr()?;
    let spec = RwLock::new(NetworkSpec { round_trip_time, ..NetworkSpec::generate() });
    let relay = Arc::new(Relay { spec, new_connections: Mutex::default() });
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let relay = relay.clone();
            std::thread::spawn(move || relay.relay_connection(&client, target, Arc::default()));
        }
    });
    Ok(address)
}

impl Relay {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener, target: SocketAddr, interface: Arc<Interface>) {
        loop {
            let Ok(client) = listener.accept().await.and_then(|(socket, _)| socket.into_std()) else { continue };
            let (relay, interface) = (self.clone(), interface.clone());
            std::thread::spawn(move || relay.relay_connection(&client, target, interface));
        }
    }

    /// Each direction has a thread, because Tokio's timers resolve only milliseconds.
    fn relay_connection(&self, client: &TcpStream, target: SocketAddr, interface: Arc<Interface>) -> io::Result<()> {
        let client_end = ConnectionEnd::default();
        let server_end = Arc::new(OnceLock::from(interface));
        if let Ok(socket_name) = find_socket_name(client.peer_addr()?, client.local_addr()?) {
            self.new_connections.lock().push((socket_name, client_end.clone()));
        }
        let handshake_time = self.spec.read().round_trip_time;
        std::thread::sleep(handshake_time);
        let server = TcpStream::connect(target)?;
        for socket in [client, &server] {
            socket.set_nonblocking(false)?;
            socket.set_nodelay(true)?;
        }
        let (spec, client, server) = (&self.spec, (client, &client_end), (&server, &server_end));
        std::thread::scope(|scope| {
            scope.spawn(|| Direction { spec, source: client, destination: server }.forward_bytes());
            Direction { spec, source: server, destination: client }.forward_bytes();
        });
        Ok(())
    }
}
