//! Measures how far an endpoint's branch is behind production.

use branchline_gateway::WRITES_ENDPOINT;
use branchline_metadata::records::EndpointRecord;

use crate::controller::Controller;

/// Returns `None` if `endpoint` points to the branch of `writes`.
pub fn compute_lag_seconds(controller: &Controller, endpoint: &EndpointRecord) -> Option<u64> {
    let (mut branch, database) = (endpoint.branch, endpoint.branch.get_database());
    let production = controller.endpoints.get_record(&(database, WRITES_ENDPOINT.into()))?.get_settled_branch();
    if !endpoint.is_read_only || branch == production {
        return None;
    }
    let (periods, now) = (controller.writes_periods.list_records(&database), controller.clock.get_time());
    let mut divergence_time = now;
    while branch != production {
        if let Some(period) =
            periods.iter().filter(|period| period.departed_branch == Some(branch)).max_by_key(|period| period.number)
        {
            divergence_time = divergence_time.min(period.end_time);
            break;
        }
        let Some(record) = controller.branches.get_record(&branch) else { break };
        divergence_time = divergence_time.min(record.parent_time.unwrap_or(record.created_at));
        branch = record.parent.unwrap_or(production);
    }
    Some(now.get_duration_since(divergence_time).as_secs())
}
