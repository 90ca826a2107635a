//! Lists the servers of many databases with a constant number of requests to etcd.

use std::collections::HashMap;

use branchline_metadata::records::{AssignedServer, BranchRecord, ComputeRecord, ComputeState, ComputeStatusRecord};
use branchline_types::Result;

use crate::api::{Server, ServerRole};
use crate::controller::Controller;
use crate::names::DatabaseNames;
use crate::purpose::{Purpose, get_purpose};

/// Sorts by the database's name, and then by the branch's age.
pub async fn list_servers(controller: &Controller, databases: &DatabaseNames) -> Result<Vec<Server>> {
    let metadata = &controller.metadata;
    let (mut computes, statuses) = tokio::try_join!(
        metadata.list_known_records::<ComputeRecord>(&()),
        metadata.list_known_records::<ComputeStatusRecord>(&())
    )?;
    databases.keys().try_for_each(|database| controller.computes.require_complete(database))?;
    // `swap --all` must not move them.
    computes.retain(|compute| {
        controller.branches.get_record(&compute.branch).is_none()
            || get_purpose(controller, compute) != Purpose::Temporary
    });
    let states: HashMap<_, _> = statuses.iter().map(|status| (status.id, &status.state)).collect();
    let mut servers = Vec::new();
    for compute in &computes {
        let Some(database) = databases.get(&compute.branch.get_database()) else { continue };
        let branch = match controller.branches.get_record(&compute.branch) {
            Some(cached) => cached,
            None => metadata.get_required::<BranchRecord>(&compute.branch).await?.into(),
        };
        // No command can name a template's copy.
        if branch.is_internal() {
            continue;
        }
        for assigned in compute.get_servers() {
            let spec = assigned.get_spec();
            let (pid, version, started_at) = match states.get(&spec.id) {
                Some(
                    ComputeState::Running { pid, postgres_version, started_at, .. }
                    | ComputeState::Replica { pid, postgres_version, started_at, .. },
                ) => (Some(*pid), Some(postgres_version), Some(*started_at)),
                Some(ComputeState::Standby { pid, postgres_version, .. }) => (Some(*pid), Some(postgres_version), None),
                _ => (None, None, None),
            };
            let server = Server {
                database: database.clone(),
                branch: branch.name.clone(),
                role: match assigned {
                    AssignedServer::Primary { .. } => ServerRole::Primary,
                    AssignedServer::Replacement(_) => ServerRole::Replacement,
                    AssignedServer::Standby { .. } => ServerRole::Standby,
                    AssignedServer::Replica(_) => ServerRole::Replica,
                },
                node: spec.node.to_string(),
                pid,
                postgres_version: version.cloned(),
                postgres_directory: spec.postgres_directory.clone(),
                started_at,
            };
            servers.push(((database, branch.created_at), server));
        }
    }
    servers.sort_by_key(|(order, _)| *order);
    Ok(servers.into_iter().map(|(_, server)| server).collect())
}
