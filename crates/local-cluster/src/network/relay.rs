//! The process that accepts connections in the nodes' place.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use branchline_types::{Error, Result, ResultExt};
use parking_lot::{Mutex, RwLock};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;

use super::forwarder::Forwarder;
use super::link::{ConnectionEnd, Interface};
use super::owners::{find_socket_name, list_file_owners};
use super::{NetworkSpec, SERVER_PORTS};
use crate::layout::Layout;
use crate::process::Process;
use crate::spec::{ClusterSpec, NodeSpec, Role};

/// New settings and nodes take effect, and a new connection counts against its opener's bandwidth, after this time.
const RELOAD_INTERVAL: Duration = Duration::from_millis(50);
/// Fewer threads serve more segments at each wake-up.
const CORES_PER_FORWARDER: usize = 6;

struct Relay {
    spec: Arc<RwLock<NetworkSpec>>,
    forwarders: Vec<Arc<Forwarder>>,
    connection_count: AtomicUsize,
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
    let relay = Relay::start_threads(NetworkSpec::generate())?;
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
    let relay = Relay::start_threads(NetworkSpec { round_trip_time, ..NetworkSpec::generate() })?;
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let relay = relay.clone();
            std::thread::spawn(move || relay.relay_connection(client, target, Arc::default()));
        }
    });
    Ok(address)
}

impl Relay {
    fn start_threads(spec: NetworkSpec) -> io::Result<Arc<Self>> {
        let spec = Arc::new(RwLock::new(spec));
        let thread_count = std::thread::available_parallelism()?.get().div_ceil(CORES_PER_FORWARDER);
        let forwarders = (0..thread_count).map(|_| Forwarder::start_thread(spec.clone())).collect::<io::Result<_>>()?;
        Ok(Arc::new(Self {
            spec,
            forwarders,
            connection_count: AtomicUsize::new(0),
            new_connections: Mutex::default(),
        }))
    }

    async fn accept_connections(self: Arc<Self>, listener: TcpListener, target: SocketAddr, interface: Arc<Interface>) {
        loop {
            let Ok(client) = listener.accept().await.and_then(|(socket, _)| socket.into_std()) else { continue };
            let (relay, interface) = (self.clone(), interface.clone());
            std::thread::spawn(move || relay.relay_connection(client, target, interface));
        }
    }

    /// It blocks for a round trip, because Tokio's timers resolve only milliseconds.
    fn relay_connection(&self, client: TcpStream, target: SocketAddr, interface: Arc<Interface>) -> io::Result<()> {
        let client_end = ConnectionEnd::default();
        let server_end = Arc::new(OnceLock::from(interface));
        if let Ok(socket_name) = find_socket_name(client.peer_addr()?, client.local_addr()?) {
            self.new_connections.lock().push((socket_name, client_end.clone()));
        }
        let handshake_time = self.spec.read().round_trip_time;
        std::thread::sleep(handshake_time);
        let server = TcpStream::connect(target)?;
        let forwarder = &self.forwarders[self.connection_count.fetch_add(1, Relaxed) % self.forwarders.len()];
        forwarder.add_connection([(client, client_end), (server, server_end)])
    }
}
