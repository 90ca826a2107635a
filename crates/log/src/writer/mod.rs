//! The writer of a branch's log, which runs in the compute agent.

mod connector;
mod io_thread;
mod link;
mod placement;
mod recorder;
mod source;
mod supervisor;
mod transport;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::{ComputeRecord, LogCursor, LogRecord};
use branchline_metadata::{Revision, Transaction, Versioned};
use branchline_postgres_format::SegmentSize;
use branchline_types::{BranchId, ComputeId, Error, ErrorKind, LogPosition, Lsn, NodeName, Result, Timestamp};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use self::connector::{Connector, select_replicas};
use self::link::Link;
use self::placement::rank_servers;
use self::recorder::Recorder;
#[cfg(test)]
pub use self::source::Batcher;
pub use self::source::{SourceEvent, WalSource};
use self::supervisor::Supervisor;
use self::transport::{State, Transport};
use crate::LogClient;
use crate::client::Backoff;
use crate::clock::{BootTime, WallClock};
use crate::payload::Payload;
use crate::protocol::writer::{MAX_CHUNK_BYTES, WriterState};
use crate::protocol::{MAX_CLOCK_SKEW, QUORUM_SIZE};

/// Bounds the waits for a first lease and for the last commits.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(5);

/// Called in order from the writer's one I/O thread. The methods must not block.
pub trait WriterObserver: Send + Sync + 'static {
    /// Every byte below `durable_lsn` is fsynced on a quorum. `position` follows the last whole record below it.
    fn report_commit(&self, durable_lsn: Lsn, position: LogPosition);

    /// The lease is valid until `CLOCK_BOOTTIME` reaches `expiry_nanos`. It can lapse and resume; zero revokes it.
    fn report_lease(&self, expiry_nanos: u64);

    /// The writer was fenced, its clock is wrong, or its WAL is malformed. The lease is already revoked.
    fn report_failure(&self, error: Error);
}

/// A writer's proof that it has stopped, with which a successor closes its epoch without a seal or a lease wait.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Handover {
    log: LogRecord,
    revision: Revision,
    end: LogCursor,
}

impl Handover {
    pub fn get_end(&self) -> LogPosition {
        self.end.position
    }

    fn build_closed_log(&self) -> LogRecord {
        let mut log = self.log.clone();
        if log.get_open_epoch().is_some() {
            log.close_epoch(self.end);
        }
        log
    }
}

/// A future writer that is connected to its log servers. Servers close connections that stay idle for a minute.
pub struct PreparedWriter {
    client: LogClient,
    branch: BranchId,
    compute: ComputeId,
    observer: Arc<dyn WriterObserver>,
    connector: Connector,
    links: BTreeMap<NodeName, Link>,
}

impl PreparedWriter {
    /// Closes the predecessor's epoch and opens the next one, in one etcd transaction with `authority`.
    ///
    /// Returns `Fenced` if the conditions of `authority` fail, or if a recoverer closed the epoch first.
    pub async fn accept_handover(self, handover: Handover, authority: Transaction) -> Result<LogWriter> {
        let closed = handover.build_closed_log();
        self.open_epoch(Versioned { value: handover.log, revision: handover.revision }, closed, authority).await
    }

    /// `closed` is `log` with its open epoch, if any, closed.
    async fn open_epoch(
        self,
        log: Versioned<LogRecord>,
        closed: LogRecord,
        authority: Transaction,
    ) -> Result<LogWriter> {
        let Self { client, branch, compute, observer, connector, links } = self;
        let start = closed.get_next_start();
        wait_for_clock(start.position.commit_time).await?;
        let records = client.get_nodes().list_records(&());
        let ranked = rank_servers(branch, records.iter().map(|record| &record.value), &[]);
        let (replicas, _) = select_replicas(&ranked, |node| links.get(node));
        if replicas.len() < QUORUM_SIZE {
            let (count, total) = (replicas.len(), ranked.len());
            return Err(Error::unavailable(format!(
                "{count} of {total} log servers are reachable; {QUORUM_SIZE} are needed"
            )));
        }

        let protocol = WriterState::new(branch, start, SegmentSize::new(log.wal_segment_bytes)?);
        let (tag, observer) = client.register_writer(branch, observer);
        let transport = StopOnDrop(Transport::start(protocol, observer)?);
        let mut recorder = Recorder { client: client.clone(), compute, tag, log };
        // The request for the first lease travels while etcd records the epoch.
        let proposal = transport.0.update_state(|state| {
            links.into_iter().for_each(|(node, link)| state.insert_link(node, link));
            let proposal = recorder.propose_epoch(state, closed, replicas);
            assert!(state.protocol.submit_proposal(), "a first epoch needs no lease before it is recorded");
            proposal
        });
        recorder.record_log(&proposal, authority).await?;
        transport.0.update_state(|state| state.protocol.decide_proposal(true, BootTime::now()));

        let recorder = Arc::new(Mutex::new(recorder));
        let supervisor = Supervisor {
            client,
            branch,
            transport: transport.0.clone(),
            connector,
            recorder: recorder.clone(),
            failed_servers: HashMap::new(),
        };
        let supervisor = AbortOnDropHandle::new(tokio::spawn(supervisor.supervise_epochs()));
        let writer = LogWriter { start: start.position, transport, recorder, _supervisor: supervisor };
        writer.wait_for_quorum("a lease", |state| state.reported.lease_expiry > BootTime::ZERO).await?;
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
    transport: StopOnDrop,
    /// Locked while a replacement is undecided.
    recorder: Arc<Mutex<Recorder>>,
    _supervisor: AbortOnDropHandle<()>,
}

impl LogWriter {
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
                Some(record) if record.primary.id == compute => Ok(Transaction::new().require_unchanged(&record)),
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
                let preparation = Self::prepare(client, branch, compute, observer.clone());
                let (closed, prepared) = tokio::try_join!(client.recover_log(&log), preparation)?;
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

    /// Connects to log servers, so that a later handover needs only its etcd transaction.
    pub async fn prepare(
        client: &LogClient,
        branch: BranchId,
        compute: ComputeId,
        observer: Arc<dyn WriterObserver>,
    ) -> Result<PreparedWriter> {
        let records = client.get_nodes().list_records(&());
        let ranked = rank_servers(branch, records.iter().map(|record| &record.value), &[]);
        let (mut connector, mut links) = (Connector::new(client, branch), BTreeMap::new());
        connector.connect_servers(&ranked, Vec::new(), |node, link| drop(links.insert(node, link))).await?;
        Ok(PreparedWriter { client: client.clone(), branch, compute, observer, connector, links })
    }

    /// Returns where the first append begins. Its commit time includes the time floor.
    pub fn get_start(&self) -> LogPosition {
        self.start
    }

    /// Sends raw WAL from the calling thread, without blocking. `lsn` is the end of the previous append, and `bytes`
    /// may end inside a record. The caller bounds its uncommitted bytes.
    pub fn append_wal(&self, lsn: Lsn, bytes: &[u8]) -> Result<()> {
        let transport = &self.transport.0;
        for (index, part) in bytes.chunks(MAX_CHUNK_BYTES).enumerate() {
            let lsn = lsn + (index * MAX_CHUNK_BYTES) as u64;
            let encoding = transport.state.lock().select_encoding(part.len());
            let payload = Payload::encode_bytes(Bytes::copy_from_slice(part), encoding);
            transport.append_wal(|protocol| protocol.append_chunk(lsn, payload, WallClock::read_local()))?;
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

    async fn wait_for_quorum(&self, description: &str, is_done: impl Fn(&State) -> bool) -> Result<()> {
        let check_state = |state: &mut State| match state.protocol.get_failure() {
            Some(error) if !state.is_stopped => Some(Err(error.clone())),
            _ => is_done(state).then_some(Ok(())),
        };
        timeout(QUORUM_TIMEOUT, self.transport.0.wait_until(check_state)).await.unwrap_or_else(|_| {
            Err(Error::unavailable(format!("no quorum of log servers gave {description} within {QUORUM_TIMEOUT:?}")))
        })
    }

    /// Waits until the whole records that were appended are committed, then revokes the lease and stops. The epoch
    /// stays open until a successor accepts the handover, or a recoverer closes it.
    pub async fn release(&self) -> Result<Handover> {
        let transport = &self.transport.0;
        let end_lsn = transport.state.lock().protocol.get_appended_cursor().get_lsn();
        self.wait_for_quorum("the last commits", |state| state.protocol.get_promises().commit.get_lsn() >= end_lsn)
            .await?;
        let recorder = timeout(QUORUM_TIMEOUT, self.recorder.lock()).await;
        let recorder = recorder.map_err(|_| Error::unavailable("a change of log servers is undecided"))?;
        transport.update_state(stop_writer);
        self.wait_for_quorum("a release", |state| {
            state.links.is_empty() && state.reported.lease_expiry == BootTime::ZERO
        })
        .await?;
        let end = transport.state.lock().protocol.get_promises().commit;
        Ok(Handover { log: recorder.log.value.clone(), revision: recorder.log.revision, end })
    }

    /// Releases the log and records its end, so that the next writer needs no recovery.
    pub async fn close(&self) -> Result<LogPosition> {
        let handover = self.release().await?;
        self.recorder.lock().await.record_log(&handover.build_closed_log(), Transaction::new()).await?;
        Ok(handover.get_end())
    }
}
