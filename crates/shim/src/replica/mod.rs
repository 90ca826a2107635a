//! A read replica: a hot standby that serves clients, and never gives a stale answer.

pub mod admission;
pub mod blocked_output;
pub mod indexes;
pub mod later_snapshots;
pub mod orphaned_locks;
pub mod restrictions;
pub mod sizes;
pub mod tables;
