//! Identifiers. Random identifiers are never reused, so a recreated name never inherits stored state.

use std::fmt::{self, Display};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Error, serialize_as_text};

macro_rules! define_random_id {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub u64);

        impl Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{:016x}", self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = Error;

            fn from_str(text: &str) -> Result<Self, Error> {
                parse_hex(text).map(Self)
            }
        }

        serialize_as_text!($name, u64);
    };
}

macro_rules! define_counter {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $integer);

        impl $name {
            pub fn get_next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

fn parse_hex(text: &str) -> Result<u64, Error> {
    u64::from_str_radix(text, 16).map_err(|_| Error::invalid_input(format!("identifier {text:?} is not hexadecimal")))
}

define_random_id!(
    /// One set of nodes with its etcd and its bucket.
    ClusterId
);
define_random_id!(
    /// One PostgreSQL cluster with its history and branches.
    DatabaseId
);
define_random_id!(
    /// One assignment of a branch to a compute agent.
    ComputeId
);
define_counter!(
    /// Index of an epoch in one branch's log.
    EpochNumber(u64)
);
define_counter!(
    /// Increases whenever a shard changes owner.
    Generation(u64)
);
define_counter!(
    /// Unique within a database, and never reused after a split.
    ShardId(u32)
);

/// A branch of a database. Its text form is `DATABASE-NUMBER`, so a database's branches share a prefix.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BranchId((DatabaseId, u64));

impl BranchId {
    pub const fn new(database: DatabaseId, number: u64) -> Self {
        Self((database, number))
    }

    pub const fn get_database(self) -> DatabaseId {
        self.0.0
    }

    pub const fn get_number(self) -> u64 {
        self.0.1
    }

    /// Returns the prefix of every object that belongs to this branch. Purging the branch deletes the prefix.
    pub fn get_object_prefix(self) -> String {
        format!("{}/branches/{:016x}", self.get_database().get_object_prefix(), self.get_number())
    }
}

impl DatabaseId {
    /// Returns the prefix of every object that belongs to this database.
    pub fn get_object_prefix(self) -> String {
        format!("databases/{self}")
    }
}

impl Display for BranchId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:016x}", self.get_database(), self.get_number())
    }
}

impl fmt::Debug for BranchId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Display::fmt(self, formatter)
    }
}

impl FromStr for BranchId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let (database, number) = text
            .split_once('-')
            .ok_or_else(|| Error::invalid_input(format!("branch identifier {text:?} is not DATABASE-NUMBER")))?;
        Ok(Self::new(database.parse()?, parse_hex(number)?))
    }
}

serialize_as_text!(BranchId, (DatabaseId, u64));

/// The operator-assigned name of a node, unique in a cluster.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeName(pub String);

impl Display for NodeName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl From<&str> for NodeName {
    fn from(name: &str) -> Self {
        Self(name.to_owned())
    }
}
