//! Gives a backend the unnamed statement just before the client's first request that uses it.
//!
//! The gateway's `Parse` is part of the client's batch. So the analysis takes its snapshot and locks when that request
//! would, and its error is the answer to that request.

use std::task::Context;

use super::Relay;
use crate::backend::Backend;
use crate::peer::MessageView;
use crate::protocol::{Messages, SqlError, SqlResult, request, response, sqlstate};

#[derive(Default)]
pub struct UnnamedRestoration {
    unsent: Messages,
    /// Like [`crate::tracker::UnnamedStatement::description`], from this backend.
    description: Vec<u8>,
}

impl Relay {
    /// The client's request waits for the responses.
    pub(super) fn start_unnamed_restoration(&mut self) {
        self.unnamed_restoration = UnnamedRestoration::default();
        let unsent = &mut self.unnamed_restoration.unsent;
        unsent.put_message(request::PARSE, &[&self.tracker.unnamed_statement.definition]);
        self.tracker.record_unnamed_restoration();
        if !self.tracker.unnamed_statement.description.is_empty() {
            unsent.put_describe(b"");
            self.tracker.record_unnamed_restoration();
        }
        unsent.put_message(request::FLUSH, &[]);
    }

    /// Returns true when it has written the last byte. Every accepted request must have been forwarded.
    #[inline]
    pub(super) fn send_unnamed_restoration(&mut self, backend: &mut Backend, context: &mut Context<'_>) -> bool {
        // After a write error the read side reports the closure.
        self.is_sending_unnamed_restoration()
            && backend.peer.poll_send(context, &mut self.unnamed_restoration.unsent).is_ready()
            && !self.is_sending_unnamed_restoration()
    }

    pub(super) fn is_sending_unnamed_restoration(&self) -> bool {
        !self.unnamed_restoration.unsent.0.is_empty()
    }

    #[inline]
    pub(super) fn is_unnamed_restoration_response(&self, message: MessageView<'_>) -> bool {
        use response::*;
        self.tracker.is_answering_unnamed_restoration()
            && matches!(message.tag, PARSE_COMPLETE | PARAMETER_DESCRIPTION | ROW_DESCRIPTION | NO_DATA)
    }

    /// Fails if the statement differs from what the client was told, which would misread its parameters or rows.
    pub(super) fn check_unnamed_restoration(&mut self, message: MessageView<'_>) -> SqlResult<()> {
        self.unnamed_restoration.description.extend(message.body);
        self.tracker.record_response(message);
        if message.is_whole() && self.tracker.is_answering_unnamed_restoration() {
            return Ok(());
        }
        let statement = &mut self.tracker.unnamed_statement;
        if !message.is_whole() || statement.description != self.unnamed_restoration.description {
            let message =
                "terminating connection: its unnamed statement has other types on the server that it moved to";
            return Err(SqlError::create_fatal(sqlstate::ADMIN_SHUTDOWN, message));
        }
        statement.is_absent = false;
        Ok(())
    }
}
