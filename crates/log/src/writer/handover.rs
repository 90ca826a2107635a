//! Drives `protocol::writer::handover`, with which a swap changes the writer's process.

use std::sync::Arc;

use branchline_metadata::records::{LogRecord, WriterTag};
use branchline_metadata::{Revision, Transaction, Versioned};
use branchline_postgres_format::SegmentSize;
use branchline_types::{BranchId, Error, LogPosition, Result};
use serde::{Deserialize, Serialize};

use super::recorder::Recorder;
use super::transport::{State, Transport};
use super::{LogWriter, PreparedWriter, StopOnDrop, WriterObserver};
use crate::LogClient;
use crate::clock::BootTime;
use crate::protocol::QUORUM_SIZE;
use crate::protocol::writer::{EpochHandover, WriterState};

/// A writer's proof that it has stopped, which lets one [`Successor`] continue its epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Handover {
    successor_id: u64,
    /// The `LogRecord`. Its optional fields need a self-describing format.
    log_json: String,
    revision: Revision,
    epoch: EpochHandover,
}

impl Handover {
    pub fn get_end(&self) -> LogPosition {
        self.epoch.end.position
    }
}

/// A future writer that is connected to the open epoch's servers. They close connections that stay idle for a minute.
pub struct Successor {
    id: u64,
    writer: PreparedWriter,
}

impl Successor {
    pub async fn connect(client: &LogClient, branch: BranchId, observer: Arc<dyn WriterObserver>) -> Result<Self> {
        let log = client.get_metadata().get_required::<LogRecord>(&branch).await?;
        let epoch = log.get_open_epoch().ok_or_else(|| Error::unavailable("the log has no open epoch"))?;
        let members: Vec<_> = epoch.replicas.iter().map(|replica| replica.node.clone()).collect();
        // Later epochs keep the writer's name. A fence takes a new name as proof that the writer has read etcd again.
        let writer = PreparedWriter::connect(client, branch, epoch.writer, &members, observer).await?;
        let count = members.iter().filter(|node| writer.links.contains_key(node)).count();
        if count < QUORUM_SIZE {
            return Err(Error::unavailable(format!("{count} of the epoch's log servers are reachable")));
        }
        Ok(Self { id: rand::random(), writer })
    }

    pub fn get_id(&self) -> u64 {
        self.id
    }

    /// Does not wait: the observer gets the first lease after one round trip, or a failure if the epoch was sealed.
    pub fn accept_handover(self, handover: Handover) -> Result<LogWriter> {
        let PreparedWriter { client, branch, observer, connector, thread, links, .. } = self.writer;
        let start = handover.get_end();
        let log: LogRecord = serde_json::from_str(&handover.log_json).map_err(Error::invalid_input)?;
        let epoch = log.get_open_epoch().filter(|_| handover.successor_id == self.id);
        let epoch = epoch.ok_or_else(|| Error::fenced("the handover names another successor"))?;
        let segment_size = SegmentSize::new(log.wal_segment_bytes)?;
        let protocol = WriterState::resume_epoch(branch, epoch, handover.epoch, segment_size, BootTime::now());
        let tag = WriterTag::from_nonce(epoch.nonce);
        let observer = client.register_writer(&log, tag, observer);
        let transport = StopOnDrop(Transport::start(thread, protocol, observer));
        transport.0.update_state(|state| links.into_values().for_each(|link| state.insert_link(link)));
        let compute = epoch.writer;
        let recorder = Recorder { client, compute, tag, log: Versioned { value: log, revision: handover.revision } };
        Ok(LogWriter::start_supervisor(start, transport, recorder, connector))
    }
}

impl LogWriter {
    /// Waits until all appended WAL is committed, then revokes the lease and stops. The WAL must end with a whole record.
    ///
    /// If the result is lost, the epoch stays open until a recoverer closes it.
    pub async fn hand_over(&self, successor_id: u64) -> Result<Handover> {
        let recorder = self.lock_recorder().await?;
        let stop_writer = |state: &mut State| state.protocol.hand_over_epoch().inspect(|_| state.is_stopped = true);
        let epoch = self.wait_for_quorum("the last commits", stop_writer).await?;
        self.stop_transport().await?;
        recorder.client.record_handover(recorder.log.branch);
        recorder.retain_last_chunks(&self.transport.0);
        let log_json = serde_json::to_string(&recorder.log.value).expect("records serialize as JSON");
        Ok(Handover { successor_id, log_json, revision: recorder.log.revision, epoch })
    }

    /// Commits `transaction` unless another process has closed this writer's epoch. Returns false if a condition failed.
    pub async fn commit_while_open(&self, transaction: Transaction) -> Result<bool> {
        let recorder = self.recorder.lock().await;
        let metadata = recorder.client.get_metadata();
        Ok(metadata.commit_transaction(transaction.require_unchanged(&recorder.log)).await?.is_some())
    }
}
