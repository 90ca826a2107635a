//! Runs the policy against a model of one gateway and its closed-loop clients, in steps of a millisecond.

use std::ops::Range;
use std::time::Duration;

use branchline_rpc::calls::gateway::{HoldLimits, SwapReport};
use rand::prelude::*;

use super::policy::{Action, DrainPolicy};

const ONE_WAY_DELAY_MS: u64 = 2;
const READINESS_CHECK_MS: u64 = 20;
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
}

impl Model {
    fn advance_clock(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now_ms += 1;
            let max_duration = Duration::from_millis(self.switch_time_ms.saturating_sub(self.now_ms));
            for client in &mut self.clients {
                client.open_transaction.take_if(|open| open.end <= self.now_ms || self.limits.must_roll_back);
                if Duration::from_millis(client.predicted_ms) < max_duration.max(self.limits.min_held_duration) {
                    client.open_transaction.get_or_insert_with(|| {
                        let durations_ms = client.durations_ms.choose(&mut self.random).unwrap().clone();
                        self.now_ms..self.now_ms + self.random.random_range(durations_ms)
                    });
                }
            }
            match (&self.clients[0].open_transaction, self.holds_ms.last_mut().unwrap()) {
                (None, hold_ms) => *hold_ms += 1,
                (Some(_), 1..) => self.holds_ms.push(0),
                (Some(_), 0) => {}
            }
        }
    }

    fn build_report(&self) -> SwapReport {
        let is_admitting = self.now_ms < self.switch_time_ms || !self.limits.min_held_duration.is_zero();
        let mut report = SwapReport { is_admitting, ..Default::default() };
        for client in &self.clients {
            if let Some(open) = &client.open_transaction {
                report.add_blocker(
                    Duration::from_millis(self.now_ms - open.start),
                    Duration::from_millis(client.predicted_ms),
                );
            }
        }
        report
    }
}

/// Returns the last action, and the holds of the first client.
fn run_drain(clients: &[Vec<Client>], is_forced: bool, seed: u64) -> (Action, Vec<u64>) {
    let (mut policy, mut action) = DrainPolicy::start(TIMEOUT, is_forced);
    let Action::Hold { limits, .. } = action else { panic!("the first action is {action:?}") };
    let random = StdRng::seed_from_u64(seed);
    let mut model =
        Model { clients: clients.concat(), random, now_ms: 0, switch_time_ms: 0, limits, holds_ms: vec![0] };
    model.advance_clock(WARM_UP_MS);
    loop {
        action = match action {
            Action::Hold { limits, timeout } => {
                model.advance_clock(ONE_WAY_DELAY_MS);
                model.limits = limits;
                model.switch_time_ms = model.now_ms + limits.switch_delay.as_millis() as u64;
                for _ in 0..timeout.as_millis() {
                    model.advance_clock((!model.build_report().is_drained()).into());
                }
                let report = model.build_report();
                model.advance_clock(ONE_WAY_DELAY_MS);
                policy.handle_report(&report, Duration::from_millis(model.now_ms - WARM_UP_MS))
            }
            Action::CheckReadiness => {
                model.advance_clock(READINESS_CHECK_MS);
                policy.handle_readiness(Duration::from_millis(model.now_ms - WARM_UP_MS))
            }
            Action::Switch | Action::GiveUp => return (action, model.holds_ms),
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
fn transaction_that_outlasts_the_timeout_holds_no_other() {
    let clients = [create_clients(20, 5, 4..6), create_clients(1, 0, 900_000..900_001)];
    assert_eq!(run_drain(&clients, false, 0), (Action::GiveUp, vec![0]));
    assert!(matches!(run_drain(&clients, true, 0), (Action::Switch, holds_ms) if holds_ms.len() == 1));
}
