//! Forwards messages between a client and its backend. This is the hot path.
//!
//! One task serves both directions, so a request costs one read and one write each way, and no thread hand-off.

mod admission;
mod errors;
mod replay;
mod unnamed;

use std::future::poll_fn;
use std::io::ErrorKind;
use std::task::{Context, Poll};

use branchline_session_protocol::{BlockingReason, ErrorMark, REPORT_TAG};
use tokio::sync::oneshot;
use tokio::time::Instant;

pub use self::errors::{build_cancellation_error, build_refusal_error};
use self::unnamed::UnnamedRestoration;
use crate::activity::compute_signature;
use crate::backend::{Backend, DescribedPrefix};
use crate::hold::Hold;
use crate::peer::Peer;
use crate::protocol::{Fields, SqlError, SqlResult, request, response, sqlstate};
use crate::registry::SessionHandle;
use crate::tracker::RequestTracker;

pub enum RelayExit {
    Signalled,
    /// No request is pending, and the mode asks for the session's next step.
    Stopped,
    /// The backend has answered the pipelined restoration.
    Restored,
    /// The client's next request continues the transaction that was rolled back, or the batch that was ended.
    RolledBackTransaction,
    /// The client must get this error in place of the backend's.
    ReplacedError(SqlError),
    ClientClosed,
    /// It carries the backend's last error, which the client has not received.
    BackendClosed(Option<SqlError>),
    /// The gateway ends the connection with this error.
    Failed(SqlError),
    /// The next response refuses a request for its route version, or because the server has been replaced.
    StaleRoute,
    /// Like `StaleRoute`, but the backend has exited or is in mid-batch, so it cannot be used again.
    Unexecuted,
    /// The client's socket can be lent to the backend.
    Lendable,
}

#[derive(Clone, Copy)]
pub enum RelayMode<'a> {
    Open,
    /// A transaction starts only if the hold admits it.
    Hold(&'a Hold),
    /// Forwards only the requests that continue the open transaction, and stops after it.
    Drain {
        is_swap_waiting: bool,
    },
    /// Forwards no further batch, and stops if a transaction stays open.
    RollBack,
    /// Like `Drain`, but it also stops between the requests of a restartable transaction.
    Leave,
}

/// A batch that the gateway has ended, and that the client takes to be open.
pub enum EndedBatch {
    /// The client has received its error.
    Failed,
    /// The client must get this error for its next request.
    Interrupted(SqlError),
}

/// The client's side of a connection. It outlives the backends.
pub struct Relay {
    pub client: Peer,
    pub tracker: RequestTracker,
    /// The batches of a restoration that precede the client's requests, and whose responses the client must not get.
    pub restoration_batch_count: usize,
    /// The backend has answered one of those batches with this error, and stated that it reads no further request.
    pub restoration_error: Option<SqlError>,
    /// The gateway has sent a cancel request for the pending requests.
    pub is_cancelling: bool,
    /// The gateway has rolled back the transaction that the client takes to be open.
    pub is_rolled_back: bool,
    /// The modes of that transaction, in the syntax of `BEGIN`.
    pub rolled_back_modes: String,
    pub ended_batch: Option<EndedBatch>,
    /// The client has received part of a message, so no error can be appended to its stream.
    pub is_mid_response: bool,
    /// The client has sent `Terminate`, and still gets the responses to its earlier requests.
    pub is_terminated: bool,
    /// The batches to forward before the client's socket is lent, or `None` if it must not be.
    pub batches_until_loan: Option<u32>,
    /// While a loan's transcript is replayed, the time of its current entry.
    replayed_time: Option<Instant>,
    max_message_bytes: usize,
    /// For the next unit of work, from a hold's concurrency limit.
    permit: Option<oneshot::Receiver<()>>,
    unnamed_restoration: UnnamedRestoration,
    /// The client has ended its sending direction.
    is_input_closed: bool,
    has_forwarded_end_of_input: bool,
    /// Takes effect once the client has received the responses that precede it.
    exit: Option<RelayExit>,
}

impl Relay {
    pub fn new(client: Peer, max_message_bytes: usize) -> Self {
        Self {
            tracker: RequestTracker::default(),
            client,
            restoration_batch_count: 0,
            restoration_error: None,
            is_cancelling: false,
            is_rolled_back: false,
            rolled_back_modes: String::new(),
            ended_batch: None,
            is_mid_response: false,
            is_terminated: false,
            batches_until_loan: None,
            replayed_time: None,
            max_message_bytes,
            permit: None,
            unnamed_restoration: UnnamedRestoration::default(),
            is_input_closed: false,
            has_forwarded_end_of_input: false,
            exit: None,
        }
    }

    /// Marks the end of the login in the client's stream.
    pub fn start_tracking(&mut self) {
        self.tracker = RequestTracker::new(self.client.get_accepted_position());
    }

    /// Tells whether both peers have received every message that the tracker has seen.
    pub fn is_flushed(&self, backend: &Backend) -> bool {
        self.exit.is_none() && self.client.is_forwarded() && self.has_delivered_responses(backend)
    }

    fn has_delivered_responses(&self, backend: &Backend) -> bool {
        backend.peer.is_forwarded() && !self.client.is_flush_pending()
    }

    /// Tells whether the gateway can send its own requests to `backend`, if the client has none pending.
    pub fn can_interrupt(&self, backend: &Backend) -> bool {
        self.restoration_batch_count == 0 && self.is_flushed(backend)
    }

    pub fn is_idle(&self, backend: &Backend) -> bool {
        self.tracker.is_idle() && self.can_interrupt(backend)
    }

    /// Tells whether the backend must be prepared for the client's next request, after a forced rollback.
    fn is_interrupted(&self) -> bool {
        self.is_rolled_back || self.ended_batch.is_some()
    }

    fn must_stop(&self, backend: &Backend, mode: RelayMode<'_>) -> bool {
        let is_at_stop = match mode {
            RelayMode::Open => return false,
            RelayMode::Hold(hold) => hold.must_roll_back && !self.may_outlast_swap(backend),
            RelayMode::Drain { .. } => self.tracker.is_idle(),
            RelayMode::Leave if backend.state.has_restartable_transaction() => !self.tracker.has_pending_requests(),
            RelayMode::Leave => self.tracker.is_idle(),
            RelayMode::RollBack => self.tracker.is_in_transaction() && !self.tracker.has_pending_requests(),
        };
        (is_at_stop || self.tracker.needs_sync()) && self.can_interrupt(backend)
    }

    /// It can be cancelled and called again without losing a byte.
    pub async fn forward_messages(
        &mut self,
        backend: &mut Backend,
        handle: &SessionHandle,
        mode: RelayMode<'_>,
    ) -> SqlResult<RelayExit> {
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
                    if self.restoration_batch_count > 0 {
                        self.skip_restoration_responses(backend)?;
                    } else {
                        self.accept_responses(backend, handle, mode)?;
                    }
                }
                let forwarded_position = backend.peer.get_forwarded_position() + self.client.get_forwarded_position();
                match backend.peer.poll_forward(context, &mut self.client) {
                    Poll::Ready(Err(_)) => return Poll::Ready(Ok(RelayExit::ClientClosed)),
                    Poll::Ready(Ok(())) if self.exit.is_some() => {
                        return Poll::Ready(Ok(self.exit.take().expect("checked")));
                    }
                    _ => {}
                }

                if self.can_lend_socket(backend) {
                    return Poll::Ready(Ok(RelayExit::Lendable));
                }
                match self.poll_requests(context) {
                    Poll::Ready(Ok(())) => has_received = true,
                    Poll::Ready(Err(error)) if error.kind() == ErrorKind::UnexpectedEof => self.is_input_closed = true,
                    Poll::Ready(Err(_)) => return Poll::Ready(Ok(RelayExit::ClientClosed)),
                    Poll::Pending => {}
                }
                if self.exit.is_none() {
                    // A backend reports a moved transaction only with its answer to the restoration.
                    let is_restartable =
                        backend.state.has_restartable_transaction() || self.restoration_batch_count > 0;
                    self.accept_requests(handle, mode, is_restartable, context)?;
                    // After a write error the read side reports the closure, with the backend's last responses.
                    if self.client.poll_forward(context, &mut backend.peer).is_ready() {
                        has_received |= self.send_unnamed_restoration(backend, context);
                        self.forward_end_of_input(backend)?;
                    }
                }
                if self.is_terminated && !self.tracker.has_pending_requests() && self.has_delivered_responses(backend) {
                    return Poll::Ready(Ok(RelayExit::ClientClosed));
                }

                if self.must_stop(backend, mode) {
                    return Poll::Ready(Ok(RelayExit::Stopped));
                }
                if self.exit.is_some() && self.has_delivered_responses(backend) {
                    return Poll::Ready(Ok(self.exit.take().expect("checked")));
                }
                let new_position = backend.peer.get_forwarded_position() + self.client.get_forwarded_position();
                if !has_received && new_position == forwarded_position {
                    if matches!(mode, RelayMode::Hold(_) | RelayMode::Drain { is_swap_waiting: true }) {
                        self.publish_continuation(backend, handle, mode);
                    }
                    return Poll::Pending;
                }
            }
        })
        .await
    }

    /// The requests behind a restoration stay in the buffer, because they are sent again if it fails.
    #[inline]
    fn poll_requests(&mut self, context: &mut Context<'_>) -> Poll<std::io::Result<()>> {
        let position = self.tracker.get_answered_position();
        if self.restoration_batch_count > 0 && self.client.is_retention_full(position) {
            return Poll::Pending;
        }
        self.client.poll_receive(context, position)
    }

    /// As with a direct connection, the client still gets the responses, and the backend can notice that it has left.
    fn forward_end_of_input(&mut self, backend: &Backend) -> SqlResult<()> {
        if self.is_input_closed && !self.has_forwarded_end_of_input && self.client.peek_message()?.is_none() {
            (self.is_terminated, self.has_forwarded_end_of_input) = (true, true);
            if self.tracker.has_pending_requests() {
                drop(backend.peer.shut_down_writes());
            }
        }
        Ok(())
    }

    fn accept_requests(
        &mut self,
        handle: &SessionHandle,
        mode: RelayMode<'_>,
        is_restartable: bool,
        context: &mut Context<'_>,
    ) -> SqlResult<()> {
        // An error in an earlier request can end the wait for a restoration that is partly written.
        while !self.is_sending_unnamed_restoration()
            && let Some(message) = self.client.peek_message()?
        {
            let tag = message.tag;
            let size = message.size;
            if size > self.max_message_bytes {
                let message = format!("a message of {size} bytes exceeds max_message_bytes={}", self.max_message_bytes);
                // The earlier batches get their own results first.
                let error = SqlError::create_fatal(sqlstate::PROGRAM_LIMIT_EXCEEDED, message);
                self.exit = (!self.tracker.has_complete_batch()).then_some(RelayExit::Failed(error));
                break;
            }
            if matches!(mode, RelayMode::RollBack) && self.tracker.is_between_batches() {
                handle.activity.lock().impact.begin_wait();
                break;
            }
            let needs_unnamed_restoration = self.tracker.needs_unnamed_restoration(message);
            if needs_unnamed_restoration && (self.tracker.may_change_unnamed() || self.restoration_batch_count > 0) {
                break;
            }
            if self.tracker.may_start_unit(tag, is_restartable) {
                let signature = compute_signature(message);
                let must_wait_for_restoration = self.is_interrupted() && self.restoration_batch_count > 0;
                if must_wait_for_restoration || !self.begin_unit(handle, mode, signature, context) {
                    break;
                }
                if self.is_interrupted() {
                    self.exit = Some(RelayExit::RolledBackTransaction);
                    break;
                }
            }
            if needs_unnamed_restoration {
                self.start_unnamed_restoration();
                break;
            }
            let message = self.client.peek_message()?.expect("no message was accepted meanwhile");
            self.tracker.record_request(message, self.client.get_accepted_position() + size as u64);
            self.client.accept_message(size);
            self.is_terminated |= tag == request::TERMINATE;
        }
        Ok(())
    }

    fn skip_restoration_responses(&mut self, backend: &mut Backend) -> SqlResult<()> {
        while self.restoration_batch_count > 0
            && let Some(message) = backend.peer.peek_message()?
        {
            if !message.is_whole() {
                return Err(SqlError::create_protocol_violation("a response to a restoration is too long"));
            }
            let tag = message.tag;
            let body = message.body.to_vec();
            backend.peer.remove_message(message.size);
            match tag {
                response::ERROR => {
                    let (mark, fields) = ErrorMark::split_from(&body);
                    let error = SqlError(fields.to_vec());
                    backend.was_terminated = mark == Some(ErrorMark::Terminated);
                    if mark == Some(ErrorMark::FailedRestoration) || error.is_orderly_exit() {
                        self.restoration_error = Some(error);
                    }
                }
                response::READY_FOR_QUERY if body == b"E" => {
                    let message = "terminating connection: its transaction failed on the server that it moved to";
                    return Err(SqlError::create_fatal(sqlstate::ADMIN_SHUTDOWN, message));
                }
                response::READY_FOR_QUERY => {
                    backend.apply_report()?;
                    self.restoration_batch_count -= 1;
                }
                _ => backend.record_asynchronous_message(tag, &body)?,
            }
        }
        if self.restoration_batch_count == 0 {
            // The next read finds a closure again.
            self.exit = Some(RelayExit::Restored);
        }
        Ok(())
    }

    fn accept_responses(
        &mut self,
        backend: &mut Backend,
        handle: &SessionHandle,
        mode: RelayMode<'_>,
    ) -> SqlResult<()> {
        while let Some(message) = backend.peer.peek_message()? {
            let size = message.size;
            if message.tag == REPORT_TAG && message.is_whole() {
                backend.partial_report.extend(message.body);
                backend.peer.remove_message(size);
                continue;
            }
            if self.is_unnamed_restoration_response(message) {
                if let Err(error) = self.check_unnamed_restoration(message) {
                    self.exit = Some(RelayExit::Failed(error));
                    break;
                }
                backend.peer.remove_message(size);
                continue;
            }
            let is_batch_end = message.tag == response::READY_FOR_QUERY;
            if !self.tracker.has_pending_requests() {
                backend.ready_position = backend.peer.get_accepted_position() + size as u64;
            }
            match message.tag {
                response::PARAMETER_STATUS if message.is_whole() => {
                    let mut fields = Fields(message.body);
                    let name = fields.take_string()?;
                    let value = fields.take_string()?;
                    backend.parameters.insert(name.to_vec(), value.to_vec());
                }
                response::ERROR | response::NOTICE if message.is_whole() => {
                    if let Some(exit) = self.classify_error(backend, message.tag, message.body) {
                        backend.was_terminated = ErrorMark::split_from(message.body).0 == Some(ErrorMark::Terminated);
                        // Responses to the refused batch that are still buffered must not reach the client.
                        if (matches!(exit, RelayExit::StaleRoute | RelayExit::Unexecuted)
                            || self.is_last_error_of_replica(backend, &exit))
                            && let Some(position) = backend.find_unanswered_position()
                        {
                            backend.peer.rewind_to(position);
                        } else if matches!(exit, RelayExit::ReplacedError(_)) {
                            self.tracker.record_response(message);
                            backend.peer.remove_message(size);
                        }
                        self.exit = Some(exit);
                        break;
                    }
                }
                _ => {}
            }
            let tag = message.tag;
            self.tracker.record_response(message);
            backend.peer.accept_message(size);
            if is_batch_end {
                self.complete_batch(backend, handle, mode)?;
            } else if self.tracker.needs_sync() && !self.tracker.is_between_batches() {
                backend.described_prefix = Some(DescribedPrefix {
                    request_position: self.client.get_accepted_position(),
                    response_position: backend.peer.get_accepted_position(),
                    description_length: self.tracker.named_descriptions.len(),
                });
            } else if !matches!(tag, response::BIND_COMPLETE | response::ROW_DESCRIPTION | response::NO_DATA) {
                backend.described_prefix = None;
            }
        }
        Ok(())
    }

    /// The state is published before the transaction's end, so a swap that sees the end reports the final state.
    fn complete_batch(&mut self, backend: &mut Backend, handle: &SessionHandle, mode: RelayMode<'_>) -> SqlResult<()> {
        if backend.apply_report()? {
            handle.publish_state(&backend.state);
            // The balancer never signals a session that it cannot move.
            if handle.route.is_pinned() || handle.route.needs_primary() {
                handle.signal.raise_signal();
            }
        }
        let has_pending_requests = self.tracker.has_pending_requests();
        self.batches_until_loan = self.batches_until_loan.map(|count| count.saturating_sub(1));
        self.is_cancelling &= has_pending_requests;
        if !self.tracker.is_in_transaction() || backend.state.has_restartable_transaction() {
            let has_transient_state = backend.state.blocking_reason.as_ref().is_some_and(BlockingReason::is_transient);
            let is_watched = !matches!(mode, RelayMode::Open);
            let is_busy = !self.tracker.is_idle() || (is_watched && self.tracker.needs_sync());
            let has_written = std::mem::take(&mut backend.state.has_new_write);
            let (mut activity, now) = (handle.activity.lock(), self.get_message_time());
            activity.record_state_use(backend.state.blocking_reason.is_some(), has_written, now);
            activity.end_unit(has_transient_state, is_busy, now);
            if let RelayMode::Hold(hold) = mode {
                hold.end_unit(&mut activity, !self.tracker.is_in_transaction());
            }
            drop(activity);
            if is_watched {
                handle.progress_changed.notify_waiters();
            }
        } else if backend.target.is_read_only() && backend.state.open_transaction.is_none() {
            handle.activity.lock().record_blocking_reader();
        }
        Ok(())
    }
}
