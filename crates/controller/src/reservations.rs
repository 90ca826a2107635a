//! The capacity that placements hold until they are recorded.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Instant;

use branchline_metadata::records::ComputeRecord;
use branchline_metadata::{Change, TableCache};
use branchline_types::{BranchId, NodeName};
use parking_lot::Mutex;

/// What one or more servers use once their caches are full.
#[derive(Clone, Copy, Debug, Default)]
pub struct CacheDemand {
    pub memory_bytes: u64,
    pub test_branch_disk_bytes: u64,
}

/// This controller's placements that its cache of computes does not show yet.
///
/// Without them, concurrent requests would all choose one agent, and while etcd is slow would use up its reserve.
#[derive(Default)]
pub struct Reservations(pub Mutex<BTreeMap<BranchId, (NodeName, CacheDemand, Instant)>>);

impl Reservations {
    pub async fn follow_computes(&self, computes: &TableCache<ComputeRecord>) -> Infallible {
        let mut changes = computes.subscribe_changes();
        loop {
            if let Change::Put(compute) = changes.recv().await.expect("the cache outlives this call") {
                let is_recorded = |node: &NodeName| {
                    compute.get_primary().node == *node
                        || compute.get_replacement().is_some_and(|new| new.spec.node == *node)
                };
                self.0.lock().retain(|branch, (node, ..)| *branch != compute.branch || !is_recorded(node));
            }
        }
    }
}
