//! Keeps a node that has lost its link to etcd working, by sending its metadata requests through a controller.
//!
//! The controller passes each request to etcd unchanged, so reads stay linearizable and transactions keep their conditions.

mod admission;
mod client;
mod controllers;
mod route;
mod server;

use std::time::Duration;

use branchline_metadata::Revision;
use branchline_metadata::store::{Condition, Entry, Event, Operation};
use branchline_rpc::define_call;
pub use client::add_metadata_relay;
use serde::{Deserialize, Serialize};
pub use server::build_routes;

/// How long `PollMetadataWatch` waits for events.
const POLL_DURATION: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = POLL_DURATION.saturating_mul(3);

#[derive(Serialize, Deserialize)]
struct GetMetadataEntry {
    key: String,
}
define_call!(GetMetadataEntry => Option<Entry>);

#[derive(Serialize, Deserialize)]
struct ListMetadataEntries {
    prefix: String,
}
define_call!(ListMetadataEntries => (Vec<Entry>, Revision));

#[derive(Serialize, Deserialize)]
struct CommitMetadataTransaction {
    conditions: Vec<Condition>,
    operations: Vec<Operation>,
}
define_call!(CommitMetadataTransaction => Option<Revision>);

/// Valid for one `PollMetadataWatch`, so a lost reply ends the watch instead of skipping its events.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct WatchCursor(u64);

#[derive(Serialize, Deserialize)]
struct OpenMetadataWatch {
    prefix: String,
    first_revision: Revision,
}
define_call!(OpenMetadataWatch => WatchCursor);

#[derive(Serialize, Deserialize)]
struct PollMetadataWatch {
    cursor: WatchCursor,
}
define_call!(PollMetadataWatch => (Vec<Event>, WatchCursor));
