//! A hot standby that follows the log until it is promoted or abandoned: a swap's replacement, a standing standby or
//! a read replica.

mod failover;
mod feed;
mod host_checks;
mod initialized_pages;
mod maintenance;
mod promotion;
mod replica;
mod replication;
mod server;
mod standing;
mod wal_source;
mod writer_streams;

pub use self::failover::assign_ready_standby;
pub use self::promotion::record_promotion;
pub use self::replica::{ReadReplica, ReplicaProbe};
pub use self::server::Standby;
pub use self::standing::StandingStandby;
