//! The journal's size limit, and the time until appends fail.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use branchline_types::{Result, ResultExt};
use rustix::fs::StatVfs;
use tokio::time::{Instant, sleep};

use super::store::Store;
use crate::run_blocking;

/// Four hours of 12,000 transactions per second.
const MAX_DEFAULT_JOURNAL_BYTES: u64 = 256 << 30;
const MAX_REPORTED_SECONDS: i64 = 7 * 86_400;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// It spans several rounds of archiving, in which a healthy journal does not grow.
const MAX_SAMPLE_COUNT: usize = 120;

pub fn measure_file_system(directory: &Path) -> Result<StatVfs> {
    rustix::fs::statvfs(directory).map_err(std::io::Error::from).add_context(|| directory.display())
}

pub fn compute_default_limit(directory: &Path) -> Result<u64> {
    let file_system = measure_file_system(directory)?;
    Ok(MAX_DEFAULT_JOURNAL_BYTES.min(file_system.f_blocks * file_system.f_frsize / 2))
}

/// Recent sizes of the journal, oldest first.
#[derive(Default)]
struct SizeHistory(VecDeque<(Instant, u64)>);

impl SizeHistory {
    /// Adds a sample, and returns the seconds in which the journal fills `free_bytes`, or infinity if it does not grow.
    fn estimate_remaining_seconds(&mut self, time: Instant, used_bytes: u64, free_bytes: u64) -> f64 {
        self.0.push_back((time, used_bytes));
        self.0.drain(..self.0.len().saturating_sub(MAX_SAMPLE_COUNT));
        let (start_time, start_bytes) = self.0[0];
        match used_bytes.saturating_sub(start_bytes) {
            _ if free_bytes == 0 => 0.0,
            0 => f64::INFINITY,
            growth_bytes => (time - start_time).as_secs_f64() * free_bytes as f64 / growth_bytes as f64,
        }
    }
}

pub async fn report_remaining_time(store: &Arc<Store>) -> Infallible {
    let mut history = SizeHistory::default();
    loop {
        let owner = store.clone();
        let free_bytes = run_blocking(move || owner.journal.measure_free_bytes()).await.unwrap_or(0);
        let used_bytes = store.journal.get_used_bytes();
        let seconds = history.estimate_remaining_seconds(Instant::now(), used_bytes, free_bytes);
        store.metrics.journal_remaining_seconds.set(MAX_REPORTED_SECONDS.min(seconds as i64));
        sleep(SAMPLE_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remaining_time_follows_the_recent_growth() {
        let (mut history, start_time) = (SizeHistory::default(), Instant::now());
        let estimates = Vec::from_iter((0..900).map(|second| {
            let used_bytes = 10 * (second.clamp(300, 600) - 300);
            history.estimate_remaining_seconds(start_time + Duration::from_secs(second), used_bytes, 8000 - used_bytes)
        }));
        assert_eq!([estimates[300], estimates[600], estimates[899]], [f64::INFINITY, 500.0, f64::INFINITY]);
        assert_eq!(history.estimate_remaining_seconds(start_time + Duration::from_secs(900), 3000, 0), 0.0);
    }
}
