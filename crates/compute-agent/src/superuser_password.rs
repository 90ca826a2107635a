//! Brings a rotation of the superuser's password to every branch, also to one that starts from an earlier time.
//!
//! The role's comment names the rotation that the branch's data includes. A password that a user sets afterwards
//! therefore survives a restart, like any other commit.
//!
//! A token's branch has a password of its own. Its comment also names the branch, so that a child replaces the password.

use branchline_types::{BranchId, Result};
use postgres_protocol::escape::{escape_identifier, escape_literal};
use postgres_protocol::password::scram_sha_256;

use crate::admin::{AdminSessions, convert_sql_error};
use crate::records::Records;

const COMMENT_PREFIX: &str = "Branchline password rotation";
const BRANCH_SEPARATOR: &str = " for branch ";
/// The lock orders concurrent rotations. A failed statement must not write the verifier to the server's log.
const BEGIN_ROTATION: &str =
    "BEGIN; SET LOCAL log_min_error_statement = panic; LOCK pg_shdescription IN SHARE ROW EXCLUSIVE MODE";

pub async fn apply_password_rotation(records: &Records, branch: BranchId, admin: &AdminSessions) -> Result<()> {
    let find_database = || records.databases.get_record(&branch.get_database());
    let (Some(database), Some(record)) = (find_database(), records.branches.get_record(&branch)) else { return Ok(()) };
    if database.password_rotation.is_none() && !records.may_have_token_login(branch) {
        return Ok(());
    }
    let branch_label = record.owner.as_ref().map_or(String::new(), |_| format!("{BRANCH_SEPARATOR}{branch}"));
    let format_comment = |rotation_number: u64| format!("{COMMENT_PREFIX} {rotation_number}{branch_label}");
    let comment =
        admin.get_role_comment(&database.superuser).await?.filter(|comment| comment.starts_with(COMMENT_PREFIX));
    if comment.unwrap_or_else(|| format!("{COMMENT_PREFIX} 0")) == format_comment(database.get_rotation_number()) {
        return Ok(());
    }
    let session = admin.open_unfenced_session().await?;
    session.batch_execute(BEGIN_ROTATION).await.map_err(convert_sql_error)?;
    let database = find_database().unwrap_or(database);
    let verifier = match &database.password_rotation {
        Some(rotation) if record.owner.is_none() => rotation.verifier.expose_value().to_owned(),
        _ => scram_sha_256(record.get_superuser_password(&database).expose_value().as_bytes()),
    };
    let statements = format!(
        "ALTER ROLE {0} PASSWORD {1} VALID UNTIL 'infinity'; COMMENT ON ROLE {0} IS '{2}'; COMMIT",
        escape_identifier(&database.superuser),
        escape_literal(&verifier),
        format_comment(database.get_rotation_number())
    );
    session.batch_execute(&statements).await.map_err(convert_sql_error)
}
