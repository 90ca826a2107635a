//! Identifies a role across branches on which it has different OIDs, whatever names it has had since.
//!
//! A role's origin is the branch that created it and its OID there, as `BRANCH:OID`. A copy stores that in a marker: a row of
//! `pg_shdescription` whose class is that catalog itself, which no dump includes and `DROP ROLE` leaves behind. The other
//! roles of a production branch get empty markers, so that their drops show too. A copy passes on the markers of dropped roles.
//!
//! A move of `writes` adds one for `BRANCH:*LSN`: the target has received all roles that the branch created up to that LSN,
//! so any that it lacks was dropped. The bound is needed because `writes` can return to the branch.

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

/// Returns the LSN of the latest wildcard marker for `branch`.
fn find_wildcard_lsn(logins: &Logins, branch: &str) -> Option<Lsn> {
    let parse_lsn = |origin: &String| origin.strip_prefix(branch)?.strip_prefix(":*")?.parse().ok();
    logins.dropped_roles.values().flatten().filter_map(parse_lsn).max()
}

fn parse_origin(origin: &str) -> Option<(&str, u32)> {
    let (branch, oid) = origin.rsplit_once(':')?;
    Some((branch, oid.parse().ok()?))
}

/// Covers the roles that have no shared OID.
#[derive(Default)]
pub struct RoleOrigins {
    /// By OID on the source.
    pub source_origins: HashMap<u32, String>,
    /// Maps a source's OID to the target's role with the same origin.
    pub matches: HashMap<u32, u32>,
    /// The target's roles that the source has had, and has dropped.
    pub dropped_oids: HashSet<u32>,
    /// The origins of the source's dropped roles for which the target has no such marker yet.
    pub new_dropped_origins: HashSet<String>,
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
        let mut dropped_origins = HashSet::new();
        for (&oid, marker) in &expected.dropped_roles {
            dropped_origins.insert(counters.find_origin(source, oid, marker).await?);
        }
        let known_origins = result.source_origins.values().chain(&dropped_origins);
        let origin_oids: HashSet<_> = known_origins.filter_map(|origin| Some(parse_origin(origin)?.1)).collect();
        let get_creator = |role: &Role| Some(parse_origin(result.source_origins.get(&role.oid)?)?.0);
        let creators_by_name: HashMap<_, _> =
            expected.roles.iter().filter_map(|role| Some((&role.name, get_creator(role)?))).collect();
        let source_id = source.to_string();
        let mut inherited_lsns = HashMap::from([(target.to_string(), Lsn::MAX)]);
        inherited_lsns
            .extend(counters.list_forks(target)?.iter().map(|fork| (fork.branch.to_string(), fork.position.lsn)));
        // A target that has later history of `creator` needs no wildcard: its roles were alive at the move, or are newer.
        let is_covered_by_wildcard = |role: &Role, creator: &str| {
            let copied_lsn = role.origin.as_ref().and_then(|_| find_wildcard_lsn(current, creator));
            let target_lsn = copied_lsn.max(inherited_lsns.get(creator).copied());
            find_wildcard_lsn(expected, creator).is_some_and(|lsn| target_lsn <= Some(lsn))
        };
        for role in current.roles.iter().filter(is_unshared) {
            let namesake_creator = creators_by_name.get(&role.name);
            // The origin of an old role costs a read for each ancestor.
            if role.origin.is_none() && namesake_creator.is_none() && !origin_oids.contains(&role.oid) {
                continue;
            }
            let origin = counters.find_origin(target, role.oid, &role.origin).await?;
            // A branch that has created both roles did not do so independently.
            let is_replaced = parse_origin(&origin).is_some_and(|(creator, oid)| {
                namesake_creator == Some(&creator)
                    || match creator == source_id {
                        true => !source_oids.contains(&oid),
                        false => is_covered_by_wildcard(role, creator),
                    }
            });
            if let Some(oid) = oids_by_origin.remove(&origin) {
                result.matches.insert(oid, role.oid);
            } else if is_replaced || dropped_origins.contains(&origin) {
                result.dropped_oids.insert(role.oid);
            }
        }
        current.dropped_roles.values().flatten().for_each(|origin| _ = dropped_origins.remove(origin));
        result.new_dropped_origins = dropped_origins;
        Ok(result)
    }

    /// Records that the target, whose logins are `current`, succeeds `source` as production at its `lsn`.
    pub fn add_previous_production(&mut self, source: BranchId, lsn: Lsn, current: &Logins) {
        if find_wildcard_lsn(current, &source.to_string()) < Some(lsn) {
            self.new_dropped_origins.insert(format!("{source}:*{lsn}"));
        }
    }
}

/// Tells whether the target certainly has the markers of the source's dropped roles.
pub fn has_dropped_roles(current: &Logins, expected: &Logins) -> bool {
    let origins: HashSet<_> = current.dropped_roles.values().flatten().collect();
    expected.dropped_roles.values().all(|origin| origin.as_ref().is_some_and(|origin| origins.contains(origin)))
}

/// The marker's OID is new, so no role has it.
pub fn build_dropped_marker_insertion(origin: &str) -> String {
    format!(
        "INSERT INTO pg_shdescription VALUES (pg_nextoid('pg_authid', 'oid', 'pg_authid_oid_index'), {MARKER_CLASS}, {})",
        build_text_expression(origin)
    )
}

pub fn build_marker_change(oid: u32, origin: &str) -> String {
    format!(
        "DELETE FROM pg_shdescription WHERE objoid = {oid} AND classoid = {MARKER_CLASS}; \
        INSERT INTO pg_shdescription VALUES ({oid}, {MARKER_CLASS}, {})",
        build_text_expression(origin)
    )
}

/// Writes nothing if every role has a marker. The predefined roles and the first superuser cannot be dropped.
pub fn build_empty_marker_insertion() -> String {
    format!(
        "INSERT INTO pg_shdescription SELECT oid, {MARKER_CLASS}, '' FROM pg_authid WHERE oid >= 16384 \
        AND (SELECT true FROM pg_shdescription WHERE objoid = pg_authid.oid AND classoid = {MARKER_CLASS}) IS NULL"
    )
}
