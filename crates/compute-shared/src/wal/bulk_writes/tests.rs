use std::cell::Cell;
use std::collections::VecDeque;

use rand::prelude::*;
use zerocopy::FromZeros;

use super::*;
use crate::testing::{START_LSN, TestServer};

const STEPS_PER_SECOND: u64 = 1000;
const STEP_COUNT: u64 = 3000;
const MAX_ROW_BYTES: u64 = 16 << 10;

/// One bulk transaction and one client with short transactions, in steps of a millisecond.
#[derive(Debug)]
struct Simulation {
    seed: u64,
    log_bytes_per_second: u64,
    is_rate_limited: bool,
    commit_latency_steps: u64,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let is_rate_limited = random.random();
        let log_bytes_per_second = 1u64 << random.random_range(if is_rate_limited { 22..28 } else { 26..28 });
        Self { seed, log_bytes_per_second, is_rate_limited, commit_latency_steps: random.random_range(1..20) }
    }

    /// Returns the committed byte count, and the most bytes that a short commit found in the log's queue.
    fn run_steps(&self, has_short_commits: bool, has_delays: bool) -> (u64, u64) {
        let mut random = StdRng::seed_from_u64(self.seed);
        let contention = WalContention::new_zeroed();
        contention.max_bytes_per_second.store(self.log_bytes_per_second * u64::from(self.is_rate_limited), Relaxed);
        let step_bytes = self.log_bytes_per_second / STEPS_PER_SECOND;
        let mut batches = WalBatches::new(0);
        let [mut inserted_lsn, mut sent_lsn, mut awaited_lsn, mut short_commit_lsn] = [Lsn::ZERO; 4];
        let mut in_flight = VecDeque::from(vec![Lsn::ZERO; self.commit_latency_steps as usize]);
        let (mut wal_bytes, mut max_queued_bytes) = (0, 0);
        for time in (1..=STEP_COUNT).map(Duration::from_millis) {
            let committed_lsn = in_flight.pop_front().unwrap();
            if has_short_commits && short_commit_lsn <= committed_lsn {
                // The WAL below the threshold has no batches.
                if committed_lsn.0 > 2 * BULK_THRESHOLD_BYTES {
                    max_queued_bytes = max_queued_bytes.max(inserted_lsn - sent_lsn);
                }
                inserted_lsn += 200;
                short_commit_lsn = inserted_lsn;
                contention.record_short_commit(short_commit_lsn, time);
            }
            let offered_wal_bytes = wal_bytes + 4 * step_bytes;
            while wal_bytes < offered_wal_bytes && (awaited_lsn <= committed_lsn || !has_delays) {
                let row_bytes = random.random_range(50..MAX_ROW_BYTES);
                wal_bytes += row_bytes;
                inserted_lsn += row_bytes;
                let lsn = batches.finish_full_batch(&contention, wal_bytes, || (time, committed_lsn), || inserted_lsn);
                awaited_lsn = lsn.unwrap_or(Lsn::ZERO);
            }
            sent_lsn = inserted_lsn.min(sent_lsn + step_bytes);
            in_flight.push_back(sent_lsn);
        }
        (in_flight[0].0, max_queued_bytes)
    }
}

#[test]
fn short_commit_queues_behind_at_most_two_batches() {
    for simulation in (0..40).map(Simulation::new) {
        let batch_bytes = if simulation.is_rate_limited { simulation.log_bytes_per_second / 400 } else { 256 << 10 };
        let allowed_bytes = 2 * (batch_bytes + MIN_BATCH_BYTES + MAX_ROW_BYTES);
        let (committed_bytes, queued_bytes) = simulation.run_steps(true, true);
        assert!(queued_bytes <= allowed_bytes, "queued_bytes={queued_bytes} in {simulation:?}");
        assert!(committed_bytes > 4 * BULK_THRESHOLD_BYTES, "committed_bytes={committed_bytes} in {simulation:?}");
        assert!(simulation.run_steps(true, false).1 > allowed_bytes, "no overload in {simulation:?}");
    }
}

#[test]
fn bulk_transaction_without_other_commits_keeps_its_throughput() {
    for simulation in (0..40).map(Simulation::new) {
        let (actual_bytes, expected_bytes) =
            (simulation.run_steps(false, true).0, simulation.run_steps(false, false).0);
        assert_eq!(actual_bytes, expected_bytes, "{simulation:?}");
    }
}

/// Ends two batches under a rate limit, and returns the number of interrupt checks. `end_delay` runs at the third.
fn count_interrupt_checks(batch_bytes: u64, end_delay: impl Fn(&SharedServer) -> bool) -> u32 {
    let server = TestServer::start();
    server.set_wal_rate_limit(Some(4 << 20));
    let (mut batches, check_count) = (WalBatches::new(0), Cell::new(0));
    for wal_bytes in [batch_bytes, 2 * batch_bytes] {
        let is_interrupted = || check_count.replace(check_count.get() + 1) == 2 && end_delay(&server);
        batches.wait_before_write(&server, wal_bytes, || START_LSN + wal_bytes, is_interrupted);
    }
    check_count.get()
}

#[test]
fn delay_ends_at_an_interrupt_a_commit_a_closure_or_the_end_of_the_limit() {
    assert_eq!(count_interrupt_checks(BULK_THRESHOLD_BYTES, |_| true), 3);
    let events: [fn(&SharedServer); 3] = [
        |server| server.set_committed_lsn(START_LSN + BULK_THRESHOLD_BYTES),
        |server| server.close(),
        |server| server.set_wal_rate_limit(None),
    ];
    for apply_event in events {
        let end_delay = |server: &SharedServer| {
            apply_event(server);
            false
        };
        assert_eq!(count_interrupt_checks(BULK_THRESHOLD_BYTES, end_delay), 3);
    }
}

#[test]
fn short_transaction_is_never_delayed() {
    assert_eq!(count_interrupt_checks(BULK_THRESHOLD_BYTES / 2 - 1, |_| true), 0);
}
