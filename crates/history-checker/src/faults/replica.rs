//! Faults of the replicas of `main`.

use anyhow::Result;
use branchline_local_cluster::{Process, Role, list_process_tree};
use rand::seq::IndexedRandom;
use rustix::process::Signal;
use serde::Deserialize;

use super::actions::{Action, Repair};
use super::nodes::{Node, signal_processes};
use super::standby::Standby;
use super::{FaultKind, Injector};
use crate::clients::direct::Server;
use crate::history::ClientError;

impl Injector<'_> {
    /// A replica is replaced without an operator, so it is a hang if none serves.
    pub(super) async fn wait_for_replicas(&self) -> Vec<Standby> {
        let clients = self.clients;
        let fetch_replicas = || async {
            let servers = clients.command_line.run_json(&["server", "list", &clients.database]).await?;
            let replicas = servers.as_array().into_iter().flatten();
            let replicas = replicas.filter(|server| server["role"] == "replica" && server["branch"] == "main");
            let replicas: Vec<_> = replicas.filter_map(|server| Standby::deserialize(server).ok()).collect();
            if replicas.is_empty() { Err(ClientError::new("no_replica", &servers)) } else { Ok(replicas) }
        };
        clients.retry_until_success("wait for a replica", fetch_replicas).await.unwrap_or_default()
    }

    pub(super) async fn inject_replica_fault(&mut self, kind: FaultKind, server: &Server) -> Result<()> {
        let replicas = self.wait_for_replicas().await;
        let Some(replica) = replicas.choose(&mut self.random) else { return Ok(()) };
        let hosts = [self.find_node(&replica.node)?];
        let repairs = match kind {
            FaultKind::KillReplica => self.kill_postmaster(replica.pid),
            FaultKind::PauseReplica => self.pause_postmaster(replica.pid),
            FaultKind::PauseAllReplay => self.pause_replay(&replicas),
            FaultKind::PauseReplicaAgent => self.apply_action(Action::PauseWithoutChildren, &hosts).await?,
            FaultKind::EraseReplicaHost => self.apply_action(Action::Erase, &hosts).await?,
            FaultKind::PartitionReplicaHost => self.isolate_from_all_but_gateways(&hosts[0]).await?,
            _ => unreachable!("{kind:?} is no fault of a replica"),
        };
        self.hold_standby_fault(kind, repairs, &replica.node, server).await
    }

    fn pause_replay(&self, replicas: &[Standby]) -> Vec<Repair> {
        let is_startup_process = |process: &Process| {
            std::fs::read_to_string(format!("/proc/{}/cmdline", process.pid))
                .is_ok_and(|title| title.contains("startup"))
        };
        let processes = replicas.iter().flat_map(|replica| list_process_tree(replica.pid));
        let processes: Vec<_> = processes.filter(is_startup_process).collect();
        self.clients.record_fault(format!("Pause the replay of {} replicas", processes.len()));
        signal_processes(&processes, Signal::STOP);
        vec![Repair::Resume(processes)]
    }

    async fn isolate_from_all_but_gateways(&self, host: &Node) -> Result<Vec<Repair>> {
        let network = self.nodes.get_network()?;
        let address = network.get_address(&host.name);
        let peers = self.nodes.nodes.iter().filter(|node| node.role != Role::Gateway && node.name != host.name);
        let mut peers: Vec<_> = peers.map(|node| network.get_address(&node.name)).collect();
        peers.dedup();
        let links = peers.into_iter().flat_map(|peer| [(address, peer), (peer, address)]).collect();
        self.block_links(network, &format!("all links of {} but those to gateways", host.name), links).await
    }
}
