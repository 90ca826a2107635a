//! Probes every node, for its reachability and its clock.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_metadata::Transaction;
use branchline_metadata::records::NodeRecord;
use branchline_rpc::calls::ProbeNode;
use branchline_types::NodeName;
use parking_lot::Mutex;

use super::StepRunner;
use super::leader::Leadership;
use crate::controller::Controller;

const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// A pause of the controller itself fails one probe, which must not count as the node's failure.
const MIN_FAILURE_COUNT: u32 = 3;
const MAX_CONCURRENT_PROBES: usize = 1024;

/// Consecutive failed probes of one registration of a node.
struct Failures {
    node_revision: i64,
    first_sent_at: Instant,
    count: u32,
}

pub async fn run_probes(controller: &Arc<Controller>, leadership: &Leadership) -> Infallible {
    let probes = StepRunner::new(controller, "recording a node's reachability", MAX_CONCURRENT_PROBES);
    let failures = Arc::new(Mutex::new(HashMap::<NodeName, Failures>::new()));
    let failure_timeout = Duration::from_millis(controller.config.failure_timeout_millis);
    loop {
        for node in controller.nodes.list_records(&()) {
            let (failures, is_leader) = (failures.clone(), leadership.is_leader());
            probes.start_step(node.name.clone(), |controller| async move {
                let sent_at = Instant::now();
                let is_reachable = match controller
                    .call_node(&node.name, &ProbeNode, failure_timeout / MIN_FAILURE_COUNT)
                    .await
                {
                    Ok(reply) if reply.name == node.name => {
                        controller.clock.record_sample(reply.name, reply.time);
                        failures.lock().remove(&node.name);
                        true
                    }
                    _ => {
                        let mut failures = failures.lock();
                        let previous = failures.remove(&node.name).filter(|old| old.node_revision == node.revision);
                        let (first_sent_at, count) =
                            previous.map_or((sent_at, 1), |old| (old.first_sent_at, old.count + 1));
                        failures
                            .insert(node.name.clone(), Failures { node_revision: node.revision, first_sent_at, count });
                        node.is_reachable && (count < MIN_FAILURE_COUNT || first_sent_at.elapsed() < failure_timeout)
                    }
                };
                if is_leader && is_reachable != node.is_reachable {
                    tracing::warn!(node = %node.name, is_reachable, "a node's reachability changed");
                    let changed = NodeRecord { is_reachable, ..node.value.clone() };
                    controller
                        .metadata
                        .commit_transaction(Transaction::new().require_unchanged(&node).put_record(&changed))
                        .await?;
                }
                Ok(())
            });
        }
        tokio::time::sleep(PROBE_INTERVAL).await;
    }
}
