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
use branchline_types::{BranchId, Error, LogPosition, Lsn, Result, ResultExt};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::LogClient;
use crate::WriterObserver;

const PAGE_SERVER_TIMEOUT: Duration = Duration::from_secs(3);
const AGENT_TIMEOUT: Duration = Duration::from_secs(1);

/// Served by compute agents. Returns the end of the writer's last commit, or zero if it was not in the called process.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetWriterCommit {
    branch: BranchId,
    tag: WriterTag,
}
branchline_rpc::define_call!(GetWriterCommit => Lsn);

/// The last writer that this process opened for each branch, with its committed LSN. An entry outlives the writer.
pub type LocalWriters = Mutex<HashMap<BranchId, (WriterTag, Arc<AtomicU64>)>>;

struct CommitTracker {
    observer: Arc<dyn WriterObserver>,
    commit_lsn: Arc<AtomicU64>,
}

impl WriterObserver for CommitTracker {
    fn report_commit(&self, durable_lsn: Lsn, position: LogPosition) {
        self.commit_lsn.store(position.lsn.0, Ordering::Release);
        self.observer.report_commit(durable_lsn, position);
    }

    fn report_lease(&self, expiry_nanos: u64) {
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
        let commit_lsn = Arc::<AtomicU64>::default();
        let mut writers = self.0.local_writers.lock();
        // Purged branches are removed only before the table grows, which costs constant time on average.
        if writers.len() == writers.capacity() {
            writers.retain(|branch, _| self.0.logs.get_record(branch).is_some());
            let writer_count = writers.len();
            writers.reserve(writer_count);
        }
        writers.insert(branch, (tag, commit_lsn.clone()));
        Arc::new(CommitTracker { observer, commit_lsn })
    }

    pub fn get_writer_commit(&self, request: &GetWriterCommit) -> Lsn {
        let writers = self.0.local_writers.lock();
        let writer = writers.get(&request.branch).filter(|(tag, _)| *tag == request.tag);
        writer.map_or(Lsn::ZERO, |(_, commit_lsn)| Lsn(commit_lsn.load(Ordering::Acquire)))
    }

    fn list_reachable_nodes(&self, role: NodeRole) -> Vec<NodeRecord> {
        let nodes = self.get_nodes().list_records(&()).into_iter();
        nodes.filter(|node| node.role == role && node.is_reachable).map(|node| node.value.clone()).collect()
    }

    /// Asks every agent, because the branch may have been assigned to another since. A takeover usually follows the
    /// loss of the writer's host, so a silent agent is no error.
    async fn ask_compute_agents(&self, branch: BranchId, epoch: &Epoch) -> Vec<CommitEvidence> {
        let request = &GetWriterCommit { branch, tag: WriterTag::from_nonce(epoch.nonce) };
        let calls = self.list_reachable_nodes(NodeRole::ComputeAgent).into_iter().map(|node| async move {
            let lsn = self.get_context().rpc.send_call(&node.control_address, request, AGENT_TIMEOUT).await.ok()?;
            Some((node.name, lsn))
        });
        let local_reply = (self.get_context().name.clone(), self.get_writer_commit(request));
        let replies = join_all(calls).await.into_iter().flatten().chain([local_reply]);
        replies.map(|(node, lsn)| CommitEvidence { lsn, source: format!("the last writer on {node}") }).collect()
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
        Ok([records?, page_servers?, agents].concat())
    }
}

pub fn find_later_commit(evidence: Vec<CommitEvidence>, end_lsn: Lsn) -> Option<CommitEvidence> {
    evidence.into_iter().filter(|commit| commit.lsn > end_lsn).max_by_key(|commit| commit.lsn)
}
