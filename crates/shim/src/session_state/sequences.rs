//! The values that `currval` and `lastval` return.
//!
//! Values that a sequence with `CACHE` has reserved do not move: after a crash, their reservation may be lost.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::ptr;

use branchline_compute_shared::Backend;
use branchline_session_protocol::{RESTORE_QUERY, SequenceValues, StateChange};
use branchline_types::Lsn;

use super::builtin::BuiltinCall;
use super::hash_table::HashTable;
use super::sys::{self, Oid};
use crate::postgres::{CurrentProcess, read_global};

/// An entry of `SEQUENCES`. No header declares it, so the tests of moved connections are what checks this layout.
#[repr(C)]
#[derive(Default)]
struct SequenceEntry {
    sequence: Oid,
    file_number: Oid,
    local_transaction: u32,
    has_value: bool,
    current_value: i64,
    /// While it differs from `current_value`, `nextval` only adds `increment`.
    last_reserved_value: i64,
    increment: i64,
}

static SEQUENCES: HashTable = HashTable::new(c"Sequence values");
thread_local! {
    /// The address of PostgreSQL's private pointer to the entry that `lastval` reads, once it is known.
    static LAST_ENTRY_VARIABLE: Cell<Option<*const *mut SequenceEntry>> = const { Cell::new(None) };
}

pub fn forget_table() {
    SEQUENCES.forget_address();
}

/// Returns the addresses of the executable's zero-initialized variables.
fn locate_static_variables() -> Range<usize> {
    unsafe extern "C" fn read_headers(info: *mut libc::dl_phdr_info, _: usize, result: *mut c_void) -> c_int {
        // SAFETY: the loader passes the executable first, and `result` is the caller's range.
        unsafe {
            let headers = std::slice::from_raw_parts((*info).dlpi_phdr, (*info).dlpi_phnum.into());
            let segments = headers.iter().filter(|header| header.p_type == libc::PT_LOAD);
            if let Some(segment) = segments.max_by_key(|segment| segment.p_memsz - segment.p_filesz) {
                let start = (*info).dlpi_addr + segment.p_vaddr;
                *result.cast() = (start + segment.p_filesz) as usize..(start + segment.p_memsz) as usize;
            }
        }
        1
    }
    let mut addresses = 0..0;
    // SAFETY: the callback writes a range to its last argument.
    unsafe { libc::dl_iterate_phdr(Some(read_headers), (&raw mut addresses).cast()) };
    addresses
}

/// `lastval` itself cannot run after an abort, and does not name its sequence. Its variable is the executable's only one
/// that points to an entry.
fn find_last_entry(entries: &[*mut SequenceEntry]) -> Option<*mut SequenceEntry> {
    // SAFETY: each address is that of an aligned word in a mapped segment.
    let read_word = |variable: *const *mut SequenceEntry| unsafe { variable.read_volatile() };
    if LAST_ENTRY_VARIABLE.get().is_none() && !entries.is_empty() {
        let Range { start, end } = locate_static_variables();
        let word_indexes = start.div_ceil(size_of::<usize>())..end / size_of::<usize>();
        let mut variables = word_indexes.map(|index| ptr::with_exposed_provenance(index * size_of::<usize>()));
        LAST_ENTRY_VARIABLE.set(variables.find(|&variable| entries.contains(&read_word(variable))));
    }
    LAST_ENTRY_VARIABLE.get().map(read_word).filter(|entry| entries.contains(entry))
}

pub fn read_sequences() -> StateChange {
    let mut entries = SEQUENCES.list_entries::<SequenceEntry>();
    // SAFETY: the entries are live.
    unsafe {
        entries.retain(|&entry| (*entry).has_value);
        entries.sort_unstable_by_key(|&entry| (*entry).sequence);
        StateChange::Sequences(SequenceValues {
            current_values: entries.iter().map(|&entry| ((*entry).sequence, (*entry).current_value)).collect(),
            last_sequence: find_last_entry(&entries).map(|entry| (*entry).sequence),
            sealed_values: Vec::new(),
        })
    }
}

/// Makes the sequence values that a transaction without an XID has taken durable, before it commits. One WAL record covers
/// 32 values, and another session's open transaction may have written it. After a crash they would be issued again.
pub fn flush_used_sequences() {
    if read_global!(XactReadOnly) || super::is_running_query(RESTORE_QUERY) {
        return;
    }
    // SAFETY: a process in a transaction has a `PGPROC`, and the entries are live. Reading a page can raise an error, so
    // no list of entries is kept meanwhile.
    unsafe {
        let transaction = read_global!(MyProc).byte_add(sys::LOCAL_TRANSACTION_OFFSET).cast::<u32>().read();
        let find_next_sequence = |previous: Oid| {
            let entries = SEQUENCES.list_entries::<SequenceEntry>().into_iter().map(|entry| &*entry);
            let sequences = entries.filter(|entry| entry.local_transaction == transaction).map(|entry| entry.sequence);
            sequences.filter(|&sequence| sequence > previous).min()
        };
        for sequence in std::iter::successors(find_next_sequence(0), |&sequence| find_next_sequence(sequence)) {
            // A failed call in a subtransaction can have locked any relation.
            if sys::get_rel_relkind(sequence) as u8 == b'S' && sys::get_rel_persistence(sequence) as u8 == b'p' {
                let relation = sys::RelationIdGetRelation(sequence);
                let buffer = sys::ReadBuffer(relation, 0);
                sys::LockBuffer(buffer, sys::BUFFER_LOCK_SHARE);
                let page_lsn = Lsn(sys::BufferGetLSNAtomic(buffer));
                sys::UnlockReleaseBuffer(buffer);
                sys::RelationClose(relation);
                CurrentProcess.flush_wal(page_lsn);
            }
        }
    }
}

pub fn restore_sequences(values: &SequenceValues) {
    forget_table();
    // SAFETY: a transaction is open, and each entry stays live because none is removed.
    unsafe {
        sys::ResetSequenceCaches();
        for &(sequence, value) in &values.current_values {
            let is_last_sequence = values.last_sequence == Some(sequence);
            let must_open = is_last_sequence || SEQUENCES.count_entries() == 0;
            if must_open {
                // Otherwise a concurrent `DROP` could commit between the check and the opening.
                sys::LockRelationOid(sequence, sys::AccessShareLock);
            }
            if sys::get_rel_relkind(sequence) as u8 != b'S' {
                continue;
            }
            let mut was_found = false;
            if must_open {
                // This creates the table and an entry with the file number. It needs no privilege.
                BuiltinCall::new(sys::F_PG_SEQUENCE_LAST_VALUE, Some(sequence as sys::Datum)).invoke_function();
            }
            let key = (&raw const sequence).cast();
            let entry: *mut SequenceEntry =
                sys::hash_search(SEQUENCES.get_table(), key, sys::HASH_ENTER, &mut was_found).cast();
            if !was_found {
                entry.write(SequenceEntry { sequence, ..Default::default() });
            }
            (*entry).has_value = true;
            if is_last_sequence {
                select_last_entry(entry);
            }
            (*entry).current_value = value;
            (*entry).last_reserved_value = value;
        }
    }
}

/// Makes `lastval` read `entry`, by calling `nextval` while the entry has a reserved value, which changes no page.
///
/// # Safety
/// `entry` is live, and this transaction has locked its sequence and recorded the file number.
unsafe fn select_last_entry(entry: *mut SequenceEntry) {
    // SAFETY: the caller guarantees it.
    unsafe {
        (*entry).current_value = 0;
        (*entry).last_reserved_value = 1;
        (*entry).increment = 1;
        let was_read_only = (&raw mut sys::XactReadOnly).replace(false);
        sys::nextval_internal((*entry).sequence, false);
        sys::XactReadOnly = was_read_only;
    }
}
