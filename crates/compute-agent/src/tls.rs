//! TLS for a server's connections.
//!
//! The certificate is self-signed and lasts for one start, because a server runs users' code and must not hold a node's
//! key. A gateway authenticates the server by SCRAM with channel binding instead.

use branchline_types::{Error, Result};
use rcgen::{CertificateParams, KeyPair, PKCS_ECDSA_P256_SHA256};

use crate::directory::ServerDirectory;

/// Base backups omit this directory's contents.
const KEY_PATH: &str = "pg_stat_tmp/tls.pem";
const TLS_SETTINGS: &[(&str, &str)] = &[("ssl", "on"), ("ssl_cert_file", KEY_PATH), ("ssl_key_file", KEY_PATH)];

/// Returns the settings that make PostgreSQL use the new certificate.
pub fn create_certificate(directory: &ServerDirectory) -> Result<&'static [(&'static str, &'static str)]> {
    // Every connection signs with this key, and the default curve, P-384, is several times slower.
    let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).map_err(Error::internal)?;
    let parameters = CertificateParams::new(["branchline-compute".to_owned()]);
    let certificate = parameters.and_then(|parameters| parameters.self_signed(&key)).map_err(Error::internal)?;
    directory.write_file(KEY_PATH, (certificate.pem() + &key.serialize_pem()).as_bytes())?;
    Ok(TLS_SETTINGS)
}
