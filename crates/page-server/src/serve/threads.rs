//! Assigns threads to data connections.
//!
//! A thread costs about 1 MB: its allocator heap, its compressor and its buffers. So only a bounded number of connections
//! have a dedicated one. The others wait in the runtime, and use a pool thread for each request. An idle connection
//! gives up its thread when none is left, so the dedicated threads go to the busy connections.

use std::convert::Infallible;
use std::net::TcpStream;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use branchline_page_store::lower_thread_priority;
use branchline_types::{Error, Result};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::DataConnection;
use super::page_read::PageBatch;
use crate::attachment::Attachments;

const CACHE_MB_PER_DEDICATED_THREAD: u64 = 8;
const MIN_DEDICATED_THREADS: u64 = 32;
const MAX_DEDICATED_THREADS: u64 = 2048;
const MIN_POOL_JOBS: usize = 16;
/// A longer job is probably waiting for its client, so it stops counting towards the limit of pool jobs.
const MAX_COUNTED_JOB_DURATION: Duration = Duration::from_millis(100);

/// A job drops it to stop counting towards the limit of pool jobs.
pub struct PoolSlot {
    _sender: oneshot::Sender<Infallible>,
}

pub struct ConnectionThreads {
    dedicated_permits: Arc<Semaphore>,
    pool_permits: Semaphore,
}

impl ConnectionThreads {
    pub fn new(memory_cache_mb: u64) -> Self {
        let dedicated_count =
            (memory_cache_mb / CACHE_MB_PER_DEDICATED_THREAD).clamp(MIN_DEDICATED_THREADS, MAX_DEDICATED_THREADS);
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            dedicated_permits: Arc::new(Semaphore::new(dedicated_count as usize)),
            pool_permits: Semaphore::new(core_count.max(MIN_POOL_JOBS)),
        }
    }

    pub async fn run_in_pool<T: Send + 'static>(&self, job: impl FnOnce(PoolSlot) -> T + Send + 'static) -> Result<T> {
        let permit = self.pool_permits.acquire().await.expect("the semaphore is never closed");
        let (sender, receiver) = oneshot::channel();
        let task = tokio::task::spawn_blocking(move || job(PoolSlot { _sender: sender }));
        tokio::time::timeout(MAX_COUNTED_JOB_DURATION, receiver).await.ok();
        drop(permit);
        task.await.map_err(Error::internal)
    }
}

pub(super) async fn serve_connection(attachments: &Arc<Attachments>, socket: TcpStream) -> Result<Infallible> {
    let threads = &attachments.node.threads;
    let (attachments, permits) = (attachments.clone(), threads.dedicated_permits.clone());
    // The handshake waits for a client that is not yet authenticated, so it must not occupy the pool.
    let run_handshake = move || {
        let connection = DataConnection::accept(attachments, socket)?;
        match permits.try_acquire_owned() {
            Ok(permit) => serve_until_idle(connection, Some(permit)),
            Err(_) => Ok(connection),
        }
    };
    let mut connection = run_on_new_thread(run_handshake).await?;
    loop {
        if !connection.reader.has_frame() {
            wait_until_readable(&connection.socket).await?;
        }
        let permit = threads.dedicated_permits.clone().try_acquire_owned().ok();
        // A pool thread could not return from the low priority of background reads. Computes bound those connections.
        connection = match permit.is_some() || connection.is_background {
            true => run_on_new_thread(move || serve_until_idle(connection, permit)).await?,
            false => {
                let serve_request =
                    move |_slot| connection.serve_request(&mut PageBatch::default()).map(|_| connection);
                threads.run_in_pool(serve_request).await??
            }
        };
    }
}

/// The socket is registered only for this wait, or every request to a dedicated thread would also wake the runtime.
#[expect(unsafe_code, reason = "Tokio has no safe way to wait for a socket that is in blocking mode")]
async fn wait_until_readable(socket: &TcpStream) -> std::io::Result<()> {
    // SAFETY: The borrow keeps the descriptor open and unchanged until the registration is dropped.
    let registration = unsafe { AsyncFd::register_with_interest(socket.as_fd(), Interest::READABLE) }?;
    registration.readable().await.map(drop)
}

async fn run_on_new_thread(job: impl FnOnce() -> Result<DataConnection> + Send + 'static) -> Result<DataConnection> {
    let (sender, receiver) = oneshot::channel();
    let runtime = Handle::current();
    let spawned = std::thread::Builder::new().name("page-reads".to_owned()).spawn(move || {
        let _runtime_context = runtime.enter();
        drop(sender.send(job()));
    });
    spawned.inspect_err(|error| tracing::warn!(%error, "a data connection's thread did not start"))?;
    receiver.await.map_err(Error::internal)?
}

fn serve_until_idle(mut connection: DataConnection, permit: Option<OwnedSemaphorePermit>) -> Result<DataConnection> {
    let mut batch = PageBatch::default();
    let mut has_low_priority = false;
    let has_spare_threads = || permit.as_ref().is_some_and(|permit| permit.semaphore().available_permits() > 0);
    connection.replies.set_buffer_reuse(true);
    while connection.serve_request(&mut batch)? || has_spare_threads() {
        if connection.is_background && !has_low_priority {
            lower_thread_priority();
            has_low_priority = true;
        }
    }
    connection.replies.set_buffer_reuse(false);
    Ok(connection)
}
