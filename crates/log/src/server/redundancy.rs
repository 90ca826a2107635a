//! Finds the WAL that has fewer copies than it should, and restores the copies of closed epochs.

use std::sync::Arc;

use branchline_metadata::records::Epoch;
use branchline_types::{BranchId, Error, Result};

use super::connection::check_chunk;
use super::journal::Origin;
use super::store::Store;
use crate::clock::BootTime;
use crate::protocol::REPLICA_COUNT;
use crate::protocol::messages::ReplicaAddress;
use crate::{LogClient, run_blocking};

/// Counts the unarchived epochs that name this server, and that lack its copy or a reachable server.
///
/// It starts from etcd's records, because a server with an empty disk holds no replica. Only the server itself knows
/// that its copy is missing, so redundancy is complete when the count is 0 on every log server.
pub fn count_degraded_epochs(client: &LogClient, store: &Store) -> usize {
    let logs = client.get_logs().list_records(&());
    let count_in_log = |branch, log| {
        client.iterate_unarchived_epochs(log).filter(|epoch| is_degraded(client, store, branch, epoch)).count()
    };
    logs.iter().map(|log| count_in_log(log.branch, log)).sum()
}

fn is_degraded(client: &LogClient, store: &Store, branch: BranchId, epoch: &Epoch) -> bool {
    let Some(index) = epoch.replicas.iter().position(|replica| replica.node == client.get_context().name) else {
        return false;
    };
    let nodes = epoch.replicas.iter().filter_map(|replica| client.get_nodes().get_record(&replica.node));
    let end_lsn = epoch.end.map(|end| end.get_lsn());
    // A restarted server refuses the writer of an open epoch, and may have an old disk.
    nodes.filter(|node| node.is_reachable).count() < REPLICA_COUNT
        || (end_lsn.is_none() && epoch.replicas[index].identity != store.get_identity())
        || !store.open_branch(branch).lock_replica(&ReplicaAddress::new(branch, epoch, index)).is_complete(end_lsn)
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
            store.store_chunks(&branch, &chunks, Origin::Writer)
        })
        .await?;
    }
}
