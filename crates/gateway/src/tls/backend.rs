//! TLS to servers.
//!
//! A server's certificate is self-signed, so it is not verified here. SCRAM binds the login to its hash instead: the
//! login succeeds only if the holder of that certificate's key also holds the role's verifier.

use std::sync::Arc;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::{ClientConfig, DigitallySignedStruct, Error, NamedGroup, SignatureScheme};
use tokio_rustls::{TlsConnector, TlsStream};

use super::hash_certificate;
use crate::peer::Stream;
use crate::protocol::{Messages, SSL_REQUEST_CODE, SqlError, SqlResult, sqlstate};
use crate::threads::Socket;

/// Holds no connector if the operator allows plaintext.
#[derive(Clone)]
pub struct BackendTls(Option<TlsConnector>);

impl BackendTls {
    pub fn new(allow_plaintext: bool) -> Self {
        let mut provider = default_provider();
        // The first group's key share must be one that PostgreSQL's default `ssl_groups` has, or it costs a round trip.
        provider.kx_groups.sort_by_key(|group| group.name() != NamedGroup::X25519);
        let provider = Arc::new(provider);
        let verifier = Arc::new(KeyPossessionVerifier(provider.signature_verification_algorithms));
        let builder = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let builder = builder.expect("the default provider supports the default versions");
        let mut config = builder.dangerous().with_custom_certificate_verifier(verifier).with_no_client_auth();
        config.resumption = Resumption::disabled();
        Self((!allow_plaintext).then(|| Arc::new(config).into()))
    }

    /// Returns the stream, and for TLS the channel binding that the login must use. Only loopback may lack TLS.
    pub async fn negotiate_stream(&self, socket: TcpStream) -> SqlResult<(Box<dyn Stream>, Option<Vec<u8>>)> {
        let address = socket.peer_addr()?;
        let mut socket = Socket::new(socket);
        let Some(connector) = &self.0 else { return Ok((Box::new(socket), None)) };
        let build_error = |code, problem| SqlError::create_fatal(code, format!("the server at {address} {problem}"));
        socket.write_all(&Messages::default().put_packet(&[&SSL_REQUEST_CODE.to_be_bytes()]).0).await?;
        match socket.read_u8().await? {
            b'S' => {}
            b'N' if address.ip().is_loopback() => return Ok((Box::new(socket), None)),
            b'N' => return Err(build_error(sqlstate::INVALID_AUTHORIZATION, "offers no TLS")),
            _ => return Err(build_error(sqlstate::CONNECTION_FAILURE, "could not start a backend")),
        }
        let stream = connector.connect(address.ip().into(), socket).await?;
        let binding = stream.get_ref().1.peer_certificates().and_then(|chain| hash_certificate(chain.first()?));
        let binding =
            binding.ok_or_else(|| build_error(sqlstate::INVALID_AUTHORIZATION, "allows no channel binding"))?;
        Ok((Box::new(TlsStream::from(stream)), Some(binding)))
    }
}

/// Accepts any certificate whose key signed the handshake.
#[derive(Debug)]
struct KeyPossessionVerifier(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for KeyPossessionVerifier {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, certificate, signature, &self.0)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}
