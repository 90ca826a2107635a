//! A copy of etcd's contents in the object store, from which a lost etcd is rebuilt.
//!
//! An old copy is of no use: log servers trim, and page servers delete, what only old records refer to. So every
//! controller follows etcd and uploads each change at once, also after etcd has gone. No metadata changes without
//! etcd, so one surviving controller leaves a copy of its final state.

mod format;
mod restore;
#[cfg(test)]
mod tests;
mod upload;

pub(crate) use restore::claim_metadata;
pub use restore::{RestoredMetadata, restore_metadata};
pub(crate) use upload::back_up_metadata;
