//! What a fault does to nodes, and how it is undone.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::net::Ipv4Addr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use branchline_local_cluster::{Process, ProcessState, Role, list_process_tree};
use futures::future::try_join_all;
use rustix::process::Signal;
use tokio::process::Child;

use super::Injector;
use super::disks::{copy_directory, enlarge_disk};
use super::network::{Network, RuleEditor};
use super::nodes::{Node, POLL_INTERVAL, signal_processes, wait_for_state};
use super::proxy::{Proxy, ResponseFault};
use crate::history::format_time;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Action {
    Kill,
    Terminate,
    Erase,
    RollBack,
    Pause,
    PauseWithoutChildren,
}

pub(super) enum Repair {
    Start(Node),
    Resume(Vec<Process>),
    /// Saves a new copy for the next rollback, after the node has started.
    CopyDisk(Node),
    Unblock(Vec<(Ipv4Addr, Ipv4Addr)>),
    EnlargeDisk(Node),
    StopTracer(Child),
    ResetProxy(Proxy),
}

impl Injector<'_> {
    pub(super) async fn apply_action(&self, action: Action, nodes: &[Node]) -> Result<Vec<Repair>> {
        let trees = try_join_all(nodes.iter().map(|node| self.nodes.list_processes(node))).await?;
        self.apply_action_to_processes(action, nodes, trees).await
    }

    /// `trees` has the result of `list_processes` for each node.
    pub(super) async fn apply_action_to_processes(
        &self,
        action: Action,
        nodes: &[Node],
        mut trees: Vec<Vec<Process>>,
    ) -> Result<Vec<Repair>> {
        if matches!(action, Action::Terminate | Action::PauseWithoutChildren) {
            trees.iter_mut().for_each(|tree| tree.truncate(1));
        }
        let processes = trees.concat();
        let signal = match action {
            Action::Kill | Action::Erase | Action::RollBack => Signal::KILL,
            Action::Terminate => Signal::TERM,
            Action::Pause | Action::PauseWithoutChildren => Signal::STOP,
        };
        signal_processes(&processes, signal);
        let names: Vec<&str> = nodes.iter().map(|node| node.name.as_str()).collect();
        let targets = if names.is_empty() { format!("{} processes", processes.len()) } else { names.join(", ") };
        self.clients.record_fault(format!("{action:?} {targets}"));
        if signal == Signal::STOP {
            return Ok(vec![Repair::Resume(processes)]);
        }
        wait_for_state(&processes, ProcessState::Stopped, self.clients.recovery_timeout).await?;
        let mut repairs: Vec<Repair> = nodes.iter().cloned().map(Repair::Start).collect();
        for node in nodes {
            if matches!(action, Action::Erase | Action::RollBack) {
                self.erase_disk(node).await?;
            }
            if action == Action::RollBack {
                copy_directory(&get_copy_path(node), &node.data_directory).await?;
                repairs.push(Repair::CopyDisk(node.clone()));
            }
        }
        Ok(repairs)
    }

    pub(super) fn kill_postmaster(&self, pid: i32) -> Vec<Repair> {
        self.clients.record_fault(format!("Kill postmaster {pid}"));
        let mut processes = list_process_tree(pid);
        processes.retain(|process| process.pid == pid);
        signal_processes(&processes, Signal::KILL);
        Vec::new()
    }

    pub(super) fn pause_postmaster(&self, pid: i32) -> Vec<Repair> {
        self.clients.record_fault(format!("Pause postmaster {pid}, with its backends"));
        let processes = list_process_tree(pid);
        signal_processes(&processes, Signal::STOP);
        vec![Repair::Resume(processes)]
    }

    pub(super) async fn block_links(
        &self,
        network: &Network,
        description: &str,
        links: Vec<(Ipv4Addr, Ipv4Addr)>,
    ) -> Result<Vec<Repair>> {
        self.clients.record_fault(format!("Block {description}"));
        network.block_links(&links).await?;
        Ok(vec![Repair::Unblock(links)])
    }

    /// Cuts `nodes` off from all other nodes, but not from the clients.
    pub(super) async fn isolate_nodes(&self, nodes: &[Node], rule_editor: RuleEditor) -> Result<Vec<Repair>> {
        let network = self.nodes.get_network()?;
        let list_addresses =
            |nodes: &[Node]| nodes.iter().map(|node| network.get_address(&node.name)).collect::<BTreeSet<_>>();
        let addresses = list_addresses(nodes);
        let mut links = Vec::new();
        for &peer in list_addresses(&self.nodes.nodes).difference(&addresses) {
            links.extend(addresses.iter().flat_map(|&address| [(address, peer), (peer, address)]));
        }
        rule_editor.change_rules("add", &links).await?;
        let names: Vec<&str> = nodes.iter().map(|node| node.name.as_str()).collect();
        self.clients.record_fault(format!("Isolate {}", names.join(", ")));
        Ok(vec![Repair::Unblock(links)])
    }

    pub(super) fn disturb_responses(&self, role: Role, fault: ResponseFault) -> Result<Vec<Repair>> {
        let proxy = self.nodes.get_network()?.get_proxy(role);
        self.clients.record_fault(format!("{fault:?} responses of {role}"));
        proxy.set_fault(fault);
        Ok(vec![Repair::ResetProxy(proxy.clone())])
    }

    pub(super) async fn apply_repairs(&self, repairs: Vec<Repair>) -> Result<()> {
        eprintln!("{} Repair", format_time(self.clients.recorder.get_time()));
        let mut stopped_nodes = Vec::new();
        let mut copied_nodes = Vec::new();
        for repair in repairs {
            match repair {
                Repair::Start(node) => stopped_nodes.push(node),
                Repair::CopyDisk(node) => copied_nodes.push(node),
                // Children resume first, so that a server runs before its agent can stop it.
                Repair::Resume(processes) => {
                    processes.iter().rev().for_each(|process| process.send_signal(Signal::CONT))
                }
                Repair::Unblock(links) => self.nodes.get_network()?.unblock_links(&links).await?,
                Repair::EnlargeDisk(node) => enlarge_disk(&node).await?,
                Repair::ResetProxy(proxy) => eprintln!("  the fault affected {} responses", proxy.clear_fault()),
                // SIGKILL could leave a thread inside a system call that strace has replaced.
                Repair::StopTracer(mut tracer) => {
                    let processes = tracer.id().map(|pid| list_process_tree(pid as i32));
                    signal_processes(&processes.unwrap_or_default(), Signal::TERM);
                    tracer.wait().await?;
                }
            }
        }
        // Other nodes wait for etcd and the object store, so these start first.
        let (storage_nodes, other_nodes): (Vec<_>, Vec<_>) =
            stopped_nodes.iter().partition(|node| matches!(node.role, Role::Etcd | Role::ObjectStore));
        for nodes in [storage_nodes, other_nodes] {
            try_join_all(nodes.into_iter().map(|node| self.nodes.start_node(node))).await?;
        }
        try_join_all(copied_nodes.iter().map(|node| self.copy_disk(node))).await.map(drop)
    }

    /// Copies the node's disk as a crash would leave it.
    pub(super) async fn copy_disk(&self, node: &Node) -> Result<()> {
        let processes = self.nodes.list_processes(node).await?;
        signal_processes(&processes, Signal::STOP);
        wait_for_state(&processes, ProcessState::Paused, self.clients.recovery_timeout).await?;
        let copy_path = get_copy_path(node);
        fs::remove_dir_all(&copy_path).ok();
        let result = copy_directory(&node.data_directory, &copy_path).await;
        signal_processes(&processes, Signal::CONT);
        result
    }

    async fn erase_disk(&self, node: &Node) -> Result<()> {
        // A backend that was forked during the kill may still be creating files. A mount point is only emptied.
        let is_erased = |kind| matches!(kind, ErrorKind::NotFound | ErrorKind::ResourceBusy);
        let remove_directory = async {
            while tokio::fs::remove_dir_all(&node.data_directory).await.is_err_and(|error| !is_erased(error.kind())) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        let result = tokio::time::timeout(self.clients.recovery_timeout, remove_directory).await;
        result.with_context(|| format!("removing {}", node.data_directory.display()))
    }
}

fn get_copy_path(node: &Node) -> PathBuf {
    node.data_directory.with_extension("copy")
}
