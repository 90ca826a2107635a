//! Decides whether a request may be forwarded while a swap drains the connection's server.

use std::task::Context;
use std::time::Duration;

use branchline_session_protocol::OpenTransaction;

use super::{Relay, RelayMode};
use crate::activity::{Continuation, MIN_READER_AGE};
use crate::backend::Backend;
use crate::peer::split_message;
use crate::protocol::request;
use crate::registry::SessionHandle;

/// For a reader whose request cannot be sent again if the old server refuses it, or whose route would let it write.
const MIN_LONG_READER_AGE: Duration = Duration::from_secs(1);

impl Relay {
    /// Returns false if the unit of work that the next request may begin must wait. The activity stays locked from the
    /// decision to the start, so a swap that reads it after the switch time cannot miss an admitted unit.
    #[inline]
    pub(super) fn begin_unit(
        &mut self,
        handle: &SessionHandle,
        mode: RelayMode<'_>,
        signature: u32,
        context: &mut Context<'_>,
    ) -> bool {
        let is_pipelined = self.tracker.has_pending_requests();
        let is_continuation = self.tracker.is_in_transaction() && !is_pipelined;
        let mut activity = handle.activity.lock();
        let now = self.get_message_time();
        let is_admitted = match mode {
            RelayMode::Open => true,
            RelayMode::Hold(_) if activity.is_using_state(now) => true,
            RelayMode::Hold(hold) => hold.admit_unit(&mut activity, signature, &mut self.permit, context),
            RelayMode::Drain { .. } => is_continuation,
            RelayMode::RollBack | RelayMode::Leave => false,
        };
        if is_admitted {
            self.permit = None;
            activity.begin_unit(signature, now);
        }
        if is_admitted && self.restoration_batch_count == 0 {
            activity.impact.end_wait();
        } else if !is_pipelined {
            activity.impact.begin_wait();
        }
        is_admitted
    }

    pub(super) fn publish_continuation(&self, backend: &Backend, handle: &SessionHandle, mode: RelayMode<'_>) {
        let mut continuation = self.find_continuation(backend);
        // The connection is leaving the branch or the gateway, so its transaction cannot restart on the new server.
        if matches!(mode, RelayMode::Drain { .. }) {
            let may_need_restart = backend.state.has_restartable_transaction()
                || (!self.tracker.is_in_transaction() && self.may_have_several_statements());
            continuation = continuation
                .filter(|_| !may_need_restart)
                .map(|found| Continuation { needs_lock_transfer: false, ..found });
        }
        if std::mem::replace(&mut handle.activity.lock().continuation, continuation) != continuation {
            handle.progress_changed.notify_waiters();
        }
    }

    /// Tells whether a forced swap need not roll back the open transaction, although it may have to wait for a young request.
    /// A backend describes a moved transaction only with its answer to the restoration.
    pub fn may_outlast_swap(&self, backend: &Backend) -> bool {
        self.restoration_batch_count > 0 || self.find_continuation(backend).is_some()
    }

    /// Returns `None` if the open transaction may write, or has state that neither moves nor stays correct on the old server.
    fn find_continuation(&self, backend: &Backend) -> Option<Continuation> {
        let is_read_only = backend.target.is_read_only();
        match &backend.state.open_transaction {
            _ if self.tracker.is_idle() || self.restoration_batch_count > 0 => None,
            // A backend sends no notification inside a transaction, so its pending ones would be lost.
            _ if backend.state.is_listening() => None,
            Some(OpenTransaction::Restartable(transaction)) if !self.tracker.has_pending_requests() => {
                Some(Continuation {
                    min_age: Duration::ZERO,
                    needs_old_server: !self.is_flushed(backend),
                    needs_lock_transfer: !transaction.locks.is_empty(),
                })
            }
            Some(OpenTransaction::FixedSnapshot | OpenTransaction::Failed) => {
                let min_age = if is_read_only { MIN_READER_AGE } else { MIN_LONG_READER_AGE };
                (is_read_only || !self.may_have_several_statements()).then_some(Continuation {
                    min_age,
                    needs_old_server: true,
                    needs_lock_transfer: false,
                })
            }
            None if self.tracker.is_in_transaction() => None,
            // The statement may rely on that state, such as an advisory lock, which the new server would not have.
            _ if backend.state.blocking_reason.is_some() => None,
            _ if self.may_leave_cursor() => None,
            _ if is_read_only && (self.tracker.is_between_batches() || self.tracker.has_suspended_portal()) => {
                let min_age = if self.may_have_several_statements() { MIN_LONG_READER_AGE } else { MIN_READER_AGE };
                Some(Continuation { min_age, needs_old_server: true, needs_lock_transfer: true })
            }
            _ => None,
        }
    }

    /// Predicts whether the pending requests leave a cursor, for which a swap must wait. The backend states that only with
    /// its answer. After a wrong `false` the whole transaction stays on the old server, which refuses new snapshots.
    fn may_leave_cursor(&self) -> bool {
        let mut requests = self.client.get_retained_bytes(self.tracker.get_answered_position()).unwrap_or_default();
        let has_keyword =
            |keyword: &[u8]| requests.windows(keyword.len()).any(|text| text.eq_ignore_ascii_case(keyword));
        if has_keyword(b"declare") && has_keyword(b"cursor") {
            return true;
        }
        let mut has_portal = self.tracker.has_suspended_portal();
        while let Ok(Some(message)) = split_message(requests) {
            // `Bind` starts with the portal's name, and `Execute` ends with the row limit.
            has_portal |= matches!((message.tag, message.body), (request::BIND, [1..=255, ..]))
                || (message.tag == request::EXECUTE && !message.body.ends_with(&[0; 4]));
            requests = requests.get(message.size..).unwrap_or_default();
        }
        // Outside a transaction block, a portal ends with its batch.
        has_portal && (self.tracker.is_in_transaction() || self.may_have_several_statements())
    }

    /// Returns false only if the pending requests execute at most one statement.
    fn may_have_several_statements(&self) -> bool {
        let Some(mut requests) = self.client.get_retained_bytes(self.tracker.get_answered_position()) else {
            return true;
        };
        let mut statement_count = 0;
        while let Ok(Some(message)) = split_message(requests) {
            statement_count += match message.tag {
                request::EXECUTE => 1,
                request::QUERY if !message.is_whole() => return true,
                request::QUERY => message
                    .body
                    .split(|byte| b";\0".contains(byte))
                    .filter(|text| !text.trim_ascii().is_empty())
                    .count(),
                _ => 0,
            };
            requests = requests.get(message.size..).unwrap_or_default();
        }
        statement_count > 1
    }
}
