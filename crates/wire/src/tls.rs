//! TLS 1.3 between nodes, with certificates from the cluster's authority.
//!
//! The cryptography is `ring`'s, because every PostgreSQL backend runs the client side (journal/node-tls.md).

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, RwLock};

use branchline_types::{Error, Result};
use rustls::client::danger::ServerCertVerifier;
use rustls::client::{ResolvesClientCert, Resumption, WantsClientCert, WebPkiServerVerifier};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig, SignatureScheme};
use serde::{Deserialize, Serialize};

/// PEM files.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The certificates of the trusted authorities.
    pub ca_file: PathBuf,
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

#[expect(deprecated, reason = "it lacks a post-quantum key exchange, but aws-lc takes 25 ms to start in each process")]
fn build_provider() -> Arc<CryptoProvider> {
    let cipher_suites = vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
    // The default prefers P-384, which costs each side about 0.6 ms more (journal/node-tls.md).
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() })
}

fn build_file_error(path: &Path, cause: impl std::fmt::Display) -> Error {
    Error::invalid_input(format!("{}: {cause}", path.display()))
}

/// Returns at least one certificate.
pub fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    match CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>) {
        Ok(certificates) if certificates.is_empty() => Err(build_file_error(path, "it holds no PEM certificate")),
        result => result.map_err(|error| build_file_error(path, error)),
    }
}

fn read_authorities(path: &Path) -> Result<Vec<Vec<u8>>> {
    Ok(read_certificates(path)?.iter().map(|bytes| bytes.to_vec()).collect())
}

pub fn read_private_key(path: &Path) -> Result<PrivateKeyDer<'static>> {
    let bytes = std::fs::read(path).map_err(|error| build_file_error(path, error))?;
    // A parse error's own text could quote a line of the key.
    PrivateKeyDer::from_pem_slice(&bytes).map_err(|_| build_file_error(path, "it holds no PEM private key"))
}

/// `host` is a DNS name or an IP address, with or without brackets.
pub fn parse_server_name(host: &str) -> Result<ServerName<'static>> {
    ServerName::try_from(host.trim_matches(['[', ']']).to_owned())
        .map_err(|_| Error::invalid_input(format!("host {host:?} is neither a DNS name nor an IP address")))
}

fn build_root_store(authorities: &[Vec<u8>]) -> Arc<RootCertStore> {
    let mut store = RootCertStore::empty();
    store.add_parsable_certificates(authorities.iter().map(|bytes| CertificateDer::from_slice(bytes)));
    Arc::new(store)
}

fn build_client_config(
    authorities: &[Vec<u8>],
    add_identity: impl FnOnce(ConfigBuilder<ClientConfig, WantsClientCert>) -> ClientConfig,
) -> Arc<ClientConfig> {
    let builder = ClientConfig::builder_with_provider(build_provider()).with_protocol_versions(&[&TLS13]);
    let builder = builder.expect("the provider supports TLS 1.3");
    let mut config = add_identity(builder.with_root_certificates(build_root_store(authorities)));
    config.resumption = Resumption::disabled();
    Arc::new(config)
}

/// Returns the settings of a client that has no certificate, and trusts only the authorities in `ca_file`.
pub fn load_client_config(ca_file: &Path) -> Result<Arc<ClientConfig>> {
    Ok(build_client_config(&read_authorities(ca_file)?, |builder| builder.with_no_client_auth()))
}

/// What a client needs to authenticate servers. Its serialized form never has a key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ClientTls {
    /// DER certificates.
    authorities: Vec<Vec<u8>>,
    #[serde(skip)]
    config: OnceLock<Arc<ClientConfig>>,
}

impl ClientTls {
    pub fn get_config(&self) -> &Arc<ClientConfig> {
        self.config.get_or_init(|| build_client_config(&self.authorities, |builder| builder.with_no_client_auth()))
    }
}

/// The certificate and key that new connections present.
#[derive(Debug)]
struct Identity(RwLock<Arc<CertifiedKey>>);

impl Identity {
    fn get_key(&self) -> Arc<CertifiedKey> {
        self.0.read().expect("no holder panics").clone()
    }
}

impl ResolvesServerCert for Identity {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.get_key())
    }
}

impl ResolvesClientCert for Identity {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.get_key())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

/// A node's certificate and key, for both sides of its connections. Clones share them.
#[derive(Clone)]
pub struct NodeTls {
    files: TlsFiles,
    identity: Arc<Identity>,
    client: ClientTls,
    server_config: Arc<ServerConfig>,
}

impl NodeTls {
    pub fn load_files(files: &TlsFiles) -> Result<Self> {
        let authorities = read_authorities(&files.ca_file)?;
        let identity = Arc::new(Identity(RwLock::new(read_key(files)?)));
        let verifier = WebPkiClientVerifier::builder_with_provider(build_root_store(&authorities), build_provider());
        // Computes and API clients have tokens but no certificates. Whatever serves only nodes checks for one.
        let verifier =
            verifier.allow_unauthenticated().build().map_err(|error| build_file_error(&files.ca_file, error))?;
        let builder = ServerConfig::builder_with_provider(build_provider()).with_protocol_versions(&[&TLS13]);
        let builder = builder.expect("the provider supports TLS 1.3");
        let mut server_config = builder.with_client_cert_verifier(verifier).with_cert_resolver(identity.clone());
        server_config.send_tls13_tickets = 0;
        let config = build_client_config(&authorities, |builder| builder.with_client_cert_resolver(identity.clone()));
        let client = ClientTls { authorities, config: config.into() };
        Ok(Self { files: files.clone(), identity, client, server_config: Arc::new(server_config) })
    }

    /// Reads the certificate and key again, and uses them for new connections if they are valid for `host` now.
    pub fn reload_certificate(&self, host: &str) -> Result<()> {
        let key = read_key(&self.files)?;
        let roots = build_root_store(&self.client.authorities);
        let verifier = WebPkiServerVerifier::builder_with_provider(roots, build_provider()).build();
        let verifier = verifier.map_err(|error| build_file_error(&self.files.ca_file, error))?;
        verifier
            .verify_server_cert(&key.cert[0], &key.cert[1..], &parse_server_name(host)?, &[], UnixTime::now())
            .map_err(|error| build_file_error(&self.files.certificate_file, error))?;
        *self.identity.0.write().expect("no holder panics") = key;
        Ok(())
    }

    pub fn get_files(&self) -> &TlsFiles {
        &self.files
    }

    /// Returns the DER certificates of the node's chain and of the authorities.
    pub fn list_certificates(&self) -> Vec<Vec<u8>> {
        let key = self.identity.get_key();
        key.cert.iter().map(|bytes| bytes.to_vec()).chain(self.client.authorities.iter().cloned()).collect()
    }

    /// It presents the node's certificate.
    pub fn get_client_config(&self) -> &Arc<ClientConfig> {
        self.client.get_config()
    }

    /// It verifies a client's certificate, but also admits a client without one.
    pub fn get_server_config(&self) -> &Arc<ServerConfig> {
        &self.server_config
    }

    pub(crate) fn build_client(&self, has_certificate: bool) -> ClientTls {
        let config = if has_certificate { self.client.config.clone() } else { OnceLock::new() };
        ClientTls { authorities: self.client.authorities.clone(), config }
    }
}

fn read_key(files: &TlsFiles) -> Result<Arc<CertifiedKey>> {
    let key = read_private_key(&files.key_file)?;
    let key = CertifiedKey::from_der(read_certificates(&files.certificate_file)?, key, &build_provider());
    key.map(Arc::new).map_err(|error| build_file_error(&files.key_file, error))
}
