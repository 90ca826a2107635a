//! Calls between the compute agents that run a database's `archive_command`.

use serde::{Deserialize, Serialize};

/// Tells whether the server that wrote an `ArchiverClaim` with this `owner` may be running its command.
#[derive(Debug, Serialize, Deserialize)]
pub struct HasArchiveAttempt {
    pub owner: u64,
}
crate::define_call!(HasArchiveAttempt => bool);
