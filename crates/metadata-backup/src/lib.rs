//! A copy of etcd's contents in the object store, from which a lost etcd is rebuilt.
//!
//! Controllers follow etcd and upload each change at once. They often share etcd's machines, so log servers follow it
//! too, and upload when they lose it or when no controller answers a request for a backup. Nodes make such a request
//! before each deletion (`Metadata::wait_for_backup`), so everything that the latest backup refers to exists.

mod format;
mod mirror;
mod restore;
mod restored_records;
#[cfg(test)]
mod tests;
mod upload;

pub use format::{Sequence, find_latest_sequence, has_backups};
pub use restore::{
    EMPTY_ETCD_MESSAGE, MetadataSnapshot, RestoredMetadata, claim_metadata, require_empty_metadata, restore_metadata,
};
pub use upload::{UploadTrigger, back_up_metadata};
