//! The log server: it stores appends, serves readers, archives WAL and trims its journal.

mod appends;
mod archiver;
mod calls;
mod capacity;
mod connection;
mod decoded;
mod earlier_journal;
mod journal;
mod maintenance;
mod metrics;
mod reads;
mod redundancy;
mod segment;
mod store;
#[cfg(test)]
mod tests;
mod unknown_writers;

use std::sync::Arc;

use branchline_metadata_backup::{UploadTrigger, back_up_metadata};
use branchline_node::{Listeners, NodeContext};
use branchline_types::Result;
use clap::Parser;
pub use earlier_journal::has_foreign_journal;
use serde::Deserialize;

use crate::{LogClient, run_blocking};

const JOURNAL_DIRECTORY: &str = "journal";
/// Includes the main thread.
const MAX_THREADS: usize = 64;

#[derive(Clone, Debug, Deserialize, Parser)]
#[serde(default, deny_unknown_fields)]
#[command(about = None, long_about = None)]
pub struct Config {
    /// Appends fail while this many bytes of the journal hold WAL that is not archived
    /// [default: half of the file system, at most 256 GiB]
    #[arg(long)]
    pub max_journal_bytes: Option<u64>,
    /// A branch's WAL is archived once this many bytes of it are waiting.
    #[arg(long, default_value_t = 16 << 20)]
    pub archive_object_bytes: u64,
    /// A branch's WAL is archived once it has waited this many milliseconds.
    #[arg(long, default_value_t = 30_000)]
    pub archive_interval_millis: u64,
    /// Archived WAL stays in the journal this many milliseconds, so that subscribers need no object reads.
    #[arg(long, default_value_t = 3_000)]
    pub trim_delay_millis: u64,
}

impl Default for Config {
    fn default() -> Self {
        Self::parse_from(["log-server"])
    }
}

/// Limits a process that runs only a log server to `MAX_THREADS`, on any machine and at any number of clients.
pub fn configure_runtime(builder: &mut tokio::runtime::Builder) {
    /// For journal maintenance and name resolution.
    const SPARE_BLOCKING_THREADS: usize = 4;
    const BLOCKING_THREADS: usize = calls::MAX_RECOVERY_THREADS
        + calls::MAX_READER_THREADS
        + maintenance::MAX_ARCHIVE_JOBS
        + SPARE_BLOCKING_THREADS;
    const COMPRESSION_THREADS: usize = maintenance::MAX_ARCHIVE_JOBS * (archiver::THREADS_PER_OBJECT - 1);
    const WORKER_THREADS: usize =
        MAX_THREADS - 1 - appends::APPEND_THREAD_COUNT - BLOCKING_THREADS - COMPRESSION_THREADS;
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    builder.worker_threads(core_count.min(WORKER_THREADS)).max_blocking_threads(BLOCKING_THREADS);
}

/// Returns only on failure. Dropping the future stops the server.
pub async fn run_service(context: NodeContext, listeners: Listeners, config: Config) -> Result<()> {
    let client = LogClient::start(&context).await?;
    let directory = context.data_directory.join(JOURNAL_DIRECTORY);
    let max_bytes = config.max_journal_bytes;
    let archives = client.get_archives().clone();
    let metrics = Arc::new(metrics::Metrics::register_in(&mut context.metrics.lock()));
    let store = Arc::new(run_blocking(move || store::Store::open(directory, max_bytes, archives, metrics)).await?);
    unknown_writers::check_journal_writers(&client, &store).await?;
    tokio::select! {
        result = connection::accept_connections(listeners.data, store.clone(), context.clone()) => result,
        result = context.serve_control(listeners.control, axum::Router::new()) => result,
        never = maintenance::maintain_branches(&client, &store, config) => match never {},
        never = maintenance::maintain_journal(&context, &store) => match never {},
        never = redundancy::join_closed_epochs(&client, &store) => match never {},
        never = capacity::report_remaining_time(&store) => match never {},
        never = back_up_metadata(&context.metadata, &context.objects, UploadTrigger::Fallback) => match never {},
    }
}
