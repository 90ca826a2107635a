//! Checks that a replacement can take over at once. `Unavailable` describes what it still lacks.

use std::time::Duration;

use branchline_compute_shared::{FLUSH_WAL_SQL, IGNORE_SIGNALS_SQL};
use branchline_rpc::RpcClient;
use branchline_rpc::calls::agent::{AttemptSwitch, GetStandbyStatus, StandbyStatus};
use branchline_rpc::calls::gateway::{ConnectionReport, ServerAddress};
use branchline_rpc::calls::swap_timeouts::{CALL_TIMEOUT, HOLD_LIFETIME};
use branchline_types::{Error, Result};
use tokio::time::{Instant, sleep, timeout};

use super::locks::{LockWaits, sample_lock_waits};
use super::processes::Processes;
use crate::admin::convert_sql_error;
use crate::pending_settings::list_pending_settings;
use crate::primary::Primary;
use crate::server::Server;
use crate::settings::Settings;
use crate::slots;
use crate::state_limits::LoweredLimits;
use crate::unlogged::{Destination, UnloggedCopy};

/// The pause includes the rest of replay, so the replacement must reach the log's head this quickly, apart from the
/// round trips in which the WAL reaches it and its pages load.
const MAX_REPLAY_TIME: Duration = Duration::from_millis(15);
const MAX_CATCH_UP_ROUND_TRIPS: u32 = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// An attempt reports the replacement's progress after this time.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
/// A promotion resets each one. If it times out, the old server restarts and empties them all.
const MAX_UNLOGGED_RELATION_COUNT: usize = 10_000;

pub struct Replacement<'a> {
    pub rpc: &'a RpcClient,
    pub primary: &'a Primary,
    pub call: &'a AttemptSwitch,
}

pub struct Readiness<'a> {
    pub lowered_limits: LoweredLimits,
    /// On the primary.
    pub lock_waits: LockWaits,
    pub direct_connections: Vec<ConnectionReport>,
    /// On the primary, for its last flush.
    pub session: tokio_postgres::Client,
    pub unlogged_copy: UnloggedCopy<'a>,
}

/// `call_time` includes the status's `catch_up_time`.
fn check_status(status: StandbyStatus, call_time: Duration) -> Result<StandbyStatus> {
    let lag = format!("replay is {} kB behind", status.lag_bytes >> 10);
    let is_current = |time| time <= MAX_REPLAY_TIME + call_time.saturating_sub(time) * MAX_CATCH_UP_ROUND_TRIPS;
    Err(Error::unavailable(if !status.warming.is_complete {
        let loaded = status.warming.loaded_page_count;
        let total = status.warming.total_page_count;
        format!("the replacement has loaded {loaded} of {total} hot pages, and its {lag}")
    } else if status.is_allocating_memory {
        format!("the replacement is allocating its shared buffers, and its {lag}")
    } else if !status.catch_up_time.is_some_and(is_current) {
        format!("the replacement's {lag}")
    } else {
        return Ok(status);
    }))
}

pub async fn check_unlogged_count(server: &Server, is_forced: bool) -> Result<()> {
    let unlogged_count = server.count_unlogged_relations().await?;
    if unlogged_count > MAX_UNLOGGED_RELATION_COUNT && !is_forced {
        return Err(Error::refused(format!(
            "the branch has {unlogged_count} unlogged tables, indexes and sequences, and a swap can lose their rows if \
                there are over {MAX_UNLOGGED_RELATION_COUNT}; drop some, make them logged, or pass --force"
        )));
    }
    Ok(())
}

/// Only a requested swap may apply a setting that needs a restart.
async fn check_pending_settings(server: &Server) -> Result<()> {
    let listing = async { list_pending_settings(&server.admin.open_session().await?).await };
    let settings = timeout(CALL_TIMEOUT, listing).await.map_err(Error::unavailable)??;
    let names: Vec<_> = settings.into_iter().map(|setting| setting.name).collect();
    if names.is_empty() {
        return Ok(());
    }
    Err(Error::refused(format!("the server stays, because a swap would change {}", names.join(", "))))
}

impl<'a> Replacement<'a> {
    pub async fn find_ready_server(&self) -> Result<ServerAddress> {
        let StandbyStatus { address, pid, mut missing_settings, .. } = self.wait_for_standby(PROGRESS_INTERVAL).await?;
        missing_settings.retain(|name| !self.primary.server.ignored_settings.contains(name));
        if !missing_settings.is_empty() && !self.call.is_forced {
            return Err(Error::refused(format!(
                "the replacement could start only without {}; see `branchline logs`, correct its host or the setting, or \
                pass --force",
                missing_settings.join(", ")
            )));
        }
        check_unlogged_count(&self.primary.server, self.call.is_forced).await?;
        if self.call.keeps_connections {
            check_pending_settings(&self.primary.server).await?;
        }
        let server = ServerAddress { compute: self.call.replacement, address, pid };
        self.copy_unlogged_relations(&server).await?;
        Ok(server)
    }

    pub async fn check_readiness(&self, server: &ServerAddress) -> Result<Readiness<'a>> {
        let admin = &self.primary.server.admin;
        slots::prepare_switch(admin).await?;
        let (status, session) = tokio::try_join!(self.wait_for_standby(HOLD_LIFETIME / 2), admin.open_session())?;
        if status.pid != server.pid {
            return Err(Error::unavailable("the replacement has restarted"));
        }
        let unlogged_copy = self.copy_unlogged_relations(server).await?;
        let lowered_limits = timeout(CALL_TIMEOUT, LoweredLimits::find_limits(&session, &status.capacities)).await;
        let lowered_limits = lowered_limits.map_err(Error::unavailable)?.map_err(Error::unavailable)?;
        let processes = Processes { session: &session, shared: &self.primary.server.shared };
        let direct_connections = processes.list_direct_connections(CALL_TIMEOUT).await?;
        let lock_waits = sample_lock_waits(&session).await?;
        Ok(Readiness { lowered_limits, lock_waits, direct_connections, session, unlogged_copy })
    }

    /// The last check, in the pause and under its commit hold. After the handover, any failure restarts the old server. Returns
    /// the ID of the replacement's log writer, which each status call can renew.
    pub async fn confirm_readiness(
        &self,
        server: &ServerAddress,
        limits: &LoweredLimits,
        session: &tokio_postgres::Client,
        get_settings: impl Fn() -> Option<Settings>,
    ) -> Result<u64> {
        let get_status = async {
            if !limits.is_empty() {
                limits.check_use(session).await?;
            }
            // Replay of the last transactions can wait for a page server, or exceed a lowered limit.
            // The session's next flush follows the release, where its failure would restart the server.
            session
                .batch_execute(&format!("{IGNORE_SIGNALS_SQL}; {FLUSH_WAL_SQL}"))
                .await
                .map_err(convert_sql_error)?;
            let head_lsn = self.primary.writer.get_committed_position().lsn;
            let request = GetStandbyStatus { compute: self.call.replacement, head_lsn };
            loop {
                let status = self.rpc.send_call(&self.call.replacement_address, &request, CALL_TIMEOUT / 2).await?;
                if status.catch_up_time.is_some() {
                    return Ok::<_, Error>(status);
                }
            }
        };
        let status = timeout(CALL_TIMEOUT / 2, get_status).await;
        let status =
            status.map_err(|_| Error::unavailable("the replacement did not confirm its readiness in time"))??;
        if status.pid != server.pid {
            return Err(Error::unavailable("the replacement has restarted"));
        }
        // Its host can learn of an update later than this one, whose clients have seen it.
        if status.settings.zip(get_settings()).is_some_and(|(own, current)| own != current) {
            return Err(Error::unavailable("the replacement lacks the database's current settings"));
        }
        Ok(status.writer_id)
    }

    /// Returns once the replacement is warm and current.
    async fn wait_for_standby(&self, timeout: Duration) -> Result<StandbyStatus> {
        let deadline = Instant::now() + timeout;
        loop {
            let head_lsn = self.primary.writer.get_committed_position().lsn;
            let request = GetStandbyStatus { compute: self.call.replacement, head_lsn };
            let start_time = Instant::now();
            let status = self.rpc.send_call(&self.call.replacement_address, &request, CALL_TIMEOUT).await;
            match status.and_then(|status| check_status(status, start_time.elapsed())) {
                Err(error) if error.is_retryable() && Instant::now() < deadline => sleep(POLL_INTERVAL).await,
                result => return result,
            }
        }
    }

    async fn copy_unlogged_relations(&self, server: &ServerAddress) -> Result<UnloggedCopy<'a>> {
        let destination =
            Destination { address: self.call.replacement_address.clone(), compute: server.compute, pid: server.pid };
        self.primary.server.unlogged.copy_ahead(self.rpc, destination).await
    }
}
