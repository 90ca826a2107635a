//! A socket with the buffer of the bytes that it has received.
//!
//! Forwarding writes to the other socket straight from this buffer, so a message is neither copied nor allocated.

mod allowance;

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::BorrowedFd;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use branchline_session_protocol::parse_message_header;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use self::allowance::Allowance;
use crate::protocol::{HEADER_BYTES, Messages, SqlError, SqlResult, response, sqlstate};
use crate::threads::Socket;

const INITIAL_BUFFER_BYTES: usize = 8 << 10;
const MAX_BUFFER_BYTES: usize = 128 << 10;
/// A longer body is inspected only this far, and the rest streams through.
const MAX_INSPECTED_BYTES: usize = 64 << 10;
/// A description is compared after a move, so it is inspected whole. The longest has 65,535 parameter types.
const MAX_DESCRIPTION_BYTES: usize = 2 + 4 * u16::MAX as usize;
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(30);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);

pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send + Sync {
    fn get_socket(&self) -> &Socket;
    /// Returns `None` for an encrypted stream.
    fn get_plain_socket(&mut self) -> Option<&mut Socket>;
}

impl Stream for Socket {
    fn get_socket(&self) -> &Socket {
        self
    }

    fn get_plain_socket(&mut self) -> Option<&mut Socket> {
        Some(self)
    }
}

impl Stream for TlsStream<Socket> {
    fn get_socket(&self) -> &Socket {
        self.get_ref().0
    }

    fn get_plain_socket(&mut self) -> Option<&mut Socket> {
        None
    }
}

pub fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_IDLE_TIME).with_interval(KEEPALIVE_INTERVAL);
    SockRef::from(socket).set_tcp_keepalive(&keepalive)
}

/// The start of a received message.
#[derive(Clone, Copy)]
pub struct MessageView<'a> {
    pub tag: u8,
    /// The first `MAX_INSPECTED_BYTES` of the body, or all of a description.
    pub body: &'a [u8],
    /// Includes the header.
    pub size: usize,
}

impl MessageView<'_> {
    pub fn is_whole(&self) -> bool {
        HEADER_BYTES + self.body.len() == self.size
    }
}

/// Positions are offsets in the received stream, and `base <= forwarded <= min(accepted, received)`.
pub struct Peer {
    stream: Box<dyn Stream>,
    is_encrypted: bool,
    buffer: Vec<u8>,
    /// The position of `buffer[0]`.
    base: u64,
    /// Earlier bytes were written to the other peer, or consumed by the gateway.
    forwarded: u64,
    /// The end of the last message that may be forwarded. It exceeds `received` while a long message streams through.
    accepted: u64,
    received: u64,
    /// A TLS stream can hold written bytes until it is flushed.
    is_flush_pending: bool,
    /// The buffer may exceed `MAX_BUFFER_BYTES` in order to retain bytes.
    pub may_retain_more: bool,
    allowance: Allowance,
}

impl Peer {
    pub fn new(mut stream: Box<dyn Stream>) -> Self {
        let buffer = vec![0; INITIAL_BUFFER_BYTES];
        let is_encrypted = stream.get_plain_socket().is_none();
        Self {
            stream,
            is_encrypted,
            buffer,
            base: 0,
            forwarded: 0,
            accepted: 0,
            received: 0,
            is_flush_pending: false,
            may_retain_more: false,
            allowance: Allowance::default(),
        }
    }

    pub fn is_encrypted(&self) -> bool {
        self.is_encrypted
    }

    pub fn get_descriptor(&self) -> io::Result<BorrowedFd<'_>> {
        self.stream.get_socket().get_descriptor()
    }

    /// See [`Socket::detach_stream`]. The stream must not be encrypted.
    pub fn detach_socket(&mut self) -> io::Result<BorrowedFd<'_>> {
        self.stream.get_plain_socket().expect("the stream is not encrypted").detach_stream()
    }

    fn get_bytes(&self, start: u64, end: u64) -> &[u8] {
        &self.buffer[(start - self.base) as usize..(end - self.base) as usize]
    }

    pub fn get_accepted_position(&self) -> u64 {
        self.accepted
    }

    pub fn get_forwarded_position(&self) -> u64 {
        self.forwarded
    }

    pub fn is_forwarded(&self) -> bool {
        self.forwarded == self.accepted
    }

    pub fn is_flush_pending(&self) -> bool {
        self.is_flush_pending
    }

    /// Tells whether the socket has unread bytes, or is closed. A poll can miss both, until the runtime has seen its event.
    pub fn is_socket_readable(&self) -> bool {
        let peeked = self.get_descriptor().and_then(|socket| SockRef::from(&socket).peek(&mut [MaybeUninit::uninit()]));
        !peeked.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    }

    pub fn has_unaccepted_bytes(&self) -> bool {
        self.received > self.accepted
    }

    pub fn get_unaccepted_bytes(&self) -> &[u8] {
        self.get_bytes(self.accepted.min(self.received), self.received)
    }

    /// Returns the forwarded bytes from `position` on, if the buffer still holds them.
    pub fn get_retained_bytes(&self, position: u64) -> Option<&[u8]> {
        (position >= self.base).then(|| self.get_bytes(position, self.forwarded))
    }

    /// Makes the messages from `position` on unread again.
    pub fn rewind_to(&mut self, position: u64) {
        assert!(position >= self.base, "position {position} precedes the buffer at {}", self.base);
        assert!(position <= self.received, "position {position} follows the buffer's end at {}", self.received);
        self.accepted = position;
        self.forwarded = self.forwarded.min(position);
    }

    /// Returns the first message that is not accepted, once its inspected part has arrived.
    #[inline]
    pub fn peek_message(&self) -> SqlResult<Option<MessageView<'_>>> {
        if self.has_unaccepted_bytes() { split_message(self.get_bytes(self.accepted, self.received)) } else { Ok(None) }
    }

    pub fn accept_message(&mut self, size: usize) {
        self.accepted += size as u64;
    }

    /// Deletes the first message that is not accepted from the stream. All `size` bytes of it must have arrived.
    pub fn remove_message(&mut self, size: usize) {
        let start = (self.accepted - self.base) as usize;
        self.buffer.copy_within(start + size..(self.received - self.base) as usize, start);
        self.received -= size as u64;
    }

    /// Frees the end of the buffer. Bytes from `retained_position` on stay for as long as they fit.
    fn reclaim_space(&mut self, retained_position: u64) {
        let kept_position = retained_position.clamp(self.base, self.forwarded);
        if kept_position == self.received && self.buffer.len() > MAX_BUFFER_BYTES {
            (self.buffer, self.allowance) = (vec![0; MAX_BUFFER_BYTES], Allowance::default());
            self.base = self.received;
        } else if kept_position == self.received && !self.is_full() {
            self.base = self.received;
        } else if self.is_full() {
            let can_grow = self.buffer.len() < MAX_BUFFER_BYTES || self.may_exceed_limit(retained_position);
            let new_base = if kept_position > self.base || can_grow { kept_position } else { self.forwarded };
            self.buffer.copy_within((new_base - self.base) as usize.., 0);
            if can_grow && (self.base == new_base || new_base == self.received) {
                self.buffer.resize(self.buffer.len() * 2, 0);
            }
            self.base = new_base;
        }
    }

    fn is_full(&self) -> bool {
        (self.received - self.base) as usize == self.buffer.len()
    }

    /// The buffer is full. It grows for a description that has not arrived whole, or within its allowance.
    fn may_exceed_limit(&mut self, retained_position: u64) -> bool {
        (self.accepted == self.base && matches!(self.peek_message(), Ok(None)))
            || (self.may_retain_more
                && retained_position == self.base
                && self.allowance.try_grow_to(self.buffer.len() * 2))
    }

    /// Tells whether the next `poll_receive` can discard the bytes from `retained_position` on.
    pub fn is_retention_full(&self, retained_position: u64) -> bool {
        retained_position == self.base && self.buffer.len() >= MAX_BUFFER_BYTES && self.is_full()
    }

    /// Reads once. With a full buffer it is pending without a wakeup, and the caller must forward bytes first.
    #[inline]
    pub fn poll_receive(&mut self, context: &mut Context<'_>, retained_position: u64) -> Poll<io::Result<()>> {
        self.reclaim_space(retained_position);
        let mut space = ReadBuf::new(&mut self.buffer[(self.received - self.base) as usize..]);
        if space.remaining() == 0 {
            return Poll::Pending;
        }
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut space))?;
        if space.filled().is_empty() {
            return Poll::Ready(Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the connection was closed")));
        }
        self.received += space.filled().len() as u64;
        Poll::Ready(Ok(()))
    }

    /// Like `poll_receive`, for bytes of the stream that did not arrive through its socket.
    pub fn append_bytes(&mut self, mut bytes: &[u8], retained_position: u64) -> SqlResult<()> {
        while !bytes.is_empty() {
            self.reclaim_space(retained_position);
            match io::Read::read(&mut bytes, &mut self.buffer[(self.received - self.base) as usize..])? {
                0 => return Err(SqlError::create_protocol_violation("a transcript's entry exceeds the buffer")),
                byte_count => self.received += byte_count as u64,
            }
        }
        Ok(())
    }

    /// Like `poll_forward`, for accepted bytes that their destination has already received.
    pub fn skip_bytes(&mut self, byte_count: usize) -> SqlResult<()> {
        if self.forwarded + byte_count as u64 > self.accepted.min(self.received) {
            return Err(SqlError::create_protocol_violation("a backend delivered a message that needs the gateway"));
        }
        self.forwarded += byte_count as u64;
        Ok(())
    }

    /// Writes the accepted bytes that have arrived to `destination`.
    #[inline]
    pub fn poll_forward(&mut self, context: &mut Context<'_>, destination: &mut Peer) -> Poll<io::Result<()>> {
        let end = self.accepted.min(self.received);
        while self.forwarded < end {
            let bytes = self.get_bytes(self.forwarded, end);
            self.forwarded += ready!(Pin::new(&mut destination.stream).poll_write(context, bytes))? as u64;
            destination.is_flush_pending = true;
        }
        if destination.is_flush_pending {
            ready!(Pin::new(&mut destination.stream).poll_flush(context))?;
            destination.is_flush_pending = false;
        }
        Poll::Ready(Ok(()))
    }

    pub async fn receive_bytes(&mut self) -> io::Result<()> {
        poll_fn(|context| self.poll_receive(context, u64::MAX)).await
    }

    /// Consumes one message, and returns its tag and body. Every accepted message must have been forwarded.
    pub async fn receive_message(&mut self, max_bytes: usize) -> SqlResult<(u8, Vec<u8>)> {
        assert!(self.is_forwarded(), "forwarded={} is not accepted={}", self.forwarded, self.accepted);
        let (tag, size) = loop {
            match split_header(self.get_bytes(self.accepted, self.received))? {
                Some(header) => break header,
                None => self.receive_bytes().await?,
            }
        };
        if size > max_bytes {
            let message = format!("a message of {size} bytes exceeds the limit of {max_bytes}");
            return Err(SqlError::create_fatal(sqlstate::PROGRAM_LIMIT_EXCEEDED, message));
        }
        self.forwarded += HEADER_BYTES as u64;
        self.accept_message(size);
        let mut body = Vec::new();
        loop {
            let end = self.accepted.min(self.received);
            body.extend(self.get_bytes(self.forwarded, end));
            self.forwarded = end;
            if self.is_forwarded() {
                return Ok((tag, body));
            }
            self.receive_bytes().await?;
        }
    }

    pub async fn send_messages(&mut self, messages: &Messages) -> io::Result<()> {
        self.stream.write_all(&messages.0).await?;
        self.stream.flush().await
    }

    /// Removes from `messages` what it has written. The next `poll_forward` to this peer flushes it.
    pub fn poll_send(&mut self, context: &mut Context<'_>, messages: &mut Messages) -> Poll<io::Result<()>> {
        while !messages.0.is_empty() {
            let byte_count = ready!(Pin::new(&mut self.stream).poll_write(context, &messages.0))?;
            messages.0.drain(..byte_count);
            self.is_flush_pending = true;
        }
        Poll::Ready(Ok(()))
    }

    /// Ends the sending direction without sending a byte, not even TLS's closing alert.
    pub fn shut_down_writes(&self) -> io::Result<()> {
        SockRef::from(&self.get_descriptor()?).shutdown(std::net::Shutdown::Write)
    }

    /// Reads until the peer closes, because closing a socket with unread input resets it, which can discard the error.
    pub async fn close_with_error(&mut self, error: &SqlError) -> io::Result<()> {
        self.send_messages(Messages::default().put_message(response::ERROR, &[&error.0])).await?;
        self.stream.shutdown().await?;
        tokio::io::copy(&mut self.stream, &mut tokio::io::sink()).await.map(drop)
    }

    /// Writes `messages` while it consumes one message at a time, so that neither side waits on a full socket buffer.
    /// `sent_bytes` is the progress of the write across calls.
    pub async fn exchange_message(
        &mut self,
        messages: &Messages,
        sent_bytes: &mut usize,
        max_bytes: usize,
    ) -> SqlResult<(u8, Vec<u8>)> {
        poll_fn(|context| {
            while *sent_bytes < messages.0.len() {
                match Pin::new(&mut self.stream).poll_write(context, &messages.0[*sent_bytes..])? {
                    Poll::Ready(count) => *sent_bytes += count,
                    Poll::Pending if self.peek_message()?.is_some() => return Poll::Ready(Ok(())),
                    Poll::Pending => ready!(self.poll_receive(context, u64::MAX))?,
                }
            }
            Pin::new(&mut self.stream).poll_flush(context).map_err(SqlError::from)
        })
        .await?;
        self.receive_message(max_bytes).await
    }
}

impl Drop for Peer {
    /// Sends TLS's closing alert if the socket has buffer space. PostgreSQL logs an error for a stream that ends
    /// without it.
    fn drop(&mut self) {
        drop(Pin::new(&mut self.stream).poll_shutdown(&mut Context::from_waker(Waker::noop())));
    }
}

/// Returns a message's tag and size.
#[inline]
fn split_header(bytes: &[u8]) -> SqlResult<Option<(u8, usize)>> {
    let build_error = |length| SqlError::create_protocol_violation(format!("message length {length} is invalid"));
    parse_message_header(bytes).map_err(build_error)
}

/// Returns the message at the start of `bytes`, if they hold its inspected part.
#[inline]
pub fn split_message(bytes: &[u8]) -> SqlResult<Option<MessageView<'_>>> {
    let Some((tag, size)) = split_header(bytes)? else { return Ok(None) };
    let is_description = matches!(tag, response::PARAMETER_DESCRIPTION | response::ROW_DESCRIPTION);
    let max_bytes = if is_description { MAX_DESCRIPTION_BYTES } else { MAX_INSPECTED_BYTES };
    let body = bytes.get(HEADER_BYTES..size.min(HEADER_BYTES + max_bytes));
    Ok(body.map(|body| MessageView { tag, body, size }))
}
