//! The state that a connection keeps between transactions: how it is read from one backend and restored on another.
//!
//! The backend is the source of truth. Parsing the client's SQL would miss whatever functions do.

use std::collections::{BTreeMap, BTreeSet};

use crate::backend::{Backend, InternalRequests, InternalResult};
use crate::protocol::{SqlError, SqlResult, decode_row, request};
use crate::sql_text::{find_prepare_statement, is_plannable};
use crate::tracker::{StateChange, UnnamedStatement};

const CAPTURE_STATEMENTS_SQL: &str = include_str!("capture_statements.sql");
const CAPTURE_SESSION_SQL: &str = include_str!("capture_session.sql");
const MAX_WARMED_STATEMENTS: usize = 32;
const MAX_CAPTURE_RETRIES: usize = 3;

#[derive(Clone, PartialEq, Eq)]
struct PreparedStatement {
    is_from_sql: bool,
    text: Vec<u8>,
    parameter_types: Vec<u32>,
    result_types: Vec<u32>,
}

#[derive(Clone, Default)]
pub struct SessionState {
    settings: BTreeMap<Vec<u8>, Vec<u8>>,
    statements: BTreeMap<Vec<u8>, PreparedStatement>,
    /// Quoted names of the `LISTEN` registrations.
    channels: BTreeSet<Vec<u8>>,
    /// Why the connection cannot move.
    pub obstacle: Option<String>,
}

fn parse_oid_array(text: &[u8]) -> Vec<u32> {
    String::from_utf8_lossy(text).split(['{', ',', '}']).filter_map(|oid| oid.parse().ok()).collect()
}

/// The other values are in the client encoding, and a change of role can remove the privilege to set them.
fn get_restore_order(setting: &[u8]) -> u8 {
    match setting {
        b"client_encoding" => 0,
        b"session_authorization" => 2,
        b"role" => 3,
        _ => 1,
    }
}

impl SessionState {
    pub fn create_unmovable(obstacle: String) -> Self {
        Self { obstacle: Some(obstacle), ..Self::default() }
    }

    pub fn is_listening(&self) -> bool {
        !self.channels.is_empty()
    }

    pub fn remove_statement(&mut self, name: &[u8]) {
        self.statements.remove(name);
    }

    /// Returns this state with the part `change` read again. The inner error leaves the backend usable.
    pub async fn capture_from(&self, backend: &mut Backend, change: StateChange) -> SqlResult<SqlResult<Self>> {
        let mut requests = InternalRequests::default();
        requests.put_command(CAPTURE_STATEMENTS_SQL.as_bytes());
        let mut state = Self::default();
        if change == StateChange::Any {
            requests.put_command(CAPTURE_SESSION_SQL.as_bytes());
        } else {
            (state.settings, state.channels) = (self.settings.clone(), self.channels.clone());
            state.obstacle = self.obstacle.clone();
        }
        // A cancel request that the client meant for its last statement can hit this one.
        let mut rows = backend.run_requests(&requests).await?.into_rows();
        for _ in 0..MAX_CAPTURE_RETRIES {
            if rows.as_ref().is_err_and(SqlError::is_transient) {
                rows = backend.run_requests(&requests).await?.into_rows();
            }
        }
        Ok(rows.and_then(|rows| rows.iter().try_for_each(|row| state.add_row(row))).map(|()| state))
    }

    fn add_row(&mut self, row: &[u8]) -> SqlResult<()> {
        match decode_row(row)?[..] {
            // These last for one transaction, whatever source they show.
            [b"setting", name, _] if name.starts_with(b"transaction_") && name != b"transaction_timeout" => {}
            [b"setting", name, value] => drop(self.settings.insert(name.to_vec(), value.to_vec())),
            [b"channel", name, _] => drop(self.channels.insert(name.to_vec())),
            [b"obstacle", reason, _] => self.obstacle = Some(String::from_utf8_lossy(reason).into_owned()),
            [kind, name, text, parameter_types, result_types] => {
                let is_from_sql = kind == b"sql_statement";
                let text = if is_from_sql { find_prepare_statement(text, name).unwrap_or_default() } else { text };
                let (parameter_types, result_types) = (parse_oid_array(parameter_types), parse_oid_array(result_types));
                let statement = PreparedStatement { is_from_sql, text: text.to_vec(), parameter_types, result_types };
                self.statements.insert(name.to_vec(), statement);
            }
            _ => return Err(SqlError::create_protocol_violation("the session state has an unexpected row")),
        }
        Ok(())
    }

    /// Restores what a hot standby can hold. It sends only the difference from the backend's `restored_state`.
    pub async fn prepare_backend(&self, backend: &mut Backend) -> SqlResult<()> {
        self.restore_settings(backend).await?;
        self.restore_statements(backend).await
    }

    /// Plans the statements without running them, which fills the caches that their first executions would otherwise
    /// fill right after a swap's pause (journal/connection-moves.md). A statement that fails is only not warmed.
    pub async fn warm_backend(&self, backend: &mut Backend) -> SqlResult<()> {
        let mut requests = InternalRequests::default();
        let texts = self.statements.values().map(|statement| &statement.text).filter(|text| is_plannable(text));
        for text in texts.take(MAX_WARMED_STATEMENTS) {
            requests.messages.put_message(request::QUERY, &[b"EXPLAIN (GENERIC_PLAN) ", text, b"\0"]);
            requests.batch_count += 1;
        }
        backend.run_requests(&requests).await.map(drop)
    }

    /// Also restores the `LISTEN` registrations. Returns the names of the prepared statements that this server cannot reproduce.
    pub async fn restore_on(&self, backend: &mut Backend) -> SqlResult<Vec<String>> {
        self.prepare_backend(backend).await?;
        let mut requests = InternalRequests::default();
        self.channels.iter().for_each(|channel| requests.put_command(&[b"LISTEN ", &channel[..]].concat()));
        backend.run_requests(&requests).await?.into_rows()?;
        let restored = std::mem::take(&mut backend.restored_state).statements;
        let lost_names = self.statements.keys().filter(|name| !restored.contains_key(*name));
        Ok(lost_names.map(|name| String::from_utf8_lossy(name).into_owned()).collect())
    }

    async fn restore_settings(&self, backend: &mut Backend) -> SqlResult<()> {
        if backend.restored_state.settings == self.settings {
            return Ok(());
        }
        let mut requests = InternalRequests::default();
        if !backend.restored_state.settings.is_empty() {
            for command in ["RESET SESSION AUTHORIZATION", "RESET ROLE", "RESET ALL"] {
                requests.put_command(command.as_bytes());
            }
        }
        let mut pairs: Vec<[&[u8]; 2]> = self.settings.iter().map(|(name, value)| [&name[..], value]).collect();
        pairs.sort_by_key(|[name, _]| get_restore_order(name));
        let parameter_lists: Vec<&[&[u8]]> = pairs.iter().map(|pair| &pair[..]).collect();
        requests.put_statement(b"SELECT pg_catalog.set_config($1, $2, false)", &parameter_lists);
        backend.run_requests(&requests).await?.into_rows()?;
        backend.restored_state.settings = self.settings.clone();
        Ok(())
    }

    async fn restore_statements(&self, backend: &mut Backend) -> SqlResult<()> {
        if backend.restored_state.statements == self.statements {
            return Ok(());
        }
        let mut requests = self.close_differing_statements(&mut backend.restored_state);
        for (name, statement) in &self.statements {
            if backend.restored_state.statements.contains_key(name) {
                continue;
            }
            if statement.is_from_sql {
                requests.put_command(&statement.text);
            } else {
                requests.messages.put_parse(name, &statement.text, &statement.parameter_types);
                requests.end_batch();
            }
        }
        run_preparations(backend, &requests).await?;

        // A table can have other columns here. A client that cached the old result types would misread the rows.
        let restored = std::mem::take(&mut backend.restored_state);
        let mut restored = restored.capture_from(backend, StateChange::PreparedStatements).await??;
        backend.run_requests(&self.close_differing_statements(&mut restored)).await?;
        backend.restored_state = restored;
        Ok(())
    }

    /// Removes from `restored` each statement that this state does not have, and returns the requests that close them.
    fn close_differing_statements(&self, restored: &mut Self) -> InternalRequests {
        let mut requests = InternalRequests::default();
        for (name, _) in restored.statements.extract_if(.., |name, found| self.statements.get(name) != Some(found)) {
            requests.messages.put_close(&name);
            requests.end_batch();
        }
        requests
    }
}

impl UnnamedStatement {
    /// Returns false if this server cannot reproduce the statement as it was described to the client.
    pub async fn restore_on(&self, backend: &mut Backend) -> SqlResult<bool> {
        if self.definition.is_empty() {
            return Ok(true);
        }
        let mut requests = InternalRequests::default();
        requests.messages.put_message(request::PARSE, &[&self.definition]).put_describe(b"");
        requests.end_batch();
        let result = run_preparations(backend, &requests).await?;
        if result.errors.is_empty() && (self.description.is_empty() || self.description == result.descriptions) {
            return Ok(true);
        }
        let mut requests = InternalRequests::default();
        requests.messages.put_close(b"");
        requests.end_batch();
        backend.run_requests(&requests).await.map(|_| false)
    }
}

/// A statement that does not prepare, such as one whose table is absent, is an error only when the client uses it.
async fn run_preparations(backend: &mut Backend, requests: &InternalRequests) -> SqlResult<InternalResult> {
    let result = backend.run_requests(requests).await?;
    result.errors.iter().find(|error| error.is_transient()).cloned().map_or(Ok(result), Err)
}
