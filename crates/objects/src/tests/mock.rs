//! An HTTP server on loopback that can leave a response incomplete.

use std::sync::{Arc, Mutex};

use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::PrivateKeyDer;

/// Maps a request's index and head to the text to send. The connection stays open afterwards.
pub type Handler = fn(usize, &str) -> String;

#[derive(Clone)]
pub struct MockServer {
    pub url: String,
    pub certificate: String,
    requests: Arc<Mutex<Vec<String>>>,
    handler: Handler,
}

pub fn format_response(status: u16, body: &str) -> String {
    let headers = "etag: \"1\"\r\nlast-modified: Fri, 01 Jan 2027 00:00:00 GMT";
    format!("HTTP/1.1 {status} Mock\r\n{headers}\r\ncontent-length: {}\r\n\r\n{body}", body.len())
}

impl MockServer {
    pub async fn start(scheme: &'static str, handler: Handler) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        let key = PrivateKeyDer::Pkcs8(identity.signing_key.serialize_der().into());
        let tls = ServerConfig::builder_with_provider(Arc::new(default_provider()))
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![identity.cert.der().clone()], key);
        let acceptor = TlsAcceptor::from(Arc::new(tls.unwrap()));
        let url = format!("{scheme}://{}", listener.local_addr().unwrap());
        let server = Self { url, certificate: identity.cert.pem(), requests: Arc::default(), handler };
        let listening_server = server.clone();
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let server = listening_server.clone();
                let acceptor = acceptor.clone();
                tokio::spawn(async move {
                    match scheme {
                        "https" => server.serve_requests(acceptor.accept(socket).await?).await,
                        _ => server.serve_requests(socket).await,
                    }
                });
            }
        });
        server
    }

    /// Requests must have no body.
    async fn serve_requests(&self, socket: impl AsyncRead + AsyncWrite + Unpin) -> std::io::Result<()> {
        let mut socket = BufReader::new(socket);
        let mut head = String::new();
        while socket.read_line(&mut head).await? > 0 {
            if head.ends_with("\r\n\r\n") {
                let response = (self.handler)(self.list_requests().len(), &head);
                self.requests.lock().unwrap().push(std::mem::take(&mut head));
                socket.write_all(response.as_bytes()).await?;
                socket.flush().await?;
            }
        }
        Ok(())
    }

    pub fn list_requests(&self) -> Vec<String> {
        self.requests.lock().unwrap().clone()
    }
}
