//! The time according to the whole cluster, so that one wrong clock cannot move the retention window.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use branchline_metadata::records::NodeRecord;
use branchline_types::{Error, NodeName, Result, Timestamp};
use parking_lot::Mutex;

/// The local clock is used while it is this close to the median of all clocks.
const MAX_LOCAL_DEVIATION: Duration = Duration::from_secs(1);
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(10);
/// This many clocks outvote a wrong one.
const MIN_CLOCK_COUNT: usize = 3;
const MAX_NAMED_NODES: usize = 10;

/// A node's clock, and when its reply arrived.
#[derive(Clone, Copy)]
struct Sample(Timestamp, Instant);

impl Sample {
    fn is_recent(self, now: Instant) -> bool {
        now - self.1 < MAX_SAMPLE_AGE
    }

    /// Returns a lower bound on the node's clock.
    fn estimate_clock(self, now: Instant) -> Timestamp {
        self.0 + (now - self.1)
    }
}

/// The nodes of one host share its clock, also if each has its default failure domain. A local cluster has only loopback
/// addresses, and each of its nodes stands for a host.
fn get_host(node: &NodeRecord) -> &str {
    let is_loopback = node.control_address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback());
    node.control_address.rsplit_once(':').filter(|_| !is_loopback).map_or(&node.name.0, |(host, _)| host)
}

#[derive(Default)]
pub struct ClusterClock {
    samples: Mutex<HashMap<NodeName, Sample>>,
    /// The start of the first probe that failed after each node's last answer.
    silence_starts: Mutex<HashMap<NodeName, Instant>>,
}

impl ClusterClock {
    pub fn record_sample(&self, node: NodeName, time: Timestamp) {
        self.silence_starts.lock().remove(&node);
        self.samples.lock().insert(node, Sample(time, Instant::now()));
    }

    /// The age of the last sample would also count a pause of this controller.
    pub fn record_failure(&self, node: NodeName, probe_timeout: Duration) {
        self.silence_starts.lock().entry(node).or_insert_with(|| Instant::now() - probe_timeout);
    }

    /// Returns how long this controller has probed `node` without an answer.
    pub fn get_silence_duration(&self, node: &NodeName) -> Duration {
        self.silence_starts.lock().get(node).map_or(Duration::ZERO, Instant::elapsed)
    }

    pub fn get_time(&self) -> Timestamp {
        let (mut samples, now): (Vec<_>, _) = (self.samples.lock().values().copied().collect(), Instant::now());
        // After a pause or in a partition, old samples are still better than the local clock alone.
        if samples.iter().filter(|sample| sample.is_recent(now)).count() >= MIN_CLOCK_COUNT {
            samples.retain(|sample| sample.is_recent(now));
        }
        let mut clocks: Vec<_> = samples.iter().map(|sample| sample.estimate_clock(now)).collect();
        clocks.sort_unstable();
        let local_time = Timestamp::now();
        match clocks.get(clocks.len().saturating_sub(1) / 2) {
            Some(&median) if !(median - MAX_LOCAL_DEVIATION..median + MAX_LOCAL_DEVIATION).contains(&local_time) => {
                median
            }
            _ => local_time,
        }
    }

    /// Returns the slowest clock, for decisions that destroy data. It is ahead only if every clock that answers is.
    ///
    /// Most of `nodes`, on two hosts if there are several, must have answered recently, or else nodes on three hosts and in three failure domains.
    pub fn get_slowest_time<'a>(&self, nodes: impl Iterator<Item = &'a NodeRecord>) -> Result<Timestamp> {
        let samples = self.samples.lock();
        let now = Instant::now();
        let (answering_nodes, silent_nodes): (Vec<_>, Vec<_>) =
            nodes.partition(|node| samples.get(&node.name).is_some_and(|sample| sample.is_recent(now)));
        let domains: HashSet<_> = answering_nodes.iter().map(|node| &node.failure_domain).collect();
        let hosts: HashSet<_> = answering_nodes.iter().map(|node| get_host(node)).collect();
        let has_second_clock = hosts.len() > 1 || silent_nodes.iter().all(|node| hosts.contains(get_host(node)));
        let has_majority = answering_nodes.len() > silent_nodes.len() && has_second_clock;
        if !has_majority && domains.len().min(hosts.len()) < MIN_CLOCK_COUNT {
            let names: Vec<_> = silent_nodes.iter().take(MAX_NAMED_NODES).map(|node| node.name.to_string()).collect();
            return Err(Error::unavailable(format!(
                "cleanup needs the clocks of most nodes on two hosts, or of hosts in {MIN_CLOCK_COUNT} failure domains, but {} of {} \
                 nodes do not answer ({}); start them, or run `branchline node remove NAME` for those that are gone",
                silent_nodes.len(),
                silent_nodes.len() + answering_nodes.len(),
                names.join(", ")
            )));
        }
        let clocks = answering_nodes.iter().map(|node| samples[&node.name].estimate_clock(now));
        Ok(clocks.fold(Timestamp::now(), Timestamp::min))
    }
}

#[cfg(test)]
mod tests {
    use branchline_metadata::records::NodeRole;

    use super::*;

    const DAY: Duration = Duration::from_secs(86_400);

    /// Nodes 0, 1 and so on have answered with `times`.
    fn build_clock(times: &[Timestamp]) -> ClusterClock {
        let clock = ClusterClock::default();
        for (index, time) in times.iter().enumerate() {
            clock.record_sample(NodeName(index.to_string()), *time);
        }
        clock
    }

    fn build_nodes(node_count: usize, domain_count: usize) -> Vec<NodeRecord> {
        let build_node = |index: usize| NodeRecord {
            name: NodeName(index.to_string()),
            role: NodeRole::PageServer,
            failure_domain: (index % domain_count).to_string(),
            control_address: String::new(),
            data_address: String::new(),
            is_reachable: true,
            is_draining: false,
            faults: Default::default(),
            resources: None,
            pool: Default::default(),
            version: String::new(),
            protocol_version: 0,
        };
        (0..node_count).map(build_node).collect()
    }

    #[test]
    fn remote_clock_jump_moves_neither_time() {
        let now = Timestamp::now();
        let clock = build_clock(&[now, now, now + 365 * DAY]);
        assert!(clock.get_time() < now + DAY);
        assert!(clock.get_slowest_time(build_nodes(3, 1).iter()).unwrap() < now + DAY);
    }

    #[test]
    fn local_clock_jump_moves_neither_time() {
        let true_time = Timestamp::now() - 365 * DAY;
        let clock = build_clock(&[true_time, true_time, Timestamp::now()]);
        assert!(clock.get_time() < true_time + DAY);
        assert!(clock.get_slowest_time(build_nodes(3, 1).iter()).unwrap() < true_time + DAY);
    }

    #[test]
    fn minority_of_clocks_allows_cleanup_only_from_three_failure_domains() {
        let clock = build_clock(&[Timestamp::now(); 3]);
        let message = clock.get_slowest_time(build_nodes(6, 2).iter()).unwrap_err().message;
        assert!(
            message.contains("3 of 6 nodes do not answer (3, 4, 5)") && message.contains("node remove"),
            "{message}"
        );
        clock.get_slowest_time(build_nodes(14, 3).iter()).unwrap();
    }

    #[test]
    fn nodes_of_one_host_count_as_one_clock() {
        let allows_cleanup = |hosts: [&str; 3]| {
            let mut nodes = build_nodes(12, 12);
            for (index, node) in nodes.iter_mut().enumerate() {
                node.control_address = format!("{}:{}", hosts[index % 3], 7000 + index);
            }
            build_clock(&[Timestamp::now(); 3]).get_slowest_time(nodes.iter()).is_ok()
        };
        let host_lists = [["10.0.0.1"; 3], ["a", "a", "b"], ["a", "b", "[fd00::1]"], ["127.0.0.1"; 3]];
        assert_eq!(host_lists.map(allows_cleanup), [false, false, true, true]);
    }

    #[test]
    fn host_with_most_nodes_is_no_majority_of_clocks() {
        let allows_cleanup = |hosts: [&str; 5]| {
            let mut nodes = build_nodes(5, 1);
            nodes.iter_mut().zip(hosts).for_each(|(node, host)| node.control_address = format!("{host}:7000"));
            build_clock(&[Timestamp::now(); 3]).get_slowest_time(nodes.iter()).is_ok()
        };
        let host_lists = [["a", "a", "a", "b", "c"], ["a", "a", "b", "c", "d"], ["a"; 5]];
        assert_eq!(host_lists.map(allows_cleanup), [false, true, true]);
    }
}
