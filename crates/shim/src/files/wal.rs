//! Writes to WAL segments. The local copy remains for WAL senders, logical decoding and prepared transactions.

#![allow(unsafe_code)]

use std::ffi::c_int;
use std::ops::Range;

use branchline_compute_shared::mark_relation_logged;
use branchline_types::Lsn;
use rustix::io::Errno;

use super::CallResult;
use crate::server::get_server;

/// Passes a write to the agent, and then writes the changed bytes to the local file, which overlaps the round trip.
///
/// # Safety
/// `source` points to `byte_count` readable bytes. They are never borrowed, because other backends change them.
pub unsafe fn write_pages(
    file: c_int,
    segment_lsn: Lsn,
    source: *const u8,
    byte_count: usize,
    offset: u64,
) -> CallResult<()> {
    let start_lsn = segment_lsn + offset;
    let read_source = |range: Range<Lsn>, output: &mut Vec<u8>| {
        let offset = (range.start - start_lsn) as usize;
        let length = (range.end - range.start) as usize;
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
    let Range { start: mut lsn, end } =
        get_server().append_wal(start_lsn..start_lsn + byte_count as u64, read_source, mark_relation_logged)?;
    while lsn < end {
        let bytes = source.wrapping_add((lsn - start_lsn) as usize);
        // SAFETY: the changed range is part of the write.
        let result = unsafe { libc::syscall(libc::SYS_pwrite64, file, bytes, end - lsn, lsn - segment_lsn) };
        let get_errno = |_| Errno::from_io_error(&std::io::Error::last_os_error()).unwrap_or(Errno::IO);
        lsn += u64::try_from(result).map_err(get_errno)?;
    }
    Ok(())
}
