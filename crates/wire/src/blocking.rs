//! Connections for threads and PostgreSQL processes.

use std::io::{self, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;

use branchline_types::{Error, Result, ResultExt, Secret};
use serde::{Deserialize, Serialize};

use crate::frame::{ReceiveBuffer, SendBuffer};
use crate::handshake::{HANDSHAKE_TIMEOUT, Hello, MAX_HELLO_BYTES};
use crate::{Credential, MAX_FRAME_BYTES, Scope, decode_message};

/// The halves can move to different threads. After the handshake, the socket has no timeouts.
pub struct Connection {
    pub reader: FrameReader,
    pub writer: FrameWriter,
}

impl Connection {
    pub fn connect(address: &str, credential: &Credential) -> Result<Self> {
        let run_handshake = || {
            let socket_address = address.to_socket_addrs()?.next().ok_or_else(|| Error::unavailable("no address"))?;
            let mut connection =
                Self::start_handshake(TcpStream::connect_timeout(&socket_address, HANDSHAKE_TIMEOUT)?)?;
            connection.writer.send_message(&Hello::new(credential))?;
            connection.reader.receive_message::<Result<Scope>>()??;
            connection.finish_handshake()
        };
        run_handshake().add_context(|| format!("connecting to {address}"))
    }

    pub fn accept(socket: TcpStream, cluster_secret: &Secret) -> Result<(Self, Scope)> {
        let mut connection = Self::start_handshake(socket)?;
        let scope = connection.reader.receive_message::<Hello>().and_then(|hello| hello.verify_client(cluster_secret));
        connection.writer.send_message(&scope)?;
        Ok((connection.finish_handshake()?, scope?))
    }

    fn start_handshake(socket: TcpStream) -> Result<Self> {
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(HANDSHAKE_TIMEOUT))?;
        let socket = Arc::new(socket);
        Ok(Self {
            reader: FrameReader { socket: socket.clone(), buffer: ReceiveBuffer::new(MAX_HELLO_BYTES) },
            writer: FrameWriter { socket, buffer: SendBuffer::default() },
        })
    }

    fn finish_handshake(mut self) -> Result<Self> {
        self.reader.socket.set_read_timeout(None)?;
        self.reader.buffer.max_frame_bytes = MAX_FRAME_BYTES;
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
            match (&*self.socket).read(self.buffer.get_free_space()?) {
                Ok(byte_count) => self.buffer.record_read(byte_count)?,
                Err(error) if matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted) => {
                    return Ok(false);
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(true)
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

    /// After an error, the connection is unusable.
    pub fn flush_frames(&mut self) -> Result<()> {
        (&*self.socket).write_all(&self.buffer.0)?;
        self.buffer.0.clear();
        Ok(())
    }

    pub fn send_message(&mut self, message: &impl Serialize) -> Result<()> {
        self.queue_message(message);
        self.flush_frames()
    }
}
