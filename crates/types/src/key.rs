//! Keys of the versioned page store.

use serde::{Deserialize, Serialize};

/// PostgreSQL's `RelFileLocator`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RelationId {
    pub tablespace: u32,
    pub database: u32,
    pub number: u32,
}

/// PostgreSQL's `ForkNumber`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[repr(u8)]
pub enum Fork {
    Main = 0,
    FreeSpaceMap = 1,
    VisibilityMap = 2,
    Init = 3,
}

impl Fork {
    pub const ALL: [Self; 4] = [Self::Main, Self::FreeSpaceMap, Self::VisibilityMap, Self::Init];

    pub fn from_number(number: u8) -> Option<Self> {
        Self::ALL.get(usize::from(number)).copied()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RelationFork {
    pub relation: RelationId,
    pub fork: Fork,
}

/// Selects the meaning of a key's other fields. The page server defines every kind but `RELATION_PAGE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyKind(pub u8);

impl KeyKind {
    pub const RELATION_PAGE: Self = Self(1);
}

/// Names one versioned value. The field order makes a fork, a relation and a PostgreSQL database contiguous ranges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    pub kind: KeyKind,
    pub tablespace: u32,
    pub database: u32,
    pub relation: u32,
    pub fork: u8,
    pub block: u32,
}

impl Key {
    pub const fn for_page(file: RelationFork, block: u32) -> Self {
        let RelationId { tablespace, database, number } = file.relation;
        Self { kind: KeyKind::RELATION_PAGE, tablespace, database, relation: number, fork: file.fork as u8, block }
    }

    /// Returns `None` if `fork` is not a PostgreSQL fork number.
    pub fn get_relation_fork(&self) -> Option<RelationFork> {
        let relation = RelationId { tablespace: self.tablespace, database: self.database, number: self.relation };
        Some(RelationFork { relation, fork: Fork::from_number(self.fork)? })
    }
}
