//! The time according to the whole cluster, so that one wrong clock cannot move the retention window.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use branchline_metadata::records::{NodeRecord, NodeRole};
use branchline_types::{Error, NodeName, Result, Timestamp};
use parking_lot::Mutex;

/// The local clock is used while it is this close to the cluster's time.
const MAX_LOCAL_DEVIATION: Duration = Duration::from_secs(1);
/// Two correct clocks differ by up to 2 s, and a sample lags by its reply's delay.
const MAX_CLOCK_DIFFERENCE: Duration = Duration::from_secs(3);
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(10);
/// This many clocks outvote a wrong one.
const MIN_CLOCK_COUNT: usize = 3;
const MAX_NAMED_NODES: usize = 10;

/// A node's clock, and when its reply arrived.
struct Sample {
    time: Timestamp,
    received_at: Instant,
    host: String,
    is_log_server: bool,
}

impl Sample {
    fn is_recent(&self, now: Instant) -> bool {
        now - self.received_at < MAX_SAMPLE_AGE
    }

    /// Returns a lower bound on the node's clock.
    fn estimate_clock(&self, now: Instant) -> Timestamp {
        self.time + (now - self.received_at)
    }
}

/// The nodes of one host share its clock, also if each has its default failure domain. A local cluster has only loopback
/// addresses, and each of its nodes stands for a host.
fn get_host(node: &NodeRecord) -> &str {
    let is_loopback = node.control_address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback());
    node.control_address.rsplit_once(':').filter(|_| !is_loopback).map_or(&node.name.0, |(host, _)| host)
}

fn get_lower_median(mut times: Vec<Timestamp>) -> Option<Timestamp> {
    times.sort_unstable();
    times.get(times.len().saturating_sub(1) / 2).copied()
}

/// Returns one clock for each host of `samples`, from the host's recent samples if it has any.
fn estimate_host_clocks<'a>(samples: impl Iterator<Item = &'a Sample>, now: Instant) -> BTreeMap<&'a str, Timestamp> {
    let mut hosts: BTreeMap<_, (Vec<_>, Vec<_>)> = BTreeMap::new();
    for sample in samples {
        let (recent_times, old_times) = hosts.entry(sample.host.as_str()).or_default();
        if sample.is_recent(now) { recent_times } else { old_times }.push(sample.estimate_clock(now));
    }
    let estimate_host = |(host, (recent_times, old_times))| {
        Some((host, get_lower_median(recent_times).or_else(|| get_lower_median(old_times))?))
    };
    hosts.into_iter().filter_map(estimate_host).collect()
}

/// Returns the median of `clocks`, if more than half of them are within `MAX_CLOCK_DIFFERENCE` of it.
fn find_majority_time(clocks: &BTreeMap<&str, Timestamp>) -> Option<Timestamp> {
    let median = get_lower_median(clocks.values().copied().collect())?;
    let range = median - MAX_CLOCK_DIFFERENCE..=median + MAX_CLOCK_DIFFERENCE;
    (2 * clocks.values().filter(|time| range.contains(time)).count() > clocks.len()).then_some(median)
}

/// Returns the time on which most hosts agree. Each host has one vote, however many nodes it runs.
fn find_agreed_time(samples: &HashMap<NodeName, Sample>, now: Instant) -> Option<Timestamp> {
    let recent_clocks = estimate_host_clocks(samples.values().filter(|sample| sample.is_recent(now)), now);
    // The old samples of silent hosts break a tie, and outvote the only host that answers after a pause or in a partition.
    find_majority_time(&recent_clocks)
        .filter(|_| recent_clocks.len() > 1)
        .or_else(|| find_majority_time(&estimate_host_clocks(samples.values(), now)))
}

/// Returns the time for hosts without a majority. Most log servers' clocks are assumed to be right. A tie gives the earlier
/// clock, because a stored time in the future would extend a token's lifetime, or block a new branch's commits.
fn estimate_disputed_time(samples: &HashMap<NodeName, Sample>, now: Instant) -> Option<Timestamp> {
    let log_samples = samples.values().filter(|sample| sample.is_log_server);
    let log_times: Vec<_> = log_samples.map(|sample| sample.estimate_clock(now)).collect();
    get_lower_median(match log_times.len() {
        0 | 1 => estimate_host_clocks(samples.values(), now).into_values().collect(),
        _ => log_times,
    })
}

#[derive(Default)]
pub struct ClusterClock {
    samples: Mutex<HashMap<NodeName, Sample>>,
    /// The start of the first probe that failed after each node's last answer.
    silence_starts: Mutex<HashMap<NodeName, Instant>>,
}

impl ClusterClock {
    pub fn record_sample(&self, node: &NodeRecord, time: Timestamp) {
        self.silence_starts.lock().remove(&node.name);
        let (host, is_log_server) = (get_host(node).to_owned(), node.role == NodeRole::LogServer);
        let sample = Sample { time, received_at: Instant::now(), host, is_log_server };
        self.samples.lock().insert(node.name.clone(), sample);
    }

    /// Deletes the samples of removed nodes, which must not vote.
    pub fn retain_samples<'a>(&self, nodes: impl Iterator<Item = &'a NodeRecord>) {
        let names: HashSet<_> = nodes.map(|node| &node.name).collect();
        self.samples.lock().retain(|name, _| names.contains(name));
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
        let (samples, now, local_time) = (self.samples.lock(), Instant::now(), Timestamp::now());
        find_agreed_time(&samples, now)
            .or_else(|| estimate_disputed_time(&samples, now))
            .filter(|&time| !(time - MAX_LOCAL_DEVIATION..time + MAX_LOCAL_DEVIATION).contains(&local_time))
            .unwrap_or(local_time)
    }

    /// Fails unless most hosts agree on the result of [`Self::get_time`].
    pub fn require_agreement(&self) -> Result<()> {
        let (samples, now) = (self.samples.lock(), Instant::now());
        if find_agreed_time(&samples, now).is_some() {
            return Ok(());
        }
        let clocks = estimate_host_clocks(samples.values(), now);
        let clocks: Vec<_> =
            clocks.iter().take(MAX_NAMED_NODES).map(|(host, time)| format!("{host}: {time}")).collect();
        Err(Error::unavailable(format!(
            "no majority of the hosts' clocks agrees within {MAX_CLOCK_DIFFERENCE:?} ({}); correct the wrong clock, or run \
             `branchline node remove NAME` for the nodes of a host that is gone",
            clocks.join(", ")
        )))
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
    use super::*;

    const DAY: Duration = Duration::from_secs(86_400);

    /// Nodes 0, 1 and so on have answered with `times`.
    fn build_clock(times: &[Timestamp]) -> ClusterClock {
        let clock = ClusterClock::default();
        for (node, time) in build_nodes(times.len(), 1).iter().zip(times) {
            clock.record_sample(node, *time);
        }
        clock
    }

    /// Each entry is a node's host, its role and its clock's offset in days. The samples of `silent_hosts` are old.
    fn build_host_clock(entries: &[(&str, NodeRole, i32)], silent_hosts: &[&str]) -> ClusterClock {
        let clock = ClusterClock::default();
        for (node, &(host, role, days)) in build_nodes(entries.len(), 1).into_iter().zip(entries) {
            let offset = days.unsigned_abs() * DAY;
            let time = if days < 0 { Timestamp::now() - offset } else { Timestamp::now() + offset };
            clock.record_sample(&NodeRecord { role, control_address: format!("{host}:7000"), ..node }, time);
        }
        for sample in clock.samples.lock().values_mut().filter(|sample| silent_hosts.contains(&sample.host.as_str())) {
            (sample.time, sample.received_at) = (sample.time - MAX_SAMPLE_AGE, sample.received_at - MAX_SAMPLE_AGE);
        }
        clock
    }

    /// Returns the offset of the cluster's time in days, and whether most hosts agree on it.
    fn get_decision(clock: &ClusterClock) -> (i64, bool) {
        let offset_days = (clock.get_time().0 - Timestamp::now().0) as f64 / DAY.as_micros() as f64;
        (offset_days.round() as i64, clock.require_agreement().is_ok())
    }

    #[test]
    fn each_host_has_one_vote() {
        for days in [-2, 60] {
            let mut entries = vec![("a", NodeRole::LogServer, days); 5];
            entries.extend([("b", NodeRole::LogServer, 0), ("c", NodeRole::LogServer, 0)]);
            for silent_hosts in [&[][..], &["a"], &["c"], &["b", "c"]] {
                assert_eq!(
                    get_decision(&build_host_clock(&entries, silent_hosts)),
                    (0, true),
                    "{days} {silent_hosts:?}"
                );
            }
        }
    }

    #[test]
    fn one_host_and_two_equal_clocks_are_a_majority() {
        for hosts in [["a", "a"], ["a", "b"]] {
            let entries = hosts.map(|host| (host, NodeRole::LogServer, 0));
            assert_eq!(get_decision(&build_host_clock(&entries, &[])), (0, true), "{hosts:?}");
        }
    }

    #[test]
    fn two_different_clocks_give_the_log_servers_time_or_the_earlier_one_without_agreement() {
        for (days, log_server_count, expected_days) in [(-2, 2, 0), (60, 2, 0), (-2, 1, -2), (60, 1, 0), (60, 0, 0)] {
            let mut entries = vec![("a", NodeRole::Gateway, days); 5];
            entries.extend([("a", NodeRole::LogServer, days), ("b", NodeRole::Gateway, 0)]);
            entries.extend(vec![("b", NodeRole::LogServer, 0); log_server_count]);
            let decision = get_decision(&build_host_clock(&entries, &[]));
            assert_eq!(decision, (expected_days, false), "{days} {log_server_count}");
        }
    }

    #[test]
    fn removed_node_has_no_vote() {
        let clock = build_host_clock(&[("a", NodeRole::Gateway, 0), ("b", NodeRole::Gateway, -2)], &["b"]);
        assert_eq!(get_decision(&clock), (-2, false));
        clock.retain_samples(build_nodes(1, 1).iter());
        assert_eq!(get_decision(&clock), (0, true));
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
