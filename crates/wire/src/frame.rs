//! Frame encoding and receive buffering, without I/O.

use std::ops::Range;

use branchline_types::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::handshake::MAX_HELLO_BYTES;
use crate::session::TlsSession;

/// Senders split larger payloads.
pub const MAX_FRAME_BYTES: usize = 64 << 20;
const HEADER_BYTES: usize = 4;
const MIN_BUFFER_BYTES: usize = 16 << 10;
/// The most that one system call reads from a TLS connection.
const CIPHERTEXT_BUFFER_BYTES: usize = 128 << 10;

pub fn decode_message<'a, T: Deserialize<'a>>(frame: &'a [u8]) -> Result<T> {
    postcard::from_bytes(frame)
        .map_err(|error| Error::invalid_input(format!("malformed message of {} bytes: {error}", frame.len())))
}

/// Frames that are encoded but not yet written.
pub(crate) struct SendBuffer {
    /// Bytes for the socket, of which the first `sent_count` are written.
    output: Vec<u8>,
    sent_count: usize,
    /// With TLS, frames wait here for their encryption.
    tls: Option<(TlsSession, Vec<u8>)>,
}

impl SendBuffer {
    pub fn new(session: Option<TlsSession>) -> Self {
        Self { output: Vec::new(), sent_count: 0, tls: session.map(|session| (session, Vec::new())) }
    }

    pub fn push_frame(&mut self, write_payload: impl FnOnce(&mut Vec<u8>)) {
        let frames = self.tls.as_mut().map_or(&mut self.output, |(_, plaintext)| plaintext);
        let start = frames.len();
        frames.extend([0; HEADER_BYTES]);
        write_payload(frames);
        let length = frames.len() - start - HEADER_BYTES;
        assert!(length <= MAX_FRAME_BYTES, "frame length={length} exceeds MAX_FRAME_BYTES");
        frames[start..start + HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    }

    /// Makes the pushed frames part of `get_unsent_bytes`. After an error, those bytes end with a TLS alert instead.
    pub fn prepare_output(&mut self) -> Result<()> {
        let Some((session, plaintext)) = &mut self.tls else { return Ok(()) };
        session.encrypt_bytes(plaintext, &mut self.output).map(|()| plaintext.clear())
    }

    pub fn get_unsent_bytes(&self) -> Option<&[u8]> {
        Some(&self.output[self.sent_count..]).filter(|bytes| !bytes.is_empty())
    }

    pub fn record_write(&mut self, byte_count: usize) {
        self.sent_count += byte_count;
        // A backlog that never empties must not grow for ever, and each byte moves at most once on average.
        if self.sent_count >= self.output.len() - self.sent_count {
            self.output.drain(..std::mem::take(&mut self.sent_count));
        }
    }

    pub fn shrink_to_fit(&mut self) {
        self.output.shrink_to_fit();
        self.tls.iter_mut().for_each(|(_, plaintext)| plaintext.shrink_to_fit());
    }

    pub fn push_message(&mut self, message: &impl Serialize) {
        self.push_frame(|buffer| {
            postcard::to_io(message, buffer).expect("messages serialize into memory");
        });
    }
}

pub(crate) struct ReceiveBuffer {
    bytes: Vec<u8>,
    /// Received bytes that no returned frame covers.
    unread: Range<usize>,
    pub max_frame_bytes: usize,
    /// With TLS, the socket is read into this buffer.
    tls: Option<(TlsSession, Vec<u8>)>,
}

impl ReceiveBuffer {
    pub fn new(max_frame_bytes: usize, session: Option<TlsSession>) -> Self {
        let tls = session.map(|session| (session, vec![0; MIN_BUFFER_BYTES]));
        Self { bytes: Vec::new(), unread: 0..0, max_frame_bytes, tls }
    }

    /// Returns the length of the next frame with its header, or the header's length if that is incomplete.
    fn get_required_length(&self) -> usize {
        let header = self.bytes[self.unread.clone()].first_chunk();
        HEADER_BYTES + header.map_or(0, |header| u32::from_le_bytes(*header) as usize)
    }

    pub fn has_frame(&self) -> bool {
        self.unread.len() >= self.get_required_length()
    }

    /// Requires `has_frame`.
    pub fn take_frame(&mut self) -> &[u8] {
        let start = self.unread.start;
        self.unread.start += self.get_required_length();
        &self.bytes[start + HEADER_BYTES..self.unread.start]
    }

    /// Returns the destination of the next read from the socket.
    pub fn get_free_space(&mut self) -> Result<&mut [u8]> {
        let required_length = self.get_required_length();
        if required_length - HEADER_BYTES > self.max_frame_bytes {
            let length = required_length - HEADER_BYTES;
            let limit = self.max_frame_bytes;
            return Err(match self.bytes[self.unread.clone()] {
                // The start of a TLS alert or handshake record.
                [0x15 | 0x16, 0x03, ..] if limit == MAX_HELLO_BYTES => {
                    Error::unavailable("the peer uses TLS, but this node's configuration has no [tls] section")
                }
                _ => Error::invalid_input(format!("frame length={length} exceeds the limit of {limit} bytes")),
            });
        }
        if self.unread.start > 0 {
            self.bytes.copy_within(self.unread.clone(), 0);
            self.unread = 0..self.unread.len();
        }
        if let Some((_, ciphertext)) = &mut self.tls {
            return Ok(ciphertext);
        }
        if self.bytes.len() < required_length {
            self.bytes.resize(required_length.max(MIN_BUFFER_BYTES).next_power_of_two(), 0);
        }
        Ok(&mut self.bytes[self.unread.end..])
    }

    pub fn record_read(&mut self, byte_count: usize) -> Result<()> {
        if byte_count == 0 {
            return Err(Error::unavailable("the peer closed the connection"));
        }
        let Some((session, ciphertext)) = &mut self.tls else {
            self.unread.end += byte_count;
            return Ok(());
        };
        self.bytes.truncate(self.unread.end);
        let result = session.decrypt_bytes(&ciphertext[..byte_count], |plaintext| self.bytes.extend(plaintext));
        self.unread.end = self.bytes.len();
        if byte_count == ciphertext.len() {
            ciphertext.resize(CIPHERTEXT_BUFFER_BYTES, 0);
        }
        result
    }
}
