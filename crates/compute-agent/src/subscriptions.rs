//! Reads, stops and disables a server's logical replication subscriptions when `writes` moves.

use std::collections::BTreeSet;
use std::time::Duration;

use branchline_compute_shared::Duty;
use branchline_rpc::calls::subscriptions::Subscription;
use branchline_types::{CatalogText, Error, Lsn, Result};
use tokio::time::{Instant, timeout_at};
use tokio_postgres::types::Type;

use crate::admin::{AdminSessions, convert_sql_error, query_json};
use crate::server::Server;

/// The catalog and the origins are shared by all databases.
const LIST_SQL: &str = "
    SELECT to_json(ARRAY(SELECT json_build_array(
        sub.oid::int8, format('%I.%I', datname, subname), subslotname, subenabled, coalesce(remote_lsn - '0/0', 0),
        EXISTS (SELECT FROM pg_replication_origin WHERE position(textsend(format('pg_%s_', sub.oid)) IN textsend(roname)) = 1),
        hash_array_extended(ARRAY(SELECT textsend(name) FROM unnest(subpublications || suborigin) AS name ORDER BY 1), 0),
        datname)
    FROM pg_subscription AS sub JOIN pg_database ON pg_database.oid = subdbid
    LEFT JOIN pg_replication_origin_status ON external_id = 'pg_' || sub.oid ORDER BY datname, subname))";

/// A lock on a database's catalog must not delay the end of a move.
const TABLE_LIST_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn list_subscriptions(admin: &AdminSessions) -> Result<Vec<Subscription>> {
    type Row = (u32, CatalogText, Option<String>, bool, u64, bool, i64, CatalogText);
    let rows: Vec<Row> = query_json(&admin.open_session().await?, LIST_SQL).await?;
    let deadline = Instant::now() + TABLE_LIST_TIMEOUT;
    let mut subscriptions = Vec::new();
    for (oid, name, slot_name, is_enabled, applied_lsn, is_copying_table, filter_hash, database) in rows {
        let name = name.to_string();
        let result =
            timeout_at(deadline, list_tables(admin, &database, oid)).await.map_err(Error::unavailable).flatten();
        let tables =
            result.inspect_err(|error| tracing::warn!(%error, name, "a subscription's tables are unknown")).ok();
        let applied_lsn = Lsn(applied_lsn);
        subscriptions.push(Subscription {
            oid,
            name,
            slot_name,
            is_enabled,
            filter_hash,
            applied_lsn,
            is_copying_table,
            tables,
        });
    }
    Ok(subscriptions)
}

async fn list_tables(admin: &AdminSessions, database: &CatalogText, oid: u32) -> Result<BTreeSet<(u32, Lsn)>> {
    let session = admin.open_unfenced_session_in(database.as_bytes()).await?;
    let session = session.ok_or_else(|| Error::unavailable(format!("database {database} is absent or invalid")))?;
    let query = format!(
        "SELECT to_json(ARRAY(SELECT json_build_array(srrelid::int8, coalesce(srsublsn, '0/0')) \
        FROM pg_subscription_rel WHERE srsubid = {oid}))"
    );
    query_json(&session, &query).await
}

/// Frees the publishers' slots for the next branch. The shim refuses the connections of restarted workers.
pub async fn stop_workers(admin: &AdminSessions) -> Result<()> {
    admin.execute_statements("SELECT pg_terminate_backend(pid) FROM pg_stat_get_subscription(NULL)").await
}

/// `ALTER SUBSCRIPTION` would need a session in each subscription's database, which may allow none.
pub async fn disable_subscriptions(server: &Server, oids: &[u32]) -> Result<()> {
    if server.shared.get_routing()?.has_duty(Duty::ReplicateExternally) {
        return Ok(());
    }
    let statement = "UPDATE pg_subscription SET subenabled = false WHERE oid = ANY ($1)";
    let session = server.admin.open_session().await?;
    session.query_typed(statement, &[(&oids, Type::OID_ARRAY)]).await.map_err(convert_sql_error)?;
    // A worker that is starting has read the previous row.
    stop_workers(&server.admin).await
}
