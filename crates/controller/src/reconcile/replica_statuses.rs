//! Polls the replicas' agents, for the leader's gauges, for the end of a retirement, and to find a replica without its primary.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_metadata::Versioned;
use branchline_metadata::records::ComputeRecord;
use branchline_node::{MetricLabels, SampledMetric};
use branchline_rpc::calls::agent::ReplicaStatus;
use branchline_rpc::calls::gateway::HostPath;
use branchline_types::ComputeId;
use parking_lot::Mutex;

use super::StepRunner;
use crate::controller::Controller;
use crate::names::format_database;
use crate::observer::start_path_probe;
use crate::replicas::{fetch_status, get_wait_micros};

const MAX_CONCURRENT_POLLS: usize = 64;
const SAMPLE_LIFETIME: Duration = Duration::from_secs(5);

struct Sample {
    labels: MetricLabels,
    status: ReplicaStatus,
    requested_at: Instant,
}

pub struct ReplicaStatuses {
    polls: StepRunner<ComputeId>,
    samples: Arc<Mutex<HashMap<ComputeId, Sample>>>,
    /// When a gateway last got an answer from the host of a replica that this controller cannot reach.
    gateway_answer_times: Arc<Mutex<HashMap<ComputeId, Instant>>>,
}

impl ReplicaStatuses {
    pub fn register(controller: &Arc<Controller>) -> Self {
        let samples = Arc::<Mutex<HashMap<ComputeId, Sample>>>::default();
        let register_gauge = |name, help, get_value: fn(ReplicaStatus) -> u64| {
            SampledMetric::create_gauge(name, help).register_sampler(&controller.context, &samples, move |samples| {
                let samples = samples.lock();
                let current = samples.values().filter(|sample| sample.requested_at.elapsed() < SAMPLE_LIFETIME);
                current.map(|sample| (sample.labels.clone(), get_value(sample.status))).collect()
            });
        };
        register_gauge("replica_lag_bytes", "Committed WAL that the replica has not replayed", |status| {
            status.lag_bytes
        });
        register_gauge("replica_wait_microseconds", "A probe's wait for its read index and replay", get_wait_micros);
        register_gauge("replica_connections", "Client connections of the replica", |status| status.client_count as u64);
        let polls = StepRunner::new(controller, "polling a replica", MAX_CONCURRENT_POLLS);
        Self { polls, samples, gateway_answer_times: Arc::default() }
    }

    pub fn start_polls(&self, computes: &[Arc<Versioned<ComputeRecord>>]) {
        self.samples.lock().retain(|_, sample| sample.requested_at.elapsed() < SAMPLE_LIFETIME);
        self.gateway_answer_times.lock().retain(|_, time| time.elapsed() < SAMPLE_LIFETIME);
        for compute in computes {
            let database = compute.branch.get_database();
            for replica in compute.iterate_replicas().cloned() {
                let (samples, gateway_answer_times) = (self.samples.clone(), self.gateway_answer_times.clone());
                self.polls.start_step(replica.spec.id, |controller| async move {
                    let requested_at = Instant::now();
                    // A replica that does not serve has no sample, and counts in `missing_replicas`.
                    if let Ok(status) = fetch_status(&controller, &replica).await {
                        let labels = vec![
                            ("database", format_database(&controller, database)),
                            ("endpoint", replica.endpoint),
                            ("host", replica.spec.node.to_string()),
                            ("replica", replica.spec.id.to_string()),
                        ];
                        samples.lock().insert(replica.spec.id, Sample { labels, status, requested_at });
                    } else if !controller.is_reachable(&replica.spec.node)
                        && start_path_probe(&controller, &replica.spec.node).await == Some(HostPath::Answers)
                    {
                        gateway_answer_times.lock().insert(replica.spec.id, Instant::now());
                    }
                    Ok(())
                });
            }
        }
    }

    pub fn has_answered_gateway(&self, id: ComputeId) -> bool {
        self.gateway_answer_times.lock().contains_key(&id)
    }

    /// Tells whether the latest probe timed out although replay had passed every read index.
    pub fn lacks_read_index(&self, id: ComputeId) -> bool {
        self.samples.lock().get(&id).is_some_and(|sample| sample.status.wait.is_none() && sample.status.lag_bytes == 0)
    }

    /// Tells whether the latest poll began within `max_age`, and found no client.
    pub fn was_idle_within(&self, id: ComputeId, max_age: Duration) -> bool {
        let is_idle = |sample: &Sample| sample.status.client_count == 0 && sample.requested_at.elapsed() < max_age;
        self.samples.lock().get(&id).is_some_and(is_idle)
    }
}
