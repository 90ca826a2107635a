//! Connections for threads and PostgreSQL processes.

use std::io::{self, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_types::{DatabaseId, Error, Generation, Result, ResultExt, Secret};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketFlags, SocketType, socket_with};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::frame::{ReceiveBuffer, SendBuffer};
use crate::handshake::{HANDSHAKE_TIMEOUT, Hello, MAX_HELLO_BYTES, build_timeout_error};
use crate::session::TlsSession;
use crate::{Credential, MAX_FRAME_BYTES, NodeTls, Scope, decode_message};

/// The halves can move to different threads. After the handshake, the socket has no timeouts.
pub struct Connection {
    pub reader: FrameReader,
    pub writer: FrameWriter,
}

/// Bounds a handshake's time, and lets the caller end it early.
struct HandshakeWait<'a> {
    deadline: Instant,
    poll_interval: Duration,
    check_wait: &'a dyn Fn() -> Result<()>,
}

impl<'a> HandshakeWait<'a> {
    fn start(poll_interval: Duration, check_wait: &'a dyn Fn() -> Result<()>) -> Self {
        Self { deadline: Instant::now() + HANDSHAKE_TIMEOUT, poll_interval, check_wait }
    }

    /// Repeats `attempt`, which may block for the time that it is given, until it returns true.
    fn retry_attempt(&self, mut attempt: impl FnMut(Duration) -> Result<bool>) -> Result<()> {
        loop {
            let timeout = self.deadline.saturating_duration_since(Instant::now()).min(self.poll_interval);
            if timeout.is_zero() {
                return Err(build_timeout_error());
            }
            if attempt(timeout)? {
                return Ok(());
            }
            (self.check_wait)()?;
        }
    }
}

fn start_socket(address: &str) -> Result<TcpStream> {
    let address = address.to_socket_addrs()?.next().ok_or_else(|| Error::unavailable("no address"))?;
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let socket = socket_with(family, SocketType::STREAM, SocketFlags::CLOEXEC | SocketFlags::NONBLOCK, None);
    let socket = TcpStream::from(socket.map_err(io::Error::from)?);
    match rustix::net::connect(&socket, &address) {
        Ok(()) | Err(Errno::INPROGRESS) => Ok(socket),
        Err(error) => Err(io::Error::from(error).into()),
    }
}

/// The first write reports a failed connection.
fn wait_for_socket(socket: &TcpStream, wait: &HandshakeWait<'_>) -> Result<()> {
    wait.retry_attempt(|timeout| {
        let timeout = Timespec::try_from(timeout).expect("the timeout is at most HANDSHAKE_TIMEOUT");
        Ok(poll(&mut [PollFd::new(socket, PollFlags::OUT)], Some(&timeout)) == Ok(1))
    })?;
    Ok(socket.set_nonblocking(false)?)
}

impl Connection {
    pub fn connect(address: &str, credential: &Credential) -> Result<Self> {
        Self::connect_while(address, credential, HANDSHAKE_TIMEOUT, &|| Ok(()))
    }

    /// Calls `check_wait` whenever the server is silent for `poll_interval` or a signal arrives, and returns its error.
    pub fn connect_while(
        address: &str,
        credential: &Credential,
        poll_interval: Duration,
        check_wait: &dyn Fn() -> Result<()>,
    ) -> Result<Self> {
        Self::connect_all(&[address], credential, poll_interval, check_wait).swap_remove(0)
    }

    /// Like `connect_while` for each of `addresses`. Their round trips overlap.
    pub fn connect_all(
        addresses: &[&str],
        credential: &Credential,
        poll_interval: Duration,
        check_wait: &dyn Fn() -> Result<()>,
    ) -> Vec<Result<Self>> {
        let wait = HandshakeWait::start(poll_interval, check_wait);
        let send_hello = |(socket, address): (Result<TcpStream>, &&str)| {
            let socket = socket?;
            wait_for_socket(&socket, &wait)?;
            let session = credential.start_session(address)?;
            let mut connection = Self::start_handshake(socket, session.clone())?;
            connection.writer.send_message(&Hello::new(credential))?;
            Ok((connection, session))
        };
        // The session retains the `Hello` until then.
        let finish_tls_handshake = |started: Result<(Self, Option<TlsSession>)>| {
            let (mut connection, session) = started?;
            connection.exchange_bytes_while(&wait, |_| session.as_ref().is_some_and(TlsSession::is_handshaking))?;
            connection.writer.flush_frames().map(|()| connection)
        };
        let receive_scope = |(connection, address): (Result<Self>, &&str)| {
            let connection = connection.and_then(|mut connection| {
                connection.receive_first_message::<Result<Scope>>(&wait)??;
                connection.finish_handshake(MAX_FRAME_BYTES)
            });
            connection.add_context(|| format!("connecting to {address}"))
        };
        let sockets: Vec<_> = addresses.iter().map(|address| start_socket(address)).collect();
        let connections: Vec<_> = sockets.into_iter().zip(addresses).map(send_hello).collect();
        let connections: Vec<_> = connections.into_iter().map(finish_tls_handshake).collect();
        connections.into_iter().zip(addresses).map(receive_scope).collect()
    }

    pub fn accept(socket: TcpStream, cluster_secret: &Secret, tls: Option<&NodeTls>) -> Result<(Self, Scope)> {
        Self::accept_checked(socket, cluster_secret, tls, |_, _| Ok(()))
    }

    /// Like `accept`. It refuses the client if `check_generation` fails for its [`Credential::min_generation`].
    pub fn accept_checked(
        socket: TcpStream,
        cluster_secret: &Secret,
        tls: Option<&NodeTls>,
        check_generation: impl FnOnce(DatabaseId, Generation) -> Result<()>,
    ) -> Result<(Self, Scope)> {
        let session = tls.map(TlsSession::start_server).transpose()?;
        let mut connection = Self::start_handshake(socket, session.clone())?;
        let hello = connection.receive_first_message::<Hello>(&HandshakeWait::start(HANDSHAKE_TIMEOUT, &|| Ok(())));
        let scope = hello.and_then(|hello| {
            let scope = hello.verify_client(cluster_secret, session.as_ref())?;
            hello.min_generation.map_or(Ok(()), |(database, generation)| check_generation(database, generation))?;
            Ok(scope)
        });
        let sent = connection.writer.send_message(&scope);
        let scope = scope.and_then(|scope| sent.map(|()| scope))?;
        Ok((connection.finish_handshake(scope.get_max_request_bytes())?, scope))
    }

    fn start_handshake(socket: TcpStream, session: Option<TlsSession>) -> Result<Self> {
        socket.set_nodelay(true)?;
        Ok(Self::new(socket, ReceiveBuffer::new(MAX_HELLO_BYTES, session.clone()), SendBuffer::new(session)))
    }

    pub(crate) fn new(socket: TcpStream, input: ReceiveBuffer, output: SendBuffer) -> Self {
        let socket = Arc::new(socket);
        let reader = FrameReader { socket: socket.clone(), buffer: input };
        Self { reader, writer: FrameWriter { socket, buffer: output } }
    }

    fn receive_first_message<T: DeserializeOwned>(&mut self, wait: &HandshakeWait<'_>) -> Result<T> {
        self.exchange_bytes_while(wait, |reader| !reader.has_frame())?;
        self.reader.receive_message()
    }

    /// Reads, and sends the queued frames and the messages of the TLS handshake.
    fn exchange_bytes_while(
        &mut self,
        wait: &HandshakeWait<'_>,
        is_pending: impl Fn(&FrameReader) -> bool,
    ) -> Result<()> {
        while is_pending(&self.reader) {
            self.writer.flush_frames()?;
            wait.retry_attempt(|timeout| {
                self.reader.socket.set_read_timeout(Some(timeout))?;
                self.reader.read_socket()
            })?;
        }
        Ok(())
    }

    fn finish_handshake(mut self, max_frame_bytes: usize) -> Result<Self> {
        self.reader.socket.set_read_timeout(None)?;
        self.reader.buffer.max_frame_bytes = max_frame_bytes;
        Ok(self)
    }

    /// For timeouts, polling and shutdown only.
    pub fn get_socket(&self) -> &Arc<TcpStream> {
        &self.reader.socket
    }
}

pub struct FrameReader {
    socket: Arc<TcpStream>,
    buffer: ReceiveBuffer,
}

impl FrameReader {
    /// True if the next receive needs no system call.
    pub fn has_frame(&self) -> bool {
        self.buffer.has_frame()
    }

    /// Reads until a frame is buffered. Returns false, and loses no data, if the socket's read timeout expires, a
    /// signal interrupts the read, or a non-blocking socket has no more data.
    pub fn wait_for_frame(&mut self) -> Result<bool> {
        while !self.buffer.has_frame() {
            if !self.read_socket()? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns false if the read timed out, was interrupted or would block.
    fn read_socket(&mut self) -> Result<bool> {
        match (&*self.socket).read(self.buffer.get_free_space()?) {
            Ok(byte_count) => self.buffer.record_read(byte_count).map(|()| true),
            Err(error) if matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    pub fn receive_frame(&mut self) -> Result<&[u8]> {
        while !self.buffer.has_frame() {
            match (&*self.socket).read(self.buffer.get_free_space()?) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => self.buffer.record_read(result?)?,
            }
        }
        Ok(self.buffer.take_frame())
    }

    pub fn receive_message<'a, T: Deserialize<'a>>(&'a mut self) -> Result<T> {
        decode_message(self.receive_frame()?)
    }
}

pub struct FrameWriter {
    socket: Arc<TcpStream>,
    buffer: SendBuffer,
}

impl FrameWriter {
    /// Queues the bytes that `write_payload` appends as one frame.
    pub fn queue_frame(&mut self, write_payload: impl FnOnce(&mut Vec<u8>)) {
        self.buffer.push_frame(write_payload);
    }

    pub fn queue_message(&mut self, message: &impl Serialize) {
        self.buffer.push_message(message);
    }

    /// Writes what the socket takes. Returns false, and loses no data, if a non-blocking socket is full or the write
    /// timeout expires. After an error, the connection is unusable.
    pub fn try_flush_frames(&mut self) -> Result<bool> {
        self.try_flush_with(|mut socket, bytes| socket.write(bytes))
    }

    /// Like `try_flush_frames`, with `write` as the system call.
    pub fn try_flush_with(&mut self, write: impl Fn(&TcpStream, &[u8]) -> io::Result<usize>) -> Result<bool> {
        let preparation = self.buffer.prepare_output();
        while let Some(bytes) = self.buffer.get_unsent_bytes() {
            match write(&self.socket, bytes) {
                Ok(byte_count) => self.buffer.record_write(byte_count),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return preparation.map(|()| false),
                Err(error) => return Err(error.into()),
            }
        }
        preparation.map(|()| true)
    }

    /// After an error, the connection is unusable.
    pub fn flush_frames(&mut self) -> Result<()> {
        self.try_flush_frames()?.then_some(()).ok_or_else(|| Error::unavailable("the write timeout expired"))
    }

    /// Frees the memory that no queued frame uses.
    pub fn shrink_buffers(&mut self) {
        self.buffer.shrink_to_fit();
    }

    pub fn send_message(&mut self, message: &impl Serialize) -> Result<()> {
        self.queue_message(message);
        self.flush_frames()
    }
}
