//! The writes of a transaction that has no XID, for which PostgreSQL makes a commit neither durable nor conditional.
//!
//! `nextval` and a change of a foreign table show as `ROW EXCLUSIVE` locks, which the session cannot release before the
//! transaction ends. A notification gets its XID only after the pre-commit callbacks.

#![allow(unsafe_code)]

use std::mem::ManuallyDrop;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use branchline_compute_shared::Backend;
use branchline_types::Lsn;

use crate::backend::CurrentProcess;
use crate::postgres::locks::list_write_locks;
use crate::postgres::{read_global, sys};
use crate::route::is_read_only_endpoint;

static WAS_WRITABLE: AtomicBool = AtomicBool::new(false);
static HAS_RECORDED_WRITE: AtomicBool = AtomicBool::new(false);

/// Runs before each utility statement and function, either of which can make the transaction read-only.
pub fn record_access_mode() {
    // SAFETY: these are plain variables of this process.
    WAS_WRITABLE.fetch_or(unsafe { sys::FirstSnapshotSet && !sys::XactReadOnly }, Relaxed);
}

/// For a write that takes no lock, and that PostgreSQL allows in a read-only transaction.
pub fn record_write() {
    HAS_RECORDED_WRITE.store(true, Relaxed);
}

pub fn clear_state() {
    WAS_WRITABLE.store(false, Relaxed);
    HAS_RECORDED_WRITE.store(false, Relaxed);
}

/// Tells whether the transaction may have run a query while it was not read-only.
pub fn was_writable() -> bool {
    WAS_WRITABLE.load(Relaxed) || !(read_global!(XactReadOnly) || is_read_only_endpoint())
}

/// Calls `visit` with each sequence and foreign table that the transaction may have written, and that is not temporary.
fn visit_written_relations(mut visit: impl FnMut(sys::Oid)) {
    // An error leaks the list.
    let relations = ManuallyDrop::new(if was_writable() { list_write_locks() } else { Vec::new() });
    for &relation in relations.iter() {
        // SAFETY: a transaction is open, and the relation is locked.
        if unsafe {
            b"Sf".contains(&(sys::get_rel_relkind(relation) as u8)) && sys::get_rel_persistence(relation) as u8 != b't'
        } {
            visit(relation);
        }
    }
    drop(ManuallyDrop::into_inner(relations));
}

pub fn has_writes() -> bool {
    let mut has_writes = HAS_RECORDED_WRITE.load(Relaxed);
    visit_written_relations(|_| has_writes = true);
    has_writes
}

/// Makes the sequence values that the transaction has taken durable. One WAL record covers 32 values, and another
/// session's open transaction may have written it. After a crash they would be issued again.
pub fn flush_used_sequences() {
    // SAFETY: the relation is locked, and a sequence has one page.
    visit_written_relations(|sequence| unsafe {
        if sys::get_rel_relkind(sequence) as u8 == b'S' && sys::get_rel_persistence(sequence) as u8 == b'p' {
            let relation = sys::RelationIdGetRelation(sequence);
            let buffer = sys::ReadBuffer(relation, 0);
            sys::LockBuffer(buffer, sys::BUFFER_LOCK_SHARE);
            let page_lsn = Lsn(sys::BufferGetLSNAtomic(buffer));
            sys::UnlockReleaseBuffer(buffer);
            sys::RelationClose(relation);
            CurrentProcess.flush_wal(page_lsn);
        }
    });
}
