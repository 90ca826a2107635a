//! Connects `protocol::writer` to sockets.
//!
//! The thread that appends also sends, without blocking. One I/O thread receives acknowledgements and calls the
//! observer. It also sends heartbeats, and whatever a full socket did not take.

use std::collections::BTreeMap;
use std::net::{Shutdown, TcpStream};
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::LogServerIdentity;
use branchline_types::{Error, NodeName, Result};
use branchline_wire::Credential;
use branchline_wire::blocking::{Connection, FrameReader, FrameWriter};
use parking_lot::Mutex;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use tokio::sync::Notify;

use super::WriterObserver;
use crate::clock::BootTime;
use crate::payload::Encoding;
use crate::protocol::messages::{Append, AppendReply};
use crate::protocol::writer::{Promises, WriterState};
use crate::request::Request;

/// A connection that stays silent for this long is closed. Heartbeats are much more frequent.
const LINK_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_POLL_TIME: Duration = Duration::from_secs(1);

/// A connection on which a log server expects appends.
pub struct Link {
    pub identity: LogServerIdentity,
    socket: Arc<TcpStream>,
    encoding: Encoding,
    /// Until the I/O thread takes it.
    reader: Option<FrameReader>,
    writer: FrameWriter,
    is_blocked: bool,
    last_received_at: BootTime,
}

impl Link {
    pub fn connect(node: &NodeName, address: &str, credential: &Credential) -> Result<Self> {
        let mut connection = Connection::connect(address, credential)?;
        let socket = connection.get_socket().clone();
        socket.set_read_timeout(Some(LINK_TIMEOUT))?;
        connection.writer.send_message(&(node, Request::StartAppends))?;
        let identity = connection.reader.receive_message::<Result<LogServerIdentity>>()??;
        socket.set_nonblocking(true)?;
        let (reader, writer) = (Some(connection.reader), connection.writer);
        let encoding = Encoding::select_for_link(&socket)?;
        Ok(Self { identity, socket, encoding, reader, writer, is_blocked: false, last_received_at: BootTime::now() })
    }

    fn flush_backlog(&mut self) {
        if !self.is_blocked {
            match self.writer.try_flush_frames() {
                Ok(is_flushed) => self.is_blocked = !is_flushed,
                // The I/O thread sees the end of input and removes the link.
                Err(_) => drop(self.socket.shutdown(Shutdown::Both)),
            }
        }
    }
}

pub struct State {
    pub protocol: WriterState,
    pub links: BTreeMap<NodeName, Link>,
    /// What the observer has been told.
    pub reported: Promises,
    /// True if the writer was stopped on purpose, which is not reported as a failure.
    pub is_stopped: bool,
}

impl State {
    /// A chunk is encoded once for all replicas, so the slowest link decides.
    pub fn get_encoding(&self) -> Encoding {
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
        self.links.values_mut().for_each(Link::flush_backlog);
    }

    fn send_due_messages(&mut self, now: BootTime) {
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
    waker: OwnedFd,
}

impl Transport {
    /// The I/O thread runs until `protocol` fails or is stopped.
    pub fn start(protocol: WriterState, observer: Arc<dyn WriterObserver>) -> Result<Arc<Self>> {
        let state = State { reported: protocol.get_promises(), protocol, links: BTreeMap::new(), is_stopped: false };
        let waker = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK).map_err(std::io::Error::from)?;
        let transport =
            Arc::new(Self { state: Mutex::new(state), progress: Notify::new(), degraded: Notify::new(), waker });
        let io_thread = IoThread { transport: transport.clone(), observer, readers: Vec::new() };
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

struct Reader {
    node: NodeName,
    socket: Arc<TcpStream>,
    frames: FrameReader,
    events: PollFlags,
}

struct IoThread {
    transport: Arc<Transport>,
    observer: Arc<dyn WriterObserver>,
    readers: Vec<Reader>,
}

impl IoThread {
    fn run_loop(mut self) {
        loop {
            let timeout = self.prepare_poll();
            self.poll_sockets(timeout);
            self.receive_replies();
            if self.report_promises() {
                return;
            }
        }
    }

    /// Sends what is due, and matches `readers` to the links. Returns the time until the next deadline.
    fn prepare_poll(&mut self) -> Duration {
        let (now, mut state) = (BootTime::now(), self.transport.state.lock());
        state.send_due_messages(now);
        self.readers.retain(|reader| {
            state.links.get(&reader.node).is_some_and(|link| Arc::ptr_eq(&link.socket, &reader.socket))
        });
        for (node, link) in &mut state.links {
            let (socket, events) = (&link.socket, PollFlags::empty());
            self.readers.extend(link.reader.take().map(|frames| Reader {
                node: node.clone(),
                socket: socket.clone(),
                frames,
                events,
            }));
        }
        for reader in &mut self.readers {
            reader.events =
                if state.links[&reader.node].is_blocked { PollFlags::IN | PollFlags::OUT } else { PollFlags::IN };
        }
        match (state.protocol.get_failure(), state.protocol.get_next_deadline()) {
            (Some(_), _) => Duration::ZERO,
            (None, deadline) => deadline.map_or(MAX_POLL_TIME, |deadline| deadline.get_duration_since(now)),
        }
    }

    /// Replaces each reader's requested events with those that occurred.
    fn poll_sockets(&mut self, timeout: Duration) {
        let mut descriptors: Vec<_> =
            self.readers.iter().map(|reader| PollFd::new(&*reader.socket, reader.events)).collect();
        descriptors.push(PollFd::new(&self.transport.waker, PollFlags::IN));
        // After an interruption, no event is set.
        poll(&mut descriptors, Timespec::try_from(timeout).ok().as_ref()).ok();
        let mut events: Vec<_> = descriptors.iter().map(PollFd::revents).collect();
        if events.pop().is_some_and(|events| !events.is_empty()) {
            rustix::io::read(&self.transport.waker, &mut [0; 8]).ok();
        }
        self.readers.iter_mut().zip(events).for_each(|(reader, events)| reader.events = events);
    }

    fn receive_replies(&mut self) {
        for reader in &mut self.readers {
            let mut replies = Vec::<AppendReply>::new();
            let mut read_frames = || {
                let mut has_frame = !(reader.events - PollFlags::OUT).is_empty() && reader.frames.wait_for_frame()?;
                while has_frame {
                    replies.push(reader.frames.receive_message()?);
                    has_frame = reader.frames.has_frame();
                }
                Ok::<_, Error>(())
            };
            let mut result = read_frames();
            let (now, mut state) = (BootTime::now(), self.transport.state.lock());
            let Some(link) = state.links.get_mut(&reader.node).filter(|link| Arc::ptr_eq(&link.socket, &reader.socket))
            else {
                continue;
            };
            link.is_blocked &= !reader.events.contains(PollFlags::OUT);
            if !replies.is_empty() {
                link.last_received_at = now;
            } else if now >= link.last_received_at + LINK_TIMEOUT && state.protocol.has_replica_on(&reader.node) {
                result = Err(Error::unavailable(format!("no reply within {LINK_TIMEOUT:?}")));
            }
            for reply in replies {
                if let Err(error) = &reply.result {
                    tracing::warn!(branch = %reply.epoch.branch, node = %reader.node, %error, "an append was refused");
                    self.transport.degraded.notify_one();
                }
                state.protocol.handle_reply(&reader.node, reply, now);
            }
            if let Err(error) = result {
                tracing::info!(node = %reader.node, %error, "lost the connection to a log server");
                state.remove_link(&reader.node);
                self.transport.degraded.notify_one();
            }
        }
    }

    /// Returns true once the writer has ended.
    fn report_promises(&self) -> bool {
        let state = self.transport.state.lock();
        let (promises, reported, is_stopped) = (state.protocol.get_promises(), state.reported, state.is_stopped);
        let failure = state.protocol.get_failure().cloned();
        drop(state);
        if promises == reported && failure.is_none() {
            self.transport.progress.notify_waiters();
            return false;
        }
        if promises.lease_expiry != reported.lease_expiry {
            self.observer.report_lease(promises.lease_expiry.0);
        }
        if promises.durable_lsn != reported.durable_lsn {
            self.observer.report_commit(promises.durable_lsn, promises.commit.position);
        }
        if let Some(error) = failure.clone().filter(|_| !is_stopped) {
            self.observer.report_failure(error);
        }
        let mut state = self.transport.state.lock();
        state.reported = promises;
        if failure.is_some() {
            state.send_messages(|protocol, send| protocol.emit_release(send));
            state.links.clear();
            self.transport.degraded.notify_one();
        }
        drop(state);
        self.transport.progress.notify_waiters();
        failure.is_some()
    }
}
