//! TLS for clients, and the channel binding that backends use too.

mod backend;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use aws_lc_rs::digest;
use branchline_node::CERTIFICATE_RELOAD_INTERVAL;
use branchline_types::{Error, Result};
use branchline_wire::{read_certificates, read_private_key};
use parking_lot::Mutex;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;

pub use self::backend::BackendTls;

/// The DER bytes that start the OIDs of the RSA and the ECDSA signature algorithms.
const RSA_OID_PREFIX: [u8; 8] = [0x2a, 0x86, 0x48, 0x86, 0xf7, 0x0d, 0x01, 0x01];
const ECDSA_OID_PREFIX: [u8; 6] = [0x2a, 0x86, 0x48, 0xce, 0x3d, 0x04];
const SHA2_OID_PREFIX: [u8; 8] = [0x60, 0x86, 0x48, 0x01, 0x65, 0x03, 0x04, 0x02];
const PSS_HASH_TAG: u8 = 0xa0;

/// The last usable content of the certificate's files.
pub struct ClientCertificate {
    certificate_file: PathBuf,
    key_file: PathBuf,
    current: Mutex<Arc<ClientTls>>,
}

impl ClientCertificate {
    pub fn load_files(certificate_file: &Path, key_file: &Path) -> Result<Self> {
        let current = Mutex::new(Arc::new(ClientTls::load(certificate_file, key_file)?));
        Ok(Self { certificate_file: certificate_file.to_owned(), key_file: key_file.to_owned(), current })
    }

    /// A connection keeps the result, because its channel binding must match its handshake.
    pub fn get_tls(&self) -> Arc<ClientTls> {
        self.current.lock().clone()
    }

    /// Picks up renewed files. It never returns.
    pub async fn reload_files(self: Arc<Self>) {
        let mut was_valid = true;
        loop {
            tokio::time::sleep(CERTIFICATE_RELOAD_INTERVAL).await;
            let files = self.clone();
            let loading =
                tokio::task::spawn_blocking(move || ClientTls::load(&files.certificate_file, &files.key_file));
            let Ok(result) = loading.await else { continue };
            if let (Err(error), true) = (&result, was_valid) {
                tracing::error!(%error, "the clients' certificate on disk is unusable, so the gateway keeps its own");
            }
            was_valid = result.map(|tls| *self.current.lock() = Arc::new(tls)).is_ok();
        }
    }
}

pub struct ClientTls {
    pub acceptor: TlsAcceptor,
    /// The `tls-server-end-point` data of RFC 5929. Some signature algorithms, such as Ed25519, define none.
    pub channel_binding: Option<Vec<u8>>,
}

impl ClientTls {
    fn load(certificate_file: &Path, key_file: &Path) -> Result<Self> {
        let chain = read_certificates(certificate_file)?;
        let key = read_private_key(key_file)?;
        let channel_binding = chain.first().and_then(|certificate| hash_certificate(certificate));
        let mut config = ServerConfig::builder_with_provider(Arc::new(default_provider()))
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .map_err(|error| Error::invalid_input(format!("{}: {error}", certificate_file.display())))?;
        config.alpn_protocols = vec![b"postgresql".to_vec()];
        Ok(Self { acceptor: TlsAcceptor::from(Arc::new(config)), channel_binding })
    }
}

/// Returns the content of the first DER element, and the bytes after it.
fn split_element(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (&[_tag, first], rest) = bytes.split_first_chunk()?;
    if first < 0x80 {
        return rest.split_at_checked(first.into());
    }
    let (length, rest) = rest.split_at_checked((first & 0x7f).into())?;
    rest.split_at_checked(length.iter().fold(0, |length, &byte| length << 8 | usize::from(byte)))
}

/// `parameters` are those of an RSASSA-PSS signature. Their first field is its hash function, by default SHA-1.
fn find_pss_digest(parameters: &[u8]) -> Option<&'static digest::Algorithm> {
    let (fields, _) = split_element(parameters)?;
    if fields.first() != Some(&PSS_HASH_TAG) {
        return Some(&digest::SHA256);
    }
    let (oid, _) = split_element(split_element(split_element(fields)?.0)?.0)?;
    match oid.strip_prefix(&SHA2_OID_PREFIX)? {
        [1] => Some(&digest::SHA256),
        [2] => Some(&digest::SHA384),
        [3] => Some(&digest::SHA512),
        [4] => Some(&digest::SHA224),
        _ => None,
    }
}

/// Hashes a certificate with the hash function of its signature algorithm, which is its second field. SHA-256 replaces MD5 and SHA-1.
fn hash_certificate(certificate: &[u8]) -> Option<Vec<u8>> {
    let (_, signature_fields) = split_element(split_element(certificate)?.0)?;
    let (oid, parameters) = split_element(split_element(signature_fields)?.0)?;
    let algorithm = match (oid.strip_prefix(&RSA_OID_PREFIX), oid.strip_prefix(&ECDSA_OID_PREFIX)) {
        (Some([4 | 5 | 11]), _) | (_, Some([1] | [3, 2])) => &digest::SHA256,
        (Some([12]), _) | (_, Some([3, 3])) => &digest::SHA384,
        (Some([13]), _) | (_, Some([3, 4])) => &digest::SHA512,
        (Some([14]), _) | (_, Some([3, 1])) => &digest::SHA224,
        (Some([10]), _) => find_pss_digest(parameters)?,
        _ => return None,
    };
    Some(digest::digest(algorithm, certificate).as_ref().to_vec())
}
