//! The role with which a scoped API token logs in to a branch that it created.
//!
//! It is no superuser, because a superuser can run programs as the operating-system user that all of this host's
//! servers share, and so reach other branches.

use branchline_rpc::calls::agent::{BRANCH_OWNER_ROLE, CreateOwnerRole};
use branchline_types::Result;

use crate::agent::Agent;

/// The role's comment names the branch for which its password was set, because a child branch inherits the role.
/// Setting the password again would change its salt, and open connections could then not move.
const CREATE_ROLE_SQL: &str = "
    DO $do$ DECLARE name text; BEGIN
        LOCK pg_shdescription IN SHARE ROW EXCLUSIVE MODE;
        IF shobj_description(to_regrole('{role}'), 'pg_authid') = '{branch}' THEN RETURN; END IF;
        IF to_regrole('{role}') IS NULL THEN CREATE ROLE {role} CREATEDB; END IF;
        ALTER ROLE {role} LOGIN NOSUPERUSER PASSWORD '{verifier}';
        COMMENT ON ROLE {role} IS '{branch}';
        GRANT pg_read_all_data, pg_write_all_data, pg_maintain, pg_monitor TO {role};
        FOR name IN SELECT rolname FROM pg_authid AS candidate WHERE NOT starts_with(rolname, 'pg_') AND NOT EXISTS (
            SELECT FROM pg_authid AS excluded WHERE pg_has_role(candidate.oid, excluded.oid, 'MEMBER')
            AND (rolsuper OR rolname = '{role}' OR rolname ~ '^pg_(read|write|execute)_server_'))
        LOOP EXECUTE format('GRANT %I TO {role}', name); END LOOP;
        EXECUTE format('GRANT CREATE ON DATABASE %I TO {role}', current_database());
        IF to_regnamespace('public') IS NOT NULL THEN GRANT CREATE ON SCHEMA public TO {role}; END IF;
    END $do$";

pub async fn create_owner_role(agent: &Agent, CreateOwnerRole { branch, password }: CreateOwnerRole) -> Result<()> {
    let verifier = postgres_protocol::password::scram_sha_256(password.expose_value().as_bytes());
    let statement = CREATE_ROLE_SQL.replace("{role}", BRANCH_OWNER_ROLE).replace("{branch}", &branch.to_string());
    agent.get_primary(branch).await?.server.admin.execute_statements(&statement.replace("{verifier}", &verifier)).await
}
