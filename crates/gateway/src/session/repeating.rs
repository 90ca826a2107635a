//! Takes the requests that a backend has not answered to another backend.

use super::{Departure, Session};
use crate::backend::Backend;
use crate::directory::{Route, Target};
use crate::peer::split_message;
use crate::protocol::{Messages, SqlResult, request};
use crate::relay::build_refusal_error;

impl Session<'_> {
    /// For [`crate::relay::RelayExit::Unexecuted`].
    pub(super) async fn leave_refusing_backend(&mut self, backend: Backend) -> SqlResult<Departure> {
        if !self.relay.can_repeat_requests(&backend) {
            self.relay.tracker.discard_pending();
            return Err(build_refusal_error("its server has been replaced or its endpoint has moved"));
        }
        self.rewind_unanswered_requests(&backend)?;
        let departure = Departure::from_lost_backend(backend, None);
        self.wait_for_route_change(&departure.target).await.map(|()| departure)
    }

    /// A server can learn of a move before the gateway does.
    pub(super) async fn wait_for_route_change(&self, target: &Target) -> SqlResult<()> {
        let (Route::Endpoint(key), Some(endpoint)) = (&*self.handle.route, &target.endpoint) else { return Ok(()) };
        let directory = &self.gateway.directory;
        tokio::select! {
            waited = directory.wait_for_route_version(key, endpoint.version + 1, self.gateway.get_server_timeout()) => {
                waited.map_err(|error| self.build_move_error(error))
            }
            () = directory.wait_for_other_target(&self.handle.route, Some(target)) => Ok(()),
        }
    }

    /// Makes the pending requests unsent again, also those of an open batch. The buffer must have them, the client must have no
    /// response after `backend.find_unanswered_position()`, and `backend` must not be used again.
    pub(super) fn rewind_unanswered_requests(&mut self, backend: &Backend) -> SqlResult<()> {
        let is_in_transaction = self.relay.tracker.is_in_transaction();
        let prefix =
            backend.described_prefix.filter(|_| backend.peer.get_forwarded_position() > backend.ready_position);
        let position = prefix.map_or(self.relay.tracker.get_answered_position(), |prefix| prefix.request_position);
        self.relay.client.rewind_to(position);
        if let Some(prefix) = prefix {
            self.relay.tracker.keep_described_prefix(prefix.description_length);
        }
        let descriptions = std::mem::take(&mut self.relay.tracker.named_descriptions);
        self.gateway.metrics.resent_batches.inc_by(self.relay.tracker.discard_pending() as u64);
        if prefix.is_some() {
            (self.unreported_requests, self.unreported_descriptions) = (self.list_unreported_requests()?, descriptions);
        }
        match is_in_transaction {
            true => self.relay.tracker.record_internal_batch(position, true),
            false => self.record_boundary(),
        }
        Ok(())
    }

    /// A backend reports its statements only at the end of a batch.
    pub(super) fn list_unreported_requests(&self) -> SqlResult<Messages> {
        let mut unreported = Messages::default();
        let build_error = || self.build_move_error("its server was lost before it reported a prepared statement");
        let position = self.relay.tracker.get_answered_position();
        let mut requests = self.relay.client.get_retained_bytes(position).ok_or_else(build_error)?;
        while let Some(message) = split_message(requests)? {
            let bytes = requests.split_off(..message.size).ok_or_else(build_error)?;
            if matches!(
                (message.tag, message.body),
                (request::PARSE, [1..=255, ..]) | (request::CLOSE | request::DESCRIBE, [b'S', 1..=255, ..])
            ) {
                unreported.0.extend(bytes);
            }
        }
        Ok(unreported)
    }
}
