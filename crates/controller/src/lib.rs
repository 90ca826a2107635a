//! The HTTP API, placement, healing and cleanup policy.
//!
//! A controller keeps no state of its own: every decision is an etcd transaction that requires the revisions it was
//! based on, so any number of controllers can serve the API at once. One of them, the leader, also executes the recorded
//! `operations` and runs the background reconcilers. Leadership only avoids duplicate work; safety never depends on it.
//! No commit or read passes through a controller.
//!
//! A restore shows how the modules fit together: `sources` selects the branch, `targets` resolves the time to a log
//! position, `branches` records the new branch and its pin in one transaction, `computes` assigns a server and waits for
//! it, and `endpoints` moves the route and fences the old one.
//!
//! The top-level modules import each other without a cycle, which `branchline/tests/layering.rs` checks. From the bottom up:
//!
//! 1. Records, and decisions without I/O: `api`, `records`, `limits`, `liveness`.
//! 2. `controller`, the shared state. The types of its fields are all from the first layer.
//! 3. Look-ups and single steps: `names`, `request`, `first_shard`, `placement`, `observer`, `computes`, `targets`.
//! 4. Commands: `swap`, `branches`, `databases`, `endpoint_transfer`, `endpoints`, `restore`.
//! 5. Their callers: `operations`, `reconcile`, `http`.

mod access_rules;
pub mod api;
mod audit;
mod audit_uploads;
mod branches;
mod clock;
mod computes;
mod controller;
mod database_deletion;
mod databases;
mod departing_connections;
mod dependencies;
mod dependency_checks;
mod drain_progress;
mod drain_swaps;
mod endpoint_definitions;
mod endpoint_lag;
mod endpoint_transfer;
mod endpoints;
mod events;
mod first_shard;
mod following_endpoints;
mod history;
mod host_ranking;
mod http;
mod imports;
mod job_cancellation;
mod jobs;
mod later_drops;
mod limits;
mod liveness;
mod names;
mod needed_recoveries;
mod nodes;
mod observer;
mod operation_records;
mod operations;
mod passwords;
mod placement;
mod preconditions;
mod production_history;
mod purpose;
mod reassigned_names;
mod rebalancing;
mod recent_faults;
mod reconcile;
mod records;
mod release;
mod replicas;
mod request;
mod request_attempt;
mod reservations;
mod resources;
mod restore;
mod reversals;
mod route_fence;
mod scheduled_jobs;
mod schema_diff;
mod server_logs;
mod servers;
mod shard_handover;
mod sources;
mod splits;
mod standbys;
mod storage_size;
mod subscriptions;
mod swap;
mod table_restores;
mod targets;
mod template_records;
mod templates;
mod test_branches;
mod time_barrier;
mod token_limits;
mod tokens;
mod uris;
mod usage;
mod verification;
mod views;
mod writes_history;

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;

use branchline_metadata_backup::{UploadTrigger, back_up_metadata, claim_metadata};
use branchline_node::{Listeners, NodeContext};
use branchline_rpc::RpcRouter;
use branchline_rpc::calls::controller::EnsureCompute;
use branchline_types::{BranchId, Error, Result};
use serde::Deserialize;

use crate::controller::Controller;

#[derive(Clone, Debug, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// File that holds the API token with all permissions
    #[arg(long, default_value_os_t = Config::default().token_file)]
    pub token_file: PathBuf,
    /// How long a node may fail its probes before its work moves elsewhere
    #[arg(long, default_value_t = Config::default().failure_timeout_millis)]
    pub failure_timeout_millis: u64,
    /// How long a test branch's server runs without connections
    #[arg(long, default_value_t = Config::default().idle_timeout_seconds)]
    pub idle_timeout_seconds: u64,
    /// Servers that one compute agent may run; test branches may use 90% of them
    #[arg(long, default_value_t = Config::default().max_computes_per_agent)]
    pub max_computes_per_agent: usize,
    /// How long production's servers must be spread unevenly before swaps even them out
    #[arg(long, default_value_t = Config::default().rebalance_delay_seconds)]
    pub rebalance_delay_seconds: u64,
    /// Logical size above which a shard is split, in MB
    #[arg(long, default_value_t = Config::default().max_shard_mb)]
    pub max_shard_mb: u64,
    /// Rate at which a server loads uncompressed pages over the network, in MB/s, for the expected time to full speed
    #[arg(long, default_value_t = Config::default().warming_mb_per_second)]
    pub warming_mb_per_second: NonZeroU64,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            token_file: "/etc/branchline/api-token".into(),
            failure_timeout_millis: 1500,
            idle_timeout_seconds: 300,
            max_computes_per_agent: 250,
            rebalance_delay_seconds: 120,
            max_shard_mb: 512 << 10,
            warming_mb_per_second: const { NonZeroU64::new(500).unwrap() },
        }
    }
}

/// Shorter than the gateways' timeout of `EnsureCompute`, so that their clients get its error.
const ENSURE_COMPUTE_TIMEOUT: Duration = Duration::from_secs(25);

/// A start that waits for storage can outlast a client's login before it reports a failure.
fn describe_slow_start(controller: &Controller, branch: BranchId) -> Error {
    let compute = controller.computes.get_record(&branch);
    let node = compute.and_then(|compute| controller.nodes.get_record(&compute.get_primary().node));
    let faults = node.iter().flat_map(|node| node.faults.iter().map(|fault| format!("; {}: {fault}", node.name)));
    Error::unavailable(format!("the branch's server is still starting{}", faults.collect::<String>()))
}

pub async fn run_service(context: NodeContext, listeners: Listeners, config: Config) -> Result<()> {
    drop(listeners.data);
    claim_metadata(&context.metadata, &context.objects).await?;
    let controller = Controller::start(context.clone(), config).await?;
    let calls = RpcRouter::new(controller.clone()).add_handler(|controller, EnsureCompute { branch }| async move {
        computes::assign_compute(&controller, branch, placement::Priority::TestBranch).await?;
        let start = tokio::time::timeout(ENSURE_COMPUTE_TIMEOUT, computes::wait_for_compute(&controller, branch)).await;
        Ok(start.map_err(|_| describe_slow_start(&controller, branch))??.address)
    });
    let routes = http::build_routes(controller.clone())?.merge(calls.into_routes(&context.cluster_secret));
    let serve_requests = async {
        // A request records the time, so one wrong clock must not decide it. A new cluster has no other clocks.
        if !controller.nodes.list_records(&()).is_empty() {
            controller.wait_for_clocks().await.ok();
        }
        context.serve_control(listeners.control, routes).await
    };
    tokio::select! {
        result = serve_requests => result,
        never = controller.reservations.follow_computes(&controller.computes) => match never {},
        never = controller.recent_faults.follow_nodes(&controller.nodes) => match never {},
        never = controller.recent_faults.follow_statuses(&controller.compute_statuses) => match never {},
        never = back_up_metadata(&context.metadata, &context.objects, UploadTrigger::EachChange) => match never {},
        never = reconcile::run_reconcilers(controller.clone()) => match never {},
    }
}
