//! Data connections.
//!
//! Each connection has a thread, which answers a cached read by itself: one `read`, one `write` and no hand-off. The
//! kernel schedules these threads, so neither ingest nor another client's large batch delays such a read. A request that
//! must wait becomes a task, and the thread goes on to the next request.

mod page_read;
mod reply_queue;
mod start_state;

use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use branchline_page_protocol::{Request, ShardTarget};
use branchline_page_store::lower_thread_priority;
use branchline_types::{Error, Result};
use branchline_wire::Scope;
use branchline_wire::blocking::{Connection, FrameReader};
use socket2::{SockRef, TcpKeepalive};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

pub use self::page_read::MAX_DEFERRED_BACKGROUND_READS;
use self::page_read::{PageBatch, check_request, read_pages};
use self::reply_queue::ReplyQueue;
use crate::attachment::Attachments;
use crate::ingest::import::ShardImport;

const MAX_CONNECTIONS: usize = 16_384;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Frees the threads of a client host that has vanished. An idle client may stay connected for ever.
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);

pub async fn accept_connections(attachments: Arc<Attachments>, listener: std::net::TcpListener) -> Result<()> {
    listener.set_nonblocking(true)?;
    let listener = tokio::net::TcpListener::from_std(listener)?;
    let permits = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    loop {
        let permit = permits.clone().acquire_owned().await.expect("the semaphore is never closed");
        let (attachments, runtime) = (attachments.clone(), Handle::current());
        let spawned = listener.accept().await.and_then(|(socket, peer)| {
            let socket = socket.into_std()?;
            std::thread::Builder::new().name("page-reads".to_owned()).spawn(move || {
                let (_permit, _runtime_context) = (permit, runtime.enter());
                attachments.node.metrics.connections.inc();
                if let Err(error) = serve_connection(&attachments, socket) {
                    tracing::debug!(%peer, %error, "a data connection ended");
                }
                attachments.node.metrics.connections.dec();
            })
        });
        if let Err(error) = spawned {
            tracing::warn!(%error, "accepting a data connection failed");
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
        }
    }
}

fn serve_connection(attachments: &Arc<Attachments>, socket: TcpStream) -> Result<()> {
    socket.set_nonblocking(false)?;
    socket.set_write_timeout(Some(WRITE_TIMEOUT))?;
    SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME))?;
    let context = &attachments.node.context;
    let (connection, scope) = Connection::accept(socket, &context.cluster_secret, context.tls.as_ref())?;
    let socket = connection.get_socket().clone();
    let Connection { mut reader, writer } = connection;
    let mut replies = ReplyQueue::new(writer, socket, attachments.node.metrics.failed_requests.clone());
    let mut batch = PageBatch::default();
    loop {
        match reader.receive_message()? {
            Request::ReadPages(request) => {
                if request.is_background {
                    lower_thread_priority();
                }
                let validity = check_request(&request, scope);
                if validity.is_ok() && batch.read_cached_pages(attachments, &request) {
                    replies.send_frame(|frame| batch.encode_reply(frame))?;
                } else {
                    let attachments = attachments.clone();
                    replies.defer_reply(
                        async move {
                            validity?;
                            read_pages(&attachments, request).await
                        },
                        PageBatch::encode_reply,
                    );
                }
            }
            Request::GetStartState(target) => {
                let attachments = attachments.clone();
                let state = async move {
                    scope.check_branch(target.branch)?;
                    start_state::read_start_state(&attachments, target).await
                };
                replies.defer_reply(state, |state, frame| encode_message(frame, &Ok::<_, Error>(state)));
            }
            Request::BeginImport(target) => {
                let result = serve_import(attachments, scope, target, &mut reader, &mut replies);
                replies.send_frame(|frame| encode_message(frame, &result))?;
                if result.is_err() {
                    // Closing a socket with unread requests would reset it, and the client would lose the error.
                    while reader.receive_frame().is_ok() {}
                    return result;
                }
            }
            Request::AddImportItem(_) | Request::FinishImport => {
                return Err(Error::invalid_input("no import is in progress"));
            }
        }
    }
}

fn encode_message(frame: &mut Vec<u8>, message: &impl serde::Serialize) {
    postcard::to_io(message, frame).expect("a reply serializes into memory");
}

/// Answers every request of an import but the last one.
fn serve_import(
    attachments: &Attachments,
    scope: Scope,
    target: ShardTarget,
    reader: &mut FrameReader,
    replies: &mut ReplyQueue,
) -> Result<()> {
    if scope != Scope::Node {
        return Err(Error::unauthorized("an import requires a node's credential"));
    }
    let runtime = Handle::current();
    let shard = runtime
        .block_on(attachments.find_shard(target.branch.get_database(), |shard| shard.filter.range == target.range))?;
    let branch = runtime.block_on(shard.open_branch(target.branch))?;
    let mut import = ShardImport::begin_import(&branch.store, shard.filter, target.lsn)?;
    loop {
        replies.send_frame(|frame| encode_message(frame, &Ok::<_, Error>(())))?;
        match reader.receive_message()? {
            Request::AddImportItem(item) => runtime.block_on(shard.run_while_attached(import.add_item(item)))?,
            Request::FinishImport => return runtime.block_on(shard.run_while_attached(import.finish_import())),
            _ => return Err(Error::invalid_input("an import is in progress on this connection")),
        }
    }
}
