//! The threads that store appends. They serve no reader.
//!
//! A commit's only hand-off on a log server is the wake-up of one of them. It reads all its connections that are ready,
//! and stores their chunks with one fsync.

use std::io::{PipeReader, PipeWriter, Read, Write};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use branchline_types::{Error, Result, Timestamp};
use branchline_wire::blocking::Connection;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::connection::check_chunk;
use super::journal::Origin;
use super::store::Store;
use crate::clock::BootTime;
use crate::protocol::messages::LeaseRequest;
use crate::request::{AppendFrame, AppendReplyFrame, IDLE_TIMEOUT};
use crate::scheduling::request_short_time_slice;

pub const APPEND_THREAD_COUNT: usize = 8;
/// Bounds the WAL that one connection puts into one fsync, for which other branches' commits wait.
const MAX_BATCH_BYTES: usize = 2 << 20;
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(10);

struct ThreadHandle {
    peers: mpsc::Sender<Peer>,
    /// Takes one byte after each new peer. Closing it ends the thread.
    waker: PipeWriter,
    /// Each of the thread's peers holds a clone.
    load: Arc<()>,
}

/// Dropping it ends the threads.
pub struct AppendThreads(Vec<ThreadHandle>);

impl AppendThreads {
    pub fn start(store: &Arc<Store>) -> Result<Self> {
        let start_thread = |_| {
            let (peers, new_peers) = mpsc::channel();
            let (wakeups, waker) = std::io::pipe()?;
            let store = store.clone();
            let builder = std::thread::Builder::new().name("log-append".into());
            builder.spawn(move || serve_peers(&store, &new_peers, wakeups))?;
            Ok(ThreadHandle { peers, waker, load: Arc::default() })
        };
        (0..APPEND_THREAD_COUNT).map(start_thread).collect::<Result<_>>().map(Self)
    }

    pub fn add_connection(&self, connection: Connection) -> Result<()> {
        let thread = self.0.iter().min_by_key(|thread| Arc::strong_count(&thread.load)).expect("threads exist");
        let peer = Peer {
            connection,
            appends: Vec::new(),
            ping_count: 0,
            output: OutputState::Flushed,
            has_ended: false,
            last_received_at: BootTime::now(),
            _load: thread.load.clone(),
        };
        thread.peers.send(peer).map_err(Error::internal)?;
        Ok((&thread.waker).write_all(&[0])?)
    }
}

#[derive(PartialEq)]
enum OutputState {
    Flushed,
    /// The socket is full, and the peer's input waits until it has read its replies.
    Blocked,
    /// A writer that has closed its socket may have left its last commits and its release in the input.
    Failed,
}

struct Peer {
    connection: Connection,
    /// Received in this round, like `ping_count`.
    appends: AppendFrame,
    ping_count: usize,
    output: OutputState,
    has_ended: bool,
    last_received_at: BootTime,
    _load: Arc<()>,
}

impl Peer {
    fn has_buffered_input(&self) -> bool {
        self.output != OutputState::Blocked && self.connection.reader.has_frame()
    }

    fn receive_appends(&mut self, store: &Store, now: BootTime) -> Result<()> {
        let mut byte_count = 0;
        while byte_count < MAX_BATCH_BYTES && self.connection.reader.wait_for_frame()? {
            let bytes = self.connection.reader.receive_frame()?;
            byte_count += bytes.len();
            let frame: AppendFrame = branchline_wire::decode_message(bytes)?;
            frame.iter().flat_map(|(_, append)| &append.chunk).try_for_each(check_chunk)?;
            store.metrics.received_messages.inc();
            self.last_received_at = now;
            self.ping_count += usize::from(frame.is_empty());
            self.appends.extend(frame);
        }
        Ok(())
    }

    fn send_replies(&mut self, store: &Store) {
        if self.output == OutputState::Failed {
            return;
        }
        let mut replies = AppendReplyFrame::new();
        for appends in self.appends.chunk_by(|(left, _), (right, _)| left == right) {
            // The last renewal in each epoch acknowledges the earlier ones too.
            let first_index = replies.len();
            for (writer, append) in appends.iter().rev() {
                let epoch = append.address.epoch;
                let is_answered = replies[first_index..].iter().any(|(_, reply)| reply.epoch == epoch);
                if !is_answered && matches!(append.lease, LeaseRequest::Renew(_)) {
                    let branch = store.open_branch(epoch.branch);
                    let reply = branch.replicas.lock().acknowledge_append(append, Timestamp::now());
                    replies.extend(reply.map(|reply| (*writer, reply)));
                }
            }
        }
        let writer = &mut self.connection.writer;
        if !replies.is_empty() {
            writer.queue_message(&replies);
        }
        (0..std::mem::take(&mut self.ping_count)).for_each(|_| writer.queue_message(&AppendReplyFrame::new()));
        self.output = match writer.try_flush_frames() {
            Ok(true) => OutputState::Flushed,
            Ok(false) => OutputState::Blocked,
            Err(_) => OutputState::Failed,
        };
    }
}

fn store_appends(store: &Store, peers: &[&mut Peer]) {
    let now = BootTime::now();
    let appends = peers.iter().flat_map(|peer| &peer.appends).map(|(_, append)| append);
    let admitted = appends
        .filter(|append| store.open_branch(append.address.epoch.branch).replicas.lock().admit_append(append, now));
    let chunks: Vec<_> = admitted.filter_map(|append| Some((append.address.epoch, append.chunk.as_ref()?))).collect();
    if let Err(error) = store.store_chunks(&chunks, Origin::Writer) {
        tracing::error!(%error, "a journal write failed");
    }
}

fn serve_peers(store: &Store, new_peers: &mpsc::Receiver<Peer>, mut wakeups: PipeReader) {
    request_short_time_slice();
    let mut peers = Vec::<Peer>::new();
    loop {
        let sockets = peers.iter().map(|peer| {
            let events = if peer.output == OutputState::Blocked { PollFlags::OUT } else { PollFlags::IN };
            PollFd::new(&**peer.connection.get_socket(), events)
        });
        let mut descriptors: Vec<_> = sockets.chain([PollFd::new(&wakeups, PollFlags::IN)]).collect();
        let timeout = if peers.iter().any(Peer::has_buffered_input) { Duration::ZERO } else { IDLE_CHECK_INTERVAL };
        // After an interruption, no event is set.
        poll(&mut descriptors, Timespec::try_from(timeout).ok().as_ref()).ok();
        let readiness: Vec<_> = descriptors.iter().map(|descriptor| !descriptor.revents().is_empty()).collect();
        let now = BootTime::now();
        let polled_peers = peers.iter_mut().zip(&readiness);
        let mut ready_peers: Vec<_> = polled_peers
            .filter_map(|(peer, is_ready)| (*is_ready || peer.has_buffered_input()).then_some(peer))
            .collect();
        for peer in ready_peers.iter_mut().filter(|peer| peer.output != OutputState::Blocked) {
            if let Err(error) = peer.receive_appends(store, now) {
                tracing::debug!(peer = ?peer.connection.get_socket().peer_addr().ok(), %error, "a connection ended");
                peer.has_ended = true;
            }
        }
        store_appends(store, &ready_peers);
        ready_peers.iter_mut().for_each(|peer| peer.send_replies(store));
        for (_, append) in ready_peers.iter_mut().flat_map(|peer| peer.appends.drain(..)) {
            store.open_branch(append.address.epoch.branch).wake_readers();
        }
        peers.retain(|peer| !peer.has_ended && now < peer.last_received_at + IDLE_TIMEOUT);
        if readiness.last() == Some(&true) {
            if wakeups.read_exact(&mut [0]).is_err() {
                return;
            }
            peers.extend(new_peers.try_iter());
        }
    }
}
