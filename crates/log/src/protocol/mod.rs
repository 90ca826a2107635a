//! The replication protocol, as state machines without I/O. Each takes messages and the time, and returns what to send
//! or store. `docs/log.md` gives the argument for their safety.
//!
//! An epoch has one writer, so its replicas hold parts of one byte string and never diverge. The writer cuts that
//! string into immutable chunks, and labels each with the cursor after its last whole record. Replicas therefore
//! recover, compare and index their copies without decoding WAL.

pub mod clock_guard;
pub mod messages;
pub mod recoverer;
pub mod recovery;
pub mod replica;
mod replication;
pub mod writer;

use std::time::Duration;

pub const REPLICA_COUNT: usize = 3;
pub const QUORUM_SIZE: usize = 2;

/// How long a writer may answer reads after it sent a message that a quorum acknowledged.
pub const LEASE_DURATION: Duration = Duration::from_secs(2);
/// How long a replica honors a lease. The excess allows for clocks whose rates differ by 1%.
pub const GRANTED_LEASE_DURATION: Duration = Duration::from_millis(2020);
/// No commit enters the log from a clock that differs by more than this from the clocks of a quorum.
pub const MAX_CLOCK_SKEW: Duration = Duration::from_secs(1);
