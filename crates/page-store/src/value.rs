//! What the store knows about values.

use branchline_types::{BranchId, Key, Lsn, Result};

use crate::KeyRange;

/// Gives deltas their meaning.
pub trait Materializer: Send + Sync + 'static {
    /// False if reading the value can take so long that the store must not do so in a task of its own.
    fn is_value_bounded(&self, _key: &Key) -> bool {
        true
    }

    /// Applies one delta in place. `value` is empty if the key has no earlier value, or if the delta is a
    /// [`ValueKind::InitializingDelta`]. The result must depend only on the arguments.
    fn apply_delta(&self, key: &Key, lsn: Lsn, delta: &[u8], value: &mut Vec<u8>) -> Result<()>;

    /// Returns the ascending ranges of the keys that the shard's writer reads at its start. Each run stores their last
    /// versions in two objects.
    fn get_duplicated_ranges(&self) -> &[KeyRange] {
        &[]
    }

    /// Returns false for keys of other shards. Reads of them fail, and compaction drops them after a split.
    fn is_key_owned(&self, key: &Key) -> bool;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ValueKind {
    /// The whole value.
    Image,
    /// A delta that does not depend on the earlier value.
    InitializingDelta,
    Delta,
}

/// Identifies the last change to a value. Equal versions of one key have equal bytes, on every branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Version {
    pub branch: BranchId,
    pub lsn: Lsn,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Value {
    pub version: Version,
    pub bytes: Vec<u8>,
}

/// The outcome of a read that does not use the object store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CachedRead {
    Found(Version),
    Absent,
    NotCached,
}
