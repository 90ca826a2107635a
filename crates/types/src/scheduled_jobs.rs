//! The switch of a branch's scheduled jobs, which are the background workers of extensions and their local connections.

use serde::{Deserialize, Serialize};

/// Jobs are paused by default. Of two values for one branch, the greater is the later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ScheduledJobs {
    /// The number of changes of `is_enabled`.
    pub version: u64,
    pub is_enabled: bool,
}

impl ScheduledJobs {
    pub const ENABLED: Self = Self { version: 1, is_enabled: true };

    pub fn set_enabled(&mut self, is_enabled: bool) {
        *self = Self { version: self.version + u64::from(self.is_enabled != is_enabled), is_enabled };
    }
}
