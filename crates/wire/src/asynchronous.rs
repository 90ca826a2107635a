//! Connections for Tokio tasks.

use branchline_types::{Error, Result, ResultExt, Secret};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use crate::frame::{ReceiveBuffer, SendBuffer};
use crate::handshake::{HANDSHAKE_TIMEOUT, Hello, MAX_HELLO_BYTES};
use crate::{Credential, MAX_FRAME_BYTES, Scope, decode_message};

/// The halves can move to different tasks.
pub struct Connection {
    pub reader: FrameReader,
    pub writer: FrameWriter,
}

async fn limit_handshake<T>(handshake: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake)
        .await
        .map_err(|_| Error::unavailable(format!("no handshake within {HANDSHAKE_TIMEOUT:?}")))?
}

impl Connection {
    pub async fn connect(address: &str, credential: &Credential) -> Result<Self> {
        let handshake = async {
            let mut connection = Self::start_handshake(TcpStream::connect(address).await?)?;
            connection.writer.send_message(&Hello::new(credential)).await?;
            connection.reader.receive_message::<Result<Scope>>().await??;
            connection.reader.buffer.max_frame_bytes = MAX_FRAME_BYTES;
            Ok(connection)
        };
        limit_handshake(handshake).await.add_context(|| format!("connecting to {address}"))
    }

    pub async fn accept(socket: TcpStream, cluster_secret: &Secret) -> Result<(Self, Scope)> {
        let mut connection = Self::start_handshake(socket)?;
        let hello = limit_handshake(connection.reader.receive_message::<Hello>()).await;
        let scope = hello.and_then(|hello| hello.verify_client(cluster_secret));
        connection.writer.send_message(&scope).await?;
        connection.reader.buffer.max_frame_bytes = MAX_FRAME_BYTES;
        Ok((connection, scope?))
    }

    fn start_handshake(socket: TcpStream) -> Result<Self> {
        socket.set_nodelay(true)?;
        let (read_half, write_half) = socket.into_split();
        Ok(Self {
            reader: FrameReader { socket: read_half, buffer: ReceiveBuffer::new(MAX_HELLO_BYTES) },
            writer: FrameWriter { socket: write_half, buffer: SendBuffer::default() },
        })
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

    /// Cancellation loses no data.
    pub async fn receive_frame(&mut self) -> Result<&[u8]> {
        while !self.buffer.has_frame() {
            let byte_count = self.socket.read(self.buffer.get_free_space()?).await?;
            self.buffer.record_read(byte_count)?;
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

    /// After an error or a cancellation, the connection is unusable.
    pub async fn flush_frames(&mut self) -> Result<()> {
        self.socket.write_all(&self.buffer.0).await?;
        self.buffer.0.clear();
        Ok(())
    }

    pub async fn send_message(&mut self, message: &impl Serialize) -> Result<()> {
        self.queue_message(message);
        self.flush_frames().await
    }
}
