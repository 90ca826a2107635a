//! Shows and reverts the row changes of committed transactions, which this crate calls the **mistake**.
//!
//! The invariant: a row is its chain of heap records in the WAL, and each write names the exact version that it replaces,
//! by `ctid` and `xmin`. No row is matched by key, and only PostgreSQL decodes values.
//!
//! 1. `wal` finds the mistake's subtransactions and files, and `catalog` finds their tables.
//! 2. `chains` follows each changed row from the mistake to the end of the log.
//! 3. `values` reads the versions before and after the mistake on temporary branches.
//! 4. `diff` prints them, or `reversal` writes the earlier ones back through `apply`.
//!
//! A reversal logs a `marker` for its rows in its own transaction, so that no repetition reverts them again.
//! journal/revert.md has the alternatives. `table_restore` covers drops and truncations, which log no rows.

mod apply;
mod catalog;
mod chains;
mod collections;
mod diff;
mod heap_records;
mod marker;
mod mistake;
mod prefetch;
mod reversal;
mod session;
mod spool;
mod table_restore;
mod task;
mod values;
mod wal;
mod wal_events;

pub use diff::run_diff;
pub use reversal::run_reversal;
pub use table_restore::{
    LaterDrops, LaterDropsParameter, LaterDropsQuery, LaterPoint, RestoredTable, TableRestoreReport, TableRestoreTask,
    run_table_restore, run_table_reversal,
};
pub use task::*;
