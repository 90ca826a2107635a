//! The runs of one branch in one shard. The object is one section in the postcard encoding. Its size depends on the
//! number of runs and pins, and not on the number of layers.

use branchline_types::Lsn;
use serde::{Deserialize, Serialize};

use super::object_name::ObjectName;
use crate::retention::Retention;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RunDescriptor {
    pub directory: ObjectName,
    /// The run holds the changes in `(start_lsn, end_lsn]`. Both are record boundaries.
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
    /// 0 for a flushed run, and one more than its inputs for a compacted run.
    pub tier: u8,
    pub byte_count: u64,
    /// Sum of `Layer::superseded_bytes`.
    pub superseded_bytes: u64,
    /// The number of pins inside the run, if it was written while entirely below the horizon.
    pub cleaned_pin_count: Option<usize>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// The runs hold every change up to this record boundary.
    pub durable_lsn: Lsn,
    pub retention: Retention,
    /// Oldest first, with disjoint LSN ranges.
    pub runs: Vec<RunDescriptor>,
}
