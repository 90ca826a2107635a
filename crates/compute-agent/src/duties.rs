//! Tells a server which route versions it serves, whether it accepts writes, and which duties it has.

use branchline_compute_shared::{Duty, SharedServer, WriteFence};
use branchline_metadata::TableCache;
use branchline_metadata::records::{BranchRecord, DatabaseRecord, EndpointRecord};
use branchline_types::{BranchId, Error, Result, ScheduledJobs};

use crate::records::Records;

/// What etcd says about a branch's scheduled jobs and its database's endpoints.
pub struct RoutePolicy {
    endpoints: Vec<EndpointRecord>,
    scheduled_jobs: ScheduledJobs,
}

impl RoutePolicy {
    /// A primary calls it after opening its epoch: a route change that this read misses sends `FenceRoute` or fences
    /// the epoch.
    pub async fn load(records: &Records, branch: BranchId) -> Result<Self> {
        let (metadata, database) = (&records.metadata, branch.get_database());
        let (endpoints, record) = tokio::try_join!(
            metadata.list_records::<EndpointRecord>(&database),
            metadata.get_required::<BranchRecord>(&branch)
        )?;
        // A forced recovery keeps the route's version, so `follow_endpoints` would grant the duty from an older record.
        for endpoint in endpoints.iter().filter(|endpoint| endpoint.must_disable_subscriptions) {
            let key = (database, endpoint.name.clone());
            let find_current = |cache: &TableCache<EndpointRecord>| {
                cache.get_record(&key).filter(|cached| cached.revision >= endpoint.revision)
            };
            records.endpoints.wait_until(find_current).await;
        }
        Ok(Self {
            scheduled_jobs: record.scheduled_jobs,
            endpoints: endpoints.into_iter().map(|endpoint| endpoint.value).collect(),
        })
    }

    /// Call it before PostgreSQL can accept a write. An older policy never overrides a newer one.
    pub fn apply_to_server(&self, server: &SharedServer) -> Result<()> {
        let branch = server.get_routing()?.branch;
        for endpoint in &self.endpoints {
            server.set_min_route_version(&endpoint.name, endpoint.version)?;
            if endpoint.read_only_branches.contains(&branch) {
                server.set_write_fence(endpoint.version, WriteFence::AllTransactions)?;
            } else if !endpoint.is_read_only && endpoint.branch == branch {
                let transfer = endpoint.get_pending_transfer();
                if transfer.is_some_and(|transfer| transfer.previous_read_only_branches.contains(&branch)) {
                    // The return can still be reverted. As on a running server, `AllowWrites` ends the earlier version's fence.
                    server.set_write_fence(endpoint.version - 1, WriteFence::AllTransactions)?;
                } else {
                    // The fence of an earlier move can still arrive.
                    server.set_write_fence(endpoint.version, WriteFence::None)?;
                }
            }
            grant_duties(server, endpoint)?;
        }
        server.set_scheduled_jobs(self.scheduled_jobs)
    }
}

pub fn grant_duties(server: &SharedServer, endpoint: &EndpointRecord) -> Result<()> {
    if endpoint.branch != server.get_routing()?.branch {
        return Ok(());
    }
    server.grant_duty(Duty::ServeEndpoint, &endpoint.name, endpoint.version)?;
    if !endpoint.is_read_only && endpoint.get_pending_transfer().is_none() {
        server.mark_writes_received()?;
    }
    if !endpoint.is_read_only && endpoint.unfenced_branches.is_empty() && !endpoint.must_disable_subscriptions {
        server.grant_duty(Duty::ReplicateExternally, &endpoint.name, endpoint.version)?;
    }
    Ok(())
}

/// Grants the duties of the endpoints that move to `branch`. `FenceRoute` ends those of an endpoint that leaves it.
pub async fn follow_endpoints(
    endpoints: &TableCache<EndpointRecord>,
    branch: BranchId,
    server: &SharedServer,
) -> Error {
    let mut applied = Vec::new();
    loop {
        let list_changed = |cache: &TableCache<EndpointRecord>| {
            let records = cache.list_records(&branch.get_database());
            let current: Vec<_> =
                records.iter().filter(|record| record.branch == branch).map(|record| record.value.clone()).collect();
            (current != applied).then_some(current)
        };
        applied = endpoints.wait_for_prefix(&branch.get_database(), list_changed).await;
        if let Err(error) = applied.iter().try_for_each(|endpoint| grant_duties(server, endpoint)) {
            return error;
        }
    }
}

/// Tells `server` whether its database has access rules.
pub async fn follow_access_rules(
    databases: &TableCache<DatabaseRecord>,
    branch: BranchId,
    server: &SharedServer,
) -> Error {
    let mut applied = None;
    let apply_change = |cache: &TableCache<DatabaseRecord>| {
        let has_rules = cache.get_record(&branch.get_database())?.access_rules.is_some();
        (applied.replace(has_rules) != Some(has_rules)).then(|| server.set_has_access_rules(has_rules).err())?
    };
    databases.wait_for_prefix(&branch.get_database(), apply_change).await
}
