//! Decides when the client's socket can be lent to the backend, and afterwards catches up with the loan's messages.

use std::task::{Context, Waker};

use branchline_socket_loan::{Direction, Entry};
use tokio::time::Instant;

use super::{Relay, RelayMode};
use crate::backend::Backend;
use crate::protocol::SqlResult;
use crate::registry::SessionHandle;

impl Relay {
    /// Tells whether a loan is due, no byte is in transit, and the gateway has nothing to add to the next request.
    pub(super) fn can_lend_socket(&self, backend: &Backend) -> bool {
        self.batches_until_loan == Some(0)
            && self.tracker.get_answered_position() == self.client.get_accepted_position()
            && self.can_interrupt(backend)
            && !(self.client.has_unaccepted_bytes() || backend.peer.has_unaccepted_bytes())
            && !(self.is_interrupted() || self.tracker.may_answer_dropped_sync())
            && !(self.tracker.unnamed_statement.is_absent || self.is_input_closed)
            // A notification that is on its way to the gateway would reach the client after later responses.
            && !backend.state.is_listening()
    }

    /// Returns when the message that is being accepted was sent.
    #[inline]
    pub(super) fn get_message_time(&self) -> Instant {
        self.replayed_time.unwrap_or_else(Instant::now)
    }

    /// Accepts `entries` as if they had been forwarded. `loan_time` is when their loan began.
    pub fn replay_entries(
        &mut self,
        entries: &[Entry<'_>],
        loan_time: Instant,
        backend: &mut Backend,
        handle: &SessionHandle,
    ) -> SqlResult<()> {
        let loan_duration = loan_time.elapsed();
        let context = &mut Context::from_waker(Waker::noop());
        for entry in entries {
            self.replayed_time = Some(loan_time + loan_duration.saturating_sub(entry.age));
            match entry.direction {
                Direction::Request => {
                    self.client.append_bytes(entry.bytes, self.tracker.get_answered_position())?;
                    let is_restartable = backend.state.has_restartable_transaction();
                    self.accept_requests(handle, RelayMode::Open, is_restartable, context)?;
                    self.client.skip_bytes(entry.delivered_bytes)?;
                }
                Direction::Response => {
                    backend.peer.append_bytes(entry.bytes, u64::MAX)?;
                    self.accept_responses(backend, handle, RelayMode::Open)?;
                    backend.peer.skip_bytes(entry.delivered_bytes)?;
                }
            }
        }
        self.replayed_time = None;
        Ok(())
    }
}
