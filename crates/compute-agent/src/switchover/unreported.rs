//! Finds the write transactions of gateways that take no part in a switch, because they are unreachable.

use branchline_compute_shared::SharedServer;
use branchline_rpc::calls::gateway::{ConnectionReport, SwapReport};
use branchline_rpc::calls::swap_timeouts::CALL_TIMEOUT;
use branchline_types::{CatalogText, Error, NodeName, Result};
use tokio::time::timeout;

use crate::admin::query_json;

const WRITERS_QUERY: &str = "SELECT to_json(ARRAY(
    SELECT json_build_array(pid, host(client_addr), coalesce(usename, ''), application_name) FROM pg_stat_activity
    WHERE backend_xid IS NOT NULL AND client_addr IS NOT NULL))";

/// Call it in the pause, in which the other gateways have no open write transaction apart from those in `report`.
pub async fn list_unreported_writers(
    session: &tokio_postgres::Client,
    shared: &SharedServer,
    report: &SwapReport,
    unreachable_gateways: &[NodeName],
) -> Result<Vec<ConnectionReport>> {
    if unreachable_gateways.is_empty() {
        return Ok(Vec::new());
    }
    let query = query_json::<Vec<(i32, String, CatalogText, CatalogText)>>(session, WRITERS_QUERY);
    let mut writers = timeout(CALL_TIMEOUT / 4, query).await.map_err(Error::unavailable)??;
    let is_reported = |pid| report.blockers.iter().chain(&report.unmovable).any(|known| known.backend_pid == pid);
    writers.retain(|&(pid, ..)| shared.is_gateway_backend(pid as u32) && !is_reported(pid));
    let names = Vec::from_iter(unreachable_gateways.iter().map(NodeName::to_string)).join(" or ");
    let build_report =
        |(backend_pid, client_address, role, application): (_, _, CatalogText, CatalogText)| ConnectionReport {
            client_address,
            role: role.to_string(),
            application_name: application.to_string(),
            backend_pid,
            is_replication: false,
            reason: format!("it has an open write transaction through {names}, which is unreachable"),
        };
    Ok(writers.into_iter().map(build_report).collect())
}
