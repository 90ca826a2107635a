//! Safe wrappers for the state of the calling PostgreSQL process, which has one thread.

#![allow(unsafe_code)]

mod buffer;
mod hash_table;
pub mod locks;

use std::ffi::{CStr, CString, c_char, c_int};
use std::num::NonZeroU32;
use std::ptr;

use branchline_postgres_format::Page;
pub use branchline_postgres_sys as sys;
use branchline_types::{Key, Lsn, RelationId};

pub use self::buffer::{Buffer, LockedBuffer, iterate_buffers};
pub use self::hash_table::HashTable;

/// Reads a PostgreSQL global variable, which a signal handler may change.
macro_rules! read_global {
    ($name:ident) => {{
        #[allow(unsafe_code, unused_unsafe)]
        // SAFETY: the variable has its declared type, and is initialized when the program is loaded.
        let value = unsafe { (&raw const $crate::postgres::sys::$name).read_volatile() };
        value
    }};
}
pub(crate) use read_global;

/// Returns the empty string for a null pointer.
///
/// # Safety
/// `text` is null, or a C string that outlives the result.
pub unsafe fn borrow_text<'a>(text: *const c_char) -> &'a [u8] {
    // SAFETY: the caller guarantees it.
    if text.is_null() { b"" } else { unsafe { CStr::from_ptr(text) }.to_bytes() }
}

/// Returns a copy in the current memory context.
pub fn allocate_text(text: &str) -> *mut c_char {
    // SAFETY: the length is the buffer's.
    unsafe { sys::pnstrdup(text.as_ptr().cast(), text.len()) }
}

pub fn get_setting(name: &str) -> String {
    let name = CString::new(name).expect("a setting's name has no NUL");
    // SAFETY: the result is null or a C string, which is copied before any other call.
    String::from_utf8_lossy(unsafe { borrow_text(sys::GetConfigOption(name.as_ptr(), true, false)) }).into_owned()
}

/// Defines a text setting whose default is empty. PostgreSQL calls the hooks with its own copy of the value.
pub fn define_setting(
    name: &'static CStr,
    description: &'static CStr,
    context: sys::GucContext,
    flags: c_int,
    hooks: (sys::GucStringCheckHook, sys::GucStringAssignHook, sys::GucShowHook),
) {
    let (name, description, value) = (name.as_ptr(), description.as_ptr(), Box::into_raw(Box::new(ptr::null_mut())));
    let (details, flags) = (ptr::null(), flags | sys::GUC_DISALLOW_IN_FILE);
    // SAFETY: all pointers live as long as the process.
    unsafe {
        sys::DefineCustomStringVariable(
            name,
            description,
            details,
            value,
            c"".as_ptr(),
            context,
            flags,
            hooks.0,
            hooks.1,
            hooks.2,
        );
    }
}

/// Returns a check hook's result, and passes the message of a refusal to PostgreSQL.
pub fn finish_setting_check(result: Result<(), String>) -> bool {
    let Err(message) = result else { return true };
    // SAFETY: PostgreSQL reads the variable right after the hook returns.
    unsafe { sys::GUC_check_errmsg_string = allocate_text(&message) };
    false
}

pub fn is_in_recovery() -> bool {
    // SAFETY: relation files, the only reason to ask, are opened after shared memory exists.
    unsafe { sys::RecoveryInProgress() }
}

pub fn has_transaction_id() -> bool {
    // SAFETY: it only reads a variable.
    unsafe { sys::GetTopTransactionIdIfAny() != 0 }
}

/// The client is usually a gateway.
pub fn find_client_socket() -> Option<c_int> {
    let port = read_global!(MyProcPort);
    // SAFETY: the port lives as long as the process.
    (!port.is_null()).then(|| unsafe { sys::Port::sock.read_value(port) })
}

pub fn get_library_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or_default().trim_end_matches(".so")
}

/// Yields the statistics of each table that the current transaction or subtransaction has written, with its released
/// subtransactions. They live until it has ended.
pub fn iterate_written_tables() -> impl Iterator<Item = *mut sys::PgStat_TableXactStatus> + Clone {
    // SAFETY: a call with any other level than the current one would corrupt the stack.
    unsafe {
        let level = sys::pgstat_get_xact_stack_level(sys::GetCurrentTransactionNestLevel());
        let first = sys::PgStat_SubXactStatus::first.read_value(level);
        let get_next =
            |entry: &ptr::NonNull<_>| ptr::NonNull::new(sys::PgStat_TableXactStatus::next.read_value(entry.as_ptr()));
        std::iter::successors(ptr::NonNull::new(first), get_next).map(ptr::NonNull::as_ptr)
    }
}

/// Yields each file that the transaction's commit, or else its abort, removes. Temporary relations are not included.
pub fn iterate_removed_files(is_commit: bool) -> impl Iterator<Item = RelationId> {
    let mut files = ptr::null_mut();
    // SAFETY: the result is the length of the array, which is allocated in the current memory context.
    unsafe {
        (0..sys::smgrGetPendingDeletes(is_commit, &mut files) as usize).map(move |index| {
            let file = files.byte_add(index * sys::LOCATOR_SIZE);
            RelationId {
                tablespace: sys::RelFileLocator::spcOid.read_value(file),
                database: sys::RelFileLocator::dbOid.read_value(file),
                number: sys::RelFileLocator::relNumber.read_value(file),
            }
        })
    }
}

/// Logs an image of `page`, unless the process cannot write WAL now.
pub fn log_page_image(key: &Key, page: &Page) {
    // The checkpointer sets `ExitOnAnyError` for the shutdown checkpoint, during which any other record is a PANIC.
    // WAL senders can still be running then.
    let can_be_shutting_down = read_global!(ExitOnAnyError) || read_global!(MyBackendType) == sys::B_WAL_SENDER;
    if can_be_shutting_down || read_global!(CritSectionCount) > 0 || is_in_recovery() {
        return;
    }
    // SAFETY: the conditions above are the exceptions.
    unsafe { insert_page_image(key, page) };
}

/// Logs all of `page`, which PostgreSQL is writing.
///
/// # Safety
/// The server is a primary, and its shutdown checkpoint has not begun.
pub unsafe fn insert_page_image(key: &Key, page: &Page) {
    #[repr(align(8))]
    struct AlignedPage(Page);

    let mut relation = [key.tablespace, key.database, key.relation];
    let mut copy = AlignedPage(*page);
    // SAFETY: a `RelFileLocator` is these three OIDs. Records are assembled in critical sections, or after all buffers
    // were read, so none is in progress while a buffer is written.
    unsafe {
        sys::log_newpage(relation.as_mut_ptr().cast(), key.fork.into(), key.block, copy.0.as_mut_ptr().cast(), false)
    };
}

/// Inserts a record that stock PostgreSQL ignores, and returns its end.
pub fn insert_noop_record(main_data: &[u8]) -> Lsn {
    // SAFETY: the server is a primary, and `main_data` outlives the insertion.
    Lsn(unsafe {
        sys::XLogBeginInsert();
        // Otherwise an idle server would log a snapshot in response, which advances a slot, which is logged again.
        sys::XLogSetRecordFlags(sys::XLOG_MARK_UNIMPORTANT);
        sys::XLogRegisterData(main_data.as_ptr().cast(), main_data.len() as u32);
        sys::XLogInsert(sys::RM_XLOG_ID, sys::XLOG_NOOP)
    })
}

pub fn get_redo_lsn() -> Lsn {
    // SAFETY: shared memory exists.
    Lsn(unsafe { sys::GetRedoRecPtr() })
}

pub fn get_wait_event() -> u32 {
    // SAFETY: the pointer leads to a static variable or to this process's entry in shared memory.
    unsafe { read_global!(my_wait_event_info).read_volatile() }
}

/// Tells whether the transaction already has the snapshot of all its statements.
pub fn has_fixed_snapshot() -> bool {
    // SAFETY: these are plain variables of this process.
    unsafe { sys::FirstSnapshotSet && sys::XactIsoLevel >= sys::XACT_REPEATABLE_READ }
}

/// Returns `None` outside a transaction, and in one that has aborted.
pub fn get_local_transaction_id() -> Option<NonZeroU32> {
    // SAFETY: a process that serves a client has an entry, and only it writes this field.
    NonZeroU32::new(unsafe { sys::MyProc.byte_add(sys::LOCAL_TRANSACTION_OFFSET).cast::<u32>().read() })
}

/// The caller is a statement hook or an SQL function, and owns no value with a destructor.
pub fn process_interrupts() {
    if read_global!(InterruptPending) != 0 {
        // SAFETY: such a caller can raise an error.
        unsafe { sys::ProcessInterrupts() };
    }
}

const WAIT_CLASS_MASK: u32 = 0xFF00_0000;

pub fn get_wait_class() -> u32 {
    get_wait_event() & WAIT_CLASS_MASK
}

/// The startup process is the only auxiliary process that takes a lock on a table.
pub fn is_replay_waiting_for_lock() -> bool {
    // SAFETY: the entries of the auxiliary processes follow those of the backends, in shared memory.
    unsafe {
        let processes = sys::PROC_HDR::allProcs.read_value(read_global!(ProcGlobal));
        (0..sys::NUM_AUXILIARY_PROCS).any(|index| {
            let process = processes.byte_add((read_global!(MaxBackends) as usize + index) * sys::PROCESS_SIZE);
            sys::PGPROC::wait_event_info.read_value(process) & WAIT_CLASS_MASK == sys::PG_WAIT_LOCK
        })
    }
}

pub fn is_waiting_for_lock() -> bool {
    get_wait_class() == sys::PG_WAIT_LOCK
}

/// A parallel worker is excluded, although it inherits the settings of its leader.
pub fn is_serving_client() -> bool {
    [sys::B_BACKEND, sys::B_WAL_SENDER].contains(&read_global!(MyBackendType))
}

pub fn has_failed_transaction() -> bool {
    // SAFETY: it only reads a variable.
    unsafe { sys::IsAbortedTransactionBlockState() }
}
