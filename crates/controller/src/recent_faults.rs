//! Remembers which compute hosts have had faults, so that new servers avoid them.

use std::collections::HashMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use branchline_metadata::records::{ComputeStatusRecord, NodeFault, NodeRecord};
use branchline_metadata::{Change, TableCache};
use branchline_types::NodeName;
use parking_lot::Mutex;

const FAULT_AVOIDANCE_DURATION: Duration = Duration::from_secs(60);
/// A loaded host can miss single probes of its disk or of the object store.
const MIN_LASTING_FAULT_DURATION: Duration = Duration::from_secs(2);

pub fn is_host_faulty(node: &NodeRecord) -> bool {
    let faults = [
        NodeFault::ObjectStoreUnreachable,
        NodeFault::DiskUnresponsive,
        NodeFault::DiskUnwritable,
        NodeFault::UnreachableFromGateways,
        NodeFault::WrongClock,
    ];
    faults.iter().any(|fault| node.faults.contains(fault))
}

/// Tells whether the host's servers run, but clients cannot use them. Only the controllers' probes show that.
pub fn is_host_unusable(node: &NodeRecord) -> bool {
    node.faults.contains(&NodeFault::UnreachableFromGateways) || node.faults.contains(&NodeFault::WrongClock)
}

/// Once its servers have left, a faulty agent is the least loaded one.
#[derive(Default)]
pub struct RecentFaults {
    /// When a faulty server last left each agent, or a call to it failed.
    failure_times: Mutex<HashMap<NodeName, Instant>>,
    /// Since when each node has had a host fault without a break.
    host_fault_times: Mutex<HashMap<NodeName, Instant>>,
}

impl RecentFaults {
    pub async fn follow_statuses(&self, statuses: &TableCache<ComputeStatusRecord>) -> Infallible {
        let mut changes = statuses.subscribe_changes();
        loop {
            // A fault from which the server recovers was probably overload, or that of a storage node.
            if let Change::Delete(status) = changes.recv().await.expect("the cache outlives this call")
                && status.is_faulty()
            {
                self.record_failure(&status.node);
            }
        }
    }

    pub async fn follow_nodes(&self, nodes: &TableCache<NodeRecord>) -> Infallible {
        let mut changes = nodes.subscribe_changes();
        loop {
            let change = changes.recv().await.expect("the cache outlives this call");
            let mut times = self.host_fault_times.lock();
            match change {
                Change::Put(node) if is_host_faulty(&node) => {
                    times.entry(node.name.clone()).or_insert_with(Instant::now);
                }
                Change::Put(node) | Change::Delete(node) => {
                    times.remove(&node.name);
                }
            }
        }
    }

    pub fn record_failure(&self, node: &NodeName) {
        self.failure_times.lock().insert(node.clone(), Instant::now());
    }

    pub fn has_recent_failure(&self, node: &NodeName) -> bool {
        self.failure_times.lock().get(node).is_some_and(|failed_at| failed_at.elapsed() < FAULT_AVOIDANCE_DURATION)
    }

    pub fn has_lasting_fault(&self, node: &NodeName) -> bool {
        self.host_fault_times.lock().get(node).is_some_and(|since| since.elapsed() >= MIN_LASTING_FAULT_DURATION)
    }
}
