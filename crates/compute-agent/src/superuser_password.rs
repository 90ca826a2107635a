//! Brings a rotation of the superuser's password to every branch, also to one that starts from an earlier time.
//!
//! A marker names the rotation that the branch's data includes. A password that a user sets afterwards therefore survives a
//! restart, like any other commit. A copy of the logins takes the marker along with the password.
//!
//! The marker is a row of `pg_shdescription` with a class that no `COMMENT` and no dump uses. The role's comment repeats it, because
//! release 0.2.0 reads and writes only that.
//!
//! A token's branch has a password of its own. Its marker also names the branch, so that a child replaces the password.

use branchline_types::{BranchId, Result};
use postgres_protocol::password::scram_sha_256;

use crate::admin::{AdminSessions, build_comment_change, build_text_expression, convert_sql_error};
use crate::records::Records;

pub const ROTATION_COMMENT_PREFIX: &str = "Branchline password rotation";
const BRANCH_SEPARATOR: &str = " for branch ";
pub const ROTATION_MARKER_CLASS: &str = "'pg_auth_members'::regclass";

/// Returns statements that replace only the marker of the role `role_oid`, which is an SQL expression.
pub fn build_rotation_marker_change(role_oid: &str, marker: Option<&[u8]>) -> String {
    let deletion =
        format!("DELETE FROM pg_shdescription WHERE objoid = {role_oid} AND classoid = {ROTATION_MARKER_CLASS}");
    let Some(marker) = marker.map(build_text_expression) else { return deletion };
    format!(
        "{deletion}; INSERT INTO pg_shdescription SELECT oid, {ROTATION_MARKER_CLASS}, {marker} FROM pg_authid WHERE oid = {role_oid}"
    )
}

pub async fn apply_password_rotation(records: &Records, branch: BranchId, admin: &AdminSessions) -> Result<()> {
    let find_database = || records.databases.get_record(&branch.get_database());
    let (Some(database), Some(record)) = (find_database(), records.branches.get_record(&branch)) else { return Ok(()) };
    if database.password_rotation.is_none() && !records.may_have_token_login(branch) {
        return Ok(());
    }
    let branch_label = record.owner.as_ref().map_or(String::new(), |_| format!("{BRANCH_SEPARATOR}{branch}"));
    let role_oid = admin.build_superuser_oid();
    // A copy of the logins that is in progress could replace the comment after the check.
    let _lock = admin.lock_roles().await;
    let database = find_database().unwrap_or(database);
    let id = database.password_rotation.as_ref().and_then(|rotation| rotation.id);
    let id_label = id.map_or(String::new(), |id| format!(" with ID {id:016x}"));
    let expected_comment =
        format!("{ROTATION_COMMENT_PREFIX} {}{id_label}{branch_label}", database.get_rotation_number());
    let marker = admin.get_role_description(&role_oid, ROTATION_MARKER_CLASS).await?;
    if marker.as_ref() == Some(&expected_comment) {
        return Ok(());
    }
    let marker_change = build_rotation_marker_change(&role_oid, Some(expected_comment.as_bytes()));
    let comment =
        admin.get_role_comment(&role_oid).await?.filter(|comment| comment.starts_with(ROTATION_COMMENT_PREFIX));
    if comment.as_ref() == Some(&expected_comment) {
        return admin.open_unfenced_session().await?.batch_execute(&marker_change).await.map_err(convert_sql_error);
    }
    if marker.or(comment).is_none() && expected_comment == format!("{ROTATION_COMMENT_PREFIX} 0") {
        return Ok(());
    }
    let verifier = match &database.password_rotation {
        Some(rotation) if record.owner.is_none() => rotation.verifier.expose_value().to_owned(),
        _ => scram_sha_256(record.get_superuser_password(&database).expose_value().as_bytes()),
    };
    let statements = format!(
        "UPDATE pg_authid SET rolpassword = {}, rolvaliduntil = 'infinity' WHERE oid = {role_oid}; {marker_change}; {}",
        build_text_expression(verifier),
        build_comment_change(&role_oid, Some(expected_comment.as_bytes()))
    );
    admin.open_unfenced_session().await?.batch_execute(&statements).await.map_err(convert_sql_error)
}
