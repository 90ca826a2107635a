//! A read replica: a hot standby that serves clients, and never gives a stale answer.

pub mod admission;
pub mod blocked_output;
pub mod indexes;
pub mod later_snapshots;
pub mod orphaned_locks;
mod received_input;
pub mod restrictions;
pub mod simple_expressions;
pub mod sizes;
pub mod tables;
mod toast;
