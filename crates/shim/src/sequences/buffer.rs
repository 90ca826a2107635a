//! Exclusive access to the shared buffer of a sequence.

use branchline_postgres_format::SequenceTuple;
use branchline_types::{Fork, RelationFork, RelationId};

use crate::postgres::LockedBuffer;
use crate::postgres::sys::{self, Oid};

pub struct SequenceBuffer(LockedBuffer);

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
            Self(LockedBuffer::lock_pinned(buffer, is_logged))
        }
    }

    /// # Safety
    /// `relation` belonged to a sequence with this persistence, and the transaction has dropped or replaced it.
    pub unsafe fn lock_removed_file(relation: RelationId, is_logged: bool) -> Self {
        // SAFETY: the file exists until the commit.
        Self(unsafe { LockedBuffer::lock_block(RelationFork { relation, fork: Fork::Main }, 0, is_logged) })
    }

    /// Returns `None` if the page is corrupt, which PostgreSQL reports at the sequence's next use.
    pub fn read_tuple(&self) -> Option<SequenceTuple> {
        SequenceTuple::parse(self.0.get_page())
    }

    /// Stores and logs a position, after which the next `nextval` writes WAL. [`Self::read_tuple`] must have succeeded.
    pub fn write_position(&mut self, last_value: i64, is_called: bool) {
        self.0.change_page(true, |page| SequenceTuple { last_value, log_count: 0, is_called }.write_to_page(page));
    }

    /// Releases the buffer, and returns its `last_value` and `is_called`.
    pub fn take_position(self) -> Option<(i64, bool)> {
        let tuple = self.read_tuple();
        self.release_buffer();
        tuple.map(|tuple| (tuple.last_value, tuple.is_called))
    }

    pub fn release_buffer(self) {
        self.0.release_buffer();
    }
}
