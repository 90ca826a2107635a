//! The backend that a session opens in advance on its branch's replacement server, or on its endpoint's next branch.

use std::sync::Arc;

use branchline_rpc::calls::gateway::ServerAddress;
use branchline_session_protocol::{BlockingReason, RelationLock, SessionState};
use futures::FutureExt;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::Session;
use crate::Gateway;
use crate::backend::{Backend, Login};
use crate::control::SwapState;
use crate::directory::{EndpointVersion, Target};
use crate::protocol::{SqlResult, sqlstate};
use crate::registry::SessionHandle;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    /// With the time from `find_next_target` at the last update.
    Preparation(Instant),
    /// It holds the table locks of a request that still runs on the replaced server.
    LockTransfer,
}

/// It is prepared by its own task, so the client's requests do not wait for it.
pub struct SpareBackend {
    target: Target,
    purpose: Purpose,
    task: AbortOnDropHandle<SqlResult<Backend>>,
}

impl SpareBackend {
    pub fn is_holding_locks(&self) -> bool {
        self.purpose == Purpose::LockTransfer
    }

    /// Returns `None` if the backend is for another target, could not be prepared, or has ended since.
    pub async fn into_backend(self, target: &Target) -> Option<Backend> {
        let spare = (self.target == *target).then_some(self)?;
        let mut backend = spare.task.await.ok()?.ok()?;
        // An unused backend sends nothing but its last error.
        backend.peer.receive_bytes().now_or_never().is_none().then_some(backend)
    }
}

/// The servers that have followed the one on which a reader still runs.
#[derive(Default)]
pub struct Succession {
    latest_server: Option<ServerAddress>,
    /// The locks that the session has held on each earlier successor, or `None` if there is none. A server knows only the DDL
    /// that it has run itself.
    continuous_locks: Option<Vec<RelationLock>>,
}

/// Counts in the session's `preparation_count` until it is dropped.
struct Preparation {
    gateway: Arc<Gateway>,
    handle: Arc<SessionHandle>,
    login: Arc<Login>,
    /// False for a route change, which does not wait for a queue of preparations and which no refusal prevents.
    is_swap: bool,
}

impl Preparation {
    async fn prepare_backend(
        self,
        previous: Option<SpareBackend>,
        target: Target,
        mut state: SessionState,
    ) -> SqlResult<Backend> {
        if !self.is_swap {
            // A restored server has few pages yet, so loading a profile would delay the route by many round trips.
            state.cache_profile = Arc::default();
        }
        if let Some(previous) = previous
            && let Some(mut backend) = previous.into_backend(&target).await
            && backend.restore_state(&state).await.is_ok()
        {
            return Ok(backend);
        }
        let _permit = if self.is_swap { self.gateway.preparation_permits.acquire().await.ok() } else { None };
        let open_backend = async {
            let mut backend = Backend::open_spare(target, &self.login).await?;
            backend.restore_warm_state(&state).await.map(|()| backend)
        };
        let opened = open_backend.await;
        // These cannot recur after the promotion: a conflict with recovery, and a login trigger that a standby cannot run.
        let standby_codes =
            [sqlstate::SERIALIZATION_FAILURE, sqlstate::READ_ONLY_TRANSACTION, sqlstate::FEATURE_NOT_SUPPORTED];
        let refusal = opened.as_ref().err().filter(|error| {
            self.is_swap && !error.is_transient() && !standby_codes.iter().any(|code| error.has_code(code))
        });
        self.handle.progress.lock().login_refusal = refusal.map(|error| format!("the new server answered: {error}"));
        opened
    }
}

impl Drop for Preparation {
    fn drop(&mut self) {
        self.gateway.registry.update_progress(&self.handle, |progress| progress.preparation_count -= 1);
    }
}

/// Returns the target to which a session on `current` is about to move, and a time that identifies the announcement.
fn find_next_target(swap: &SwapState, current: &Target) -> Option<(Target, Instant)> {
    if let Some((route, expiry)) = &swap.next_route
        && let Some(endpoint) = &current.endpoint
        && endpoint.name == route.endpoint
        && endpoint.version < route.next_version
    {
        let endpoint = Some(EndpointVersion { version: route.next_version, ..endpoint.clone() });
        return Some((Target { branch: route.next_branch, endpoint, server: route.server.clone() }, *expiry));
    }
    let replacement = swap.replacement.as_ref().filter(|replacement| replacement.server != current.server)?;
    Some((Target { server: replacement.server.clone(), ..current.clone() }, replacement.preparation_time))
}

async fn open_lock_holder(
    previous: Option<SpareBackend>,
    target: Target,
    login: Arc<Login>,
    locks: Vec<RelationLock>,
    is_awaited: bool,
) -> SqlResult<Backend> {
    let mut backend = if let Some(previous) = previous
        && let Some(backend) = previous.into_backend(&target).await
    {
        backend
    } else {
        Backend::open(target, &login).await?
    };
    backend.hold_locks(locks, is_awaited).await.map(|()| backend)
}

impl Session<'_> {
    /// Starts giving the spare backend on the next target the state of `backend`, or closes it.
    pub(super) fn update_spare(&mut self, swap: &SwapState, backend: &Backend) {
        let previous = self.spare.take();
        let may_move = backend.state.blocking_reason.as_ref().is_none_or(BlockingReason::is_transient);
        let Some((target, preparation_time)) = find_next_target(swap, &backend.target).filter(|_| may_move) else {
            return;
        };
        let is_swap = target.branch == backend.target.branch;
        let purpose = Purpose::Preparation(preparation_time);
        if previous.as_ref().is_some_and(|spare| spare.target == target && spare.purpose == purpose) {
            self.spare = previous;
            return;
        }
        self.gateway.registry.update_progress(self.handle, |progress| progress.preparation_count += 1);
        let preparation = Preparation {
            gateway: self.gateway.clone(),
            handle: self.handle.clone(),
            login: self.login.clone(),
            is_swap,
        };
        // A standby refuses `LISTEN`.
        let mut state = SessionState { channels: Vec::new(), open_transaction: None, ..backend.state.clone() };
        if !is_swap {
            // Sequence values do not move to another branch.
            state.sequences = Default::default();
        }
        let task = tokio::spawn(preparation.prepare_backend(previous, target.clone(), state));
        self.spare = Some(SpareBackend { target, purpose, task: AbortOnDropHandle::new(task) });
    }

    /// `server` is the branch's current one, and has replaced the backend's.
    pub(super) fn record_successor(&mut self, server: ServerAddress) {
        let Some(previous) =
            self.succession.latest_server.replace(server.clone()).filter(|previous| *previous != server)
        else {
            return;
        };
        let holder = self.spare.take_if(|spare| spare.is_holding_locks() && spare.target.server == previous);
        let was_held = holder.is_some_and(|holder| {
            let target = holder.target.clone();
            holder.into_backend(&target).now_or_never().flatten().is_some()
        });
        let reader_locks = || self.handle.progress.lock().reader_locks.clone();
        let locks = self.succession.continuous_locks.take().or_else(reader_locks);
        self.succession.continuous_locks = Some(locks.filter(|_| was_held).unwrap_or_default());
    }

    /// Tells whether DDL can have changed, unnoticed, a table that the transaction in `state` has locked.
    pub(super) fn may_have_lost_locks(&self, state: &SessionState) -> bool {
        let locks = state.get_restartable_transaction().map_or(&[][..], |transaction| &transaction.locks);
        self.succession.continuous_locks.as_ref().is_some_and(|held| locks.iter().any(|(lock, _)| !held.contains(lock)))
    }

    /// Starts giving the spare backend on `target` the session's `reader_locks`, once the old server's agent has sent them.
    pub(super) fn transfer_locks(&mut self, target: &Target) {
        if self.spare.as_ref().is_some_and(|spare| spare.target == *target && spare.is_holding_locks()) {
            return;
        }
        let Some(locks) = self.handle.progress.lock().reader_locks.clone() else { return };
        let is_awaited = std::mem::take(&mut self.handle.activity.lock().is_lock_transfer_awaited);
        let task =
            tokio::spawn(open_lock_holder(self.spare.take(), target.clone(), self.login.clone(), locks, is_awaited));
        self.spare = Some(SpareBackend {
            target: target.clone(),
            purpose: Purpose::LockTransfer,
            task: AbortOnDropHandle::new(task),
        });
    }
}
