//! The compute agent: it runs the PostgreSQL servers that controllers assign to one host.
//!
//! For each `ComputeRecord` that names this node, the agent takes over the branch's log, builds a data directory from
//! the page servers' state at the log's end, and runs stock PostgreSQL in it with the shim. It guarantees that:
//!
//! - Local state never outlives a postmaster. Every start, also after a crash, begins from the log.
//! - PostgreSQL does not outlive the agent, and stops answering when the log writer's lease lapses.
//! - A running server keeps serving while etcd and the controllers are unreachable.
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
mod cache_memory;
mod calls;
mod compute;
mod credentials;
mod directory;
mod directory_entries;
mod duties;
mod endpoint_state;
mod handover;
mod hot_set;
mod huge_pages;
mod hung_processes;
mod ignored_settings;
mod import;
mod initialize;
mod installation;
mod isolation;
mod local_versions;
mod metrics;
mod monitor;
mod owner_role;
mod postmaster;
mod primary;
mod retirement;
mod role;
mod routes;
mod segment_reader;
mod server;
mod server_logs;
mod settings;
mod slots;
mod socket_filter;
mod standby;
mod start_queue;
mod status;
mod stopwatch;
mod storage_probes;
mod subscriptions;
mod switchover;
mod tls;
mod trial_server;
mod unlogged;
mod wal_service;
mod wal_setup;
mod writer;

use std::path::PathBuf;

use branchline_node::{Listeners, NodeContext};
use branchline_types::{Error, Result};
use serde::Deserialize;
use tokio::signal::unix::{SignalKind, signal};

use crate::agent::Agent;
pub use crate::isolation::PortRange;
pub use crate::status::StatusPublisher;
pub use crate::storage_probes::StorageProbes;

#[derive(Clone, Debug, Default, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
#[group(id = "compute-agent")]
pub struct Config {
    /// Stock PostgreSQL 18 installation for servers that name none [default: the pinned release]
    #[arg(long, value_name = "DIRECTORY")]
    pub postgres_directory: Option<PathBuf>,
    /// Memory for the page caches of servers other than test branches; caches beyond it go to disk [default: a quarter of the memory]
    #[arg(long, value_name = "MEGABYTES")]
    pub cache_memory_megabytes: Option<u32>,
    /// Ports of the servers, one each and two during a swap [default: 7500-7999; any free port on loopback]
    #[arg(long, value_name = "FIRST-LAST")]
    pub server_ports: Option<PortRange>,
}

/// Runs the agent until SIGTERM or SIGINT, then stops its servers cleanly. They start again with the agent.
pub async fn run_service(context: NodeContext, listeners: Listeners, config: Config) -> Result<()> {
    let mut terminations = signal(SignalKind::terminate())?;
    let mut interrupts = signal(SignalKind::interrupt())?;
    let Listeners { control, data } = listeners;
    let listen_address = data.local_addr()?.ip();
    drop(data);
    let agent = tokio::select! {
        agent = Agent::start(context.clone(), listen_address, config) => agent?,
        _ = terminations.recv() => return Ok(()),
        _ = interrupts.recv() => return Ok(()),
    };
    metrics::register_branch_metrics(&agent);
    let run_computes = async {
        tokio::select! {
            () = agent.follow_assignments() => {}
            _ = terminations.recv() => {}
            _ = interrupts.recv() => {}
        }
        agent.stop_computes().await;
    };
    tokio::select! {
        result = context.serve_control(control, calls::build_routes(&agent).merge(import::build_routes(&agent))) => result,
        Err(error) = import::follow_imports(&agent) => Err(error),
        never = agent.storage_probes.run_probes(|| agent.list_databases()) => match never {},
        () = run_computes => Ok(()),
    }
}

async fn run_blocking<T: Send + 'static>(task: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(task).await.map_err(Error::internal)?
}
