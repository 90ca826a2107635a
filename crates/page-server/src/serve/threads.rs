//! Assigns threads to data connections.
//!
//! A thread costs 1 to 4 MB: its allocator heap, its compressor and its buffers. So only a bounded number of connections
//! have a dedicated one. The others use [`SharedThreads`]. An idle connection
//! releases its thread when none is left, so the dedicated threads go to the busy connections.

use std::convert::Infallible;
use std::net::TcpStream;
use std::os::fd::AsFd;
use std::sync::Arc;

use branchline_page_store::lower_thread_priority;
use branchline_types::{Error, Result};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::page_read::PageBatch;
use super::shared_threads::SharedThreads;
use super::thread_pool::{ThreadPool, run_on_new_thread};
use super::{DataConnection, WRITE_TIMEOUT};
use crate::attachment::Attachments;

const CACHE_MB_PER_DEDICATED_THREAD: u64 = 8;
const MIN_DEDICATED_THREADS: u64 = 32;
const MAX_DEDICATED_THREADS: u64 = 2048;

pub struct ConnectionThreads {
    dedicated_permits: Arc<Semaphore>,
    shared: Arc<SharedThreads>,
    pub(super) pool: ThreadPool,
}

impl ConnectionThreads {
    pub fn new(memory_cache_mb: u64) -> Result<Self> {
        let dedicated_count =
            (memory_cache_mb / CACHE_MB_PER_DEDICATED_THREAD).clamp(MIN_DEDICATED_THREADS, MAX_DEDICATED_THREADS);
        let dedicated_permits = Arc::new(Semaphore::new(dedicated_count as usize));
        Ok(Self { shared: SharedThreads::new(dedicated_permits.clone())?, dedicated_permits, pool: ThreadPool::new() })
    }
}

pub(super) async fn serve_connection(attachments: &Arc<Attachments>, socket: TcpStream) -> Result<Infallible> {
    let threads = &attachments.node.threads;
    let attachments = attachments.clone();
    let permits = threads.dedicated_permits.clone();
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
        connection = threads.shared.serve_connection(connection).await?;
        while connection.replies.has_unsent_remainder {
            let readiness = timeout(WRITE_TIMEOUT, wait_until_writable(&connection.socket)).await;
            readiness.map_err(|_| Error::unavailable("the write timeout expired"))??;
            connection = threads.pool.run_job(move || connection.replies.send_remainder().map(|()| connection)).await?;
        }
        let permit = threads.dedicated_permits.clone().try_acquire_owned().ok();
        // A shared thread could not return from a low priority. Computes bound those connections.
        if permit.is_some() || connection.has_low_priority {
            connection = run_on_new_thread(move || serve_until_idle(connection, permit)).await?;
        }
    }
}

/// The socket is registered only for this wait, or every request to a dedicated thread would also wake the runtime.
#[expect(unsafe_code, reason = "Tokio has no safe way to wait for a socket that is in blocking mode")]
async fn wait_until_writable(socket: &TcpStream) -> std::io::Result<()> {
    // SAFETY: The borrow keeps the descriptor open and unchanged until the registration is dropped.
    let registration = unsafe { AsyncFd::register_with_interest(socket.as_fd(), Interest::WRITABLE) }?;
    registration.writable().await.map(drop)
}

fn serve_until_idle(mut connection: DataConnection, permit: Option<OwnedSemaphorePermit>) -> Result<DataConnection> {
    let mut batch = PageBatch::default();
    let mut has_low_priority = false;
    let has_spare_threads = || permit.as_ref().is_some_and(|permit| permit.semaphore().available_permits() > 0);
    connection.replies.set_dedicated_thread(true);
    while connection.serve_request(&mut batch)? || has_spare_threads() {
        if connection.has_low_priority && !has_low_priority {
            lower_thread_priority();
            has_low_priority = true;
        }
    }
    connection.replies.set_dedicated_thread(false);
    Ok(connection)
}
