//! Checks the size of each database that is being written, and splits its shards as it grows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_node::SampledMetric;
use branchline_types::DatabaseId;
use parking_lot::Mutex;

use super::StepRunner;
use crate::controller::Controller;
use crate::endpoints::WRITES_ENDPOINT;
use crate::splits::split_large_shard;

const CHECK_INTERVAL: Duration = Duration::from_secs(15);
/// A former leader stops exporting its results after this time.
const MAX_SIZE_AGE: Duration = Duration::from_secs(60);
const MAX_CONCURRENT_CHECKS: usize = 4;

/// The results of this controller's last checks.
struct LogicalSizes {
    controller: Arc<Controller>,
    byte_counts: Mutex<BTreeMap<DatabaseId, (Instant, u64)>>,
}

pub struct SplitReconciler {
    controller: Arc<Controller>,
    checks: StepRunner<DatabaseId>,
    last_check_at: Instant,
    logical_sizes: Arc<LogicalSizes>,
}

impl SplitReconciler {
    pub fn new(controller: Arc<Controller>) -> Self {
        let checks = StepRunner::new(&controller, "checking shard sizes", MAX_CONCURRENT_CHECKS);
        let logical_sizes = Arc::new(LogicalSizes { controller: controller.clone(), byte_counts: Mutex::default() });
        let metric = SampledMetric::create_gauge("database_logical_bytes", "Estimated size of the branch of `writes`");
        metric.register_sampler(&controller.context, &logical_sizes, |LogicalSizes { controller, byte_counts }| {
            let read_sample = |(id, (time, byte_count)): (&DatabaseId, &(Instant, u64))| {
                let database = controller.databases.get_record(id).filter(|database| database.deleted_at.is_none())?;
                (time.elapsed() < MAX_SIZE_AGE).then(|| (vec![("database", database.name.clone())], *byte_count))
            };
            byte_counts.lock().iter().filter_map(read_sample).collect()
        });
        Self { controller, checks, last_check_at: Instant::now(), logical_sizes }
    }

    pub fn start_steps(&mut self) {
        if self.last_check_at.elapsed() < CHECK_INTERVAL {
            return;
        }
        self.last_check_at = Instant::now();
        self.logical_sizes.byte_counts.lock().retain(|_, (time, _)| time.elapsed() < MAX_SIZE_AGE);
        for endpoint in self.controller.endpoints.list_records(&()) {
            let branch = endpoint.branch;
            if endpoint.name == WRITES_ENDPOINT && self.controller.computes.get_record(&branch).is_some() {
                let sizes = self.logical_sizes.clone();
                self.checks.start_step(branch.get_database(), |controller| async move {
                    let byte_count = split_large_shard(&controller, branch).await?;
                    sizes
                        .byte_counts
                        .lock()
                        .extend(byte_count.map(|byte_count| (branch.get_database(), (Instant::now(), byte_count))));
                    Ok(())
                });
            }
        }
    }
}
