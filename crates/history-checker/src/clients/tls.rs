//! The driver's TLS settings.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use tokio_postgres::Config;
use tokio_postgres::config::SslMode;
use tokio_postgres_rustls::MakeRustlsConnect;

#[derive(Clone)]
pub(crate) struct TlsSettings {
    pub connector: MakeRustlsConnect,
    is_required: bool,
}

impl TlsSettings {
    /// With `ca_file`, this is libpq's `sslmode=verify-full`. Without, the URI says whether TLS is required, and no
    /// certificate is verified.
    pub fn build_settings(ca_file: Option<&Path>) -> Result<Self> {
        let provider = Arc::new(aws_lc_rs::default_provider());
        let builder = ClientConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions()?;
        let builder = match ca_file {
            Some(path) => {
                builder.with_root_certificates(read_roots(path).with_context(|| format!("reading {}", path.display()))?)
            }
            None => {
                let verifier = SignatureVerifier(provider.signature_verification_algorithms);
                builder.dangerous().with_custom_certificate_verifier(Arc::new(verifier))
            }
        };
        Ok(Self { connector: MakeRustlsConnect::new(builder.with_no_client_auth()), is_required: ca_file.is_some() })
    }

    /// The driver's parser lacks libpq's `sslrootcert` and `sslmode=verify-full`, which `connector` stands for.
    pub fn parse_uri(&self, uri: &str) -> Result<Config, tokio_postgres::Error> {
        let (base, query) = uri.split_once('?').unwrap_or((uri, ""));
        let parameters: Vec<&str> =
            query.split('&').filter(|parameter| !parameter.starts_with("sslrootcert=")).collect();
        let query = parameters.join("&").replace("sslmode=verify-full", "sslmode=require");
        let mut config: Config = format!("{base}?{query}").parse()?;
        if self.is_required {
            config.ssl_mode(SslMode::Require);
        }
        Ok(config)
    }
}

fn read_roots(path: &Path) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_file_iter(path)? {
        roots.add(certificate?)?;
    }
    anyhow::ensure!(!roots.is_empty(), "the file has no PEM certificate");
    Ok(roots)
}

/// Accepts any certificate whose key signed the handshake. SCRAM's channel binding then authenticates the server.
#[derive(Debug)]
struct SignatureVerifier(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for SignatureVerifier {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.0)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}
