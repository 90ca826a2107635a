//! What a node refuses to start without.

use std::net::IpAddr;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use branchline_metadata::records::NodeRole;
use branchline_types::{Error, Result, Secret};
use reqwest::Url;

use super::ConfigFile;
use crate::values::is_plaintext_off_loopback;

pub const DEPLOYMENT_HINT: &str = "`branchline deployment create` writes a complete configuration";

fn find_exposed_url(urls: &[String]) -> Option<&String> {
    urls.iter().find(|url| Url::parse(url).is_ok_and(|url| is_plaintext_off_loopback(&url)))
}

/// Refuses missing credentials, and URLs that would send them or data over a network in plaintext.
pub fn check_services(config: &ConfigFile) -> Result<()> {
    let etcd = &config.etcd;
    let objects = &config.object_store;
    for (key, value) in [
        ("etcd.user", Some(etcd.user.as_str())),
        ("etcd.password", Some(etcd.password.expose_value())),
        ("object_store.access_key_id", objects.access_key_id.as_deref()),
        ("object_store.secret_access_key", objects.secret_access_key.as_ref().map(Secret::expose_value)),
    ] {
        if value == Some("") {
            return Err(Error::invalid_input(format!("{key} is empty; {DEPLOYMENT_HINT}")));
        }
    }
    if let Some(url) = find_exposed_url(&etcd.endpoints) {
        return Err(Error::invalid_input(format!(
            "etcd endpoint {url} is plaintext and not on loopback: use https; {DEPLOYMENT_HINT}"
        )));
    }
    match find_exposed_url(&objects.endpoints).filter(|_| !objects.allow_plaintext) {
        Some(url) => Err(Error::invalid_input(format!(
            "object store endpoint {url} is plaintext and not on loopback: use https or, on an encrypted network, set \
             object_store.allow_plaintext"
        ))),
        None => Ok(()),
    }
}

/// Checks a node that other machines can reach.
pub fn check_exposed_node(config: &ConfigFile, config_path: &Path, role: NodeRole, address: IpAddr) -> Result<()> {
    let Some(tls) = &config.tls else {
        return Err(Error::invalid_input(format!(
            "a node that listens on {address} needs TLS, but {} has no [tls] section; {DEPLOYMENT_HINT}",
            config_path.display()
        )));
    };
    if role == NodeRole::ComputeAgent && !rustix::process::geteuid().is_root() {
        return Err(Error::invalid_input(format!(
            "a compute agent that listens on {address} must run as root, so that it can run each PostgreSQL server as \
             a user who cannot read the node's key"
        )));
    }
    [config_path, &tls.get_files().key_file, &config.sections.controller.token_file]
        .into_iter()
        .try_for_each(check_file_is_private)
}

/// A PostgreSQL superuser can read whatever every user of the host can.
fn check_file_is_private(path: &Path) -> Result<()> {
    if path.metadata().is_ok_and(|metadata| metadata.mode() & 0o007 != 0) {
        let path = path.display();
        return Err(Error::invalid_input(format!(
            "{path} holds a secret, but every user has access: run `chmod o= {path}`"
        )));
    }
    Ok(())
}
