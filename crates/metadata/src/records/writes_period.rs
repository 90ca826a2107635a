//! Which branch the endpoint `writes` pointed to at each past time.

use branchline_types::{BranchId, DatabaseId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::define_record;

/// An immutable period that a move of `writes` has ended. After a database's last one, `writes` has had its current branch.
///
/// Every commit through `writes` has a commit time in a period of its branch. Cleanup deletes the periods that have left
/// the retention, but never the last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WritesPeriodRecord {
    pub database: DatabaseId,
    /// Increases with time.
    pub number: u64,
    /// Exclusive. It is the previous period's `end_time`.
    pub start_time: Timestamp,
    /// Inclusive.
    pub end_time: Timestamp,
    /// One branch, or the candidates for a period that a release before 0.2.0 did not record exactly.
    pub branches: Vec<BranchId>,
    /// The branch that `writes` left at `end_time`. Only a period from such a release can lack it.
    pub departed_branch: Option<BranchId>,
}
define_record!(WritesPeriodRecord, "writes-periods", (DatabaseId, u64), |period| (period.database, period.number));

impl WritesPeriodRecord {
    /// Returns the period of `branches` that follows `previous`. It is empty if `end_time` precedes its start.
    pub fn new(previous: Option<&Self>, branches: Vec<BranchId>, end_time: Timestamp) -> Self {
        let start_time = previous.map_or(Timestamp::default(), |previous| previous.end_time);
        Self {
            database: branches[0].get_database(),
            number: previous.map_or(0, |previous| previous.number + 1),
            start_time,
            end_time: end_time.max(start_time),
            branches,
            departed_branch: None,
        }
    }
}
