//! Finds the WAL that has fewer copies than it should.

use branchline_metadata::records::Epoch;
use branchline_types::BranchId;

use super::store::Store;
use crate::LogClient;
use crate::protocol::REPLICA_COUNT;
use crate::protocol::messages::ReplicaAddress;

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
