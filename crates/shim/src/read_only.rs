//! Makes a read-only connection behave like a connection to a hot standby.
//!
//! A read-only transaction may still notify, take strong locks, assign an XID and write WAL. A standby refuses those
//! because `RecoveryInProgress` is true, which would break snapshots on a primary. So the shim refuses them itself:
//!
//! |Caller|Rule|
//! |---|---|
//! |Utility statement|[`restrictions`](crate::restrictions)|
//! |Built-in function|[`BUILTINS`]. The set is fixed in a major version, and a test compares all of it with a standby|
//! |Replication command|It fails as soon as it has acquired a persistent slot|
//! |Any extension|Its calls of [`WRITING_IMPORTS`] and [`PAGE_IMPORTS`] fail. One that can write pages is told that recovery is in progress|

#![allow(unsafe_code)]

use std::collections::BTreeSet;
use std::ffi::{CStr, c_char, c_int, c_uint};
use std::ptr;
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use branchline_types::Result;

use crate::agent_slots::is_agent_session;
use crate::errors::{READ_ONLY_SQL_TRANSACTION, raise_error};
use crate::interception::builtins::{disable_jit_if_intercepted, intercept_builtins};
use crate::interception::libraries::list_loaded_objects;
use crate::interception::{Call, Interception, define_checks, define_interceptions, intercept_method};
use crate::postgres::{borrow_text, is_in_recovery, read_global, sys};
use crate::release::may_change_server_state;
use crate::route::is_read_only_endpoint;
use crate::server::{find_server, get_server};
use crate::{admission, without_xid};

static BUILTINS: &[Interception] = define_interceptions! {
    refuse_write => [
        brin_desummarize_range, brin_summarize_new_values, brin_summarize_range, gin_clean_pending_list,
        pg_clear_attribute_stats, pg_clear_relation_stats, pg_restore_attribute_stats, pg_restore_relation_stats,
        pg_create_restore_point, pg_log_standby_snapshot, pg_switch_wal,
        pg_logical_emit_message_bytea, pg_logical_emit_message_text, pg_notify,
        pg_current_xact_id, pg_import_system_collations, pg_nextoid, pg_stop_making_pinned_objects,
        pg_replication_origin_advance, pg_replication_origin_create, pg_replication_origin_drop,
        pg_replication_origin_session_reset, pg_replication_origin_session_setup,
        pg_replication_origin_xact_reset, pg_replication_origin_xact_setup,
        pg_replication_origin_session_progress, pg_sync_replication_slots,
    ],
    refuse_server_state_change => [
        pg_copy_logical_replication_slot_a, pg_copy_logical_replication_slot_b, pg_copy_logical_replication_slot_c,
        pg_copy_physical_replication_slot_a, pg_copy_physical_replication_slot_b,
        pg_create_logical_replication_slot, pg_create_physical_replication_slot, pg_drop_replication_slot,
        pg_logical_slot_get_binary_changes, pg_logical_slot_get_changes, pg_replication_slot_advance,
        pg_logical_slot_peek_binary_changes, pg_logical_slot_peek_changes,
        pg_stat_reset, pg_stat_reset_backend_stats, pg_stat_reset_replication_slot, pg_stat_reset_shared,
        pg_stat_reset_single_function_counters, pg_stat_reset_single_table_counters, pg_stat_reset_slru,
        pg_stat_reset_subscription_stats,
    ],
    refuse_after_release => [
        pg_backup_start, pg_cancel_backend, pg_log_backend_memory_contexts, pg_reload_conf, pg_rotate_logfile,
        pg_terminate_backend,
    ],
    report_recovery_to_client => [pg_is_in_recovery],
    report_replay_lsn => [pg_last_wal_receive_lsn, pg_last_wal_replay_lsn],
    report_replay_time => [pg_last_xact_replay_timestamp],
    report_replay_pause => [pg_is_wal_replay_paused],
    report_replay_pause_state => [pg_get_wal_replay_pause_state],
};

static WRITING_IMPORTS: &[Interception] = define_interceptions! {
    refuse_write => [
        Async_Notify, GenericXLogStart, LogLogicalMessage, XLogBeginInsert, RequestXLogSwitch, replorigin_advance,
        log_newpage, log_newpage_buffer, log_newpage_range, PreventCommandDuringRecovery,
        GetCurrentFullTransactionId, GetCurrentTransactionId, GetTopFullTransactionId, GetTopTransactionId,
    ],
    refuse_strong_lock => [
        ConditionalLockRelation, ConditionalLockRelationOid, LockRelation, LockRelationOid, RangeVarGetRelidExtended,
        index_open, relation_open, relation_openrv, relation_openrv_extended, table_open, table_openrv,
        table_openrv_extended, try_index_open, try_relation_open, try_table_open,
    ],
};

/// They empty a table without any import, through the heap's table of functions. In the order of `METHOD_OFFSETS`.
static HEAP_METHODS: &[Interception] = define_checks! {
    check_truncation => [relation_set_new_filelocator, relation_nontransactional_truncate],
};
const METHOD_OFFSETS: [usize; 2] = [sys::RELATION_NEW_FILE_METHOD_OFFSET, sys::RELATION_TRUNCATE_METHOD_OFFSET];

/// The ways to get a page for writing, or to add one. A page's change and its WAL record are in a critical section, which is
/// too late for a refusal.
static PAGE_IMPORTS: &[Interception] = define_checks! {
    check_write => [
        ConditionalLockBuffer, ConditionalLockBufferForCleanup, LockBufferForCleanup,
        ExtendBufferedRel, ExtendBufferedRelBy, ExtendBufferedRelTo, RelationGetBufferForTuple, RelationTruncate,
        smgr_bulk_start_rel, smgr_bulk_start_smgr, smgrextend, smgrtruncate, smgrwritev, smgrzeroextend,
        GinNewBuffer, _bt_allocbuf, gistNewBuffer, visibilitymap_pin,
        heap_insert, heap_multi_insert, heap_update, index_insert, simple_heap_insert, simple_heap_update,
    ],
    check_buffer_lock => [LockBuffer],
    check_block_number::<1> => [ReadBuffer],
    check_block_number::<2> => [ReleaseAndReadBuffer],
    check_block_and_mode::<2> => [ReadBufferExtended],
    // Its first argument takes two registers.
    check_block_and_mode::<3> => [ReadBufferWithoutRelcache],
};

/// They are installed in each library when it is loaded. A procedure's next transaction begins as read-write without any
/// hook, and the end of a subtransaction restores the mode that it began with.
pub static IMPORTS: &[Interception] = define_interceptions! {
    enforce_before_call => [BeginInternalSubTransaction],
    enforce_after_call => [SPI_commit, SPI_commit_and_chain, SPI_rollback, SPI_rollback_and_chain],
};

/// Other libraries, such as `pg_walinspect`, ask about recovery only to choose how to read, and need the true answer.
const PAGE_WRITING_SYMBOLS: [&CStr; 3] = [c"MarkBufferDirty", c"GenericXLogFinish", c"XLogInsert"];
static RECOVERY_IMPORTS: &[Interception] = define_interceptions!(report_recovery_to_library => [RecoveryInProgress]);

/// The start of the C names of an extension's functions that reset the writer's statistics, and call nothing that writes.
const STATISTICS_RESET_PREFIX: &[u8] = b"pg_stat_statements_reset";

/// A library was told during the current statement that recovery is in progress.
static HAS_SIMULATED_RECOVERY: AtomicBool = AtomicBool::new(false);

pub fn install_hooks() -> Result<()> {
    // SAFETY: the postmaster has one thread, and the setting is a Boolean.
    unsafe {
        let setting = sys::find_option(c"in_hot_standby".as_ptr(), false, false, sys::FATAL);
        setting.byte_add(sys::BOOLEAN_SHOW_HOOK_OFFSET).cast::<sys::GucShowHook>().write(Some(show_in_hot_standby));
    }
    for (interception, offset) in HEAP_METHODS.iter().zip(METHOD_OFFSETS) {
        // SAFETY: the table is a constant, and has a function at each offset.
        unsafe { intercept_method(sys::GetHeapamTableAmRoutine().expose_provenance() + offset, interception) }?;
    }
    intercept_builtins(BUILTINS)
}

/// The agent writes time barriers also on a branch that the read-write endpoint has left.
fn explain_refusal() -> Option<&'static str> {
    admission::explain_read_only().filter(|_| !is_agent_session())
}

fn enforce_before_call(call: Call) -> usize {
    find_server().inspect(|_| enforce_read_only());
    call.run_original()
}

fn enforce_after_call(call: Call) -> usize {
    let result = call.run_original();
    find_server().inspect(|_| enforce_read_only());
    result
}

fn check_write(call: &Call) {
    // An error in a critical section would stop the server, and the page has already changed.
    if let Some(reason) = explain_refusal().filter(|_| read_global!(CritSectionCount) == 0) {
        raise_error(
            sys::ERROR,
            READ_ONLY_SQL_TRANSACTION,
            format!("cannot execute {}(): {reason}", call.function_name),
        );
    }
}

/// A read-only transaction still empties its `ON COMMIT DELETE ROWS` tables, and replay calls no method.
fn check_truncation(call: &Call) {
    // SAFETY: the first argument is an open relation.
    if !unsafe { ptr::with_exposed_provenance::<bool>(call.arguments[0] + sys::RELATION_IS_TEMPORARY_OFFSET).read() } {
        check_write(call);
    }
}

fn refuse_write(call: Call) -> usize {
    check_write(&call);
    // The refusal of the commit would not undo a write such as a non-transactional message.
    if read_global!(CritSectionCount) == 0 && !is_agent_session() {
        admission::check_write_fence("write");
    }
    without_xid::record_write();
    call.run_original()
}

fn check_buffer_lock(call: &Call) {
    if call.arguments[1] as c_int == sys::BUFFER_LOCK_EXCLUSIVE {
        check_write(call);
    }
}

/// Reading the block `P_NEW` adds a page.
fn check_block_number<const BLOCK_INDEX: usize>(call: &Call) {
    if call.arguments[BLOCK_INDEX] as sys::BlockNumber == sys::P_NEW {
        check_write(call);
    }
}

/// The read mode follows the block number.
fn check_block_and_mode<const BLOCK_INDEX: usize>(call: &Call) {
    check_block_number::<BLOCK_INDEX>(call);
    if [sys::RBM_ZERO_AND_LOCK, sys::RBM_ZERO_AND_CLEANUP_LOCK].contains(&(call.arguments[BLOCK_INDEX + 1] as c_uint)) {
        check_write(call);
    }
}

fn refuse_server_state_change(call: Call) -> usize {
    if may_change_server_state() { call.run_original() } else { refuse_write(call) }
}

/// A standby allows these. On a replaced server they would report success, and miss the server that clients use.
fn refuse_after_release(call: Call) -> usize {
    let check_release = || {
        if crate::release::is_released_reader() {
            crate::release::refuse_statement();
        }
    };
    check_release();
    let result = call.run_original();
    // The swap misses a termination that the release has overtaken.
    check_release();
    result
}

/// Refuses a relation lock that would block writers.
pub fn check_lock_mode(mode: c_int) {
    if let Some(reason) = explain_refusal().filter(|_| mode > sys::RowExclusiveLock) {
        let message = format!("cannot acquire a lock stronger than ROW EXCLUSIVE: {reason}");
        raise_error(sys::ERROR, READ_ONLY_SQL_TRANSACTION, message);
    }
}

fn refuse_strong_lock(call: Call) -> usize {
    check_lock_mode(call.arguments[1] as c_int);
    call.run_original()
}

fn report_recovery_to_library(_: Call) -> usize {
    let is_simulated = explain_refusal().is_some();
    HAS_SIMULATED_RECOVERY.fetch_or(is_simulated, Relaxed);
    (is_simulated || is_in_recovery()).into()
}

pub fn take_simulated_recovery() -> bool {
    HAS_SIMULATED_RECOVERY.load(Relaxed) && HAS_SIMULATED_RECOVERY.swap(false, Relaxed)
}

/// libpq and other drivers evaluate `target_session_attrs` with this setting.
extern "C" fn show_in_hot_standby() -> *const c_char {
    let is_standby = is_in_recovery() || admission::is_session_read_only() && !is_agent_session();
    if is_standby { c"on".as_ptr() } else { c"off".as_ptr() }
}

fn report_recovery_to_client(call: Call) -> usize {
    if is_read_only_endpoint() { true.into() } else { call.run_original() }
}

/// Clients that find a standby go on to measure its lag, which is zero here.
fn report_replay_lsn(call: Call) -> usize {
    if !is_read_only_endpoint() || is_in_recovery() {
        return call.run_original();
    }
    // SAFETY: the server is a primary.
    unsafe { sys::GetXLogInsertRecPtr() as usize }
}

fn report_replay_time(call: Call) -> usize {
    if is_read_only_endpoint() {
        // SAFETY: it only reads a variable.
        unsafe { sys::GetCurrentTransactionStartTimestamp() as usize }
    } else {
        call.run_original()
    }
}

fn report_replay_pause(call: Call) -> usize {
    if is_read_only_endpoint() { false.into() } else { call.run_original() }
}

fn report_replay_pause_state(call: Call) -> usize {
    if !is_read_only_endpoint() {
        return call.run_original();
    }
    // SAFETY: the argument is a C string.
    unsafe { sys::cstring_to_text(c"not paused".as_ptr()) }.expose_provenance()
}

pub fn observe_access(access: sys::ObjectAccessType, object: sys::Oid) {
    // A function can create the session's temporary schema.
    if let Some(reason) = (access == sys::OAT_POST_CREATE).then(explain_refusal).flatten() {
        raise_error(sys::ERROR, READ_ONLY_SQL_TRANSACTION, format!("cannot create an object: {reason}"));
    }
    if access == sys::OAT_FUNCTION_EXECUTE {
        // The planner and the input of parameters run functions before any statement hook.
        enforce_read_only();
        without_xid::record_access_mode();
        disable_jit_if_intercepted(object);
        if object >= sys::FirstGenbkiObjectId && explain_refusal().is_some() {
            restrict_function(object);
        }
    }
}

/// Loads the library of `function`, which PostgreSQL is about to do, and intercepts its imports.
fn restrict_function(function: sys::Oid) {
    static RESTRICTED_FUNCTIONS: Mutex<BTreeSet<sys::Oid>> = Mutex::new(BTreeSet::new());
    if RESTRICTED_FUNCTIONS.lock().expect("a panic aborts").contains(&function) {
        return;
    }
    // SAFETY: a transaction is open. The attributes are text, which is copied before the row is released.
    unsafe {
        let row = sys::SearchSysCache1(sys::PROCOID, function as sys::Datum);
        if row.is_null() {
            return;
        }
        let [library, symbol] = [sys::Anum_pg_proc_probin, sys::Anum_pg_proc_prosrc].map(|column| {
            let mut is_null = false;
            let text = sys::SysCacheGetAttr(sys::PROCOID, row, column, &mut is_null);
            (!is_null).then(|| sys::text_to_cstring(ptr::with_exposed_provenance(text)))
        });
        sys::ReleaseSysCache(row);
        if let Some((library, symbol)) = library.zip(symbol) {
            let resets_statistics = borrow_text(symbol).starts_with(STATISTICS_RESET_PREFIX);
            if let Some(reason) = explain_refusal().filter(|_| resets_statistics && !may_change_server_state()) {
                raise_error(sys::ERROR, READ_ONLY_SQL_TRANSACTION, format!("cannot reset statistics: {reason}"));
            }
            sys::load_file(library, false);
        }
    }
    if let Err(message) = restrict_libraries().map_err(|error| format!("cannot make a library read-only: {error}")) {
        raise_error(sys::ERROR, READ_ONLY_SQL_TRANSACTION, message);
    }
    RESTRICTED_FUNCTIONS.lock().expect("a panic aborts").insert(function);
}

fn restrict_libraries() -> std::io::Result<()> {
    static VISITED_ADDRESSES: Mutex<BTreeSet<usize>> = Mutex::new(BTreeSet::new());
    let mut visited_addresses = VISITED_ADDRESSES.lock().expect("a panic aborts");
    for library in list_loaded_objects() {
        if !visited_addresses.contains(&library.base_address) && library.is_extension() {
            if PAGE_WRITING_SYMBOLS.iter().any(|symbol| library.has_import(symbol)) {
                library.intercept_imports(RECOVERY_IMPORTS, &[])?;
            }
            library.intercept_imports(WRITING_IMPORTS, crate::explicit_flush::IMPORTS)?;
            library.intercept_imports(PAGE_IMPORTS, &[])?;
        }
        visited_addresses.insert(library.base_address);
    }
    Ok(())
}

/// Makes the current transaction read-only if its endpoint or the branch's fence requires it.
pub fn enforce_read_only() {
    admission::update_write_fence();
    if admission::follows_internal_commit() {
        // Simple expressions can take sequence values before the next statement.
        crate::session_state::discard_outdated_sequence_caches(get_server().get_sequence_advance_count());
    }
    // PostgreSQL then refuses writes by itself, also after BEGIN READ WRITE.
    if admission::explain_read_only().is_some() {
        admission::force_read_only();
        crate::partial_requests::record_forced_read_only();
    }
}
