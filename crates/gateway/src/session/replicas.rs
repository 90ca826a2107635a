//! Leaves a replica that lags or is lost, and takes its unanswered requests to another server.

use std::time::Duration;

use branchline_rpc::calls::gateway::ServerAddress;

use branchline_session_protocol::{SessionState, Setting};
use tokio::time::Instant;

use super::{Departure, Session, is_server_ending};
use crate::backend::Backend;
use crate::control::SwapState;
use crate::directory::{SessionRoute, Target};
use crate::protocol::{SqlError, SqlResult, sqlstate};
use crate::relay::build_refusal_error;

pub(super) const SHOW_DEFAULT_ISOLATION: &[u8] = b"/* branchline session state */ SHOW default_transaction_isolation";
/// Each check costs a login on a replica, and a session can change a setting with every request.
const MIN_ISOLATION_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// A replica has shown that the session's default isolation level is `serializable`. The state lacks a server's own settings, and
/// a local gateway can read none. It holds until the settings or the primary change.
pub(super) struct SerializableDefault {
    check_time: Instant,
    settings: Vec<Setting>,
    primary: ServerAddress,
}

/// The last request that a lost replica left unanswered.
pub(super) struct LostRequest {
    /// Where it starts in the client's stream.
    position: u64,
    /// The replica, until the request has been lost there twice.
    first_server: Option<ServerAddress>,
}

impl Departure {
    /// Closes a backend on the primary whose time slice has ended.
    pub(super) fn release_primary(&mut self, route: &SessionRoute) {
        if route.release_primary(self.target.branch) {
            self.backend = None;
        }
    }
}

impl Session<'_> {
    /// Balancing never ends a session. A transaction that outlasts a swap continues on the new primary.
    pub(super) fn update_pinning(&mut self, swap: &SwapState, backend: &Backend) {
        let Backend { target, state, .. } = backend;
        if self.find_isolation_check_time(backend).is_some_and(|time| time <= Instant::now()) {
            self.serializable_default = None;
        }
        if target.is_read_only() {
            let is_swapping = || swap.generation != 0 || self.gateway.is_replaced(target);
            let is_reader = !target.is_replica && !self.relay.tracker.is_idle() && is_swapping();
            let is_unmovable = self.was_balancing_refused || state.blocking_reason.is_some() || state.is_listening();
            let needs_primary = !target.is_replica && self.has_serializable_default(state);
            self.handle.route.set_pinned(is_reader || is_unmovable, needs_primary);
        }
    }

    /// Returns when the session must try a replica again, if its default isolation level can have changed.
    pub(super) fn find_isolation_check_time(&self, backend: &Backend) -> Option<Instant> {
        let known = self.serializable_default.as_ref()?;
        let has_changed = known.settings != backend.state.settings || known.primary != backend.target.server;
        has_changed.then(|| known.check_time + MIN_ISOLATION_CHECK_INTERVAL)
    }

    /// A replica would refuse each transaction that names no isolation level.
    fn has_serializable_default(&self, state: &SessionState) -> bool {
        const NAME: &[u8] = b"default_transaction_isolation";
        const VALUE: &[u8] = b"serializable";
        let mut settings = state.settings.iter().chain(&state.defaults);
        if let Some(setting) = settings.find(|setting| setting.name.as_bytes() == NAME) {
            return setting.value.as_bytes() == VALUE;
        }
        let contains =
            |text: &[u8], part: &[u8]| text.windows(part.len()).any(|found| found.eq_ignore_ascii_case(part));
        self.serializable_default.is_some()
            || (self.login.parameters.iter())
                .any(|(name, value)| (name.eq_ignore_ascii_case(NAME) || name == b"options") && contains(value, VALUE))
    }

    /// Fails if `values`, the answer to [`SHOW_DEFAULT_ISOLATION`] on a replica, show that the session needs the primary.
    pub(super) fn check_default_isolation(&mut self, departure: &Departure, values: &[String]) -> SqlResult<()> {
        self.serializable_default = (values == ["serializable"]).then(|| SerializableDefault {
            check_time: Instant::now(),
            settings: departure.state.settings.clone(),
            primary: departure.target.server.clone(),
        });
        if self.serializable_default.is_none() {
            return Ok(());
        }
        self.handle.route.set_pinned(false, true);
        Err(SqlError::create_fatal(sqlstate::FEATURE_NOT_SUPPORTED, "the default isolation level is serializable"))
    }

    /// Returns the session's previous backend after `target` has refused a move that may only have balanced the load.
    /// The session is pinned from then on, so any further move is mandatory.
    pub(super) fn cancel_balancing(&mut self, departure: &mut Departure, target: &Target) -> Option<Backend> {
        let is_balancing = (target.is_replica || departure.target.is_replica)
            && target.endpoint == departure.target.endpoint
            && !std::mem::replace(&mut self.was_balancing_refused, true);
        departure.backend.take_if(|_| is_balancing)
    }

    /// Tells whether the backend's replica is unreachable, and the session loses nothing by leaving it in mid-request.
    pub(super) fn must_abandon_replica(&self, backend: &Backend) -> bool {
        backend.target.is_replica
            && backend.state.blocking_reason.is_none()
            && self.can_repeat_lost_requests(backend)
            && self.gateway.directory.find_replica(&backend.target).is_none_or(|replica| !replica.is_reachable)
            // The unread bytes can announce an external effect.
            && !backend.peer.is_socket_readable()
    }

    fn find_earlier_loss(&self) -> Option<&LostRequest> {
        self.lost_request.as_ref().filter(|lost| lost.position == self.relay.tracker.get_answered_position())
    }

    /// A request can be what crashes its servers, so it is repeated after one crash only. A postmaster accepts logins until it
    /// has noticed a backend's crash, so a second loss on the same server belongs to the same crash.
    fn can_repeat_lost_requests(&self, backend: &Backend) -> bool {
        self.relay.can_repeat_requests(backend)
            && self.find_earlier_loss().is_none_or(|lost| lost.first_server.as_ref() == Some(&backend.target.server))
    }

    pub(super) fn leave_lost_replica(&mut self, backend: Backend, error: Option<SqlError>) -> SqlResult<Departure> {
        if error.as_ref().is_some_and(|error| error.has_code(sqlstate::STALE_ROUTE)) {
            return self.leave_refusing_replica(backend);
        }
        if is_server_ending(&backend, error.as_ref()) && self.can_repeat_lost_requests(&backend) {
            let first_server = self.find_earlier_loss().is_none().then(|| backend.target.server.clone());
            self.lost_request =
                Some(LostRequest { position: self.relay.tracker.get_answered_position(), first_server });
            self.gateway.directory.record_replica_failure(&self.handle.route, &backend.target);
            self.handle.route.avoid_primary();
            self.rewind_unanswered_requests(&backend)?;
            return Ok(Departure::from_lost_backend(backend, error));
        }
        let is_unknown = |error: &SqlError| error.has_code(sqlstate::TRANSACTION_RESOLUTION_UNKNOWN);
        self.leave_closed_backend(backend, error).map_err(|error| {
            // A replica commits nothing.
            self.relay.tracker.discard_pending();
            if is_unknown(&error) { build_refusal_error("its replica was lost") } else { error }
        })
    }

    /// The backend may have run later batches, so it is not used again.
    pub(super) fn leave_refusing_replica(&mut self, backend: Backend) -> SqlResult<Departure> {
        self.gateway.directory.record_replica_failure(&self.handle.route, &backend.target);
        self.gateway.metrics.replica_refusals.inc();
        if !self.relay.can_repeat_requests(&backend) {
            self.relay.tracker.discard_pending();
            return Err(build_refusal_error("its replica lags or its endpoint has moved"));
        }
        self.rewind_unanswered_requests(&backend)?;
        Ok(Departure::from_lost_backend(backend, None))
    }
}
