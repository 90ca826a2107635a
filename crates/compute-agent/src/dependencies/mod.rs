//! The shared libraries and collations that a branch's catalogs refer to, and which neither the WAL nor a backup contains.
//!
//! No swap or import makes a server the primary if that loses one of them, or changes a collation's version. Other starts
//! cannot be refused, so the agents record both sides in advance for placement.
//!
//! Catalogs that were not read are presumed to use everything that their current host provides. So they never prevent a swap to
//! an equal host, and never allow one that could lose something.

mod catalogs;
mod host;
mod tracker;

pub use self::catalogs::build_library_query;
pub use self::host::{DependencyProber, publish_host_versions};
pub use self::tracker::{RequirementTracker, publish_requirements};
