//! Spreads an endpoint's sessions over its replicas, with a bounded fallback to the primary (journal/replica-routing.md).
//!
//! No answer depends on it: a replica itself refuses what it cannot answer freshly.

mod assignment;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use branchline_rpc::calls::gateway::ServerAddress;
use branchline_types::{BranchId, DatabaseId};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use self::assignment::{AssignmentPass, ReplicaState};
pub use self::assignment::{Member, Server};

/// Each move costs a login, so a new replica gets its share over several calls of `rebalance_pools`.
const MAX_MOVES_PER_PASS: usize = 4;

type EndpointKey = (DatabaseId, String);

/// A replica that accepts clients, according to the metadata.
#[derive(Clone, Serialize, Deserialize)]
pub struct RunningReplica {
    pub endpoint: String,
    pub server: ServerAddress,
    pub is_retiring: bool,
    /// Its host answers the controllers' probes.
    pub is_reachable: bool,
}

/// The servers among which an endpoint's sessions are assigned.
pub struct EndpointServers {
    pub branch: BranchId,
    pub replicas: Vec<RunningReplica>,
    pub max_fallback_count: Option<usize>,
}

#[derive(Default)]
struct Pool {
    members: Vec<Weak<Mutex<Member>>>,
    replicas: Vec<ReplicaState>,
    /// An assignment has changed since the sessions were last signalled.
    has_changed: bool,
}

impl Pool {
    fn start_pass(&mut self, servers: &EndpointServers, max_move_count: usize) -> AssignmentPass<'_> {
        let build_state = |replica: &RunningReplica| ReplicaState {
            server: replica.server.clone(),
            accepts_sessions: replica.is_reachable && !replica.is_retiring,
            suspension: self
                .replicas
                .iter()
                .find(|known| known.server == replica.server)
                .and_then(|known| known.suspension),
        };
        self.replicas = servers.replicas.iter().map(build_state).collect();
        // Other gateways, and short connections, would otherwise all prefer the same replica.
        self.replicas.shuffle(&mut rand::rng());
        let EndpointServers { branch, max_fallback_count, .. } = *servers;
        AssignmentPass { branch, replicas: &mut self.replicas, max_fallback_count, max_move_count, now: Instant::now() }
    }

    /// `caller` reads its assignment itself, so it needs no signal.
    fn assign_members(&mut self, servers: &EndpointServers, caller: Option<&Arc<Mutex<Member>>>) {
        self.members.retain(|member| member.strong_count() > 0);
        let members: Vec<_> = self.members.iter().filter_map(Weak::upgrade).collect();
        let mut guards: Vec<_> = members.iter().map(|member| member.lock()).collect();
        let previous: Vec<_> = guards.iter().map(|member| member.assignment.clone()).collect();
        let max_move_count = if caller.is_some() { 0 } else { MAX_MOVES_PER_PASS };
        let mut states: Vec<_> = guards.iter_mut().map(|member| &mut **member).collect();
        self.start_pass(servers, max_move_count).assign_members(&mut states);
        self.has_changed |= (0..members.len()).any(|index| {
            guards[index].assignment != previous[index]
                && caller.is_none_or(|caller| !Arc::ptr_eq(caller, &members[index]))
        });
    }
}

#[derive(Default)]
pub struct Balancer {
    /// It is locked before any member.
    pools: Mutex<HashMap<EndpointKey, Pool>>,
}

impl Balancer {
    /// Returns `None` if the session must wait, or needs no backend while no replica is available.
    pub fn find_assignment(
        &self,
        key: &EndpointKey,
        servers: &EndpointServers,
        member: &Arc<Mutex<Member>>,
    ) -> Option<Server> {
        let mut pools = self.pools.lock();
        let pool = pools.entry(key.clone()).or_default();
        let mut state = member.lock();
        let is_new = !std::mem::replace(&mut state.is_registered, true);
        if is_new {
            pool.members.push(Arc::downgrade(member));
        }
        let was_assigned = state.assignment.is_some();
        pool.start_pass(servers, 0).validate_assignment(&mut state);
        // Any other session without an assignment is in the queue, which the next periodic pass advances.
        let has_new_need = std::mem::take(&mut state.has_new_need) || is_new || was_assigned;
        if state.assignment.is_some() || !has_new_need {
            return state.assignment.clone();
        }
        drop(state);
        pool.assign_members(servers, Some(member));
        member.lock().assignment.clone()
    }

    /// Records whether `server` has just accepted a login, or has refused or failed a session.
    pub fn record_outcome(&self, key: &EndpointKey, server: &ServerAddress, is_success: bool) {
        let mut pools = self.pools.lock();
        let mut replicas = pools.get_mut(key).into_iter().flat_map(|pool| &mut pool.replicas);
        match replicas.find(|replica| replica.server == *server) {
            Some(replica) if is_success => replica.suspension = None,
            Some(replica) => replica.record_failure(Instant::now()),
            None => {}
        }
    }

    /// Returns the endpoints whose sessions must read their assignments again.
    pub fn rebalance_pools(&self, find_servers: impl Fn(&EndpointKey) -> Option<EndpointServers>) -> Vec<EndpointKey> {
        let mut changed_keys = Vec::new();
        self.pools.lock().retain(|key, pool| {
            match find_servers(key) {
                Some(servers) => pool.assign_members(&servers, None),
                None => pool.members.drain(..).filter_map(|member| member.upgrade()).for_each(|member| {
                    let mut member = member.lock();
                    (member.is_registered, member.assignment) = (false, None);
                }),
            }
            changed_keys.extend(std::mem::take(&mut pool.has_changed).then(|| key.clone()));
            !pool.members.is_empty()
        });
        changed_keys
    }
}
