//! Loopback ports that stay free while their owner is stopped.
//!
//! Binding port 0 is not enough: the kernel also hands ephemeral ports to outgoing connections, so a node could find
//! its port taken at a restart. A reservation is a symbolic link, named after the port, to its owner's directory.

use std::fs;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::path::Path;

use branchline_types::{Error, Result, ResultExt};
use rand::seq::SliceRandom;

use crate::cache::{lock_file, open_cache_directory};

/// Below Linux's default ephemeral range, which starts at 32768, and above most well-known ports.
const RESERVABLE_PORTS: Range<u16> = 12000..32000;

/// Returns `count` free ports, which no other call returns for as long as `owner_directory` exists.
pub fn reserve_ports(owner_directory: &Path, count: usize) -> Result<Vec<u16>> {
    let cache_directory = open_cache_directory()?;
    let _lock = lock_file(&cache_directory.join("ports.lock"))?;
    create_reservations(&cache_directory.join("ports"), RESERVABLE_PORTS, &owner_directory.canonicalize()?, count)
        .add_context(|| format!("reserving ports in {}", cache_directory.display()))
}

fn create_reservations(registry: &Path, range: Range<u16>, owner_directory: &Path, count: usize) -> Result<Vec<u16>> {
    fs::create_dir_all(registry)?;
    for entry in fs::read_dir(registry)? {
        let link = entry?.path();
        if !link.exists() {
            fs::remove_file(link)?;
        }
    }
    // A random order makes collisions with other users, who have their own registries, improbable.
    let mut candidates: Vec<u16> = range.clone().collect();
    candidates.shuffle(&mut rand::rng());
    let is_free = |port: &u16| {
        !registry.join(port.to_string()).is_symlink() && TcpListener::bind((Ipv4Addr::LOCALHOST, *port)).is_ok()
    };
    let ports: Vec<u16> = candidates.into_iter().filter(is_free).take(count).collect();
    if ports.len() < count {
        return Err(Error::unavailable(format!("fewer than {count} ports in {range:?} are free")));
    }
    for port in &ports {
        std::os::unix::fs::symlink(owner_directory, registry.join(port.to_string()))?;
    }
    Ok(ports)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservation_lasts_as_long_as_its_owner() {
        let [registry, first_owner, second_owner] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let port = reserve_ports(registry.path(), 1).unwrap()[0];
        let reserve_port = |owner: &Path| create_reservations(registry.path(), port..port + 1, owner, 1);
        assert_eq!(reserve_port(first_owner.path()).unwrap(), [port]);
        assert!(reserve_port(second_owner.path()).is_err());
        drop(first_owner);
        assert_eq!(reserve_port(second_owner.path()).unwrap(), [port]);
    }
}
