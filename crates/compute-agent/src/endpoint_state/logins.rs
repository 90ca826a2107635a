//! Reads a branch's roles, and makes those of another branch equal to them.
//!
//! It writes the catalogs' rows by OID. DDL would need each name in the session's encoding, would test each verifier at a
//! cost that the role's user chooses, and would depend on the order of the grants.

use std::collections::{BTreeMap, HashMap, HashSet};

use branchline_rpc::calls::agent::BRANCH_OWNER_ROLE;
use branchline_rpc::calls::endpoint_state::{Logins, Membership, ReplaceLogins, Role};
use branchline_types::{CatalogText, Result, Secret};
use tokio_postgres::Client;

use super::role_matches::RoleMatches;
use super::role_origins::{RoleOrigins, build_marker_change};
use super::shared_history::SharedHistory;
use crate::admin::{
    AdminSessions, BOOTSTRAP_SUPERUSER_OID, build_comment_change, build_membership_deletion, build_name_expression,
    build_text_expression, query_json,
};
use crate::agent::Agent;
use crate::superuser_password::{ROTATION_COMMENT_PREFIX, ROTATION_MARKER_CLASS, build_rotation_marker_change};

/// The catalogs' statistics can be outdated, and a scan in each statement would take quadratic time.
const PLANNER_SETTINGS: &str = "SET LOCAL enable_seqscan = off; SET LOCAL enable_indexscan = on";
const DATABASES_QUERY: &str = "SELECT to_json(ARRAY(SELECT json_build_array(datname, oid::int8) FROM pg_database))";

pub async fn read_logins(session: &Client) -> Result<Logins> {
    let query = include_str!("read_logins.sql").replace("{owner_role}", BRANCH_OWNER_ROLE);
    let query = query.replace("{rotation_class}", ROTATION_MARKER_CLASS);
    query_json(session, &query.replace("{rotation_prefix}", ROTATION_COMMENT_PREFIX)).await
}

/// Changes only what differs, in one transaction.
pub async fn replace_logins(agent: &Agent, admin: &AdminSessions, call: &ReplaceLogins) -> Result<()> {
    let expected = &call.logins;
    let session = &admin.open_unfenced_session().await?;
    let _lock = admin.lock_roles().await;
    let (current, databases) =
        tokio::try_join!(read_logins(session), query_json::<Vec<(CatalogText, u32)>>(session, DATABASES_QUERY))?;
    let RoleMatches { mut target_oids, history, origins } =
        RoleMatches::find_matches(agent, session, &current, call).await?;
    let new_roles: Vec<_> = expected.roles.iter().filter(|role| !target_oids.contains_key(&role.oid)).collect();
    let query = format!(
        "SELECT to_json(ARRAY(SELECT pg_nextoid('pg_authid', 'oid', 'pg_authid_oid_index')::int8 \
        FROM generate_series(1, {})))",
        new_roles.len()
    );
    let unused_oids: Vec<u32> = if new_roles.is_empty() { Vec::new() } else { query_json(session, &query).await? };
    for (role, unused_oid) in new_roles.into_iter().zip(unused_oids) {
        // A role that the target has dropped gets its OID back, so that a later copy recognizes it.
        target_oids.insert(role.oid, if history.is_restorable(role.oid) { role.oid } else { unused_oid });
    }

    let replacement = Replacement { current: &current, expected, target_oids, history };
    let statements = [
        replacement.build_role_changes(),
        replacement.build_setting_changes(&databases.into_iter().collect()),
        replacement.build_membership_changes(),
        replacement.build_marker_changes(&origins),
    ]
    .concat();
    if statements.is_empty() {
        return Ok(());
    }
    admin.execute_with_priority(session, &format!("{PLANNER_SETTINGS}; {}", statements.join(";"))).await
}

pub async fn list_ambiguous_roles(agent: &Agent, session: &Client, call: &ReplaceLogins) -> Result<Vec<CatalogText>> {
    let current = read_logins(session).await?;
    Ok(RoleMatches::find_matches(agent, session, &current, call).await?.list_ambiguous_names(&current, &call.logins))
}

struct Replacement<'a> {
    current: &'a Logins,
    expected: &'a Logins,
    /// For each expected role, including those to create.
    target_oids: HashMap<u32, u32>,
    history: SharedHistory,
}

impl Replacement<'_> {
    /// Yields each expected role with its OID on the target, and its current state there.
    fn iterate_pairs(&self) -> impl Iterator<Item = (&Role, u32, Option<&Role>)> {
        let roles_by_oid: HashMap<_, _> = self.current.roles.iter().map(|role| (role.oid, role)).collect();
        self.expected.roles.iter().map(move |role| {
            let oid = self.target_oids[&role.oid];
            (role, oid, roles_by_oid.get(&oid).copied())
        })
    }

    /// Yields the target's roles that the source has dropped, or never had.
    fn iterate_surplus_roles(&self) -> impl Iterator<Item = &Role> {
        let matched_oids: HashSet<_> = self.target_oids.values().collect();
        self.current.roles.iter().filter(move |role| !matched_oids.contains(&role.oid))
    }

    fn build_role_changes(&self) -> Vec<String> {
        let expected_names: HashSet<_> = self.expected.roles.iter().map(|role| &role.name).collect();
        let current_names: HashSet<_> = self.current.roles.iter().map(|role| &role.name).collect();
        let build_unused_name = |oid: u32| {
            let mut name = CatalogText(format!("dropped_role_{oid}").into());
            while expected_names.contains(&name) || current_names.contains(&name) {
                name.0.push(b'_');
            }
            build_name_expression(name)
        };
        let build_update =
            |oid: u32, assignments: &str| format!("UPDATE pg_authid SET {assignments} WHERE oid = {oid}");
        // Names are unique after each statement, so all previous ones are released first.
        let (mut releases, mut changes) = (Vec::new(), Vec::new());
        let mut release_name = |oid| releases.push(build_update(oid, &format!("rolname = {}", build_unused_name(oid))));
        for role in self.iterate_surplus_roles() {
            if expected_names.contains(&role.name) {
                release_name(role.oid);
            }
            // A dropped role can still own objects on this branch.
            if role.can_log_in {
                changes.push(build_update(role.oid, "rolcanlogin = false, rolpassword = NULL"));
            }
        }
        for (role, oid, existing) in self.iterate_pairs() {
            match existing {
                Some(existing) if existing.name != role.name => release_name(oid),
                Some(_) => {}
                None => changes.push(format!(
                    "INSERT INTO pg_authid VALUES ({oid}, {}, false, false, false, false, false, false, false, -1)",
                    build_name_expression(&role.name)
                )),
            }
            let assignments = build_assignments(role);
            if existing.map(build_assignments).as_ref() != Some(&assignments) {
                changes.push(build_update(oid, &assignments));
            }
            if existing.and_then(|existing| existing.rotation_comment.as_ref()) != role.rotation_comment.as_ref() {
                let comment = role.rotation_comment.as_ref().map(CatalogText::as_bytes);
                changes.push(build_comment_change(&oid.to_string(), comment));
                changes.push(build_rotation_marker_change(&oid.to_string(), comment));
            }
        }
        [releases, changes].concat()
    }

    /// Gives each copy the origin of the source's role.
    fn build_marker_changes(&self, origins: &RoleOrigins) -> Vec<String> {
        let unmatched_origins = origins.source_origins.iter().filter(|(oid, _)| !origins.matches.contains_key(oid));
        unmatched_origins.map(|(oid, origin)| build_marker_change(self.target_oids[oid], origin)).collect()
    }

    /// The settings of a role from the shared history go back in time with the data.
    fn build_setting_changes(&self, database_oids: &HashMap<CatalogText, u32>) -> Vec<String> {
        let build_rows = |role: &Role, oid: u32| -> Vec<String> {
            let build_row = |(database, entries): &(Option<CatalogText>, Vec<CatalogText>)| {
                let database_oid = database.as_ref().map_or(Some(&0), |name| database_oids.get(name))?;
                let entries: Vec<_> = entries.iter().map(build_text_expression).collect();
                Some(format!("({database_oid}, {oid}, ARRAY[{}]::text[])", entries.join(",")))
            };
            role.settings.iter().filter_map(build_row).collect()
        };
        let mut statements = Vec::new();
        for (role, oid, existing) in self.iterate_pairs() {
            let is_shared = existing.is_some() && role.oid == oid && self.history.is_shared(oid);
            let rows = build_rows(role, oid);
            if !is_shared && rows != existing.map_or_else(Vec::new, |existing| build_rows(existing, oid)) {
                statements.push(format!("DELETE FROM pg_db_role_setting WHERE setrole = {oid}"));
                statements.extend(rows.iter().map(|row| format!("INSERT INTO pg_db_role_setting VALUES {row}")));
            }
        }
        statements
    }

    fn build_membership_changes(&self) -> Vec<String> {
        // A predefined role has the same OID everywhere.
        let map_oid = |oid: u32| self.target_oids.get(&oid).copied().unwrap_or(oid);
        let copied = self.expected.memberships.iter().map(|grant| Membership {
            role: map_oid(grant.role),
            member: map_oid(grant.member),
            grantor: self.target_oids.get(&grant.grantor).copied().unwrap_or(BOOTSTRAP_SUPERUSER_OID),
            ..*grant
        });
        // A disabled role keeps its memberships, which its functions and views can need.
        let surplus_oids: HashSet<_> = self.iterate_surplus_roles().map(|role| role.oid).collect();
        let retained = self.current.memberships.iter().filter(|grant| surplus_oids.contains(&grant.member));
        let grants: Vec<_> = copied.chain(retained.copied()).collect();
        // PostgreSQL and `pg_dumpall` require that a grantor has the ADMIN option, or is the bootstrap superuser.
        let administrators: HashSet<_> =
            grants.iter().filter(|grant| grant.has_admin).map(|grant| (grant.role, grant.member)).collect();
        let mut expected_grants = BTreeMap::new();
        for mut grant in grants {
            if !administrators.contains(&(grant.role, grant.grantor)) {
                grant.grantor = BOOTSTRAP_SUPERUSER_OID;
            }
            let merged = expected_grants.entry((grant.role, grant.member, grant.grantor)).or_insert(grant);
            merged.has_admin |= grant.has_admin;
            merged.has_inherit |= grant.has_inherit;
            merged.has_set |= grant.has_set;
        }
        let expected_grants = expected_grants.into_values().collect();
        let revocation = format_grants(self.current.memberships.difference(&expected_grants)).map(|rows| {
            // `IS TRUE` makes PostgreSQL hash the rows, whatever it estimates for the catalog.
            build_membership_deletion(&format!(
                "((roleid, member, grantor) IN (SELECT column1, column2, column3 FROM (VALUES {rows}))) IS TRUE"
            ))
        });
        let insertion = format_grants(expected_grants.difference(&self.current.memberships));
        revocation.into_iter().chain(insertion.as_deref().map(build_grant_insertion)).collect()
    }
}

fn build_assignments(role: &Role) -> String {
    let list_bytes = |verifier: &Secret| verifier.expose_value().chars().map(|byte| byte as u8).collect::<Vec<_>>();
    let verifier = role.verifier.as_ref().map(list_bytes).map(build_text_expression);
    format!(
        "rolname = {}, rolcanlogin = {}, rolpassword = {}, {}",
        build_name_expression(&role.name),
        role.can_log_in,
        verifier.as_deref().unwrap_or("NULL"),
        role.attributes
    )
}

/// Returns the rows of a `VALUES` list, or `None` if there are no `grants`.
fn format_grants<'a>(grants: impl Iterator<Item = &'a Membership>) -> Option<String> {
    let format_row = |Membership { role, member, grantor, has_admin, has_inherit, has_set }: &Membership| {
        format!("({role}::oid, {member}::oid, {grantor}::oid, {has_admin}, {has_inherit}, {has_set})")
    };
    Some(grants.map(format_row).collect::<Vec<_>>().join(",")).filter(|rows| !rows.is_empty())
}

/// As with `GRANT`, a membership depends on its grantor, unless that role cannot be dropped.
fn build_grant_insertion(rows: &str) -> String {
    format!(
        "WITH inserted AS (INSERT INTO pg_auth_members \
        SELECT pg_nextoid('pg_auth_members', 'oid', 'pg_auth_members_oid_index'), * FROM (VALUES {rows}) \
        RETURNING oid, grantor) \
        INSERT INTO pg_shdepend SELECT 0, 'pg_auth_members'::regclass, oid, 0, 'pg_authid'::regclass, grantor, 'a' \
        FROM inserted WHERE grantor <> {BOOTSTRAP_SUPERUSER_OID}"
    )
}
