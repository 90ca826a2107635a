//! Writes to WAL segments. The local copy remains for WAL senders, logical decoding and prepared transactions.

#![allow(unsafe_code)]

use std::ops::Range;

use branchline_compute_shared::mark_relation_logged;
use branchline_types::{Lsn, Result};

use crate::startup::get_server;

/// Passes a write to the agent.
///
/// # Safety
/// `source` points to `byte_count` readable bytes. They are never borrowed, because other backends change them.
pub unsafe fn capture_write(start_lsn: Lsn, source: *const u8, byte_count: usize) -> Result<()> {
    let read_source = |range: Range<Lsn>, output: &mut Vec<u8>| {
        let (offset, length) = ((range.start - start_lsn) as usize, (range.end - range.start) as usize);
        assert!(offset + length <= byte_count, "{range:?} exceeds byte_count={byte_count} at {start_lsn}");
        output.reserve(length);
        // The compiler must not answer a second read from the first.
        let source = std::hint::black_box(source);
        // SAFETY: both ranges are in bounds, and the copy initializes the new bytes.
        unsafe {
            source.add(offset).copy_to_nonoverlapping(output.as_mut_ptr().add(output.len()), length);
            output.set_len(output.len() + length);
        }
    };
    get_server().append_wal(start_lsn..start_lsn + byte_count as u64, read_source, mark_relation_logged)
}
