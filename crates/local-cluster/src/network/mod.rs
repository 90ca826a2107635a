//! Adds delay and a bandwidth limit to a local cluster's connections.
//!
//! Each node listens on a private loopback address. A relay process listens on the addresses that the node advertises,
//! and forwards the bytes late. It needs no privileges. journal/link-emulation.md has the alternatives.

mod forwarder;
mod link;
mod owners;
mod relay;
#[cfg(test)]
mod tests;

use std::net::Ipv4Addr;
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::relay::{run_relay, start_delayed_link};

pub(crate) const RELAY_NAME: &str = "relay";
/// The ports of each compute agent's PostgreSQL servers.
pub(crate) const SERVER_PORTS: RangeInclusive<u16> = 7500..=7999;
/// More than the nodes of a cluster.
const ADDRESS_BLOCK_SIZE: u32 = 2048;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct NetworkSpec {
    /// The first of two blocks of addresses. It is random, so that clusters can use the same ports.
    first_address: Ipv4Addr,
    pub round_trip_time: Duration,
    /// For each node and direction.
    pub bytes_per_second: Option<u64>,
}

impl NetworkSpec {
    pub fn generate() -> Self {
        let offset = rand::random_range(1 << 16..255 << 16) & !(2 * ADDRESS_BLOCK_SIZE - 1);
        let first_address = Ipv4Addr::from_bits(Ipv4Addr::new(127, 0, 0, 0).to_bits() + offset);
        Self { first_address, round_trip_time: Duration::ZERO, bytes_per_second: None }
    }

    pub fn get_listen_address(&self, node_index: usize) -> Ipv4Addr {
        Ipv4Addr::from_bits(self.first_address.to_bits() + node_index as u32)
    }

    /// The relay also serves each node's own two ports at 127.0.0.1.
    pub fn get_advertised_address(&self, node_index: usize) -> Ipv4Addr {
        self.get_listen_address(ADDRESS_BLOCK_SIZE as usize + node_index)
    }
}
