//! Probes every node, for its reachability and its clock.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::NodeRecord;
use branchline_metadata::{Revision, Transaction, Versioned};
use branchline_rpc::calls::ProbeNode;
use branchline_types::NodeName;
use parking_lot::Mutex;

use super::StepRunner;
use super::leader::Leadership;
use crate::controller::Controller;

const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// Consecutive failed probes that make a node unreachable. They take the failure timeout if the node is silent, and two
/// probe intervals if its host refuses connections. A pause of the controller itself fails only one.
const FAILURE_COUNT_LIMIT: u32 = 3;
const MAX_CONCURRENT_PROBES: usize = 1024;

/// Consecutive failed probes of each node, with the revision of its record: a new registration resets the count.
type FailureCounts = Mutex<HashMap<NodeName, (Revision, u32)>>;

pub async fn run_probes(controller: &Arc<Controller>, leadership: &Leadership) -> Infallible {
    let probes = StepRunner::new(controller, "recording a node's reachability", MAX_CONCURRENT_PROBES);
    let failure_counts = Arc::new(FailureCounts::default());
    loop {
        for node in controller.nodes.list_records(&()) {
            let (failure_counts, is_leader) = (failure_counts.clone(), leadership.is_leader());
            probes.start_step(node.name.clone(), |controller| async move {
                let is_reachable = probe_node(&controller, &node, &failure_counts).await;
                if is_leader && is_reachable != node.is_reachable {
                    tracing::warn!(node = %node.name, is_reachable, "a node's reachability changed");
                    let changed = NodeRecord { is_reachable, ..node.value.clone() };
                    let transaction = Transaction::new().require_unchanged(&node).put_record(&changed);
                    controller.metadata.commit_transaction(transaction).await?;
                }
                Ok(())
            });
        }
        tokio::time::sleep(PROBE_INTERVAL).await;
    }
}

/// Returns whether the node counts as reachable afterwards.
async fn probe_node(controller: &Controller, node: &Versioned<NodeRecord>, failure_counts: &FailureCounts) -> bool {
    let timeout = Duration::from_millis(controller.config.failure_timeout_millis) / FAILURE_COUNT_LIMIT;
    let reply = controller.call_node(&node.name, &ProbeNode, timeout).await;
    let mut failure_counts = failure_counts.lock();
    let previous = failure_counts.remove(&node.name).filter(|(revision, _)| *revision == node.revision);
    if let Some(reply) = reply.ok().filter(|reply| reply.name == node.name) {
        controller.clock.record_sample(reply.name, reply.time);
        return true;
    }
    let failure_count = previous.map_or(1, |(_, count)| count.saturating_add(1));
    failure_counts.insert(node.name.clone(), (node.revision, failure_count));
    node.is_reachable && failure_count < FAILURE_COUNT_LIMIT
}
