//! The simulated nodes, each a process that runs its production service.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::Metadata;
use branchline_metadata::records::NodeRole;
use branchline_metadata::store::Store;
use branchline_metadata::store::memory::MemoryStore;
use branchline_node::{Listeners, NodeContext};
use branchline_page_store::Tuning;
use branchline_rpc::RpcClient;
use branchline_types::{Result, Secret};
use object_store::ObjectStore;
use object_store::memory::InMemory;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::sync::mpsc;

use crate::compute;
use crate::etcd::{Defect, EtcdConnection};
use crate::network::{Host, Network};
use crate::objects::ObjectsConnection;
use crate::oracle::Oracle;
use crate::system::{self, ProcessId};

pub const NODES: [(Host, NodeRole); 9] = [
    ("controller-1", NodeRole::Controller),
    ("controller-2", NodeRole::Controller),
    ("log-1", NodeRole::LogServer),
    ("log-2", NodeRole::LogServer),
    ("log-3", NodeRole::LogServer),
    ("page-1", NodeRole::PageServer),
    ("page-2", NodeRole::PageServer),
    ("compute-1", NodeRole::ComputeAgent),
    ("compute-2", NodeRole::ComputeAgent),
];
/// Both the API token and the cluster secret.
pub const SECRET: &str = "a secret of the simulated cluster";
const TOKEN_PATH: &str = "token";
const FIRST_PORT: u16 = 7000;
/// A service that returns an error is restarted after this time, as its service manager would do.
const RESTART_DELAY: Duration = Duration::from_secs(1);

pub fn choose_value<T: Copy>(values: &[T]) -> T {
    *values.choose(&mut rand::rng()).expect("there are values")
}

pub fn list_hosts(role: NodeRole) -> Vec<Host> {
    NODES.iter().filter(|node| node.1 == role).map(|node| node.0).collect()
}

/// Returns the role and the control port. The data port is the next one.
fn find_node(host: Host) -> (NodeRole, u16) {
    let index = NODES.iter().position(|node| node.0 == host).expect("the host is a node");
    (NODES[index].1, FIRST_PORT + 2 * index as u16)
}

pub fn get_control_address(host: Host) -> String {
    format!("127.0.0.1:{}", find_node(host).1)
}

#[derive(Default)]
struct Machine {
    process: Option<ProcessId>,
    clock_offset_micros: i64,
}

pub struct Cluster {
    pub network: Arc<Network>,
    /// Reads and writes etcd with no delay and no fault.
    pub metadata: Metadata,
    pub objects: Arc<dyn ObjectStore>,
    pub oracle: Arc<Mutex<Oracle>>,
    store: Arc<dyn Store>,
    pub defect: Option<Defect>,
    machines: Mutex<BTreeMap<Host, Machine>>,
    exits: mpsc::UnboundedSender<(Host, ProcessId)>,
}

impl Cluster {
    pub async fn start(defect: Option<Defect>) -> Result<Arc<Self>> {
        std::fs::write(TOKEN_PATH, SECRET)?;
        let (store, (exits, mut exit_receiver)) = (Arc::new(MemoryStore::default()), mpsc::unbounded_channel());
        let metadata = Metadata::new(store.clone());
        let cluster = Arc::new(Self {
            network: Network::start(),
            oracle: Oracle::start(&metadata).await?,
            metadata,
            objects: Arc::new(InMemory::new()),
            store,
            defect,
            machines: Mutex::new(NODES.iter().map(|node| (node.0, Machine::default())).collect()),
            exits,
        });
        NODES.iter().for_each(|node| cluster.start_node(node.0));
        let supervised = cluster.clone();
        tokio::spawn(async move {
            while let Some((host, process)) = exit_receiver.recv().await {
                if supervised.get_process(host) == Some(process) {
                    supervised.kill_node(host);
                    tokio::time::sleep(RESTART_DELAY).await;
                    supervised.start_node(host);
                }
            }
        });
        Ok(cluster)
    }

    pub fn get_process(&self, host: Host) -> Option<ProcessId> {
        self.machines.lock()[host].process
    }

    pub fn set_clock_offset(&self, host: Host, offset_micros: i64) {
        self.machines.lock().entry(host).or_default().clock_offset_micros = offset_micros;
        self.get_process(host).inspect(|&process| system::set_clock_offset(process, offset_micros));
    }

    /// The node's machine loses power.
    pub fn kill_node(&self, host: Host) {
        if let Some(process) = self.machines.lock().entry(host).or_default().process.take() {
            system::kill_process(process);
            system::discard_unsynced_writes(process);
            self.network.reset_connections(process);
        }
    }

    /// Does nothing if the node is running.
    pub fn start_node(self: &Arc<Self>, host: Host) {
        if self.get_process(host).is_some() {
            return;
        }
        let cluster = self.clone();
        let process = system::spawn_process(move || {
            let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
            let runtime = runtime.expect("a runtime starts");
            let result = runtime.block_on(cluster.run_service(host));
            tracing::warn!(host, ?result, "a service ended");
            cluster.exits.send((host, system::get_process())).ok();
            // The supervisor kills the process.
            runtime.block_on(std::future::pending())
        });
        tracing::info!(host, ?process, "starting a node");
        self.network.register_process(process, host);
        let mut machines = self.machines.lock();
        let machine = machines.entry(host).or_default();
        machine.process = Some(process);
        system::set_clock_offset(process, machine.clock_offset_micros);
    }

    fn build_context(&self, host: Host) -> NodeContext {
        let ((role, port), network, cluster_secret) = (find_node(host), self.network.clone(), Secret::new(SECRET));
        let store = self.store.clone();
        let defect = self.defect;
        let previous_lists = Mutex::default();
        NodeContext {
            name: host.into(),
            role,
            failure_domain: host.into(),
            control_address: get_control_address(host),
            data_address: format!("127.0.0.1:{}", port + 1),
            data_directory: Path::new(".").join(host),
            metadata: Metadata::new(Arc::new(EtcdConnection { host, network, store, defect, previous_lists })),
            objects: Arc::new(ObjectsConnection { host, network: self.network.clone(), objects: self.objects.clone() }),
            rpc: RpcClient::new(&cluster_secret, None),
            tls: None,
            cluster_secret,
            metrics: Arc::default(),
            health: Default::default(),
        }
    }

    async fn run_service(&self, host: Host) -> Result<()> {
        let (context, (role, port)) = (self.build_context(host), find_node(host));
        std::fs::create_dir_all(&context.data_directory)?;
        let listeners = Listeners { control: self.network.bind_port(port), data: self.network.bind_port(port + 1) };
        match role {
            NodeRole::Controller => {
                let token_file = TOKEN_PATH.into();
                let config =
                    branchline_controller::Config { token_file, idle_timeout_seconds: 1, ..Default::default() };
                branchline_controller::run_service(context, listeners, config).await
            }
            NodeRole::LogServer => {
                let config = branchline_log::Config {
                    archive_interval_millis: 1000,
                    trim_delay_millis: 500,
                    ..Default::default()
                };
                branchline_log::run_service(context, listeners, config).await
            }
            NodeRole::PageServer => {
                branchline_page_server::run_service(context, listeners, generate_page_server_config()).await
            }
            _ => compute::run_service(context, listeners, self.oracle.clone()).await,
        }
    }
}

/// Small layers make flushes, merges and deletions frequent.
fn generate_page_server_config() -> branchline_page_server::Config {
    branchline_page_server::Config {
        memory_layer_limit_mb: 16,
        memory_cache_mb: choose_value(&[0, 0, 64]),
        disk_cache_mb: choose_value(&[0, 0, 64]),
        tuning: Tuning {
            memory_layer_age: Duration::from_secs(choose_value(&[1, 3, 60])),
            layer_bytes: choose_value(&[2000, 1 << 20]),
            image_threshold_bytes: choose_value(&[200, 8192]),
            fan_in: choose_value(&[2, 4]),
            job_bytes: choose_value(&[8000, 1 << 30]),
            job_count: Some(choose_value(&[1, 3])),
            manifest_change_count: choose_value(&[0, 128]),
            ..Tuning::default()
        },
        ..Default::default()
    }
}
