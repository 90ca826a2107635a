//! The links between hosts: latency, partitions, and the forwarding of every connection.

use std::collections::{BTreeMap, BTreeSet};
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::KEY_ROOT;
use branchline_types::{Error, Result};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::net::unix::{ReadHalf, WriteHalf};
use tokio::runtime::Handle;
use tokio::sync::{broadcast, watch};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::objects::ObjectFault;
use crate::system::{self, OutgoingConnection, ProcessId};

/// A node's name, or one of the constants below.
pub type Host = &'static str;
pub const CLIENT_HOST: Host = "client";
pub const ETCD_HOST: Host = "etcd";
pub const OBJECTS_HOST: Host = "objects";

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// It exceeds `REQUEST_TIMEOUT`, so some requests take effect after their callers have timed out.
pub const MAX_REQUEST_DELAY: Duration = Duration::from_secs(7);

#[derive(Default)]
pub struct LinkFaults {
    /// Nothing that the first host sends reaches the second.
    pub cut_links: BTreeSet<(Host, Host)>,
    /// The probability that a write to etcd or the object store is delayed by seconds.
    pub delay_probability: f64,
    /// Half of the etcd transactions that write this table are delayed, which makes its races frequent.
    pub slow_table: Option<&'static str>,
    /// The probability that a request to etcd or the object store is lost, and again its reply.
    pub loss_probability: f64,
}

#[derive(Clone)]
struct Endpoint {
    host: Host,
    /// Cancelled when the process has ended, which resets its connections.
    lifetime: CancellationToken,
}

pub struct Network {
    pub faults: watch::Sender<LinkFaults>,
    pub object_fault: Mutex<Option<ObjectFault>>,
    /// Announces the sender, and the keys or the path, of each write to etcd and the object store, as it takes effect.
    pub writes: broadcast::Sender<(Host, String)>,
    /// The runtime of process 0, on which a request outlives its sender.
    runtime: Handle,
    processes: Mutex<BTreeMap<ProcessId, Endpoint>>,
    listeners: Mutex<BTreeMap<u16, (ProcessId, SocketAddr)>>,
}

fn draw_latency() -> Duration {
    Duration::from_micros(rand::random_range(0..if rand::random_bool(0.01) { 50_000 } else { 2000 }))
}

fn convert_socket(socket: std::os::unix::net::UnixStream) -> std::io::Result<UnixStream> {
    socket.set_nonblocking(true)?;
    UnixStream::from_std(socket)
}

impl Network {
    pub fn start() -> Arc<Self> {
        let (faults, processes, listeners) = Default::default();
        let network = Arc::new(Self {
            faults,
            object_fault: Mutex::default(),
            writes: broadcast::Sender::new(1024),
            runtime: Handle::current(),
            processes,
            listeners,
        });
        network.register_process(system::get_process(), CLIENT_HOST);
        let mut connections = system::receive_connections();
        let forwarder = network.clone();
        tokio::spawn(async move {
            while let Some(connection) = connections.recv().await {
                tokio::spawn(forwarder.clone().forward_connection(connection));
            }
        });
        network
    }

    pub fn register_process(&self, process: ProcessId, host: Host) {
        self.processes.lock().insert(process, Endpoint { host, lifetime: CancellationToken::new() });
    }

    pub fn reset_connections(&self, process: ProcessId) {
        self.processes.lock()[&process].lifetime.cancel();
    }

    /// Receives the connections to `port` in the calling process.
    pub fn bind_port(&self, port: u16) -> TcpListener {
        let process = system::get_process();
        let name = format!("branchline-simulation/{}/{process:?}/{port}", std::process::id());
        let address = SocketAddr::from_abstract_name(name).expect("the name is short");
        let listener = UnixListener::bind_addr(&address).expect("the name is unique");
        self.listeners.lock().insert(port, (process, address));
        OwnedFd::from(listener).into()
    }

    /// Waits for the latency of one message, and until the link is whole.
    pub async fn cross_link(&self, source: Host, target: Host) {
        sleep(draw_latency()).await;
        let mut faults = self.faults.subscribe();
        faults.wait_for(|faults| !faults.cut_links.contains(&(source, target))).await.expect("self is the sender");
    }

    async fn forward_bytes(&self, source: Host, target: Host, mut reader: ReadHalf<'_>, mut writer: WriteHalf<'_>) {
        let mut buffer = Vec::with_capacity(256 << 10);
        while reader.readable().await.is_ok() {
            self.cross_link(source, target).await;
            buffer.clear();
            if !matches!(reader.read_buf(&mut buffer).await, Ok(1..)) || writer.write_all(&buffer).await.is_err() {
                break;
            }
        }
        writer.shutdown().await.ok();
    }

    async fn forward_connection(self: Arc<Self>, connection: OutgoingConnection) -> Option<()> {
        let (target, address) = self.listeners.lock().get(&connection.port).cloned()?;
        let [source, target] = [connection.source, target].map(|process| self.processes.lock()[&process].clone());
        let mut client = convert_socket(connection.socket).ok()?;
        let forward = async {
            self.cross_link(source.host, target.host).await;
            let mut server = convert_socket(std::os::unix::net::UnixStream::connect_addr(&address).ok()?).ok()?;
            let ((client_reader, client_writer), (server_reader, server_writer)) = (client.split(), server.split());
            tokio::join!(
                self.forward_bytes(source.host, target.host, client_reader, server_writer),
                self.forward_bytes(target.host, source.host, server_reader, client_writer),
            );
            Some(())
        };
        source.lifetime.run_until_cancelled(target.lifetime.run_until_cancelled(forward)).await??
    }

    async fn send_message(&self, source: Host, target: Host) -> Result<()> {
        self.cross_link(source, target).await;
        match source != CLIENT_HOST && rand::random_bool(self.faults.borrow().loss_probability) {
            true => Err(Error::unavailable(format!("a message from {source} to {target} was lost"))),
            false => Ok(()),
        }
    }

    /// Sends a request without effect to etcd or the object store.
    pub async fn send_read<T>(&self, source: Host, service: Host, read: impl Future<Output = T>) -> Result<T> {
        limit_time(service, async {
            self.send_message(source, service).await?;
            let result = read.await;
            self.send_message(service, source).await.map(|()| result)
        })
        .await
    }

    /// The write can take effect after later writes, after its timeout, and after the sender's crash.
    pub async fn send_write<T: Send + 'static>(
        &self,
        source: Host,
        service: Host,
        target: String,
        write: impl Future<Output = T> + Send + 'static,
    ) -> Result<T> {
        let is_slow =
            self.faults.borrow().slow_table.is_some_and(|table| target.contains(&format!("{KEY_ROOT}{table}/")));
        let writes = self.writes.clone();
        let is_delayed = rand::random_bool(if is_slow { 0.5 } else { self.faults.borrow().delay_probability });
        let delay = if is_delayed { MAX_REQUEST_DELAY.mul_f64(rand::random()) } else { Duration::ZERO };
        let deliver_write = async move {
            if is_delayed {
                sleep(delay).await;
            }
            writes.send((source, target)).ok();
            write.await
        };
        self.send_read(source, service, async { self.runtime.spawn(deliver_write).await })
            .await?
            .map_err(Error::internal)
    }
}

async fn limit_time<T>(service: Host, request: impl Future<Output = Result<T>>) -> Result<T> {
    let build_error = |_| Error::unavailable(format!("{service} did not reply within {REQUEST_TIMEOUT:?}"));
    timeout(REQUEST_TIMEOUT, request).await.map_err(build_error)?
}
