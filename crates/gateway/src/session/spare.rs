//! The backend that a session opens in advance on its branch's replacement server, or on its endpoint's next branch.

use std::future::pending;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use branchline_rpc::calls::gateway::ServerAddress;
use branchline_session_protocol::{BlockingReason, RelationLock, SessionState};
use futures::FutureExt;
use futures::future::{MaybeDone, maybe_done};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::Session;
use crate::Gateway;
use crate::backend::{Backend, Login};
use crate::control::SwapState;
use crate::directory::{EndpointVersion, Target};
use crate::preparation_queue::PreparationQueue;
use crate::protocol::{SqlError, SqlResult, sqlstate};
use crate::registry::SessionHandle;

/// A preparation that takes longer is waiting, as for a lock, and must not keep the queue from advancing.
const MAX_PERMIT_DURATION: Duration = Duration::from_secs(2);
/// A silent connection may be broken, and is replaced once. More would fill the server with backends that wait for a lock.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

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
    /// False for a route change. The clients of another branch cannot end a session that has not arrived there.
    pub is_swap: bool,
    task: MaybeDone<AbortOnDropHandle<SqlResult<Backend>>>,
    /// Cancelling it makes the task leave the queue, and repeat no failed attempt.
    delays: CancellationToken,
}

impl SpareBackend {
    pub fn is_holding_locks(&self) -> bool {
        self.purpose == Purpose::LockTransfer
    }

    pub fn is_prepared_for(&self, target: &Target) -> bool {
        self.target == *target && !self.is_holding_locks()
    }

    /// Returns once the session counts as terminated. It can be cancelled.
    pub async fn wait_for_termination(&mut self, handle: &SessionHandle) {
        (&mut self.task).await;
        if let Some(Ok(Ok(backend))) = Pin::new(&mut self.task).output_mut() {
            backend.wait_for_exit().await;
            handle.observe_backend(backend).await;
        }
        if handle.check_termination().is_ok() {
            pending().await
        }
    }

    /// Returns `None` if the backend is for another target, could not be prepared, or has ended since.
    async fn wait_for_backend(mut self, target: &Target, handle: &SessionHandle) -> Option<Backend> {
        (self.target == *target).then_some(&mut self.task)?.await;
        let mut backend = Pin::new(&mut self.task).take_output()?.ok()?.ok()?;
        // An unused backend sends nothing but its last error.
        if !(backend.peer.has_unaccepted_bytes() || backend.peer.is_socket_readable()) {
            return Some(backend);
        }
        if self.is_swap {
            handle.observe_backend(&mut backend).await;
        }
        None
    }

    /// Like `wait_for_backend`, but it waits for no other session's preparation.
    async fn into_backend(self, target: &Target, handle: &SessionHandle) -> Option<Backend> {
        self.delays.cancel();
        self.wait_for_backend(target, handle).await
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
    /// False for a route change, which no refusal prevents.
    is_swap: bool,
    queue: Option<Arc<PreparationQueue>>,
    /// That of the `SpareBackend`.
    delays: CancellationToken,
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
            && let Some(mut backend) = previous.wait_for_backend(&target, &self.handle).await
        {
            let result = backend.restore_state(&state).await;
            if let Ok(backend) = self.finish_restoration(backend, result).await {
                return Ok(backend);
            }
        }
        if !self.is_swap {
            return self.open_backend(&target, &state).await;
        }
        let permit = match &self.queue {
            Some(queue) => self.delays.run_until_cancelled(queue.acquire_permit()).await,
            None => None,
        };
        let mut attempts = pin!(self.repeat_attempts(&target, &state));
        if let Ok(opened) = timeout(MAX_PERMIT_DURATION, &mut attempts).await {
            return opened;
        }
        drop(permit);
        self.handle.progress.lock().preparation_delay.get_or_insert("the new server has not answered".to_owned());
        attempts.await
    }

    async fn open_backend(&self, target: &Target, state: &SessionState) -> SqlResult<Backend> {
        let mut backend = Backend::open_spare(target.clone(), &self.login).await?;
        let result = backend.restore_warm_state(state).await;
        self.finish_restoration(backend, result).await
    }

    async fn finish_restoration(&self, backend: Backend, result: SqlResult<()>) -> SqlResult<Backend> {
        if self.is_swap { self.handle.finish_restoration(backend, result).await } else { result.map(|()| backend) }
    }

    /// Returns once the backend is ready, or the standby has refused it for good.
    async fn repeat_attempts(&self, target: &Target, state: &SessionState) -> SqlResult<Backend> {
        // The second is a conflict with recovery.
        let can_retry = |error: &SqlError| error.is_transient() || error.has_code(sqlstate::SERIALIZATION_FAILURE);
        let mut retry_delay = MIN_RETRY_DELAY;
        let mut has_timed_out = false;
        let opened = loop {
            let duration = if has_timed_out { Duration::MAX } else { ATTEMPT_TIMEOUT };
            let Ok(opened) = timeout(duration, self.open_backend(target, state)).await else {
                has_timed_out = true;
                continue;
            };
            match opened {
                Err(error) if self.handle.check_termination().is_err() => return Err(error),
                // An abandoned backend keeps its slot until it gets its lock.
                Err(error)
                    if can_retry(&error) || (has_timed_out && error.has_code(sqlstate::TOO_MANY_CONNECTIONS)) =>
                {
                    self.handle.progress.lock().preparation_delay = Some(error.to_string());
                    let delay = sleep(retry_delay.mul_f64(rand::random_range(0.5..1.0)));
                    self.delays.run_until_cancelled(delay).await.ok_or(error)?;
                    retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
                }
                opened => break opened,
            }
        };
        // Such a connection logs in after the promotion, as for a login trigger that a standby cannot run.
        let standby_codes = [sqlstate::READ_ONLY_TRANSACTION, sqlstate::FEATURE_NOT_SUPPORTED];
        let refusal = opened.as_ref().err().filter(|error| !standby_codes.iter().any(|code| error.has_code(code)));
        self.handle.progress.lock().login_refusal = refusal.map(|error| format!("the new server answered: {error}"));
        opened
    }
}

impl Drop for Preparation {
    fn drop(&mut self) {
        self.gateway.registry.update_progress(&self.handle, |progress| {
            progress.preparation_count -= 1;
            progress.preparation_delay = None;
        });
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
        return Some((
            Target { branch: route.next_branch, endpoint, server: route.server.clone(), is_replica: false },
            *expiry,
        ));
    }
    let replacement = swap.replacement.as_ref().filter(|replacement| replacement.server != current.server)?;
    Some((Target { server: replacement.server.clone(), ..current.clone() }, replacement.preparation_time))
}

async fn open_lock_holder(
    previous: Option<SpareBackend>,
    target: Target,
    login: Arc<Login>,
    handle: Arc<SessionHandle>,
    locks: Vec<RelationLock>,
    is_awaited: bool,
) -> SqlResult<Backend> {
    let mut backend = if let Some(previous) = previous
        && let Some(backend) = previous.into_backend(&target, &handle).await
    {
        backend
    } else {
        handle.check_termination()?;
        Backend::open(target, &login).await?
    };
    let result = backend.hold_locks(locks, is_awaited).await;
    handle.finish_restoration(backend, result).await
}

impl Session<'_> {
    /// Starts giving the spare backend on the next target the state of `backend`, or closes it.
    pub(super) fn update_spare(&mut self, swap: &SwapState, backend: &Backend) {
        if let Some(replacement) = &swap.replacement {
            self.handle.activity.lock().impact.attach_to(&replacement.impact);
        }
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
        let previous = previous.filter(|spare| spare.target == target);
        let delays = previous.as_ref().map(|spare| spare.delays.clone()).unwrap_or_default();
        // Later connections bypass the queue, so it only shrinks. The new host must sustain their rate anyway.
        let login_time = self.handle.activity.lock().login_time;
        let queue = swap.replacement.as_ref().map(|replacement| replacement.queue.clone());
        let preparation = Preparation {
            gateway: self.gateway.clone(),
            handle: self.handle.clone(),
            login: self.login.clone(),
            is_swap,
            queue: queue.filter(|queue| is_swap && login_time <= queue.creation_time),
            delays: delays.clone(),
        };
        // A standby refuses `LISTEN`.
        let mut state = SessionState { channels: Vec::new(), open_transaction: None, ..backend.state.clone() };
        if !is_swap {
            // Sequence values do not move to another branch.
            state.sequences = Default::default();
        }
        let task = tokio::spawn(preparation.prepare_backend(previous, target.clone(), state));
        self.spare =
            Some(SpareBackend { target, purpose, is_swap, task: maybe_done(AbortOnDropHandle::new(task)), delays });
    }

    /// Returns the spare backend if it is on `target`. It stays in the queue only while nothing waits for it.
    pub(super) async fn take_spare(&mut self, target: &Target, state: &SessionState) -> Option<Backend> {
        let spare = self.spare.take()?;
        let delays = spare.delays.clone();
        // The switch waits for listeners, and DDL on the new server for the locks of open transactions.
        if state.is_listening() || self.relay.tracker.is_in_transaction() {
            delays.cancel();
        }
        self.observe_client(spare.wait_for_backend(target, self.handle), || delays.cancel()).await
    }

    /// Runs `step` of a move. Once the client has sent a request, it records the wait and calls `on_request`.
    pub(super) async fn observe_client<T>(&mut self, step: impl Future<Output = T>, on_request: impl FnOnce()) -> T {
        let mut step = pin!(step);
        if !self.relay.client.has_unaccepted_bytes() {
            tokio::select! {
                biased;
                result = &mut step => return result,
                // After an error, the relay's next read finds the closure again.
                Ok(()) = self.relay.client.receive_bytes() => {}
            }
        }
        self.handle.activity.lock().impact.begin_wait();
        on_request();
        step.await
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
            holder.into_backend(&target, self.handle).now_or_never().flatten().is_some()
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
        let task = tokio::spawn(open_lock_holder(
            self.spare.take(),
            target.clone(),
            self.login.clone(),
            self.handle.clone(),
            locks,
            is_awaited,
        ));
        self.spare = Some(SpareBackend {
            target: target.clone(),
            purpose: Purpose::LockTransfer,
            is_swap: true,
            task: maybe_done(AbortOnDropHandle::new(task)),
            delays: CancellationToken::new(),
        });
    }
}
