//! The control calls of route changes and swaps.
//!
//! A call changes its branch's [`SwapState`], signals the sessions, and waits until they report that generation.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use branchline_rpc::RpcRouter;
use branchline_rpc::calls::gateway::{
    AttachListeners, CancelQuery, CancelSwap, ConnectionReport, PREPARE_TIMEOUT, PacePreparations, PrepareRoute,
    PrepareSwap, ResumeConnections, ServerAddress, SwapReport, SyncRoute, TerminatedBackends, TransferReaderLocks,
    WaitForBackends,
};
use branchline_session_protocol::RelationLock;
use branchline_types::{BranchId, Result};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::Gateway;
use crate::client_impact::SharedImpact;
use crate::directory::{LOOKUP_TIMEOUT, Route, Target};
use crate::hold::{Hold, MAX_LISTED_BLOCKERS};
use crate::local::forward_call;
use crate::preparation_queue::PreparationQueue;
use crate::registry::{Progress, SessionHandle};

/// How long a route change waits for open transactions. Requests behind a longer one are sent again if refused.
pub const ROUTE_DRAIN_TIMEOUT: Duration = Duration::from_millis(250);
pub const ATTACH_TIMEOUT: Duration = Duration::from_secs(2);
/// An urgent route change waits for one backend in this many, so that the endpoint keeps answering.
const URGENT_READY_DIVISOR: usize = 16;

/// A branch's hot standby.
#[derive(Clone)]
pub struct Replacement {
    pub server: ServerAddress,
    pub previous_server: Option<ServerAddress>,
    /// The spare backends must have the state that their sessions had at this time, or a later one.
    pub preparation_time: Instant,
    /// When the spare backends close.
    pub expiry: Instant,
    pub queue: Arc<PreparationQueue>,
    pub impact: SharedImpact,
}

#[derive(Clone, Default)]
pub struct SwapState {
    /// Positive, and unique in the process.
    pub generation: u64,
    pub replacement: Option<Replacement>,
    /// With its expiry.
    pub next_route: Option<(Arc<PrepareRoute>, Instant)>,
    /// With its expiry.
    pub hold: Option<(Arc<Hold>, Instant)>,
}

#[derive(Default)]
pub struct SwapTable {
    /// The last generation, and the branches that have a replacement, a next route or a hold.
    states: Mutex<(u64, HashMap<BranchId, SwapState>)>,
}

impl SwapTable {
    /// A session on a replica takes no part in its branch's swaps.
    pub fn get_session_state(&self, target: &Target) -> SwapState {
        if target.is_replica { SwapState::default() } else { self.get_state(target.branch) }
    }

    pub fn get_state(&self, branch: BranchId) -> SwapState {
        self.states.lock().1.get(&branch).cloned().unwrap_or_default()
    }
}

pub fn build_router(gateway: Arc<Gateway>) -> RpcRouter<Arc<Gateway>> {
    RpcRouter::new(gateway)
        .add_handler(|gateway, call| forward_call(gateway, call, Gateway::prepare_route))
        .add_handler(|gateway, call| forward_call(gateway, call, Gateway::sync_route))
        .add_handler(|gateway, call| forward_call(gateway, call, Gateway::wait_for_final_types))
        .add_handler(Gateway::sync_drain)
        .add_handler(|gateway, call| async move {
            if let Some(cluster) = gateway.upstream.find_cluster() {
                cluster.sync_branch_name(call).await?;
            }
            Ok(())
        })
        .add_handler(Gateway::list_draining_connections)
        .add_handler(|gateway, call| forward_call(gateway, call, Gateway::prepare_swap))
        .add_handler(|gateway, call| forward_call(gateway, call, Gateway::pace_preparations))
        .add_handler(|gateway, call| forward_call(gateway, call, Gateway::wait_for_backends))
        .add_handler(|gateway, call| forward_call(gateway, call, Gateway::get_client_impact))
        .add_handler(|gateway, call| forward_call(gateway, call, Gateway::hold_connections))
        .add_handler(|gateway, call| forward_call(gateway, call, Gateway::attach_listeners))
        .add_handler(|gateway, call| forward_call(gateway, call, Gateway::resume_connections))
        .add_handler(|gateway, call| forward_call(gateway, call, Gateway::transfer_reader_locks))
        .add_handler(|gateway, call| forward_call(gateway, call, Gateway::cancel_swap))
        .add_handler(|gateway, CancelQuery { key }| async move { Ok(gateway.cancel_query(&key).await) })
}

fn is_preparing(progress: &Progress, branch: BranchId, generation: u64) -> bool {
    progress.is_on_branch(branch) && (progress.completed_generation < generation || progress.preparation_count > 0)
}

impl Gateway {
    async fn prepare_route(self: Arc<Self>, call: PrepareRoute) -> Result<()> {
        let PrepareRoute { current_branch: branch, is_urgent, .. } = call;
        let route = Route::Endpoint((branch.get_database(), call.endpoint.clone()));
        let expiry = self.schedule_expiry(branch, PREPARE_TIMEOUT);
        let generation = self.update_swap(branch, |state| {
            state.next_route = Some((Arc::new(call), expiry));
            true
        });
        let mut sessions = self.list_branch_sessions(branch);
        sessions.retain(|handle| *handle.route == route);
        let ready_count = if is_urgent { sessions.len().div_ceil(URGENT_READY_DIVISOR) } else { sessions.len() };
        let max_pending_count = sessions.len() - ready_count;
        let is_pending = |_: &SessionHandle, progress: &Progress| is_preparing(progress, branch, generation);
        self.registry.wait_for_pending_count(sessions, max_pending_count, expiry, is_pending).await;
        Ok(())
    }

    async fn sync_route(self: Arc<Self>, call: SyncRoute) -> Result<()> {
        let key = (call.database, call.endpoint);
        self.directory.wait_for_route_version(&key, call.min_version, LOOKUP_TIMEOUT).await?;
        self.registry.signal_sessions(call.database);
        let route = Route::Endpoint(key);
        let is_pending = |handle: &SessionHandle, progress: &Progress| {
            let endpoint = progress.target.as_ref().and_then(|target| target.endpoint.as_ref());
            *handle.route == route && endpoint.is_some_and(|endpoint| endpoint.version < call.min_version)
        };
        self.registry.wait_for_sessions(call.database, Instant::now() + ROUTE_DRAIN_TIMEOUT, is_pending).await;
        Ok(())
    }

    /// Applies `update`, and returns the generation. It is a new one if `update` returns true.
    pub(crate) fn update_swap(&self, branch: BranchId, update: impl FnOnce(&mut SwapState) -> bool) -> u64 {
        let (last_generation, states) = &mut *self.swaps.states.lock();
        let mut state = states.remove(&branch).unwrap_or_default();
        if update(&mut state) {
            *last_generation += 1;
            state.generation = *last_generation;
            self.registry.signal_sessions(branch.get_database());
        }
        let generation = state.generation;
        if state.replacement.is_some() || state.next_route.is_some() || state.hold.is_some() {
            states.insert(branch, state);
        }
        generation
    }

    /// Returns the time after `duration`, at which a task removes whatever has expired in the branch's swap state.
    pub(crate) fn schedule_expiry(self: &Arc<Self>, branch: BranchId, duration: Duration) -> Instant {
        let gateway = self.clone();
        let expiry = Instant::now() + duration;
        tokio::spawn(async move {
            sleep_until(expiry).await;
            gateway.update_swap(branch, |state| {
                let is_hold_expired = state.hold.take_if(|(_, end)| *end <= expiry).is_some();
                if is_hold_expired {
                    tracing::warn!(%branch, "a hold of connections expired before its swap ended it");
                    gateway.metrics.expired_holds.inc();
                }
                let is_route_expired = state.next_route.take_if(|(_, end)| *end <= expiry).is_some();
                state.replacement.take_if(|replacement| replacement.expiry <= expiry).is_some()
                    || is_route_expired
                    || is_hold_expired
            });
        });
        expiry
    }

    pub(crate) fn list_branch_sessions(&self, branch: BranchId) -> Vec<Arc<SessionHandle>> {
        let mut sessions = self.registry.list_sessions(branch.get_database());
        sessions.retain(|handle| handle.progress.lock().is_on_branch(branch));
        sessions
    }

    async fn prepare_swap(self: Arc<Self>, call: PrepareSwap) -> Result<SwapReport> {
        let PrepareSwap { branch, replacement, expires_after } = call;
        let previous_server = self.directory.find_server(branch);
        let expiry = self.schedule_expiry(branch, expires_after);
        let impact = self.impacts.open_entry(replacement.compute, expiry);
        let generation = self.update_swap(branch, |state| {
            let now = Instant::now();
            let (preparation_time, queue) = match state.replacement.take().filter(|known| known.server == replacement) {
                // An update would queue the refused preparations again, and the queue might then never empty.
                Some(known) if known.queue.get_queued_count() > 0 => (known.preparation_time, known.queue),
                Some(known) => (now, known.queue),
                None => (now, Arc::new(PreparationQueue::new(now))),
            };
            state.replacement =
                Some(Replacement { server: replacement, previous_server, preparation_time, expiry, queue, impact });
            true
        });
        let mut report = self.report_unprepared(branch, generation, PREPARE_TIMEOUT).await;
        self.list_branch_sessions(branch).iter().for_each(|handle| handle.add_to_report(&mut report));
        Ok(report)
    }

    async fn pace_preparations(self: Arc<Self>, call: PacePreparations) -> Result<()> {
        if let Some(replacement) = self.swaps.get_state(call.branch).replacement {
            replacement.queue.adjust_concurrency(call.cpu_utilization);
        }
        Ok(())
    }

    async fn wait_for_backends(self: Arc<Self>, call: WaitForBackends) -> Result<SwapReport> {
        Ok(self.report_unprepared(call.branch, 0, call.timeout).await)
    }

    /// Waits until the current sessions have seen `generation` and have their backends, and reports the others at `timeout`.
    async fn report_unprepared(&self, branch: BranchId, generation: u64, timeout: Duration) -> SwapReport {
        let is_pending = |_: &SessionHandle, progress: &Progress| {
            // A reader can still be on the server of an earlier swap.
            is_preparing(progress, branch, generation)
                && !progress.target.as_ref().is_some_and(|target| self.is_replaced(target))
        };
        let deadline = Instant::now() + timeout;
        let mut sessions = self.registry.wait_for_sessions(branch.get_database(), deadline, is_pending).await;
        // The drain waits for a session that does not see the swap, as for an open transaction.
        sessions.retain(|handle| handle.progress.lock().preparation_count > 0);
        let queued_count = self.swaps.get_state(branch).replacement.map_or(0, |known| known.queue.get_queued_count());
        let build_report = |handle: &Arc<SessionHandle>| {
            let reason = handle.progress.lock().preparation_delay.clone();
            Some(handle.build_report(reason?))
        };
        SwapReport {
            unprepared_count: sessions.len(),
            queued_count: queued_count.min(sessions.len()),
            unprepared: sessions.iter().filter_map(build_report).take(MAX_LISTED_BLOCKERS).collect(),
            ..Default::default()
        }
    }

    /// Ignores a call that arrives after its swap has ended, because the promotion may have failed.
    fn follow_promotion(&self, branch: BranchId, server: &ServerAddress) {
        let state = self.swaps.get_state(branch);
        let is_current = match state.replacement {
            Some(replacement) => {
                replacement.server == *server && replacement.previous_server == self.directory.find_server(branch)
            }
            None => state.hold.is_some_and(|(_, expiry)| expiry > Instant::now()),
        };
        if is_current {
            self.directory.record_promotion(branch, server.clone());
        }
    }

    /// Must precede `follow_promotion`.
    fn record_terminations(&self, branch: BranchId, terminated: Option<TerminatedBackends>) {
        let Some(TerminatedBackends { compute, pids }) = terminated.filter(|list| !list.pids.is_empty()) else {
            return;
        };
        let pids = HashSet::<i32>::from_iter(pids);
        for handle in self.list_branch_sessions(branch) {
            let mut progress = handle.progress.lock();
            progress.is_terminated |= progress.target.as_ref().is_some_and(|target| target.server.compute == compute)
                && pids.contains(&progress.cancel_target.get_pid());
        }
    }

    async fn attach_listeners(self: Arc<Self>, call: AttachListeners) -> Result<Vec<ConnectionReport>> {
        let AttachListeners { branch, server, terminated } = call;
        self.record_terminations(branch, terminated);
        // The swap has listed the others already.
        let is_movable = |progress: &Progress| progress.blocking_reason.is_none() && progress.login_refusal.is_none();
        let mut listeners = self.list_branch_sessions(branch);
        listeners.retain(|handle| {
            let progress = handle.progress.lock();
            progress.is_listening && is_movable(&progress)
        });
        let reason = "it could miss notifications";
        let reports: Vec<_> = listeners.iter().map(|handle| handle.build_report(reason.to_owned())).collect();
        self.follow_promotion(branch, &server);
        self.registry.signal_sessions(branch.get_database());
        let is_pending = |_: &SessionHandle, Progress { is_listening, target, .. }: &Progress| {
            *is_listening && target.as_ref().is_none_or(|target| target.branch == branch && target.server != server)
        };
        let deadline = Instant::now() + ATTACH_TIMEOUT;
        self.registry.wait_for_sessions(branch.get_database(), deadline, is_pending).await;
        let has_ended = |handle: &SessionHandle| {
            let progress = handle.progress.lock();
            progress.has_failed || is_pending(handle, &progress)
        };
        Ok(listeners.iter().zip(reports).filter(|(handle, _)| has_ended(handle)).map(|(_, report)| report).collect())
    }

    async fn resume_connections(self: Arc<Self>, call: ResumeConnections) -> Result<()> {
        self.record_terminations(call.branch, call.terminated);
        // Sessions read the swap state before the target, so none sees the hold's end without the new server.
        if let Some(server) = &call.server {
            self.follow_promotion(call.branch, server);
        }
        self.update_swap(call.branch, |state| {
            state.hold = None;
            state.replacement.take_if(|_| call.server.is_some());
            true
        });
        Ok(())
    }

    async fn transfer_reader_locks(self: Arc<Self>, call: TransferReaderLocks) -> Result<()> {
        for handle in self.list_branch_sessions(call.branch) {
            let mut progress = handle.progress.lock();
            if progress.target.as_ref().is_some_and(|target| target.server.compute == call.previous_compute) {
                let pid = progress.cancel_target.get_pid();
                let locks = call.locks.iter().filter(|lock| lock.pid == pid);
                progress.reader_locks =
                    Some(locks.map(|lock| RelationLock { database: lock.database, relation: lock.relation }).collect());
                handle.signal.raise_signal();
            }
        }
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
