//! Accepts connections, and passes each to the code that serves its kind.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use branchline_node::NodeContext;
use branchline_types::{Error, NodeName, Result};
use branchline_wire::Scope;
use branchline_wire::asynchronous::Connection;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::appends::AppendThreads;
use super::calls::{CallServer, serve_calls};
use super::store::Store;
use crate::protocol::messages::Chunk;
use crate::protocol::writer::MAX_CHUNK_BYTES;
use crate::request::{ConnectionKind, IDLE_TIMEOUT};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

struct Services {
    context: NodeContext,
    append_threads: AppendThreads,
    calls: Arc<CallServer>,
}

/// Serves until the future is dropped, which closes all connections.
pub async fn accept_connections(listener: TcpListener, store: Arc<Store>, context: NodeContext) -> Result<()> {
    let listener = branchline_node::start_listening(listener)?;
    let append_threads = AppendThreads::start(&store)?;
    let services = Arc::new(Services { context, append_threads, calls: Arc::new(CallServer::new(store)) });
    let mut tasks = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((socket, peer)) => {
                while tasks.try_join_next().is_some() {}
                let services = services.clone();
                tasks.spawn(async move {
                    if let Err(error) = serve_connection(socket, &services).await {
                        tracing::debug!(%peer, %error, "a connection ended");
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn serve_connection(socket: TcpStream, Services { context, append_threads, calls }: &Services) -> Result<()> {
    let (mut connection, scope) = Connection::accept(socket, &context.cluster_secret, context.tls.as_ref()).await?;
    if scope != Scope::Node {
        let error = Error::unauthorized("log servers need a node credential");
        return connection.writer.send_message(&Err::<(), _>(error)).await;
    }
    let greeting = timeout(IDLE_TIMEOUT, connection.reader.receive_message()).await;
    let (node, kind): (NodeName, ConnectionKind) = greeting.map_err(Error::unavailable)??;
    if node != context.name {
        let error = Error::unavailable(format!("its address now belongs to log server {}", context.name));
        return connection.writer.send_message(&Err::<(), _>(error)).await;
    }
    connection.writer.send_message(&Ok::<_, Error>(calls.store.get_identity())).await?;
    calls.store.metrics.accepted_connections.inc();
    match kind {
        ConnectionKind::Appends => append_threads.add_connection(connection.detach_from_runtime()?),
        ConnectionKind::Calls(class) => serve_calls(connection, calls, class).await,
    }
}

pub fn check_chunk(chunk: &Chunk) -> Result<()> {
    let start_lsn = chunk.start_lsn;
    let length = chunk.bytes.len();
    let end_lsn = start_lsn.0.checked_add(length as u64).filter(|_| (1..=MAX_CHUNK_BYTES).contains(&length));
    if end_lsn.is_none_or(|end_lsn| chunk.cursor.get_lsn().0 > end_lsn) {
        return Err(Error::invalid_input(format!("malformed chunk: start_lsn={start_lsn}, length={length}")));
    }
    Ok(())
}
