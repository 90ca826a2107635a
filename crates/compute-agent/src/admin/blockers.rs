//! Finds and ends the users' transactions that block the agent's logins or its changes of roles.

use std::time::Duration;

use branchline_types::{AGENT_LOCKS_USER, CatalogText, Result};
use tokio::time::sleep;
use tokio_postgres::Client;

use super::{AdminSessions, FIRST_NORMAL_OID, convert_sql_error, query_json};

/// An ordinary change of a role commits much sooner.
const BLOCKER_TIMEOUT: Duration = Duration::from_secs(1);

impl AdminSessions {
    /// Runs `statements` as one transaction, and ends each transaction that blocks them for `BLOCKER_TIMEOUT`. Any role can
    /// lock its own row of `pg_authid`, also in a prepared transaction.
    ///
    /// It is for branches that do not serve `writes`, whose own changes of roles the statements replace anyway.
    pub async fn execute_with_priority(&self, session: &Client, statements: &str) -> Result<()> {
        let pid: i32 = query_json(session, "SELECT pg_backend_pid()::text").await?;
        let end_blockers = async {
            loop {
                sleep(BLOCKER_TIMEOUT).await;
                if let Err(error) = self.end_blockers(pid).await {
                    tracing::warn!(%error, "the transactions that block the agent were not ended");
                }
            }
        };
        tokio::select! {
            result = session.batch_execute(statements) => result.map_err(convert_sql_error),
            result = end_blockers => result,
        }
    }

    /// Returns the backends with an exclusive lock on a catalog, even if that blocks every login. A prepared transaction has PID 0.
    pub async fn list_catalog_locker_pids(&self) -> Result<Vec<u32>> {
        let error = self.log_in(AGENT_LOCKS_USER, b"", "").await?.err();
        let message = error.as_ref().and_then(|error| error.as_db_error()).map_or("", |error| error.message());
        let parse_lock = |lock: &str| {
            let (pid, relation) = lock.split_once(':')?;
            (relation.parse::<u32>().ok()? < FIRST_NORMAL_OID).then_some(pid.parse().ok()?)
        };
        Ok(message.split(' ').filter_map(parse_lock).collect())
    }

    async fn end_blockers(&self, blocked_pid: i32) -> Result<()> {
        let session = self.open_unfenced_session().await?;
        // The blocked transaction waits for one row at a time, so all open transactions that have changed roles end at once.
        let writer_condition = format!(
            "cardinality(pg_blocking_pids({blocked_pid})) > 0 AND writer.granted AND writer.mode <> 'AccessShareLock' \
            AND writer.relation = ANY ('{{pg_authid, pg_auth_members, pg_db_role_setting}}'::regclass[])"
        );
        let termination = format!(
            "SELECT pg_terminate_backend(pid) FROM pg_stat_get_activity(NULL) WHERE client_addr IS NOT NULL \
            AND (pid = ANY (pg_blocking_pids({blocked_pid})) \
            OR pid IN (SELECT pid FROM pg_locks AS writer WHERE {writer_condition}))"
        );
        session.batch_execute(&termination).await.map_err(convert_sql_error)?;
        // A prepared transaction holds the lock of its own XID and of its subtransactions' XIDs, under one virtual ID.
        let condition = format!(
            "EXISTS (SELECT FROM pg_locks AS own JOIN pg_locks AS held USING (virtualtransaction) JOIN pg_locks AS awaited \
            ON awaited.transactionid = held.transactionid OR (awaited.database, awaited.relation) = (held.database, held.relation) \
            WHERE own.transactionid = transaction AND own.granted AND awaited.pid = {blocked_pid} AND NOT awaited.granted)"
        );
        roll_back_prepared_transactions(self, &session, &condition).await
    }
}

/// `condition` selects rows of `pg_prepared_xacts`.
pub async fn roll_back_prepared_transactions(admin: &AdminSessions, session: &Client, condition: &str) -> Result<()> {
    let query = format!(
        "SELECT to_json(ARRAY(SELECT json_build_array(database, gid) FROM pg_prepared_xacts WHERE {condition}))"
    );
    for (database, identifier) in query_json::<Vec<(CatalogText, CatalogText)>>(session, &query).await? {
        let Some(database_session) = admin.open_unfenced_session_in(&database).await? else { continue };
        // The identifier is valid in the encoding of its own database.
        let escapes: String = identifier.as_bytes().iter().map(|byte| format!("\\x{byte:02x}")).collect();
        database_session.batch_execute(&format!("ROLLBACK PREPARED E'{escapes}'")).await.map_err(convert_sql_error)?;
        tracing::warn!(%database, %identifier, "rolled back a prepared transaction");
    }
    Ok(())
}
