//! Positions in a branch's log.

use std::fmt::{self, Display};
use std::ops::{Add, AddAssign, Sub};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{BranchId, Error, Timestamp, serialize_as_text};

/// A byte offset in PostgreSQL's WAL.
///
/// A change takes effect at the **end** LSN of its record (PostgreSQL's `EndRecPtr`). The state "at" an LSN includes
/// exactly the records that end at or before it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Lsn(pub u64);

impl Lsn {
    pub const ZERO: Self = Self(0);
    pub const MAX: Self = Self(u64::MAX);
}

impl Add<u64> for Lsn {
    type Output = Self;

    fn add(self, byte_count: u64) -> Self {
        Self(self.0 + byte_count)
    }
}

impl AddAssign<u64> for Lsn {
    fn add_assign(&mut self, byte_count: u64) {
        self.0 += byte_count;
    }
}

impl Sub for Lsn {
    type Output = u64;

    fn sub(self, earlier: Self) -> u64 {
        self.0.checked_sub(earlier.0).unwrap_or_else(|| panic!("LSN {earlier} is after {self}"))
    }
}

impl Display for Lsn {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

impl fmt::Debug for Lsn {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Display::fmt(self, formatter)
    }
}

impl FromStr for Lsn {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse_half = |half| u32::from_str_radix(half, 16).ok().map(u64::from);
        text.split_once('/')
            .and_then(|(high, low)| Some(Self(parse_half(high)? << 32 | parse_half(low)?)))
            .ok_or_else(|| Error::invalid_input(format!("{text:?} is not an LSN such as 16/B374D848")))
    }
}

serialize_as_text!(Lsn, u64);

/// A record boundary, with everything that is needed to continue the log from it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    /// End of the last record (`EndRecPtr`). On a page boundary, it is before the page header.
    pub lsn: Lsn,
    /// Start of the last record, which is the next record's `xl_prev`.
    pub last_record_lsn: Lsn,
    /// Running maximum of the commit stamps, abort stamps and time floors up to `lsn`.
    pub commit_time: Timestamp,
}

/// The last position of an ancestor's log that a descendant includes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkPoint {
    pub branch: BranchId,
    pub position: LogPosition,
}
