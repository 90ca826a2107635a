//! Calls that gateways serve.
//!
//! A swap sends each call to all gateways in parallel:
//!
//! 1. [`PrepareSwap`], once the replacement runs as a hot standby.
//! 2. [`HoldConnections`] for long transactions, then for all. If blockers remain, [`ResumeConnections`] without a
//!    server, and later this step again.
//! 3. After the promotion, [`AttachListeners`] if any gateway reported listeners, then [`ResumeConnections`].
//!
//! Safety never depends on these calls: the log admits one writer. They only spare the clients errors and waits.

use std::fmt::{self, Display};
use std::time::Duration;

use branchline_types::{BranchId, ComputeId, DatabaseId};
use serde::{Deserialize, Serialize};

use crate::define_call;

/// Returns once the gateway starts every new transaction of the endpoint with at least this route version.
#[derive(Debug, Serialize, Deserialize)]
pub struct SyncRoute {
    pub database: DatabaseId,
    pub endpoint: String,
    pub min_version: u64,
}
define_call!(SyncRoute => ());

/// Returns the number of clients, once the gateway acts on this value of its node record's `is_draining`.
#[derive(Debug, Serialize, Deserialize)]
pub struct SyncDrain {
    pub is_draining: bool,
}
define_call!(SyncDrain => usize);

/// Passes a client's cancel request to another gateway, and returns whether that one has the connection.
#[derive(Serialize, Deserialize)]
pub struct CancelQuery {
    pub key: Vec<u8>,
}
define_call!(CancelQuery => bool);

/// One run of a postmaster. The values equal those of its `ComputeStatusRecord`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerAddress {
    pub compute: ComputeId,
    pub address: String,
    pub pid: u32,
}

/// Opens a backend with the same state on `replacement` for each current and later connection of the branch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrepareSwap {
    pub branch: BranchId,
    pub replacement: ServerAddress,
    /// The backends close after this time unless the call is repeated.
    pub expires_after: Duration,
}
define_call!(PrepareSwap => SwapReport);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HoldScope {
    /// Holds the connections whose transactions usually exceed the pause budget, until no such transaction is open.
    LongTransactions,
    /// Holds every connection, until no transaction is open.
    All,
}

/// Delays new transactions. It returns when the scope has drained, or with the blockers after `timeout`. In both cases
/// the hold continues.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HoldConnections {
    pub branch: BranchId,
    pub scope: HoldScope,
    pub pause_budget: Duration,
    pub timeout: Duration,
    /// The hold ends after this time, so a caller that dies cannot stall clients.
    pub expires_after: Duration,
}
define_call!(HoldConnections => SwapReport);

/// Moves the connections that have `LISTEN` registrations while the hold continues, so they miss no notification.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttachListeners {
    pub branch: BranchId,
    pub server: ServerAddress,
}
define_call!(AttachListeners => ());

/// Ends the hold. With `server`, connections move to it without waiting for the metadata watch, and those that are
/// still in a transaction end with SQLSTATE 57P01.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResumeConnections {
    pub branch: BranchId,
    pub server: Option<ServerAddress>,
}
define_call!(ResumeConnections => ());

/// Ends the hold and closes the prepared backends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CancelSwap {
    pub branch: BranchId,
}
define_call!(CancelSwap => ());

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SwapReport {
    pub connection_count: usize,
    /// Connections with `LISTEN` registrations.
    pub listener_count: usize,
    /// Connections that have not completed the requested step.
    pub blockers: Vec<ConnectionReport>,
    /// Connections that the swap will end, because their state cannot move.
    pub unmovable: Vec<ConnectionReport>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConnectionReport {
    pub client_address: String,
    pub role: String,
    pub application_name: String,
    pub backend_pid: i32,
    #[serde(default)]
    pub is_replication: bool,
    pub reason: String,
}

impl Display for ConnectionReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { client_address, role, application_name, backend_pid, reason, .. } = self;
        write!(
            formatter,
            "pid {backend_pid} (role {role:?}, application {application_name:?}, {client_address}): {reason}"
        )
    }
}
