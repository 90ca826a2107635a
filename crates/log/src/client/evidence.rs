//! What the rest of the cluster knows to be committed.
//!
//! Restarted log servers cannot show that their disks are current. If two were rolled back, a takeover finds a log that
//! is consistent but too short. So it compares that end with etcd's records, the page servers and the epoch's writer.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use branchline_metadata::records::*;
use branchline_rpc::calls::page_server::{GetIngestStatus, GetReplicaLsn};
use branchline_types::{BranchId, Error, LogPosition, Lsn, NodeName, Result, ResultExt};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::LogClient;
use crate::WriterObserver;
use crate::clock::BootTime;

const PAGE_SERVER_TIMEOUT: Duration = Duration::from_secs(3);
const AGENT_TIMEOUT: Duration = Duration::from_secs(1);

/// Served by compute agents. The reply is the default if the writer was not in the called process.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetWriterCommit {
    branch: BranchId,
    tag: WriterTag,
}
branchline_rpc::define_call!(GetWriterCommit => WriterStatus);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct WriterStatus {
    commit_lsn: Lsn,
    pub(super) is_running: bool,
    pub(super) has_lease: bool,
}

#[derive(Default)]
pub struct WriterProgress {
    commit_lsn: AtomicU64,
    lease_expiry: AtomicU64,
}

/// The last writer that this process opened for each branch. An entry outlives the writer.
pub type LocalWriters = Mutex<HashMap<BranchId, (WriterTag, Arc<WriterProgress>)>>;

/// The writer's I/O thread drops it when it ends.
struct CommitTracker {
    observer: Arc<dyn WriterObserver>,
    progress: Arc<WriterProgress>,
}

impl WriterObserver for CommitTracker {
    fn report_commit(&self, durable_lsn: Lsn, position: LogPosition) {
        self.progress.commit_lsn.store(position.lsn.0, Ordering::Release);
        self.observer.report_commit(durable_lsn, position);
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
        branch: BranchId,
        tag: WriterTag,
        observer: Arc<dyn WriterObserver>,
    ) -> Arc<dyn WriterObserver> {
        let progress = Arc::<WriterProgress>::default();
        let mut writers = self.0.local_writers.lock();
        // Purged branches are removed only before the table grows, which costs constant time on average.
        if writers.len() == writers.capacity() {
            writers.retain(|branch, _| self.0.logs.get_record(branch).is_some());
            let writer_count = writers.len();
            writers.reserve(writer_count);
        }
        writers.insert(branch, (tag, progress.clone()));
        Arc::new(CommitTracker { observer, progress })
    }

    pub fn get_writer_commit(&self, request: &GetWriterCommit) -> WriterStatus {
        let writers = self.0.local_writers.lock();
        let writer = writers.get(&request.branch).filter(|(tag, _)| *tag == request.tag);
        writer.map_or_else(WriterStatus::default, |(_, progress)| WriterStatus {
            commit_lsn: Lsn(progress.commit_lsn.load(Ordering::Acquire)),
            is_running: Arc::strong_count(progress) > 1,
            has_lease: BootTime::now() < BootTime(progress.lease_expiry.load(Ordering::Acquire)),
        })
    }

    fn list_reachable_nodes(&self, role: NodeRole) -> Vec<NodeRecord> {
        let nodes = self.get_nodes().list_records(&()).into_iter();
        nodes.filter(|node| node.role == role && node.is_reachable).map(|node| node.value.clone()).collect()
    }

    /// Asks every agent, because the branch may have been assigned to another since. A takeover usually follows the
    /// loss of the writer's host, so a silent agent is no error.
    pub(super) async fn ask_compute_agents(&self, branch: BranchId, epoch: &Epoch) -> Vec<(NodeName, WriterStatus)> {
        let request = &GetWriterCommit { branch, tag: WriterTag::from_nonce(epoch.nonce) };
        let calls = self.list_reachable_nodes(NodeRole::ComputeAgent).into_iter().map(|node| async move {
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
    pub(super) async fn load_dependent_records(&self, branch: BranchId) -> Result<Vec<CommitEvidence>> {
        let metadata = self.get_metadata();
        let mut evidence = Vec::new();
        if let Some(archive) = metadata.get_record::<ArchiveRecord>(&branch).await? {
            evidence.push(CommitEvidence { lsn: archive.end.get_lsn(), source: "the WAL archive".into() });
        }
        for manifest in metadata.list_records::<ManifestRecord>(&branch).await? {
            evidence.push(CommitEvidence { lsn: manifest.durable_lsn, source: format!("shard {}", manifest.shard) });
        }
        let branches = metadata.list_records::<BranchRecord>(&branch.get_database()).await?;
        for descendant in branches.iter().filter(|descendant| descendant.deleted_at.is_none()) {
            if let Some(fork) = descendant.ancestry.iter().find(|fork| fork.branch == branch) {
                evidence.push(CommitEvidence { lsn: fork.position.lsn, source: format!("branch {}", descendant.name) });
            }
        }
        Ok(evidence)
    }

    pub(super) async fn collect_evidence(&self, branch: BranchId, epoch: &Epoch) -> Result<Vec<CommitEvidence>> {
        let (records, page_servers, agents) = tokio::join!(
            self.load_dependent_records(branch),
            self.ask_page_servers(branch),
            self.ask_compute_agents(branch, epoch)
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
