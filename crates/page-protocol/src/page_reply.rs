//! The reply to a page read.
//!
//! The frame holds a `postcard` `Result<ReplyHeader>`, then the contents of the present pages in request order. In a
//! compressed reply, the contents are one zstd frame.

use std::cell::RefCell;

use branchline_types::{Error, Key, Lsn, PAGE_SIZE, Result};
use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

const COMPRESSION_LEVEL: i32 = 1;

thread_local! {
    /// With its output buffer.
    static COMPRESSOR: RefCell<(Compressor<'static>, Vec<u8>)> =
        RefCell::new((Compressor::new(COMPRESSION_LEVEL).expect("COMPRESSION_LEVEL is valid"), Vec::new()));
    /// A context has about 100 kB, and a backend has a connection to each page server.
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

#[derive(Clone, Copy, Debug)]
pub struct Page<'a> {
    pub key: Key,
    /// End LSN of the page's last change, which can differ from `pd_lsn`. It is zero for an absent page.
    pub version: Lsn,
    /// `None` if the page was never written, or was truncated or dropped. It then reads as zeros.
    pub contents: Option<&'a [u8; PAGE_SIZE]>,
}

#[derive(Serialize, Deserialize)]
struct PageEntry {
    key: Key,
    version: Lsn,
    is_present: bool,
}

#[derive(Serialize, Deserialize)]
struct ReplyHeader {
    /// Every page includes all changes up to this LSN.
    lsn: Lsn,
    is_compressed: bool,
    entries: Vec<PageEntry>,
}

/// Appends a successful reply to `frame`. A failure is sent as a plain `Err` message.
pub fn encode_page_reply(frame: &mut Vec<u8>, lsn: Lsn, pages: &[Page<'_>], is_compressed: bool) {
    let build_entry =
        |page: &Page| PageEntry { key: page.key, version: page.version, is_present: page.contents.is_some() };
    let header = ReplyHeader { lsn, is_compressed, entries: pages.iter().map(build_entry).collect() };
    postcard::to_io(&Ok::<_, Error>(header), &mut *frame).expect("a reply header serializes into memory");
    let contents_start = frame.len();
    for contents in pages.iter().filter_map(|page| page.contents) {
        frame.extend_from_slice(contents);
    }
    if is_compressed {
        COMPRESSOR.with_borrow_mut(|(compressor, compressed)| {
            compressed.clear();
            compressed.reserve(zstd::compress_bound(frame.len() - contents_start));
            compressor.compress_to_buffer(&frame[contents_start..], compressed).expect("the buffer has the worst size");
            frame.truncate(contents_start);
            frame.extend_from_slice(compressed);
        });
    }
}

/// Reuses the buffer of a connection's compressed replies.
#[derive(Default)]
pub(crate) struct ReplyDecoder {
    contents: Vec<u8>,
}

impl ReplyDecoder {
    /// The outer error means that the frame is not a valid reply to `expected_keys`; the inner one is the server's.
    pub fn decode_page_reply(
        &mut self,
        frame: &[u8],
        expected_keys: &[Key],
        mut visit_page: impl FnMut(Lsn, Page<'_>),
    ) -> Result<Result<Lsn>> {
        let (header, mut contents) = postcard::take_from_bytes::<Result<ReplyHeader>>(frame)
            .map_err(|error| Error::corruption(format!("malformed page reply: {error}")))?;
        let header = match header {
            Ok(header) => header,
            Err(error) => return Ok(Err(error)),
        };
        if !header.entries.iter().map(|entry| &entry.key).eq(expected_keys) {
            let first_key = expected_keys.first();
            return Err(Error::corruption(format!(
                "a page reply does not match the request that starts with {first_key:?}"
            )));
        }
        let expected_length = header.entries.iter().filter(|entry| entry.is_present).count() * PAGE_SIZE;
        if header.is_compressed {
            self.contents.clear();
            self.contents.reserve(expected_length);
            DECOMPRESSOR
                .with_borrow_mut(|decompressor| decompressor.decompress_to_buffer(contents, &mut self.contents))
                .map_err(|error| Error::corruption(format!("malformed compressed page reply: {error}")))?;
            contents = &self.contents;
        }
        if contents.len() != expected_length {
            let length = contents.len();
            return Err(Error::corruption(format!(
                "a page reply has {length} bytes of pages, expected {expected_length}"
            )));
        }
        let mut pages = contents.as_chunks().0.iter();
        for PageEntry { key, version, is_present } in header.entries {
            visit_page(header.lsn, Page { key, version, contents: if is_present { pages.next() } else { None } });
        }
        Ok(Ok(header.lsn))
    }
}

#[cfg(test)]
mod tests {
    use branchline_postgres_format::Slru;
    use branchline_types::ErrorKind;

    use super::*;
    use crate::get_slru_key;

    fn encode_two_pages(is_compressed: bool) -> (Vec<u8>, [Key; 2]) {
        let keys = [0, 1].map(|page_number| get_slru_key(Slru::Xact, page_number));
        let pages = [
            Page { key: keys[0], version: Lsn::ZERO, contents: None },
            Page { key: keys[1], version: Lsn(8), contents: Some(&[7; PAGE_SIZE]) },
        ];
        let mut frame = Vec::new();
        encode_page_reply(&mut frame, Lsn(16), &pages, is_compressed);
        (frame, keys)
    }

    #[test]
    fn reply_survives_encoding() {
        for is_compressed in [false, true] {
            let (frame, keys) = encode_two_pages(is_compressed);
            let mut pages = Vec::new();
            let lsn = ReplyDecoder::default()
                .decode_page_reply(&frame, &keys, |_, page| pages.push((page.version, page.contents.copied())));
            assert_eq!(lsn, Ok(Ok(Lsn(16))));
            assert_eq!(pages, [(Lsn::ZERO, None), (Lsn(8), Some([7; PAGE_SIZE]))]);
        }
    }

    #[test]
    fn mismatched_or_truncated_reply_yields_no_page() {
        let (frame, [first, second]) = encode_two_pages(false);
        for (frame, keys) in [(&frame[..], [second, first]), (&frame[..frame.len() - 1], [first, second])] {
            let error = ReplyDecoder::default()
                .decode_page_reply(frame, &keys, |_, page| panic!("visited {:?}", page.key))
                .unwrap_err();
            assert_eq!(error.kind, ErrorKind::Corruption);
        }
    }
}
