//! Gives the role of the import's URI a login at the cutover, without undoing what the source has done to it since the start.

use branchline_rpc::calls::import::{PasswordState, SetRolePassword};
use branchline_types::{Result, Secret};
use postgres_protocol::escape::{escape_identifier, escape_literal};
use postgres_protocol::password::{md5, scram_sha_256};

use crate::admin::{AdminSessions, convert_sql_error};
use crate::branch_password::is_verifier_of;

pub async fn check_role_password(admin: &AdminSessions, role: &str, password: &Secret) -> Result<PasswordState> {
    // The history starts at a commit, also if no password is set.
    let query = format!(
        "SELECT rolpassword, rolname IS NULL FROM pg_logical_emit_message(true, 'branchline.cutover', '') \
        LEFT JOIN pg_authid ON rolname = {}",
        escape_literal(role)
    );
    let row = admin.open_session().await?.query_typed_one(&query, &[]).await.map_err(convert_sql_error)?;
    let password = password.expose_value();
    let is_current = |verifier| is_verifier_of(verifier, password) || verifier == md5(password.as_bytes(), role);
    Ok(match row.get(0) {
        None if row.get(1) => PasswordState::RoleIsAbsent,
        None => PasswordState::Unset,
        Some(verifier) if is_current(verifier) => PasswordState::Current,
        Some(_) => PasswordState::Changed,
    })
}

/// Gives the role a SCRAM verifier, which gateways need and which the source may lack.
pub async fn set_role_password(admin: &AdminSessions, call: &SetRolePassword) -> Result<()> {
    let role = escape_identifier(&call.role);
    let verifier = escape_literal(&scram_sha_256(call.password.expose_value().as_bytes()));
    let command =
        if call.creates_role { format!("CREATE ROLE {role} SUPERUSER LOGIN") } else { format!("ALTER ROLE {role}") };
    admin.execute_statements(&format!("{command} PASSWORD {verifier}")).await
}
