//! The clocks of leases, timeouts and commit stamps.

use std::ops::Add;
use std::time::Duration;

use branchline_types::Timestamp;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Nanoseconds of one machine's `CLOCK_BOOTTIME`, which never steps and which counts suspended time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BootTime(pub u64);

impl BootTime {
    pub const ZERO: Self = Self(0);
    pub const MAX: Self = Self(u64::MAX);

    pub fn now() -> Self {
        let time = clock_gettime(ClockId::Boottime);
        Self(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
    }

    /// Returns the first multiple of `interval` after `self`.
    pub fn get_next_multiple(self, interval: Duration) -> Self {
        Self((self.0 + 1).next_multiple_of(interval.as_nanos() as u64))
    }

    /// Returns zero if `earlier` is after `self`.
    pub fn get_duration_since(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for BootTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)))
    }
}

/// Some machine's wall clock, as the time that it would show at the local `BootTime::ZERO`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WallClock(Timestamp);

impl WallClock {
    /// Reads the boot clock first, so that a pause between the readings never makes the wall clock seem behind.
    pub fn read_local() -> Self {
        let now = BootTime::now();
        Self::from_reading(Timestamp::now(), now)
    }

    pub fn from_reading(time: Timestamp, read_at: BootTime) -> Self {
        Self(time - Duration::from_nanos(read_at.0))
    }

    pub fn get_time(self, now: BootTime) -> Timestamp {
        self.0 + Duration::from_nanos(now.0)
    }

    /// Returns zero unless `self` is behind `other`.
    pub fn get_lag_behind(self, other: Self) -> Duration {
        other.0.get_duration_since(self.0)
    }
}
