//! The spread of an epoch over failure domains.
//!
//! No unarchived epoch keeps two replicas in one domain while another domain has none. A writer replaces such an open
//! epoch. A closed one is normally archived at once; while it is not, it gains a replica, which copies it from the others.

use std::collections::HashSet;

use branchline_metadata::records::{Epoch, EpochReplica, LogRecord, NodeRecord, NodeRole};

use crate::LogClient;
use crate::protocol::REPLICA_COUNT;

pub fn count_domains<'a>(servers: impl Iterator<Item = &'a NodeRecord>) -> usize {
    servers.map(|server| &server.failure_domain).collect::<HashSet<_>>().len()
}

impl LogClient {
    /// Returns the domains that can take a replica. One that is down still counts, because the logs depend on its return.
    pub(crate) fn list_log_domains(&self) -> HashSet<String> {
        let nodes = self.get_nodes().list_records(&());
        let servers = nodes.iter().filter(|node| node.role == NodeRole::LogServer && !node.is_draining);
        servers.map(|server| server.failure_domain.clone()).collect()
    }

    /// Tells whether `epoch` repeats a domain, and a replica in one of `domains` would improve its spread.
    pub(crate) fn needs_domain<'a>(&self, epoch: &Epoch, domains: impl IntoIterator<Item = &'a String>) -> bool {
        let servers: Vec<_> =
            epoch.replicas.iter().filter_map(|replica| self.get_nodes().get_record(&replica.node)).collect();
        count_domains(servers.iter().map(|server| &server.value)) < servers.len().min(REPLICA_COUNT)
            && domains.into_iter().any(|domain| servers.iter().all(|server| server.failure_domain != *domain))
    }

    /// Adds `replica` to the closed, unarchived epochs of `log` that need its domain.
    pub(crate) fn spread_closed_epochs(&self, log: &mut LogRecord, replica: &EpochReplica) {
        let Some(server) = self.get_nodes().get_record(&replica.node).filter(|server| !server.is_draining) else {
            return;
        };
        let archived_lsn = self.get_archived_cursor(log.branch).get_lsn();
        for epoch in &mut log.epochs {
            if epoch.end.is_some_and(|end| end.get_lsn() > archived_lsn.max(epoch.start.get_lsn()))
                && self.needs_domain(epoch, [&server.failure_domain])
            {
                // It is still empty. Readers prefer the first replica, and the last one archives first.
                epoch.replicas.insert(epoch.replicas.len() - 1, replica.clone());
            }
        }
    }
}
