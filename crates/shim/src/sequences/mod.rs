//! The WAL about sequences that PostgreSQL omits, and without which a later server would issue a value again.

#![allow(unsafe_code)]

mod buffer;
mod files;
mod names;

use std::ffi::{c_char, c_int};
use std::ptr;

use branchline_page_protocol::encode_sequence_rewind;
use branchline_types::{RewindCause, SequenceRewind};

pub use self::buffer::SequenceBuffer;
pub use self::files::handle_transaction_event;
pub use self::names::observe_access;
use crate::postgres::{borrow_text, insert_noop_record, read_global, sys};

/// What identifies a sequence on another branch.
#[derive(Clone, Copy)]
pub struct SequenceName {
    oid: sys::Oid,
    name_hash: i64,
    database_name: &'static [u8],
}

impl SequenceName {
    /// The result lives as long as the current memory context.
    ///
    /// # Safety
    /// A transaction is open, and each of the name's `parts` is a C string, or null if it is unknown.
    pub unsafe fn new(oid: sys::Oid, parts: &[*const c_char]) -> Self {
        // SAFETY: the caller guarantees it.
        unsafe {
            // The agent hashes names with this setting off. Only a failed allocation keeps it from being restored.
            let quotes_all = (&raw mut sys::quote_all_identifiers).replace(false);
            let quote_part = |part: &*const c_char| borrow_text(sys::quote_qualified_identifier(ptr::null(), *part));
            let name_hash = {
                let name = parts.iter().filter(|part| !part.is_null()).map(quote_part).collect::<Vec<_>>().join(&b'.');
                sys::hash_bytes_extended(name.as_ptr(), name.len() as c_int, 0) as i64
            };
            sys::quote_all_identifiers = quotes_all;
            Self { oid, name_hash, database_name: borrow_text(sys::get_database_name(read_global!(MyDatabaseId))) }
        }
    }

    /// It reads no catalog, so the caller can hold a buffer lock.
    pub fn build_rewind(self, last_value: i64, is_called: bool, is_ascending: bool) -> SequenceRewind {
        SequenceRewind {
            database_oid: read_global!(MyDatabaseId),
            database_name: String::from_utf8_lossy(self.database_name).into_owned(),
            sequence_oid: self.oid,
            name_hash: self.name_hash,
            last_value,
            is_called,
            is_ascending,
        }
    }
}

/// Logs a position or a name that the sequence is about to lose, so that a move of `writes` can continue after it.
pub fn log_rewind(rewind: &SequenceRewind, removed_file: Option<u32>, is_position_kept: bool) {
    // SAFETY: it only reads a variable.
    let xid = unsafe { sys::GetTopTransactionIdIfAny() };
    insert_noop_record(&encode_sequence_rewind(rewind, RewindCause { xid, removed_file, is_position_kept }));
}
