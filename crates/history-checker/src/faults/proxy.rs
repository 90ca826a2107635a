//! The TCP proxy through which the nodes of the namespaces reach etcd and the object store.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};

const BUFFER_BYTES: usize = 64 << 10;
const MEAN_READS_PER_RESET: u32 = 3;
const MAX_DELAY_MILLIS: u64 = 2000;

/// What happens to the bytes of responses. The requests have reached the server, and may have taken effect.
#[derive(Clone, Copy, Debug)]
pub(super) enum ResponseFault {
    Delay,
    /// Closes the connection before a response, or in the middle of one.
    Drop,
}

#[derive(Clone, Default)]
pub(super) struct Proxy {
    fault: Arc<Mutex<Option<ResponseFault>>>,
}

impl Proxy {
    pub fn set_fault(&self, fault: Option<ResponseFault>) {
        *self.fault.lock() = fault;
    }

    /// Forwards to `port` on loopback.
    pub async fn forward_connections(self, listener: TcpListener, port: u16) {
        while let Ok((mut incoming, _)) = listener.accept().await {
            let proxy = self.clone();
            tokio::spawn(async move {
                let mut outgoing = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await?;
                incoming.set_nodelay(true)?;
                outgoing.set_nodelay(true)?;
                let ((mut client_reader, client_writer), (server_reader, mut server_writer)) =
                    (incoming.split(), outgoing.split());
                tokio::select! {
                    result = tokio::io::copy(&mut client_reader, &mut server_writer) => result.map(drop),
                    result = proxy.forward_responses(server_reader, client_writer) => result,
                }
            });
        }
    }

    async fn forward_responses(&self, mut server: ReadHalf<'_>, mut client: WriteHalf<'_>) -> std::io::Result<()> {
        let mut buffer = vec![0; BUFFER_BYTES];
        while let length @ 1.. = server.read(&mut buffer).await? {
            let fault = *self.fault.lock();
            match fault {
                Some(ResponseFault::Drop) if rand::random_ratio(1, MEAN_READS_PER_RESET) => {
                    return client.write_all(&buffer[..rand::random_range(0..length)]).await;
                }
                Some(ResponseFault::Delay) => {
                    tokio::time::sleep(Duration::from_millis(rand::random_range(0..MAX_DELAY_MILLIS))).await
                }
                _ => {}
            }
            client.write_all(&buffer[..length]).await?;
        }
        Ok(())
    }
}
