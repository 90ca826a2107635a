//! A bounded pool for short blocking jobs. Tokio's pool grows to hundreds of threads on a busy host even if few jobs run
//! at once, because it starts a thread whenever the last job's thread has not yet been scheduled to report itself idle.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use branchline_types::{Error, Result};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};

const MIN_THREADS: usize = 16;
/// A longer job is probably waiting for its client. Its thread leaves the pool, so that other clients are served.
const MAX_JOB_DURATION: Duration = Duration::from_millis(200);

type Job = Box<dyn FnOnce() + Send>;

pub struct ThreadPool {
    permits: Arc<Semaphore>,
    /// A thread exits when its sender is dropped.
    idle_threads: Arc<Mutex<Vec<mpsc::Sender<Job>>>>,
}

fn start_thread(name: &str) -> Result<mpsc::Sender<Job>> {
    let (sender, jobs) = mpsc::channel::<Job>();
    let runtime = Handle::current();
    let spawned = std::thread::Builder::new().name(name.to_owned()).spawn(move || {
        let _runtime_context = runtime.enter();
        jobs.into_iter().for_each(|job| job());
    });
    spawned.inspect_err(|error| tracing::warn!(%error, name, "a thread did not start"))?;
    Ok(sender)
}

fn submit_job<T: Send + 'static>(
    thread: &mpsc::Sender<Job>,
    job: impl FnOnce() -> T + Send + 'static,
) -> oneshot::Receiver<T> {
    let (sender, receiver) = oneshot::channel();
    // If the thread has panicked, `receiver` reports it.
    drop(thread.send(Box::new(move || drop(sender.send(job())))));
    receiver
}

pub async fn run_on_new_thread<T: Send + 'static>(job: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    let receiver = submit_job(&start_thread("page-reads")?, job);
    receiver.await.map_err(Error::internal)?
}

impl ThreadPool {
    pub fn new() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self { permits: Arc::new(Semaphore::new(core_count.max(MIN_THREADS))), idle_threads: Arc::default() }
    }

    pub async fn run_job<T: Send + 'static>(&self, job: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        let (sender, receiver) = oneshot::channel();
        self.run_detached_job(move || drop(sender.send(job()))).await?;
        receiver.await.map_err(Error::internal)?
    }

    /// Returns when `job` has ended or its thread has left the pool. A started job keeps its permit if the caller is cancelled.
    pub async fn run_detached_job(&self, job: impl FnOnce() + Send + 'static) -> Result<()> {
        let permit = self.permits.clone().acquire_owned().await.expect("the semaphore is never closed");
        let idle_thread = self.idle_threads.lock().pop();
        let thread = idle_thread.map_or_else(|| start_thread("pooled-reads"), Ok)?;
        let idle_threads = self.idle_threads.clone();
        let task = tokio::spawn(async move {
            if let Ok(Ok(())) = tokio::time::timeout(MAX_JOB_DURATION, submit_job(&thread, job)).await {
                idle_threads.lock().push(thread);
            }
            drop(permit);
        });
        task.await.map_err(Error::unavailable)
    }
}
