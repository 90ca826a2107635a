//! The transactional logical message in which a reversal lists its rows. It commits with them, so it is exact after any crash.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::{Deserialize, Serialize};

use crate::chains::Location;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Marker {
    pub job: String,
    /// Includes each named transaction that wrote one of the rows.
    pub xids: Vec<u64>,
    pub rows: Vec<MarkedRow>,
}

impl Marker {
    /// Output plugins pass the content on as text, so it is ASCII.
    pub fn encode_content(&self) -> String {
        BASE64_STANDARD.encode(postcard::to_stdvec(self).expect("a marker serializes"))
    }

    pub fn decode_content(content: &[u8]) -> Option<Self> {
        postcard::from_bytes(&BASE64_STANDARD.decode(content).ok()?).ok()
    }
}

/// The reverted part of a chain. `last_xid` and `last_location` identify its last write.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MarkedRow {
    pub first_xid: u64,
    pub last_xid: u64,
    pub last_location: Location,
    pub is_merged: bool,
}
