//! The control calls of route changes and swaps.
//!
//! A call changes its branch's [`SwapState`], signals the sessions, and waits until they report that generation.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use branchline_rpc::RpcRouter;
use branchline_rpc::calls::gateway::{
    AttachListeners, CancelQuery, CancelSwap, HoldConnections, HoldScope, PrepareSwap, ResumeConnections,
    ServerAddress, SwapReport, SyncRoute,
};
use branchline_types::{BranchId, Error, Result};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Gateway;
use crate::directory::Route;
use crate::registry::{Progress, SessionHandle};

/// How long a route change waits for open transactions. Requests behind a longer one are sent again if refused.
const ROUTE_DRAIN_TIMEOUT: Duration = Duration::from_millis(250);
const PREPARE_TIMEOUT: Duration = Duration::from_secs(10);
const ATTACH_TIMEOUT: Duration = Duration::from_secs(2);
const LONG_TRANSACTION_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A connection is held only for transactions at most this many times as long as its own usual ones.
const MAX_HOLD_RATIO: u32 = 8;

#[derive(Clone, Default)]
pub struct SwapState {
    /// Positive, and unique in the process.
    pub generation: u64,
    /// The hot standby, and the expiry of the backends on it.
    replacement: Option<(ServerAddress, Instant)>,
    /// The shortest usual transaction duration that is held, and the hold's expiry.
    hold: Option<(Duration, Instant)>,
}

impl SwapState {
    pub fn get_replacement(&self) -> Option<&ServerAddress> {
        self.replacement.as_ref().map(|(server, _)| server)
    }

    pub fn is_holding(&self, usual_duration: Duration) -> bool {
        self.hold.is_some_and(|(min_duration, _)| usual_duration >= min_duration)
    }

    pub fn is_holding_all(&self) -> bool {
        self.is_holding(Duration::ZERO)
    }
}

#[derive(Default)]
pub struct SwapTable {
    /// The last generation, and the branches that have a replacement or a hold.
    states: Mutex<(u64, HashMap<BranchId, SwapState>)>,
}

impl SwapTable {
    pub fn get_state(&self, branch: BranchId) -> SwapState {
        self.states.lock().1.get(&branch).cloned().unwrap_or_default()
    }
}

fn is_on_branch(progress: &Progress, branch: BranchId) -> bool {
    progress.target.as_ref().is_some_and(|target| target.branch == branch)
}

pub fn build_router(gateway: Arc<Gateway>) -> RpcRouter<Arc<Gateway>> {
    RpcRouter::new(gateway)
        .add_handler(Gateway::sync_route)
        .add_handler(Gateway::sync_drain)
        .add_handler(Gateway::prepare_swap)
        .add_handler(Gateway::hold_connections)
        .add_handler(Gateway::attach_listeners)
        .add_handler(Gateway::resume_connections)
        .add_handler(Gateway::cancel_swap)
        .add_handler(|gateway, CancelQuery { key }| async move { Ok(gateway.cancel_query(&key).await) })
}

impl Gateway {
    async fn sync_route(self: Arc<Self>, call: SyncRoute) -> Result<()> {
        let key = (call.database, call.endpoint);
        self.directory.wait_for_route_version(&key, call.min_version).await?;
        self.registry.signal_sessions(call.database);
        let route = Route::Endpoint(key);
        let is_pending = |handle: &SessionHandle, progress: &Progress| {
            let endpoint = progress.target.as_ref().and_then(|target| target.endpoint.as_ref());
            handle.route == route && endpoint.is_some_and(|endpoint| endpoint.version < call.min_version)
        };
        self.registry.wait_for_sessions(call.database, Instant::now() + ROUTE_DRAIN_TIMEOUT, is_pending).await;
        Ok(())
    }

    /// Applies `update`, and returns the generation. It is a new one if `update` returns true.
    fn update_swap(&self, branch: BranchId, update: impl FnOnce(&mut SwapState) -> bool) -> u64 {
        let (last_generation, states) = &mut *self.swaps.states.lock();
        let mut state = states.remove(&branch).unwrap_or_default();
        if update(&mut state) {
            *last_generation += 1;
            state.generation = *last_generation;
            self.registry.signal_sessions(branch.get_database());
        }
        let generation = state.generation;
        if state.replacement.is_some() || state.hold.is_some() {
            states.insert(branch, state);
        }
        generation
    }

    /// Returns the time after `duration`, at which a task removes whatever has expired in the branch's swap state.
    fn schedule_expiry(self: &Arc<Self>, branch: BranchId, duration: Duration) -> Instant {
        let (gateway, expiry) = (self.clone(), Instant::now() + duration);
        tokio::spawn(async move {
            sleep_until(expiry).await;
            gateway.update_swap(branch, |state| {
                let is_hold_expired = state.hold.take_if(|(_, end)| *end <= expiry).is_some();
                if is_hold_expired {
                    tracing::warn!(%branch, "a hold of connections expired before its swap ended it");
                    gateway.metrics.expired_holds.inc();
                }
                state.replacement.take_if(|(_, end)| *end <= expiry).is_some() || is_hold_expired
            });
        });
        expiry
    }

    fn list_branch_sessions(&self, branch: BranchId) -> Vec<Arc<SessionHandle>> {
        let mut sessions = self.registry.list_sessions(branch.get_database());
        sessions.retain(|handle| is_on_branch(&handle.progress.lock(), branch));
        sessions
    }

    fn build_report(&self, branch: BranchId, blockers: &[Arc<SessionHandle>]) -> SwapReport {
        let describe_blocker = |handle: &Arc<SessionHandle>| {
            handle.build_report(match handle.times.get_open_duration() {
                Some(duration) => format!("its transaction has been open for {duration:.1?}"),
                None => "its state is being read or restored".to_owned(),
            })
        };
        let mut report = SwapReport { blockers: blockers.iter().map(describe_blocker).collect(), ..Default::default() };
        for handle in self.list_branch_sessions(branch) {
            let Progress { is_listening, obstacle, login_refusal, .. } = handle.progress.lock().clone();
            report.connection_count += 1;
            report.listener_count += usize::from(is_listening);
            report.unmovable.extend(obstacle.or(login_refusal).map(|reason| handle.build_report(reason)));
        }
        report
    }

    async fn prepare_swap(self: Arc<Self>, call: PrepareSwap) -> Result<SwapReport> {
        let PrepareSwap { branch, replacement, expires_after } = call;
        let expiry = self.schedule_expiry(branch, expires_after);
        let generation = self.update_swap(branch, |state| {
            state.replacement = Some((replacement, expiry));
            true
        });
        let is_pending = |_: &SessionHandle, progress: &Progress| {
            is_on_branch(progress, branch)
                && (progress.completed_generation < generation || progress.preparation_count > 0)
        };
        let deadline = Instant::now() + PREPARE_TIMEOUT;
        let blockers = self.registry.wait_for_sessions(branch.get_database(), deadline, is_pending).await;
        Ok(self.build_report(branch, &blockers))
    }

    fn start_hold(&self, branch: BranchId, min_duration: Duration, expiry: Instant) -> u64 {
        self.update_swap(branch, |state| {
            state.hold = Some((min_duration, expiry));
            true
        })
    }

    async fn hold_connections(self: Arc<Self>, call: HoldConnections) -> Result<SwapReport> {
        let (branch, deadline) = (call.branch, Instant::now() + call.timeout.min(call.expires_after));
        let expiry = self.schedule_expiry(branch, call.expires_after);
        let blockers = match call.scope {
            HoldScope::LongTransactions => {
                self.start_hold(branch, Duration::MAX, expiry);
                self.drain_long_transactions(&call, deadline, expiry).await
            }
            HoldScope::All => {
                let generation = self.start_hold(branch, Duration::ZERO, expiry);
                let is_pending = |_: &SessionHandle, progress: &Progress| {
                    is_on_branch(progress, branch) && progress.completed_generation < generation
                };
                self.registry.wait_for_sessions(branch.get_database(), deadline, is_pending).await
            }
        };
        Ok(self.build_report(branch, &blockers))
    }

    /// Holds the slowest connections first, and lowers the threshold as their transactions end. Under overload every
    /// transaction can exceed the budget, and holding all of them behind the longest would stall the branch.
    async fn drain_long_transactions(
        &self,
        call: &HoldConnections,
        deadline: Instant,
        expiry: Instant,
    ) -> Vec<Arc<SessionHandle>> {
        loop {
            let (mut blockers, mut longest) = (self.list_branch_sessions(call.branch), Duration::ZERO);
            blockers.retain(|handle| {
                let open_duration = handle.times.get_open_duration().filter(|_| !handle.is_replication);
                let expected = open_duration.map_or(Duration::ZERO, |open| open.max(handle.times.get_usual_duration()));
                longest = longest.max(expected);
                expected > call.pause_budget
            });
            let threshold = call.pause_budget.max(longest / MAX_HOLD_RATIO);
            self.update_swap(call.branch, |state| match &mut state.hold {
                // Changes within a factor of two are not worth waking every session.
                Some((current, end)) if *end == expiry && (threshold < *current / 2 || threshold / 2 > *current) => {
                    *current = threshold;
                    true
                }
                _ => false,
            });
            if blockers.is_empty() || Instant::now() >= deadline {
                return blockers;
            }
            sleep(LONG_TRANSACTION_POLL_INTERVAL).await;
        }
    }

    async fn attach_listeners(self: Arc<Self>, AttachListeners { branch, server }: AttachListeners) -> Result<()> {
        self.directory.record_promotion(branch, server.clone());
        self.registry.signal_sessions(branch.get_database());
        let is_pending = |_: &SessionHandle, Progress { is_listening, target, .. }: &Progress| {
            *is_listening && target.as_ref().is_none_or(|target| target.branch == branch && target.server != server)
        };
        let deadline = Instant::now() + ATTACH_TIMEOUT;
        match self.registry.wait_for_sessions(branch.get_database(), deadline, is_pending).await.len() {
            0 => Ok(()),
            count => Err(Error::unavailable(format!("{count} listeners did not move within {ATTACH_TIMEOUT:?}"))),
        }
    }

    async fn resume_connections(self: Arc<Self>, call: ResumeConnections) -> Result<()> {
        // Sessions read the swap state before the target, so none sees the hold's end without the new server.
        if let Some(server) = &call.server {
            self.directory.record_promotion(call.branch, server.clone());
        }
        self.update_swap(call.branch, |state| {
            state.hold = None;
            state.replacement.take_if(|_| call.server.is_some());
            true
        });
        Ok(())
    }

    async fn cancel_swap(self: Arc<Self>, call: CancelSwap) -> Result<()> {
        self.update_swap(call.branch, |state| {
            *state = SwapState::default();
            true
        });
        Ok(())
    }
}
