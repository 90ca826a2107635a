//! The compute agent: it runs the PostgreSQL servers that controllers assign to one host.
//!
//! For each `ComputeRecord` that names this node, the agent takes over the branch's log, builds a data directory from
//! the page servers' state at the log's end, and runs stock PostgreSQL in it with the shim. It guarantees that:
//!
//! - Local state never outlives a postmaster. Every start, also after a crash, begins from the log.
//! - PostgreSQL does not outlive the agent, and stops answering when the log writer's lease lapses.
//! - A running server keeps serving while etcd and the controllers are unreachable.
//!
//! Modules import only lower layers. From the top, they are the call handlers, `agent`, `supervisor`, `compute`,
//! `standby`, `primary`, `server_factory`, `server`, and the services that those use, such as `records`.
//!
//! ```no_run
//! # use branchline_node::{Listeners, NodeContext};
//! # async fn run_node(context: NodeContext, listeners: Listeners) -> branchline_types::Result<()> {
//! // Returns after SIGTERM, once every server has stopped cleanly.
//! branchline_compute_agent::run_service(context, listeners, branchline_compute_agent::Config::default()).await
//! # }
//! ```

mod admin;
mod agent;
mod archiving;
mod backpressure;
mod branch_metrics;
mod branch_password;
mod cache_memory;
mod calls;
mod catalog_lease;
mod compute;
mod config;
mod confinement;
mod cpu_shares;
mod cpu_utilization;
mod credentials;
mod dependencies;
mod directory;
mod directory_entries;
mod duties;
mod endpoint_state;
mod events;
mod failed_disk;
mod fast_shutdown;
mod handover;
mod hot_set;
mod huge_pages;
mod hung_processes;
mod idleness;
mod ignored_settings;
mod import;
mod initialize;
mod installation;
mod isolation;
mod jobs;
mod metrics;
mod monitor;
mod owner_role;
mod pacer;
mod pending_settings;
mod poll_timer;
mod postmaster;
mod primary;
mod processes;
mod replica_horizon;
mod replica_protocol;
mod replica_service;
mod required_settings;
mod retirement;
mod retransmission;
mod role;
mod scheduled_jobs;
mod schema_diff;
mod segment_reader;
mod server;
mod server_factory;
mod server_logs;
mod settings;
mod slots;
mod socket_filter;
mod spawn;
mod standby;
mod start_progress;
mod start_queue;
mod state_limits;
mod state_prefetch;
mod statement_statistics;
mod status;
mod stopwatch;
mod storage_limit;
mod storage_probes;
mod streamed_timelines;
mod subscriptions;
mod superuser_password;
mod supervisor;
mod switchover;
mod table_names;
mod tls;
mod trial_server;
mod unlogged;
mod wal_buffer;
mod wal_repair;
mod wal_service;
mod wal_setup;
mod writer;

use branchline_cluster_client::{self as cluster_client, blocking, records, routes};
use branchline_node::{Listeners, NodeContext};
use branchline_types::Result;
use tokio::signal::unix::{SignalKind, signal};

use crate::agent::Agent;
pub use crate::config::Config;
pub use crate::idleness::build_idle_stop;
pub use crate::isolation::PortRange;
pub use crate::status::StatusPublisher;
pub use crate::storage_probes::StorageProbes;

/// Runs the agent until SIGTERM or SIGINT, then stops its servers cleanly. They start again with the agent.
pub async fn run_service(mut context: NodeContext, listeners: Listeners, config: Config) -> Result<()> {
    context.health.pool = config.pool;
    let mut terminations = signal(SignalKind::terminate())?;
    let mut interrupts = signal(SignalKind::interrupt())?;
    let Listeners { control, data } = listeners;
    let listen_address = data.local_addr()?.ip();
    let data = branchline_node::start_listening(data)?;
    let checkpoint_interval = config.get_import_checkpoint_interval();
    let agent = tokio::select! {
        agent = Agent::start(context.clone(), listen_address, config) => agent?,
        _ = terminations.recv() => return Ok(()),
        _ = interrupts.recv() => return Ok(()),
    };
    branch_metrics::register_branch_metrics(&agent);
    let run_computes = async {
        tokio::select! {
            () = agent.follow_assignments() => {}
            _ = terminations.recv() => {}
            _ = interrupts.recv() => {}
        }
        context.health.report_stop();
        agent.stop_computes().await;
    };
    tokio::select! {
        result = context.serve_control(control, calls::build_routes(&agent).merge(import::build_routes(&agent))) => result,
        Err(error) = branchline_import::follow_imports(&agent.cluster, checkpoint_interval) => Err(error),
        never = agent.storage_probes.run_probes(|| agent.list_databases()) => match never {},
        never = agent.cluster.routes.ping_owners(context.issue_node_credential(), agent.track_page_reads()) => match never {},
        never = dependencies::publish_host_versions(&agent.servers) => match never {},
        never = replica_service::serve_replicas(&agent, data) => match never {},
        () = run_computes => Ok(()),
    }
}
