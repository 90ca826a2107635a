//! A copy of etcd's contents in the object store, from which a lost etcd is rebuilt.
//!
//! An old copy is of no use: log servers trim, and page servers delete, what only old records refer to. So controllers
//! follow etcd and upload each change at once. They often share etcd's machines, so log servers follow it too, and
//! upload when they lose it. No metadata changes without etcd, so one survivor leaves a copy of its final state.

mod format;
mod mirror;
mod restore;
#[cfg(test)]
mod tests;
mod upload;

pub use restore::{RestoredMetadata, claim_metadata, restore_metadata};
pub use upload::{UploadTrigger, back_up_metadata};
