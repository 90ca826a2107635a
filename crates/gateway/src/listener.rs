//! Accepts clients, and hands each to the forwarding threads.

use std::sync::Arc;
use std::time::Duration;

use branchline_types::Result;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::Gateway;
use crate::threads::ThreadPool;

/// Sockets beyond `max_connections`, for cancel requests and for telling clients about the limit.
const EXTRA_SOCKET_COUNT: usize = 256;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

impl Gateway {
    /// Returns only on failure. Dropping the future ends every connection.
    pub(crate) async fn accept_clients(self: &Arc<Self>, listener: std::net::TcpListener) -> Result<()> {
        listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(listener)?;
        socket2::SockRef::from(&listener).listen(i32::MAX)?;
        let stop_token = CancellationToken::new();
        let _stop_guard = stop_token.drop_guard_ref();
        let threads = ThreadPool::start(&self.config, self.metrics.thread_migrations.clone(), &stop_token)?;
        let socket_permits = Arc::new(Semaphore::new(self.config.max_connections as usize + EXTRA_SOCKET_COUNT));
        loop {
            let permit = socket_permits.clone().acquire_owned().await.expect("the semaphore is never closed");
            let (socket, address) = match listener.accept().await {
                Ok((socket, address)) => (socket.into_std()?, address),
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
                    gateway.serve_socket(socket, address).await;
                    gateway.metrics.open_connections.dec();
                }
                drop(permit);
            });
        }
    }
}
