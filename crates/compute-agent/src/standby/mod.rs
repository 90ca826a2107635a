//! A hot standby that follows the log until it is promoted or abandoned: a swap's replacement, or a standing standby.

mod failover;
mod feed;
mod promotion;
mod replication;
mod server;
mod standing;

pub use self::failover::assign_ready_standby;
pub use self::promotion::record_promotion;
pub use self::server::Standby;
pub use self::standing::StandingStandby;
