//! The port and the operating-system user of each server.

use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::str::FromStr;
use std::sync::atomic::{AtomicU32, Ordering};

use branchline_types::{Error, Result};
use serde::Deserialize;
use tokio::net::TcpSocket;

/// Room for a swap of every server of a full agent.
const DEFAULT_PORTS: PortRange = PortRange(7500..=7999);
/// systemd's table of user IDs lists this range as unused.
const FIRST_USER_ID: u32 = 0x7000_0000;
const USER_ID_COUNT: u32 = 1 << 27;

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct PortRange(RangeInclusive<u16>);

impl FromStr for PortRange {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let range = text.split_once('-').and_then(|(first, last)| Some(first.parse().ok()?..=last.parse().ok()?));
        let range = range.filter(|range| !range.is_empty() && *range.start() >= 1024).map(Self);
        range.ok_or_else(|| {
            Error::invalid_input(format!("{text:?} is not a range of ports from 1024, such as 7500-7999"))
        })
    }
}

impl TryFrom<String> for PortRange {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

pub struct PortAllocator {
    address: IpAddr,
    /// Port 0 lets the kernel choose.
    ports: RangeInclusive<u16>,
    /// The ports take turns, so that concurrent starts get different ones.
    attempt_count: AtomicU32,
}

impl PortAllocator {
    pub fn new(address: IpAddr, ports: Option<PortRange>) -> Self {
        let ports = ports.unwrap_or(if address.is_loopback() { PortRange(0..=0) } else { DEFAULT_PORTS }).0;
        Self { address, ports, attempt_count: AtomicU32::new(rand::random()) }
    }

    pub fn reserve_port(&self) -> Result<PortReservation> {
        let bind_next_port = |is_reusing: bool| {
            let offset = self.attempt_count.fetch_add(1, Ordering::Relaxed) % self.ports.len() as u32;
            PortReservation::bind_socket((self.address, self.ports.start() + offset as u16).into(), is_reusing).ok()
        };
        // Only `is_reusing` can bind a port with connections in TIME_WAIT, but it can also bind a reserved one.
        let find_port = |is_reusing| self.ports.clone().find_map(|_| bind_next_port(is_reusing));
        find_port(false).or_else(|| find_port(true)).ok_or_else(|| {
            let (first, last) = self.ports.clone().into_inner();
            Error::unavailable(format!(
                "no port of {} from {first} to {last} is free; widen server_ports",
                self.address
            ))
        })
    }
}

/// A bound socket that does not listen. While it exists, the kernel assigns `port` to no outgoing connection and to no
/// bind of port 0. PostgreSQL can bind it, because both sockets have `SO_REUSEADDR`.
#[derive(Debug)]
pub struct PortReservation {
    pub port: u16,
    _socket: TcpSocket,
}

impl PortReservation {
    fn bind_socket(address: SocketAddr, is_reusing: bool) -> std::io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(is_reusing)?;
        socket.bind(address)?;
        socket.set_reuseaddr(true)?;
        Ok(Self { port: socket.local_addr()?.port(), _socket: socket })
    }
}

/// Gives each server a user and group ID of its own. A PostgreSQL superuser can run programs, and under a shared ID
/// they could read other servers' files and memory, and with them those branches' credentials.
///
/// IDs are not reused, because such a program can outlive its server.
pub struct UserAllocator(AtomicU32);

impl UserAllocator {
    pub fn new() -> Self {
        Self(AtomicU32::new(rand::random()))
    }

    pub fn allocate_user_id(&self) -> u32 {
        FIRST_USER_ID + self.0.fetch_add(1, Ordering::Relaxed) % USER_ID_COUNT
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn reserved_port_is_occupied_for_all_but_its_server() {
        let address = IpAddr::from([127, 0, 0, 1]);
        let reservation = PortAllocator::new(address, None).reserve_port().unwrap();
        let error = TcpSocket::new_v4().unwrap().bind((address, reservation.port).into()).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::AddrInUse);
        // Like PostgreSQL, the standard library sets `SO_REUSEADDR`.
        TcpListener::bind((address, reservation.port)).unwrap();
    }

    #[test]
    fn only_free_ports_of_the_range_are_returned() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let ports = PortAllocator::new(address.ip(), Some(PortRange(address.port()..=address.port())));
        assert!(ports.reserve_port().unwrap_err().message.contains("widen server_ports"));
        for text in ["7500", "7999-7500", "80-90", "7500-70000"] {
            assert!(text.parse::<PortRange>().is_err(), "{text}");
        }
    }
}
