//! The rules that every SQL session of a job follows.

use branchline_compute_shared::COPY_ROLE_SETTING;
use branchline_types::{Error, Result};
use tokio_postgres::Client;
use tokio_postgres::types::Type;

/// The settings of [`load_role_settings`] that change the value which a type's input function returns for an exported text.
pub const INPUT_SETTINGS: [&str; 3] = ["array_nulls", "lc_monetary", "xmloption"];
/// An advisory lock, so that only one session rolls back each prepared transaction.
const ROLLBACK_LOCK: i64 = i64::from_be_bytes(*b"BLSNAPSH");

/// Tells whether a later attempt can succeed. A configured limit (53400) or a full lock table (53200) stops each of them.
pub fn is_transient_sqlstate(code: &str) -> bool {
    matches!(&code[..2], "08" | "40" | "53" | "57" | "58" | "BL") && !matches!(code, "53200" | "53400")
}

/// Makes the superuser's session call each ordinary role's function as its owner. Even a plain `SELECT` can call one, because
/// the planner evaluates the constant parts of index expressions.
pub(crate) async fn confine_session(client: Client) -> Result<Client> {
    client.batch_execute(&format!("SET {COPY_ROLE_SETTING} = 0")).await.map_err(Error::unavailable)?;
    Ok(client)
}

/// Covers the session's PostgreSQL database. Nobody resolves those of a temporary branch, so their locks would block the job.
pub async fn roll_back_prepared_transactions(client: &Client) -> Result<(), tokio_postgres::Error> {
    let query = "SELECT format('ROLLBACK PREPARED %L', gid) FROM pg_prepared_xacts WHERE database = current_database()";
    client.batch_execute(&format!("SET client_encoding = UTF8; SELECT pg_advisory_lock({ROLLBACK_LOCK})")).await?;
    for row in client.query_typed(query, &[]).await? {
        client.batch_execute(row.try_get(0)?).await?;
    }
    client.batch_execute(&format!("SELECT pg_advisory_unlock({ROLLBACK_LOCK}); RESET client_encoding")).await
}

/// Returns the lowercase name and the value of each setting of a new session of `role` on which an expression's result can depend.
///
/// In `search_path`, `pg_catalog` precedes the role's schemas, and `pg_temp` follows them.
pub async fn load_role_settings(client: &Client, role: u32) -> Result<Vec<(String, String)>, tokio_postgres::Error> {
    let rows = client.query_typed(include_str!("role_settings.sql"), &[(&role, Type::OID)]).await?;
    rows.iter().map(|row| Ok((row.try_get(0)?, row.try_get(1)?))).collect()
}
