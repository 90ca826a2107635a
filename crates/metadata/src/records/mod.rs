//! The schema. Each record's documentation names the roles that write it.

mod branch;
mod compute;
mod database;
mod import;
mod log;
mod node;
mod shard;

pub use branch::*;
pub use compute::*;
pub use database::*;
pub use import::*;
pub use log::*;
pub use node::*;
pub use shard::*;
