//! An I/O thread's work for one writer: it takes WAL from the source, sends it, and calls the observer.

use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;

use branchline_types::{ErrorKind, NodeName, Result};
use rustix::event::epoll;

use super::WriterObserver;
use super::link::{Link, LinkSocket};
use super::migration::LoadMeter;
use super::source::Batcher;
use super::threads::Command;
use super::transport::Transport;
use crate::clock::{BootTime, WallClock};
use crate::payload::Payload;
use crate::protocol::messages::{Append, AppendReply};
use crate::request::WriterId;

/// Keeps a source's descriptor in a thread's epoll instance.
struct SourceRegistration {
    epoll: Arc<OwnedFd>,
    /// A duplicate, because the batcher drops a closed source.
    descriptor: OwnedFd,
}

impl Drop for SourceRegistration {
    fn drop(&mut self) {
        epoll::delete(&self.epoll, &self.descriptor).ok();
    }
}

pub struct WriterDriver {
    pub transport: Arc<Transport>,
    observer: Arc<dyn WriterObserver>,
    batcher: Batcher,
    registration: Option<SourceRegistration>,
    load: LoadMeter,
    healthy_count: usize,
    /// When the thread must next call `send_due_messages`.
    pub deadline: BootTime,
}

/// What becomes of a writer after a round.
pub enum Outcome {
    Running,
    Migrating,
    Ended,
}

fn queue_append(sockets: &mut [LinkSocket], link: Option<&Arc<Link>>, writer: WriterId, append: Append) {
    if let Some(socket) = sockets.iter_mut().find(|socket| link.is_some_and(|link| Arc::ptr_eq(link, &socket.link))) {
        socket.queue_append(writer, append);
    }
}

impl WriterDriver {
    pub fn new(transport: Arc<Transport>, observer: Arc<dyn WriterObserver>) -> Self {
        let (registration, load, healthy_count, deadline) = Default::default();
        Self { transport, observer, batcher: Batcher::new(None), registration, load, healthy_count, deadline }
    }

    /// Edge-triggered, because the batcher polls its source until it is empty before it waits for the descriptor.
    fn register_source(&mut self, epoll: &Arc<OwnedFd>) -> Result<()> {
        if let Some(descriptor) = self.batcher.get_descriptor().filter(|_| self.registration.is_none()) {
            let descriptor = descriptor.try_clone_to_owned()?;
            let (data, flags) =
                (epoll::EventData::new_u64(self.transport.id), epoll::EventFlags::IN | epoll::EventFlags::ET);
            epoll::add(epoll, descriptor.as_fd(), data, flags).map_err(std::io::Error::from)?;
            self.registration = Some(SourceRegistration { epoll: epoll.clone(), descriptor });
        }
        Ok(())
    }

    pub fn handle_source_event(&mut self) {
        if self.batcher.get_descriptor().is_some() {
            self.batcher.handle_readiness();
            self.deadline = BootTime::ZERO;
        }
    }

    fn append_batch(&mut self, epoll: &Arc<OwnedFd>) -> Result<()> {
        let mut state = self.transport.state.lock();
        if let Some(source) = state.new_source.take() {
            (self.batcher, self.registration) = (Batcher::new(Some(source)), None);
        }
        let is_committed = state.protocol.get_uncommitted_bytes() == 0;
        drop(state);
        if let Some((lsn, bytes)) = self.batcher.take_batch(is_committed, BootTime::now()) {
            let encoding = self.transport.state.lock().select_encoding(bytes.len());
            let payload = Payload::encode_bytes(bytes.into(), encoding);
            self.transport.state.lock().protocol.append_chunk(lsn, payload, WallClock::read_local())?;
        }
        self.register_source(epoll)
    }

    /// Queues the messages in `sockets`, and sets `deadline`.
    pub fn send_due_messages(&mut self, sockets: &mut [LinkSocket], epoll: &Arc<OwnedFd>) {
        let result = self.append_batch(epoll);
        let (transport, now) = (&self.transport, BootTime::now());
        let state = &mut *transport.state.lock();
        if let Err(error) = result {
            state.protocol.record_failure(error);
        }
        while let Some(node) = state.links.values().find(|link| link.is_closed()).map(|link| link.node.clone()) {
            state.remove_link(&node);
            transport.degraded.notify_one();
        }
        let links = &state.links;
        state.outbox.drain(..).for_each(|(node, append)| queue_append(sockets, links.get(&node), transport.id, append));
        state.protocol.emit_messages(now, |node, append| queue_append(sockets, links.get(node), transport.id, append));
        state.is_busy = self.load.record_end(state.protocol.get_end_lsn(), now);
        if state.is_misplaced() {
            transport.misplaced.notify_one();
        }
        let healthy_replicas = state.protocol.get_replicas().iter().filter(|replica| replica.is_healthy(now));
        let healthy_count = healthy_replicas.clone().count();
        if std::mem::replace(&mut self.healthy_count, healthy_count) != healthy_count {
            transport.degraded.notify_one();
        }
        let deadlines = [state.protocol.get_next_deadline(), self.batcher.get_next_deadline()].into_iter().flatten();
        self.deadline =
            deadlines.chain(healthy_replicas.map(|replica| replica.healthy_until)).min().unwrap_or(BootTime::MAX);
    }

    pub fn handle_reply(&mut self, link: &Arc<Link>, reply: AppendReply, now: BootTime) {
        let mut state = self.transport.state.lock();
        let node: &NodeName = &link.node;
        if !state.links.get(node).is_some_and(|current| Arc::ptr_eq(current, link)) {
            return;
        }
        if let Err(error) = &reply.result {
            // Servers seal an epoch that this writer has replaced. Any other seal is reported as a failure.
            if error.kind != ErrorKind::Fenced {
                tracing::warn!(branch = %reply.epoch.branch, %node, %error, "an append was refused");
            }
            self.transport.degraded.notify_one();
        }
        state.protocol.handle_reply(node, reply, now);
        self.deadline = BootTime::ZERO;
    }

    pub fn report_commit_state(&self, sockets: &mut [LinkSocket]) -> Outcome {
        let transport = &self.transport;
        let state = transport.state.lock();
        let commit_state = state.protocol.get_commit_state();
        let reported = state.reported;
        let is_stopped = state.is_stopped;
        let failure = state.protocol.get_failure().cloned();
        drop(state);
        if commit_state.lease_expiry != reported.lease_expiry {
            self.observer.report_lease(commit_state.lease_expiry.0);
        }
        if commit_state.durable_lsn != reported.durable_lsn {
            self.observer.report_commit(commit_state.durable_lsn, commit_state.commit.position);
        }
        if let Some(error) = failure.clone().filter(|_| !is_stopped) {
            self.observer.report_failure(error);
        }
        let mut state = transport.state.lock();
        state.reported = commit_state;
        let mut outcome = if state.destination.is_some() { Outcome::Migrating } else { Outcome::Running };
        if failure.is_some() {
            let links = std::mem::take(&mut state.links);
            state.protocol.emit_release(|node, append| queue_append(sockets, links.get(node), transport.id, append));
            sockets.iter_mut().for_each(LinkSocket::flush_frames);
            state.new_source = None;
            transport.degraded.notify_one();
            outcome = Outcome::Ended;
        }
        drop(state);
        transport.progress.notify_waiters();
        outcome
    }

    /// Passes the writer to its destination's thread, or back to its own if its links have changed meanwhile.
    pub fn move_to_destination(mut self: Box<Self>) {
        (self.registration, self.deadline) = (None, BootTime::ZERO);
        let transport = self.transport.clone();
        let mut state = transport.state.lock();
        state.adopt_destination();
        // Under the lock, so that it precedes every `RunWriter` to that thread.
        state.thread.mailbox.send_command(Command::AddWriter(self));
    }
}
