//! Client connections for Tokio tasks.

use branchline_types::{Result, ResultExt};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use crate::frame::{ReceiveBuffer, SendBuffer};
use crate::handshake::{HANDSHAKE_TIMEOUT, Hello, MAX_HELLO_BYTES, build_timeout_error};
use crate::{Credential, MAX_FRAME_BYTES, Scope, decode_message};

/// The halves can move to different tasks.
pub struct Connection {
    pub reader: FrameReader,
    pub writer: FrameWriter,
}

impl Connection {
    pub async fn connect(address: &str, credential: &Credential) -> Result<Self> {
        let handshake = async {
            let socket = TcpStream::connect(address).await?;
            socket.set_nodelay(true)?;
            let ((read_half, write_half), session) = (socket.into_split(), credential.start_session(address)?);
            let buffer = ReceiveBuffer::new(MAX_HELLO_BYTES, session.clone());
            let mut reader = FrameReader { socket: read_half, buffer };
            let mut writer = FrameWriter { socket: write_half, buffer: SendBuffer::new(session) };
            writer.queue_message(&Hello::new(credential));
            while !reader.has_frame() {
                // This also sends the messages of the TLS handshake.
                writer.flush_frames().await?;
                reader.read_socket().await?;
            }
            reader.receive_message::<Result<Scope>>().await??;
            reader.buffer.max_frame_bytes = MAX_FRAME_BYTES;
            Ok(Self { reader, writer })
        };
        let result = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(|_| build_timeout_error());
        result.flatten().add_context(|| format!("connecting to {address}"))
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
        self.buffer.prepare_output()?;
        while let Some(bytes) = self.buffer.get_unsent_bytes() {
            let byte_count = self.socket.write(bytes).await?;
            self.buffer.record_write(byte_count);
        }
        Ok(())
    }

    pub async fn send_message(&mut self, message: &impl Serialize) -> Result<()> {
        self.queue_message(message);
        self.flush_frames().await
    }
}
