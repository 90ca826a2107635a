//! Forwards messages between a client and its backend. This is the hot path.
//!
//! One task serves both directions, so a request costs one read and one write each way, and no thread hand-off.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep};

use crate::backend::{Backend, SESSION_VERSION_PARAMETER};
use crate::peer::Peer;
use crate::protocol::{Fields, SqlError, SqlResult, has_error_code, is_fatal_error, request, response, sqlstate};
use crate::registry::SessionHandle;
use crate::tracker::{RequestTracker, StateChange};

/// State is captured once it has been unchanged for this long, so that the connection survives its server's crash.
const CAPTURE_DELAY: Duration = Duration::from_millis(200);

pub enum RelayExit {
    Signalled,
    /// The connection is between transactions, and the caller asked to stop there or its state is due for capture.
    Idle,
    ClientClosed,
    /// It carries the backend's last error, which the client has not received.
    BackendClosed(Option<SqlError>),
    /// The next response refuses a transaction for its route version.
    StaleRoute,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RelayMode {
    Open,
    /// Forwards only the requests that continue the open transaction.
    Hold,
    /// Holds, and exits between transactions.
    Drain,
}

/// The client's side of a connection. It outlives the backends.
pub struct Relay {
    pub client: Peer,
    pub tracker: RequestTracker,
    /// A move lost prepared statements, so the error for a missing one ends the connection.
    pub has_lost_statements: bool,
    /// The client has received part of a message, so no error can be appended to its stream.
    pub is_mid_response: bool,
    /// The client has sent `Terminate`, and still gets the responses to its earlier requests.
    pub is_terminated: bool,
    max_message_bytes: usize,
    capture_timer: Pin<Box<Sleep>>,
    /// The tracker's state change count when `capture_timer` was started.
    timed_change_count: u64,
    /// Where the responses to the oldest pending batch start in the backend's stream.
    ready_position: u64,
    /// Takes effect once the client has received the responses that precede it.
    exit: Option<RelayExit>,
}

impl Relay {
    pub fn new(client: Peer, max_message_bytes: usize) -> Self {
        Self {
            tracker: RequestTracker::default(),
            client,
            has_lost_statements: false,
            is_mid_response: false,
            is_terminated: false,
            max_message_bytes,
            capture_timer: Box::pin(sleep(Duration::ZERO)),
            timed_change_count: 0,
            ready_position: 0,
            exit: None,
        }
    }

    /// Marks the end of the login in the client's stream.
    pub fn start_tracking(&mut self) {
        self.tracker = RequestTracker::new(self.client.get_accepted_position());
    }

    /// Tells whether the gateway can send its own requests to `backend`.
    pub fn is_idle(&self, backend: &Backend) -> bool {
        self.tracker.is_idle() && self.exit.is_none() && self.client.is_forwarded() && backend.peer.is_forwarded()
    }

    /// It can be cancelled and called again without losing a byte.
    pub async fn forward_messages(
        &mut self,
        backend: &mut Backend,
        handle: &SessionHandle,
        mode: RelayMode,
    ) -> SqlResult<RelayExit> {
        if self.is_idle(backend) {
            self.ready_position = backend.peer.get_accepted_position();
        }
        let reports_changes = backend.parameters.contains_key(SESSION_VERSION_PARAMETER);
        poll_fn(|context| {
            if handle.signal.poll_signal(context).is_ready() {
                return Poll::Ready(Ok(RelayExit::Signalled));
            }
            loop {
                let mut has_received = false;
                if self.exit.is_none() {
                    match backend.peer.poll_receive(context, u64::MAX) {
                        Poll::Ready(Ok(())) => has_received = true,
                        Poll::Ready(Err(_)) => self.exit = Some(RelayExit::BackendClosed(None)),
                        Poll::Pending => {}
                    }
                    self.accept_responses(backend, handle, reports_changes)?;
                }
                let forwarded_position = backend.peer.get_forwarded_position() + self.client.get_forwarded_position();
                match backend.peer.poll_forward(context, &mut self.client) {
                    Poll::Ready(Err(_)) => return Poll::Ready(Ok(RelayExit::ClientClosed)),
                    Poll::Ready(Ok(())) if self.exit.is_some() => {
                        return Poll::Ready(Ok(self.exit.take().expect("checked")));
                    }
                    _ => {}
                }

                match self.client.poll_receive(context, self.tracker.get_answered_position()) {
                    Poll::Ready(Ok(())) => has_received = true,
                    Poll::Ready(Err(_)) => return Poll::Ready(Ok(RelayExit::ClientClosed)),
                    Poll::Pending => {}
                }
                if self.exit.is_none() {
                    self.accept_requests(handle, mode)?;
                    // After a write error the read side reports the closure, with the backend's last responses.
                    drop(self.client.poll_forward(context, &mut backend.peer));
                }
                if self.is_terminated && !self.tracker.has_pending_requests() && backend.peer.is_forwarded() {
                    return Poll::Ready(Ok(RelayExit::ClientClosed));
                }

                if self.is_idle(backend) && (mode == RelayMode::Drain || self.poll_capture_timer(context).is_ready()) {
                    return Poll::Ready(Ok(RelayExit::Idle));
                }
                let new_position = backend.peer.get_forwarded_position() + self.client.get_forwarded_position();
                if !has_received && new_position == forwarded_position {
                    return Poll::Pending;
                }
            }
        })
        .await
    }

    fn poll_capture_timer(&mut self, context: &mut Context<'_>) -> Poll<()> {
        while self.tracker.get_state_change() != StateChange::None {
            std::task::ready!(self.capture_timer.as_mut().poll(context));
            if self.timed_change_count == self.tracker.get_state_change_count() {
                return Poll::Ready(());
            }
            self.timed_change_count = self.tracker.get_state_change_count();
            self.capture_timer.as_mut().reset(Instant::now() + CAPTURE_DELAY);
        }
        Poll::Pending
    }

    fn accept_requests(&mut self, handle: &SessionHandle, mode: RelayMode) -> SqlResult<()> {
        while let Some(message) = self.client.peek_message()? {
            let (tag, size) = (message.tag, message.size);
            if size > self.max_message_bytes {
                let message = format!("a message of {size} bytes exceeds max_message_bytes={}", self.max_message_bytes);
                return Err(SqlError::create_fatal(sqlstate::PROGRAM_LIMIT_EXCEEDED, message));
            }
            if mode != RelayMode::Open && self.tracker.may_start_transaction(tag) {
                break;
            }
            self.tracker.record_request(message, self.client.get_accepted_position() + size as u64);
            self.client.accept_message(size);
            self.is_terminated |= tag == request::TERMINATE;
        }
        if !self.tracker.is_idle() {
            handle.times.record_activity();
        }
        Ok(())
    }

    fn accept_responses(
        &mut self,
        backend: &mut Backend,
        handle: &SessionHandle,
        reports_changes: bool,
    ) -> SqlResult<()> {
        while let Some(message) = backend.peer.peek_message()? {
            let size = message.size;
            if message.tag == response::READY_FOR_QUERY || self.tracker.is_idle() {
                self.ready_position = backend.peer.get_accepted_position() + size as u64;
            }
            match message.tag {
                response::READY_FOR_QUERY => {
                    if message.body == b"I" {
                        handle.times.record_end();
                    }
                    if !reports_changes {
                        self.tracker.record_state_change(StateChange::Any);
                    }
                }
                response::PARAMETER_STATUS if message.is_whole() => {
                    let mut fields = Fields(message.body);
                    let (name, value) = (fields.take_string()?, fields.take_string()?);
                    if name == SESSION_VERSION_PARAMETER {
                        self.tracker.record_state_change(StateChange::Any);
                    }
                    backend.parameters.insert(name.to_vec(), value.to_vec());
                }
                response::ERROR | response::NOTICE if message.is_whole() => {
                    if let Some(exit) = self.classify_error(message.tag, message.body) {
                        // Responses to the refused batch that are still buffered must not reach the client.
                        if matches!(exit, RelayExit::StaleRoute) {
                            if !self.tracker.can_resend_pending()
                                || backend.peer.get_forwarded_position() > self.ready_position
                            {
                                self.exit = Some(RelayExit::BackendClosed(Some(build_stale_route_error())));
                                break;
                            }
                            backend.peer.rewind_to(self.ready_position);
                        }
                        self.exit = Some(exit);
                        break;
                    }
                }
                _ => {}
            }
            self.tracker.record_response(message);
            backend.peer.accept_message(size);
        }
        Ok(())
    }

    /// Returns `None` for an error or a notice that is only forwarded.
    fn classify_error(&self, tag: u8, body: &[u8]) -> Option<RelayExit> {
        let has_code = |code| has_error_code(body, code);
        if tag == response::NOTICE {
            // An immediate shutdown sends only this warning.
            let is_shutdown = has_code(sqlstate::ADMIN_SHUTDOWN) || has_code(sqlstate::CRASH_SHUTDOWN);
            (is_shutdown && self.tracker.is_idle()).then_some(RelayExit::BackendClosed(None))
        } else if is_fatal_error(body) {
            Some(RelayExit::BackendClosed(Some(SqlError(body.to_vec()))))
        } else if has_code(sqlstate::STALE_ROUTE) {
            Some(RelayExit::StaleRoute)
        } else if self.has_lost_statements && has_code(sqlstate::UNDEFINED_PREPARED_STATEMENT) {
            let message = format!("terminating connection: {} on the server that it moved to", SqlError(body.to_vec()));
            Some(RelayExit::BackendClosed(Some(SqlError::create_fatal(sqlstate::ADMIN_SHUTDOWN, message))))
        } else {
            None
        }
    }
}

pub fn build_stale_route_error() -> SqlError {
    let message = "terminating connection: its endpoint points to another branch, and its request cannot be sent again";
    SqlError::create_fatal(sqlstate::ADMIN_SHUTDOWN, message)
}
