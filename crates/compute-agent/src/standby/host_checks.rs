//! What a replacement's host must provide at the promotion. A failure there would restart the healthy old server.

use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use branchline_compute_shared::DiskReserve;
use branchline_log::{LogClient, MAX_CLOCK_SKEW};
use branchline_rpc::calls::swap_timeouts::CALL_TIMEOUT;
use branchline_types::{Error, Result, Timestamp};
use tokio::time::timeout;

use crate::directory::ServerDirectory;

/// The log servers' time, which they read between the two instants. It lets the pause check the clock without a round trip.
#[derive(Clone, Copy)]
pub struct ClockSample {
    cluster_time: Timestamp,
    request_time: Instant,
    reply_time: Instant,
}

impl ClockSample {
    pub async fn fetch_sample(log: &LogClient) -> Option<Self> {
        let request_time = Instant::now();
        let cluster_time = timeout(CALL_TIMEOUT, log.get_cluster_time()).await.ok()?.ok()?;
        Some(Self { cluster_time, request_time, reply_time: Instant::now() })
    }

    /// Returns `Refused` if the log's clock guard would fail this host's first commit.
    pub fn check_clock(self) -> Result<()> {
        let min_time = self.cluster_time + self.reply_time.elapsed();
        let local_time = Timestamp::now();
        let max_time = self.cluster_time + self.request_time.elapsed();
        let (skew, direction): (Duration, _) = (min_time.get_duration_since(local_time), "behind")
            .max((local_time.get_duration_since(max_time), "ahead of"));
        if skew <= MAX_CLOCK_SKEW {
            return Ok(());
        }
        Err(Error::refused(format!(
            "the clock of the replacement's host is {skew:.1?} {direction} the log servers' clocks; the limit is {MAX_CLOCK_SKEW:?}"
        )))
    }
}

pub fn check_free_space(directory: &ServerDirectory) -> Result<()> {
    match DiskReserve::Promotion.has_space(directory.open_socket_directory()?.as_fd(), 0) {
        Ok(false) => Err(Error::refused("the replacement's disk has no space for the files of a promotion")),
        result => Ok(result.map(drop).map_err(std::io::Error::from)?),
    }
}
