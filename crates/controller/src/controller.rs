//! The clients and caches that all operations share.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use branchline_log::LogClient;
use branchline_metadata::records::{
    BranchRecord, ComputeRecord, ComputeStatusRecord, DatabaseRecord, DependencyTables, EndpointRecord, EventRecord,
    NodeRecord, ReplicaSetRecord, ShardMapRecord, TokenGrantRecord, WritesPeriodRecord,
};
use branchline_metadata::{BackupProgress, Metadata, TableCache};
use branchline_node::NodeContext;
use branchline_rpc::Call;
use branchline_types::{BranchId, Error, Lsn, NodeName, Result, ResultExt, Timestamp};
use tokio::time::{Interval, MissedTickBehavior};

use crate::Config;
use crate::api::SwapSummary;
use crate::audit_uploads::AuditUploads;
use crate::clock::ClusterClock;
use crate::liveness::{Liveness, NodeEvidence, Observations, decide_liveness};
use crate::operation_records::OperationRecord;
use crate::recent_faults::RecentFaults;
use crate::records::{BranchSizeRecord, PurgeRecord, TemplateRecord};
use crate::reservations::Reservations;

pub const RETRY_DELAY: Duration = Duration::from_millis(50);
const CLOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// Spreads the etcd requests of hundreds of simultaneous starts. Agents start the servers more slowly than this.
const TEST_ASSIGNMENT_INTERVAL: Duration = Duration::from_millis(5);
const MAX_QUEUED_TIMELINE_SWAPS: usize = 256;

/// A swap that has begun. The leader runs both the swaps and the moves that report them.
#[derive(Clone)]
pub struct TimelineSwap {
    pub branch: BranchId,
    pub summary: tokio::sync::watch::Receiver<Option<SwapSummary>>,
}

/// The caches guide placement and reconciliation. Answers to users come from linearizable reads.
pub struct Controller {
    pub context: NodeContext,
    pub config: Config,
    pub metadata: Metadata,
    pub log: LogClient,
    pub clock: ClusterClock,
    /// Enough nodes have answered since the start, so one wrong clock no longer decides `clock`.
    has_verified_clock: AtomicBool,
    pub reservations: Reservations,
    pub recent_faults: RecentFaults,
    pub audit_uploads: AuditUploads,
    pub observations: Observations,
    /// The logical bytes that rewound branches have added up to their forks, for the storage limits of tokens.
    pub fork_sizes: parking_lot::Mutex<HashMap<(BranchId, Lsn), u64>>,
    pub timeline_swaps: tokio::sync::broadcast::Sender<TimelineSwap>,
    pub test_assignment_pacer: tokio::sync::Mutex<Interval>,
    pub nodes: TableCache<NodeRecord>,
    pub databases: TableCache<DatabaseRecord>,
    pub branches: TableCache<BranchRecord>,
    pub endpoints: TableCache<EndpointRecord>,
    pub replica_sets: TableCache<ReplicaSetRecord>,
    pub writes_periods: TableCache<WritesPeriodRecord>,
    pub computes: TableCache<ComputeRecord>,
    pub compute_statuses: TableCache<ComputeStatusRecord>,
    pub dependencies: DependencyTables,
    pub shard_maps: TableCache<ShardMapRecord>,
    pub operations: TableCache<OperationRecord>,
    pub events: TableCache<EventRecord>,
    pub templates: TableCache<TemplateRecord>,
    pub purges: TableCache<PurgeRecord>,
    pub branch_sizes: TableCache<BranchSizeRecord>,
    pub token_grants: TableCache<TokenGrantRecord>,
    pub backup_progress: BackupProgress,
}

impl Controller {
    pub async fn start(context: NodeContext, config: Config) -> Result<Arc<Self>> {
        let metadata = context.metadata.clone();
        let log = LogClient::start(&context).await?;
        let mut test_assignment_pacer = tokio::time::interval(TEST_ASSIGNMENT_INTERVAL);
        test_assignment_pacer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Ok(Arc::new(Self {
            clock: ClusterClock::default(),
            has_verified_clock: AtomicBool::new(false),
            reservations: Reservations::default(),
            recent_faults: RecentFaults::default(),
            audit_uploads: AuditUploads::default(),
            observations: Observations::default(),
            fork_sizes: Default::default(),
            timeline_swaps: tokio::sync::broadcast::Sender::new(MAX_QUEUED_TIMELINE_SWAPS),
            test_assignment_pacer: test_assignment_pacer.into(),
            nodes: log.get_nodes().clone(),
            databases: metadata.watch_table().await?,
            branches: metadata.watch_table().await?,
            endpoints: metadata.watch_table().await?,
            replica_sets: metadata.watch_table().await?,
            writes_periods: metadata.watch_table().await?,
            computes: metadata.watch_table().await?,
            compute_statuses: metadata.watch_table().await?,
            dependencies: DependencyTables::watch_tables(&metadata).await?,
            shard_maps: metadata.watch_table().await?,
            operations: metadata.watch_table().await?,
            events: metadata.watch_table().await?,
            templates: metadata.watch_table().await?,
            purges: metadata.watch_table().await?,
            branch_sizes: metadata.watch_table().await?,
            token_grants: metadata.watch_table().await?,
            backup_progress: BackupProgress::start(&metadata).await?,
            context,
            config,
            metadata,
            log,
        }))
    }

    /// Returns the time for decisions that destroy data.
    pub fn get_cleanup_time(&self) -> Result<Timestamp> {
        let time = self.clock.get_slowest_time(self.nodes.list_records(&()).iter().map(|node| &node.value))?;
        self.has_verified_clock.store(true, Ordering::Relaxed);
        Ok(time)
    }

    /// Call it before storing a time after which data is destroyed. A clock can step during a later wait, so a caller that
    /// waits before it reads the time also calls [`ClusterClock::require_agreement`] directly after that read.
    pub async fn require_verified_clock(&self) -> Result<()> {
        if !self.has_verified_clock.load(Ordering::Relaxed) {
            self.wait_for_clocks()
                .await
                .add_context(|| "this controller has not verified its clock since its start")?;
        }
        retry_until_timeout(CLOCK_TIMEOUT, || async { self.clock.require_agreement() }).await
    }

    /// Waits briefly for the first probes, before which only the local clock is known.
    pub async fn wait_for_clocks(&self) -> Result<Timestamp> {
        retry_until_timeout(CLOCK_TIMEOUT, || async { self.get_cleanup_time() }).await
    }

    pub fn get_node_evidence(&self, name: &NodeName) -> NodeEvidence {
        match self.nodes.get_record(name) {
            // A record that cannot be decoded is not probed, so only its servers' leases can tell.
            None if self.nodes.require_complete(name).is_err() => NodeEvidence::Silent(Duration::ZERO),
            None => NodeEvidence::Unregistered,
            Some(node) if node.is_reachable => NodeEvidence::Answers,
            Some(_) => NodeEvidence::Silent(self.clock.get_silence_duration(name)),
        }
    }

    pub fn get_liveness(&self, name: &NodeName) -> Liveness {
        decide_liveness(self.get_node_evidence(name), None)
    }

    pub fn is_reachable(&self, name: &NodeName) -> bool {
        self.get_liveness(name) == Liveness::Alive
    }

    pub fn has_endpoint(&self, branch: BranchId) -> bool {
        self.endpoints.list_records(&branch.get_database()).iter().any(|endpoint| endpoint.branch == branch)
    }

    pub async fn call_node<C: Call>(&self, name: &NodeName, request: &C, timeout: Duration) -> Result<C::Response> {
        let node = self.nodes.get_record(name).ok_or_else(|| Error::unavailable(format!("node {name} is unknown")))?;
        self.context.rpc.send_call(&node.control_address, request, timeout).await.add_context(|| name)
    }
}

/// Repeats `operation` while it returns `Unavailable`. No attempt starts after `timeout`.
pub async fn retry_until_timeout<T, F: Future<Output = Result<T>>>(
    timeout: Duration,
    operation: impl Fn() -> F,
) -> Result<T> {
    let start = tokio::time::Instant::now();
    loop {
        match operation().await {
            Err(error) if error.is_retryable() && start.elapsed() < timeout => tokio::time::sleep(RETRY_DELAY).await,
            result => return result,
        }
    }
}
