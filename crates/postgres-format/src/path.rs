//! Paths of database directories and relation files, relative to the data directory.

use std::fmt::{self, Display};

use branchline_types::{Fork, RelationFork, RelationId};
use serde::{Deserialize, Serialize};

use crate::{Oid, define_layout};

/// A fork is stored in files of 1 GB.
pub const BLOCKS_PER_SEGMENT_FILE: u32 = 131_072;
pub const DEFAULT_TABLESPACE: Oid = 1663;
pub const GLOBAL_TABLESPACE: Oid = 1664;

/// Contains the catalog version, which is the same in every 18.x release.
const TABLESPACE_VERSION_DIRECTORY: &str = "PG_18_202506291";
/// Indexed by fork number.
const FORK_SUFFIXES: [&str; 4] = ["", "_fsm", "_vm", "_init"];

/// Splits off a decimal number in the only form that PostgreSQL writes: positive and without leading zeros.
fn split_number(text: &[u8]) -> Option<(u32, &[u8])> {
    let (digits, rest) = text.split_at(text.iter().take_while(|byte| byte.is_ascii_digit()).count());
    let number = str::from_utf8(digits).ok()?.parse().ok()?;
    (digits[0] != b'0').then_some((number, rest))
}

/// The directory of one PostgreSQL database in one tablespace. Shared catalogs have database zero.
///
/// The packed form has the order in which WAL records store the two OIDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DatabaseDirectory {
    pub tablespace: Oid,
    pub database: Oid,
}
define_layout!(DatabaseDirectory, size = 8, { database @ 0, tablespace @ 4 });

impl DatabaseDirectory {
    pub const GLOBAL: Self = Self { tablespace: GLOBAL_TABLESPACE, database: 0 };

    pub fn parse(path: &[u8]) -> Option<Self> {
        Self::split_prefix(path).and_then(|(directory, rest)| rest.is_empty().then_some(directory))
    }

    fn split_prefix(path: &[u8]) -> Option<(Self, &[u8])> {
        if let Some(rest) = path.strip_prefix(b"global") {
            return Some((Self::GLOBAL, rest));
        }
        let (tablespace, rest) = match path.strip_prefix(b"pg_tblspc/") {
            Some(rest) => {
                let (tablespace, rest) = split_number(rest)?;
                (tablespace, rest.strip_prefix(b"/")?.strip_prefix(TABLESPACE_VERSION_DIRECTORY.as_bytes())?)
            }
            None => (DEFAULT_TABLESPACE, path.strip_prefix(b"base")?),
        };
        let (database, rest) = split_number(rest.strip_prefix(b"/")?)?;
        Some((Self { tablespace, database }, rest))
    }
}

impl From<RelationId> for DatabaseDirectory {
    fn from(RelationId { tablespace, database, .. }: RelationId) -> Self {
        Self { tablespace, database }
    }
}

impl Display for DatabaseDirectory {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.tablespace {
            GLOBAL_TABLESPACE => formatter.write_str("global"),
            DEFAULT_TABLESPACE => write!(formatter, "base/{}", self.database),
            tablespace => write!(formatter, "pg_tblspc/{tablespace}/{TABLESPACE_VERSION_DIRECTORY}/{}", self.database),
        }
    }
}

/// One segment file of a fork, such as `base/5/16384_vm.1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RelationPath {
    pub file: RelationFork,
    /// The file starts at block `segment * BLOCKS_PER_SEGMENT_FILE`.
    pub segment: u32,
}

impl RelationPath {
    /// Returns `None` for every other file, including those of temporary relations. It does not allocate.
    pub fn parse(path: &[u8]) -> Option<Self> {
        let (DatabaseDirectory { tablespace, database }, rest) = DatabaseDirectory::split_prefix(path)?;
        let (number, rest) = split_number(rest.strip_prefix(b"/")?)?;
        let strip_fork = |fork: Fork| Some((fork, rest.strip_prefix(FORK_SUFFIXES[fork as usize].as_bytes())?));
        let (fork, rest) = Fork::ALL.into_iter().rev().find_map(strip_fork)?;
        let (segment, rest) = rest.strip_prefix(b".").map_or(Some((0, rest)), split_number)?;
        let file = RelationFork { relation: RelationId { tablespace, database, number }, fork };
        (rest.is_empty() && segment <= u32::MAX / BLOCKS_PER_SEGMENT_FILE).then_some(Self { file, segment })
    }
}

impl Display for RelationPath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let RelationFork { relation, fork } = self.file;
        write!(formatter, "{}/{}{}", DatabaseDirectory::from(relation), relation.number, FORK_SUFFIXES[fork as usize])?;
        if self.segment > 0 { write!(formatter, ".{}", self.segment) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relation_paths_round_trip() {
        for path in ["global/1262", "base/5/16384_vm.1", "base/1/7_init", "pg_tblspc/9/PG_18_202506291/5/7_fsm.12"] {
            assert_eq!(RelationPath::parse(path.as_bytes()).unwrap().to_string(), path);
        }
        assert_eq!(DatabaseDirectory::parse(b"base/5").unwrap().to_string(), "base/5");
    }

    #[test]
    fn other_files_are_not_relations() {
        let paths = "global/pg_control base/5 base/5/t3_16384 base/5/016384 base/5/7.0 base/5/7. base/5/7_vmx \
                     base/5/4294967296 base/5/7.32768 base/pgsql_tmp/7 pg_tblspc/9/PG_17_202406281/5/7 globals/1";
        for path in paths.split(' ') {
            assert_eq!(RelationPath::parse(path.as_bytes()), None, "{path}");
        }
    }
}
