//! Measures how far an endpoint's branch is behind production.

use branchline_gateway::WRITES_ENDPOINT;
use branchline_metadata::records::EndpointRecord;
use branchline_types::Timestamp;

use crate::controller::Controller;

/// Returns since when the branch of `endpoint` has lacked the commits of `writes`, or `None` if it gets them.
pub fn find_divergence_time(controller: &Controller, endpoint: &EndpointRecord) -> Option<Timestamp> {
    let (mut branch, database) = (endpoint.branch, endpoint.branch.get_database());
    let production = controller.endpoints.get_record(&(database, WRITES_ENDPOINT.into()))?.get_settled_branch();
    if !endpoint.is_read_only || branch == production {
        return None;
    }
    let periods = controller.writes_periods.list_records(&database);
    let mut divergence_time = controller.clock.get_time();
    let mut visited_ids = std::collections::HashSet::new();
    // Concurrent replacements can close a cycle of parents.
    while branch != production && visited_ids.insert(branch) {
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
    Some(divergence_time)
}
