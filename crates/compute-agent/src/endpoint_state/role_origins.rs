//! Identifies a role across branches on which it has different OIDs, whatever names it has had since.
//!
//! A role's origin is the branch that created it and its OID there, as `BRANCH:OID`. A copy stores that in a marker: a row of
//! `pg_shdescription` whose class is that catalog itself, which no dump includes.

use std::collections::{HashMap, HashSet};

use branchline_rpc::calls::endpoint_state::{Logins, Role};
use branchline_types::{BranchId, Error, ForkPoint, Lsn, Result};

use super::shared_history::SharedHistory;
use crate::admin::build_text_expression;
use crate::agent::Agent;

const MARKER_CLASS: &str = "'pg_shdescription'::regclass";

/// Reads the counters of each fork point at most once.
pub struct ForkCounters<'a> {
    agent: &'a Agent,
    counters: HashMap<(BranchId, Lsn), Counters>,
}

#[derive(Clone, Copy)]
pub struct Counters {
    /// A branch that forks there assigns only this OID and later ones.
    pub next_oid: u32,
    /// Every earlier 64-bit XID has ended there.
    pub oldest_running_xid: u64,
}

impl<'a> ForkCounters<'a> {
    pub fn new(agent: &'a Agent) -> Self {
        Self { agent, counters: HashMap::new() }
    }

    pub fn list_forks(&self, branch: BranchId) -> Result<Vec<ForkPoint>> {
        let record = self.agent.cluster.records.branches.get_record(&branch);
        let record = record.ok_or_else(|| Error::unavailable(format!("the agent has no record of branch {branch}")))?;
        Ok(record.ancestry.clone())
    }

    pub async fn fetch_counters(&mut self, log: BranchId, lsn: Lsn) -> Result<Counters> {
        if let Some(&counters) = self.counters.get(&(log, lsn)) {
            return Ok(counters);
        }
        let state = self.agent.cluster.fetch_start_state(log, lsn).await?.cluster;
        let checkpoint = &state.control.checkpoint;
        let oldest_running_xid = state.running_xids.first().map_or(checkpoint.next_xid, |xids| xids.start);
        let counters = Counters { next_oid: checkpoint.next_oid, oldest_running_xid };
        self.counters.insert((log, lsn), counters);
        Ok(counters)
    }

    async fn find_origin(&mut self, mut branch: BranchId, oid: u32, marker: &Option<String>) -> Result<String> {
        if let Some(origin) = marker {
            return Ok(origin.clone());
        }
        for fork in self.list_forks(branch)? {
            if oid >= self.fetch_counters(fork.branch, fork.position.lsn).await?.next_oid {
                break;
            }
            branch = fork.branch;
        }
        Ok(format!("{branch}:{oid}"))
    }
}

/// Covers the roles that have no shared OID.
#[derive(Default)]
pub struct RoleOrigins {
    /// By OID on the source.
    pub source_origins: HashMap<u32, String>,
    /// Maps a source's OID to the target's role with the same origin.
    pub matches: HashMap<u32, u32>,
}

impl RoleOrigins {
    pub async fn find_origins(
        counters: &mut ForkCounters<'_>,
        (source, expected): (BranchId, &Logins),
        (target, current): (BranchId, &Logins),
        history: &SharedHistory,
    ) -> Result<Self> {
        let list_oids = |logins: &Logins| logins.roles.iter().map(|role| role.oid).collect::<HashSet<_>>();
        let (source_oids, target_oids) = (list_oids(expected), list_oids(current));
        let is_unshared = |role: &&Role| {
            !history.is_shared(role.oid) || !source_oids.contains(&role.oid) || !target_oids.contains(&role.oid)
        };
        let mut result = Self::default();
        let mut oids_by_origin = HashMap::new();
        for role in expected.roles.iter().filter(is_unshared) {
            let origin = counters.find_origin(source, role.oid, &role.origin).await?;
            oids_by_origin.insert(origin.clone(), role.oid);
            result.source_origins.insert(role.oid, origin);
        }
        let origin_oids: HashSet<u32> =
            oids_by_origin.keys().filter_map(|origin| origin.rsplit_once(':')?.1.parse().ok()).collect();
        // The origin of a role without a marker costs a read for each ancestor.
        let may_match = |role: &&Role| role.origin.is_some() || origin_oids.contains(&role.oid);
        for role in current.roles.iter().filter(is_unshared).filter(may_match) {
            let origin = counters.find_origin(target, role.oid, &role.origin).await?;
            result.matches.extend(oids_by_origin.remove(&origin).map(|oid| (oid, role.oid)));
        }
        Ok(result)
    }
}

pub fn build_marker_change(oid: u32, origin: &str) -> String {
    format!(
        "DELETE FROM pg_shdescription WHERE objoid = {oid} AND classoid = {MARKER_CLASS}; \
        INSERT INTO pg_shdescription VALUES ({oid}, {MARKER_CLASS}, {})",
        build_text_expression(origin)
    )
}
