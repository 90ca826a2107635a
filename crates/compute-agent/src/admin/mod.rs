//! The agent's own SQL sessions, as a superuser on the server's Unix socket.
//!
//! Users control the catalogs' contents, so a query here treats their text as bytes. It reads text with [`query_json`],
//! writes it with [`build_text_expression`], and applies no function to it that decodes characters.

mod blockers;
mod handshake;
mod login_limit;
mod schema_dump;
mod text;

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use branchline_compute_shared::{AGENT_APPLICATION_NAME, SAVE_SLOTS_SQL};
use branchline_postgres_format::TIME_BARRIER_NAME;
use branchline_types::{
    AGENT_BARRIER_USER, AGENT_HORIZON_USER, AGENT_OVERRIDE_USER, CatalogText, Error, Result, Secret,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{sleep, timeout};
use tokio_postgres::error::SqlState;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, NoTls};

pub use self::blockers::roll_back_prepared_transactions;
use self::login_limit::LoginLimit;
pub use self::text::{build_name_expression, build_text_expression, query_json};
use crate::directory::get_socket_path;

pub const BOOTSTRAP_SUPERUSER_OID: u32 = 10;
/// Lower OIDs belong to the objects that `initdb` creates. The counter skips them when it wraps around.
pub const FIRST_NORMAL_OID: u32 = 16_384;
/// DROP DATABASE and CREATE DATABASE wait 5 s for other sessions of a database to end, so ours must be shorter.
const SESSION_LIFETIME: Duration = Duration::from_secs(2);
const LOGIN_TIMEOUT: Duration = Duration::from_secs(5);
/// A login waits for locks on the catalogs before any of its options apply.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);
const LOGIN_HEDGE_DELAY: Duration = Duration::from_millis(500);
const BARRIER_HEDGE_DELAY: Duration = Duration::from_millis(500);
/// Users can drop or rename any database, so each is tried in turn.
const DATABASE_NAMES: [&str; 3] = ["postgres", "template1", "template0"];
/// Overrides what users may have set for the server, the database or the role. With `synchronous_commit=local` a commit
/// waits for the log servers, but not for the users' replicas.
const SESSION_OPTIONS: &str = "-c search_path=pg_catalog -c role=none -c statement_timeout=0 -c lock_timeout=60s \
    -c transaction_timeout=0 -c idle_session_timeout=0 -c idle_in_transaction_session_timeout=0 \
    -c default_transaction_read_only=off -c default_transaction_isolation=read\\ committed -c event_triggers=off \
    -c log_statement=none -c log_min_duration_statement=-1 -c session_preload_libraries= -c local_preload_libraries= \
    -c post_auth_delay=0 -c exit_on_error=off -c synchronous_commit=local -c standard_conforming_strings=on \
    -c quote_all_identifiers=off -c array_nulls=on -c transform_null_equals=off -c datestyle=ISO,MDY -c bytea_output=hex \
    -c client_min_messages=error -c jit=off -c debug_parallel_query=off -c max_parallel_workers_per_gather=0 \
    -c restrict_nonsystem_relation_kind= -c temp_file_limit=-1 -c work_mem=4MB \
    -c log_min_duration_sample=-1 -c log_transaction_sample_rate=0 -c log_min_error_statement=panic";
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

fn has_error_code<T>(result: &Result<T, tokio_postgres::Error>, codes: &[SqlState]) -> bool {
    result.as_ref().is_err_and(|error| error.code().is_some_and(|code| codes.contains(code)))
}

/// Returns statements that replace the comment of the role `role_oid`, which is an SQL expression.
pub fn build_comment_change(role_oid: &str, comment: Option<&[u8]>) -> String {
    let deletion =
        format!("DELETE FROM pg_shdescription WHERE objoid = {role_oid} AND classoid = 'pg_authid'::regclass");
    let Some(comment) = comment.map(build_text_expression) else { return deletion };
    format!(
        "{deletion}; INSERT INTO pg_shdescription SELECT oid, tableoid, {comment} FROM pg_authid WHERE oid = {role_oid}"
    )
}

/// Returns statements that delete the rows of `pg_auth_members` for which `condition` is true, whoever granted them.
pub fn build_membership_deletion(condition: &str) -> String {
    format!(
        "DELETE FROM pg_shdepend WHERE dbid = 0 AND classid = 'pg_auth_members'::regclass \
        AND objid = ANY (ARRAY(SELECT oid FROM pg_auth_members WHERE {condition})); \
        DELETE FROM pg_auth_members WHERE {condition}"
    )
}

pub struct AdminSessions {
    socket_directory: File,
    port: u16,
    superuser: String,
    shared_session: Mutex<Weak<Client>>,
    /// A gateway has authenticated a client since the last `take_new_client_flag`.
    has_new_client: AtomicBool,
    server_version: OnceLock<String>,
    role_change_lock: Mutex<()>,
    login_limit: LoginLimit,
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
            role_change_lock: Mutex::default(),
            login_limit: LoginLimit::default(),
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

    /// The inner error is the server's answer.
    async fn log_in(
        &self,
        user: &str,
        database: &[u8],
        options: &str,
    ) -> Result<Result<Client, tokio_postgres::Error>> {
        let attempt_login = async |application_name: &str| {
            let parameters = [
                ("user", user.as_bytes()),
                ("database", database),
                ("options", options.as_bytes()),
                ("application_name", application_name.as_bytes()),
                // PostgreSQL then converts nothing.
                ("client_encoding", b"SQL_ASCII"),
            ];
            let packet = handshake::build_startup_packet(&parameters);
            let login = async { Ok(handshake::exchange_startup(self.open_socket().await?, packet.clone())) };
            let stream = self.login_limit.run_login(packet.clone(), login).await??;
            Ok::<_, Error>(tokio_postgres::Config::new().user(user).connect_raw(stream, NoTls).await)
        };
        let login = async {
            match attempt_login(AGENT_APPLICATION_NAME).await? {
                result if has_error_code(&result, &[SqlState::TOO_MANY_CONNECTIONS]) => {
                    attempt_login(OVERFLOW_APPLICATION_NAME).await
                }
                result => Ok(result),
            }
        };
        let build_error = |_| Error::unavailable(format!("the agent's login took over {CONNECT_TIMEOUT:?}"));
        Ok(timeout(CONNECT_TIMEOUT, login).await.map_err(build_error)??.map(|(client, connection)| {
            self.server_version.get_or_init(|| connection.parameter("server_version").unwrap_or_default().into());
            tokio::spawn(connection);
            client
        }))
    }

    /// Opens a new session. Returns `None` if the database does not exist, or an interrupted `DROP` has left it invalid.
    async fn connect_to_database(&self, database: &[u8], options: &str) -> Result<Option<Client>> {
        // The role is renamed, cannot log in, or is no superuser and cannot set `options`; or the database is closed.
        let override_codes = [
            SqlState::INVALID_AUTHORIZATION_SPECIFICATION,
            SqlState::INSUFFICIENT_PRIVILEGE,
            SqlState::TOO_MANY_CONNECTIONS,
            SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
        ];
        let mut result = self.log_in(&self.superuser, database, options).await?;
        if has_error_code(&result, &override_codes) {
            result = self.log_in(AGENT_OVERRIDE_USER, database, options).await?;
        }
        if has_error_code(&result, &[SqlState::UNDEFINED_DATABASE, SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE]) {
            return Ok(None);
        }
        result.map(Some).map_err(convert_sql_error)
    }

    /// Returns an SQL expression for the OID of the role in the administrator's URI. It is null if that is no superuser.
    pub fn build_superuser_oid(&self) -> String {
        format!("(SELECT oid FROM pg_authid WHERE rolsuper AND rolname = {})", build_name_expression(&self.superuser))
    }

    /// Orders the agent's changes of roles. Users could hold any lock in PostgreSQL.
    pub async fn lock_roles(&self) -> MutexGuard<'_, ()> {
        self.role_change_lock.lock().await
    }

    pub async fn open_session(&self) -> Result<Client> {
        self.open_session_with_options(SESSION_OPTIONS).await
    }

    /// Returns `None` for an absent or invalid database.
    pub async fn open_session_in(&self, database: &str) -> Result<Option<Client>> {
        self.connect_to_database(database.as_bytes(), SESSION_OPTIONS).await
    }

    /// Opens a session that can also write on a branch that the read-write endpoint has left.
    pub async fn open_unfenced_session(&self) -> Result<Client> {
        self.open_session_with_options(&format!("{SESSION_OPTIONS} {UNFENCED_OPTIONS}")).await
    }

    /// It also enters a database that allows no connections. Returns `None` for an absent or invalid one.
    pub async fn open_unfenced_session_in(&self, database: impl AsRef<[u8]>) -> Result<Option<Client>> {
        self.connect_to_database(database.as_ref(), &format!("{SESSION_OPTIONS} {UNFENCED_OPTIONS}")).await
    }

    /// Logs in with the settings that a client's session has.
    pub async fn check_client_login(&self) -> Result<()> {
        let login = timeout(LOGIN_TIMEOUT, self.open_session_with_options("-c event_triggers=off"));
        login.await.map_err(|_| Error::unavailable(format!("a login took over {LOGIN_TIMEOUT:?}")))?.map(drop)
    }

    async fn open_session_with_options(&self, options: &str) -> Result<Client> {
        for database in DATABASE_NAMES {
            if let Some(session) = self.connect_to_database(database.as_bytes(), options).await? {
                return Ok(session);
            }
        }
        Err(Error::unavailable(format!("none of the databases {DATABASE_NAMES:?} exists")))
    }

    /// Returns a session that concurrent callers share, so each request must be a whole, short transaction.
    async fn get_shared_session(&self) -> Result<Arc<Client>> {
        let build_error = |_| Error::unavailable(format!("the agent's shared login took over {CONNECT_TIMEOUT:?}"));
        let mut shared_session = timeout(CONNECT_TIMEOUT, self.shared_session.lock()).await.map_err(build_error)?;
        if let Some(session) = shared_session.upgrade().filter(|session| !session.is_closed()) {
            return Ok(session);
        }
        // Every client's login needs this session, and a statement such as CREATE DATABASE can lock one database for long.
        let hedge = async {
            sleep(LOGIN_HEDGE_DELAY).await;
            self.connect_to_database(DATABASE_NAMES[1].as_bytes(), SESSION_OPTIONS).await.ok().flatten()
        };
        let session = Arc::new(tokio::select! {
            session = self.open_session() => session?,
            Some(session) = hedge => session,
        });
        *shared_session = Arc::downgrade(&session);
        let retained = session.clone();
        tokio::spawn(async move {
            sleep(SESSION_LIFETIME).await;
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

    /// `query` must be short, and returns one JSON value.
    pub async fn query_shared_session<T: serde::de::DeserializeOwned>(&self, query: &str) -> Result<T> {
        query_json(&*self.get_shared_session().await?, query).await
    }

    /// Returns the connection of an `AGENT_HORIZON_USER`.
    pub async fn start_horizon_holder(&self) -> Result<UnixStream> {
        let mut socket = UnixStream::connect(get_socket_path(&self.socket_directory, self.port)).await?;
        let parameters = [("user", AGENT_HORIZON_USER), ("application_name", AGENT_APPLICATION_NAME)];
        socket
            .write_all(&handshake::build_startup_packet(&parameters.map(|(name, text)| (name, text.as_bytes()))))
            .await?;
        Ok(socket)
    }

    /// Returns the release that the server reported to an earlier session, such as `18.6`.
    pub fn get_server_version(&self) -> String {
        self.server_version.get().cloned().unwrap_or_default()
    }

    /// Tells whether a client has connected through a gateway since the last call.
    pub fn take_new_client_flag(&self) -> bool {
        self.has_new_client.swap(false, Ordering::Relaxed)
    }

    /// Counts as a new client.
    pub fn defer_idle_stop(&self) {
        self.has_new_client.store(true, Ordering::Relaxed);
    }

    pub fn has_new_client(&self) -> bool {
        self.has_new_client.load(Ordering::Relaxed)
    }

    pub async fn has_clients(&self) -> Result<bool> {
        let query = "SELECT FROM pg_stat_get_activity(NULL) WHERE client_addr IS NOT NULL LIMIT 1";
        Ok(!self.get_shared_session().await?.query_typed(query, &[]).await.map_err(convert_sql_error)?.is_empty())
    }

    /// Returns once the clients' transactions that are open now have ended. It has no timeout.
    pub async fn wait_for_open_transactions(&self) -> Result<()> {
        const POLL_INTERVAL: Duration = Duration::from_millis(5);
        // Every transaction holds a lock on its virtual ID, which is never reused.
        let query = "SELECT to_json(ARRAY(SELECT virtualxid FROM pg_locks JOIN pg_stat_get_activity(NULL) USING (pid) \
            WHERE virtualxid = virtualtransaction AND client_addr IS NOT NULL))";
        let list_transactions =
            async || query_json::<std::collections::HashSet<String>>(&*self.get_shared_session().await?, query).await;
        let mut open_transactions = list_transactions().await?;
        while !open_transactions.is_empty() {
            sleep(POLL_INTERVAL).await;
            open_transactions = &open_transactions & &list_transactions().await?;
        }
        Ok(())
    }

    /// Returns `None` for an absent role, and for one without a current SCRAM verifier.
    pub async fn get_role_verifier(&self, role: &str) -> Result<Option<Secret>> {
        self.has_new_client.store(true, Ordering::Relaxed);
        self.read_role_verifier(role).await
    }

    /// Like [`Self::get_role_verifier`], but no client is logging in.
    pub async fn read_role_verifier(&self, role: &str) -> Result<Option<Secret>> {
        let query = format!(
            "SELECT to_json(ARRAY(SELECT coalesce(rolpassword, '') FROM pg_authid \
            WHERE rolname = {} AND coalesce(rolvaliduntil >= now(), true)))",
            build_name_expression(role)
        );
        let verifier = self.query_utf8_values(&query).await?.pop();
        Ok(verifier.filter(|verifier| verifier.starts_with("SCRAM-SHA-256$")).map(Secret::new))
    }

    /// Runs a query for a JSON array of texts, and omits those that are not UTF-8.
    async fn query_utf8_values(&self, query: &str) -> Result<Vec<String>> {
        let values: Vec<CatalogText> = query_json(&*self.get_shared_session().await?, query).await?;
        Ok(values.into_iter().filter_map(|value| String::from_utf8(value.0).ok()).collect())
    }

    /// As in `pg_hba.conf`, a role is a member of itself, and a superuser is a member only by a grant.
    /// Access rules are UTF-8, so they match no other name.
    pub async fn list_role_memberships(&self, role: &str) -> Result<Vec<String>> {
        let query = format!(
            "WITH RECURSIVE memberships(oid) AS (SELECT oid FROM pg_authid WHERE rolname = {} \
            UNION SELECT roleid FROM pg_auth_members JOIN memberships ON member = memberships.oid) \
            SELECT to_json(ARRAY(SELECT rolname FROM memberships JOIN pg_authid USING (oid)))",
            build_name_expression(role)
        );
        self.query_utf8_values(&query).await
    }

    /// `role_oid` is an SQL expression. Returns `None` also for a comment that is not UTF-8, which the agent did not write.
    pub async fn get_role_comment(&self, role_oid: &str) -> Result<Option<String>> {
        self.get_role_description(role_oid, "'pg_authid'::regclass").await
    }

    /// Like `get_role_comment`, for the row of any `class`, which is an SQL expression.
    pub async fn get_role_description(&self, role_oid: &str, class: &str) -> Result<Option<String>> {
        let query = format!(
            "SELECT to_json(ARRAY(SELECT description FROM pg_shdescription \
            WHERE objoid = {role_oid} AND classoid = {class}))"
        );
        Ok(self.query_utf8_values(&query).await?.pop())
    }

    /// A client's transaction can lock the catalogs of one database, so a slow attempt is repeated in another. A lock on a
    /// shared catalog blocks every login, so the last attempt has the shim write the barrier before the login.
    pub async fn write_hedged_time_barrier(&self) -> Result<()> {
        let hedge = async {
            sleep(BARRIER_HEDGE_DELAY).await;
            let session = self.connect_to_database(DATABASE_NAMES[1].as_bytes(), SESSION_OPTIONS).await.ok()??;
            write_time_barrier(&session).await.ok()
        };
        let shim_hedge = async {
            sleep(2 * BARRIER_HEDGE_DELAY).await;
            let result = self.log_in(AGENT_BARRIER_USER, b"", "").await.ok()?;
            has_error_code(&result, &[SqlState::SQLCLIENT_UNABLE_TO_ESTABLISH_SQLCONNECTION]).then_some(())
        };
        tokio::select! {
            result = self.write_time_barrier() => result,
            Some(()) = hedge => Ok(()),
            Some(()) = shim_hedge => Ok(()),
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
    if has_error_code(&result, &[SqlState::PROGRAM_LIMIT_EXCEEDED]) {
        let records = format!("SELECT pg_log_standby_snapshot(), pg_create_restore_point('{TIME_BARRIER_NAME}')");
        result = session.batch_execute(&format!("ROLLBACK; {records}; {flush}")).await;
    }
    result.map_err(convert_sql_error)
}
