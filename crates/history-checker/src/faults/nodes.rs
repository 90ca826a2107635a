//! Control of a local cluster's processes and disks.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use branchline_local_cluster::{Process, ProcessState, Role, list_process_tree};
use rustix::process::Signal;
use serde::Deserialize;
use tokio::process::Command;

use super::disks::Mount;
use super::network::Network;
use crate::clients::command_line::CommandLine;
use crate::history::{Event, Recorder};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// An element of `cluster status`.
#[derive(Clone, Deserialize)]
pub(super) struct Node {
    pub name: String,
    pub role: Role,
    pub pid: Option<i32>,
    pub data_directory: PathBuf,
    pub log_file: PathBuf,
}

pub struct Nodes {
    local_command_line: CommandLine,
    pub(super) nodes: Vec<Node>,
    pub(super) network: Option<Network>,
    /// Dropped after `network`, which stops the nodes.
    mounts: Vec<Mount>,
}

impl Nodes {
    /// Takes control of the running cluster in `cluster_directory`.
    pub async fn open_cluster(program: &Path, cluster_directory: &Path) -> Result<Self> {
        let cluster_arguments = vec!["--cluster-dir".into(), cluster_directory.into()];
        let local_command_line = CommandLine { program: program.to_owned(), cluster_arguments };
        Ok(Self {
            nodes: fetch_nodes(&local_command_line).await?,
            local_command_line,
            network: None,
            mounts: Vec::new(),
        })
    }

    /// Records the panics of nodes, and the segmentation faults of PostgreSQL's processes.
    pub fn record_crashes(&self, recorder: &Recorder) -> Result<()> {
        for node in &self.nodes {
            let log = std::fs::read(&node.log_file).with_context(|| format!("reading {}", node.log_file.display()))?;
            let is_crash = |line: &&str| line.contains("panicked at") || line.contains("terminated by signal 11");
            for line in String::from_utf8_lossy(&log).lines().filter(is_crash) {
                recorder.record_event(Event::NodeCrash { node: node.name.clone(), line: line.to_owned() });
            }
        }
        Ok(())
    }

    /// Restarts each Branchline node in its own network namespace, and those with data on a tmpfs. The nodes stop and
    /// lose their disks when the result is dropped.
    pub async fn isolate_nodes(mut self, cluster_directory: &Path, link_delay: Option<Duration>) -> Result<Self> {
        let network =
            Network::create_namespaces(&self.local_command_line.program, cluster_directory, &self.nodes).await?;
        let services: Vec<Node> = self.nodes.iter().filter(|node| network.has_node(&node.name)).cloned().collect();
        if let Some(round_trip_time) = link_delay {
            network.delay_links(round_trip_time).await?;
        }
        for node in services.iter().rev() {
            self.run_cluster_command("stop-node", node).await?;
            if matches!(node.role, Role::LogServer | Role::PageServer | Role::ComputeAgent) {
                self.mounts.push(Mount::mount_disk(node).await?);
            }
        }
        // etcd reads the certificate for each connection, but the object store has a copy.
        for node in self.nodes.iter().filter(|node| node.role == Role::ObjectStore) {
            self.run_cluster_command("stop-node", node).await?;
            self.run_cluster_command("start-node", node).await?;
        }
        self.network = Some(network);
        for node in &services {
            self.start_node(node).await?;
        }
        self.get_network()?.wait_for_nodes().await?;
        Ok(self)
    }

    pub fn get_command_line(&self) -> CommandLine {
        self.network.as_ref().map_or_else(|| self.local_command_line.clone(), Network::get_command_line)
    }

    pub(super) fn list_nodes(&self, role: Role) -> Vec<Node> {
        self.nodes.iter().filter(|node| node.role == role).cloned().collect()
    }

    pub(super) fn get_network(&self) -> Result<&Network> {
        self.network.as_ref().context("this fault needs --namespaces")
    }

    fn get_network_of(&self, node: &Node) -> Option<&Network> {
        self.network.as_ref().filter(|network| network.has_node(&node.name))
    }

    /// Returns the node's process, then its descendants.
    pub(super) async fn list_processes(&self, node: &Node) -> Result<Vec<Process>> {
        let pid = match self.get_network_of(node) {
            Some(network) => network.get_pid(&node.name),
            None => fetch_nodes(&self.local_command_line)
                .await?
                .iter()
                .find(|other| other.name == node.name)
                .and_then(|node| node.pid),
        };
        let processes = pid.map(list_process_tree).unwrap_or_default();
        let is_running =
            processes.iter().any(|process| Some(process.pid) == pid && process.get_state() != ProcessState::Stopped);
        ensure!(is_running, "{} exited by itself; see {}", node.name, node.log_file.display());
        let (mut processes, descendants): (Vec<_>, Vec<_>) =
            processes.into_iter().partition(|process| Some(process.pid) == pid);
        processes.extend(descendants);
        Ok(processes)
    }

    pub(super) async fn start_node(&self, node: &Node) -> Result<()> {
        match self.get_network_of(node) {
            Some(network) => network.start_node(node),
            None => self.run_cluster_command("start-node", node).await,
        }
    }

    async fn run_cluster_command(&self, command: &str, node: &Node) -> Result<()> {
        let result = self.local_command_line.run_json(&["cluster", command, &node.name]).await;
        result.map(drop).map_err(|error| anyhow!("cluster {command} {}: {}", node.name, error.message))
    }
}

async fn fetch_nodes(command_line: &CommandLine) -> Result<Vec<Node>> {
    let status = command_line.run_json(&["cluster", "status"]).await;
    Ok(serde_json::from_value(status.map_err(|error| anyhow!("cluster status: {}", error.message))?["nodes"].take())?)
}

pub(super) fn signal_processes(processes: &[Process], signal: Signal) {
    processes.iter().for_each(|process| process.send_signal(signal));
}

pub(super) async fn wait_for_state(processes: &[Process], state: ProcessState, timeout: Duration) -> Result<()> {
    let poll_states = async {
        while !processes.iter().all(|process| [state, ProcessState::Stopped].contains(&process.get_state())) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    tokio::time::timeout(timeout, poll_states).await.with_context(|| format!("waiting until {processes:?} are {state}"))
}

pub(super) async fn run_program(program: &str, arguments: &[impl AsRef<OsStr>]) -> Result<()> {
    let mut command = Command::new(program);
    let output = command.args(arguments).output().await.with_context(|| format!("running {program}"))?;
    ensure!(output.status.success(), "{:?}: {}", command.as_std(), String::from_utf8_lossy(&output.stderr));
    Ok(())
}
