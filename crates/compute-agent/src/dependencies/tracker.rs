//! Follows the requirements of a primary, for its swaps and for its `RequirementsRecord`.

use std::time::{Duration, Instant};

use branchline_metadata::Transaction;
use branchline_metadata::records::{BranchRecord, CollationChangeRecord, ComputeSpec, RequirementsRecord};
use branchline_rpc::RpcClient;
use branchline_rpc::calls::agent::AttemptSwitch;
use branchline_rpc::calls::dependencies::ProbeDependencies;
use branchline_types::dependencies::{HostVersions, Requirement, check_host, list_dependencies};
use branchline_types::{BranchId, ComputeId, Error, Result};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::catalogs;
use crate::poll_timer::wait_for_next_poll;
use crate::records::Records;
use crate::server::Server;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A new server's first seconds belong to its clients and to warming.
const START_DELAY: Duration = Duration::from_secs(10);
/// Not every statement that ends the use of a dependency is reported, so a list that is not empty expires.
const LIST_LIFETIME: Duration = Duration::from_secs(300);
/// Listing takes at most the inverse of this as its share of the time.
const IDLE_FACTOR: u32 = 20;
/// Keeps a record below etcd's limit on the size of a request.
const MAX_RECORDED_COUNT: usize = 200;

#[derive(Default)]
pub struct RequirementTracker {
    /// The latest list, with the server's count of dependency changes before it.
    listing: Mutex<Option<(u32, Vec<Requirement>)>>,
    /// What the host of a swap's replacement has answered.
    probe: Mutex<Option<(ComputeId, HostVersions)>>,
}

impl RequirementTracker {
    pub async fn list_requirements(&self, server: &Server) -> Result<Vec<Requirement>> {
        let change_count = server.shared.get_dependency_change_count();
        let may_have_prepared_ddl = server.shared.get_granted_catalog_lease().get_state().may_have_prepared_change;
        let result = catalogs::list_requirements(&server.admin, may_have_prepared_ddl).await;
        *self.listing.lock() = result.clone().ok().map(|requirements| (change_count, requirements));
        result
    }

    /// Returns `Refused` unless `replacement` may take over from `server`. While no transaction changes the requirements, a
    /// repeated call sends no query and no message. Otherwise each of these two steps takes at most `step_timeout`.
    pub async fn check_replacement(
        &self,
        server: &Server,
        rpc: &RpcClient,
        call: &AttemptSwitch,
        replacement: &ComputeSpec,
        step_timeout: Duration,
    ) -> Result<()> {
        let listing = self.listing.lock().clone();
        let requirements = match listing.filter(|(count, _)| *count == server.shared.get_dependency_change_count()) {
            Some((_, requirements)) => requirements,
            None => {
                let build_error = |_| Error::unavailable("the libraries and collations in use are not listed yet");
                timeout(step_timeout, self.list_requirements(server)).await.map_err(build_error)??
            }
        };
        let dependencies = list_dependencies(&requirements);
        let probe = self.probe.lock().clone().filter(|(id, _)| *id == replacement.id);
        let mut versions = probe.map(|(_, versions)| versions).unwrap_or_default();
        if !dependencies.iter().all(|dependency| versions.iter().any(|(probed, _)| probed == dependency)) {
            let request = ProbeDependencies { directory: replacement.postgres_directory.clone(), dependencies };
            versions = rpc.send_call(&call.replacement_address, &request, step_timeout).await?;
            *self.probe.lock() = Some((replacement.id, versions.clone()));
        }
        check_host(&replacement.node, &versions, &requirements, call.accepts_collation_change)
    }
}

/// A collation that is no longer used counts too, because no later swap checks its version.
fn has_collation_change(previous: &[Requirement], current: &[Requirement]) -> bool {
    let is_kept = |old: &Requirement| {
        current.iter().any(|new| (&new.dependency, &new.catalog_version) == (&old.dependency, &old.catalog_version))
    };
    current.iter().any(|requirement| requirement.describe_collation_change().is_some())
        || previous.iter().any(|old| old.catalog_version.is_some() && !is_kept(old))
}

/// Returns whether the branch has any requirement.
async fn record_requirements(records: &Records, branch: &BranchRecord, server: &Server) -> Result<bool> {
    let requirements = server.requirements.list_requirements(server).await?;
    if let Some(reason) = requirements.iter().find_map(|requirement| requirement.presumption_reason.as_ref()) {
        return Err(Error::unavailable(reason));
    }
    let has_requirements = !requirements.is_empty();
    store_requirements(records, branch, requirements).await.map(|()| has_requirements)
}

pub(super) async fn store_requirements(
    records: &Records,
    branch: &BranchRecord,
    mut requirements: Vec<Requirement>,
) -> Result<()> {
    // Many databases can have the same requirement, and placement needs only one of them.
    if requirements.len() > MAX_RECORDED_COUNT {
        let get_key = |requirement: &Requirement| (requirement.dependency.clone(), requirement.catalog_version.clone());
        requirements.sort_by_cached_key(get_key);
        requirements.dedup_by_key(|requirement| get_key(requirement));
        requirements.truncate(MAX_RECORDED_COUNT);
    }
    let stored = records.dependencies.find_requirements(branch);
    let previous = stored.as_ref().map_or(&[][..], |stored| &stored.requirements);
    if previous != requirements {
        let mut transaction = Transaction::new().require_present::<BranchRecord>(&branch.id);
        // A token must not add a check to the restores of production.
        if branch.owner.is_none() && has_collation_change(previous, &requirements) {
            transaction = transaction.put_record(&CollationChangeRecord { database: branch.id.get_database() });
        }
        let transaction = transaction.put_record(&RequirementsRecord { branch: branch.id, requirements });
        records.metadata.commit_transaction(transaction).await?;
    }
    Ok(())
}

/// A template's copy only inherits, because its hash function is temporary.
pub(super) fn has_own_requirements(branch: &BranchRecord) -> bool {
    !branch.is_internal()
}

/// Keeps the `RequirementsRecord` of a primary's branch current.
pub async fn publish_requirements(records: &Records, branch: BranchId, server: &Server) {
    let Some(branch) = records.branches.get_record(&branch).filter(|branch| has_own_requirements(branch)) else {
        return;
    };
    let (mut recorded_count, mut expiry_time) = (0, Some(Instant::now() + START_DELAY));
    let mut retry_delay = POLL_INTERVAL;
    loop {
        wait_for_next_poll(POLL_INTERVAL, server.postmaster.get_pid()).await;
        let (change_count, start_time) = (server.shared.get_dependency_change_count(), Instant::now());
        if change_count == recorded_count && expiry_time.is_none_or(|time| start_time < time) {
            continue;
        }
        match record_requirements(records, &branch, server).await {
            Ok(has_requirements) => {
                (recorded_count, expiry_time) = (change_count, has_requirements.then(|| start_time + LIST_LIFETIME));
                retry_delay = POLL_INTERVAL;
                sleep(start_time.elapsed() * IDLE_FACTOR).await;
            }
            Err(error) => {
                tracing::debug!(%error, "the libraries and collations in use were not recorded");
                retry_delay = LIST_LIFETIME.min(retry_delay * 4);
                sleep(retry_delay).await;
            }
        }
    }
}
