//! The old server's side of a swap.
//!
//! A round flushes the unlogged relations' buffers, and sends each page whose checksum differs from the one last sent.
//! Rounds run beside the workload until they stop shrinking. The last one runs in the pause, before the log is released,
//! so its failure loses nothing. It leaves the replacement with files for which four things hold:
//!
//! - They contain the changes of every transaction that ever commits on this server, because later commits are held.
//! - They contain the changes of every vacuum whose `relfrozenxid` is in the log, because later vacuums are held.
//! - They are the state of one moment, so each index matches its table.
//! - The log covers every XID and multixact in them. The replacement would otherwise reuse the XID of a transaction
//!   that wrote no WAL and did not commit, and its rows would appear.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use branchline_compute_shared::{FLUSH_UNLOGGED_SQL, LocalFile, SharedServer, compute_page_checksum};
use branchline_postgres_format::RelationPath;
use branchline_rpc::RpcClient;
use branchline_rpc::calls::unlogged::{CopyRound, StageUnloggedPages, UnloggedFileChange};
use branchline_types::{ComputeId, Error, Lsn, PAGE_SIZE, Result};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::{Mutex, OnceCell, OwnedMutexGuard};
use tokio::time::{Instant, sleep, timeout};
use tokio_postgres::Client;

use super::files::UnloggedFiles;
use super::staging::encode_pages;
use crate::admin::{AdminSessions, convert_sql_error, write_time_barrier};
use crate::blocking::run_blocking;

/// Small enough that the pause's pages are compressed on several cores, and that a call fits its limit of 2 MB.
const MAX_BATCH_PAGE_COUNT: usize = 64;
const MAX_BATCH_FILE_COUNT: usize = 256;
const BATCH_CONCURRENCY: usize = 16;
/// `copy_ahead` reports its progress after this time.
const COPY_AHEAD_TIMEOUT: Duration = Duration::from_secs(2);
/// The longest time for which `copy_difference` prolongs a pause.
const DIFFERENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// The next round waits this long for a cancelled vacuum to end.
const VACUUM_EXIT_TIMEOUT: Duration = Duration::from_millis(20);
/// Without `is_forced`, the pause is aborted after this many rounds during which pages changed.
const MAX_UNFORCED_ROUND_COUNT: usize = 3;
/// The checksum of a page that the replacement may or may not have received.
const UNKNOWN_CHECKSUM: u64 = u64::MAX;

const CANCEL_AUTOVACUUM_SQL: &str =
    "SELECT pg_cancel_backend(pid) FROM pg_stat_get_activity(NULL) WHERE backend_type = 'autovacuum worker'";
/// The agent's sessions have `client_port` -1.
const CANCEL_STATEMENTS_SQL: &str = "SELECT pg_cancel_backend(pid) FROM pg_stat_get_activity(NULL) \
    WHERE state = 'active' AND client_port IS DISTINCT FROM -1 AND backend_type <> 'walsender'";

/// One run of a replacement's PostgreSQL.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Destination {
    /// The control address of its agent.
    pub address: String,
    pub compute: ComputeId,
    pub pid: u32,
}

#[derive(Default)]
struct SentFile {
    /// The file's version before the last complete round, or `None` if a later round was interrupted.
    version: Option<u64>,
    checksums: Vec<u64>,
}

/// What the destination has. It stays true if a round is cancelled or fails at any point.
#[derive(Default)]
struct Progress {
    destination: Option<Destination>,
    round_number: u64,
    list_version: u64,
    files: BTreeMap<RelationPath, SentFile>,
    /// The pages that the current round has yet to send.
    pending_page_count: usize,
}

#[derive(Clone)]
struct FileChange {
    path: RelationPath,
    version: u64,
    /// `None` for a deleted file.
    block_count: Option<u32>,
    blocks: Vec<u32>,
}

impl Progress {
    fn update_list(&mut self, files: &UnloggedFiles) -> Result<()> {
        let list_version = files.shared.get_unlogged_state().get_list_version();
        if list_version != self.list_version {
            for path in files.list_paths()? {
                self.files.entry(path).or_default();
            }
            self.list_version = list_version;
        }
        Ok(())
    }

    /// Each change has at most `MAX_BATCH_PAGE_COUNT` blocks.
    fn begin_round(&mut self, files: &UnloggedFiles) -> Result<Vec<FileChange>> {
        self.update_list(files)?;
        self.round_number += 1;
        let mut changes = Vec::new();
        for (&path, sent) in &mut self.files {
            let local_file = LocalFile::for_unlogged_relation(path);
            let version = files.shared.get_unlogged_state().get_file_version(local_file);
            if sent.version == Some(version) {
                continue;
            }
            sent.version = None;
            let block_count = files.count_blocks(path)?;
            let checksums = files.shared.list_page_checksums(local_file, 0..block_count.unwrap_or(0))?;
            sent.checksums.resize(sent.checksums.len().max(checksums.len()), 0);
            sent.checksums[checksums.len()..].fill(UNKNOWN_CHECKSUM);
            let mut blocks = Vec::new();
            for (block, (sent_checksum, checksum)) in (0..).zip(sent.checksums.iter_mut().zip(checksums)) {
                if *sent_checksum != checksum {
                    *sent_checksum = UNKNOWN_CHECKSUM;
                    blocks.push(block);
                }
            }
            let parts = blocks.chunks(MAX_BATCH_PAGE_COUNT).chain(blocks.is_empty().then_some(&[][..]));
            changes.extend(parts.map(|blocks| FileChange { path, version, block_count, blocks: blocks.to_vec() }));
        }
        self.pending_page_count = count_pages(&changes);
        Ok(changes)
    }

    /// `checksums` are those of the pages as they were sent, which can be newer than the round's start.
    fn record_batch(&mut self, batch: &[FileChange], checksums: Vec<u64>) {
        assert_eq!(checksums.len(), count_pages(batch), "each sent page has a checksum");
        self.pending_page_count -= checksums.len();
        let mut checksums = checksums.into_iter();
        for change in batch {
            let sent = self.files.get_mut(&change.path).expect("the round began with this file");
            change
                .blocks
                .iter()
                .zip(&mut checksums)
                .for_each(|(block, checksum)| sent.checksums[*block as usize] = checksum);
        }
    }

    fn finish_round(&mut self, changes: &[FileChange]) {
        assert_eq!(self.pending_page_count, 0, "every batch was acknowledged");
        for change in changes {
            match (change.block_count, self.files.get_mut(&change.path)) {
                (Some(block_count), Some(sent)) => {
                    sent.checksums.truncate(block_count as usize);
                    sent.version = Some(change.version);
                }
                _ => drop(self.files.remove(&change.path)),
            }
        }
    }
}

fn count_pages(changes: &[FileChange]) -> usize {
    changes.iter().map(|change| change.blocks.len()).sum()
}

fn group_into_batches(changes: Vec<FileChange>) -> Vec<Vec<FileChange>> {
    let mut batches = Vec::<Vec<FileChange>>::new();
    for change in changes {
        let has_capacity = |batch: &&mut Vec<FileChange>| {
            batch.len() < MAX_BATCH_FILE_COUNT && count_pages(batch) + change.blocks.len() <= MAX_BATCH_PAGE_COUNT
        };
        match batches.last_mut().filter(has_capacity) {
            Some(batch) => batch.push(change),
            None => batches.push(vec![change]),
        }
    }
    batches
}

pub struct UnloggedSender {
    files: UnloggedFiles,
    admin: Arc<AdminSessions>,
    start_lsn: Lsn,
    progress: Arc<Mutex<Progress>>,
}

impl UnloggedSender {
    /// `start_lsn` is higher for each successive server of a branch.
    pub fn new(files: UnloggedFiles, admin: Arc<AdminSessions>, start_lsn: Lsn) -> Self {
        Self { files, admin, start_lsn, progress: Arc::default() }
    }

    /// Copies while the server runs, until further rounds would not shorten the pause. After `Unavailable`, the next call
    /// continues where this one stopped.
    pub async fn copy_ahead<'a>(&'a self, rpc: &'a RpcClient, destination: Destination) -> Result<UnloggedCopy<'a>> {
        let copy = UnloggedCopy { sender: self, rpc, destination, session: OnceCell::new() };
        let run_rounds = async {
            let mut previous_page_count = usize::MAX;
            while copy.has_files().await? {
                copy.execute_statements(FLUSH_UNLOGGED_SQL).await?;
                let page_count = copy.send_round().await?;
                if page_count <= MAX_BATCH_PAGE_COUNT || page_count > previous_page_count / 4 * 3 {
                    // This loads the catalog entries that the statements need in the pause.
                    return copy.log_next_xid().await;
                }
                previous_page_count = page_count;
            }
            Ok(())
        };
        let Ok(result) = timeout(COPY_AHEAD_TIMEOUT, run_rounds).await else {
            let megabytes = (self.progress.lock().await.pending_page_count * PAGE_SIZE) >> 20;
            return Err(Error::unavailable(format!("copying unlogged relations, {megabytes} MB left")));
        };
        result.map(|()| copy)
    }
}

/// One attempt's copy.
pub struct UnloggedCopy<'a> {
    sender: &'a UnloggedSender,
    rpc: &'a RpcClient,
    destination: Destination,
    /// A long flush must not delay the logins that use the agent's shared session.
    session: OnceCell<Client>,
}

impl UnloggedCopy<'_> {
    /// Completes the copy. Call it when the gateways hold their connections, and before the log is released. Statements
    /// that keep changing unlogged pages make it fail with `Unavailable`, or are cancelled if `is_forced`.
    pub async fn copy_difference(&self, is_forced: bool) -> Result<CommitHold> {
        let shared = &self.sender.files.shared;
        let hold = CommitHold::begin(shared.clone());
        let start_time = Instant::now();
        let run_rounds = async {
            let mut round_count = 0;
            while self.has_files().await? {
                round_count += 1;
                // A process that has ignored its cancellation for this long is stuck, and acts on it at its next page.
                let ignores_vacuums = is_forced && start_time.elapsed() > DIFFERENCE_TIMEOUT / 2;
                let had_vacuum = !ignores_vacuums && shared.get_unlogged_state().has_running_vacuum();
                self.execute_statements(FLUSH_UNLOGGED_SQL).await?;
                let (page_count, ()) = tokio::try_join!(self.send_round(), self.log_next_xid())?;
                if !had_vacuum && shared.get_unlogged_state().is_flushed() {
                    tracing::info!(page_count, round_count, time = ?start_time.elapsed(), "copied the last unlogged pages");
                    break;
                }
                // Short transactions of direct connections reach the hold by themselves.
                let should_cancel_all = is_forced && start_time.elapsed() > DIFFERENCE_TIMEOUT / 20;
                self.execute_statements(if should_cancel_all { CANCEL_STATEMENTS_SQL } else { CANCEL_AUTOVACUUM_SQL })
                    .await?;
                if !is_forced && round_count >= MAX_UNFORCED_ROUND_COUNT {
                    let activity = if had_vacuum { "vacuuming" } else { "changing" };
                    return Err(Error::unavailable(format!(
                        "a statement keeps {activity} unlogged relations; --force would cancel it"
                    )));
                }
                let deadline = Instant::now() + VACUUM_EXIT_TIMEOUT;
                while shared.get_unlogged_state().has_running_vacuum() && Instant::now() < deadline {
                    sleep(Duration::from_millis(1)).await;
                }
            }
            Ok(())
        };
        let build_error =
            |_| Error::unavailable(format!("the last unlogged pages took over {DIFFERENCE_TIMEOUT:?} to copy"));
        timeout(DIFFERENCE_TIMEOUT, run_rounds).await.map_err(build_error)?.map(|()| hold)
    }

    async fn get_session(&self) -> Result<&Client> {
        self.session.get_or_try_init(|| self.sender.admin.open_session()).await
    }

    async fn execute_statements(&self, statements: &str) -> Result<()> {
        self.get_session().await?.batch_execute(statements).await.map_err(convert_sql_error)
    }

    /// Keeps the replacement from reusing the XID of a transaction that wrote only unlogged pages.
    async fn log_next_xid(&self) -> Result<()> {
        write_time_barrier(self.get_session().await?).await
    }

    async fn lock_progress(&self) -> OwnedMutexGuard<Progress> {
        let mut progress = self.sender.progress.clone().lock_owned().await;
        if progress.destination.as_ref() != Some(&self.destination) {
            *progress = Progress { destination: Some(self.destination.clone()), ..Progress::default() };
        }
        progress
    }

    async fn has_files(&self) -> Result<bool> {
        let files = self.sender.files.clone();
        let mut progress = self.lock_progress().await;
        if !progress.files.is_empty() || progress.list_version == files.shared.get_unlogged_state().get_list_version() {
            return Ok(!progress.files.is_empty());
        }
        run_blocking(move || progress.update_list(&files).map(|()| !progress.files.is_empty())).await
    }

    /// Returns the number of pages sent.
    async fn send_round(&self) -> Result<usize> {
        let files = self.sender.files.clone();
        let mut progress = self.lock_progress().await;
        let (changes, mut progress) = run_blocking(move || Ok((progress.begin_round(&files)?, progress))).await?;
        let round = CopyRound { source_start_lsn: self.sender.start_lsn, number: progress.round_number };
        let batches = futures::stream::iter(group_into_batches(changes.clone()));
        let mut results = batches.map(|batch| self.send_batch(round, batch)).buffer_unordered(BATCH_CONCURRENCY);
        while let Some((batch, checksums)) = results.try_next().await? {
            progress.record_batch(&batch, checksums);
        }
        progress.finish_round(&changes);
        Ok(count_pages(&changes))
    }

    /// Returns `batch` with the checksums of its pages.
    async fn send_batch(&self, round: CopyRound, batch: Vec<FileChange>) -> Result<(Vec<FileChange>, Vec<u64>)> {
        let files = self.sender.files.clone();
        let branch = files.shared.get_routing()?.branch;
        let (batch, checksums, pages) = run_blocking(move || {
            let mut pages = Vec::new();
            for change in &batch {
                pages.append(&mut files.read_pages(change.path, &change.blocks)?);
            }
            Ok((batch, pages.iter().map(compute_page_checksum).collect(), encode_pages(&pages)?))
        })
        .await?;
        let describe_change = |change: &FileChange| UnloggedFileChange {
            path: change.path.to_string(),
            block_count: change.block_count,
            changed_blocks: change.blocks.clone(),
        };
        let files = batch.iter().map(describe_change).collect();
        let lsn_bound = self.sender.files.shared.get_unlogged_state().get_lsn_bound();
        let call = StageUnloggedPages { branch, pid: self.destination.pid, round, lsn_bound, files, pages };
        self.rpc.send_call(&self.destination.address, &call, COPY_AHEAD_TIMEOUT).await?;
        Ok((batch, checksums))
    }
}

/// Keeps transactions from committing changes that the copy has missed. Dropping it lets them commit.
#[must_use]
pub struct CommitHold(Option<Arc<SharedServer>>);

impl CommitHold {
    fn begin(shared: Arc<SharedServer>) -> Self {
        shared.get_unlogged_state().set_commit_hold(true);
        Self(Some(shared))
    }

    /// Makes the hold last until the server ends.
    pub fn confirm_release(mut self) {
        self.0 = None;
    }
}

impl Drop for CommitHold {
    fn drop(&mut self) {
        if let Some(shared) = &self.0 {
            shared.get_unlogged_state().set_commit_hold(false);
        }
    }
}
