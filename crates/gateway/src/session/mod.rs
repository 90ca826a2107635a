//! The life of an authenticated connection: it forwards, and between transactions it follows its route and its
//! branch's swap.

mod final_types;
mod idle_moves;
mod interrupting;
mod lending;
mod moving;
mod repeating;
mod replicas;
mod spare;
mod termination;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use branchline_session_protocol::{BlockingReason, SessionState};
use tokio::time::{Instant, sleep, timeout_at};

use self::final_types::has_unverified_type;
pub use self::idle_moves::IdleMoveSchedule;
use self::interrupting::CANCEL_INTERVAL;
use self::replicas::{LostRequest, SerializableDefault};
use self::spare::{SpareBackend, Succession};
use crate::Gateway;
use crate::backend::{Backend, InternalRequests, InternalResult, Login};
use crate::control::SwapState;
use crate::directory::Target;
use crate::drain::build_eviction_error;
use crate::protocol::{Messages, SqlError, SqlResult, sqlstate};
use crate::registry::SessionHandle;
use crate::relay::{EndedBatch, Relay, RelayExit, RelayMode, build_refusal_error};

/// How long a server that another has replaced can still deliver responses. It may be hung.
const REPLACED_SERVER_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Session<'a> {
    gateway: &'a Arc<Gateway>,
    handle: &'a Arc<SessionHandle>,
    login: Arc<Login>,
    relay: &'a mut Relay,
    spare: Option<SpareBackend>,
    succession: Succession,
    /// The last departure, until the new backend has answered its pipelined restoration.
    unconfirmed_departure: Option<Departure>,
    /// The answered `Parse`, `Describe` and `Close` messages of named statements that a lost backend has not reported.
    unreported_requests: Messages,
    /// What the client has received for them, and decodes its rows by.
    unreported_descriptions: Vec<u8>,
    /// Set once another server has replaced the backend's.
    replaced_deadline: Option<Instant>,
    lost_request: Option<LostRequest>,
    /// Another server of the endpoint has refused the session, as after a change of its role's password.
    was_balancing_refused: bool,
    serializable_default: Option<SerializableDefault>,
}

/// What a session keeps of the backend that it leaves.
struct Departure {
    /// `None` if the backend is gone.
    backend: Option<Backend>,
    target: Target,
    state: SessionState,
    /// The reported parameters as the client knows them.
    parameters: BTreeMap<Vec<u8>, Vec<u8>>,
    /// The error with which the server ended the backend.
    termination: Option<SqlError>,
    /// The branch has described the types of `state` since the route left it.
    has_final_types: bool,
}

impl Departure {
    fn from_live_backend(backend: Backend) -> Self {
        Self {
            target: backend.target.clone(),
            state: backend.state.clone(),
            parameters: backend.parameters.clone(),
            backend: Some(backend),
            termination: None,
            has_final_types: false,
        }
    }

    fn from_lost_backend(backend: Backend, termination: Option<SqlError>) -> Self {
        Self {
            backend: None,
            target: backend.target,
            state: backend.state,
            parameters: backend.parameters,
            termination,
            has_final_types: false,
        }
    }
}

/// `error` is the last one of a backend that has closed its connection.
fn is_server_ending(backend: &Backend, error: Option<&SqlError>) -> bool {
    !backend.was_terminated && error.is_none_or(|error| error.has_code(sqlstate::ADMIN_SHUTDOWN))
}

impl<'a> Session<'a> {
    pub fn new(gateway: &'a Arc<Gateway>, handle: &'a Arc<SessionHandle>, login: Login, relay: &'a mut Relay) -> Self {
        Self {
            gateway,
            handle,
            login: Arc::new(login),
            relay,
            spare: None,
            succession: Succession::default(),
            unconfirmed_departure: None,
            unreported_requests: Messages::default(),
            unreported_descriptions: Vec::new(),
            replaced_deadline: None,
            lost_request: None,
            was_balancing_refused: false,
            serializable_default: None,
        }
    }

    /// Returns when the client leaves, or with the error that the client must get.
    ///
    /// Whatever ends the connection, a request stays pending unless its server has stated that it will not commit.
    pub async fn serve_client(mut self, backend: Backend) -> SqlResult<()> {
        self.follow_route(backend).await.map_err(|error| {
            self.handle.progress.lock().has_failed = true;
            let tracker = &self.relay.tracker;
            let is_replicating = self.handle.is_replication && tracker.is_copying_out();
            let has_unreported_outcome = matches!(&self.relay.ended_batch,
                Some(EndedBatch::Interrupted(error)) if error.has_code(sqlstate::TRANSACTION_RESOLUTION_UNKNOWN));
            let is_unknown = (tracker.may_commit() && !is_replicating) || has_unreported_outcome;
            if is_unknown && !error.has_code(sqlstate::TRANSACTION_RESOLUTION_UNKNOWN) {
                return SqlError::create_unknown_outcome(error);
            }
            error
        })
    }

    async fn follow_route(&mut self, mut backend: Backend) -> SqlResult<()> {
        if self.handle.is_replication {
            backend.state.blocking_reason = Some(BlockingReason::ReplicationConnection);
        }
        loop {
            self.handle.publish_state(&backend.state);
            self.publish_backend(Some(&backend));
            self.handle.activity.lock().is_on_read_only_endpoint = backend.target.is_read_only();
            let Some(departure) = self.use_backend(backend).await? else { return Ok(()) };
            self.publish_backend(None);
            self.handle.activity.lock().continuation = None;
            let Some(next_backend) = self.move_connection(departure).await? else { return Ok(()) };
            backend = next_backend;
        }
    }

    fn publish_backend(&self, backend: Option<&Backend>) {
        self.gateway.registry.update_progress(self.handle, |progress| {
            progress.target = backend.map(|backend| backend.target.clone());
            progress.reader_locks = None;
            progress.is_restoration_unconfirmed = self.unconfirmed_departure.is_some();
            progress.cancel_target = backend.map(|backend| backend.cancel_target.clone()).unwrap_or_default();
        });
    }

    fn build_move_error(&self, reason: impl std::fmt::Display) -> SqlError {
        self.gateway.metrics.failed_moves.inc();
        let message = format!("terminating connection: it cannot move to another server, because {reason}");
        SqlError::create_fatal(sqlstate::ADMIN_SHUTDOWN, message)
    }

    fn report_refusal(&self, error: &SqlError) -> SqlError {
        let reason = format!("the new server answered: {error}");
        self.handle.record_refusal(reason.clone());
        self.build_move_error(reason)
    }

    /// Returns when the connection must move, or `None` when the client has left.
    async fn use_backend(&mut self, mut backend: Backend) -> SqlResult<Option<Departure>> {
        self.replaced_deadline = None;
        self.succession = Succession::default();
        self.relay.batches_until_loan = None;
        // Another server takes over the request of a replica that lags or is lost.
        self.relay.client.may_retain_more = backend.target.is_replica;
        loop {
            // `ResumeConnections` relies on this order of the two reads.
            let swap = self.gateway.swaps.get_session_state(&backend.target);
            self.update_pinning(&swap, &backend);
            if self.must_abandon_replica(&backend) {
                return self.leave_lost_replica(backend, None).map(Some);
            }
            let target = self.gateway.directory.find_target(&self.handle.route)?;
            let is_on_target = target.as_ref() == Some(&backend.target);
            if self.handle.is_replication && target.is_some() && !is_on_target {
                return Err(self.build_move_error(BlockingReason::ReplicationConnection));
            }
            let must_move = !is_on_target && !self.handle.is_replication;
            self.publish_undescribed_branch(
                Some(backend.target.branch).filter(|branch| must_move && has_unverified_type(&backend.state, *branch)),
            );
            let must_end = self.gateway.must_evict(self.handle);
            let hold = swap.hold.as_ref().map(|(hold, _)| &**hold).filter(|_| !self.handle.is_replication);
            let is_reader = {
                let mut activity = self.handle.activity.lock();
                activity.continuation.take_if(|_| !must_move && hold.is_none());
                activity.continuation.is_some()
            };
            let is_replaced = self.gateway.is_replaced(&backend.target);
            if let Some(server) = self.gateway.directory.find_server(backend.target.branch).filter(|_| is_replaced) {
                self.record_successor(server);
            }
            let mode = match hold {
                _ if is_replaced && is_reader => RelayMode::Leave,
                // The metadata can name the new compute before it has that server's address.
                Some(hold) if target.is_none() && is_reader => RelayMode::Hold(hold),
                _ if must_move || must_end => RelayMode::Drain { is_swap_waiting: hold.is_some() && !is_replaced },
                Some(hold) if hold.must_roll_back && !self.relay.may_outlast_swap(&backend) => RelayMode::RollBack,
                Some(hold) => RelayMode::Hold(hold),
                None => RelayMode::Open,
            };

            let tracker = &self.relay.tracker;
            let is_idle_in_transaction = tracker.is_in_transaction() && !tracker.has_pending_requests();
            let can_interrupt = self.relay.can_interrupt(&backend);
            let can_restart = is_idle_in_transaction && can_interrupt && backend.state.has_restartable_transaction();
            if matches!(mode, RelayMode::Leave) && can_restart {
                return Ok(Some(Departure::from_live_backend(backend)));
            }
            if is_replaced && !is_reader {
                if is_idle_in_transaction || (tracker.needs_sync() && can_interrupt) {
                    return self.leave_closed_backend(backend, None).map(Some);
                }
                self.replaced_deadline.get_or_insert_with(|| Instant::now() + REPLACED_SERVER_TIMEOUT);
            }
            if tracker.needs_sync() && can_interrupt && !matches!(mode, RelayMode::Open) {
                match self.synchronize_backend(&mut backend).await {
                    Ok(()) => continue,
                    Err(error) if error.has_code(sqlstate::CONNECTION_FAILURE) => {
                        return self.leave_closed_backend(backend, None).map(Some);
                    }
                    Err(error) => return self.leave_closed_backend(backend, Some(error)).map(Some),
                }
            }
            let is_idle = self.relay.is_idle(&backend);
            if must_end && (is_idle || self.handle.is_replication) {
                return Err(build_eviction_error());
            }
            if must_move && is_idle {
                return Ok(Some(Departure::from_live_backend(backend)));
            }
            if !must_move {
                self.update_spare(&swap, &backend);
            } else if self.handle.activity.lock().continuation.is_some_and(|reader| reader.needs_lock_transfer)
                && let Some(target) = self.find_reader_target(&backend.target)?
            {
                self.transfer_locks(&target);
            }
            self.confirm_generation(&swap);

            // An idle connection waits only for its client to read responses that have all arrived.
            let is_waiting_for_server = !self.relay.tracker.is_idle() || self.unconfirmed_departure.is_some();
            let deadline = self.replaced_deadline.filter(|_| is_waiting_for_server);
            let mut timeout_exit = deadline.map(|deadline| (deadline, RelayExit::BackendClosed(None)));
            timeout_exit =
                timeout_exit.or_else(|| Some((self.find_isolation_check_time(&backend)?, RelayExit::Signalled)));
            if matches!(mode, RelayMode::RollBack) {
                self.handle.activity.lock().continuation = None;
                if is_idle_in_transaction && can_interrupt {
                    self.roll_back_transaction(&mut backend).await?;
                    continue;
                }
                if self.relay.tracker.is_waiting_in_batch() && can_interrupt {
                    self.abort_open_batch(&mut backend).await?;
                    continue;
                }
                if self.relay.tracker.is_copying_in() && can_interrupt {
                    self.abort_copy(&mut backend).await?;
                }
                if self.relay.tracker.has_pending_requests() {
                    self.cancel_requests(&backend).await;
                    timeout_exit = Some((Instant::now() + CANCEL_INTERVAL, RelayExit::Signalled));
                }
            }

            self.schedule_loan(&backend);
            let forwarding = self.relay.forward_messages(&mut backend, self.handle, mode);
            let wait_for_exit = async {
                match timeout_exit {
                    Some((deadline, exit)) => timeout_at(deadline, forwarding).await.unwrap_or(Ok(exit)),
                    None => forwarding.await,
                }
            };
            // The spare is the only backend of a reader that the branch's clients can see.
            let exit = match self.spare.as_mut().filter(|spare| is_replaced && spare.is_swap) {
                Some(spare) => tokio::select! {
                    biased;
                    () = spare.wait_for_termination(self.handle) => None,
                    exit = wait_for_exit => Some(exit),
                },
                None => Some(wait_for_exit.await),
            };
            self.relay.is_mid_response = !backend.peer.is_forwarded();
            let Some(exit) = exit else { return Err(self.end_terminated_reader(&backend, is_reader)) };
            match exit? {
                RelayExit::Signalled | RelayExit::Stopped => {}
                RelayExit::Lendable => self.lend_socket(&mut backend).await?,
                RelayExit::Restored => {
                    self.handle.activity.lock().impact.end_wait();
                    self.handle.progress.lock().is_restoration_unconfirmed = false;
                    let departure = self.unconfirmed_departure.take().expect("a restoration follows a departure");
                    self.report_parameters(&departure.parameters, &mut backend).await?;
                }
                RelayExit::RolledBackTransaction => self.restore_interrupted_work(&mut backend).await?,
                RelayExit::ReplacedError(error) => {
                    if self.relay.is_cancelling {
                        self.handle.record_forced_rollback();
                    }
                    self.relay.send_error(&error).await?
                }
                RelayExit::Failed(error) => return Err(error),
                RelayExit::ClientClosed => return Ok(None),
                RelayExit::BackendClosed(None) if self.relay.is_terminated => return Ok(None),
                RelayExit::Unexecuted => return self.leave_refusing_backend(backend).await.map(Some),
                RelayExit::StaleRoute if backend.target.is_replica => {
                    return self.leave_refusing_replica(backend).map(Some);
                }
                RelayExit::BackendClosed(error) if backend.target.is_replica => {
                    return self.leave_lost_replica(backend, error).map(Some);
                }
                RelayExit::StaleRoute if self.relay.tracker.is_in_transaction() => {
                    // The refusal has aborted the transaction, which restarts with the state from before it.
                    let state = backend.state.clone();
                    self.take_back_requests(&mut backend).await?;
                    return Ok(Some(Departure { state, ..Departure::from_lost_backend(backend, None) }));
                }
                RelayExit::StaleRoute => self.take_back_requests(&mut backend).await?,
                RelayExit::BackendClosed(error) => return self.leave_closed_backend(backend, error).map(Some),
            }
        }
    }

    /// Confirms that the session acts on `swap`.
    fn confirm_generation(&self, swap: &SwapState) {
        if swap.generation != 0 {
            self.gateway.registry.update_progress(self.handle, |state| state.completed_generation = swap.generation);
        }
    }

    fn leave_closed_backend(&mut self, backend: Backend, error: Option<SqlError>) -> SqlResult<Departure> {
        self.handle.progress.lock().is_terminated |= backend.was_terminated;
        if self.relay.tracker.needs_sync() {
            if !self.relay.tracker.is_between_batches() {
                self.unreported_requests = self.list_unreported_requests()?;
            }
            self.unreported_descriptions = std::mem::take(&mut self.relay.tracker.named_descriptions);
            self.record_boundary();
        }
        self.relay.restoration_batch_count = 0;
        // Without this error the requests behind the restoration may have run, because its responses can be lost.
        if let Some(error) = self.relay.restoration_error.take() {
            let requests = self.relay.client.get_retained_bytes(self.relay.tracker.get_answered_position());
            if backend.was_terminated || !error.is_transient() || requests.is_none() {
                self.relay.tracker.discard_pending();
                return Err(if backend.was_terminated { error } else { self.report_refusal(&error) });
            }
            self.rewind_unanswered_requests(&backend)?;
        }
        if !self.relay.tracker.has_pending_requests()
            && let Some(departure) = self.unconfirmed_departure.take()
        {
            return Ok(departure);
        }
        let is_server_ending = is_server_ending(&backend, error.as_ref());
        let tracker = &self.relay.tracker;
        let can_restart = backend.state.has_restartable_transaction()
            && !tracker.has_pending_requests()
            && self.handle.activity.lock().continuation.is_some();
        if (tracker.is_idle() || can_restart) && self.relay.is_flushed(&backend) && is_server_ending {
            return Ok(Departure::from_lost_backend(backend, error));
        }
        if error.as_ref().is_some_and(SqlError::is_orderly_exit) {
            self.relay.tracker.discard_pending();
        }
        Err(error.unwrap_or_else(|| {
            if !self.relay.tracker.may_commit() {
                return self.build_move_error("its server was lost during a transaction, which is rolled back");
            }
            SqlError::create_unknown_outcome("terminating connection: its server was lost")
        }))
    }

    /// Makes the pending requests unsent again, if the buffer still has them. Returns the number of their batches.
    fn rewind_requests(&mut self) -> Option<usize> {
        let Relay { client, tracker, .. } = &mut *self.relay;
        let position = tracker.get_answered_position();
        client.get_retained_bytes(position).filter(|_| client.is_forwarded() && tracker.is_between_batches())?;
        client.rewind_to(position);
        if !tracker.is_in_transaction() {
            self.handle.activity.lock().discard_transaction();
        }
        Some(tracker.discard_pending())
    }

    /// Makes the pending requests unsent again, after the server has refused the first.
    async fn take_back_requests(&mut self, backend: &mut Backend) -> SqlResult<()> {
        let is_in_transaction = self.relay.tracker.is_in_transaction();
        let build_error = || build_refusal_error("its server has been replaced or its endpoint has moved");
        let Some(batch_count) = self.rewind_requests().filter(|_| backend.target.endpoint.is_some()) else {
            self.relay.tracker.discard_pending();
            return Err(build_error());
        };
        // The later batches were sent too. They may be sent again only if the server refuses all of them.
        let statements = backend.state.statements.clone();
        let sent = InternalRequests { batch_count, ..Default::default() };
        let is_refused = |result: InternalResult| {
            let is_skipped = |error: &&SqlError| is_in_transaction && error.has_code(sqlstate::IN_FAILED_TRANSACTION);
            !result.has_executed
                && result.refusal_count + result.errors.iter().filter(is_skipped).count() == result.errors.len()
        };
        if !backend.run_requests(&sent).await.is_ok_and(is_refused) {
            return Err(build_error());
        }
        // Their `Parse` and `Close` messages have taken effect, and will do so again.
        let changed = std::mem::replace(&mut backend.state.statements, statements);
        let names = changed.keys().chain(backend.state.statements.keys());
        backend
            .changed_statements
            .extend(names.filter(|name| changed.get(*name) != backend.state.statements.get(*name)).cloned());
        self.gateway.metrics.resent_batches.inc_by(sent.batch_count as u64);
        self.wait_for_route_change(&backend.target).await
    }
}

impl Gateway {
    /// Tells whether the branch runs on another server, so that the target's can no longer commit, or whether its
    /// replica has stopped.
    pub(crate) fn is_replaced(&self, target: &Target) -> bool {
        if target.is_replica {
            return self.directory.find_replica(target).is_none();
        }
        self.directory.find_server(target.branch).is_some_and(|server| server != target.server)
    }

    async fn wait_for_replacement(&self, handle: &SessionHandle, target: &Target) -> SqlError {
        handle.signal.wait_until(|| self.is_replaced(target)).await;
        sleep(REPLACED_SERVER_TIMEOUT).await;
        SqlError::create_fatal(sqlstate::ADMIN_SHUTDOWN, "terminating connection: its server was replaced")
    }
}
