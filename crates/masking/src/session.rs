//! A bounded number of SQL sessions, whose errors reveal no value of a row.

use branchline_jobs::{JobContext, is_transient_sqlstate, load_role_settings};
use branchline_keyed_hash::UNSUPPORTED_VALUE_MESSAGE;
use branchline_types::{Error, Result};
use serde::de::DeserializeOwned;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_postgres::Client;
use tokio_postgres::types::Type;

/// The log settings repeat `SERVER_SETTINGS`, which `ALTER DATABASE` and `ALTER ROLE` override.
const SETTINGS: &str = "SET search_path = pg_catalog, pg_temp; SET client_encoding = UTF8; SET timezone = UTC; \
    SET row_security = off; SET session_replication_role = replica; SET allow_system_table_mods = on; \
    SET lock_timeout = 0; SET default_tablespace = ''; SET work_mem = '64MB'; SET maintenance_work_mem = '256MB'; \
    SET vacuum_cost_delay = 0; SET enable_tidscan = on; SET application_name = 'branchline masking'; \
    SET client_connection_check_interval = '1s'; SET log_min_messages = fatal; SET log_error_verbosity = terse";

pub struct SessionPool<'a> {
    context: &'a JobContext,
    pub max_session_count: usize,
    permits: Semaphore,
}

impl<'a> SessionPool<'a> {
    pub fn new(context: &'a JobContext, max_session_count: usize) -> Self {
        Self { context, max_session_count, permits: Semaphore::new(max_session_count) }
    }

    /// A caller that holds a session must not open another. `None` selects any PostgreSQL database.
    pub async fn open_session(&self, database: Option<&str>) -> Result<Session<'_>> {
        let permit = self.permits.acquire().await.expect("the semaphore is never closed");
        let session = Session { client: self.context.open_session(database).await?, _permit: permit };
        session.execute_statements(SETTINGS).await?;
        Ok(session)
    }

    pub async fn execute_statements(&self, database: &str, statements: &str) -> Result<()> {
        self.open_session(Some(database)).await?.execute_statements(statements).await
    }

    /// Runs a command such as `REINDEX INDEX` on `relation` alone. TimescaleDB would refuse it, or extend it to the chunks.
    pub async fn run_maintenance(&self, database: &str, command: &str, relation: &str) -> Result<()> {
        let session = self.open_session(Some(database)).await?;
        session.apply_owner_settings(relation).await?;
        session.execute_statements("SET timescaledb.restoring = on").await?;
        session.execute_statements(&format!("{command} {relation}")).await
    }
}

pub struct Session<'a> {
    pub client: Client,
    _permit: SemaphorePermit<'a>,
}

impl Session<'_> {
    pub async fn execute_statements(&self, statements: &str) -> Result<()> {
        self.client.batch_execute(statements).await.map_err(redact_error)
    }

    /// Gives the session the settings under which the owner of `relation` evaluates expressions, such as its time zone.
    /// A rule's unqualified names mean those of `public`, whatever the owner's `search_path`.
    pub async fn apply_owner_settings(&self, relation: &str) -> Result<()> {
        let application = async {
            let query = "SELECT relowner FROM pg_catalog.pg_class WHERE oid = $1::regclass";
            let owner = self.client.query_typed_one(query, &[(&relation, Type::TEXT)]).await?.get(0);
            let (names, values): (Vec<_>, Vec<_>) = load_role_settings(&self.client, owner).await?.into_iter().unzip();
            let statement = "SELECT set_config(name, CASE name WHEN 'search_path' THEN 'pg_catalog, public, ' ELSE '' END || value, \
                false) FROM unnest($1, $2) settings (name, value)";
            self.client.query_typed(statement, &[(&names, Type::TEXT_ARRAY), (&values, Type::TEXT_ARRAY)]).await
        };
        application.await.map(drop).map_err(redact_error)
    }

    /// Each row of `query` is one JSON text.
    pub async fn query_json<T: DeserializeOwned>(&self, query: &str) -> Result<Vec<T>> {
        self.query_texts(query).await?.iter().map(|text| serde_json::from_str(text).map_err(Error::internal)).collect()
    }

    pub async fn query_texts(&self, query: &str) -> Result<Vec<String>> {
        let rows = self.client.query_typed(query, &[]).await.map_err(redact_error)?;
        rows.iter().map(|row| row.try_get(0).map_err(Error::internal)).collect()
    }

    /// Runs each row of `query` as a transaction of its own.
    pub async fn execute_generated(&self, query: &str) -> Result<()> {
        for statements in self.query_texts(query).await? {
            self.execute_statements(&statements).await?;
        }
        Ok(())
    }
}

/// Keeps only the SQLSTATE and the names of objects. PostgreSQL's message and detail can quote a row's raw values.
pub fn redact_error(error: tokio_postgres::Error) -> Error {
    let Some(error) = error.as_db_error() else {
        return Error::unavailable(format!("the connection to PostgreSQL failed: {error}"));
    };
    let code = error.code().code();
    let problem = match (code, &code[..2]) {
        ("0A000", _) if error.message() == UNSUPPORTED_VALUE_MESSAGE => {
            "a value has no hash: it is citext with a letter of irregular case, such as U+0130, or it is not ASCII in a \
            database that is not UTF-8; use null or an expression"
        }
        ("23502", _) => "a masked value is null in a NOT NULL column",
        ("23505" | "23P01", _) => "the masked values are not unique",
        ("23514", _) => "a masked row violates a check constraint, or fits no partition",
        ("22001" | "22003", _) => "a masked value is too long or too large for its column",
        (_, "22") => "an expression is invalid for a row's values",
        _ => "PostgreSQL refused a statement",
    };
    let names = [("constraint", error.constraint()), ("column", error.column()), ("routine", error.routine())];
    let names: String = names.iter().filter_map(|(kind, name)| Some(format!(", {kind} {}", (*name)?))).collect();
    let message = format!("{problem} (SQLSTATE {code}{names})");
    match code {
        // A foreign table reports these on a branch without outbound access, and for a file that the host lacks.
        "08001" | "58P01" => Error::refused(message),
        _ if is_transient_sqlstate(code) => Error::unavailable(message),
        _ => Error::refused(message),
    }
}
