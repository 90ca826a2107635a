//! Closes epochs without their writers, and finds the head of a log.

use std::time::Duration;

use branchline_metadata::records::{Epoch, LogCursor, LogRecord, ManifestRecord};
use branchline_metadata::{Transaction, Versioned};
use branchline_types::{BranchId, Error, LogPosition, Result, ResultExt, Timestamp};

use super::pool::ServerPool;
use super::{Backoff, LogClient};
use crate::clock::BootTime;
use crate::protocol::recoverer::Recoverer;
use crate::protocol::{GRANTED_LEASE_DURATION, MAX_CLOCK_SKEW};

impl LogClient {
    pub(crate) fn create_recoverer<'a>(&'a self, branch: BranchId, epoch: &'a Epoch) -> Recoverer<'a, ServerPool> {
        Recoverer { network: &self.0.pool, branch, epoch, archived: self.get_archived_cursor(branch) }
    }

    /// Returns `log` with its open epoch, if any, recovered and closed. The caller records it by compare-and-swap.
    pub(crate) async fn recover_log(&self, log: &LogRecord) -> Result<LogRecord> {
        let mut recovered = log.clone();
        if let Some(epoch) = log.get_open_epoch() {
            let end = self.create_recoverer(log.branch, epoch).recover_epoch().await;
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

    /// Returns once the branch's writer, if any, can neither commit nor hold a lease. Returns the end of its WAL.
    pub async fn fence_branch(&self, branch: BranchId) -> Result<LogPosition> {
        let mut backoff = Backoff::new();
        let mut first_writer = None;
        loop {
            let attempt = async {
                let log = self.get_metadata().get_required::<LogRecord>(&branch).await?;
                if let Some(epoch) = log.get_open_epoch()
                    && *first_writer.get_or_insert(epoch.writer) != epoch.writer
                {
                    // A successor has fenced the writer already.
                    return Ok(epoch.start.position);
                }
                let closed = self.recover_log(&log).await?;
                self.replace_log(&log, &closed).await.map(|()| closed.get_closed_end())
            };
            match attempt.await {
                Ok(end) => return Ok(end),
                Err(error) => backoff.absorb_error(error).await?,
            }
        }
    }

    /// Returns an upper bound of the time that is left of the writer's lease. It is zero if `log` has no open epoch.
    pub async fn get_remaining_lease(&self, log: &LogRecord) -> Result<Duration> {
        let Some(epoch) = log.get_open_epoch() else { return Ok(Duration::ZERO) };
        let survey = self.create_recoverer(log.branch, epoch).survey_replicas(false).await;
        survey.check_quorum()?;
        Ok(survey.get_lease_expiry().get_duration_since(BootTime::now()))
    }

    /// Ensures that every later commit has a commit time after `time`, by closing the epoch and raising the time floor.
    ///
    /// Returns `Unavailable` while a writer holds its lease. Such a writer closes the time itself, with a barrier.
    pub async fn close_time(&self, branch: BranchId, time: Timestamp) -> Result<()> {
        let cluster_time = self.get_cluster_time().await?;
        if time > cluster_time + MAX_CLOCK_SKEW {
            return Err(Error::refused(format!(
                "time {time} is in the future: the log servers' time is {cluster_time}"
            )));
        }
        let log = self.get_metadata().get_required::<LogRecord>(&branch).await?;
        if !self.get_remaining_lease(&log).await?.is_zero() {
            return Err(Error::unavailable(format!("the writer of branch {branch} holds its lease")));
        }
        let mut closed = self.recover_log(&log).await?;
        closed.time_floor = closed.time_floor.max(time);
        self.replace_log(&log, &closed).await
    }

    /// Closes the open epoch at the longest replica that answers, even without a safe quorum.
    ///
    /// Commits that only the other replicas hold are lost. The operator must ensure that the old writer has stopped.
    pub async fn force_recovery(&self, branch: BranchId) -> Result<LogPosition> {
        let (log, archive) = self.load_records(branch).await?;
        let mut closed = log.value.clone();
        if let Some(epoch) = log.get_open_epoch() {
            let archived = archive.map(|archive| archive.end).unwrap_or_default();
            let recoverer = Recoverer { archived, ..self.create_recoverer(branch, epoch) };
            let survey = recoverer.survey_replicas(true).await;
            // The replicas that did not answer may have granted a lease until now.
            tokio::time::sleep(GRANTED_LEASE_DURATION).await;
            let end = recoverer.finish_recovery(survey).await?;
            let manifests = self.get_metadata().list_records::<ManifestRecord>(&branch).await?;
            if let Some(manifest) = manifests.iter().find(|manifest| manifest.durable_lsn > end.get_lsn()) {
                return Err(Error::refused(format!(
                    "the log would end at {}, but shard {} holds changes up to {}: bring back a log server that \
                     has them, or create a branch at an earlier time",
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
        if !self.get_remaining_lease(log).await?.is_zero() {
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

    /// `log` must have been read linearizably, after the commits that the head must cover.
    pub(crate) async fn find_head(&self, log: &Versioned<LogRecord>) -> Result<LogCursor> {
        let Some(epoch) = log.get_open_epoch() else { return Ok(log.get_closed_cursor()) };
        // It keeps its view of the archive, because a later view can cover bytes that replaced this epoch's tail.
        let recoverer = self.create_recoverer(log.branch, epoch);
        let (mut backoff, mut head) = (Backoff::new(), None);
        loop {
            let survey = recoverer.survey_replicas(false).await;
            survey.check_quorum()?;
            // The longest replica covers every acknowledged commit, but its tail counts only once it is committed.
            let is_first_survey = head.is_none();
            let head = *head.get_or_insert(survey.get_longest_cursor());
            // Once an epoch is replaced, its servers drop the commits beyond its end, which the next epoch holds.
            if is_first_survey
                && self.get_metadata().get_required::<LogRecord>(&log.branch).await?.revision != log.revision
            {
                return Err(Error::unavailable(format!(
                    "epoch {} was closed during the search for its head",
                    epoch.number
                )));
            }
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
