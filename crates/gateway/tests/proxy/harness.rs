//! A database `shop` whose branch `main` and endpoint `writes` start on the first of two servers.

use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use branchline_gateway::{Config, LocalConfig, run_local_gateway, run_service};
use branchline_metadata::records::{
    BranchNameRecord, ComputeRecord, ComputeSpec, ComputeState, ComputeStatusRecord, DatabaseNameRecord,
    DatabaseRecord, EndpointRecord, GatewayTokenRecord, NodeRecord, NodeRole,
};
use branchline_metadata::{Metadata, Transaction};
use branchline_node::{Listeners, NodeContext};
use branchline_rpc::calls::access::GetBranchVerifier;
use branchline_rpc::calls::agent::GetRoleVerifier;
use branchline_rpc::calls::controller::EnsureCompute;
use branchline_rpc::calls::gateway::{HoldConnections, HoldLimits, ServerAddress, SyncRoute};
use branchline_rpc::{Call, RpcClient, RpcRouter};
use branchline_runtime::StockServer;
use branchline_session_protocol::{SESSION_KEY_VARIABLE, SessionKey};
use branchline_types::{BranchId, ComputeId, DatabaseId, Secret, Timestamp};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_postgres::error::SqlState;
use tokio_postgres::{AsyncMessage, Client, NoTls, SimpleQueryMessage};

pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const DATABASE: DatabaseId = DatabaseId(1);
pub const MAIN: BranchId = BranchId::new(DATABASE, 1);
pub const COPY: BranchId = BranchId::new(DATABASE, 2);
pub const WRITES_OPTION: &str = "-c branchline.endpoint=shop/writes";
pub const SETTINGS: &[(&str, &str)] = &[("fsync", "off")];

/// Both servers have the same roles and verifiers, as a branch and its parent do.
pub const SETUP_SQL: &str = "create role reader; create table items (id int primary key); grant all on items to reader;
    create role app login in role reader;
    update pg_authid set rolpassword = (select rolpassword from pg_authid where oid = 10) where rolname = 'app'";
pub const IS_SLEEPING: &str = "exists (select from pg_stat_activity where wait_event = 'PgSleep')";
pub const GATEWAY_TOKEN: &str = "web:secret";
const CLUSTER_SECRET: &str = "test secret";
const DEFAULT_SEED_COUNT: u64 = 12;

pub fn get_seed_count() -> u64 {
    std::env::var("BRANCHLINE_GATEWAY_SEEDS").map_or(DEFAULT_SEED_COUNT, |text| text.parse().unwrap())
}

pub fn build_hold(limits: HoldLimits, timeout: Duration) -> HoldConnections {
    HoldConnections { branch: MAIN, limits, timeout, expires_after: TIMEOUT }
}

fn start_with_shim(server: &StockServer, library_directory: &Path) {
    let mut environment = branchline_shim_launcher::prepare_standalone_environment(library_directory).unwrap();
    let format_key = |branch| SessionKey::derive_for_branch(&Secret::new(CLUSTER_SECRET), branch).format_hex();
    environment.push((SESSION_KEY_VARIABLE, [MAIN, COPY].map(format_key).join(",")));
    server.start_with_environment(SETTINGS, environment).unwrap();
}

pub struct Setup {
    pub servers: [StockServer; 2],
    pub library_directory: tempfile::TempDir,
    pub metadata: Metadata,
    pub gateway: NodeContext,
    services: JoinSet<branchline_types::Result<()>>,
}

pub struct Connection {
    pub client: Client,
    /// Notices and notifications, and last the error that ended the connection.
    pub events: mpsc::UnboundedReceiver<Result<AsyncMessage, tokio_postgres::Error>>,
}

fn create_node(name: &str, role: NodeRole, metadata: &Metadata) -> (NodeContext, Listeners) {
    let [control, data] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let cluster_secret = Secret::new(CLUSTER_SECRET);
    let context = NodeContext {
        name: name.into(),
        role,
        failure_domain: name.to_owned(),
        control_address: control.local_addr().unwrap().to_string(),
        data_address: data.local_addr().unwrap().to_string(),
        data_directory: env!("CARGO_TARGET_TMPDIR").into(),
        rpc: RpcClient::new(&cluster_secret, None),
        cluster_secret,
        tls: None,
        metadata: metadata.clone(),
        objects: Arc::new(object_store::memory::InMemory::new()),
        metrics: Default::default(),
        health: Default::default(),
    };
    (context, Listeners { control, data })
}

pub async fn assign_server(metadata: &Metadata, branch: BranchId, server: ServerAddress) {
    let ServerAddress { compute: id, address, pid } = server;
    let primary = ComputeSpec { id, node: "agent".into(), postgres_directory: None, is_test_branch: false };
    let state = ComputeState::Running {
        address,
        pid,
        is_warm: true,
        started_at: Timestamp(0),
        postgres_version: "18".into(),
        ignored_settings: Vec::new(),
        missing_settings: Vec::new(),
        emptied_unlogged_relation_count: 0,
    };
    let status = ComputeStatusRecord {
        branch,
        id,
        node: primary.node.clone(),
        state,
        is_queued: false,
        is_stalled: false,
        idle_since: None,
        needs_new_timeline: false,
        backpressure: None,
        storage_fault: None,
        cache: Default::default(),
    };
    let transaction = Transaction::new().put_record(&ComputeRecord::new(branch, primary));
    metadata.commit_transaction(transaction.put_record(&status)).await.unwrap();
}

impl Setup {
    pub async fn start() -> Self {
        Self::start_with(Config::default(), &[]).await
    }

    pub async fn start_with_frequent_loans() -> Self {
        Self::start_with(Config { socket_loan_threshold: 1, ..Config::default() }, &[]).await
    }

    /// The second server is a base backup of the first, taken with `backup_arguments`.
    pub async fn start_with(config: Config, backup_arguments: &[&str]) -> Self {
        let library_directory = branchline_runtime::create_postgres_temp_directory().unwrap();
        let first = StockServer::create(branchline_runtime::install_postgres().unwrap()).unwrap();
        first.run_initdb(&[]).unwrap();
        start_with_shim(&first, library_directory.path());
        first.run_sql(SETUP_SQL).unwrap();
        let verifier = Secret::new(first.run_sql("select rolpassword from pg_authid where oid = 10").unwrap());
        let second = StockServer::create(first.get_installation().clone()).unwrap();
        let mut backup = first.build_client_command("pg_basebackup");
        backup.args(["--checkpoint=fast", "--no-sync", "-D"]).arg(second.get_data_directory()).args(backup_arguments);
        branchline_runtime::run_command(&mut backup).unwrap();
        start_with_shim(&second, library_directory.path());

        let metadata = Metadata::create_in_memory();
        let (gateway, listeners) = create_node("gateway", NodeRole::Gateway, &metadata);
        let mut setup =
            Self { servers: [first, second], library_directory, metadata, gateway, services: JoinSet::new() };
        setup.create_records().await;
        let copy_server = (setup.metadata.clone(), setup.get_address(1));
        let agent = RpcRouter::new(verifier).add_handler(|verifier, call: GetRoleVerifier| async move {
            Ok(["postgres", "app"].contains(&call.role.as_str()).then_some(verifier))
        });
        let agent = agent.add_handler(|_, _: GetBranchVerifier| async { Ok(None) });
        let controller =
            RpcRouter::new(copy_server).add_handler(|(metadata, server), call: EnsureCompute| async move {
                assign_server(&metadata, call.branch, server.clone()).await;
                Ok(server.address)
            });
        let secret = &setup.gateway.cluster_secret;
        for (name, role, routes) in [
            ("agent", NodeRole::ComputeAgent, agent.into_routes(secret)),
            ("controller", NodeRole::Controller, controller.into_routes(secret)),
        ] {
            let (context, listeners) = create_node(name, role, &setup.metadata);
            setup.services.spawn(async move { context.serve_control(listeners.control, routes).await });
        }
        setup.services.spawn(run_service(setup.gateway.clone(), listeners, config));
        let nodes = setup.metadata.watch_table::<NodeRecord>().await.unwrap();
        nodes.wait_until(|nodes| nodes.list_records(&()).get(2).cloned()).await;
        setup
    }

    /// Makes all later clients connect through a local gateway, while calls still go to the cluster's.
    pub async fn add_local_gateway(mut self) -> Self {
        let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
        let gateways = vec![std::mem::replace(&mut self.gateway.data_address, format!("127.0.0.1:{port}"))];
        let config = LocalConfig { gateways, port, socket_directory: None, gateway: Config::default() };
        self.services.spawn(run_local_gateway(config, Secret::new(GATEWAY_TOKEN), None));
        while tokio::net::TcpStream::connect(&self.gateway.data_address).await.is_err() {
            assert!(self.services.try_join_next().is_none(), "a service has ended");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        self
    }

    /// Returns the address for its clients.
    pub fn start_second_gateway(&mut self) -> String {
        let (context, listeners) = create_node("second-gateway", NodeRole::Gateway, &self.metadata);
        self.services.spawn(run_service(context.clone(), listeners, Config::default()));
        context.data_address
    }

    async fn create_records(&self) {
        let endpoint = EndpointRecord {
            name: "writes".into(),
            branch: MAIN,
            is_read_only: false,
            version: 1,
            unfenced_branches: Vec::new(),
            read_only_branches: Vec::new(),
            last_move_version: 0,
            commit_deadline: None,
            must_disable_subscriptions: false,
            transfer: None,
        };
        let now = branchline_types::Timestamp::now();
        let database = serde_json::json!({
            "id": DATABASE, "name": "shop", "created_at": now, "is_ready": true, "retention_seconds": 1,
            "history_start": now, "cache_bytes": 0, "settings": {}, "wal_segment_bytes": 0, "superuser": "postgres",
            "postgres_major_version": 18,
            "superuser_password": "",
        });
        let transaction = Transaction::new()
            .put_record(&serde_json::from_value::<DatabaseRecord>(database).unwrap())
            .put_record(&DatabaseNameRecord { name: "shop".into(), id: DATABASE })
            .put_record(&BranchNameRecord { name: "main".into(), id: MAIN, has_owner: false })
            .put_record(&BranchNameRecord { name: "copy".into(), id: COPY, has_owner: false })
            .put_record(&GatewayTokenRecord {
                name: "web".into(),
                hash: blake3::hash(GATEWAY_TOKEN.as_bytes()).to_string(),
                databases: vec!["shop".into()],
                expires_at: None,
            })
            .put_record(&endpoint)
            .put_record(&EndpointRecord { name: "reads".into(), is_read_only: true, ..endpoint });
        self.metadata.commit_transaction(transaction).await.unwrap();
        self.assign_main(0).await;
    }

    pub fn get_address(&self, index: usize) -> ServerAddress {
        let port = self.servers[index].get_port();
        ServerAddress { compute: ComputeId(index as u64), address: format!("127.0.0.1:{port}"), pid: port.into() }
    }

    pub async fn assign_main(&self, index: usize) {
        assign_server(&self.metadata, MAIN, self.get_address(index)).await;
    }

    /// Points `writes` to `branch`. `COPY` runs on the second server.
    pub async fn route_writes(&self, branch: BranchId) {
        assign_server(&self.metadata, COPY, self.get_address(1)).await;
        let modify = |endpoint: &mut EndpointRecord| {
            (endpoint.branch, endpoint.version) = (branch, endpoint.version + 1);
            Ok(())
        };
        let endpoint = self.metadata.update_record(&(DATABASE, "writes".to_owned()), modify).await.unwrap();
        self.send_call(SyncRoute { database: DATABASE, endpoint: "writes".into(), min_version: endpoint.version })
            .await;
    }

    pub async fn send_call<C: Call>(&self, call: C) -> C::Response {
        self.gateway.rpc.send_call(&self.gateway.control_address, &call, TIMEOUT).await.unwrap()
    }

    /// Returns the superuser's URI at the gateway, without a route.
    pub fn get_uri(&self) -> String {
        self.servers[0].get_uri().replace(&self.get_address(0).address, &self.gateway.data_address)
    }

    pub fn build_config(&self, options: &str) -> tokio_postgres::Config {
        self.get_uri().parse::<tokio_postgres::Config>().unwrap().options(options).clone()
    }

    pub async fn connect(&self) -> Connection {
        Connection::open(&self.build_config(WRITES_OPTION)).await.unwrap()
    }

    /// Returns the index of the server that answers on `connection`.
    pub async fn find_server(&self, connection: &Connection) -> usize {
        let port = connection.query_text("show port").await;
        self.servers.iter().position(|server| server.get_port().to_string() == port).unwrap()
    }

    pub async fn wait_for_counter(&self, name: &str, min_value: u64) {
        let poll = async {
            while self.get_counter(name) < min_value {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(TIMEOUT, poll).await.expect(name);
    }

    pub fn get_counter(&self, name: &str) -> u64 {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.gateway.metrics.lock()).unwrap();
        let prefix = format!("gateway_{name}_total ");
        text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
    }

    pub async fn wait_for_sql(&self, index: usize, condition: &str) {
        let poll = async {
            while self.servers[index].run_sql(&format!("select {condition}")).unwrap() != "t" {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(TIMEOUT, poll).await.expect(condition);
    }
}

impl Connection {
    pub async fn open(config: &tokio_postgres::Config) -> Result<Self, tokio_postgres::Error> {
        let (client, mut connection) = config.connect(NoTls).await?;
        let (sender, events) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            while let Some(event) = std::future::poll_fn(|context| connection.poll_message(context)).await {
                let is_last = event.is_err();
                drop(sender.send(event));
                if is_last {
                    break;
                }
            }
        });
        Ok(Self { client, events })
    }

    pub async fn run_sql(&self, sql: &str) {
        self.client.batch_execute(sql).await.unwrap();
    }

    /// Returns the first column of the first row.
    pub async fn query_text(&self, sql: &str) -> String {
        let get_text = |message| match message {
            SimpleQueryMessage::Row(row) => Some(row.get(0).unwrap_or("null").to_owned()),
            _ => None,
        };
        self.client.simple_query(sql).await.unwrap().into_iter().find_map(get_text).unwrap()
    }

    pub async fn receive_event(&mut self) -> Result<AsyncMessage, tokio_postgres::Error> {
        tokio::time::timeout(TIMEOUT, self.events.recv()).await.unwrap().unwrap()
    }

    pub async fn assert_ended(&mut self, expected_message: &str) {
        let error = self.receive_event().await.unwrap_err();
        assert_error(&error, &SqlState::ADMIN_SHUTDOWN, expected_message);
    }
}

#[track_caller]
pub fn assert_error(error: &tokio_postgres::Error, expected_code: &SqlState, expected_message: &str) {
    let error = error.as_db_error().unwrap_or_else(|| panic!("{error:?} is not from a server"));
    assert!(error.code() == expected_code && error.message().contains(expected_message), "{error:?}");
}
