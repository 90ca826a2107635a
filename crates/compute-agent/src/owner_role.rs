//! The role with which a scoped API token logs in to a branch that it created.
//!
//! It is no superuser, because a superuser can run programs on the host. The role is part of the branch's data, so a
//! child branch inherits it, and a stopped branch keeps it after its token is deleted. Its comment therefore names the
//! branch and the token for which the password was set, and the agent revokes a login that matches neither any more.

use branchline_metadata::records::TokenGrantRecord;
use branchline_rpc::calls::agent::{BRANCH_OWNER_ROLE, CreateOwnerRole};
use branchline_types::{BranchId, Result};

use crate::admin::AdminSessions;
use crate::agent::Agent;

const COMMENT_PREFIX: &str = "Branchline login ";

/// Setting the same password again would change its salt, and open connections could then not move.
const CREATE_ROLE_SQL: &str = "
    DO $do$ DECLARE name text; BEGIN
        LOCK pg_shdescription IN SHARE ROW EXCLUSIVE MODE;
        IF shobj_description(to_regrole('{role}'), 'pg_authid') = '{comment}' THEN RETURN; END IF;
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

/// The sessions end before the change, because they could block it, and again after it, because they could reconnect.
const REVOKE_LOGIN_SQL: &str = "
    BEGIN;
    SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = '{role}';
    DO $do$ BEGIN
        LOCK pg_shdescription IN SHARE ROW EXCLUSIVE MODE;
        IF shobj_description(to_regrole('{role}'), 'pg_authid') = '{comment}' THEN
            ALTER ROLE {role} NOLOGIN PASSWORD NULL;
            COMMENT ON ROLE {role} IS NULL;
        END IF;
    END $do$;
    COMMIT;
    SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = '{role}'";

fn format_statement(template: &str, branch: BranchId, grant_id: u64) -> String {
    template.replace("{role}", BRANCH_OWNER_ROLE).replace("{comment}", &format!("{COMMENT_PREFIX}{branch} {grant_id}"))
}

fn parse_comment(comment: &str) -> Option<(BranchId, u64)> {
    let (branch, grant_id) = comment.strip_prefix(COMMENT_PREFIX)?.split_once(' ')?;
    Some((branch.parse().ok()?, grant_id.parse().ok()?))
}

pub async fn create_owner_role(agent: &Agent, call: CreateOwnerRole) -> Result<()> {
    let CreateOwnerRole { branch, grant_id, password } = call;
    let verifier = postgres_protocol::password::scram_sha_256(password.expose_value().as_bytes());
    let statement = format_statement(CREATE_ROLE_SQL, branch, grant_id).replace("{verifier}", &verifier);
    agent.get_primary(branch).await?.server.admin.execute_statements(&statement).await
}

/// Removes the role's password and ends its sessions if it was set for another branch, or for a deleted token.
pub async fn revoke_stale_login(agent: &Agent, branch: BranchId, admin: &AdminSessions) -> Result<()> {
    let comment = admin.get_role_comment(BRANCH_OWNER_ROLE).await?;
    let Some((login_branch, grant_id)) = comment.as_deref().and_then(parse_comment) else { return Ok(()) };
    let metadata = &agent.context.metadata;
    if login_branch == branch && metadata.get_record::<TokenGrantRecord>(&grant_id.to_string()).await?.is_some() {
        return Ok(());
    }
    admin.execute_statements(&format_statement(REVOKE_LOGIN_SQL, login_branch, grant_id)).await
}
