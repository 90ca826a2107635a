//! Tells whether a fault is shared by the compute hosts, in which case a move would only add load.

use std::collections::HashMap;
use std::hash::Hash;
use std::time::{Duration, Instant};

/// A host is stable once it has had no fault for this long. An overloaded one has shorter breaks between its faults.
const MIN_STABLE_DURATION: Duration = Duration::from_secs(5);

pub struct HostSummary<N> {
    pub name: N,
    pub is_reachable: bool,
    pub has_servers: bool,
    /// One of its servers has a storage fault, or no lease.
    pub reports_fault: bool,
}

pub struct HostHistory<N> {
    /// Has an entry for each host that is not stable.
    last_fault_times: HashMap<N, Instant>,
    is_fault_widespread: bool,
}

impl<N> Default for HostHistory<N> {
    fn default() -> Self {
        Self { last_fault_times: HashMap::new(), is_fault_widespread: false }
    }
}

impl<N: Eq + Hash> HostHistory<N> {
    /// An unreachable host without servers, such as a retired one, does not count towards the majority.
    pub fn record_hosts(&mut self, hosts: impl IntoIterator<Item = HostSummary<N>>, now: Instant) {
        self.last_fault_times.retain(|_, time| now - *time < MIN_STABLE_DURATION);
        let (mut healthy_count, mut faulty_count, mut has_stable_host) = (0, 0, false);
        for host in hosts {
            if host.is_reachable && !host.reports_fault {
                healthy_count += 1;
                has_stable_host |= self.is_stable(&host.name);
            } else {
                faulty_count += usize::from(host.has_servers);
                self.last_fault_times.insert(host.name, now);
            }
        }
        self.is_fault_widespread = faulty_count > healthy_count && !has_stable_host;
    }

    pub fn is_stable(&self, name: &N) -> bool {
        !self.last_fault_times.contains_key(name)
    }

    /// True if most hosts look faulty, and no stable one disproves a shared cause.
    pub fn is_fault_widespread(&self) -> bool {
        self.is_fault_widespread
    }
}
