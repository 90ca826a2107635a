//! The thread that takes WAL from the source, sends it, receives acknowledgements and calls the observer.

use std::net::TcpStream;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use branchline_types::{Error, ErrorKind, NodeName};
use branchline_wire::blocking::FrameReader;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::WriterObserver;
use super::link::LINK_TIMEOUT;
use super::source::Batcher;
use super::transport::Transport;
use crate::clock::{BootTime, WallClock};
use crate::payload::Payload;
use crate::protocol::messages::AppendReply;
use crate::scheduling::request_short_time_slice;

const MAX_POLL_TIME: Duration = Duration::from_secs(1);

struct Reader {
    node: NodeName,
    socket: Arc<TcpStream>,
    frames: FrameReader,
    events: PollFlags,
}

pub struct IoThread {
    transport: Arc<Transport>,
    observer: Arc<dyn WriterObserver>,
    readers: Vec<Reader>,
    batcher: Batcher,
}

impl IoThread {
    pub fn new(transport: Arc<Transport>, observer: Arc<dyn WriterObserver>) -> Self {
        Self { transport, observer, readers: Vec::new(), batcher: Batcher::new(None) }
    }

    /// The next batch leaves before the observer hears of the last one, so that its fsync overlaps the wake-ups.
    pub fn run_loop(mut self) {
        request_short_time_slice();
        loop {
            self.append_batch();
            let deadline = self.prepare_poll();
            if self.report_commit_state() {
                return;
            }
            self.poll_descriptors(deadline);
            self.receive_replies();
        }
    }

    fn append_batch(&mut self) {
        let mut state = self.transport.state.lock();
        if let Some(source) = state.new_source.take() {
            self.batcher = Batcher::new(Some(source));
        }
        let is_committed = state.protocol.get_uncommitted_bytes() == 0;
        drop(state);
        if let Some((lsn, bytes)) = self.batcher.take_batch(is_committed, BootTime::now()) {
            let encoding = self.transport.state.lock().select_encoding(bytes.len());
            let payload = Payload::encode_bytes(bytes.into(), encoding);
            let protocol = &mut self.transport.state.lock().protocol;
            if let Err(error) = protocol.append_chunk(lsn, payload, WallClock::read_local()) {
                protocol.record_failure(error);
            }
        }
    }

    /// Sends what is due, and matches `readers` to the links. Returns the next deadline.
    fn prepare_poll(&mut self) -> BootTime {
        let now = BootTime::now();
        let mut state = self.transport.state.lock();
        state.send_due_messages(now);
        self.readers.retain(|reader| {
            state.links.get(&reader.node).is_some_and(|link| Arc::ptr_eq(&link.socket, &reader.socket))
        });
        for (node, link) in &mut state.links {
            let socket = &link.socket;
            let events = PollFlags::empty();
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
        let deadlines = [state.protocol.get_next_deadline(), self.batcher.get_next_deadline()];
        deadlines.into_iter().flatten().fold(now + MAX_POLL_TIME, BootTime::min)
    }

    /// Replaces each reader's requested events with those that occurred.
    fn poll_descriptors(&mut self, deadline: BootTime) {
        let sockets = self.readers.iter().map(|reader| PollFd::new(&*reader.socket, reader.events));
        let others = [self.transport.waker.as_fd()].into_iter().chain(self.batcher.get_descriptor());
        let mut descriptors: Vec<_> =
            sockets.chain(others.map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN))).collect();
        // After an interruption, no event is set.
        poll(&mut descriptors, Timespec::try_from(deadline.get_duration_since(BootTime::now())).ok().as_ref()).ok();
        let mut events = descriptors.iter().map(PollFd::revents).collect::<Vec<_>>().into_iter();
        self.readers.iter_mut().zip(&mut events).for_each(|(reader, events)| reader.events = events);
        let mut is_next_ready = || events.next().is_some_and(|events| !events.is_empty());
        if is_next_ready() {
            rustix::io::read(&self.transport.waker, &mut [0; 8]).ok();
        }
        if is_next_ready() {
            self.batcher.handle_readiness();
        }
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
            let now = BootTime::now();
            let mut state = self.transport.state.lock();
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
                    // Servers seal an epoch that this writer has replaced. Any other seal is reported as a failure.
                    if error.kind != ErrorKind::Fenced {
                        tracing::warn!(branch = %reply.epoch.branch, node = %reader.node, %error, "an append was refused");
                    }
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
    fn report_commit_state(&self) -> bool {
        let state = self.transport.state.lock();
        let commit_state = state.protocol.get_commit_state();
        let reported = state.reported;
        let is_stopped = state.is_stopped;
        let failure = state.protocol.get_failure().cloned();
        drop(state);
        if commit_state == reported && failure.is_none() {
            self.transport.progress.notify_waiters();
            return false;
        }
        if commit_state.lease_expiry != reported.lease_expiry {
            self.observer.report_lease(commit_state.lease_expiry.0);
        }
        if commit_state.durable_lsn != reported.durable_lsn {
            self.observer.report_commit(commit_state.durable_lsn, commit_state.commit.position);
        }
        if let Some(error) = failure.clone().filter(|_| !is_stopped) {
            self.observer.report_failure(error);
        }
        let mut state = self.transport.state.lock();
        state.reported = commit_state;
        if failure.is_some() {
            state.send_messages(|protocol, send| protocol.emit_release(send));
            state.links.clear();
            state.new_source = None;
            self.transport.degraded.notify_one();
        }
        drop(state);
        self.transport.progress.notify_waiters();
        failure.is_some()
    }
}
