//! The jobs of one agent.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use branchline_rpc::isolate_panic;
use branchline_types::{ComputeId, Error, Result};
use parking_lot::Mutex;
use serde_json::Value;
use tokio::sync::Notify;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::{CancelJob, GetJobProgress, JobContext, JobHost, JobStatus, JobTask, ReadJobOutput, RunJob};

const MAX_POLL_DURATION: Duration = Duration::from_millis(500);
/// A job that gets no call for this long is canceled, and its output is deleted.
const ABANDONMENT_TIMEOUT: Duration = Duration::from_secs(120);

struct Job {
    compute: ComputeId,
    context: JobContext,
    cancellation: CancellationToken,
    calls: Notify,
}

#[derive(Clone, Default)]
pub struct JobRegistry {
    jobs: Arc<Mutex<HashMap<String, Arc<Job>>>>,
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
        job.context.state.send_modify(|state| state.snapshots = call.snapshots);
        let mut states = job.context.state.subscribe();
        let change =
            states.wait_for(|state| state.result.is_some() || state.needed_snapshots.keys().ne(state.snapshots.keys()));
        drop(timeout(MAX_POLL_DURATION, change).await);
        let (result, needed_snapshots) = {
            let state = states.borrow();
            (state.result.clone(), state.needed_snapshots.clone())
        };
        if matches!(&result, Some(Err(error)) if error.is_retryable()) {
            self.remove_job(&job);
        }
        Ok(result.map_or(JobStatus::Running { needed_snapshots }, JobStatus::Finished))
    }

    fn ensure_job(
        &self,
        call: &RunJob,
        host: JobHost,
        execute_task: impl AsyncFnOnce(&JobContext, JobTask) -> Result<Value> + Send + 'static,
    ) -> Result<Arc<Job>> {
        let mut jobs = self.jobs.lock();
        match jobs.get(&call.job) {
            Some(job) if job.compute == call.compute => return Ok(job.clone()),
            Some(job) => job.cancellation.cancel(),
            None => {}
        }
        let context = JobContext::new(call.job.clone(), call.branch, host)?;
        let job =
            Arc::new(Job { compute: call.compute, context, cancellation: Default::default(), calls: Notify::new() });
        let (runtime, running_job, task) = (tokio::runtime::Handle::current(), job.clone(), call.task.clone());
        std::thread::Builder::new().name("job".into()).spawn(move || {
            let Job { context, cancellation, .. } = &*running_job;
            let execution = isolate_panic(Box::pin(execute_task(context, task)));
            let result = runtime.block_on(cancellation.run_until_cancelled(execution));
            let result = result.unwrap_or_else(|| Err(Error::internal(format!("job {} was canceled", context.id))));
            context.state.send_modify(|state| state.result = Some(result));
        })?;
        let (registry, watched_job) = (self.clone(), job.clone());
        tokio::spawn(async move {
            while timeout(ABANDONMENT_TIMEOUT, watched_job.calls.notified()).await.is_ok() {}
            registry.remove_job(&watched_job);
        });
        jobs.insert(call.job.clone(), job.clone());
        Ok(job)
    }

    fn remove_job(&self, job: &Arc<Job>) {
        self.jobs.lock().retain(|_, other| !Arc::ptr_eq(other, job));
        job.cancellation.cancel();
    }

    pub fn get_progress(&self, call: GetJobProgress) -> Option<String> {
        let job = self.jobs.lock().get(&call.job).cloned()?;
        let is_running = job.context.state.borrow().result.is_none();
        is_running.then(|| job.context.progress.lock().clone())
    }

    pub async fn cancel_job(&self, call: CancelJob) -> Result<()> {
        let Some(job) = self.jobs.lock().get(&call.job).cloned() else { return Ok(()) };
        job.cancellation.cancel();
        job.context.state.subscribe().wait_for(|state| state.result.is_some()).await.map(drop).map_err(Error::internal)
    }

    pub async fn read_output(&self, call: ReadJobOutput) -> Result<String> {
        let job = self.jobs.lock().get(&call.job).cloned();
        let job = job.filter(|job| {
            job.context.branch.get_database() == call.database && job.context.state.borrow().result.is_some()
        });
        let job = job.ok_or_else(|| Error::not_found(format!("job {} has no output; repeat the command", call.job)))?;
        job.calls.notify_one();
        tokio::task::spawn_blocking(move || job.context.read_output(call.offset)).await.map_err(Error::internal)?
    }
}
