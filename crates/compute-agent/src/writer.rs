//! The path between the shim's WAL ring and the log writer.
//!
//! The log writer's thread takes WAL from the ring, and stores commits and lease renewals directly in the shared memory,
//! so a commit involves no other thread of the agent.

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::{Arc, Weak};
use std::time::Duration;

use branchline_compute_shared::SharedServer;
use branchline_log::{Handover, LogClient, LogWriter, SourceEvent, Successor, WalSource, WriterObserver};
use branchline_metadata::Transaction;
use branchline_metadata::records::Incarnation;
use branchline_types::{BranchId, ComputeId, Error, LogPosition, Lsn, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::pacer::{Pacer, RateLimit};
use crate::wal_buffer::WalBuffer;

/// After this, the epoch is left open for the next writer to recover.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);
/// A longer tail would need several round trips of a cold TCP connection, so it comes from the log servers.
const MAX_TAIL_BYTES: usize = 32 << 10;

#[derive(Default)]
struct Progress {
    /// Absent until the start LSN is known and the server's memory exists.
    server: Option<Arc<SharedServer>>,
    committed_position: LogPosition,
    lease_expiry_nanos: u64,
    /// Dropped at the next commit. A busy server without replicas has none, so its commits wake no task.
    commit_waiters: Vec<oneshot::Sender<()>>,
}

#[derive(Default)]
struct Observer {
    progress: Mutex<Progress>,
    /// Announces commits only until a server is attached.
    initial_commit_lsn: watch::Sender<Lsn>,
    failure: watch::Sender<Option<Error>>,
    /// Alive during `WalWriter::run_without_server`.
    quiescence: Mutex<Weak<()>>,
}

impl WriterObserver for Observer {
    fn report_commit(&self, durable_lsn: Lsn, position: LogPosition) {
        let mut progress = self.progress.lock();
        progress.committed_position = position;
        match &progress.server {
            Some(server) => server.set_committed_lsn(durable_lsn),
            None => drop(self.initial_commit_lsn.send_replace(durable_lsn)),
        }
        progress.commit_waiters.clear();
    }

    fn report_lease(&self, expiry_nanos: u64) {
        let mut progress = self.progress.lock();
        progress.lease_expiry_nanos = expiry_nanos;
        if let Some(server) = &progress.server {
            server.set_lease_expiry(expiry_nanos);
        }
    }

    fn report_failure(&self, error: Error) {
        self.failure.send_if_modified(|failure| failure.is_none() && failure.replace(error).is_none());
    }

    fn is_quiescent(&self) -> bool {
        self.quiescence.lock().strong_count() > 0
    }
}

#[derive(Default)]
struct FinalWal {
    /// PostgreSQL has written all that the successor needs.
    is_flushed: bool,
    /// What the source has yielded since the server's release.
    bytes: Vec<u8>,
}

/// The buffer exists only while a read replica is connected.
type RecentWal = Arc<Mutex<Weak<Mutex<WalBuffer>>>>;

struct RingSource {
    server: Arc<SharedServer>,
    pacer: Pacer,
    taken_lsn: Lsn,
    /// The record boundary at which a released server's WAL ends.
    end_lsn: Option<Lsn>,
    final_wal: Arc<Mutex<FinalWal>>,
    recent_wal: RecentWal,
    _token: TaskTrackerToken,
}

impl AsFd for RingSource {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.server.get_wal_event()
    }
}

impl WalSource for RingSource {
    fn poll_wal(&mut self, mut max_bytes: usize) -> SourceEvent {
        let is_released = self.server.is_released();
        if is_released {
            // Readers and autovacuum keep writing WAL. The last batch can have ended inside a long record.
            if self.end_lsn.is_none() && self.final_wal.lock().is_flushed {
                self.end_lsn = Some(self.server.get_record_boundary()).filter(|lsn| *lsn >= self.taken_lsn);
            }
            max_bytes = self.end_lsn.map_or(max_bytes, |end| max_bytes.min((end - self.taken_lsn) as usize));
        } else if let Some(delay) = self.pacer.get_delay() {
            return SourceEvent::Throttled(delay);
        }
        if max_bytes == 0 {
            return SourceEvent::Closed;
        }
        match self.server.take_wal(max_bytes) {
            Ok(Some((lsn, bytes))) => {
                self.pacer.record_append(bytes.len());
                self.taken_lsn = lsn + bytes.len() as u64;
                if is_released {
                    self.final_wal.lock().bytes.extend_from_slice(&bytes);
                }
                if let Some(buffer) = self.recent_wal.lock().upgrade() {
                    buffer.lock().append_bytes(lsn, &bytes);
                }
                SourceEvent::Wal(lsn, bytes)
            }
            Ok(None) => SourceEvent::Empty,
            Err(_) => SourceEvent::Closed,
        }
    }
}

/// Connections to log servers, opened before a swap's pause.
pub struct PreparedWalWriter {
    /// The mutex only makes it `Sync`.
    log_writer: Mutex<Successor>,
    observer: Arc<Observer>,
}

impl PreparedWalWriter {
    pub async fn connect(log: &LogClient, branch: BranchId) -> Result<Self> {
        let observer = Arc::new(Observer::default());
        let log_writer = Successor::connect(log, branch, observer.clone()).await?;
        Ok(Self { log_writer: Mutex::new(log_writer), observer })
    }

    pub fn get_id(&self) -> u64 {
        self.log_writer.lock().get_id()
    }

    pub fn accept_handover(self, handover: Handover) -> Result<WalWriter> {
        Ok(WalWriter::new(self.log_writer.into_inner().accept_handover(handover)?, self.observer))
    }
}

pub struct WalWriter {
    log_writer: LogWriter,
    observer: Arc<Observer>,
    /// Tracks the `RingSource` until the log writer drops it.
    sources: TaskTracker,
    rate_limit: Arc<RateLimit>,
    final_wal: Arc<Mutex<FinalWal>>,
    recent_wal: RecentWal,
}

impl WalWriter {
    pub async fn open(log: &LogClient, branch: BranchId, compute: ComputeId) -> Result<Self> {
        let observer = Arc::new(Observer::default());
        let log_writer = LogWriter::open(log, branch, compute, observer.clone()).await?;
        Ok(Self::new(log_writer, observer))
    }

    fn new(log_writer: LogWriter, observer: Arc<Observer>) -> Self {
        observer.progress.lock().committed_position = log_writer.get_start();
        observer.initial_commit_lsn.send_replace(log_writer.get_start().lsn);
        Self {
            log_writer,
            observer,
            sources: TaskTracker::new(),
            rate_limit: Arc::default(),
            final_wal: Arc::default(),
            recent_wal: Arc::default(),
        }
    }

    pub fn get_start(&self) -> LogPosition {
        self.log_writer.get_start()
    }

    pub fn get_incarnation(&self) -> Incarnation {
        self.log_writer.get_incarnation()
    }

    pub fn set_rate_limit(&self, bytes_per_second: Option<u64>) {
        self.rate_limit.set_limit(bytes_per_second);
        if let Some(server) = &self.observer.progress.lock().server {
            server.set_wal_rate_limit(bytes_per_second);
        }
    }

    pub fn get_committed_position(&self) -> LogPosition {
        self.observer.progress.lock().committed_position
    }

    /// Returns once the committed position is no longer `lsn`.
    pub async fn wait_for_commit(&self, lsn: Lsn) {
        let add_waiter = || {
            let (mut progress, (sender, receiver)) = (self.observer.progress.lock(), oneshot::channel());
            progress.commit_waiters.retain(|waiter| !waiter.is_closed());
            (progress.committed_position.lsn == lsn).then(|| progress.commit_waiters.push(sender)).map(|()| receiver)
        };
        while let Some(receiver) = add_waiter() {
            receiver.await.ok();
        }
    }

    /// Returns a buffer that gets the server's WAL from now on, also before it is committed.
    pub fn retain_recent_wal(&self) -> Arc<Mutex<WalBuffer>> {
        let mut recent_wal = self.recent_wal.lock();
        let buffer = recent_wal.upgrade().unwrap_or_default();
        *recent_wal = Arc::downgrade(&buffer);
        buffer
    }

    /// Appends the agent's own records. PostgreSQL must not be writing.
    pub fn append_wal(&self, lsn: Lsn, bytes: &[u8]) -> Result<()> {
        self.log_writer.append_wal(lsn, bytes)
    }

    /// Lets restores resolve times during `operation`. PostgreSQL must not run, and all of its WAL must be committed.
    pub async fn run_without_server<T>(&self, operation: impl Future<Output = T>) -> T {
        let token = Arc::new(());
        *self.observer.quiescence.lock() = Arc::downgrade(&token);
        operation.await
    }

    /// Waits until the log is committed up to `position`, and lets `server` continue it from there.
    pub async fn attach_server(&self, server: &Arc<SharedServer>, position: LogPosition) -> Result<()> {
        let mut commit_lsn = self.observer.initial_commit_lsn.subscribe();
        commit_lsn.wait_for(|lsn| *lsn >= position.lsn).await.expect("self owns the sender");
        {
            let mut progress = self.observer.progress.lock();
            server.set_lease_expiry(progress.lease_expiry_nanos);
            server.begin_writing(position);
            progress.server = Some(server.clone());
        }
        let pacer = Pacer::new(self.rate_limit.clone());
        self.log_writer.attach_source(RingSource {
            server: server.clone(),
            pacer,
            taken_lsn: position.lsn,
            end_lsn: None,
            final_wal: self.final_wal.clone(),
            recent_wal: self.recent_wal.clone(),
            _token: self.sources.token(),
        });
        Ok(())
    }

    pub async fn wait_for_failure(&self) -> Error {
        let mut failure = self.observer.failure.subscribe();
        let failure = failure.wait_for(Option::is_some).await.expect("self owns the sender");
        failure.clone().expect("the predicate held").add_context("the log writer failed")
    }

    fn close_server(&self) {
        if let Some(server) = &self.observer.progress.lock().server {
            server.close();
        }
    }

    /// Makes the server's further writes fail, and returns once all of its WAL was appended.
    pub async fn detach_server(&self) {
        self.close_server();
        self.sources.close();
        self.sources.wait().await;
    }

    /// Commits what the released server has written, and stops for good. It also returns the last bytes of the log.
    pub async fn hand_over_log(&self, server: &SharedServer, successor_id: u64) -> Result<(Handover, Bytes)> {
        assert!(server.is_released(), "the server could acknowledge WAL that the log omits");
        self.final_wal.lock().is_flushed = true;
        server.signal_wal_event();
        self.sources.close();
        self.sources.wait().await;
        let handover = self.log_writer.hand_over(successor_id).await?;
        let tail = std::mem::take(&mut self.final_wal.lock().bytes);
        Ok((handover, if tail.len() <= MAX_TAIL_BYTES { tail.into() } else { Bytes::new() }))
    }

    /// Returns false if a condition fails, or another process has closed the epoch.
    pub async fn commit_while_open(&self, transaction: Transaction) -> Result<bool> {
        self.log_writer.commit_while_open(transaction).await
    }

    /// Records the epoch's end, so that the next writer needs no recovery and waits for no lease.
    pub async fn close_epoch(&self) {
        self.detach_server().await;
        let result = timeout(CLOSE_TIMEOUT, self.log_writer.close()).await;
        match result.unwrap_or_else(|_| Err(Error::unavailable(format!("no result in {CLOSE_TIMEOUT:?}")))) {
            Ok(end) => tracing::info!(end_lsn = %end.lsn, "closed the epoch"),
            Err(error) => tracing::warn!(%error, "the epoch was not closed"),
        }
    }
}

impl Drop for WalWriter {
    /// Fails the commits that are waiting.
    fn drop(&mut self) {
        self.close_server();
    }
}
