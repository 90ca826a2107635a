//! An I/O thread's connection to one log server, which all of the thread's writers share.

use std::collections::VecDeque;
use std::net::Shutdown;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use branchline_metadata::records::{LogServerIdentity, NodeRecord};
use branchline_types::{Error, NodeName, Result};
use branchline_wire::blocking::Connection;
use branchline_wire::{Credential, asynchronous};
use rustix::event::{PollFd, PollFlags};
use tokio::sync::oneshot;

use crate::clock::BootTime;
use crate::payload::Encoding;
use crate::protocol::messages::{Append, LeaseRequest};
use crate::protocol::writer::MAX_CHUNK_BYTES;
use crate::request::{AppendFrame, AppendReplyFrame, ConnectionKind, WriterId};

/// A connection that stays silent for this long after a request is closed.
const LINK_TIMEOUT: Duration = Duration::from_secs(5);

/// What writers know of a connection.
pub struct Link {
    pub node: NodeName,
    pub identity: LogServerIdentity,
    pub encoding: Encoding,
    /// Of the I/O thread that has the socket.
    pub thread_index: usize,
    is_closed: AtomicBool,
}

impl Link {
    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::Relaxed)
    }
}

/// The non-blocking socket of a link. Dropping it closes the link.
pub struct LinkSocket {
    pub link: Arc<Link>,
    connection: Connection,
    /// The next frame, and the size of its chunks.
    appends: AppendFrame,
    chunk_bytes: usize,
    /// True while the socket is full.
    is_blocked: bool,
    /// When the first request since the last reply was queued.
    waiting_since: Option<BootTime>,
    pings: VecDeque<oneshot::Sender<()>>,
}

fn build_timeout_error() -> Error {
    Error::unavailable(format!("no reply within {LINK_TIMEOUT:?}"))
}

impl LinkSocket {
    pub async fn connect(server: &NodeRecord, credential: &Credential, thread_index: usize) -> Result<Self> {
        let mut connection = asynchronous::Connection::connect(&server.data_address, credential).await?;
        connection.writer.send_message(&(&server.name, ConnectionKind::Appends)).await?;
        let reply = connection.reader.receive_message::<Result<LogServerIdentity>>();
        let identity = tokio::time::timeout(LINK_TIMEOUT, reply).await.map_err(|_| build_timeout_error())???;
        let encoding = Encoding::select_for_link(connection.get_socket())?;
        let link = Link { node: server.name.clone(), identity, encoding, thread_index, is_closed: false.into() };
        let (appends, chunk_bytes, is_blocked, waiting_since, pings) = Default::default();
        let connection = connection.detach_from_runtime()?;
        Ok(Self { link: Arc::new(link), connection, appends, chunk_bytes, is_blocked, waiting_since, pings })
    }

    pub fn queue_append(&mut self, writer: WriterId, append: Append) {
        if let LeaseRequest::Renew(now) = append.lease {
            self.waiting_since.get_or_insert(now);
        }
        self.chunk_bytes += append.chunk.as_ref().map_or(0, |chunk| chunk.bytes.len());
        self.appends.push((writer, append));
        if self.chunk_bytes >= MAX_CHUNK_BYTES {
            self.finish_frame();
        }
    }

    /// `sender` gets a value once the server has answered.
    pub fn queue_ping(&mut self, sender: oneshot::Sender<()>) {
        self.waiting_since.get_or_insert_with(BootTime::now);
        self.connection.writer.queue_message(&AppendFrame::new());
        self.pings.push_back(sender);
    }

    fn finish_frame(&mut self) {
        if !self.appends.is_empty() {
            self.connection.writer.queue_message(&self.appends);
            self.appends.clear();
            self.chunk_bytes = 0;
        }
    }

    pub fn flush_frames(&mut self) {
        self.finish_frame();
        if !self.is_blocked {
            match self.connection.writer.try_flush_frames() {
                Ok(is_flushed) => self.is_blocked = !is_flushed,
                // `receive_replies` then sees the end of input.
                Err(_) => drop(self.connection.get_socket().shutdown(Shutdown::Both)),
            }
        }
    }

    pub fn get_deadline(&self) -> Option<BootTime> {
        self.waiting_since.map(|time| time + LINK_TIMEOUT)
    }

    pub fn build_poll_request(&self) -> PollFd<'_> {
        let events = if self.is_blocked { PollFlags::IN | PollFlags::OUT } else { PollFlags::IN };
        PollFd::new(&**self.connection.get_socket(), events)
    }

    /// Handles the `events` of a poll. After an error, `replies` has what arrived before it.
    pub fn receive_replies(&mut self, events: PollFlags, now: BootTime, replies: &mut AppendReplyFrame) -> Result<()> {
        self.is_blocked &= !events.contains(PollFlags::OUT);
        let reader = &mut self.connection.reader;
        let mut has_frame = !(events - PollFlags::OUT).is_empty() && reader.wait_for_frame()?;
        while has_frame {
            let frame: AppendReplyFrame = reader.receive_message()?;
            if frame.is_empty() {
                self.pings.pop_front().and_then(|sender| sender.send(()).ok());
            }
            replies.extend(frame);
            self.waiting_since = None;
            has_frame = reader.has_frame();
        }
        if self.get_deadline().is_some_and(|deadline| now >= deadline) { Err(build_timeout_error()) } else { Ok(()) }
    }
}

impl Drop for LinkSocket {
    fn drop(&mut self) {
        self.link.is_closed.store(true, Ordering::Relaxed);
    }
}
