//! The shared libraries and collations that a branch's catalogs refer to, and which neither the WAL nor a backup contains.
//!
//! No swap or import makes a server the primary if that loses one of them, or changes a collation's version. For other
//! starts, the agents record both sides in advance: placement prefers a matching host, and [`admission`] refuses a changed collation.
//!
//! Catalogs that were not read are presumed to use everything that their current host provides. So they never prevent a swap to
//! an equal host, and never allow one that could lose something.

mod admission;
mod catalogs;
mod host;
mod tracker;

pub use self::admission::{check_host_collations, check_server_collations};
pub use self::catalogs::{COLLATIONS_QUERY, build_library_query};
pub use self::host::{DependencyProber, publish_host_versions};
pub use self::tracker::{RequirementTracker, publish_requirements};
