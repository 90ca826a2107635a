//! Decides whether a node or a server is alive (journal/failure-detection.md).
//!
//! The invariant: slowness alone never ends a server that renews its lease and makes progress. [`decide_liveness`] is
//! the only function that declares anything lost. This module performs no I/O, and the module `observer` collects
//! their evidence.

mod history;
mod hosts;
mod move_limits;
mod observations;
mod probe_limit;
mod shard_owners;
mod shared_probes;
#[cfg(test)]
mod simulation;

use std::time::Duration;

use branchline_rpc::calls::gateway::HostPath;

pub use self::hosts::HostSummary;
pub use self::move_limits::{FleetSize, MoveLimits};
pub use self::observations::{Comparison, ComparisonKey, Observations};
pub use self::shard_owners::{FaultyOwner, select_retained_owners};

/// A node, or a server with a symptom, that shows no progress for this long is hung.
const HANG_TIMEOUT: Duration = Duration::from_secs(10);
/// How long an agent may answer nobody, or get no answer from storage, even while its server commits: background jobs and
/// writes to cached pages need neither. Thousands of backends that wake at once can silence it for several seconds.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
/// A server that cannot start for this long moves, because its host's disk may be full or faulty.
const START_FAILURE_TIMEOUT: Duration = Duration::from_secs(1);
/// It is longer, because such a server still has its connections and its cache, and the log servers may be at fault.
const LEASE_LOSS_TIMEOUT: Duration = Duration::from_secs(10);
/// A congested link can fail new connections while open ones still commit.
const DISCONNECTED_IDLE_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a symptom must last while most hosts have one. The likely cause is then shared, and moves would add load.
const WIDESPREAD_FAULT_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Liveness {
    Alive,
    /// It may only be slow, and return with its connections. It gets no new work, and keeps what it has.
    Suspect,
    /// The leader reaches the node and this controller does not, so this one must not judge it.
    Unobservable,
    Lost(LossCause),
}

impl Liveness {
    pub fn is_lost(self) -> bool {
        matches!(self, Self::Lost(_))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LossCause {
    /// The node is not registered, or no gateway can connect to its host.
    Disconnected,
    StoppedAgent,
    /// The host has no path to storage that another host reaches, or its disk has stopped.
    CutOffStorage,
    ExpiredLease,
    /// The node answers nobody.
    HungNode,
    /// Storage that answers another host accepts this host's connections, and does not answer it.
    SilentStorage,
    StalledStart,
    FailedStart,
    UnconfirmedRoute,
    /// The agent answers the controllers, but no gateway reaches its host, or its clock is wrong.
    UnusableHost,
    BlockedPort,
}

impl LossCause {
    /// True if overload cannot produce the same evidence. Such a loss is healed without a pause, backoff or budget.
    pub fn is_independent_of_load(self) -> bool {
        matches!(self, Self::Disconnected | Self::StoppedAgent | Self::CutOffStorage)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeEvidence {
    Unregistered,
    /// The node answers the leader's probes.
    Answers,
    /// The same, but calls of this controller, which is not the leader, keep failing.
    AnswersOnlyLeader,
    /// The node fails the leader's probes. The duration is how long it has failed this controller's.
    Silent(Duration),
}

/// What etcd's records show to be wrong with a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Symptom {
    SilentHost,
    /// The agent is about to exit, and has stopped the server or will never start it.
    StoppedAgent,
    /// The agent's probes of storage fail.
    StorageFault,
    NoLease,
    FailedStart,
    /// The start makes no progress, on a host whose disk, or link to the object store, keeps failing.
    StalledStart,
    /// No gateway reaches the host, or its clock is wrong.
    UnusableHost,
    /// The gateways reach the agent, but none can connect to the server.
    BlockedPort,
}

/// According to a quorum of log servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lease {
    Renewed,
    /// A renewal is overdue.
    Lapsing,
    Expired,
}

impl Lease {
    pub fn from_remaining_duration(remaining: Duration) -> Self {
        match remaining {
            Duration::ZERO => Self::Expired,
            _ if remaining <= branchline_log::LEASE_DURATION / 2 => Self::Lapsing,
            _ => Self::Renewed,
        }
    }
}

/// A storage fault that other hosts lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnStorageFault {
    CutOff,
    /// A page server answered another host while it left this one, which was not short of CPU, without an answer.
    Ignored,
    /// Probes only time out.
    Silent,
}

/// A `None` is a probe that was not sent, or had no result.
#[derive(Clone, Copy, Debug, Default)]
pub struct ServerEvidence {
    pub symptom: Option<Symptom>,
    /// How long `symptom` has lasted without a break.
    pub symptom_duration: Duration,
    /// Most compute hosts look faulty, and none is stable.
    pub is_fault_widespread: bool,
    pub lease: Option<Lease>,
    /// How long the log's committed position was seen not to advance, during `symptom`.
    pub idle_duration: Duration,
    /// The server is starting, so it may have no lease yet, and another server of its host renews one.
    pub starts_beside_live_server: bool,
    /// The best path from any gateway to the host.
    pub host_path: Option<HostPath>,
    /// The agent answered a log server promptly while it left all gateways without an answer, so it is not just slow.
    pub ignores_gateways: bool,
    pub own_storage_fault: Option<OwnStorageFault>,
    /// How long the server has not confirmed a route change, which needs either that or the server's end.
    pub unconfirmed_duration: Option<Duration>,
}

/// Decides for a server on the node if there is `server`, and otherwise for the node itself.
pub fn decide_liveness(node: NodeEvidence, server: Option<&ServerEvidence>) -> Liveness {
    let cause = match (node, server) {
        (NodeEvidence::Unregistered, _) => return Liveness::Lost(LossCause::Disconnected),
        (NodeEvidence::AnswersOnlyLeader, _) => return Liveness::Unobservable,
        (NodeEvidence::Answers, None | Some(ServerEvidence { symptom: None, unconfirmed_duration: None, .. })) => {
            return Liveness::Alive;
        }
        (NodeEvidence::Answers, Some(server)) => find_reported_loss(server),
        (NodeEvidence::Silent(duration), None) => (duration >= HANG_TIMEOUT).then_some(LossCause::HungNode),
        (NodeEvidence::Silent(_), Some(server)) => find_silent_loss(server),
    };
    let is_paused =
        server.is_some_and(|server| server.is_fault_widespread && server.symptom_duration < WIDESPREAD_FAULT_TIMEOUT);
    let cause = cause.filter(|cause| cause.is_independent_of_load() || !is_paused);
    cause.or_else(|| find_unconfirmed_loss(server?)).map_or(Liveness::Suspect, Liveness::Lost)
}

/// For a server whose agent fails the leader's probes.
fn find_silent_loss(server: &ServerEvidence) -> Option<LossCause> {
    // Background jobs can advance the log of a server that no client reaches.
    let has_no_clients = server.idle_duration >= DISCONNECTED_IDLE_TIMEOUT || server.symptom_duration >= HANG_TIMEOUT;
    match (server.host_path, server.lease) {
        (Some(HostPath::Disconnected), Some(Lease::Renewed)) => has_no_clients.then_some(LossCause::Disconnected),
        (Some(HostPath::Disconnected), _) => Some(LossCause::Disconnected),
        (_, Some(Lease::Expired)) => {
            let is_overdue = server.symptom_duration >= SILENCE_TIMEOUT;
            (!server.starts_beside_live_server || is_overdue).then_some(LossCause::ExpiredLease)
        }
        (Some(HostPath::AcceptsConnections), _) => {
            let is_overdue = server.symptom_duration >= SILENCE_TIMEOUT;
            ((server.ignores_gateways && has_no_clients) || is_overdue).then_some(LossCause::HungNode)
        }
        (Some(HostPath::Answers), _) => find_storage_loss(server),
        (None, _) => None,
    }
}

/// For a server whose agent answers, and so keeps its status current.
fn find_reported_loss(server: &ServerEvidence) -> Option<LossCause> {
    match server.symptom? {
        Symptom::SilentHost => None,
        Symptom::StoppedAgent => Some(LossCause::StoppedAgent),
        Symptom::StorageFault => find_storage_loss(server),
        Symptom::NoLease => (server.symptom_duration > LEASE_LOSS_TIMEOUT).then_some(LossCause::ExpiredLease),
        Symptom::FailedStart => (server.symptom_duration > START_FAILURE_TIMEOUT).then_some(LossCause::FailedStart),
        Symptom::StalledStart => Some(LossCause::StalledStart),
        Symptom::UnusableHost => (server.symptom_duration >= HANG_TIMEOUT).then_some(LossCause::UnusableHost),
        Symptom::BlockedPort => (server.symptom_duration >= HANG_TIMEOUT).then_some(LossCause::BlockedPort),
    }
}

fn find_storage_loss(server: &ServerEvidence) -> Option<LossCause> {
    match server.own_storage_fault? {
        OwnStorageFault::CutOff => Some(LossCause::CutOffStorage),
        OwnStorageFault::Ignored => Some(LossCause::SilentStorage),
        OwnStorageFault::Silent if server.lease == Some(Lease::Expired) => Some(LossCause::ExpiredLease),
        OwnStorageFault::Silent => {
            let is_overdue = server.symptom_duration >= SILENCE_TIMEOUT;
            (server.idle_duration >= HANG_TIMEOUT || is_overdue).then_some(LossCause::SilentStorage)
        }
    }
}

/// A route change waits for a server only while that holds its lease, and overload can explain the delay.
fn find_unconfirmed_loss(server: &ServerEvidence) -> Option<LossCause> {
    let timeout = match (server.lease, server.symptom) {
        (Some(Lease::Expired), _) => Duration::ZERO,
        // Only the controllers lack a path to the agent, so waiting cannot help.
        _ if server.host_path == Some(HostPath::Answers) => Duration::ZERO,
        (_, Some(Symptom::SilentHost)) => SILENCE_TIMEOUT,
        _ => HANG_TIMEOUT,
    };
    (server.unconfirmed_duration? >= timeout).then_some(LossCause::UnconfirmedRoute)
}
