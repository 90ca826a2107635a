//! Finds the WAL that has fewer copies than it should, and restores the copies of closed epochs.

use std::collections::HashSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::{Epoch, EpochReplica};
use branchline_types::{BranchId, EpochNumber, Error, Result};
use tokio_util::task::AbortOnDropHandle;

use super::connection::check_chunk;
use super::journal::Origin;
use super::store::Store;
use crate::clock::BootTime;
use crate::protocol::REPLICA_COUNT;
use crate::protocol::messages::ReplicaAddress;
use crate::{LogClient, run_blocking};

const RETRY_DELAY: Duration = Duration::from_secs(1);
const SPREAD_INTERVAL: Duration = Duration::from_secs(2);

/// Counts the unarchived epochs that name this server, and that lack its copy, a reachable server or a failure domain.
///
/// It starts from etcd's records, because a server with an empty disk holds no replica. Only the server itself knows
/// that its copy is missing, so redundancy is complete when the count is 0 on every log server.
pub struct RedundancyMonitor {
    degraded_epochs: HashSet<(BranchId, EpochNumber)>,
    /// A restored etcd needs the journals up to its own archive ends. So the archive replaces a lost copy only once the
    /// metadata backup has its record, and an unfinished wait counts as one epoch.
    backup_wait: AbortOnDropHandle<()>,
}

fn start_backup_wait(client: &LogClient) -> AbortOnDropHandle<()> {
    let metadata = client.get_metadata().clone();
    AbortOnDropHandle::new(tokio::spawn(async move {
        while metadata.wait_for_backup().await.is_err() {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }))
}

impl RedundancyMonitor {
    /// It begins with a wait, because the disk may have lost epochs that are already archived.
    pub fn start(client: &LogClient) -> Self {
        Self { degraded_epochs: HashSet::new(), backup_wait: start_backup_wait(client) }
    }

    pub fn count_degraded_epochs(&mut self, client: &LogClient, store: &Store) -> usize {
        let mut archived_epochs = std::mem::take(&mut self.degraded_epochs);
        let domains = client.list_log_domains();
        let is_member = |epoch: &Epoch| epoch.replicas.iter().any(|replica| replica.node == client.get_context().name);
        for log in client.get_logs().list_records(&()).into_iter().filter(|log| log.epochs.iter().any(is_member)) {
            let archived_lsn = client.get_archived_cursor(log.branch).get_lsn();
            for epoch in client.iterate_unarchived_epochs(&log) {
                let is_degraded = is_degraded(client, store, log.branch, epoch, &domains);
                if is_degraded {
                    self.degraded_epochs.insert((log.branch, epoch.number));
                }
                // A copy begins at the archive's end, so a partly archived epoch depends on the archive too.
                if is_degraded || archived_lsn <= epoch.start.get_lsn() {
                    archived_epochs.remove(&(log.branch, epoch.number));
                }
            }
        }
        if !archived_epochs.is_empty() {
            self.backup_wait = start_backup_wait(client);
        }
        self.degraded_epochs.len().max(usize::from(!self.backup_wait.is_finished()))
    }
}

fn is_degraded(client: &LogClient, store: &Store, branch: BranchId, epoch: &Epoch, domains: &HashSet<String>) -> bool {
    let Some(index) = epoch.replicas.iter().position(|replica| replica.node == client.get_context().name) else {
        return false;
    };
    let nodes = epoch.replicas.iter().filter_map(|replica| client.get_nodes().get_record(&replica.node));
    let end_lsn = epoch.end.map(|end| end.get_lsn());
    // This creates an absent replica, which the branch's maintainer then completes.
    let is_complete =
        store.open_branch(branch).lock_replica(&ReplicaAddress::new(branch, epoch, index)).is_complete(end_lsn);
    // A restarted server refuses the writer of an open epoch, and may have an old disk.
    nodes.filter(|node| node.is_reachable).count() < REPLICA_COUNT
        || (end_lsn.is_none() && epoch.replicas[index].identity != store.get_identity())
        || !is_complete
        || client.needs_domain(epoch, domains)
}

/// Adds this server to the closed epochs that need its failure domain. A log with an open epoch is left to its writer,
/// which a change of the record would fence.
pub async fn join_closed_epochs(client: &LogClient, store: &Store) -> Infallible {
    let replica = EpochReplica { node: client.get_context().name.clone(), identity: store.get_identity() };
    loop {
        tokio::time::sleep(SPREAD_INTERVAL).await;
        for log in client.get_logs().list_records(&()) {
            if log.get_open_epoch().is_none() && client.iterate_unarchived_epochs(&log).next().is_some() {
                let mut spread_log = log.value.clone();
                client.spread_closed_epochs(&mut spread_log, &replica);
                if let Err(error) = client.replace_log(&log, &spread_log).await {
                    tracing::debug!(branch = %log.branch, %error, "cannot join a closed epoch");
                }
            }
        }
    }
}

/// Copies what this server's replica of the closed `epoch` lacks from the other replicas, unless it is archived first.
pub async fn complete_local_replica(
    client: &LogClient,
    store: &Arc<Store>,
    mut address: ReplicaAddress,
    epoch: &Epoch,
) -> Result<()> {
    let id = address.epoch.branch;
    let end_lsn = epoch.end.expect("the epoch is closed").get_lsn();
    let mut previous_lsn = None;
    loop {
        let branch = store.open_branch(id);
        address.base_lsn = address.base_lsn.max(client.get_archived_cursor(id).get_lsn());
        let from = branch.replicas.lock().get_status(&address, BootTime::now()).durable_lsn;
        if from >= end_lsn {
            return Ok(());
        }
        if previous_lsn.replace(from) == Some(from) {
            return Err(Error::unavailable(format!("the copied chunks do not continue the replica at {from}")));
        }
        let chunks = client.read_peer_chunks(id, epoch, from).await?;
        chunks.iter().try_for_each(check_chunk)?;
        let store = store.clone();
        run_blocking(move || {
            let chunks: Vec<_> = chunks.iter().map(|chunk| (address.epoch, chunk)).collect();
            // The journal's limit applies, because no takeover waits for this copy.
            store.store_chunks(&chunks, Origin::Writer)
        })
        .await?;
    }
}
