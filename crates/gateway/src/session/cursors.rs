//! Serves the cursors that a transaction on a read-only endpoint has left on replaced servers.
//!
//! A cursor has the snapshot of its declaration, which only the old server can read. Every other statement needs a new
//! snapshot, which only the new server has. So each batch goes to one of the two. A wrong choice causes an error, and
//! never a stale row, because the old server refuses new snapshots.

use std::ffi::CString;
use std::ops::ControlFlow;

use branchline_session_protocol::{OpenTransaction, SessionState, StateChange};
use tokio::time::timeout;

use super::{REPLACED_SERVER_TIMEOUT, Session};
use crate::backend::{Backend, InternalRequests};
use crate::peer::split_message;
use crate::protocol::{SqlResult, request};
use crate::relay::{RelayExit, RelayMode};

/// Aborts the transaction on the new server, after a cursor's error has aborted it on the old one.
const FAILING_QUERY: &[u8] = b"/* branchline: a cursor on a replaced server has failed */ SELECT 1 / 0";

pub struct CursorBackend {
    backend: Backend,
    names: Vec<CString>,
}

fn skip_comments(mut text: &[u8]) -> &[u8] {
    loop {
        text = text.trim_ascii_start();
        let terminator: &[u8] = match text {
            [b'/', b'*', ..] => b"*/",
            [b'-', b'-', ..] => b"\n",
            _ => return text,
        };
        let index = text.windows(terminator.len()).position(|window| window == terminator);
        text = index.map_or(&[], |index| &text[index + terminator.len()..]);
    }
}

/// Removes the first token of `text`, and returns it as an identifier. Returns `None` at the end of the first statement.
fn take_token(text: &mut &[u8]) -> Option<Vec<u8>> {
    *text = skip_comments(text);
    let is_word_byte = |byte: &&u8| byte.is_ascii_alphanumeric() || b"_$".contains(byte) || !byte.is_ascii();
    if *text.first().filter(|byte| **byte != b';')? != b'"' {
        let length = text.iter().take_while(is_word_byte).count().max(1);
        return Some(text.split_off(..length)?.to_ascii_lowercase());
    }
    let mut parts = Vec::new();
    while let Some(rest) = text.strip_prefix(b"\"") {
        let length = rest.iter().position(|&byte| byte == b'"')?;
        parts.push(&rest[..length]);
        *text = &rest[length + 1..];
    }
    Some(parts.join(&b'"'))
}

/// Returns the cursor that the first statement of `text` names, if that is a `FETCH`, a `MOVE` or a `CLOSE`.
fn parse_cursor_name(mut text: &[u8]) -> Option<Vec<u8>> {
    let mut tokens = std::iter::from_fn(|| take_token(&mut text));
    tokens.next().filter(|command| matches!(&command[..], b"fetch" | b"move" | b"close"))?;
    tokens.last()
}

/// Returns the cursor that the first batch of `requests` uses. `unnamed_definition` is the body of the last unnamed `Parse`.
fn find_cursor_name(mut requests: &[u8], state: &SessionState, unnamed_definition: &[u8]) -> Option<Vec<u8>> {
    fn get_field(body: &[u8], index: usize) -> &[u8] {
        body.split(|&byte| byte == 0).nth(index).unwrap_or_default()
    }
    let parse_statement = |name: &[u8]| match name {
        b"" => parse_cursor_name(get_field(unnamed_definition, 1)),
        _ => parse_cursor_name(state.statements.get(&CString::new(name).ok()?)?.text.as_bytes()),
    };
    // Drivers close unused statements and portals at the start of any later batch.
    let mut closed_portal = None;
    while let Ok(Some(message)) = split_message(requests) {
        match (message.tag, message.body) {
            (request::CLOSE, [b'P', name @ ..]) => closed_portal = Some(get_field(name, 0).to_vec()),
            (request::CLOSE, _) => {}
            (request::QUERY, body) => return parse_cursor_name(get_field(body, 0)),
            (request::PARSE, body) => return parse_cursor_name(get_field(body, 1)),
            (request::BIND, body) => return parse_statement(get_field(body, 1)),
            (request::DESCRIBE, [b'S', name @ ..]) => return parse_statement(get_field(name, 0)),
            (request::EXECUTE, name) | (request::DESCRIBE, [_, name @ ..]) => return Some(get_field(name, 0).to_vec()),
            _ => break,
        }
        requests = requests.get(message.size..)?;
    }
    closed_portal
}

/// A `Close` message for a named statement or portal.
struct CloseRequest {
    kind: u8,
    name: CString,
    /// Only `Close` messages precede it in its batch, so no error can skip it.
    is_leading: bool,
}

/// Returns those of the first batch of `requests`.
fn list_close_requests(mut requests: &[u8]) -> Vec<CloseRequest> {
    let mut close_requests = Vec::new();
    let mut is_leading = true;
    while let Ok(Some(message)) = split_message(requests) {
        match (message.tag, message.body) {
            (request::SYNC | request::QUERY, _) => break,
            (request::CLOSE, &[kind, ref name @ .., 0]) if !name.is_empty() => {
                // Any other name can be invalid in the client's encoding.
                is_leading &= name.is_ascii();
                close_requests.extend(CString::new(name).map(|name| CloseRequest { kind, name, is_leading }))
            }
            (tag, _) => is_leading &= tag == request::CLOSE,
        }
        requests = requests.get(message.size..).unwrap_or_default();
    }
    close_requests
}

impl Session<'_> {
    pub(super) async fn keep_cursor_backend(&mut self, mut backend: Backend) -> SqlResult<()> {
        // The first request after the release stops `idle_in_transaction_session_timeout`.
        let answered =
            timeout(REPLACED_SERVER_TIMEOUT * 10, backend.run_requests(&InternalRequests::create_noop())).await;
        if !matches!(answered, Ok(Ok(_))) {
            return Err(self.build_move_error("the server of its cursors was lost"));
        }
        self.cursor_backends.push(CursorBackend { names: backend.state.get_cursors().to_vec(), backend });
        self.relay.routed_position = Some(0);
        Ok(())
    }

    /// Closes the backends that have none of the cursors in `names`.
    pub(super) fn retain_cursors(&mut self, names: &[CString]) {
        self.cursor_backends.retain_mut(|remote| {
            remote.names.retain(|name| names.contains(name) && remote.backend.state.get_cursors().contains(name));
            !remote.names.is_empty()
        });
        self.relay.remote_cursors = self.cursor_backends.iter().flat_map(|remote| remote.names.clone()).collect();
        self.relay.routed_position.take_if(|_| self.cursor_backends.is_empty());
    }

    /// Serves the client's next batch if it is for a remote cursor, and otherwise lets the relay forward it to `backend`.
    /// Returns `Break` if the client has left.
    pub(super) async fn route_batch(&mut self, backend: &mut Backend) -> SqlResult<ControlFlow<()>> {
        self.relay.routed_position = Some(self.relay.client.get_accepted_position());
        self.retain_cursors(&backend.state.remote_cursors);
        let Some(index) = self.find_cursor_backend(&backend.state) else { return Ok(ControlFlow::Continue(())) };
        let remote = &mut self.cursor_backends[index].backend;
        // The batch must not find a statement that the client has since closed or replaced on the new server.
        let mut closures = InternalRequests { may_open_transaction: true, ..Default::default() };
        closures.messages.put_close(b"");
        for (name, statement) in &remote.state.statements {
            if backend.state.statements.get(name) != Some(statement) {
                closures.messages.put_close(name.as_bytes());
            }
        }
        closures.end_batch();
        if remote.run_requests(&closures).await.is_err() {
            return Err(self.build_move_error("the server of its cursors was lost"));
        }
        let close_requests = list_close_requests(self.relay.client.get_unaccepted_bytes());
        let previous_state = remote.state.clone();
        self.relay.tracker.transaction_end_tag = None;
        self.relay.tracker.unnamed_statement.record_backend_change();
        self.handle.progress.lock().cancel_target = remote.cancel_target.clone();
        loop {
            let exit = self.relay.forward_messages(remote, self.handle, RelayMode::RemoteCursor).await;
            self.relay.is_mid_response = !remote.peer.is_forwarded();
            match exit? {
                RelayExit::Signalled => {}
                RelayExit::Stopped | RelayExit::UnroutedBatch => break,
                RelayExit::ClientClosed => return Ok(ControlFlow::Break(())),
                RelayExit::ReplacedError(error) => self.relay.send_error(&error).await?,
                RelayExit::BackendClosed(Some(error)) | RelayExit::Failed(error) => {
                    // No request commits a write on a replaced server.
                    self.relay.tracker.discard_pending();
                    return Err(error);
                }
                _ => return Err(self.build_move_error("the server of its cursors was lost")),
            }
        }

        // The new server needs the batch's effects on the session, or else a request that restarts its idle timeout.
        self.handle.progress.lock().cancel_target = backend.cancel_target.clone();
        self.relay.tracker.unnamed_statement.record_backend_change();
        let mut requests = InternalRequests { may_open_transaction: true, ..Default::default() };
        requests.messages.put_close(b"");
        let has_failed = remote.state.open_transaction == Some(OpenTransaction::Failed);
        // The old server acknowledges the `Close` of a name that only the new one has, and reports no change.
        for CloseRequest { kind, name, is_leading } in close_requests {
            let is_absent = match kind {
                b'S' => !remote.state.statements.contains_key(&name),
                b'P' => !self.relay.remote_cursors.contains(&name),
                _ => false,
            };
            if is_absent && (is_leading || !has_failed) {
                requests.messages.put_message(request::CLOSE, &[&[kind], name.as_bytes_with_nul()]);
            }
        }
        requests.end_batch();
        let mut changes = remote.state.list_changes_since(&previous_state);
        changes.retain(|change| matches!(change, StateChange::Statement { .. }));
        let closed_names: Vec<_> =
            previous_state.get_cursors().iter().filter(|name| !remote.state.get_cursors().contains(name)).collect();
        if !closed_names.is_empty() {
            let open_names = backend.state.remote_cursors.iter().filter(|name| !closed_names.contains(name));
            changes.push(StateChange::RemoteCursors(open_names.cloned().collect()));
        }
        requests = backend.append_changes(requests, changes, false);
        // The old server has no savepoint, so the tag is not that of a `ROLLBACK TO`.
        if let Some(command) = self.relay.tracker.transaction_end_tag {
            let chain = if self.relay.tracker.is_idle() { "NO CHAIN" } else { "CHAIN" };
            requests.put_query(format!("{command} AND {chain}").as_bytes());
        }
        if has_failed {
            requests.put_query(FAILING_QUERY);
        }
        self.run_internal_requests(backend, &requests).await?;
        if self.relay.tracker.is_idle() {
            self.record_boundary();
        }
        self.retain_cursors(&backend.state.remote_cursors);
        Ok(ControlFlow::Continue(()))
    }

    /// Returns the index in `cursor_backends` for the client's next batch. `state` is the current backend's.
    fn find_cursor_backend(&self, state: &SessionState) -> Option<usize> {
        if self.relay.tracker.is_in_failed_transaction() {
            return None;
        }
        let unnamed_definition = &self.relay.tracker.unnamed_statement.definition;
        let name = find_cursor_name(self.relay.client.get_unaccepted_bytes(), state, unnamed_definition)?;
        self.cursor_backends.iter().rposition(|remote| remote.names.iter().any(|found| found.as_bytes() == name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_cursor_commands_name_a_cursor() {
        for (text, expected) in [
            ("FETCH FORWARD 10 FROM Rows_1;", Some("rows_1")),
            ("/* a; b */ -- c\n move -1 in \"A \"\"b\"\";\" /* d */", Some("A \"b\";")),
            ("close rows; commit", Some("rows")),
            ("SELECT * FROM items FETCH FIRST 1 ROWS ONLY", None),
            ("fetch \"rows", None),
        ] {
            assert_eq!(parse_cursor_name(text.as_bytes()).as_deref(), expected.map(str::as_bytes), "{text}");
        }
    }
}
