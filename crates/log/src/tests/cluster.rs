//! Log servers behind proxies that a test can pause, with metadata and objects in memory.

use std::net::{Ipv4Addr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use branchline_metadata::Metadata;
use branchline_metadata::records::{ComputeRecord, ComputeSpec, Epoch, LogRecord, NodeRecord, NodeRole};
use branchline_metadata_backup::{UploadTrigger, back_up_metadata, claim_metadata};
use branchline_node::{Listeners, NodeContext};
use branchline_rpc::RpcClient;
use branchline_types::{BranchId, ComputeId, DatabaseId, ErrorKind, Lsn, NodeName, Result, Secret, Timestamp};
use branchline_wire::Credential;
use branchline_wire::asynchronous::Connection;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use serde::de::DeserializeOwned;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use super::etcd::FaultyStore;
use super::workload::{Observer, SEGMENT_SIZE, START, TestWriter};
use crate::client::channel::Channel;
use crate::protocol::messages::{Inventory, ReplicaAddress, ReplicaStatus};
use crate::request::{ConnectionKind, ReplicaRequest, Request};
use crate::{Config, LogClient, LogWriter, run_service};

const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub async fn limit_time<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TEST_TIMEOUT, future).await.expect("the operation timed out")
}

pub async fn wait_until(mut is_done: impl AsyncFnMut() -> bool) {
    limit_time(async {
        while !is_done().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
}

async fn copy_unless_paused(
    mut input: OwnedReadHalf,
    mut output: OwnedWriteHalf,
    mut is_paused: watch::Receiver<bool>,
    copied_bytes: Arc<AtomicUsize>,
) {
    let mut buffer = vec![0; 256 << 10];
    while let Ok(length @ 1..) = input.read(&mut buffer).await
        && is_paused.wait_for(|is_paused| !is_paused).await.is_ok()
        && output.write_all(&buffer[..length]).await.is_ok()
    {
        copied_bytes.fetch_add(length, Relaxed);
    }
}

async fn run_proxy(
    listener: &tokio::net::TcpListener,
    target: &str,
    is_paused: watch::Receiver<bool>,
    copied_bytes: Arc<AtomicUsize>,
) {
    let mut copies = JoinSet::new();
    while let Ok((client, _)) = listener.accept().await
        && let Ok(server) = tokio::net::TcpStream::connect(target).await
    {
        client.set_nodelay(true).and(server.set_nodelay(true)).unwrap();
        let ((client_input, client_output), (server_input, server_output)) = (client.into_split(), server.into_split());
        copies.spawn(copy_unless_paused(client_input, server_output, is_paused.clone(), copied_bytes.clone()));
        copies.spawn(copy_unless_paused(server_input, client_output, is_paused.clone(), copied_bytes.clone()));
    }
}

struct Server {
    metrics: Arc<Mutex<Registry>>,
    is_paused: watch::Sender<bool>,
    reset_request: watch::Sender<()>,
    task: AbortOnDropHandle<Result<()>>,
}

pub struct Cluster {
    pub context: NodeContext,
    pub client: LogClient,
    config: Config,
    domain_count: usize,
    /// Servers that start from now on listen on this address.
    pub host: Ipv4Addr,
    /// Counts the traffic of all proxies.
    pub copied_bytes: Arc<AtomicUsize>,
    pub etcd: Arc<FaultyStore>,
    pub objects: Arc<ThrottledStore<InMemory>>,
    servers: Vec<Option<Server>>,
    directory: TempDir,
    /// Does the part of a controller.
    _backup: AbortOnDropHandle<std::convert::Infallible>,
}

/// Archives and trims as early as possible.
pub fn build_eager_config() -> Config {
    Config { archive_interval_millis: 0, trim_delay_millis: 0, ..Config::default() }
}

pub fn format_server_name(index: usize) -> NodeName {
    NodeName(format!("log-{index}"))
}

impl Cluster {
    pub async fn start(server_count: usize) -> Self {
        Self::start_with(server_count, Config::default()).await
    }

    pub async fn start_with(server_count: usize, config: Config) -> Self {
        Self::start_in_domains(server_count, server_count, config).await
    }

    /// A server's failure domain is its index modulo `domain_count`.
    pub async fn start_in_domains(server_count: usize, domain_count: usize, config: Config) -> Self {
        let etcd = Arc::new(FaultyStore::default());
        let objects = Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
        let directory = TempDir::new().unwrap();
        let cluster_secret = Secret::new(rand::random::<u64>().to_string());
        let context = NodeContext {
            name: "client".into(),
            role: NodeRole::LogServer,
            failure_domain: String::new(),
            control_address: String::new(),
            data_address: String::new(),
            data_directory: directory.path().into(),
            rpc: RpcClient::new(&cluster_secret, None),
            cluster_secret,
            tls: None,
            metadata: Metadata::new(etcd.clone()),
            objects: objects.clone(),
            metrics: Arc::default(),
            health: Default::default(),
        };
        claim_metadata(&context.metadata, &context.objects).await.unwrap();
        let NodeContext { metadata, objects: backup_objects, .. } = context.clone();
        let backup = async move { back_up_metadata(&metadata, &backup_objects, UploadTrigger::EachChange).await };
        let client = LogClient::start(&context).await.unwrap();
        let mut cluster = Self {
            context,
            client,
            config,
            domain_count,
            host: Ipv4Addr::LOCALHOST,
            copied_bytes: Arc::default(),
            etcd,
            objects,
            servers: Vec::new(),
            directory,
            _backup: AbortOnDropHandle::new(tokio::spawn(backup)),
        };
        cluster.servers.resize_with(server_count, || None);
        for index in 0..server_count {
            cluster.start_server(index).await;
        }
        cluster
    }

    pub fn get_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(format_server_name(index).0)
    }

    pub fn list_segments(&self, index: usize) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.get_directory(index).join("journal")).unwrap();
        entries
            .map(|entry| entry.unwrap().path())
            .filter(|path| path.extension().is_some_and(|text| text == "segment"))
            .collect()
    }

    /// Threads of a stopped server can hold its directory for a moment, so this retries.
    pub async fn start_server(&mut self, index: usize) {
        let host = self.host;
        let bind_listener = || TcpListener::bind((host, 0)).unwrap();
        let name = format_server_name(index);
        loop {
            let proxy = tokio::net::TcpListener::bind((host, 0)).await.unwrap();
            let listeners = Listeners { control: bind_listener(), data: bind_listener() };
            let address = proxy.local_addr().unwrap().to_string();
            let target = listeners.data.local_addr().unwrap().to_string();
            let context = NodeContext {
                name: name.clone(),
                failure_domain: (index % self.domain_count).to_string(),
                data_address: address.clone(),
                data_directory: self.get_directory(index),
                metrics: Arc::default(),
                ..self.context.clone()
            };
            let ((is_paused, receiver), config) = (watch::channel(false), self.config.clone());
            let (copied_bytes, metrics) = (self.copied_bytes.clone(), context.metrics.clone());
            let (reset_request, mut resets) = watch::channel(());
            let proxy_task = async move {
                loop {
                    tokio::select! {
                        biased;
                        Ok(()) = resets.changed() => {}
                        () = run_proxy(&proxy, &target, receiver.clone(), copied_bytes.clone()) => return,
                    }
                }
            };
            let mut task = AbortOnDropHandle::new(tokio::spawn(async move {
                tokio::select! {
                    result = run_service(context, listeners, config) => result,
                    () = proxy_task => Ok(()),
                }
            }));
            let registration = self
                .client
                .get_nodes()
                .wait_until(|nodes| nodes.get_record(&name).filter(|node| node.data_address == address));
            tokio::select! {
                _ = limit_time(registration) => return self.servers[index] = Some(Server { metrics, is_paused, reset_request, task }),
                result = &mut task => assert_eq!(result.unwrap().unwrap_err().kind, ErrorKind::Refused),
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    pub async fn stop_server(&mut self, index: usize) {
        let server = self.servers[index].take().expect("the server runs");
        server.task.abort();
        assert!(server.task.await.is_err(), "the server ended by itself");
        let journal = std::fs::File::open(self.get_directory(index).join("journal")).unwrap();
        wait_until(async || journal.try_lock().is_ok()).await;
    }

    pub async fn restart_server(&mut self, index: usize) {
        self.stop_server(index).await;
        self.start_server(index).await;
    }

    pub async fn erase_server(&mut self, index: usize) {
        self.stop_server(index).await;
        std::fs::remove_dir_all(self.get_directory(index)).unwrap();
        self.start_server(index).await;
    }

    pub fn set_paused(&self, index: usize, is_paused: bool) {
        self.servers[index].as_ref().expect("the server runs").is_paused.send_replace(is_paused);
    }

    pub fn reset_connections(&self, index: usize) {
        self.servers[index].as_ref().expect("the server runs").reset_request.send_replace(());
    }

    pub fn has_degraded_epochs(&self, index: usize) -> bool {
        self.get_metric(index, "degraded_epochs") > 0
    }

    pub fn get_metric(&self, index: usize, name: &str) -> u64 {
        let metrics = self.servers[index].as_ref().expect("the server runs").metrics.lock();
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &metrics).unwrap();
        text.lines().find_map(|line| line.strip_prefix(&format!("log_{name} "))).unwrap().parse().unwrap()
    }

    pub async fn drain_server(&self, index: usize) {
        let set_draining = |node: &mut NodeRecord| {
            node.is_draining = true;
            Ok(())
        };
        self.context.metadata.update_record(&format_server_name(index), set_draining).await.unwrap();
    }

    pub async fn create_branch(&self) -> BranchId {
        let branch = BranchId::new(DatabaseId(1), rand::random());
        let log = LogRecord::new(branch, START, SEGMENT_SIZE.get_byte_count() as u32, Timestamp(0));
        self.context.metadata.put_record(&log).await.unwrap();
        branch
    }

    pub async fn get_log(&self, branch: BranchId) -> LogRecord {
        self.context.metadata.get_required::<LogRecord>(&branch).await.unwrap().value
    }

    pub async fn get_open_epoch(&self, branch: BranchId) -> Epoch {
        self.get_log(branch).await.get_open_epoch().expect("an epoch is open").clone()
    }

    /// Returns the server indexes of the open epoch's replicas.
    pub async fn list_members(&self, branch: BranchId) -> Vec<usize> {
        let find_index =
            |node: NodeName| (0..self.servers.len()).find(|&index| format_server_name(index) == node).unwrap();
        self.get_open_epoch(branch).await.replicas.into_iter().map(|replica| find_index(replica.node)).collect()
    }

    /// Asks one server about its replica of the open epoch.
    pub async fn get_status(&self, branch: BranchId, index: usize, should_seal: bool) -> ReplicaStatus {
        let epoch = self.get_open_epoch(branch).await;
        let name = format_server_name(index);
        let replica_index = epoch.replicas.iter().position(|replica| replica.node == name).unwrap();
        let address = ReplicaAddress::new(branch, &epoch, replica_index);
        self.call_server(index, Request::Replica(address, ReplicaRequest::GetStatus { should_seal })).await
    }

    async fn call_server<T: DeserializeOwned>(&self, index: usize, request: Request) -> T {
        let node = self.client.get_nodes().get_record(&format_server_name(index)).unwrap();
        let channel = Channel::open(&node, request.get_class(), self.context.issue_node_credential().into());
        channel.send_call(request).await.unwrap().unwrap()
    }

    /// Returns the end of the last chunk of `branch` in one server's journal.
    pub async fn get_stored_end(&self, branch: BranchId, index: usize) -> Lsn {
        let inventory: Inventory = self.call_server(index, Request::ListEpochs(branch)).await;
        inventory.epochs.iter().map(|(_, range)| range.end).max().unwrap_or_default()
    }

    pub async fn connect_to_server(&self, index: usize, credential: &Credential) -> Connection {
        let node = self.client.get_nodes().get_record(&format_server_name(index)).unwrap();
        Connection::connect(&node.data_address, credential).await.unwrap()
    }

    pub async fn start_appends(&self, index: usize) -> Connection {
        let mut connection = self.connect_to_server(index, &self.context.issue_node_credential()).await;
        connection.writer.send_message(&(format_server_name(index), ConnectionKind::Appends)).await.unwrap();
        connection.reader.receive_frame().await.unwrap();
        connection
    }

    pub async fn assign_compute(&self, branch: BranchId) -> ComputeId {
        let id = ComputeId(rand::random());
        let primary =
            ComputeSpec { id, node: self.context.name.clone(), postgres_directory: None, is_test_branch: false };
        self.context.metadata.put_record(&ComputeRecord::new(branch, primary)).await.unwrap();
        id
    }

    pub async fn try_open_writer(&self, branch: BranchId) -> Result<TestWriter> {
        let compute = self.assign_compute(branch).await;
        let observer = Arc::new(Observer::default());
        let writer = LogWriter::open(&self.client, branch, compute, observer.clone()).await?;
        Ok(TestWriter::new(writer, observer))
    }

    /// Returns once the epoch has three replicas. It can begin with two if the third server is slow to accept.
    pub async fn open_writer(&self, branch: BranchId) -> TestWriter {
        let writer = limit_time(async {
            loop {
                match self.try_open_writer(branch).await {
                    Ok(writer) => return writer,
                    Err(error) => assert!(error.is_retryable(), "{error}"),
                }
            }
        })
        .await;
        wait_until(async || self.get_open_epoch(branch).await.replicas.len() == 3).await;
        writer
    }

    /// Checks that the branch's log begins with `expected`.
    pub async fn verify_wal(&self, branch: BranchId, expected: &[u8]) {
        let wal = limit_time(self.client.read_wal(branch, START.lsn..START.lsn + expected.len() as u64)).await.unwrap();
        assert!(wal == expected, "the log differs from the WAL that was committed");
    }
}
