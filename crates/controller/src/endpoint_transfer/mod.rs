//! Carries over what an endpoint's move must not take back in time.
//!
//! The branch that `writes` points to is the source of all of it. Any endpoint's new branch gets its logins. The new
//! branch of `writes` also gets its sequence positions, and the move is refused if it has prepared transactions.

mod archiving;
mod dropped_databases;
mod logins;
mod reader;
mod sequence_positions;
mod sequence_replacements;
mod sequences;
mod writes;

pub use archiving::{run_timeline_swap, wait_for_archive_timeline};
pub use logins::{LoginPolicy, add_login_invalidation, follow_logins, prepare_logins};
pub use sequence_positions::MAX_UNSHARED_OID_COUNT;
pub use writes::{check_source, complete_transfer, prepare_transfer};
