//! The role with which a scoped API token logs in to a branch that it created.
//!
//! It is no superuser, because a superuser can run programs on the host. The role is part of the branch's data, so a
//! child branch inherits it, and a stopped branch keeps it after its token is deleted. So the data also has a
//! [`LoginMarker`], which each start compares with the metadata before it admits clients.

use std::time::Duration;

use branchline_metadata::records::{BranchRecord, TokenGrantRecord, TokenLogins};
use branchline_rpc::calls::agent::{BRANCH_OWNER_ROLE, CreateOwnerRole, SetRoleLogin};
use branchline_rpc::isolate_panic;
use branchline_types::{BranchId, Error, ErrorKind, Result, ResultExt, Secret, Timestamp};
use rustix::process::Signal;
use tokio::sync::MutexGuard;
use tokio::time::{sleep, timeout};
use tokio_postgres::Client;

use crate::admin::{
    AdminSessions, BOOTSTRAP_SUPERUSER_OID, build_comment_change, build_membership_deletion, build_name_expression,
    build_text_expression, convert_sql_error, query_json, roll_back_prepared_transactions,
};
use crate::credentials::{PRIVILEGED_ROLES_QUERY, build_shared_removal, list_databases, remove_database_credentials};
use crate::directory::ServerDirectory;
use crate::records::Records;
use crate::server::Server;
use crate::settings::write_login_rules;
use crate::storage_limit::apply_storage_limit;
use crate::superuser_password::apply_password_rotation;

/// No role can be a member of this one, so only a superuser can write its comment. `pg_dumpall` omits it.
const MARKER_ROLE_OID: &str = "'pg_database_owner'::regrole";
const MARKER_PREFIX: &str = "Branchline login v3 ";
/// Earlier releases kept the marker in the comment of the owner role.
const LEGACY_MARKER_PREFIX: &str = "Branchline login ";
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(8);
const GRANT_POLL_INTERVAL: Duration = Duration::from_millis(250);
const GRANT_READ_TIMEOUT: Duration = Duration::from_secs(2);
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Production can have a role of the same name, so every attribute and membership is set.
const CREATE_ROLE_SQL: &str = "
    INSERT INTO pg_authid SELECT pg_nextoid('pg_authid', 'oid', 'pg_authid_oid_index'), '{role}',
        false, true, false, true, false, false, false, -1 WHERE to_regrole('{role}') IS NULL;
    UPDATE pg_authid SET rolsuper = false, rolinherit = true, rolcreaterole = true, rolcreatedb = true, rolcanlogin = true,
        rolreplication = false, rolbypassrls = true, rolconnlimit = -1, rolpassword = '{verifier}', rolvaliduntil = NULL
        WHERE rolname = '{role}';
    {membership_deletion};
    WITH RECURSIVE excluded(oid) AS (
        {privileged_roles} UNION SELECT '{role}'::regrole::oid
        UNION SELECT member FROM pg_auth_members JOIN excluded ON roleid = excluded.oid)
    INSERT INTO pg_auth_members
    SELECT pg_nextoid('pg_auth_members', 'oid', 'pg_auth_members_oid_index'), oid, '{role}'::regrole, {grantor},
        position('pg_'::bytea IN namesend(rolname)) <> 1, true, true
    FROM pg_authid WHERE oid NOT IN (TABLE excluded) AND (position('pg_'::bytea IN namesend(rolname)) <> 1
        OR rolname IN ('pg_read_all_data', 'pg_write_all_data', 'pg_monitor'))";
const DATABASE_GRANTS_QUERY: &str = "SELECT to_json(
    format('GRANT CREATE ON DATABASE %I TO {role};', current_database())
    || CASE WHEN to_regnamespace('public') IS NULL THEN '' ELSE 'GRANT CREATE ON SCHEMA public TO {role}' END)";

/// Selects the prepared transactions that hold a lock on a shared catalog or object.
const SHARED_LOCK_CONDITION: &str = "EXISTS (SELECT FROM pg_locks AS own_lock
    JOIN pg_locks AS shared_lock USING (virtualtransaction)
    WHERE own_lock.transactionid = transaction AND own_lock.granted AND shared_lock.database = 0)";

/// What the agent has done to the logins in a branch's data.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct LoginMarker {
    /// The branch on which it was written. If a token owns that branch, production's credentials are gone.
    branch: BranchId,
    /// The token that can know passwords of the data.
    grant_id: Option<u64>,
}

impl LoginMarker {
    fn parse(comment: &str) -> Option<Self> {
        let mut fields = comment.strip_prefix(MARKER_PREFIX)?.split(' ');
        Some(Self { branch: fields.next()?.parse().ok()?, grant_id: fields.next().map(str::parse).transpose().ok()? })
    }

    fn format_comment(self) -> String {
        let grant = self.grant_id.map_or(String::new(), |id| format!(" {id}"));
        format!("{MARKER_PREFIX}{}{grant}", self.branch)
    }

    fn build_statements(self) -> String {
        build_comment_change(MARKER_ROLE_OID, Some(self.format_comment().as_bytes()))
    }
}

fn build_owner_oid() -> String {
    format!("to_regrole('{BRANCH_OWNER_ROLE}')")
}

pub async fn create_owner_role(records: &Records, server: &Server, call: CreateOwnerRole) -> Result<()> {
    let CreateOwnerRole { branch, grant_id, password_id, verifier, restores_password } = call;
    if records.branches.get_record(&branch).is_none_or(|record| record.owner.is_none()) {
        return Err(Error::refused(format!("no token owns branch {branch}")));
    }
    let mut login = lock_login(records, branch, server).await?;
    let comment = format_login_comment(branch, grant_id, &password_id);
    if server.admin.get_role_comment(MARKER_ROLE_OID).await?.as_ref() == Some(&comment) {
        // The login can change its own password. `verifier` is the recorded one, so its salt is the same in each call.
        let stored_verifier = server.admin.read_role_verifier(BRANCH_OWNER_ROLE).await?;
        if !restores_password || stored_verifier.as_ref().map(Secret::expose_value) == Some(verifier.expose_value()) {
            return Ok(());
        }
        let session = server.admin.open_session().await?;
        return server
            .admin
            .execute_with_priority(&session, &build_password_change(BRANCH_OWNER_ROLE, &verifier))
            .await;
    }
    // A delayed call must not replace the login of a later token.
    if !is_grant_valid(records, grant_id, false).await? {
        return Err(Error::refused(format!("the token of branch {branch} is deleted or has expired")));
    }
    if login.is_some_and(|previous_id| previous_id != grant_id) {
        revoke_login(branch, &server.admin).await?;
    }
    // It is set first, because a statement that returns an error can still have committed.
    *login = Some(grant_id);
    let session = server.admin.open_session().await?;
    server.admin.execute_with_priority(&session, &build_owner_creation(&session, &verifier, &comment).await?).await
}

/// The password of a grant changes with `cluster_secret`.
fn format_login_comment(branch: BranchId, grant_id: u64, password_id: &str) -> String {
    format!("{} {password_id}", LoginMarker { branch, grant_id: Some(grant_id) }.format_comment())
}

async fn build_owner_creation(session: &Client, verifier: &Secret, marker_comment: &str) -> Result<String> {
    let owner_oid = build_owner_oid();
    let statements = CREATE_ROLE_SQL
        .replace("{role}", BRANCH_OWNER_ROLE)
        .replace("{privileged_roles}", PRIVILEGED_ROLES_QUERY)
        .replace("{grantor}", &BOOTSTRAP_SUPERUSER_OID.to_string())
        .replace("{membership_deletion}", &build_membership_deletion(&format!("{owner_oid} IN (roleid, member)")))
        .replace("{verifier}", verifier.expose_value());
    let grants: String = query_json(session, &DATABASE_GRANTS_QUERY.replace("{role}", BRANCH_OWNER_ROLE)).await?;
    Ok(format!("{statements}; {grants}; {}", build_comment_change(MARKER_ROLE_OID, Some(marker_comment.as_bytes()))))
}

fn build_role_condition() -> String {
    format!("NOT rolsuper AND pg_has_role('{BRANCH_OWNER_ROLE}', oid, 'SET')")
}

fn build_password_change(role: &str, verifier: &Secret) -> String {
    let (name, verifier) = (build_name_expression(role), build_text_expression(verifier.expose_value()));
    format!(
        "UPDATE pg_authid SET rolpassword = {verifier}, rolvaliduntil = NULL \
        WHERE rolname = {name} AND {} AND rolpassword IS DISTINCT FROM {verifier}",
        build_role_condition()
    )
}

/// The token gains no privilege: after `SET ROLE`, it could set that role's password itself.
pub async fn set_role_login(records: &Records, server: &Server, call: SetRoleLogin) -> Result<()> {
    let SetRoleLogin { branch, grant_id, role, verifier } = call;
    let login = lock_login(records, branch, server).await?;
    if *login != Some(grant_id) {
        return Err(Error::refused(format!("the token of branch {branch} is deleted or has expired")));
    }
    let session = server.admin.open_session().await?;
    let name = build_name_expression(&role);
    let is_allowed = build_role_condition();
    let query = format!(
        "SELECT to_json(ARRAY(SELECT json_build_array({is_allowed}, rolcanlogin) FROM pg_authid WHERE rolname = {name}))"
    );
    let problem = match query_json::<Vec<(bool, bool)>>(&session, &query).await?.pop() {
        None => "it does not exist on the branch",
        Some((false, _)) => "it is a superuser, or branch_owner cannot SET ROLE to it",
        Some((_, false)) => "it lacks the attribute LOGIN",
        Some(_) => {
            let Some(verifier) = verifier else { return Ok(()) };
            return server.admin.execute_with_priority(&session, &build_password_change(&role, &verifier)).await;
        }
    };
    Err(Error::refused(format!("a token cannot log in as role {role:?}: {problem}")))
}

/// Replaces production's credentials by the recorded logins of the branch's token, and returns their grant's ID. The marker
/// commits last and together with the logins, so the next start repeats an interrupted attempt.
async fn replace_credentials(records: &Records, record: &BranchRecord, admin: &AdminSessions) -> Result<Option<u64>> {
    let branch = record.id;
    let session = admin.open_unfenced_session().await?;
    // One of them could block the removal, or add a credential when the token commits it.
    roll_back_prepared_transactions(admin, &session, "true").await?;
    let databases = list_databases(&session).await?;
    let change_roles = async {
        let mut statements = vec!["BEGIN".to_owned(), build_shared_removal(admin), build_password_removal(admin)];
        let mut valid_grant_id = None;
        if let Some(TokenLogins { grant_id, password_id, owner_verifier, role_verifiers }) = &record.token_logins
            && is_grant_valid(records, *grant_id, true).await?
        {
            let comment = format_login_comment(branch, *grant_id, password_id);
            statements.push(build_owner_creation(&session, owner_verifier, &comment).await?);
            statements.extend(role_verifiers.iter().map(|(role, verifier)| build_password_change(role, verifier)));
            valid_grant_id = Some(*grant_id);
        } else {
            statements.push(LoginMarker { branch, grant_id: None }.build_statements());
        }
        session.batch_execute(&statements.join("; ")).await.map_err(convert_sql_error).map(|()| valid_grant_id)
    };
    // No two of these write the same row.
    let (grant_id, (), ()) = tokio::try_join!(
        change_roles,
        apply_password_rotation(records, branch, admin),
        remove_database_credentials(admin, databases)
    )?;
    session.batch_execute("COMMIT").await.map_err(convert_sql_error).map(|()| grant_id)
}

/// Returns the grant ID of the token that has a login. A server that a swap has promoted knows it only from the marker.
async fn lock_login<'a>(
    records: &Records,
    branch: BranchId,
    server: &'a Server,
) -> Result<MutexGuard<'a, Option<u64>>> {
    let mut login = server.owner_login_lock.lock().await;
    if login.is_none() && records.may_have_owner(branch) {
        *login = read_marker(&server.admin).await?.and_then(|marker| marker.grant_id);
    }
    Ok(login)
}

async fn read_marker(admin: &AdminSessions) -> Result<Option<LoginMarker>> {
    Ok(admin.get_role_comment(MARKER_ROLE_OID).await?.as_deref().and_then(LoginMarker::parse))
}

/// The cache can lack a new token, and keep a deleted one. It decides alone if etcd does not answer. An undecodable
/// record is an error, because a revocation cannot be undone.
async fn is_grant_valid(records: &Records, grant_id: u64, should_read_etcd: bool) -> Result<bool> {
    let key = grant_id.to_string();
    let mut expiry = records.token_grants.get_record(&key).map(|grant| grant.expires_at);
    if should_read_etcd || expiry.is_none() {
        match timeout(GRANT_READ_TIMEOUT, records.metadata.get_record::<TokenGrantRecord>(&key)).await {
            Ok(Ok(grant)) => expiry = grant.map(|grant| grant.expires_at),
            Ok(Err(error)) if error.kind == ErrorKind::Corruption && expiry.is_none() => return Err(error),
            _ if expiry.is_none() => records.token_grants.require_complete(&key)?,
            _ => {}
        }
    }
    Ok(expiry.is_some_and(|expiry| expiry.is_none_or(|time| Timestamp::now() < time)))
}

/// Ends the clients' sessions that exist now, apart from the administrator's. A login in progress has no role yet.
async fn end_sessions(admin: &AdminSessions, session: &Client) -> Result<()> {
    let time: String = query_json(session, "SELECT to_json(clock_timestamp())").await?;
    let query = format!(
        "SELECT count(pg_terminate_backend(pid))::text FROM pg_stat_get_activity(NULL) \
        WHERE client_addr IS NOT NULL AND backend_start <= '{time}' AND coalesce(usesysid <> {}, true)",
        admin.build_superuser_oid()
    );
    while query_json::<u64>(session, &query).await? > 0 {
        sleep(Duration::from_millis(5)).await;
    }
    Ok(())
}

/// The login can set the password of any ordinary role, and create roles through one that has `CREATEROLE`.
fn build_password_removal(admin: &AdminSessions) -> String {
    format!(
        "UPDATE pg_authid SET rolcanlogin = false WHERE oid = {owner_oid} AND rolcanlogin; {}; \
        UPDATE pg_authid SET rolpassword = NULL WHERE rolpassword IS NOT NULL AND oid IS DISTINCT FROM {}",
        build_comment_change(&build_owner_oid(), None),
        admin.build_superuser_oid(),
        owner_oid = build_owner_oid(),
    )
}

/// A session can set a password until it ends, and a client that knows a password can open a session. So the passwords
/// are removed and the sessions ended in turn, until neither is left.
async fn revoke_login(branch: BranchId, admin: &AdminSessions) -> Result<()> {
    let password_query = format!(
        "SELECT to_json(EXISTS (SELECT FROM pg_authid WHERE rolpassword IS NOT NULL AND oid IS DISTINCT FROM {}))",
        admin.build_superuser_oid()
    );
    let revocation = async {
        let session = admin.open_unfenced_session().await?;
        end_sessions(admin, &session).await?;
        loop {
            admin.execute_with_priority(&session, &build_password_removal(admin)).await?;
            end_sessions(admin, &session).await?;
            roll_back_prepared_transactions(admin, &session, SHARED_LOCK_CONDITION).await?;
            if !query_json::<bool>(&session, &password_query).await? {
                // A login that began before this check can have read a password that was set after the removal.
                end_sessions(admin, &session).await?;
                let marker = LoginMarker { branch, grant_id: None };
                return session.batch_execute(&marker.build_statements()).await.map_err(convert_sql_error);
            }
        }
    };
    let result = timeout(REVOCATION_TIMEOUT, revocation).await.map_err(Error::unavailable).flatten();
    result.add_context(|| "revoking a token's login")
}

/// Revokes the login if its token is deleted or has expired. The decision needs no SQL once the login is known.
/// If the revocation fails, this ends the server, whose next start tries again.
pub async fn revoke_stale_login(
    records: &Records,
    branch: BranchId,
    server: &Server,
    should_read_etcd: bool,
) -> Result<()> {
    let mut login = lock_login(records, branch, server).await?;
    let Some(grant_id) = *login else { return Ok(()) };
    if is_grant_valid(records, grant_id, should_read_etcd).await? {
        return Ok(());
    }
    if let Err(error) = revoke_login(branch, &server.admin).await {
        tracing::error!(%error, "ending a server that has a stale login");
        server.postmaster.terminate_processes().await;
        return Err(error);
    }
    *login = None;
    Ok(())
}

/// Returns once the login on a replaced `server` is stale. That server cannot write, so it must end instead.
pub async fn wait_for_stale_login(records: &Records, branch: BranchId, server: &Server) {
    let mut grant_id = None;
    loop {
        if grant_id.is_none() {
            grant_id = lock_login(records, branch, server).await.ok().map(|login| *login);
        }
        match grant_id {
            Some(None) => return std::future::pending().await,
            Some(Some(grant_id)) if is_grant_valid(records, grant_id, false).await == Ok(false) => return,
            _ => tokio::time::sleep(GRANT_POLL_INTERVAL).await,
        }
    }
}

/// Tells whether an earlier release gave a token a login on an ancestor. Ordinary roles can write that marker, so it
/// counts only until the data has a [`LoginMarker`], and only if it names an ancestor that a token may own.
async fn has_legacy_login(records: &Records, branch: BranchId, admin: &AdminSessions) -> Result<bool> {
    let comment = admin.get_role_comment(&build_owner_oid()).await?.unwrap_or_default();
    let is_named = |ancestor: BranchId| records.may_have_owner(ancestor) && comment.contains(&ancestor.to_string());
    let record = records.branches.get_record(&branch);
    Ok(comment.starts_with(LEGACY_MARKER_PREFIX)
        && record.is_some_and(|record| record.ancestry.iter().any(|fork| is_named(fork.branch))))
}

/// Removes what the branch's data must not have, while no client can log in. Returns the token that has a valid login.
async fn prepare_logins(records: &Records, branch: BranchId, admin: &AdminSessions) -> Result<Option<u64>> {
    let record = records.branches.get_record(&branch);
    let record = record.ok_or_else(|| Error::unavailable(format!("the agent has no record of branch {branch}")))?;
    let marker = read_marker(admin).await?;
    let has_stale_login = match marker {
        Some(LoginMarker { branch: marked_branch, grant_id }) if marked_branch == branch => match grant_id {
            Some(id) if !is_grant_valid(records, id, true).await? => true,
            _ => return Ok(grant_id),
        },
        _ if record.owner.is_some() => return replace_credentials(records, &record, admin).await,
        Some(marker) => marker.grant_id.is_some(),
        None => has_legacy_login(records, branch, admin).await?,
    };
    if has_stale_login {
        revoke_login(branch, admin).await?;
    } else if marker.is_none() {
        let statements = LoginMarker { branch, grant_id: None }.build_statements();
        admin.open_unfenced_session().await?.batch_execute(&statements).await.map_err(convert_sql_error)?;
    }
    Ok(None)
}

/// Keeps clients out of a starting server that can have a stale login or production's credentials, until they are removed.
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
            let preparation = isolate_panic(prepare_logins(records, self.branch, &server.admin));
            *server.owner_login_lock.lock().await = preparation.await?;
            apply_storage_limit(records, self.branch, server)?;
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
        if let Err(error) = isolate_panic(revoke_stale_login(records, branch, server, false)).await {
            tracing::warn!(%error, "the check of a token's login failed, and will be repeated");
        }
        sleep(CHECK_INTERVAL).await;
    }
}
