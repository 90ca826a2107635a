//! Finds the nodes that opened connections. Their source address is always 127.0.0.1, so only `/proc` tells.

use std::collections::HashMap;
use std::fs;

use crate::process::list_process_tree;

/// The ports of a connection's opening and accepting ends.
pub type PortPair = (u16, u16);

/// Maps each open connection to the node whose processes own it. `nodes` yields their indexes and process IDs.
pub fn list_connection_owners(nodes: impl Iterator<Item = (usize, i32)>) -> HashMap<PortPair, usize> {
    let table = fs::read_to_string("/proc/net/tcp").unwrap_or_default();
    let parse_line = |line: &str| {
        let fields: Vec<&str> = line.split_whitespace().collect();
        let parse_port = |index: usize| u16::from_str_radix(fields.get(index)?.split_once(':')?.1, 16).ok();
        Some((format!("socket:[{}]", fields.get(9)?), (parse_port(1)?, parse_port(2)?)))
    };
    let sockets: HashMap<String, PortPair> = table.lines().filter_map(parse_line).collect();
    let mut owners = HashMap::new();
    for (node_index, pid) in nodes {
        for process in list_process_tree(pid) {
            let descriptors = fs::read_dir(format!("/proc/{}/fd", process.pid)).into_iter().flatten().flatten();
            let ports = descriptors.filter_map(|entry| sockets.get(fs::read_link(entry.path()).ok()?.to_str()?));
            owners.extend(ports.map(|ports| (*ports, node_index)));
        }
    }
    owners
}
