//! Decides which branch's history a name means, together with a target.
//!
//! A database's name alone means the history of production. A time selects the branch that had `writes` then. Branches
//! reuse XIDs and LSNs, so one of those must mean the same on all branches that have had `writes` within the retention.

use std::collections::HashSet;
use std::time::Duration;

use branchline_gateway::WRITES_ENDPOINT;
use branchline_metadata::Versioned;
use branchline_metadata::records::{BranchRecord, DatabaseRecord, EndpointRecord, LogRecord, Masking};
use branchline_rpc::calls::agent::WriteTimeBarrier;
use branchline_rpc::calls::history::GetNextXid;
use branchline_types::{BranchId, Error, ErrorKind, ForkPoint, Lsn, Result, ResultExt, Timestamp};
use futures::{StreamExt, TryStreamExt, stream};

use crate::api::{BRANCH_ID_SEPARATOR, Target, WRITES_BRANCH};
use crate::controller::Controller;
use crate::names::{find_endpoint, wait_for_settled_writes};
use crate::template_records::find_current_version;
use crate::writes_history::WritesHistory;
use crate::{computes, first_shard, history, names, reassigned_names, targets};

pub const MAX_CONCURRENT_BRANCHES: usize = 16;
/// An earlier branch of `writes` can stay unreadable for the whole retention, if it was deleted with a damaged log.
const EARLIER_BRANCH_TIMEOUT: Duration = Duration::from_secs(15);
const BARRIER_TIMEOUT: Duration = Duration::from_secs(10);

pub struct ResolvedSource {
    /// It can be deleted, if it has had `writes`.
    pub branch: Versioned<BranchRecord>,
    /// The ancestry of a new branch at the target.
    pub ancestry: Vec<ForkPoint>,
    /// The requested target, with the time in place of [`Target::Now`].
    pub target: Target,
    /// For a database's name alone: the result holds while this record is unchanged.
    pub writes: Option<Versioned<EndpointRecord>>,
}

pub async fn resolve_source(
    controller: &Controller,
    database: &DatabaseRecord,
    name: &str,
    target: Target,
) -> Result<ResolvedSource> {
    let result = resolve_retained_source(controller, database, name, target).await;
    // The caller read `database` when its request began, and the retention may have been raised since.
    if result.as_ref().is_err_and(|error| error.kind == ErrorKind::Refused)
        && let Some(current) = controller.metadata.get_record::<DatabaseRecord>(&database.id).await?
        && current.retention_seconds > database.retention_seconds
    {
        return resolve_retained_source(controller, &current, name, target).await;
    }
    result
}

async fn resolve_retained_source(
    controller: &Controller,
    database: &DatabaseRecord,
    name: &str,
    target: Target,
) -> Result<ResolvedSource> {
    let is_present = matches!(target, Target::Head | Target::Now);
    let writes = match name {
        WRITES_BRANCH => Some(wait_for_settled_writes(controller, database).await?),
        _ => None,
    };
    let branch = match &writes {
        None => find_branch_or_template(controller, database, name, is_present).await?,
        Some(writes) => {
            let production = Production::load(controller, database, writes);
            match target {
                Target::Head | Target::Now => names::get_live_branch(controller, writes.branch).await?,
                Target::Time(time) => production.await?.find_branch_at(time).await?,
                Target::Lsn(lsn) => production.await?.find_branch_with_lsn(lsn).await?,
                Target::BeforeXid(xid) => production.await?.find_branch_with_commit(xid).await?,
            }
        }
    };
    let target = match target {
        Target::Now => {
            // This controller's clock can be behind that of an acknowledged commit.
            let head = controller.log.get_decided_head(branch.id).await?.unwrap_or_default();
            Target::Time(controller.clock.get_time().max(head.commit_time))
        }
        target => target,
    };
    let ancestry = targets::resolve_target(controller, database, &branch, target).await?;
    if writes.is_none() && !is_present && name == branch.name {
        Box::pin(reassigned_names::check_target(controller, database, &branch, target, &ancestry[0])).await?;
    }
    Ok(ResolvedSource { branch, ancestry, target, writes })
}

/// Resolves the latest commit of the parent of `branch`. For a template, that is its current version.
pub async fn resolve_parent(
    controller: &Controller,
    database: &DatabaseRecord,
    branch: &BranchRecord,
) -> Result<ResolvedSource> {
    let build_refusal = |reason| Error::refused(format!("branch {}/{} {reason}", database.name, branch.name));
    let parent = match (&branch.masking, branch.parent) {
        (Some(Masking::Child(origin)), _) => find_current_version(controller, database, &origin.template).await,
        (Some(Masking::Frozen(origin)), _) => {
            return Err(Error::refused(format!(
                "template {}/{} has no parent; name a branch to compare it with",
                database.name, origin.template
            )));
        }
        (_, Some(id)) => names::find_live_successor(controller, database, id).await,
        (_, None) => return Err(build_refusal("has no parent")),
    };
    let parent = match parent {
        Err(error) if error.kind == ErrorKind::NotFound => return Err(build_refusal("has a deleted parent")),
        result => result?,
    };
    let ancestry = targets::resolve_target(controller, database, &parent, Target::Head).await?;
    Ok(ResolvedSource { branch: parent, ancestry, target: Target::Head, writes: None })
}

/// A template's name means its current version. Unless `is_present`, see [`find_branch_with_history`].
pub async fn find_branch_or_template(
    controller: &Controller,
    database: &DatabaseRecord,
    name: &str,
    is_present: bool,
) -> Result<Versioned<BranchRecord>> {
    let branch = match is_present {
        true => names::find_branch(controller, database, name).await,
        false => find_branch_with_history(controller, database, name).await,
    };
    let is_absent = |result: &Result<_>| result.as_ref().is_err_and(|error| error.kind == ErrorKind::NotFound);
    if !is_absent(&branch) || name == WRITES_BRANCH || name.contains(BRANCH_ID_SEPARATOR) {
        return branch;
    }
    let version = find_current_version(controller, database, name).await;
    if is_absent(&version) { branch } else { version }
}

/// Like [`names::find_branch`], but a name that is not in use also means the one deleted branch of `writes` that had it.
/// `NAME@ID` selects among several of those.
pub async fn find_branch_with_history(
    controller: &Controller,
    database: &DatabaseRecord,
    name: &str,
) -> Result<Versioned<BranchRecord>> {
    let error = match names::find_branch(controller, database, name).await {
        Err(error) if error.kind == ErrorKind::NotFound && name.contains(BRANCH_ID_SEPARATOR) => Error::not_found(
            format!("{}/{name} is not a current branch, and has not had writes within the retention", database.name),
        ),
        Err(error) if error.kind == ErrorKind::NotFound => error,
        result => return result,
    };
    let production = Production::load_without_waiting(controller, database).await?;
    let mut branches =
        production.load_branches(&production.history.list_branches_since(production.oldest_time)).await?;
    branches.retain(|branch| branch.name == name || names::format_name_with_id(branch) == name);
    if let Ok([branch]) = <[_; 1]>::try_from(branches) { Ok(branch) } else { Err(error) }
}

/// The branches that have had `writes`.
pub struct Production<'a> {
    controller: &'a Controller,
    database: &'a DatabaseRecord,
    pub history: WritesHistory,
    oldest_time: Timestamp,
}

impl<'a> Production<'a> {
    async fn load(controller: &'a Controller, database: &'a DatabaseRecord, writes: &EndpointRecord) -> Result<Self> {
        let history = WritesHistory::load(controller, writes).await?;
        let oldest_time = targets::get_oldest_restorable_time(database, controller.clock.get_time());
        Ok(Self { controller, database, history, oldest_time })
    }

    /// During a pending move, the current branch is still its source.
    pub async fn load_without_waiting(controller: &'a Controller, database: &'a DatabaseRecord) -> Result<Self> {
        Self::load(controller, database, &find_endpoint(controller, database, WRITES_ENDPOINT).await?.value).await
    }

    /// Omits the branches whose history no longer exists.
    pub async fn load_branches(&self, ids: &[BranchId]) -> Result<Vec<Versioned<BranchRecord>>> {
        let load_branch = |id| async move { self.controller.metadata.get_record::<BranchRecord>(&id).await };
        let records: Vec<_> =
            stream::iter(ids.to_vec()).map(load_branch).buffered(MAX_CONCURRENT_BRANCHES).try_collect().await?;
        Ok(records.into_iter().flatten().filter(|branch| !branch.has_lost_history()).collect())
    }

    /// Refuses `subject` if the history of one of the branches no longer exists.
    async fn load_candidates(&self, ids: &[BranchId], subject: &str) -> Result<Vec<Versioned<BranchRecord>>> {
        let branches = self.load_branches(ids).await?;
        if branches.len() == ids.len() && !ids.is_empty() {
            return Ok(branches);
        }
        let problem = format!("{subject} can belong to an earlier branch of writes whose history no longer exists");
        Err(self.build_refusal(problem, branches.iter().map(|branch| self.describe_branch(branch))))
    }

    /// Returns the branches on which an XID or an LSN can lie, the current one first. Those that a forced recovery has
    /// discarded do not count: like the WAL that it has discarded, they give their XIDs and LSNs up.
    async fn load_retained_candidates(&self, subject: &str) -> Result<Vec<Versioned<BranchRecord>>> {
        let ids = self.history.list_branches_since(self.oldest_time);
        let branches = self.load_branches(&ids).await?;
        if branches.len() == ids.len() {
            return Ok(branches);
        }
        if branches.first().is_some_and(|branch| branch.id == self.history.get_current_branch()) {
            let ancestors = branches.iter().flat_map(|branch| branch.ancestry.iter().map(|fork| fork.branch));
            for id in branches.iter().map(|branch| branch.id).chain(ancestors).collect::<HashSet<_>>() {
                if !self.controller.metadata.get_required::<LogRecord>(&id).await?.incarnation.is_first() {
                    return Ok(branches);
                }
            }
        }
        self.load_candidates(&ids, subject).await
    }

    fn describe_branch(&self, branch: &BranchRecord) -> String {
        let name = reassigned_names::format_unique_name(self.controller, branch);
        format!("{}/{name}{}", self.database.name, if branch.deleted_at.is_some() { " (deleted)" } else { "" })
    }

    fn build_refusal(&self, problem: String, candidates: impl Iterator<Item = String>) -> Error {
        let candidates: String = candidates.map(|candidate| format!("\n  {candidate}")).collect();
        Error::refused(format!("{problem}; name a branch instead of {}{candidates}", self.database.name))
    }

    /// Awaits `read`, which reads `branch`. If that is an earlier branch and too slow, the refusal names the current one.
    pub async fn read_candidate<T>(&self, branch: &BranchRecord, read: impl Future<Output = T>) -> Result<T> {
        let current_id = self.history.get_current_branch();
        if branch.id == current_id {
            return Ok(read.await);
        }
        tokio::time::timeout(EARLIER_BRANCH_TIMEOUT, read).await.map_err(|_| {
            let problem = format!(
                "the history of {}, an earlier branch of writes, was not readable within {EARLIER_BRANCH_TIMEOUT:?}",
                self.describe_branch(branch)
            );
            let current = format!("{}/{}", self.database.name, names::get_branch_name(self.controller, current_id));
            self.build_refusal(problem, [current, self.describe_branch(branch)].into_iter())
        })
    }

    pub async fn find_branch_at(&self, time: Timestamp) -> Result<Versioned<BranchRecord>> {
        if time < self.oldest_time {
            // Every branch refuses that time.
            return names::get_live_branch(self.controller, self.history.get_current_branch()).await;
        }
        let mut branches = self.load_candidates(&self.history.list_branches(&(time..=time)), &time.to_string()).await?;
        if branches.iter().any(|branch| branch.created_at <= time) {
            branches.retain(|branch| branch.created_at <= time);
        }
        if branches.len() == 1 {
            return Ok(branches.remove(0));
        }
        let problem = format!("the release that ran at {time} did not record which branch had writes then");
        Err(self.build_refusal(problem, branches.iter().map(|branch| self.describe_branch(branch))))
    }

    /// Returns the current branch if no branch has the commit of the 64-bit `xid`. A commit that the current branch lacks is
    /// selected only if no other branch has assigned its XID.
    pub async fn find_branch_with_commit(&self, xid: u64) -> Result<Versioned<BranchRecord>> {
        let mut branches = self.load_retained_candidates(&format!("XID {xid}")).await?;
        if branches.len() == 1 {
            return Ok(branches.remove(0));
        }
        let search_branch = |branch: Versioned<BranchRecord>| async move {
            let search = Box::pin(targets::find_commit(self.controller, self.database, &branch, xid));
            let result = self.read_candidate(&branch, search).await?;
            Ok::<_, Error>((result.add_context(|| self.describe_branch(&branch)), branch))
        };
        let mut results = stream::iter(branches.clone()).map(search_branch).buffered(MAX_CONCURRENT_BRANCHES);
        let (mut commits, mut refusal) = (Vec::new(), None);
        while let Some((result, branch)) = results.try_next().await? {
            match result {
                // That branch has only XIDs with the same low 32 bits.
                Err(error) if error.kind == ErrorKind::Refused => refusal = refusal.or(Some(error)),
                result => commits.extend(result?.map(|commit| (branch, commit.end))),
            }
        }
        let committing_ids: HashSet<_> = commits.iter().map(|(branch, _)| branch.id).collect();
        let mut other_uses = Vec::new();
        if let Some((origin, end)) = commits.first()
            && !committing_ids.contains(&self.history.get_current_branch())
        {
            for branch in branches.iter().filter(|branch| !committing_ids.contains(&branch.id)) {
                let shared_end = history::find_shared_end(origin, end.lsn, branch)?;
                if self.read_candidate(branch, Box::pin(self.may_have_reused_xid(branch, xid, shared_end))).await?? {
                    other_uses
                        .push(format!("{}: no commit; it can be running or rolled back", self.describe_branch(branch)));
                }
            }
        }
        // Of the branches that share a commit, the one that had `writes` at its time stays.
        commits.sort_by_key(|(branch, end)| {
            !self.history.list_branches(&(end.commit_time..=end.commit_time)).contains(&branch.id)
        });
        let mut positions = HashSet::new();
        commits.retain(|(branch, end)| positions.insert((branch.find_log(end.lsn), end.lsn)));
        match commits.len() {
            0 => refusal.map_or(Ok(branches.remove(0)), Err),
            1 if other_uses.is_empty() => Ok(commits.remove(0).0),
            _ => Err(self.build_refusal(
                format!("different transactions have XID {xid} on the branches that have had writes"),
                commits
                    .iter()
                    .map(|(branch, end)| format!("{}: commit at {}", self.describe_branch(branch), end.commit_time))
                    .chain(other_uses),
            )),
        }
    }

    /// An XID that was assigned before `shared_end`, a log and an LSN, means the same transaction on both branches.
    async fn may_have_reused_xid(&self, branch: &BranchRecord, xid: u64, shared_end: (BranchId, Lsn)) -> Result<bool> {
        let controller = self.controller;
        let is_assigned_at = |(branch, lsn)| async move {
            Ok(xid < first_shard::call_first_shard(controller, self.database.id, &GetNextXid { branch, lsn }).await?)
        };
        if is_assigned_at(shared_end).await? {
            return Ok(false);
        }
        if branch.id == self.history.get_current_branch() {
            // The log can lack a running transaction's XID until a barrier records a greater one.
            let barrier = WriteTimeBarrier { branch: branch.id, time: controller.clock.get_time() };
            if computes::call_agent(controller, branch.id, &barrier, BARRIER_TIMEOUT).await.is_err() {
                return Ok(true);
            }
        }
        let lsn = controller.log.get_head_without_restart(branch.id).await?.lsn;
        is_assigned_at((branch.find_log(lsn), lsn)).await
    }

    /// Returns the current branch, unless an earlier one has other WAL at `lsn`. The current branch is a candidate even
    /// if its log is shorter, because its server reports LSNs that it has not flushed.
    async fn find_branch_with_lsn(&self, lsn: Lsn) -> Result<Versioned<BranchRecord>> {
        let branches = self.load_retained_candidates(&format!("LSN {lsn}")).await?;
        let current = branches[0].clone();
        let (equal_branches, other_branches): (Vec<_>, Vec<_>) =
            branches.into_iter().partition(|branch| branch.find_log(lsn) == current.find_log(lsn));
        let describe_candidate = |branch: Versioned<BranchRecord>| async move {
            let search = Box::pin(targets::resolve_target(self.controller, self.database, &branch, Target::Lsn(lsn)));
            match self.read_candidate(&branch, search).await? {
                Err(error) if error.kind == ErrorKind::Refused => Ok(None),
                result => result.map(|_| Some(self.describe_branch(&branch))),
            }
        };
        let candidates = stream::iter(other_branches).map(describe_candidate).buffered(MAX_CONCURRENT_BRANCHES);
        let candidates: Vec<_> = candidates.try_collect().await?;
        if candidates.iter().all(Option::is_none) {
            return Ok(current);
        }
        Err(self.build_refusal(
            format!("LSN {lsn} is not the same position on all branches that have had writes"),
            equal_branches.iter().map(|branch| self.describe_branch(branch)).chain(candidates.into_iter().flatten()),
        ))
    }
}
