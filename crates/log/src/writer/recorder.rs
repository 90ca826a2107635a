//! A writer's changes of its log record: the first epoch, replacements, and the end.

use std::time::Duration;

use branchline_metadata::records::{Epoch, EpochReplica, LogRecord, WriterTag};
use branchline_metadata::{Revision, Transaction, Versioned};
use branchline_types::{ComputeId, Error, Result};
use tokio::time::timeout;

use super::transport::{State, Transport};
use crate::LogClient;
use crate::client::{Backoff, MissingWal};
use crate::clock::BootTime;

/// A proposal that gets no lease in this time is withdrawn.
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Recorder {
    pub client: LogClient,
    pub compute: ComputeId,
    pub tag: WriterTag,
    /// The record as this writer last wrote it. While its epoch is open, only a recoverer changes it.
    pub log: Versioned<LogRecord>,
}

impl Recorder {
    /// Adds an epoch to `closed`, which is `self.log` with no epoch open, and starts to replicate to it.
    pub fn propose_epoch(&self, state: &mut State, mut closed: LogRecord, replicas: Vec<EpochReplica>) -> LogRecord {
        replicas.iter().for_each(|replica| self.client.spread_closed_epochs(&mut closed, replica));
        let number = closed.get_next_number();
        let start = closed.get_next_start();
        let nonce = self.tag.build_nonce(rand::random());
        let epoch = Epoch { number, nonce, writer: self.compute, replicas, start, end: None };
        state.protocol.propose_epoch(&epoch, BootTime::now());
        closed.open_epoch(epoch, self.client.get_archived_cursor(closed.branch).get_lsn());
        closed
    }

    async fn try_transaction(&self, transaction: Transaction, new: &LogRecord) -> Result<Revision> {
        let metadata = self.client.get_metadata();
        if let Some(revision) = metadata.commit_transaction(transaction).await? {
            return Ok(revision);
        }
        // An earlier attempt whose outcome was unknown may have succeeded.
        match metadata.get_record::<LogRecord>(&new.branch).await? {
            Some(current) if current.value == *new => Ok(current.revision),
            _ => Err(Error::fenced(format!("the log or the compute of branch {} has changed", new.branch))),
        }
    }

    /// Replaces `self.log` with `new` if `conditions` hold, and returns `Fenced` if they never will. After
    /// `Unavailable`, the outcome is unknown.
    pub async fn record_log(&mut self, new: &LogRecord, conditions: Transaction) -> Result<()> {
        let transaction = conditions.require_unchanged(&self.log).put_record(new);
        let mut backoff = Backoff::new();
        loop {
            match self.try_transaction(transaction.clone(), new).await {
                Ok(revision) => {
                    self.log = Versioned { value: new.clone(), revision };
                    return Ok(());
                }
                Err(error) => backoff.absorb_error(error).await?,
            }
        }
    }

    /// Returns `None` once a replica of the open epoch has all of its commits, which it resends if necessary.
    pub async fn confirm_commits(&self, transport: &Transport) -> Option<MissingWal> {
        let epoch = self.log.get_open_epoch()?;
        let (commit_lsn, chunks) = {
            let (protocol, now) = (&transport.state.lock().protocol, BootTime::now());
            // Every quorum includes a replica that has acknowledged the last commit.
            if protocol.has_healthy_quorum(now) {
                return None;
            }
            (protocol.get_commit_state().commit.get_lsn(), protocol.list_committed_chunks())
        };
        self.client.confirm_epoch(self.log.branch, epoch, commit_lsn, &chunks).await
    }

    /// Passes the chunks that a replica of the open epoch may lack to the client. The writer must have stopped.
    pub fn retain_last_chunks(&self, transport: &Transport) {
        let protocol = &transport.state.lock().protocol;
        let end_lsn = protocol.get_commit_state().commit.get_lsn();
        self.client.retain_chunks(&self.log, end_lsn, protocol.list_committed_chunks());
    }

    /// Moves to an epoch on the replicas that `select_replicas` returns, if any. Commits continue meanwhile.
    pub async fn replace_epoch(
        &mut self,
        transport: &Transport,
        select_replicas: impl FnOnce(&State) -> Option<Vec<EpochReplica>>,
    ) -> Result<()> {
        let proposal = transport.update_state(|state| {
            let replicas = select_replicas(state).filter(|_| state.protocol.get_failure().is_none())?;
            let mut closed = self.log.value.clone();
            closed.close_epoch(state.protocol.get_commit_state().commit);
            Some((self.propose_epoch(state, closed, replicas), state.protocol.list_committed_chunks()))
        });
        let Some((proposal, chunks)) = proposal else { return Ok(()) };
        let submission = transport.wait_until(|state| state.protocol.submit_proposal().then_some(()));
        if timeout(PROPOSAL_TIMEOUT, submission).await.is_err() {
            transport.update_state(|state| state.protocol.decide_proposal(false, BootTime::now()));
            return Err(Error::unavailable(format!(
                "the proposed log servers gave no lease within {PROPOSAL_TIMEOUT:?}"
            )));
        }
        self.client.retain_chunks(&self.log, proposal.get_closed_end().lsn, chunks);
        // A submitted proposal cannot be withdrawn: the writer learns that it is recorded, or stops.
        while let Err(error) = self.record_log(&proposal, Transaction::new()).await {
            if !error.is_retryable() {
                transport.update_state(|state| state.protocol.record_failure(error.clone()));
                return Err(error);
            }
        }
        transport.update_state(|state| state.protocol.decide_proposal(true, BootTime::now()));
        let epoch = proposal.get_open_epoch().expect("the proposal has an open epoch");
        let nodes: Vec<_> = epoch.replicas.iter().map(|replica| replica.node.0.as_str()).collect();
        tracing::info!(branch = %proposal.branch, epoch = %epoch.number, ?nodes, "moved to other log servers");
        Ok(())
    }
}
