//! Identifiers, log positions, keys and errors shared by all Branchline crates. This crate performs no I/O.
//!
//! ```
//! use branchline_types::Lsn;
//!
//! let lsn: Lsn = "1/A0".parse().unwrap();
//! assert_eq!(lsn, Lsn(0x1_0000_00A0));
//! ```

mod agent_login;
mod catalog_text;
pub mod dependencies;
mod error;
mod history;
mod id;
mod key;
mod position;
mod quantities;
mod scheduled_jobs;
mod secret;
mod shard;
mod timestamp;

pub use agent_login::{
    AGENT_BARRIER_USER, AGENT_HORIZON_USER, AGENT_LOCKS_USER, AGENT_OVERRIDE_USER, ALLOWED_EXTENSIONS_SETTING,
    TOKEN_ROLE_SETTING,
};
pub use catalog_text::CatalogText;
pub use error::{Error, ErrorKind, Result, ResultExt};
pub use history::{RewindCause, SequenceRewind, TableChange, TransactionSummary};
pub use id::{BranchId, ClusterId, ComputeId, DatabaseId, EpochNumber, Generation, NodeName, ShardId};
pub use key::{Fork, Key, KeyKind, RelationFork, RelationId};
pub use position::{ForkPoint, LogPosition, Lsn};
pub use quantities::{format_seconds, format_size, parse_duration, parse_seconds, parse_size};
pub use scheduled_jobs::ScheduledJobs;
pub use secret::Secret;
pub use shard::{HashRange, ShardFilter, StripeSize};
pub use timestamp::Timestamp;

/// Size of a PostgreSQL data page and of a WAL page, in bytes.
pub const PAGE_SIZE: usize = 8192;

/// Serializes a type as its `Display` text in human-readable formats, and as `$binary` in binary formats.
macro_rules! serialize_as_text {
    ($name:ty, $binary:ty) => {
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
                if serializer.is_human_readable() { serializer.collect_str(self) } else { self.0.serialize(serializer) }
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
                } else {
                    <$binary>::deserialize(deserializer).map(Self)
                }
            }
        }
    };
}
pub(crate) use serialize_as_text;
