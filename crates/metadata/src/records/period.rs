//! Periods of etcd's history. A process writes only in a period that began after it connected to etcd.
//!
//! An etcd that has gone back in time repeats revisions once a node without evidence uses it. That node closes
//! the old period too early, which every node that saw a later revision can tell. The keys are below `LAST_CHANGE_KEY`,
//! so a watch of that key sees them in order.

use serde::{Deserialize, Serialize};

use crate::{Revision, Versioned, define_record};

/// A position that is more periods old than this is checked only by its revision.
const CLOSED_PERIOD_COUNT: u64 = 4096;

/// The current period. Running nodes require its exact bytes. Release 204a753 had the fields in the other order, which
/// fences its processes from the first start of a later one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeriodRecord {
    pub nonce: u64,
    pub number: u64,
}
define_record!(PeriodRecord, "last-change/period", (), |_period| ());

impl PeriodRecord {
    pub fn generate_successor(&self) -> Self {
        Self { number: self.number + 1, nonce: rand::random() }
    }

    pub fn get_closed_key(&self) -> u64 {
        self.number % CLOSED_PERIOD_COUNT
    }
}

/// Written once, by the transaction that begins the next period.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClosedPeriodRecord {
    pub period: PeriodRecord,
    /// `None` stands for the revision before this record's, which `etcdutl snapshot restore --bump-revision` can raise.
    pub last_revision: Option<Revision>,
}
define_record!(ClosedPeriodRecord, "last-change/closed-periods", u64, |closed| closed.period.get_closed_key());

/// A revision that `LAST_CHANGE_KEY` has had, and the period at that revision.
#[derive(Clone, Copy, Debug, Default)]
pub struct HistoryPosition {
    pub period: PeriodRecord,
    pub revision: Revision,
}

impl HistoryPosition {
    /// Tells whether an etcd that has reached `self.revision` did so in another history. `closed` is its record at
    /// `self.period.get_closed_key()`.
    pub fn has_diverged(&self, current: Option<PeriodRecord>, closed: Option<&Versioned<ClosedPeriodRecord>>) -> bool {
        let includes_position = |closed: &Versioned<ClosedPeriodRecord>| {
            closed.period.number > self.period.number
                || (closed.period == self.period
                    && self.revision <= closed.last_revision.unwrap_or(closed.revision - 1))
        };
        current != Some(self.period) && !closed.is_some_and(includes_position)
    }
}
