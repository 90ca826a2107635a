//! Threads that wait for many connections in one `epoll` instance. The thread that a request wakes also answers it, so a
//! read costs two more system calls than on a dedicated thread, and no hand-off (journal/connection-threads.md).
//!
//! A socket's one-shot event is armed only while its connection is in `waiting_connections`.

use std::collections::HashMap;
use std::convert::Infallible;
use std::net::TcpStream;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_types::{Error, Result};
use parking_lot::Mutex;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use tokio::sync::{Semaphore, oneshot};

use super::DataConnection;
use super::page_read::PageBatch;
use super::thread_pool::ThreadPool;

/// Each job of the pool polls for this long, so the pool can replace a thread that one client blocks.
const JOB_DURATION: Duration = Duration::from_millis(100);

struct WaitingConnection {
    connection: DataConnection,
    owner: oneshot::Sender<Result<DataConnection>>,
}

pub(super) struct SharedThreads {
    epoll: OwnedFd,
    waiting_connections: Mutex<HashMap<RawFd, WaitingConnection>>,
    pool: ThreadPool,
    dedicated_permits: Arc<Semaphore>,
}

/// It keeps the socket open, so no other connection has its number.
struct Registration<'a> {
    threads: &'a SharedThreads,
    socket: Arc<TcpStream>,
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        let mut waiting_connections = self.threads.waiting_connections.lock();
        epoll::delete(&self.threads.epoll, &self.socket).ok();
        waiting_connections.remove(&self.socket.as_raw_fd());
    }
}

fn build_event_data(socket: &TcpStream) -> EventData {
    EventData::new_u64(socket.as_raw_fd() as u64)
}

impl SharedThreads {
    pub fn new(dedicated_permits: Arc<Semaphore>) -> std::io::Result<Arc<Self>> {
        let epoll = epoll::create(CreateFlags::CLOEXEC)?;
        Ok(Arc::new(Self { epoll, waiting_connections: Mutex::default(), pool: ThreadPool::new(), dedicated_permits }))
    }

    /// Serves at least one request. It returns once the socket is full, or the connection needs or can get its own thread.
    pub async fn serve_connection(self: &Arc<Self>, connection: DataConnection) -> Result<DataConnection> {
        let socket = connection.socket.clone();
        epoll::add(&self.epoll, &socket, build_event_data(&socket), EventFlags::ONESHOT)
            .map_err(std::io::Error::from)?;
        let _registration = Registration { threads: self, socket };
        let (owner, receiver) = oneshot::channel();
        self.arm_connection(WaitingConnection { connection, owner })?;
        tokio::select! {
            result = receiver => result.map_err(Error::unavailable)?,
            Err(error) = self.submit_jobs() => Err(error),
        }
    }

    /// Each connection offers one job at a time, so no thread polls while there is no connection.
    async fn submit_jobs(self: &Arc<Self>) -> Result<Infallible> {
        loop {
            let threads = self.clone();
            self.pool.run_detached_job(move || threads.serve_ready_connections()).await?;
        }
    }

    fn arm_connection(&self, waiting: WaitingConnection) -> std::io::Result<()> {
        let socket = &waiting.connection.socket;
        let event = if waiting.connection.reader.has_frame() { EventFlags::OUT } else { EventFlags::IN };
        let mut waiting_connections = self.waiting_connections.lock();
        epoll::modify(&self.epoll, socket, build_event_data(socket), event | EventFlags::ONESHOT)?;
        waiting_connections.insert(socket.as_raw_fd(), waiting);
        Ok(())
    }

    #[expect(unsafe_code, reason = "the simulation schedules only the waits that go through libc")]
    fn wait_for_connection(&self, timeout: Duration) -> Option<WaitingConnection> {
        let mut event = libc::epoll_event { events: 0, u64: 0 };
        // SAFETY: the kernel writes at most one event.
        let count = unsafe { libc::epoll_wait(self.epoll.as_raw_fd(), &mut event, 1, timeout.as_millis() as i32 + 1) };
        (count == 1).then(|| self.waiting_connections.lock().remove(&(event.u64 as RawFd)))?
    }

    fn serve_ready_connections(&self) {
        let (start_time, mut batch) = (Instant::now(), PageBatch::default());
        while let Some(timeout) = JOB_DURATION.checked_sub(start_time.elapsed()) {
            let Some(WaitingConnection { mut connection, owner }) = self.wait_for_connection(timeout) else { continue };
            let result = connection.serve_request(&mut batch);
            let needs_owner = connection.replies.has_unsent_remainder || connection.has_low_priority;
            if result.is_err() || needs_owner || self.dedicated_permits.available_permits() > 0 {
                drop(owner.send(result.map(|_| connection)));
            } else {
                // A failure drops `owner`, which ends the connection.
                self.arm_connection(WaitingConnection { connection, owner }).ok();
            }
        }
    }
}
