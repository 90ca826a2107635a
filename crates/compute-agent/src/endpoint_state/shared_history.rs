//! Tells which OIDs name the same role on the source and the target of a copy of the logins.
//!
//! The OID counter wraps around, so an OID's size says nothing about its age. But the target has assigned only the OIDs
//! between the counter's value at the fork and its current one. Among those, a role is older than the fork if one of its
//! catalog rows is.

use std::collections::BTreeSet;

use branchline_rpc::calls::endpoint_state::Logins;
use branchline_types::{BranchId, Lsn, Result};
use tokio_postgres::Client;

use super::role_origins::ForkCounters;
use crate::admin::{FIRST_NORMAL_OID, query_json};

/// PostgreSQL logs the counter ahead, so a clean stop lowers it by up to this much.
const PREFETCHED_OID_COUNT: u32 = 8192;

pub struct SharedHistory {
    /// The counter at the fork.
    first_unshared_oid: u32,
    /// How far the target's counter has advanced since.
    target_oid_count: u32,
    /// The target's log begins at the fork. The log that continues past a fork still assigns some prefetched OIDs.
    is_target_fork: bool,
    /// The same for the source.
    is_source_fork: bool,
    /// The roles from before the fork whose OIDs the target could also have assigned since.
    passed_oids: BTreeSet<u32>,
}

/// Selects those of `oids` that have a row in `pg_authid` or `pg_shdepend` whose `xmin` is no XID since `first_xid`.
fn build_old_roles_query(oids: &[u32], first_xid: u64) -> String {
    let is_old = format!(
        "((xmin::text::int8 - {first_xid}) & {}) >= pg_snapshot_xmax(pg_current_snapshot())::text::int8 - {first_xid}",
        u32::MAX
    );
    format!(
        "SELECT to_json(ARRAY(SELECT oid::int8 FROM pg_authid WHERE oid = ANY (ARRAY{oids:?}::oid[]) AND ({is_old} OR \
        (SELECT true FROM pg_shdepend WHERE refclassid = pg_authid.tableoid AND refobjid = pg_authid.oid AND {is_old} \
        LIMIT 1))))"
    )
}

impl SharedHistory {
    /// The source is the target's own past.
    pub const COMPLETE: Self = Self {
        first_unshared_oid: u32::MAX,
        target_oid_count: 0,
        is_target_fork: true,
        is_source_fork: true,
        passed_oids: BTreeSet::new(),
    };

    fn new(first_unshared_oid: u32, target_next_oid: u32, is_target_fork: bool) -> Self {
        let was_lowered = first_unshared_oid.wrapping_sub(target_next_oid) <= PREFETCHED_OID_COUNT;
        let target_oid_count = if was_lowered { 0 } else { target_next_oid.wrapping_sub(first_unshared_oid) };
        Self {
            first_unshared_oid,
            target_oid_count,
            is_target_fork,
            is_source_fork: !is_target_fork,
            passed_oids: BTreeSet::new(),
        }
    }

    /// `head_lsn` must follow the creation of each of the target's roles, which are `current`.
    pub async fn fetch(
        counters: &mut ForkCounters<'_>,
        (session, current): (&Client, &Logins),
        (target, head_lsn): (BranchId, Lsn),
        (log, lsn): (BranchId, Lsn),
    ) -> Result<Self> {
        let is_target_fork =
            counters.list_forks(target)?.iter().any(|fork| (fork.branch, fork.position.lsn) == (log, lsn));
        let fork = counters.fetch_counters(log, lsn).await?;
        let head = counters.fetch_counters(target, head_lsn).await?;
        let mut history = Self::new(fork.next_oid, head.next_oid, is_target_fork);
        let oids: Vec<_> =
            current.roles.iter().map(|role| role.oid).filter(|oid| !history.is_inherited_by_target(*oid)).collect();
        if !oids.is_empty() {
            history.passed_oids = query_json(session, &build_old_roles_query(&oids, fork.oldest_running_xid)).await?;
        }
        Ok(history)
    }

    /// Tells whether `oid`, if both branches have it, is one role.
    pub fn is_shared(&self, oid: u32) -> bool {
        oid < FIRST_NORMAL_OID
            || oid.wrapping_sub(self.first_unshared_oid) >= self.target_oid_count
            || self.passed_oids.contains(&oid)
    }

    /// Tells whether the source has certainly had the target's role `oid`.
    pub fn is_inherited_by_target(&self, oid: u32) -> bool {
        self.is_shared(oid)
            && (self.is_target_fork || oid >= self.first_unshared_oid || self.passed_oids.contains(&oid))
    }

    /// Tells whether the source's role `oid`, which the target lacks, had that OID there.
    pub fn is_restorable(&self, oid: u32) -> bool {
        self.is_source_fork && oid < self.first_unshared_oid && self.is_shared(oid)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oid_is_shared_unless_the_target_has_assigned_it_since_the_fork() {
        for (fork_counter, target_counter, oid, expected) in [
            (30_000, 40_000, 29_999, true),
            (30_000, 40_000, 30_000, false),
            (30_000, 40_000, 40_000, true),
            (30_000, 25_000, 20_000, true),
            (u32::MAX - 5, 20_000, 17_000, false),
            (u32::MAX - 5, 20_000, 10, true),
            (u32::MAX - 5, 20_000, 30_000, true),
        ] {
            let history = SharedHistory::new(fork_counter, target_counter, true);
            assert_eq!(history.is_shared(oid), expected, "{fork_counter} {target_counter} {oid}");
        }
    }
}
