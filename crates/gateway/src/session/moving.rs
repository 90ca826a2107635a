//! Moves a connection that is between transactions to its route's current server.

use std::collections::BTreeMap;
use std::time::Duration;

use branchline_session_protocol::LOGIN_IDENTITY_PARAMETER;
use tokio::time::{Instant, sleep, timeout};

use super::replicas::SHOW_DEFAULT_ISOLATION;
use super::{Departure, Session};
use crate::backend::{Backend, InternalRequests};
use crate::directory::{Route, SessionRoute, Target};
use crate::drain::build_eviction_error;
use crate::protocol::{Messages, SqlError, SqlResult, request, sqlstate};

const NOTIFICATION_DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
/// A backend's exit unmaps the shared buffers, which can take over 10 ms of CPU. After a swap the old backends
/// close at random times within this delay, so that they do not compete with the new server's first second.
const MAX_CLOSE_DELAY: Duration = Duration::from_secs(3);

impl Session<'_> {
    /// Returns the backend to use next, or `None` if the client has left.
    pub(super) async fn move_connection(&mut self, mut departure: Departure) -> SqlResult<Option<Backend>> {
        if departure.backend.is_none() {
            self.check_movable(&departure, None)?;
        }
        self.publish_undescribed_branch(departure.find_undescribed_branch());
        let is_in_transaction = self.relay.tracker.is_in_transaction();
        let branch_route = SessionRoute::create_for_primary(Route::Branch(departure.target.branch));
        let must_follow_branch = is_in_transaction && self.can_follow_branch(&departure.target);
        let route = if must_follow_branch { &branch_route } else { &self.handle.route };
        // A branch without a server is started only for a connection that needs it.
        let directory = &self.gateway.directory;
        let mut unreachable_target = None;
        let mut has_waited = false;
        loop {
            if departure.are_final_types_due(self.gateway, route) {
                self.describe_final_types(&mut departure).await?;
            }
            departure.release_primary(route);
            let must_end = || !is_in_transaction && self.gateway.must_evict(self.handle);
            if must_end() {
                return Err(build_eviction_error());
            }
            let is_needed = self.relay.client.has_unaccepted_bytes() || departure.state.is_listening();
            let find_target =
                || directory.find_target(route).map(|target| target.filter(|t| Some(t) != unreachable_target.as_ref()));
            if is_needed {
                if self.relay.client.peek_message()?.is_some_and(|message| message.tag == request::TERMINATE) {
                    return Ok(None);
                }
                let mut attempts = self.gateway.start_attempts(route);
                loop {
                    let target = tokio::select! {
                        biased;
                        target = attempts.wait_for_target() => target.map_err(|error| self.build_move_error(error))?,
                        () = self.handle.signal.wait_until(|| departure.are_final_types_due(self.gateway, route)) => {
                            self.describe_final_types(&mut departure).await?;
                            continue;
                        }
                    };
                    match self.try_target(&mut departure, route, &target).await? {
                        Ok(backend) => return Ok(Some(backend)),
                        Err(error) => attempts.record_failure(error),
                    }
                }
            }
            if let Some(target) = find_target()? {
                if !std::mem::replace(&mut has_waited, true) {
                    if self.wait_for_idle_move(&departure, &target).await {
                        continue;
                    }
                    return Ok(None);
                }
                match self.try_target(&mut departure, route, &target).await? {
                    Ok(backend) => return Ok(Some(backend)),
                    // The balancer delays the next attempt on a replica.
                    Err(_) => unreachable_target = Some(target).filter(|target| !target.is_replica),
                }
                continue;
            }
            departure.release_primary(route);
            let (gateway, handle) = (self.gateway, self.handle);
            let is_due =
                || must_end() || departure.are_final_types_due(gateway, route) || !matches!(find_target(), Ok(None));
            tokio::select! {
                () = handle.signal.wait_until(is_due) => {}
                received = self.relay.client.receive_bytes() => if received.is_err() { return Ok(None) },
            }
        }
    }

    /// Tells whether a reader on `current` continues on its branch wherever its endpoint points. A local gateway gets no
    /// login for a branch that the endpoint has left, so it needs a backend there.
    fn can_follow_branch(&self, current: &Target) -> bool {
        let has_backend = self.spare.as_ref().is_some_and(|spare| spare.is_holding_locks());
        current.endpoint.is_some()
            && !current.is_replica
            && (has_backend || self.login.connector.upstream.find_cluster().is_some())
    }

    /// Returns where the transaction that is open on `current` can continue.
    pub(super) fn find_reader_target(&self, current: &Target) -> SqlResult<Option<Target>> {
        let directory = &self.gateway.directory;
        Ok(match self.can_follow_branch(current) {
            true => directory.find_server(current.branch).map(|server| Target { server, ..current.clone() }),
            false => directory.find_target(&self.handle.route)?.filter(|target| target.branch == current.branch),
        })
    }

    fn check_movable(&self, departure: &Departure, target: Option<&Target>) -> SqlResult<()> {
        self.handle.check_termination()?;
        // Only a hold of every connection keeps others from notifying before the registrations are restored.
        let stays_on_branch = target.is_none_or(|target| target.branch == departure.target.branch);
        let is_held = || {
            let hold = self.gateway.swaps.get_state(departure.target.branch).hold;
            departure.backend.is_some() && hold.is_some_and(|(hold, _)| hold.is_holding_all())
        };
        let reason = match &departure.state.blocking_reason {
            Some(reason) => reason.to_string(),
            None if departure.state.is_listening() && !(stays_on_branch && is_held()) => {
                "it could miss notifications".into()
            }
            None if departure.state.has_restartable_transaction() && !stays_on_branch => {
                "its open transaction began on another branch".into()
            }
            None if self.may_have_lost_locks(&departure.state) => {
                "a table that its transaction has read was not locked on an intermediate server".into()
            }
            None => return Ok(()),
        };
        let move_error = self.build_move_error(reason);
        Err(departure
            .termination
            .clone()
            .filter(|error| error.has_code(sqlstate::ADMIN_SHUTDOWN))
            .unwrap_or(move_error))
    }

    /// The inner error is a failure after which another attempt can succeed.
    async fn try_target(
        &mut self,
        departure: &mut Departure,
        route: &SessionRoute,
        route_target: &Target,
    ) -> SqlResult<SqlResult<Backend>> {
        // A transaction that follows its branch keeps the restrictions of its endpoint.
        let endpoint = route_target.endpoint.clone().or_else(|| departure.target.endpoint.clone());
        let target = &Target { endpoint, ..route_target.clone() };
        if let Some(backend) = departure.backend.take_if(|backend| backend.target == *target) {
            return Ok(Ok(backend));
        }
        // A refused move of an endpoint leaves it on its branch, with a later version. So does a return from another
        // branch, but the session's registrations and locks had no effect there.
        if let Some(version) = departure.backend.as_ref().and_then(|backend| backend.find_adoptable_version(target))
            && self.gateway.directory.has_stayed_at(route, &departure.target)
            && !self.relay.tracker.is_in_transaction()
            && let Some(mut backend) = departure.backend.take()
        {
            if self.gateway.run_attempt(route, route_target, backend.adopt_route_version(version)).await.is_ok() {
                backend.target = target.clone();
                self.relay.tracker.unnamed_statement.record_backend_change();
                self.report_parameters(&departure.parameters, &mut backend).await?;
                return Ok(Ok(backend));
            }
            self.handle.observe_backend(&mut backend).await;
        }
        self.check_movable(departure, Some(target))?;
        let started_at = Instant::now();
        if target.branch != departure.target.branch {
            self.describe_final_types(departure).await?;
        }
        let gateway = self.gateway;
        let arrival = gateway.run_attempt(route, route_target, self.open_restored_backend(departure, target)).await;
        if let Some(backend) = &mut departure.backend {
            self.handle.observe_backend(backend).await;
        }
        self.handle.check_termination()?;
        // A server that still checks logins ended this one backend on purpose, as `pg_terminate_backend` does.
        let is_running = !arrival.as_ref().is_err_and(|error| error.is_transient());
        if let Some(termination) =
            departure.termination.take_if(|_| is_running && departure.target.server == target.server)
        {
            return Err(termination);
        }
        let arrival = match arrival {
            Ok(arrival) => arrival,
            Err(error) if error.is_transient() || error.has_code(sqlstate::TOO_MANY_CONNECTIONS) => {
                return Ok(Err(error));
            }
            // The next target is the primary.
            Err(error) if target.is_replica && self.handle.route.needs_primary() => return Ok(Err(error)),
            Err(error) => {
                return self.cancel_balancing(departure, target).map(Ok).ok_or_else(|| self.report_refusal(&error));
            }
        };
        self.check_movable(departure, Some(target))?;
        let backend = self.complete_move(departure, arrival).await?;
        gateway.metrics.move_seconds.observe(started_at.elapsed().as_secs_f64());
        Ok(Ok(backend))
    }

    async fn open_restored_backend(&mut self, departure: &mut Departure, target: &Target) -> SqlResult<Backend> {
        let state = &mut departure.state;
        if target.branch != departure.target.branch {
            // On another branch the same value can identify another row, so `currval` must fail.
            state.sequences = Default::default();
        }
        self.relay.tracker.unnamed_statement.record_backend_change();
        let is_holding_locks = self.spare.as_ref().is_some_and(|spare| spare.is_holding_locks());
        let spare = self.take_spare(target, state).await;
        self.handle.check_termination()?;
        let can_pipeline = spare.is_some()
            && target.branch == departure.target.branch
            && !state.is_listening()
            && self.unreported_requests.0.is_empty();
        let mut backend = match spare {
            Some(backend) => backend,
            None => self.observe_client(Backend::open(target.clone(), &self.login.clone()), || ()).await?,
        };
        let identities = [&departure.parameters, &backend.parameters].map(|map| map.get(LOGIN_IDENTITY_PARAMETER));
        if let [Some(previous), Some(current)] = identities
            && previous != current
            && target.branch == departure.target.branch
        {
            let message = "the name of the session's database or login role is now another's";
            return Err(SqlError::create_fatal(sqlstate::INVALID_AUTHORIZATION, message));
        }
        let mut requests = backend.build_restoration(state, self.gateway.directory.may_be_standby(target));
        let is_awaited = std::mem::take(&mut self.handle.activity.lock().is_lock_transfer_awaited);
        if target.branch == departure.target.branch && (is_awaited || is_holding_locks) {
            requests = backend.append_lock_release(requests, is_awaited);
        }
        if can_pipeline {
            // The client's requests follow at once, so the move adds no round trip to a swap's pause.
            backend.peer.send_messages(&requests.messages).await?;
            self.relay.restoration_batch_count = requests.batch_count;
        } else {
            let leaves_primary = target.is_replica && !departure.target.is_replica;
            if leaves_primary {
                requests.put_query(SHOW_DEFAULT_ISOLATION);
            }
            let restoration = async {
                let mut result = self.observe_client(backend.run_requests(&requests), || ()).await?;
                let values = std::mem::take(&mut result.values);
                result.check_success()?;
                if leaves_primary {
                    self.check_default_isolation(departure, &values)?;
                }
                self.repeat_unreported_requests(&mut backend).await
            };
            let result = restoration.await;
            return self.handle.finish_restoration(backend, result).await;
        }
        Ok(backend)
    }

    /// PostgreSQL takes the types of a new `Parse` for the statement's original ones, so the gateway compares them.
    async fn repeat_unreported_requests(&mut self, backend: &mut Backend) -> SqlResult<()> {
        if self.unreported_requests.0.is_empty() {
            return Ok(());
        }
        let mut requests = InternalRequests::default();
        requests.messages.0.extend(&self.unreported_requests.0);
        requests.end_batch();
        let mut result = self.observe_client(backend.run_requests(&requests), || ()).await?;
        let descriptions = std::mem::take(&mut result.descriptions);
        result.check_success()?;
        if descriptions != self.unreported_descriptions {
            return Err(SqlError::create_fatal(
                sqlstate::FEATURE_NOT_SUPPORTED,
                "a prepared statement has other types",
            ));
        }
        self.unreported_requests = Messages::default();
        Ok(())
    }

    async fn complete_move(&mut self, departure: &mut Departure, mut backend: Backend) -> SqlResult<Backend> {
        if let Some(previous) = departure.backend.as_mut().filter(|_| departure.state.is_listening()) {
            let drained = timeout(NOTIFICATION_DRAIN_TIMEOUT, previous.drain_notifications()).await;
            if !matches!(drained, Ok(Ok(()))) {
                return Err(self.build_move_error("it could miss notifications"));
            }
            self.relay.client.send_messages(&previous.undelivered).await?;
        }
        if let Some(previous) =
            departure.backend.take().filter(|previous| previous.target.branch == backend.target.branch)
            && !(previous.target.is_replica || backend.target.is_replica)
        {
            tokio::spawn(async move {
                sleep(MAX_CLOSE_DELAY.mul_f64(rand::random())).await;
                drop(previous);
            });
        }
        if self.relay.restoration_batch_count == 0 {
            self.report_parameters(&departure.parameters, &mut backend).await?;
        } else {
            self.unconfirmed_departure = Some(Departure {
                backend: None,
                target: departure.target.clone(),
                state: std::mem::take(&mut departure.state),
                parameters: std::mem::take(&mut departure.parameters),
                termination: None,
                has_final_types: false,
            });
        }
        Ok(backend)
    }

    /// Tells the client how `backend` differs from `known_parameters`, and gives it the undelivered messages.
    pub(super) async fn report_parameters(
        &mut self,
        known_parameters: &BTreeMap<Vec<u8>, Vec<u8>>,
        backend: &mut Backend,
    ) -> SqlResult<()> {
        let mut messages: Messages = std::mem::take(&mut backend.undelivered);
        // A backend that was opened before the promotion reports its end with the next response.
        for (name, value) in backend.iterate_client_parameters().filter(|(name, _)| *name != b"in_hot_standby") {
            if known_parameters.get(name) != Some(value) {
                messages.put_parameter_status(name, value);
            }
        }
        Ok(self.relay.client.send_messages(&messages).await?)
    }
}
