//! The schema. Each record's documentation names the roles that write it.

mod branch;
mod cluster;
mod compute;
mod database;
mod dependencies;
mod event;
mod import;
mod installation;
mod log;
mod node;
mod node_process;
mod period;
mod replication;
mod shard;
mod token;
mod writes_period;

pub use branch::*;
pub use cluster::*;
pub use compute::*;
pub use database::*;
pub use dependencies::*;
pub use event::*;
pub use import::*;
pub use installation::*;
pub use log::*;
pub use node::*;
pub use node_process::*;
pub use period::*;
pub use replication::*;
pub use shard::*;
pub use token::*;
pub use writes_period::*;
