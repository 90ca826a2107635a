//! Keys and segments of PostgreSQL's SLRUs: transaction status, multixacts and commit timestamps.

use branchline_postgres_format::Slru;
use branchline_types::{Key, KeyKind};
use serde::{Deserialize, Serialize};

pub const SLRU_KEY_KIND: KeyKind = KeyKind(2);
pub const SLRU_SEGMENT_PAGES: u32 = 32;

/// The numbering is part of the stored format.
pub fn get_slru_key(slru: Slru, page_number: u32) -> Key {
    let relation = match slru {
        Slru::Xact => 0,
        Slru::MultixactOffsets => 1,
        Slru::MultixactMembers => 2,
        Slru::CommitTimestamps => 3,
    };
    Key { kind: SLRU_KEY_KIND, tablespace: 0, database: 0, relation, fork: 0, block: page_number }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlruSegment {
    pub slru: Slru,
    pub number: u32,
    pub page_count: u32,
}

impl SlruSegment {
    /// Returns the path relative to the data directory.
    pub fn format_path(&self) -> String {
        format!("{}/{:04X}", self.slru.get_directory(), self.number)
    }
}

/// Returns the SLRU and segment number of a path relative to the data directory.
pub fn parse_slru_path(path: &str) -> Option<(Slru, u32)> {
    let (directory, name) = path.rsplit_once('/')?;
    let slru = Slru::ALL.into_iter().find(|slru| slru.get_directory() == directory)?;
    let number = u32::from_str_radix(name, 16).ok()?;
    (number <= u32::MAX / SLRU_SEGMENT_PAGES).then_some((slru, number))
}
