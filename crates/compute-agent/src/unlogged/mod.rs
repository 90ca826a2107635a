//! Unlogged relations, whose pages exist only on the compute's disk.
//!
//! Stock PostgreSQL empties them only in a crash. So a clean stop saves a [`snapshot`] in the object store, and in a
//! swap the old server's [`sender`] copies them to the replacement's [`staging`] directory.

mod files;
mod sender;
mod snapshot;
mod staging;

pub use self::files::UnloggedFiles;
pub use self::sender::{CommitHold, Destination, UnloggedCopy, UnloggedSender};
pub use self::snapshot::{SNAPSHOT_PATH, Snapshot};
pub use self::staging::{Staging, StagingRegistry};
