//! The agent's own SQL sessions, as the bootstrap superuser on the server's Unix socket.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use branchline_compute_shared::{AGENT_APPLICATION_NAME, SAVE_SLOTS_SQL};
use branchline_postgres_format::TIME_BARRIER_NAME;
use branchline_types::{Error, Result, Secret};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::sync::Mutex;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, NoTls};

use crate::directory::get_socket_path;

/// DROP DATABASE and CREATE DATABASE wait 5 s for other sessions of a database to end, so ours must be shorter.
const SESSION_LIFETIME: Duration = Duration::from_secs(2);
const LOGIN_TIMEOUT: Duration = Duration::from_secs(5);
const BARRIER_HEDGE_DELAY: Duration = Duration::from_millis(500);
/// Users can drop either database, so each is tried in turn.
const DATABASE_NAMES: [&str; 2] = ["postgres", "template1"];
/// Overrides what users may have set for the server, the database or the role.
const SESSION_OPTIONS: &str = "-c search_path=pg_catalog -c role=none -c statement_timeout=0 -c lock_timeout=0 \
    -c transaction_timeout=0 -c idle_session_timeout=0 -c idle_in_transaction_session_timeout=0 \
    -c default_transaction_read_only=off -c default_transaction_isolation=read\\ committed -c event_triggers=off \
    -c log_statement=none -c log_min_duration_statement=-1 -c session_preload_libraries= -c local_preload_libraries= \
    -c post_auth_delay=0 -c exit_on_error=off";
/// No write fence applies to the greatest route version. The timeout ends a session that its caller has abandoned.
const UNFENCED_OPTIONS: &str = "-c branchline.endpoint=+agent -c branchline.route_version=18446744073709551615 \
    -c lock_timeout=5s -c timezone=UTC";

/// Selects a client's process slot, for the case that autovacuum and the agent's other sessions use all others.
const OVERFLOW_APPLICATION_NAME: &str = "branchline agent (overflow)";
const SSL_REQUEST: [u8; 8] = [0, 0, 0, 8, 0x04, 0xD2, 0x16, 0x2F];

pub fn convert_sql_error(error: tokio_postgres::Error) -> Error {
    match error.as_db_error() {
        Some(server_error) => Error::unavailable(format!("PostgreSQL refused the agent's request: {server_error}")),
        None => Error::unavailable(format!("the agent's connection to PostgreSQL failed: {error}")),
    }
}

pub struct AdminSessions {
    socket_directory: File,
    port: u16,
    superuser: String,
    shared_session: Mutex<Weak<Client>>,
    /// A gateway has authenticated a client since the last `take_new_client_flag`.
    has_new_client: AtomicBool,
    server_version: OnceLock<String>,
}

impl AdminSessions {
    pub fn new(socket_directory: File, port: u16, superuser: String) -> Self {
        Self {
            socket_directory,
            port,
            superuser,
            shared_session: Mutex::default(),
            has_new_client: AtomicBool::new(false),
            server_version: OnceLock::new(),
        }
    }

    async fn open_socket(&self) -> Result<UnixStream> {
        let socket = UnixStream::connect(get_socket_path(&self.socket_directory, self.port)).await?;
        // The server's user could have replaced the socket with a link to another server's.
        if socket.peer_cred()?.uid() != self.socket_directory.metadata()?.uid() {
            return Err(Error::unavailable("the server's socket belongs to a process of another user"));
        }
        Ok(socket)
    }

    /// Has the postmaster fork a backend that answers before it touches any lock or page. It has no timeout.
    pub async fn probe_postmaster(&self) -> Result<()> {
        let mut socket = self.open_socket().await?;
        socket.write_all(&SSL_REQUEST).await?;
        Ok(socket.read_u8().await.map(drop)?)
    }

    /// Opens a new session. Returns `None` if the database does not exist or allows no connections.
    async fn connect_to_database(&self, database: &str, options: &str) -> Result<Option<Client>> {
        let mut config = tokio_postgres::Config::new();
        config.user(&self.superuser).dbname(database).application_name(AGENT_APPLICATION_NAME).options(options);
        let absence_codes = [SqlState::UNDEFINED_DATABASE, SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE];
        let mut result = config.connect_raw(self.open_socket().await?, NoTls).await;
        if result.as_ref().is_err_and(|error| error.code() == Some(&SqlState::TOO_MANY_CONNECTIONS)) {
            config.application_name(OVERFLOW_APPLICATION_NAME);
            result = config.connect_raw(self.open_socket().await?, NoTls).await;
        }
        match result {
            Ok((client, connection)) => {
                self.server_version.get_or_init(|| connection.parameter("server_version").unwrap_or_default().into());
                tokio::spawn(connection);
                Ok(Some(client))
            }
            Err(error) if error.code().is_some_and(|code| absence_codes.contains(code)) => Ok(None),
            // The superuser was renamed or has NOLOGIN, so the error must be of a kind that callers do not retry.
            Err(error) if error.code() == Some(&SqlState::INVALID_AUTHORIZATION_SPECIFICATION) => {
                Err(Error::internal(convert_sql_error(error).message))
            }
            Err(error) => Err(convert_sql_error(error)),
        }
    }

    pub async fn open_session(&self) -> Result<Client> {
        self.open_session_with_options(SESSION_OPTIONS).await
    }

    /// Opens a session that can also write on a branch that the read-write endpoint has left.
    pub async fn open_unfenced_session(&self) -> Result<Client> {
        self.open_session_with_options(&format!("{SESSION_OPTIONS} {UNFENCED_OPTIONS}")).await
    }

    pub async fn open_unfenced_session_in(&self, database: &str) -> Result<Option<Client>> {
        self.connect_to_database(database, &format!("{SESSION_OPTIONS} {UNFENCED_OPTIONS}")).await
    }

    /// Logs in with the settings that a client's session has.
    pub async fn check_client_login(&self) -> Result<()> {
        let login = tokio::time::timeout(LOGIN_TIMEOUT, self.open_session_with_options("-c event_triggers=off"));
        login.await.map_err(|_| Error::unavailable(format!("a login took over {LOGIN_TIMEOUT:?}")))?.map(drop)
    }

    async fn open_session_with_options(&self, options: &str) -> Result<Client> {
        for database in DATABASE_NAMES {
            if let Some(session) = self.connect_to_database(database, options).await? {
                return Ok(session);
            }
        }
        Err(Error::unavailable(format!("none of the databases {DATABASE_NAMES:?} accepts connections")))
    }

    /// Returns a session that concurrent callers share, so each request must be a whole, short transaction.
    async fn get_shared_session(&self) -> Result<Arc<Client>> {
        let mut shared_session = self.shared_session.lock().await;
        if let Some(session) = shared_session.upgrade().filter(|session| !session.is_closed()) {
            return Ok(session);
        }
        let session = Arc::new(self.open_session().await?);
        *shared_session = Arc::downgrade(&session);
        let retained = session.clone();
        tokio::spawn(async move {
            tokio::time::sleep(SESSION_LIFETIME).await;
            drop(retained);
        });
        Ok(session)
    }

    /// Uses a session of its own, so that slow statements do not delay clients' authentication.
    pub async fn execute_statements(&self, statements: &str) -> Result<()> {
        self.open_session().await?.batch_execute(statements).await.map_err(convert_sql_error)
    }

    pub async fn terminate_backends(&self, pids: &[i32]) -> Result<()> {
        let query = "SELECT pg_terminate_backend(pid) FROM unnest($1) pid";
        let session = self.get_shared_session().await?;
        session.query_typed(query, &[(&pids, Type::INT4_ARRAY)]).await.map(drop).map_err(convert_sql_error)
    }

    pub async fn save_slots(&self) -> Result<()> {
        self.run_task(SAVE_SLOTS_SQL).await
    }

    /// `statement` must be short, because it uses the shared session.
    pub async fn run_task(&self, statement: &str) -> Result<()> {
        self.get_shared_session().await?.batch_execute(statement).await.map_err(convert_sql_error)
    }

    /// Returns the release that the server reported to an earlier session, such as `18.6`.
    pub fn get_server_version(&self) -> String {
        self.server_version.get().cloned().unwrap_or_default()
    }

    /// Tells whether a client has connected through a gateway since the last call.
    pub fn take_new_client_flag(&self) -> bool {
        self.has_new_client.swap(false, Ordering::Relaxed)
    }

    pub async fn has_clients(&self) -> Result<bool> {
        let query = "SELECT FROM pg_stat_get_activity(NULL) WHERE client_addr IS NOT NULL LIMIT 1";
        Ok(!self.get_shared_session().await?.query_typed(query, &[]).await.map_err(convert_sql_error)?.is_empty())
    }

    /// Returns once the clients' transactions that are open now have ended. It has no timeout.
    pub async fn wait_for_open_transactions(&self) -> Result<()> {
        const POLL_INTERVAL: Duration = Duration::from_millis(5);
        // Every transaction holds a lock on its virtual ID, which is never reused.
        let query = "SELECT virtualxid FROM pg_locks JOIN pg_stat_get_activity(NULL) USING (pid) \
            WHERE virtualxid = virtualtransaction AND client_addr IS NOT NULL";
        let list_transactions = async || {
            let rows = self.get_shared_session().await?.query_typed(query, &[]).await.map_err(convert_sql_error)?;
            Ok::<std::collections::HashSet<String>, Error>(rows.iter().map(|row| row.get(0)).collect())
        };
        let mut open_transactions = list_transactions().await?;
        while !open_transactions.is_empty() {
            tokio::time::sleep(POLL_INTERVAL).await;
            open_transactions = &open_transactions & &list_transactions().await?;
        }
        Ok(())
    }

    /// Returns `None` for an absent role, and for one without a current SCRAM verifier.
    pub async fn get_role_verifier(&self, role: &str) -> Result<Option<Secret>> {
        self.has_new_client.store(true, Ordering::Relaxed);
        let query = "SELECT rolpassword FROM pg_authid WHERE rolname = $1 \
            AND starts_with(rolpassword, 'SCRAM-SHA-256$') AND coalesce(rolvaliduntil >= now(), true)";
        let session = self.get_shared_session().await?;
        let rows = session.query_typed(query, &[(&role, Type::NAME)]).await.map_err(convert_sql_error)?;
        Ok(rows.first().map(|row| Secret::new(row.get::<_, String>(0))))
    }

    /// As in `pg_hba.conf`, a role is a member of itself, and a superuser is a member only by a grant.
    pub async fn list_role_memberships(&self, role: &str) -> Result<Vec<String>> {
        let query = "WITH RECURSIVE memberships(oid) AS (SELECT oid FROM pg_authid WHERE rolname = $1::name \
            UNION SELECT roleid FROM pg_auth_members JOIN memberships ON member = memberships.oid) \
            SELECT rolname FROM memberships JOIN pg_authid USING (oid)";
        let session = self.get_shared_session().await?;
        let rows = session.query_typed(query, &[(&role, Type::TEXT)]).await.map_err(convert_sql_error)?;
        Ok(rows.iter().map(|row| row.get(0)).collect())
    }

    pub async fn get_role_comment(&self, role: &str) -> Result<Option<String>> {
        let query = "SELECT shobj_description(oid, 'pg_authid') FROM pg_authid WHERE rolname = $1";
        let session = self.get_shared_session().await?;
        let rows = session.query_typed(query, &[(&role, Type::NAME)]).await.map_err(convert_sql_error)?;
        Ok(rows.first().and_then(|row| row.get(0)))
    }

    /// A client's transaction can lock the catalogs of one database, so a slow attempt is repeated in the other.
    pub async fn write_hedged_time_barrier(&self) -> Result<()> {
        let hedge = async {
            tokio::time::sleep(BARRIER_HEDGE_DELAY).await;
            let session = self.connect_to_database(DATABASE_NAMES[1], SESSION_OPTIONS).await.ok()??;
            write_time_barrier(&session).await.ok()
        };
        tokio::select! {
            result = self.write_time_barrier() => result,
            Some(()) = hedge => Ok(()),
        }
    }

    pub async fn write_time_barrier(&self) -> Result<()> {
        write_time_barrier(&self.open_session().await?).await
    }
}

/// Writes the current time and the next XID to the WAL, and returns once the log has committed them.
pub async fn write_time_barrier(session: &Client) -> Result<()> {
    // PostgreSQL flushes neither aborts nor restore points. A logical message is the shortest record that it flushes.
    let flush = format!("SELECT pg_logical_emit_message(false, '{TIME_BARRIER_NAME}', '', true)");
    let mut result = session.batch_execute(&format!("BEGIN; SELECT pg_current_xact_id(); ROLLBACK; {flush}")).await;
    // An abort is preferred, because stock recovery stops at it too. Close to wraparound, PostgreSQL refuses its XID.
    if result.as_ref().is_err_and(|error| error.code() == Some(&SqlState::PROGRAM_LIMIT_EXCEEDED)) {
        let records = format!("SELECT pg_log_standby_snapshot(), pg_create_restore_point('{TIME_BARRIER_NAME}')");
        result = session.batch_execute(&format!("ROLLBACK; {records}; {flush}")).await;
    }
    result.map_err(convert_sql_error)
}
