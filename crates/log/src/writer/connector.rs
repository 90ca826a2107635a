//! Connects a writer to the log servers that it may use.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::{EpochReplica, NodeRecord};
use branchline_types::{BranchId, NodeName, Result};
use branchline_wire::Credential;
use futures::StreamExt;
use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::link::Link;
use super::placement::{Score, spread_servers};
use super::threads::ThreadHandle;
use super::transport::Transport;
use crate::LogClient;
use crate::protocol::{QUORUM_SIZE, REPLICA_COUNT};

/// How long a choice of servers waits for connections: in all, and for the rest once a quorum is connected.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const CONNECT_GRACE_PERIOD: Duration = Duration::from_millis(100);

type Attempt = BoxFuture<'static, (NodeName, Result<Arc<Link>>)>;

pub struct Connector {
    credential: Credential,
    branch: BranchId,
    attempts: FuturesUnordered<Attempt>,
    pending_nodes: Vec<NodeName>,
}

impl Connector {
    pub fn new(client: &LogClient, branch: BranchId) -> Self {
        let credential = client.get_context().issue_node_credential();
        Self { credential, branch, attempts: FuturesUnordered::new(), pending_nodes: Vec::new() }
    }

    fn start_attempt(&mut self, thread: &ThreadHandle, server: &NodeRecord) {
        if !self.pending_nodes.contains(&server.name) {
            let (name, attempt) = (server.name.clone(), thread.reach_server(server, &self.credential));
            self.pending_nodes.push(name.clone());
            self.attempts.push(Box::pin(async { (name, attempt.await) }));
        }
    }

    /// Connects to the best servers in `ranked` that are not among `connected`, and passes each link to `accept`.
    pub async fn connect_servers(
        &mut self,
        thread: &ThreadHandle,
        ranked: &[&NodeRecord],
        mut connected: Vec<NodeName>,
        mut accept: impl FnMut(Arc<Link>),
    ) {
        let mut candidates = ranked.to_vec();
        let mut deadline = Instant::now() + CONNECT_TIMEOUT;
        // An attempt from an earlier round that is still pending suggests a paused server.
        candidates.sort_by_key(|server| self.pending_nodes.contains(&server.name));
        loop {
            let mut missing = spread_servers(&candidates, REPLICA_COUNT);
            missing.retain(|server| !connected.contains(&server.name));
            missing.iter().for_each(|server| self.start_attempt(thread, server));
            if connected.len() >= QUORUM_SIZE {
                deadline = deadline.min(Instant::now() + CONNECT_GRACE_PERIOD);
            }
            if missing.is_empty() {
                return;
            }
            let Ok(Some((node, result))) = timeout_at(deadline, self.attempts.next()).await else { return };
            self.pending_nodes.retain(|pending| *pending != node);
            match result {
                Ok(link) => {
                    connected.push(node);
                    accept(link);
                }
                Err(error) => {
                    tracing::debug!(branch = %self.branch, %node, %error, "cannot connect to a log server");
                    candidates.retain(|server| server.name != node);
                }
            }
        }
    }
}

/// Reconnects the writer's replicas at `interval`, without choosing other servers.
pub async fn reconnect_replicas(client: &LogClient, transport: &Transport, interval: Duration) -> Infallible {
    let credential = &client.get_context().issue_node_credential();
    let reconnect_server = |node| async move {
        let (server, thread) = (client.get_nodes().get_record(&node)?, transport.state.lock().thread.clone());
        let link = timeout(CONNECT_TIMEOUT, thread.reach_server(&server, credential)).await.ok()?.ok()?;
        transport.update_state(|state| state.insert_link(link));
        Some(())
    };
    loop {
        sleep(interval).await;
        let nodes = transport.state.lock().protocol.list_disconnected_nodes();
        join_all(nodes.into_iter().map(reconnect_server)).await;
    }
}

/// Returns the best replica set among the servers in `ranked` that `find_link` knows.
pub fn select_replicas<'a>(
    ranked: &[&NodeRecord],
    find_link: impl Fn(&NodeName) -> Option<&'a Arc<Link>>,
) -> (Vec<EpochReplica>, Score) {
    let connected: Vec<_> = ranked.iter().copied().filter(|server| find_link(&server.name).is_some()).collect();
    let servers = spread_servers(&connected, REPLICA_COUNT);
    let build_replica = |server: &&NodeRecord| {
        Some(EpochReplica { node: server.name.clone(), identity: find_link(&server.name)?.identity })
    };
    (servers.iter().filter_map(build_replica).collect(), Score::new(&servers))
}
