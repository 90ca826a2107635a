//! WAL bytes in a message, compressed on slow links. journal/wal-compression.md has the measurements.

use std::cell::RefCell;
use std::ops::Deref;

use branchline_wire::MAX_FRAME_BYTES;
use bytes::Bytes;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tokio::net::TcpStream;
use zstd::bulk::{Compressor, Decompressor};

const COMPRESSION_LEVEL: i32 = 1;
/// A shorter payload shares one packet with its headers, so compression would save no time.
const MIN_COMPRESSED_BYTES: usize = 1024;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(COMPRESSION_LEVEL).expect("COMPRESSION_LEVEL is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Encoding {
    Raw,
    Compressed,
}

impl Encoding {
    /// Selects compression for a peer on another host. A link inside one host is faster than the compressor.
    pub fn select_for_link(socket: &TcpStream) -> std::io::Result<Self> {
        Ok(if socket.peer_addr()?.ip() == socket.local_addr()?.ip() { Self::Raw } else { Self::Compressed })
    }
}

/// Dereferences to the uncompressed bytes. Clones share one compressed copy, which is what gets serialized.
#[derive(Clone, Debug, PartialEq)]
pub struct Payload {
    bytes: Bytes,
    compressed: Option<Bytes>,
}

#[derive(Serialize, Deserialize)]
enum Encoded {
    Raw(Bytes),
    Zstd { length: usize, frame: Bytes },
}

impl Payload {
    pub fn encode_bytes(bytes: Bytes, encoding: Encoding) -> Self {
        let compress_bytes = || COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(&bytes));
        let compressed = (encoding == Encoding::Compressed && bytes.len() >= MIN_COMPRESSED_BYTES)
            .then(|| compress_bytes().expect("compression in memory succeeds"))
            .filter(|frame| frame.len() < bytes.len());
        Self { bytes, compressed: compressed.map(Bytes::from) }
    }
}

impl From<Bytes> for Payload {
    fn from(bytes: Bytes) -> Self {
        Self { bytes, compressed: None }
    }
}

impl Deref for Payload {
    type Target = Bytes;

    fn deref(&self) -> &Bytes {
        &self.bytes
    }
}

impl Serialize for Payload {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.compressed {
            None => Encoded::Raw(self.bytes.clone()),
            Some(frame) => Encoded::Zstd { length: self.bytes.len(), frame: frame.clone() },
        }
        .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Payload {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match Encoded::deserialize(deserializer)? {
            Encoded::Raw(bytes) => Ok(bytes.into()),
            Encoded::Zstd { length: length @ ..=MAX_FRAME_BYTES, frame } => DECOMPRESSOR
                .with_borrow_mut(|decompressor| decompressor.decompress(&frame, length))
                .map(|bytes| Bytes::from(bytes).into())
                .map_err(D::Error::custom),
            Encoded::Zstd { length, .. } => Err(D::Error::custom(format!("length={length} exceeds MAX_FRAME_BYTES"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use branchline_wire::decode_message;

    use super::*;

    fn serialize_bytes(bytes: &[u8], encoding: Encoding) -> Vec<u8> {
        let message = postcard::to_stdvec(&Payload::encode_bytes(bytes.to_vec().into(), encoding)).unwrap();
        assert_eq!(*decode_message::<Payload>(&message).unwrap(), bytes);
        message
    }

    #[test]
    fn compression_shortens_a_message_and_never_lengthens_it() {
        let random_bytes: Vec<u8> = rand::random_iter().take(10_000).collect();
        assert!(serialize_bytes(&[7; 10_000], Encoding::Compressed).len() < 100);
        assert!(serialize_bytes(&[7; 10_000], Encoding::Raw).len() > 10_000);
        assert_eq!(serialize_bytes(&random_bytes, Encoding::Compressed), serialize_bytes(&random_bytes, Encoding::Raw));
    }

    #[test]
    fn a_frame_with_a_wrong_length_is_refused() {
        let frame = Bytes::from(zstd::bulk::compress(&[7; 10_000], COMPRESSION_LEVEL).unwrap());
        for length in [9_999, usize::MAX] {
            let message = postcard::to_stdvec(&Encoded::Zstd { length, frame: frame.clone() }).unwrap();
            assert!(decode_message::<Payload>(&message).is_err());
        }
    }
}
