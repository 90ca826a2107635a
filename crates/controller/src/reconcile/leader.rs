//! Elects the controller that runs the operations and reconcilers. It compares no clocks: a leader is dead once its
//! record's revision has stopped changing. A controller that reaches more nodes than the leader does takes over too, and so
//! does one that reaches as many and the object store, which restores need.

use std::cmp::Ordering;
use std::collections::HashSet;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use branchline_metadata::records::{LeaderRecord, NodeFault};
use branchline_metadata::{Revision, Transaction};
use branchline_types::{NodeName, Result};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::resends::commit_with_resends;
use crate::controller::Controller;

const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
const LEADER_TIMEOUT: Duration = Duration::from_secs(2);
/// Applies to a leader that also fails this controller's probes. Every restore waits for its successor.
const UNREACHABLE_LEADER_TIMEOUT: Duration = Duration::from_secs(1);
/// Controllers notice the start and the end of a shared outage at different times.
const OBJECT_STORE_FAULT_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Leadership {
    renewed_at: Mutex<Option<Instant>>,
    /// A term lasts until etcd names another leader, and so outlasts an outage of etcd.
    is_in_term: watch::Sender<bool>,
    /// The nodes that answered the last probe of this controller.
    reached_nodes: Mutex<HashSet<NodeName>>,
    /// As of the last election that etcd answered.
    leader: Mutex<Option<NodeName>>,
}

impl Leadership {
    pub fn is_leader(&self) -> bool {
        self.renewed_at.lock().is_some_and(|renewed_at| renewed_at.elapsed() < LEADER_TIMEOUT)
    }

    /// Starts `work` at the start of each of this controller's terms, and drops it at the end.
    pub async fn run_in_each_term<F: Future<Output = Infallible>>(&self, work: impl Fn() -> F) -> Infallible {
        let mut receiver = self.is_in_term.subscribe();
        loop {
            receiver.wait_for(|is_in_term| *is_in_term).await.expect("self owns the sender");
            tokio::select! {
                never = work() => return never,
                _ = receiver.wait_for(|is_in_term| !is_in_term) => {}
            }
        }
    }

    pub fn record_probe(&self, node: &NodeName, is_reached: bool) {
        let mut reached_nodes = self.reached_nodes.lock();
        _ = if is_reached { reached_nodes.insert(node.clone()) } else { reached_nodes.remove(node) };
    }

    /// Returns how long this controller's advantage over the leader must last, if it has one.
    ///
    /// The records hold the leader's probes. The comparison is strict, so a deposed leader does not take over again.
    fn find_takeover_delay(&self, controller: &Controller) -> Option<Duration> {
        let nodes = controller.nodes.list_records(&());
        let (reached_nodes, leader) = (self.reached_nodes.lock(), self.leader.lock());
        let own_count = nodes.iter().filter(|node| reached_nodes.contains(&node.name)).count();
        let leader_count = nodes.iter().filter(|node| node.is_reachable).count();
        let leader = nodes.iter().find(|node| Some(&node.name) == leader.as_ref());
        let has_only_link = leader.is_some_and(|leader| leader.faults.contains(&NodeFault::ObjectStoreUnreachable))
            && !controller.context.health.is_object_store_unreachable();
        match own_count.cmp(&leader_count) {
            Ordering::Greater => Some(LEADER_TIMEOUT),
            Ordering::Equal => has_only_link.then_some(OBJECT_STORE_FAULT_TIMEOUT),
            Ordering::Less => None,
        }
    }

    pub async fn run_election(&self, controller: &Controller) -> Infallible {
        let mut last_change = (0, Instant::now());
        let mut better_since = None;
        loop {
            let delay = self.find_takeover_delay(controller);
            better_since = delay.map(|_| better_since.unwrap_or_else(Instant::now));
            let should_depose = better_since.zip(delay).is_some_and(|(time, delay)| time.elapsed() >= delay);
            if let Err(error) = self.claim_leadership(controller, &mut last_change, should_depose).await {
                tracing::debug!(%error, "the leader election cannot reach etcd");
            }
            tokio::time::sleep(RENEWAL_INTERVAL).await;
        }
    }

    async fn claim_leadership(
        &self,
        controller: &Controller,
        last_change: &mut (Revision, Instant),
        should_depose: bool,
    ) -> Result<()> {
        let started_at = Instant::now();
        let current = controller.metadata.get_record::<LeaderRecord>(&()).await?;
        *self.leader.lock() = current.as_ref().map(|leader| leader.controller.clone());
        if let Some(leader) = current.as_ref().filter(|leader| leader.controller != controller.context.name) {
            *self.renewed_at.lock() = None;
            self.is_in_term.send_replace(false);
            if leader.revision != last_change.0 {
                *last_change = (leader.revision, Instant::now());
            }
            let is_reached = self.reached_nodes.lock().contains(&leader.controller);
            let timeout = if is_reached { LEADER_TIMEOUT } else { UNREACHABLE_LEADER_TIMEOUT };
            if last_change.1.elapsed() < timeout && !should_depose {
                return Ok(());
            }
        }
        let claim = LeaderRecord { controller: controller.context.name.clone() };
        let transaction = Transaction::new().require_current(&(), current.as_ref()).put_record(&claim);
        let is_elected = commit_with_resends(&controller.metadata, transaction).await?.is_some();
        *self.renewed_at.lock() = is_elected.then_some(started_at);
        self.is_in_term.send_if_modified(|is_in_term| is_elected && !std::mem::replace(is_in_term, true));
        Ok(())
    }
}
