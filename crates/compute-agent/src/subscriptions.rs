//! Reads, stops and disables a server's logical replication subscriptions when `writes` moves.

use branchline_compute_shared::Duty;
use branchline_rpc::calls::subscriptions::Subscription;
use branchline_types::{Lsn, Result};
use tokio_postgres::Row;
use tokio_postgres::types::Type;

use crate::admin::{AdminSessions, convert_sql_error};
use crate::server::Server;

/// The catalog and the origins are shared by all databases.
const LIST_SQL: &str = "
    SELECT sub.oid, format('%I.%I', datname, subname), subslotname::text, subenabled,
        coalesce(remote_lsn - '0/0', 0)::int8,
        EXISTS (SELECT FROM pg_replication_origin WHERE starts_with(roname, format('pg_%s_', sub.oid)))
    FROM pg_subscription AS sub JOIN pg_database ON pg_database.oid = subdbid
    LEFT JOIN pg_replication_origin_status ON external_id = 'pg_' || sub.oid ORDER BY 2";

pub async fn list_subscriptions(admin: &AdminSessions) -> Result<Vec<Subscription>> {
    let rows = admin.open_session().await?.query_typed(LIST_SQL, &[]).await.map_err(convert_sql_error)?;
    let convert_row = |row: &Row| Subscription {
        oid: row.get(0),
        name: row.get(1),
        slot_name: row.get(2),
        is_enabled: row.get(3),
        applied_lsn: Lsn(row.get::<_, i64>(4) as u64),
        is_copying_table: row.get(5),
    };
    Ok(rows.iter().map(convert_row).collect())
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
