//! Finds damage in objects that nothing else reads, while WAL or the bucket's earlier versions can still repair it.

mod calls;
mod schedule;

pub use self::calls::{scrub_archive, scrub_layers};
pub use self::schedule::run_scrub;

const STEP_BYTES: u64 = 64 << 20;
