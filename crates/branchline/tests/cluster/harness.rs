//! A real cluster in a temporary directory, driven through the command line.
//!
//! A cluster is destroyed when its test ends, panics or is killed. A failed test keeps the nodes' logs under
//! `target/tmp/cluster-logs/`. A panic in any node fails the test. With `BRANCHLINE_TEST_TLS` set, clusters use TLS.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use branchline_local_cluster::{LocalCluster, NodeStatus, Process, ProcessState, Role, list_process_tree};
use branchline_metadata::Metadata;
use branchline_objects::{LatencyProfile, ObjectStoreConfig};
use branchline_rpc::{RpcClient, configure_http_client};
use branchline_runtime::CleanupGuard;
use branchline_types::{BranchId, DatabaseId};
use branchline_wire::NodeTls;
use futures::TryStreamExt;
use object_store::{ObjectMeta, ObjectStore};
pub use rustix::process::Signal;
use serde_json::Value;
use tokio::process::Command;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_postgres::{Client, NoTls};
use walkdir::WalkDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_branchline");
/// Generous, because it only has to tell a hang from a loaded machine.
pub const TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const CORES_PER_CLUSTER: usize = 4;
const REPORTED_LOG_LINE_COUNT: usize = 8;
/// Arguments of every `cluster up`, which keep a cluster small.
const DEFAULT_SETTINGS: &[&str] = &[
    "--set=page_server.memory_layer_limit_mb=64",
    "--set=page_server.memory_cache_mb=128",
    "--set=page_server.disk_cache_mb=256",
];

static CLUSTER_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
    Semaphore::new(std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(CORES_PER_CLUSTER)))
});

/// Waits until the machine has capacity for another cluster. A test holds at most one permit, or it could deadlock.
pub async fn acquire_cluster_permit() -> SemaphorePermit<'static> {
    CLUSTER_PERMITS.acquire().await.unwrap()
}

#[derive(Debug)]
pub struct CommandOutput {
    /// `None` if a signal ended the command.
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

pub struct TestCluster {
    directory: PathBuf,
    _cleanup: CleanupGuard,
    _permit: SemaphorePermit<'static>,
}

impl TestCluster {
    /// Starts a cluster with the default nodes and object-store latency.
    pub async fn start() -> Self {
        Self::start_with_arguments(&[]).await
    }

    /// `arguments` are those of `cluster up`, such as `["--gateways", "2", "--set", "controller.KEY=VALUE"]`.
    pub async fn start_with_arguments(arguments: &[&str]) -> Self {
        let needs_tls = std::env::var_os("BRANCHLINE_TEST_TLS").is_some() && !arguments.contains(&"--tls");
        Self::start_with_exact_arguments(&[needs_tls.then_some("--tls").as_slice(), arguments].concat()).await
    }

    /// Ignores `BRANCHLINE_TEST_TLS`.
    pub async fn start_with_exact_arguments(arguments: &[&str]) -> Self {
        let cluster = Self::create_stopped().await;
        cluster.run_json(&[&["cluster", "up"], DEFAULT_SETTINGS, arguments].concat()).await;
        cluster
    }

    /// Creates only the empty directory.
    pub async fn create_stopped() -> Self {
        let permit = acquire_cluster_permit().await;
        let directory = tempfile::Builder::new().prefix("branchline-test-").tempdir().unwrap().keep();
        let script = r#""$0" cluster down --destroy --cluster-dir "$1"; rm -rf "$1""#;
        let command_line = ["/bin/sh", "-c", script, PROGRAM, directory.to_str().unwrap()].map(OsStr::new);
        let cleanup = CleanupGuard::spawn(&command_line).unwrap();
        Self { directory, _cleanup: cleanup, _permit: permit }
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(PROGRAM);
        command.env("BRANCHLINE_CLUSTER_DIR", &self.directory).env_remove("BRANCHLINE_API");
        command.env("TOKIO_WORKER_THREADS", CORES_PER_CLUSTER.to_string());
        command.args(arguments);
        command
    }

    pub async fn run_command(&self, arguments: &[&str]) -> CommandOutput {
        capture_output(&mut self.build_command(arguments)).await
    }

    /// Runs a command that must succeed, with `--json`.
    pub async fn run_json(&self, arguments: &[&str]) -> Value {
        let output = self.run_command(&[&["--json"], arguments].concat()).await;
        assert_eq!(output.exit_code, Some(0), "branchline {arguments:?}: {}{}", output.stdout, output.stderr);
        serde_json::from_str(&output.stdout).unwrap()
    }

    /// Runs a command that must fail with `exit_code`, and returns the error's message.
    pub async fn expect_failure(&self, exit_code: i32, arguments: &[&str]) -> String {
        let output = self.run_command(&[&["--json"], arguments].concat()).await;
        assert_eq!(output.exit_code, Some(exit_code), "branchline {arguments:?}: {}{}", output.stdout, output.stderr);
        get_text(&serde_json::from_str::<Value>(&output.stdout).unwrap()["error"]["message"])
    }

    /// Creates a database with a 64 MB cache unless `arguments` set another size.
    pub async fn create_database(&self, name: &str, arguments: &[&str]) {
        let cache_size: &[&str] = if arguments.iter().any(|argument| argument.starts_with("--cache-size")) {
            &[]
        } else {
            &["--cache-size", "64MB"]
        };
        self.run_json(&[&["database", "create", name], cache_size, arguments].concat()).await;
    }

    pub async fn get_uri(&self, branch: &str) -> String {
        get_text(&self.run_json(&["uri", branch]).await["uri"])
    }

    pub async fn get_endpoint_uri(&self, database: &str, endpoint: &str) -> String {
        get_text(&self.run_json(&["uri", database, "--endpoint", endpoint]).await["uri"])
    }

    /// Describes the branch's running server.
    pub async fn get_compute(&self, branch: &str) -> Option<branchline_controller::api::Compute> {
        serde_json::from_value(self.run_json(&["branch", "show", branch]).await["compute"].take()).unwrap()
    }

    pub async fn connect_to_branch(&self, branch: &str) -> Client {
        connect_to_uri(&self.get_uri(branch).await)
            .await
            .unwrap_or_else(|error| panic!("connecting to {branch}: {error:?}"))
    }

    /// Runs a psql script in one session, with autocommit, and returns its trimmed, unaligned output.
    pub async fn run_sql(&self, branch: &str, sql: &str) -> String {
        let script = tempfile::NamedTempFile::new().unwrap();
        fs::write(&script, sql).unwrap();
        let mut command = self.build_command(&["psql", branch, "--", "-XqAt", "--set=ON_ERROR_STOP=1", "--file"]);
        let output = capture_output(command.arg(script.path())).await;
        assert_eq!(output.exit_code, Some(0), "{sql} on {branch}: {}", output.stderr);
        output.stdout.trim().to_owned()
    }

    /// Nodes are named after their role: `etcd-1`, `object-store-1`, `log-server-3`, `compute-agent-2` and so on.
    pub fn list_nodes(&self) -> Vec<NodeStatus> {
        LocalCluster::open_directory(&self.directory).unwrap().list_node_statuses()
    }

    pub fn list_node_names(&self, role: Role) -> Vec<String> {
        self.list_nodes().into_iter().filter(|node| node.role == role).map(|node| node.name).collect()
    }

    pub fn get_node(&self, name: &str) -> NodeStatus {
        self.list_nodes()
            .into_iter()
            .find(|node| node.name == name)
            .unwrap_or_else(|| panic!("no node is named {name}"))
    }

    /// Signals the node and its descendants, which for a compute agent are its PostgreSQL servers.
    pub fn signal_node(&self, name: &str, signal: Signal) -> Vec<Process> {
        self.get_node(name).pid.map_or_else(Vec::new, |pid| signal_process_tree(pid, signal))
    }

    /// Sends SIGKILL to the nodes and their descendants, then waits until all have exited.
    pub async fn kill_nodes(&self, names: &[impl AsRef<str>]) {
        let processes: Vec<Process> =
            names.iter().flat_map(|name| self.signal_node(name.as_ref(), Signal::KILL)).collect();
        let have_exited = async || processes.iter().all(|process| process.get_state() == ProcessState::Stopped);
        wait_until("the killed processes have exited", have_exited).await;
    }

    pub async fn kill_all_nodes(&self) {
        self.kill_nodes(&self.list_nodes().into_iter().map(|node| node.name).collect::<Vec<_>>()).await;
    }

    /// Kills the node if it runs, and deletes its data directory.
    pub async fn erase_node(&self, name: &str) {
        self.kill_nodes(&[name]).await;
        let directory = self.get_node(name).data_directory;
        // A backend that was forked during the kill may still be creating files.
        wait_until("the directory is deleted", async || fs::remove_dir_all(&directory).is_ok() || !directory.exists())
            .await;
    }

    pub async fn start_node(&self, name: &str) {
        self.run_json(&["cluster", "start-node", name]).await;
    }

    pub async fn stop_node(&self, name: &str) {
        self.run_json(&["cluster", "stop-node", name]).await;
    }

    /// Starts every node that is not running.
    pub async fn start_all_nodes(&self) {
        self.run_json(&["cluster", "up"]).await;
    }

    /// Sums a metric, such as `branchline_object_store_written_bytes_total`, over its labels and over a role's nodes.
    pub async fn read_metric(&self, role: Role, metric: &str) -> f64 {
        self.read_samples(role, metric).await.iter().sum()
    }

    /// `metric` is a name, or a name with all labels of one series.
    pub async fn read_samples(&self, role: Role, metric: &str) -> Vec<f64> {
        let client = configure_http_client(self.load_tls().as_ref()).timeout(TIMEOUT).build().unwrap();
        let mut values = Vec::new();
        for node in self.list_nodes().iter().filter(|node| node.role == role && node.state == ProcessState::Running) {
            let text = client.get(format!("{}/metrics", node.url)).send().await.unwrap().text().await.unwrap();
            let samples =
                text.lines().filter(|line| line.strip_prefix(metric).is_some_and(|rest| rest.starts_with(['{', ' '])));
            values.extend(samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()));
        }
        values
    }

    pub fn load_tls(&self) -> Option<NodeTls> {
        LocalCluster::open_directory(&self.directory).unwrap().load_tls().unwrap()
    }

    pub fn read_api_token(&self) -> String {
        fs::read_to_string(self.directory.join("api-token")).unwrap()
    }

    /// Connects to the cluster's etcd, for inspection.
    pub fn open_metadata(&self) -> Metadata {
        Metadata::connect_to_etcd(self.read_config_section("etcd"), self.load_tls().as_ref()).unwrap()
    }

    pub fn open_rpc_client(&self) -> RpcClient {
        RpcClient::new(&self.read_config_section("cluster_secret"), self.load_tls().as_ref())
    }

    /// Connects to the cluster's S3 server, without the added latency.
    pub fn open_object_store(&self) -> Arc<dyn ObjectStore> {
        let config =
            ObjectStoreConfig { added_latency: LatencyProfile::None, ..self.read_config_section("object_store") };
        branchline_objects::open_object_store(&config, &mut Default::default()).unwrap()
    }

    /// Omits the metadata backup.
    pub async fn list_objects(&self) -> Vec<ObjectMeta> {
        self.open_object_store().list(Some(&"databases".into())).try_collect().await.unwrap()
    }

    /// Returns the `BranchId::get_object_prefix` of each branch that has an object.
    pub async fn list_stored_branches(&self) -> BTreeSet<String> {
        let segment_count = BranchId::new(DatabaseId(1), 1).get_object_prefix().split('/').count();
        let get_prefix = |object: &ObjectMeta| {
            let segments: Vec<&str> = object.location.as_ref().split('/').collect();
            (segments.len() > segment_count).then(|| segments[..segment_count].join("/"))
        };
        self.list_objects().await.iter().filter_map(get_prefix).collect()
    }

    pub fn read_config_section<T: serde::de::DeserializeOwned>(&self, section: &str) -> T {
        let config: toml::Table = fs::read_to_string(self.directory.join("branchline.toml")).unwrap().parse().unwrap();
        config[section].clone().try_into().unwrap()
    }

    /// Returns the name and text of the nodes' and the PostgreSQL servers' logs.
    fn read_logs(&self) -> Vec<(String, String)> {
        let entries = WalkDir::new(&self.directory).max_depth(5).sort_by_file_name().into_iter().flatten();
        let paths =
            entries.map(|entry| entry.path().to_owned()).filter(|path| path.extension() == Some("log".as_ref()));
        paths
            .filter_map(|path| {
                let name = path.strip_prefix(&self.directory).ok()?.to_str()?.replace('/', "-");
                let is_text = name.starts_with("logs-") || name.starts_with("nodes-compute-agent");
                Some((name, String::from_utf8_lossy(&is_text.then(|| fs::read(&path))?.ok()?).into_owned()))
            })
            .collect()
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        let logs = self.read_logs();
        let panicked_log = logs.iter().find(|(_, text)| text.contains("panicked at"));
        if !std::thread::panicking() && panicked_log.is_none() {
            return;
        }
        let test_name = std::thread::current().name().unwrap_or("test").replace("::", "-");
        let output_directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("cluster-logs").join(test_name);
        fs::remove_dir_all(&output_directory).ok();
        fs::create_dir_all(&output_directory).ok();
        for (name, text) in &logs {
            fs::write(output_directory.join(name), text).ok();
            let markers = ["WARN", "ERROR", "FATAL", "PANIC", "panicked at", "error: "];
            let lines: Vec<&str> =
                text.lines().filter(|line| markers.iter().any(|marker| line.contains(marker))).collect();
            for line in &lines[lines.len().saturating_sub(REPORTED_LOG_LINE_COUNT)..] {
                eprintln!("{name}: {line:.400}");
            }
        }
        eprintln!("The complete logs are in {}", output_directory.display());
        if let Some((name, _)) = panicked_log.filter(|_| !std::thread::panicking()) {
            panic!("a node panicked: see {name}");
        }
    }
}

/// Runs any program to completion, without input.
pub async fn capture_output(command: &mut Command) -> CommandOutput {
    let output = tokio::time::timeout(TIMEOUT, command.stdin(Stdio::null()).kill_on_drop(true).output()).await;
    let output = output.unwrap_or_else(|_| panic!("{:?} timed out", command.as_std().get_args())).unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
    CommandOutput { exit_code: output.status.code(), stdout, stderr }
}

/// True until one thread has stopped, which gives all others a pending stop, and none of them is runnable. A thread may
/// stay in an uninterruptible sleep, as a parent in `vfork` does while its child is stopped.
fn is_stopping(pid: i32) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let statuses: String =
        threads.filter_map(|thread| std::fs::read_to_string(thread.path().join("status")).ok()).collect();
    let has_state = |state: char| statuses.contains(&format!("State:\t{state}"));
    has_state('R') || has_state('S') || (has_state('D') && !has_state('T') && statuses.matches("State:").count() > 1)
}

/// Signals a process, such as a postmaster, and its descendants. After SIGSTOP, it waits until they have stopped: the
/// signal takes effect only when one thread handles it, and until then the others can still answer requests.
pub fn signal_process_tree(pid: i32, signal: Signal) -> Vec<Process> {
    let processes = list_process_tree(pid);
    processes.iter().for_each(|process| process.send_signal(signal));
    let deadline = Instant::now() + TIMEOUT;
    for process in processes.iter().filter(|_| signal == Signal::STOP) {
        while is_stopping(process.pid) {
            assert!(Instant::now() < deadline, "process {} has not stopped within {TIMEOUT:?}", process.pid);
            std::thread::sleep(Duration::from_millis(1));
        }
    }
    processes
}

pub async fn connect_to_uri(uri: &str) -> Result<Client, tokio_postgres::Error> {
    let connection = tokio::time::timeout(TIMEOUT, tokio_postgres::connect(uri, NoTls)).await;
    let (client, connection) = connection.expect("the connection attempt timed out")?;
    tokio::spawn(connection);
    Ok(client)
}

pub async fn wait_until(condition: &str, mut is_satisfied: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_satisfied().await {
        assert!(Instant::now() < deadline, "timed out after {TIMEOUT:?} waiting until {condition}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

pub fn get_text(value: &Value) -> String {
    value.as_str().unwrap_or_else(|| panic!("{value} is not a string")).to_owned()
}
