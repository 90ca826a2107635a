//! Closes epochs without their writers, and finds the head of a log.

use std::time::Duration;

use branchline_metadata::records::{CommitEvidence, Epoch, LogCursor, LogRecord};
use branchline_metadata::{Transaction, Versioned};
use branchline_types::{BranchId, Error, LogPosition, Lsn, Result, ResultExt, Timestamp};

use super::evidence::find_later_commit;
use super::missed_epochs::RecoveryMode;
use super::pool::ServerPool;
use super::{Backoff, LogClient};
use crate::clock::BootTime;
use crate::protocol::MAX_CLOCK_SKEW;
use crate::protocol::recoverer::Recoverer;

impl LogClient {
    pub(crate) fn create_recoverer<'a>(&'a self, branch: BranchId, epoch: &'a Epoch) -> Recoverer<'a, ServerPool> {
        Recoverer { network: &self.0.pool, branch, epoch, archived: self.get_archived_cursor(branch) }
    }

    /// Returns `log` with every epoch recovered and closed. The caller records it by compare-and-swap.
    pub(crate) async fn recover_log(&self, log: &Versioned<LogRecord>) -> Result<LogRecord> {
        let mut recovered = log.value.clone();
        // Set if the replicas that answered may have old disks.
        let mut announced_commit = None;
        let mut uptime = Duration::ZERO;
        if let Some(epoch) = log.get_open_epoch() {
            let describe_epoch = || format!("recovering epoch {} of branch {}", epoch.number, log.branch);
            let mut recoverer = self.create_recoverer(log.branch, epoch);
            if log.may_lack_epochs {
                // The journals can have a gap before the archive's end, so the cache's lower bound does not suffice.
                recoverer.archived =
                    self.load_records(log.branch).await?.1.map(|archive| archive.end).unwrap_or_default();
            }
            let survey = recoverer.survey_replicas(true).await;
            survey.check_quorum().add_context(describe_epoch)?;
            uptime = survey.get_longest_uptime();
            if !survey.has_intact_quorum() || log.missing_commit.is_some() {
                announced_commit = Some(CommitEvidence { lsn: survey.get_commit_lsn(), source: "a log server".into() });
            }
            recovered.close_epoch(recoverer.finish_recovery(survey).await.add_context(describe_epoch)?);
        }
        if log.may_lack_epochs {
            self.append_missed_epochs(log, &mut recovered, RecoveryMode::Safe).await?;
            let mut evidence = self.collect_saved_commits(log).await;
            evidence.extend(log.missing_commit.clone());
            self.check_recovered_end(log, recovered.get_closed_end().lsn, evidence).await?;
        }
        if let Some((epoch, announced_commit)) = log.get_open_epoch().zip(announced_commit) {
            let mut evidence = self.collect_evidence(log.branch, epoch, uptime).await?;
            evidence.push(announced_commit);
            evidence.extend(log.missing_commit.clone());
            self.check_recovered_end(log, recovered.get_closed_end().lsn, evidence).await?;
        }
        Ok(recovered)
    }

    /// Fails, and records why in `log`, if `evidence` has a commit after `end_lsn`.
    async fn check_recovered_end(
        &self,
        log: &Versioned<LogRecord>,
        end_lsn: Lsn,
        evidence: Vec<CommitEvidence>,
    ) -> Result<()> {
        let Some(commit) = find_later_commit(evidence, end_lsn) else { return Ok(()) };
        // This fails if the commit belongs to an epoch that began after `log` was read.
        self.replace_log(log, &LogRecord { missing_commit: Some(commit.clone()), ..log.value.clone() }).await?;
        Err(Error::unavailable(format!(
            "branch {} is stopped because its log servers have lost commits: their WAL ends at {end_lsn}, but {} has \
             seen commits up to {}; start the log servers with their current disks or, if those are gone, run \
             `branchline branch recover BRANCH --accept-data-loss`",
            log.branch, commit.source, commit.lsn
        )))
    }

    /// Recovers and records `log`, and returns its end.
    pub(super) async fn take_over_log(&self, log: &Versioned<LogRecord>) -> Result<LogCursor> {
        let closed = self.recover_log(log).await?;
        self.replace_log(log, &closed).await.map(|()| closed.get_closed_cursor())
    }

    /// Returns `Unavailable` if `log` may lack epochs, after adding them for the caller's next attempt.
    pub(super) async fn require_all_epochs(&self, log: &Versioned<LogRecord>) -> Result<()> {
        if !log.may_lack_epochs {
            return Ok(());
        }
        self.take_over_log(log).await?;
        Err(Error::unavailable(format!("the log of branch {} was being recovered after a restore", log.branch)))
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
        self.fence_writer(&self.get_metadata().get_required::<LogRecord>(&branch).await?.value).await
    }

    /// Like `fence_branch`, but it leaves alone every writer that opened its epoch after `observed` was read.
    pub async fn fence_writer(&self, observed: &LogRecord) -> Result<LogPosition> {
        let mut backoff = Backoff::new();
        let writer = observed.get_open_epoch().map(|epoch| epoch.writer);
        loop {
            let attempt = async {
                let log = self.get_metadata().get_required::<LogRecord>(&observed.branch).await?;
                if let Some(epoch) = log.get_open_epoch()
                    && writer != Some(epoch.writer)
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
        Ok(self.survey_writer(log).await?.0)
    }

    /// Like `get_remaining_lease`, and also returns a position that advances whenever the writer commits.
    pub async fn survey_writer(&self, log: &LogRecord) -> Result<(Duration, Lsn)> {
        let Some(epoch) = log.get_open_epoch() else { return Ok((Duration::ZERO, log.get_closed_end().lsn)) };
        let survey = self.create_recoverer(log.branch, epoch).survey_replicas(false).await;
        survey.check_quorum()?;
        Ok((survey.get_lease_expiry().get_duration_since(BootTime::now()), survey.get_commit_lsn()))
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

    /// Closes the open epoch of `log` if a safe quorum confirms that its lease has expired.
    pub(crate) async fn close_abandoned_epoch(&self, log: &Versioned<LogRecord>) -> Result<()> {
        if !self.get_remaining_lease(log).await?.is_zero() {
            return Ok(());
        }
        self.take_over_log(log).await.map(drop)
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

    /// Like `get_head`, but it returns `None` instead of closing an epoch. That would restart a server that is only waiting
    /// for the log servers, so every caller that can do without the head uses this.
    pub async fn get_decided_head(&self, branch: BranchId) -> Result<Option<LogPosition>> {
        let mut backoff = Backoff::new();
        loop {
            let log = self.get_metadata().get_required::<LogRecord>(&branch).await;
            match async { self.find_decided_head(&log?).await }.await {
                Ok(head) => return Ok(head.map(|head| head.position)),
                Err(error) => backoff.absorb_error(error).await?,
            }
        }
    }

    /// `log` must have been read linearizably, after the commits that the head must cover.
    pub(crate) async fn find_head(&self, log: &Versioned<LogRecord>) -> Result<LogCursor> {
        match self.find_decided_head(log).await? {
            Some(head) => Ok(head),
            None => self.take_over_log(log).await,
        }
    }

    /// Returns `None` if a writer without a lease has left records whose fate is open.
    async fn find_decided_head(&self, log: &Versioned<LogRecord>) -> Result<Option<LogCursor>> {
        if log.may_lack_epochs {
            return self.take_over_log(log).await.map(Some);
        }
        let Some(epoch) = log.get_open_epoch() else { return Ok(Some(log.get_closed_cursor())) };
        // It keeps its view of the archive, because a later view can cover bytes that replaced this epoch's tail.
        let recoverer = self.create_recoverer(log.branch, epoch);
        let mut backoff = Backoff::new();
        let mut head = None;
        loop {
            let survey = recoverer.survey_replicas(false).await;
            survey.check_quorum()?;
            // Such an epoch can commit nothing more, and only a takeover detects old disks.
            if !survey.has_intact_quorum() && survey.get_lease_expiry() <= BootTime::now() {
                return self.take_over_log(log).await.map(Some);
            }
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
            if survey.has_intact_quorum() && survey.get_commit_lsn() >= head.get_lsn() {
                return Ok(Some(head));
            }
            if survey.get_lease_expiry() <= BootTime::now() {
                return Ok(None);
            }
            let has_changed = self.0.logs.get_record(&log.branch).is_some_and(|cached| cached.revision > log.revision);
            if has_changed || backoff.has_timed_out() {
                return Err(Error::unavailable(format!("epoch {} has not committed {}", epoch.number, head.get_lsn())));
            }
            backoff.wait_before_retry().await;
        }
    }
}
