//! Detects long transactions that keep starting because nothing distinguishes them from short ones, as in a shared pool.
//! It performs no I/O.
//!
//! A *generation* ends when all transactions that were open at its start have ended. So a drain that has seen one end does
//! not wait for a single transaction that never will.

use std::time::Duration;

use branchline_rpc::calls::gateway::MAX_PREDICTABLE_DURATION;

/// A drain first waits for a time at which no long transaction happens to be open, because holding the suspects can stop a
/// whole pool. The hold begins early enough to end within this time, and within five sixths of the timeout.
const TARGET_DRAIN_TIME: Duration = Duration::from_secs(50);
/// After this many generations, such a time is unlikely to come.
const MAX_GENERATION_COUNT: u32 = 10;

#[derive(Default)]
pub struct Generations {
    start_time: Duration,
    max_age: Duration,
    /// The value of `max_age` when the last generation ended.
    max_duration: Duration,
    must_hold_suspects: bool,
}

impl Generations {
    /// `deadline` is the drain's. With `has_queues`, long transactions can end without a hold once the queues are shorter.
    pub fn record_oldest_age(&mut self, oldest_age: Duration, has_queues: bool, deadline: Duration, now: Duration) {
        if oldest_age < now - self.start_time {
            self.start_time = now;
            self.max_duration = self.max_age;
        }
        self.max_age = self.max_age.max(oldest_age);
        let latest_start_time = TARGET_DRAIN_TIME.min(deadline / 6 * 5).saturating_sub(self.max_duration * 3 / 2);
        self.must_hold_suspects = self.has_long_transactions()
            && (now >= latest_start_time || (!has_queues && now >= self.max_duration * MAX_GENERATION_COUNT))
            && oldest_age <= self.max_duration * 2;
    }

    pub fn has_long_transactions(&self) -> bool {
        self.max_duration > MAX_PREDICTABLE_DURATION
    }

    pub fn must_hold_suspects(&self) -> bool {
        self.must_hold_suspects
    }
}
