//! The TCP proxy through which the nodes of the namespaces reach etcd and the object store.

use std::io;
use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

const BUFFER_BYTES: usize = 64 << 10;
const MEAN_READS_PER_RESET: u32 = 3;
const MEAN_READS_PER_WITHHELD_RESPONSE: u32 = 10;
const MAX_DELAY_MILLIS: u64 = 2000;

/// Except with `Status`, the requests have reached the server, and may have taken effect.
#[derive(Clone, Copy, Debug)]
pub(super) enum ResponseFault {
    Delay,
    /// Closes the connection before a response, or in the middle of one.
    Drop,
    /// Keeps the connection open, and sends nothing more on it, even after the repair.
    Withhold,
    /// Answers about `percent` of the requests with an S3 error, without forwarding them.
    Status {
        status: u16,
        code: &'static str,
        percent: u32,
    },
}

#[derive(Clone)]
pub(super) struct Proxy {
    fault: Arc<Mutex<Option<ResponseFault>>>,
    affected_response_count: Arc<AtomicUsize>,
    acceptor: TlsAcceptor,
}

impl Proxy {
    /// The proxy presents the `host.crt` of `certificate_directory` when it answers a request itself.
    pub fn load_certificate(certificate_directory: &Path) -> Result<Self> {
        let chain = CertificateDer::pem_file_iter(certificate_directory.join("host.crt"))?.collect::<Result<_, _>>()?;
        let key = PrivateKeyDer::from_pem_file(certificate_directory.join("host.key"))?;
        let builder = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()));
        let config =
            builder.with_safe_default_protocol_versions()?.with_no_client_auth().with_single_cert(chain, key)?;
        Ok(Self { fault: Arc::default(), affected_response_count: Arc::default(), acceptor: Arc::new(config).into() })
    }

    pub fn set_fault(&self, fault: ResponseFault) {
        *self.fault.lock() = Some(fault);
    }

    /// Returns the number of responses that the fault affected.
    pub fn clear_fault(&self) -> usize {
        *self.fault.lock() = None;
        self.affected_response_count.swap(0, Ordering::Relaxed)
    }

    /// Forwards to `port` on loopback.
    pub async fn forward_connections(self, listener: TcpListener, port: u16) {
        while let Ok((incoming, _)) = listener.accept().await {
            tokio::spawn(self.clone().forward_connection(incoming, port));
        }
    }

    async fn forward_connection(self, mut incoming: TcpStream, port: u16) -> io::Result<()> {
        incoming.set_nodelay(true)?;
        if let Some((status, code)) = self.choose_error() {
            return self.send_error(incoming, status, code).await;
        }
        let mut outgoing = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await?;
        outgoing.set_nodelay(true)?;
        let (client_reader, client_writer) = incoming.split();
        let (server_reader, server_writer) = outgoing.split();
        tokio::select! {
            result = self.forward_requests(client_reader, server_writer) => result,
            result = self.forward_responses(server_reader, client_writer) => result,
        }
    }

    fn choose_error(&self) -> Option<(u16, &'static str)> {
        let Some(ResponseFault::Status { status, code, percent }) = *self.fault.lock() else { return None };
        rand::random_ratio(percent, 100).then_some((status, code))
    }

    fn count_response(&self) {
        self.affected_response_count.fetch_add(1, Ordering::Relaxed);
    }

    async fn send_error(&self, client: TcpStream, status: u16, code: &str) -> io::Result<()> {
        let mut client = BufReader::new(self.acceptor.accept(client).await?);
        let mut content_length = 0;
        let mut header_lines = (&mut client).lines();
        while let Some(line) = header_lines.next_line().await?.filter(|line| !line.is_empty()) {
            if let Some(value) = line.to_ascii_lowercase().strip_prefix("content-length:") {
                content_length = value.trim().parse().map_err(io::Error::other)?;
            }
        }
        tokio::io::copy(&mut (&mut client).take(content_length), &mut tokio::io::sink()).await?;
        let body = format!("<Error><Code>{code}</Code></Error>");
        let headers = format!("Connection: close\r\nContent-Length: {}", body.len());
        client.write_all(format!("HTTP/1.1 {status} {code}\r\n{headers}\r\n\r\n{body}").as_bytes()).await?;
        self.count_response();
        client.shutdown().await
    }

    /// The proxy cannot answer inside the server's TLS session, so it closes the connection, and answers the retry.
    async fn forward_requests(&self, mut client: ReadHalf<'_>, mut server: WriteHalf<'_>) -> io::Result<()> {
        let mut buffer = vec![0; BUFFER_BYTES];
        while let length @ 1.. = client.read(&mut buffer).await?
            && self.choose_error().is_none()
        {
            server.write_all(&buffer[..length]).await?;
        }
        Ok(())
    }

    async fn forward_responses(&self, mut server: ReadHalf<'_>, mut client: WriteHalf<'_>) -> io::Result<()> {
        let mut buffer = vec![0; BUFFER_BYTES];
        while let length @ 1.. = server.read(&mut buffer).await? {
            let fault = *self.fault.lock();
            match fault {
                Some(ResponseFault::Drop) if rand::random_ratio(1, MEAN_READS_PER_RESET) => {
                    self.count_response();
                    return client.write_all(&buffer[..rand::random_range(0..length)]).await;
                }
                Some(ResponseFault::Withhold) if rand::random_ratio(1, MEAN_READS_PER_WITHHELD_RESPONSE) => {
                    self.count_response();
                    return std::future::pending().await;
                }
                Some(ResponseFault::Delay) => {
                    self.count_response();
                    tokio::time::sleep(Duration::from_millis(rand::random_range(0..MAX_DELAY_MILLIS))).await
                }
                _ => {}
            }
            client.write_all(&buffer[..length]).await?;
        }
        Ok(())
    }
}
