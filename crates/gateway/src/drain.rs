//! Empties a gateway whose node record is marked as draining.
//!
//! New logins get SQLSTATE 57P03, on which libpq tries the URI's next host. The port stays open, because the remaining
//! connections send their cancel requests to it. Those connections end one at a time, each between two transactions.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use branchline_rpc::calls::gateway::{ConnectionReport, ListDrainingConnections, SyncDrain};
use branchline_types::{Error, Result};
use tokio::time::{interval, sleep, timeout};

use crate::Gateway;
use crate::protocol::{SqlError, SqlResult, sqlstate};
use crate::registry::SessionHandle;

/// Longer than a login, so that a pool lacks one connection at a time, and the server starts one backend at a time.
const MAX_EVICTION_INTERVAL: Duration = Duration::from_millis(50);
/// The interval shrinks until all connections fit in this time.
pub const MAX_EVICTION_DURATION: Duration = Duration::from_secs(30);
const SYNC_TIMEOUT: Duration = Duration::from_secs(2);

/// Counts the clients that a drain waits for, from their startup packet until they have received their last message.
#[derive(Default)]
pub struct ClientCount(AtomicUsize);

pub struct AdmittedClient<'a>(&'a ClientCount);

impl Drop for AdmittedClient<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Ordering::SeqCst);
    }
}

pub fn build_eviction_error() -> SqlError {
    SqlError::create_fatal(sqlstate::ADMIN_SHUTDOWN, "terminating connection: its gateway is draining; connect again")
}

impl Gateway {
    pub(crate) fn admit_client(&self) -> SqlResult<AdmittedClient<'_>> {
        // `sync_drain` reads in the opposite order, so it counts every client that this check admits.
        self.client_count.0.fetch_add(1, Ordering::SeqCst);
        let client = AdmittedClient(&self.client_count);
        if self.upstream.is_draining() {
            let message = "the gateway is draining; connect to another gateway";
            return Err(SqlError::create_fatal(sqlstate::CANNOT_CONNECT_NOW, message));
        }
        Ok(client)
    }

    pub(crate) async fn sync_drain(self: Arc<Self>, SyncDrain { is_draining }: SyncDrain) -> Result<usize> {
        let build_error = |_| Error::unavailable(format!("the gateway has not cached is_draining={is_draining}"));
        timeout(SYNC_TIMEOUT, self.upstream.wait_for_drain_state(is_draining)).await.map_err(build_error)?;
        Ok(self.client_count.0.load(Ordering::SeqCst))
    }

    pub(crate) async fn list_draining_connections(
        self: Arc<Self>,
        _: ListDrainingConnections,
    ) -> Result<Vec<ConnectionReport>> {
        let mut sessions = self.registry.list_all_sessions();
        sessions.sort_by_cached_key(|handle| (!handle.is_evicted(), handle.client_address));
        let build_report = |handle: &Arc<SessionHandle>| {
            let reason =
                if handle.is_evicted() { "its transaction or query has not ended" } else { "it is queued for closing" };
            handle.build_report(reason.to_owned())
        };
        Ok(sessions.iter().map(build_report).collect())
    }

    /// The session must end at its next transaction boundary. An undrain takes effect before the marks are cleared.
    pub(crate) fn must_evict(&self, handle: &SessionHandle) -> bool {
        handle.is_evicted() && self.upstream.is_draining()
    }

    /// It never returns.
    pub(crate) async fn follow_drain_state(&self) {
        loop {
            self.upstream.wait_for_drain_state(true).await;
            tokio::select! {
                () = self.evict_sessions() => {}
                () = self.upstream.wait_for_drain_state(false) => {}
            }
            self.registry.list_all_sessions().iter().for_each(|handle| handle.set_evicted(false));
        }
    }

    /// It never returns, because a client that was admitted before the drain can register its session later.
    async fn evict_sessions(&self) {
        loop {
            let mut sessions = self.registry.list_all_sessions();
            sessions.retain(|handle| !handle.is_evicted());
            let session_count = sessions.len().max(1) as u32;
            let mut ticks = interval(MAX_EVICTION_INTERVAL.min(MAX_EVICTION_DURATION / session_count));
            for handle in sessions {
                ticks.tick().await;
                handle.set_evicted(true);
                self.metrics.evicted_connections.inc();
            }
            sleep(MAX_EVICTION_INTERVAL).await;
        }
    }
}
