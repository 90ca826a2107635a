//! Versioned values of one shard, by branch, key and LSN, in immutable layers in an object store.
//!
//! The store knows nothing of PostgreSQL or etcd: a [`Materializer`] applies deltas, and a [`ManifestRegistry`]
//! publishes manifests. It guarantees that:
//!
//! - A read at a retained LSN returns exactly the changes at or before it, on the branch and its ancestors. A read at
//!   any other LSN, or of damaged data, is an error.
//! - Memory and disk are only caches. After a crash, a branch continues from the LSN of its published manifest.
//! - A fenced owner can neither overwrite nor delete what its successor needs.
//! - A read replays a bounded number of deltas, and needs one round of object reads once the indexes are cached.
//!
//! ```
//! # use std::sync::Arc;
//! # use branchline_page_store::{memory_registry::MemoryRegistry, *};
//! # use branchline_types::*;
//! struct Appender;
//!
//! impl Materializer for Appender {
//!     fn apply_delta(&self, _: &Key, _: Lsn, delta: &[u8], value: &mut Vec<u8>) -> Result<()> {
//!         value.extend(delta);
//!         Ok(())
//!     }
//!
//!     fn is_key_owned(&self, _: &Key) -> bool {
//!         true
//!     }
//! }
//!
//! # #[tokio::main] async fn main() -> Result<()> {
//! # let directory = tempfile::tempdir()?;
//! # let objects = Arc::new(object_store::memory::InMemory::new());
//! # let key = Key { kind: KeyKind(1), tablespace: 0, database: 0, relation: 0, fork: 0, block: 0 };
//! let store = PageStore::open(Config::default(), directory.path(), objects)?;
//! let (generation, registry) = MemoryRegistry::default().assign_shard(ShardId(0));
//! let shard = store.open_shard(ShardId(0), generation, registry, Arc::new(Appender));
//! let branch = shard.open_branch(BranchId::new(DatabaseId(1), 1), &[]).await?;
//!
//! let mut batch = WriteBatch::default();
//! batch.put_value(key, Lsn(10), ValueKind::Image, b"a");
//! batch.put_value(key, Lsn(20), ValueKind::Delta, b"b");
//! branch.write_batch(&batch, Lsn(20))?;
//! branch.flush_changes().await?;
//!
//! assert_eq!(branch.read_value(&key, Lsn(19)).await?.unwrap().bytes, b"a");
//! assert_eq!(branch.read_value(&key, Lsn(20)).await?.unwrap().bytes, b"ab");
//! # Ok(()) }
//! ```

mod batch;
mod block_copies;
mod branch;
mod bulk_load;
mod config;
mod deletions;
mod format;
mod ingest;
mod key_range;
mod maintenance;
mod manifest_reader;
mod memory_budget;
mod memory_layer;
pub mod memory_registry;
mod metrics;
mod preload;
mod priority;
mod read;
mod registry;
mod retention;
mod rewrite;
mod run;
mod run_set;
mod shard;
mod sorted_load;
mod state;
mod storage;
mod store;
mod value;
mod verification;
mod view;

pub use crate::preload::LayerMirror;
pub use batch::WriteBatch;
pub use branch::{Branch, BranchStatistics};
pub use bulk_load::{BulkLoad, BulkWriter};
pub use config::{Config, Tuning};
pub use key_range::KeyRange;
pub use maintenance::{CleanupEffort, Damage, DamagedCopy, DamagedObjects, Rebuild, ScrubStep};
pub use metrics::Metrics;
pub use priority::lower_thread_priority;
pub use read::{CachedReader, ReadClass};
pub use registry::{ManifestPointer, ManifestRegistry};
pub use shard::Shard;
pub use storage::ChunkList;
pub use store::PageStore;
pub use value::{CachedRead, Materializer, Value, ValueKind, Version};
pub use verification::verify_manifests;
