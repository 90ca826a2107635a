//! Accepts clients, and hands each to the forwarding threads.

use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use branchline_rpc::isolate_panic;
use branchline_types::Result;
use futures::FutureExt;
use tokio::net::{TcpListener, TcpStream, UnixListener};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::Gateway;
use crate::peer::configure_socket;
use crate::threads::ThreadPool;

/// Sockets beyond `max_connections`, for cancel requests and for telling clients about the limit.
const EXTRA_SOCKET_COUNT: usize = 256;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A Unix socket also gets the type `TcpStream`, because all later calls on it are those of any stream socket.
async fn accept_socket(
    listener: &TcpListener,
    unix_listener: Option<&UnixListener>,
) -> std::io::Result<(std::net::TcpStream, SocketAddr)> {
    tokio::select! {
        accepted = listener.accept() => {
            let (socket, address) = accepted?;
            // It fails only for a connection that has ended, which the first read then shows.
            configure_socket(&socket).ok();
            Ok((socket.into_std()?, address))
        }
        Some(accepted) = async { Some(unix_listener?.accept().await) } => {
            Ok((OwnedFd::from(accepted?.0.into_std()?).into(), (Ipv4Addr::LOCALHOST, 0).into()))
        }
    }
}

impl Gateway {
    /// Returns only on failure. Dropping the future ends every connection.
    pub(crate) async fn accept_clients(
        self: &Arc<Self>,
        listener: std::net::TcpListener,
        unix_listener: Option<UnixListener>,
    ) -> Result<()> {
        let listener = branchline_node::start_listening(listener)?;
        let stop_token = CancellationToken::new();
        let _stop_guard = stop_token.drop_guard_ref();
        let threads = ThreadPool::start(&self.config, self.metrics.thread_migrations.clone(), &stop_token)?;
        let socket_permits = Arc::new(Semaphore::new(self.config.max_connections as usize + EXTRA_SOCKET_COUNT));
        loop {
            let permit = socket_permits.clone().acquire_owned().await.expect("the semaphore is never closed");
            let (socket, address) = match accept_socket(&listener, unix_listener.as_ref()).await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "accepting a client failed");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let gateway = self.clone();
            threads.spawn_connection(self.metrics.accepted_connections.inc() as usize, async move {
                if let Ok(socket) = TcpStream::from_std(socket) {
                    gateway.metrics.open_connections.inc();
                    // After a panic the client sees its socket close, which claims nothing about a pending request.
                    if let Err(error) = isolate_panic(gateway.serve_socket(socket, address).map(Ok)).await {
                        tracing::error!(client = %address, %error, "a connection has ended");
                    }
                    gateway.metrics.open_connections.dec();
                }
                drop(permit);
            });
        }
    }
}
