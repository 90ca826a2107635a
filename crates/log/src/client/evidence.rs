//! What the rest of the cluster knows to be committed.
//!
//! Restarted log servers cannot show that their disks are current. If two were rolled back, a takeover finds a log that
//! is consistent but too short. So it compares that end with etcd's records, the page servers and the epoch's writer.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use branchline_metadata::records::*;
use branchline_rpc::calls::page_server::{GetIngestStatus, GetReplicaLsn};
use branchline_types::{BranchId, Error, LogPosition, Lsn, NodeName, Result, ResultExt};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::LogClient;
use super::commit_files::CommitFiles;
use crate::clock::BootTime;
use crate::{WriterObserver, run_blocking};

const PAGE_SERVER_TIMEOUT: Duration = Duration::from_secs(3);
const AGENT_TIMEOUT: Duration = Duration::from_secs(1);
/// After all nodes have stopped, agents can start later than the log servers. A takeover waits this long for them.
const AGENT_START_TIMEOUT: Duration = Duration::from_secs(10);
const AGENT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Served by compute agents. The reply is the default if the writer was not on the called node.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetWriterCommit {
    branch: BranchId,
    tag: WriterTag,
}
branchline_rpc::define_call!(GetWriterCommit => WriterStatus);

/// Served by compute agents. The reply is the last commit of any of the node's writers since that incarnation began.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetSavedCommit {
    branch: BranchId,
    incarnation_number: u32,
}
branchline_rpc::define_call!(GetSavedCommit => Lsn);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct WriterStatus {
    commit_lsn: Lsn,
    /// No other agent can know a later commit.
    is_conclusive: bool,
    pub(super) is_running: bool,
    pub(super) has_lease: bool,
    pub(super) is_quiescent: bool,
}

#[derive(Default)]
pub struct WriterProgress {
    commit_lsn: AtomicU64,
    /// The writer has handed over its epoch, or was in an earlier process, whose file does not tell.
    may_have_successor: AtomicBool,
    lease_expiry: AtomicU64,
    observer: Option<Weak<dyn WriterObserver>>,
}

/// The last writer that this node opened for each branch. An entry outlives the writer.
pub type LocalWriters = Mutex<HashMap<BranchId, (WriterTag, Arc<WriterProgress>)>>;

pub async fn load_local_writers(files: CommitFiles) -> Result<LocalWriters> {
    let build_entry = |(branch, tag, lsn): (BranchId, WriterTag, Lsn)| {
        let progress =
            WriterProgress { commit_lsn: lsn.0.into(), may_have_successor: true.into(), ..Default::default() };
        (branch, (tag, Arc::new(progress)))
    };
    run_blocking(move || Ok(Mutex::new(files.load_commits().into_iter().map(build_entry).collect()))).await
}

/// The writer's I/O thread drops it when it ends.
struct CommitTracker {
    observer: Arc<dyn WriterObserver>,
    progress: Arc<WriterProgress>,
    unsaved_commit: watch::Sender<Lsn>,
}

impl WriterObserver for CommitTracker {
    fn report_commit(&self, durable_lsn: Lsn, position: LogPosition) {
        self.progress.commit_lsn.store(position.lsn.0, Ordering::Release);
        self.observer.report_commit(durable_lsn, position);
        self.unsaved_commit.send_replace(position.lsn);
    }

    fn report_lease(&self, expiry_nanos: u64) {
        self.progress.lease_expiry.store(expiry_nanos, Ordering::Release);
        self.observer.report_lease(expiry_nanos);
    }

    fn report_failure(&self, error: Error) {
        self.observer.report_failure(error);
    }
}

impl LogClient {
    /// Returns the observer that the writer must report to.
    pub(crate) fn register_writer(
        &self,
        log: &LogRecord,
        tag: WriterTag,
        observer: Arc<dyn WriterObserver>,
    ) -> Arc<dyn WriterObserver> {
        let branch = log.branch;
        let progress = Arc::new(WriterProgress { observer: Some(Arc::downgrade(&observer)), ..Default::default() });
        let mut writers = self.0.local_writers.lock();
        // Purged branches are removed only before the table grows, which costs constant time on average.
        if writers.len() == writers.capacity() {
            let logs = &self.0.logs;
            let purged = writers
                .extract_if(|branch, _| logs.require_complete(branch).is_ok() && logs.get_record(branch).is_none());
            purged.for_each(|(branch, _)| self.0.commit_files.start_removal(branch));
            let writer_count = writers.len();
            writers.reserve(writer_count);
        }
        writers.insert(branch, (tag, progress.clone()));
        let (unsaved_commit, commits) = watch::channel(Lsn::ZERO);
        tokio::spawn(self.0.commit_files.clone().save_commits(branch, tag, log.incarnation.number, commits));
        Arc::new(CommitTracker { observer, progress, unsaved_commit })
    }

    /// The successor continues under the same tag. Call it before the handover leaves this process.
    pub(crate) fn record_handover(&self, branch: BranchId) {
        if let Some((_, progress)) = self.0.local_writers.lock().get(&branch) {
            progress.may_have_successor.store(true, Ordering::Release);
        }
    }

    pub fn get_writer_commit(&self, request: &GetWriterCommit) -> WriterStatus {
        let writers = self.0.local_writers.lock();
        let writer = writers.get(&request.branch).filter(|(tag, _)| *tag == request.tag);
        writer.map_or_else(WriterStatus::default, |(_, progress)| WriterStatus {
            commit_lsn: Lsn(progress.commit_lsn.load(Ordering::Acquire)),
            is_conclusive: !progress.may_have_successor.load(Ordering::Acquire),
            is_running: Arc::strong_count(progress) > 1,
            is_quiescent: progress
                .observer
                .as_ref()
                .and_then(Weak::upgrade)
                .is_some_and(|observer| observer.is_quiescent()),
            has_lease: BootTime::now() < BootTime(progress.lease_expiry.load(Ordering::Acquire)),
        })
    }

    pub async fn load_saved_commit(&self, request: &GetSavedCommit) -> Result<Lsn> {
        let (files, branch) = (self.0.commit_files.clone(), request.branch);
        let commit = run_blocking(move || Ok(files.load_commit(branch))).await?;
        Ok(commit
            .filter(|commit| commit.incarnation_number >= request.incarnation_number)
            .map_or(Lsn::ZERO, |commit| commit.lsn))
    }

    /// Asks every agent after a restore, because the writer of an epoch that the backup lacks can have been on any.
    pub(super) async fn collect_saved_commits(&self, log: &LogRecord) -> Vec<CommitEvidence> {
        let deadline = *self.0.first_recovery_time.get_or_init(Instant::now) + AGENT_START_TIMEOUT;
        let request = &GetSavedCommit { branch: log.branch, incarnation_number: log.incarnation.number };
        let build_evidence =
            |node: &NodeName, lsn| CommitEvidence { lsn, source: format!("the last writer on {node}") };
        let mut agents = self.get_nodes().list_records(&());
        agents.retain(|node| node.role == NodeRole::ComputeAgent);
        let calls = agents.iter().map(|node| async move {
            loop {
                // An agent that has started again can have another address.
                let node = self.get_nodes().get_record(&node.name)?;
                match self.get_context().rpc.send_call(&node.control_address, request, AGENT_TIMEOUT).await {
                    Ok(lsn) => return Some(build_evidence(&node.name, lsn)),
                    Err(error) if !error.is_retryable() || Instant::now() >= deadline => return None,
                    Err(_) => sleep(AGENT_RETRY_DELAY).await,
                }
            }
        });
        let local_lsn = self.load_saved_commit(request).await.ok();
        let local_commit = local_lsn.map(|lsn| build_evidence(&self.get_context().name, lsn));
        join_all(calls).await.into_iter().flatten().chain(local_commit).collect()
    }

    /// Returns the last commit that the writer of `epoch` has reported to its host.
    pub(crate) async fn find_writer_commit(&self, branch: BranchId, epoch: &Epoch) -> Lsn {
        self.ask_compute_agents(branch, epoch)
            .await
            .iter()
            .map(|(_, writer)| writer.commit_lsn)
            .fold(Lsn::ZERO, Lsn::max)
    }

    fn list_reachable_nodes(&self, role: NodeRole) -> Vec<NodeRecord> {
        let nodes = self.get_nodes().list_records(&()).into_iter();
        nodes.filter(|node| node.role == role && node.is_reachable).map(|node| node.value.clone()).collect()
    }

    /// Asks every agent, because the branch may have been assigned to another since. A takeover usually follows the
    /// loss of the writer's host, so a silent agent is no error.
    pub(super) async fn ask_compute_agents(&self, branch: BranchId, epoch: &Epoch) -> Vec<(NodeName, WriterStatus)> {
        self.ask_agents(self.list_reachable_nodes(NodeRole::ComputeAgent), branch, epoch).await
    }

    /// Like `ask_compute_agents`, but until `deadline` it waits for every agent that may have a file of the writer.
    async fn wait_for_compute_agents(
        &self,
        branch: BranchId,
        epoch: &Epoch,
        deadline: Instant,
    ) -> Vec<(NodeName, WriterStatus)> {
        let mut replies = self.ask_compute_agents(branch, epoch).await;
        while Instant::now() < deadline && !replies.iter().any(|(_, writer)| writer.is_conclusive) {
            let nodes = self.get_nodes().list_records(&()).into_iter().map(|node| node.value.clone());
            let is_silent = |node: &NodeRecord| replies.iter().all(|(name, _)| *name != node.name);
            let agents: Vec<_> = nodes.filter(|node| node.role == NodeRole::ComputeAgent && is_silent(node)).collect();
            if agents.is_empty() {
                break;
            }
            sleep(AGENT_RETRY_DELAY).await;
            replies.extend(self.ask_agents(agents, branch, epoch).await);
        }
        replies
    }

    /// Returns the replies of `agents` and of this node.
    async fn ask_agents(
        &self,
        agents: Vec<NodeRecord>,
        branch: BranchId,
        epoch: &Epoch,
    ) -> Vec<(NodeName, WriterStatus)> {
        let request = &GetWriterCommit { branch, tag: WriterTag::from_nonce(epoch.nonce) };
        let calls = agents.into_iter().map(|node| async move {
            let status = self.get_context().rpc.send_call(&node.control_address, request, AGENT_TIMEOUT).await.ok()?;
            Some((node.name, status))
        });
        let local_reply = (self.get_context().name.clone(), self.get_writer_commit(request));
        join_all(calls).await.into_iter().flatten().chain([local_reply]).collect()
    }

    /// Tells whether a reachable agent has the writer of the open epoch, and that writer holds its lease.
    pub async fn has_writer_with_lease(&self, log: &LogRecord) -> bool {
        let Some(epoch) = log.get_open_epoch() else { return false };
        self.ask_compute_agents(log.branch, epoch).await.iter().any(|(_, writer)| writer.has_lease)
    }

    pub(super) async fn ask_page_servers(&self, branch: BranchId) -> Result<Vec<CommitEvidence>> {
        let map = self.get_metadata().get_record::<ShardMapRecord>(&branch.get_database()).await?;
        let mut owners = self.list_reachable_nodes(NodeRole::PageServer);
        owners.retain(|node| map.iter().flat_map(|map| &map.shards).any(|shard| shard.node == node.name));
        let request = &GetIngestStatus { branch };
        try_join_all(owners.into_iter().map(|node| async move {
            let statuses = self.get_context().rpc.send_call(&node.control_address, request, PAGE_SERVER_TIMEOUT).await;
            let statuses = statuses.add_context(|| format!("asking {} for its last commit", node.name))?;
            let lsn = statuses.iter().map(|status| status.ingested_lsn).max().unwrap_or_default();
            Ok(CommitEvidence { lsn, source: node.name.to_string() })
        }))
        .await
    }

    /// Any page server can have a replica, so it asks all that are reachable.
    pub(super) async fn ask_shard_replicas(&self, branch: BranchId) -> Result<Vec<CommitEvidence>> {
        let request = &GetReplicaLsn { branch };
        try_join_all(self.list_reachable_nodes(NodeRole::PageServer).into_iter().map(|node| async move {
            let lsn = self.get_context().rpc.send_call(&node.control_address, request, PAGE_SERVER_TIMEOUT).await;
            let lsn = lsn.add_context(|| format!("asking {} for the last commit of its replicas", node.name))?;
            Ok(CommitEvidence { lsn, source: node.name.to_string() })
        }))
        .await
    }

    /// Returns the records that depend on the WAL up to some LSN. No recovery may end the log before one of them.
    pub(super) async fn load_dependent_records(
        &self,
        branch: BranchId,
        includes_templates: bool,
    ) -> Result<Vec<CommitEvidence>> {
        let metadata = self.get_metadata();
        let mut evidence = Vec::new();
        if let Some(archive) = metadata.get_record::<ArchiveRecord>(&branch).await? {
            evidence.push(CommitEvidence { lsn: archive.end.get_lsn(), source: "the WAL archive".into() });
        }
        for manifest in metadata.list_records::<ManifestRecord>(&branch).await? {
            evidence.push(CommitEvidence { lsn: manifest.durable_lsn, source: format!("shard {}", manifest.shard) });
        }
        let branches = metadata.list_records::<BranchRecord>(&branch.get_database()).await?;
        let is_included = |record: &BranchRecord| includes_templates || !record.is_template_version();
        for descendant in
            branches.iter().filter(|descendant| descendant.deleted_at.is_none() && is_included(descendant))
        {
            if let Some(fork) = descendant.ancestry.iter().find(|fork| fork.branch == branch) {
                evidence.push(CommitEvidence { lsn: fork.position.lsn, source: format!("branch {}", descendant.name) });
            }
        }
        Ok(evidence)
    }

    /// `uptime` is the longest among the log servers of `epoch`.
    pub(super) async fn collect_evidence(
        &self,
        branch: BranchId,
        epoch: &Epoch,
        uptime: Duration,
    ) -> Result<Vec<CommitEvidence>> {
        let (records, page_servers, agents) = tokio::join!(
            self.load_dependent_records(branch, true),
            self.ask_page_servers(branch),
            self.wait_for_compute_agents(branch, epoch, Instant::now() + AGENT_START_TIMEOUT.saturating_sub(uptime))
        );
        let build_evidence = |(node, writer): (NodeName, WriterStatus)| CommitEvidence {
            lsn: writer.commit_lsn,
            source: format!("the last writer on {node}"),
        };
        Ok([records?, page_servers?, agents.into_iter().map(build_evidence).collect()].concat())
    }
}

pub fn find_later_commit(evidence: Vec<CommitEvidence>, end_lsn: Lsn) -> Option<CommitEvidence> {
    evidence.into_iter().filter(|commit| commit.lsn > end_lsn).max_by_key(|commit| commit.lsn)
}
