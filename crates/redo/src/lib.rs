//! Native redo of PostgreSQL 18's WAL, one page at a time and without a PostgreSQL process.
//!
//! A record passes through three steps, none of which performs I/O:
//!
//! 1. [`route_record`] says how much of it a shard needs.
//! 2. [`RecordSplitter`] turns it into one image or delta for each page that it changes.
//! 3. [`apply_delta`] computes a page's next version from its previous version and a delta.
//!
//! The result equals what a stock standby computes, except in a page's free space. Unknown record types and malformed
//! input give an error, never a panic, and are never skipped.
//!
//! ```
//! use branchline_postgres_format::{PageHeader, Record, RecordBuilder, ResourceManager};
//! use branchline_redo::{ChangeKind, RecordSplitter, apply_delta};
//! use branchline_types::{Fork, Lsn, PAGE_SIZE, RelationFork, RelationId};
//!
//! // A heap insertion that initializes its page.
//! let file = RelationFork { relation: RelationId { tablespace: 1663, database: 5, number: 16384 }, fork: Fork::Main };
//! let (info, tuple, main_data) = (0x80, [1, 0, 0, 8, 24, 0, 42], [1, 0, 0]);
//! let bytes = RecordBuilder::new(ResourceManager::HEAP, info, 750).add_block(file, 0, true, &tuple).build(&main_data);
//! let record = Record::parse(&bytes, Lsn(0x100), Lsn(0x140))?;
//!
//! let mut page = [0; PAGE_SIZE];
//! RecordSplitter::default().split_record(&record, |_key| true, |change| {
//!     assert_eq!(change.kind, ChangeKind::InitializingDelta);
//!     apply_delta(&mut page, &change.key, record.end_lsn, change.bytes)
//! })?;
//! assert_eq!((page.get_lsn(), page.get_item(1)?.last()), (Lsn(0x140), Some(&42)));
//! # Ok::<(), branchline_types::Error>(())
//! ```

mod brin;
mod btree;
mod check;
mod delta;
mod field;
mod generic;
mod gin;
mod gist;
mod hash;
mod heap;
mod image;
mod index_tuple;
mod page_edit;
mod record_type;
mod route;
mod sequence;
mod spgist;
mod split;
#[cfg(test)]
mod tests;
mod visibility_map;

pub use brin::is_range_map_page;
pub use btree::links::{BtreePage, BtreeTuple};
pub use check::{
    ConsistencyChecker, RelationSet, SELF_TEST_SQL, check_self_test_wal, compare_pages, compare_written_page,
};
pub use delta::apply_delta;
pub use image::restore_image;
pub use route::{Route, is_database_row_update, route_record};
pub use split::{ChangeKind, PageChange, RecordSplitter};
