//! `branch recover`: ends a log at the last byte that still exists, and begins its next incarnation.
//!
//! The next writer uses the lost LSNs again. One transaction therefore changes the log and the records that hold such
//! LSNs, and every process that follows the log notices the new [`Incarnation`].

use branchline_metadata::records::*;
use branchline_metadata::{Transaction, Versioned};
use branchline_postgres_format::SegmentSize;
use branchline_types::{BranchId, Error, LogPosition, Lsn, Result, ResultExt};

use super::evidence::find_later_commit;
use super::missed_epochs::RecoveryMode;
use super::{Backoff, LogClient};
use crate::protocol::GRANTED_LEASE_DURATION;
use crate::protocol::recoverer::Recoverer;

/// Makes `end` the end of the epoch at `index`, and removes the later epochs.
fn truncate_epochs(log: &mut LogRecord, index: usize, end: LogCursor) {
    let last_epoch = log.epochs.drain(index + 1..).next_back();
    log.epochs[index].end = Some(end);
    // Servers have sealed the removed numbers. An empty epoch uses them up, and its nonce names none of their chunks.
    log.epochs.extend(last_epoch.map(|epoch| Epoch { nonce: rand::random(), start: end, end: Some(end), ..epoch }));
    log.missing_commit = None;
}

fn advance_generations(map: &mut ShardMapRecord) {
    map.shards.iter_mut().for_each(|shard| shard.assign_to(shard.node.clone()));
}

impl LogClient {
    /// Makes the log writable again, and returns the end of its closed epochs. It changes nothing in a healthy log, and
    /// loses nothing if a takeover or the surviving writer can recover it.
    ///
    /// Otherwise the log ends at the first byte that no answering replica has, and all later commits are lost.
    pub async fn force_recovery(&self, branch: BranchId) -> Result<LogPosition> {
        if let Some(missing) = self.find_missing_ancestor_wal(&self.load_ancestry(branch).await?).await? {
            return Err(Error::refused(format!("recover the ancestor first: {}", missing.error.message)));
        }
        let mut backoff = Backoff::new();
        loop {
            let (log, archive) = self.load_records(branch).await?;
            let error = match self.recover_without_loss(&log).await {
                Err(error) if error.is_retryable() => error,
                result => return result,
            };
            let writers = match log.get_open_epoch() {
                Some(epoch) => self.ask_compute_agents(branch, epoch).await,
                None => Vec::new(),
            };
            if writers.iter().any(|(_, writer)| writer.has_lease) {
                let context = "the branch's server reaches log servers that this node does not";
                backoff.absorb_error(error.add_context(context)).await?;
            } else if writers.iter().any(|(_, writer)| writer.is_running) && !backoff.has_timed_out() {
                // It resends the WAL that it still holds, and moves to the new log servers.
                backoff.wait_before_retry().await;
            } else if self.is_log_unchanged(&log).await?
                && let Some(end) = self.discard_lost_wal(&log, archive).await?
            {
                return Ok(end);
            }
        }
    }

    /// Tells whether the log servers that answer now cannot safely continue `log`. It changes nothing.
    pub async fn needs_recovery(&self, log: &LogRecord) -> Result<bool> {
        if log.missing_commit.is_some() || log.may_lack_epochs {
            return Ok(true);
        }
        if let Some(epoch) = log.get_open_epoch()
            && self.create_recoverer(log.branch, epoch).survey_replicas(false).await.check_quorum().is_err()
        {
            return Ok(true);
        }
        Ok(self.find_missing_wal(log.branch, log.get_closed_end().lsn).await?.is_some())
    }

    async fn is_log_unchanged(&self, log: &Versioned<LogRecord>) -> Result<bool> {
        Ok(self.get_metadata().get_required::<LogRecord>(&log.branch).await?.revision == log.revision)
    }

    /// Seals the open epoch only if it can commit nothing more.
    async fn recover_without_loss(&self, log: &Versioned<LogRecord>) -> Result<LogPosition> {
        if let Some(missing) = self.find_missing_wal(log.branch, log.get_closed_end().lsn).await? {
            return Err(missing.error);
        }
        if let Some(epoch) = log.get_open_epoch() {
            let survey = self.create_recoverer(log.branch, epoch).survey_replicas(false).await;
            survey.check_quorum()?;
            if survey.has_intact_quorum() && log.missing_commit.is_none() && !log.may_lack_epochs {
                return Ok(log.get_closed_end());
            }
        }
        Ok(self.take_over_log(log).await?.position)
    }

    /// Returns `log` with every epoch closed, up to the first byte that neither a replica nor `archive` covers. After a
    /// restore of the metadata, it can replace `archive` by a longer one.
    async fn close_at_first_gap(
        &self,
        log: &Versioned<LogRecord>,
        archive: &mut Option<ArchiveRecord>,
    ) -> Result<LogRecord> {
        let archived = archive.as_ref().map(|archive| archive.end).unwrap_or_default();
        let create_recoverer = |epoch| Recoverer { archived, ..self.create_recoverer(log.branch, epoch) };
        if let Some(epoch) = log.get_open_epoch() {
            create_recoverer(epoch).survey_replicas(true).await;
            // The replicas that did not answer may have granted a lease until now.
            tokio::time::sleep(GRANTED_LEASE_DURATION).await;
        }
        let mut closed = log.value.clone();
        for (index, epoch) in log.epochs.iter().enumerate() {
            if let Some(end_lsn) = epoch.end.map(|end| end.get_lsn())
                && (end_lsn <= archived.get_lsn()
                    || self.confirm_epoch(log.branch, epoch, end_lsn, &[]).await.is_none())
            {
                continue;
            }
            // The copies between replicas can also fill a gap that one of them has.
            let recoverer = create_recoverer(epoch);
            let end = recoverer.finish_recovery(recoverer.survey_replicas(true).await).await?;
            if epoch.end.is_none_or(|recorded_end| end.get_lsn() < recorded_end.get_lsn()) {
                truncate_epochs(&mut closed, index, end);
                break;
            }
        }
        if log.may_lack_epochs {
            self.append_missed_epochs(log, &mut closed, RecoveryMode::AcceptDataLoss { archive }).await?;
        }
        Ok(closed)
    }

    /// Returns `None` if a record changed concurrently.
    async fn discard_lost_wal(
        &self,
        log: &Versioned<LogRecord>,
        mut archive: Option<ArchiveRecord>,
    ) -> Result<Option<LogPosition>> {
        let (branch, metadata) = (log.branch, self.get_metadata());
        // Silence is taken as a lost disk, so this node itself must not be cut off.
        self.get_cluster_time().await.add_context(|| "a recovery needs two running log servers")?;
        let mut closed = match self.close_at_first_gap(log, &mut archive).await {
            Err(_) if !self.is_log_unchanged(log).await? => return Ok(None),
            result => result?,
        };
        let end = closed.get_closed_end();
        closed.incarnation = Incarnation { number: log.incarnation.number + 1, start_lsn: end.lsn };
        let current_archive = metadata.get_record::<ArchiveRecord>(&branch).await?;
        if !self.is_log_unchanged(log).await?
            || current_archive.as_ref().is_some_and(|archive| archive.end.get_lsn() > end.lsn)
        {
            return Ok(None);
        }
        self.refuse_dependents(branch, end.lsn, false).await?;
        self.discard_ingested_wal(branch, end.lsn).await?;

        let mut transaction = Transaction::new()
            .require_unchanged(log)
            .require_current(&branch, current_archive.as_ref())
            .put_record(&closed);
        let archived_lsn = current_archive.as_ref().map_or(Lsn::ZERO, |current| current.end.get_lsn());
        if let Some(longer) = archive.filter(|archive| archive.end.get_lsn() > archived_lsn) {
            let deleted_below = current_archive.as_ref().map_or(Lsn::ZERO, |current| current.deleted_below);
            transaction = transaction.put_record(&ArchiveRecord { deleted_below, ..longer });
        }
        // A shard can have fetched lost WAL again, from a log server that has just returned.
        if let Some(mut map) = metadata.get_record::<ShardMapRecord>(&branch.get_database()).await? {
            advance_generations(&mut map.value);
            transaction = transaction.require_unchanged(&map).put_record(&map.value);
        }
        // The rewrite conflicts with the creation of a branch whose fork was resolved earlier.
        if let Some(record) = metadata.get_record::<BranchRecord>(&branch).await? {
            transaction = transaction.require_unchanged(&record).put_record(&record.value);
        }
        // A publisher does not resend the changes that the lost commits have confirmed.
        for endpoint in metadata.list_records::<EndpointRecord>(&branch.get_database()).await? {
            let can_return = endpoint.get_pending_transfer().is_some_and(|transfer| transfer.source == branch);
            if !endpoint.is_read_only && (endpoint.branch == branch || can_return) {
                let record = EndpointRecord { must_disable_subscriptions: true, ..endpoint.value.clone() };
                transaction = transaction.require_unchanged(&endpoint).put_record(&record);
            }
        }
        let transaction = self.rewind_archiving(transaction, &closed).await?;
        if !self.expire_deleted_descendants(log, end.lsn).await? {
            return Ok(None);
        }
        self.refuse_dependents(branch, end.lsn, true).await?;
        let revision = metadata.commit_transaction(transaction).await?;
        Ok(revision.map(|_| {
            let incarnation = closed.incarnation.number;
            tracing::warn!(%branch, end = %end.lsn, incarnation, "an operator forced the recovery of a log");
            end
        }))
    }

    async fn refuse_dependents(&self, branch: BranchId, end_lsn: Lsn, includes_templates: bool) -> Result<()> {
        let mut dependents = self.load_dependent_records(branch, includes_templates).await?;
        dependents.retain(|dependent| dependent.lsn > end_lsn);
        if dependents.is_empty() {
            return Ok(());
        }
        let describe_need = |CommitEvidence { lsn, source }| format!("{source} needs it up to {lsn}");
        Err(Error::refused(format!(
            "the log would end at {end_lsn}, but {}: bring back a log server that has that WAL, delete a branch that needs \
             it, or create a branch at an earlier time",
            dependents.into_iter().map(describe_need).collect::<Vec<_>>().join(", and ")
        )))
    }

    /// Makes the page servers forget the lost WAL after `end_lsn`, whether they have ingested or only fetched it. A new
    /// generation of a shard starts from its manifest, which is never ahead of the archive.
    async fn discard_ingested_wal(&self, branch: BranchId, end_lsn: Lsn) -> Result<()> {
        let check_page_servers = || async {
            let (mut evidence, replica_evidence) =
                tokio::try_join!(self.ask_page_servers(branch), self.ask_shard_replicas(branch))?;
            evidence.extend(replica_evidence);
            find_later_commit(evidence, end_lsn).map_or(Ok(()), |commit| {
                Err(Error::unavailable(format!("{} still holds WAL after {end_lsn}", commit.source)))
            })
        };
        let (metadata, database) = (self.get_metadata(), branch.get_database());
        if metadata.get_record::<ShardMapRecord>(&database).await?.is_some() {
            let update_map = |map: &mut ShardMapRecord| {
                advance_generations(map);
                Ok(())
            };
            metadata.update_record(&database, update_map).await?;
        }
        let mut backoff = Backoff::new();
        while let Err(error) = check_page_servers().await {
            backoff.absorb_error(error).await?;
        }
        Ok(())
    }

    /// Makes `archive_command` receive the segments from the end of `closed` again, under the next timeline's names.
    async fn rewind_archiving(&self, mut transaction: Transaction, closed: &LogRecord) -> Result<Transaction> {
        let (branch, metadata) = (closed.branch, self.get_metadata());
        let first_lsn = SegmentSize::new(closed.wal_segment_bytes)?.get_segment_start(closed.get_closed_end().lsn);
        let cursor = metadata.get_record::<ArchivingCursorRecord>(&branch).await?;
        transaction = transaction.require_current(&branch, cursor.as_ref());
        if let Some(cursor) = cursor {
            let next_lsn = cursor.next_lsn.min(first_lsn);
            transaction = transaction.put_record(&ArchivingCursorRecord { next_lsn, ..cursor.value });
        }
        let Some(mut archiving) = metadata.get_record::<ArchivingRecord>(&branch.get_database()).await? else {
            return Ok(transaction);
        };
        let is_lost = |pending: &mut PendingWalFile| matches!(pending.file, WalFile::Segment { branch: owner, lsn, .. } if owner == branch && lsn >= first_lsn);
        if archiving.value.pending_files.extract_if(.., is_lost).count() > 0 {
            transaction = transaction.require_unchanged(&archiving).put_record(&archiving.value);
        }
        Ok(transaction)
    }

    /// Ends the undelete window of the deleted branches that fork after `end_lsn`, so that they are purged. A template's
    /// version is deleted too, because a refresh replaces it. Returns false after a conflict.
    async fn expire_deleted_descendants(&self, log: &Versioned<LogRecord>, end_lsn: Lsn) -> Result<bool> {
        let metadata = self.get_metadata();
        for descendant in metadata.list_records::<BranchRecord>(&log.branch.get_database()).await? {
            let is_lost =
                descendant.ancestry.iter().any(|fork| fork.branch == log.branch && fork.position.lsn > end_lsn);
            if is_lost && (descendant.deleted_at.is_some() || descendant.is_template_version()) {
                let expired =
                    BranchRecord { deleted_at: Some(BranchRecord::LOST_HISTORY_TIME), ..descendant.value.clone() };
                let transaction = Transaction::new().require_unchanged(log).require_unchanged(&descendant);
                if metadata.commit_transaction(transaction.put_record(&expired)).await?.is_none() {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}
