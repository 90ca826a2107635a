//! Calls that gateways serve.
//!
//! A swap sends each call to all gateways in parallel:
//!
//! 1. [`PrepareSwap`], once the replacement runs as a hot standby, and meanwhile [`PacePreparations`].
//! 2. [`HoldConnections`] and [`WaitForBackends`], repeatedly, until every report is drained. To abort,
//!    [`ResumeConnections`] without a server.
//! 3. [`ResumeConnections`], before the promotion: the new server holds the requests until then. If any gateway reported
//!    listeners, it follows the promotion and [`AttachListeners`] instead.
//! 4. [`TransferReaderLocks`], if any gateway reported readers.
//! 5. [`GetClientImpact`].
//!
//! Safety never depends on these calls: the log admits one writer. They only spare the clients errors and waits.

use std::fmt::{self, Display};
use std::time::Duration;

use branchline_types::{BranchId, ComputeId, DatabaseId};
use serde::{Deserialize, Serialize};

use crate::define_call;

/// Returns once the gateway starts every new transaction of the endpoint with at least this route version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SyncRoute {
    pub database: DatabaseId,
    pub endpoint: String,
    pub min_version: u64,
}
define_call!(SyncRoute => ());

/// Waits until no connection of an endpoint that has left `branch` needs it to describe the types of its prepared
/// statements. Returns whether one still does after [`Self::TIMEOUT`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitForFinalTypes {
    pub branch: BranchId,
}
define_call!(WaitForFinalTypes => bool);

impl WaitForFinalTypes {
    pub const TIMEOUT: Duration = Duration::from_millis(250);
}

/// Returns once the gateway sends no new login for the branch `name` to `previous_branch`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SyncBranchName {
    pub name: String,
    pub previous_branch: BranchId,
}
define_call!(SyncBranchName => ());

/// Opens a backend on `server` for each connection of an endpoint that is about to move. Returns once they are ready.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrepareRoute {
    pub endpoint: String,
    pub current_branch: BranchId,
    pub next_branch: BranchId,
    pub next_version: u64,
    pub server: ServerAddress,
    /// Return once the first backends are ready. A connection that moves before its own is ready waits for it.
    #[serde(default)]
    pub is_urgent: bool,
}
define_call!(PrepareRoute => ());

/// Returns the number of clients, once the gateway acts on this value of its node record's `is_draining`.
#[derive(Debug, Serialize, Deserialize)]
pub struct SyncDrain {
    pub is_draining: bool,
}
define_call!(SyncDrain => usize);

/// Returns the connections that a drain waits for.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListDrainingConnections;
define_call!(ListDrainingConnections => Vec<ConnectionReport>);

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

/// After this time [`PrepareSwap`] reports the remaining connections as `unprepared`, and continues to prepare them.
pub const PREPARE_TIMEOUT: Duration = Duration::from_secs(10);

/// Adjusts how many backends a gateway prepares at once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PacePreparations {
    pub branch: BranchId,
    /// Of the replacement's host, where 1 is saturation.
    pub cpu_utilization: f64,
}
define_call!(PacePreparations => ());

/// Waits for the backends of the connections that exist when it arrives. Later connections cannot prolong it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitForBackends {
    pub branch: BranchId,
    pub timeout: Duration,
}
define_call!(WaitForBackends => SwapReport);

/// Returns what the swap to `replacement` has cost the clients, once their held requests have reached a server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetClientImpact {
    pub branch: BranchId,
    pub replacement: ComputeId,
}
define_call!(GetClientImpact => ClientImpact);

impl GetClientImpact {
    /// A request that still waits after this time counts with its wait so far.
    pub const TIMEOUT: Duration = Duration::from_secs(5);
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClientImpact {
    /// From a request's arrival at the gateway until a backend could run it, or the longest step of a login.
    pub longest_wait: Duration,
    /// The connections whose transactions a forced drain has rolled back.
    pub rolled_back: Vec<ConnectionReport>,
    /// The connections that the new server has refused only after the switch.
    pub refused: Vec<ConnectionReport>,
}

impl ClientImpact {
    pub fn add_impact(&mut self, other: Self) {
        self.longest_wait = self.longest_wait.max(other.longest_wait);
        self.rolled_back.extend(other.rolled_back);
        self.refused.extend(other.refused);
    }
}

/// Which transactions may start. The default admits none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HoldLimits {
    /// The switch time is this long after the call arrives. A transaction starts if it is predicted to end before it.
    pub switch_delay: Duration,
    /// A transaction that is predicted to be shorter starts in any case.
    pub min_held_duration: Duration,
    /// Limits the open transactions to this fraction of their number when the limit began, so that the server's lock queues
    /// move into the gateway.
    pub open_fraction: Option<f64>,
    /// Takes a transaction to be long if it cannot be told from one that was long during this hold.
    pub must_hold_suspects: bool,
    /// The drain waits for long transactions, so connections with only short ones need not be observed.
    pub is_switch_distant: bool,
    /// Admits nothing, and rolls back the open transactions. Their clients get SQLSTATE 40001 and stay connected.
    pub must_roll_back: bool,
}

/// Delays new transactions. It returns when [`SwapReport::is_drained`], or else after `timeout`. In both cases the hold
/// continues.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HoldConnections {
    pub branch: BranchId,
    pub limits: HoldLimits,
    pub timeout: Duration,
    /// The hold ends after this time, so a caller that dies cannot stall clients.
    pub expires_after: Duration,
}
define_call!(HoldConnections => SwapReport);

/// The backends that `pg_terminate_backend` has signalled on a swap's old server. Their connections end instead of moving.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TerminatedBackends {
    pub compute: ComputeId,
    pub pids: Vec<i32>,
}

/// Moves the connections that have `LISTEN` registrations while the hold continues, so they miss no notification.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttachListeners {
    pub branch: BranchId,
    pub server: ServerAddress,
    #[serde(default)]
    pub terminated: Option<TerminatedBackends>,
}
// The response has the listeners that did not move in time, and therefore end.
define_call!(AttachListeners => Vec<ConnectionReport>);

/// Ends the hold. With `server`, connections move to it without waiting for the metadata watch, and those that are
/// still in a transaction end with SQLSTATE 57P01.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResumeConnections {
    pub branch: BranchId,
    pub server: Option<ServerAddress>,
    #[serde(default)]
    pub terminated: Option<TerminatedBackends>,
}
define_call!(ResumeConnections => ());

/// Makes each connection whose statement still runs on `previous_compute` hold that statement's table locks on the new server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TransferReaderLocks {
    pub branch: BranchId,
    pub previous_compute: ComputeId,
    pub locks: Vec<ReaderLock>,
}
define_call!(TransferReaderLocks => ());

/// A row of `pg_locks`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReaderLock {
    pub pid: i32,
    pub database: u32,
    pub relation: u32,
}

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
    /// The backends whose statements, snapshots or cursors will outlast the switch. The old server keeps them until they close.
    pub reader_pids: Vec<i32>,
    /// The connections that will lock their transaction's tables again on the new server, which delays DDL until then.
    pub lock_transfer_count: usize,
    /// The transactions that have ended since the hold began, other than those of read-only endpoints.
    pub completed_count: u64,
    /// Transactions can still start.
    pub is_admitting: bool,
    /// Connections with an open transaction, or that are still using state that cannot move.
    pub blocker_count: usize,
    /// The blockers that `must_hold_suspects` would have held.
    pub suspect_count: usize,
    /// The oldest blockers, or all of them after `must_roll_back`.
    pub blockers: Vec<ConnectionReport>,
    /// The age of the oldest blocker's transaction.
    pub oldest_age: Duration,
    /// The age that a quarter of one gateway's blockers exceed.
    pub upper_quartile_age: Duration,
    /// The predicted time until the current blockers have ended.
    pub remaining_time: Duration,
    /// Connections that the swap will end, because their state cannot move.
    pub unmovable: Vec<ConnectionReport>,
    /// Connections that bypass the gateways, and which the swap will therefore end. The old server's agent adds them.
    pub direct_connections: Vec<ConnectionReport>,
    /// Connections whose backends on the replacement were not ready at the call's timeout.
    pub unprepared_count: usize,
    /// Those of them whose preparation has not started.
    pub queued_count: usize,
    /// Some of the others.
    pub unprepared: Vec<ConnectionReport>,
}

/// The durations of longer transactions vary by more than a swap's whole pause, so their predictions get a margin.
pub const MAX_PREDICTABLE_DURATION: Duration = Duration::from_millis(500);

impl SwapReport {
    pub fn add_blocker(&mut self, age: Duration, predicted: Duration) {
        // An overdue transaction is expected to stay open for a time that grows with its age. The margin for a long one
        // lets much shorter ones run until it has really ended, so that they are held only once.
        let remaining_time = match predicted.checked_sub(age) {
            _ if predicted > MAX_PREDICTABLE_DURATION => predicted.saturating_sub(age).max(predicted.max(age) / 2),
            Some(remaining_time) => remaining_time,
            None => (age - predicted).min(age / 2),
        };
        self.add_report(Self { blocker_count: 1, oldest_age: age, remaining_time, ..Default::default() });
    }

    /// Tells whether no transaction that can write is open, and none can start.
    pub fn is_drained(&self) -> bool {
        !self.is_admitting && self.blocker_count == 0
    }

    /// Includes the report of another gateway.
    pub fn add_report(&mut self, other: Self) {
        self.connection_count += other.connection_count;
        self.listener_count += other.listener_count;
        self.reader_pids.extend(other.reader_pids);
        self.lock_transfer_count += other.lock_transfer_count;
        self.completed_count += other.completed_count;
        self.suspect_count += other.suspect_count;
        self.is_admitting |= other.is_admitting;
        self.blocker_count += other.blocker_count;
        self.blockers.extend(other.blockers);
        self.oldest_age = self.oldest_age.max(other.oldest_age);
        self.upper_quartile_age = self.upper_quartile_age.max(other.upper_quartile_age);
        self.remaining_time = self.remaining_time.max(other.remaining_time);
        self.unmovable.extend(other.unmovable);
        self.unprepared_count += other.unprepared_count;
        self.queued_count += other.queued_count;
        self.unprepared.extend(other.unprepared);
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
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

/// Tests whether the gateway's clients can reach the servers of the compute agent `node`.
#[derive(Debug, Serialize, Deserialize)]
pub struct ProbeHostPath {
    pub node: branchline_types::NodeName,
}
define_call!(ProbeHostPath => HostPath);

/// Returns the addresses of the servers to which the gateway has failed to connect since the previous call.
#[derive(Debug, Serialize, Deserialize)]
pub struct TakeFailedAddresses {}
define_call!(TakeFailedAddresses => Vec<String>);

/// Sends `probe` to the compute agent `node`, which the controller does not reach.
#[derive(Debug, Serialize, Deserialize)]
pub struct RelayStorageProbe {
    pub node: branchline_types::NodeName,
    pub probe: super::agent::FindStorageFault,
}
define_call!(RelayStorageProbe => Option<super::agent::StorageFault>);

/// From the worst to the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum HostPath {
    Disconnected,
    /// The host's kernel accepts a connection, but the agent does not answer in time.
    AcceptsConnections,
    Answers,
}

pub fn format_connections(connections: &[ConnectionReport]) -> String {
    connections.iter().map(ToString::to_string).collect::<Vec<_>>().join("; ")
}
