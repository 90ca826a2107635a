//! Reports since when a server has had no client.

use std::time::Duration;

use branchline_types::Timestamp;
use tokio::time::sleep;

use crate::postmaster::list_child_pids;
use crate::server::Server;
use crate::status::StatusPublisher;

const POLL_INTERVAL: Duration = Duration::from_secs(5);
/// Each probe forks a backend, and a host can have hundreds of idle servers. They are probed once in this many polls.
pub const IDLE_POLLS_PER_PROBE: u32 = 12;

/// It never returns.
pub async fn report_idleness(server: &Server, status: &StatusPublisher) {
    let mut idle_since = None;
    let mut child_pids = Vec::new();
    let mut unchanged_poll_count = 0;
    loop {
        sleep(POLL_INTERVAL).await;
        let previous_pids = std::mem::replace(&mut child_pids, list_child_pids(server.postmaster.get_pid()));
        let is_unchanged = idle_since.is_some() && !child_pids.is_empty() && child_pids == previous_pids;
        unchanged_poll_count = if is_unchanged { unchanged_poll_count + 1 } else { 0 };
        // A new client needs a new process. The first query can miss one that is still logging in.
        let needs_query = unchanged_poll_count <= 1 || unchanged_poll_count % IDLE_POLLS_PER_PROBE == 0;
        // A stopped branch archives nothing.
        let is_idle = !server.admin.take_new_client_flag()
            && !server.wal_service.get_archive_queue().has_backlog()
            && (!needs_query || server.admin.has_clients().await == Ok(false));
        idle_since = is_idle.then(|| idle_since.unwrap_or_else(Timestamp::now));
        status.set_idle_since(idle_since);
    }
}
