//! Tells whether faulty page servers share a cause, such as overload or a restart of the cluster (journal/control-plane.md).
//!
//! Their shards would then collect on the few healthy ones, and overload those too. Secondaries serve reads meanwhile.

use std::collections::HashSet;
use std::time::Duration;

use branchline_types::NodeName;

use super::WIDESPREAD_FAULT_TIMEOUT;

/// The loss of one failure domain and of this many other page servers is healed at once.
const MAX_INDEPENDENT_LOSS_COUNT: usize = 2;

/// A page server that is unreachable, or cannot use its storage.
pub struct FaultyOwner {
    pub name: NodeName,
    pub failure_domain: String,
    pub fault_duration: Duration,
}

/// Returns those that keep their shards for now. `owners` includes those whose shards have left, or else a fault that spreads
/// gradually would never count as widespread.
pub fn select_retained_owners(mut owners: Vec<FaultyOwner>) -> HashSet<NodeName> {
    owners.retain(|owner| owner.fault_duration < WIDESPREAD_FAULT_TIMEOUT);
    let count_domain_peers =
        |owner: &FaultyOwner| owners.iter().filter(|other| other.failure_domain == owner.failure_domain).count();
    let largest_domain_count = owners.iter().map(count_domain_peers).max().unwrap_or(0);
    let is_widespread = owners.len() > largest_domain_count + MAX_INDEPENDENT_LOSS_COUNT;
    owners.into_iter().filter(|_| is_widespread).map(|owner| owner.name).collect()
}

#[test]
fn owners_keep_their_shards_only_during_a_recent_fault_of_several_domains() {
    let count_retained = |domain_counts: &[usize], fault_seconds| {
        let build_owner = |domain_index: usize, index: usize| FaultyOwner {
            name: NodeName(format!("{domain_index}-{index}")),
            failure_domain: domain_index.to_string(),
            fault_duration: Duration::from_secs(fault_seconds),
        };
        let domains = domain_counts.iter().enumerate();
        let owners = domains.flat_map(|(domain_index, count)| (0..*count).map(move |index| (domain_index, index)));
        select_retained_owners(owners.map(|(domain_index, index)| build_owner(domain_index, index)).collect()).len()
    };
    for domain_counts in [&[][..], &[1, 1, 1], &[24], &[1, 24, 1]] {
        assert_eq!(count_retained(domain_counts, 2), 0, "{domain_counts:?}");
    }
    assert_eq!([count_retained(&[1, 1, 1, 1], 2), count_retained(&[20, 2, 1], 29)], [4, 23]);
    assert_eq!(count_retained(&[24, 24], 30), 0);
}
