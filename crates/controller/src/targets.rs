//! Resolves a time, an LSN or an XID to an exact position in a branch's history.
//!
//! A branch's history is its own log, preceded by each ancestor's log up to the fork point. LSNs and commit times are
//! both monotonic along it.

use std::time::{Duration, Instant};

use branchline_log::{CommitLocation, MAX_CLOCK_SKEW};
use branchline_metadata::records::{BranchRecord, DatabaseRecord, MaskedOrigin};
use branchline_rpc::calls::history::LoggedXid;
use branchline_types::{BranchId, Error, ErrorKind, ForkPoint, LogPosition, Lsn, Result, Timestamp};

use crate::api::Target;
use crate::controller::{Controller, retry_until_timeout};
use crate::time_barrier::close_and_resolve_time;

const LOG_TIMEOUT: Duration = Duration::from_secs(30);
/// A target this little ahead of the controller's clock was read from another node's clock, and is awaited. Each of the two
/// clocks can deviate by `MAX_CLOCK_SKEW`.
pub const MAX_FUTURE_WAIT: Duration = MAX_CLOCK_SKEW.saturating_mul(2);

pub fn get_oldest_restorable_time(database: &DatabaseRecord, now: Timestamp) -> Timestamp {
    database.history_start.max(now - Duration::from_secs(database.retention_seconds))
}

/// The history of a template's descendant starts at the end of the masking.
pub fn get_oldest_branch_time(database: &DatabaseRecord, branch: &BranchRecord, now: Timestamp) -> Timestamp {
    let time = get_oldest_restorable_time(database, now);
    branch.get_masked_origin().map_or(time, |origin| time.max(origin.position.commit_time))
}

pub fn check_min_lsn(source: &BranchRecord, lsn: Lsn) -> Result<()> {
    match source.get_masked_origin() {
        Some(MaskedOrigin { template, position, .. }) if lsn < position.lsn => Err(Error::refused(format!(
            "LSN {lsn} precedes the masking of template {template}; the history of {} begins at LSN {} ({})",
            source.get_display_name(),
            position.lsn,
            position.commit_time
        ))),
        _ => Ok(()),
    }
}

/// Returns the ancestry of a new branch of `source` at `target`.
pub async fn resolve_target(
    controller: &Controller,
    database: &DatabaseRecord,
    source: &BranchRecord,
    target: Target,
) -> Result<Vec<ForkPoint>> {
    let now = controller.clock.get_time();
    let history =
        TargetResolver { controller, source, oldest_time: get_oldest_branch_time(database, source, now), now };
    let resolve = || async {
        match target {
            Target::Head => Ok(history.build_ancestry(0, controller.log.get_head(source.id).await?)),
            Target::Now => history.resolve_retained_time(now).await,
            Target::Time(time) => history.resolve_retained_time(time).await,
            Target::Lsn(lsn) => history.resolve_lsn(lsn).await,
            Target::BeforeXid(xid) => history.resolve_xid(xid).await,
        }
    };
    let start_time = Instant::now();
    let ancestry = retry_until_timeout(LOG_TIMEOUT, resolve).await?;
    let lsn = ancestry[0].position.lsn;
    let resolution_ms = start_time.elapsed().as_micros() as f64 / 1e3;
    tracing::info!(source = %source.id, ?target, %lsn, resolution_ms, "resolved a target");
    Ok(ancestry)
}

/// Like [`resolve_target`], for the start of the retained history.
pub async fn resolve_oldest_state(
    controller: &Controller,
    database: &DatabaseRecord,
    source: &BranchRecord,
) -> Result<Vec<ForkPoint>> {
    let now = controller.clock.get_time();
    let oldest_time = get_oldest_branch_time(database, source, now);
    TargetResolver { controller, source, oldest_time, now }.resolve_time(oldest_time).await
}

/// Returns the commit of the 64-bit `xid` in the retained history of `source`.
pub async fn find_commit(
    controller: &Controller,
    database: &DatabaseRecord,
    source: &BranchRecord,
    xid: u64,
) -> Result<Option<CommitLocation>> {
    let now = controller.clock.get_time();
    let history =
        TargetResolver { controller, source, oldest_time: get_oldest_branch_time(database, source, now), now };
    let head = retry_until_timeout(LOG_TIMEOUT, || controller.log.get_head_without_restart(source.id)).await?;
    Ok(history.find_commit(xid, head.lsn).await?.map(|(_, commit)| commit))
}

/// Depth 0 is the source's own log, and depth `n` is the log of `source.ancestry[n - 1]`.
struct TargetResolver<'a> {
    controller: &'a Controller,
    source: &'a BranchRecord,
    oldest_time: Timestamp,
    now: Timestamp,
}

impl TargetResolver<'_> {
    fn get_branch(&self, depth: usize) -> BranchId {
        depth.checked_sub(1).map_or(self.source.id, |index| self.source.ancestry[index].branch)
    }

    /// Returns the depth of the first log whose start is not after the target.
    fn find_depth(&self, is_after_target: impl Fn(&LogPosition) -> bool) -> usize {
        self.source.ancestry.iter().take_while(|fork| is_after_target(&fork.position)).count()
    }

    fn build_ancestry(&self, depth: usize, position: LogPosition) -> Vec<ForkPoint> {
        let older_forks = &self.source.ancestry[depth..];
        // A log that contributes no record is left out, so branches of unused branches add no depth.
        let has_records = older_forks.first().is_none_or(|start| start.position.lsn < position.lsn);
        let fork = has_records.then_some(ForkPoint { branch: self.get_branch(depth), position });
        fork.into_iter().chain(older_forks.iter().copied()).collect()
    }

    fn build_refusal(&self, reason: String) -> Error {
        Error::refused(format!("{reason}; the restorable range is {} to {}", self.oldest_time, self.now))
    }

    async fn resolve_time(&self, time: Timestamp) -> Result<Vec<ForkPoint>> {
        let depth = self.find_depth(|start| start.commit_time > time);
        Ok(self.build_ancestry(depth, close_and_resolve_time(self.controller, self.get_branch(depth), time).await?))
    }

    async fn resolve_retained_time(&self, time: Timestamp) -> Result<Vec<ForkPoint>> {
        if time < self.oldest_time {
            return Err(self.build_refusal(format!("{time} is older than the retained history")));
        }
        if time > self.now + MAX_FUTURE_WAIT {
            return Err(self.build_refusal(format!("{time} is in the future")));
        }
        if time > self.now {
            tokio::time::sleep(time.get_duration_since(self.now)).await;
        }
        self.resolve_time(time).await
    }

    async fn resolve_lsn(&self, lsn: Lsn) -> Result<Vec<ForkPoint>> {
        check_min_lsn(self.source, lsn)?;
        let depth = self.find_depth(|start| start.lsn > lsn);
        let position = match self.controller.log.resolve_lsn(self.get_branch(depth), lsn).await {
            Err(error) if error.kind == ErrorKind::Refused => return Err(self.build_refusal(error.message)),
            result => result?,
        };
        if position.commit_time <= self.oldest_time {
            let oldest_lsn = self.resolve_time(self.oldest_time).await?[0].position.lsn;
            if position.lsn < oldest_lsn {
                return Err(self.build_refusal(format!("LSN {lsn} is older than the oldest retained LSN {oldest_lsn}")));
            }
        }
        Ok(self.build_ancestry(depth, position))
    }

    /// Returns the commit with the depth of its log. It refuses an `xid` whose low 32 bits committed only in other
    /// epochs, such as one copied from `xmin`, and lists the 64-bit XIDs of those commits.
    async fn find_commit(&self, xid: u64, head_lsn: Lsn) -> Result<Option<(usize, CommitLocation)>> {
        let mut candidates = Vec::new();
        for depth in 0..=self.find_depth(|start| start.commit_time > self.oldest_time) {
            let end_lsn = depth.checked_sub(1).map_or(head_lsn, |index| self.source.ancestry[index].position.lsn);
            // WAL records hold only the low 32 bits of an XID.
            let commits =
                self.controller.log.find_commits_up_to(self.get_branch(depth), xid as u32, end_lsn).await?.into_iter();
            let visible_commits =
                commits.filter(|commit| commit.end.lsn <= end_lsn && commit.end.commit_time > self.oldest_time);
            candidates.extend(visible_commits.map(|commit| (depth, commit)));
        }
        if candidates.is_empty() {
            return Ok(None);
        }
        // Reading the epoch before the commit lets a restore succeed while the transaction is still being ingested.
        let build_logged_xid = |(depth, commit): &(usize, CommitLocation)| LoggedXid {
            branch: self.get_branch(*depth),
            lsn: commit.before.lsn,
            xid: xid as u32,
        };
        let logged_xids = candidates.iter().map(build_logged_xid).collect();
        let full_xids = crate::first_shard::widen_xids(self.controller, logged_xids).await?;
        if let Some(index) = full_xids.iter().position(|full_xid| *full_xid == xid) {
            return Ok(Some(candidates[index]));
        }
        let choices: Vec<_> = std::iter::zip(full_xids, candidates)
            .map(|(full_xid, (_, commit))| format!("{full_xid} (commit at {})", commit.end.commit_time))
            .collect();
        Err(Error::refused(format!(
            "transaction {xid} has no commit in the retained history; an XID is 64 bits wide, as pg_current_xact_id() \
             prints it, and these have the same low 32 bits: {}",
            choices.join(", ")
        )))
    }

    async fn resolve_xid(&self, xid: u64) -> Result<Vec<ForkPoint>> {
        match self.find_commit(xid, self.controller.log.get_head(self.source.id).await?.lsn).await? {
            Some((depth, commit)) => Ok(self.build_ancestry(depth, commit.before)),
            None => Err(self.build_refusal(format!("transaction {xid} has no commit in the retained history"))),
        }
    }
}
