//! Decides whether a connection's link is slower than compression (journal/page-server-data-path.md).
//!
//! A server writes each reply at once. So the time from its first byte to its last is the link's: a slow server delays
//! the first byte, and a slow client finds all of them buffered.

use std::time::Duration;

/// A smaller reply is too short to time, and compression would delay it on all but the slowest links.
pub(crate) const MIN_TIMED_PAGES: usize = 8;
/// The rate at which a server's thread reads and compresses pages.
const COMPRESSION_BYTES_PER_SECOND: u32 = 300_000_000;
/// The sums describe about this many replies. A client that waits for one server finds the others' replies buffered, so
/// most replies can look fast on a slow link.
const AVERAGED_REPLY_COUNT: u32 = 16;

/// Sums in which earlier replies have less weight.
#[derive(Default)]
pub(crate) struct LinkSpeed {
    transfer_time: Duration,
    compression_time: Duration,
}

impl LinkSpeed {
    pub fn record_reply(&mut self, byte_count: usize, transfer_time: Duration) {
        let add_sample = |sum: &mut Duration, sample| *sum = *sum - *sum / AVERAGED_REPLY_COUNT + sample;
        add_sample(&mut self.transfer_time, transfer_time);
        add_sample(&mut self.compression_time, Duration::from_secs(byte_count as u64) / COMPRESSION_BYTES_PER_SECOND);
    }

    pub fn is_slow(&self) -> bool {
        self.transfer_time > self.compression_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn link_is_slow_while_the_mean_rate_of_recent_replies_is() {
        let mut speed = LinkSpeed::default();
        for (slow_interval, slow_millis, expected) in [(10, 10, false), (1, 10, true), (8, 80, true), (10, 10, false)] {
            for index in 0..100 {
                let transfer_millis = if index % slow_interval == 0 { slow_millis } else { 1 };
                speed.record_reply(1 << 20, Duration::from_millis(transfer_millis));
                assert!(index < 50 || speed.is_slow() == expected, "slow_interval={slow_interval}, index={index}");
            }
        }
    }
}
