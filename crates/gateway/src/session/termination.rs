//! The termination of any of a session's backends ends the session: its current one, the one that it is leaving, or its spare.

use tokio::time::timeout;

use super::Session;
use crate::backend::Backend;
use crate::login::CANCEL_TIMEOUT;
use crate::protocol::{SqlError, SqlResult, sqlstate};
use crate::registry::SessionHandle;

fn build_termination_error() -> SqlError {
    SqlError::create_fatal(sqlstate::ADMIN_SHUTDOWN, "terminating connection due to administrator command")
}

impl SessionHandle {
    /// Must run for each backend that the session closes or leaves without reading its last error.
    pub(super) async fn observe_backend(&self, backend: &mut Backend) {
        let is_terminated = backend.poll_termination().await;
        self.progress.lock().is_terminated |= is_terminated;
    }

    /// Returns `backend` if the `result` of its restoration is a success.
    pub(super) async fn finish_restoration(&self, mut backend: Backend, result: SqlResult<()>) -> SqlResult<Backend> {
        if result.is_err() {
            self.observe_backend(&mut backend).await;
        }
        result.map(|()| backend)
    }

    pub(super) fn check_termination(&self) -> SqlResult<()> {
        if self.progress.lock().is_terminated { Err(build_termination_error()) } else { Ok(()) }
    }
}

impl Session<'_> {
    /// Returns the client's error. `backend` is on a replaced server, where a reader has committed nothing.
    pub(super) fn end_terminated_reader(&mut self, backend: &Backend, is_reader: bool) -> SqlError {
        if self.relay.tracker.has_pending_requests() {
            // A running statement does not notice that its connection is closed.
            let cancel_target = backend.cancel_target.clone();
            tokio::spawn(timeout(CANCEL_TIMEOUT, async move { cancel_target.send_cancel().await }));
        }
        if is_reader {
            self.relay.tracker.discard_pending();
        }
        build_termination_error()
    }
}
