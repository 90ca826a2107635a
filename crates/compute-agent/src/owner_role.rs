//! The role with which a scoped API token logs in to a branch that it created.
//!
//! It is no superuser, because a superuser can run programs on the host. The role is part of the branch's data, so a
//! child branch inherits it, and a stopped branch keeps it after its token is deleted. Its comment therefore names the
//! branch and the token for which the password was set, and the agent revokes a login that matches neither any more.

use std::time::Duration;

use branchline_metadata::records::TokenGrantRecord;
use branchline_rpc::calls::agent::{BRANCH_OWNER_ROLE, CreateOwnerRole};
use branchline_types::{BranchId, Error, Result, ResultExt, Timestamp};
use rustix::process::Signal;
use tokio::time::{sleep, timeout};

use crate::admin::{AdminSessions, convert_sql_error};
use crate::credentials::remove_credentials;
use crate::directory::ServerDirectory;
use crate::records::Records;
use crate::server::Server;
use crate::settings::write_login_rules;
use crate::superuser_password::apply_password_rotation;

const COMMENT_PREFIX: &str = "Branchline login ";
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(8);
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

const CREATE_ROLE_SQL: &str = "
    DO $do$ DECLARE name text; BEGIN
        IF to_regrole('{role}') IS NULL THEN CREATE ROLE {role} CREATEDB; END IF;
        ALTER ROLE {role} LOGIN NOSUPERUSER PASSWORD '{verifier}';
        COMMENT ON ROLE {role} IS '{comment}';
        GRANT pg_read_all_data, pg_write_all_data, pg_maintain, pg_monitor TO {role};
        FOR name IN SELECT rolname FROM pg_authid AS candidate WHERE NOT starts_with(rolname, 'pg_') AND NOT EXISTS (
            SELECT FROM pg_authid AS excluded WHERE pg_has_role(candidate.oid, excluded.oid, 'MEMBER')
            AND (rolsuper OR rolname = '{role}' OR rolname ~ '^pg_(read|write|execute)_server_'))
        LOOP EXECUTE format('GRANT %I TO {role}', name); END LOOP;
        EXECUTE format('GRANT CREATE ON DATABASE %I TO {role}', current_database());
        IF to_regnamespace('public') IS NOT NULL THEN GRANT CREATE ON SCHEMA public TO {role}; END IF;
    END $do$";

/// The login can set the password of any ordinary role, and create roles through one that has `CREATEROLE`. It cannot
/// affect the bootstrap superuser, whose OID is 10.
const END_SESSIONS_SQL: &str =
    "SELECT pg_terminate_backend(pid) FROM pg_stat_get_activity(NULL) WHERE usesysid <> 10 AND client_addr IS NOT NULL";
const REVOKE_LOGIN_SQL: &str = "
    ALTER ROLE {role} NOLOGIN;
    COMMENT ON ROLE {role} IS NULL;
    UPDATE pg_authid SET rolpassword = NULL WHERE oid <> 10 AND rolpassword IS NOT NULL";
const LIST_BLOCKING_TRANSACTIONS_SQL: &str = "
    SELECT DISTINCT prepared.database::text, format('ROLLBACK PREPARED %L', gid) FROM pg_prepared_xacts AS prepared
    JOIN pg_locks AS own_lock ON own_lock.transactionid = prepared.transaction AND own_lock.granted
    JOIN pg_locks AS shared_lock ON shared_lock.virtualtransaction = own_lock.virtualtransaction AND shared_lock.database = 0";

/// A login of release 0.1.0 lacks the version, and counts as stale, because its branch still has the credentials.
fn format_comment_prefix(branch: BranchId) -> String {
    format!("{COMMENT_PREFIX}v2 {branch} ")
}

pub async fn create_owner_role(records: &Records, server: &Server, call: CreateOwnerRole) -> Result<()> {
    let CreateOwnerRole { branch, grant_id, password } = call;
    let _lock = server.owner_login_lock.lock().await;
    let comment = format!("{}{grant_id}", format_comment_prefix(branch));
    // Setting the same password again would change its salt, and open connections could then not move.
    if server.admin.get_role_comment(BRANCH_OWNER_ROLE).await?.as_ref() == Some(&comment) {
        return Ok(());
    }
    if has_stale_login(records, branch, &server.admin).await? {
        revoke_login(&server.admin).await?;
    }
    apply_password_rotation(records, branch, &server.admin).await?;
    remove_credentials(&server.admin).await?;
    let verifier = postgres_protocol::password::scram_sha_256(password.expose_value().as_bytes());
    let statement = CREATE_ROLE_SQL.replace("{role}", BRANCH_OWNER_ROLE).replace("{comment}", &comment);
    server.admin.execute_statements(&statement.replace("{verifier}", &verifier)).await
}

/// Tells whether the role's password was set for another branch, or for a token that is deleted or has expired.
async fn has_stale_login(records: &Records, branch: BranchId, admin: &AdminSessions) -> Result<bool> {
    let comment = admin.get_role_comment(BRANCH_OWNER_ROLE).await?;
    let Some(comment) = comment.filter(|comment| comment.starts_with(COMMENT_PREFIX)) else { return Ok(false) };
    let Some(key) = comment.strip_prefix(&format_comment_prefix(branch)).map(str::to_owned) else { return Ok(true) };
    let grant = records.metadata.get_record::<TokenGrantRecord>(&key).await?;
    Ok(grant.is_none_or(|grant| grant.expires_at.is_some_and(|time| time <= Timestamp::now())))
}

async fn end_sessions(session: &tokio_postgres::Client) -> Result<()> {
    while !session.query_typed(END_SESSIONS_SQL, &[]).await.map_err(convert_sql_error)?.is_empty() {
        sleep(Duration::from_millis(5)).await;
    }
    Ok(())
}

/// Sessions and prepared transactions end before the change, because they could block it. Sessions end again after it,
/// because they could reconnect.
async fn revoke_login(admin: &AdminSessions) -> Result<()> {
    let revocation = async {
        let session = admin.open_unfenced_session().await?;
        session.batch_execute(END_SESSIONS_SQL).await.map_err(convert_sql_error)?;
        for row in session.query_typed(LIST_BLOCKING_TRANSACTIONS_SQL, &[]).await.map_err(convert_sql_error)? {
            if let Some(database_session) = admin.open_unfenced_session_in(row.get(0)).await? {
                database_session.batch_execute(row.get(1)).await.map_err(convert_sql_error)?;
            }
        }
        session
            .batch_execute(&REVOKE_LOGIN_SQL.replace("{role}", BRANCH_OWNER_ROLE))
            .await
            .map_err(convert_sql_error)?;
        end_sessions(&session).await
    };
    let result = timeout(REVOCATION_TIMEOUT, revocation).await.map_err(Error::unavailable).flatten();
    result.add_context(|| "revoking a token's login")
}

/// If there is a stale login and it cannot be revoked, this ends the server, whose next start tries again.
pub async fn revoke_stale_login(records: &Records, branch: BranchId, server: &Server) -> Result<()> {
    let _lock = server.owner_login_lock.lock().await;
    if has_stale_login(records, branch, &server.admin).await?
        && let Err(error) = revoke_login(&server.admin).await
    {
        tracing::error!(%error, "ending a server that has a stale login");
        server.postmaster.terminate_processes().await;
        return Err(error);
    }
    Ok(())
}

/// Keeps clients out of a starting server that can have a stale login, until that is revoked.
pub struct StartLoginCheck {
    branch: BranchId,
    is_needed: bool,
}

impl StartLoginCheck {
    /// Call it before PostgreSQL starts.
    pub fn begin(records: &Records, branch: BranchId, directory: &ServerDirectory) -> Result<Self> {
        let is_needed = records.may_have_token_login(branch);
        if is_needed {
            write_login_rules(directory, false)?;
        }
        Ok(Self { branch, is_needed })
    }

    pub async fn admit_clients(self, records: &Records, server: &Server) -> Result<()> {
        if self.is_needed {
            revoke_stale_login(records, self.branch, server).await?;
            write_login_rules(&server.directory, true)?;
            // The postmaster handles a pending reload before it accepts another connection.
            server.postmaster.send_signal(Signal::HUP);
        }
        Ok(())
    }
}

/// Revokes the login of a token's branch once the token expires, or if the call of its deletion was lost.
pub async fn follow_token(records: &Records, branch: BranchId, server: &Server) {
    while records.branches.get_record(&branch).is_some_and(|record| record.owner.is_some()) {
        sleep(CHECK_INTERVAL).await;
        if let Err(error) = revoke_stale_login(records, branch, server).await {
            tracing::warn!(%error, "the check of a token's login failed, and will be repeated");
        }
    }
}
