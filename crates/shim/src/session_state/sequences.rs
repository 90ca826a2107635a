//! The values that `currval` and `lastval` return.
//!
//! Values that a sequence with `CACHE` has reserved do not move: after a crash, their reservation may be lost.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::ptr;

use branchline_session_protocol::{SequenceValues, StateChange};

use super::builtin::BuiltinCall;
use crate::postgres::HashTable;
use crate::postgres::sys::{self, Oid};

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
    /// The server's count of sequence advances, before which this session has no reserved values.
    static SEEN_ADVANCE_COUNT: Cell<u32> = const { Cell::new(0) };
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

/// Changes the session's state as PostgreSQL's `setval` does.
///
/// # Safety
/// `sequence` is a sequence that the transaction has locked.
pub unsafe fn record_setval(sequence: Oid, value: i64, is_called: bool) {
    // SAFETY: the first call creates the table and the entry. It needs no privilege.
    unsafe {
        BuiltinCall::new(sys::F_PG_SEQUENCE_LAST_VALUE, Some(sequence as sys::Datum)).invoke_function();
        let key = (&raw const sequence).cast();
        let entry: *mut SequenceEntry =
            sys::hash_search(SEQUENCES.get_table(), key, sys::HASH_ENTER, &mut false).cast();
        if is_called {
            (*entry).has_value = true;
            (*entry).current_value = value;
        }
        (*entry).last_reserved_value = (*entry).current_value;
    }
}

/// Discards the values that the session has reserved before a move of `writes`, because the old branch may have issued them.
pub fn discard_outdated_sequence_caches(advance_count: u32) {
    if SEEN_ADVANCE_COUNT.replace(advance_count) != advance_count {
        for entry in SEQUENCES.list_entries::<SequenceEntry>() {
            // SAFETY: the entry is live.
            unsafe { (*entry).last_reserved_value = (*entry).current_value };
        }
    }
}

/// Waits for no lock: its holder can be a prepared transaction that only this session would finish.
pub fn restore_sequences(values: &SequenceValues) {
    // SAFETY: a transaction is open, and each entry stays live because none is removed.
    unsafe {
        sys::ResetSequenceCaches();
        if !values.current_values.is_empty() {
            create_table();
        }
        for &(sequence, value) in &values.current_values {
            let key = (&raw const sequence).cast();
            let entry: *mut SequenceEntry =
                sys::hash_search(SEQUENCES.get_table(), key, sys::HASH_ENTER, ptr::null_mut()).cast();
            entry.write(SequenceEntry { sequence, has_value: true, ..Default::default() });
            if values.last_sequence == Some(sequence) {
                // Without the lock, a `DROP` can commit between two of the relation's catalog rows. Then `lastval` has no value.
                if sys::ConditionalLockRelationOid(sequence, sys::AccessShareLock) {
                    select_last_entry(entry);
                } else {
                    discard_error(|| select_last_entry(entry));
                }
                (*entry).local_transaction = 0;
            }
            (*entry).current_value = value;
            (*entry).last_reserved_value = value;
        }
    }
}

/// PostgreSQL creates `SEQUENCES` just before it locks a sequence. So this asks for one that does not exist, and discards
/// the error.
///
/// # Safety
/// A transaction is open.
unsafe fn create_table() {
    // SAFETY: the caller guarantees it.
    unsafe {
        discard_error(|| {
            sys::nextval_internal(0, false);
        })
    }
}

/// Runs `action` in a subtransaction, which is rolled back.
///
/// # Safety
/// A transaction is open, and `action` owns nothing that has a destructor.
unsafe fn discard_error(action: impl FnOnce()) {
    // SAFETY: this is the sequence of `PG_TRY` around a subtransaction.
    unsafe {
        let (memory_context, owner) = (sys::CurrentMemoryContext, sys::CurrentResourceOwner);
        let (exception_stack, context_stack) = (sys::PG_exception_stack, sys::error_context_stack);
        sys::BeginInternalSubTransaction(ptr::null());
        let was_exiting_on_error = (&raw mut sys::ExitOnAnyError).replace(false);
        cee_scape::call_with_sigsetjmp(false, |jump_buffer| {
            sys::PG_exception_stack = ptr::from_ref(jump_buffer).cast_mut().cast();
            action();
            0
        });
        sys::ExitOnAnyError = was_exiting_on_error;
        (sys::PG_exception_stack, sys::error_context_stack) = (exception_stack, context_stack);
        sys::CurrentMemoryContext = memory_context;
        sys::FlushErrorState();
        sys::RollbackAndReleaseCurrentSubTransaction();
        (sys::CurrentMemoryContext, sys::CurrentResourceOwner) = (memory_context, owner);
    }
}

/// Makes `lastval` read `entry`, by calling `nextval` while the entry has a reserved value. That reads no page, and takes
/// no lock if the entry names the current transaction.
///
/// # Safety
/// `entry` is live, and a transaction is open.
unsafe fn select_last_entry(entry: *mut SequenceEntry) {
    // SAFETY: the caller guarantees it. Nothing between the opening and `nextval` processes an invalidation, so both see
    // the same file number, without which `nextval` would discard the reserved value.
    unsafe {
        let sequence = (*entry).sequence;
        let relation = sys::RelationIdGetRelation(sequence);
        if relation.is_null() {
            return;
        }
        let class = sys::RelationData::rd_rel.read_value(relation);
        if sys::FormData_pg_class::relkind.read_value(class) as u8 == b'S' {
            (*entry).file_number = class.byte_add(sys::CLASS_FILE_NUMBER_OFFSET).cast::<Oid>().read();
            (*entry).local_transaction = sys::MyProc.byte_add(sys::LOCAL_TRANSACTION_OFFSET).cast::<u32>().read();
            (*entry).last_reserved_value = 1;
            (*entry).increment = 1;
            let was_read_only = (&raw mut sys::XactReadOnly).replace(false);
            sys::nextval_internal(sequence, false);
            sys::XactReadOnly = was_read_only;
        }
        sys::RelationClose(relation);
    }
}
