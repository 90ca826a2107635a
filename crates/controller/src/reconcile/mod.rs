//! Background work that drives the cluster towards its records. Every step can be repeated or abandoned.

mod cleanup;
mod computes;
mod expiry;
mod garbage_collection;
mod host_checks;
mod leader;
mod logins;
mod metrics;
mod probes;
mod replacements;
mod replica_statuses;
mod replicas;
mod resends;
mod restored_logs;
mod server_balance;
mod shards;
mod splits;
mod standbys;
mod templates;
mod timelines;

use std::collections::HashSet;
use std::convert::Infallible;
use std::fmt::Debug;
use std::hash::Hash;
use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_metadata::Revision;
use branchline_types::Result;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

pub use self::garbage_collection::collect_garbage;
use self::leader::Leadership;
use crate::controller::Controller;
use crate::storage_size::refresh_storage_sizes;

const FAST_INTERVAL: Duration = Duration::from_millis(100);
const FAST_DURATION: Duration = Duration::from_secs(5);
const SLOW_INTERVAL: Duration = Duration::from_secs(1);
const FAILURE_DELAY: Duration = Duration::from_secs(1);

pub async fn run_reconcilers(controller: Arc<Controller>) -> Infallible {
    let leadership = Arc::new(Leadership::default());
    let mut compute_reconciler = computes::ComputeReconciler::new(controller.clone());
    let mut shard_reconciler = shards::ShardReconciler::new(controller.clone());
    let mut server_balancer = server_balance::ServerBalancer::new(controller.clone());
    let mut expiry_reconciler = expiry::ExpiryReconciler::new(controller.clone());
    let mut cleanup_reconciler = cleanup::CleanupReconciler::new(controller.clone());
    let mut split_reconciler = splits::SplitReconciler::new(controller.clone());
    let mut standby_reconciler = standbys::StandbyReconciler::new(controller.clone());
    let mut replica_reconciler = replicas::ReplicaReconciler::new(controller.clone());
    let restored_log_reconciler = restored_logs::RestoredLogReconciler::new(&controller);
    let login_reconciler = logins::LoginReconciler::new(&controller);
    let template_reconciler = templates::TemplateReconciler::new(&controller);
    let timeline_reconciler = timelines::TimelineReconciler::new(&controller);
    metrics::register_endpoint_gauges(&controller);
    metrics::register_dependency_gauge(&controller);
    metrics::register_readiness_gauges(&controller);
    let pass_seconds = metrics::register_pass_histogram(&controller);
    let mut schedule = PassSchedule::new();
    let heal_cluster = || {
        let start = Instant::now();
        if !schedule.start_pass_if_due(&controller, start) {
            return;
        }
        compute_reconciler.start_steps();
        shard_reconciler.start_steps();
        split_reconciler.start_steps();
        pass_seconds.observe(start.elapsed().as_secs_f64());
    };
    let reclaim_storage = || {
        expiry_reconciler.start_steps();
        cleanup_reconciler.start_steps();
    };
    let gauges = metrics::HealthGauges::register(&controller);
    let update_gauges = async {
        loop {
            gauges.update_values(&controller);
            tokio::time::sleep(SLOW_INTERVAL).await;
        }
    };
    tokio::select! {
        never = update_gauges => never,
        never = refresh_storage_sizes(&controller, || leadership.is_leader()) => never,
        never = crate::token_limits::enforce_storage_limits(&controller, || leadership.is_leader()) => never,
        never = repeat_as_leader(&leadership, SLOW_INTERVAL, || restored_log_reconciler.start_steps()) => never,
        never = repeat_as_leader(&leadership, SLOW_INTERVAL, || login_reconciler.start_steps()) => never,
        never = repeat_as_leader(&leadership, SLOW_INTERVAL, || template_reconciler.start_steps()) => never,
        never = repeat_as_leader(&leadership, SLOW_INTERVAL, || timeline_reconciler.start_steps()) => never,
        never = repeat_as_leader(&leadership, SLOW_INTERVAL, || standby_reconciler.start_steps()) => never,
        never = repeat_as_leader(&leadership, SLOW_INTERVAL, || server_balancer.start_steps()) => never,
        never = repeat_as_leader(&leadership, FAST_INTERVAL, || replica_reconciler.start_steps()) => never,
        never = leadership.run_in_each_term(|| crate::operations::execute_operations(&controller)) => never,
        never = leadership.run_election(&controller) => never,
        never = probes::run_probes(&controller, &leadership) => never,
        never = repeat_as_leader(&leadership, FAST_INTERVAL, heal_cluster) => never,
        never = repeat_as_leader(&leadership, SLOW_INTERVAL, reclaim_storage) => never,
    }
}

/// A pass visits every server and shard, so passes are frequent only just after a node's change or a server's fault.
struct PassSchedule {
    last_pass_at: Instant,
    /// Of the node records and the faulty servers' statuses.
    latest_revision: Revision,
    changed_at: Instant,
}

impl PassSchedule {
    fn new() -> Self {
        Self { last_pass_at: Instant::now(), latest_revision: 0, changed_at: Instant::now() }
    }

    fn start_pass_if_due(&mut self, controller: &Controller, now: Instant) -> bool {
        let nodes = controller.nodes.list_records(&());
        let statuses = controller.compute_statuses.list_records(&());
        let fault_revisions =
            statuses.iter().filter(|status| status.is_faulty() || status.is_stalled).map(|status| status.revision);
        let revision = nodes.iter().map(|node| node.revision).chain(fault_revisions).max().unwrap_or(0);
        if std::mem::replace(&mut self.latest_revision, revision) != revision {
            self.changed_at = now;
        }
        let is_due = now - self.changed_at < FAST_DURATION || now - self.last_pass_at >= SLOW_INTERVAL;
        if is_due {
            self.last_pass_at = now;
        }
        is_due
    }
}

async fn repeat_as_leader(leadership: &Leadership, interval: Duration, mut start_steps: impl FnMut()) -> Infallible {
    loop {
        tokio::time::sleep(interval).await;
        if leadership.is_leader() {
            start_steps();
        }
    }
}

/// Runs steps in the background, at most one for each key, so that a stuck step delays no other key.
struct StepRunner<K> {
    controller: Arc<Controller>,
    description: &'static str,
    active_keys: Arc<Mutex<HashSet<K>>>,
    permits: Arc<Semaphore>,
}

impl<K: Clone + Debug + Eq + Hash + Send + 'static> StepRunner<K> {
    fn new(controller: &Arc<Controller>, description: &'static str, max_concurrency: usize) -> Self {
        let permits = Arc::new(Semaphore::new(max_concurrency));
        Self { controller: controller.clone(), description, active_keys: Arc::default(), permits }
    }

    fn is_idle(&self) -> bool {
        self.active_keys.lock().is_empty()
    }

    /// Does nothing while the previous step for `key` is queued or running.
    fn start_step<F>(&self, key: K, build_step: impl FnOnce(Arc<Controller>) -> F)
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        if !self.active_keys.lock().insert(key.clone()) {
            return;
        }
        let step = build_step(self.controller.clone());
        let description = self.description;
        let active_keys = self.active_keys.clone();
        let permits = self.permits.clone();
        tokio::spawn(async move {
            let permit = permits.acquire().await;
            let result = step.await;
            drop(permit);
            if let Err(error) = result {
                tracing::warn!(?key, %error, "{description} failed, and will be retried");
                tokio::time::sleep(FAILURE_DELAY).await;
            }
            active_keys.lock().remove(&key);
        });
    }
}

/// An undecodable record is absent from its cache, and must not stop the servers of the endpoint that it describes.
fn has_complete_endpoints(controller: &Controller, branch: branchline_types::BranchId) -> bool {
    let database = branch.get_database();
    controller.endpoints.require_complete(&database).is_ok()
        && controller.replica_sets.require_complete(&database).is_ok()
}
