//! Reads, stops and disables a server's logical replication subscriptions when `writes` moves.

use branchline_compute_shared::Duty;
use branchline_types::{CatalogText, Result};

use crate::admin::{AdminSessions, query_json};
use crate::server::Server;

/// The catalog is shared by all databases.
const DISABLED_NAMES_QUERY: &str = "SELECT to_json(ARRAY(SELECT format('%I.%I', datname, subname)
    FROM pg_subscription JOIN pg_database ON pg_database.oid = subdbid WHERE NOT subenabled ORDER BY datname, subname))";

pub async fn list_disabled_subscriptions(admin: &AdminSessions) -> Result<Vec<String>> {
    let names: Vec<CatalogText> = query_json(&admin.open_session().await?, DISABLED_NAMES_QUERY).await?;
    Ok(names.iter().map(CatalogText::to_string).collect())
}

/// Frees the publishers' slots for the next branch. The shim refuses the connections of restarted workers.
pub async fn stop_workers(admin: &AdminSessions) -> Result<()> {
    admin.execute_statements("SELECT pg_terminate_backend(pid) FROM pg_stat_get_subscription(NULL)").await
}

/// `ALTER SUBSCRIPTION` would need a session in each subscription's database, which may allow none.
pub async fn disable_subscriptions(server: &Server) -> Result<()> {
    if server.shared.get_routing()?.has_duty(Duty::ReplicateExternally) {
        return Ok(());
    }
    server.admin.execute_statements("UPDATE pg_subscription SET subenabled = false WHERE subenabled").await?;
    // A worker that is starting has read the previous row.
    stop_workers(&server.admin).await
}
