//! Bounds the moves that overload can cause, for each branch and for the cluster. It performs no I/O.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use branchline_types::BranchId;
use rand::{Rng, RngExt};

use super::LossCause;

/// The longest delay after a branch's first move. It doubles with each further one, and jitter takes up to half of it.
const INITIAL_BACKOFF: Duration = Duration::from_secs(2);
const MAX_BACKOFF: Duration = Duration::from_secs(64);
/// A move has helped once the new server runs without a symptom this long after it.
const MIN_STABLE_DURATION: Duration = Duration::from_secs(5);
/// The budget is one move for each server, and an empty one refills in this time.
const REFILL_DURATION: Duration = Duration::from_secs(60);
const MIN_BUDGET: usize = 32;

#[derive(Clone, Copy, Default)]
pub struct FleetSize {
    pub production_count: usize,
    pub test_branch_count: usize,
}

struct Backoff {
    moved_at: Instant,
    max_delay: Duration,
    next_move_at: Instant,
}

#[derive(Default)]
pub struct MoveLimits {
    backoffs: HashMap<BranchId, Backoff>,
    fleet_size: FleetSize,
    used_budget: f64,
    refilled_at: Option<Instant>,
}

impl MoveLimits {
    fn get_budget(&self) -> f64 {
        MIN_BUDGET.max(self.fleet_size.production_count + self.fleet_size.test_branch_count) as f64
    }

    pub fn refill_budget(&mut self, fleet_size: FleetSize, now: Instant) {
        self.fleet_size = fleet_size;
        let elapsed = now - self.refilled_at.replace(now).unwrap_or(now);
        self.used_budget = (self.used_budget - self.get_budget() * elapsed.div_duration_f64(REFILL_DURATION)).max(0.0);
        self.backoffs.retain(|_, backoff| now < backoff.next_move_at + MAX_BACKOFF);
    }

    /// Call it for a server that runs on a stable host. A move that has helped returns to the budget.
    pub fn record_healthy_server(&mut self, branch: BranchId, now: Instant) {
        if self.backoffs.get(&branch).is_some_and(|backoff| now - backoff.moved_at >= MIN_STABLE_DURATION) {
            self.backoffs.remove(&branch);
            self.used_budget = (self.used_budget - 1.0).max(0.0);
        }
    }

    /// Test branches leave one move for each production server.
    pub fn allows_move(&self, branch: BranchId, is_test_branch: bool, cause: LossCause, now: Instant) -> bool {
        let reserved_count = if is_test_branch { self.fleet_size.production_count } else { 0 };
        let has_budget = self.used_budget + (reserved_count + 1) as f64 <= self.get_budget();
        let is_due = self.backoffs.get(&branch).is_none_or(|backoff| now >= backoff.next_move_at);
        cause.is_independent_of_load() || (has_budget && is_due)
    }

    pub fn record_move(&mut self, branch: BranchId, cause: LossCause, now: Instant, random: &mut impl Rng) {
        if cause.is_independent_of_load() {
            return;
        }
        self.used_budget += 1.0;
        let max_delay = self.backoffs.get(&branch).map_or(INITIAL_BACKOFF, |last| MAX_BACKOFF.min(last.max_delay * 2));
        let next_move_at = now + max_delay.mul_f64(random.random_range(0.5..=1.0));
        self.backoffs.insert(branch, Backoff { moved_at: now, max_delay, next_move_at });
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use branchline_types::DatabaseId;
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    fn try_move(limits: &mut MoveLimits, index: u32, is_test_branch: bool, now: Instant, random: &mut StdRng) -> bool {
        let branch = BranchId::new(DatabaseId(1), index.into());
        let is_allowed = limits.allows_move(branch, is_test_branch, LossCause::FailedStart, now);
        is_allowed.then(|| limits.record_move(branch, LossCause::FailedStart, now, random)).is_some()
    }

    #[test]
    fn server_that_fails_on_every_host_moves_less_and_less_often() {
        let list_move_seconds = |seed| {
            let (mut limits, mut random, start) = (MoveLimits::default(), StdRng::seed_from_u64(seed), Instant::now());
            let is_moved =
                |second: &u64| try_move(&mut limits, 1, false, start + Duration::from_secs(*second), &mut random);
            (0..300).filter(is_moved).collect::<Vec<_>>()
        };
        let schedules: HashSet<_> = (0..50).map(list_move_seconds).collect();
        assert!(schedules.len() > 40, "the jitter gave only {} schedules", schedules.len());
        for seconds in schedules {
            assert!(seconds.len() > 7, "{seconds:?}");
            for (pair, max_delay) in seconds.windows(2).zip([2, 4, 8, 16, 32, 64, 64]) {
                assert!((max_delay / 2..=max_delay).contains(&(pair[1] - pair[0])), "{seconds:?}");
            }
        }
    }

    #[test]
    fn test_branches_leave_the_budget_of_production_and_a_dead_host_needs_none() {
        let (mut limits, mut random, start) = (MoveLimits::default(), StdRng::seed_from_u64(0), Instant::now());
        let mut count_moves = |first_index: u32, is_test_branch, now| {
            limits.refill_budget(FleetSize { production_count: 40, test_branch_count: 20 }, now);
            let indexes = first_index..first_index + 100;
            indexes.filter(|index| try_move(&mut limits, *index, is_test_branch, now, &mut random)).count()
        };
        assert_eq!([count_moves(0, true, start), count_moves(100, false, start)], [20, 40]);
        let later = start + REFILL_DURATION / 4;
        assert_eq!([count_moves(200, true, later), count_moves(300, false, later)], [0, 15]);
        assert!(limits.allows_move(BranchId::new(DatabaseId(1), 300), true, LossCause::Disconnected, later));
    }
}
