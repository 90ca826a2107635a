//! The open sessions, and what each shares with control calls and cancel requests.

use std::collections::HashMap;
use std::future::poll_fn;
use std::hash::Hash;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};

use branchline_rpc::calls::gateway::{ConnectionReport, SwapReport};
use branchline_session_protocol::{BlockingReason, RelationLock, SessionState};
use branchline_types::{BranchId, DatabaseId};
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::activity::{Activity, SharedDurations};
use crate::backend::CancelTarget;
use crate::directory::{SessionRoute, Target};

/// Tells one session to read its target and its swap state again. Unlike a channel, it costs a poll no lock.
#[derive(Default)]
pub struct Signal {
    is_raised: AtomicBool,
    waker: AtomicWaker,
}

impl Signal {
    pub fn raise_signal(&self) {
        self.is_raised.store(true, Ordering::SeqCst);
        self.waker.wake();
    }

    pub fn poll_signal(&self, context: &mut Context<'_>) -> Poll<()> {
        self.waker.register(context.waker());
        let is_raised = self.is_raised.load(Ordering::SeqCst) && self.is_raised.swap(false, Ordering::SeqCst);
        if is_raised { Poll::Ready(()) } else { Poll::Pending }
    }

    pub async fn wait_until(&self, is_done: impl Fn() -> bool) {
        while !is_done() {
            poll_fn(|context| self.poll_signal(context)).await;
        }
    }
}

#[derive(Clone, Default)]
pub struct Progress {
    /// `None` while the session is between servers. It reads the swap state again after it sets a target.
    pub target: Option<Target>,
    pub cancel_target: CancelTarget,
    /// The session has done what this generation of its branch's swap state asks.
    pub completed_generation: u64,
    /// The number of running tasks that prepare the session's next backend.
    pub preparation_count: usize,
    /// Why a preparation that has started does not end.
    pub preparation_delay: Option<String>,
    pub is_listening: bool,
    pub blocking_reason: Option<BlockingReason>,
    /// The table locks of a request that still runs on a replaced server.
    pub reader_locks: Option<Vec<RelationLock>>,
    /// Why the last replacement server refused the session's login or state.
    pub login_refusal: Option<String>,
    /// The backend has not yet answered the requests that restore the session's state.
    pub is_restoration_unconfirmed: bool,
    /// One of the session's backends was terminated, so it must not continue on another.
    pub is_terminated: bool,
    /// The session is leaving this branch, which has yet to describe the composite type of a statement's parameter.
    pub undescribed_branch: Option<BranchId>,
    /// The session has ended with an error.
    pub has_failed: bool,
}

impl Progress {
    /// A session on a replica takes no part in its branch's swaps.
    pub fn is_on_branch(&self, branch: BranchId) -> bool {
        self.target.as_ref().is_some_and(|target| target.branch == branch && !target.is_replica)
    }
}

pub struct SessionHandle {
    pub route: SessionRoute,
    pub client_address: SocketAddr,
    pub role: String,
    pub application_name: String,
    /// A replication connection streams without a transaction boundary, so it is neither held nor moved.
    pub is_replication: bool,
    /// A drain has reached this session.
    pub is_evicted: AtomicBool,
    pub signal: Signal,
    pub activity: Mutex<Activity>,
    pub progress: Mutex<Progress>,
    /// That of the registry.
    pub progress_changed: Arc<Notify>,
}

impl SessionHandle {
    pub fn is_evicted(&self) -> bool {
        self.is_evicted.load(Ordering::SeqCst)
    }

    pub fn set_evicted(&self, is_evicted: bool) {
        self.is_evicted.store(is_evicted, Ordering::SeqCst);
        self.signal.raise_signal();
    }

    pub fn publish_state(&self, state: &SessionState) {
        let mut progress = self.progress.lock();
        progress.is_listening = state.is_listening();
        progress.blocking_reason = state.blocking_reason.clone();
    }

    pub fn add_to_report(&self, report: &mut SwapReport) {
        let progress = self.progress.lock();
        report.connection_count += 1;
        report.listener_count += usize::from(progress.is_listening);
        let reason = progress.blocking_reason.as_ref().map(ToString::to_string).or(progress.login_refusal.clone());
        drop(progress);
        report.unmovable.extend(reason.map(|reason| self.build_report(reason)));
    }

    pub fn build_report(&self, reason: String) -> ConnectionReport {
        ConnectionReport {
            client_address: self.client_address.to_string(),
            role: self.role.clone(),
            application_name: self.application_name.clone(),
            backend_pid: self.progress.lock().cancel_target.get_pid(),
            is_replication: self.is_replication,
            reason,
        }
    }
}

#[derive(Default)]
pub struct Registry {
    /// By the client's cancel key.
    sessions: Mutex<HashMap<Vec<u8>, Arc<SessionHandle>>>,
    pub progress_changed: Arc<Notify>,
    shared_durations: Arc<SharedDurations>,
}

impl Registry {
    pub fn create_activity(&self, client_class: impl Hash) -> Mutex<Activity> {
        Mutex::new(Activity::new(self.shared_durations.clone(), client_class, Instant::now()))
    }

    /// The session is listed until the result is dropped.
    pub fn register_session(&self, cancel_key: Vec<u8>, handle: Arc<SessionHandle>) -> Registration<'_> {
        self.sessions.lock().insert(cancel_key.clone(), handle.clone());
        Registration { registry: self, cancel_key, handle }
    }

    pub fn find_cancel_target(&self, cancel_key: &[u8]) -> Option<CancelTarget> {
        self.sessions.lock().get(cancel_key).map(|handle| handle.progress.lock().cancel_target.clone())
    }

    pub fn list_all_sessions(&self) -> Vec<Arc<SessionHandle>> {
        self.sessions.lock().values().cloned().collect()
    }

    pub fn list_sessions(&self, database: DatabaseId) -> Vec<Arc<SessionHandle>> {
        self.sessions.lock().values().filter(|handle| handle.route.get_database() == database).cloned().collect()
    }

    pub fn signal_sessions(&self, database: DatabaseId) {
        self.list_sessions(database).iter().for_each(|handle| handle.signal.raise_signal());
    }

    pub fn update_progress(&self, handle: &SessionHandle, update: impl FnOnce(&mut Progress)) {
        update(&mut handle.progress.lock());
        self.progress_changed.notify_waiters();
    }

    /// Waits until each of the database's sessions has once been not pending, and returns the others at `deadline`.
    pub async fn wait_for_sessions(
        &self,
        database: DatabaseId,
        deadline: Instant,
        is_pending: impl Fn(&SessionHandle, &Progress) -> bool,
    ) -> Vec<Arc<SessionHandle>> {
        self.wait_for_pending_count(self.list_sessions(database), 0, deadline, is_pending).await
    }

    /// Like `wait_for_sessions`, until at most `max_pending_count` of `sessions` are pending.
    pub async fn wait_for_pending_count(
        &self,
        mut sessions: Vec<Arc<SessionHandle>>,
        max_pending_count: usize,
        deadline: Instant,
        is_pending: impl Fn(&SessionHandle, &Progress) -> bool,
    ) -> Vec<Arc<SessionHandle>> {
        loop {
            let changed = pin!(self.progress_changed.notified());
            sessions.retain(|handle| is_pending(handle, &handle.progress.lock()));
            if sessions.len() <= max_pending_count || Instant::now() >= deadline {
                return sessions;
            }
            drop(timeout_at(deadline, changed).await);
        }
    }
}

pub struct Registration<'a> {
    registry: &'a Registry,
    cancel_key: Vec<u8>,
    handle: Arc<SessionHandle>,
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.registry.sessions.lock().remove(&self.cancel_key);
        self.registry.update_progress(&self.handle, |progress| {
            (progress.target, progress.is_listening, progress.undescribed_branch) = (None, false, None)
        });
    }
}
