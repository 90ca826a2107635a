//! Runs the policy against a model of one gateway and its closed-loop clients, in steps of a millisecond.

use std::ops::Range;
use std::time::Duration;

use branchline_rpc::calls::gateway::{HoldLimits, SwapReport};
use rand::prelude::*;

use super::policy::{Action, DrainPolicy};
use crate::switchover::locks::LockWaits;

const ONE_WAY_DELAY_MS: u64 = 2;
const READINESS_CHECK_MS: u64 = 20;
const ROW_LOCK_MS: u64 = 4;
const WARM_UP_MS: u64 = 20_000;
const TIMEOUT: Duration = Duration::from_secs(60);
const SEEDS: Range<u64> = 0..10;

#[derive(Clone)]
struct Client {
    predicted_ms: u64,
    /// Each transaction's duration is from a random one of these ranges.
    durations_ms: Vec<Range<u64>>,
    open_transaction: Option<Range<u64>>,
}

impl Client {
    /// Returns what a gateway would predict if it held suspects.
    fn predict_suspect_ms(&self) -> Option<u64> {
        self.durations_ms.iter().map(|range| range.end * 2).max().filter(|duration_ms| *duration_ms > 1000)
    }
}

fn create_clients(count: usize, predicted_ms: u64, durations_ms: Range<u64>) -> Vec<Client> {
    vec![Client { predicted_ms, durations_ms: vec![durations_ms], open_transaction: None }; count]
}

struct Model {
    clients: Vec<Client>,
    random: StdRng,
    now_ms: u64,
    switch_time_ms: u64,
    limits: HoldLimits,
    /// The durations of the periods in which the first client was held.
    holds_ms: Vec<u64>,
    /// When the last waiter of each hot row will commit. With such rows, each transaction ends by locking a random one.
    unlock_times_ms: Vec<u64>,
    commit_times_ms: Vec<u64>,
}

impl Model {
    fn advance_clock(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now_ms += 1;
            let max_duration = Duration::from_millis(self.switch_time_ms.saturating_sub(self.now_ms));
            let mut open_count = self.count_open_transactions();
            let max_open_count = self.clients.len() as f64 * self.limits.open_fraction.unwrap_or(1.0);
            for client in &mut self.clients {
                if client
                    .open_transaction
                    .take_if(|open| open.end <= self.now_ms || self.limits.must_roll_back)
                    .is_some()
                {
                    self.commit_times_ms.push(self.now_ms);
                    open_count -= 1;
                }
                if client.open_transaction.is_some() {
                    continue;
                }
                let is_short_enough = match client.predict_suspect_ms().filter(|_| self.limits.must_hold_suspects) {
                    Some(duration_ms) => Duration::from_millis(duration_ms) < max_duration,
                    None => {
                        Duration::from_millis(client.predicted_ms) < max_duration.max(self.limits.min_held_duration)
                    }
                };
                if is_short_enough && (open_count as f64) < max_open_count {
                    let durations_ms = client.durations_ms.choose(&mut self.random).unwrap().clone();
                    let mut end_ms = self.now_ms + self.random.random_range(durations_ms);
                    if let Some(unlock_time_ms) = self.unlock_times_ms.choose_mut(&mut self.random) {
                        end_ms = end_ms.max(*unlock_time_ms) + ROW_LOCK_MS;
                        *unlock_time_ms = end_ms;
                    }
                    client.open_transaction = Some(self.now_ms..end_ms);
                    open_count += 1;
                }
            }
            match (&self.clients[0].open_transaction, self.holds_ms.last_mut().unwrap()) {
                (None, hold_ms) => *hold_ms += 1,
                (Some(_), 1..) => self.holds_ms.push(0),
                (Some(_), 0) => {}
            }
        }
    }

    fn count_open_transactions(&self) -> usize {
        self.clients.iter().filter(|client| client.open_transaction.is_some()).count()
    }

    fn sample_lock_waits(&self) -> LockWaits {
        let waiter_count = if self.unlock_times_ms.is_empty() { 0 } else { self.count_open_transactions() / 2 };
        LockWaits { waiter_count, running_count: self.unlock_times_ms.len() * 2, ..Default::default() }
    }

    fn is_admitting(&self) -> bool {
        self.now_ms < self.switch_time_ms || !self.limits.min_held_duration.is_zero()
    }

    fn build_report(&self) -> SwapReport {
        let is_admitting = self.is_admitting();
        let mut report =
            SwapReport { is_admitting, completed_count: self.commit_times_ms.len() as u64, ..Default::default() };
        for client in &self.clients {
            if let Some(open) = &client.open_transaction {
                report.suspect_count +=
                    usize::from(self.limits.must_hold_suspects && client.predict_suspect_ms().is_some());
                report.add_blocker(
                    Duration::from_millis(self.now_ms - open.start),
                    Duration::from_millis(client.predicted_ms),
                );
            }
        }
        let mut start_times_ms: Vec<_> =
            self.clients.iter().flat_map(|client| &client.open_transaction).map(|open| open.start).collect();
        start_times_ms.sort_unstable();
        let start_ms = start_times_ms.get(start_times_ms.len() / 4).unwrap_or(&self.now_ms);
        SwapReport { upper_quartile_age: Duration::from_millis(self.now_ms - start_ms), ..report }
    }
}

/// Returns the last action, and the holds of the first client.
fn run_drain(clients: &[Vec<Client>], is_forced: bool, seed: u64) -> (Action, Vec<u64>) {
    let (action, model) = run_model(clients, 0, is_forced, seed);
    (action, model.holds_ms)
}

fn run_model(clients: &[Vec<Client>], hot_row_count: usize, is_forced: bool, seed: u64) -> (Action, Model) {
    let mut model = Model {
        clients: clients.concat(),
        random: StdRng::seed_from_u64(seed),
        now_ms: 0,
        switch_time_ms: 0,
        limits: HoldLimits { min_held_duration: Duration::MAX, ..Default::default() },
        holds_ms: vec![0],
        unlock_times_ms: vec![0; hot_row_count],
        commit_times_ms: Vec::new(),
    };
    model.advance_clock(WARM_UP_MS);
    let (mut policy, mut action) = DrainPolicy::start(TIMEOUT, is_forced, model.sample_lock_waits());
    loop {
        action = match action {
            Action::Hold { limits, timeout } => {
                model.advance_clock(ONE_WAY_DELAY_MS);
                model.limits = limits;
                model.switch_time_ms = model.now_ms + limits.switch_delay.as_millis() as u64;
                for _ in 0..timeout.as_millis() {
                    model.advance_clock((model.is_admitting() || model.count_open_transactions() > 0).into());
                }
                let report = model.build_report();
                model.advance_clock(ONE_WAY_DELAY_MS);
                policy.handle_report(&report, Duration::from_millis(model.now_ms - WARM_UP_MS))
            }
            Action::CheckReadiness => {
                model.advance_clock(READINESS_CHECK_MS);
                policy.handle_readiness(model.sample_lock_waits(), Duration::from_millis(model.now_ms - WARM_UP_MS))
            }
            Action::Switch | Action::GiveUp => return (action, model),
        };
    }
}

#[test]
fn short_transactions_run_until_the_switch_beside_predictable_long_ones() {
    let short_clients = create_clients(20, 5, 4..6);
    for other_clients in [
        create_clients(100, 160, 150..162),
        create_clients(10, 8000, 1000..10_000),
        [create_clients(10, 8000, 1000..10_000), create_clients(100, 1900, 1000..2000)].concat(),
    ] {
        for seed in SEEDS {
            let (action, holds_ms) = run_drain(&[short_clients.clone(), other_clients.clone()], false, seed);
            assert!(
                action == Action::Switch && holds_ms.iter().sum::<u64>() <= 20,
                "seed {seed}: {action:?}, {holds_ms:?}"
            );
        }
    }
}

#[test]
fn medium_transactions_are_held_once_and_only_for_their_own_duration() {
    for seed in SEEDS {
        let clients = [create_clients(100, 1900, 1000..2000), create_clients(10, 8000, 1000..10_000)];
        let (action, holds_ms) = run_drain(&clients, false, seed);
        assert!(action == Action::Switch && matches!(holds_ms[..], [..2100]), "seed {seed}: {action:?}, {holds_ms:?}");
    }
}

#[test]
fn unpredictable_transactions_cause_at_most_one_long_hold() {
    for long_durations_ms in [40..200, 1000..10_000] {
        let mut pool = create_clients(50, 5, long_durations_ms);
        pool.iter_mut().for_each(|client| client.durations_ms.extend(std::iter::repeat_n(4..6, 30)));
        for seed in SEEDS {
            let (action, holds_ms) = run_drain(&[create_clients(1, 5, 4..6), pool.clone()], false, seed);
            let long_hold_count = holds_ms.iter().filter(|&&hold_ms| hold_ms > 250).count();
            assert!(action == Action::Switch && long_hold_count <= 1, "seed {seed}: {action:?}, {holds_ms:?}");
        }
    }
}

#[test]
fn pool_with_long_transactions_is_held_once_and_other_clients_are_not() {
    for long_durations_ms in [600..1500, 1000..10_000, 10_000..25_000] {
        let mut pool = create_clients(12, 5, long_durations_ms);
        pool.iter_mut().for_each(|client| client.durations_ms.extend(std::iter::repeat_n(4..6, 30)));
        let short_clients = create_clients(1, 5, 4..6);
        for seed in SEEDS {
            let (action, holds_ms) = run_drain(&[short_clients.clone(), pool.clone()], false, seed);
            assert!(
                action == Action::Switch && holds_ms.iter().sum::<u64>() <= 20,
                "seed {seed}: {action:?}, {holds_ms:?}"
            );
            assert_eq!(run_drain(&[pool.clone(), short_clients.clone()], false, seed).1.len(), 1, "seed {seed}");
        }
    }
}

#[test]
fn lock_queues_keep_their_rate_until_the_switch() {
    for (hot_row_count, client_count, min_percent) in [(1, 64, 97), (10, 200, 83)] {
        for seed in SEEDS {
            let (action, model) = run_model(&[create_clients(client_count, 300, 2..3)], hot_row_count, false, seed);
            let count_before = |time_ms| model.commit_times_ms.partition_point(|commit_ms| *commit_ms < time_ms);
            let counts = (WARM_UP_MS..=model.now_ms).map(|end_ms| count_before(end_ms) - count_before(end_ms - 1000));
            let worst_percent = counts.min().unwrap() * WARM_UP_MS as usize / 10 / count_before(WARM_UP_MS);
            println!(
                "hot_row_count={hot_row_count}: worst_percent={worst_percent}, drain_ms={}",
                model.now_ms - WARM_UP_MS
            );
            assert!(action == Action::Switch && worst_percent >= min_percent, "seed {seed}: {action:?}");
        }
    }
}

#[test]
fn transaction_that_outlasts_the_timeout_holds_no_other() {
    let clients = [create_clients(20, 5, 4..6), create_clients(1, 0, 900_000..900_001)];
    assert_eq!(run_drain(&clients, false, 0), (Action::GiveUp, vec![0]));
    assert!(matches!(run_drain(&clients, true, 0), (Action::Switch, holds_ms) if holds_ms.len() == 1));
}
