//! TLS for a server's connections.
//!
//! The certificate is self-signed and lasts for one start, because a server runs users' code and must not hold a node's
//! key. A gateway authenticates the server by SCRAM with channel binding instead.

use branchline_types::{Error, Result};

use crate::directory::ServerDirectory;

/// Base backups omit this directory's contents.
const KEY_PATH: &str = "pg_stat_tmp/tls.pem";
const TLS_SETTINGS: &[(&str, &str)] = &[("ssl", "on"), ("ssl_cert_file", KEY_PATH), ("ssl_key_file", KEY_PATH)];

/// Returns the settings that make PostgreSQL use the new certificate.
pub fn create_certificate(directory: &ServerDirectory) -> Result<&'static [(&'static str, &'static str)]> {
    let certified = rcgen::generate_simple_self_signed(["branchline-compute".to_owned()]).map_err(Error::internal)?;
    directory.write_file(KEY_PATH, (certified.cert.pem() + &certified.signing_key.serialize_pem()).as_bytes())?;
    Ok(TLS_SETTINGS)
}
