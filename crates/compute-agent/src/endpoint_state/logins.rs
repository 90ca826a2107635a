//! Reads a branch's roles, and makes those of another branch equal to them.

use std::collections::{HashMap, HashSet};

use branchline_rpc::calls::agent::BRANCH_OWNER_ROLE;
use branchline_rpc::calls::endpoint_state::{Logins, Membership, Role};
use branchline_types::{Lsn, Result};
use postgres_protocol::escape::{escape_identifier, escape_literal};
use tokio_postgres::Client;

use super::json_query::query_json;
use crate::admin::convert_sql_error;

/// The lock serializes concurrent replacements. A failed statement must not write verifiers to the server's log.
const BEGIN_REPLACEMENT: &str =
    "BEGIN; SET LOCAL log_min_error_statement = panic; LOCK pg_auth_members IN SHARE ROW EXCLUSIVE MODE";
const GRANTS_QUERY: &str = "SELECT to_json(ARRAY(SELECT ARRAY[\
    pg_get_userbyid(roleid), pg_get_userbyid(member), pg_get_userbyid(grantor)] FROM pg_auth_members))::text";
const LOGIN_NAMES_QUERY: &str = "SELECT to_json(ARRAY(SELECT rolname FROM pg_authid WHERE rolcanlogin))::text";
const INSERT_LSN_QUERY: &str = "SELECT (pg_current_wal_insert_lsn() - '0/0')::text";

pub async fn read_logins(session: &Client) -> Result<Logins> {
    query_json(session, &include_str!("read_logins.sql").replace("{owner_role}", BRANCH_OWNER_ROLE)).await
}

/// Changes only what differs, in one transaction. Returns an LSN before it, or `None` if nothing differs.
///
/// Two branches can give an OID from `first_unshared_oid` on to unrelated roles. It is awaited only if that matters.
pub async fn replace_logins(
    session: &Client,
    expected: &Logins,
    first_unshared_oid: impl Future<Output = Result<u32>>,
) -> Result<Option<Lsn>> {
    let (current, login_names) = read_roles(session).await?;
    let names_by_oid: HashMap<_, _> = current.roles.iter().map(|role| (role.oid, &role.name)).collect();
    let may_have_rename =
        expected.roles.iter().any(|role| names_by_oid.get(&role.oid).is_some_and(|name| **name != role.name));
    let first_unshared_oid = if may_have_rename { first_unshared_oid.await? } else { 0 };
    if build_role_changes(&current, &login_names, expected, first_unshared_oid).is_empty()
        && list_revoked_memberships(&current, expected).is_empty()
        && expected.memberships.is_subset(&current.memberships)
    {
        return Ok(None);
    }
    execute_statements(session, vec![BEGIN_REPLACEMENT.to_owned()]).await?;
    let start_lsn = Lsn(query_json(session, INSERT_LSN_QUERY).await?);
    let (current, login_names) = read_roles(session).await?;
    execute_statements(session, build_role_changes(&current, &login_names, expected, first_unshared_oid)).await?;
    revoke_memberships(session, expected).await?;
    // A revocation cascades to the grants that its member made, so the missing ones are listed afterwards.
    let current = read_logins(session).await?;
    let build_grant = |Membership { role, member, options }: &Membership| {
        format!("GRANT {} TO {} WITH {options}", escape_identifier(role), escape_identifier(member))
    };
    let grants = expected.memberships.difference(&current.memberships).map(build_grant);
    let statements = grants.chain(["COMMIT".to_owned()]).collect();
    execute_statements(session, statements).await?;
    Ok(Some(start_lsn))
}

/// Also returns the names of the roles that can log in.
async fn read_roles(session: &Client) -> Result<(Logins, HashSet<String>)> {
    tokio::try_join!(read_logins(session), query_json(session, LOGIN_NAMES_QUERY))
}

async fn execute_statements(session: &Client, statements: Vec<String>) -> Result<()> {
    session.batch_execute(&statements.join(";")).await.map_err(convert_sql_error)
}

fn build_role_changes(
    current: &Logins,
    login_names: &HashSet<String>,
    expected: &Logins,
    first_unshared_oid: u32,
) -> Vec<String> {
    let expected_names: HashSet<_> = expected.roles.iter().map(|role| &role.name).collect();
    let roles_by_name: HashMap<_, _> = current.roles.iter().map(|role| (&role.name, role)).collect();
    let surplus_roles = current.roles.iter().filter(|role| !expected_names.contains(&role.name));
    let mut surplus_roles: HashMap<_, _> = surplus_roles.map(|role| (role.oid, role)).collect();
    let mut statements = Vec::new();
    for role in &expected.roles {
        let name = escape_identifier(&role.name);
        let alteration = format!("ALTER ROLE {name} {}", role.options.expose_value());
        if let Some(existing) = roles_by_name.get(&role.name) {
            statements.extend((existing.options != role.options).then_some(alteration));
        } else if role.oid < first_unshared_oid
            && let Some(renamed) = surplus_roles.remove(&role.oid)
        {
            statements
                .extend([format!("ALTER ROLE {} RENAME TO {name}", escape_identifier(&renamed.name)), alteration]);
        } else {
            statements.push(format!("CREATE ROLE {name} {}", role.options.expose_value()));
            statements.extend(build_setting_insertions(role));
        }
    }
    // A dropped role can still own objects on this branch.
    let dropped_logins = surplus_roles.into_values().filter(|role| login_names.contains(&role.name));
    let disable_login = |role: &Role| format!("ALTER ROLE {} NOLOGIN PASSWORD NULL", escape_identifier(&role.name));
    statements.extend(dropped_logins.map(disable_login));
    statements
}

/// `ALTER ROLE SET` would quote the stored text of a list, such as `search_path`, as one element.
fn build_setting_insertions(role: &Role) -> impl Iterator<Item = String> {
    role.settings.iter().map(|(database, entries)| {
        let entries: Vec<_> = entries.iter().map(|entry| escape_literal(entry)).collect();
        let database_query = database.as_ref().map_or("SELECT 0 AS oid".to_owned(), |name| {
            format!("SELECT oid FROM pg_database WHERE datname = {}", escape_literal(name))
        });
        format!(
            "INSERT INTO pg_db_role_setting SELECT oid, {}::regrole, ARRAY[{}] FROM ({database_query})",
            escape_literal(&escape_identifier(&role.name)),
            entries.join(",")
        )
    })
}

/// Returns pairs of role and member. A disabled role keeps its memberships, which its functions and views can need.
fn list_revoked_memberships<'a>(current: &'a Logins, expected: &'a Logins) -> HashSet<(&'a String, &'a String)> {
    let expected_names: HashSet<_> = expected.roles.iter().map(|role| &role.name).collect();
    let surplus = current.memberships.difference(&expected.memberships);
    surplus.filter(|grant| expected_names.contains(&grant.member)).map(|grant| (&grant.role, &grant.member)).collect()
}

async fn revoke_memberships(session: &Client, expected: &Logins) -> Result<()> {
    let (current, grants) =
        tokio::try_join!(read_logins(session), query_json::<Vec<[String; 3]>>(session, GRANTS_QUERY))?;
    let revoked = list_revoked_memberships(&current, expected);
    let build_revocation = |names: &[String; 3]| {
        let [role, member, grantor] = names.each_ref().map(|name| escape_identifier(name));
        format!("REVOKE {role} FROM {member} GRANTED BY {grantor} CASCADE")
    };
    let revoked_grants = grants.iter().filter(|[role, member, _]| revoked.contains(&(role, member)));
    let statements = revoked_grants.map(build_revocation).collect();
    execute_statements(session, statements).await
}
