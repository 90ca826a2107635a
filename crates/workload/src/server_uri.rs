//! A server's URI, and the sockets that it describes.

use std::io::{self, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use branchline_types::{Error, Result};
use bytes::BytesMut;
use percent_encoding::percent_decode_str;
use rand::seq::SliceRandom;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use rustls_platform_verifier::ConfigVerifierExt;
use tokio_postgres::config::{Host, LoadBalanceHosts, SslMode};
use tokio_postgres::{Client, Config, NoTls};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::convert_error;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// After this time without a response, a blocking connection counts as lost.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(90);
const DEFAULT_PORT: u16 = 5432;

pub trait Stream: Read + Write + Send {}
impl<T: Read + Write + Send> Stream for T {}

/// `sslmode=require` and `sslmode=verify-full` both use TLS, and verify the server's certificate and name against
/// `sslrootcert`, `PGSSLROOTCERT` or the system's roots. The other modes use no TLS.
#[derive(Clone)]
pub struct ServerUri {
    pub(crate) config: Config,
    tls: Option<Arc<ClientConfig>>,
}

impl ServerUri {
    pub fn parse(uri: &str) -> Result<Self> {
        let (address, query) = uri.split_once('?').unwrap_or((uri, ""));
        let mut root_file = std::env::var_os("PGSSLROOTCERT").map(PathBuf::from);
        let mut parameters = Vec::new();
        // The driver's parser knows neither `sslrootcert` nor `verify-full`.
        for parameter in query.split_terminator('&') {
            match parameter.split_once('=') {
                Some(("sslrootcert", path)) => root_file = Some((*percent_decode_str(path).decode_utf8_lossy()).into()),
                Some(("sslmode", "verify-full")) => parameters.push("sslmode=require"),
                _ => parameters.push(parameter),
            }
        }
        let uri =
            if parameters.is_empty() { address.to_owned() } else { format!("{address}?{}", parameters.join("&")) };
        let config: Config = uri.parse().map_err(|error| Error::invalid_input(convert_error(error)))?;
        let tls = (config.get_ssl_mode() == SslMode::Require).then(|| build_tls_config(root_file)).transpose()?;
        Ok(Self { config, tls: tls.map(Arc::new) })
    }

    pub(crate) fn uses_tls(&self) -> bool {
        self.tls.is_some()
    }

    pub async fn connect_client(&self) -> Result<Client> {
        let client = match &self.tls {
            Some(tls) => {
                let connected = self.config.connect(MakeRustlsConnect::new(ClientConfig::clone(tls))).await;
                connected.map(|(client, connection)| (client, tokio::spawn(connection)))
            }
            None => self.config.connect(NoTls).await.map(|(client, connection)| (client, tokio::spawn(connection))),
        };
        client.map(|(client, _)| client).map_err(convert_error)
    }

    /// Returns the TCP hosts in libpq's order: as listed, or shuffled with `load_balance_hosts=random`.
    pub(crate) fn list_hosts(&self) -> Vec<(&str, u16)> {
        let ports = self.config.get_ports().iter().copied().cycle().chain(std::iter::repeat(DEFAULT_PORT));
        let mut hosts = Vec::new();
        for (host, port) in self.config.get_hosts().iter().zip(ports) {
            if let Host::Tcp(host) = host {
                hosts.push((host.as_str(), port));
            }
        }
        if self.config.get_load_balance_hosts() == LoadBalanceHosts::Random {
            hosts.shuffle(&mut rand::rng());
        }
        hosts
    }

    /// Returns a blocking stream and a clone of its socket.
    pub(crate) fn open_stream(&self, host: &str, port: u16) -> io::Result<(Box<dyn Stream>, TcpStream)> {
        let socket = connect_socket(host, port)?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(RESPONSE_TIMEOUT))?;
        let stream = socket.try_clone()?;
        match &self.tls {
            Some(tls) => Ok((Box::new(start_tls(tls.clone(), host, stream)?), socket)),
            None => Ok((Box::new(stream), socket)),
        }
    }
}

fn build_tls_config(root_file: Option<PathBuf>) -> Result<ClientConfig> {
    let Some(path) = root_file else {
        return ClientConfig::with_platform_verifier().map_err(Error::internal);
    };
    let build_error = |error| Error::invalid_input(format!("sslrootcert {}: {error}", path.display()));
    let certificates = CertificateDer::pem_file_iter(&path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates.map_err(build_error)?);
    let builder = ClientConfig::builder_with_provider(default_provider().into()).with_safe_default_protocol_versions();
    Ok(builder.map_err(Error::internal)?.with_root_certificates(roots).with_no_client_auth())
}

fn connect_socket(host: &str, port: u16) -> io::Result<TcpStream> {
    let mut socket = Err(io::Error::other(format!("{host} has no address")));
    for address in (host, port).to_socket_addrs()? {
        socket = socket.or_else(|_| TcpStream::connect_timeout(&address, CONNECT_TIMEOUT));
    }
    socket
}

fn start_tls(tls: Arc<ClientConfig>, host: &str, mut socket: TcpStream) -> io::Result<impl Stream + use<>> {
    let mut request = BytesMut::new();
    let mut response = [0];
    postgres_protocol::message::frontend::ssl_request(&mut request);
    socket.write_all(&request)?;
    socket.read_exact(&mut response)?;
    if response != *b"S" {
        return Err(io::Error::other(format!("{host} does not offer TLS, which the URI's sslmode requires")));
    }
    let server_name = host.to_owned().try_into().map_err(io::Error::other)?;
    Ok(StreamOwned::new(ClientConnection::new(tls, server_name).map_err(io::Error::other)?, socket))
}
