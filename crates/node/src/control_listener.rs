//! The HTTP server of a node's control port, with bounds on what an unauthenticated peer can hold.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::DefaultBodyLimit;
use axum::{Extension, Router};
use branchline_rpc::{IDLE_TIMEOUT, UncertifiedClient};
use branchline_types::{Error, Result};
use branchline_wire::NodeTls;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tower_http::timeout::RequestBodyDeadlineLayer;

const MAX_CONNECTIONS: usize = 4096;
const MAX_HEADER_BYTES: usize = 64 << 10;
const MAX_BODY_BYTES: usize = 2 << 20;
/// For the first byte, and again for the TLS handshake.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// For a request's body, and for a client to take bytes of a response.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(30);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const TLS_HANDSHAKE_RECORD_TYPE: u8 = 0x16;
/// All clients of a lost gateway or server reconnect at once. The kernel limits it to `somaxconn`.
const LISTEN_BACKLOG: i32 = i32::MAX;

/// Call it when the service can answer, because clients wait for a listening port.
pub fn start_listening(listener: std::net::TcpListener) -> std::io::Result<TcpListener> {
    // It precedes the registration, because Tokio would remember the hangup that a socket reports until it listens.
    rustix::net::listen(&listener, LISTEN_BACKLOG)?;
    listener.set_nonblocking(true)?;
    TcpListener::from_std(listener)
}

/// Dropping the future closes the open connections.
pub async fn accept_connections(listener: std::net::TcpListener, routes: Router, tls: Option<&NodeTls>) -> Result<()> {
    // Accepted sockets inherit it.
    sockopt::set_tcp_user_timeout(&listener, TRANSFER_TIMEOUT.as_millis() as u32).map_err(std::io::Error::from)?;
    let listener = start_listening(listener)?;
    let routes = routes.layer((DefaultBodyLimit::max(MAX_BODY_BYTES), RequestBodyDeadlineLayer::new(TRANSFER_TIMEOUT)));
    let uncertified_routes = routes.clone().layer(Extension(UncertifiedClient));
    let acceptor = tls.map(|tls| TlsAcceptor::from(tls.get_server_config().clone()));
    let server = Arc::new(Server { routes, uncertified_routes, acceptor });
    let mut connections = JoinSet::new();
    loop {
        let accepted = listener.accept().await;
        while connections.try_join_next().is_some() {}
        match accepted {
            Ok((_, peer)) if connections.len() >= MAX_CONNECTIONS => {
                tracing::warn!(%peer, "closed a control connection, because {MAX_CONNECTIONS} are open");
            }
            Ok((socket, peer)) => {
                let server = server.clone();
                connections.spawn(async move {
                    if let Err(error) = server.serve_socket(socket).await {
                        tracing::debug!(%peer, %error, "a control connection ended");
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "accepting a control connection failed");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

struct Server {
    routes: Router,
    /// For TLS clients without a certificate.
    uncertified_routes: Router,
    acceptor: Option<TlsAcceptor>,
}

impl Server {
    async fn serve_socket(&self, mut socket: TcpStream) -> Result<()> {
        socket.set_nodelay(true)?;
        let Some(acceptor) = &self.acceptor else { return serve_requests(socket, &self.routes).await };
        let mut first_byte = [0];
        timeout(HANDSHAKE_TIMEOUT, socket.peek(&mut first_byte)).await.map_err(Error::unavailable)??;
        if first_byte != [TLS_HANDSHAKE_RECORD_TYPE] {
            // Closing a socket with unread input resets it, and the client could lose the response.
            socket.try_read(&mut vec![0; MAX_HEADER_BYTES]).ok();
            let response = "HTTP/1.1 400 Bad Request\r\nconnection: close\r\n\r\nThis port requires TLS: use https.\n";
            return Ok(socket.write_all(response.as_bytes()).await?);
        }
        let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket)).await.map_err(Error::unavailable)??;
        let is_certified = stream.get_ref().1.peer_certificates().is_some();
        serve_requests(stream, if is_certified { &self.routes } else { &self.uncertified_routes }).await
    }
}

async fn serve_requests(stream: impl AsyncRead + AsyncWrite + Unpin, routes: &Router) -> Result<()> {
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(MAX_HEADER_BYTES);
    let service = TowerToHyperService::new(routes.clone());
    builder.serve_connection(TokioIo::new(stream), service).await.map_err(Error::unavailable)
}
