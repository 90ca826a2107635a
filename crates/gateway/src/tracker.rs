//! Follows the messages of one connection, without I/O, to know when it is between transactions.
//!
//! A *batch* is the requests up to a `Sync`, a `Query` or a `FunctionCall`, which the backend answers with
//! `ReadyForQuery`. Counting those three is not enough: a backend ignores `Sync` during `COPY FROM STDIN`, and skips
//! every other message between an error in the extended protocol and the next `Sync`.

use std::collections::VecDeque;

use crate::peer::MessageView;
use crate::protocol::{request, response};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum PendingRequest {
    /// A `Parse`, `Bind`, `Describe` or `Close`. Each has one final response, as the next four have.
    Extended,
    Execute,
    /// The gateway's `Parse` or `Describe` of an absent unnamed statement.
    UnnamedRestoration,
    /// A `Parse` or a `Close` of the unnamed statement, with the length of its entry in `pending_definitions`.
    UnnamedReplacement(usize),
    UnnamedDescribe,
    /// A `CopyDone` or `CopyFail` that was sent before its `CopyInResponse` arrived.
    CopyEnd,
    /// The last request of a batch, with its end position in the client's stream.
    Sync(u64),
    Query(u64),
    FunctionCall(u64),
}

/// PostgreSQL keeps the unnamed statement in a private variable, so it is taken from the messages. The buffers are reused.
#[derive(Default)]
pub struct UnnamedStatement {
    /// The body of its `Parse`, or empty if there is no statement.
    pub definition: Vec<u8>,
    /// The bodies of its `ParameterDescription` and `RowDescription`, or empty if the client did not ask for them.
    pub description: Vec<u8>,
    /// The backend does not have it. Its analysis takes a snapshot and locks, and can fail, so it waits for its next use.
    pub is_absent: bool,
}

impl UnnamedStatement {
    pub fn record_backend_change(&mut self) {
        self.is_absent = !self.definition.is_empty();
    }

    pub fn clear(&mut self) {
        self.is_absent = false;
        self.definition.clear();
        self.description.clear();
    }
}

#[derive(Default)]
pub struct RequestTracker {
    pending: VecDeque<PendingRequest>,
    /// Requests were sent after the end of the last batch.
    is_batch_open: bool,
    is_skipping_to_sync: bool,
    is_copying_in: bool,
    /// A `Sync` was removed from `pending` for the current copy.
    has_dropped_sync: bool,
    /// The status of the last `ReadyForQuery` was not idle.
    is_in_transaction: bool,
    /// The oldest pending batch has a response that only its execution can give.
    has_executed: bool,
    /// A statement of the oldest pending batch has returned, with or without an error. It can have committed.
    has_finished_statement: bool,
    /// The end of the last answered batch in the client's stream.
    answered_position: u64,
    pub unnamed_statement: UnnamedStatement,
    /// The oldest pending batch has replaced `unnamed_statement`.
    has_replaced_unnamed: bool,
    /// The bodies of the pending `Parse` messages of the unnamed statement.
    pending_definitions: VecDeque<u8>,
    /// The bodies of the descriptions of named statements that the oldest pending batch has received, unless it has a portal.
    pub named_descriptions: Vec<u8>,
    /// The open batch has a portal, or an unnamed statement that is too long to keep.
    has_unmovable_state: bool,
    /// The open batch is fetching its last portal's rows in parts.
    has_suspended_portal: bool,
    /// The backend may still answer a `Sync` that was removed from `pending`.
    may_answer_dropped_sync: bool,
    /// The oldest pending request is sending copy data.
    is_copying_out: bool,
}

impl RequestTracker {
    /// `position` is where the client's first request starts.
    pub fn new(position: u64) -> Self {
        Self { answered_position: position, ..Self::default() }
    }

    pub fn is_between_batches(&self) -> bool {
        !(self.is_batch_open || self.is_skipping_to_sync || self.is_copying_in)
    }

    pub fn has_pending_requests(&self) -> bool {
        !self.pending.is_empty() || !self.is_between_batches()
    }

    /// Tells whether a batch without its `ReadyForQuery` can have committed, or can do so without further input.
    pub fn may_commit(&self) -> bool {
        let may_execute =
            |request: &PendingRequest| *request == PendingRequest::Execute || request.get_batch_end().is_some();
        self.has_finished_statement || (!self.is_copying_in && self.pending.iter().any(may_execute))
    }

    /// Tells whether the backend will end a pending batch without further input.
    pub fn has_complete_batch(&self) -> bool {
        !self.is_copying_in && self.pending.iter().any(|request| request.get_batch_end().is_some())
    }

    pub fn is_copying_out(&self) -> bool {
        self.is_copying_out
    }

    /// Tells whether the request `message` needs the unnamed statement, and the backend may not have it.
    #[inline]
    pub fn needs_unnamed_restoration(&self, message: MessageView<'_>) -> bool {
        let is_use = || match message.tag {
            request::BIND => message.body.split(|&byte| byte == 0).nth(1).is_some_and(<[u8]>::is_empty),
            tag => tag == request::DESCRIBE && message.body == b"S\0",
        };
        // If an error skips a replacement in the same batch, it also skips `message`.
        let is_replaced = || {
            let mut open_batch = self.pending.iter().rev().take_while(|request| request.get_batch_end().is_none());
            open_batch.any(|request| matches!(request, PendingRequest::UnnamedReplacement(_)))
        };
        self.unnamed_statement.is_absent
            && !(self.is_skipping_to_sync || self.is_copying_in)
            && is_use()
            && !is_replaced()
    }

    /// Tells whether a pending request can replace, remove or restore the unnamed statement.
    pub fn may_change_unnamed(&self) -> bool {
        use PendingRequest::*;
        self.pending.iter().any(|request| matches!(request, UnnamedReplacement(_) | UnnamedRestoration | Query(_)))
    }

    /// Records a request of the gateway's own, which becomes part of the client's batch.
    pub fn record_unnamed_restoration(&mut self) {
        self.has_unmovable_state &= self.is_batch_open;
        self.is_batch_open = true;
        self.pending.push_back(PendingRequest::UnnamedRestoration);
    }

    pub fn is_answering_unnamed_restoration(&self) -> bool {
        self.pending.front() == Some(&PendingRequest::UnnamedRestoration)
    }

    pub fn is_idle(&self) -> bool {
        !self.has_pending_requests() && !self.is_in_transaction
    }

    /// Tells whether a request with `tag` could start a transaction, or continue one that `is_restartable`. After a pending
    /// batch that is not yet known.
    pub fn may_start_unit(&self, tag: u8, is_restartable: bool) -> bool {
        let is_statement = !matches!(
            tag,
            request::COPY_DATA | request::COPY_DONE | request::COPY_FAIL | request::FLUSH | request::TERMINATE
        );
        is_statement
            && self.is_between_batches()
            && (is_restartable || !self.is_in_transaction || !self.pending.is_empty())
    }

    pub fn has_suspended_portal(&self) -> bool {
        self.has_suspended_portal
    }

    pub fn get_answered_position(&self) -> u64 {
        self.answered_position
    }

    pub fn is_in_transaction(&self) -> bool {
        self.is_in_transaction
    }

    /// Tells whether the next response is for the first statement of a batch that began inside a transaction.
    pub fn is_continuing_transaction(&self) -> bool {
        self.is_in_transaction && !self.has_executed
    }

    /// Tells whether the connection can move only after a `Sync` of the gateway's own. That ends a batch that has only
    /// prepared and described statements, and whose client may never send another request. It also waits for the answer
    /// to a dropped `Sync`.
    pub fn needs_sync(&self) -> bool {
        let is_waiting_for_client =
            self.pending.is_empty() && !(self.is_in_transaction || self.is_skipping_to_sync || self.is_copying_in);
        is_waiting_for_client
            && if self.is_batch_open { !self.has_unmovable_state } else { self.may_answer_dropped_sync }
    }

    /// Tells whether the backend has answered every request, and waits for more of a batch.
    pub fn is_waiting_in_batch(&self) -> bool {
        self.pending.is_empty() && !self.is_between_batches()
    }

    pub fn is_skipping_to_sync(&self) -> bool {
        self.is_skipping_to_sync
    }

    pub fn is_copying_in(&self) -> bool {
        self.is_copying_in
    }

    /// Records a `CopyFail` of the gateway's own.
    pub fn record_copy_failure(&mut self) {
        self.is_copying_in = false;
    }

    /// Records that a request of the gateway's own has failed, and that no `Sync` has followed it.
    pub fn record_failed_batch(&mut self) {
        (self.is_batch_open, self.is_skipping_to_sync) = (true, true);
    }

    pub fn may_answer_dropped_sync(&self) -> bool {
        self.may_answer_dropped_sync
    }

    /// Records that a batch of the gateway's own has followed the client's requests up to `position`.
    pub fn record_internal_batch(&mut self, position: u64, is_in_transaction: bool) {
        assert!(self.pending.is_empty(), "requests {:?} are pending", self.pending);
        self.answered_position = position;
        self.named_descriptions.clear();
        self.is_in_transaction = is_in_transaction;
        (self.is_batch_open, self.is_skipping_to_sync) = (false, false);
        (self.has_executed, self.has_finished_statement, self.has_suspended_portal) = (false, false, false);
        self.has_replaced_unnamed = false;
        self.may_answer_dropped_sync = false;
    }

    /// Tells whether the pending requests are whole batches that began between transactions and have had no effect.
    pub fn can_resend_pending(&self) -> bool {
        self.is_between_batches() && !self.is_in_transaction && !self.has_executed
    }

    /// Makes `discard_pending` keep the effects of a [`crate::backend::DescribedPrefix`].
    pub fn keep_described_prefix(&mut self, description_length: usize) {
        self.named_descriptions.truncate(description_length);
        self.has_replaced_unnamed = false;
    }

    /// Forgets the pending requests, which the caller will send again, and returns the number of their batches.
    pub fn discard_pending(&mut self) -> usize {
        if self.has_replaced_unnamed {
            self.unnamed_statement.clear();
        }
        self.pending_definitions.clear();
        self.named_descriptions.clear();
        self.has_finished_statement = false;
        self.pending.drain(..).filter(|request| request.get_batch_end().is_some()).count()
    }

    /// `end_position` is where the message ends in the client's stream.
    #[inline]
    pub fn record_request(&mut self, message: MessageView<'_>, end_position: u64) {
        let pending = match (message.tag, message.body) {
            (request::SYNC, _) if self.is_copying_in => return,
            (request::SYNC, _) => {
                self.is_skipping_to_sync = false;
                PendingRequest::Sync(end_position)
            }
            _ if self.is_skipping_to_sync => return,
            (request::DESCRIBE, b"S\0") => PendingRequest::UnnamedDescribe,
            (request::BIND | request::DESCRIBE, _) => PendingRequest::Extended,
            (request::EXECUTE, _) => PendingRequest::Execute,
            (request::QUERY, _) => PendingRequest::Query(end_position),
            (request::FUNCTION_CALL, _) => PendingRequest::FunctionCall(end_position),
            (request::PARSE, [0, ..]) if message.is_whole() => {
                self.pending_definitions.extend(message.body);
                PendingRequest::UnnamedReplacement(message.body.len())
            }
            (request::PARSE, [0, ..]) | (request::CLOSE, b"S\0") => PendingRequest::UnnamedReplacement(0),
            (request::PARSE | request::CLOSE, _) => PendingRequest::Extended,
            (request::COPY_DONE | request::COPY_FAIL, _) => {
                if !std::mem::take(&mut self.is_copying_in) && !self.pending.is_empty() {
                    self.pending.push_back(PendingRequest::CopyEnd);
                }
                return;
            }
            _ => return,
        };
        // The copy has failed, or this request makes it fail.
        self.is_copying_in = false;
        let is_long_unnamed = message.tag == request::PARSE && pending == PendingRequest::UnnamedReplacement(0);
        self.has_unmovable_state = (self.has_unmovable_state && self.is_batch_open)
            || matches!(message.tag, request::BIND | request::EXECUTE)
            || is_long_unnamed;
        self.is_batch_open = pending.get_batch_end().is_none();
        self.has_suspended_portal &= message.tag == request::EXECUTE;
        self.pending.push_back(pending);
    }

    #[inline]
    pub fn record_response(&mut self, message: MessageView<'_>) {
        use response::*;
        let is_describing_unnamed = self.pending.front() == Some(&PendingRequest::UnnamedDescribe);
        self.has_finished_statement |= message.tag == COMMAND_COMPLETE
            || (matches!(message.tag, PORTAL_SUSPENDED | ERROR)
                && !(self.is_copying_in || self.is_in_transaction)
                && self.pending.front() == Some(&PendingRequest::Execute));
        if matches!(message.tag, PARAMETER_DESCRIPTION | ROW_DESCRIPTION)
            && !self.has_unmovable_state
            && self.pending.front() == Some(&PendingRequest::Extended)
        {
            self.named_descriptions.extend(message.body);
        }
        match message.tag {
            DATA_ROW => self.has_executed = true,
            PARSE_COMPLETE | BIND_COMPLETE | CLOSE_COMPLETE | NO_DATA => self.complete_extended(),
            PARAMETER_DESCRIPTION if is_describing_unnamed => {
                message.body.clone_into(&mut self.unnamed_statement.description)
            }
            ROW_DESCRIPTION => {
                if is_describing_unnamed {
                    self.unnamed_statement.description.extend(message.body);
                }
                self.complete_extended();
            }
            COMMAND_COMPLETE | EMPTY_QUERY | PORTAL_SUSPENDED => {
                (self.has_executed, self.has_dropped_sync, self.is_copying_out) = (true, false, false);
                self.complete_extended();
                self.has_suspended_portal = message.tag == PORTAL_SUSPENDED && self.pending.is_empty();
            }
            READY_FOR_QUERY => {
                self.complete_batch();
                self.named_descriptions.clear();
                self.is_in_transaction = message.body != b"I";
                (self.has_executed, self.has_finished_statement, self.has_replaced_unnamed) = (false, false, false);
            }
            ERROR => self.record_error(),
            COPY_IN => self.start_copy(),
            COPY_OUT | COPY_BOTH => (self.has_executed, self.is_copying_out) = (true, true),
            tag => self.has_executed |= !precedes_execution(tag),
        }
    }

    fn is_answering_extended(&self) -> bool {
        use PendingRequest::*;
        matches!(
            self.pending.front(),
            Some(Extended | Execute | UnnamedRestoration | UnnamedReplacement(_) | UnnamedDescribe)
        )
    }

    fn remove_oldest_request(&mut self) {
        if let Some(PendingRequest::UnnamedReplacement(length)) = self.pending.pop_front() {
            self.pending_definitions.drain(..length);
        }
        while self.pending.pop_front_if(|request| *request == PendingRequest::CopyEnd).is_some() {}
    }

    fn complete_extended(&mut self) {
        if let Some(&PendingRequest::UnnamedReplacement(length)) = self.pending.front() {
            self.unnamed_statement.clear();
            self.unnamed_statement.definition.extend(&self.pending_definitions.make_contiguous()[..length]);
            self.has_replaced_unnamed = true;
        }
        if self.is_answering_extended() {
            self.remove_oldest_request();
        }
    }

    /// A `ReadyForQuery` that the oldest request cannot have caused answers a `Sync` that `start_copy` dropped.
    fn complete_batch(&mut self) {
        match self.pending.front() {
            Some(&PendingRequest::Query(end_position)) if self.has_executed => {
                self.unnamed_statement.clear();
                self.answered_position = end_position;
            }
            Some(&PendingRequest::FunctionCall(end_position)) if self.has_executed => {
                self.answered_position = end_position
            }
            Some(&PendingRequest::Sync(end_position)) => self.answered_position = end_position,
            Some(_) => return,
            None => (self.is_skipping_to_sync, self.is_batch_open) = (false, false),
        }
        self.remove_oldest_request();
    }

    fn record_error(&mut self) {
        (self.is_copying_in, self.is_copying_out, self.has_executed) = (false, false, true);
        // A copy that fails before its first read does answer that `Sync`.
        self.may_answer_dropped_sync |= std::mem::take(&mut self.has_dropped_sync);
        if matches!(self.pending.front(), Some(PendingRequest::UnnamedReplacement(_))) {
            self.unnamed_statement.clear();
        }
        if self.is_answering_extended() {
            while self.pending.front().is_some_and(|request| !matches!(request, PendingRequest::Sync(_))) {
                self.remove_oldest_request();
            }
            self.is_skipping_to_sync = self.pending.is_empty();
        }
    }

    /// The backend ignores each `Sync` that precedes the end of the data. Any other request makes it exit, unless the copy
    /// has failed before, and then it is answered as usual.
    fn start_copy(&mut self) {
        self.has_executed = true;
        self.has_dropped_sync = false;
        while matches!(self.pending.get(1), Some(PendingRequest::Sync(_))) {
            self.pending.remove(1);
            self.has_dropped_sync = true;
        }
        self.is_copying_in = self.pending.len() <= 1;
        if self.pending.get(1) == Some(&PendingRequest::CopyEnd) {
            self.pending.remove(1);
        }
        self.is_batch_open = self.pending.back().is_some_and(|request| request.get_batch_end().is_none());
    }
}

impl PendingRequest {
    fn get_batch_end(self) -> Option<u64> {
        match self {
            Self::Sync(position) | Self::Query(position) | Self::FunctionCall(position) => Some(position),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step is `>` and request tags, or `<` and response tags, where `Z` is idle and `z` is in a transaction.
    fn run_script(script: &str) -> RequestTracker {
        let mut tracker = RequestTracker::default();
        for step in script.split(' ') {
            for tag in step[1..].bytes() {
                let (tag, body): (u8, &[u8]) = match tag {
                    b'Z' => (b'Z', b"I"),
                    b'z' => (b'Z', b"T"),
                    _ => (tag, b"\0select\0\0\0"),
                };
                let message = MessageView { tag, body, size: body.len() + 5 };
                if step.starts_with('>') {
                    tracker.record_request(message, 1)
                } else {
                    tracker.record_response(message)
                }
            }
        }
        tracker
    }

    #[test]
    fn connection_is_idle_only_after_the_last_step() {
        for script in [
            ">Q <TDCZ",
            ">Q <Cz >Q <Ez >Q <CZ",
            ">PBDESPBDES <12TDCZ <12nCZ",
            ">PBEH <12DC >S <Z",
            ">PBEH <1E >Q >S <Z",
            ">PBEQQS <E <Z",
            ">PBEQ <12C <CZ",
            ">Q <G >dSdc <CZ",
            ">Qddc <GCZ",
            ">QddcQ <EZ <CZ",
            ">BES <2G >ddc >S <CZ",
            ">BES <2G >d <E >dc >S <Z",
            ">BESdfS <2GE <Z",
            ">BES <2GE <Z",
            ">BESdcSQ <2GEZZ <CZ",
            ">QPS <GEZ <1 <Z",
            ">Q <G >PS <EZ <1 <Z",
        ] {
            assert!(run_script(script).is_idle(), "{script}");
            for (index, _) in script.match_indices(' ') {
                assert!(!run_script(&script[..index]).is_idle(), "{script} is idle after {index} characters");
            }
        }
    }

    #[test]
    fn only_requests_that_continue_a_transaction_pass_a_hold() {
        for (script, may_start) in
            [(">Q <CZ", true), (">Q", true), (">Q <Cz", false), (">Q <Cz >Q", true), (">PB", false), (">Q <G", false)]
        {
            assert_eq!(run_script(script).may_start_unit(request::QUERY, false), may_start, "{script}");
        }
    }

    #[test]
    fn only_a_batch_without_effects_can_be_ended_by_the_gateway() {
        for (script, needs_sync) in [
            (">PDH <1tT", true),
            (">BESPH <2CZ1", true),
            (">PDH <1", false),
            (">PH <E", false),
            (">BEPH <2C1", false),
            (">Q <Cz >PH <1", false),
            (">PS <1Z", false),
            (">BES <2GE <Z", true),
        ] {
            assert_eq!(run_script(script).needs_sync(), needs_sync, "{script}");
        }
    }

    #[test]
    fn only_an_unanswered_execution_may_commit() {
        for (script, may_commit) in
            [(">Q", true), (">PBE", true), (">PBES <12C", true), (">PB", false), (">Q <G", false), (">Q <CZ", false)]
        {
            assert_eq!(run_script(script).may_commit(), may_commit, "{script}");
        }
    }

    #[test]
    fn finished_statement_of_open_batch_may_have_committed() {
        for (script, may_commit) in [
            (">PBEH <12C", true),
            (">PBEH <12E", true),
            (">PBEH <12Ds", true),
            (">Q <CCG", true),
            (">PBEH <1E", false),
            (">Q <Cz >PBEH <12Ds", false),
            (">PBEH <12C >S <Z >PBH <12", false),
        ] {
            assert_eq!(run_script(script).may_commit(), may_commit, "{script}");
        }
    }

    #[test]
    fn executed_requests_cannot_be_resent() {
        for (script, can_resend) in
            [(">PBES <12", true), (">QQ <CZ", true), (">Q <C", false), (">Q <Cz >Q", false), (">PBE", false)]
        {
            assert_eq!(run_script(script).can_resend_pending(), can_resend, "{script}");
        }
    }

    #[test]
    fn unnamed_statement_follows_the_backend() {
        for (script, exists) in [(">PS <1Z", true), (">PS <EZ", false), (">PSQ <1ZCZ", false), (">PBES <12EZ", true)] {
            assert_eq!(!run_script(script).unnamed_statement.definition.is_empty(), exists, "{script}");
        }
    }
}
