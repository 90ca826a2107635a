//! The LSNs of a branch that must stay readable.

use branchline_types::Lsn;
use serde::{Deserialize, Serialize};

/// Retains every LSN from `horizon`, and each pin. The set of retained LSNs only shrinks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Retention {
    pub horizon: Lsn,
    /// Ascending, and all below `horizon`.
    pins: Vec<Lsn>,
}

impl Retention {
    /// Returns the first retained LSN at or after `lsn`, which is the first read that can see a change at `lsn`.
    pub fn find_next_retained_lsn(&self, lsn: Lsn) -> Lsn {
        if lsn >= self.horizon {
            return lsn;
        }
        self.pins.get(self.pins.partition_point(|&pin| pin < lsn)).copied().unwrap_or(self.horizon)
    }

    pub fn is_retained(&self, lsn: Lsn) -> bool {
        self.find_next_retained_lsn(lsn) == lsn
    }

    /// Counts the pins strictly between the two LSNs.
    pub fn count_pins_between(&self, start_lsn: Lsn, end_lsn: Lsn) -> usize {
        self.pins.iter().filter(|&&pin| start_lsn < pin && pin < end_lsn).count()
    }

    /// `pins` must include every pin below `horizon`. It says nothing about later LSNs, so a delayed call with an
    /// older horizon releases no pin that was created since.
    pub fn advance_horizon(&mut self, horizon: Lsn, pins: &[Lsn]) {
        let listed_pins = pins.iter().filter(|&&pin| pin < horizon && self.is_retained(pin));
        let mut pins: Vec<_> = listed_pins.chain(self.pins.iter().filter(|&&pin| pin >= horizon)).copied().collect();
        pins.sort_unstable();
        pins.dedup();
        *self = Self { horizon: horizon.max(self.horizon), pins };
    }

    /// Retains everything from `lsn` again, because the changes after it are about to be ingested anew.
    pub fn lower_horizon(&mut self, lsn: Lsn) {
        self.horizon = self.horizon.min(lsn);
        self.pins.retain(|&pin| pin < lsn);
    }
}
