//! Decides what a server's `archive_command` or `archive_library` receives (journal/archive-command.md).
//!
//! PostgreSQL's archiver asks for one file at a time. Progress is in etcd and the contents come from the committed log,
//! so any later server continues where this one ended, and a name always has the same contents. Only the target of
//! `writes` gets files, and only on the archive's highest timeline. Otherwise it asks the controller for a swap.

mod claim;
mod command_processes;
mod overlap;
mod schedule;
mod status_files;
mod timelines;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use branchline_compute_shared::{Duty, SharedServer};
use branchline_metadata::records::{ArchivingCursorRecord, ArchivingRecord, WalFile};
use branchline_metadata::{Metadata, Transaction, Versioned};
use branchline_postgres_format::TimelineHistory;
use branchline_types::{BranchId, Error, Lsn, Result};
use futures::future::try_join_all;
use rustix::process::Signal;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep};

use self::claim::ClaimHolder;
pub use self::claim::has_archive_attempt;
pub use self::command_processes::ArchiverProcess;
use self::overlap::{OverlapMonitor, OverlapReporter};
use self::schedule::{LogPart, Schedule};
pub use self::timelines::{allocate_timeline, configure_promotion, format_history_path};
use crate::cluster_client::ClusterClient;
use crate::directory::ServerDirectory;
use crate::segment_reader::SegmentReader;
use crate::status::StatusPublisher;

const RETRY_DELAY: Duration = Duration::from_secs(1);
const STATUS_SCAN_INTERVAL: Duration = Duration::from_millis(400);
/// A backup history file that the command has refused precedes the schedule's files again after this time.
const BACKUP_RETRY_INTERVAL: Duration = Duration::from_secs(20);
/// A shutdown waits for the archiver. The next server archives what remains after this time.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a command may continue on a server that is replaced, has lost `writes`, or cannot renew its claim.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(120);
const ATTEMPT_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A file that the archiver has received.
struct Attempt {
    file: WalFile,
    name: String,
    /// The file is in `pg_wal` only for this attempt.
    is_temporary: bool,
    start_time: Instant,
    overlap_monitor: OverlapMonitor,
}

#[derive(Default)]
struct QueueState {
    attempt: Option<Attempt>,
    archiver: Option<ArchiverProcess>,
    /// The last attempt's file and whether it succeeded, until etcd has recorded that.
    outcome: Option<(WalFile, bool)>,
    archived_lsn: Lsn,
    /// Nothing is left to archive until the log is committed up to this LSN.
    idle_until_lsn: Lsn,
    retry_time: Option<Instant>,
    last_scan_time: Option<Instant>,
    /// A backup history file that was ready at the last scan. Those are not in the log, so they bypass the schedule.
    backup_name: Option<String>,
    /// The last of them that the archiver has received, and when.
    last_backup: Option<(String, Instant)>,
}

pub struct ArchiveQueue {
    metadata: Metadata,
    reader: Arc<SegmentReader>,
    server: Arc<SharedServer>,
    directory: Arc<ServerDirectory>,
    branch: BranchId,
    /// `None` if the server runs without `archive_mode`.
    timeline: Option<u32>,
    state: Mutex<QueueState>,
    claim_holder: ClaimHolder,
    overlap_reporter: OverlapReporter,
    has_backlog: AtomicBool,
    needs_new_timeline: watch::Sender<bool>,
    shutdown_deadline: OnceLock<Instant>,
}

/// A command outlives a postmaster that was killed, and would write its file beside the next server's command.
impl Drop for ArchiveQueue {
    fn drop(&mut self) {
        let state = self.state.get_mut();
        if let Some(archiver) = state.archiver.as_ref().filter(|_| state.attempt.is_some()) {
            archiver.signal_command(&self.directory.get_data_path(), Signal::KILL);
        }
    }
}

impl ArchiveQueue {
    pub fn new(
        cluster: &ClusterClient,
        reader: &Arc<SegmentReader>,
        server: &Arc<SharedServer>,
        directory: &Arc<ServerDirectory>,
        timeline: Option<u32>,
    ) -> Result<Self> {
        let (metadata, branch) = (cluster.context.metadata.clone(), server.get_routing()?.branch);
        let (branches, node) = (cluster.records.branches.clone(), cluster.context.name.clone());
        Ok(Self {
            overlap_reporter: OverlapReporter { metadata: metadata.clone(), branches, branch, node },
            metadata,
            reader: reader.clone(),
            server: server.clone(),
            directory: directory.clone(),
            branch,
            timeline,
            state: Mutex::default(),
            claim_holder: ClaimHolder::new(cluster.context.clone()),
            has_backlog: AtomicBool::new(false),
            needs_new_timeline: watch::Sender::new(false),
            shutdown_deadline: OnceLock::new(),
        })
    }

    pub fn has_backlog(&self) -> bool {
        self.has_backlog.load(Ordering::Relaxed)
    }

    /// Returns whether the server needs a new timeline, without waiting for the archiver's next request.
    pub async fn check_timeline(&self) -> Result<bool> {
        let Some(timeline) = self.timeline else { return Ok(false) };
        let archiving = self.metadata.get_required::<ArchivingRecord>(&self.branch.get_database()).await?;
        let is_outdated = archiving.is_outdated_timeline(timeline);
        self.needs_new_timeline.send_replace(is_outdated);
        Ok(is_outdated)
    }

    /// It never returns.
    pub async fn report_outdated_timeline(&self, status: &StatusPublisher) {
        let mut receiver = self.needs_new_timeline.subscribe();
        receiver.mark_changed();
        while receiver.changed().await.is_ok() {
            status.set_needs_new_timeline(*receiver.borrow_and_update());
        }
    }

    pub fn begin_shutdown(&self) {
        self.shutdown_deadline.get_or_init(|| Instant::now() + SHUTDOWN_TIMEOUT);
    }

    /// Tells whether the archiver has a file whose outcome etcd has not recorded.
    pub fn has_attempt(&self) -> bool {
        self.state
            .try_lock()
            .map_or(self.timeline.is_some(), |state| state.attempt.is_some() || state.outcome.is_some())
    }

    /// Call it before a replaced server is ended. An interrupted command can leave a copy that blocks archiving.
    pub async fn wait_for_attempt(&self) {
        self.shutdown_deadline.get_or_init(Instant::now);
        let deadline = Instant::now() + ATTEMPT_TIMEOUT;
        while self.has_attempt() {
            if Instant::now() > deadline {
                return tracing::warn!(timeout = ?ATTEMPT_TIMEOUT, "interrupting the archiver of a replaced server");
            }
            sleep(ATTEMPT_POLL_INTERVAL).await;
        }
    }

    /// Keeps other archivers waiting while the command runs. It interrupts the command if another server has taken the
    /// claim, and `ATTEMPT_TIMEOUT` after `writes` has left or the renewals began to fail.
    pub async fn renew_claims(&self) {
        let mut renewal_time = Instant::now();
        while self.timeline.is_some() {
            sleep(claim::RENEWAL_INTERVAL).await;
            self.claim_holder.probe_observed_claim().await;
            let QueueState { attempt, archiver, .. } = &mut *self.state.lock().await;
            let Some(Attempt { name, start_time, overlap_monitor, .. }) = attempt else {
                self.claim_holder.report_end_of_attempt();
                continue;
            };
            let mut must_interrupt = renewal_time.max(*start_time).elapsed() > ATTEMPT_TIMEOUT;
            if !must_interrupt {
                let has_duty =
                    self.server.get_routing().is_ok_and(|routing| routing.has_duty(Duty::ReplicateExternally));
                let result = self.claim_holder.renew_claim(self.branch.get_database()).await;
                match result.inspect(|has_claim| overlap_monitor.record_renewal(*has_claim)) {
                    Ok(true) if has_duty => renewal_time = Instant::now(),
                    Ok(has_claim) => must_interrupt = !has_claim,
                    Err(error) => tracing::debug!(%error, "the archiver's claim was not renewed"),
                }
            }
            if must_interrupt && let Some(archiver) = archiver {
                tracing::warn!(
                    name,
                    "interrupting the archive command, because another server may run it for this file"
                );
                // The archiver itself survives this signal, so the server does not restart.
                archiver.signal_command(&self.directory.get_data_path(), Signal::HUP);
            }
        }
    }

    /// Releases the WAL that was kept for the archive, once the branch's primary runs without `archive_mode`.
    pub async fn delete_unused_cursor(&self) {
        let delete_cursor = async || {
            let Some(cursor) = self.metadata.get_record::<ArchivingCursorRecord>(&self.branch).await? else {
                return Ok(true);
            };
            let deletion =
                Transaction::new().require_unchanged(&cursor).delete_record::<ArchivingCursorRecord>(&self.branch);
            Ok::<_, Error>(self.server.has_lease() && self.metadata.commit_transaction(deletion).await?.is_some())
        };
        while self.timeline.is_none() && !(self.server.has_lease() && delete_cursor().await == Ok(true)) {
            sleep(RETRY_DELAY).await;
        }
    }

    /// Ends the previous attempt, and returns the name of the file in `pg_wal` that the archiver must archive next.
    /// `archived_name` is the file that it has archived since its last call, or empty.
    pub async fn prepare_next_file(&self, archived_name: &str, archiver: Option<ArchiverProcess>) -> Option<String> {
        let mut state = self.state.lock().await;
        state.archiver = archiver;
        self.advance_queue(&mut state, archived_name).await.unwrap_or_else(|error| {
            tracing::warn!(%error, "no file was passed to the archiver");
            state.retry_time = Some(Instant::now() + RETRY_DELAY);
            None
        })
    }

    async fn advance_queue(&self, state: &mut QueueState, archived_name: &str) -> Result<Option<String>> {
        self.collect_outcome(state, archived_name)?;
        let has_duty = self.server.get_routing()?.has_duty(Duty::ReplicateExternally);
        if !has_duty {
            // Another branch can archive a history file meanwhile.
            state.idle_until_lsn = Lsn::ZERO;
            self.needs_new_timeline.send_replace(false);
        }
        let has_backlog = has_duty && self.server.get_committed_lsn() >= state.idle_until_lsn;
        self.has_backlog.store(has_backlog, Ordering::Relaxed);
        let now = Instant::now();
        let may_archive = has_duty
            && self.server.has_lease()
            && state.retry_time.is_none_or(|time| time <= now)
            && self.shutdown_deadline.get().is_none_or(|deadline| now < *deadline);
        self.scan_status_files(state, has_duty)?;
        // `pg_backup_stop` waits for this file, and the schedule may never run out of files.
        let is_backup_due = state.backup_name.as_ref().is_some_and(|name| {
            state.last_backup.as_ref().is_none_or(|(last, time)| last != name || now > *time + BACKUP_RETRY_INTERVAL)
        });
        let should_begin = may_archive && has_backlog && !is_backup_due;
        if should_begin || state.outcome.is_some() {
            self.update_schedule(state, should_begin).await?;
        }
        if let Some(attempt) = &state.attempt {
            return Ok(Some(attempt.name.clone()));
        }
        let Some(name) = state.backup_name.take_if(|_| may_archive && !*self.needs_new_timeline.borrow()) else {
            return Ok(None);
        };
        state.last_backup = Some((name.clone(), now));
        Ok(Some(name))
    }

    fn collect_outcome(&self, state: &mut QueueState, archived_name: &str) -> Result<()> {
        let Some(Attempt { file, name, is_temporary, .. }) = state.attempt.take() else { return Ok(()) };
        let is_archived = name == archived_name;
        state.outcome = Some((file, is_archived));
        state.retry_time = (!is_archived).then(|| Instant::now() + RETRY_DELAY);
        if is_temporary { status_files::remove_wal_file(&self.directory, &name) } else { Ok(()) }
    }

    /// Marks the files that this server will never archive as done, and updates `state.backup_name`.
    fn scan_status_files(&self, state: &mut QueueState, has_duty: bool) -> Result<()> {
        if state.last_scan_time.is_some_and(|time| time.elapsed() < STATUS_SCAN_INTERVAL) {
            return Ok(());
        }
        state.backup_name = None;
        for name in status_files::list_ready_names(&self.directory)? {
            let segment = self.server.get_segment_size().parse_file_name(&name);
            if has_duty && name.ends_with(".backup") {
                state.backup_name = Some(name);
            } else if !has_duty || segment.is_none_or(|(_, lsn)| lsn < state.archived_lsn) {
                status_files::mark_done(&self.directory, &name)?;
            }
        }
        state.last_scan_time = Some(Instant::now());
        Ok(())
    }

    /// Records `state.outcome` and, if `should_begin`, the next attempt, in one etcd transaction.
    async fn update_schedule(&self, state: &mut QueueState, should_begin: bool) -> Result<()> {
        let (mut schedule, mut transaction, stored_cursors) = self.load_schedule().await?;
        if should_begin {
            self.needs_new_timeline.send_replace(schedule.has_outdated_timeline());
        }
        let should_begin = should_begin && self.claim_holder.may_claim(schedule.archiving.claim.as_ref());
        if !should_begin && state.outcome.is_none() {
            return Ok(());
        }
        if let Some((file, is_archived)) = state.outcome {
            schedule.finish_attempt(file, is_archived);
        }
        let mut attempt = None;
        if should_begin {
            let mut next_schedule = schedule.clone();
            match self.begin_attempt(&mut next_schedule).await {
                Ok(next_attempt) => (schedule, attempt) = (next_schedule, next_attempt),
                // The outcome is recorded regardless, and the next request reports the error.
                Err(_) if state.outcome.is_some() => return Box::pin(self.update_schedule(state, false)).await,
                Err(error) => return Err(error),
            }
        }
        self.claim_holder.update_claim(&mut schedule.archiving.claim, attempt.is_some());
        // etcd limits a transaction's size, so an ancestor's cursor is a condition only if it changes. A stale one would, because
        // another archiver only advances it.
        for (part, stored) in schedule.parts.iter().zip(&stored_cursors) {
            if part.cursor != stored.value {
                transaction = transaction.require_unchanged(stored).put_record(&part.cursor);
            } else if stored.branch == self.branch {
                transaction = transaction.require_unchanged(stored);
            }
        }
        let revision = self.metadata.commit_transaction(transaction.put_record(&schedule.archiving)).await?;
        if revision.is_none() {
            return Box::pin(self.update_schedule(state, should_begin)).await;
        }
        state.outcome = None;
        state.archived_lsn = schedule.get_archived_lsn();
        if should_begin && attempt.is_none() {
            state.idle_until_lsn = state.archived_lsn + schedule.segment_size.get_byte_count();
        }
        if let Some((file, contents)) = attempt {
            // If a write below fails, the archiver has not received the file.
            state.outcome = Some((file, false));
            let name = self.format_name(file);
            let path = format!("pg_wal/{name}");
            status_files::mark_ready(&self.directory, &name)?;
            let is_temporary = !self.directory.has_file(&path)?;
            self.directory.replace_file(&path, &contents)?;
            let overlap_monitor = OverlapMonitor::new(self.overlap_reporter.clone(), name.clone());
            (state.outcome, state.attempt) =
                (None, Some(Attempt { file, name, is_temporary, start_time: Instant::now(), overlap_monitor }));
        }
        Ok(())
    }

    /// Also returns a transaction that requires its `ArchivingRecord` to be unchanged, and the stored cursor of each part.
    async fn load_schedule(&self) -> Result<(Schedule, Transaction, Vec<Versioned<ArchivingCursorRecord>>)> {
        let timeline = self.timeline.ok_or_else(|| Error::internal("the server has no timeline for archiving"))?;
        let history_file =
            if timeline > 1 { self.directory.read_file(&format_history_path(timeline))? } else { Vec::new() };
        let history = TimelineHistory::parse_file(&history_file)?;
        let committed_lsn = self.server.get_committed_lsn();
        // After a crash at this point, the branch would continue on the previous timeline.
        if history.find_entry(Lsn(committed_lsn.0 - 1)).is_some() {
            return Err(Error::unavailable(format!("the log has not yet committed the start of timeline {timeline}")));
        }
        let lineage = self.reader.get_lineage().await?;
        let database = self.branch.get_database();
        let cursors = lineage.iter().map(|(branch, _)| self.metadata.get_record::<ArchivingCursorRecord>(branch));
        let (archiving, cursors) =
            tokio::try_join!(self.metadata.get_required::<ArchivingRecord>(&database), try_join_all(cursors))?;
        let transaction = Transaction::new().require_unchanged(&archiving);
        let (mut parts, mut stored_cursors) = (Vec::new(), Vec::new());
        for (cursor, (_, range)) in cursors.into_iter().zip(lineage) {
            let Some(cursor) = cursor else { continue };
            let end_lsn = range.end.min(committed_lsn);
            parts.push(LogPart { cursor: cursor.value.clone(), end_lsn });
            stored_cursors.push(cursor);
        }
        let segment_size = self.server.get_segment_size();
        Ok((
            Schedule { archiving: archiving.value, parts, segment_size, timeline, history },
            transaction,
            stored_cursors,
        ))
    }

    /// Returns the next file of `schedule`, with its contents.
    async fn begin_attempt(&self, schedule: &mut Schedule) -> Result<Option<(WalFile, Vec<u8>)>> {
        while let Some(file) = schedule.begin_attempt() {
            let (branch, lsn) = match file {
                WalFile::Segment { branch, lsn, .. } => (branch, lsn),
                WalFile::History { timeline } => {
                    return Ok(Some((file, schedule.encode_history(timeline))));
                }
            };
            if let Some(segment) = self.reader.read_segment(lsn..lsn + schedule.segment_size.get_byte_count()).await? {
                // Without this file, recovery would read an ancestor's copy, which continues past the fork.
                if segment.first_lsn > lsn {
                    let first_lsn = segment.first_lsn;
                    tracing::warn!(%branch, %lsn, %first_lsn, "base backups from before this segment end at its start");
                }
                return Ok(Some((file, segment.bytes)));
            }
            // Cleanup keeps unarchived WAL only in the ancestry of the target of `writes`.
            let retained_lsn = schedule.segment_size.get_segment_start(self.reader.find_retained_lsn(branch).await?);
            tracing::error!(%branch, %lsn, %retained_lsn, "the archive lacks WAL outside retention; take a base backup");
            schedule.finish_attempt(file, true);
            for part in schedule.parts.iter_mut().filter(|part| part.cursor.branch == branch) {
                part.cursor.next_lsn = part.cursor.next_lsn.max(retained_lsn);
            }
        }
        Ok(None)
    }

    fn format_name(&self, file: WalFile) -> String {
        match file {
            WalFile::Segment { timeline, lsn, .. } => self.server.get_segment_size().format_file_name(timeline, lsn),
            WalFile::History { timeline } => TimelineHistory::format_file_name(timeline),
        }
    }
}
