//! Finds the nodes that opened connections. Their source address is always 127.0.0.1, so only the kernel tells.
//!
//! A connection has no bandwidth limit at its opener until then. So nothing here lists all sockets or all processes,
//! which takes seconds on a busy machine.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::{fs, io};

use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketType, netlink, recv, send, socket};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const AF_INET: u8 = 2;
const IPPROTO_TCP: u8 = 6;
/// An `nlmsghdr` and an `inet_diag_req_v2`, from sock_diag(7).
const REQUEST_BYTES: u32 = 72;
/// Of `idiag_inode` in the reply.
const INODE_OFFSET: usize = 84;

/// Returns the target of the `/proc/PID/fd` link of the TCP socket with these addresses.
pub fn find_socket_name(local: SocketAddr, remote: SocketAddr) -> io::Result<PathBuf> {
    let (SocketAddr::V4(local), SocketAddr::V4(remote)) = (local, remote) else {
        return Err(io::ErrorKind::Unsupported.into());
    };
    let mut request = REQUEST_BYTES.to_ne_bytes().to_vec();
    request.extend([SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0, 0, 0].map(u16::to_ne_bytes).as_flattened());
    // The mask selects every TCP state.
    request.extend([AF_INET, IPPROTO_TCP, 0, 0, 0xff, 0xff, 0xff, 0xff]);
    request.extend([local.port(), remote.port()].map(u16::to_be_bytes).as_flattened());
    request.extend([local, remote].iter().flat_map(|address| address.ip().octets().into_iter().chain([0; 12])));
    // Any interface, and no cookie.
    request.extend([0, u32::MAX, u32::MAX].map(u32::to_ne_bytes).as_flattened());
    let kernel = socket(AddressFamily::NETLINK, SocketType::DGRAM, Some(netlink::SOCK_DIAG))?;
    send(&kernel, &request, SendFlags::empty())?;
    let mut reply = [0; INODE_OFFSET + size_of::<u32>()];
    recv(&kernel, &mut reply, RecvFlags::empty())?;
    if reply[4..6] != SOCK_DIAG_BY_FAMILY.to_ne_bytes() {
        return Err(io::ErrorKind::NotFound.into());
    }
    let inode = u32::from_ne_bytes(*reply.last_chunk().expect("the buffer ends with the inode"));
    Ok(format!("socket:[{inode}]").into())
}

fn list_entries(directory: String) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// Maps the name of each open file to the node whose processes own it. `nodes` yields their indexes and process IDs.
pub fn list_file_owners(nodes: impl Iterator<Item = (usize, i32)>) -> HashMap<PathBuf, usize> {
    let mut owners = HashMap::new();
    let mut processes: Vec<_> = nodes.collect();
    while let Some((node_index, pid)) = processes.pop() {
        let names = list_entries(format!("/proc/{pid}/fd")).filter_map(|link| fs::read_link(link).ok());
        owners.extend(names.map(|name| (name, node_index)));
        for thread in list_entries(format!("/proc/{pid}/task")) {
            let children = fs::read_to_string(thread.join("children")).unwrap_or_default();
            processes.extend(children.split_whitespace().filter_map(|pid| Some((node_index, pid.parse().ok()?))));
        }
    }
    owners
}
