//! Values that were costly to rebuild. A later read starts from one, and visits only the sources after it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use branchline_types::{Key, Lsn};

use crate::Version;
use crate::storage::Weighted;

/// `View::cache_id` and a key.
pub(crate) type ValueKey = (u64, Key);

pub(crate) struct CachedValue {
    pub version: Version,
    /// The key has no change in `(version.lsn, valid_lsn]`. It is not before the start of the entry's branch.
    valid_lsn: AtomicU64,
    pub bytes: Box<[u8]>,
}

impl CachedValue {
    pub fn new(version: Version, valid_lsn: Lsn, bytes: &[u8]) -> Self {
        Self { version, valid_lsn: AtomicU64::new(valid_lsn.0), bytes: bytes.into() }
    }

    pub fn get_valid_lsn(&self) -> Lsn {
        Lsn(self.valid_lsn.load(Relaxed))
    }

    pub fn extend_validity(&self, lsn: Lsn) {
        self.valid_lsn.fetch_max(lsn.0, Relaxed);
    }
}

impl Weighted for CachedValue {
    fn get_memory_bytes(&self) -> usize {
        size_of::<(ValueKey, Self)>() + self.bytes.len()
    }
}
