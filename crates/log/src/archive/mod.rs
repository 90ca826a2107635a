//! Compressed WAL in the object store, with an index by LSN, commit time and XID.
//!
//! An object is named `wal/END_LSN-NONCE` under the branch's prefix. It is a sequence of zstd frames with checksums:
//!
//! - **Blocks:** about `BLOCK_BYTES` of WAL from one record boundary to another, within one epoch.
//! - **Nodes:** `postcard` of `INDEX_FANOUT` index entries, which describe blocks or nodes of the level below.
//! - **The root,** last: a format version byte, then `postcard` of [`Root`], then of [`SourceEpoch`]. Releases
//!   before 0.3.0 omit the latter, and ignore it.
//!
//! The index is an append-only B-tree over the whole archive. A full node is written once, into the object that
//! completes it, so it outlives everything that it describes when objects are deleted oldest first. The root holds the
//! nodes that are not full yet, one for each level. A search reads the root, one node per level and one block: five
//! reads for 128^4 blocks, which is 140 TB.

mod builder;
mod reader;
mod scrub;
mod unrecorded;

use std::ops::RangeInclusive;

use branchline_metadata::records::{ArchiveExtent, LogCursor, WriterTag};
use branchline_postgres_format::Xid;
use branchline_types::{EpochNumber, LogPosition};
pub use builder::{ArchiveObject, Block, ObjectBuilder};
pub use reader::{Archive, FrameCache, format_archive_path, verify_archive};
pub use scrub::scrub_archive;
use serde::{Deserialize, Serialize};

pub const BLOCK_BYTES: u64 = 512 << 10;
/// Tests use a small fanout to reach several levels.
const INDEX_FANOUT: usize = if cfg!(test) { 4 } else { 128 };
const FORMAT_VERSION: u8 = 1;
/// The level of an entry that refers to an earlier root, which was damaged when the archive grew.
const EARLIER_ROOT_LEVEL: u8 = u8::MAX;

/// Describes a block, or all the blocks below a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct IndexEntry {
    /// Zero for a block.
    level: u8,
    start: LogCursor,
    end: LogPosition,
    /// The least and greatest committed XID, widened to 64 bits.
    xids: Option<RangeInclusive<u64>>,
    extent: ArchiveExtent,
}

impl IndexEntry {
    fn may_commit_xid(&self, xid: Xid) -> bool {
        let distance_from = |first: u64| u64::from(xid.wrapping_sub(first as u32));
        self.xids.as_ref().is_some_and(|xids| distance_from(*xids.start()) <= xids.end() - xids.start())
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Root {
    /// In log order, which is by descending level. Each level has fewer than `INDEX_FANOUT` entries.
    entries: Vec<IndexEntry>,
    /// The last committed XID, widened to 64 bits. Its upper half counts wraparounds from an arbitrary origin.
    reference_xid: Option<u64>,
}

/// The recorded epoch whose WAL an object holds. After a restore of etcd, it can be the only evidence of a takeover.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SourceEpoch {
    pub number: EpochNumber,
    pub writer: WriterTag,
}
