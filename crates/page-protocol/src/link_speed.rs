//! Decides whether a connection's link is slower than compression (journal/page-server-data-path.md).
//!
//! A server writes each reply at once. So the time from its first byte to its last is the link's: a slow server delays
//! the first byte, and a slow client finds all of them buffered.

use std::time::Duration;

/// A smaller reply is too short to time, and compression would delay it on all but the slowest links.
pub(crate) const MIN_TIMED_PAGES: usize = 8;
/// The rate at which a server's thread reads and compresses pages.
const COMPRESSION_BYTES_PER_SECOND: u32 = 300_000_000;
/// Compression starts if more than a quarter of the replies are slow. Preemption makes some look slow, and a client
/// that waits for one server finds the others' replies buffered.
const SLOW_REPLY_SCORE: u8 = 3;
const MIN_SLOW_SCORE: u8 = 8;
const MAX_SCORE: u8 = 16;

#[derive(Default)]
pub(crate) struct LinkSpeed {
    score: u8,
}

impl LinkSpeed {
    pub fn record_reply(&mut self, byte_count: usize, transfer_time: Duration) {
        self.score = match transfer_time > Duration::from_secs(byte_count as u64) / COMPRESSION_BYTES_PER_SECOND {
            true => MAX_SCORE.min(self.score + SLOW_REPLY_SCORE),
            false => self.score.saturating_sub(1),
        };
    }

    pub fn is_slow(&self) -> bool {
        self.score >= MIN_SLOW_SCORE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn link_is_slow_only_while_many_replies_are() {
        let mut speed = LinkSpeed::default();
        for (slow_interval, expected) in [(10, false), (1, true), (3, true), (10, false)] {
            for index in 0..100 {
                speed.record_reply(1 << 20, Duration::from_millis(if index % slow_interval == 0 { 10 } else { 1 }));
                assert!(index < 30 || speed.is_slow() == expected, "slow_interval={slow_interval}, index={index}");
            }
        }
    }
}
