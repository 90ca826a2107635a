//! A writer's connection to one log server.

use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::LogServerIdentity;
use branchline_types::{NodeName, Result};
use branchline_wire::Credential;
use branchline_wire::blocking::{Connection, FrameReader, FrameWriter};

use crate::clock::BootTime;
use crate::payload::Encoding;
use crate::request::Request;

/// A connection that stays silent for this long is closed. Heartbeats are much more frequent.
pub const LINK_TIMEOUT: Duration = Duration::from_secs(5);

/// A non-blocking connection on which a log server expects appends.
pub struct Link {
    pub identity: LogServerIdentity,
    pub socket: Arc<TcpStream>,
    pub encoding: Encoding,
    /// Until the I/O thread takes it.
    pub reader: Option<FrameReader>,
    pub writer: FrameWriter,
    /// True while the socket is full.
    pub is_blocked: bool,
    pub last_received_at: BootTime,
}

impl Link {
    pub fn connect(node: &NodeName, address: &str, credential: &Credential) -> Result<Self> {
        let mut connection = Connection::connect(address, credential)?;
        let socket = connection.get_socket().clone();
        socket.set_read_timeout(Some(LINK_TIMEOUT))?;
        connection.writer.send_message(&(node, Request::StartAppends))?;
        let identity = connection.reader.receive_message::<Result<LogServerIdentity>>()??;
        socket.set_nonblocking(true)?;
        Ok(Self {
            identity,
            encoding: Encoding::select_for_link(&socket)?,
            socket,
            reader: Some(connection.reader),
            writer: connection.writer,
            is_blocked: false,
            last_received_at: BootTime::now(),
        })
    }

    pub fn flush_frames(&mut self) {
        if !self.is_blocked {
            match self.writer.try_flush_frames() {
                Ok(is_flushed) => self.is_blocked = !is_flushed,
                // The I/O thread sees the end of input and removes the link.
                Err(_) => drop(self.socket.shutdown(Shutdown::Both)),
            }
        }
    }
}
