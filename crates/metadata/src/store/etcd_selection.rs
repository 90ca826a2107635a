//! Selects the member of etcd that receives requests, and abandons the requests that it will not answer.
//!
//! etcd never answers a write that it has passed to a leader which is then lost. Early releases of 3.4 also stall all reads
//! of a member for 7 s after some elections. Slowness alone abandons nothing, because that slows the probes of every member.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::{Mutex, watch};
use tokio::time::{sleep, timeout};

/// While a request has waited this long, the members are probed at this interval.
const PROBE_INTERVAL: Duration = Duration::from_millis(300);
/// The selected member is stalled if its probe takes this much longer than twice the time of another member's.
const STALL_MARGIN: Duration = Duration::from_millis(500);
/// A request that has survived an election gets this long for its reply.
const GRACE_PERIOD: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Default)]
struct Selection {
    member_index: usize,
    /// The highest of any reply, or 0.
    raft_term: u64,
}

pub(super) struct MemberSelector {
    member_count: usize,
    /// Its receivers are notified only of elections and stalls.
    selection: watch::Sender<Selection>,
    probe_lock: Mutex<()>,
}

impl MemberSelector {
    pub fn new(member_count: usize) -> Self {
        Self { member_count, selection: watch::Sender::default(), probe_lock: Mutex::default() }
    }

    pub fn get_member_index(&self) -> usize {
        self.selection.borrow().member_index
    }

    pub fn record_failure(&self, member_index: usize) {
        self.selection.send_if_modified(|selection| {
            if selection.member_index == member_index {
                selection.member_index = (member_index + 1) % self.member_count;
            }
            false
        });
    }

    pub fn record_reply(&self, raft_term: u64) {
        self.selection.send_if_modified(|selection| {
            let previous_term = selection.raft_term;
            selection.raft_term = previous_term.max(raft_term);
            (1..raft_term).contains(&previous_term)
        });
    }

    async fn probe_members<F: Future<Output = bool>>(&self, probe_member: impl Fn(usize) -> F) {
        let (selected_index, start_time) = (self.get_member_index(), tokio::time::Instant::now());
        let start_probe = |index| {
            let probe = probe_member(index);
            async move { probe.await.then_some(index) }
        };
        let probes: FuturesUnordered<_> = (0..self.member_count).map(start_probe).collect();
        let mut replies = probes.filter_map(std::future::ready);
        let Some(first_index) = replies.next().await.filter(|index| *index != selected_index) else { return };
        let selected_reply = replies.any(|index| std::future::ready(index == selected_index));
        if timeout(start_time.elapsed() + STALL_MARGIN, selected_reply).await.is_err() {
            self.selection.send_modify(|selection| selection.member_index = first_index);
        }
    }

    /// Returns once a request that began with this call should be abandoned. `probe_member` sends a linearizable read to a
    /// member, records the reply, and returns whether there was one.
    pub async fn wait_for_abandonment<F: Future<Output = bool>>(&self, probe_member: impl Fn(usize) -> F) {
        let mut selection = self.selection.subscribe();
        let run_probes = async {
            sleep(PROBE_INTERVAL).await;
            let _guard = self.probe_lock.lock().await;
            loop {
                tokio::join!(self.probe_members(&probe_member), sleep(PROBE_INTERVAL));
            }
        };
        tokio::select! {
            _ = selection.changed() => sleep(GRACE_PERIOD).await,
            () = run_probes, if self.member_count > 1 => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each member answers after its delay, in `raft_term`. Returns whether a request is abandoned, and the selected member.
    async fn simulate_request(delays_millis: [u64; 3], raft_term: u64) -> (bool, usize) {
        let selector = MemberSelector::new(delays_millis.len());
        selector.record_reply(1);
        let probe_member = async |index: usize| {
            sleep(Duration::from_millis(delays_millis[index])).await;
            selector.record_reply(raft_term);
            true
        };
        let result = timeout(Duration::from_secs(5), selector.wait_for_abandonment(&probe_member)).await;
        (result.is_ok(), selector.get_member_index())
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_election_or_a_stalled_member_abandons_a_request() {
        assert_eq!(simulate_request([1, 1, 1], 1).await, (false, 0));
        assert_eq!(simulate_request([2500, 2000, 3000], 1).await, (false, 0));
        assert_eq!(simulate_request([1, 7000, 7000], 1).await, (false, 0));
        assert_eq!(simulate_request([1500, 1500, 7000], 2).await, (true, 0));
        assert_eq!(simulate_request([7000, 7000, 1], 1).await, (true, 2));
    }
}
