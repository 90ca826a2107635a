//! Connections for Tokio tasks.

use branchline_types::{Error, Result, ResultExt, Secret};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use crate::frame::{ReceiveBuffer, SendBuffer};
use crate::handshake::{HANDSHAKE_TIMEOUT, Hello, MAX_HELLO_BYTES, build_timeout_error};
use crate::session::TlsSession;
use crate::{Credential, MAX_FRAME_BYTES, NodeTls, Scope, blocking, decode_message};

/// The halves can move to different tasks.
pub struct Connection {
    pub reader: FrameReader,
    pub writer: FrameWriter,
}

async fn limit_handshake_time<T>(handshake: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(|_| build_timeout_error()).flatten()
}

impl Connection {
    pub async fn connect(address: &str, credential: &Credential) -> Result<Self> {
        let handshake = async {
            let socket = TcpStream::connect(address).await?;
            let mut connection = Self::start_handshake(socket, credential.start_session(address)?)?;
            connection.writer.queue_message(&Hello::new(credential));
            connection.receive_first_message::<Result<Scope>>().await??;
            connection.reader.buffer.max_frame_bytes = MAX_FRAME_BYTES;
            Ok(connection)
        };
        limit_handshake_time(handshake).await.add_context(|| format!("connecting to {address}"))
    }

    pub async fn accept(socket: TcpStream, cluster_secret: &Secret, tls: Option<&NodeTls>) -> Result<(Self, Scope)> {
        limit_handshake_time(async {
            let session = tls.map(TlsSession::start_server).transpose()?;
            let mut connection = Self::start_handshake(socket, session.clone())?;
            let hello = connection.receive_first_message::<Hello>().await;
            let scope = hello.and_then(|hello| hello.verify_client(cluster_secret, session.as_ref()));
            let sent = connection.writer.send_message(&scope).await;
            let scope = scope.and_then(|scope| sent.map(|()| scope))?;
            connection.reader.buffer.max_frame_bytes = scope.get_max_request_bytes();
            Ok((connection, scope))
        })
        .await
    }

    fn start_handshake(socket: TcpStream, session: Option<TlsSession>) -> Result<Self> {
        socket.set_nodelay(true)?;
        let (read_half, write_half) = socket.into_split();
        Ok(Self {
            reader: FrameReader { socket: read_half, buffer: ReceiveBuffer::new(MAX_HELLO_BYTES, session.clone()) },
            writer: FrameWriter { socket: write_half, buffer: SendBuffer::new(session) },
        })
    }

    async fn receive_first_message<T: DeserializeOwned>(&mut self) -> Result<T> {
        while !self.reader.has_frame() {
            // This also sends the messages of the TLS handshake.
            self.writer.flush_frames().await?;
            self.reader.read_socket().await?;
        }
        self.reader.receive_message().await
    }

    /// For its addresses only.
    pub fn get_socket(&self) -> &TcpStream {
        self.reader.socket.as_ref()
    }

    /// Removes the connection from the runtime, for a thread that polls it. The socket stays non-blocking.
    pub fn detach_from_runtime(self) -> Result<blocking::Connection> {
        let socket = self.reader.socket.reunite(self.writer.socket).map_err(Error::internal)?;
        Ok(blocking::Connection::new(socket.into_std()?, self.reader.buffer, self.writer.buffer))
    }
}

pub struct FrameReader {
    socket: OwnedReadHalf,
    buffer: ReceiveBuffer,
}

impl FrameReader {
    /// True if the next receive needs no system call.
    pub fn has_frame(&self) -> bool {
        self.buffer.has_frame()
    }

    async fn read_socket(&mut self) -> Result<()> {
        let byte_count = self.socket.read(self.buffer.get_free_space()?).await?;
        self.buffer.record_read(byte_count)
    }

    /// Cancellation loses no data.
    pub async fn receive_frame(&mut self) -> Result<&[u8]> {
        while !self.buffer.has_frame() {
            self.read_socket().await?;
        }
        Ok(self.buffer.take_frame())
    }

    pub async fn receive_message<'a, T: Deserialize<'a>>(&'a mut self) -> Result<T> {
        decode_message(self.receive_frame().await?)
    }
}

pub struct FrameWriter {
    socket: OwnedWriteHalf,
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
    pub async fn flush_frames(&mut self) -> Result<()> {
        let preparation = self.buffer.prepare_output();
        while let Some(bytes) = self.buffer.get_unsent_bytes() {
            let byte_count = self.socket.write(bytes).await?;
            self.buffer.record_write(byte_count);
        }
        preparation
    }

    pub async fn send_message(&mut self, message: &impl Serialize) -> Result<()> {
        self.queue_message(message);
        self.flush_frames().await
    }
}
