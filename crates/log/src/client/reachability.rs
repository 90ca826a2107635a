//! Tests whether this node's links suffice to read every log.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use branchline_metadata::records::{Epoch, NodeRole};
use branchline_types::{Error, NodeName, Result, Timestamp};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, timeout_at};

use super::LogClient;
use crate::protocol::QUORUM_SIZE;
use crate::request::Request;

const PROMPT_REPLY_TIMEOUT: Duration = Duration::from_millis(200);

impl LogClient {
    /// Returns the distinct sets of servers that hold unarchived WAL. An epoch whose servers are all down says nothing
    /// about this node.
    fn list_replica_sets(&self) -> BTreeSet<BTreeSet<NodeName>> {
        let is_up = |node: &NodeName| self.get_nodes().get_record(node).is_some_and(|node| node.is_reachable);
        let list_nodes = |epoch: &Epoch| epoch.replicas.iter().map(|replica| replica.node.clone()).collect();
        let logs = self.0.logs.list_records(&());
        let mut sets: BTreeSet<BTreeSet<_>> =
            logs.iter().flat_map(|log| self.iterate_unarchived_epochs(log)).map(list_nodes).collect();
        sets.retain(|nodes| nodes.iter().any(is_up));
        sets
    }

    /// Succeeds once a quorum of log servers has answered, and a replica of each unarchived epoch.
    ///
    /// It covers all logs, so that the result does not change when the node's work moves elsewhere.
    pub async fn probe_replicas(&self) -> Result<()> {
        let nodes = self.get_nodes().list_records(&());
        let servers = nodes.iter().filter(|node| node.role == NodeRole::LogServer).map(|node| &node.name);
        let probe_server =
            |node| self.0.pool.start_call::<Timestamp>(node, Request::GetTime).map(move |reply| reply.map(|_| node));
        let mut calls: FuturesUnordered<_> = servers.map(probe_server).collect();
        let server_count = calls.len();
        let mut answered_nodes = HashSet::new();
        // Normally all servers answer, and no log has to be examined.
        let deadline = Instant::now() + PROMPT_REPLY_TIMEOUT;
        while let Ok(Some(reply)) = timeout_at(deadline, calls.next()).await {
            answered_nodes.extend(reply);
        }
        let mut silent_sets =
            if answered_nodes.len() == server_count { BTreeSet::new() } else { self.list_replica_sets() };
        loop {
            silent_sets.retain(|nodes| !nodes.iter().any(|node| answered_nodes.contains(node)));
            if answered_nodes.len() >= QUORUM_SIZE && silent_sets.is_empty() {
                return Ok(());
            }
            let Some(reply) = calls.next().await else { break };
            answered_nodes.extend(reply);
        }
        Err(Error::unavailable(format!("only the log servers {answered_nodes:?} answered")))
    }
}
