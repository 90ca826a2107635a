//! Reads, stops and disables a server's logical replication subscriptions when `writes` moves.

use branchline_compute_shared::Duty;
use branchline_rpc::calls::subscriptions::Subscription;
use branchline_types::{CatalogText, Lsn, Result};
use tokio_postgres::types::Type;

use crate::admin::{AdminSessions, convert_sql_error, query_json};
use crate::server::Server;

/// The catalog and the origins are shared by all databases.
const LIST_SQL: &str = "
    SELECT to_json(ARRAY(SELECT json_build_array(
        sub.oid::int8, format('%I.%I', datname, subname), subslotname, subenabled, coalesce(remote_lsn - '0/0', 0),
        EXISTS (SELECT FROM pg_replication_origin WHERE position(textsend(format('pg_%s_', sub.oid)) IN textsend(roname)) = 1),
        hash_array_extended(ARRAY(SELECT textsend(name) FROM unnest(subpublications || suborigin) AS name ORDER BY 1), 0))
    FROM pg_subscription AS sub JOIN pg_database ON pg_database.oid = subdbid
    LEFT JOIN pg_replication_origin_status ON external_id = 'pg_' || sub.oid ORDER BY datname, subname))";

pub async fn list_subscriptions(admin: &AdminSessions) -> Result<Vec<Subscription>> {
    type Row = (u32, CatalogText, Option<String>, bool, u64, bool, i64);
    let rows: Vec<Row> = query_json(&admin.open_session().await?, LIST_SQL).await?;
    let subscriptions =
        rows.into_iter().map(|(oid, name, slot_name, is_enabled, applied_lsn, is_copying_table, filter_hash)| {
            Subscription {
                oid,
                name: name.to_string(),
                slot_name,
                is_enabled,
                filter_hash,
                applied_lsn: Lsn(applied_lsn),
                is_copying_table,
            }
        });
    Ok(subscriptions.collect())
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
