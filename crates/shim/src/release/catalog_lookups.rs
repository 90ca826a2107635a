//! Refuses a catalog look-up on a released server, once the successor has changed that part of the catalogs.
//!
//! These functions ignore the statement's snapshot, so on one server they can see DDL that follows its start. Refusing all of
//! them would fail ordinary reports, so they need the successor's catalog lease instead. So does an error that says
//! that an object is absent or inaccessible, because parse analysis reads the catalogs before any statement hook.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::time::{Duration, Instant};
use std::{ptr, thread};

use branchline_session_protocol::REPLACEMENT_MESSAGE;
use branchline_types::Result;

use super::{RELEASED_WAIT_TIMEOUT, process_interrupts, refuse_statement, refuses_new_snapshots};
use crate::admission::{check_snapshot_lease, is_read_only_endpoint, wait_for_lease_or_release};
use crate::errors::{QUERY_CANCELED, SERIALIZATION_FAILURE, raise_error};
use crate::interception::builtins::intercept_query_builtins;
use crate::interception::{Call, Interception, define_checks, define_interceptions};
use crate::postgres::{borrow_text, has_transaction_id, read_global};
use crate::session_state::sys;
use crate::startup::{find_server, get_server};
use crate::warming::sys::PG_exception_stack;

/// The parts of the catalogs. The first two are separate, because reports use them and they rarely change.
const ENUM_LABELS: u8 = 1;
const ROLES: u8 = 2;
/// Everything, including the other parts.
const OBJECTS: u8 = 4;

const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The starts of the SQLSTATEs of parse analysis and privilege checks, and that of an absent schema.
const CATALOG_ERROR_PREFIXES: [&[u8]; 2] = [b"42", b"3F"];
/// It reports 22023 for a setting's value, such as the name of an absent role.
const SETTING_CHECK_ROUTINE: &[u8] = b"call_string_check_hook";

thread_local! {
    static HAS_CAUGHT_CATALOG_ERROR: Cell<bool> = const { Cell::new(false) };
}

/// PL/pgSQL calls these in turn when it catches an error.
static PLPGSQL_IMPORTS: &[Interception] = define_interceptions! {
    copy_error => [CopyErrorData],
    roll_back_subtransaction => [RollbackAndReleaseCurrentSubTransaction],
};

/// The same for any other library, such as PL/Python.
static INTERPRETER_IMPORTS: &[Interception] = define_interceptions! {
    copy_error => [CopyErrorData],
    roll_back_interpreter_subtransaction => [RollbackAndReleaseCurrentSubTransaction],
};

static BUILTINS: &[Interception] = define_checks! {
    check_label => [enum_in],
    check_setting_argument => [set_config_by_name],
    check_type_name => [pg_input_error_info, pg_input_is_valid],
    check_lookup::<ENUM_LABELS> => [enum_first, enum_last, enum_range_all, enum_range_bounds],
    check_lookup::<ROLES> => [
        pg_get_userbyid, pg_has_role_id, pg_has_role_id_id, pg_has_role_id_name, pg_has_role_name, pg_has_role_name_id,
        pg_has_role_name_name, regrolein, to_regrole, aclitemin,
    ],
    check_lookup::<OBJECTS> => [
        regclassin, regcollationin, regnamespacein, regoperatorin, regoperin, regprocedurein, regprocin, regtypein,
        text_regclass, to_regclass, to_regcollation, to_regnamespace, to_regoper, to_regoperator, to_regproc,
        to_regprocedure, to_regtype, to_regtypemod, regconfigin, regdictionaryin,
        current_schema, current_schemas, pg_collation_is_visible, pg_conversion_is_visible, pg_function_is_visible,
        pg_opclass_is_visible, pg_operator_is_visible, pg_opfamily_is_visible, pg_statistics_obj_is_visible,
        pg_table_is_visible, pg_ts_config_is_visible, pg_ts_dict_is_visible, pg_ts_parser_is_visible,
        pg_ts_template_is_visible, pg_type_is_visible,
        format_type, pg_describe_object, pg_get_acl, pg_get_constraintdef, pg_get_constraintdef_ext, pg_get_expr,
        pg_get_expr_ext, pg_get_function_arg_default, pg_get_function_arguments, pg_get_function_identity_arguments,
        pg_get_function_result, pg_get_function_sqlbody, pg_get_functiondef, pg_get_indexdef, pg_get_indexdef_ext,
        pg_get_object_address, pg_get_partition_constraintdef, pg_get_partkeydef, pg_get_replica_identity_index,
        pg_get_ruledef, pg_get_ruledef_ext, pg_get_serial_sequence, pg_get_statisticsobjdef,
        pg_get_statisticsobjdef_columns, pg_get_statisticsobjdef_expressions, pg_get_triggerdef, pg_get_triggerdef_ext,
        pg_get_viewdef, pg_get_viewdef_ext, pg_get_viewdef_name, pg_get_viewdef_name_ext, pg_get_viewdef_wrap,
        pg_identify_object, pg_identify_object_as_address, pg_partition_ancestors, pg_partition_root, pg_partition_tree,
        has_any_column_privilege_id, has_any_column_privilege_id_id, has_any_column_privilege_id_name,
        has_any_column_privilege_name, has_any_column_privilege_name_id, has_any_column_privilege_name_name,
        has_column_privilege_id_attnum, has_column_privilege_id_id_attnum, has_column_privilege_id_id_name,
        has_column_privilege_id_name, has_column_privilege_id_name_attnum, has_column_privilege_id_name_name,
        has_column_privilege_name_attnum, has_column_privilege_name_id_attnum, has_column_privilege_name_id_name,
        has_column_privilege_name_name, has_column_privilege_name_name_attnum, has_column_privilege_name_name_name,
        has_database_privilege_id, has_database_privilege_id_id, has_database_privilege_id_name,
        has_database_privilege_name, has_database_privilege_name_id, has_database_privilege_name_name,
        has_foreign_data_wrapper_privilege_id, has_foreign_data_wrapper_privilege_id_id,
        has_foreign_data_wrapper_privilege_id_name, has_foreign_data_wrapper_privilege_name,
        has_foreign_data_wrapper_privilege_name_id, has_foreign_data_wrapper_privilege_name_name,
        has_function_privilege_id, has_function_privilege_id_id, has_function_privilege_id_name,
        has_function_privilege_name, has_function_privilege_name_id, has_function_privilege_name_name,
        has_language_privilege_id, has_language_privilege_id_id, has_language_privilege_id_name,
        has_language_privilege_name, has_language_privilege_name_id, has_language_privilege_name_name,
        has_parameter_privilege_id_name, has_parameter_privilege_name, has_parameter_privilege_name_name,
        has_schema_privilege_id, has_schema_privilege_id_id, has_schema_privilege_id_name, has_schema_privilege_name,
        has_schema_privilege_name_id, has_schema_privilege_name_name, has_sequence_privilege_id,
        has_sequence_privilege_id_id, has_sequence_privilege_id_name, has_sequence_privilege_name,
        has_sequence_privilege_name_id, has_sequence_privilege_name_name, has_server_privilege_id,
        has_server_privilege_id_id, has_server_privilege_id_name, has_server_privilege_name,
        has_server_privilege_name_id, has_server_privilege_name_name, has_table_privilege_id, has_table_privilege_id_id,
        has_table_privilege_id_name, has_table_privilege_name, has_table_privilege_name_id,
        has_table_privilege_name_name, has_tablespace_privilege_id, has_tablespace_privilege_id_id,
        has_tablespace_privilege_id_name, has_tablespace_privilege_name, has_tablespace_privilege_name_id,
        has_tablespace_privilege_name_name, has_type_privilege_id, has_type_privilege_id_id, has_type_privilege_id_name,
        has_type_privilege_name, has_type_privilege_name_id, has_type_privilege_name_name, row_security_active,
        row_security_active_name,
    ],
};

pub fn select_imports(library_path: &[u8]) -> &'static [Interception] {
    if library_path.ends_with(b"/plpgsql.so") { PLPGSQL_IMPORTS } else { INTERPRETER_IMPORTS }
}

pub fn install_hooks() -> Result<()> {
    intercept_query_builtins(BUILTINS)
}

/// Must follow the registration of the commit's callback, so that a wait precedes the commit's first step.
pub fn install_callback() {
    // SAFETY: the callback ignores its argument.
    unsafe { sys::RegisterXactCallback(Some(observe_commit), ptr::null_mut()) };
}

fn is_parallel_worker() -> bool {
    read_global!(ParallelWorkerNumber) >= 0
}

/// A transaction with a fixed snapshot, such as that of `pg_dump`, needs the catalogs that match it.
fn has_fixed_snapshot() -> bool {
    // SAFETY: it is a plain variable of this process.
    unsafe { sys::XactIsoLevel >= sys::XACT_REPEATABLE_READ }
}

fn needs_lease() -> bool {
    match is_parallel_worker() {
        true => get_server().is_released() && is_read_only_endpoint() && !has_fixed_snapshot(),
        false => refuses_new_snapshots(),
    }
}

fn are_parts_current(parts: u8) -> bool {
    check_snapshot_lease();
    if is_parallel_worker() && !has_fixed_snapshot() {
        wait_for_lease_or_release(|| false);
    }
    !needs_lease() || wait_for_lease(parts)
}

fn is_catalog_error(code: &[u8], routine: &[u8]) -> bool {
    CATALOG_ERROR_PREFIXES.iter().any(|prefix| code.starts_with(prefix)) || routine == SETTING_CHECK_ROUTINE
}

/// Tells whether the current catalogs might not cause the error with the SQLSTATE `code`, which `routine` has raised.
pub fn is_outdated_error(code: &[u8], routine: &[u8]) -> bool {
    is_catalog_error(code, routine) && !are_parts_current(OBJECTS)
}

/// Tells whether the statement has timed out or is cancelled. While PostgreSQL reports an uncaught error, it has stopped
/// its timers and processes no interrupts.
pub fn take_cancellation() -> bool {
    // SAFETY: these use plain variables of this process. A stopped timer keeps its finish time.
    unsafe {
        let is_requested = (&raw mut sys::QueryCancelPending).replace(0) != 0;
        let deadline = sys::get_timeout_finish_time(sys::STATEMENT_TIMEOUT);
        is_requested || (sys::StatementTimeout > 0 && sys::GetCurrentTimestamp() >= deadline)
    }
}

/// # Safety
/// `report` is live.
pub unsafe fn is_catalog_report(report: *const sys::ErrorData) -> bool {
    // SAFETY: the report is live.
    let (code, routine) = unsafe {
        (sys::ErrorData::sqlerrcode.read_value(report), borrow_text(sys::ErrorData::funcname.read_value(report)))
    };
    // Each character of a SQLSTATE has six bits.
    is_catalog_error(&[code, code >> 6].map(|bits| b'0' + (bits & 0x3F) as u8), routine)
}

fn copy_error(call: Call) -> usize {
    let error = call.run_original();
    // SAFETY: the function returns an `ErrorData`.
    HAS_CAUGHT_CATALOG_ERROR.set(unsafe { is_catalog_report(ptr::with_exposed_provenance(error)) });
    error
}

/// The handler runs next. An error before the rollback would leave its subtransaction open.
fn roll_back_subtransaction(call: Call) -> usize {
    let result = call.run_original();
    if HAS_CAUGHT_CATALOG_ERROR.take() && find_server().is_some() {
        check_lookup::<OBJECTS>(&call);
    }
    result
}

/// An ERROR would jump over the interpreter's frames, so only FATAL is safe, also for a cancellation during the wait.
fn roll_back_interpreter_subtransaction(call: Call) -> usize {
    let result = call.run_original();
    if HAS_CAUGHT_CATALOG_ERROR.take() && find_server().is_some() {
        // SAFETY: it is a plain variable of this process. While it is null, PostgreSQL promotes an ERROR to FATAL.
        let exception_stack = unsafe { (&raw mut PG_exception_stack).replace(ptr::null_mut()) };
        if !are_parts_current(OBJECTS) {
            // The leader of a worker must get the error of `refuse_statement`.
            let state = if is_parallel_worker() { QUERY_CANCELED } else { SERIALIZATION_FAILURE };
            raise_error(sys::FATAL, state, REPLACEMENT_MESSAGE.to_owned());
        }
        // SAFETY: the caller's jump buffer is still live.
        unsafe { PG_exception_stack = exception_stack };
    }
    result
}

fn check_lookup<const PARTS: u8>(_: &Call) {
    check_parts(PARTS);
}

fn check_parts(parts: u8) {
    if !are_parts_current(parts) {
        refuse_statement();
    }
}

/// Returns false if the successor has changed one of `parts`, or does not answer.
fn wait_for_lease(parts: u8) -> bool {
    let (check_lease, start_time) = (get_server().get_held_catalog_lease().begin_check(parts), Instant::now());
    loop {
        if let Some(is_current) = check_lease() {
            return is_current;
        } else if start_time.elapsed() >= RELEASED_WAIT_TIMEOUT {
            return false;
        }
        process_interrupts();
        thread::sleep(LEASE_POLL_INTERVAL);
    }
}

/// Only an absent label needs the lease. One server can find a renamed label too, in its cache.
fn check_label(call: &Call) {
    // SAFETY: the arguments of `enum_in` are a C string and the type's OID, and a transaction is open.
    let is_absent = || unsafe {
        let [label, type_id] = [0, 1].map(|index| call.locate_sql_argument(index).read());
        sys::GetSysCacheOid(sys::ENUMTYPOIDNAME, sys::Anum_pg_enum_oid, type_id, label, 0, 0) == 0
    };
    if !get_server().has_lease() && is_absent() {
        check_lookup::<ENUM_LABELS>(call);
    }
}

/// Only an absent type needs the lease. The input function of an existing one has its own check.
fn check_type_name(call: &Call) {
    // SAFETY: the second argument is a text, and a transaction is open. The original raises the same syntax errors.
    let is_absent = || unsafe {
        let name = sys::text_to_cstring(ptr::with_exposed_provenance(call.locate_sql_argument(1).read()));
        sys::LookupTypeNameOid(ptr::null_mut(), sys::typeStringToTypeName(name, ptr::null_mut()), true) == 0
    };
    if !get_server().has_lease() && is_absent() {
        check_lookup::<OBJECTS>(call);
    }
}

/// The choice of a role depends on the memberships. `name` is that of the setting that is about to change.
pub fn check_setting(name: &[u8]) {
    if name.eq_ignore_ascii_case(b"role") || name.eq_ignore_ascii_case(b"session_authorization") {
        check_parts(ROLES);
    }
}

fn check_setting_argument(call: &Call) {
    let name = call.locate_sql_argument(0);
    // SAFETY: the first argument of `set_config` is a text, and its null flag follows it.
    unsafe {
        if !get_server().has_lease() && !name.add(1).cast::<bool>().read() {
            check_setting(borrow_text(sys::text_to_cstring(ptr::with_exposed_provenance(name.read()))));
        }
    }
}

/// `cache` is the first field of an invalidation message, which is negative unless it is for a catalog cache.
fn classify_invalidation(cache: c_int) -> u8 {
    match cache {
        sys::ENUMOID => ENUM_LABELS | OBJECTS,
        // A database's owner is a member of `pg_database_owner`.
        sys::AUTHOID | sys::AUTHMEMROLEMEM | sys::DATABASEOID => ROLES | OBJECTS,
        _ => OBJECTS,
    }
}

fn record_change(parts: u8) {
    if parts != 0 {
        thread::sleep(get_server().get_granted_catalog_lease().record_change(parts));
    }
}

extern "C" fn observe_commit(event: sys::XactEvent, _: *mut c_void) {
    // Autovacuum changes only statistics, but sends the same messages for `pg_class` as DDL does.
    let is_autovacuum = read_global!(MyBackendType) == sys::B_AUTOVAC_WORKER;
    if event == sys::XACT_EVENT_PRE_COMMIT && has_transaction_id() && !is_autovacuum {
        let mut messages = ptr::null_mut();
        // SAFETY: the subtransactions have ended. The function copies the messages into the transaction's memory.
        let caches = unsafe {
            let message_count = sys::xactGetCommittedInvalidationMessages(&mut messages, &mut false) as usize;
            (0..message_count).map(|index| messages.byte_add(index * sys::INVALIDATION_SIZE).cast::<i8>().read())
        };
        record_change(caches.fold(0, |parts, cache| parts | classify_invalidation(cache.into())));
    }
}

/// The previous server can have prepared the transaction, so its changes are unknown.
pub fn record_prepared_commit() {
    record_change(u8::MAX);
}
