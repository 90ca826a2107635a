//! The loop of a thread that drives any number of writers over one socket for each log server.

use std::collections::HashMap;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use branchline_types::Result;
use rustix::buffer::spare_capacity;
use rustix::event::{PollFd, PollFlags, Timespec, epoll, poll};

use super::driver::{Outcome, WriterDriver};
use super::link::LinkSocket;
use super::threads::{Command, Mailbox};
use crate::clock::BootTime;
use crate::request::WriterId;
use crate::scheduling::request_short_time_slice;

/// Bounds the time for which an unused thread outlives its `LogClient`.
const MAX_POLL_TIME: Duration = Duration::from_secs(5);

pub struct IoThread {
    mailbox: Arc<Mailbox>,
    /// Has the sources' descriptors, so that a poll does not visit the idle ones.
    epoll: Arc<OwnedFd>,
    sockets: Vec<LinkSocket>,
    writers: HashMap<WriterId, Box<WriterDriver>>,
}

impl IoThread {
    pub fn new(mailbox: Arc<Mailbox>) -> Result<Self> {
        let epoll = Arc::new(epoll::create(epoll::CreateFlags::CLOEXEC).map_err(std::io::Error::from)?);
        Ok(Self { mailbox, epoll, sockets: Vec::new(), writers: HashMap::new() })
    }

    pub fn run_loop(mut self) {
        request_short_time_slice();
        while Arc::strong_count(&self.mailbox) > 1 {
            self.wait_for_events();
            self.run_due_writers();
        }
    }

    /// The next batches leave before the observers hear of the last ones, so that their fsync overlaps the wake-ups.
    fn run_due_writers(&mut self) {
        let now = BootTime::now();
        let mut due_writers: Vec<_> = self.writers.iter_mut().filter(|(_, writer)| writer.deadline <= now).collect();
        due_writers.iter_mut().for_each(|(_, writer)| writer.send_due_messages(&mut self.sockets, &self.epoll));
        self.sockets.iter_mut().for_each(LinkSocket::flush_frames);
        let outcomes: Vec<_> =
            due_writers.into_iter().map(|(id, writer)| (*id, writer.report_commit_state(&mut self.sockets))).collect();
        for (id, outcome) in outcomes {
            match outcome {
                Outcome::Running => {}
                Outcome::Migrating => self.writers.remove(&id).expect("the writer has just run").move_to_destination(),
                Outcome::Ended => drop(self.writers.remove(&id)),
            }
        }
    }

    fn wait_for_events(&mut self) {
        let now = BootTime::now();
        let socket_deadlines = self.sockets.iter().filter_map(LinkSocket::get_deadline);
        let deadlines = self.writers.values().map(|writer| writer.deadline).chain(socket_deadlines);
        let timeout = deadlines.fold(now + MAX_POLL_TIME, BootTime::min).get_duration_since(now);
        let others = [&self.mailbox.waker, &*self.epoll].map(|descriptor| PollFd::new(descriptor, PollFlags::IN));
        let mut descriptors: Vec<_> =
            others.into_iter().chain(self.sockets.iter().map(LinkSocket::build_poll_request)).collect();
        // After an interruption, no event is set.
        poll(&mut descriptors, Timespec::try_from(timeout).ok().as_ref()).ok();
        let events: Vec<_> = descriptors.iter().map(PollFd::revents).collect();
        let ([waker_events, source_events], socket_events) = events.split_first_chunk().expect("both were polled");
        self.receive_replies(socket_events);
        if !source_events.is_empty() {
            self.handle_source_events();
        }
        if !waker_events.is_empty() {
            rustix::io::read(&self.mailbox.waker, &mut [0; 8]).ok();
            let commands = std::mem::take(&mut *self.mailbox.commands.lock());
            commands.into_iter().for_each(|command| self.run_command(command));
        }
    }

    fn handle_source_events(&mut self) {
        let mut events = Vec::with_capacity(self.writers.len().max(1));
        epoll::wait(&self.epoll, spare_capacity(&mut events), Some(&Timespec::default())).ok();
        for event in events {
            self.writers.entry(event.data.u64()).and_modify(|writer| writer.handle_source_event());
        }
    }

    fn run_command(&mut self, command: Command) {
        match command {
            Command::AddWriter(writer) => drop(self.writers.insert(writer.transport.id, writer)),
            Command::RunWriter(id) => _ = self.writers.entry(id).and_modify(|writer| writer.deadline = BootTime::ZERO),
            Command::AddSocket(socket, sender) => {
                self.sockets.push(*socket);
                sender.send(()).ok();
            }
            Command::PingServer(link, sender) => {
                if let Some(socket) = self.sockets.iter_mut().find(|socket| Arc::ptr_eq(&socket.link, &link)) {
                    socket.queue_ping(sender);
                }
            }
        }
    }

    fn receive_replies(&mut self, events: &[PollFlags]) {
        let mut events = events.iter();
        let mut replies = Vec::new();
        self.sockets.retain_mut(|socket| {
            let events = *events.next().expect("each socket was polled");
            let result = socket.receive_replies(events, BootTime::now(), &mut replies);
            // Read after the replies, so that a server's clock never seems ahead.
            let now = BootTime::now();
            for (id, reply) in replies.drain(..) {
                self.writers.entry(id).and_modify(|writer| writer.handle_reply(&socket.link, reply, now));
            }
            if let Err(error) = &result {
                tracing::info!(node = %socket.link.node, %error, "lost the connection to a log server");
                self.writers.values_mut().for_each(|writer| writer.deadline = BootTime::ZERO);
            }
            result.is_ok()
        });
    }
}
