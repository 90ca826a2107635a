//! Accepts clients, and assigns each to one forwarding thread for its whole life.
//!
//! Each thread has its own runtime. One work-stealing runtime with as many threads reached about
//! a quarter of the throughput (journal/gateway-forwarding.md).

use std::sync::Arc;
use std::time::Duration;

use branchline_types::Result;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Semaphore, oneshot};

use crate::Gateway;

/// Sockets beyond `max_connections`, for cancel requests and for telling clients about the limit.
const EXTRA_SOCKET_COUNT: usize = 256;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Dropping it ends the thread and its connections.
struct ForwardingThread {
    runtime: Handle,
    _stop_sender: oneshot::Sender<()>,
}

impl ForwardingThread {
    fn spawn(index: usize) -> Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (stop_sender, stop_receiver) = oneshot::channel();
        let thread = Self { runtime: runtime.handle().clone(), _stop_sender: stop_sender };
        std::thread::Builder::new()
            .name(format!("forwarding-{index}"))
            .spawn(move || runtime.block_on(stop_receiver))?;
        Ok(thread)
    }
}

impl Gateway {
    /// Returns only on failure.
    pub(crate) async fn accept_clients(self: &Arc<Self>, listener: std::net::TcpListener) -> Result<()> {
        listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(listener)?;
        socket2::SockRef::from(&listener).listen(i32::MAX)?;
        let threads = (0..self.config.forwarding_threads.get()).map(ForwardingThread::spawn);
        let threads = threads.collect::<Result<Vec<_>>>()?;
        let socket_permits = Arc::new(Semaphore::new(self.config.max_connections as usize + EXTRA_SOCKET_COUNT));
        for thread in threads.iter().cycle() {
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
            thread.runtime.spawn(async move {
                if let Ok(socket) = TcpStream::from_std(socket) {
                    gateway.metrics.accepted_connections.inc();
                    gateway.metrics.open_connections.inc();
                    gateway.serve_socket(socket, address).await;
                    gateway.metrics.open_connections.dec();
                }
                drop(permit);
            });
        }
        unreachable!("forwarding_threads is positive")
    }
}
