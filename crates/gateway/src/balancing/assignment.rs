//! Assigns one endpoint's sessions to servers. It performs no I/O.
//!
//! The invariant: a session is sent to the primary only while fewer than `max_fallback_count` others are assigned to it
//! or still have a backend there.

use std::time::Duration;

use branchline_rpc::calls::gateway::ServerAddress;
use branchline_types::BranchId;
use tokio::time::Instant;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(25);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// For each replica. All refused sessions at once would make the first replica that catches up lag again.
const MAX_RETURNING_COUNT: usize = 2;
/// A session keeps its backend on the primary for this long while others wait, which bounds the rate of logins there.
const FALLBACK_TIME_SLICE: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Server {
    /// Whichever server is the branch's primary.
    Primary(BranchId),
    Replica(ServerAddress),
}

#[derive(Debug, Default)]
pub struct Member {
    pub assignment: Option<Server>,
    /// Where the session has its backend.
    pub location: Option<Server>,
    /// When it got that backend.
    pub arrival_time: Option<Instant>,
    /// A move would end the session.
    pub is_pinned: bool,
    /// A replica would refuse its transactions. It stays on the primary, also after the endpoint has moved, and is no fallback.
    pub needs_primary: bool,
    /// The session can import the snapshot of another such session, at any gateway.
    pub shares_snapshots: bool,
    /// Since when a request or a login has waited for a backend.
    pub waiting_since: Option<Instant>,
    /// The waiting request may have crashed a replica.
    pub avoids_primary: bool,
    /// A replica has refused or failed the session, and none has accepted it since.
    pub was_refused: bool,
    /// Attempts that have timed out since the session last got a backend.
    pub timeout_count: u32,
    /// The session has begun to wait, or lost its assignment, since it last asked for one.
    pub has_new_need: bool,
    pub is_registered: bool,
}

/// A replica that has refused or failed a session gets one more at each `retry_time`, until a login succeeds.
#[derive(Clone, Copy, Debug)]
pub struct Suspension {
    retry_time: Instant,
    delay: Duration,
}

#[derive(Clone, Debug)]
pub struct ReplicaState {
    pub server: ServerAddress,
    /// It is neither retiring nor unreachable.
    pub accepts_sessions: bool,
    pub suspension: Option<Suspension>,
}

impl ReplicaState {
    pub fn record_failure(&mut self, now: Instant) {
        self.suspension.get_or_insert(Suspension { retry_time: now + MIN_RETRY_DELAY, delay: MIN_RETRY_DELAY });
    }

    fn is_available(&self, now: Instant) -> bool {
        self.accepts_sessions && self.suspension.is_none_or(|suspension| suspension.retry_time <= now)
    }
}

pub struct AssignmentPass<'a> {
    pub branch: BranchId,
    /// Equally loaded replicas are chosen in this order.
    pub replicas: &'a mut [ReplicaState],
    /// `None` if the primary needs no protection.
    pub max_fallback_count: Option<usize>,
    /// How many sessions may leave a server that still serves them.
    pub max_move_count: usize,
    pub now: Instant,
}

impl AssignmentPass<'_> {
    fn find_index(&self, server: Option<&Server>) -> Option<usize> {
        let Some(Server::Replica(address)) = server else { return None };
        self.replicas.iter().position(|replica| replica.server == *address)
    }

    /// Ends an assignment that is no longer valid, and keeps a pinned session where it is.
    pub fn validate_assignment(&self, member: &mut Member) {
        let is_primary = |server: &Server| *server == Server::Primary(self.branch);
        let is_running = |server: &&Server| is_primary(server) || self.find_index(Some(server)).is_some();
        if let Some(location) = member.location.as_ref().filter(|_| member.is_pinned).filter(is_running) {
            member.assignment = Some(location.clone());
            return;
        }
        if member.needs_primary {
            member.assignment = Some(Server::Primary(self.branch));
            return;
        }
        member.assignment.take_if(|server| match self.find_index(Some(server)) {
            Some(index) => !self.replicas[index].accepts_sessions,
            None => !is_primary(server) || member.avoids_primary,
        });
    }

    pub fn assign_members(&mut self, members: &mut [&mut Member]) {
        let mut loads = vec![0; self.replicas.len()];
        let mut returning_counts = loads.clone();
        for member in members.iter_mut() {
            self.validate_assignment(member);
            if let Some(index) = self.find_index(member.assignment.as_ref()) {
                loads[index] += 1;
                returning_counts[index] += usize::from(member.was_refused && member.location.is_none());
            }
        }
        members
            .sort_by_key(|member| (member.assignment.is_some(), member.waiting_since.is_none(), member.waiting_since));
        let mut members: Vec<_> =
            members.iter_mut().map(|member| &mut **member).filter(|member| !member.needs_primary).collect();
        let snapshot_server = self.find_snapshot_server(&members);
        let snapshot_index = self.find_index(snapshot_server.as_ref());
        let primary = Some(Server::Primary(self.branch));
        let mut free_count = self.count_free_fallbacks(&members);
        for member in &mut members {
            if member.shares_snapshots && snapshot_server == primary && !member.avoids_primary {
                // `assign_primary` withdraws this until the session waits for a backend.
                if member.assignment.is_none() && free_count > 0 {
                    (member.assignment, free_count) = (primary.clone(), free_count - 1);
                }
                if member.assignment == primary {
                    continue;
                }
            }
            self.assign_replica(member, snapshot_index, &mut loads, &mut returning_counts);
        }
        self.assign_primary(&mut members);
    }

    /// Returns the server of the latest session that can have exported a snapshot, if that server takes its workers.
    fn find_snapshot_server(&self, members: &[&mut Member]) -> Option<Server> {
        let accepts_sessions = |server: &Server| match self.find_index(Some(server)) {
            Some(index) => self.replicas[index].is_available(self.now),
            None => *server == Server::Primary(self.branch),
        };
        (members.iter())
            .filter(|member| member.shares_snapshots && member.location.as_ref().is_some_and(accepts_sessions))
            .max_by_key(|member| member.arrival_time)
            .and_then(|member| member.location.clone())
    }

    fn count_free_fallbacks(&self, members: &[&mut Member]) -> usize {
        let primary = Some(Server::Primary(self.branch));
        let used_count =
            members.iter().filter(|member| member.assignment == primary || member.location == primary).count();
        self.max_fallback_count.unwrap_or(usize::MAX).saturating_sub(used_count)
    }

    fn assign_replica(
        &mut self,
        member: &mut Member,
        snapshot_index: Option<usize>,
        loads: &mut [usize],
        returning_counts: &mut [usize],
    ) {
        let available_indexes = (0..loads.len()).filter(|index| self.replicas[*index].is_available(self.now));
        let index = match member.shares_snapshots {
            true => available_indexes
                .min_by_key(|index| (Some(*index) != snapshot_index, self.replicas[*index].server.compute)),
            false => available_indexes.min_by_key(|index| loads[*index]),
        };
        let Some(index) = index else { return };
        if member.was_refused && returning_counts[index] >= MAX_RETURNING_COUNT {
            return;
        }
        if member.assignment.is_some() {
            let current_index = self.find_index(member.assignment.as_ref());
            // A new replica must not take a worker from its leader.
            let is_balanced = current_index
                .is_some_and(|current_index| member.shares_snapshots || loads[current_index] <= loads[index] + 1);
            if is_balanced || member.is_pinned || member.assignment != member.location || self.max_move_count == 0 {
                return;
            }
            self.max_move_count -= 1;
            current_index.inspect(|current_index| loads[*current_index] -= 1);
        }
        loads[index] += 1;
        returning_counts[index] += usize::from(member.was_refused);
        let replica = &mut self.replicas[index];
        if let Some(suspension) = &mut replica.suspension {
            let delay = MAX_RETRY_DELAY.min(suspension.delay * 2);
            *suspension = Suspension { retry_time: self.now + delay, delay };
        }
        member.assignment = Some(Server::Replica(replica.server.clone()));
    }

    /// `members` has those that have waited the longest first.
    fn assign_primary(&self, members: &mut [&mut Member]) {
        let primary = Some(Server::Primary(self.branch));
        for member in members.iter_mut().filter(|member| member.assignment == primary && member.location != primary) {
            member.assignment.take_if(|_| member.waiting_since.is_none());
        }
        let mut free_count = self.count_free_fallbacks(members);
        let mut has_queue = false;
        for member in members.iter_mut().filter(|member| member.assignment.is_none() && member.location != primary) {
            if !member.avoids_primary && (member.waiting_since.is_some() || self.max_fallback_count.is_none()) {
                has_queue |= free_count == 0;
                member.assignment = primary.clone().filter(|_| free_count > 0);
                free_count = free_count.saturating_sub(1);
            }
        }
        for member in members.iter_mut().filter(|member| member.location == primary && !member.is_pinned) {
            if !matches!(member.assignment, Some(Server::Replica(_))) {
                // A session in mid-move cannot close its backend, so it must be able to return to it.
                let has_expired = member.waiting_since.is_none()
                    && member.arrival_time.is_none_or(|time| time + FALLBACK_TIME_SLICE <= self.now);
                member.assignment = primary.clone().filter(|_| !(has_queue && has_expired));
            }
        }
    }
}
