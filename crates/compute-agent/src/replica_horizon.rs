//! Holds the oldest `xmin` of a branch's read replicas on a server that is its primary, or can become it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use branchline_compute_shared::SharedServer;
use branchline_types::{BranchId, ComputeId, Result};
use tokio::io::AsyncWriteExt;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::admin::AdminSessions;
use crate::records::Records;

/// A lost replica delays vacuum for this long. It covers a reconnection.
const FEEDBACK_LIFETIME: Duration = Duration::from_secs(5);
/// A replica looks for a new primary every 200 ms at most. One that is starting sends no feedback.
const FIRST_FEEDBACK_TIMEOUT: Duration = Duration::from_millis(500);
const FIRST_HOLD_TIMEOUT: Duration = Duration::from_secs(2);
const FIRST_HOLD_POLL_INTERVAL: Duration = Duration::from_millis(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const EXPIRY_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub fn list_reachable_replicas(records: &Records, branch: BranchId) -> Vec<ComputeId> {
    let Some(record) = records.assignments.get_record(&branch) else { return Vec::new() };
    let specs = record.iterate_replicas().map(|replica| &replica.spec);
    let is_reachable = |node| records.nodes.get_record(node).is_some_and(|node| node.is_reachable);
    specs.filter(|spec| is_reachable(&spec.node)).map(|spec| spec.id).collect()
}

/// Each replica's `xmin`, with its expiry. It outlasts a restart of the compute's server.
#[derive(Clone, Default)]
pub struct ReplicaHorizons(watch::Sender<HashMap<ComputeId, (u64, Instant)>>);

impl ReplicaHorizons {
    pub fn record_feedback(&self, replica: ComputeId, xmin: u64) {
        let now = Instant::now();
        self.0.send_modify(|horizons| {
            horizons.retain(|_, (_, expiry)| *expiry > now);
            horizons.insert(replica, (xmin, now + FEEDBACK_LIFETIME));
        });
    }

    fn find_oldest_xmin(&self) -> Option<u64> {
        self.0.borrow().values().filter(|(_, expiry)| *expiry > Instant::now()).map(|(xmin, _)| *xmin).min()
    }

    /// Call it before a new primary's first login, which can prune the catalogs. It needs a running `hold_on_server`.
    pub async fn wait_for_first_hold(&self, replicas: &[ComputeId], server: &SharedServer) {
        let mut changes = self.0.subscribe();
        let feedback = changes.wait_for(|horizons| replicas.iter().all(|replica| horizons.contains_key(replica)));
        timeout(FIRST_FEEDBACK_TIMEOUT, feedback).await.ok();
        let deadline = Instant::now() + FIRST_HOLD_TIMEOUT;
        while self.find_oldest_xmin().is_some() && !server.has_held_horizon() && Instant::now() < deadline {
            sleep(FIRST_HOLD_POLL_INTERVAL).await;
        }
    }

    /// It never returns, and does nothing while the branch has no replica.
    pub async fn hold_on_server(self, admin: Arc<AdminSessions>, server: Arc<SharedServer>) {
        let mut changes = self.0.subscribe();
        loop {
            while self.find_oldest_xmin().is_none() {
                server.set_has_replicas(false);
                changes.changed().await.expect("self is the sender");
            }
            server.set_has_replicas(true);
            if let Err(error) = self.send_horizons(&admin).await {
                tracing::debug!(%error, "the server does not hold its replicas' xmin");
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Returns when the last feedback has expired.
    async fn send_horizons(&self, admin: &AdminSessions) -> Result<()> {
        let mut changes = self.0.subscribe();
        let mut holder = admin.start_horizon_holder().await?;
        while let Some(xmin) = self.find_oldest_xmin() {
            holder.write_u32_le(xmin as u32).await?;
            timeout(EXPIRY_POLL_INTERVAL, changes.changed()).await.ok();
        }
        Ok(())
    }
}
