//! Orders compute hosts for a new server. It performs no I/O.

use branchline_metadata::placement::compute_rank;

/// A host with this many starts in progress delays further ones.
const BUSY_START_COUNT: usize = 8;

#[derive(Clone, Debug, Default)]
pub struct HostState {
    pub failure_domain: String,
    pub server_count: usize,
    /// Those of its servers that the new one should not fail with.
    pub peer_count: usize,
    /// Those of its servers that do not run yet.
    pub start_count: usize,
    /// Its disk, its clock, or its link to the object store or from the gateways, keeps failing.
    pub has_lasting_fault: bool,
    /// The server is leaving this host, or competes with one on it.
    pub is_avoided: bool,
    /// Any other current or recent fault. Overload can be its cause.
    pub has_recent_fault: bool,
    pub lacks_memory: bool,
}

impl HostState {
    /// The lowest is the best.
    fn get_rank(&self, peer_domains: &[String], counts_recent_fault: bool) -> impl Ord + use<> {
        let has_recent_fault = self.has_recent_fault && counts_recent_fault;
        let defects = (self.has_lasting_fault, self.is_avoided, has_recent_fault, self.lacks_memory);
        let load = (self.peer_count, self.server_count + self.start_count);
        compute_rank(defects, &self.failure_domain, peer_domains.iter().map(String::as_str), load)
    }
}

/// Puts the best host first, and keeps the order of equal ones.
///
/// A recent fault counts only while the best host has few starts. Otherwise all servers of a lost host would go to the one
/// host that has had no fault, and overload it. A start counts as a second server, which spreads them further.
pub fn sort_hosts<N>(hosts: &mut [(N, HostState)], peer_domains: &[String]) {
    hosts.sort_by_key(|(_, host)| host.get_rank(peer_domains, true));
    if hosts.first().is_some_and(|(_, host)| host.start_count >= BUSY_START_COUNT) {
        hosts.sort_by_key(|(_, host)| host.get_rank(peer_domains, false));
    }
}
