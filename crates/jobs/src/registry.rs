//! The jobs of one agent.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use branchline_rpc::isolate_panic;
use branchline_types::{BranchId, ComputeId, Error, Result};
use parking_lot::Mutex;
use serde_json::Value;
use tokio::sync::Notify;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::{CancelJob, GetJobProgress, JobContext, JobHost, JobStatus, JobTask, ReadJobOutput, RunJob};

const MAX_POLL_DURATION: Duration = Duration::from_millis(500);
/// A job that gets no call for this long is canceled, and its output is deleted.
const ABANDONMENT_TIMEOUT: Duration = Duration::from_secs(120);
/// It outlasts a controller that is paused between the cancellation and its record.
const CANCELLATION_LIFETIME: Duration = Duration::from_secs(86_400);

struct Job {
    compute: ComputeId,
    context: JobContext,
    cancellation: CancellationToken,
    calls: Notify,
}

/// An ID and a branch. Each attempt of a masking has its own branch, and a deposed leader can still call for an old one.
type JobKey = (String, BranchId);

#[derive(Clone, Default)]
pub struct JobRegistry {
    jobs: Arc<Mutex<HashMap<JobKey, Arc<Job>>>>,
    /// A call that was in transit must not start one of these again. It is locked after `jobs`.
    canceled_ids: Arc<Mutex<HashSet<String>>>,
}

fn build_cancellation_error(id: &str) -> Error {
    Error::internal(format!("job {id} was canceled"))
}

impl JobRegistry {
    /// `execute_task` gets a thread of its own, so it may block.
    pub async fn run_job(
        &self,
        call: RunJob,
        host: JobHost,
        execute_task: impl AsyncFnOnce(&JobContext, JobTask) -> Result<Value> + Send + 'static,
    ) -> Result<JobStatus> {
        let job = self.ensure_job(&call, host, execute_task)?;
        job.calls.notify_one();
        job.context.state.send_modify(|state| (state.snapshots, state.input) = (call.snapshots, call.input));
        let mut states = job.context.state.subscribe();
        let change =
            states.wait_for(|state| state.result.is_some() || state.needed_snapshots.keys().ne(state.snapshots.keys()));
        drop(timeout(MAX_POLL_DURATION, change).await);
        let (result, needed_snapshots, input_query) = {
            let state = states.borrow();
            (state.result.clone(), state.needed_snapshots.clone(), state.input_query.clone())
        };
        if matches!(&result, Some(Err(error)) if error.is_retryable()) {
            self.remove_job(&job);
        }
        Ok(result.map_or(JobStatus::Running { needed_snapshots, input_query }, JobStatus::Finished))
    }

    fn ensure_job(
        &self,
        call: &RunJob,
        host: JobHost,
        execute_task: impl AsyncFnOnce(&JobContext, JobTask) -> Result<Value> + Send + 'static,
    ) -> Result<Arc<Job>> {
        let mut jobs = self.jobs.lock();
        let key = (call.job.clone(), call.branch);
        match jobs.get(&key) {
            Some(job) if job.compute == call.compute => return Ok(job.clone()),
            _ if self.canceled_ids.lock().contains(&call.job) => return Err(build_cancellation_error(&call.job)),
            Some(job) => job.cancellation.cancel(),
            None => {}
        }
        let context = JobContext::new(call.job.clone(), call.branch, host)?;
        let job =
            Arc::new(Job { compute: call.compute, context, cancellation: Default::default(), calls: Notify::new() });
        let (runtime, running_job, task) = (tokio::runtime::Handle::current(), job.clone(), call.task.clone());
        let canceled_ids = self.canceled_ids.clone();
        std::thread::Builder::new().name("job".into()).spawn(move || {
            let Job { context, cancellation, .. } = &*running_job;
            let execution = isolate_panic(Box::pin(execute_task(context, task)));
            let result = runtime.block_on(cancellation.run_until_cancelled(execution));
            let mut result =
                result.unwrap_or_else(|| Err(Error::unavailable("another server's attempt replaced the job")));
            if result.is_err() {
                if let Err(error) = runtime.block_on(context.end_sessions()) {
                    tracing::warn!(%error, job = context.id, "cannot end the sessions of a failed job");
                }
                if canceled_ids.lock().contains(&context.id) {
                    result = Err(build_cancellation_error(&context.id));
                }
            }
            context.state.send_modify(|state| state.result = Some(result));
        })?;
        let (registry, watched_job) = (self.clone(), job.clone());
        tokio::spawn(async move {
            while timeout(ABANDONMENT_TIMEOUT, watched_job.calls.notified()).await.is_ok() {}
            registry.remove_job(&watched_job);
        });
        jobs.insert(key, job.clone());
        Ok(job)
    }

    fn remove_job(&self, job: &Arc<Job>) {
        self.jobs.lock().retain(|_, other| !Arc::ptr_eq(other, job));
        job.cancellation.cancel();
    }

    fn list_attempts(&self, id: &str) -> Vec<Arc<Job>> {
        self.jobs.lock().values().filter(|job| job.context.id == id).cloned().collect()
    }

    pub fn get_progress(&self, call: GetJobProgress) -> Option<String> {
        let job = self.list_attempts(&call.job).into_iter().find(|job| {
            call.branch.is_none_or(|branch| branch == job.context.branch) && job.context.state.borrow().result.is_none()
        })?;
        Some(job.context.progress.lock().clone())
    }

    pub async fn cancel_job(&self, call: CancelJob) -> Result<()> {
        if self.canceled_ids.lock().insert(call.job.clone()) {
            let (canceled_ids, id) = (self.canceled_ids.clone(), call.job.clone());
            tokio::spawn(async move {
                tokio::time::sleep(CANCELLATION_LIFETIME).await;
                canceled_ids.lock().remove(&id);
            });
        }
        for job in self.list_attempts(&call.job) {
            job.cancellation.cancel();
            job.context.state.subscribe().wait_for(|state| state.result.is_some()).await.map_err(Error::internal)?;
            job.context.end_sessions().await?;
        }
        Ok(())
    }

    pub async fn read_output(&self, call: ReadJobOutput) -> Result<String> {
        let job = self.list_attempts(&call.job).into_iter().find(|job| {
            job.context.branch.get_database() == call.database && job.context.state.borrow().result.is_some()
        });
        let job = job.ok_or_else(|| Error::not_found(format!("job {} has no output; repeat the command", call.job)))?;
        job.calls.notify_one();
        tokio::task::spawn_blocking(move || job.context.read_output(call.offset)).await.map_err(Error::internal)?
    }
}
