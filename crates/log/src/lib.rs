//! The replicated write-ahead log of each branch: its writer, its servers, its readers and its archive.
//!
//! A branch's log is PostgreSQL's WAL byte stream, divided into epochs. An epoch has one writer and three log servers,
//! and etcd records where it starts and ends. `docs/log.md` describes the protocol and the formats.
//!
//! - A position that [`WriterObserver::report_commit`] reported is fsynced on two servers, and every later epoch
//!   starts at or after it.
//! - Once a successor's [`LogWriter::open`] returns, the previous writer can neither commit nor hold a lease.
//! - Readers get only whole records that only a forced recovery can discard, and that ends their subscriptions.
//! - [`LogClient::resolve_time`] answers only for a time at or before which no further commit can arrive.
//!
//! ```no_run
//! # use branchline_log::LogClient;
//! # use branchline_types::*;
//! # async fn restore(context: &branchline_node::NodeContext, branch: BranchId, time: Timestamp) -> Result<()> {
//! let client = LogClient::start(context).await?;
//! if client.resolve_time(branch, time).await?.is_none() {
//!     // The branch has no live writer that could append a barrier.
//!     client.close_time(branch, time).await?;
//! }
//! let position = client.resolve_time(branch, time).await?.expect("the time is closed");
//! let mut later_records = client.subscribe_records(branch, position.lsn, ShardFilter::ALL);
//! for record in later_records.receive_batch().await?.iterate_records() {
//!     println!("a record ends at {}", record.end_lsn);
//! }
//! # Ok(()) }
//! ```

mod archive;
mod batch;
mod client;
mod clock;
mod payload;
mod protocol;
mod request;
mod routing;
mod scan;
mod scheduling;
mod server;
mod spread;
#[cfg(test)]
mod tests;
mod writer;

pub use archive::{format_archive_path, scrub_archive, verify_archive};
pub use batch::{RecordBatch, ShardRecord, WalBatch};
use branchline_types::{Error, Result};
pub use client::{FetchPace, GetSavedCommit, GetWriterCommit, Lineage, LogClient, MissingWal, Subscription};
pub use protocol::{LEASE_DURATION, MAX_CLOCK_SKEW, QUORUM_SIZE};
pub use request::IDLE_TIMEOUT;
pub use scan::CommitLocation;
pub use scheduling::request_short_time_slice;
pub use server::{Config, configure_runtime, has_foreign_journal, run_service};
pub use writer::{Handover, LogWriter, SourceEvent, Successor, WalSource, WriterObserver};

/// Runs disk or CPU work outside the async workers.
async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(Error::internal).flatten()
}
