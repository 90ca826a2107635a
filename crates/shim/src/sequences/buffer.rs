//! Exclusive access to the shared buffer of a sequence.

use std::ffi::c_int;

use branchline_postgres_format::{Page, SequenceTuple};
use branchline_types::PAGE_SIZE;

use super::sys::{self, Oid};

/// It has no destructor, because an error releases the buffer.
pub struct SequenceBuffer {
    buffer: c_int,
    is_logged: bool,
}

impl SequenceBuffer {
    /// # Safety
    /// `sequence` is a sequence that is not temporary, and the transaction holds a lock on it.
    pub unsafe fn lock_sequence(sequence: Oid) -> Self {
        // SAFETY: the caller guarantees it. A sequence has one page.
        unsafe {
            let is_logged = sys::get_rel_persistence(sequence) as u8 == b'p';
            let relation = sys::RelationIdGetRelation(sequence);
            let buffer = sys::ReadBuffer(relation, 0);
            sys::RelationClose(relation);
            sys::LockBuffer(buffer, sys::BUFFER_LOCK_EXCLUSIVE);
            Self { buffer, is_logged }
        }
    }

    fn locate_page(&self) -> *mut Page {
        // SAFETY: the buffer is a shared one, and the array lives as long as the process.
        unsafe { sys::BufferBlocks.add((self.buffer as usize - 1) * PAGE_SIZE).cast() }
    }

    /// Returns `None` if the page is corrupt, which PostgreSQL reports at the sequence's next use.
    pub fn read_tuple(&self) -> Option<SequenceTuple> {
        // SAFETY: the buffer is pinned and locked.
        SequenceTuple::parse(unsafe { &*self.locate_page() })
    }

    /// Stores and logs a position, after which the next `nextval` writes WAL. [`Self::read_tuple`] must have succeeded.
    pub fn write_position(&self, last_value: i64, is_called: bool) {
        // SAFETY: the buffer is pinned and locked exclusively, and the server is a primary.
        unsafe {
            sys::CritSectionCount += 1;
            SequenceTuple { last_value, log_count: 0, is_called }.write_to_page(&mut *self.locate_page());
            sys::MarkBufferDirty(self.buffer);
            if self.is_logged {
                sys::log_newpage_buffer(self.buffer, true);
            }
            sys::CritSectionCount -= 1;
        }
    }

    pub fn release_buffer(self) {
        // SAFETY: the buffer is pinned and locked.
        unsafe { sys::UnlockReleaseBuffer(self.buffer) };
    }
}
