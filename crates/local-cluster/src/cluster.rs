//! Starting, stopping and inspecting a cluster and its nodes.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use branchline_metadata::store::etcd::EtcdStore;
use branchline_rpc::configure_http_client;
use branchline_runtime::{install_postgres, install_services};
use branchline_types::{Error, Result, ResultExt, Secret};
use branchline_wire::NodeTls;
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};

use crate::layout::{Layout, PRIVATE_MODE, SEARCHABLE_MODE, create_directory, remove_directory};
use crate::network::RELAY_NAME;
use crate::process::{POLL_INTERVAL, Process, ProcessState};
use crate::spec::{ClusterOptions, ClusterSpec, NodeSpec, Role};
use crate::{etcd, launch};

const START_TIMEOUT: Duration = Duration::from_secs(120);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const ERROR_LOG_LINE_COUNT: usize = 5;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub role: Role,
    pub failure_domain: String,
    pub state: ProcessState,
    /// Null if the node is stopped.
    pub pid: Option<i32>,
    pub data_directory: PathBuf,
    /// Where the node serves HTTP: health, metrics and, on a controller, the API.
    pub url: String,
    pub log_file: PathBuf,
}

pub struct LocalCluster {
    layout: Layout,
    spec: ClusterSpec,
}

impl LocalCluster {
    /// Opens an existing cluster, which may be stopped.
    pub fn open_directory(directory: &Path) -> Result<Self> {
        let not_found = || {
            Error::not_found(format!(
                "{} holds no cluster; start one with `branchline cluster up`, or pass --cluster-dir or --api",
                directory.display()
            ))
        };
        let layout = Layout { root: directory.canonicalize().map_err(|_| not_found())? };
        Ok(Self { spec: ClusterSpec::load(&layout)?.ok_or_else(not_found)?, layout })
    }

    /// Creates the cluster if `directory` holds none, starts each stopped node, and returns when all of them serve.
    pub async fn start_cluster(directory: &Path, options: &ClusterOptions, report_step: &dyn Fn(&str)) -> Result<Self> {
        report_step("Installing PostgreSQL, etcd and MinIO if they are missing");
        let installations = [|| install_postgres().map(drop), || install_services().map(drop)];
        for result in join_all(installations.map(tokio::task::spawn_blocking)).await {
            result.map_err(Error::internal)??;
        }
        create_directory(&std::path::absolute(directory)?, SEARCHABLE_MODE)?;
        let layout = Layout { root: directory.canonicalize()? };
        let _lock = layout.lock_directory().await?;
        let mut spec = match ClusterSpec::load(&layout)? {
            Some(spec) => spec,
            None => {
                layout.check_names_are_free()?;
                ClusterSpec::generate(options, layout.choose_external_compute_directory()?)
            }
        };
        spec.apply_options(options, &layout)?;
        spec.save(&layout)?;
        layout.create_subdirectories()?;
        launch::write_node_files(&spec, &layout)?;
        let relay_path = layout.get_process_path(RELAY_NAME);
        if spec.network.is_some()
            && Process::load(&relay_path).is_none_or(|relay| relay.get_state() == ProcessState::Stopped)
        {
            Process::spawn(launch::build_relay_command(&layout)?, &layout.get_log_path(RELAY_NAME), &relay_path)?;
        }

        let mut cluster = Self { layout, spec };
        for roles in Role::START_STAGES {
            let role_names: Vec<String> = roles.iter().map(Role::to_string).collect();
            report_step(&format!("Starting the {} nodes", role_names.join(" and ")));
            cluster.start_nodes(roles).await.map_err(|error| error.report_change("saved the cluster's options"))?;
            if !cluster.spec.is_etcd_bootstrapped {
                cluster.spec.is_etcd_bootstrapped = true;
                cluster.spec.save(&cluster.layout)?;
            }
        }
        // A cluster serves without that result, and `node list` reports a refused bucket.
        tokio::time::timeout(PROBE_TIMEOUT, cluster.wait_for_verified_buckets()).await.ok();
        Ok(cluster)
    }

    /// Afterwards the storage nodes need no controller to upload.
    async fn wait_for_verified_buckets(&self) -> Result<()> {
        let client = self.build_probe_client()?;
        for node in self.list_nodes(&[Role::LogServer, Role::PageServer]) {
            let fetch_metrics =
                async || client.get(self.spec.get_control_url(node) + "/metrics").send().await?.text().await;
            while fetch_metrics().await.map_err(Error::unavailable)?.contains("\nbranchline_bucket_unverified 1") {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    fn build_probe_client(&self) -> Result<reqwest::Client> {
        configure_http_client(self.load_tls()?.as_ref()).timeout(PROBE_TIMEOUT).build().map_err(Error::internal)
    }

    async fn start_nodes(&self, roles: &[Role]) -> Result<()> {
        let mut nodes: Vec<&NodeSpec> = self.list_nodes(roles).collect();
        // An erased etcd member needs the others to be running.
        nodes.sort_by_key(|node| etcd::is_member_erased(&self.spec, node, &self.get_data_directory(node)));
        let mut processes = Vec::new();
        for node in &nodes {
            processes.push(self.spawn_node(node).await?);
        }
        try_join_all(nodes.iter().zip(&processes).map(|(node, process)| self.wait_for_node(node, process))).await?;
        Ok(())
    }

    /// Starts a stopped node, with a new data directory if it has none. It returns when the node serves or, if etcd has
    /// no quorum, as soon as the process runs.
    pub async fn start_node(&self, name: &str) -> Result<()> {
        let node = self.spec.find_node(name)?;
        let lock = self.layout.lock_directory().await?;
        let process = self.spawn_node(node).await?;
        drop(lock);
        let members: Vec<&NodeSpec> = self.spec.list_nodes(Role::Etcd).collect();
        let running_count =
            members.iter().filter(|member| self.get_node_status(member).state == ProcessState::Running).count();
        if node.role != Role::ObjectStore && running_count <= members.len() / 2 {
            return Ok(());
        }
        self.wait_for_node(node, &process).await
    }

    /// Returns the node's process, which it starts unless it exists.
    async fn spawn_node(&self, node: &NodeSpec) -> Result<Process> {
        let record_path = self.layout.get_process_path(&node.name);
        if let Some(process) = Process::load(&record_path) {
            match process.get_state() {
                ProcessState::Running => return Ok(process),
                ProcessState::Paused => {
                    let name = &node.name;
                    let pid = process.pid;
                    return Err(Error::refused(format!(
                        "{name} is paused; resume it with `kill -CONT {pid}`, or stop it"
                    )));
                }
                ProcessState::Stopped => process.stop_tree().await?,
            }
        }
        let data_directory = self.get_data_directory(node);
        create_directory(
            &data_directory,
            if node.role == Role::ComputeAgent { SEARCHABLE_MODE } else { PRIVATE_MODE },
        )?;
        let command = match node.role {
            Role::Etcd => {
                let programs = install_services()?;
                if etcd::is_member_erased(&self.spec, node, &data_directory) {
                    retry_until_timeout(async || etcd::replace_member(&programs, &self.spec, &self.layout, node))
                        .await
                        .add_context(|| {
                            format!("{} has no data, and needs a quorum of the other members", node.name)
                        })?;
                }
                etcd::build_etcd_command(&programs, &self.spec, &self.layout, node, &data_directory)
            }
            Role::ObjectStore => {
                launch::build_minio_command(&install_services()?, &self.spec, &self.layout, node, &data_directory)?
            }
            _ => launch::build_serve_command(&self.spec, &self.layout, node, &data_directory)?,
        };
        Process::spawn(command, &self.layout.get_log_path(&node.name), &record_path)
    }

    async fn wait_for_node(&self, node: &NodeSpec, process: &Process) -> Result<()> {
        let client = self.build_probe_client()?;
        let probe_node = async || {
            if process.get_state() == ProcessState::Stopped {
                return Err(Error::internal("its process exited"));
            }
            self.initialize_node(node, &client).await
        };
        retry_until_timeout(probe_node).await.map_err(|error| {
            let log_path = self.layout.get_log_path(&node.name);
            let log = String::from_utf8_lossy(&fs::read(&log_path).unwrap_or_default()).into_owned();
            let lines: Vec<&str> = log.lines().collect();
            let last_lines = lines[lines.len().saturating_sub(ERROR_LOG_LINE_COUNT)..].join("\n");
            Error::unavailable(format!(
                "{} did not start: {error}. {} ends with:\n{last_lines}",
                node.name,
                log_path.display()
            ))
        })
    }

    /// Succeeds once the node serves and has its credentials or its bucket. Every step is idempotent.
    async fn initialize_node(&self, node: &NodeSpec, client: &reqwest::Client) -> Result<()> {
        let path = if node.role == Role::ObjectStore { "/minio/health/ready" } else { "/health" };
        let response = client.get(self.spec.get_control_url(node) + path).send().await;
        response.and_then(reqwest::Response::error_for_status).map_err(Error::unavailable)?;
        let endpoints = vec![self.spec.get_control_url(node)];
        match node.role {
            Role::Etcd if self.spec.list_nodes(Role::Etcd).next().is_some_and(|first| first.name == node.name) => {
                let config = branchline_metadata::EtcdConfig { endpoints, ..self.spec.build_etcd_config() };
                EtcdStore::new(config, self.load_tls()?.as_ref())?
                    .enable_authentication()
                    .await
                    .map_err(Error::unavailable)
            }
            Role::ObjectStore => {
                let config = branchline_objects::ObjectStoreConfig {
                    endpoints,
                    ..self.spec.build_object_store_config(&self.layout)
                };
                branchline_objects::create_bucket(&config).await
            }
            _ => Ok(()),
        }
    }

    pub async fn stop_node(&self, name: &str) -> Result<()> {
        let node = self.spec.find_node(name)?;
        let _lock = self.layout.lock_directory().await?;
        self.stop_process(&node.name).await
    }

    /// Stops every node and keeps the data.
    pub async fn stop_cluster(&self) -> Result<()> {
        let _lock = self.layout.lock_directory().await?;
        self.reload_cluster()?.stop_all_nodes().await
    }

    /// Stops every node and deletes all data.
    pub async fn destroy_cluster(self) -> Result<()> {
        let _lock = self.layout.lock_directory().await?;
        let cluster = self.reload_cluster()?;
        cluster.stop_all_nodes().await?;
        if let Some(directory) = &cluster.spec.external_compute_directory {
            remove_directory(directory)?;
        }
        cluster.layout.remove_files()
    }

    /// Includes nodes that another command added before the caller took the lock.
    fn reload_cluster(&self) -> Result<Self> {
        Self::open_directory(&self.layout.root)
    }

    async fn stop_all_nodes(&self) -> Result<()> {
        let mut results = Vec::new();
        for roles in Role::START_STAGES.iter().rev() {
            results.extend(join_all(self.list_nodes(roles).map(|node| self.stop_process(&node.name))).await);
        }
        results.push(self.stop_process(RELAY_NAME).await);
        results.into_iter().collect()
    }

    async fn stop_process(&self, name: &str) -> Result<()> {
        let record_path = self.layout.get_process_path(name);
        if let Some(process) = Process::load(&record_path) {
            process.stop_tree().await.add_context(|| format!("stopping {name}"))?;
            fs::remove_file(record_path)?;
        }
        Ok(())
    }

    pub fn list_node_statuses(&self) -> Vec<NodeStatus> {
        let mut nodes: Vec<NodeStatus> = self.spec.nodes.iter().map(|node| self.get_node_status(node)).collect();
        nodes.sort_by_key(|node| node.role);
        nodes
    }

    fn get_node_status(&self, node: &NodeSpec) -> NodeStatus {
        let process = Process::load(&self.layout.get_process_path(&node.name));
        let state = process.as_ref().map_or(ProcessState::Stopped, Process::get_state);
        NodeStatus {
            name: node.name.clone(),
            role: node.role,
            failure_domain: self.spec.get_failure_domain(node),
            state,
            pid: process.filter(|_| state != ProcessState::Stopped).map(|process| process.pid),
            data_directory: self.get_data_directory(node),
            url: self.spec.get_control_url(node),
            log_file: self.layout.get_log_path(&node.name),
        }
    }

    /// Returns the certificate that the nodes share, if the cluster has TLS.
    pub fn load_tls(&self) -> Result<Option<NodeTls>> {
        self.spec.get_tls_files(&self.layout).as_ref().map(NodeTls::load_files).transpose()
    }

    pub fn get_ca_file(&self) -> Option<PathBuf> {
        self.spec.get_tls_files(&self.layout).map(|files| files.ca_file)
    }

    pub fn get_api_token(&self) -> &Secret {
        &self.spec.api_token
    }

    pub fn get_directory(&self) -> &Path {
        &self.layout.root
    }

    fn list_nodes<'a>(&'a self, roles: &'a [Role]) -> impl Iterator<Item = &'a NodeSpec> {
        self.spec.nodes.iter().filter(|node| roles.contains(&node.role))
    }

    fn get_data_directory(&self, node: &NodeSpec) -> PathBuf {
        self.spec.get_data_directory(&self.layout, node)
    }
}

async fn retry_until_timeout(operation: impl AsyncFn() -> Result<()>) -> Result<()> {
    let start_time = Instant::now();
    loop {
        match operation().await {
            Err(error) if error.is_retryable() && start_time.elapsed() < START_TIMEOUT => {
                // A slow start is noticed at most a tenth of its duration late.
                tokio::time::sleep(POLL_INTERVAL.max(start_time.elapsed() / 10)).await;
            }
            result => return result,
        }
    }
}
