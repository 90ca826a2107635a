//! The transactional logical message in which a reversal lists its rows. It commits with them, so it is exact after any crash.

use serde::{Deserialize, Serialize};

use crate::chains::Location;

/// The content is a [`Marker`] in postcard's encoding. A new layout needs a new prefix.
pub const MARKER_PREFIX: &str = "branchline.revert.v1";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Marker {
    pub job: String,
    /// Includes each named transaction that wrote one of the rows.
    pub xids: Vec<u64>,
    pub rows: Vec<MarkedRow>,
}

/// The reverted part of a chain. `last_xid` and `last_location` identify its last write.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MarkedRow {
    pub first_xid: u64,
    pub last_xid: u64,
    pub last_location: Location,
    pub is_merged: bool,
}
