//! Brings a connection to a transaction boundary that its client would not reach by itself.

use std::time::Duration;

use branchline_session_protocol::FAILED_TRANSACTION_QUERY;
use tokio::time::timeout;

use super::Session;
use crate::backend::{Backend, INTERNAL_STATEMENT, InternalRequests, InternalResult};
use crate::protocol::{SqlError, SqlResult};

/// A cancel request has no effect if it arrives between two statements, so it is repeated. This is also its timeout.
pub(super) const CANCEL_INTERVAL: Duration = Duration::from_millis(250);
/// It also shows the modes that the client's own `ROLLBACK AND CHAIN` would keep.
const ROLLBACK_QUERY: &[u8] = b"/* branchline session state */ ROLLBACK AND CHAIN; SHOW transaction_isolation; \
    SHOW transaction_read_only; SHOW transaction_deferrable; ROLLBACK";

impl Session<'_> {
    /// The client must have no pending request.
    pub(super) async fn run_internal_requests(
        &mut self,
        backend: &mut Backend,
        requests: &InternalRequests,
    ) -> SqlResult<InternalResult> {
        let target = backend.target.clone();
        let known_parameters = backend.parameters.clone();
        let result = tokio::select! {
            result = backend.run_requests(requests) => result?,
            error = self.gateway.wait_for_replacement(self.handle, &target) => return Err(error),
        };
        self.handle.publish_state(&backend.state);
        self.report_parameters(&known_parameters, backend).await?;
        Ok(result)
    }

    /// Sends the `Sync` of [`crate::tracker::RequestTracker::needs_sync`].
    pub(super) async fn synchronize_backend(&mut self, backend: &mut Backend) -> SqlResult<()> {
        self.run_internal_requests(backend, &InternalRequests::create_noop()).await?.check_success()?;
        self.record_boundary();
        Ok(())
    }

    pub(super) async fn cancel_requests(&mut self, backend: &Backend) {
        self.relay.is_cancelling = true;
        drop(timeout(CANCEL_INTERVAL, backend.cancel_target.send_cancel()).await);
    }

    /// A backend that waits for its client ignores cancel requests, and a `Sync` alone would commit an implicit transaction.
    pub(super) async fn abort_open_batch(&mut self, backend: &mut Backend) -> SqlResult<()> {
        let mut requests = InternalRequests { may_open_transaction: true, ..Default::default() };
        requests.messages.put_describe(INTERNAL_STATEMENT);
        requests.end_batch();
        if !self.run_internal_requests(backend, &requests).await?.is_in_failed_transaction {
            return Err(self.build_move_error("a forced swap has rolled back its open batch"));
        }
        self.relay.tracker.record_internal_batch(self.relay.client.get_accepted_position(), true);
        Ok(())
    }

    /// The client learns of the rollback from its next request.
    pub(super) async fn roll_back_transaction(&mut self, backend: &mut Backend) -> SqlResult<()> {
        let mut requests = InternalRequests::default();
        requests.put_query(ROLLBACK_QUERY);
        let result = self.run_internal_requests(backend, &requests).await?;
        let ([isolation, read_only, deferrable], []) = (&result.values[..], &result.errors[..]) else {
            return Err(self.build_move_error("the rollback of its transaction has failed"));
        };
        let access = if read_only == "on" { "READ ONLY" } else { "READ WRITE" };
        let deferral = if deferrable == "on" { "DEFERRABLE" } else { "NOT DEFERRABLE" };
        self.relay.rolled_back_modes = format!("ISOLATION LEVEL {isolation}, {access}, {deferral}");
        self.relay.tracker.unnamed_statement.record_backend_change();
        self.relay.is_rolled_back = true;
        self.gateway.metrics.forced_rollbacks.inc();
        self.record_boundary();
        Ok(())
    }

    /// The client's request is not pipelined, because it would commit by itself if the transaction failed to open.
    pub(super) async fn open_failed_transaction(&mut self, backend: &mut Backend) -> SqlResult<()> {
        let mut requests = InternalRequests { may_open_transaction: true, ..Default::default() };
        requests.put_query(format!("/* branchline session state */ BEGIN {}", self.relay.rolled_back_modes).as_bytes());
        requests.put_query(FAILED_TRANSACTION_QUERY);
        if !self.run_internal_requests(backend, &requests).await?.is_in_failed_transaction {
            return Err(SqlError::create_protocol_violation("the server did not open a failed transaction"));
        }
        self.relay.is_rolled_back = false;
        self.relay.tracker.unnamed_statement.record_backend_change();
        self.relay.tracker.record_internal_batch(self.relay.client.get_accepted_position(), true);
        Ok(())
    }

    pub(super) fn record_boundary(&mut self) {
        self.relay.tracker.record_internal_batch(self.relay.client.get_accepted_position(), false);
        self.handle.activity.lock().discard_transaction();
        self.gateway.registry.progress_changed.notify_waiters();
    }
}
