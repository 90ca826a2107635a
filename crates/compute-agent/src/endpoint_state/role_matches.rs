//! Decides which roles of a copy's source and target are the same.
//!
//! Only a shared OID or origin makes a match. Privileges belong to an OID, and a name can pass to another role.

use std::collections::{HashMap, HashSet};

use branchline_rpc::calls::endpoint_state::{LoginSource, Logins, ReplaceLogins, Role};
use branchline_types::{CatalogText, Result};
use tokio_postgres::Client;

use super::role_origins::{ForkCounters, RoleOrigins};
use super::shared_history::SharedHistory;
use crate::agent::Agent;

pub struct RoleMatches {
    /// By OID on the source.
    pub target_oids: HashMap<u32, u32>,
    pub history: SharedHistory,
    pub origins: RoleOrigins,
}

impl RoleMatches {
    /// `session` belongs to the target, whose logins are `current`.
    pub async fn find_matches(agent: &Agent, session: &Client, current: &Logins, call: &ReplaceLogins) -> Result<Self> {
        let expected = &call.logins;
        let current_roles: HashMap<_, _> =
            current.roles.iter().map(|role| (role.oid, (&role.name, &role.settings, &role.origin))).collect();
        let is_unchanged =
            |role: &Role| current_roles.get(&role.oid) == Some(&(&role.name, &role.settings, &role.origin));
        // The usual restore reads no counters: its branch descends from the source, and has all of its roles.
        let needs_history =
            |source: &LoginSource| source.shared_end.0 != source.branch || !expected.roles.iter().all(is_unchanged);
        let (history, origins) = match call.source.filter(needs_history) {
            Some(source) => {
                let counters = &mut ForkCounters::new(agent);
                let head_lsn = agent.get_primary(call.branch).await?.writer.get_committed_position().lsn;
                let history =
                    SharedHistory::fetch(counters, (session, current), (call.branch, head_lsn), source.shared_end)
                        .await?;
                let (source, target) = ((source.branch, expected), (call.branch, current));
                let origins = RoleOrigins::find_origins(counters, source, target, &history).await?;
                (history, origins)
            }
            None => (SharedHistory::COMPLETE, RoleOrigins::default()),
        };
        let is_shared = |oid: &u32| history.is_shared(*oid) && current_roles.contains_key(oid);
        let mut target_oids = origins.matches.clone();
        target_oids.extend(expected.roles.iter().map(|role| role.oid).filter(is_shared).map(|oid| (oid, oid)));
        Ok(Self { target_oids, history, origins })
    }

    /// Returns the names that an unmatched role has on each branch. The source has either dropped or renamed the target's
    /// role, or both have created one for the same purpose. Only a role that the source has certainly had is not ambiguous.
    pub fn list_ambiguous_names(&self, current: &Logins, expected: &Logins) -> Vec<CatalogText> {
        let new_roles = expected.roles.iter().filter(|role| !self.target_oids.contains_key(&role.oid));
        let new_names: HashSet<_> = new_roles.map(|role| &role.name).collect();
        let matched_oids: HashSet<_> = self.target_oids.values().collect();
        let is_ambiguous = |role: &&Role| {
            new_names.contains(&role.name)
                && !matched_oids.contains(&role.oid)
                && !self.history.is_inherited_by_target(role.oid)
        };
        current.roles.iter().filter(is_ambiguous).map(|role| role.name.clone()).collect()
    }
}
