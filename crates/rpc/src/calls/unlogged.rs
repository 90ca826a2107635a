//! The call with which a primary's agent copies unlogged relations to a swap's replacement.

use branchline_types::{BranchId, Lsn};
use serde::{Deserialize, Serialize};

use crate::define_call;

/// Orders the batches of a copy. Those of one round commute, and a replacement refuses those of an earlier round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CopyRound {
    /// Where the primary started. A later value voids the files of a primary that has crashed.
    pub source_start_lsn: Lsn,
    pub number: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct UnloggedFileChange {
    /// Relative to the data directory.
    pub path: String,
    /// `None` deletes the file.
    pub block_count: Option<u32>,
    pub changed_blocks: Vec<u32>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct StageUnloggedPages {
    pub branch: BranchId,
    /// The replacement's postmaster. A replacement that restarts has lost the earlier batches.
    pub pid: u32,
    pub round: CopyRound,
    /// Exceeds the LSN of every GiST page in `pages`.
    pub lsn_bound: Lsn,
    pub files: Vec<UnloggedFileChange>,
    /// The changed blocks of all `files` in order, as one Zstandard frame with a checksum, in Base64.
    pub pages: String,
}
define_call!(StageUnloggedPages => ());
