//! The writer's slow path: connections, and every change of the log record.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::{Epoch, EpochReplica, LogRecord, NodeRecord};
use branchline_metadata::{Transaction, Versioned};
use branchline_types::{BranchId, ComputeId, Error, NodeName, Result};
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout, timeout_at};

use super::placement::{Score, rank_servers, spread_servers};
use super::transport::{Link, State, Transport};
use crate::LogClient;
use crate::client::Backoff;
use crate::clock::BootTime;
use crate::protocol::writer::ReplicaState;
use crate::protocol::{QUORUM_SIZE, REPLICA_COUNT};

/// How long a choice of servers waits for connections: in all, and for the rest once a quorum is connected.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const CONNECT_GRACE_PERIOD: Duration = Duration::from_millis(100);
/// A proposal that gets no lease in this time is withdrawn.
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(1);
/// A running server that failed in an epoch is not chosen for this long, unless the quorum needs it.
const FAILED_SERVER_DELAY: Duration = Duration::from_secs(10);

/// Opens connections on threads of their own, because a paused server blocks the handshake.
pub struct Connector {
    client: LogClient,
    branch: BranchId,
    attempts: FuturesUnordered<BoxFuture<'static, (NodeName, Result<Link>)>>,
    pending_nodes: Vec<NodeName>,
}

impl Connector {
    pub fn new(client: &LogClient, branch: BranchId) -> Self {
        Self { client: client.clone(), branch, attempts: FuturesUnordered::new(), pending_nodes: Vec::new() }
    }

    fn start_attempt(&mut self, server: &NodeRecord) -> Result<()> {
        if !self.pending_nodes.contains(&server.name) {
            let (name, address) = (server.name.clone(), server.data_address.clone());
            let (credential, (sender, receiver)) =
                (self.client.get_context().issue_node_credential(), oneshot::channel());
            std::thread::Builder::new().spawn(move || sender.send(Link::connect(&address, &credential)).ok())?;
            self.pending_nodes.push(name.clone());
            self.attempts.push(Box::pin(async { (name, receiver.await.map_err(Error::internal).flatten()) }));
        }
        Ok(())
    }

    /// Connects to the best servers in `ranked` that are not among `connected`, and passes each link to `accept`.
    pub async fn connect_servers(
        &mut self,
        ranked: &[&NodeRecord],
        mut connected: Vec<NodeName>,
        mut accept: impl FnMut(NodeName, Link),
    ) -> Result<()> {
        let (mut candidates, mut deadline) = (ranked.to_vec(), Instant::now() + CONNECT_TIMEOUT);
        // An attempt from an earlier round that is still pending suggests a paused server.
        candidates.sort_by_key(|server| self.pending_nodes.contains(&server.name));
        loop {
            let mut missing = spread_servers(&candidates, REPLICA_COUNT);
            missing.retain(|server| !connected.contains(&server.name));
            missing.iter().try_for_each(|server| self.start_attempt(server))?;
            if connected.len() >= QUORUM_SIZE {
                deadline = deadline.min(Instant::now() + CONNECT_GRACE_PERIOD);
            }
            if missing.is_empty() {
                return Ok(());
            }
            let Ok(Some((node, result))) = timeout_at(deadline, self.attempts.next()).await else { return Ok(()) };
            self.pending_nodes.retain(|pending| *pending != node);
            match result {
                Ok(link) => {
                    connected.push(node.clone());
                    accept(node, link);
                }
                Err(error) => {
                    tracing::debug!(branch = %self.branch, %node, %error, "cannot connect to a log server");
                    candidates.retain(|server| server.name != node);
                }
            }
        }
    }
}

/// Returns the best replica set among the servers in `ranked` that `find_link` knows.
pub fn select_replicas<'a>(
    ranked: &[&NodeRecord],
    find_link: impl Fn(&NodeName) -> Option<&'a Link>,
) -> (Vec<EpochReplica>, Score) {
    let connected: Vec<_> = ranked.iter().copied().filter(|server| find_link(&server.name).is_some()).collect();
    let servers = spread_servers(&connected, REPLICA_COUNT);
    let build_replica = |server: &&NodeRecord| {
        Some(EpochReplica { node: server.name.clone(), identity: find_link(&server.name)?.identity })
    };
    (servers.iter().filter_map(build_replica).collect(), Score::new(&servers))
}

pub struct Supervisor {
    pub client: LogClient,
    pub compute: ComputeId,
    pub transport: Arc<Transport>,
    pub connector: Connector,
    /// The record as this writer last wrote it. While its epoch is open, only a recoverer changes it.
    pub log: Versioned<LogRecord>,
    pub failed_servers: HashMap<NodeName, Instant>,
}

impl Supervisor {
    /// Adds an epoch to `closed`, which is `self.log` with no epoch open, and starts to replicate to it.
    pub fn propose_epoch(&self, state: &mut State, mut closed: LogRecord, replicas: Vec<EpochReplica>) -> LogRecord {
        let (number, start) = (closed.get_next_number(), closed.get_next_start());
        let epoch = Epoch { number, nonce: rand::random(), writer: self.compute, replicas, start, end: None };
        state.protocol.propose_epoch(&epoch, BootTime::now());
        closed.open_epoch(epoch, self.client.get_archived_cursor(closed.branch).get_lsn());
        closed
    }

    /// Replaces `self.log` with `new` if `conditions` hold. It retries until it knows the outcome, or with
    /// `is_bounded` until a timeout. Returns `Fenced` if the record can no longer be written.
    pub async fn record_log(&mut self, new: LogRecord, conditions: Transaction, is_bounded: bool) -> Result<()> {
        let transaction = conditions.require_unchanged(&self.log).put_record(&new);
        let (metadata, mut backoff) = (self.client.get_metadata(), Backoff::new());
        loop {
            let attempt = async {
                match metadata.commit_transaction(transaction.clone()).await? {
                    Some(revision) => Ok(Some(revision)),
                    // An earlier attempt may have succeeded.
                    None => metadata
                        .get_record::<LogRecord>(&new.branch)
                        .await
                        .map(|log| log.filter(|log| log.value == new).map(|log| log.revision)),
                }
            };
            match attempt.await {
                Ok(Some(revision)) => {
                    self.log = Versioned { value: new, revision };
                    return Ok(());
                }
                Ok(None) => {
                    return Err(Error::fenced(format!("the log or the compute of branch {} has changed", new.branch)));
                }
                Err(error) if is_bounded => backoff.absorb_error(error).await?,
                Err(_) => backoff.wait_before_retry().await,
            }
        }
    }

    /// Returns the healthy replicas. It notes the failed ones, and closes the links that are of no use.
    fn review_replicas(&mut self) -> Vec<NodeName> {
        let (now, mut state) = (BootTime::now(), self.transport.state.lock());
        let mut healthy_nodes = Vec::new();
        for replica in state.protocol.get_replicas() {
            let is_same_process =
                state.links.get(&replica.node).is_some_and(|link| link.identity.process == replica.address.process);
            if replica.is_healthy(now) {
                healthy_nodes.push(replica.node.clone());
            } else if replica.state == ReplicaState::Failed && is_same_process {
                self.failed_servers.entry(replica.node.clone()).or_insert_with(Instant::now);
            }
        }
        let is_unused = |node: &&NodeName| !state.protocol.has_replica_on(node);
        let unused_nodes: Vec<_> = state.links.keys().filter(is_unused).cloned().collect();
        unused_nodes.iter().for_each(|node| state.remove_link(node));
        healthy_nodes
    }

    /// Reconnects lost replicas, and moves to a new epoch if a better set of servers is available.
    pub async fn repair_epoch(&mut self) -> Result<()> {
        let healthy_nodes = self.review_replicas();
        let records: Vec<_> =
            match healthy_nodes.iter().map(|node| self.client.get_nodes().get_record(node)).collect::<Option<Vec<_>>>()
            {
                Some(members)
                    if Score::new(&members.iter().map(|member| &member.value).collect::<Vec<_>>()) == Score::BEST =>
                {
                    return Ok(());
                }
                _ => self.client.get_nodes().list_records(&()),
            };
        let mut ranked = rank_servers(self.log.branch, records.iter().map(|record| &record.value), &healthy_nodes);
        let (now, transport) = (BootTime::now(), self.transport.clone());
        let connected: Vec<_> = {
            let state = transport.state.lock();
            // A replica that is connected but does not answer would not answer in a new epoch either.
            let is_silent = |node: &NodeName| {
                let mut replicas = state.protocol.get_replicas().iter();
                replicas.any(|replica| {
                    replica.node == *node && replica.state == ReplicaState::Connected && !replica.is_healthy(now)
                })
            };
            let has_failed = |node: &NodeName| {
                self.failed_servers.get(node).is_some_and(|time| time.elapsed() < FAILED_SERVER_DELAY)
            };
            ranked.retain(|server| {
                !is_silent(&server.name) && (healthy_nodes.len() < QUORUM_SIZE || !has_failed(&server.name))
            });
            state.links.keys().cloned().collect()
        };
        let insert_link = |node, link| transport.update_state(|state| state.insert_link(node, link));
        self.connector.connect_servers(&ranked, connected, insert_link).await?;

        let improves_on_current = |state: &State| {
            let is_usable = |server: &&NodeRecord| {
                state
                    .protocol
                    .get_replicas()
                    .iter()
                    .any(|replica| replica.node == server.name && replica.state == ReplicaState::Connected)
            };
            let (replicas, score) = select_replicas(&ranked, |node| state.links.get(node));
            let current_score = Score::new(&ranked.iter().copied().filter(is_usable).collect::<Vec<_>>());
            (replicas.len() >= QUORUM_SIZE && score > current_score).then_some(replicas)
        };
        if improves_on_current(&transport.state.lock()).is_none() {
            return Ok(());
        }
        // While a proposal is undecided, commits need two quorums. Make none if etcd could not decide it.
        if self
            .client
            .get_metadata()
            .get_record::<LogRecord>(&self.log.branch)
            .await?
            .is_none_or(|log| log.revision != self.log.revision)
        {
            return Err(Error::fenced(format!("the epoch of branch {} was closed", self.log.branch)));
        }
        let proposal = transport.update_state(|state| {
            let replicas = improves_on_current(state)?;
            let mut closed = self.log.value.clone();
            closed.close_epoch(state.protocol.get_promises().commit);
            Some(self.propose_epoch(state, closed, replicas))
        });
        match proposal {
            Some(proposal) => self.decide_replacement(proposal).await,
            None => Ok(()),
        }
    }

    async fn decide_replacement(&mut self, proposal: LogRecord) -> Result<()> {
        let transport = self.transport.clone();
        let submission = transport.wait_until(|state| state.protocol.submit_proposal().then_some(()));
        let result = match timeout(PROPOSAL_TIMEOUT, submission).await {
            Ok(()) => self.record_log(proposal, Transaction::new(), false).await,
            Err(_) => {
                Err(Error::unavailable(format!("the proposed log servers gave no lease within {PROPOSAL_TIMEOUT:?}")))
            }
        };
        transport.update_state(|state| {
            if let Err(error) = &result
                && !error.is_retryable()
            {
                state.protocol.record_failure(error.clone());
            }
            state.protocol.decide_proposal(result.is_ok(), BootTime::now());
        });
        result?;
        let epoch = self.log.get_open_epoch().expect("the proposal was recorded");
        self.failed_servers.retain(|node, _| epoch.replicas.iter().all(|replica| replica.node != *node));
        let nodes: Vec<_> = epoch.replicas.iter().map(|replica| replica.node.0.as_str()).collect();
        tracing::info!(branch = %self.log.branch, epoch = %epoch.number, ?nodes, "moved to other log servers");
        Ok(())
    }
}
