//! Data connections.
//!
//! A connection normally has a thread, which answers a cached read by itself: one `read`, one `write` and no hand-off.
//! The kernel schedules these threads, so neither ingest nor another client's large batch delays such a read. A request
//! that must wait becomes a task, and the thread goes on to the next request. `threads` bounds their number.

mod page_read;
mod reply_queue;
mod shared_threads;
mod start_state;
mod thread_pool;
mod threads;

use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use branchline_page_protocol::{ImportId, Request, ShardTarget};
use branchline_types::{Error, Result};
use branchline_wire::Scope;
use branchline_wire::blocking::{Connection, FrameReader};
use socket2::{SockRef, TcpKeepalive};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

pub use self::page_read::MAX_DEFERRED_BACKGROUND_READS;
use self::page_read::{PageBatch, check_request, read_pages};
use self::reply_queue::ReplyQueue;
pub use self::threads::ConnectionThreads;
use crate::attachment::Attachments;
use crate::ingest::import::{ShardImport, is_imported};

const MAX_CONNECTIONS: usize = 16_384;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Frees the connections of a client host that has vanished. An idle client may stay connected for ever.
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);
/// After this time without a request, a connection can lose its thread.
const READ_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn accept_connections(attachments: Arc<Attachments>, listener: std::net::TcpListener) -> Result<()> {
    let listener = branchline_node::start_listening(listener)?;
    let permits = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    loop {
        let permit = permits.clone().acquire_owned().await.expect("the semaphore is never closed");
        let attachments = attachments.clone();
        let spawned = listener.accept().await.and_then(|(socket, peer)| {
            let socket = socket.into_std()?;
            Ok(tokio::spawn(async move {
                attachments.node.metrics.connections.inc();
                let Err(error) = threads::serve_connection(&attachments, socket).await;
                tracing::debug!(%peer, %error, "a data connection ended");
                attachments.node.metrics.connections.dec();
                drop(permit);
            }))
        });
        if let Err(error) = spawned {
            tracing::warn!(%error, "accepting a data connection failed");
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
        }
    }
}

/// An authenticated connection. Its methods block, and it can move between threads.
struct DataConnection {
    attachments: Arc<Attachments>,
    scope: Scope,
    socket: Arc<TcpStream>,
    reader: FrameReader,
    replies: ReplyQueue,
    /// A read has had `has_low_priority`.
    has_low_priority: bool,
}

impl DataConnection {
    fn accept(attachments: Arc<Attachments>, socket: TcpStream) -> Result<Self> {
        socket.set_nonblocking(false)?;
        socket.set_write_timeout(Some(WRITE_TIMEOUT))?;
        SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME))?;
        let context = &attachments.node.context;
        let check_generation = |database, generation| attachments.check_generation(database, generation);
        let (connection, scope) =
            Connection::accept_checked(socket, &context.cluster_secret, context.tls.as_ref(), check_generation)?;
        let socket = connection.get_socket().clone();
        socket.set_read_timeout(Some(READ_TIMEOUT))?;
        let Connection { reader, writer } = connection;
        let replies = ReplyQueue::new(writer, socket.clone(), attachments.node.clone());
        Ok(Self { attachments, scope, socket, reader, replies, has_low_priority: false })
    }

    /// Returns false if no request arrived within `READ_TIMEOUT`.
    fn serve_request(&mut self, batch: &mut PageBatch) -> Result<bool> {
        let Self { ref attachments, scope, ref mut reader, ref mut replies, .. } = *self;
        if !reader.wait_for_frame()? {
            return Ok(false);
        }
        match reader.receive_message()? {
            Request::ReadPages(request) => {
                self.has_low_priority |= request.has_low_priority;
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
            Request::Ping => replies.send_frame(|frame| encode_message(frame, &Ok::<_, Error>(())))?,
            Request::GetStartState(target) => {
                let attachments = attachments.clone();
                let state = async move {
                    scope.check_branch(target.branch)?;
                    start_state::read_start_state(&attachments, target).await
                };
                replies.defer_reply(state, |state, frame| encode_message(frame, &Ok::<_, Error>(state)));
            }
            request @ (Request::BeginImport(target, id) | Request::BeginImportPart(target, id)) => {
                let is_part = matches!(request, Request::BeginImportPart(..));
                self.socket.set_read_timeout(None)?;
                let result = serve_import(attachments, scope, target, id, is_part, reader, replies);
                replies.send_frame(|frame| encode_message(frame, &result))?;
                // Closing a socket with unread requests would reset it, and the client would lose the error.
                result.inspect_err(|_| while reader.receive_frame().is_ok() {})?;
                self.socket.set_read_timeout(Some(READ_TIMEOUT))?;
            }
            Request::AddImportItem(_) | Request::FinishImport => {
                return Err(Error::invalid_input("no import is in progress"));
            }
        }
        Ok(true)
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
    id: ImportId,
    is_part: bool,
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
    // The client repeats an import on all shards when one fails or moves, and the earlier attempt can commit at any time.
    let accept_repetition =
        |error| match runtime.block_on(shard.run_while_attached(is_imported(&branch.store, target.lsn, id)))? {
            true => Ok(()),
            false => Err(error),
        };
    let begin_import = ShardImport::begin_import(&branch.store, shard.filter, target.lsn, id, is_part);
    let mut import = match runtime.block_on(shard.run_while_attached(begin_import)) {
        Ok(import) => Some(import),
        Err(error) => accept_repetition(error).map(|()| None)?,
    };
    loop {
        replies.send_frame(|frame| encode_message(frame, &Ok::<_, Error>(())))?;
        match reader.receive_message()? {
            Request::AddImportItem(item) => {
                if let Some(import) = &mut import {
                    runtime.block_on(shard.run_while_attached(import.add_item(item))).or_else(accept_repetition)?;
                }
            }
            Request::FinishImport => {
                if let Some(import) = import {
                    runtime.block_on(shard.run_while_attached(import.finish_import(id))).or_else(accept_repetition)?;
                }
                return runtime.block_on(shard.run_while_attached(branch.store.flush_changes()));
            }
            _ => return Err(Error::invalid_input("an import is in progress on this connection")),
        }
    }
}
