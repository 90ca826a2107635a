//! A storage cluster with in-memory metadata and objects, and real sockets.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use branchline_log::{LogClient, LogWriter, WriterObserver};
use branchline_metadata::Metadata;
use branchline_metadata::records::*;
use branchline_metadata_backup::{UploadTrigger, back_up_metadata, claim_metadata};
use branchline_node::{Listeners, NodeContext};
use branchline_page_protocol::*;
use branchline_page_server::Config;
use branchline_rpc::{Call, RpcClient};
use branchline_types::*;
use branchline_wire::{Credential, Scope};
use object_store::ObjectStore;
use object_store::memory::InMemory;
use parking_lot::Mutex;
use tokio::runtime::Runtime;
use tokio::sync::watch;

pub const DATABASE: DatabaseId = DatabaseId(1);
pub const ROOT: BranchId = BranchId::new(DATABASE, 1);
pub const WAL_SEGMENT_BYTES: u32 = 1 << 20;
pub const TIMEOUT: Duration = Duration::from_secs(120);
/// Small, so that even a visibility map is on another shard than most of its table.
pub const STRIPE_SIZE: StripeSize = StripeSize(NonZeroU32::new(2).unwrap());

pub fn wait_until<T>(description: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = check() {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Retries as a compute does.
pub fn retry_operation<T>(mut operation: impl FnMut() -> Result<T>) -> Result<T> {
    wait_until("a retry gives a final result", || match operation() {
        Err(error) if matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Fenced) => {
            eprintln!("retrying: {error}");
            None
        }
        result => Some(result),
    })
}

fn create_runtime(name: &str) -> Runtime {
    tokio::runtime::Builder::new_multi_thread().thread_name(name).worker_threads(4).enable_all().build().unwrap()
}

pub struct Storage {
    /// Dropping a node's runtime ends its tasks at once, as a crash does.
    nodes: Mutex<BTreeMap<String, Runtime>>,
    pub runtime: Runtime,
    pub context: NodeContext,
    pub log: LogClient,
    config: Config,
    next_number: AtomicU64,
    directory: tempfile::TempDir,
}

impl Storage {
    /// Shard `N` starts on the page server `pages-N`.
    pub fn start(shard_count: u32) -> Self {
        let mut config = Config { memory_cache_mb: 64, disk_cache_mb: 64, ..Config::default() };
        (config.tuning.memory_layer_bytes, config.tuning.fan_in) = (1 << 20, 3);
        Self::start_with_config(shard_count, config)
    }

    pub fn start_with_config(shard_count: u32, config: Config) -> Self {
        let runtime = create_runtime("client");
        let directory = tempfile::tempdir().unwrap();
        let cluster_secret = Secret::new("test");
        let context = NodeContext {
            name: "client".into(),
            role: NodeRole::ComputeAgent,
            failure_domain: String::new(),
            control_address: String::new(),
            data_address: String::new(),
            data_directory: directory.path().to_owned(),
            rpc: RpcClient::new(&cluster_secret, None),
            cluster_secret,
            tls: None,
            metadata: Metadata::create_in_memory(),
            objects: Arc::new(InMemory::new()),
            metrics: Arc::default(),
            health: Default::default(),
        };
        runtime.block_on(claim_metadata(&context.metadata, &context.objects)).unwrap();
        let NodeContext { metadata, objects, .. } = context.clone();
        runtime.spawn(async move { back_up_metadata(&metadata, &objects, UploadTrigger::EachChange).await });
        let log = runtime.block_on(LogClient::start(&context)).unwrap();
        let storage =
            Self { nodes: Mutex::default(), runtime, context, log, config, next_number: AtomicU64::new(2), directory };
        for index in 0..3 {
            storage.start_node(&format!("log-{index}"), NodeRole::LogServer, storage.context.objects.clone());
        }
        let shards = HashRange::FULL.split_evenly(shard_count).zip(0..).map(|(range, index)| {
            let name = format!("pages-{index}");
            storage.start_page_server(&name);
            Shard { id: ShardId(index), range, node: NodeName(name), generation: Generation(1), split_from: Vec::new() }
        });
        storage.put_record(&ShardMapRecord { database: DATABASE, stripe_size: STRIPE_SIZE, shards: shards.collect() });
        storage.put_branch(ROOT, Vec::new());
        storage
    }

    /// Replaces a running server of this name. The new one has an empty disk.
    pub fn start_page_server(&self, name: &str) {
        self.start_node(name, NodeRole::PageServer, self.context.objects.clone());
    }

    pub fn start_node(&self, name: &str, role: NodeRole, objects: Arc<dyn ObjectStore>) -> NodeContext {
        self.stop_node(name);
        let [control, data] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let context = NodeContext {
            name: name.into(),
            role,
            failure_domain: name.to_owned(),
            control_address: control.local_addr().unwrap().to_string(),
            data_address: data.local_addr().unwrap().to_string(),
            data_directory: self.directory.path().join(self.allocate_number().to_string()),
            objects,
            metrics: Arc::default(),
            rpc: RpcClient::new(&self.context.cluster_secret, None),
            ..self.context.clone()
        };
        std::fs::create_dir(&context.data_directory).unwrap();
        let address = context.data_address.clone();
        let listeners = Listeners { control, data };
        let runtime = create_runtime(name);
        let config = self.config.clone();
        let returned_context = context.clone();
        runtime.spawn(async move {
            match role {
                NodeRole::LogServer => {
                    branchline_log::run_service(context, listeners, Default::default()).await.unwrap()
                }
                _ => branchline_page_server::run_service(context, listeners, config).await.unwrap(),
            }
        });
        self.nodes.lock().insert(name.to_owned(), runtime);
        wait_until("the node is registered", || {
            self.log.get_nodes().get_record(&name.into()).filter(|node| node.data_address == address)
        });
        returned_context
    }

    pub fn stop_node(&self, name: &str) {
        self.nodes.lock().remove(name);
    }

    fn allocate_number(&self) -> u64 {
        self.next_number.fetch_add(1, Ordering::Relaxed)
    }

    pub fn put_record<R: branchline_metadata::Record>(&self, record: &R) {
        self.runtime.block_on(self.context.metadata.put_record(record)).unwrap();
    }

    pub fn get_record<R: branchline_metadata::Record>(&self, key: &R::Key) -> R {
        self.runtime.block_on(self.context.metadata.get_required::<R>(key)).unwrap().value
    }

    pub fn update_shard_map(&self, mut modify: impl FnMut(&mut ShardMapRecord)) {
        let update = self.context.metadata.update_record(&DATABASE, |map| {
            modify(map);
            Ok(())
        });
        self.runtime.block_on(update).unwrap();
    }

    fn put_branch(&self, id: BranchId, ancestry: Vec<ForkPoint>) {
        self.put_record(&BranchRecord {
            postgres_directory: None,
            id,
            name: id.to_string(),
            parent: None,
            parent_time: None,
            ancestry,
            created_at: Timestamp::now(),
            expires_at: None,
            is_protected: false,
            token_logins: None,
            original_id: None,
            cache_bytes: None,
            allows_outbound: false,
            scheduled_jobs: Default::default(),
            owner: None,
            password_suffix: None,
            masking: None,
            deleted_at: None,
        });
    }

    pub fn create_log(&self, branch: BranchId, start: LogPosition) {
        self.put_record(&LogRecord::new(branch, start, WAL_SEGMENT_BYTES, start.commit_time));
    }

    pub fn create_branch(&self, parent: BranchId, position: LogPosition) -> BranchId {
        let id = BranchId::new(DATABASE, self.allocate_number());
        let mut ancestry = vec![ForkPoint { branch: parent, position }];
        ancestry.extend(self.get_record::<BranchRecord>(&parent).ancestry);
        self.put_branch(id, ancestry);
        self.create_log(id, position);
        id
    }

    pub fn get_routes(&self) -> ShardRoutes {
        let map: ShardMapRecord = self.get_record(&DATABASE);
        let build_route = |shard: &Shard| ShardRoute {
            range: shard.range,
            address: self.get_record::<NodeRecord>(&shard.node).data_address,
        };
        ShardRoutes { stripe_size: map.stripe_size, shards: map.shards.iter().map(build_route).collect() }
    }

    pub fn issue_credential(&self, branch: BranchId) -> Credential {
        Credential::issue(&self.context.cluster_secret, Scope::Branch(branch))
    }

    pub fn send_call<C: Call>(&self, node: &str, call: &C) -> Result<C::Response> {
        let address = self.get_record::<NodeRecord>(&node.into()).control_address;
        self.runtime.block_on(self.context.rpc.send_call(&address, call, TIMEOUT))
    }

    /// Sends `call` to the owner of every shard.
    pub fn broadcast_call(&self, call: &impl Call<Response = ()>) {
        for shard in self.get_record::<ShardMapRecord>(&DATABASE).shards {
            self.send_call(&shard.node.0, call).unwrap();
        }
    }

    pub fn fetch_state(&self, branch: BranchId, lsn: Lsn) -> Result<StartState> {
        retry_operation(|| fetch_start_state(&self.get_routes(), &self.issue_credential(branch), branch, lsn))
    }

    /// An absent page is zeros.
    pub fn read_pages(&self, branch: BranchId, lsn: Lsn, keys: &[Key]) -> Result<BTreeMap<Key, Vec<u8>>> {
        retry_operation(|| {
            let routes = self.get_routes();
            let mut pages = BTreeMap::new();
            for (index, shard) in routes.shards.iter().enumerate() {
                let mut connection = PageConnection::connect(&shard.address, &self.issue_credential(branch))?;
                let keys: Vec<_> = keys.iter().copied().filter(|key| routes.find_shard(key) == index).collect();
                for keys in keys.chunks(MAX_BATCH_PAGES) {
                    let keys = keys.to_vec();
                    connection.send_read(ReadRequest {
                        branch,
                        lsn,
                        not_modified_since: lsn,
                        keys,
                        is_compressed: false,
                        is_background: false,
                        has_low_priority: false,
                    })?;
                    connection.receive_pages(|page| {
                        drop(pages.insert(page.key, page.contents.unwrap_or(&[0; PAGE_SIZE]).to_vec()))
                    })?;
                }
            }
            Ok(pages)
        })
    }

    pub fn open_writer(&self, branch: BranchId) -> Writer {
        let primary = ComputeSpec {
            id: ComputeId(self.allocate_number()),
            node: "client".into(),
            postgres_directory: None,
            is_test_branch: false,
        };
        self.put_record(&ComputeRecord::new(branch, primary.clone()));
        let observer = Arc::new(CommitObserver::default());
        let writer = self.runtime.block_on(LogWriter::open(&self.log, branch, primary.id, observer.clone())).unwrap();
        Writer { position: writer.get_start(), writer, observer, runtime: self.runtime.handle().clone() }
    }
}

#[derive(Default)]
struct CommitObserver(watch::Sender<LogPosition>);

impl WriterObserver for CommitObserver {
    fn report_commit(&self, _durable_lsn: Lsn, position: LogPosition) {
        self.0.send_replace(position);
    }

    fn report_lease(&self, _expiry_nanos: u64) {}

    fn report_failure(&self, error: Error) {
        eprintln!("the log writer failed: {error}");
    }
}

pub struct Writer {
    pub position: LogPosition,
    writer: LogWriter,
    observer: Arc<CommitObserver>,
    runtime: tokio::runtime::Handle,
}

impl Writer {
    /// `wal` ends at a record boundary. Returns once it is committed.
    pub fn commit_wal(&mut self, wal: &[u8]) -> LogPosition {
        let end_lsn = self.position.lsn + wal.len() as u64;
        self.writer.append_wal(self.position.lsn, wal).unwrap();
        let mut positions = self.observer.0.subscribe();
        let commit = async {
            *tokio::time::timeout(TIMEOUT, positions.wait_for(|position| position.lsn >= end_lsn))
                .await
                .unwrap()
                .unwrap()
        };
        self.position = self.runtime.block_on(commit);
        self.position
    }

    pub fn close_log(self) {
        self.runtime.block_on(self.writer.close()).unwrap();
    }
}
