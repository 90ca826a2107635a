//! The state that a writer's tasks share with its I/O thread, which alone uses the sockets.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use branchline_types::NodeName;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::driver::WriterDriver;
use super::link::Link;
use super::migration::Destination;
use super::threads::{Command, ThreadHandle};
use super::{WalSource, WriterObserver};
use crate::payload::Encoding;
use crate::protocol::messages::Append;
use crate::protocol::writer::{CommitState, MAX_CHUNK_BYTES, WriterState};
use crate::request::WriterId;

static NEXT_WRITER_ID: AtomicU64 = AtomicU64::new(0);

/// With this much WAL in flight, the links or the disks bound the rate. It is half of what a source may have in flight.
const LINK_BACKLOG_BYTES: u64 = 4 << 20;

pub struct State {
    pub protocol: WriterState,
    pub thread: Arc<ThreadHandle>,
    /// All belong to `thread`.
    pub links: BTreeMap<NodeName, Arc<Link>>,
    /// Messages for `links`, which precede those that the I/O thread emits.
    pub outbox: Vec<(NodeName, Append)>,
    pub is_busy: bool,
    /// Until the I/O thread moves the writer there.
    pub destination: Option<Destination>,
    /// What the observer has been told.
    pub reported: CommitState,
    /// True if the writer was stopped on purpose, which is not reported as a failure.
    pub is_stopped: bool,
    /// Until the I/O thread takes it.
    pub new_source: Option<Box<dyn WalSource>>,
}

impl State {
    /// A chunk is encoded once for all replicas, so the slowest link decides.
    ///
    /// A full chunk means that WAL waits for the sender. If little waits for the links meanwhile, they are faster than
    /// the compressor. A bulk load thus settles at the mix of encodings that keeps both busy.
    pub fn select_encoding(&self, chunk_bytes: usize) -> Encoding {
        if chunk_bytes == MAX_CHUNK_BYTES && self.protocol.get_uncommitted_bytes() < LINK_BACKLOG_BYTES {
            return Encoding::Raw;
        }
        self.links.values().map(|link| link.encoding).max().unwrap_or(Encoding::Raw)
    }

    pub fn is_misplaced(&self) -> bool {
        self.is_busy == self.thread.is_shared()
    }

    /// Changes threads, unless the destination lacks a link to one of the writer's server processes.
    pub fn adopt_destination(&mut self) {
        let Some(Destination { thread, links }) = self.destination.take() else { return };
        if links.iter().map(|link| link.identity).eq(self.links.values().map(|link| link.identity)) {
            self.thread = thread;
            links.into_iter().for_each(|link| self.insert_link(link));
        }
    }

    /// Ignores a link of a thread that the writer has left, and every link once the writer has stopped.
    pub fn insert_link(&mut self, link: Arc<Link>) {
        if link.thread_index == self.thread.index && self.protocol.get_failure().is_none() {
            self.outbox.retain(|(node, _)| *node != link.node);
            self.protocol.handle_connection(&link.node, Some(link.identity));
            self.links.insert(link.node.clone(), link);
        }
    }

    pub fn remove_link(&mut self, node: &NodeName) {
        self.links.remove(node);
        self.protocol.handle_connection(node, None);
    }
}

pub struct Transport {
    pub id: WriterId,
    pub state: Mutex<State>,
    /// Signalled after each round of the I/O thread.
    pub progress: Notify,
    /// Signalled after a link or a replica failed, or the number of healthy replicas changed.
    pub degraded: Notify,
    /// Signalled while `State::is_misplaced`.
    pub misplaced: Notify,
}

impl Transport {
    /// An I/O thread drives the writer until `protocol` fails or is stopped.
    pub fn start(thread: Arc<ThreadHandle>, protocol: WriterState, observer: Arc<dyn WriterObserver>) -> Arc<Self> {
        let mailbox = thread.mailbox.clone();
        let reported = protocol.get_commit_state();
        let (links, outbox, is_busy, destination, is_stopped, new_source) = Default::default();
        let state = State { protocol, thread, links, outbox, is_busy, destination, reported, is_stopped, new_source };
        let id = NEXT_WRITER_ID.fetch_add(1, Ordering::Relaxed);
        let (progress, degraded, misplaced) = Default::default();
        let transport = Arc::new(Self { id, state: Mutex::new(state), progress, degraded, misplaced });
        mailbox.send_command(Command::AddWriter(WriterDriver::new(transport.clone(), observer).into()));
        transport
    }

    /// Changes the state from outside the I/O thread, and lets that act on it.
    pub fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let (result, mailbox) = (update(&mut state), state.thread.mailbox.clone());
        drop(state);
        // If the writer has moved meanwhile, its new thread runs it anyway.
        mailbox.send_command(Command::RunWriter(self.id));
        result
    }

    /// Evaluates `check` now and after each progress, until it returns a value.
    pub async fn wait_until<T>(&self, mut check: impl FnMut(&mut State) -> Option<T>) -> T {
        loop {
            let notified = self.progress.notified();
            if let Some(value) = check(&mut self.state.lock()) {
                return value;
            }
            notified.await;
        }
    }
}
