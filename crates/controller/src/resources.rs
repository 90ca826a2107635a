//! The memory and disk space that servers' caches can take on each compute host.

use std::collections::HashMap;

use branchline_metadata::records::{HostResources, get_default_cache_bytes};
use branchline_types::{BranchId, NodeName};

use crate::controller::Controller;
use crate::reservations::CacheDemand;

/// Test branches' caches may use this fraction of a disk. The rest is for production's WAL and temporary files.
const TEST_BRANCH_DISK_DIVISOR: u64 = 2;
/// This fraction of a cache is shared buffers. The rest is the page cache, which is on disk for a test branch.
const SHARED_BUFFER_DIVISOR: u64 = 4;

impl CacheDemand {
    /// A branch that is being created has the default cache size.
    pub fn from_branch(controller: &Controller, branch: BranchId, is_test_branch: bool) -> Self {
        let Some(database) = controller.databases.get_record(&branch.get_database()) else { return Self::default() };
        let chosen_bytes = controller.branches.get_record(&branch).and_then(|record| record.cache_bytes);
        let cache_bytes = chosen_bytes.unwrap_or(get_default_cache_bytes(&database, is_test_branch));
        let memory_bytes = cache_bytes / SHARED_BUFFER_DIVISOR;
        Self { memory_bytes, test_branch_disk_bytes: if is_test_branch { cache_bytes - memory_bytes } else { 0 } }
    }

    pub fn from_replica(controller: &Controller, branch: BranchId, cache_bytes: Option<u64>) -> Self {
        match cache_bytes {
            Some(bytes) => Self { memory_bytes: bytes / SHARED_BUFFER_DIVISOR, test_branch_disk_bytes: 0 },
            None => Self::from_branch(controller, branch, false),
        }
    }

    /// Tells whether the branch's cache is larger on a production server than on a test branch's.
    pub fn is_larger_for_production(controller: &Controller, branch: BranchId) -> bool {
        Self::from_branch(controller, branch, false).memory_bytes
            > Self::from_branch(controller, branch, true).memory_bytes
    }

    fn add_demand(&mut self, other: Self) {
        self.memory_bytes += other.memory_bytes;
        self.test_branch_disk_bytes += other.test_branch_disk_bytes;
    }

    pub fn fits_memory(&self, free_resources: HostResources) -> bool {
        self.memory_bytes <= free_resources.memory_bytes
    }

    pub fn fits_disk(&self, free_resources: HostResources) -> bool {
        self.test_branch_disk_bytes <= free_resources.disk_bytes
    }
}

pub struct HostDemands(HashMap<NodeName, CacheDemand>);

impl HostDemands {
    /// Sums the assigned servers and `reservations`.
    pub fn load(controller: &Controller, reservations: &[(NodeName, CacheDemand)]) -> Self {
        let computes = controller.computes.list_records(&());
        let assignments = computes.iter().flat_map(|compute| {
            let specs = std::iter::once(compute.get_primary()).chain(compute.get_standby());
            specs.map(|spec| {
                (spec.node.clone(), CacheDemand::from_branch(controller, compute.branch, spec.is_test_branch))
            })
        });
        let replicas = computes.iter().flat_map(|compute| {
            compute.iterate_replicas().map(|replica| {
                (replica.spec.node.clone(), CacheDemand::from_replica(controller, compute.branch, replica.cache_bytes))
            })
        });
        let mut totals = HashMap::<_, CacheDemand>::new();
        for (node, demand) in assignments.chain(replicas).chain(reservations.iter().cloned()) {
            totals.entry(node).or_default().add_demand(demand);
        }
        Self(totals)
    }

    /// Returns the memory that is left for shared buffers, and the disk space that is left for test branches.
    pub fn get_free_resources(&self, controller: &Controller, node: &NodeName) -> HostResources {
        let unlimited = HostResources { memory_bytes: u64::MAX, disk_bytes: u64::MAX };
        let total = controller.nodes.get_record(node).and_then(|record| record.resources).unwrap_or(unlimited);
        let used = self.0.get(node).copied().unwrap_or_default();
        HostResources {
            memory_bytes: total.memory_bytes.saturating_sub(used.memory_bytes),
            disk_bytes: (total.disk_bytes / TEST_BRANCH_DISK_DIVISOR).saturating_sub(used.test_branch_disk_bytes),
        }
    }
}
