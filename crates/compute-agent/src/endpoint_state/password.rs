//! Brings a rotation of the superuser's password to every branch, also to one that starts from an earlier time.
//!
//! The role's comment names the rotation that the branch's data includes. A password that a user sets afterwards
//! therefore survives a restart, like any other commit.

use branchline_types::{BranchId, Result};
use postgres_protocol::escape::{escape_identifier, escape_literal};

use crate::admin::{AdminSessions, convert_sql_error};
use crate::agent::Agent;

const COMMENT_PREFIX: &str = "Branchline password rotation";
/// The lock orders concurrent rotations. A failed statement must not write the verifier to the server's log.
const BEGIN_ROTATION: &str =
    "BEGIN; SET LOCAL log_min_error_statement = panic; LOCK pg_shdescription IN SHARE ROW EXCLUSIVE MODE";

pub async fn apply_password_rotation(agent: &Agent, branch: BranchId, admin: &AdminSessions) -> Result<()> {
    let find_rotation = || {
        let database = agent.databases.get_record(&branch.get_database())?;
        Some((database.superuser.clone(), database.password_rotation.clone()?))
    };
    let Some((role, rotation)) = find_rotation() else { return Ok(()) };
    if admin.get_role_comment(&role).await? == Some(format!("{COMMENT_PREFIX} {}", rotation.number)) {
        return Ok(());
    }
    let session = admin.open_unfenced_session().await?;
    session.batch_execute(BEGIN_ROTATION).await.map_err(convert_sql_error)?;
    let (role, rotation) = find_rotation().unwrap_or((role, rotation));
    let statements = format!(
        "ALTER ROLE {0} PASSWORD {1} VALID UNTIL 'infinity'; COMMENT ON ROLE {0} IS '{COMMENT_PREFIX} {2}'; COMMIT",
        escape_identifier(&role),
        escape_literal(rotation.verifier.expose_value()),
        rotation.number
    );
    session.batch_execute(&statements).await.map_err(convert_sql_error)
}
