//! Drives `protocol::recovery`: closes epochs without their writers, and finds the head of a log.

use std::time::Duration;

use branchline_metadata::records::{Epoch, LogCursor, LogRecord, ManifestRecord};
use branchline_metadata::{Transaction, Versioned};
use branchline_types::{BranchId, Error, LogPosition, Lsn, Result, ResultExt, Timestamp};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::{Backoff, LogClient};
use crate::clock::BootTime;
use crate::protocol::messages::{Chunk, ReplicaAddress};
use crate::protocol::recovery::{RecoveryStep, Survey};
use crate::protocol::{GRANTED_LEASE_DURATION, MAX_CLOCK_SKEW};
use crate::request::{ReplicaRequest, Request};

/// Whether an epoch may be closed without the replicas that prove its end.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Safety {
    RequireQuorum,
    AcceptLoss,
}

async fn sleep_until(time: BootTime) {
    while let remaining = time.get_duration_since(BootTime::now())
        && remaining > Duration::ZERO
    {
        tokio::time::sleep(remaining).await;
    }
}

fn build_request(branch: BranchId, epoch: &Epoch, index: usize, base_lsn: Lsn, request: ReplicaRequest) -> Request {
    Request::Replica(ReplicaAddress { base_lsn, ..ReplicaAddress::new(branch, epoch, index) }, request)
}

impl LogClient {
    /// Sends `request` to every replica, and returns once a safe quorum has answered or every call has ended.
    async fn survey_replicas(&self, branch: BranchId, epoch: &Epoch, request: ReplicaRequest) -> Survey {
        let mut survey = Survey::new(epoch, self.get_archived_cursor(branch));
        let start_call = |index: usize| {
            let request = build_request(branch, epoch, index, epoch.start.get_lsn(), request.clone());
            self.0.pool.start_call(&epoch.replicas[index].node, request).map(move |result| (index, result))
        };
        let mut calls: FuturesUnordered<_> = (0..epoch.replicas.len()).map(start_call).collect();
        while survey.check_quorum().is_err()
            && let Some((index, result)) = calls.next().await
        {
            match result {
                Ok(status) => survey.record_status(index, status, BootTime::now()),
                Err(error) => tracing::debug!(%branch, %error, "a replica did not report its status"),
            }
        }
        survey
    }

    /// Seals `epoch`, makes its longest replica durable on a quorum, and waits out its lease. Returns its end.
    async fn recover_epoch(&self, branch: BranchId, epoch: &Epoch, safety: Safety) -> Result<LogCursor> {
        let sealed_at = BootTime::now();
        let mut survey = self.survey_replicas(branch, epoch, ReplicaRequest::Seal).await;
        match (survey.check_quorum(), safety) {
            (Ok(()), _) => {}
            (Err(error), Safety::RequireQuorum) => return Err(error),
            (Err(_), Safety::AcceptLoss) => sleep_until(sealed_at + GRANTED_LEASE_DURATION).await,
        }
        loop {
            let (source, target, from) = match survey.plan_recovery() {
                RecoveryStep::CopyChunks { source, target, from } => (source, target, from),
                RecoveryStep::RecordEnd { end, lease_expiry } => {
                    sleep_until(lease_expiry).await;
                    return Ok(end);
                }
            };
            let base_lsn = survey.get_base_lsn();
            let read = build_request(branch, epoch, source, base_lsn, ReplicaRequest::ReadChunks { from });
            let chunks: Vec<Chunk> = self.0.pool.send_call(&epoch.replicas[source].node, read).await?;
            if chunks.is_empty() {
                return Err(Error::unavailable(format!("{} has no WAL at {from}", epoch.replicas[source].node)));
            }
            let write = build_request(branch, epoch, target, base_lsn, ReplicaRequest::WriteChunks(chunks));
            let status = self.0.pool.send_call(&epoch.replicas[target].node, write).await?;
            survey.record_status(target, status, BootTime::now());
        }
    }

    /// Returns `log` with its open epoch, if any, recovered and closed. The caller records it by compare-and-swap.
    pub(crate) async fn recover_log(&self, log: &LogRecord) -> Result<LogRecord> {
        let mut recovered = log.clone();
        if let Some(epoch) = log.get_open_epoch() {
            let end = self.recover_epoch(log.branch, epoch, Safety::RequireQuorum).await;
            recovered.close_epoch(
                end.add_context(|| format!("recovering epoch {} of branch {}", epoch.number, log.branch))?,
            );
        }
        Ok(recovered)
    }

    /// Returns `Unavailable` if the record has changed since `current` was read.
    pub(crate) async fn replace_log(&self, current: &Versioned<LogRecord>, new: &LogRecord) -> Result<()> {
        let transaction = Transaction::new().require_unchanged(current).put_record(new);
        if current.value != *new && self.get_metadata().commit_transaction(transaction).await?.is_none() {
            return Err(Error::unavailable(format!("the log of branch {} changed concurrently", new.branch)));
        }
        Ok(())
    }

    /// Closes any open epoch, and raises the time floor to at least `time_floor`.
    async fn close_log(&self, branch: BranchId, time_floor: Option<Timestamp>) -> Result<LogPosition> {
        let mut backoff = Backoff::new();
        let mut first_writer = None;
        loop {
            let attempt = async {
                let log = self.get_metadata().get_required::<LogRecord>(&branch).await?;
                if let Some(epoch) = log.get_open_epoch()
                    && *first_writer.get_or_insert(epoch.writer) != epoch.writer
                    && time_floor.is_none()
                {
                    // A successor has fenced the writer already.
                    return Ok(epoch.start.position);
                }
                let mut closed = self.recover_log(&log).await?;
                closed.time_floor = closed.time_floor.max(time_floor.unwrap_or(closed.time_floor));
                self.replace_log(&log, &closed).await.map(|()| closed.get_closed_end())
            };
            match attempt.await {
                Ok(end) => return Ok(end),
                Err(error) => backoff.absorb_error(error).await?,
            }
        }
    }

    /// Returns once the branch's writer, if any, can neither commit nor hold a lease. Returns the end of its WAL.
    pub async fn fence_branch(&self, branch: BranchId) -> Result<LogPosition> {
        self.close_log(branch, None).await
    }

    /// Fences the branch's writer, if any, and ensures that every later commit has a commit time after `time`.
    pub async fn close_time(&self, branch: BranchId, time: Timestamp) -> Result<()> {
        let cluster_time = self.get_cluster_time().await?;
        if time > cluster_time + MAX_CLOCK_SKEW {
            return Err(Error::refused(format!(
                "time {time} is in the future: the log servers' time is {cluster_time}"
            )));
        }
        self.close_log(branch, Some(time)).await.map(drop)
    }

    /// Closes the open epoch at the longest replica that answers, even without a safe quorum.
    ///
    /// Commits that only the other replicas hold are lost. The operator must ensure that the old writer has stopped.
    pub async fn force_recovery(&self, branch: BranchId) -> Result<LogPosition> {
        let (log, archive) = self.load_records(branch).await?;
        let mut closed = log.value.clone();
        if let Some(epoch) = log.get_open_epoch() {
            let end = self.recover_epoch(branch, epoch, Safety::AcceptLoss).await?;
            let end = end.select_later(archive.map(|archive| archive.end).unwrap_or_default());
            let manifests = self.get_metadata().list_records::<ManifestRecord>(&branch).await?;
            if let Some(manifest) = manifests.iter().find(|manifest| manifest.durable_lsn > end.get_lsn()) {
                return Err(Error::refused(format!(
                    "the log would end at {}, but shard {} holds changes up to {}: create a branch at the log's end instead",
                    end.get_lsn(),
                    manifest.shard,
                    manifest.durable_lsn
                )));
            }
            closed.close_epoch(end);
            tracing::warn!(%branch, end = %end.get_lsn(), "an operator forced the recovery of an epoch");
        }
        self.replace_log(&log, &closed).await.map(|()| closed.get_closed_end())
    }

    /// Closes the open epoch of `log` if a safe quorum confirms that its lease has expired.
    pub(crate) async fn close_abandoned_epoch(&self, log: &Versioned<LogRecord>) -> Result<()> {
        let Some(epoch) = log.get_open_epoch() else { return Ok(()) };
        let survey = self.survey_replicas(log.branch, epoch, ReplicaRequest::GetStatus).await;
        survey.check_quorum()?;
        if survey.get_lease_expiry() > BootTime::now() {
            return Ok(());
        }
        self.replace_log(log, &self.recover_log(log).await?).await
    }

    /// Returns a committed position that covers every commit that was acknowledged before the call.
    ///
    /// If a writer without a lease has left records whose fate is open, it closes that writer's epoch.
    pub async fn get_head(&self, branch: BranchId) -> Result<LogPosition> {
        let mut backoff = Backoff::new();
        loop {
            let log = self.get_metadata().get_required::<LogRecord>(&branch).await;
            match async { self.find_head(&log?).await }.await {
                Ok(head) => return Ok(head.position),
                Err(error) => backoff.absorb_error(error).await?,
            }
        }
    }

    /// `log` must have been read linearizably.
    pub(super) async fn find_head(&self, log: &Versioned<LogRecord>) -> Result<LogCursor> {
        let Some(epoch) = log.get_open_epoch() else { return Ok(log.get_closed_cursor()) };
        let (mut backoff, mut head) = (Backoff::new(), None);
        loop {
            let survey = self.survey_replicas(log.branch, epoch, ReplicaRequest::GetStatus).await;
            survey.check_quorum()?;
            // The longest replica covers every acknowledged commit, but its tail counts only once it is committed.
            let head = *head.get_or_insert(survey.get_longest_cursor());
            if survey.get_commit_lsn() >= head.get_lsn() {
                return Ok(head);
            }
            if survey.get_lease_expiry() <= BootTime::now() {
                let closed = self.recover_log(log).await?;
                return self.replace_log(log, &closed).await.map(|()| closed.get_closed_cursor());
            }
            let has_changed = self.0.logs.get_record(&log.branch).is_some_and(|cached| cached.revision > log.revision);
            if has_changed || backoff.has_timed_out() {
                return Err(Error::unavailable(format!("epoch {} has not committed {}", epoch.number, head.get_lsn())));
            }
            backoff.wait_before_retry().await;
        }
    }
}
