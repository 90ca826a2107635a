//! Calls to the compute agents that run a database's `archive_command`.

use branchline_types::BranchId;
use serde::{Deserialize, Serialize};

/// Tells whether the server that wrote an `ArchiverClaim` with this `owner` may be running its command.
#[derive(Debug, Serialize, Deserialize)]
pub struct HasArchiveAttempt {
    pub owner: u64,
}
crate::define_call!(HasArchiveAttempt => bool);

/// Tells whether the server of `branch`, to which `writes` points, must be swapped before it archives. Its status then says so too.
#[derive(Debug, Serialize, Deserialize)]
pub struct CheckArchiveTimeline {
    pub branch: BranchId,
}
crate::define_call!(CheckArchiveTimeline => bool);

#[derive(Debug, Serialize, Deserialize)]
pub struct GetArchiverState {
    pub branch: BranchId,
}
crate::define_call!(GetArchiverState => ArchiverState);

#[derive(Debug, Serialize, Deserialize)]
pub enum ArchiverState {
    Running,
    /// The server started before `archive_mode` was turned on.
    NeedsSwap,
    /// A new server would have no archiver either.
    Disabled,
}
