//! Decides between two log servers' clocks that disagree, when no further log server answers.

use std::time::Duration;

use branchline_metadata::records::NodeRecord;
use branchline_rpc::calls::ProbeNode;
use branchline_types::NodeName;
use futures::future::join_all;
use rand::seq::SliceRandom;

use super::LogClient;
use crate::clock::{BootTime, WallClock};

const MAX_CLOCK_COUNT: usize = 5;
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

impl LogClient {
    /// Returns the median clock of nodes outside the failure domains of `servers`, whose nodes can share their clocks.
    /// This node's own clock counts only if no other answers.
    pub(crate) async fn read_third_clock(&self, servers: &[NodeName]) -> Option<WallClock> {
        let context = self.get_context();
        let mut nodes = self.get_nodes().list_records(&());
        let domains: Vec<_> =
            nodes.iter().filter(|node| servers.contains(&node.name)).map(|node| node.failure_domain.clone()).collect();
        nodes.retain(|node| node.is_reachable && node.name != context.name && !domains.contains(&node.failure_domain));
        nodes.shuffle(&mut rand::rng());
        let read_clock = async |node: &NodeRecord| {
            let time = context.rpc.send_call(&node.control_address, &ProbeNode, PROBE_TIMEOUT).await.ok()?.time;
            Some(WallClock::from_reading(time, BootTime::now()))
        };
        let mut calls = Vec::new();
        for node in nodes.iter().take(MAX_CLOCK_COUNT) {
            calls.push(read_clock(node));
        }
        let mut clocks: Vec<_> = join_all(calls).await.into_iter().flatten().collect();
        clocks.sort_unstable();
        let own_clock = (!domains.contains(&context.failure_domain)).then(WallClock::read_local);
        clocks.get(clocks.len() / 2).copied().or(own_clock)
    }
}
