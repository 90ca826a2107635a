//! Decides what a backend's error means for the pending requests. Only an [`ErrorMark`] or the severity counts as the
//! server's statement, because SQL can raise any SQLSTATE.

use std::fmt::Display;

use branchline_session_protocol::{EXTERNAL_EFFECT_PARAMETER, ErrorMark, encode_forced_rollback_error};

use super::{Relay, RelayExit};
use crate::backend::Backend;
use crate::protocol::{
    Messages, SqlError, SqlResult, find_error_field, has_error_code, is_fatal_error, response, sqlstate,
};

/// `reason` tells why the server has refused the request.
pub fn build_refusal_error(reason: impl Display) -> SqlError {
    let message = format!("terminating connection: {reason}, and its request cannot be sent again");
    SqlError::create_fatal(sqlstate::ADMIN_SHUTDOWN, message)
}

/// Returns the error of a batch that a forced swap has interrupted. `is_uncommitted` must be the server's statement.
pub fn build_cancellation_error(is_uncommitted: bool) -> SqlError {
    if is_uncommitted {
        return SqlError(encode_forced_rollback_error());
    }
    let message = "a forced swap of its server cancelled the request, which may have committed a transaction";
    SqlError::new("ERROR", sqlstate::TRANSACTION_RESOLUTION_UNKNOWN, message)
}

impl Relay {
    /// For [`RelayExit::ReplacedError`].
    pub async fn send_error(&mut self, error: &SqlError) -> SqlResult<()> {
        Ok(self.client.send_messages(Messages::default().put_message(response::ERROR, &[&error.0])).await?)
    }

    /// Tells whether another server can run the pending requests, which have had no effect on the database, because the client
    /// has no part of an answer.
    pub fn can_repeat_requests(&self, backend: &Backend) -> bool {
        self.tracker.has_pending_requests()
            && !self.tracker.is_in_transaction()
            && !backend.parameters.contains_key(EXTERNAL_EFFECT_PARAMETER)
            && self.exit.is_none()
            && !self.is_sending_unnamed_restoration()
            && backend.find_unanswered_position() == Some(backend.peer.get_forwarded_position())
            && self.client.get_retained_bytes(self.tracker.get_answered_position()).is_some()
    }

    /// A backend's last error also flushes its partial answer, which would keep another server from answering.
    pub(super) fn is_last_error_of_replica(&self, backend: &Backend, exit: &RelayExit) -> bool {
        matches!(exit, RelayExit::BackendClosed(_)) && backend.target.is_replica && self.tracker.has_pending_requests()
    }

    /// Returns `None` for an error or a notice that is only forwarded.
    pub(super) fn classify_error(&self, backend: &Backend, tag: u8, body: &[u8]) -> Option<RelayExit> {
        let (mark, body) = ErrorMark::split_from(body);
        let has_code = |code| has_error_code(body, code);
        if tag == response::NOTICE {
            // PostgreSQL ends a cancelled wait for a synchronous standby with this warning, and then reports success.
            if self.is_cancelling && find_error_field(body, b'R') == b"SyncRepWaitForLSN" {
                let message = "terminating connection: a forced swap cancelled the wait for a synchronous standby";
                return Some(RelayExit::Failed(SqlError::create_unknown_outcome(message)));
            }
            // An immediate shutdown sends only this warning.
            let is_shutdown = has_code(sqlstate::ADMIN_SHUTDOWN) || has_code(sqlstate::CRASH_SHUTDOWN);
            return (is_shutdown && (self.tracker.is_idle() || backend.target.is_replica))
                .then_some(RelayExit::BackendClosed(None));
        }
        let error = SqlError(body.to_vec());
        Some(match mark {
            Some(ErrorMark::RefusedUnexecuted) if is_fatal_error(body) && self.can_repeat_requests(backend) => {
                RelayExit::Unexecuted
            }
            _ if is_fatal_error(body) => RelayExit::BackendClosed(Some(error)),
            Some(ErrorMark::RefusedUnexecuted) => self.classify_refusal(backend, error),
            // The server refuses the later batches too, so nothing commits.
            Some(ErrorMark::RefusedUncommitted) => RelayExit::BackendClosed(Some(build_refusal_error(error))),
            Some(ErrorMark::RefusedAfterCommit) => {
                RelayExit::Failed(SqlError::create_unknown_outcome(format!("terminating connection: {error}")))
            }
            Some(ErrorMark::CancelledUncommitted) if self.is_cancelling => {
                RelayExit::ReplacedError(build_cancellation_error(true))
            }
            Some(ErrorMark::CancelledUncommitted | ErrorMark::FailedRestoration | ErrorMark::Terminated) => {
                RelayExit::ReplacedError(error)
            }
            None if self.is_cancelling && has_code(sqlstate::QUERY_CANCELED) => {
                RelayExit::ReplacedError(build_cancellation_error(false))
            }
            None => return None,
        })
    }

    /// The oldest pending batch has executed nothing.
    fn classify_refusal(&self, backend: &Backend, error: SqlError) -> RelayExit {
        let is_unanswered = backend.peer.get_forwarded_position() <= backend.ready_position;
        if !self.tracker.is_in_transaction() {
            return match backend.find_unanswered_position() {
                None => RelayExit::BackendClosed(Some(build_refusal_error(error))),
                Some(_) if backend.target.is_replica || (is_unanswered && self.tracker.can_resend_pending()) => {
                    RelayExit::StaleRoute
                }
                // The server refuses the later batches too.
                Some(_) => RelayExit::Unexecuted,
            };
        }
        // With a stale route, `COMMIT AND CHAIN` has opened the transaction, which cannot restart on another branch.
        if is_unanswered && !error.has_code(sqlstate::STALE_ROUTE) && self.can_restart_pending(backend) {
            return RelayExit::StaleRoute;
        }
        RelayExit::ReplacedError(SqlError::new("ERROR", sqlstate::SERIALIZATION_FAILURE, error))
    }

    /// Tells whether the pending requests have had no effect, and a restarted transaction can run them instead.
    fn can_restart_pending(&self, backend: &Backend) -> bool {
        backend.target.is_read_only()
            && !backend.target.is_replica
            && backend.state.has_restartable_transaction()
            && self.tracker.is_continuing_transaction()
            && self.tracker.is_between_batches()
    }
}
