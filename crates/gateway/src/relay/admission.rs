//! Decides whether a request may be forwarded while a swap drains the connection's server.

use std::task::Context;

use branchline_session_protocol::OpenTransaction;
use tokio::time::{Instant, sleep_until};

use super::{Relay, RelayMode};
use crate::backend::Backend;
use crate::peer::split_message;
use crate::protocol::request;
use crate::registry::SessionHandle;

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
        let now = Instant::now();
        let is_admitted = match mode {
            RelayMode::Open => true,
            RelayMode::Hold(_) if activity.has_transient_state(now) => true,
            RelayMode::Hold(hold) => {
                if self.pacing_timer.is_none() && !is_pipelined {
                    self.pacing_timer =
                        hold.pacer.lock().reserve_start_time(now).map(|time| Box::pin(sleep_until(time)));
                }
                self.pacing_timer.as_mut().is_none_or(|timer| timer.as_mut().poll(context).is_ready())
                    && hold.admit_transaction(activity.predict_duration(signature), now, context.waker())
            }
            RelayMode::Drain => is_continuation,
            RelayMode::RollBack | RelayMode::Leave => false,
        };
        activity.is_suspended = is_continuation && !is_admitted;
        if is_admitted {
            self.pacing_timer = None;
            activity.begin_unit(signature, now);
        }
        is_admitted
    }

    /// Tells whether the open transaction can outlast a swap: it cannot write, and none of its statements would take a
    /// snapshot on the old server for a request that the client sends after the switch.
    pub(super) fn is_reader(&self, backend: &Backend) -> bool {
        if !backend.target.endpoint.as_ref().is_some_and(|endpoint| endpoint.is_read_only) {
            return false;
        }
        match backend.state.open_transaction {
            Some(OpenTransaction::Restartable { .. }) if !self.tracker.has_pending_requests() => true,
            Some(OpenTransaction::FixedSnapshot) => true,
            _ if self.tracker.is_in_transaction() => false,
            _ => self.tracker.is_between_batches() && !self.may_open_blocking_transaction(),
        }
    }

    /// Predicts whether the pending requests open a transaction without a fixed snapshot. If the result is wrongly false,
    /// that transaction is rolled back after the switch.
    fn may_open_blocking_transaction(&self) -> bool {
        let Some(mut requests) = self.client.get_retained_bytes(self.tracker.get_answered_position()) else {
            return true;
        };
        let mut may_be_in_transaction = false;
        let mut has_fixed_snapshot = false;
        let mut execute_count = 0;
        while let Ok(Some(message)) = split_message(requests) {
            let has_keyword = |keywords: &[&[u8]]| {
                let mut words = message.body.split(|&byte| !byte.is_ascii_alphanumeric() && byte != b'_');
                matches!(message.tag, request::QUERY | request::PARSE)
                    && words.any(|word| keywords.iter().any(|keyword| word.eq_ignore_ascii_case(keyword)))
            };
            execute_count += usize::from(message.tag == request::EXECUTE);
            may_be_in_transaction |= execute_count > 1 || has_keyword(&[b"begin", b"start"]);
            has_fixed_snapshot |= has_keyword(&[b"repeatable"]);
            requests = requests.get(message.size..).unwrap_or_default();
        }
        may_be_in_transaction && !has_fixed_snapshot
    }
}
