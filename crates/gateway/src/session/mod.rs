//! The life of an authenticated connection: it forwards, and between transactions it follows its route and its
//! branch's swap.

mod moving;
mod spare;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout_at};

use self::spare::SpareBackend;
use crate::Gateway;
use crate::backend::{Backend, InternalRequests, Login};
use crate::control::SwapState;
use crate::directory::{Route, Target};
use crate::drain::build_eviction_error;
use crate::peer::split_message;
use crate::protocol::{Fields, SqlError, SqlResult, request, sqlstate};
use crate::registry::SessionHandle;
use crate::relay::{Relay, RelayExit, RelayMode, build_stale_route_error};
use crate::state::SessionState;
use crate::tracker::StateChange;

/// How long a server that another has replaced can still deliver responses. It may be hung.
const REPLACED_SERVER_TIMEOUT: Duration = Duration::from_secs(1);
const REPLICATION_OBSTACLE: &str = "it is a replication connection";

pub struct Session<'a> {
    gateway: &'a Arc<Gateway>,
    handle: &'a Arc<SessionHandle>,
    login: Arc<Login>,
    relay: &'a mut Relay,
    /// The last capture. The relay's tracker knows whether it is current.
    state: Arc<SessionState>,
    spare: Option<SpareBackend>,
    /// The state is captured at the next transaction boundary, if it has changed.
    is_capture_due: bool,
    seen_generation: u64,
    /// Statements that refused requests will prepare again, so they must not move.
    resent_statement_names: Vec<Vec<u8>>,
    /// Set once another server has replaced the backend's.
    replaced_deadline: Option<Instant>,
}

/// What a session keeps of the backend that it leaves.
struct Departure {
    /// `None` if the backend is gone.
    backend: Option<Backend>,
    target: Target,
    /// The reported parameters as the client knows them.
    parameters: BTreeMap<Vec<u8>, Vec<u8>>,
    /// The error with which the server ended the backend.
    termination: Option<SqlError>,
}

impl Departure {
    fn from_live_backend(backend: Backend) -> Self {
        let (target, parameters) = (backend.target.clone(), backend.parameters.clone());
        Self { backend: Some(backend), target, parameters, termination: None }
    }

    fn from_lost_backend(backend: Backend, termination: Option<SqlError>) -> Self {
        Self { backend: None, target: backend.target, parameters: backend.parameters, termination }
    }
}

impl<'a> Session<'a> {
    pub fn new(gateway: &'a Arc<Gateway>, handle: &'a Arc<SessionHandle>, login: Login, relay: &'a mut Relay) -> Self {
        let replication_state =
            handle.is_replication.then(|| SessionState::create_unmovable(REPLICATION_OBSTACLE.into()));
        Self {
            gateway,
            handle,
            login: Arc::new(login),
            relay,
            state: Arc::new(replication_state.unwrap_or_default()),
            spare: None,
            is_capture_due: false,
            seen_generation: 0,
            resent_statement_names: Vec::new(),
            replaced_deadline: None,
        }
    }

    /// Returns when the client leaves, or with the error that the client must get.
    pub async fn serve_client(mut self, mut backend: Backend) -> SqlResult<()> {
        loop {
            self.publish_state(Some(&backend));
            let Some(departure) = self.use_backend(backend).await? else { return Ok(()) };
            self.publish_state(None);
            let Some(next_backend) = self.move_connection(departure).await? else { return Ok(()) };
            backend = next_backend;
        }
    }

    fn publish_state(&self, backend: Option<&Backend>) {
        self.gateway.registry.update_progress(self.handle, |progress| {
            progress.target = backend.map(|backend| backend.target.clone());
            progress.cancel_target = backend.map(|backend| backend.cancel_target.clone()).unwrap_or_default();
            progress.is_listening = self.state.is_listening();
            progress.obstacle = self.state.obstacle.clone();
        });
    }

    fn build_move_error(&self, reason: impl std::fmt::Display) -> SqlError {
        self.gateway.metrics.failed_moves.inc();
        let message = format!("terminating connection: it cannot move to another server, because {reason}");
        SqlError::create_fatal(sqlstate::ADMIN_SHUTDOWN, message)
    }

    /// Returns when the connection must move, or `None` when the client has left.
    async fn use_backend(&mut self, mut backend: Backend) -> SqlResult<Option<Departure>> {
        self.replaced_deadline = None;
        loop {
            // `ResumeConnections` relies on this order of the two reads.
            let swap = self.gateway.swaps.get_state(backend.target.branch);
            let target = self.gateway.directory.find_target(&self.handle.route)?;
            let is_on_target = target.as_ref() == Some(&backend.target);
            if self.handle.is_replication && target.is_some() && !is_on_target {
                return Err(self.build_move_error(REPLICATION_OBSTACLE));
            }
            let must_move = !is_on_target && !self.handle.is_replication;
            if self.gateway.is_replaced(&backend.target) {
                if !self.relay.tracker.is_idle() && !self.relay.tracker.has_pending_requests() {
                    return self.leave_closed_backend(backend, None).map(Some);
                }
                self.replaced_deadline.get_or_insert_with(|| Instant::now() + REPLACED_SERVER_TIMEOUT);
            }
            if std::mem::replace(&mut self.seen_generation, swap.generation) != swap.generation {
                self.is_capture_due = swap.generation != 0 && self.has_uncaptured_state();
            }

            let is_idle = self.relay.is_idle(&backend);
            let must_end = self.gateway.must_evict(self.handle);
            if must_end && (is_idle || self.handle.is_replication) {
                return Err(build_eviction_error());
            }
            if is_idle && (must_move || self.is_capture_due || swap.is_holding_all()) {
                match self.capture_state(&mut backend).await {
                    Err(error) => return Ok(Some(Departure::from_lost_backend(backend, Some(error)))),
                    Ok(true) => continue,
                    Ok(false) if must_move => return Ok(Some(Departure::from_live_backend(backend))),
                    Ok(false) => {}
                }
            }
            let mode = if must_move { RelayMode::Drain } else { self.follow_swap(&swap, &backend.target, is_idle) };
            let mode = if must_end { RelayMode::Drain } else { mode };

            let forwarding = self.relay.forward_messages(&mut backend, self.handle, mode);
            let exit = match self.replaced_deadline {
                Some(deadline) => timeout_at(deadline, forwarding).await.unwrap_or(Ok(RelayExit::BackendClosed(None))),
                None => forwarding.await,
            };
            self.relay.is_mid_response = !backend.peer.is_forwarded();
            match exit? {
                RelayExit::Signalled => {}
                RelayExit::Idle => self.is_capture_due = true,
                RelayExit::ClientClosed => return Ok(None),
                RelayExit::BackendClosed(None) if self.relay.is_terminated => return Ok(None),
                RelayExit::StaleRoute => self.take_back_requests(&mut backend).await?,
                RelayExit::BackendClosed(error) => return self.leave_closed_backend(backend, error).map(Some),
            }
        }
    }

    /// Does what the swap state asks of a session that is on its target, and returns how to forward.
    fn follow_swap(&mut self, swap: &SwapState, target: &Target, is_idle: bool) -> RelayMode {
        let is_movable = !self.handle.is_replication;
        let replacement = swap.get_replacement().filter(|server| is_movable && **server != target.server);
        self.update_spare(replacement.map(|server| Target { server: server.clone(), ..target.clone() }));
        let must_drain = is_movable && swap.is_holding_all() && !is_idle;
        if !must_drain && swap.generation != 0 {
            self.gateway.registry.update_progress(self.handle, |state| state.completed_generation = swap.generation);
        }
        let is_held = is_movable && swap.is_holding(self.handle.times.get_usual_duration());
        match (must_drain || self.is_capture_due, is_held) {
            (true, _) => RelayMode::Drain,
            (false, true) => RelayMode::Hold,
            (false, false) => RelayMode::Open,
        }
    }

    fn has_uncaptured_state(&self) -> bool {
        !self.handle.is_replication && self.relay.tracker.get_state_change() != StateChange::None
    }

    /// Returns whether it sent a query. An `Err` means that the backend is lost.
    async fn capture_state(&mut self, backend: &mut Backend) -> SqlResult<bool> {
        self.is_capture_due = false;
        if !self.has_uncaptured_state() {
            self.relay.tracker.record_state_capture();
            return Ok(false);
        }
        // The obstacle may be a capture that failed, in which case no part of the state is current.
        let change =
            if self.state.obstacle.is_some() { StateChange::Any } else { self.relay.tracker.get_state_change() };
        let (target, state) = (backend.target.clone(), self.state.clone());
        let captured = tokio::select! {
            captured = state.capture_from(backend, change) => captured,
            error = self.gateway.wait_for_replacement(self.handle, &target) => Err(error),
        };
        let describe_failure = |error| SessionState::create_unmovable(format!("its state could not be read: {error}"));
        self.state = Arc::new(captured?.unwrap_or_else(describe_failure));
        self.relay.tracker.record_state_capture();
        self.publish_state(Some(backend));
        self.relay.client.send_messages(&std::mem::take(&mut backend.undelivered)).await?;
        Ok(true)
    }

    fn leave_closed_backend(&self, backend: Backend, error: Option<SqlError>) -> SqlResult<Departure> {
        let is_server_ending = error.as_ref().is_none_or(|error| error.has_code(sqlstate::ADMIN_SHUTDOWN));
        if self.relay.is_idle(&backend) && is_server_ending {
            return Ok(Departure::from_lost_backend(backend, error));
        }
        Err(error.unwrap_or_else(|| {
            if !self.relay.tracker.has_pending_requests() {
                return self.build_move_error("its server was lost during a transaction, which is rolled back");
            }
            let message = "terminating connection: its server was lost, and the outcome of its last request is unknown";
            SqlError::create_fatal(sqlstate::TRANSACTION_RESOLUTION_UNKNOWN, message)
        }))
    }

    /// Makes the pending requests unsent again, after the server has refused the first for its route version.
    async fn take_back_requests(&mut self, backend: &mut Backend) -> SqlResult<()> {
        let (Route::Endpoint(key), Some(endpoint)) = (&self.handle.route, backend.target.endpoint.clone()) else {
            return Err(build_stale_route_error());
        };
        let Relay { client, tracker, .. } = &mut *self.relay;
        let position = tracker.get_answered_position();
        let retained = client.get_retained_bytes(position).filter(|_| client.is_forwarded());
        let mut requests = retained.ok_or_else(build_stale_route_error)?;
        while let Some(message) = split_message(requests)? {
            if message.tag == request::PARSE {
                self.resent_statement_names.push(Fields(message.body).take_string()?.to_vec());
            }
            requests = &requests[message.size..];
        }
        // The later batches were sent too. They may be sent again only if the server refused all of them.
        let sent = InternalRequests { batch_count: tracker.discard_pending(), ..Default::default() };
        if !backend.run_requests(&sent).await.is_ok_and(|result| !result.has_executed) {
            return Err(build_stale_route_error());
        }
        client.rewind_to(position);
        self.gateway.metrics.resent_batches.inc_by(sent.batch_count as u64);
        let waited = self.gateway.directory.wait_for_route_version(key, endpoint.version + 1).await;
        waited.map_err(|error| self.build_move_error(error))
    }
}

impl Gateway {
    /// Tells whether the branch runs on another server, so that the target's can no longer commit.
    fn is_replaced(&self, target: &Target) -> bool {
        self.directory.find_server(target.branch).is_some_and(|server| server != target.server)
    }

    async fn wait_for_replacement(&self, handle: &SessionHandle, target: &Target) -> SqlError {
        handle.signal.wait_until(|| self.is_replaced(target)).await;
        sleep(REPLACED_SERVER_TIMEOUT).await;
        SqlError::create_fatal(sqlstate::ADMIN_SHUTDOWN, "terminating connection: its server was replaced")
    }
}
