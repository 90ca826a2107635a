//! Serves the concurrent calls of one connection, and schedules the disk and CPU work of all of them.
//!
//! A call that waits for WAL is a suspended task. A call that works holds a permit of its class, and never holds that
//! while it waits for a socket, so a client that does not read delays only itself.

use std::collections::HashMap;
use std::sync::Arc;

use branchline_types::{Error, Result, Timestamp};
use branchline_wire::asynchronous::{Connection, FrameWriter};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::reads::ReplicaReader;
use super::store::{Branch, Store};
use crate::payload::Encoding;
use crate::protocol::messages::ReplicaAddress;
use crate::request::{CallClass, CallFrame, CallId, Fetch, IDLE_TIMEOUT, ReplicaRequest, Request};
use crate::run_blocking;

pub const MAX_RECOVERY_THREADS: usize = 4;
pub const MAX_READER_THREADS: usize = 8;
/// Test branches share this many of the readers' threads, so a production read waits for at most this many of theirs.
const MAX_TEST_BRANCH_THREADS: usize = 2;
/// Bounds a connection's memory: its replies that are being built, or that its socket has not taken.
const MAX_UNSENT_REPLIES: usize = 8;

pub struct CallServer {
    pub store: Arc<Store>,
    recovery_permits: Arc<Semaphore>,
    reader_permits: Arc<Semaphore>,
    test_branch_permits: Arc<Semaphore>,
}

async fn acquire_permit(semaphore: &Arc<Semaphore>) -> OwnedSemaphorePermit {
    semaphore.clone().acquire_owned().await.expect("the semaphore is never closed")
}

impl CallServer {
    pub fn new(store: Arc<Store>) -> Self {
        let [recovery_permits, reader_permits, test_branch_permits] =
            [MAX_RECOVERY_THREADS, MAX_READER_THREADS, MAX_TEST_BRANCH_THREADS].map(Semaphore::new).map(Arc::new);
        Self { store, recovery_permits, reader_permits, test_branch_permits }
    }

    async fn reserve_thread(&self, class: CallClass) -> Vec<OwnedSemaphorePermit> {
        match class {
            CallClass::Status | CallClass::Recovery => vec![acquire_permit(&self.recovery_permits).await],
            CallClass::Production => vec![acquire_permit(&self.reader_permits).await],
            CallClass::TestBranch => {
                vec![acquire_permit(&self.test_branch_permits).await, acquire_permit(&self.reader_permits).await]
            }
        }
    }
}

struct Reply {
    /// An encoded `Result`.
    bytes: Vec<u8>,
    _permit: Option<OwnedSemaphorePermit>,
}

fn encode_reply<T: Serialize>(result: Result<T>) -> Reply {
    Reply { bytes: postcard::to_stdvec(&result).expect("messages serialize into memory"), _permit: None }
}

struct Session {
    server: Arc<CallServer>,
    class: CallClass,
    encoding: Encoding,
    reply_permits: Arc<Semaphore>,
}

impl Session {
    async fn run_on_thread<T: Serialize>(
        &self,
        address: ReplicaAddress,
        work: impl FnOnce(ReplicaReader) -> Result<T> + Send + 'static,
    ) -> Reply {
        let reply_permit = acquire_permit(&self.reply_permits).await;
        let thread_permits = self.server.reserve_thread(self.class).await;
        let branch = self.server.store.open_branch(address.epoch.branch);
        // The thread owns its permits, because it outlives a cancelled call.
        let reply = run_blocking(move || {
            let _thread_permits = thread_permits;
            Ok(encode_reply(work(ReplicaReader { branch: &branch, address: &address })))
        });
        Reply { _permit: Some(reply_permit), ..reply.await.unwrap_or_else(|error| encode_reply::<()>(Err(error))) }
    }

    /// A reader has one fetch in flight, so the decoding of a backlog would otherwise add to each round trip. It uses
    /// only an idle thread, and none for test branches.
    fn start_readahead(&self, branch: Arc<Branch>, address: ReplicaAddress, fetch: &Fetch) {
        if self.class == CallClass::Production
            && let Some(range) = (ReplicaReader { branch: &branch, address: &address }).find_next_range(fetch)
            && let Ok(permit) = self.server.reader_permits.clone().try_acquire_owned()
        {
            let segment_size = fetch.segment_size;
            tokio::spawn(run_blocking(move || {
                let _permit = permit;
                ReplicaReader { branch: &branch, address: &address }.decode_ahead(range, segment_size);
                Ok(())
            }));
        }
    }

    async fn serve_request(&self, request: Request) -> Reply {
        let store = &self.server.store;
        match request {
            Request::GetTime => encode_reply(Ok(Timestamp::now())),
            Request::ListEpochs(branch) => {
                encode_reply(Ok(store.open_branch(branch).replicas.lock().build_inventory()))
            }
            Request::ArchiveWal(branch, lsn) => {
                store.open_branch(branch).requested_archive_lsn.fetch_max(lsn.0, std::sync::atomic::Ordering::Relaxed);
                encode_reply(Ok(()))
            }
            Request::Replica(address, request) => self.serve_replica_request(address, request).await,
        }
    }

    async fn serve_replica_request(&self, address: ReplicaAddress, request: ReplicaRequest) -> Reply {
        let store = self.server.store.clone();
        let branch = store.open_branch(address.epoch.branch);
        let encoding = self.encoding;
        match request {
            ReplicaRequest::GetStatus { should_seal } => {
                if should_seal {
                    branch.replicas.lock().seal_epochs(address.epoch.number);
                }
                encode_reply(Ok(ReplicaReader { branch: &branch, address: &address }.get_status()))
            }
            ReplicaRequest::ReadChunks { from } => {
                self.run_on_thread(address, move |reader| reader.read_chunks(from)).await
            }
            ReplicaRequest::WriteChunks(chunks) => {
                self.run_on_thread(address, move |reader| reader.write_chunks(&store, &chunks)).await
            }
            ReplicaRequest::WaitForWal { lsn, end } => {
                branch.wait_for_wal(&address, lsn, end).await;
                encode_reply(Ok(()))
            }
            ReplicaRequest::Fetch(fetch) => {
                if fetch.end.is_none() {
                    branch.wait_for_wal(&address, fetch.from, None).await;
                }
                self.start_readahead(branch, address, &fetch);
                self.run_on_thread(address, move |reader| reader.fetch_wal(&fetch, encoding)).await
            }
            ReplicaRequest::FindCursor(scan, target) => {
                self.run_on_thread(address, move |reader| reader.find_cursor(scan, target)).await
            }
            ReplicaRequest::FindCommits(scan, xid) => {
                self.run_on_thread(address, move |reader| reader.find_commits(scan, xid)).await
            }
        }
    }
}

type RunningCalls = Mutex<HashMap<CallId, AbortOnDropHandle<()>>>;

async fn send_replies(
    mut writer: FrameWriter,
    mut receiver: mpsc::UnboundedReceiver<(CallId, Reply)>,
    calls: &RunningCalls,
) -> Result<()> {
    let mut replies = Vec::new();
    while receiver.recv_many(&mut replies, usize::MAX).await > 0 {
        for (id, reply) in replies.iter().filter(|(id, _)| calls.lock().remove(id).is_some()) {
            writer.queue_frame(|frame| {
                frame.extend_from_slice(&id.to_le_bytes());
                frame.extend_from_slice(&reply.bytes);
            });
        }
        timeout(IDLE_TIMEOUT, writer.flush_frames()).await.map_err(Error::unavailable)??;
        replies.clear();
    }
    Ok(())
}

/// Returns when the connection fails, which cancels its calls.
pub async fn serve_calls(connection: Connection, server: &Arc<CallServer>, class: CallClass) -> Result<()> {
    let encoding = Encoding::select_for_link(connection.get_socket())?;
    let reply_permits = Arc::new(Semaphore::new(MAX_UNSENT_REPLIES));
    let session = Arc::new(Session { server: server.clone(), class, encoding, reply_permits });
    let Connection { mut reader, writer } = connection;
    let (sender, receiver) = mpsc::unbounded_channel();
    let calls = RunningCalls::default();
    let receive_calls = async {
        loop {
            let frame = timeout(IDLE_TIMEOUT, reader.receive_message()).await.map_err(Error::unavailable)??;
            server.store.metrics.received_messages.inc();
            match frame {
                CallFrame::Start(id, request) => {
                    let (session, sender) = (session.clone(), sender.clone());
                    let serve_call = async move { drop(sender.send((id, session.serve_request(*request).await))) };
                    // The lock keeps `send_replies` from taking a prompt reply for that of a cancelled call.
                    let mut calls = calls.lock();
                    calls.insert(id, AbortOnDropHandle::new(tokio::spawn(serve_call)));
                }
                CallFrame::Cancel(id) => drop(calls.lock().remove(&id)),
            }
        }
    };
    tokio::select! {
        result = receive_calls => result,
        result = send_replies(writer, receiver, &calls) => result,
    }
}
