//! Finds out whether clients reach a host that the controllers do not.

use std::time::Duration;

use branchline_metadata::records::{NodeRecord, NodeRole};
use branchline_node::ProbePeer;
use branchline_rpc::RpcClient;
use branchline_rpc::calls::gateway::{HostPath, ProbeHostPath};
use branchline_types::NodeName;
use futures::future::join_all;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep};

use super::{OVERLAP, OVERLAPPING_PROBE_COUNT, PROBE_TIMEOUT, list_reachable_nodes};
use crate::controller::Controller;

/// A gateway's probe fails after 500 ms. If its reply takes no longer than this, the probe was open throughout `OVERLAP`.
const MAX_FAILED_PROBE_DURATION: Duration = Duration::from_millis(650);

/// Returns the best path from any of `gateways`, or `None` if none answers.
async fn probe_path(rpc: &RpcClient, gateways: &[NodeRecord], host: &NodeName) -> Option<HostPath> {
    let call = ProbeHostPath { node: host.clone() };
    let calls = gateways.iter().map(|gateway| rpc.send_call(&gateway.control_address, &call, PROBE_TIMEOUT));
    join_all(calls).await.into_iter().flatten().max()
}

pub fn start_path_probe(controller: &Controller, host: &NodeName) -> impl Future<Output = Option<HostPath>> + use<> {
    controller.observations.host_paths.start_probe(host.clone(), || {
        let gateways = list_reachable_nodes(controller, NodeRole::Gateway);
        let (rpc, host) = (controller.context.rpc.clone(), host.clone());
        async move { probe_path(&rpc, &gateways, &host).await }
    })
}

/// Tells whether the agent on `host` repeatedly answers a log server while the gateways' probes are open, and time out.
pub async fn is_ignoring_gateways(controller: &Controller, host: &NodeName) -> bool {
    let relay = list_reachable_nodes(controller, NodeRole::LogServer).choose(&mut rand::rng()).cloned();
    let Some((relay, agent)) = relay.zip(controller.nodes.get_record(host)) else { return false };
    let (rpc, gateways) = (controller.context.rpc.clone(), list_reachable_nodes(controller, NodeRole::Gateway));
    let compare_paths = || async move {
        let call = ProbePeer { control_address: agent.control_address.clone() };
        for _ in 0..OVERLAPPING_PROBE_COUNT {
            let start_time = Instant::now();
            let probe_from_relay = async {
                sleep(OVERLAP.start).await;
                rpc.send_call(&relay.control_address, &call, PROBE_TIMEOUT).await.is_ok()
                    && start_time.elapsed() <= OVERLAP.end
            };
            let results = tokio::join!(probe_path(&rpc, &gateways, &agent.name), probe_from_relay);
            if results != (Some(HostPath::AcceptsConnections), true) || start_time.elapsed() > MAX_FAILED_PROBE_DURATION
            {
                return false;
            }
        }
        true
    };
    controller.observations.path_comparisons.start_probe(host.clone(), compare_paths).await
}
