//! Calls that compute agents serve. A call for a branch that the agent does not run returns `Unavailable`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use branchline_types::{BranchId, ComputeId, LogPosition, Lsn, NodeName, ScheduledJobs, Secret, Timestamp};
use serde::{Deserialize, Serialize};

use super::gateway::{ConnectionReport, SwapReport};
use crate::define_call;

/// Runs `initdb` and stores the result in the page servers as the first state of a root branch. The caller sets its time.
#[derive(Debug, Serialize, Deserialize)]
pub struct InitializeBranch {
    pub branch: BranchId,
}
define_call!(InitializeBranch => LogPosition);

/// Returns `InvalidInput` if PostgreSQL or Branchline would reject one of a database's settings.
#[derive(Debug, Serialize, Deserialize)]
pub struct ValidateSettings {
    pub settings: BTreeMap<String, String>,
    pub wal_segment_bytes: u32,
}
define_call!(ValidateSettings => ());

/// Returns once the branch's committed log holds a stamp after `time`.
#[derive(Debug, Serialize, Deserialize)]
pub struct WriteTimeBarrier {
    pub branch: BranchId,
    pub time: Timestamp,
}
define_call!(WriteTimeBarrier => ());

/// Tests whether the agent's host reaches a quorum of log servers, and `page_servers`. Returns the failure, if any.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindStorageFault {
    pub page_servers: BTreeSet<NodeName>,
}
define_call!(FindStorageFault => Option<StorageFault>);

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageFault {
    pub description: String,
    /// The storage accepts no connection from the host, or the disk has stopped. A timeout alone can be overload.
    pub is_cut_off: bool,
    /// Throughout the probes the agent had a core, and the log servers answered it.
    pub is_host_responsive: bool,
}

/// Returns a role's SCRAM verifier, or `None` if the role does not exist or has none.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetRoleVerifier {
    pub branch: BranchId,
    pub role: String,
}
define_call!(GetRoleVerifier => Option<Secret>);

/// Returns once no backend with an older version of the endpoint's route can start a transaction on `branch`.
#[derive(Debug, Serialize, Deserialize)]
pub struct FenceRoute {
    pub branch: BranchId,
    pub endpoint: String,
    pub min_version: u64,
}
define_call!(FenceRoute => ());

/// Makes new transactions of all clients read-only, because the read-write endpoint has left `branch`. Waits until the
/// open ones have ended, for at most `timeout`, and returns once no further write can commit. A commit that
/// was already waiting for the log is durable by then, or the result is `Unavailable`.
#[derive(Debug, Serialize, Deserialize)]
pub struct FenceWrites {
    pub branch: BranchId,
    pub route_version: u64,
    pub timeout: Duration,
}
define_call!(FenceWrites => ());

/// Undoes every `FenceWrites` with an earlier route version, also one that arrives later.
#[derive(Debug, Serialize, Deserialize)]
pub struct AllowWrites {
    pub branch: BranchId,
    pub route_version: u64,
}
define_call!(AllowWrites => ());

/// Returns once the server has `jobs` or a later value. After a pause, no job's commit is still in progress.
#[derive(Debug, Serialize, Deserialize)]
pub struct SetScheduledJobs {
    pub branch: BranchId,
    pub jobs: ScheduledJobs,
}
define_call!(SetScheduledJobs => ());

/// Stops a compute that its branch's record no longer names, and waits briefly for it to release the log.
#[derive(Debug, Serialize, Deserialize)]
pub struct StopCompute {
    pub compute: ComputeId,
}
define_call!(StopCompute => StopProgress);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StopProgress {
    /// It has released the log, or the agent does not run it.
    Stopped,
    /// It saves nothing, and only closes its epoch.
    Releasing,
    /// A clean shutdown was in progress, and continues.
    ShuttingDown,
}

/// Like `StopCompute`, for a branch without a `ComputeRecord`. The stop is clean, also if the agent has yet to see the deletion.
#[derive(Debug, Serialize, Deserialize)]
pub struct StopComputeCleanly {
    pub compute: ComputeId,
}
define_call!(StopComputeCleanly => CleanStopProgress);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CleanStopProgress {
    EndingSessions,
    /// No client can use the server again, but it needs the log for its checkpoint and its unlogged relations.
    SavingState,
    /// It has released the log, or the agent does not run it.
    Stopped,
}

/// Deletes the `ComputeRecord` if its server has no client, and refuses logins from that check on. Does nothing if the
/// `BranchRecord`, which a move of an endpoint rewrites, has another revision than `branch_revision`.
#[derive(Debug, Serialize, Deserialize)]
pub struct StopIdleCompute {
    pub branch: BranchId,
    pub compute: ComputeId,
    pub branch_revision: i64,
}
define_call!(StopIdleCompute => ());

// A swap sends the following calls in this order.

/// Returns an error unless `directory` holds a PostgreSQL build that the shim and the page servers' redo support.
#[derive(Debug, Serialize, Deserialize)]
pub struct CheckInstallation {
    pub directory: PathBuf,
}
define_call!(CheckInstallation => ());

/// Tells whether the compute is a running primary whose postmaster responds.
#[derive(Debug, Serialize, Deserialize)]
pub struct ProbePrimary {
    pub compute: ComputeId,
}
define_call!(ProbePrimary => PrimaryState);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PrimaryState {
    Serving,
    /// It has no primary server yet. A standby has this state too.
    Starting,
    /// It is sending or receiving a handover.
    Switching,
    /// Its postmaster does not respond, or it will never serve again.
    Unresponsive,
}

impl ProbePrimary {
    /// The reply is `Unresponsive` if the postmaster has not responded in this time.
    pub const POSTMASTER_TIMEOUT: Duration = Duration::from_secs(4);
}

/// Makes the primary publish what its replacement starts from: hot set, statistics and free space maps.
#[derive(Debug, Serialize, Deserialize)]
pub struct PublishServerState {
    pub compute: ComputeId,
}
define_call!(PublishServerState => ());

/// Has the primary's agent make one attempt to switch to the replacement. It sends the remaining calls and the gateways'
/// itself, so the caller's failure cannot prolong the pause. An error other than `Unavailable` ends the swap.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttemptSwitch {
    pub compute: ComputeId,
    pub replacement: ComputeId,
    /// The control address of the replacement's agent.
    pub replacement_address: String,
    /// Control addresses.
    pub gateway_addresses: Vec<String>,
    /// The gateways that `gateway_addresses` omits, which may still have transactions.
    pub unreachable_gateways: Vec<NodeName>,
    /// Open transactions do not prevent the switch.
    pub is_forced: bool,
    /// The time until the swap's timeout.
    pub remaining_time: Duration,
    /// The time until a forced swap may end the transactions of `unreachable_gateways`, and those that lock a catalog.
    pub unreported_writer_timeout: Duration,
    /// The attempt is `Refused` if the switch could end a connection, a job or a reader.
    pub keeps_connections: bool,
    pub accepts_collation_change: bool,
}
define_call!(AttemptSwitch => SwitchOutcome);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SwitchOutcome {
    /// The replacement accepts writes. Gateways held all connections for `pause`.
    Switched { pause: Duration, ended_listeners: Vec<ConnectionReport>, unstarted_jobs: Vec<ConnectionReport> },
    /// No connection was held. The text describes the replacement's progress.
    NotReady(String),
    /// The attempt failed after a forced swap's timeout, so these holders of catalog locks were terminated.
    EndedLockers(Vec<ConnectionReport>),
    /// Connections were held and have resumed. The text names the cause.
    Blocked(String),
}

/// Returns the busy fraction of the host's CPU.
#[derive(Debug, Serialize, Deserialize)]
pub struct MeasureCpuUtilization;
define_call!(MeasureCpuUtilization => f64);

impl MeasureCpuUtilization {
    /// Linux counts in steps of 10 ms.
    pub const DURATION: Duration = Duration::from_millis(250);
}

/// Waits briefly for a replacement to replay up to `head_lsn`, and reports its progress. An error other than
/// `Unavailable` is final.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetStandbyStatus {
    pub compute: ComputeId,
    /// With zero, the call waits for nothing.
    pub head_lsn: Lsn,
}
define_call!(GetStandbyStatus => StandbyStatus);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StandbyStatus {
    /// For prepared transactions, locks, slots and origins. Only compute agents interpret them.
    pub capacities: Vec<i64>,
    /// The names of the database's settings without which the server had to start.
    pub missing_settings: Vec<String>,
    /// The database's settings with which the server started. An agent of release 0.2.0 omits them.
    #[serde(default)]
    pub settings: Option<std::collections::BTreeMap<String, String>>,
    pub address: String,
    pub pid: u32,
    /// Only the log writer with this ID can use a handover that names it.
    pub writer_id: u64,
    pub warming: WarmingProgress,
    pub is_allocating_memory: bool,
    pub lag_bytes: u64,
    /// How long replay took to reach `head_lsn` during this call, or `None` if it did not.
    pub catch_up_time: Option<Duration>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WarmingProgress {
    pub loaded_page_count: usize,
    pub total_page_count: usize,
    pub is_complete: bool,
}

/// Returns `Unavailable` unless the compute is a replica that serves.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetReplicaStatus {
    pub compute: ComputeId,
}
define_call!(GetReplicaStatus => ReplicaStatus);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The committed WAL that the replica knows of, and has not replayed.
    pub lag_bytes: u64,
    /// How long a request that arrived with this call waited for its read index and for replay. `None` means longer than
    /// `GetReplicaStatus::WAIT_TIMEOUT`.
    pub wait: Option<Duration>,
    pub client_count: usize,
}

impl GetReplicaStatus {
    pub const WAIT_TIMEOUT: Duration = Duration::from_millis(500);
}

/// A primary's proof that it has stopped, with what its successor needs to continue.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EncodedHandover(pub String);

/// Makes a replacement the writer. Returns once it accepts writes, which is before etcd names it as the primary.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PromoteStandby {
    pub compute: ComputeId,
    pub handover: EncodedHandover,
    pub report: SwapReport,
}
define_call!(PromoteStandby => ());

/// Returns the report of the switch that began the branch's running server, or `None` if it started from the log.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetSwitchReport {
    pub branch: BranchId,
}
define_call!(GetSwitchReport => Option<SwapReport>);

/// Returns the record boundary up to which the branch's primary has committed, or `Unavailable` if it has no lease.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetCommittedLsn {
    pub branch: BranchId,
}
define_call!(GetCommittedLsn => Lsn);

/// Makes the branch's primary write WAL up to the next page.
#[derive(Debug, Serialize, Deserialize)]
pub struct FillWalPage {
    pub branch: BranchId,
}
define_call!(FillWalPage => ());

/// Returns a part of the primary's `pg_stat_statements` file in Base64, which is empty at the end. Offset 0 writes the file anew.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadStatementStatistics {
    pub branch: BranchId,
    pub offset: u64,
}
define_call!(ReadStatementStatistics => String);

pub const BRANCH_OWNER_ROLE: &str = "branch_owner";

/// Gives [`BRANCH_OWNER_ROLE`] the SCRAM `verifier` on this branch. A repeated call changes nothing.
#[derive(Debug, Serialize, Deserialize)]
pub struct CreateOwnerRole {
    pub branch: BranchId,
    pub grant_id: u64,
    /// Changes with the password, and does not reveal it.
    pub password_id: String,
    pub verifier: Secret,
    /// Also undoes the role's own change of its password.
    #[serde(default)]
    pub restores_password: bool,
}
define_call!(CreateOwnerRole => ());

/// Refuses a `role` that cannot log in, or that [`BRANCH_OWNER_ROLE`] cannot act as. Otherwise it sets `verifier`, if any.
#[derive(Debug, Serialize, Deserialize)]
pub struct SetRoleLogin {
    pub branch: BranchId,
    pub grant_id: u64,
    pub role: String,
    pub verifier: Option<Secret>,
}
define_call!(SetRoleLogin => ());

/// Ends the login and the sessions of [`BRANCH_OWNER_ROLE`] if its token was deleted.
#[derive(Debug, Serialize, Deserialize)]
pub struct RevokeStaleLogin {
    pub branch: BranchId,
}
define_call!(RevokeStaleLogin => ());

/// Reports what a swap of the branch's primary would wait for or end. It delays no transaction.
#[derive(Debug, Serialize, Deserialize)]
pub struct PreviewSwitch {
    pub compute: ComputeId,
    pub gateway_addresses: Vec<String>,
    pub is_forced: bool,
}
define_call!(PreviewSwitch => SwapReport);
