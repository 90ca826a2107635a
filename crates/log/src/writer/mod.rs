//! The writer of a branch's log, which runs in the compute agent.

mod connector;
mod driver;
mod earlier_wal;
mod handover;
mod io_thread;
mod link;
mod migration;
pub(crate) mod placement;
mod recorder;
mod source;
mod supervisor;
mod threads;
mod transport;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::{ComputeRecord, Incarnation, LogRecord, WriterTag};
use branchline_metadata::{Transaction, Versioned};
use branchline_postgres_format::SegmentSize;
use branchline_types::{BranchId, ComputeId, Error, ErrorKind, LogPosition, Lsn, NodeName, Result, Timestamp};
use bytes::Bytes;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use self::connector::{Connector, select_replicas};
pub use self::handover::{Handover, Successor};
use self::link::Link;
use self::placement::rank_servers;
use self::recorder::Recorder;
#[cfg(test)]
pub use self::source::Batcher;
pub use self::source::{SourceEvent, WalSource};
use self::supervisor::Supervisor;
use self::threads::ThreadHandle;
pub use self::threads::WriterThreads;
use self::transport::{State, Transport};
use crate::LogClient;
use crate::client::Backoff;
use crate::clock::{BootTime, WallClock};
use crate::payload::Payload;
use crate::protocol::writer::{MAX_CHUNK_BYTES, WriterState};
use crate::protocol::{MAX_CLOCK_SKEW, QUORUM_SIZE};

/// Bounds the waits for a first lease and for the last commits.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(5);

/// Called in order from an I/O thread, which other writers share. The methods must not block.
pub trait WriterObserver: Send + Sync + 'static {
    /// Every byte below `durable_lsn` is fsynced on a quorum. `position` follows the last whole record below it.
    fn report_commit(&self, durable_lsn: Lsn, position: LogPosition);

    /// The lease is valid until `CLOCK_BOOTTIME` reaches `expiry_nanos`. It can lapse and resume; zero revokes it.
    fn report_lease(&self, expiry_nanos: u64);

    /// The writer was fenced, its clock is wrong, or its WAL is malformed. The lease is already revoked.
    fn report_failure(&self, error: Error);

    /// True if every commit or abort that has a timestamp is committed, and no process runs that could stamp another.
    fn is_quiescent(&self) -> bool {
        false
    }
}

/// A future writer that is connected to log servers.
struct PreparedWriter {
    client: LogClient,
    branch: BranchId,
    compute: ComputeId,
    observer: Arc<dyn WriterObserver>,
    connector: Connector,
    thread: Arc<ThreadHandle>,
    links: BTreeMap<NodeName, Arc<Link>>,
}

impl PreparedWriter {
    /// Prefers `members` to other servers.
    async fn connect(
        client: &LogClient,
        branch: BranchId,
        compute: ComputeId,
        members: &[NodeName],
        observer: Arc<dyn WriterObserver>,
    ) -> Result<Self> {
        let records = client.get_nodes().list_records(&());
        let ranked = rank_servers(branch, records.iter().map(|record| &record.value), members);
        let mut connector = Connector::new(client, branch);
        let mut links = BTreeMap::new();
        let thread = client.get_writer_threads().select_thread(false)?;
        connector
            .connect_servers(&thread, &ranked, Vec::new(), |link| drop(links.insert(link.node.clone(), link)))
            .await;
        Ok(Self { client: client.clone(), branch, compute, observer, connector, thread, links })
    }

    /// `closed` is `log` with its open epoch, if any, closed.
    async fn open_epoch(
        self,
        log: Versioned<LogRecord>,
        closed: LogRecord,
        authority: Transaction,
    ) -> Result<LogWriter> {
        let Self { client, branch, compute, observer, connector, thread, links } = self;
        let start = closed.get_next_start();
        wait_for_clock(start.position.commit_time).await?;
        let records = client.get_nodes().list_records(&());
        let ranked = rank_servers(branch, records.iter().map(|record| &record.value), &[]);
        let (replicas, _) = select_replicas(&ranked, |node| links.get(node));
        if replicas.len() < QUORUM_SIZE {
            let count = replicas.len();
            let total = ranked.len();
            return Err(Error::unavailable(format!(
                "{count} of {total} log servers are reachable; {QUORUM_SIZE} are needed"
            )));
        }

        let protocol = WriterState::new(branch, start, SegmentSize::new(log.wal_segment_bytes)?);
        let tag = WriterTag(rand::random());
        let observer = client.register_writer(&log, tag, observer);
        let transport = StopOnDrop(Transport::start(thread, protocol, observer));
        let mut recorder = Recorder { client: client.clone(), compute, tag, log };
        // The request for the first lease travels while etcd records the epoch.
        let proposal = transport.0.update_state(|state| {
            links.into_values().for_each(|link| state.insert_link(link));
            let proposal = recorder.propose_epoch(state, closed, replicas);
            assert!(state.protocol.submit_proposal(), "a first epoch needs no lease before it is recorded");
            proposal
        });
        recorder.record_log(&proposal, authority).await?;
        transport.0.update_state(|state| state.protocol.decide_proposal(true, BootTime::now()));

        let writer = LogWriter::start_supervisor(start.position, transport, recorder, connector);
        writer.wait_for_quorum("a lease", |state| (state.reported.lease_expiry > BootTime::ZERO).then_some(())).await?;
        Ok(writer)
    }
}

/// Waits until new stamps are after `commit_time`, so that the running maximum does not move them.
async fn wait_for_clock(commit_time: Timestamp) -> Result<()> {
    let lag = commit_time.get_duration_since(Timestamp::now());
    if lag > 2 * MAX_CLOCK_SKEW {
        return Err(Error::unavailable(format!(
            "this machine's clock is {lag:?} behind the log's time, {commit_time}"
        )));
    }
    if !lag.is_zero() {
        tokio::time::sleep(lag).await;
    }
    Ok(())
}

fn stop_writer(state: &mut State) {
    state.is_stopped |= state.protocol.get_failure().is_none();
    state.protocol.record_failure(Error::fenced("the log writer is closed"));
}

struct StopOnDrop(Arc<Transport>);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.update_state(stop_writer);
    }
}

/// Appends to one branch's log, and replaces failed log servers by itself.
///
/// Dropping it revokes the lease and leaves the epoch open for a recoverer.
pub struct LogWriter {
    start: LogPosition,
    incarnation: Incarnation,
    transport: StopOnDrop,
    /// Locked while a replacement is undecided.
    recorder: Arc<Mutex<Recorder>>,
    _supervisor: AbortOnDropHandle<()>,
}

impl LogWriter {
    fn start_supervisor(start: LogPosition, transport: StopOnDrop, recorder: Recorder, connector: Connector) -> Self {
        let client = recorder.client.clone();
        let LogRecord { branch, incarnation, .. } = recorder.log.value;
        let recorded_log = tokio::sync::watch::Sender::new(recorder.log.clone());
        let recorder = Arc::new(Mutex::new(recorder));
        let supervisor = Supervisor {
            client,
            branch,
            transport: transport.0.clone(),
            connector,
            recorder: recorder.clone(),
            recorded_log,
            failed_servers: HashMap::new(),
        };
        let supervisor = AbortOnDropHandle::new(tokio::spawn(supervisor.supervise_epochs()));
        Self { start, incarnation, transport, recorder, _supervisor: supervisor }
    }

    /// Takes over the branch's log. It returns once the lease is reported and the clock has passed the time floor.
    ///
    /// Returns `Fenced` unless the branch's `ComputeRecord` names `compute` as its primary.
    pub async fn open(
        client: &LogClient,
        branch: BranchId,
        compute: ComputeId,
        observer: Arc<dyn WriterObserver>,
    ) -> Result<Self> {
        let load_authority = || async {
            match client.get_metadata().get_record::<ComputeRecord>(&branch).await? {
                Some(record) if record.get_primary().id == compute => Ok(Transaction::new().require_unchanged(&record)),
                _ => Err(Error::fenced(format!("compute {compute} is not the primary of branch {branch}"))),
            }
        };
        Self::open_with_authority(client, branch, compute, load_authority, observer).await
    }

    /// Like [`Self::open`], for a writer that has no `ComputeRecord`. Before each attempt, `load_authority` checks the
    /// writer's right to the branch, and returns the conditions under which that right lasts.
    pub async fn open_with_authority<F: Future<Output = Result<Transaction>>>(
        client: &LogClient,
        branch: BranchId,
        compute: ComputeId,
        load_authority: impl Fn() -> F,
        observer: Arc<dyn WriterObserver>,
    ) -> Result<Self> {
        let mut backoff = Backoff::new();
        loop {
            // The log comes first: an epoch that a rightful successor opened must not be sealed on stale authority.
            let log = client.get_metadata().get_required::<LogRecord>(&branch).await?;
            let authority = load_authority().await?;
            let attempt = async {
                let preparation = PreparedWriter::connect(client, branch, compute, &[], observer.clone());
                let (closed, prepared, ()) =
                    tokio::try_join!(client.recover_log(&log), preparation, client.require_earlier_wal(&log))?;
                prepared.open_epoch(log, closed, authority).await
            };
            match attempt.await {
                Ok(writer) => return Ok(writer),
                Err(error) if error.kind == ErrorKind::Fenced => {
                    backoff.absorb_error(Error::unavailable(error)).await?
                }
                Err(error) => backoff.absorb_error(error).await?,
            }
        }
    }

    /// Returns where the first append begins. Its commit time includes the time floor.
    pub fn get_start(&self) -> LogPosition {
        self.start
    }

    pub fn get_incarnation(&self) -> Incarnation {
        self.incarnation
    }

    /// Appends raw WAL, without blocking. `lsn` is the end of the previous append, and `bytes`
    /// may end inside a record. The caller bounds its uncommitted bytes.
    pub fn append_wal(&self, lsn: Lsn, bytes: &[u8]) -> Result<()> {
        let transport = &self.transport.0;
        for (index, part) in bytes.chunks(MAX_CHUNK_BYTES).enumerate() {
            let lsn = lsn + (index * MAX_CHUNK_BYTES) as u64;
            let encoding = transport.state.lock().select_encoding(part.len());
            let payload = Payload::encode_bytes(Bytes::copy_from_slice(part), encoding);
            transport.update_state(|State { protocol, outbox, .. }| {
                protocol.append_chunk(lsn, payload, WallClock::read_local())?;
                // The chunk leaves even if the writer stops before the I/O thread runs.
                protocol.emit_messages(BootTime::now(), |node, append| outbox.push((node.clone(), append)));
                Ok::<_, Error>(())
            })?;
        }
        Ok(())
    }

    /// Appends the WAL of `source` from now on, in batches. The writer drops it when either of them ends.
    pub fn attach_source(&self, source: impl WalSource) {
        self.transport.0.update_state(|state| {
            if state.protocol.get_failure().is_none() {
                state.new_source = Some(Box::new(source));
            }
        });
    }

    async fn wait_for_quorum<T>(&self, description: &str, poll: impl Fn(&mut State) -> Option<T>) -> Result<T> {
        let check_state = |state: &mut State| match state.protocol.get_failure() {
            Some(error) if !state.is_stopped => Some(Err(error.clone())),
            _ => poll(state).map(Ok),
        };
        timeout(QUORUM_TIMEOUT, self.transport.0.wait_until(check_state)).await.unwrap_or_else(|_| {
            Err(Error::unavailable(format!("no quorum of log servers gave {description} within {QUORUM_TIMEOUT:?}")))
        })
    }

    /// Returns once no replacement of log servers is undecided.
    async fn lock_recorder(&self) -> Result<MutexGuard<'_, Recorder>> {
        let recorder = timeout(QUORUM_TIMEOUT, self.recorder.lock()).await;
        recorder.map_err(|_| Error::unavailable("a change of log servers is undecided"))
    }

    /// Returns once the observer knows that the lease is revoked.
    async fn stop_transport(&self) -> Result<()> {
        self.transport.0.update_state(stop_writer);
        let is_stopped = |state: &State| state.links.is_empty() && state.reported.lease_expiry == BootTime::ZERO;
        self.wait_for_quorum("a release", |state| is_stopped(state).then_some(())).await
    }

    /// Waits until the whole records that were appended are committed, revokes the lease, and records the epoch's end,
    /// so that the next writer needs no recovery. Returns `Fenced` after a handover.
    pub async fn close(&self) -> Result<LogPosition> {
        let transport = &self.transport.0;
        let end_lsn = transport.state.lock().protocol.get_appended_cursor().get_lsn();
        let is_committed = |state: &State| state.protocol.get_commit_state().commit.get_lsn() >= end_lsn;
        let last_commits = self.wait_for_quorum("the last commits", |state| is_committed(state).then_some(())).await;
        let mut recorder = self.lock_recorder().await?;
        if transport.state.lock().protocol.has_handed_over() {
            return Err(Error::fenced("the epoch belongs to a successor"));
        }
        // If WAL is missing, the next writer refuses to start.
        if let Some(missing) = recorder.confirm_commits(transport).await {
            tracing::warn!(branch = %recorder.log.branch, error = %missing.error, "the last commits are unconfirmed");
        }
        last_commits?;
        self.stop_transport().await?;
        recorder.retain_last_chunks(transport);
        let end = transport.state.lock().protocol.get_commit_state().commit;
        let mut closed = recorder.log.value.clone();
        if closed.get_open_epoch().is_some() {
            closed.close_epoch(end);
        }
        recorder.record_log(&closed, Transaction::new()).await?;
        Ok(end.position)
    }
}
