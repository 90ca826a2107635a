//! Connects `protocol::writer` to sockets.
//!
//! Any thread that appends also sends, without blocking. The I/O thread sends whatever a full socket did not take.

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use branchline_types::{NodeName, Result};
use parking_lot::Mutex;
use rustix::event::{EventfdFlags, eventfd};
use tokio::sync::Notify;

use super::io_thread::IoThread;
use super::link::Link;
use super::{WalSource, WriterObserver};
use crate::clock::BootTime;
use crate::payload::Encoding;
use crate::protocol::messages::Append;
use crate::protocol::writer::{CommitState, MAX_CHUNK_BYTES, WriterState};

/// With this much WAL in flight, the links or the disks bound the rate. It is half of what a source may have in flight.
const LINK_BACKLOG_BYTES: u64 = 4 << 20;

pub struct State {
    pub protocol: WriterState,
    pub links: BTreeMap<NodeName, Link>,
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

    fn count_blocked_links(&self) -> usize {
        self.links.values().filter(|link| link.is_blocked).count()
    }

    pub fn send_messages(&mut self, emit: impl FnOnce(&mut WriterState, &mut dyn FnMut(&NodeName, Append))) {
        emit(&mut self.protocol, &mut |node, append| {
            if let Some(link) = self.links.get_mut(node) {
                link.writer.queue_message(&append);
            }
        });
        self.links.values_mut().for_each(Link::flush_frames);
    }

    pub fn send_due_messages(&mut self, now: BootTime) {
        self.send_messages(|protocol, send| protocol.emit_messages(now, send));
    }

    pub fn insert_link(&mut self, node: NodeName, link: Link) {
        self.protocol.handle_connection(&node, Some(link.identity));
        // A prepared link has been silent since it was opened.
        self.links.insert(node, Link { last_received_at: BootTime::now(), ..link });
    }

    pub fn remove_link(&mut self, node: &NodeName) {
        self.links.remove(node);
        self.protocol.handle_connection(node, None);
    }
}

pub struct Transport {
    pub state: Mutex<State>,
    /// Signalled after each round of the I/O thread.
    pub progress: Notify,
    /// Signalled after a link or a replica failed.
    pub degraded: Notify,
    pub waker: OwnedFd,
}

impl Transport {
    /// The I/O thread runs until `protocol` fails or is stopped.
    pub fn start(protocol: WriterState, observer: Arc<dyn WriterObserver>) -> Result<Arc<Self>> {
        let state = State {
            reported: protocol.get_commit_state(),
            protocol,
            links: BTreeMap::new(),
            is_stopped: false,
            new_source: None,
        };
        let waker = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK).map_err(std::io::Error::from)?;
        let transport =
            Arc::new(Self { state: Mutex::new(state), progress: Notify::new(), degraded: Notify::new(), waker });
        let io_thread = IoThread::new(transport.clone(), observer);
        std::thread::Builder::new().name("log-writer".into()).spawn(move || io_thread.run_loop())?;
        Ok(transport)
    }

    fn wake_io_thread(&self) {
        rustix::io::write(&self.waker, &1u64.to_ne_bytes()).expect("an eventfd accepts writes");
    }

    /// Changes the state from outside the commit path, and lets the I/O thread act on it.
    pub fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let result = update(&mut self.state.lock());
        self.wake_io_thread();
        result
    }

    pub fn append_wal(&self, append: impl FnOnce(&mut WriterState) -> Result<()>) -> Result<()> {
        let mut state = self.state.lock();
        let blocked_count = state.count_blocked_links();
        let result = append(&mut state.protocol);
        state.send_due_messages(BootTime::now());
        if state.count_blocked_links() > blocked_count || state.protocol.get_failure().is_some() {
            self.wake_io_thread();
        }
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
