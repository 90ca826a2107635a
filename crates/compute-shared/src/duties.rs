//! What a server may do outside Branchline. A branch copies production's configuration, so the endpoints decide this.
//!
//! A new server has no duty. Each grant names a route version, and ends when that version is fenced, so a delayed grant
//! cannot restore a duty that a later route change has removed.

use std::collections::BTreeMap;

use branchline_types::{Result, ScheduledJobs};
use serde::{Deserialize, Serialize};

use crate::{Routing, SharedServer, WriteFence};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Duty {
    /// An endpoint points to the branch, so the server may open outbound connections.
    ServeEndpoint,
    /// `writes` points to the branch and its previous targets are fenced, so the server runs subscriptions and
    /// `archive_command`. At most one branch of a database has this duty.
    ReplicateExternally,
}

/// A swap sends it between releases in a positional format, so a new field belongs in `Routing`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Duties {
    /// The latest route version that granted a duty, by duty and endpoint name.
    grants: BTreeMap<(Duty, String), u64>,
    /// The branch was created with `--allow-outbound`.
    allows_outbound: bool,
    scheduled_jobs: ScheduledJobs,
    /// The agent is about to stop the server as idle.
    refuses_clients: bool,
    /// The metadata backup may lack the branch, so the loss of etcd could lose its commits.
    lacks_backup: bool,
    /// The token that owns the branch has more storage than it may.
    exceeds_storage_limit: bool,
}

impl Routing {
    pub fn has_duty(&self, duty: Duty) -> bool {
        let mut grants = self.duties.grants.iter();
        grants.any(|((granted, endpoint), version)| *granted == duty && self.is_route_current(endpoint, *version))
    }

    /// Tells whether the server has the duty, or has had it since its start.
    pub fn has_had_duty(&self, duty: Duty) -> bool {
        self.duties.grants.keys().any(|(granted, _)| *granted == duty)
    }

    /// Tells whether `writes` points or has pointed to the branch. A swap's replacement inherits the duty and the fence.
    pub fn has_had_writes(&self) -> bool {
        self.has_received_writes
            || self.has_had_duty(Duty::ReplicateExternally)
            || self.get_write_fence(None) != WriteFence::None
    }

    pub fn holds_workers(&self) -> bool {
        self.holds_workers
    }

    pub fn refuses_clients(&self) -> bool {
        self.duties.refuses_clients
    }

    pub fn exceeds_storage_limit(&self) -> bool {
        self.duties.exceeds_storage_limit
    }

    pub fn lacks_backup(&self) -> bool {
        self.duties.lacks_backup
    }

    pub fn get_scheduled_jobs(&self) -> ScheduledJobs {
        self.duties.scheduled_jobs
    }

    /// Behind a write fence, each run of a job would fail.
    pub fn may_start_jobs(&self) -> bool {
        self.duties.scheduled_jobs.is_enabled && self.get_write_fence(None) == WriteFence::None
    }

    pub fn may_connect_outbound(&self) -> bool {
        self.duties.allows_outbound || self.has_duty(Duty::ServeEndpoint)
    }
}

impl SharedServer {
    /// The duty lasts until `set_min_route_version` raises the minimum of `endpoint` above `route_version`.
    pub fn grant_duty(&self, duty: Duty, endpoint: &str, route_version: u64) -> Result<()> {
        self.update_routing(|routing| {
            let version = routing.duties.grants.entry((duty, endpoint.to_owned())).or_default();
            *version = route_version.max(*version);
        })
    }

    pub fn set_has_access_rules(&self, has_access_rules: bool) -> Result<()> {
        self.update_routing(|routing| routing.has_access_rules = has_access_rules)
    }

    /// A login that does not see a refusal is already visible in `pg_stat_activity`.
    pub fn set_refuses_clients(&self, refuses_clients: bool) -> Result<()> {
        self.update_routing(|routing| routing.duties.refuses_clients = refuses_clients)
    }

    pub fn set_exceeds_storage_limit(&self, is_exceeded: bool) -> Result<()> {
        self.update_routing(|routing| routing.duties.exceeds_storage_limit = is_exceeded)
    }

    pub fn set_holds_workers(&self, holds_workers: bool) -> Result<()> {
        self.update_routing(|routing| routing.holds_workers = holds_workers)
    }

    pub fn mark_writes_received(&self) -> Result<()> {
        self.update_routing(|routing| routing.has_received_writes = true)
    }

    pub fn set_lacks_backup(&self, lacks_backup: bool) -> Result<()> {
        self.update_routing(|routing| routing.duties.lacks_backup = lacks_backup)
    }

    /// Has no effect after a call with a later value.
    pub fn set_scheduled_jobs(&self, jobs: ScheduledJobs) -> Result<()> {
        self.update_routing(|routing| routing.duties.scheduled_jobs = jobs.max(routing.duties.scheduled_jobs))?;
        self.revoke_job_admissions(jobs);
        Ok(())
    }

    pub fn allow_outbound(&self) -> Result<()> {
        self.update_routing(|routing| routing.duties.allows_outbound = true)
    }
}
