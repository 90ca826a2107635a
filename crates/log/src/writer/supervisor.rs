//! Keeps a writer on three healthy log servers, in as many failure domains as possible.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::{EpochReplica, LogRecord, NodeRecord};
use branchline_metadata::{Transaction, Versioned};
use branchline_types::{BranchId, Error, NodeName, Result};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep};

use super::connector::{Connector, reconnect_replicas, select_replicas};
use super::earlier_wal::wait_for_missing_wal;
use super::migration::migrate_writer;
use super::placement::{Score, rank_servers};
use super::recorder::Recorder;
use super::transport::{State, Transport};
use crate::LogClient;
use crate::clock::BootTime;
use crate::protocol::messages::EpochKey;
use crate::protocol::writer::ReplicaState;
use crate::protocol::{QUORUM_SIZE, REPLICA_COUNT};

/// While better log servers may exist, the supervisor looks for them soon after a failure, and at each multiple of this
/// interval. The writers of a process thereby share their connection attempts.
const REPAIR_INTERVAL: Duration = Duration::from_millis(250);
const MIN_REPAIR_INTERVAL: Duration = Duration::from_millis(20);
const THIRD_CLOCK_INTERVAL: Duration = Duration::from_millis(500);
/// A server that refused appends is not chosen for this long, unless the quorum needs it.
const FAILED_SERVER_DELAY: Duration = Duration::from_secs(10);

/// The servers of the current epoch, by their state.
#[derive(Default)]
struct Members {
    healthy: Vec<NodeName>,
    /// Healthy, or able to continue after a reconnection.
    resumable: Vec<NodeName>,
    /// Connected but not answering. They would not answer in a new epoch either.
    silent: Vec<NodeName>,
    /// Any other server is preferred to them.
    failed: Vec<NodeName>,
}

pub struct Supervisor {
    pub client: LogClient,
    pub branch: BranchId,
    pub transport: Arc<Transport>,
    pub connector: Connector,
    pub recorder: Arc<Mutex<Recorder>>,
    /// The recorder's log, which can be read during a replacement.
    pub recorded_log: watch::Sender<Versioned<LogRecord>>,
    /// The epoch in which each server last refused appends, and when.
    pub failed_servers: HashMap<NodeName, (EpochKey, Instant)>,
}

/// Returns the best set of connected servers in `ranked`, if it is better than the current one. With `is_rebalancing`, another
/// set that is as good suffices.
fn find_better_replicas(state: &State, ranked: &[&NodeRecord], is_rebalancing: bool) -> Option<Vec<EpochReplica>> {
    let is_connected_member = |server: &&NodeRecord| {
        let mut replicas = state.protocol.get_replicas().iter();
        replicas.any(|replica| replica.node == server.name && replica.state == ReplicaState::Connected)
    };
    let current_score = Score::new(&ranked.iter().copied().filter(is_connected_member).collect::<Vec<_>>());
    let (replicas, score) = select_replicas(ranked, |node| state.links.get(node));
    let has_new_server = replicas.iter().any(|replica| !state.protocol.has_replica_on(&replica.node));
    let is_better = score > current_score || (is_rebalancing && has_new_server && score == current_score);
    (replicas.len() >= QUORUM_SIZE && is_better).then_some(replicas)
}

/// True if no set of servers could be better than the writer's healthy replicas.
fn has_best_servers(client: &LogClient, transport: &Transport) -> bool {
    let (nodes, now) = (client.get_nodes(), BootTime::now());
    let replicas = transport.state.lock().protocol.get_replicas().to_vec();
    let healthy_replicas = replicas.iter().filter(|replica| replica.is_healthy(now));
    let records: Vec<_> = healthy_replicas.filter_map(|replica| nodes.get_record(&replica.node)).collect();
    let score = Score::new(&records.iter().map(|record| &record.value).collect::<Vec<_>>());
    score == Score::BEST || score >= Score::compute_target(nodes.list_records(&()).iter().map(|record| &record.value))
}

async fn supply_third_clock(client: &LogClient, transport: &Transport) -> Infallible {
    loop {
        let servers = transport.state.lock().protocol.find_disputed_clocks();
        if let Some(servers) = servers {
            let clock = client.read_third_clock(&servers).await;
            transport.update_state(|state| state.protocol.set_third_clock(clock));
        }
        // The writers of a process share their wake-ups.
        let now = BootTime::now();
        sleep(now.get_next_multiple(THIRD_CLOCK_INTERVAL).get_duration_since(now)).await;
    }
}

impl Supervisor {
    /// Returns once the writer has stopped.
    pub async fn supervise_epochs(mut self) {
        let (client, transport, recorded_log) =
            (self.client.clone(), self.transport.clone(), self.recorded_log.subscribe());
        tokio::select! {
            biased;
            () = self.repair_epochs() => {}
            never = supply_third_clock(&client, &transport) => match never {},
            never = migrate_writer(&client, &transport) => match never {},
            error = wait_for_missing_wal(&client, &transport, recorded_log) => {
                transport.update_state(|state| state.protocol.record_failure(error));
            }
        }
    }

    async fn repair_epochs(&mut self) {
        let mut is_rebalance_due = false;
        while self.transport.state.lock().protocol.get_failure().is_none() {
            let archived_lsn = self.client.get_archived_cursor(self.branch).get_lsn();
            self.transport.state.lock().protocol.set_archived_lsn(archived_lsn);
            if let Err(error) = self.repair_epoch(std::mem::take(&mut is_rebalance_due)).await {
                tracing::warn!(branch = %self.branch, %error, "cannot move to other log servers");
            }
            sleep(MIN_REPAIR_INTERVAL).await;
            let (client, transport) = (&self.client, &self.transport);
            let wait_for_next_repair = async {
                client.get_nodes().wait_until(|_| (!has_best_servers(client, transport)).then_some(())).await;
                let now = BootTime::now();
                sleep(now.get_next_multiple(REPAIR_INTERVAL).get_duration_since(now)).await;
            };
            tokio::select! {
                () = transport.degraded.notified() => {}
                () = wait_for_next_repair => {}
                () = sleep(client.choose_rebalance_delay()) => is_rebalance_due = true,
            }
        }
    }

    /// Also notes the replicas that failed, and closes the links that are of no use.
    fn classify_members(&mut self) -> Members {
        let now = BootTime::now();
        let mut state = self.transport.state.lock();
        let mut members = Members::default();
        for replica in state.protocol.get_replicas() {
            let node = replica.node.clone();
            let epoch = replica.address.epoch;
            match replica.state {
                ReplicaState::Connected if replica.is_healthy(now) => {
                    members.healthy.push(node.clone());
                    members.resumable.push(node);
                }
                ReplicaState::Connected => members.silent.push(node),
                ReplicaState::Disconnected => members.resumable.push(node),
                ReplicaState::Failed => {
                    if replica.has_refused && self.failed_servers.get(&node).is_none_or(|(last, _)| *last != epoch) {
                        self.failed_servers.insert(node.clone(), (epoch, Instant::now()));
                    }
                    members.failed.push(node);
                }
            }
        }
        let unused_nodes: Vec<_> =
            state.links.keys().filter(|node| !state.protocol.has_replica_on(node)).cloned().collect();
        unused_nodes.iter().for_each(|node| state.remove_link(node));
        members
    }

    fn is_candidate(&self, node: &NodeName, members: &Members) -> bool {
        let has_failed = self.failed_servers.get(node).is_some_and(|(_, time)| time.elapsed() < FAILED_SERVER_DELAY);
        let is_needed = members.resumable.contains(node) || members.healthy.len() < QUORUM_SIZE;
        !members.silent.contains(node) && (is_needed || !has_failed)
    }

    /// Reconnects lost replicas, and moves to a new epoch if a better set of servers is available.
    async fn repair_epoch(&mut self, is_rebalance_due: bool) -> Result<()> {
        let members = self.classify_members();
        let nodes = self.client.get_nodes();
        let transport = &self.transport;
        let is_rebalancing = has_best_servers(&self.client, transport);
        if is_rebalancing && !is_rebalance_due {
            return Ok(());
        }
        let records = nodes.list_records(&());
        let preferred_members = if is_rebalancing { &[] } else { &members.resumable[..] };
        let mut ranked = rank_servers(self.branch, records.iter().map(|record| &record.value), preferred_members);
        ranked.retain(|server| self.is_candidate(&server.name, &members));
        ranked.sort_by_key(|server| members.failed.contains(&server.name));
        let connected = transport.state.lock().links.keys().cloned().collect();
        let thread = transport.state.lock().thread.clone();
        let insert_link = |link| transport.update_state(|state| state.insert_link(link));
        self.connector.connect_servers(&thread, &ranked, connected, insert_link).await;
        if find_better_replicas(&transport.state.lock(), &ranked, is_rebalancing).is_none() {
            return Ok(());
        }
        // While a proposal is undecided, commits need two quorums. Make none if etcd could not decide it.
        let log = self.client.get_metadata().get_required::<LogRecord>(&self.branch).await?;
        let (replicas, now) = (transport.state.lock().protocol.get_replicas().to_vec(), BootTime::now());
        if replicas.iter().filter(|replica| replica.is_healthy(now)).count() == REPLICA_COUNT {
            // This move is optional. A full etcd answers reads, but refuses even a write whose conditions cannot hold.
            let conditions =
                Transaction::new().require_absent::<LogRecord>(&self.branch).require_present::<LogRecord>(&self.branch);
            self.client.get_metadata().commit_transaction(conditions.put_record(&log.value)).await?;
        }
        let mut recorder = self.recorder.lock().await;
        let stop_writer = |error: Error| transport.update_state(|state| state.protocol.record_failure(error));
        if log.revision > recorder.log.revision {
            stop_writer(Error::fenced(format!("another process has changed the log of branch {}", self.branch)));
            return Ok(());
        }
        let missing = match recorder.confirm_commits(transport).await {
            None => self.client.find_missing_wal(self.branch, log.get_closed_end().lsn).await?,
            missing => missing,
        };
        if let Some(missing) = missing {
            // While a server may return, the writer keeps its chunks for it.
            if missing.is_proven {
                stop_writer(missing.error.clone());
            }
            return Err(missing.error);
        }
        let result = tokio::select! {
            result = recorder.replace_epoch(transport, |state| find_better_replicas(state, &ranked, is_rebalancing)) => result,
            // A proposal stays undecided for as long as etcd refuses writes.
            never = reconnect_replicas(&self.client, transport, REPAIR_INTERVAL) => match never {},
        };
        self.recorded_log.send_replace(recorder.log.clone());
        result
    }
}
