//! The compressed and checksummed wrapper of everything that the page store writes.
//!
//! ```text
//! u8 format version | u8 codec | u32 uncompressed length | payload | u32 checksum        (little-endian)
//! ```
//!
//! The checksum is the CRC-32C of the preceding bytes, combined with the section's address. Intact bytes from another
//! object or offset therefore fail it too.

use std::cell::RefCell;

use branchline_types::{Error, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Version 2 changed manifests and directories.
const FORMAT_VERSION: u8 = 2;
const HEADER_BYTES: usize = 6;
const MAX_UNCOMPRESSED_BYTES: usize = 1 << 30;
const ZSTD_LEVEL: i32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Codec {
    Lz4 = 1,
    Zstd = 2,
}

/// Identifies a section in the whole cluster, forever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct SectionAddress {
    pub object_id: u128,
    pub offset: u32,
}

thread_local! {
    static COMPRESSOR: RefCell<zstd::bulk::Compressor<'static>> =
        RefCell::new(zstd::bulk::Compressor::new(ZSTD_LEVEL).expect("ZSTD_LEVEL is valid"));
    static DECOMPRESSOR: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
}

fn compute_checksum(address: SectionAddress, bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes) ^ address.object_id as u32 ^ address.offset
}

/// Appends a section to `object`, which holds the earlier sections of the object with `object_id`.
pub(crate) fn append_section(object: &mut Vec<u8>, object_id: u128, codec: Codec, contents: &[u8]) -> Result<()> {
    let start = object.len();
    if contents.len() > MAX_UNCOMPRESSED_BYTES || start > MAX_UNCOMPRESSED_BYTES {
        return Err(Error::internal(format!("section of {} bytes at offset {start} is too large", contents.len())));
    }
    object.extend([FORMAT_VERSION, codec as u8]);
    object.extend((contents.len() as u32).to_le_bytes());
    let payload_start = object.len();
    let max_length = lz4_flex::block::get_maximum_output_size(contents.len());
    object.resize(payload_start + max_length.max(zstd::compress_bound(contents.len())), 0);
    let payload = &mut object[payload_start..];
    let length = match codec {
        Codec::Lz4 => lz4_flex::block::compress_into(contents, payload).map_err(Error::internal)?,
        Codec::Zstd => COMPRESSOR.with_borrow_mut(|compressor| compressor.compress_to_buffer(contents, payload))?,
    };
    object.truncate(payload_start + length);
    let checksum = compute_checksum(SectionAddress { object_id, offset: start as u32 }, &object[start..]);
    object.extend(checksum.to_le_bytes());
    Ok(())
}

/// Verifies a section and returns its uncompressed contents.
pub(crate) fn decode_section(address: SectionAddress, section: &[u8]) -> Result<Vec<u8>> {
    let truncated = || Error::corruption(format!("section is truncated to {} bytes", section.len()));
    let (body, checksum) = section.split_last_chunk::<4>().ok_or_else(truncated)?;
    let (&[version, codec, length @ ..], payload) = body.split_first_chunk::<HEADER_BYTES>().ok_or_else(truncated)?;
    if u32::from_le_bytes(*checksum) != compute_checksum(address, body) {
        return Err(Error::corruption("checksum mismatch"));
    }
    if !(1..=FORMAT_VERSION).contains(&version) {
        // Not `Corruption`: that would invite a rebuild of intact layers that a newer release wrote.
        return Err(Error::refused(format!(
            "format version is {version}, but this release reads 1 to {FORMAT_VERSION}"
        )));
    }
    let length = u32::from_le_bytes(length) as usize;
    let contents = match codec {
        _ if length > MAX_UNCOMPRESSED_BYTES => None,
        _ if codec == Codec::Lz4 as u8 => lz4_flex::block::decompress(payload, length).ok(),
        _ if codec == Codec::Zstd as u8 => {
            DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(payload, length).ok())
        }
        _ => None,
    };
    contents
        .filter(|contents| contents.len() == length)
        .ok_or_else(|| Error::corruption(format!("payload with codec {codec} does not decompress to {length} bytes")))
}

/// Appends a section whose contents are `record` in the postcard encoding.
pub(crate) fn append_record(object: &mut Vec<u8>, object_id: u128, record: &impl Serialize) -> Result<()> {
    append_section(object, object_id, Codec::Zstd, &postcard::to_stdvec(record).map_err(Error::internal)?)
}

/// An object that consists of one section.
pub(crate) trait StoredRecord: DeserializeOwned {
    fn decode_version_1(contents: &[u8]) -> Result<Self> {
        decode_record(contents)
    }

    fn decode_object(object_id: u128, bytes: &[u8]) -> Result<Self> {
        let contents = decode_section(SectionAddress { object_id, offset: 0 }, bytes)?;
        if bytes[0] == 1 { Self::decode_version_1(&contents) } else { decode_record(&contents) }
    }
}

pub(crate) fn decode_record<T: DeserializeOwned>(contents: &[u8]) -> Result<T> {
    postcard::from_bytes(contents).map_err(|error| Error::corruption(format!("malformed record: {error}")))
}
