//! A black-box checker of the guarantees in `docs/guarantees.md`.
//!
//! Clients use a PostgreSQL driver and the `branchline` command line while nodes fail, and record what they send and
//! receive. [`check_history`] then tests the record. It reports only what no correct system could have produced: a
//! request with an unknown outcome may have taken effect or not, and no check depends on speed, apart from the recovery
//! timeout.
//!
//! # Example
//!
//! Each transaction increments two counters of a group of 16, and inserts an entry with its ID for each new value. Transaction 7
//! sets counter 0 to 3 and counter 5 to 2, and its COMMIT is acknowledged at 12:00:01. Then:
//!
//! - `main` must have both entries at the end, and no other transaction may be acknowledged with one of these values.
//! - Every read of `main` that starts after 12:00:01, and every branch at a later time, must show at least 3 and 2.
//! - No read or branch may show 3 in counter 0 with 1 in counter 5.

mod check;
mod clients;
mod faults;
mod history;
mod run;

pub use check::{Guarantee, Report, Violation, check_history};
pub use clients::command_line::CommandLine;
pub use faults::{FaultKind, Nodes, SwapStep};
pub use history::read_history;
pub use run::{Faults, RunOptions, record_history};
