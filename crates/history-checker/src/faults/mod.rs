//! Seeded faults on a local cluster.
//!
//! They stay within the stated limits: one log server of a run loses or corrupts its disk, as often as the schedule says, and etcd
//! keeps a quorum of disks. The object store is never erased.

mod actions;
mod disks;
mod host_disk;
mod kinds;
mod link_delay;
mod log_tail;
mod maintenance;
mod network;
mod nodes;
mod overload;
mod proxy;
mod replica;
mod standby;
mod swap;

use std::net::Ipv4Addr;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use branchline_local_cluster::Role;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};

use self::actions::{Action, Repair};
use self::disks::{FSYNC_DELAY, FSYNC_ERROR};
pub use self::kinds::FaultKind;
use self::network::{ETCD_ADDRESS, OBJECT_STORE_ADDRESS};
use self::nodes::Node;
pub use self::nodes::Nodes;
use self::proxy::ResponseFault;
pub(crate) use self::swap::SwapFaultQueue;
pub use self::swap::SwapStep;
use crate::clients::Clients;
use crate::clients::direct::Server;
use crate::history::{Event, Target};

pub(crate) struct Injector<'a> {
    pub clients: &'a Clients,
    pub nodes: &'a Nodes,
    pub random: StdRng,
    /// Otherwise a fault can end at any stage of its healing.
    pub awaits_healing: bool,
    pub swap_faults: SwapFaultQueue,
    pub has_standby: bool,
    pub has_replicas: bool,
}

impl Injector<'_> {
    /// Injects the kinds in random order, until each has had a turn and `duration` has passed.
    pub async fn run_schedule(&mut self, kinds: &[FaultKind], duration: Duration) -> Result<()> {
        let deadline = Instant::now() + duration;
        let unreliable_log_server = self.choose_node(Role::LogServer)?;
        self.copy_disk(&unreliable_log_server).await?;
        for pass_index in 0.. {
            let mut kinds = kinds.to_vec();
            kinds.shuffle(&mut self.random);
            for kind in kinds {
                if self.clients.stop.is_cancelled() || (pass_index > 0 && Instant::now() > deadline) {
                    return Ok(());
                }
                self.awaits_healing = pass_index == 0 || self.random.random_bool(0.5);
                let recorder = &self.clients.recorder;
                let (interval, result) = recorder.measure_interval(self.run_round(kind, &unreliable_log_server)).await;
                if !kind.spares_connections() {
                    recorder.record_event(Event::Disruption(interval));
                }
                result.with_context(|| format!("injecting {kind:?}"))?;
            }
        }
        Ok(())
    }

    async fn run_round(&mut self, kind: FaultKind, unreliable_log_server: &Node) -> Result<()> {
        let clients = self.clients;
        if self.has_standby && self.awaits_healing {
            self.wait_for_standby().await;
        }
        if self.has_replicas && self.awaits_healing {
            self.wait_for_replicas().await;
        }
        let Some(server) = clients.retry_until_success("branch show", || clients.fetch_main_server()).await else {
            return Ok(());
        };
        match kind {
            FaultKind::InterruptSwap => self.interrupt_swap(&server).await?,
            FaultKind::ForceSwap => self.force_swap().await?,
            FaultKind::SwapServer => {
                let _route_guard = clients.move_readers_to_main().await;
                clients.attempt_swap(&[]).await
            }
            FaultKind::CorruptHostWal => self.corrupt_host_wal(&server).await?,
            FaultKind::FailObjectStoreRequests => self.fail_object_requests().await?,
            FaultKind::HideObjects => self.hide_objects().await?,
            FaultKind::CutHostEtcdLink
            | FaultKind::CutGatewayEtcdLink
            | FaultKind::CutPageServerEtcdLink
            | FaultKind::CutObjectStoreLink => self.cut_single_link(kind, &server).await?,
            FaultKind::FailQuorumFsyncs => self.fail_quorum_fsyncs().await?,
            FaultKind::StallCommits => self.stall_commits(&server).await?,
            FaultKind::OverloadHost => self.overload_host(&server).await?,
            FaultKind::InterruptSplit => self.interrupt_split().await?,
            FaultKind::DrainNode => self.drain_node(&server).await?,
            FaultKind::CombineFaults => self.combine_faults(&server, unreliable_log_server).await?,
            FaultKind::KillControlPlane => self.kill_control_plane(&server, unreliable_log_server).await?,
            _ if kind.needs_replicas() => self.inject_replica_fault(kind, &server).await?,
            _ if kind.needs_standby() => self.inject_standby_fault(kind, &server).await?,
            _ => {
                let repairs = self.inject_fault(kind, &server, unreliable_log_server).await?;
                self.hold_fault(kind, repairs).await?;
            }
        }
        clients.wait_for_new_commit(&format!("after {kind:?}")).await;
        clients.sleep_randomly(&mut self.random, 0..1500).await;
        Ok(())
    }

    /// The stalled commits have stamps before the target, but reach the log only after the first request has arrived.
    async fn stall_commits(&mut self, server: &Server) -> Result<()> {
        let clients = self.clients;
        let repairs = self.apply_action(Action::PauseWithoutChildren, &[self.find_node(&server.node)?]).await?;
        clients.sleep_randomly(&mut self.random, 100..200).await;
        let target = Target::Time(clients.recorder.get_time());
        let end_stall = async {
            clients.sleep_randomly(&mut self.random, 400..800).await;
            self.apply_repairs(repairs).await
        };
        tokio::join!(end_stall, clients.record_target_twice(&target)).0
    }

    /// A running server hardly uses these links, so a failover and a new branch must succeed while the link is cut.
    async fn cut_single_link(&mut self, kind: FaultKind, server: &Server) -> Result<()> {
        let clients = self.clients;
        let repairs = self.inject_partition(kind, self.find_node(&server.node)?).await?;
        if self.awaits_healing {
            self.kill_postmaster(server.pid);
            clients.wait_for_new_commit(&format!("after a crash during {kind:?}")).await;
            clients.record_target_twice(&Target::Time(clients.recorder.get_time())).await;
        }
        self.hold_fault(kind, repairs).await
    }

    async fn fail_object_requests(&mut self) -> Result<()> {
        for (status, code) in
            [(403, "AccessDenied"), (429, "TooManyRequests"), (500, "InternalError"), (503, "SlowDown")]
        {
            self.inject_status(status, code, 1000..6000).await?;
        }
        Ok(())
    }

    async fn hide_objects(&mut self) -> Result<()> {
        let retention_millis = self.clients.retention_micros as u64 / 1000;
        self.inject_status(404, "NoSuchKey", retention_millis..retention_millis * 3 / 2).await
    }

    async fn inject_status(&mut self, status: u16, code: &'static str, duration_millis: Range<u64>) -> Result<()> {
        let percent = *[30, 100].choose(&mut self.random).expect("not empty");
        let repairs = self.disturb_responses(Role::ObjectStore, ResponseFault::Status { status, code, percent })?;
        self.clients.sleep_randomly(&mut self.random, duration_millis).await;
        self.apply_repairs(repairs).await
    }

    async fn combine_faults(&mut self, server: &Server, unreliable_log_server: &Node) -> Result<()> {
        use FaultKind::*;
        let mut groups = [
            vec![KillPostmaster, KillHost, PauseHost, PauseAgent, EraseHost, PartitionHost],
            vec![KillLogServer, PauseLogServer, EraseLogServer, RollBackLogServer, KillAllLogServers, FillLogDisk],
            vec![
                EraseAllPageServers,
                PausePageServer,
                PauseController,
                PauseGateway,
                PauseEtcdMember,
                PauseObjectStore,
                DropObjectStoreResponses,
                DropEtcdResponses,
            ],
        ];
        groups.shuffle(&mut self.random);
        let mut repairs = Vec::new();
        for mut kinds in groups {
            kinds.retain(|kind| self.nodes.network.is_some() || !kind.needs_namespaces());
            let kind = *kinds.choose(&mut self.random).expect("not empty");
            repairs.extend(self.inject_fault(kind, server, unreliable_log_server).await?);
            self.clients.sleep_randomly(&mut self.random, 0..2500).await;
        }
        self.hold_fault(CombineFaults, repairs).await
    }

    /// A running server must keep committing. One that was being replaced when etcd went down cannot, and it shows in
    /// two ways: nothing commits after the fault, and `main` has another server after the repair.
    async fn kill_control_plane(&mut self, server: &Server, unreliable_log_server: &Node) -> Result<()> {
        let clients = self.clients;
        let kind = FaultKind::KillControlPlane;
        let repairs = self.inject_fault(kind, server, unreliable_log_server).await?;
        if clients.receive_new_commit().await {
            return self.hold_fault(kind, repairs).await;
        }
        self.apply_repairs(repairs).await?;
        clients.wait_for_new_commit(&format!("after {kind:?}")).await;
        if clients.fetch_main_server().await.is_ok_and(|current_server| current_server == *server) {
            clients.record_hang(format!("a running server committed nothing during {kind:?}"));
        }
        Ok(())
    }

    async fn hold_fault(&mut self, kind: FaultKind, repairs: Vec<Repair>) -> Result<()> {
        // Both sides of the lease duration and of the failure timeout matter.
        self.clients.sleep_randomly(&mut self.random, 0..3000).await;
        if kind.is_gradual() {
            self.clients.sleep_randomly(&mut self.random, 3000..12_000).await;
        }
        if kind.is_tolerated() && self.awaits_healing {
            if kind.is_partition() {
                // Commits can continue on a server that is about to be replaced, so they do not show healing.
                self.clients.sleep_randomly(&mut self.random, 4000..5000).await;
            }
            self.clients.wait_for_new_commit(&format!("during {kind:?}")).await;
            // Gives the direct clients time to send requests to a replaced server.
            self.clients.sleep_randomly(&mut self.random, 500..1000).await;
        }
        self.apply_repairs(repairs).await
    }

    async fn inject_fault(
        &mut self,
        kind: FaultKind,
        server: &Server,
        unreliable_log_server: &Node,
    ) -> Result<Vec<Repair>> {
        use FaultKind::*;
        let host = self.find_node(&server.node)?;
        let list_nodes =
            |roles: &[Role]| roles.iter().flat_map(|&role| self.nodes.list_nodes(role)).collect::<Vec<_>>();
        let (action, nodes) = match kind {
            KillPostmaster => return Ok(self.kill_postmaster(server.pid)),
            PausePostmaster => return Ok(self.pause_postmaster(server.pid)),
            KillHost => (Action::Kill, vec![host]),
            PauseHost => (Action::Pause, vec![host]),
            PauseAgent => (Action::PauseWithoutChildren, vec![host]),
            RestartHost => (Action::Terminate, vec![host]),
            EraseHost => (Action::Erase, vec![host]),
            KillLogServer => (Action::Kill, vec![self.choose_node(Role::LogServer)?]),
            PauseLogServer => (Action::Pause, vec![self.choose_node(Role::LogServer)?]),
            RestartLogServer => (Action::Terminate, vec![self.choose_node(Role::LogServer)?]),
            EraseLogServer => (Action::Erase, vec![unreliable_log_server.clone()]),
            RollBackLogServer => (Action::RollBack, vec![unreliable_log_server.clone()]),
            KillAllLogServers => (Action::Kill, list_nodes(&[Role::LogServer])),
            LoseUnreplicatedWrites => return self.lose_unreplicated_writes(host, unreliable_log_server).await,
            LoseLogTail => return self.lose_log_tail(host, server).await,
            KillPageServer => (Action::Kill, vec![self.choose_node(Role::PageServer)?]),
            PausePageServer => (Action::Pause, vec![self.choose_node(Role::PageServer)?]),
            RestartPageServer => (Action::Terminate, vec![self.choose_node(Role::PageServer)?]),
            EraseAllPageServers => (Action::Erase, list_nodes(&[Role::PageServer])),
            KillGateway => (Action::Kill, vec![self.choose_node(Role::Gateway)?]),
            PauseGateway => (Action::Pause, vec![self.choose_node(Role::Gateway)?]),
            KillController => (Action::Kill, vec![self.choose_node(Role::Controller)?]),
            PauseController => (Action::Pause, vec![self.choose_node(Role::Controller)?]),
            KillEtcdMember => (Action::Kill, vec![self.choose_node(Role::Etcd)?]),
            PauseEtcdMember => (Action::Pause, vec![self.choose_node(Role::Etcd)?]),
            EraseEtcdMember => (Action::Erase, vec![self.choose_node(Role::Etcd)?]),
            KillControlPlane => (Action::Kill, list_nodes(&[Role::Etcd, Role::Controller])),
            PauseObjectStore => (Action::Pause, list_nodes(&[Role::ObjectStore])),
            KillObjectStore => (Action::Kill, list_nodes(&[Role::ObjectStore])),
            KillAllNodes => (Action::Kill, self.nodes.nodes.clone()),
            CorruptJournal => return self.corrupt_journal(unreliable_log_server, host).await,
            CorruptPageCaches => return self.corrupt_page_caches().await,
            CorruptHostDisk => return self.corrupt_host_disk(&host, server).await,
            FillHostDisk => return self.fill_disks(vec![host]).await,
            FillLogDisk => {
                let node = self.choose_node(Role::LogServer)?;
                return self.fill_disks(vec![node]).await;
            }
            FailFsyncs => {
                let node = self.choose_node(Role::LogServer)?;
                return self.disturb_fsyncs(&[node], FSYNC_ERROR).await;
            }
            DelayAllFsyncs => return self.disturb_fsyncs(&list_nodes(&[Role::LogServer]), FSYNC_DELAY).await,
            FillAllLogDisks => return self.exhaust_log_disks().await,
            FillAllPageServerDisks => return self.fill_disks(list_nodes(&[Role::PageServer])).await,
            DelayObjectStore => return self.disturb_responses(Role::ObjectStore, ResponseFault::Delay),
            DropObjectStoreResponses => return self.disturb_responses(Role::ObjectStore, ResponseFault::Drop),
            WithholdObjectStoreResponses => return self.disturb_responses(Role::ObjectStore, ResponseFault::Withhold),
            DropEtcdResponses => return self.disturb_responses(Role::Etcd, ResponseFault::Drop),
            SwapServer
            | ForceSwap
            | FailQuorumFsyncs
            | InterruptSwap
            | InterruptSplit
            | DrainNode
            | CombineFaults
            | StallCommits
            | OverloadHost
            | CorruptHostWal
            | KillReplica
            | PauseReplica
            | PauseAllReplay
            | PauseReplicaAgent
            | EraseReplicaHost
            | PartitionReplicaHost
            | KillStandby
            | PauseStandby
            | PauseStandbyHost
            | EraseStandbyHost
            | RollBackStandbyHost
            | PartitionStandbyHost
            | FailObjectStoreRequests
            | HideObjects
            | CutHostEtcdLink
            | CutGatewayEtcdLink
            | CutPageServerEtcdLink
            | CutObjectStoreLink => {
                unreachable!("{kind:?} has several steps")
            }
            PartitionHost
            | PartitionHostFromControlPlane
            | PartitionHostFromLog
            | PartitionHostFromPageServers
            | PartitionGateway
            | PartitionNode
            | PartitionRandomLinks => return self.inject_partition(kind, host).await,
        };
        self.apply_action(action, &nodes).await
    }

    async fn inject_partition(&mut self, kind: FaultKind, host: Node) -> Result<Vec<Repair>> {
        let network = self.nodes.get_network()?;
        let list_addresses = |has_role: &dyn Fn(Role) -> bool| {
            let nodes = self.nodes.nodes.iter().filter(|node| has_role(node.role));
            let mut addresses: Vec<Ipv4Addr> = nodes.map(|node| network.get_address(&node.name)).collect();
            addresses.dedup();
            addresses
        };
        let all_addresses = list_addresses(&|_| true);
        let control_plane =
            [list_addresses(&|role| role == Role::Controller), vec![ETCD_ADDRESS, OBJECT_STORE_ADDRESS]].concat();
        let (node, peers) = match kind {
            FaultKind::PartitionHost => (host, all_addresses),
            FaultKind::PartitionHostFromControlPlane => {
                (host, [control_plane, list_addresses(&|role| role == Role::ComputeAgent)].concat())
            }
            FaultKind::PartitionHostFromLog => (host, list_addresses(&|role| role == Role::LogServer)),
            FaultKind::PartitionHostFromPageServers => (host, list_addresses(&|role| role == Role::PageServer)),
            FaultKind::PartitionGateway => (self.choose_node(Role::Gateway)?, control_plane),
            FaultKind::CutHostEtcdLink => (host, vec![ETCD_ADDRESS]),
            FaultKind::CutGatewayEtcdLink => (self.choose_node(Role::Gateway)?, vec![ETCD_ADDRESS]),
            FaultKind::CutPageServerEtcdLink => (self.choose_node(Role::PageServer)?, vec![ETCD_ADDRESS]),
            FaultKind::CutObjectStoreLink => (self.choose_node(Role::PageServer)?, vec![OBJECT_STORE_ADDRESS]),
            FaultKind::PartitionNode => {
                let role =
                    *[Role::LogServer, Role::PageServer, Role::Controller].choose(&mut self.random).expect("not empty");
                (self.choose_node(role)?, all_addresses)
            }
            _ => {
                let pairs = all_addresses.iter().flat_map(|&from| all_addresses.iter().map(move |&to| (from, to)));
                let links = pairs.filter(|(from, to)| from != to && self.random.random_ratio(1, 10)).collect();
                return self.block_links(network, "random links", links).await;
            }
        };
        let address = network.get_address(&node.name);
        let direction = *["from", "to", "from and to"].choose(&mut self.random).expect("not empty");
        let peers = peers.into_iter().filter(|&peer| peer != address);
        let mut links: Vec<_> = peers.flat_map(|peer| [(address, peer), (peer, address)]).collect();
        links.retain(|&(from, to)| (direction != "to" || to == address) && (direction != "from" || from == address));
        self.block_links(network, &format!("{kind:?}, packets {direction} {}", node.name), links).await
    }

    fn find_node(&self, name: &str) -> Result<Node> {
        self.nodes
            .nodes
            .iter()
            .find(|node| node.name == name)
            .cloned()
            .with_context(|| format!("no node is named {name}"))
    }

    fn choose_node(&mut self, role: Role) -> Result<Node> {
        self.nodes
            .list_nodes(role)
            .choose(&mut self.random)
            .cloned()
            .with_context(|| format!("the cluster has no {role}"))
    }
}
