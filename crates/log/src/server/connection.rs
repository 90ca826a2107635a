//! One thread for each connection. A commit's only hand-off on a log server is the wake-up of this thread.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use branchline_node::NodeContext;
use branchline_types::{Error, NodeName, Result, Timestamp};
use branchline_wire::Scope;
use branchline_wire::blocking::Connection;
use parking_lot::Mutex;

use super::journal::Origin;
use super::reads::serve_replica_request;
use super::store::Store;
use crate::clock::BootTime;
use crate::payload::Encoding;
use crate::protocol::messages::{Append, Chunk, LeaseRequest};
use crate::protocol::writer::MAX_CHUNK_BYTES;
use crate::request::{IDLE_TIMEOUT, Request};
use crate::scheduling::request_short_time_slice;

const MAX_CONNECTIONS: usize = 8192;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Bounds the WAL that one connection puts into one fsync, for which other branches' commits wait.
const MAX_BATCH_BYTES: usize = 2 << 20;

/// Dropping it closes the open connections.
#[derive(Default)]
pub struct Connections(Arc<Mutex<Vec<Weak<TcpStream>>>>);

impl Drop for Connections {
    fn drop(&mut self) {
        for socket in self.0.lock().iter().filter_map(Weak::upgrade) {
            socket.shutdown(Shutdown::Both).ok();
        }
    }
}

/// Serves until the future is dropped.
pub async fn accept_connections(listener: TcpListener, store: Arc<Store>, context: NodeContext) -> Result<()> {
    let listener = branchline_node::start_listening(listener)?;
    let connections = Connections::default();
    loop {
        let accepted = listener.accept().await.and_then(|(socket, _)| socket.into_std());
        let started = accepted.map_err(Error::from).and_then(|socket| {
            socket.set_nonblocking(false)?;
            let handle = Arc::new(socket.try_clone()?);
            let mut sockets = connections.0.lock();
            sockets.retain(|socket| socket.strong_count() > 0);
            if sockets.len() >= MAX_CONNECTIONS {
                return Err(Error::unavailable(format!("the limit of {MAX_CONNECTIONS} connections is reached")));
            }
            sockets.push(Arc::downgrade(&handle));
            let store = store.clone();
            let context = context.clone();
            Ok(std::thread::Builder::new().name("log-connection".into()).spawn(move || {
                if let Err(error) = serve_connection(socket, &store, &context) {
                    tracing::debug!(peer = ?handle.peer_addr().ok(), %error, "a connection ended");
                }
            })?)
        });
        if let Err(error) = started {
            tracing::warn!(%error, "cannot accept a connection");
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
        }
    }
}

fn serve_connection(socket: TcpStream, store: &Store, context: &NodeContext) -> Result<()> {
    socket.set_write_timeout(Some(IDLE_TIMEOUT))?;
    let (mut connection, scope) = Connection::accept(socket, &context.cluster_secret, context.tls.as_ref())?;
    connection.get_socket().set_read_timeout(Some(IDLE_TIMEOUT))?;
    if scope != Scope::Node {
        return connection
            .writer
            .send_message(&Err::<(), _>(Error::unauthorized("log servers need a node credential")));
    }
    let encoding = Encoding::select_for_link(connection.get_socket())?;
    loop {
        let (node, request): (NodeName, Request) = connection.reader.receive_message()?;
        if node != context.name {
            let error = Error::unavailable(format!("its address now belongs to log server {}", context.name));
            return connection.writer.send_message(&Err::<(), _>(error));
        }
        match request {
            Request::StartAppends => {
                connection.writer.send_message(&Ok::<_, Error>(store.get_identity()))?;
                return serve_appends(connection, store);
            }
            Request::GetTime => connection.writer.queue_message(&Ok::<_, Error>(Timestamp::now())),
            Request::ListEpochs(branch) => {
                let inventory = store.open_branch(branch).replicas.lock().build_inventory();
                connection.writer.queue_message(&Ok::<_, Error>(inventory))
            }
            Request::ArchiveWal(branch, lsn) => {
                store.open_branch(branch).requested_archive_lsn.fetch_max(lsn.0, Ordering::Relaxed);
                connection.writer.queue_message(&Ok::<_, Error>(()))
            }
            Request::Replica(address, request) => {
                serve_replica_request(store, &address, request, encoding, &mut connection.writer)
            }
        }
        connection.writer.flush_frames()?;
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

/// Waits for one append, and adds those that have already arrived.
fn receive_appends(connection: &mut Connection, appends: &mut Vec<Append>) -> Result<()> {
    let mut byte_count = 0;
    appends.clear();
    while appends.is_empty() || (byte_count < MAX_BATCH_BYTES && has_more_input(connection)) {
        let append: Append = connection.reader.receive_message()?;
        append.chunk.iter().try_for_each(check_chunk)?;
        byte_count += size_of::<Append>() + append.chunk.as_ref().map_or(0, |chunk| chunk.bytes.len());
        appends.push(append);
    }
    Ok(())
}

fn has_more_input(connection: &Connection) -> bool {
    connection.reader.has_frame() || rustix::io::ioctl_fionread(&**connection.get_socket()).is_ok_and(|count| count > 0)
}

fn serve_appends(mut connection: Connection, store: &Store) -> Result<()> {
    request_short_time_slice();
    let mut appends = Vec::new();
    loop {
        receive_appends(&mut connection, &mut appends)?;
        for appends in appends.chunk_by(|left, right| left.address.epoch.branch == right.address.epoch.branch) {
            let id = appends[0].address.epoch.branch;
            let branch = store.open_branch(id);
            let now = BootTime::now();
            let mut replicas = branch.replicas.lock();
            let admitted = appends.iter().filter(|append| replicas.admit_append(append, now));
            let chunks: Vec<_> =
                admitted.filter_map(|append| Some((append.address.epoch, append.chunk.as_ref()?))).collect();
            drop(replicas);
            if let Err(error) = store.store_chunks(&branch, &chunks, Origin::Writer) {
                tracing::error!(branch = %id, %error, "a journal write failed");
            }
            // The last renewal in each epoch acknowledges the earlier ones too.
            let mut answered_epochs = Vec::new();
            for append in appends.iter().rev().filter(|append| matches!(append.lease, LeaseRequest::Renew(_))) {
                if !answered_epochs.contains(&append.address.epoch) {
                    answered_epochs.push(append.address.epoch);
                    let reply = branch.replicas.lock().acknowledge_append(append, Timestamp::now());
                    reply.iter().for_each(|reply| connection.writer.queue_message(reply));
                }
            }
            if connection.writer.flush_frames().is_err() {
                // A writer that has closed its socket may have left its last commits and its release in the input.
                connection.get_socket().shutdown(Shutdown::Write).ok();
            }
            branch.changed.notify_all();
        }
    }
}
