//! Logs the sequences to which a transaction has given new files, just before it commits or prepares.

use std::ffi::c_void;
use std::{ptr, slice};

use super::buffer::SequenceBuffer;
use super::sys::{self, Oid};
use crate::postgres::has_transaction_id;

pub fn install_callback() {
    // SAFETY: the callback ignores its argument.
    unsafe { sys::RegisterXactCallback(Some(handle_transaction_event), ptr::null_mut()) };
}

extern "C" fn handle_transaction_event(event: sys::XactEvent, _: *mut c_void) {
    if matches!(event, sys::XACT_EVENT_PRE_COMMIT | sys::XACT_EVENT_PRE_PREPARE) && has_transaction_id() {
        list_removed_files(false).iter().for_each(log_new_file);
    }
}

/// Returns the tablespace, database and number of each file that the transaction's commit, or else its abort, removes.
/// Temporary relations are not included. The list lives as long as the transaction.
fn list_removed_files(is_commit: bool) -> &'static [[Oid; 3]] {
    const { assert!(size_of::<[Oid; 3]>() == sys::LOCATOR_SIZE) };
    let mut files = ptr::null_mut();
    // SAFETY: the result is the length of the array, which is allocated in the current memory context.
    unsafe {
        match sys::smgrGetPendingDeletes(is_commit, &mut files) {
            0 => &[],
            count => slice::from_raw_parts(files.cast(), count as usize),
        }
    }
}

/// A rewrite can copy a `log_count` that only the old file's WAL covers. Only this transaction has used the new file, so
/// its current position covers every value that was issued.
fn log_new_file(&[tablespace, _, number]: &[Oid; 3]) {
    // SAFETY: the transaction is in progress, and has locked each relation for which it created a file.
    unsafe {
        let relation = sys::RelidByRelfilenumber(tablespace, number);
        if sys::get_rel_relkind(relation) as u8 != b'S' || sys::get_rel_persistence(relation) as u8 != b'p' {
            return;
        }
        let buffer = SequenceBuffer::lock_sequence(relation);
        if let Some(tuple) = buffer.read_tuple().filter(|tuple| tuple.log_count > 0) {
            buffer.write_position(tuple.last_value, tuple.is_called);
        }
        buffer.release_buffer();
    }
}
