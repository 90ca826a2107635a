//! Pipelined page reads from one page server.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::net::TcpStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_types::{Error, Key, Lsn, Result};
use branchline_wire::Credential;
use branchline_wire::blocking::Connection;

use crate::link_speed::{LinkSpeed, MIN_TIMED_PAGES};
use crate::page_reply::ReplyDecoder;
use crate::{Page, ReadRequest, Request};

/// The server works on pipelined requests concurrently, and replies in request order.
pub struct PageConnection {
    connection: Connection,
    /// The keys of each unanswered request, oldest first.
    pending_keys: VecDeque<Vec<Key>>,
    is_broken: bool,
    link_speed: LinkSpeed,
    /// When `wait_for_reply` found the first bytes of the next reply.
    transfer_start_time: Option<Instant>,
    received_byte_count: u64,
    decoder: ReplyDecoder,
}

impl PageConnection {
    pub fn connect(address: &str, credential: &Credential) -> Result<Self> {
        Connection::connect(address, credential).map(Self::wrap_connection)
    }

    /// Calls `check_wait` about every `poll_interval` while the server is silent, and returns its error.
    pub fn connect_while(
        address: &str,
        credential: &Credential,
        poll_interval: Duration,
        check_wait: &impl Fn() -> Result<()>,
    ) -> Result<Self> {
        Connection::connect_while(address, credential, poll_interval, check_wait).map(Self::wrap_connection)
    }

    /// Like `connect_while` for each of `addresses`, concurrently.
    pub fn connect_all(
        addresses: &[&str],
        credential: &Credential,
        poll_interval: Duration,
        check_wait: &impl Fn() -> Result<()>,
    ) -> impl Iterator<Item = Result<Self>> {
        let connections = Connection::connect_all(addresses, credential, poll_interval, check_wait);
        connections.into_iter().map(|connection| connection.map(Self::wrap_connection))
    }

    fn wrap_connection(connection: Connection) -> Self {
        Self {
            connection,
            pending_keys: VecDeque::new(),
            is_broken: false,
            link_speed: LinkSpeed::default(),
            transfer_start_time: None,
            received_byte_count: 0,
            decoder: ReplyDecoder::default(),
        }
    }

    /// True if the replies that `wait_for_reply` has timed show that compression speeds up one of `page_count` pages.
    pub fn should_compress(&self, page_count: usize) -> bool {
        page_count >= MIN_TIMED_PAGES && self.link_speed.is_slow()
    }

    /// Returns the size of all replies as they were sent.
    pub fn get_received_byte_count(&self) -> u64 {
        self.received_byte_count
    }

    /// For timeouts and polling only.
    pub fn get_socket(&self) -> &Arc<TcpStream> {
        self.connection.get_socket()
    }

    /// True after a transport or protocol error. Every later call then fails.
    pub fn is_broken(&self) -> bool {
        self.is_broken
    }

    fn use_connection<T>(&mut self, operation: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.is_broken {
            return Err(Error::unavailable("the page server connection failed earlier"));
        }
        operation(self).inspect_err(|_| self.is_broken = true)
    }

    /// The caller keeps at most `MAX_PENDING_REQUESTS` requests unanswered.
    pub fn send_read(&mut self, request: ReadRequest) -> Result<()> {
        let keys = request.keys.clone();
        self.use_connection(|this| this.connection.writer.send_message(&Request::ReadPages(request)))?;
        self.pending_keys.push_back(keys);
        Ok(())
    }

    pub fn measure_round_trip(&mut self) -> Result<Duration> {
        assert!(self.pending_keys.is_empty(), "a ping would wait for {} replies", self.pending_keys.len());
        let start_time = Instant::now();
        self.use_connection(|this| {
            this.connection.writer.send_message(&Request::Ping)?;
            this.connection.reader.receive_message::<Result<()>>()?
        })?;
        Ok(start_time.elapsed())
    }

    /// Returns false, and loses no data, if the socket's read timeout expires or a signal arrives.
    pub fn wait_for_reply(&mut self) -> Result<bool> {
        self.use_connection(|this| {
            if this.pending_keys.front().is_some_and(|keys| keys.len() >= MIN_TIMED_PAGES)
                && this.transfer_start_time.is_none()
                && !this.connection.reader.has_frame()
            {
                match this.get_socket().peek(&mut [0]) {
                    Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {
                        return Ok(false);
                    }
                    result => result?,
                };
                this.transfer_start_time = Some(Instant::now());
            }
            this.connection.reader.wait_for_frame()
        })
    }

    /// Receives the reply to the oldest unanswered request, and visits its pages in request order. Returns an LSN up
    /// to which they include every change.
    pub fn receive_pages(&mut self, mut visit_page: impl FnMut(Page<'_>)) -> Result<Lsn> {
        self.receive_reply(|_, page| visit_page(page))
    }

    /// Like `receive_pages`, and passes that LSN along with each page.
    pub fn receive_reply(&mut self, visit_page: impl FnMut(Lsn, Page<'_>)) -> Result<Lsn> {
        let keys = self.pending_keys.pop_front().expect("a reply requires an unanswered request");
        self.use_connection(|this| {
            let frame = this.connection.reader.receive_frame()?;
            this.received_byte_count += frame.len() as u64;
            if let Some(start_time) = this.transfer_start_time.take() {
                this.link_speed.record_reply(frame.len(), start_time.elapsed());
            }
            this.decoder.decode_page_reply(frame, &keys, visit_page)
        })?
    }
}
