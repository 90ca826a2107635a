//! Brings a connection to a transaction boundary that its client would not reach by itself.

use std::time::Duration;

use branchline_session_protocol::{FAILED_TRANSACTION_QUERY, INTERNAL_STATEMENT};
use tokio::time::timeout;

use super::Session;
use crate::backend::{Backend, InternalRequests, InternalResult};
use crate::protocol::{Messages, SqlError, SqlResult, request};
use crate::relay::{EndedBatch, build_cancellation_error};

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

    /// A backend that waits for data ignores cancel requests. After the error it ignores the client's remaining data.
    pub(super) async fn abort_copy(&mut self, backend: &mut Backend) -> SqlResult<()> {
        self.relay.is_cancelling = true;
        self.relay.tracker.record_copy_failure();
        Ok(backend.peer.send_messages(Messages::default().put_message(request::COPY_FAIL, &[b"forced swap\0"])).await?)
    }

    /// A backend that waits for its client ignores cancel requests, and a `Sync` alone would commit an implicit transaction.
    pub(super) async fn abort_open_batch(&mut self, backend: &mut Backend) -> SqlResult<()> {
        let has_failed = self.relay.tracker.is_skipping_to_sync();
        let mut requests =
            InternalRequests { may_open_transaction: true, ends_failed_batch: has_failed, ..Default::default() };
        if has_failed {
            requests.messages.put_sync();
            requests.messages.put_close(INTERNAL_STATEMENT);
        } else {
            requests.messages.put_describe(INTERNAL_STATEMENT);
        }
        requests.end_batch();
        let result = self.run_internal_requests(backend, &requests).await?;
        self.relay.is_cancelling = false;
        self.relay.ended_batch = match has_failed {
            true => (!result.has_answered_client).then_some(EndedBatch::Failed),
            // The failed transaction gives the client its error.
            false if result.is_in_failed_transaction && result.is_uncommitted => None,
            false => Some(EndedBatch::Interrupted(build_cancellation_error(result.is_uncommitted))),
        };
        if result.is_in_failed_transaction {
            return self.roll_back_transaction(backend).await;
        }
        self.gateway.metrics.forced_rollbacks.inc();
        self.handle.record_forced_rollback();
        self.record_boundary();
        Ok(())
    }

    /// Gives `backend` the failed transaction and the failed batch that the client's next request continues.
    pub(super) async fn restore_interrupted_work(&mut self, backend: &mut Backend) -> SqlResult<()> {
        if self.relay.is_rolled_back {
            self.open_failed_transaction(backend).await?;
        }
        let Some(batch) = self.relay.ended_batch.take() else { return Ok(()) };
        if let EndedBatch::Interrupted(error) = batch {
            // No `Sync` need follow these, so the client could wait for ever.
            let next_tag = self.relay.client.peek_message()?.map(|message| message.tag);
            if matches!(next_tag, Some(request::QUERY | request::FUNCTION_CALL)) {
                self.relay.ended_batch = Some(EndedBatch::Interrupted(error));
                return Err(self.build_move_error("a forced swap has interrupted its open batch"));
            }
            self.relay.send_error(&error).await?;
        }
        let target = backend.target.clone();
        tokio::select! {
            result = backend.fail_batch() => result?,
            error = self.gateway.wait_for_replacement(self.handle, &target) => return Err(error),
        }
        self.relay.tracker.record_failed_batch();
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
        self.handle.record_forced_rollback();
        self.record_boundary();
        Ok(())
    }

    /// The client's request is not pipelined, because it would commit by itself if the transaction failed to open.
    async fn open_failed_transaction(&mut self, backend: &mut Backend) -> SqlResult<()> {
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
