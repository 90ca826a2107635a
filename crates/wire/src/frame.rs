//! Frame encoding and receive buffering, without I/O.

use std::ops::Range;

use branchline_types::{Error, Result};
use serde::{Deserialize, Serialize};

/// Senders split larger payloads.
pub const MAX_FRAME_BYTES: usize = 64 << 20;
const HEADER_BYTES: usize = 4;
const MIN_BUFFER_BYTES: usize = 16 << 10;

pub fn decode_message<'a, T: Deserialize<'a>>(frame: &'a [u8]) -> Result<T> {
    postcard::from_bytes(frame)
        .map_err(|error| Error::invalid_input(format!("malformed message of {} bytes: {error}", frame.len())))
}

/// Frames that are encoded but not yet written.
#[derive(Default)]
pub(crate) struct SendBuffer(pub Vec<u8>);

impl SendBuffer {
    pub fn push_frame(&mut self, write_payload: impl FnOnce(&mut Vec<u8>)) {
        let start = self.0.len();
        self.0.extend([0; HEADER_BYTES]);
        write_payload(&mut self.0);
        let length = self.0.len() - start - HEADER_BYTES;
        assert!(length <= MAX_FRAME_BYTES, "frame length={length} exceeds MAX_FRAME_BYTES");
        self.0[start..start + HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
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
}

impl ReceiveBuffer {
    pub fn new(max_frame_bytes: usize) -> Self {
        Self { bytes: Vec::new(), unread: 0..0, max_frame_bytes }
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

    /// Returns space for at least the rest of the next frame.
    pub fn get_free_space(&mut self) -> Result<&mut [u8]> {
        let required_length = self.get_required_length();
        if required_length - HEADER_BYTES > self.max_frame_bytes {
            let (length, limit) = (required_length - HEADER_BYTES, self.max_frame_bytes);
            return Err(Error::invalid_input(format!("frame length={length} exceeds the limit of {limit} bytes")));
        }
        if self.unread.start > 0 {
            self.bytes.copy_within(self.unread.clone(), 0);
            self.unread = 0..self.unread.len();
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
        self.unread.end += byte_count;
        Ok(())
    }
}
