//! Runs one node in the foreground.

mod config;
mod enrollment;
mod free_memory;
mod identity;
mod security;

use std::fs::File;
use std::io::IsTerminal;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use branchline_metadata::records::{BucketLocationRecord, NodeRole};
use branchline_metadata::store::etcd::EtcdStore;
use branchline_metadata::{Metadata, retry_while_unavailable};
use branchline_node::{
    Listeners, NodeContext, NodeHealth, add_metadata_relay, check_not_replaced, check_protocol_versions,
};
use branchline_rpc::RpcClient;
use branchline_types::{Error, NodeName, Result, ResultExt};
pub use config::{ConfigFile, OptionalSections, parse_value};
pub use identity::store_restore_token;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
pub use security::check_services;
use tokio::net::TcpSocket;
use tracing_subscriber::EnvFilter;

use self::config::{NodeConfig, Overrides};
use self::identity::{DataDirectory, NodeStorage};
use crate::api_client::ClusterLocation;
use crate::values::parse_name;

pub const DEFAULT_CONFIG_PATH: &str = "/etc/branchline/branchline.toml";

#[derive(clap::Subcommand)]
pub enum ServeCommand {
    /// Store replicas of the write-ahead logs, and archive them
    LogServer(ServeArguments<branchline_log::Config>),
    /// Accept PostgreSQL clients and route them to servers
    Gateway(ServeArguments<branchline_gateway::Config>),
    /// Serve this host's clients without the hop through a gateway; it needs only --token-file and --ca-file
    LocalGateway(branchline_gateway::LocalConfig),
    /// Serve the HTTP API, place work on nodes and heal failures
    Controller(ServeArguments<branchline_controller::Config>),
    /// Turn the logs into page versions, and serve them
    PageServer(ServeArguments<branchline_page_server::Config>),
    /// Run PostgreSQL servers
    ComputeAgent(ServeArguments<branchline_compute_agent::Config>),
}

impl ServeCommand {
    pub async fn run_command(self, location: &ClusterLocation) -> Result<()> {
        match self {
            Self::LogServer(arguments) => {
                arguments.run_node(NodeRole::LogServer, |file| file.log_server, branchline_log::run_service).await
            }
            Self::Gateway(arguments) => {
                arguments.run_node(NodeRole::Gateway, |file| file.gateway, branchline_gateway::run_service).await
            }
            Self::LocalGateway(config) => {
                let token = location.read_remote_token()?;
                configure_process(false)?;
                branchline_gateway::run_local_gateway(config, token, location.get_ca_file()).await
            }
            Self::Controller(arguments) => {
                arguments
                    .run_node(NodeRole::Controller, |file| file.controller, branchline_controller::run_service)
                    .await
            }
            Self::PageServer(arguments) => {
                arguments
                    .run_node(NodeRole::PageServer, |file| file.page_server, branchline_page_server::run_service)
                    .await
            }
            Self::ComputeAgent(arguments) => {
                arguments
                    .run_node(NodeRole::ComputeAgent, |file| file.compute_agent, branchline_compute_agent::run_service)
                    .await
            }
        }
    }
}

#[derive(clap::Args)]
pub struct ServeArguments<C: clap::Args> {
    /// Configuration file with the cluster's secret, etcd and object store; each flag below overrides an entry of it
    #[arg(long, value_name = "FILE", default_value = DEFAULT_CONFIG_PATH)]
    config: PathBuf,
    #[command(flatten)]
    node: Overrides<NodeConfig>,
    #[command(flatten)]
    service: Overrides<C>,
}

/// The limit also applies to the sparse `memfd` of a server's dynamic shared memory, which exceeds any real disk.
fn remove_file_size_limit() -> Result<()> {
    if let Some(bytes) = getrlimit(Resource::Fsize).maximum {
        return Err(Error::invalid_input(format!(
            "the hard file size limit is {bytes} bytes, but a compute agent needs none; set `ulimit -f unlimited` or LimitFSIZE=infinity"
        )));
    }
    Ok(setrlimit(Resource::Fsize, Rlimit { current: None, maximum: None }).map_err(std::io::Error::from)?)
}

impl<C: clap::Args> ServeArguments<C> {
    async fn run_node(
        self,
        role: NodeRole,
        select_section: fn(OptionalSections) -> C,
        run_service: impl AsyncFnOnce(NodeContext, Listeners, C) -> Result<()>,
    ) -> Result<()> {
        if role == NodeRole::ComputeAgent {
            remove_file_size_limit()?;
        }
        let file = ConfigFile::read_file(&self.config)?;
        let node = self.node.apply_to(file.sections.node.clone())?;
        let name = parse_name(&node.name.ok_or_else(|| Error::invalid_input("the node needs a name: pass --name"))?)?;
        let listen_address = node.listen_address.unwrap_or(Ipv4Addr::LOCALHOST.into());
        let host = select_advertised_host(listen_address, node.advertise_host)?;
        if !listen_address.is_loopback() {
            security::check_exposed_node(&file, &self.config, role, listen_address)?;
        }
        let ConfigFile { cluster_secret, etcd, object_store, tls, mut sections } = file;
        if let Some(tls) = &tls {
            tls.reload_certificate(&host).map_err(|error| {
                Error::invalid_input(format!(
                    "{error}; `branchline certificates create --host {host}` issues a new one"
                ))
            })?;
            sections.gateway.client_tls_certificate_file.get_or_insert(tls.get_files().certificate_file.clone());
            sections.gateway.client_tls_key_file.get_or_insert(tls.get_files().key_file.clone());
        }
        let service_config = self.service.apply_to(select_section(sections))?;
        configure_process(node.json_logs)?;
        free_memory::start_purging()?;
        if matches!(role, NodeRole::LogServer | NodeRole::PageServer) {
            // With huge pages, the heap of each thread occupies 3 MB (journal/log-fan-out.md).
            rustix::thread::disable_transparent_huge_pages(true).ok();
        }

        let data_directory = node.data_directory.unwrap_or_else(|| Path::new("/var/lib/branchline").join(&name));
        let _lock = lock_data_directory(&data_directory)?;
        check_not_replaced(&data_directory)?;
        let mut metrics = Registry::with_prefix("branchline");
        let bucket = branchline_objects::open_bucket(&object_store, &mut metrics)?;
        let rpc = RpcClient::new(&cluster_secret, tls.as_ref());
        let health = NodeHealth::measure_resources(&data_directory)?;
        let etcd = Arc::new(EtcdStore::new(etcd, tls.as_ref())?);
        let etcd_guard = etcd.get_guard();
        let metadata = add_metadata_relay(Metadata::new(etcd.clone()), role, &rpc, &health, &data_directory);
        retry_while_unavailable(|| check_protocol_versions(&metadata, &rpc)).await?;
        let (default_control_port, default_data_port) = get_default_ports(role);
        let control_port = node.control_port.unwrap_or(default_control_port);
        let storage = NodeStorage {
            control_address: format!("{host}:{control_port}"),
            metadata: &metadata,
            directory: DataDirectory::read_files(&data_directory, &cluster_secret)?,
            bucket: &bucket,
            uses_bucket: role != NodeRole::Gateway,
            bucket_location: BucketLocationRecord { bucket: object_store.bucket, endpoints: object_store.endpoints },
            is_controller: role == NodeRole::Controller,
            is_log_server: role == NodeRole::LogServer,
        };
        let membership = storage.join_cluster(&etcd_guard).await?;
        let listeners = Listeners {
            control: bind_listener((listen_address, control_port).into())?,
            data: bind_listener((listen_address, node.data_port.unwrap_or(default_data_port)).into())?,
        };
        let context = NodeContext {
            role,
            failure_domain: node.failure_domain.unwrap_or_else(|| name.clone()),
            name: NodeName(name),
            control_address: format!("{host}:{}", listeners.control.local_addr()?.port()),
            data_address: format!("{host}:{}", listeners.data.local_addr()?.port()),
            data_directory: data_directory.canonicalize()?,
            rpc,
            cluster_secret,
            tls,
            metadata,
            objects: membership.bucket.get_store(),
            metrics: Arc::new(Mutex::new(metrics)),
            health,
        };
        context.check_no_successor().await?;
        if matches!(role, NodeRole::Controller | NodeRole::LogServer | NodeRole::PageServer) {
            identity::start_upload_check(&membership, context.clone());
        }
        if role != NodeRole::Gateway {
            let NodeContext { health, objects, name, .. } = context.clone();
            tokio::spawn(health.monitor_object_store(objects, name, membership.bucket.watch_successes()));
        }
        if role == NodeRole::Controller {
            tokio::spawn(context.clone().monitor_etcd_status(etcd));
        }
        if matches!(role, NodeRole::ComputeAgent | NodeRole::PageServer) {
            tokio::spawn(context.health.clone().monitor_disk(context.data_directory.clone()));
        }
        let cluster_id = membership.cluster_id;
        let start_service = async {
            if role == NodeRole::LogServer {
                enrollment::enroll_log_server(&context).await?;
            }
            tracing::info!(name = %context.name, %role, %cluster_id, address = context.control_address, "starting");
            run_service(context, listeners, service_config).await
        };
        tokio::select! {
            result = start_service => result,
            Err(error) = membership.monitor_bucket(&etcd_guard), if role != NodeRole::Gateway => Err(error),
        }
    }
}

/// Returns the control and data ports. They differ between roles, so that one machine can run a node of each.
fn get_default_ports(role: NodeRole) -> (u16, u16) {
    match role {
        NodeRole::Controller => (7400, 7401),
        NodeRole::LogServer => (7410, 7411),
        NodeRole::PageServer => (7420, 7421),
        NodeRole::ComputeAgent => (7430, 7431),
        NodeRole::Gateway => (7440, 6432),
    }
}

/// Returns a host that can be followed by `:PORT`.
fn select_advertised_host(listen_address: IpAddr, advertise_host: Option<String>) -> Result<String> {
    let host = advertise_host.unwrap_or_else(|| listen_address.to_string());
    match host.parse::<IpAddr>() {
        Ok(address) if address.is_unspecified() => {
            Err(Error::invalid_input(format!("other nodes cannot connect to {address}: pass --advertise-host")))
        }
        Ok(IpAddr::V6(address)) => Ok(format!("[{address}]")),
        _ => Ok(host),
    }
}

fn configure_process(has_json_logs: bool) -> Result<()> {
    let filter = EnvFilter::try_from_env("BRANCHLINE_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    // Its debug level has the text of statements, which can set passwords.
    let filter = filter.add_directive("tokio_postgres=info".parse().expect("a valid directive"));
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    let logger = logger.with_ansi(std::io::stderr().is_terminal()).log_internal_errors(false);
    if has_json_logs {
        logger.json().init()
    } else {
        logger.init()
    }

    // A panic is a violated invariant. The cluster heals a dead node, but not one that has lost a task and looks healthy.
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        if !branchline_rpc::is_panic_isolated() {
            std::process::abort();
        }
    }));

    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).map_err(std::io::Error::from)?)
}

/// The lock lasts until the result is dropped.
fn lock_data_directory(path: &Path) -> Result<File> {
    let directory = std::fs::create_dir_all(path).and_then(|()| File::open(path));
    let directory = directory.add_context(|| format!("data directory {}", path.display()))?;
    match directory.try_lock() {
        Ok(()) => Ok(directory),
        Err(error) => {
            Err(Error::refused(format!("another node may be using the data directory {}: {error}", path.display())))
        }
    }
}

/// The socket refuses connections until its service calls `start_listening`.
fn bind_listener(address: SocketAddr) -> Result<TcpListener> {
    let open_listener = || -> std::io::Result<TcpListener> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let listener = TcpListener::from(socket.as_fd().try_clone_to_owned()?);
        listener.set_nonblocking(false)?;
        Ok(listener)
    };
    open_listener().add_context(|| format!("cannot listen on {address}"))
}
